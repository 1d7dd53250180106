//! One key while a command runs: its header, read once, and the changes not yet made effects.

use bytes::Bytes;

use super::hash::Fields;
use super::loan::Knowledge;
use super::string::STRING_FIELD;
use super::{Header, Value, garbage, layout, list, stream};
use crate::cells::InlineCell;
use crate::changes::Note;
use crate::meter::{Meter, cost};
use crate::transaction::Calls;
use crate::{Cells, Effects, Key, Reply, token};

#[derive(Clone)]
pub struct Slot<'a> {
    pub key: &'a Key,
    pub header: Header,
    /// Fields set or deleted so far.
    pub edits: Fields,
    /// Whether a user's command has changed the key.
    pub changed: bool,
    /// What the request knows of the key. It is followed only if the key has a loan.
    pub knowledge: Knowledge,
    /// Its cells stand in for another shard's, and some of its fields were left behind.
    pub is_partial: bool,
    /// Where to note the calls on a list or collection that is partial, so that they can be
    /// rehearsed on its own shard.
    pub calls: Option<&'a Calls>,
    /// If its cells stand in for another shard's: the least that TIME may answer on it there, or
    /// `None` if that has not travelled. Otherwise zero.
    pub told_elsewhere_ms: Option<u64>,
    pub(super) cell: InlineCell,
    /// The header as it was read.
    pub(super) stored: Header,
    pub(super) cells: &'a dyn Cells,
}

pub fn wrong_type() -> Reply {
    Reply::error("WRONGTYPE Operation against a key holding the wrong kind of value")
}

impl Value {
    /// Whether a transaction has left the stored string as it was. Any string that stayed behind
    /// travelled as a long one.
    pub fn stayed_behind(&self, edits: &Fields) -> bool {
        self.is_long_string() && !edits.contains_key(STRING_FIELD)
    }
}

