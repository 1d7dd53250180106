//! A locked key on its way to the deciding shard, and its changes on their way back.
//!
//! Nobody knows which fields a script will read, and an inventory can be too large to send whole. So a
//! large hash travels with only the fields that the request's arguments name. If that turns out to be too
//! few, the request does not run, and is tried again with what it lacked.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keyspace::{Fields, Header, Slot, Value, layout};
use crate::meter::Meter;
use crate::program::{Call, Program};
use crate::{Cells, Command, Key, Reply, limits};

/// A hash this small travels whole even if nobody asked, until a step has read the second amount.
const SMALL_HASH_BYTES: usize = 8 << 10;
const UNASKED_BYTES: usize = 64 << 10;
/// Arguments are guessed to be field names only if there are few and they are short.
const GUESSES: usize = 64;
const GUESS_BYTES: usize = 128;

/// What to read of hashes that are not small.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    fields: BTreeSet<Bytes>,
    whole: BTreeSet<Key>,
}

impl Wanted {
    pub fn guess(request: &Command) -> Wanted {
        let mut wanted = Wanted::default();
        for call in Program::decode(&request.program).iter().flat_map(|program| &program.calls) {
            let Call::Run(spec, args) = call else { continue };
            let after_keys =
                spec.key_indexes(args).ok().and_then(Iterator::last).map_or(args.len(), |last| last + 1);
            let names = args[after_keys..].iter().filter(|arg| arg.len() <= GUESS_BYTES);
            wanted
                .fields
                .extend(names.take(GUESSES - wanted.fields.len()).map(|name| Bytes::copy_from_slice(name)));
        }
        wanted
    }

    /// Says whether that added anything.
    pub fn add(&mut self, more: &Wanted) -> bool {
        let before = self.fields.len() + self.whole.len();
        self.fields.extend(more.fields.iter().cloned());
        self.whole.extend(more.whole.iter().cloned());
        self.fields.len() + self.whole.len() > before
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Carried {
    pub(super) key: Key,
    header: Option<Bytes>,
    fields: Fields,
    /// There are no other fields.
    whole: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub key: Key,
    /// The new header, and the fields to set or delete. `None` if the key was only read.
    pub(super) update: Option<(Option<Bytes>, Fields)>,
}

impl Change {
    pub(super) fn of(slot: Slot) -> Change {
        Change { key: slot.key.clone(), update: slot.changed.then(|| (slot.header.encode(), slot.edits)) }
    }

    /// The same key, with nothing to write.
    pub fn without_update(self) -> Change {
        Change { update: None, ..self }
    }
}

impl Carried {
    /// `read_bytes` is how much the step has read before this key.
    pub(super) fn read(
        slot: &Slot,
        wanted: &Wanted,
        read_bytes: usize,
        meter: &Meter,
    ) -> Result<Carried, Reply> {
        let mut header = Header { holder: None, claimant: None, ..slot.header.clone() };
        let (mut fields, mut whole) = (Fields::new(), true);
        if matches!(header.value, Value::Hash(_)) {
            let mut room = if wanted.whole.contains(slot.key) {
                limits::TRANSACTION_BYTES.saturating_sub(read_bytes)
            } else {
                UNASKED_BYTES.saturating_sub(read_bytes).min(SMALL_HASH_BYTES)
            };
            slot.visit_fields(meter, |field, value| {
                let left = room.checked_sub(field_size(field, value));
                (room, whole) = (left.unwrap_or(0), left.is_some());
                fields.insert(Bytes::copy_from_slice(field), Some(Bytes::copy_from_slice(value)));
                whole
            })?;
        }
        if !whole {
            let named = wanted.fields.iter().map(|field| Ok((field.clone(), slot.field(field, meter)?)));
            fields = named.collect::<Result<_, Reply>>()?;
            // With a count, HLEN and HDEL need not see the other fields.
            header.value = slot.counted(meter)?;
        }
        Ok(Carried { key: slot.key.clone(), header: header.encode(), fields, whole })
    }

    /// What counts against [`limits::TRANSACTION_BYTES`].
    pub fn size(&self) -> usize {
        let fields =
            self.fields.iter().map(|(field, value)| field_size(field, value.as_deref().unwrap_or_default()));
        self.header.as_ref().map_or(0, Bytes::len) + fields.sum::<usize>()
    }
}

fn field_size(field: &[u8], value: &[u8]) -> usize {
    4 + field.len() + value.len()
}

/// A carried key posing as a store. What it lacks reads as absent, and is noted.
pub struct StandIn<'a> {
    pub carried: &'a Carried,
    /// The length of the header's name, after which a field's cell has one byte and then the field.
    header_length: usize,
    missed_fields: RefCell<BTreeSet<Bytes>>,
    missed_whole: Cell<bool>,
}

impl<'a> StandIn<'a> {
    pub fn new(carried: &'a Carried) -> Option<StandIn<'a>> {
        carried.header.iter().all(|header| Header::decode(header).is_some()).then(|| StandIn {
            carried,
            header_length: layout::header_cell(&carried.key).len(),
            missed_fields: RefCell::default(),
            missed_whole: Cell::new(false),
        })
    }

    /// Adds what was missed to `missing`.
    pub fn report(&self, missing: &mut Option<Wanted>) {
        let mut fields = self.missed_fields.take();
        // The names go to every shard, so many of them cost more than the hash would.
        if self.missed_whole.take() || fields.len() > GUESSES {
            missing.get_or_insert_default().whole.insert(self.carried.key.clone());
        } else if !fields.is_empty() {
            missing.get_or_insert_default().fields.append(&mut fields);
        }
    }
}

impl Cells for StandIn<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        let Some(field) = cell.get(self.header_length + 1..) else { return self.carried.header.clone() };
        let known = self.carried.fields.get(field);
        if known.is_none() && !self.carried.whole && field.len() <= limits::FIELD_BYTES {
            self.missed_fields.borrow_mut().insert(Bytes::copy_from_slice(field));
        }
        known?.clone()
    }

    /// A slot only ever scans all of its fields.
    fn scan(&self, from: &[u8], _: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.missed_whole.set(!self.carried.whole);
        let mut fields = self.carried.fields.iter();
        fields.all(|(field, value)| value.as_ref().is_none_or(|value| visit(&[from, field].concat(), value)));
    }
}
