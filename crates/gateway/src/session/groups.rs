//! Sorts a batch's commands into groups that have no tag in common.
//!
//! A group runs as one block under one token, so it happens whole or not at all. Groups without a
//! common tag may take effect in any order. So repeating those that failed reorders nothing.
//!
//! Invariant: the groups depend on the commands alone, since a repeat may reach another gateway and
//! must present the same block under each token.

use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hasher};

use bytes::Bytes;
use onetrip_commands::{Key, Op};

/// Leaves most of a request's limit on work to the commands themselves.
const GROUP_COMMANDS: usize = 1024;
/// A round is what is gathered before any of it is sent.
const ROUND_COMMANDS: usize = 8192;
const ROUND_BYTES: usize = 1 << 20;
/// Stands for a script's source, which one send of an EVALSHA may know and another not.
const SCRIPT_BYTES: usize = 1 << 10;
/// Beyond this many tags, a batch waits for its replies, so as to forget the tags.
const TAGS_UNDER_WAY: usize = 65_536;
/// A tag's place in a table that is at least half full.
const TAG_MEMORY_BYTES: usize = 34;

#[derive(Default)]
pub struct Group {
    pub ops: Vec<Op>,
    /// Each op's place in the batch.
    pub places: Vec<usize>,
}

#[derive(Default)]
pub struct Groups {
    round: Vec<Group>,
    /// By the hash of a tag, the group of `round` that has it.
    owners: HashMap<u64, usize>,
    /// The tags of earlier rounds, which may still be under way.
    sent: HashSet<u64>,
    /// From now on, each request of the batch runs only behind all those before it.
    pub is_ordered: bool,
    /// The tags of such requests, which hold no op back.
    sent_in_order: HashSet<u64>,
    /// No op with one of these tags may be sent until all earlier commands have been answered.
    held_back: HashSet<u64>,
    /// The same for every read and script, since a WATCH may be meant to guard what they find.
    holds_back_reads: bool,
    /// The round's long scripts, of which its ops share one copy.
    sources: HashSet<Bytes>,
    commands: usize,
    bytes: usize,
    memory_bytes: usize,
}

impl Groups {
    /// Whether the op may be part of this round. If not, it begins the next. Its words took
    /// `sent_bytes` as they arrived.
    pub fn has_room(&self, op: &Op, sent_bytes: usize) -> bool {
        let mut owners = tags(op).filter_map(|tag| self.owners.get(&tag));
        let has_one_group = owners.next().is_none_or(|&first| {
            owners.all(|&other| other == first) && self.round[first].ops.len() < GROUP_COMMANDS
        });
        has_one_group
            && self.commands < ROUND_COMMANDS
            && self.bytes + size(op, sent_bytes) <= ROUND_BYTES
    }

    /// Whether the op must wait until all that was sent has been answered.
    pub fn is_under_way(&self, op: &Op) -> bool {
        self.holds_back_reads && (!op.writes() || op.is_script())
            || self.has_too_many_tags()
            || self.is_ordered && !self.sent.is_empty()
            || tags(op).any(|tag| self.sent.contains(&tag) || self.held_back.contains(&tag))
    }

    /// The same for a verb's read of this key.
    pub fn is_key_under_way(&self, name: &[u8]) -> bool {
        self.has_too_many_tags()
            || [&self.sent, &self.sent_in_order].iter().any(|it| it.contains(&tag(name)))
    }

    fn has_too_many_tags(&self) -> bool {
        self.sent.len() + self.sent_in_order.len() + self.held_back.len() > TAGS_UNDER_WAY
    }

    pub fn hold_back_tag_of(&mut self, name: &[u8]) {
        self.held_back.insert(tag(name));
    }

    pub fn hold_back_for_watch_of(&mut self, name: &[u8]) {
        self.hold_back_tag_of(name);
        self.holds_back_reads = true;
    }

