//! Frees the log's old files.
//!
//! raft-engine first copies out whatever is still live in them. That suits the few entries of an
//! idle shard. But while the log is kept for a member that is away, most of it is live, and a few
//! purges in a row would have gigabytes copied for no gain, on the disk that players' writes wait
//! for. So such a log is purged only after a good part of it has been given up. The same goes for a
//! log that is held for the change feed.
//!
//! The bound that we promise is on all the files in use, copies included: once the entries that are
//! still needed take under a tenth of it, the log comes back within it, with no further writes.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use foldhash::HashMap;
use onetrip_protocol::replica::raft::Entry;

use super::erasing::Eraser;
use super::inherited::Inherited;
use super::shared::Shared;
use crate::background::Sleeper;
use crate::{DiskSettings, StorageError};

/// The bound is this many files.
pub const FILES: u64 = 32;

/// Bytes of entries and witness batches since the log was opened. Older ones are [`Inherited`].
#[derive(Default)]
pub struct Totals {
    appended_bytes: AtomicU64,
    released_bytes: AtomicU64,
    /// The part of that which can have freed no file, since held entries lie beside it.
    released_in_vain_bytes: AtomicU64,
}

impl Totals {
    pub fn appended_bytes(&self) -> u64 {
        self.appended_bytes.load(Relaxed)
    }

    fn live_bytes(&self) -> u64 {
        let released_bytes = self.released_bytes.load(Relaxed);
        self.appended_bytes().saturating_sub(released_bytes)
    }
}

/// The size of each group's entries, oldest first, as far back as the writer knows them.
#[derive(Default)]
pub struct GroupSizes(HashMap<u64, VecDeque<u32>>);

impl GroupSizes {
    pub fn append(&mut self, totals: &Totals, group: u64, entries: &[Entry]) {
        let sizes = entries.iter().map(|entry| entry.data.len() as u32);
        totals.appended_bytes.fetch_add(sizes.clone().map(u64::from).sum(), Relaxed);
        self.0.entry(group).or_default().extend(sizes);
    }

    /// Only the newest `kept` entries of `group` remain.
    pub fn release(&mut self, totals: &Totals, group: u64, kept: u64, is_in_vain: bool) {
        let Some(sizes) = self.0.get_mut(&group) else { return };
        let released = sizes.len().saturating_sub(kept as usize);
        let released_bytes = sizes.drain(..released).map(u64::from).sum();
        totals.released_bytes.fetch_add(released_bytes, Relaxed);
        totals
            .released_in_vain_bytes
            .fetch_add(if is_in_vain { released_bytes } else { 0 }, Relaxed);
        if kept == 0 {
            self.0.remove(&group);
        }
    }
}

/// Keeps the copies within a quarter of the bound.
///
/// raft-engine rewrites them once 60% are dead, but it counts entries. A few thousand small live
/// ones would keep gigabytes of large dead ones.
#[derive(Default)]
struct Copies {
    /// How many bytes the last rewrite left, and until when they are taken to be live.
    left: Option<(u64, Instant)>,
}

impl Copies {
    /// If more than the quarter is live, we spend one part in this many of the time on finding out
    /// whether it still is.
    const PAUSE_FACTOR: u32 = 100;

    fn rewrite_if_too_large(&mut self, shared: &Shared, most_bytes: u64, live_bytes: u64) {
        let Shared { engine, space, disk_space, .. } = shared;
        let began = Instant::now();
        let live = self.left.filter(|(_, until)| began < *until).map_or(0, |(bytes, _)| bytes);
        if space.copies_bytes() > most_bytes.max(2 * live)
            && let Some(_room) = disk_space.try_reserve(space.copies_bytes().min(live_bytes))
        {
            // It panics on an error: see `StorageError::of_panic`.
            engine.purge_manager().must_rewrite_rewrite_queue();
            let until = Instant::now() + began.elapsed() * Self::PAUSE_FACTOR;
            self.left = Some((space.copies_bytes(), until));
        }
    }
}

/// Purges while the log is over its bound. That can take long, so it has a thread of its own.
pub fn run(
    shared: &Shared,
    settings: &DiskSettings,
    mut inherited: Inherited,
    sleeper: &Sleeper,
) -> Option<()> {
    let Shared { engine, space, totals, alarm, disk_space, .. } = shared;
    let (mut released_by_last_purge, mut copies) = (0, Copies::default());
    let mut eraser = Eraser::new(shared);
    let trim_spares = || {
        let failed = |error| alarm.raise(StorageError::io("deleting a spare log file", &error));
        space
            .trim_spares(if disk_space.is_tight() { 0 } else { settings.log_bytes / 8 * 9 })
            .map_err(failed)
            .ok()
    };
    loop {
        trim_spares()?;
        sleeper.sleep(settings.purge_every)?;
        if shared.is_erasure_due.swap(false, Relaxed) {
            let live = inherited.look(engine).live + totals.live_bytes();
            let is_done = eraser.run(shared, live).map_err(|it| alarm.raise(it));
            shared.is_erasure_due.fetch_or(!is_done.ok()?, Relaxed);
        }
        let (used_bytes, most_bytes) = (space.used_bytes(), disk_space.most_log_bytes());
        if used_bytes <= most_bytes {
            continue;
        }
        let earlier = inherited.look(engine);
        let (in_vain, released) =
            (totals.released_in_vain_bytes.load(Relaxed), totals.released_bytes.load(Relaxed));
        let live = earlier.live + totals.live_bytes();
        let released = earlier.released + released.saturating_sub(in_vain);
        let is_mostly_dead = live <= used_bytes / 5;
        // raft-engine copies a group that it has found in the oldest fifth of the files nine times
        // in a row. Giving up a quarter takes every busy group out of that fifth.
        if is_mostly_dead || released.saturating_sub(released_by_last_purge) >= live / 3 {
            // A purge copies live entries before it frees their files. It spares the newest three
            // tenths of the files, where most of them are.
            let spared_bytes = used_bytes.saturating_sub(space.copies_bytes()) / 10 * 3;
            let copied_bytes =
                live.saturating_sub(spared_bytes).clamp(most_bytes / 4, settings.log_bytes);
            let Some(room) = disk_space.try_reserve(copied_bytes.min(live)) else {
                continue;
            };
            released_by_last_purge = released;
            // If it is the copies that are over their part, a purge would only add to them.
            if used_bytes.saturating_sub(space.copies_bytes()) > most_bytes / 4 * 3 {
                engine.purge_expired_files().map_err(|error| alarm.raise(error)).ok()?;
            }
            drop(room);
            trim_spares()?;
            copies.rewrite_if_too_large(shared, most_bytes / 4, live);
        }
    }
}
