//! The names of cells.

use crate::wire::{Put, Reader};
use crate::{Cell, Key};

pub const TAGS: u8 = 0x10;
pub const EXPIRY_INDEX: u8 = 0x20;
pub const LEDGER: u8 = 0x21;
pub const HORIZON: u8 = 0x22;

pub fn push_tag(cell: &mut Cell, tag: &[u8]) {
    cell.push(TAGS);
    cell.extend_from_slice(&(tag.len() as u16).to_be_bytes());
    cell.extend_from_slice(tag);
}

/// The tag, then the key's bytes before and after it. No header's name starts with another's.
pub fn header_cell(key: &Key) -> Cell {
    let (bytes, tag) = (key.as_bytes(), key.tag_range());
    let mut cell = Vec::with_capacity(bytes.len() + 7);
    push_tag(&mut cell, &bytes[tag.clone()]);
    cell.put_bytes(&bytes[..tag.start]);
    cell.put_bytes(&bytes[tag.end..]);
    cell
}

pub fn field_cell(header: &[u8], field: &[u8]) -> Cell {
    [header, &[1], field].concat()
}

pub fn after_fields(header: &[u8]) -> Cell {
    [header, &[2]].concat()
}

/// Calls `visit` with the name and value of each stored field, in order, while it returns true.
pub fn scan_fields(cells: &dyn crate::Cells, header: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
    let first = field_cell(header, b"");
    cells.scan(&first, &after_fields(header), &mut |cell, value| visit(&cell[first.len()..], value));
}

/// The key that a header or field cell belongs to, and the length of its header's name.
pub fn owner_of(cell: &[u8]) -> Option<(Key, usize)> {
    let mut reader = Reader(cell.strip_prefix(&[TAGS])?);
    let tag_length = u16::from_be_bytes([reader.byte()?, reader.byte()?]);
    let tag = reader.take(tag_length.into())?;
    let (before, after) = (reader.bytes()?, reader.bytes()?);
    Some((Key::from_bytes(&[before, tag, after].concat()), cell.len() - reader.0.len()))
}

pub fn expiry_cell(at_ms: u64, key: &[u8]) -> Cell {
    [&[EXPIRY_INDEX][..], &at_ms.to_be_bytes(), key].concat()
}

pub fn key_of_expiry_cell(cell: &[u8]) -> Key {
    Key::from_bytes(cell.get(9..).unwrap_or_default())
}
