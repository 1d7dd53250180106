//! Lets a request run on a [carried](super::carried) key, and notes what was left behind of it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Bound;

use bytes::Bytes;

use super::carried::{Carried, LONGEST_FIELD_BYTES};
use super::missed::Foresight;
use super::rehearsal::Calls;
use super::wanted::Wanted;
use crate::Cells;
use crate::keyspace::{Header, Slot, layout};

/// A carried key posing as a store. What it lacks reads as absent, and is noted.
pub struct StandIn<'a> {
    pub carried: &'a Carried,
    /// The length of what comes before a field's name in its cell's. The header's name is shorter.
    prefix_length: usize,
    missed_fields: RefCell<BTreeSet<Bytes>>,
    missed_whole: Cell<bool>,
    foresight: Foresight,
    /// The current request's calls, if the key is a list or collection that travelled in part.
    calls: Option<Calls>,
}

impl<'a> StandIn<'a> {
    pub fn new(carried: &'a Carried) -> Option<StandIn<'a>> {
        let header = carried.header.as_ref().map_or(Some(Header::default()), Header::decode)?;
        Some(StandIn {
            carried,
            prefix_length: layout::field_cell(
                &layout::header_cell(&carried.key),
                header.generation,
                b"",
            )
            .len(),
            missed_fields: RefCell::default(),
            missed_whole: Cell::new(false),
            foresight: Foresight::default(),
            calls: (header.value.is_indexed() && !carried.whole).then(Calls::default),
        })
    }

    pub fn slot(&'a self) -> Slot<'a> {
        let mut slot = Slot::load(&self.carried.key, self);
        (slot.is_partial, slot.calls) = (!self.carried.whole, self.calls.as_ref());
        slot.told_elsewhere_ms = self.carried.told_ms;
        slot
    }

    /// Has the fields that it lacks read as present. False if it cannot.
    pub fn begin_foreseeing(&self) -> bool {
        !self.carried.whole
            && self.calls.is_none()
            && self.foresight.begin(self.carried.fields.len())
    }

    /// Adds the names that were asked for since then to `missing`, as guesses.
    pub fn end_foreseeing(&self, missing: &mut Wanted) {
        self.foresight.end(&mut missing.fields);
        self.forget_misses();
    }

    /// The fields that the last request missed, and whether it needed them all. `None` if neither.
    pub fn misses(&self) -> Option<(BTreeSet<Bytes>, bool)> {
        let (fields, whole) = (self.missed_fields.borrow(), self.missed_whole.get());
        (whole || !fields.is_empty()).then(|| (fields.clone(), whole))
    }

    pub fn forget_misses(&self) {
        self.missed_fields.take();
        self.missed_whole.take();
    }

    /// Adds what the last request missed to `missing`.
    pub fn report(&self, missing: &mut Option<Wanted>) {
        let mut fields = self.missed_fields.take();
        if self.missed_whole.take() {
            missing.get_or_insert_default().whole.insert(self.carried.key.clone());
        } else if !fields.is_empty() {
            // A collection's calls say what it needs. One name is enough to show that the next
            // attempt asks for more.
            if self.calls.is_some() {
                fields = fields.pop_first().into_iter().collect();
            }
            missing.get_or_insert_default().missed.note(&self.carried.key, fields);
        }
    }

    /// Adds the last request's calls, whichever key it was that lacked something. `request` is its
    /// hash.
    pub fn report_calls(&self, request: u64, missing: &mut Wanted) {
        missing
            .rehearsals
            .extend(self.calls.as_ref().and_then(|calls| calls.take(&self.carried.key, request)));
    }

    /// Comes before each request.
    pub fn forget_calls(&self) {
        self.calls.iter().for_each(Calls::clear);
    }
}

impl Cells for StandIn<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        let Some(field) = cell.get(self.prefix_length..) else {
            return self.carried.header.clone();
        };
        let known = self.carried.fields.get(field);
        if known.is_none() && !self.carried.whole && field.len() <= LONGEST_FIELD_BYTES {
            self.missed_fields.borrow_mut().insert(Bytes::copy_from_slice(field));
            return self.foresight.make_up(field);
        }
        known?.clone().inspect(|value| self.foresight.note_found(value))
    }

    /// A hash is scanned whole. A list is scanned from some element on, stops by itself, and asks
    /// by name for an element that it finds lacking.
    fn scan(&self, from: &[u8], _: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let (prefix, first) = from.split_at(self.prefix_length);
        if first.is_empty() {
            self.missed_whole.set(!self.carried.whole);
        }
        let mut fields =
            self.carried.fields.range::<[u8], _>((Bound::Included(first), Bound::Unbounded));
        fields.all(|(field, value)| {
            value.as_ref().is_none_or(|value| visit(&[prefix, field].concat(), value))
        });
    }
}
