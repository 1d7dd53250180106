//! Deleting a large collection, or a large part of a list, in constant time.
//!
//! The names of a key's fields include its *generation*, which is in its header. Deleting a large
//! hash or set only moves the generation on, so that the fields are no longer the key's. They are
//! *garbage*, and the leader's sweep deletes them a few at a time. No command reads garbage, so
//! that conflicts with nothing. The cells that a trim leaves beyond the ends of a
//! [list](super::list) are garbage too, though they are of the present generation, and so is
//! what a [stream](super::stream) has left of entries and groups. So are the
//! cells of later generations, which a [job](crate::job) has staged, once that job is gone.
//!
//! Invariant: a key that has garbage, or a generation that it has no use for, has a cell in the
//! garbage index. That cell's value is where the sweep has got to, so that it never walks over its
//! own deletions.

use std::ops::Range;

use bytes::Bytes;

use super::stream::cells::{self as stream_cells, DIRECTORY, Garbage};
use super::{Header, Value, layout, list};
use crate::changes::Note;
use crate::{Cell, Cells, Key, Sweep};

/// Bounds on one step: about a millisecond of work.
const STEP_CELLS: usize = 512;
const STEP_BYTES: usize = 512 << 10;
const STEP_KEYS: usize = 16;
/// A run of deleted cells takes the store as long to pass as this many take to delete.
const CELLS_PER_PAUSE: usize = STEP_CELLS / 4;

/// The value of an index cell.
struct Place {
    origin: Origin,
    /// No garbage comes before this cell.
    reached: Cell,
}

/// What a key was filed for.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Hash,
    /// A set, sorted set or stream may have had millions of members come and go, so the walk must
    /// be one that can pause among deleted cells. That walk reads values too, which is cheap here,
    /// but would not be for a hash.
    Collection,
    /// The same goes for a list. No trim has left garbage at or after the id `until`, so the walk
    /// need not pass all that was ever popped from its tail.
    List {
        until: i64,
    },
}

/// These start the value of an index cell. No cell's name starts with either.
const OF_COLLECTION: u8 = 1;
const OF_LIST: u8 = 2;

impl Place {
    fn decode(value: &[u8]) -> Place {
        let (origin, reached) = match (value, value.split_first_chunk::<9>()) {
            ([OF_COLLECTION, reached @ ..], _) => (Origin::Collection, reached),
            (_, Some((&[OF_LIST, ref until @ ..], reached))) => {
                (Origin::List { until: i64::from_be_bytes(*until) }, reached)
            }
            _ => (Origin::Hash, value),
        };
        Place { origin, reached: reached.to_vec() }
    }

    fn encode(&self) -> Bytes {
        match self.origin {
            Origin::Hash => self.reached.clone(),
            Origin::Collection => [&[OF_COLLECTION], &self.reached[..]].concat(),
            Origin::List { until } => {
                [&[OF_LIST], &until.to_be_bytes()[..], &self.reached].concat()
            }
        }
        .into()
    }

    /// The ranges of cells that may still hold garbage of the key with this header.
    fn walks(
        &self,
        header_cell: &[u8],
        header: &Header,
        has_job: bool,
        cells: &dyn Cells,
    ) -> Vec<Range<Cell>> {
        let cell = |field: &[u8]| layout::field_cell(header_cell, header.generation, field);
        let start = layout::field_cell(header_cell, 0, b"");
        let mut walks = match (&header.value, self.origin) {
            (Value::List(ids), Origin::List { until }) if ids.has_garbage => {
                let [head, after_tail, until] = [ids.bounds().start, ids.bounds().end, until]
                    .map(|id| cell(&list::field_of(id)));
                vec![start..head, after_tail..until]
            }
            (Value::Stream(summary), _) if summary.litter > 0 => {
                let Garbage(own) =
                    Garbage::of(summary, &cells.get(&cell(DIRECTORY)).unwrap_or_default());
                let own = own.into_iter().map(|range| cell(&range.start)..cell(&range.end));
                std::iter::once(start..cell(b"")).chain(own).collect()
            }
            _ => vec![start..cell(b"")],
        };
        if header.staged > 0 {
            let until = match has_job {
                true => layout::field_cell(header_cell, header.staged, b""),
                false => layout::after_fields(header_cell),
            };
            walks.push(layout::after_generation(header_cell, header.generation)..until);
        }
        let rest = walks.into_iter().map(|walk| walk.start.max(self.reached.clone())..walk.end);
        rest.filter(|walk| !walk.is_empty()).collect()
    }
}

