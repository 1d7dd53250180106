//! Refills the cache after a restart, from a saved list of the cells that were in use.
//!
//! Requests would fetch the same cells, but one at a time, each with a dry run, and while their
//! clients wait. The list is in order, so neighbours share their reads. It has only names, so it
//! may be old, wrong or lost.
//!
//! Another thread reads the values from the store, which lags the cache. So the cache notes which
//! cells are written from some entry on, and takes a value only if it was read after the store had
//! that entry, and its cell is not among those.

use foldhash::fast::FixedState;
use onetrip_commands::TAGS;

use super::records::{Location, Queue};
use super::{Cache, new_directory};
use crate::ids::Index;
use crate::replica::{Context, Task, Warm, WarmId, WarmWork, Warmed};
use crate::sabotage::{Break, broken};

/// About a tenth of a millisecond's work.
const LISTED_A_TICK: usize = 2_048;
/// After making a list we pause for this many times as long as it took, and for the least time.
const PAUSE_FACTOR: u64 = 8;
const LEAST_PAUSE_US: u64 = 5_000_000;
const FETCHES_AT_ONCE: usize = 4;
/// A replica that has had no use for the list by then never will.
const FETCH_WITHIN_US: u64 = 300_000_000;
/// The noting of writes begins again once it takes this part of the cache's bound.
const BYTES_PER_WRITTEN: usize = 128;

/// Names of cells, each behind its length.
#[derive(Clone, Debug, Default)]
pub struct CellNames(Vec<u8>);

impl CellNames {
    /// Any bytes will do. What is not a whole name is left out.
    pub fn from_bytes(bytes: Vec<u8>) -> CellNames {
        CellNames(bytes)
    }

    /// For [`CellNames::from_bytes`].
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The same names in order, and each once.
    pub fn sorted(&self) -> CellNames {
        let mut names = Vec::from_iter(self.iter_from(0));
        names.sort_unstable();
        names.dedup();
        names.into_iter().collect()
    }

    fn push(&mut self, name: &[u8]) {
        if let Ok(length) = u16::try_from(name.len()) {
            self.0.extend_from_slice(&length.to_le_bytes());
            self.0.extend_from_slice(name);
        }
    }

    fn iter_from(&self, offset: usize) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[offset..];
        std::iter::from_fn(move || {
            let length = u16::from_le_bytes(*rest.split_off(..2)?.first_chunk()?);
            rest.split_off(..usize::from(length))
        })
    }
}

impl<'a> FromIterator<&'a [u8]> for CellNames {
    fn from_iter<T: IntoIterator<Item = &'a [u8]>>(names: T) -> CellNames {
        let mut all = CellNames::default();
        names.into_iter().for_each(|name| all.push(name));
        all
    }
}

/// The hashes of the cells that have been written after an entry.
pub struct Written {
    after: Index,
    pub(super) hashes: std::collections::HashSet<u64, FixedState>,
}

/// A replica's part: first it fetches the saved list, and then it makes new ones.
pub struct HotCells {
    /// The list, and how many of its bytes have been asked for.
    saved: (CellNames, usize),
    fetching: usize,
    fetch_until_us: u64,
    listing: Option<Listing>,
    list_at_us: u64,
}

struct Listing {
    names: CellNames,
    next: Location,
    /// Records are added meanwhile, so it looks at no more than this many in the present queue.
    left: usize,
    began_us: u64,
}

impl HotCells {
    /// `seed` keeps a node's replicas from all making their lists at once.
    pub fn new(saved: CellNames, now_us: u64, seed: u64) -> HotCells {
        HotCells {
            saved: (saved, 0),
            fetching: 0,
            fetch_until_us: now_us + FETCH_WITHIN_US,
            listing: None,
            list_at_us: now_us + LEAST_PAUSE_US + seed % LEAST_PAUSE_US,
        }
    }

