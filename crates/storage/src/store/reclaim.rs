//! Gives back the disk space of cells that were discarded or deleted.
//!
//! Discarding writes one tombstone for a whole range. Nothing else is ever written in that range,
//! so left to itself, RocksDB would have no reason to compact it. The same goes for a range in
//! which much has been [deleted](super::deletions).
//!
//! It also compacts the ranges in which walks have met many deleted cells. A hash that is used as a
//! queue leaves a tombstone for each item, and until they go, every walk over the hash passes all
//! of them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rust_rocksdb::{BottommostLevelCompaction, CompactOptions};

use super::database::Database;
use super::deletions::Range;
use super::sets::Deleted;
use super::tuning::MERGED_NEW_FILES;
use super::{Store, garbage, tight, torn_blobs};
use crate::{DiskSettings, StorageError};

const RECHECK: Duration = Duration::from_secs(1);
const LOOK_FOR_TORN_FILES_EVERY: Duration = Duration::from_secs(10);
/// A range beyond these is noted again by its next walk.
const MAX_SLOW_RANGES: usize = 64;
/// Any client can cause those compactions, so each is followed by a pause of this many times its
/// length.
const PAUSE_FACTOR: u32 = 4;
/// Compactions for deletions free a fair part of what they rewrite, so they wait no longer.
const LONGEST_PAUSE_FOR_DELETIONS: Duration = Duration::from_secs(60);

pub struct Reclaimer {
    state: Mutex<State>,
    changed: Condvar,
    /// A compaction costs a flush and the merging of all the newest files, which less is not worth.
    least_bytes: u64,
    file_bytes: u64,
}

#[derive(Default)]
struct State {
    waiting: Vec<Discarded>,
    /// The ends of the ranges in which walks have met many deleted cells.
    slow_ranges: BTreeSet<Range>,
    closed: bool,
}

struct Discarded {
    sets: Deleted,
    /// RocksDB keeps the cells for as long as any copy is frozen from before this.
    sequence: u64,
}

impl Reclaimer {
    pub fn new(settings: &DiskSettings) -> Reclaimer {
        let least_bytes = settings.write_buffer_bytes() as u64;
        Reclaimer {
            state: Mutex::default(),
            changed: Condvar::new(),
            least_bytes,
            file_bytes: garbage::bytes_per_file(settings),
        }
    }

