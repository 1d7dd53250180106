//! Finds the incomplete writes that a new request must stay behind.
//!
//! A client does not wait for one write before it sends the next on the same key, and the network
//! may reorder the two. So each request *follows* the session's newest incomplete write on each of
//! its keys, which in turn follows the one before. The leader holds a request back until those that
//! it follows have run.

use onetrip_commands::{Command, Key};
use smallvec::SmallVec;

use super::pending::{Id, Kind, Pending};
use super::{ShardClient, stream_key};
use crate::ids::Seq;
use crate::sabotage::{Break, broken};

type Follows = SmallVec<[Seq; 2]>;

impl<T> ShardClient<T> {
    /// Whether a command that `stream` sent on `key` may yet run.
    pub fn is_busy(&self, stream: u64, key: &Key) -> bool {
        self.open_reads.contains_key(&stream_key(stream, key))
            || self.chain(key).any(|(_, write)| write.stream() == stream)
    }

    pub(super) fn follows(&self, command: &Command) -> Follows {
        let mut follows: Follows =
            command.keys.iter().filter_map(|key| self.newest_writes.get(key)).copied().collect();
        follows.sort_unstable();
        follows.dedup();
        follows
    }

    /// Also gives the read's `began_at`.
    ///
    /// A read of one key passes other streams' logged reads, which change nothing and may take
    /// long. It then counts as begun before them, or the leader would rely on them to wait for what
    /// they conflict with.
    pub(super) fn read_follows(&self, stream: u64, command: &Command) -> (Follows, Seq) {
        let [key] = &command.keys[..] else { return (self.follows(command), self.next_seq) };
        let mut began_at = self.next_seq;
        for (seq, write) in self.chain(key) {
            if write.stream() == stream || !matches!(write.kind, Kind::Write { is_read: true, .. })
            {
                return (Follows::from_slice(&[seq]), began_at);
            }
            if !broken(Break::PassedLoggedReadHidesConflict) {
                began_at = seq;
            }
        }
        (Follows::new(), began_at)
    }

    /// The key's incomplete writes, newest first. All those before a complete one have run for
    /// good.
    fn chain(&self, key: &Key) -> impl Iterator<Item = (Seq, &Pending<T>)> {
        let on_key = move |&seq: &Seq| {
            let write = self.pending.get(Id::Write(seq))?;
            matches!(&write.kind, Kind::Write { keys, .. } if keys.binary_search(key).is_ok())
                .then_some((seq, write))
        };
        let newest = self.newest_writes.get(key).and_then(on_key);
        std::iter::successors(newest, move |(_, write)| write.follows.iter().rev().find_map(on_key))
    }
}
