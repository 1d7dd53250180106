//! A slot's fields: the stored ones, seen through the edits.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::header::Census;
use super::layout::Reading;
use super::{Slot, Value, layout, wrong_type};
use crate::meter::{Meter, cost};
use crate::{Reply, limits, scratch};

/// Values by field name. `None` says that there is no such field.
pub type Fields = BTreeMap<Bytes, Option<Bytes>>;

/// One addition in 32 is sampled, and more of those with long names.
const SAMPLE_SCALE: u64 = 8192;
const SAMPLE_FLOOR: usize = 256;
/// After this many samples, about 500 additions, the fields are counted.
const SAMPLES_PER_COUNT: u8 = 16;
/// A hash then found to have more than this keeps an exact count from there on.
const SMALL_HASH_FIELDS: usize = 256;
/// A hash with more fields, or bytes of names, than these is left to the sweep when it is deleted.
const DELETED_AT_ONCE_FIELDS: usize = 128;
const DELETED_AT_ONCE_BYTES: usize = 64 << 10;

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
            _ => Err(wrong_type()),
        }
    }

    fn has_stored_fields(&self) -> bool {
        self.stored.value.is_hash() && self.header.generation == self.stored.generation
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
            None if self.has_stored_fields() => {
                let cell = layout::field_cell(&self.cell, self.header.generation, field);
                let value = self.cells.get(&cell);
                meter.charge_store(
                    cost::LOOKUP + cost::reading(cell.len() + value.as_ref().map_or(0, Bytes::len)),
                )?;
                value
            }
            None => None,
        };
        meter.charge(cost::copying(value.as_ref().map_or(0, Bytes::len)))?;
        Ok(value)
    }

    /// Visits the fields in the order of their names, for as long as `visit` returns true.
    pub fn visit_fields(
        &self,
        reading: Reading,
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
        let mut edits =
            self.edits.iter().map(|(field, value)| (&field[..], value.as_deref())).peekable();
        if self.has_stored_fields() {
            self.scan_stored(reading, meter, |field, stored| {
                while let Some((earlier, value)) = edits.next_if(|&(edited, _)| edited < field) {
                    step(earlier, value);
                }
                step(
                    field,
                    edits
                        .next_if(|&(edited, _)| edited == field)
                        .map_or(Some(stored), |edit| edit.1),
                )
            });
        }
        edits.all(|(field, value)| step(field, value));
        meter.running()
    }

    fn scan_stored(
        &self,
        reading: Reading,
        meter: &Meter,
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) {
        if meter.charge_store(cost::SEEK).is_ok() {
            layout::scan_fields(
                self.cells,
                &self.cell,
                self.header.generation,
                reading,
                &mut |field, value| {
                    let steps = cost::NEXT + cost::reading(self.name_bytes(field) + value.len());
                    meter.charge_store(steps).is_ok() && visit(field, value)
                },
            );
        }
    }

    /// The number of fields, and the bytes in their cells' names.
    pub fn count_fields(&self, meter: &Meter) -> Result<(usize, usize), Reply> {
        if let Some(Census::Exact { fields, name_bytes }) = self.census()? {
            return Ok((fields, name_bytes));
        }
        let (mut fields, mut name_bytes) = (0, 0);
        self.visit_fields(Reading::Names, meter, |field, _| {
            fields += 1;
            name_bytes += self.name_bytes(field);
            true
        })?;
        Ok((fields, name_bytes))
    }

    /// The hash's header value, with an exact count.
    pub fn counted(&self, meter: &Meter) -> Result<Value, Reply> {
        self.count_fields(meter)
            .map(|(fields, name_bytes)| Value::Hash(Census::Exact { fields, name_bytes }))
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
        self.edit(scratch::copy(field), Some(value), meter)?;
        if !is_new {
            return Ok(());
        }
        self.header.value = Value::Hash(match census {
            Census::Exact { fields, name_bytes } => {
                let (fields, name_bytes) = (fields + 1, name_bytes + added_bytes);
                meter.check("the number of fields in the hash", fields, limits::HASH_FIELDS)?;
                meter.check(
                    "the size of the hash's names in bytes",
                    name_bytes,
                    limits::HASH_NAME_BYTES,
                )?;
                Census::Exact { fields, name_bytes }
            }
            _ if stir(field, now_ms) % SAMPLE_SCALE >= added_bytes.max(SAMPLE_FLOOR) as u64 => {
                census
            }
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

    /// Sets or deletes a cell of a list, a collection or a stream.
    pub(super) fn put_cell(
        &mut self,
        field: Bytes,
        value: Option<Bytes>,
        meter: &Meter,
    ) -> Result<(), Reply> {
        // Only the last of several values is written, and a block may change one cell thousands of
        // times.
        let size = |value: &Option<Bytes>| {
            self.cell.len() + field.len() + value.as_ref().map_or(0, Bytes::len)
        };
        meter.charge_write(size(&value).saturating_sub(self.edits.get(&field).map_or(0, size)))?;
        meter.charge_store(cost::reading(self.cell.len() + field.len()))?;
        self.edit(field, value, meter)
    }

    fn edit(&mut self, field: Bytes, value: Option<Bytes>, meter: &Meter) -> Result<(), Reply> {
        meter.charge_store(cost::FIELD_WRITE)?;
        let is_first = self.edits.insert(field, value).is_none();
        if is_first { meter.count_field() } else { Ok(()) }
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
            self.edit(scratch::copy(field), None, meter)?;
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
        self.visit_fields(Reading::Names, meter, |_, _| {
            found = true;
            false
        })?;
        Ok(found)
    }

    /// The caller must then give the key another type. It takes little time however large its value
    /// is.
    pub(super) fn delete_all_fields(&mut self, meter: &Meter) -> Result<(), Reply> {
        if self.header.value.is_long_string() {
            self.delete_long_string();
        }
        if self.header.value.is_long_string() || !self.header.value.has_cells() {
            return Ok(());
        }
        self.edits.clear();
        // This request had put those fields in the string's place, and the edit that removed the
        // string is gone.
        if self.stored.value.is_long_string() {
            self.delete_long_string();
        }
        if self.has_stored_collection() {
            return self.delete_stored_collection(meter);
        }
        if let Value::List(ids) = &self.stored.value
            && self.header.generation == self.stored.generation
        {
            return self.delete_stored_list(&ids.clone(), meter);
        }
        if self.stored.value.stream().is_some() {
            self.header.generation = self.stored.generation.saturating_add(1);
            return meter.charge_write(self.cell.len());
        }
        if !self.has_stored_fields() {
            return Ok(());
        }
        // Once a request has done much, walking more hashes might take it over the limit.
        let mut is_small = matches!(self.stored.value, Value::Hash(Census::Sampled { .. }))
            && !self.is_partial
            && meter.store_steps() < limits::STEPS / 16;
        let (mut deletions, mut name_bytes) = (Fields::new(), 0);
        if is_small {
            self.scan_stored(Reading::Names, meter, |field, _| {
                deletions.insert(Bytes::copy_from_slice(field), None);
                name_bytes += self.name_bytes(field);
                is_small = deletions.len() <= DELETED_AT_ONCE_FIELDS
                    && name_bytes <= DELETED_AT_ONCE_BYTES;
                is_small
            });
        }
        if is_small {
            meter.charge_store(deletions.len() * cost::FIELD_WRITE)?;
            self.edits = deletions;
        } else {
            self.header.generation = self.stored.generation.saturating_add(1);
        }
        meter.charge_write(if is_small { name_bytes } else { self.cell.len() })?;
        meter.running()
    }
}

/// A hash that is the same on every machine and in every version.
fn stir(bytes: &[u8], seed: u64) -> u64 {
    let mix = |state: u64, byte: u8| {
        (state ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
    };
    mix(bytes.iter().copied().fold(mix(seed, 0), mix), 0)
}
