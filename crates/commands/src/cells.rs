//! The ordered map of bytes that a shard's state is made of.

use std::collections::BTreeMap;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::keyspace::layout::TAGS;

/// The name of one stored value. Names that start with a zero byte belong to the protocol.
pub type Cell = Vec<u8>;

/// The same, with no allocation for a name of the usual length.
pub type InlineCell = SmallVec<[u8; 64]>;

/// Blind writes, applied in order. `None` deletes.
pub type Effects = Vec<(Cell, Option<Bytes>)>;

/// How many deleted cells [`Cells::scan_resumably`] passes at one go: about half a millisecond's
/// worth.
pub const DELETED_PER_PAUSE: u64 = 1024;

/// See [`Cells::scan_resumably`].
pub type VisitOrPause<'a> = &'a mut dyn FnMut(&[u8], Option<&[u8]>) -> bool;

/// See [`Cells::scan_run`].
pub type NextName<'a> = &'a dyn Fn(&mut Cell);

/// A read-only view of one shard.
///
/// A view that must not wait for the disk reports uncached cells as absent, and its owner then
/// throws the outcome away. So readers must survive cells that contradict each other.
pub trait Cells {
    fn get(&self, cell: &[u8]) -> Option<Bytes>;

    /// Visits the cells in `from..until` in order, for as long as `visit` returns true.
    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool);

    /// As [`Cells::scan`], for a reader that needs no values. A store can then leave the large ones
    /// unread.
    fn scan_names(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) {
        self.scan(from, until, &mut |cell, _| visit(cell));
    }

    /// As [`Cells::scan`], for a reader that knows every name in the range. The first is `from`,
    /// and `next` turns each into the one after it. A cache can then answer.
    fn scan_run(
        &self,
        from: &[u8],
        until: &[u8],
        _next: NextName,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        self.scan(from, until, visit);
    }

    /// As [`Cells::scan`], for a reader that may stop anywhere and go on later.
    ///
    /// A store takes time to pass cells that were deleted, and they may be millions. So among them
    /// it now and then gives `visit` a name with no value, which says only that every cell before
    /// that name has been visited. Where it does so differs between replicas, so no effect may
    /// depend on it.
    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        self.scan(from, until, &mut |cell, value| visit(cell, Some(value)));
    }
}

/// The cell in which the protocol keeps a tag's home region. It sorts beside the tag's keys, so one
/// disk read fetches both.
pub fn tag_cell(tag: &[u8]) -> Cell {
    let mut cell = Vec::with_capacity(3 + tag.len());
    crate::keyspace::layout::push_tag(&mut cell, tag);
    cell
}

/// The same name as [`tag_cell`], with no allocation for a tag of the usual length.
pub fn inline_tag_cell(tag: &[u8]) -> InlineCell {
    crate::wire::inline_concat(&[&crate::keyspace::layout::before_tag(tag), tag])
}

/// The [`tag_cell`] with which the name of a key's cell begins.
pub fn tag_cell_of(cell: &[u8]) -> &[u8] {
    &cell[..tag_of_cell(cell).map_or(0, |tag| 3 + tag.len())]
}

/// The tag that a cell belongs to, if it belongs to one. Each tag's cells are next to each other.
pub fn tag_of_cell(cell: &[u8]) -> Option<&[u8]> {
    let (length, rest) = cell.strip_prefix(&[TAGS])?.split_first_chunk()?;
    rest.get(..usize::from(u16::from_be_bytes(*length)))
}

/// The key that a cell is a part of, if it is part of one.
pub fn key_of_cell(cell: &[u8]) -> Option<crate::Key> {
    crate::keyspace::layout::owner_of(cell).map(|(key, _)| key)
}

/// Whether the effects remove all that is left of some key, as opposed to a field or its expiry.
pub fn deletes_a_key(effects: &Effects) -> bool {
    effects.iter().any(|(cell, value)| value.is_none() && crate::restore::is_header(cell))
}

/// Whose cells a scan may meet.
pub enum TagsInRange<'a> {
    None,
    One(&'a [u8]),
    Many,
}

/// The tags that may have cells in `from..until`.
pub fn tags_in_range<'a>(from: &'a [u8], until: &[u8]) -> TagsInRange<'a> {
    match tag_of_cell(from) {
        Some(tag) if tag_of_cell(until) == Some(tag) => TagsInRange::One(tag),
        _ if until <= &[TAGS][..] || from >= &[TAGS + 1][..] => TagsInRange::None,
        _ => TagsInRange::Many,
    }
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
