//! The names of cells.

use smallvec::SmallVec;

use crate::cells::InlineCell;
use crate::wire::{Put, Reader, inline_concat};
use crate::{Cell, Key};

pub const TAGS: u8 = 0x10;
pub const EXPIRY_INDEX: u8 = 0x20;
pub const LEDGER: u8 = 0x21;
pub const HORIZON: u8 = 0x22;
pub const TIMER_INDEX: u8 = 0x23;
pub const TOKEN_PACKS: u8 = 0x24;
pub const RESTORED_TOKEN: u8 = 0x25;
pub const FLUSH: u8 = 0x26;
pub const FLUSH_MARKS: u8 = 0x27;
pub const GARBAGE_INDEX: u8 = 0x28;
pub const KEY_COUNT: u8 = 0x29;
pub const LIBRARIES: u8 = 0x2c;
pub const TOLD_TIME: u8 = 0x2d;
pub const GATE: u8 = 0x2e;
pub const NOTES: u8 = 0x2f;

/// The first bytes of the indexes that a leader's sweeps walk.
pub const SWEPT_INDEXES: [u8; 3] = [EXPIRY_INDEX, TIMER_INDEX, GARBAGE_INDEX];

pub fn push_tag(cell: &mut Cell, tag: &[u8]) {
    cell.extend_from_slice(&before_tag(tag));
    cell.extend_from_slice(tag);
}

/// What comes before the tag in the name of each of its cells.
pub fn before_tag(tag: &[u8]) -> [u8; 3] {
    let [high, low] = (tag.len() as u16).to_be_bytes();
    [TAGS, high, low]
}

/// The tag, then the key's bytes before and after it. No header's name starts with another's.
pub fn header_cell(key: &Key) -> Cell {
    inline_header_cell(key).to_vec()
}

/// The same name as [`header_cell`].
pub fn inline_header_cell(key: &Key) -> InlineCell {
    let (bytes, tag) = (key.as_bytes(), key.tag_range());
    let (before, after, tag) = (&bytes[..tag.start], &bytes[tag.end..], &bytes[tag]);
    let length = |part: &[u8]| {
        let mut length = SmallVec::<[u8; 8]>::new();
        length.put_number(part.len() as u64);
        length
    };
    match (before.len() as u8, after.len() as u8) {
        // Such lengths take one byte each, which the compiler can then count on.
        (first, last) if bytes.len() < 0x80 => {
            inline_concat(&[&before_tag(tag), tag, &[first], before, &[last], after])
        }
        _ => {
            inline_concat(&[&before_tag(tag), tag, &length(before), before, &length(after), after])
        }
    }
}

/// The generation is written as its length and then its digits, so that earlier ones sort first.
pub fn field_cell(header: &[u8], generation: u64, field: &[u8]) -> Cell {
    let digits = &generation.to_be_bytes()[generation.leading_zeros() as usize / 8..];
    [header, &[1 + digits.len() as u8], digits, field].concat()
}

/// Turns a header's name into a field's, for a key that has never been left to the sweep.
pub fn extend_to_usual_field(header: &mut InlineCell, field: &[u8]) {
    header.push(1);
    header.extend_from_slice(field);
}

/// After those of every generation.
pub fn after_fields(header: &[u8]) -> Cell {
    [header, &[u8::MAX]].concat()
}

/// After the fields of this generation, and before those of any later one.
pub fn after_generation(header: &[u8], generation: u64) -> Cell {
    let next = generation.checked_add(1);
    next.map_or_else(|| after_fields(header), |next| field_cell(header, next, b""))
}

/// What a walk over a hash reads of each field.
#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    /// The values that it is given mean nothing.
    Names,
    NamesAndValues,
}

/// Calls `visit` with the name and value of each stored field, in order, while it returns true.
pub fn scan_fields(
    cells: &dyn crate::Cells,
    header: &[u8],
    generation: u64,
    reading: Reading,
    visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
) {
    let (first, until) =
        (field_cell(header, generation, b""), after_generation(header, generation));
    let mut visit = |cell: &[u8], value: &[u8]| {
        cell.strip_prefix(&first[..]).is_some_and(|field| visit(field, value))
    };
    match reading {
        Reading::Names => cells.scan_names(&first, &until, &mut |cell| visit(cell, &[])),
        Reading::NamesAndValues => cells.scan(&first, &until, &mut visit),
    }
}

pub fn garbage_cell(key: &Key) -> Cell {
    [&[GARBAGE_INDEX], key.as_bytes()].concat()
}

pub fn key_of_garbage_cell(cell: &[u8]) -> Key {
    Key::from_bytes(&cell[1..])
}

/// The key that a header or field cell belongs to, and the length of its header's name.
pub fn owner_of(cell: &[u8]) -> Option<(Key, usize)> {
    let (key, rest) = parse(cell)?;
    Some((Key::from_parts(&key), cell.len() - rest.len()))
}

/// The name of the header that a header or field cell belongs to, and the rest of its own name.
/// That is empty for a header.
pub fn split_cell(cell: &[u8]) -> Option<(&[u8], &[u8])> {
    parse(cell).map(|(_, rest)| cell.split_at(cell.len() - rest.len()))
}

/// The field in what [`split_cell`] leaves. `None` for a header.
pub fn field_in(rest: &[u8]) -> Option<&[u8]> {
    // That byte is the length of the generation, itself included.
    rest.get(usize::from(*rest.first()?)..)
}

/// The parts of the cell's key, and what follows them.
fn parse(cell: &[u8]) -> Option<([&[u8]; 3], &[u8])> {
    let mut reader = Reader(cell.strip_prefix(&[TAGS])?);
    let tag_length = u16::from_be_bytes([reader.byte()?, reader.byte()?]);
    let tag = reader.take(tag_length.into())?;
    Some(([reader.bytes()?, tag, reader.bytes()?], reader.0))
}

pub fn expiry_cell(at_ms: u64, key: &[u8]) -> Cell {
    index_cell(EXPIRY_INDEX, at_ms, key)
}

/// A cell of the expiry index, or of the index of timers.
pub fn index_cell(index: u8, at_ms: u64, key: &[u8]) -> Cell {
    [&[index][..], &at_ms.to_be_bytes(), key].concat()
}

pub fn time_of_index_cell(cell: &[u8]) -> u64 {
    cell.get(1..).and_then(<[u8]>::first_chunk).map_or(0, |time| u64::from_be_bytes(*time))
}

pub fn key_of_expiry_cell(cell: &[u8]) -> Key {
    Key::from_bytes(cell.get(9..).unwrap_or_default())
}