impl<'a> Slot<'a> {
    #[inline]
    pub fn load(key: &'a Key, cells: &'a dyn Cells) -> Slot<'a> {
        let cell = layout::inline_header_cell(key);
        let stored = Header::of_cell(cells.get(&cell).as_ref());
        Slot {
            key,
            header: stored.clone(),
            edits: Fields::new(),
            changed: false,
            knowledge: Knowledge::Unnamed,
            is_partial: false,
            calls: None,
            told_elsewhere_ms: Some(0),
            cell,
            stored,
            cells,
        }
    }

    /// What reading it took.
    pub fn load_steps(&self) -> usize {
        cost::LOOKUP + cost::reading(self.cell.len() + self.stored.value.string_bytes())
    }

    pub fn told_elsewhere(&self) -> (&'a Key, u64) {
        (self.key, self.told_elsewhere_ms.unwrap_or(0))
    }

    /// The header as it was read.
    pub fn stored(&self) -> &Header {
        &self.stored
    }

    pub fn exists(&self) -> bool {
        self.header.value != Value::Absent
    }

    pub fn expire_at_ms(&self) -> Option<u64> {
        self.header.expire_at_ms.filter(|_| self.exists())
    }

    /// The key must exist.
    pub fn set_expiry(&mut self, at_ms: Option<u64>, meter: &Meter) -> Result<(), Reply> {
        if !self.changed {
            meter.charge_write(self.cell.len() + self.header.value.string_bytes())?;
        }
        self.touch();
        (self.header.expire_at_ms, self.header.span_ms) = (at_ms, 0);
        Ok(())
    }

    /// Says whether the key existed.
    pub fn delete(&mut self, meter: &Meter) -> Result<bool, Reply> {
        self.end_loan();
        self.empty(meter)
    }

    /// The same for a key that goes with its last element, and so keeps its [loan](super::loan).
    pub fn empty(&mut self, meter: &Meter) -> Result<bool, Reply> {
        let existed = self.exists();
        if existed {
            self.delete_all_fields(meter)?;
            self.set_absent();
        }
        Ok(existed)
    }

    /// Takes on the value that a [job](crate::job) has staged. All its old cells become garbage.
    pub fn switch_to_staged(&mut self, generation: u64, value: Value) {
        assert!(self.header.staged == generation && !self.changed, "the key is as its job left it");
        self.touch();
        (self.header.value, self.header.generation, self.header.staged) = (value, generation, 0);
    }

    pub(super) fn set_absent(&mut self) {
        self.touch();
        self.header.value = Value::Absent;
        self.header.note_lost_deadline(self.header.expire_at_ms);
        self.header.expire_at_ms = None;
        self.header.traffic = Default::default();
    }

    /// Comes before every change, and tells watchers of it.
    pub(super) fn touch(&mut self) {
        self.header.expire_at_ms = self.expire_at_ms();
        (self.header.mark, self.header.timer) = (None, None);
        self.changed = true;
    }

    /// Takes on the header and the edits that a transaction made of this key on another shard.
    pub fn adopt(&mut self, header: Header, edits: Fields) {
        let value = match header.value {
            value if value.stayed_behind(&edits) => self.stored.value.clone(),
            value => value.uncounted_if_small(),
        };
        self.header = Header {
            value,
            holder: None,
            claimant: self.header.claimant.take(),
            // A client wrote it, and a generation that went back would bring garbage to life.
            generation: self.stored.generation
                + u64::from(header.generation > self.stored.generation),
            staged: self.stored.staged,
            ..header
        };
        self.edits = edits;
    }

    /// Forgets all changes.
    pub fn reset(&mut self) {
        self.header = self.stored.clone();
        self.edits.clear();
        self.changed = false;
    }

    /// Turns the changes into effects.
    pub fn flush(mut self, effects: &mut Effects) {
        self.flush_in_place(effects);
    }

    /// The same without moving the slot, which is large. It must not be used afterwards.
    pub fn flush_in_place(&mut self, effects: &mut Effects) {
        if self.changed || !self.edits.is_empty() || self.header != self.stored {
            self.header.settle_loan();
            self.header.settle_line(&self.stored.line);
            self.flush_with(self.note(), effects);
        }
    }

    /// As [`Slot::flush`], for a transaction that has expired keys by `gone_by_ms`.
    pub fn flush_or_expire(mut self, gone_by_ms: u64, effects: &mut Effects) {
        if self.exists() || self.stored.expire_at_ms.is_none_or(|at_ms| at_ms >= gone_by_ms) {
            return self.flush(effects);
        }
        self.header.settle_loan();
        self.header.settle_line(&self.stored.line);
        self.flush_expired(effects);
    }

    /// As [`Slot::flush`], for a key that was removed because its time was over.
    pub(super) fn flush_expired(mut self, effects: &mut Effects) {
        let note = self.note().map(|_| Note::Expired);
        self.flush_with(note, effects);
    }

    /// What the change feed must be told of the effects.
    fn note(&self) -> Option<Note> {
        self.key.user_name().and_then(|_| Note::describing(&self.stored, &self.header, &self.edits))
    }

    fn flush_with(&mut self, note: Option<Note>, effects: &mut Effects) {
        if self.key.user_name().is_some() {
            effects.extend(crate::count::tally(&self.cell, &self.stored, &self.header));
        }
        effects.extend(note.map(Note::effect));
        // A long string can change without its header, but the feed gives it out with its time to
        // live.
        self.push_cells(note == Some(Note::String), effects);
        effects.extend(note.map(|_| Note::End.effect()));
    }

    fn push_cells(&mut self, needs_header: bool, effects: &mut Effects) {
        let trimmed = list::trimmed(&self.stored, &self.header, &self.edits);
        for (field, value) in &mut self.edits {
            let cell = layout::field_cell(&self.cell, self.header.generation, field);
            effects.push((cell, value.take()));
        }
        if self.header == self.stored && !needs_header {
            return;
        }
        let stream = stream::continued(&self.stored, &self.header);
        let has_lost_cells = self.stored.value.has_cells() && !self.header.value.has_cells();
        if self.header.generation != self.stored.generation
            || self.header.generation > 0 && has_lost_cells
            || trimmed.is_some()
            || stream.is_some_and(|[old, new]| old.litter != new.litter)
        {
            effects.push(garbage::file(
                self.key,
                &self.stored,
                trimmed,
                stream.is_some(),
                self.cells,
            ));
        }
        // The index needs a cell at or before the key's time, so a later time needs no new one.
        let (before, after) = (self.stored.expire_at_ms, self.header.expire_at_ms);
        if before.zip(after).is_none_or(|(before, after)| after < before) {
            let index_cell = |at_ms| layout::expiry_cell(at_ms, self.key.as_bytes());
            effects.extend(before.map(|at_ms| (index_cell(at_ms), None)));
            effects.extend(after.map(|at_ms| (index_cell(at_ms), Some(Bytes::new()))));
        }
        // A token that a transaction has held may have come out of a pack, and so have no timer
        // running.
        let starts_timer = if self.key.is_token() {
            token::is_at_rest(&self.header)
        } else {
            self.header.timer != self.stored.timer
        };
        if starts_timer {
            effects.extend(self.header.timer.map(|timer| timer.effect(self.key)));
        }
        effects.push((self.cell.to_vec(), self.header.encode()));
    }
}
