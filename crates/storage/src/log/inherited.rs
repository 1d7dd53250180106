//! The sizes of the entries that the log had when it was opened.
//!
//! Whatever frees old files first copies their live entries, and must have the room for that. The
//! writer knows the sizes only of what it has appended itself, and raft-engine tells none. So the
//! earlier entries are read once, when their sizes are first needed.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::engine::Engine;
use super::prefetch;

pub struct Inherited {
    /// Each group's indexes, until they have been read.
    unread: Vec<(u64, Range<u64>)>,
    /// By group, the index and the size of each entry that was live at the last look.
    sizes: BTreeMap<u64, VecDeque<(u64, u32)>>,
    bytes: Bytes,
}

#[derive(Clone, Copy, Default)]
pub struct Bytes {
    pub live: u64,
    pub released: u64,
}

impl Inherited {
    /// Call before anything is appended.
    pub fn new(engine: &Engine) -> Inherited {
        let span = |group| Some((group, engine.first_index(group)?..engine.last_index(group)? + 1));
        let unread = engine.raft_groups().into_iter().filter_map(span).collect();
        Inherited { unread, sizes: BTreeMap::new(), bytes: Bytes::default() }
    }

    /// No purge may run meanwhile. The first call blocks.
    pub fn look(&mut self, engine: &Engine) -> Bytes {
        let first_of = |group| engine.first_index(group).unwrap_or(u64::MAX);
        let left =
            |(group, all): (u64, Range<u64>)| (group, first_of(group).max(all.start)..all.end);
        let unread = prefetch::in_file_order(engine, self.unread.drain(..).map(left));
        let mut read = Vec::from_iter(unread.into_iter().map(|(group, index)| {
            // One that is gone was released meanwhile. Damage is for its readers to report.
            (group, index, prefetch::get(engine, group, index).map_or(0, |it| it.data.len() as u32))
        }));
        read.sort_unstable();
        for (group, index, size) in read {
            self.sizes.entry(group).or_default().push_back((index, size));
            self.bytes.live += u64::from(size);
        }
        self.sizes.retain(|&group, sizes| {
            let first = first_of(group);
            while let Some((_, size)) = sizes.pop_front_if(|(index, _)| *index < first) {
                self.bytes.live -= u64::from(size);
                self.bytes.released += u64::from(size);
            }
            !sizes.is_empty()
        });
        self.bytes
    }
}
