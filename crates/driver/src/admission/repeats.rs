//! Lets the commands go first that have been refused for longest.
//!
//! Otherwise each send would have the same small chance, and some writes would lose until their
//! applications gave up. A command is known by its ONCE token, or else by its key. A mistake only
//! changes who is refused.

use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::quality::SeedableRandomState;

/// An entry has the time in these units in its low bits, and a part of the name's hash above.
const UNIT_US: u64 = 125_000;
const TIME_MASK: u32 = 0xffff;
/// Nobody is taken to repeat a command for longer than this.
const FORGOTTEN_AFTER_US: u64 = 60_000_000;
/// A younger repeat takes its chance like a first send.
const LEAST_OLD_US: u64 = 500_000;
/// One that is this much older than those that are having their turns has missed its own.
const PASSED_OVER_US: u64 = 2_000_000;

/// A name may have any place of its bucket.
type Bucket = [AtomicU32; 4];

/// When each command was first refused by this node.
pub struct FirstRefusals {
    /// Made when it is first needed. Zero is no entry.
    entries: OnceLock<Box<[Bucket]>>,
    count: usize,
    hasher: SeedableRandomState,
    now: AtomicU32,
}

/// The place of one name, as it was when it was looked up.
pub struct Entry<'a> {
    place: &'a AtomicU32,
    /// What it would be if the name were first refused now.
    fresh: u32,
    /// Whether it is this name's, and its age. `None` if the place is free.
    found: Option<(bool, u64)>,
}

impl FirstRefusals {
    pub fn new(bytes: usize, hasher: SeedableRandomState) -> FirstRefusals {
        let (entries, now) = Default::default();
        FirstRefusals { entries, count: (bytes / size_of::<Bucket>()).max(1), hasher, now }
    }

    pub fn set_time(&self, now_us: u64) {
        self.now.store((now_us / UNIT_US) as u32 & TIME_MASK, Relaxed);
    }

    pub fn entry(&self, name: &[u8]) -> Entry<'_> {
        let entries =
            self.entries.get_or_init(|| (0..self.count).map(|_| Bucket::default()).collect());
        let hash = self.hasher.hash_one(name);
        let bucket = &entries[(hash >> 32) as usize % entries.len()];
        let fresh = (hash as u32 & !TIME_MASK).max(TIME_MASK + 1) | self.now.load(Relaxed);
        let entries = bucket.iter().map(|place| {
            let held = place.load(Relaxed);
            let age_us = u64::from(fresh.wrapping_sub(held) & TIME_MASK) * UNIT_US;
            let is_held = held != 0 && age_us < FORGOTTEN_AFTER_US;
            Entry { place, fresh, found: is_held.then_some((held ^ fresh <= TIME_MASK, age_us)) }
        });
        // Its own place is best, and then a free one.
        let rank = |entry: &Entry| entry.found.map_or(1, |(is_own, _)| 2 * u8::from(is_own));
        entries.max_by_key(rank).expect("a bucket has places")
    }
}

impl Entry<'_> {
    pub fn age_us(&self) -> u64 {
        if let Some((true, age_us)) = self.found { age_us } else { 0 }
    }

    /// In a full bucket the older names keep their places.
    pub fn note(self) {
        if self.found.is_none() {
            self.place.store(self.fresh, Relaxed);
        }
    }

    pub fn forget(self) {
        if let Some((true, _)) = self.found {
            self.place.store(0, Relaxed);
        }
    }
}

/// The turns that one shard keeps for the oldest repeats. They are half of all, so that reads and
/// first sends do not starve in their turn.
pub struct Seniority {
    /// It rises while more repeats are this old than there are turns, and falls otherwise.
    old_from_us: u64,
    turns_left: u64,
}

impl Seniority {
    pub fn new() -> Seniority {
        Seniority { old_from_us: LEAST_OLD_US, turns_left: 0 }
    }

    pub fn has_turn(&self, age_us: u64) -> bool {
        age_us >= self.old_from_us + if self.turns_left > 0 { 0 } else { PASSED_OVER_US }
    }

    pub fn note_admitted(&mut self, age_us: u64) {
        self.turns_left = self.turns_left.saturating_sub(self.has_turn(age_us).into());
    }

    /// So many commands complete in a tick.
    pub fn tick(&mut self, completed: u64) {
        let step_us = UNIT_US / 2;
        self.old_from_us = match self.turns_left {
            0 => self.old_from_us + 2 * step_us,
            _ => (self.old_from_us - step_us).max(LEAST_OLD_US),
        };
        self.turns_left = (completed / 2).max(1);
    }
}
