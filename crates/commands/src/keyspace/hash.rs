//! A slot's fields: the stored ones, seen through the edits.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::header::Census;
use super::{Slot, Value, layout, wrong_type};
use crate::meter::{Meter, cost};
use crate::{Reply, limits};

/// Values by field name. `None` says that there is no such field.
pub type Fields = BTreeMap<Bytes, Option<Bytes>>;

/// One addition in 32 is sampled, and more of those with long names.
const SAMPLE_SCALE: u64 = 8192;
const SAMPLE_FLOOR: usize = 256;
/// After this many samples, about 500 additions, the fields are counted.
const SAMPLES_PER_COUNT: u8 = 16;
/// A hash then found to have more than this keeps an exact count from there on.
const SMALL_HASH_FIELDS: usize = 256;

impl Value {
    pub fn uncounted_if_small(self) -> Value {
        match self {
            Value::Hash(Census::Exact { fields: ..=SMALL_HASH_FIELDS, .. }) => {
                Value::Hash(Census::Sampled { additions: 0 })
            }
            other => other,
        }
    }
}

impl Slot<'_> {
    /// `None` if the key does not exist.
    fn census(&self) -> Result<Option<Census>, Reply> {
        match self.header.value {
            Value::Absent => Ok(None),
            Value::Hash(census) => Ok(Some(census)),
            Value::String(_) => Err(wrong_type()),
        }
    }

    fn has_stored_fields(&self) -> bool {
        matches!(self.stored.value, Value::Hash(_))
    }

    fn name_bytes(&self, field: &[u8]) -> usize {
        self.cell.len() + 1 + field.len()
    }

    pub fn field(&self, field: &[u8], meter: &Meter) -> Result<Option<Bytes>, Reply> {
        if self.census()?.is_none() {
            return Ok(None);
        }
        meter.charge(cost::CELL_READ)?;
        let value = match self.edits.get(field) {
            Some(edited) => edited.clone(),
            None if self.has_stored_fields() => self.cells.get(&layout::field_cell(&self.cell, field)),
            None => None,
        };
        meter.charge(cost::copying(value.as_ref().map_or(0, Bytes::len)))?;
        Ok(value)
    }

    /// Visits the fields in the order of their names, for as long as `visit` returns true.
    pub fn visit_fields(
        &self,
        meter: &Meter,
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), Reply> {
        if self.census()?.is_none() {
            return Ok(());
        }
        let mut going = meter.charge(cost::CELL_READ).is_ok();
        let mut step = |field: &[u8], value: Option<&[u8]>| {
            let bytes = field.len() + value.map_or(0, <[u8]>::len);
            going = going
                && meter.charge(cost::CELL_VISITED + cost::copying(bytes)).is_ok()
                && value.is_none_or(|value| visit(field, value));
            going
        };
        let mut edits = self.edits.iter().map(|(field, value)| (&field[..], value.as_deref())).peekable();
        if self.has_stored_fields() {
            layout::scan_fields(self.cells, &self.cell, &mut |field, stored| {
                while let Some((earlier, value)) = edits.next_if(|&(edited, _)| edited < field) {
                    step(earlier, value);
                }
                step(field, edits.next_if(|&(edited, _)| edited == field).map_or(Some(stored), |edit| edit.1))
            });
        }
        edits.all(|(field, value)| step(field, value));
        meter.running()
    }

    /// The number of fields, and the bytes in their cells' names.
    pub fn count_fields(&self, meter: &Meter) -> Result<(usize, usize), Reply> {
        if let Some(Census::Exact { fields, name_bytes }) = self.census()? {
            return Ok((fields, name_bytes));
        }
        let (mut fields, mut name_bytes) = (0, 0);
        self.visit_fields(meter, |field, _| {
            fields += 1;
            name_bytes += self.name_bytes(field);
            true
        })?;
        Ok((fields, name_bytes))
    }

    /// The hash's header value, with an exact count.
    pub fn counted(&self, meter: &Meter) -> Result<Value, Reply> {
        self.count_fields(meter).map(|(fields, name_bytes)| Value::Hash(Census::Exact { fields, name_bytes }))
    }

    /// `is_new` must be what [`Slot::field`] says. `now_ms` only stirs the sample.
    pub fn set_field(
        &mut self,
        field: &[u8],
        value: Bytes,
        is_new: bool,
        now_ms: u64,
        meter: &Meter,
    ) -> Result<(), Reply> {
        meter.check("the field name's size in bytes", field.len(), limits::FIELD_BYTES)?;
        meter.check("the value's size in bytes", value.len(), limits::VALUE_BYTES)?;
        let added_bytes = self.name_bytes(field);
        meter.charge_write(added_bytes + value.len())?;
        let census = self.census()?.unwrap_or(Census::Sampled { additions: 0 });
        self.touch();
        self.header.value = Value::Hash(census);
        self.edits.insert(Bytes::copy_from_slice(field), Some(value));
        if !is_new {
            return Ok(());
        }
        self.header.value = Value::Hash(match census {
            Census::Exact { fields, name_bytes } => {
                let (fields, name_bytes) = (fields + 1, name_bytes + added_bytes);
                meter.check("the number of fields in the hash", fields, limits::HASH_FIELDS)?;
                meter.check("the size of the hash's names in bytes", name_bytes, limits::HASH_NAME_BYTES)?;
                Census::Exact { fields, name_bytes }
            }
            _ if stir(field, now_ms) % SAMPLE_SCALE >= added_bytes.max(SAMPLE_FLOOR) as u64 => census,
            Census::Sampled { additions } if additions < SAMPLES_PER_COUNT => {
                Census::Sampled { additions: additions + 1 }
            }
            Census::Sampled { .. } => match self.count_fields(meter)? {
                (..=SMALL_HASH_FIELDS, _) => Census::Sampled { additions: 0 },
                (fields, name_bytes) => Census::Exact { fields, name_bytes },
            },
        });
        Ok(())
    }

    /// Says how many of `names` there were. The key goes with its last field.
    pub fn delete_fields(&mut self, names: &[&[u8]], meter: &Meter) -> Result<usize, Reply> {
        let mut deleted = 0;
        for field in names {
            if self.field(field, meter)?.is_none() {
                continue;
            }
            let removed_bytes = self.name_bytes(field);
            meter.charge_write(removed_bytes)?;
            self.touch();
            self.edits.insert(Bytes::copy_from_slice(field), None);
            if let Value::Hash(Census::Exact { fields, name_bytes }) = &mut self.header.value {
                *fields = fields.saturating_sub(1);
                *name_bytes = name_bytes.saturating_sub(removed_bytes);
            }
            deleted += 1;
        }
        if deleted > 0 && !self.has_fields(meter)? {
            self.set_absent();
        }
        Ok(deleted)
    }

    fn has_fields(&self, meter: &Meter) -> Result<bool, Reply> {
        if let Some(Census::Exact { fields, .. }) = self.census()? {
            return Ok(fields > 0);
        }
        let mut found = false;
        self.visit_fields(meter, |_, _| {
            found = true;
            false
        })?;
        Ok(found)
    }

    /// The caller must then give the key another type. Values are not charged for, so that a hash can
    /// always be deleted.
    pub(super) fn delete_all_fields(&mut self, meter: &Meter) -> Result<(), Reply> {
        if !matches!(self.header.value, Value::Hash(_)) {
            return Ok(());
        }
        self.edits.clear();
        if self.has_stored_fields() {
            layout::scan_fields(self.cells, &self.cell, &mut |field, _| {
                self.edits.insert(Bytes::copy_from_slice(field), None);
                meter.charge_write(self.cell.len() + 1 + field.len()).is_ok()
                    && meter.charge(cost::CELL_VISITED).is_ok()
            });
        }
        meter.running()
    }
}

/// A hash that is the same on every machine and in every version.
fn stir(bytes: &[u8], seed: u64) -> u64 {
    let mix =
        |state: u64, byte: u8| (state ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    mix(bytes.iter().copied().fold(mix(seed, 0), mix), 0)
}
