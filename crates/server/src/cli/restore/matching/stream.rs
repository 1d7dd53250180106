//! The ordinary commands that make a stream as a backup has it, but for when its consumers were
//! last seen.

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::changes::{EntryId, StreamChange, words_of};

use super::commands::{Words, size, words};

#[derive(Default)]
pub struct Stream {
    /// Each is an XADD.
    entries: BTreeMap<EntryId, Words>,
    /// These make its groups, consumers and pending entries.
    groups: Vec<Words>,
    /// The pending entries that have been removed.
    gone: BTreeSet<EntryId>,
    counters: Option<Words>,
}

/// The command's name, its key, and the rest of its words.
fn command(name: &str, key: &[u8], names: &[&[u8]], rest: &str) -> Words {
    let name = name.split(' ').map(str::as_bytes);
    let rest = rest.split_whitespace().map(str::as_bytes);
    words(&Vec::from_iter(name.chain([key]).chain(names.iter().copied()).chain(rest)))
}

impl Stream {
    /// Takes a backup's changes in their order. Returns about how much memory this one takes.
    pub fn add(&mut self, key: &[u8], change: StreamChange) -> usize {
        let added = match change {
            StreamChange::Add { id, entry } => {
                let mut add = command("XADD", key, &[], &id.to_string());
                add.extend(words_of(entry).map(Vec::from));
                self.entries.entry(id).or_insert(add)
            }
            StreamChange::SetId { last_id, entries_added, max_deleted_id } => {
                // An XSETID may have lowered the last id since that deletion.
                let deleted = max_deleted_id.min(last_id);
                let rest = format!("{last_id} ENTRIESADDED {entries_added} MAXDELETEDID {deleted}");
                self.counters.insert(command("XSETID", key, &[], &rest))
            }
            StreamChange::SetGroup { group, last_delivered_id, entries_read } => {
                let read = entries_read.and_then(|count| i64::try_from(count).ok()).unwrap_or(-1);
                let rest = format!("{last_delivered_id} ENTRIESREAD {read}");
                self.groups.push_mut(command("XGROUP CREATE", key, &[group], &rest))
            }
            StreamChange::SetConsumer { group, consumer, .. } => {
                self.groups.push_mut(command("XGROUP CREATECONSUMER", key, &[group, consumer], ""))
            }
            StreamChange::SetPending { group, id, consumer, delivered_ms, deliveries } => {
                self.gone.extend(Some(id).filter(|id| !self.entries.contains_key(id)));
                let rest =
                    format!("0 {id} TIME {delivered_ms} RETRYCOUNT {deliveries} FORCE JUSTID");
                self.groups.push_mut(command("XCLAIM", key, &[group, consumer], &rest))
            }
            StreamChange::Delete { .. }
            | StreamChange::Trim { .. }
            | StreamChange::DestroyGroup { .. }
            | StreamChange::DeleteConsumer { .. }
            | StreamChange::DeletePending { .. } => unreachable!("a backup removes nothing"),
        };
        size(added) + added.len() * size_of::<Vec<u8>>()
    }

    /// The key must be absent. An entry can be made pending only while it exists, so one that has
    /// gone is there for a moment.
    pub fn commands(&self, key: &[u8]) -> Vec<Words> {
        let own = |name, rest: &str| command(name, key, &[], rest);
        let mut entries = self.entries.clone();
        entries.extend(self.gone.iter().map(|&id| (id, own("XADD", &format!("{id} gone gone")))));
        // No other command makes a stream with no entries.
        let mut commands = vec![own("XGROUP CREATE", "g 0 MKSTREAM"), own("XGROUP DESTROY", "g")];
        commands.extend(entries.into_values().chain(self.groups.iter().cloned()));
        match self.entries.keys().next() {
            Some(first) => {
                commands.push(own("XTRIM", &format!("MINID {first}")));
                commands.extend(self.gone.range(first..).map(|id| own("XDEL", &id.to_string())));
            }
            None => commands.push(own("XTRIM", "MAXLEN 0")),
        }
        commands.extend(self.counters.clone());
        commands
    }
}
