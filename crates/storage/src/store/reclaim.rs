//! Gives back the disk space of cells that were discarded.
//!
//! Discarding writes one tombstone for a whole range. Nothing else is ever written in that range, so left
//! to itself, RocksDB would have no reason to compact it.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rust_rocksdb::{BottommostLevelCompaction, CompactOptions};

use super::{CellsId, Store};
use crate::{DiskSettings, StorageError};

const RECHECK: Duration = Duration::from_secs(1);

pub struct Reclaimer {
    state: Mutex<State>,
    changed: Condvar,
    /// A compaction costs a flush and the merging of all the newest files, which less is not worth.
    least_bytes: u64,
}

#[derive(Default)]
struct State {
    waiting: Vec<Discarded>,
    closed: bool,
}

#[derive(Clone, Copy)]
struct Discarded {
    from: CellsId,
    until: CellsId,
    /// RocksDB keeps the cells for as long as any copy is frozen from before this.
    sequence: u64,
}

impl Reclaimer {
    pub fn new(settings: &DiskSettings) -> Reclaimer {
        let least_bytes = settings.write_buffer_bytes() as u64;
        Reclaimer { state: Mutex::default(), changed: Condvar::new(), least_bytes }
    }

    /// Call once the tombstones of all these cells are written.
    pub fn note(&self, store: &Store, from: CellsId, until: CellsId) {
        let sequence = store.db.latest_sequence_number();
        let waiting = &mut self.state.lock().waiting;
        // Neighbours are merged, so there are never more ranges than gaps between the cells in use.
        let mut merged = Discarded { from, until, sequence };
        for other in waiting.extract_if(.., |other| other.from <= until && from <= other.until) {
            (merged.from, merged.until) = (merged.from.min(other.from), merged.until.max(other.until));
        }
        waiting.push(merged);
        self.changed.notify_one();
    }

    pub fn close(&self, store: &Store) {
        self.state.lock().closed = true;
        self.changed.notify_one();
        store.db.disable_manual_compaction();
    }

    pub fn run(&self, store: &Store) -> Result<(), StorageError> {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        // A tombstone may have reached the last level already, beside what a frozen copy then still needed.
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        while let Some(due) = self.wait_for_enough(store) {
            for Discarded { from, until, .. } in due {
                store.db.compact_range_opt(Some(from.prefix()), Some(until.prefix()), &options);
                store.collector.reconsider(store)?;
            }
        }
        Ok(())
    }

    /// None once closed.
    fn wait_for_enough(&self, store: &Store) -> Option<Vec<Discarded>> {
        let mut state = self.state.lock();
        while !state.closed {
            let frozen_at = store.property("rocksdb.oldest-snapshot-sequence");
            let is_free = |it: &Discarded| frozen_at == 0 || it.sequence <= frozen_at;
            let free = state.waiting.iter().filter(|it| is_free(it));
            if free.map(|it| store.approximate_bytes(it.from, it.until)).sum::<u64>() >= self.least_bytes {
                return Some(state.waiting.extract_if(.., |it| is_free(it)).collect());
            }
            self.changed.wait_for(&mut state, RECHECK);
        }
        None
    }
}
