//! Adds up the memory of the many small holders in a process, for its metrics. No decision depends
//! on it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A smaller change is not worth a write that all threads share.
const STEP_BYTES: usize = 4 << 10;

/// What memory is held for.
#[derive(Clone, Copy)]
pub enum Part {
    /// The caches' records of what they have turned away.
    Caches,
    /// The buffers between nodes.
    Links,
    /// Those of Redis connections, and the table of refused tokens.
    Connections,
    /// The sessions' hints and incomplete requests, and the workers' inboxes.
    Requests,
}

static TOTALS: [AtomicUsize; 4] = [const { AtomicUsize::new(0) }; 4];

impl Part {
    /// What all its holders have now.
    pub fn bytes(self) -> usize {
        TOTALS[self as usize].load(Relaxed)
    }
}

/// One holder's share of a part, until it is dropped.
pub struct Held {
    part: Part,
    bytes: usize,
}

impl Held {
    /// One that has so much at first.
    pub fn new(part: Part, bytes: usize) -> Held {
        TOTALS[part as usize].fetch_add(bytes, Relaxed);
        Held { part, bytes }
    }

    /// Says how much it has now.
    #[inline]
    pub fn set(&mut self, bytes: usize) {
        if bytes.abs_diff(self.bytes) >= STEP_BYTES {
            *self = Held::new(self.part, bytes);
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        TOTALS[self.part as usize].fetch_sub(self.bytes, Relaxed);
    }
}
