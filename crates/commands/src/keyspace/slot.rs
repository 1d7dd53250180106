//! One key while a command runs: its header, read once, and the changes not yet made effects.

use bytes::Bytes;

use super::hash::Fields;
use super::{Header, Value, layout};
use crate::meter::Meter;
use crate::{Cell, Cells, Effects, Key, Reply, limits};

#[derive(Clone)]
pub struct Slot<'a> {
    pub key: &'a Key,
    pub header: Header,
    /// Fields set or deleted so far.
    pub edits: Fields,
    /// Whether a user's command has changed the key.
    pub changed: bool,
    pub(super) cell: Cell,
    /// The header as it was read.
    pub(super) stored: Header,
    pub(super) cells: &'a dyn Cells,
}

pub fn wrong_type() -> Reply {
    Reply::error("WRONGTYPE Operation against a key holding the wrong kind of value")
}

impl<'a> Slot<'a> {
    pub fn load(key: &'a Key, cells: &'a dyn Cells) -> Slot<'a> {
        let cell = layout::header_cell(key);
        let stored = Header::of_cell(cells.get(&cell).as_ref());
        Slot { key, header: stored.clone(), edits: Fields::new(), changed: false, cell, stored, cells }
    }

    pub fn exists(&self) -> bool {
        self.header.value != Value::Absent
    }

    pub fn expire_at_ms(&self) -> Option<u64> {
        self.header.expire_at_ms.filter(|_| self.exists())
    }

    pub fn string(&self) -> Result<Option<Bytes>, Reply> {
        match &self.header.value {
            Value::Absent => Ok(None),
            Value::String(bytes) => Ok(Some(bytes.clone())),
            Value::Hash(_) => Err(wrong_type()),
        }
    }

    /// Replaces a value of any type, and keeps its expiry.
    pub fn set_string(&mut self, value: Bytes, meter: &Meter) -> Result<(), Reply> {
        meter.check("the value's size in bytes", value.len(), limits::VALUE_BYTES)?;
        // Only the last of several values is written.
        let replaced = if self.changed { self.header.value.string_bytes() } else { 0 };
        meter.charge_write((self.cell.len() + value.len()).saturating_sub(replaced))?;
        self.delete_all_fields(meter)?;
        self.touch();
        self.header.value = Value::String(value);
        Ok(())
    }

    /// The key must exist.
    pub fn set_expiry(&mut self, at_ms: Option<u64>, meter: &Meter) -> Result<(), Reply> {
        if !self.changed {
            meter.charge_write(self.cell.len() + self.header.value.string_bytes())?;
        }
        self.touch();
        self.header.expire_at_ms = at_ms;
        Ok(())
    }

    /// Says whether the key existed.
    pub fn delete(&mut self, meter: &Meter) -> Result<bool, Reply> {
        let existed = self.exists();
        if existed {
            self.delete_all_fields(meter)?;
            self.set_absent();
        }
        Ok(existed)
    }

    pub(super) fn set_absent(&mut self) {
        self.touch();
        self.header.value = Value::Absent;
        self.header.expire_at_ms = None;
        self.header.traffic = Default::default();
    }

    /// Comes before every change, and tells watchers of it.
    pub(super) fn touch(&mut self) {
        self.header.expire_at_ms = self.expire_at_ms();
        self.header.mark = None;
        self.changed = true;
    }

    /// Forgets all changes.
    pub fn reset(&mut self) {
        self.header = self.stored.clone();
        self.edits.clear();
        self.changed = false;
    }

    /// Turns the changes into effects.
    pub fn flush(self, effects: &mut Effects) {
        for (field, value) in self.edits {
            effects.push((layout::field_cell(&self.cell, &field), value));
        }
        if self.header == self.stored {
            return;
        }
        // The index needs a cell at or before the key's time, so a later time needs no new one.
        let (before, after) = (self.stored.expire_at_ms, self.header.expire_at_ms);
        if before.zip(after).is_none_or(|(before, after)| after < before) {
            let index_cell = |at_ms| layout::expiry_cell(at_ms, self.key.as_bytes());
            effects.extend(before.map(|at_ms| (index_cell(at_ms), None)));
            effects.extend(after.map(|at_ms| (index_cell(at_ms), Some(Bytes::new()))));
        }
        effects.push((self.cell, self.header.encode()));
    }
}
