//! Where a replica's entries lie among raft-engine's groups.
//!
//! Invariant: no index of a group is written twice. When a leader replaces entries, the log goes on
//! in a new group, a *segment*, and the replaced entries lie unread at the end of the old one.
//!
//! raft-engine could replace them itself. But it panics if a purge is copying them. And it keeps
//! the old entries in its files, so that they return if damage takes the new ones, in a log that
//! looks whole. With the invariant, a group that has the right indexes has the right entries.

use std::mem;
use std::ops::Range;

use onetrip_protocol::ids::Index;
use onetrip_protocol::replica::raft::Entry;
use serde::{Deserialize, Serialize};

use super::engine::{self, Engine};
use crate::StorageError;

/// From one segment's group to the next's. The first groups of all replicas lie below it.
const GROUP_STEP: u64 = 1 << 33;

/// The indexes `first..next` of one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub first: u64,
    pub next: u64,
}

impl Span {
    pub fn is_empty(self) -> bool {
        self.first == self.next
    }

    pub fn first_and_last(self) -> Option<(Index, Index)> {
        (!self.is_empty()).then(|| (self.first, self.next - 1))
    }
}

/// One replica's entries. Each segment is a group and all that it holds, and counts only up to
/// where the next begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segments {
    /// Oldest first. Each has an entry that counts.
    older: Vec<(u64, Span)>,
    newest: (u64, Span),
}

impl Segments {
    pub fn new(group: u64, span: Span) -> Segments {
        assert!(group < GROUP_STEP);
        Segments { older: Vec::new(), newest: (group, span) }
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, Span)> {
        self.older.iter().copied().chain([self.newest])
    }

    /// The indexes of the whole log.
    pub fn span(&self) -> Span {
        let (_, oldest) = self.older.first().unwrap_or(&self.newest);
        Span { first: oldest.first, next: self.newest.1.next }
    }

    /// The segment that holds the log's first entry.
    pub fn oldest_mut(&mut self) -> (u64, &mut Span) {
        let (group, span) = self.older.first_mut().unwrap_or(&mut self.newest);
        (*group, span)
    }

    pub fn newest_mut(&mut self) -> (u64, &mut Span) {
        (self.newest.0, &mut self.newest.1)
    }

    /// Makes the newest segment one that goes on at `index`. Returns the groups that are needless.
    pub fn continue_at(&mut self, index: Index) -> Vec<u64> {
        let span = self.span();
        if index == span.next || span == Span::default() {
            return Vec::new();
        }
        assert!(
            span.is_empty() || (span.first..span.next).contains(&index),
            "entry {index} after {span:?}"
        );
        let newest = (self.newest.0 + GROUP_STEP, Span { first: index, next: index });
        self.older.push(mem::replace(&mut self.newest, newest));
        let needless =
            self.older.extract_if(.., |(_, span)| span.is_empty() || index <= span.first);
        needless.map(|(group, _)| group).collect()
    }

    /// Removes the older segments that count only below `index`, and returns their groups.
    pub fn remove_below(&mut self, index: Index) -> Vec<u64> {
        let count = self.iter().skip(1).take_while(|(_, next)| next.first <= index).count();
        self.older.drain(..count).map(|(group, _)| group).collect()
    }

    /// Divides these indexes among the groups, in order.
    pub fn locate(&self, mut indexes: Range<Index>) -> impl Iterator<Item = (u64, Range<Index>)> {
        let ends = self.iter().skip(1).map(|(_, next)| next.first).chain([Index::MAX]);
        self.iter().zip(ends).filter_map(move |((group, _), end)| {
            let part = indexes.start..indexes.end.min(end);
            indexes.start = indexes.start.max(end);
            (!part.is_empty()).then_some((group, part))
        })
    }

    /// Up to about `max_bytes`, but at least one entry unless its group has gone meanwhile.
    pub fn read(
        &self,
        engine: &Engine,
        indexes: Range<Index>,
        mut max_bytes: u64,
    ) -> Result<Vec<Entry>, StorageError> {
        let mut entries = Vec::new();
        for (group, part) in self.locate(indexes) {
            let more = engine::read(engine, group, part.start, part.end, max_bytes)?;
            let is_whole = more.len() as u64 == part.end - part.start;
            max_bytes = max_bytes.saturating_sub(more.iter().map(|it| it.data.len() as u64).sum());
            entries.extend(more);
            if !is_whole || max_bytes == 0 {
                break;
            }
        }
        Ok(entries)
    }
}
