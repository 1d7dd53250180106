//! The one account of a disk's room, which all that writes to the disk asks first.
//!
//! A disk has a *reserve*, which is what its log and its store may need for their own work. As that
//! is used up, the node first stops keeping its log for others, and then becomes [nearly
//! full](Fullness). Next it takes no more copies of shards, and has no [room to spare](Spare). At
//! its *last stop* the log waits, whoever needs the node. What is left then is for the work that
//! gives space back.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use onetrip_protocol::ids::Index;
use onetrip_protocol::spare::Spare;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::background::BackgroundThread;
use crate::{CellsId, DiskSettings};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How often a writer that waits for room asks again.
pub const RECHECK_ROOM: Duration = Duration::from_millis(10);
/// One compaction merges eight or more flushed files with as much again.
const COMPACTED_WRITE_BUFFERS: u64 = 32;
/// A sweep of the store copies a tenth of it at a time, which must fit in a disk that is nearly
/// full. So one part in this many of the store is reserved.
const SWEPT_SHARE: u64 = 7;
/// A node that holds little needs no more than this beyond its own size, whatever its settings.
const SMALL_RESERVE_BYTES: u64 = 256 << 20;
/// The log leaves at most this much to the writers that are under way when it stops.
const LAST_STOP_BYTES: u64 = 256 << 20;
/// A file of the log grows by this much at a time.
const LOG_STEP_BYTES: u64 = 2 << 20;
/// On a disk that is [tight](Space::is_tight), the log keeps one part in this many of its bound.
const TIGHT_LOG_SHARE: u64 = 2;
const UNKNOWN: u64 = u64::MAX;

/// How much of a disk's reserve is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fullness {
    /// Over three quarters, or it is not known.
    HasRoom,
    /// The data should grow no more.
    NearlyFull,
    /// Under three eighths, which is what the store needs to write out its buffers.
    RunningOut,
}

/// What adds to the data on a disk.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// A disk that replaces a nearly full one must be able to take the same data, but no copy of a
    /// shard may bring the node's other shards to a stop.
    Copy,
    Log,
}

/// How much data a disk can take before it is running out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capacity {
    /// Beside what its store holds.
    pub more_bytes: u64,
    /// In the place of that.
    pub emptied_bytes: u64,
    /// With this much less than either, it would not be nearly full.
    pub margin_bytes: u64,
}

/// What a node has on its disk, or will have.
pub struct Usage {
    pub log_bytes: u64,
    pub store_bytes: u64,
    pub unflushed_bytes: u64,
}

pub struct Space {
    dir: Option<File>,
    pub total_bytes: Option<u64>,
    /// At the last look: the free bytes or [`UNKNOWN`], those of the log, and those of the store.
    found: [AtomicU64; 3],
    /// What the store has yet to write: its buffers at the last look, and all claims since.
    owed_bytes: AtomicU64,
    /// The entries that are logged and not yet stored, in runs. Each has its last index and its
    /// size.
    unapplied: Mutex<BTreeMap<CellsId, VecDeque<(Index, u64)>>>,
    unapplied_bytes: AtomicU64,
    /// What the log has taken since it came to its last stop.
    overdrawn_bytes: AtomicU64,
    /// The sum of all [`Reservation`]s.
    working_bytes: AtomicU64,
    least_reserved_bytes: u64,
    compaction_bytes: u64,
    most_log_bytes: u64,
}

