//! Decides whether a shard's owner can be relied on.
//!
//! It counts ticks and not time, so that a pause of our own process is not held against the owner.

use crate::ids::{NodeId, ShardId};

/// The owner is asked for a sign of life once it has been silent for this many ticks,
const CHECK_AFTER_TICKS: u32 = 3;
/// and given up after this many. It is on the local network, and giving it up costs only some
/// conflicts.
const SUSPECT_AFTER_TICKS: u32 = 8;
/// A suspect is trusted again once it has answered this many checks with no long silence between
/// them.
const ANSWERS_TO_TRUST: u32 = 5;
/// After this many ticks of silence the owner has probably restarted. Its connections to the other
/// regions are then new, and TCP needs several round trips to open each one's window. If all its
/// shards' traffic came back at once, the region's writes would queue behind that for a second or
/// two.
const RESTARTED_AFTER_TICKS: u32 = 40;
/// So its shards come back in this many groups,
const RETURN_GROUPS: ShardId = 8;
/// each of which waits for this many answers more than the one before. A shard's group is the same
/// at every gateway, so a player's writes change sessions only once.
const ANSWERS_BETWEEN_GROUPS: u32 = 4;

pub struct OwnerWatch {
    shard: ShardId,
    node: Option<NodeId>,
    /// The last two nodes that were named, such as an owner and its deputy.
    last_nodes: [Option<NodeId>; 2],
    silent_ticks: u32,
    /// While it is suspected: how many more checks it must answer.
    answers_needed: Option<u32>,
}

impl OwnerWatch {
    pub fn new(shard: ShardId) -> OwnerWatch {
        OwnerWatch {
            shard,
            node: None,
            last_nodes: [None; 2],
            silent_ticks: 0,
            answers_needed: None,
        }
    }

    /// A new owner is trusted at once. One that comes back, after its connection had ended or it
    /// had been avoided, has probably restarted.
    pub fn set_node(&mut self, node: Option<NodeId>) {
        let is_back = node.is_some() && self.last_nodes.contains(&node);
        if node.is_some() && node != self.last_nodes[0] {
            self.last_nodes = [node, self.last_nodes[0]];
        }
        self.answers_needed = is_back.then(|| self.answers_after_restart());
        (self.node, self.silent_ticks) = (node, 0);
    }

    fn answers_after_restart(&self) -> u32 {
        ANSWERS_TO_TRUST + u32::from(self.shard % RETURN_GROUPS) * ANSWERS_BETWEEN_GROUPS
    }

    pub fn node(&self) -> Option<NodeId> {
        self.node
    }

    /// The node to forward to, if any.
    pub fn trusted(&self) -> Option<NodeId> {
        self.node.filter(|_| self.answers_needed.is_none())
    }

    /// The owner has completed a request, or answered a check.
    pub fn note_working(&mut self) {
        if self.silent_ticks >= CHECK_AFTER_TICKS {
            self.answers_needed = self.answers_needed.map(|left| left - 1).filter(|&left| left > 0);
        }
        self.silent_ticks = 0;
    }

    /// `is_awaited` says whether the owner holds requests of ours. True if a check is due.
    pub fn tick(&mut self, is_awaited: bool) -> bool {
        let expects_answer = is_awaited || self.answers_needed.is_some();
        self.silent_ticks = if expects_answer { self.silent_ticks.saturating_add(1) } else { 0 };
        if self.silent_ticks >= SUSPECT_AFTER_TICKS {
            let has_restarted = self.silent_ticks >= RESTARTED_AFTER_TICKS;
            let needed =
                if has_restarted { self.answers_after_restart() } else { ANSWERS_TO_TRUST };
            self.answers_needed = self.answers_needed.max(Some(needed));
        }
        self.silent_ticks >= CHECK_AFTER_TICKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_owner_is_given_up_and_trusted_again_only_after_answering_steadily() {
        let mut watch = OwnerWatch::new(3);
        watch.set_node(Some(7));
        (0..100).for_each(|_| assert!(!watch.tick(false)));
        (0..SUSPECT_AFTER_TICKS).for_each(|_| _ = watch.tick(true));
        // What it completes on waking all comes at once, and says nothing of whether it will stay
        // awake.
        (0..100).for_each(|_| watch.note_working());
        for _ in 1..ANSWERS_TO_TRUST {
            assert_eq!(watch.trusted(), None);
            while !watch.tick(false) {}
            watch.note_working();
        }
        assert_eq!(watch.trusted(), Some(7));
    }

    #[test]
    fn the_shards_of_an_owner_that_was_long_away_come_back_one_after_another() {
        let answers_until_trusted = |shard, has_hung_up| {
            let mut watch = OwnerWatch::new(shard);
            watch.set_node(Some(7));
            if has_hung_up {
                [None, Some(8), Some(7)].into_iter().for_each(|node| watch.set_node(node));
            } else {
                (0..RESTARTED_AFTER_TICKS).for_each(|_| _ = watch.tick(true));
            }
            let mut answers = 0;
            while watch.trusted().is_none() {
                while !watch.tick(false) {}
                watch.note_working();
                answers += 1;
            }
            answers
        };
        for has_hung_up in [false, true] {
            let answers = [0, 1, 7, 8].map(|shard| answers_until_trusted(shard, has_hung_up));
            assert_eq!(answers, [5, 9, 33, 5]);
        }
    }
}