    pub fn add(&mut self, mut op: Op, sent_bytes: usize, place: usize) {
        let owner = tags(&op).find_map(|tag| self.owners.get(&tag).copied()).unwrap_or_else(|| {
            self.round.push(Group::default());
            self.round.len() - 1
        });
        self.owners.extend(tags(&op).map(|tag| (tag, owner)));
        self.commands += 1;
        self.bytes += size(&op, sent_bytes);
        self.memory_bytes += op.memory_bytes() + size_of::<Group>() + 4 * size_of::<Op>();
        if long_source_bytes(&op) > 0 {
            self.memory_bytes -= op.share_source(&mut self.sources);
        }
        self.round[owner].ops.push(op);
        self.round[owner].places.push(place);
    }

    /// Ends the round. Its groups are in the order of their first commands.
    pub fn take_round(&mut self) -> Vec<Group> {
        let sent = if self.is_ordered { &mut self.sent_in_order } else { &mut self.sent };
        sent.extend(self.owners.drain().map(|(tag, _)| tag));
        (self.commands, self.bytes, self.memory_bytes) = (0, 0, 0);
        self.sources.clear();
        std::mem::take(&mut self.round)
    }

    /// For the application's own block or ONCE command, which is sent as it is.
    pub fn note_submitted(&mut self, ops: &[Op]) {
        let sent = if self.is_ordered { &mut self.sent_in_order } else { &mut self.sent };
        sent.extend(ops.iter().flat_map(tags));
    }

    /// For ops whose answer is under way outside the connection's stream.
    pub fn note_sent(&mut self, ops: &[Op]) {
        self.sent.extend(ops.iter().flat_map(tags));
    }

    pub fn note_all_answered(&mut self) {
        self.sent.clear();
        self.sent_in_order.clear();
        self.held_back.clear();
        self.holds_back_reads = false;
    }

    pub fn is_empty(&self) -> bool {
        self.round.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        let tags =
            self.owners.len() + self.sent.len() + self.sent_in_order.len() + self.held_back.len();
        self.memory_bytes + tags * TAG_MEMORY_BYTES
    }
}

/// The size of its script, if that is more than a round counts for it.
pub fn long_source_bytes(op: &Op) -> usize {
    op.script_source().map(Bytes::len).filter(|&bytes| bytes > SCRIPT_BYTES).unwrap_or(0)
}

fn size(op: &Op, sent_bytes: usize) -> usize {
    if op.is_script() { sent_bytes + SCRIPT_BYTES } else { op.size() }
}

fn tags(op: &Op) -> impl Iterator<Item = u64> {
    op.keys().map(|name| tag(name))
}

fn tag(name: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(Key::user(name).tag());
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn op(line: &str) -> Op {
        Op::parse(line.split(' ').map(|word| word.to_owned().into()).collect()).unwrap()
    }

    fn gathered(lines: &[&str]) -> Groups {
        let mut groups = Groups::default();
        for (place, line) in lines.iter().enumerate() {
            assert!(groups.has_room(&op(line), 0), "{line}");
            groups.add(op(line), 0, place);
        }
        groups
    }

    #[test]
    fn commands_that_share_a_tag_share_a_group() {
        let mut groups = gathered(&["SET {a}x 1", "GET b", "MSET {a}y 1 c 2", "GET {c}z", "GET b"]);
        let places = Vec::from_iter(groups.take_round().into_iter().map(|group| group.places));
        assert_eq!(places, [vec![0, 2, 3], vec![1, 4]]);
    }

    #[test]
    fn a_command_that_would_join_two_groups_waits_for_both() {
        let mut groups = gathered(&["INCR a", "INCR b"]);
        assert!(!groups.has_room(&op("RENAME a b"), 0));
        groups.take_round();
        assert!(groups.is_under_way(&op("RENAME a b")));
        assert!(!groups.is_under_way(&op("INCR c")));
        groups.note_all_answered();
        assert!(!groups.is_under_way(&op("RENAME a b")));
    }

    #[test]
    fn groups_and_rounds_are_bounded() {
        let groups = gathered(&["INCR a"; GROUP_COMMANDS]);
        assert!(!groups.has_room(&op("INCR a"), 0));
        assert!(groups.has_room(&op("INCR b"), 0));
        assert!(!groups.has_room(&op(&format!("SET b {}", "x".repeat(ROUND_BYTES))), 0));
    }
}
