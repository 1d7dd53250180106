//! Which ids a list's elements have. This is all that its header holds, and it reads no cell.

use std::cmp::Reverse;
use std::ops::Range;

use bytes::Bytes;

use crate::wire::{Put, Reader};
use crate::{Cell, limits, scratch};

/// Each run takes two or three bytes in a header that every push logs. With fewer, LREM would move
/// more elements. `journal/lists.md` has the measurements.
const MAX_RUNS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ids {
    /// Runs of consecutive ids, from the head of the list to its tail. Invariant: they rise, none
    /// is empty, and there is a hole between any two. Only LREM makes a hole.
    runs: Vec<Range<i64>>,
    /// A trim has left cells to the sweep, which may not have deleted them yet. It stays set for as
    /// long as the list exists, since a command must not depend on how far the sweep has got.
    pub has_garbage: bool,
}

/// Elements that get other ids.
#[derive(Debug, PartialEq)]
pub struct Shift {
    pub ids: Range<i64>,
    pub by: i64,
}

pub fn size(ids: &Range<i64>) -> usize {
    (ids.end - ids.start).max(0) as usize
}

impl Ids {
    /// Those of a new list, which must have an element.
    pub fn from_zero(elements: usize) -> Ids {
        Ids { runs: std::iter::once(0..elements as i64).collect(), has_garbage: false }
    }

    pub fn len(&self) -> usize {
        self.runs.iter().map(size).sum()
    }

    /// From the head's id to just after the tail's.
    pub fn bounds(&self) -> Range<i64> {
        self.runs.first().map_or(0, |run| run.start)..self.runs.last().map_or(0, |run| run.end)
    }

    pub fn contains(&self, id: i64) -> bool {
        self.runs.iter().any(|run| run.contains(&id))
    }

    /// The ids of the elements with these indexes.
    pub fn at(&self, indexes: Range<usize>) -> impl Iterator<Item = Range<i64>> {
        let mut before = 0;
        let clip = move |run: &Range<i64>| {
            let id = |index: usize| run.start + index.saturating_sub(before).min(size(run)) as i64;
            let ids = id(indexes.start)..id(indexes.end);
            before += size(run);
            ids
        };
        self.runs.iter().map(clip).filter(|ids| !ids.is_empty())
    }

    /// Those before and after `bounds`.
    pub fn outside(&self, bounds: Range<i64>) -> impl DoubleEndedIterator<Item = Range<i64>> {
        let ends = move |run: &Range<i64>| {
            [run.start..run.end.min(bounds.start), run.start.max(bounds.end)..run.end]
        };
        self.runs.iter().flat_map(ends).filter(|ids| !ids.is_empty())
    }

    pub fn keep(&mut self, indexes: Range<usize>) {
        self.runs = self.at(indexes).collect();
    }

    /// Gives the id for a new element that is to have `index`, and the shift that frees that id.
    /// The shorter side of its run moves by one, so nothing moves for a push.
    pub fn insert(&mut self, index: usize) -> (i64, Shift) {
        if self.runs.is_empty() {
            self.runs.push(0..0);
        }
        let next = self.at(index..index + 1).next().map_or(self.bounds().end, |ids| ids.start);
        let position = self.runs.partition_point(|run| run.end < next);
        let run = &mut self.runs[position];
        let (left, right) = (run.start..next, next..run.end);
        let outcome = if size(&left) < size(&right) {
            run.start -= 1;
            (next - 1, Shift { ids: left, by: -1 })
        } else {
            run.end += 1;
            (next, Shift { ids: right, by: 1 })
        };
        self.join_runs();
        outcome
    }

    /// Makes holes where the elements with these indexes were, which must rise and leave some
    /// element. If that makes too many runs, the longest stay, and the others shift to join them.
    pub fn remove(&mut self, indexes: &[usize]) -> Vec<Shift> {
        let starts = [0].into_iter().chain(indexes.iter().map(|index| index + 1));
        let ends = indexes.iter().copied().chain([self.len()]);
        self.runs = starts.zip(ends).flat_map(|(start, end)| self.at(start..end)).collect();
        if self.runs.len() <= MAX_RUNS {
            return Vec::new();
        }
        let mut staying = Vec::from_iter(0..self.runs.len());
        staying.sort_by_key(|&position| Reverse(size(&self.runs[position])));
        staying.truncate(MAX_RUNS);
        staying.sort_unstable();
        // The runs before the first that stays end where it starts, and each later one follows the
        // one before it.
        let before: usize = self.runs[..staying[0]].iter().map(size).sum();
        let (mut next, mut shifts) = (self.runs[staying[0]].start - before as i64, Vec::new());
        for (position, run) in self.runs.iter_mut().enumerate() {
            if staying.binary_search(&position).is_err() {
                let by = next - run.start;
                shifts.push(Shift { ids: std::mem::replace(run, next..run.end + by), by });
            }
            next = run.end;
        }
        self.join_runs();
        shifts
    }

