//! About how much a key holds, for MEMORY USAGE.

use bytes::Bytes;

use crate::keyspace::{Census, Slot, Value, layout};
use crate::program::kind;
use crate::{Cells, Command, Key, Reply, limits};

/// A larger key's size is worked out from this many of its cells, or from this much of them. A hash
/// whose fields are not counted has fewer.
const SAMPLED_CELLS: usize = 512;
const SAMPLED_BYTES: usize = 1 << 20;
const USUAL_FIELD_BYTES: usize = 100;

impl Command {
    /// MEMORY USAGE. It answers a number of bytes, or nil.
    pub fn usage(key: &[u8]) -> Result<Command, Reply> {
        limits::check("the key's size in bytes", key.len(), limits::KEY_BYTES)?;
        let program = Bytes::from_static(&[kind::USAGE]);
        Ok(Command { keys: vec![Key::user(key)], read_only: true, program })
    }
}

/// Its fields, members or elements, if its header has their number.
fn count(value: &Value) -> Option<usize> {
    match value {
        Value::Hash(Census::Exact { fields, .. }) => Some(*fields),
        Value::Collection(summary) => Some(summary.members),
        Value::List(ids) => Some(ids.len()),
        Value::Stream(summary) => Some(summary.length as usize),
        _ => None,
    }
}

/// A guess from the header alone.
pub(crate) fn rough_bytes(value: &Value) -> usize {
    match value {
        Value::LongString { length } => *length,
        _ => value.string_bytes() + USUAL_FIELD_BYTES * count(value).unwrap_or(1),
    }
}

/// The names and values of the key's cells, before compression.
pub(crate) fn answer(slot: &Slot, cells: &dyn Cells) -> Reply {
    if !slot.exists() {
        return Reply::Nil;
    }
    let (header, count) = (layout::header_cell(slot.key), count(&slot.header.value));
    let (mut seen, mut bytes) = (0, 0);
    if slot.header.value.has_cells() {
        visit_cells(slot, cells, &mut |field, value| {
            (seen, bytes) = (seen + 1, bytes + header.len() + field.len() + value.len());
            seen < SAMPLED_CELLS && count.is_none_or(|count| seen < count && bytes < SAMPLED_BYTES)
        });
    }
    let in_fields = bytes * count.unwrap_or(seen) / seen.max(1);
    let in_header = header.len() + slot.header.encode().map_or(0, |encoded| encoded.len());
    Reply::Int((in_header + in_fields) as i64)
}

/// Visits the key's field cells in order, as they will be once its edits are made.
fn visit_cells(slot: &Slot, cells: &dyn Cells, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
    let (mut edits, mut goes_on) = (slot.edits.iter().peekable(), true);
    let (header, generation) = (layout::header_cell(slot.key), slot.header.generation);
    if slot.stored().value.has_cells() && slot.stored().generation == generation {
        let reading = layout::Reading::NamesAndValues;
        layout::scan_fields(cells, &header, generation, reading, &mut |field, value| {
            while goes_on && let Some((name, edit)) = edits.next_if(|it| it.0[..] <= *field) {
                goes_on = edit.as_ref().is_none_or(|value| visit(name, value));
            }
            goes_on = goes_on && (slot.edits.contains_key(field) || visit(field, value));
            goes_on
        });
    }
    _ = goes_on && edits.all(|(name, edit)| edit.as_ref().is_none_or(|value| visit(name, value)));
}
