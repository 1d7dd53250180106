//! Finds the incomplete writes that a new request must stay behind.
//!
//! A client does not wait for one write before it sends the next on the same key, and the network
//! may reorder the two. So each request *follows* the session's newest incomplete write on each of
//! its keys, which in turn follows the one before. So it does in each of its [lines](crate::line).
//! The leader holds a request back until those that it follows have run.
//!
//! A logged read changes nothing and may take long, so only its own lines follow it. If another
//! stream's write overtakes it, the leader finds the two in conflict.

use std::hash::BuildHasher;

use onetrip_commands::Key;
use smallvec::SmallVec;

use super::ShardClient;
use super::pending::{Id, Kind, Waiter};
use crate::ids::Seq;
use crate::line::Line;

type Follows = SmallVec<[Seq; 2]>;

/// The hashes by which a command is ordered. Two keys with one hash are ordered as if they were one
/// key, which only makes a command wait needlessly.
pub struct Footprint {
    pub stream: u64,
    pub keys: SmallVec<[u64; 4]>,
    pub lines: SmallVec<[u64; 2]>,
}

impl<T> ShardClient<T> {
    pub(super) fn footprint(&self, stream: u64, keys: &[Key]) -> Footprint {
        Footprint {
            stream,
            keys: keys.iter().map(|key| self.hash(key)).collect(),
            lines: self
                .session
                .lines(stream, keys)
                .map(|it| self.key_hasher.hash_one(it))
                .collect(),
        }
    }

    fn hash(&self, key: &Key) -> u64 {
        self.key_hasher.hash_one(key.as_bytes())
    }

    /// Whether a command of that line may yet run.
    pub fn is_busy(&self, line: Line) -> bool {
        let line = self.key_hasher.hash_one(line);
        self.open_read(line).is_some() || self.line_end(line).is_some()
    }

    /// Ends the line's last command without an outcome, if it is a read whose token `is_unwanted`.
    pub(crate) fn forget_read(&mut self, line: Line, is_unwanted: impl Fn(&T) -> bool) {
        let Some(id) = self.open_read(self.key_hasher.hash_one(line)).map(Id::Read) else { return };
        let waiter = &self.pending.get(id).expect("an open read is pending").waiter;
        if matches!(waiter, Waiter::Caller(token) if is_unwanted(token)) {
            self.remove(id);
        }
    }

    /// The ticket of the line's incomplete read, if it has one with no logged copy.
    pub(super) fn open_read(&self, line: u64) -> Option<u64> {
        let ticket = self.open_reads.get(line)?;
        let read = self.pending.get(Id::Read(ticket))?;
        matches!(read.kind, Kind::Read { logged_as: None, .. }).then_some(ticket)
    }

    fn line_end(&self, line: u64) -> Option<Seq> {
        self.line_ends.get(line).filter(|&seq| self.pending.has_write(seq))
    }

    fn newest_write(&self, key: u64) -> Option<Seq> {
        self.newest_writes.get(key).filter(|&seq| self.pending.has_write(seq))
    }

    pub(super) fn follows(&self, footprint: &Footprint) -> Follows {
        let on_keys = footprint.keys.iter().filter_map(|&key| self.newest_write(key));
        let mut follows: Follows = on_keys.collect();
        follows.extend(footprint.lines.iter().filter_map(|&line| self.line_end(line)));
        follows.sort_unstable();
        follows.dedup();
        follows
    }
}
