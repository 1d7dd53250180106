//! The cells of a backup, as the changes that would make its keys from nothing.

use super::{Change, Kind, Part, StreamChange, Visit, decode, name, part_of_users_key};
use crate::keyspace::stream::cells::{DIRECTORY, Garbage};
use crate::keyspace::{Header, Value, layout};

/// Reads the cells of one shard in order, which puts each key's header before its fields.
#[derive(Default)]
pub struct StoredKeys {
    /// Of the last key.
    header: Header,
    /// What the names of that key's fields begin with. Its other cells are garbage.
    field_prefix: Vec<u8>,
    /// The same for its staged fields, if it has any.
    staged_prefix: Option<Vec<u8>>,
    /// If it is a stream: where its garbage is, and how many of its entries are yet to come.
    garbage: Garbage,
    entries_left: u64,
}

impl StoredKeys {
    /// Once a stream has all its entries, it gets its counters and its time to live.
    fn end_entries(&self, visit: &mut dyn FnMut(Change)) {
        if let Some(summary) = self.header.value.stream().filter(|_| self.entries_left == 0) {
            visit(StreamChange::counters(summary));
            self.header
                .expire_at_ms
                .into_iter()
                .for_each(|expires_ms| visit(Change::Expire { expires_ms }));
        }
    }

    /// Visits the changes that the next cell makes. The cell must be a valid one.
    pub fn read(&mut self, cell: &[u8], value: &[u8], visit: Visit) {
        let Some((key, part)) = part_of_users_key(cell) else { return };
        let mut visit = |change: Change| visit(name(&key), change);
        match part {
            Part::Header => {
                self.header = decode(value);
                self.field_prefix = layout::field_cell(cell, self.header.generation, b"");
                let staged = self.header.staged;
                self.staged_prefix = (staged > 0).then(|| layout::field_cell(cell, staged, b""));
                if let Value::String(value) = &self.header.value {
                    visit(Change::Set { value, expires_ms: self.header.expire_at_ms });
                }
                if let Some(summary) = self.header.value.stream() {
                    (self.garbage, self.entries_left) = (Garbage::of(summary, b""), summary.length);
                    self.end_entries(&mut visit);
                }
            }
            // The feed may go on with the rest of them, and then with the switch.
            Part::Field(field)
                if self.staged_prefix.as_ref().is_some_and(|prefix| cell.starts_with(prefix)) =>
            {
                let change = Kind::of_staged(self.header.staged).change(field, Some(value));
                change.iter().for_each(|change| visit(Change::Staged(change)));
            }
            Part::Field(_)
                if self.field_prefix.is_empty() || !cell.starts_with(&self.field_prefix) => {}
            Part::Field(_) if self.header.value.is_long_string() => {
                visit(Change::Set { value, expires_ms: self.header.expire_at_ms });
            }
            Part::Field(field) if let Some(summary) = self.header.value.stream() => {
                if field == DIRECTORY {
                    self.garbage = Garbage::of(summary, value);
                }
                let Some(change) =
                    StreamChange::of(field, Some(value)).filter(|_| !self.garbage.contains(field))
                else {
                    return;
                };
                visit(Change::Stream(change));
                if let StreamChange::Add { .. } = change {
                    self.entries_left = self.entries_left.saturating_sub(1);
                    self.end_entries(&mut visit);
                }
            }
            Part::Field(field) => {
                let kind = Kind::of(&self.header.value);
                let Some(change) = kind.and_then(|kind| kind.change(field, Some(value))) else {
                    return;
                };
                // Elements that were trimmed away keep their cells until the sweep comes.
                if let (Value::List(ids), Change::SetElement { id, .. }) =
                    (&self.header.value, change)
                    && !ids.contains(id)
                {
                    return;
                }
                visit(change);
                // Only a key that exists can be given a time to live.
                if let Some(expires_ms) = self.header.expire_at_ms.take() {
                    visit(Change::Expire { expires_ms });
                }
            }
        }
    }
}
