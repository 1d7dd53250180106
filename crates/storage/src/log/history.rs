//! Entries that no replica needs any more, and that are kept for the change feed.
//!
//! Replicas know nothing of this. They compact their logs as always, and the writer carries that
//! out only as far as the shard's *hold*. A replica that is made from a snapshot would have no
//! entries before it, so those can be put in place first: the *backfill*.

use std::collections::BTreeMap;

use onetrip_protocol::ids::{Index, ShardId};
use onetrip_protocol::replica::raft::Entry;

use super::segments::Span;
use crate::CellsId;

/// By shard: the entries after this index are to stay. A shard that is not listed has no hold.
pub type Holds = BTreeMap<ShardId, Index>;

/// What a log has from some index on.
#[derive(Debug, PartialEq)]
pub enum LogPage {
    /// At least one.
    Entries(Vec<Entry>),
    /// The log begins at `first`, which is later.
    Compacted {
        /// The index of its oldest entry.
        first: Index,
    },
    /// The log is not that of the replica which was meant: it is being replaced or removed.
    Absent,
}

/// The writer's part.
#[derive(Default)]
pub struct History {
    pub holds: Holds,
    /// By shard: its replica has given up the entries below this.
    pub needless_below: BTreeMap<ShardId, Index>,
    /// By the staged cells whose log they are to begin.
    pub backfills: BTreeMap<CellsId, Span>,
}

impl History {
    /// The entries below this may go.
    pub fn compact_below(&self, shard: ShardId) -> Option<Index> {
        let held_from = self.holds.get(&shard).map_or(Index::MAX, |after| after + 1);
        Some(held_from.min(*self.needless_below.get(&shard)?))
    }
}