/// The room of some work that is under way, which no claim gets until this is dropped.
pub struct Reservation {
    space: Arc<Space>,
    pub bytes: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.space.working_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Space {
    /// `dir` need not exist yet.
    pub fn new(dir: &Path, settings: &DiskSettings) -> Arc<Space> {
        let dir = nearest_existing(dir);
        let sizes = dir.as_ref().and_then(free_and_total_bytes);
        Arc::new(Space {
            dir,
            total_bytes: sizes.map(|(_, total)| total),
            found: [sizes.map_or(UNKNOWN, |(free, _)| free), 0, 0].map(AtomicU64::new),
            owed_bytes: AtomicU64::new(0),
            unapplied: Mutex::default(),
            unapplied_bytes: AtomicU64::new(0),
            overdrawn_bytes: AtomicU64::new(0),
            most_log_bytes: settings.log_bytes,
            working_bytes: AtomicU64::new(0),
            least_reserved_bytes: settings.least_reserved_bytes(),
            compaction_bytes: COMPACTED_WRITE_BUFFERS * settings.write_buffer_bytes() as u64,
        })
    }

    /// Keeps the account current for as long as the result lives.
    pub fn watch(
        self: &Arc<Space>,
        measure: impl Fn() -> Usage + Send + 'static,
    ) -> BackgroundThread {
        self.note(measure());
        let space = self.clone();
        BackgroundThread::start("disk-space", move |sleeper| {
            loop {
                sleeper.sleep(LOOK_EVERY)?;
                space.note(measure());
            }
        })
    }

    fn note(&self, usage: Usage) {
        self.owed_bytes.store(usage.unflushed_bytes, Relaxed);
        let found = [self.free_bytes_now().unwrap_or(UNKNOWN), usage.log_bytes, usage.store_bytes];
        self.found.iter().zip(found).for_each(|(noted, bytes)| noted.store(bytes, Relaxed));
    }

    /// Asks the file system, since other programs may share it. It may block.
    pub fn free_bytes_now(&self) -> Option<u64> {
        self.dir.as_ref().and_then(free_and_total_bytes).map(|(free, _)| free)
    }

    /// What is free and promised to nobody, if that is known. It may block.
    pub fn unclaimed_bytes(&self) -> Option<u64> {
        let promised_bytes = self.unwritten_bytes() + self.working_bytes.load(Relaxed);
        Some(self.free_bytes_now()?.saturating_sub(promised_bytes))
    }

    /// The data that is on its way to the store's files.
    fn unwritten_bytes(&self) -> u64 {
        self.owed_bytes.load(Relaxed) + self.unapplied_bytes.load(Relaxed)
    }

    /// Keeps the store's room for entries that the log has taken, however long they wait there.
    pub fn note_logged(&self, cells: CellsId, last: Index, bytes: u64) {
        self.unapplied_bytes.fetch_add(bytes, Relaxed);
        self.unapplied.lock().entry(cells).or_default().push_back((last, bytes));
    }

    /// The entries through `index` are in the store's buffers, or never will be.
    pub fn note_applied(&self, cells: CellsId, index: Index) {
        let mut unapplied = self.unapplied.lock();
        let Some(runs) = unapplied.get_mut(&cells) else { return };
        while let Some((_, bytes)) = runs.pop_front_if(|(last, _)| *last <= index) {
            self.unapplied_bytes.fetch_sub(bytes, Relaxed);
        }
        if runs.is_empty() {
            unapplied.remove(&cells);
        }
    }

    /// For work that was sized by [`Space::unclaimed_bytes`].
    pub fn reserve(self: &Arc<Space>, bytes: u64) -> Reservation {
        self.working_bytes.fetch_add(bytes, Relaxed);
        Reservation { space: self.clone(), bytes }
    }

    /// For work that gives space back, and so may use all the room that is left. It may block.
    pub fn try_reserve(self: &Arc<Space>, bytes: u64) -> Option<Reservation> {
        self.unclaimed_bytes().is_none_or(|room| room >= bytes).then(|| self.reserve(bytes))
    }

    /// Takes the room for so many bytes of new data, unless too little would be left. It may block.
    pub fn claim(&self, bytes: u64, purpose: Purpose) -> bool {
        let Some(free_bytes) = self.free_bytes_now() else { return true };
        let kept_bytes = self.working_bytes.load(Relaxed) + self.unapplied_bytes.load(Relaxed);
        self.claim_from(free_bytes.saturating_sub(kept_bytes), bytes, purpose)
    }

    fn claim_from(&self, free_bytes: u64, bytes: u64, purpose: Purpose) -> bool {
        let take_leaving = |kept_bytes| {
            let add = |owed: u64| Some(owed + bytes).filter(|owed| owed + kept_bytes <= free_bytes);
            self.owed_bytes.fetch_update(Relaxed, Relaxed, add).is_ok()
        };
        if let Purpose::Copy = purpose {
            return take_leaving(self.least_free_bytes() / 4 * 3);
        }
        // The log's data is written twice: now to the log, and later to the store.
        if take_leaving(bytes + self.last_stop_bytes()) {
            self.overdrawn_bytes.store(0, Relaxed);
            return true;
        }
        // Other programs can fill a disk past the last stop, and then only deletions help. So the
        // log may take a small part of whatever is left.
        let overdrawn_bytes = self.overdrawn_bytes.load(Relaxed) + bytes;
        let is_granted = take_leaving(LOG_STEP_BYTES + 4 * overdrawn_bytes);
        if is_granted {
            self.overdrawn_bytes.store(overdrawn_bytes, Relaxed);
        }
        is_granted
    }

    fn last_stop_bytes(&self) -> u64 {
        (self.least_free_bytes() / 4).min(LAST_STOP_BYTES)
    }

    /// As of the last look. Work that is under way does not count, since it gives its room back.
    pub fn spare(&self) -> Spare {
        let left_bytes = self.found[0].load(Relaxed).saturating_sub(self.unwritten_bytes());
        Spare {
            bytes: left_bytes.saturating_sub(self.least_free_bytes() / 2),
            for_removals_bytes: left_bytes.saturating_sub(self.last_stop_bytes() / 4 * 5),
        }
    }

    /// Whether so little is left to spare that the log should give back all that it can.
    pub fn is_tight(&self) -> bool {
        self.fullness() > Fullness::HasRoom && self.spare().bytes < self.least_free_bytes() / 8
    }

    /// The size beyond which the log frees its old files.
    pub fn most_log_bytes(&self) -> u64 {
        self.most_log_bytes / if self.is_tight() { TIGHT_LOG_SHARE } else { 1 }
    }

    /// As of the last look, if the free space is known.
    pub fn capacity(&self) -> Option<Capacity> {
        let [_, log_bytes, store_bytes] = self.found.each_ref().map(|it| it.load(Relaxed));
        let free_bytes = self.free_bytes()?;
        let margin_bytes = self.least_free_beside(free_bytes + store_bytes) / 2;
        let log_growth_bytes = (self.most_log_bytes / TIGHT_LOG_SHARE).saturating_sub(log_bytes);
        let data_in = |bytes: u64| {
            let usable_bytes = bytes.saturating_sub(margin_bytes);
            usable_bytes - log_growth_bytes.min(usable_bytes / 2)
        };
        // It takes some room to delete data.
        let can_empty = free_bytes > self.last_stop_bytes();
        Some(Capacity {
            more_bytes: data_in(free_bytes.saturating_sub(self.unwritten_bytes())),
            emptied_bytes: if can_empty { data_in(free_bytes + store_bytes) } else { 0 },
            margin_bytes,
        })
    }

    pub fn free_bytes(&self) -> Option<u64> {
        Some(self.found[0].load(Relaxed)).filter(|&bytes| bytes != UNKNOWN)
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.reserve_beside(self.found[2].load(Relaxed))
    }

    /// No compaction needs more than the store's own size, so a small store has a small reserve.
    fn reserve_beside(&self, store_bytes: u64) -> u64 {
        let for_compactions = store_bytes.min(self.compaction_bytes).max(store_bytes / SWEPT_SHARE);
        self.least_reserved_bytes.max(for_compactions)
    }

    /// Whether more than the reserve is free. False also if it is not known.
    pub fn has_room(&self) -> bool {
        self.free_bytes() > Some(self.reserve_bytes())
    }

    /// Whether the reserve is known to be in use.
    pub fn is_within_reserve(&self) -> bool {
        self.free_bytes().is_some() && !self.has_room()
    }

    /// The disk is nearly full while less than this is free.
    pub fn least_free_bytes(&self) -> u64 {
        self.least_free_beside(self.found[2].load(Relaxed))
    }

    fn least_free_beside(&self, store_bytes: u64) -> u64 {
        let used_bytes = self.found[1].load(Relaxed) + store_bytes;
        self.reserve_beside(store_bytes).min(used_bytes + SMALL_RESERVE_BYTES) / 4 * 3
    }

    pub fn fullness(&self) -> Fullness {
        match (self.free_bytes(), self.least_free_bytes()) {
            (Some(free), least) if free < least / 2 => Fullness::RunningOut,
            (Some(free), least) if free < least => Fullness::NearlyFull,
            _ => Fullness::HasRoom,
        }
    }
}

#[cfg(test)]
impl Space {
    /// Until the next look.
    pub fn pretend_free(&self, bytes: u64) {
        self.found[0].store(bytes, Relaxed);
    }

