//! Gives back the disk space of cells that were discarded.
//!
//! Discarding writes one tombstone for a whole range. Nothing else is ever written in that range,
//! so left to itself, RocksDB would have no reason to compact it.
//!
//! It also compacts the ranges in which walks have met many deleted cells. A hash that is used as a
//! queue leaves a tombstone for each item, and until they go, every walk over the hash passes all
//! of them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rust_rocksdb::{BottommostLevelCompaction, CompactOptions};

use super::database::Database;
use super::garbage::Collector;
use super::id::CellsId;
use crate::{DiskSettings, StorageError};

const RECHECK: Duration = Duration::from_secs(1);
/// A range beyond these is noted again by its next walk.
const MAX_SLOW_RANGES: usize = 64;
/// Any client can cause those compactions, so each is followed by a pause of this many times its
/// length.
const PAUSE_FACTOR: u32 = 4;

pub struct Reclaimer {
    state: Mutex<State>,
    changed: Condvar,
    /// A compaction costs a flush and the merging of all the newest files, which less is not worth.
    least_bytes: u64,
}

type Range = (Vec<u8>, Vec<u8>);

enum Due {
    Discarded(Vec<Discarded>),
    Slow(BTreeSet<Range>),
    /// Nothing yet.
    Recheck,
}

#[derive(Default)]
struct State {
    waiting: Vec<Discarded>,
    /// The ends of the ranges in which walks have met many deleted cells.
    slow_ranges: BTreeSet<Range>,
    paused_until: Option<Instant>,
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
    pub fn note(&self, db: &Database, from: CellsId, until: CellsId) {
        let sequence = db.rocks.latest_sequence_number();
        let waiting = &mut self.state.lock().waiting;
        // Neighbours are merged, so there are never more ranges than gaps between the cells in use.
        let mut merged = Discarded { from, until, sequence };
        for other in waiting.extract_if(.., |other| other.from <= until && from <= other.until) {
            (merged.from, merged.until) =
                (merged.from.min(other.from), merged.until.max(other.until));
        }
        waiting.push(merged);
        self.changed.notify_one();
    }

    /// Call when a walk over these keys has passed many deleted cells.
    pub fn note_deleted_cells(&self, from: Vec<u8>, until: Vec<u8>) {
        let ranges = &mut self.state.lock().slow_ranges;
        if ranges.len() < MAX_SLOW_RANGES && ranges.insert((from, until)) {
            self.changed.notify_one();
        }
    }

    pub fn close(&self, db: &Database) {
        self.state.lock().closed = true;
        self.changed.notify_one();
        db.rocks.disable_manual_compaction();
    }

    pub fn run(&self, db: &Database, collector: &Collector) -> Result<(), StorageError> {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        // A tombstone may have reached the last level already, beside what a frozen copy then still
        // needed.
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        while let Some(due) = self.wait_for_enough(db) {
            match due {
                Due::Discarded(ranges) => {
                    for Discarded { from, until, .. } in ranges {
                        db.rocks.compact_range_opt(
                            Some(from.prefix()),
                            Some(until.prefix()),
                            &options,
                        );
                    }
                }
                Due::Slow(ranges) => {
                    let began = Instant::now();
                    for (from, until) in &ranges {
                        db.rocks.compact_range_opt(Some(from), Some(until), &options);
                    }
                    let mut state = self.state.lock();
                    // Walks have gone on noting them meanwhile.
                    state.slow_ranges.retain(|range| !ranges.contains(range));
                    state.paused_until = Some(Instant::now() + began.elapsed() * PAUSE_FACTOR);
                }
                Due::Recheck => {}
            }
            collector.steer_sweep(db)?;
        }
        Ok(())
    }

    /// None once closed.
    fn wait_for_enough(&self, db: &Database) -> Option<Due> {
        // A compaction of a range begins with a flush.
        let may_compact = db.has_room_to_flush(0);
        let mut state = self.state.lock();
        if state.closed {
            return None;
        }
        if may_compact {
            let frozen_at = db.property("rocksdb.oldest-snapshot-sequence");
            let is_free = |it: &Discarded| frozen_at == 0 || it.sequence <= frozen_at;
            let free = state.waiting.iter().filter(|it| is_free(it));
            if free.map(|it| db.approximate_bytes(it.from, it.until)).sum::<u64>()
                >= self.least_bytes
            {
                return Some(Due::Discarded(
                    state.waiting.extract_if(.., |it| is_free(it)).collect(),
                ));
            }
            if !state.slow_ranges.is_empty()
                && state.paused_until.is_none_or(|until| until <= Instant::now())
            {
                return Some(Due::Slow(state.slow_ranges.clone()));
            }
        }
        // The room may be gone after this, so whatever has come due waits for the next call.
        self.changed.wait_for(&mut state, RECHECK);
        (!state.closed).then_some(Due::Recheck)
    }
}
