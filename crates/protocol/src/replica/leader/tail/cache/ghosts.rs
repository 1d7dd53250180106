//! Remembers, in two bytes each, the cells that the cache has lately turned away or evicted.

use crate::memory::{Held, Part};

/// There is one bucket for this much of the cache's bound.
const BYTES_PER_BUCKET: usize = 1 << 10;
const MOST_BUCKETS: usize = 1 << 20;
/// A slot has a cell's mark, and in these bits the time of its refusal or else [`EVICTED`].
const STATE: u16 = 0xf;
const EVICTED: u16 = STATE;

/// Why the cache lacks a cell that was asked for.
#[derive(Clone, Copy, PartialEq)]
pub enum Ghost {
    /// It was not let in a moment ago, and so probably for the same command.
    JustRefused,
    /// It was not let in at an earlier use.
    Refused,
    /// It was let in, and was not used again in time.
    Evicted,
}

/// A new cell may take another's slot, and two cells are mistaken for each other about once in a
/// thousand times. That decides only what is cached.
#[derive(Default)]
pub struct Ghosts {
    buckets: Vec<[u16; 4]>,
    /// It counts moments, and wraps round short of [`EVICTED`].
    now: u16,
    held: Option<Held>,
}

impl Ghosts {
    /// Begins the next moment. It forgets all if the bound has changed severalfold.
    pub fn advance(&mut self, max_bytes: usize) {
        self.now = (self.now + 1) % EVICTED;
        let buckets = (max_bytes / BYTES_PER_BUCKET).clamp(1, MOST_BUCKETS);
        if !(buckets.div_ceil(2)..=buckets * 4).contains(&self.buckets.len()) {
            self.buckets = vec![[0; 4]; buckets];
            self.held = Some(Held::new(Part::Caches, size_of_val(&self.buckets[..])));
        }
    }

    pub fn note_refused(&mut self, hash: u64) {
        self.note(hash, self.now);
    }

    pub fn note_evicted(&mut self, hash: u64) {
        self.note(hash, EVICTED);
    }

    fn note(&mut self, hash: u64, state: u16) {
        let (now, (bucket, mark)) = (self.now, self.bucket_and_mark(hash));
        // If the oldest went, five cells that are used in turn would push each other out for ever.
        let any = (hash >> 40) as usize * usize::from(now + 1) / 16 % bucket.len();
        bucket[bucket.iter().position(|&slot| slot == 0).unwrap_or(any)] = mark | state;
    }

    pub fn take(&mut self, hash: u64) -> Option<Ghost> {
        let (now, (bucket, mark)) = (self.now, self.bucket_and_mark(hash));
        let at = bucket.iter().position(|slot| slot & !STATE == mark)?;
        let state = std::mem::take(&mut bucket[at]) & STATE;
        Some(match state {
            EVICTED => Ghost::Evicted,
            _ if state == now => Ghost::JustRefused,
            _ => Ghost::Refused,
        })
    }

    /// No mark is zero.
    fn bucket_and_mark(&mut self, hash: u64) -> (&mut [u16; 4], u16) {
        let bucket = (u64::from(hash as u32) * self.buckets.len() as u64) >> 32;
        (&mut self.buckets[bucket as usize], ((hash >> 48) as u16 & !STATE).max(STATE + 1))
    }
}