    /// The `cache` is as of the entry `end`, and the store as of `stored`.
    pub fn tick(&mut self, cx: &mut Context, cache: Option<&mut Cache>, end: Index, stored: Index) {
        if cx.now.mono_us > self.fetch_until_us {
            self.saved = Default::default();
        }
        let Some(cache) = cache else { return self.listing = None };
        if self.saved.0.0.is_empty() && self.fetching == 0 {
            cache.written = None;
            return self.list_some(cx, cache);
        }
        let most = cache.max_bytes / BYTES_PER_WRITTEN;
        cache.written.take_if(|written| written.hashes.len() > most);
        cache.written.get_or_insert_with(|| Written { after: end, hashes: Default::default() });
        self.fetch_some(cx, cache, stored);
    }

    /// Takes the outcome of a read with [`WarmId::for_hot_cells`].
    pub fn handle_warmed(
        &mut self,
        cx: &mut Context,
        cache: Option<&mut Cache>,
        warmed: &Warmed,
        stored: Index,
    ) {
        self.fetching = self.fetching.saturating_sub(1);
        let Some(cache) = cache else { return };
        for (cell, value) in &warmed.cells {
            let hash = cache.hash(cell);
            let is_current = cache.written.as_ref().is_some_and(|written| {
                written.after <= warmed.id.stored && !written.hashes.contains(&hash.whole)
            }) || broken(Break::RefillIgnoresWrites);
            if let Some(value) = value
                && is_current
                && cache.find(hash, cell).is_none()
            {
                cache.add(hash, Queue::Main, 1, [cell, value, new_directory(cell)]);
            }
        }
        self.fetch_some(cx, cache, stored);
    }

    fn fetch_some(&mut self, cx: &mut Context, cache: &Cache, stored: Index) {
        let is_ready = cache.written.as_ref().is_some_and(|written| written.after <= stored);
        let has_room = cache.bytes() < cache.max_bytes - cache.max_bytes / 8;
        while is_ready && has_room && self.fetching < FETCHES_AT_ONCE {
            let (names, asked_bytes) = &mut self.saved;
            let names = Vec::from_iter(names.iter_from(*asked_bytes).take(Warmed::MOST_CELLS));
            if names.is_empty() {
                return self.saved = Default::default();
            }
            *asked_bytes += names.iter().map(|name| 2 + name.len()).sum::<usize>();
            // The cache hears of no changes to the protocol's own cells.
            let of_keys = names.into_iter().filter(|name| name.first() == Some(&TAGS));
            let work = WarmWork::Cells(of_keys.map(<[u8]>::to_vec).collect());
            cx.out.tasks.push(Task::Warm(Warm { id: WarmId::for_hot_cells(stored), work }));
            self.fetching += 1;
        }
    }

    fn list_some(&mut self, cx: &mut Context, cache: &mut Cache) {
        let (now_us, most) = (cx.now.mono_us, 4 * cache.cells);
        if now_us >= self.list_at_us && self.listing.is_none() && cache.has_new_hot_cells {
            cache.has_new_hot_cells = false;
            let next = cache.records.start(Queue::Trial);
            let names = CellNames::default();
            self.listing = Some(Listing { names, next, left: most, began_us: now_us });
            cache.is_being_listed = true;
        }
        // The places of one cache mean nothing in another.
        self.listing.take_if(|_| !cache.is_being_listed);
        let Some(listing) = &mut self.listing else { return };
        for _ in 0..LISTED_A_TICK {
            match cache.records.first_from(listing.next).filter(|_| listing.left > 0) {
                Some(at) => {
                    let record = cache.records.get(at);
                    let is_hot = *record.credit > 0 || at.queue() == Queue::Main;
                    // The name of a deleted key must not be kept on the disk.
                    if is_hot && !record.is_dead() && !record.value.is_empty() {
                        listing.names.push(record.cell);
                    }
                    (listing.next, listing.left) = (at.after(record.bytes()), listing.left - 1);
                }
                None if listing.next.queue() == Queue::Trial => {
                    (listing.next, listing.left) = (cache.records.start(Queue::Main), most);
                }
                None => {
                    let pause_us = PAUSE_FACTOR * (now_us - listing.began_us);
                    self.list_at_us = now_us + LEAST_PAUSE_US + pause_us;
                    cx.out.tasks.push(Task::SaveHotCells(std::mem::take(&mut listing.names)));
                    return self.listing = None;
                }
            }
        }
    }
}
