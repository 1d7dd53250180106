//! A slot's string. A short one is in the header, and a long one is in a field cell of its own.
//!
//! Every command reads the headers of all its keys, and a lock or a new time to live rewrites them.
//! With long values in the headers, deleting a thousand keys would mean reading and logging a
//! gigabyte.

use bytes::Bytes;

use super::{Slot, Value, layout, wrong_type};
use crate::meter::{Meter, cost};
use crate::{Reply, limits};

/// A user's string is long above this. It is as low as it is so that a transaction can lock half of
/// [`limits::REQUEST_KEYS`] in one shard, and write little more than [`limits::EFFECT_BYTES`].
const SHORT_STRING_BYTES: usize = 1 << 10;
/// The field that holds a long string.
pub const STRING_FIELD: &[u8] = b"";

impl Slot<'_> {
    /// The value of a hidden key, which is in the header however long it is.
    pub fn hidden_string(&self) -> Result<Option<Bytes>, Reply> {
        match &self.header.value {
            Value::Absent => Ok(None),
            Value::String(bytes) => Ok(Some(bytes.clone())),
            _ => Err(wrong_type()),
        }
    }

    pub fn string(&self, meter: &Meter) -> Result<Option<Bytes>, Reply> {
        let Value::LongString { length } = self.header.value else { return self.hidden_string() };
        if let Some(edited) = self.edits.get(STRING_FIELD) {
            return Ok(edited.clone());
        }
        meter.charge_store(cost::LOOKUP + cost::reading(length))?;
        // A cell that is not in memory reads as absent, and the outcome is then thrown away.
        let cell = layout::field_cell(&self.cell, self.header.generation, STRING_FIELD);
        Ok(Some(self.cells.get(&cell).unwrap_or_default()))
    }

    /// Zero if the key does not exist.
    pub fn string_length(&self) -> Result<usize, Reply> {
        match self.header.value {
            Value::LongString { length } => Ok(length),
            _ => Ok(self.hidden_string()?.map_or(0, |bytes| bytes.len())),
        }
    }

    /// Replaces a value of any type, and keeps its expiry.
    pub fn set_string(&mut self, value: Bytes, meter: &Meter) -> Result<(), Reply> {
        meter.check("the value's size in bytes", value.len(), limits::VALUE_BYTES)?;
        // Only the last of several values is written.
        let replaced = match self.edits.get(STRING_FIELD) {
            Some(Some(edited)) if self.header.value.is_long_string() => edited.len(),
            _ if self.changed => self.header.value.string_bytes(),
            _ => 0,
        };
        meter.charge_write((self.cell.len() + value.len()).saturating_sub(replaced))?;
        self.delete_all_fields(meter)?;
        self.touch();
        if value.len() <= SHORT_STRING_BYTES || self.key.user_name().is_none() {
            self.header.value = Value::String(value);
        } else {
            self.header.value = Value::LongString { length: value.len() };
            self.edits.insert(Bytes::from_static(STRING_FIELD), Some(value));
        }
        Ok(())
    }

    pub(super) fn delete_long_string(&mut self) {
        self.edits.insert(Bytes::from_static(STRING_FIELD), None);
    }
}