    pub fn working_bytes(&self) -> u64 {
        self.working_bytes.load(Relaxed)
    }
}

pub fn nearest_existing(dir: &Path) -> Option<File> {
    dir.ancestors().find_map(|dir| File::open(dir.join(".")).ok())
}

pub fn free_and_total_bytes(dir: &File) -> Option<(u64, u64)> {
    let facts = nix::sys::statvfs::fstatvfs(dir).ok()?;
    let bytes = |blocks| blocks * facts.fragment_size();
    // Some file systems have no size.
    Some((bytes(facts.blocks_available()), bytes(facts.blocks()))).filter(|&(_, total)| total > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes are the free space's, the log's and the store's.
    fn fullness(sizes_gib: [u64; 3]) -> Fullness {
        space(sizes_gib).fullness()
    }

    fn space(sizes_gib: [u64; 3]) -> Space {
        let found = sizes_gib.map(|gib| AtomicU64::new(gib << 30));
        let real = Space::new(Path::new("."), &DiskSettings::new(512 << 20));
        Space { found, ..Arc::into_inner(real).unwrap() }
    }

    #[test]
    fn claims_add_up_and_copies_stop_before_the_disk_runs_out_and_the_log_before_it_is_full() {
        let space = space([90, 2, 918]);
        assert_eq!(space.fullness(), Fullness::NearlyFull);
        let granted_gib =
            |purpose| (0..90).filter(|_| space.claim_from(90 << 30, 1 << 30, purpose)).count();
        assert_eq!([Purpose::Copy, Purpose::Log].map(granted_gib), [16, 72]);
    }

    #[test]
    fn the_log_does_not_get_the_room_of_work_that_is_under_way() {
        let space = Space::new(Path::new("."), &DiskSettings::new(8 << 20));
        let compaction = space.reserve(space.total_bytes.unwrap());
        assert!(!space.claim(1, Purpose::Log));
        drop(compaction);
        assert!(space.claim(1, Purpose::Log));
    }

    #[test]
    fn entries_keep_their_room_until_they_are_stored() {
        let space = Space::new(Path::new("."), &DiskSettings::new(8 << 20));
        space.note_logged(CellsId(1), 7, space.total_bytes.unwrap());
        space.note(Usage { log_bytes: 0, store_bytes: 0, unflushed_bytes: 0 });
        space.note_applied(CellsId(1), 6);
        space.note_applied(CellsId(2), 7);
        assert!(!space.claim(1, Purpose::Log));
        space.note_applied(CellsId(1), 7);
        assert!(space.claim(1, Purpose::Log));
    }

    #[test]
    fn past_its_last_stop_the_log_takes_only_a_small_part_of_what_is_left() {
        let space = space([0, 2, 918]);
        let is_granted = |_: &u32| {
            space.owed_bytes.store(0, Relaxed);
            space.claim_from(43 << 20, 1 << 20, Purpose::Log)
        };
        assert_eq!((0..40).filter(is_granted).count(), 10);
    }

    #[test]
    fn a_long_log_needs_no_reserve_and_a_large_store_needs_a_tenth_of_its_size() {
        assert_eq!(fullness([3, 8, 1]), Fullness::HasRoom);
        assert_eq!(fullness([80, 2, 918]), Fullness::NearlyFull);
    }

    #[test]
    fn the_reserve_goes_by_the_store_and_not_by_what_else_fills_the_file_system() {
        assert_eq!(fullness([4, 1, 13]), Fullness::HasRoom);
        assert_eq!(fullness([2, 1, 13]), Fullness::NearlyFull);
    }
}
