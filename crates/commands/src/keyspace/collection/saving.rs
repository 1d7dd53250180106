//! Making a collection's changes the slot's, and deleting a collection.

use super::{Base, Collection, Nodes, Order, Summary, Update, member_field};
use crate::keyspace::{Fields, Slot, Value};
use crate::meter::{Meter, cost};
use crate::table::Verb;
use crate::{Reply, limits};

/// A collection with more members than this is left to the sweep when it is deleted.
const DELETED_AT_ONCE: usize = 64;

impl Collection<'_, '_> {
    /// Deletes every cell by name. Unlike removing each member, it reads only the trees.
    fn clear(&mut self) -> Result<(), Reply> {
        if self.natural_order() == Order::ByScore {
            self.range(Order::ByScore, 0..self.len())?;
        }
        for entry in self.range(Order::BySerial, 0..self.len())? {
            self.storage.write(member_field(&entry.member), None);
        }
        self.by_serial.delete_open_nodes();
        self.by_score.delete_open_nodes();
        Ok(())
    }
}

impl Slot<'_> {
    pub(in crate::keyspace) fn has_stored_collection(&self) -> bool {
        self.stored.value.is_collection() && self.header.generation == self.stored.generation
    }

    /// Makes the changes, which must have been worked out on this slot as it is now.
    pub fn save(&mut self, update: Update, meter: &Meter) -> Result<(), Reply> {
        let lasting = (self.expire_at_ms(), self.header.loan);
        if update.base == Base::Replaced {
            self.delete(meter)?;
        } else if update.base != Base::Slot {
            self.empty(meter)?;
        }
        if update.fields.is_empty() {
            return Ok(());
        }
        self.touch();
        for (field, value) in update.fields {
            self.put_cell(field, value, meter)?;
        }
        match update.summary {
            Summary { members: 0, .. } => self.set_absent(),
            summary => {
                self.header.value = Value::Collection(summary);
                if update.base == Base::Cleared {
                    (self.header.expire_at_ms, self.header.loan) = lasting;
                }
            }
        }
        Ok(())
    }

    /// Deletes a small collection's cells, and leaves a large one's to the sweep. There must be no
    /// edits.
    pub(in crate::keyspace) fn delete_stored_collection(
        &mut self,
        meter: &Meter,
    ) -> Result<(), Reply> {
        // Once a request has done much, reading more collections might take it over the limit.
        let can_read = !self.is_partial
            && meter.store_steps() < limits::STEPS / 16
            && meter.written_bytes() < limits::EFFECT_BYTES / 8;
        let deletions = match self.stored.value {
            Value::Collection(summary @ Summary { members: ..=DELETED_AT_ONCE, .. })
                if can_read =>
            {
                self.deletions_of(summary, meter)?
            }
            _ => None,
        };
        let Some(deletions) = deletions else {
            self.header.generation = self.stored.generation.saturating_add(1);
            return meter.charge_write(self.cell.len());
        };
        self.edits = deletions;
        meter.charge_store(self.edits.len() * cost::FIELD_WRITE)?;
        meter.charge_write(self.edits.keys().map(|field| self.cell.len() + field.len()).sum())
    }

    /// The edits that delete each cell of a small stored collection. `None` if they are too much
    /// work to find, as in a damaged tree, whose key must still be able to go.
    fn deletions_of(&self, summary: Summary, meter: &Meter) -> Result<Option<Fields>, Reply> {
        let trial = Meter::default();
        trial.set_brief(true);
        let mut collection = Collection::new(self, summary, Base::Stored, &trial);
        let update = collection.clear().and_then(|()| collection.finish());
        // At most this, after which the request reads no further collection.
        meter.charge_store(trial.store_steps().min(limits::STEPS / 16))?;
        meter.charge(trial.steps())?;
        Ok(update.ok().map(|update| update.fields))
    }

    /// Notes a call of `verb` on this key, if it is [wanted](Slot::calls). `args` are those after
    /// the key.
    pub fn note_call(&self, verb: Verb, args: &[&[u8]], seed: u64) {
        self.calls.inspect(|calls| calls.note(verb, args, seed));
    }
}
