//! A checkpoint as reads use it: its cells, and which keys have changed on the way to it.

use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::flush::Flush;
use onetrip_commands::functions::EDITION_CELL;
use onetrip_commands::restore::GateState;
use onetrip_commands::{Cells, Executor, Key, Outcome, Version, expiry_date_ms, key_of_cell};
use onetrip_protocol::entry;
use onetrip_protocol::ids::{Index, Term};
use xxhash_rust::xxh3::xxh3_64;

use super::freshness::KEPT_MARKS;
use crate::Checkpoint;
use crate::message::StaleRead;

pub struct View {
    pub entry: (Term, Index),
    expired_by_ms: u64,
    cells: Arc<dyn Cells + Send + Sync>,
    /// No flush or restore is under way. During those, only the leader knows which keys count.
    is_readable: bool,
    /// Newest first, and without gaps.
    changes: Vec<Arc<Changes>>,
}

/// What has changed from one checkpoint to the next.
struct Changes {
    after: Index,
    /// Sorted.
    key_hashes: Vec<u64>,
}

fn hash(key: &Key) -> u64 {
    xxh3_64(key.as_bytes())
}

impl View {
    /// It may wait for the disk.
    pub fn new(checkpoint: Checkpoint, last: Option<&View>) -> View {
        let Checkpoint { entry, expired_by_ms, cells, entries } = checkpoint;
        let mut changes = Vec::new();
        // A change of functions counts as one of every key.
        let changes_functions = |data: &Bytes| entry::effects(data).any(|it| it.0 == EDITION_CELL);
        let entries = entries.filter(|entries| !entries.iter().any(changes_functions));
        if let Some((entries, last)) = entries.zip(last) {
            let cells = entries.iter().flat_map(|data| entry::effects(data));
            let mut key_hashes =
                Vec::from_iter(cells.filter_map(|(cell, _)| Some(hash(&key_of_cell(cell)?))));
            key_hashes.sort_unstable();
            changes.push(Arc::new(Changes { after: last.entry.1, key_hashes }));
            changes.extend(last.changes.iter().take(KEPT_MARKS).cloned());
        }
        let is_readable = !Flush::may_hide_keys(&*cells) && GateState::of(&*cells).is_open_to_all();
        View { entry, expired_by_ms, cells, is_readable, changes }
    }

    fn are_unchanged_after(&self, keys: &[Key], index: Index) -> bool {
        let mut known_after = self.entry.1;
        let mut changes = self.changes.iter();
        while known_after > index {
            let Some(Changes { after, key_hashes }) = changes.next().map(Arc::as_ref) else {
                return false;
            };
            if keys.iter().any(|key| key_hashes.binary_search(&hash(key)).is_ok()) {
                return false;
            }
            known_after = *after;
        }
        true
    }

    /// `None` if only the leader can answer. That is also so if a key is locked or past its time,
    /// or the command is long or asks the time.
    pub fn read(&self, read: &StaleRead, date_ms: u64, executor: &mut Executor) -> Option<Bytes> {
        let is_unchanged = |index| self.are_unchanged_after(&read.command.keys, index);
        if !self.is_readable
            || self.entry.1 < read.through
            || !read.unchanged_after.is_none_or(is_unchanged)
        {
            return None;
        }
        execute(&read.command, &*self.cells, expiry_date_ms(date_ms, self.expired_by_ms), executor)
    }
}

pub fn execute(
    command: &onetrip_commands::Command,
    cells: &dyn Cells,
    date_ms: u64,
    executor: &mut Executor,
) -> Option<Bytes> {
    match executor.execute_briefly(command, Version::default(), date_ms, cells) {
        Ok(Outcome::Done { reply, .. }) if executor.take_told_time().is_empty() => Some(reply),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use onetrip_commands::{Command, Moment, Reply};

    use super::*;

    /// A leader whose date is ahead may have removed a key that ends later than this one.
    #[test]
    fn a_key_that_ends_before_the_last_expiry_is_left_to_the_leader() {
        let (mut executor, moment) = (Executor::default(), Moment { now_ms: 9_800, seed: 0 });
        let set = Command::parse(&["SET", "pass", "1", "PXAT", "10000"], moment).unwrap();
        let Ok(Outcome::Done { effects, .. }) =
            executor.execute_briefly(&set, Version::default(), moment.now_ms, &BTreeMap::new())
        else {
            panic!("it was not run")
        };
        let stored = effects.into_iter().filter_map(|(cell, value)| Some((cell, value?)));
        let cells = Arc::new(BTreeMap::from_iter(stored));
        let command = Command::parse(&["GET", "pass"], moment).unwrap();
        let read = StaleRead { shard: 0, through: 1, unchanged_after: None, command };
        for (expired_by_ms, reply) in [(9_900, Some(Reply::bulk("1").encode())), (10_200, None)] {
            let checkpoint =
                Checkpoint { entry: (1, 1), expired_by_ms, cells: cells.clone(), entries: None };
            let view = View::new(checkpoint, None);
            assert_eq!(view.read(&read, moment.now_ms, &mut executor), reply);
        }
    }
}
