//! Marks in a shard's log, at which each replica's host does something with the cells exactly as they are.
//!
//! The protocol carries a mark as the opaque id of a digest. Its low bits say what it is for.

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mark {
    /// Hash the cells.
    Digest(u64),
    /// Keep the cells for a backup.
    Cut(u64),
    /// The leader kept silent from the cut until every other shard had been cut too.
    Seal(u64),
}

impl Mark {
    pub fn encode(self) -> u64 {
        match self {
            Mark::Digest(id) => id << 2,
            Mark::Cut(id) => id << 2 | 1,
            Mark::Seal(id) => id << 2 | 2,
        }
    }

    pub fn decode(encoded: u64) -> Mark {
        let id = encoded >> 2;
        match encoded & 3 {
            0 => Mark::Digest(id),
            1 => Mark::Cut(id),
            _ => Mark::Seal(id),
        }
    }

    /// As much of `id` as a mark can carry.
    pub fn fit(id: u64) -> u64 {
        id << 2 >> 2
    }
}
