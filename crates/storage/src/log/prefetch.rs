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
    let located = in_file_order(engine, wanted);
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let read_all = |share: &[(u64, u64)]| {
        share.iter().map(|&(group, index)| Some((group, get(engine, group, index)?))).collect()
    };
    let read: Option<Vec<Vec<(u64, Entry)>>> =
        onetrip_pacing::map_shares(&located, threads, read_all).into_iter().collect();

    let mut prefetched = Prefetched::new();
    for (group, entry) in read.into_iter().flatten().flatten() {
        prefetched.entry(group).or_default().push_back(entry);
    }
    for entries in prefetched.values_mut() {
        entries.make_contiguous().sort_unstable_by_key(|entry| entry.index);
    }
    prefetched
}

/// Each of these indexes with its group, in the order in which they are quickest to read.
pub fn in_file_order(
    engine: &Engine,
    wanted: impl IntoIterator<Item = (u64, Range<u64>)>,
) -> Vec<(u64, u64)> {
    let entries =
        wanted.into_iter().flat_map(|(group, indexes)| indexes.map(move |index| (group, index)));
    let mut located: Vec<_> = entries
        .map(|(group, index)| (files::locate(|| drop(get(engine, group, index))), group, index))
        .collect();
    located.sort_unstable();
    located.into_iter().map(|(_, group, index)| (group, index)).collect()
}

pub fn get(engine: &Engine, group: u64, index: u64) -> Option<Entry> {
    engine.get_entry::<RaftEntry>(group, index).ok().flatten()
}
