//! Finds the incomplete writes that a new request must stay behind.
//!
//! A client does not wait for one write before it sends the next on the same key, and the network
//! may reorder the two. So each request *follows* the session's newest incomplete write on each of
//! its keys, which in turn follows the one before. So it does in each of its [lines](crate::line).
//! The leader holds a request back until those that it follows have run.

use onetrip_commands::{Command, Key};
use smallvec::SmallVec;

use super::ShardClient;
use super::pending::{Id, Kind, Pending};
use crate::ids::Seq;
use crate::line::Line;

type Follows = SmallVec<[Seq; 2]>;

impl<T> ShardClient<T> {
    /// Whether a command of that line may yet run.
    pub fn is_busy(&self, line: Line) -> bool {
        self.open_reads.contains_key(&line) || self.line_ends.contains_key(&line)
    }

    pub(super) fn follows(&self, stream: u64, command: &Command) -> Follows {
        let on_keys = command.keys.iter().filter_map(|key| self.newest_writes.get(key));
        self.with_line_ends(stream, command, on_keys.copied().collect())
    }

    fn with_line_ends(&self, stream: u64, command: &Command, mut follows: Follows) -> Follows {
        let lines = self.session.lines(stream, &command.keys);
        follows.extend(lines.filter_map(|line| self.line_ends.get(&line).copied()));
        follows.sort_unstable();
        follows.dedup();
        follows
    }

    /// A read of one key, logged or not, passes other streams' logged reads, which change nothing
    /// and may take long. Also says whether it has passed any.
    pub(super) fn read_follows(&self, stream: u64, command: &Command) -> (Follows, bool) {
        let [key] = &command.keys[..] else { return (self.follows(stream, command), false) };
        let (mut on_key, mut has_passed) = (Follows::new(), false);
        for (seq, write) in self.chain(key) {
            if write.stream() == stream || !matches!(write.kind, Kind::Write { is_read: true, .. })
            {
                on_key.push(seq);
                break;
            }
            has_passed = true;
        }
        (self.with_line_ends(stream, command, on_key), has_passed)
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
