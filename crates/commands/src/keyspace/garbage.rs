//! Deleting a large collection in constant time.
//!
//! The names of a key's fields include its *generation*, which is in its header. Deleting a large
//! hash or set only moves the generation on, so that the fields are no longer the key's. They are
//! *garbage*, and the leader's sweep deletes them a few at a time. No command reads garbage, so
//! that conflicts with nothing.
//!
//! Invariant: a key that has garbage, or a generation that it has no use for, has a cell in the
//! garbage index. That cell's value is where the sweep has got to, so that it never walks over its
//! own deletions.

use bytes::Bytes;

use super::{Header, layout};
use crate::changes::Note;
use crate::{Cell, Cells, Key, Sweep};

/// Bounds on one step: about a millisecond of work.
const STEP_CELLS: usize = 512;
const STEP_BYTES: usize = 512 << 10;
const STEP_KEYS: usize = 16;
/// A run of deleted cells takes the store as long to pass as this many take to delete.
const CELLS_PER_PAUSE: usize = STEP_CELLS / 4;

/// Starts the value of an index cell that was filed for a set or sorted set. No cell's name starts
/// with it.
///
/// Such a key may have had millions of members come and go, so the walk must be one that can pause
/// among deleted cells. That walk reads values too, which is cheap here, but would not be for a
/// hash.
const OF_COLLECTION: u8 = 1;

/// The effect that files a key for the sweep, when `old` ceases to be its header. A key that is
/// filed already keeps its place, or one that is replaced again and again would send the sweep back
/// to the start each time.
///
/// The cell is written even then, since the same step of the sweep may have deleted it before
/// expiring the key.
pub fn file(key: &Key, old: &Header, cells: &dyn Cells) -> (Cell, Option<Bytes>) {
    let index_cell = layout::garbage_cell(key);
    // By the invariant, a key that is not filed has no garbage of earlier generations.
    let start = || layout::field_cell(&layout::header_cell(key), old.generation, b"");
    let reached =
        cells.get(&index_cell).unwrap_or_else(|| place(old.value.is_collection(), &start()));
    (index_cell, Some(reached))
}

/// The value of an index cell, with the sweep put back to the start.
pub fn rewind(reached: &[u8]) -> Bytes {
    place(reached.first() == Some(&OF_COLLECTION), b"")
}

/// The value of an index cell.
fn place(is_collection: bool, reached: &[u8]) -> Bytes {
    is_collection.then_some(OF_COLLECTION).into_iter().chain(reached.iter().copied()).collect()
}

/// Deletes some garbage, and adds that to `sweep`.
pub fn collect(now_ms: u64, cells: &dyn Cells, sweep: &mut Sweep) {
    let mut filed = Vec::new();
    cells.scan(&[layout::GARBAGE_INDEX], &[layout::GARBAGE_INDEX + 1], &mut |cell, reached| {
        filed.push((cell.to_vec(), reached.to_vec()));
        filed.len() < STEP_KEYS
    });
    let (mut cells_left, mut bytes) = (STEP_CELLS, 0);
    for (index_cell, reached) in filed {
        let key = layout::key_of_garbage_cell(&index_cell);
        let header_cell = layout::header_cell(&key);
        let header = Header::of_cell(cells.get(&header_cell).as_ref());
        bytes += header.value.string_bytes();
        let is_collection = reached.first() == Some(&OF_COLLECTION);
        let from = reached[usize::from(is_collection)..].to_vec().max(layout::field_cell(
            &header_cell,
            0,
            b"",
        ));
        let until = layout::field_cell(&header_cell, header.generation, b"");
        let mut stopped_at = None;
        let mut visit = |cell: &[u8], value: Option<&[u8]>| {
            if cells_left == 0 || bytes > STEP_BYTES && cells_left < STEP_CELLS {
                stopped_at = Some(place(is_collection, cell));
                return false;
            }
            cells_left =
                cells_left.saturating_sub(if value.is_some() { 1 } else { CELLS_PER_PAUSE });
            if let Some(value) = value {
                bytes += cell.len() + value.len();
                sweep.effects.push((cell.to_vec(), None));
            }
            true
        };
        if from < until && is_collection {
            cells.scan_resumably(&from, &until, &mut visit);
        } else if from < until {
            cells.scan_names(&from, &until, &mut |cell| visit(cell, Some(&[])));
        }
        let is_unused = header.generation > 0 && !header.value.has_cells();
        // A transaction writes back the generation that it read, and an expiry rewrites the header
        // anyway.
        let must_wait = is_unused && (header.holder.is_some() || header.is_overdue(now_ms));
        if stopped_at.is_some() {
            sweep.effects.push((index_cell, stopped_at));
        } else if must_wait && from < until {
            sweep.effects.push((index_cell, Some(place(is_collection, &until))));
        } else if must_wait {
            continue;
        } else {
            sweep.effects.push((index_cell, None));
            if is_unused {
                let rewrite = (header_cell, Header { generation: 0, ..header }.encode());
                sweep.effects.extend([Note::Unchanged.effect(), rewrite, Note::End.effect()]);
                sweep.expired.push(key);
            }
        }
        sweep.more = true;
        if cells_left == 0 || bytes > STEP_BYTES {
            break;
        }
    }
}