/// The effect that files a key for the sweep, when `old` ceases to be its header. All of the old
/// value is garbage, unless it is a list of which only those ids were `trimmed`, or a stream
/// that `is_continued`.
///
/// A key that is filed already goes back no further than this garbage, or one that is replaced
/// again and again would send the sweep back to the start each time. The cell is written even if it
/// stays the same, since the same step of the sweep may have deleted it before expiring the key.
pub fn file(
    key: &Key,
    old: &Header,
    trimmed: Option<Range<i64>>,
    is_continued: bool,
    cells: &dyn Cells,
) -> (Cell, Option<Bytes>) {
    let index_cell = layout::garbage_cell(key);
    let cell = |field: &[u8]| layout::field_cell(&layout::header_cell(key), old.generation, field);
    // By the invariant, a key that is not filed has no earlier garbage.
    let new = match &old.value {
        Value::List(ids) => {
            let gone = trimmed.unwrap_or_else(|| ids.bounds());
            let origin = Origin::List { until: gone.end };
            Place { origin, reached: cell(&list::field_of(gone.start)) }
        }
        Value::Collection(_) => Place { origin: Origin::Collection, reached: cell(b"") },
        Value::Stream(summary) => {
            let first =
                if is_continued { stream_cells::at_position(summary.floor) } else { Vec::new() };
            Place { origin: Origin::Collection, reached: cell(&first) }
        }
        _ => Place { origin: Origin::Hash, reached: cell(b"") },
    };
    let place = match cells.get(&index_cell).map(|value| Place::decode(&value)) {
        None => new,
        Some(filed) => {
            let origin = match (filed.origin, new.origin) {
                (Origin::List { until }, Origin::List { until: later }) => {
                    Origin::List { until: until.max(later) }
                }
                (_, Origin::List { .. }) => new.origin,
                _ if old.value.stream().is_some() => new.origin,
                _ => filed.origin,
            };
            // A list may have taken the sweep into the old value's own generation.
            Place { origin, reached: filed.reached.min(new.reached) }
        }
    };
    (index_cell, Some(place.encode()))
}

/// The value of an index cell, with the sweep put back to the start.
pub fn rewind(value: &[u8]) -> Bytes {
    Place { reached: Cell::new(), ..Place::decode(value) }.encode()
}

/// Deletes some garbage, and adds that to `sweep`. `job_keys` are those of a job under way.
pub fn collect(job_keys: &[Key], now_ms: u64, cells: &dyn Cells, sweep: &mut Sweep) {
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
        let place = Place::decode(&reached);
        let at = |cell: &[u8]| Place { reached: cell.to_vec(), ..place }.encode();
        let has_job = job_keys.binary_search(&key).is_ok();
        let walks = place.walks(&header_cell, &header, has_job, cells);
        let mut stopped_at = None;
        let mut visit = |cell: &[u8], value: Option<&[u8]>| {
            if cells_left == 0 || bytes > STEP_BYTES && cells_left < STEP_CELLS {
                stopped_at = Some(at(cell));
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
        for Range { start, end } in &walks {
            let mut is_going = true;
            let mut visit = |cell: &[u8], value: Option<&[u8]>| {
                is_going = visit(cell, value);
                is_going
            };
            match place.origin {
                Origin::Hash => cells.scan_names(start, end, &mut |cell| visit(cell, Some(&[]))),
                _ => cells.scan_resumably(start, end, &mut visit),
            }
            if !is_going {
                break;
            }
        }
        let is_unused = header.generation > 0 && !header.value.has_cells();
        let needs_rewrite = is_unused || header.staged > 0;
        // A transaction writes back the generation that it read, and an expiry rewrites the header
        // anyway.
        let must_wait =
            needs_rewrite && (has_job || header.holder.is_some() || header.is_overdue(now_ms));
        if stopped_at.is_some() {
            sweep.effects.push((index_cell, stopped_at));
        } else if let Some(walk) = walks.last().filter(|_| must_wait) {
            sweep.effects.push((index_cell, Some(at(&walk.end))));
        } else if must_wait {
            continue;
        } else {
            sweep.effects.push((index_cell, None));
            if needs_rewrite {
                let note = if header.staged > 0 { Note::Unstaged } else { Note::Unchanged };
                let generation = if is_unused { 0 } else { header.generation };
                let rewrite = (header_cell, Header { generation, staged: 0, ..header }.encode());
                sweep.effects.extend([note.effect(), rewrite, Note::End.effect()]);
                sweep.expired.push(key);
            }
        }
        sweep.more = true;
        if cells_left == 0 || bytes > STEP_BYTES {
            break;
        }
    }
}
