//! Reads back, in one pass over the files, what all the replicas need when the node starts.
//!
//! To read one entry, raft-engine copies and checks the whole batch that it came in, and each
//! thread remembers only its last batch. A batch has entries of every shard, so replicas that each
//! read their own would go through the log once for each of them. Reading all the entries in the
//! order of their batches goes through it once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::thread;

use onetrip_protocol::replica::raft::Entry;

use super::engine::{Engine, RaftEntry};
use super::files;

/// The entries of each raft-engine group, in order and without gaps.
pub type Prefetched = BTreeMap<u64, VecDeque<Entry>>;

/// Reads these indexes of each group, on every core. It gives nothing if any cannot be read, and
/// leaves that for the replica's own read to report.
pub fn prefetch(engine: &Engine, wanted: Vec<(u64, Range<u64>)>) -> Prefetched {
    let get = |group, index| engine.get_entry::<RaftEntry>(group, index).ok().flatten();
    let entries =
        wanted.into_iter().flat_map(|(group, indexes)| indexes.map(move |index| (group, index)));
    let mut located: Vec<_> = entries
        .map(|(group, index)| (files::locate(|| drop(get(group, index))), group, index))
        .collect();
    located.sort_unstable();

    let threads = thread::available_parallelism().map_or(1, usize::from);
    let read: Option<Vec<Vec<(u64, Entry)>>> = thread::scope(|scope| {
        let read_all = |share: &[(_, u64, u64)]| {
            share.iter().map(|&(_, group, index)| Some((group, get(group, index)?))).collect()
        };
        let shares = located.chunks(located.len().div_ceil(threads).max(1));
        let threads: Vec<_> = shares.map(|share| scope.spawn(move || read_all(share))).collect();
        threads.into_iter().map(|thread| thread.join().ok().flatten()).collect()
    });

    let mut prefetched = Prefetched::new();
    for (group, entry) in read.into_iter().flatten().flatten() {
        prefetched.entry(group).or_default().push_back(entry);
    }
    for entries in prefetched.values_mut() {
        entries.make_contiguous().sort_unstable_by_key(|entry| entry.index);
    }
    prefetched
}
