//! Lists. Each element has a field cell of its own, named by its *id*, and ids rise from the head
//! to the tail.
//!
//! The header says [which ids there are](Ids). So an index leads straight to its cell, a push reads
//! only the header, and a trim need only write it. Cells beyond the two ends are
//! [garbage](super::garbage). No command reads them, and a push may write over them.
//!
//! Invariant: an id in a hole between two runs has no cell. The feed and the sweep both rely on
//! that, since they know only the two ends of what a trim has left.

mod ids;

use std::ops::Range;

use bytes::Bytes;

pub use self::ids::{Ids, field_of, id_of};
use self::ids::{Shift, advance, size};
use super::{Fields, Header, Slot, Value, layout, wrong_type};
use crate::meter::{Meter, cost};
use crate::{Reply, limits, scratch};

/// Up to this many elements that leave at once are deleted by name, and more are left to the sweep.
const DELETED_AT_ONCE: usize = 128;
/// Up to this many neighbours are read by name. More are read by a walk, which meets no deleted
/// cell since it stays within one run.
const READ_BY_NAME: usize = 8;

/// Is given elements in turn, for as long as it returns true.
pub type Visit<'v> = &'v mut dyn FnMut(&[u8]) -> bool;

/// A list while one command uses it. An absent key is an empty one.
///
/// Its methods change the slot at once. They fail only by halting the meter, which undoes the
/// request.
pub struct List<'s, 'a> {
    slot: &'s mut Slot<'a>,
    meter: &'s Meter,
    ids: Ids,
}

