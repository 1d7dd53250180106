//! raft-engine as this log uses it: with our files, and with Raft's entries.

use onetrip_protocol::replica::raft::Entry;
use raft_engine::MessageExt;
use raft_engine::internals::LogQueue;

use super::files::Files;
use crate::StorageError;

/// How often a read must fail, with no purge to explain it.
const ATTEMPTS: u32 = 3;

pub type Engine = raft_engine::Engine<Files>;

pub struct RaftEntry;

impl MessageExt for RaftEntry {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

pub fn read(
    engine: &Engine,
    group: u64,
    from: u64,
    until: u64,
    max_bytes: u64,
) -> Result<Vec<Entry>, StorageError> {
    let limit = usize::try_from(max_bytes).ok();
    despite_purges(engine, || {
        let mut entries = Vec::new();
        if from < until {
            engine.fetch_entries_to::<RaftEntry>(group, from, until, limit, &mut entries)?;
        }
        Ok(entries)
    })
}

/// raft-engine looks entries up and reads them in two steps, and a purge may move them in between
/// (its issue 370). A lock against purges would stall the shard, so a failed read looks again. A
/// failure is taken for damage, so it counts only if no file was purged meanwhile.
fn despite_purges<T>(
    engine: &Engine,
    attempt: impl Fn() -> raft_engine::Result<T>,
) -> Result<T, StorageError> {
    let oldest_files = || [LogQueue::Append, LogQueue::Rewrite].map(|it| engine.file_span(it).0);
    let mut failures = 0;
    loop {
        let before = oldest_files();
        let outcome = attempt();
        failures += u32::from(outcome.is_err() && oldest_files() == before);
        if outcome.is_ok() || failures == ATTEMPTS {
            return Ok(outcome?);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, OnceCell};
    use std::sync::Arc;

    use raft_engine::{Config, LogBatch, ReadableSize};

    use super::*;
    use crate::alarm::Alarm;
    use crate::log::space::Space;

    thread_local! {
        static ENGINE: OnceCell<Arc<Engine>> = const { OnceCell::new() };
        static PURGES_TO_COME: Cell<u32> = const { Cell::new(10) };
    }

    /// Stands for a reader so slow that a purge comes after each entry.
    struct SlowlyRead;

    impl MessageExt for SlowlyRead {
        type Entry = Entry;

        fn index(entry: &Entry) -> u64 {
            if PURGES_TO_COME.replace(PURGES_TO_COME.get().saturating_sub(1)) > 0 {
                ENGINE.with(|it| it.get().unwrap().purge_manager().must_rewrite_rewrite_queue());
            }
            entry.index
        }
    }

    #[test]
    fn a_read_that_purges_overtake_again_and_again_finds_no_damage() {
        let dir = tempfile::tempdir().unwrap();
        let alarm = Arc::new(Alarm::new(dir.path().into(), Arc::new(|error| panic!("{error}"))));
        let files = Files::scan(dir.path(), 1, Arc::new(Space::new(0)), alarm).unwrap();
        let config = Config {
            dir: dir.path().to_string_lossy().into_owned(),
            batch_compression_threshold: ReadableSize(0),
            enable_log_recycle: false,
            ..Config::default()
        };
        let engine = Arc::new(Engine::open_with_file_system(config, Arc::new(files)).unwrap());
        // Too large for a purge to copy them in one batch.
        let entry = |index| Entry { index, data: vec![7; 300_000].into(), ..Entry::default() };
        let mut batch = LogBatch::default();
        batch.add_entries::<RaftEntry>(1, &[1, 2, 3].map(entry)).unwrap();
        engine.write(&mut batch, true).unwrap();
        engine.purge_manager().must_rewrite_append_queue(None, None);
        ENGINE.with(|it| _ = it.set(engine.clone()));

        let fetch = |until| engine.fetch_entries_to::<SlowlyRead>(1, 1, until, None, &mut vec![]);
        assert_eq!(despite_purges(&engine, || fetch(4)).unwrap(), 3);
        assert!(despite_purges(&engine, || fetch(5)).is_err());
    }
}
