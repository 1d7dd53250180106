//! Keeps users who may not write from having other users' requests refused.
//!
//! Requests are refused when too many are waiting, and reads that are costly to run are cheap to
//! send. So these users' requests count against each other, but not against anybody else's.

/// The streams of users who may not write have the numbers from this one up.
pub const FIRST_READERS_STREAM: u64 = 1 << 63;

pub(crate) fn is_readers(stream: u64) -> bool {
    stream >= FIRST_READERS_STREAM
}

/// The part of a queue that is in those streams.
#[derive(Default)]
pub(crate) struct ReadersPart {
    requests: usize,
    bytes: usize,
}

impl ReadersPart {
    pub fn add(&mut self, stream: u64, bytes: usize) {
        if is_readers(stream) {
            (self.requests, self.bytes) = (self.requests + 1, self.bytes + bytes);
        }
    }

    pub fn remove(&mut self, stream: u64, bytes: usize) {
        if is_readers(stream) {
            (self.requests, self.bytes) = (self.requests - 1, self.bytes - bytes);
        }
    }

    /// How many of the whole queue's requests and bytes count against a new request of `stream`.
    pub fn against(&self, stream: u64, (requests, bytes): (usize, usize)) -> (usize, usize) {
        match is_readers(stream) {
            true => (requests, bytes),
            false => (requests - self.requests, bytes - self.bytes),
        }
    }
}