impl<'s, 'a> List<'s, 'a> {
    pub fn open(slot: &'s mut Slot<'a>, meter: &'s Meter) -> Result<List<'s, 'a>, Reply> {
        let ids = match &slot.header.value {
            Value::Absent => Ids::default(),
            Value::List(ids) => ids.clone(),
            _ => return Err(wrong_type()),
        };
        Ok(List { slot, meter, ids })
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// Visits the elements with these indexes, from the head on.
    pub fn visit(&self, indexes: Range<usize>, visit: Visit) -> Result<(), Reply> {
        self.ids.at(indexes).all(|ids| self.visit_run(ids, visit));
        self.meter.running()
    }

    /// The elements with these indexes. It is an error if one reply could not hold them.
    pub fn read(&self, indexes: Range<usize>) -> Result<Vec<Bytes>, Reply> {
        let what = "the number of elements that one command reads";
        self.meter.check(what, indexes.len(), limits::ELEMENTS_READ)?;
        let what = "the number of elements of this size in one reply";
        self.read_within(limits::REPLY_BYTES, what, self.ids.at(indexes).collect())
    }

    /// Stops as soon as they are over `room` bytes, with an error that says how many fit.
    fn read_within(
        &self,
        room: usize,
        what: &str,
        runs: Vec<Range<i64>>,
    ) -> Result<Vec<Bytes>, Reply> {
        /// What a reply counts for its array, and for each element beside its bytes.
        const FRAMING_BYTES: usize = 6;
        // All share one allocation.
        let (mut bytes, mut ends) = (Vec::new(), Vec::new());
        let mut take = |element: &[u8]| {
            let fits = bytes.len() + element.len() + FRAMING_BYTES * (ends.len() + 2) <= room;
            if fits {
                bytes.extend_from_slice(element);
                ends.push(bytes.len());
            }
            fits
        };
        runs.iter().all(|ids| self.visit_run(ids.clone(), &mut take));
        self.meter.running()?;
        self.meter.check(what, runs.iter().map(size).sum(), ends.len())?;
        let (bytes, mut start) = (Bytes::from(bytes), 0);
        Ok(ends
            .into_iter()
            .map(|end| bytes.slice(std::mem::replace(&mut start, end)..end))
            .collect())
    }

    /// False if `visit` or the meter has stopped it.
    fn visit_run(&self, Range { mut start, end }: Range<i64>, visit: Visit) -> bool {
        let mut visit = |element: &[u8]| {
            let steps = cost::CELL_VISITED + cost::copying(element.len());
            self.meter.charge_ahead(steps).is_ok() && visit(element)
        };
        while start < end {
            let field = field_of(start);
            let (next, is_going) = match self.slot.edits.range(field.clone()..).next() {
                Some((edited, element)) if *edited == field => {
                    (start + 1, visit(element.as_deref().unwrap_or_default()))
                }
                later => {
                    let edited = later.and_then(|(field, _)| id_of(field));
                    let next = edited.map_or(end, |id| id.clamp(start + 1, end));
                    (next, self.visit_stored(start..next, &mut visit))
                }
            };
            if !is_going {
                return false;
            }
            start = next;
        }
        true
    }

    /// A cell that is missing reads as empty. That happens only when the outcome is going to be
    /// thrown away (see [`crate::Cells`]).
    fn visit_stored(&self, mut ids: Range<i64>, visit: Visit) -> bool {
        let (slot, meter) = (&*self.slot, self.meter);
        let prefix = layout::field_cell(&slot.cell, slot.header.generation, b"");
        let cell = |id| [&prefix[..], &field_of(id)].concat();
        let mut take = |steps: usize, element: &[u8]| {
            let steps = steps + cost::reading(prefix.len() + element.len());
            meter.charge_store(steps).is_ok() && visit(element)
        };
        if size(&ids) > READ_BY_NAME {
            let mut is_going = meter.charge_store(cost::SEEK).is_ok();
            let next = &|cell: &mut _| advance(cell, prefix.len());
            slot.cells.scan_run(&cell(ids.start), &cell(ids.end), next, &mut |cell, element| {
                if id_of(&cell[prefix.len()..]) != Some(ids.start) {
                    return false;
                }
                ids.start += 1;
                is_going = is_going && take(cost::NEXT, element);
                is_going && !ids.is_empty()
            });
            if !is_going {
                return false;
            }
        }
        // After a walk that fell short, this tells the owner of the cells what was lacking.
        let mut by_name = ids.by_ref().take(READ_BY_NAME).map(|id| slot.cells.get(&cell(id)));
        by_name.all(|element| take(cost::LOOKUP, &element.unwrap_or_default()))
            && ids.all(|_| take(0, b""))
    }

    /// Adds elements one after another at the head, or else at the tail.
    pub fn push(&mut self, at_head: bool, elements: &[impl AsRef<[u8]>]) -> Result<(), Reply> {
        let what = "the number of elements that one request adds";
        self.meter.check(what, elements.len(), limits::REQUEST_FIELDS)?;
        for element in elements {
            self.add(if at_head { 0 } else { self.len() }, element.as_ref())?;
        }
        self.save()
    }

    /// Adds an element that is to have `index`.
    pub fn insert(&mut self, index: usize, element: &[u8]) -> Result<(), Reply> {
        self.add(index, element)?;
        self.save()
    }

    fn add(&mut self, index: usize, element: &[u8]) -> Result<(), Reply> {
        let (id, shift) = self.ids.insert(index);
        self.meter.check("the number of elements", self.len(), limits::MEMBERS)?;
        if !shift.ids.is_empty() {
            self.shift(&[shift])?;
        }
        self.write(id, element)
    }

    /// There must be an element at `index`.
    pub fn set(&mut self, index: usize, element: &[u8]) -> Result<(), Reply> {
        let id = self.ids.at(index..index + 1).next().expect("the index is within the list").start;
        self.write(id, element)?;
        self.save()
    }

    /// Keeps only the elements with these indexes. It takes little time however many leave.
    pub fn trim(&mut self, indexes: Range<usize>) -> Result<(), Reply> {
        let before = self.ids.clone();
        self.ids.keep(indexes);
        self.drop_ends_of(&before)?;
        self.save()
    }

    /// Removes the elements with these indexes, which must rise.
    pub fn remove(&mut self, indexes: &[usize]) -> Result<(), Reply> {
        let (before, length) = (self.ids.clone(), self.len());
        // Those that leave from the two ends are a trim.
        let leading = indexes.iter().zip(0..).take_while(|&(&index, at)| index == at).count();
        let from_tail = indexes[leading..].iter().rev().zip((0..length).rev());
        let trailing = from_tail.take_while(|&(&index, at)| index == at).count();
        self.ids.keep(leading..length - trailing);
        self.drop_ends_of(&before)?;

        let inner = &indexes[leading..indexes.len() - trailing];
        let what = "the number of elements that one command removes from the middle of a list";
        self.meter.check(what, inner.len(), limits::ELEMENTS_MOVED)?;
        for ids in inner.iter().flat_map(|&index| before.at(index..index + 1)) {
            self.slot.put_cell(field_of(ids.start), None, self.meter)?;
        }
        let shifts = self.ids.remove(&Vec::from_iter(inner.iter().map(|index| index - leading)));
        self.shift(&shifts)?;
        self.save()
    }

    /// Disposes of the cells that `before` had beyond the present ends.
    fn drop_ends_of(&mut self, before: &Ids) -> Result<(), Reply> {
        // The whole key is about to be deleted.
        if self.len() == 0 {
            return Ok(());
        }
        let is_by_name = is_deleted_at_once(before.len() - self.len(), self.meter);
        self.ids.has_garbage |= !is_by_name;
        for ids in before.outside(self.ids.bounds()) {
            let fields: Vec<_> = if is_by_name {
                ids.map(field_of).collect()
            } else {
                // The request's own elements must not be written, since the sweep knows nothing of
                // them.
                let edits = self.slot.edits.range(field_of(ids.start)..field_of(ids.end));
                edits.map(|(field, _)| field.clone()).collect()
            };
            fields.into_iter().try_for_each(|field| self.slot.put_cell(field, None, self.meter))?;
        }
        Ok(())
    }

    fn shift(&mut self, shifts: &[Shift]) -> Result<(), Reply> {
        let moved = shifts.iter().map(|shift| size(&shift.ids)).sum();
        let what = "the number of elements that this command must move";
        self.meter.check(what, moved, limits::ELEMENTS_MOVED)?;
        let runs = shifts.iter().map(|shift| shift.ids.clone()).collect();
        let what = "the number of elements of this size that this command must move";
        let elements = self.read_within(limits::EFFECT_BYTES, what, runs)?;
        let moves = || shifts.iter().flat_map(|it| it.ids.clone().map(|id| (id, id + it.by)));
        // Any other id that is left behind is given to another element.
        for (from, _) in moves().filter(|&(from, _)| !self.ids.contains(from)) {
            self.slot.put_cell(field_of(from), None, self.meter)?;
        }
        moves().zip(elements).try_for_each(|((_, to), element)| {
            self.slot.put_cell(field_of(to), Some(element), self.meter)
        })
    }

    fn write(&mut self, id: i64, element: &[u8]) -> Result<(), Reply> {
        self.meter.check("the element's size in bytes", element.len(), limits::VALUE_BYTES)?;
        self.meter.charge(cost::CELL_VISITED)?;
        self.slot.put_cell(field_of(id), Some(scratch::copy(element)), self.meter)
    }

    /// Brings the header up to date. The key goes with its last element.
    fn save(&mut self) -> Result<(), Reply> {
        if self.len() == 0 {
            return self.slot.empty(self.meter).map(drop);
        }
        if !self.slot.changed {
            self.meter.charge_write(self.slot.cell.len())?;
        }
        self.slot.touch();
        self.slot.header.value = Value::List(self.ids.clone());
        Ok(())
    }
}

/// Once a request has done much, deleting more cells by name might take it over a limit.
pub(super) fn is_deleted_at_once(elements: usize, meter: &Meter) -> bool {
    elements <= DELETED_AT_ONCE
        && meter.store_steps() < limits::STEPS / 16
        && meter.written_bytes() < limits::EFFECT_BYTES / 8
}

/// From the first to just after the last id whose cell is left to the sweep, when a list that had
/// the header `before` gets `after` and these edits. `None` if there is none, or if all of it goes.
pub fn trimmed(before: &Header, after: &Header, edits: &Fields) -> Option<Range<i64>> {
    let (Value::List(old), Value::List(new)) = (&before.value, &after.value) else { return None };
    if !new.has_garbage || before.generation != after.generation {
        return None;
    }
    let gone = old.outside(new.bounds()).flatten();
    let mut left = gone.filter(|&id| !edits.contains_key(&field_of(id)));
    let first = left.next()?;
    Some(first..left.next_back().unwrap_or(first) + 1)
}

impl Slot<'_> {
    /// Deletes a short list's cells, and leaves a long one's to the sweep. It reads none. There
    /// must be no edits.
    pub(super) fn delete_stored_list(&mut self, ids: &Ids, meter: &Meter) -> Result<(), Reply> {
        // Garbage in the present generation would become part of the key's next value.
        if ids.has_garbage || !is_deleted_at_once(ids.len(), meter) {
            self.header.generation = self.stored.generation.saturating_add(1);
            return meter.charge_write(self.cell.len());
        }
        self.edits = ids.at(0..ids.len()).flatten().map(|id| (field_of(id), None)).collect();
        meter.charge_store(self.edits.len() * cost::FIELD_WRITE)?;
        meter.charge_write(self.edits.keys().map(|field| self.cell.len() + field.len()).sum())
    }
}
