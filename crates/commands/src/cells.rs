//! The ordered map of bytes that a shard's state is made of.

use std::collections::BTreeMap;

use bytes::Bytes;

/// The name of one stored value. Names that start with a zero byte belong to the protocol.
pub type Cell = Vec<u8>;

/// Blind writes, applied in order. `None` deletes.
pub type Effects = Vec<(Cell, Option<Bytes>)>;

/// A read-only view of one shard.
///
/// A view that must not wait for the disk reports uncached cells as absent, and its owner then throws
/// the outcome away. So readers must survive cells that contradict each other.
pub trait Cells {
    fn get(&self, cell: &[u8]) -> Option<Bytes>;

    /// Visits the cells in `from..until` in order, for as long as `visit` returns true.
    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool);
}

/// The cell in which the protocol keeps a tag's home region. It sorts beside the tag's keys, so one
/// disk read fetches both.
pub fn tag_cell(tag: &[u8]) -> Cell {
    let mut cell = Vec::with_capacity(3 + tag.len());
    crate::keyspace::layout::push_tag(&mut cell, tag);
    cell
}

/// A shard held in memory, as tests and tools use.
impl Cells for BTreeMap<Cell, Bytes> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        BTreeMap::get(self, cell).cloned()
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.range(from.to_vec()..until.to_vec()).all(|(cell, value)| visit(cell, value));
    }
}