    fn join_runs(&mut self) {
        self.runs.dedup_by(|next, run| {
            let is_joined = run.end == next.start;
            if is_joined {
                run.end = next.end;
            }
            is_joined
        });
    }

    /// The flag, the first id, and then the sizes of runs and holes in turn.
    pub fn encode(&self, out: &mut impl Put) {
        let first = self.bounds().start;
        out.put_byte(self.has_garbage.into());
        out.put_number((first << 1 ^ first >> 63) as u64);
        let mut previous = first;
        for edge in self.runs.iter().flat_map(|run| [run.start, run.end]).skip(1) {
            out.put_number(edge.abs_diff(std::mem::replace(&mut previous, edge)));
        }
    }

    /// Reads to the end. `None` unless it is a list with some element.
    pub fn decode(reader: &mut Reader) -> Option<Ids> {
        /// No list gets so far, and ids within it can be added and subtracted freely.
        const FURTHEST: u64 = 1 << 60;
        let within = |id: i64| (id.unsigned_abs() < FURTHEST).then_some(id);
        let after = |id: i64, reader: &mut Reader| {
            within(id.checked_add_unsigned(reader.number().filter(|&step| step > 0)?)?)
        };
        let (has_garbage, zigzag) = (reader.byte()? != 0, reader.number()?);
        let mut start = within((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))?;
        let mut ids = Ids { runs: Vec::with_capacity(1), has_garbage };
        while ids.runs.len() < MAX_RUNS {
            let end = after(start, reader)?;
            ids.runs.push(start..end);
            if reader.0.is_empty() {
                return (ids.len() <= limits::MEMBERS).then_some(ids);
            }
            start = after(end, reader)?;
        }
        None
    }
}

/// The field of the element with this id: a byte for its sign and length, and then its digits.
/// Fields sort as their ids do.
pub fn field_of(id: i64) -> Bytes {
    let (bytes, start) = encode_id(id);
    scratch::copy(&bytes[start..])
}

/// Turns the name of an element's cell, whose field begins at `field_at`, into the next one's.
pub fn advance(cell: &mut Cell, field_at: usize) {
    let (bytes, start) = encode_id(id_of(&cell[field_at..]).expect("it is an element's") + 1);
    cell.truncate(field_at);
    cell.extend_from_slice(&bytes[start..]);
}

/// Bytes that end with the id's field, and where that starts.
fn encode_id(id: i64) -> ([u8; 9], usize) {
    let length = (64 - (id ^ id >> 63).leading_zeros() as usize).div_ceil(8);
    let head = if id < 0 { 0x7f - length as u8 } else { 0x80 + length as u8 };
    let mut bytes = [0; 9];
    bytes[1..].copy_from_slice(&id.to_be_bytes());
    bytes[8 - length] = head;
    (bytes, 8 - length)
}

/// `None` for a field of the value that the list has replaced.
pub fn id_of(field: &[u8]) -> Option<i64> {
    let (&head, digits) = field.split_first()?;
    let (sign, length) = if head < 0x80 { (-1, 0x7f - head) } else { (0, head - 0x80) };
    let id = || digits.iter().fold(sign, |id: i64, &digit| id << 8 | i64::from(digit));
    (digits.len() == usize::from(length) && length <= 8).then(id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_sort_as_their_ids_do() {
        let edges = (0..62).flat_map(|bits| [-1, 0, 1].map(|step| (1i64 << bits) + step));
        let mut ids = Vec::from_iter(edges.flat_map(|id| [id, -id]));
        ids.sort_unstable();
        assert!(ids.iter().map(|&id| field_of(id)).is_sorted());
        assert!(ids.iter().all(|&id| id_of(&field_of(id)) == Some(id)));
    }

    #[test]
    fn too_many_holes_are_closed_by_moving_the_shortest_runs() {
        let mut ids = Ids::default();
        (0..1_000).for_each(|index| _ = ids.insert(index));
        let holes = Vec::from_iter((1..MAX_RUNS).map(|number| 30 * number));
        assert_eq!(ids.remove(&holes), []);
        assert_eq!(ids.remove(&[2]), [Shift { ids: 0..2, by: 1 }]);
        assert_eq!(ids.remove(&[32]), [Shift { ids: 31..34, by: -1 }]);
        let mut encoded = Vec::new();
        ids.encode(&mut encoded);
        assert_eq!(Ids::decode(&mut Reader(&encoded)), Some(ids));
    }
}