    pub fn note(&self, db: &Database, mut sets: Deleted) {
        let sequence = db.rocks.latest_sequence_number();
        let waiting = &mut self.state.lock().waiting;
        // Neighbours are merged, so there are never more ranges than gaps between the cells in use.
        waiting.retain(|other| !sets.absorb(&other.sets));
        waiting.push(Discarded { sets, sequence });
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

    pub fn run(&self, store: &Store) -> Result<(), StorageError> {
        let Store { db, collector, deletions, .. } = store;
        let [mut slow_from, mut deleted_from, mut discarded_from] = [Instant::now(); 3];
        let mut looked_at = Instant::now();
        loop {
            if looked_at.elapsed() > LOOK_FOR_TORN_FILES_EVERY {
                // After a failure, the next look tries again.
                _ = torn_blobs::delete(db);
                looked_at = Instant::now();
            }
            let is_tight = db.space.is_within_reserve();
            let has_merged = is_tight
                && db.property("rocksdb.num-files-at-level0") > MERGED_NEW_FILES
                && tight::merge_some_flushed_files(db, self.file_bytes);
            // A compaction of a range begins with a flush.
            if db.has_room_to_flush(0) {
                if discarded_from <= Instant::now() && !self.reclaim_discarded(store, is_tight)? {
                    discarded_from = Instant::now() + RECHECK;
                }
                let began = Instant::now();
                if deleted_from <= began
                    && let (ranges, bytes) = deletions.take_due(db)
                    && compact(db, &ranges)
                {
                    collector.sweep_after_deletions(bytes);
                    let pause = (began.elapsed() * PAUSE_FACTOR).min(LONGEST_PAUSE_FOR_DELETIONS);
                    deleted_from = Instant::now() + pause;
                }
                let (began, ranges) = (Instant::now(), self.state.lock().slow_ranges.clone());
                if slow_from <= began && compact(db, &ranges) {
                    // Walks have gone on noting them meanwhile.
                    self.state.lock().slow_ranges.retain(|range| !ranges.contains(range));
                    slow_from = Instant::now() + began.elapsed() * PAUSE_FACTOR;
                }
            }
            collector.steer_sweep(db)?;
            let mut state = self.state.lock();
            if !state.closed && !has_merged {
                self.changed.wait_for(&mut state, RECHECK);
            }
            if state.closed {
                return Ok(());
            }
        }
    }

    /// False if some remain for lack of room.
    fn reclaim_discarded(&self, store: &Store, is_tight: bool) -> Result<bool, StorageError> {
        let (db, mut is_done) = (&*store.db, true);
        for Discarded { sets, .. } in self.take_discarded(db) {
            let (from, until) = (sets.ids().start, sets.ids().end);
            if is_tight {
                store.flusher.flush(db)?;
                tight::merge_some_flushed_files(db, self.file_bytes);
                if tight::delete_tables_of(db, &sets)? {
                    store.collector.sweep_all(db);
                }
            }
            compact(db, &[(from.prefix().into(), until.prefix().into())]);
            if db.approximate_bytes(from, until) >= self.least_bytes / 8 {
                self.note(db, sets);
                is_done = false;
            }
        }
        Ok(is_done)
    }

    /// Those that no frozen copy needs, if they are worth a compaction.
    fn take_discarded(&self, db: &Database) -> Vec<Discarded> {
        let waiting = &mut self.state.lock().waiting;
        let frozen_at = db.property("rocksdb.oldest-snapshot-sequence");
        let is_free = |it: &Discarded| frozen_at == 0 || it.sequence <= frozen_at;
        let free = waiting.iter().filter(|it| is_free(it));
        let bytes: u64 =
            free.map(|it| it.sets.ids()).map(|it| db.approximate_bytes(it.start, it.end)).sum();
        waiting.extract_if(.., |it| bytes >= self.least_bytes && is_free(it)).collect()
    }
}

/// Says whether there were any ranges. RocksDB leaves out what it has no room for.
fn compact<'a>(db: &Database, ranges: impl IntoIterator<Item = &'a Range>) -> bool {
    let mut options = CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    // Or it would wait for the flushed files to be merged, for which there may be no room.
    options.set_allow_write_stall(db.space.is_within_reserve());
    // A tombstone may have reached the last level already, beside what a frozen copy then still
    // needed.
    options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
    let compact = |(from, to): &Range| db.rocks.compact_range_opt(Some(from), Some(to), &options);
    ranges.into_iter().map(compact).count() > 0
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::rngs::SmallRng;
    use rand::{RngCore, SeedableRng};

    use super::*;
    use crate::alarm::Alarm;
    use crate::space::Space;
    use crate::store::Threads;

    #[test]
    fn discarded_cells_go_though_there_is_room_for_only_a_few_of_their_files() {
        const FREE_BYTES: u64 = 30 << 20;
        let dir = tempfile::tempdir().unwrap();
        let settings = DiskSettings { disk_bytes: 256 << 20, ..DiskSettings::new(8 << 20) };
        let alarm = Arc::new(Alarm::new(dir.path().into(), Arc::new(|error| panic!("{error}"))));
        let space = Space::new(dir.path(), &settings);
        let store = Store::open(dir.path(), false, &settings, alarm, space).unwrap();
        let owners = [(); 4].map(|()| store.sets.allocate());
        let (db, sets) = (&store.db, owners.each_ref().map(|it| it.id()));
        let cell = |number: u32| {
            (number * 7919 % 1000)
                .to_be_bytes()
                .map(|byte| byte / 2 + 1)
                .into_iter()
                .chain(number.to_be_bytes())
                .collect::<Vec<_>>()
        };
        let value = |number: u32| {
            let mut value = vec![0; 20_000];
            SmallRng::seed_from_u64(number.into()).fill_bytes(&mut value);
            value
        };
        for number in 0..1000 {
            // The flushed files pile up from here on.
            if number == 400 {
                // Or a starved compaction could leave so many that a flush below waits for ever.
                while db.property("rocksdb.num-files-at-level0") >= MERGED_NEW_FILES {
                    std::thread::sleep(Duration::from_millis(10));
                }
                db.headroom.set(Some(0));
            }
            sets.iter().for_each(|it| db.rocks.put(it.key(&cell(number)), value(number)).unwrap());
            if number % 25 == 24 {
                db.rocks.flush().unwrap();
            }
        }
        let store_bytes = || db.property("rocksdb.total-sst-files-size");
        let (full_bytes, began) = (store_bytes(), Instant::now());
        db.space.pretend_free(db.space.reserve_bytes());
        let _threads = Threads::start(store.clone());
        owners.into_iter().filter(|it| it.id() != sets[2]).for_each(|it| store.give_up(it));
        while store_bytes() > full_bytes / 3 {
            assert!(began.elapsed().as_secs() < 120, "{} bytes are left", store_bytes());
            db.headroom.set(Some((FREE_BYTES + full_bytes).saturating_sub(store_bytes())));
            std::thread::sleep(Duration::from_millis(10));
        }
        for number in 0..1000 {
            let found = sets.map(|it| db.rocks.get(it.key(&cell(number))).unwrap());
            assert!(found == [None, None, Some(value(number)), None]);
        }
    }
}
