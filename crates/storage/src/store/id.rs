//! The name of a set of cells, which is also the prefix of its keys in RocksDB.

use onetrip_commands::tag_cell_of;
use serde::{Deserialize, Serialize};

pub(super) const PREFIX_BYTES: usize = 4;

/// Names one set of cells on this node. A replica gets a new one with each snapshot that it
/// installs.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CellsId(pub(crate) u64);

impl CellsId {
    /// Where a new log begins to count. Another log's store then has none of the cells that this
    /// one names, and so cannot pass for its own. Half of the prefixes are left for the counting.
    pub(crate) fn first() -> CellsId {
        CellsId(rand::random_range(1..1 << 31))
    }

    pub(crate) fn next(self) -> CellsId {
        CellsId(self.0 + 1)
    }

    pub(super) fn of_key(key: &[u8]) -> Option<CellsId> {
        Some(CellsId(u32::from_be_bytes(*key.first_chunk()?).into()))
    }

    pub(super) fn prefix(self) -> [u8; PREFIX_BYTES] {
        u32::try_from(self.0).expect("a node stages fewer than two billion snapshots").to_be_bytes()
    }

    pub(super) fn key(self, cell: &[u8]) -> Vec<u8> {
        [&self.prefix(), cell].concat()
    }

    /// Makes `buffer` the key of `cell`, without allocating.
    pub(super) fn key_in<'a>(self, buffer: &'a mut Vec<u8>, cell: &[u8]) -> &'a [u8] {
        buffer.clear();
        buffer.extend_from_slice(&self.prefix());
        buffer.extend_from_slice(cell);
        buffer
    }
}

/// What all the keys of one tag begin with, if this is one of those.
pub(super) fn tag_prefix(key: &[u8]) -> Option<&[u8]> {
    let tag_bytes = tag_cell_of(key.get(PREFIX_BYTES..)?).len();
    (tag_bytes > 0).then(|| &key[..PREFIX_BYTES + tag_bytes])
}

/// Whether all the keys between these belong to one tag.
pub(super) fn is_within_a_tag(from: &[u8], until: &[u8]) -> bool {
    tag_prefix(from).is_some_and(|prefix| until.starts_with(prefix))
}
