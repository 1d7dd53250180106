//! A locked key on its way to the deciding shard, and its changes on their way back.
//!
//! Nobody knows which fields a script will read, and an inventory can be too large to send whole.
//! So a large hash travels with only the fields that the request's arguments name. If that turns
//! out to be too few, the request does not run, and is tried again with [what it
//! lacked](super::missed). For a request such as DEL, which looks at no value, nothing travels but
//! the headers. Sets, sorted sets and lists have a [way of their own](super::rehearsal).

use bytes::Bytes;

use super::rehearsal::{Rehearser, Room};
use super::wanted::{Parts, Wanted};
use crate::date::Date;
use crate::keyspace::string::STRING_FIELD;
use crate::keyspace::{Fields, Header, Slot, Value, layout};
use crate::meter::Meter;
use crate::{Key, Reply, limits};

/// A hash this small travels whole even if nobody asked, until a step has read the second amount.
const SMALL_HASH_BYTES: usize = 12 << 10;
const UNASKED_BYTES: usize = 64 << 10;
/// A field is charged this many bytes more, for the work of decoding it.
pub const FIELD_OVERHEAD: usize = 32;
/// A member's field has a byte before its name.
pub(super) const LONGEST_FIELD_BYTES: usize = 1 + limits::MEMBER_BYTES;
const _: () = assert!(limits::FIELD_BYTES <= LONGEST_FIELD_BYTES);

#[derive(Clone, Debug, PartialEq)]
pub struct Carried {
    pub(super) key: Key,
    pub(super) header: Option<Bytes>,
    pub(super) fields: Fields,
    /// There are no other fields.
    pub(super) whole: bool,
    /// The least that TIME may answer on the key, if that was wanted.
    pub(super) told_ms: Option<u64>,
    /// The key is absent, and may have been expired by this date.
    pub(super) gone_by_ms: Option<u64>,
    /// How many blocking pops wait for the key.
    pub(super) waiters: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub key: Key,
    /// The new header, and the fields to set or delete. `None` if the key was only read.
    pub(super) update: Option<(Option<Bytes>, Fields)>,
    /// What TIME has answered a request on the key.
    pub(super) told_ms: Option<u64>,
    /// The key is deleted, perhaps by being given this deadline.
    pub(super) gone_by_ms: Option<u64>,
}

impl Change {
    pub(super) fn of(slot: Slot, date: &Date) -> Change {
        Change {
            key: slot.key.clone(),
            told_ms: date.told_ms(slot.key),
            gone_by_ms: date.ended_by_ms().filter(|_| !slot.exists()),
            update: slot.changed.then(|| (slot.header.encode(), slot.edits)),
        }
    }

    pub(super) fn size(&self) -> usize {
        let Some((header, edits)) = &self.update else { return self.key.as_bytes().len() };
        self.key.as_bytes().len() + header.as_ref().map_or(0, Bytes::len) + fields_size(edits)
    }

    /// The same key, with nothing to write.
    pub fn without_update(self) -> Change {
        Change { update: None, gone_by_ms: None, ..self }
    }
}

impl Carried {
    /// `read_bytes` is how much the step has read before this key.
    pub(super) fn read(
        slot: &Slot,
        wanted: &Wanted,
        rehearser: &mut Rehearser,
        read_bytes: usize,
        meter: &Meter,
    ) -> Result<Carried, Reply> {
        let mut header = Header { holder: None, claimant: None, ..slot.header.clone() };
        let (mut fields, mut whole) = (Fields::new(), true);
        let carry = |header: Header, fields, whole| {
            Ok(Carried {
                key: slot.key.clone(),
                header: header.encode(),
                fields,
                whole,
                told_ms: None,
                gone_by_ms: None,
                waiters: 0,
            })
        };
        if wanted.parts == Parts::Headers && slot.exists() && slot.key.user_name().is_some() {
            if let Ok(length) = slot.string_length() {
                header.value = Value::LongString { length };
            }
            return carry(header, fields, false);
        }
        if header.value.is_long_string() {
            fields.insert(Bytes::from_static(STRING_FIELD), slot.string(meter)?);
        }
        let unasked_bytes = UNASKED_BYTES.saturating_sub(read_bytes).min(SMALL_HASH_BYTES);
        let missed_bytes = wanted.missed.room_bytes(slot.key).saturating_sub(read_bytes);
        if header.value.is_indexed() {
            let named = wanted.fields.iter().chain(wanted.missed.names(slot.key));
            let room = Room { unasked_bytes, missed_bytes };
            let (fields, whole) = rehearser.read(slot, named, room, meter)?;
            return carry(header, fields, whole);
        }
        if header.value.is_hash() {
            let mut room = if wanted.whole.contains(slot.key) {
                limits::TRANSACTION_BYTES.saturating_sub(read_bytes)
            } else {
                missed_bytes.max(unasked_bytes)
            };
            slot.visit_fields(layout::Reading::NamesAndValues, meter, |field, value| {
                let left = room.checked_sub(field_size(field, value));
                (room, whole) = (left.unwrap_or(0), left.is_some());
                fields.insert(Bytes::copy_from_slice(field), Some(Bytes::copy_from_slice(value)));
                whole
            })?;
        }
        if !whole {
            let names = wanted.fields.iter().chain(wanted.missed.names(slot.key));
            let named = names.map(|field| Ok((field.clone(), slot.field(field, meter)?)));
            fields = named.collect::<Result<_, Reply>>()?;
            // With a count, HLEN and HDEL need not see the other fields.
            header.value = slot.counted(meter)?;
        }
        carry(header, fields, whole)
    }

    /// A function that a peek shows. It takes the place of a header.
    pub(super) fn of_function(key: &Key, shown: Option<Bytes>) -> Carried {
        let (key, fields, told_ms, gone_by_ms) = (key.clone(), Fields::new(), None, None);
        Carried { key, header: shown, fields, whole: true, told_ms, gone_by_ms, waiters: 0 }
    }

    pub(super) fn with_times(self, slot: &Slot, wanted: &Wanted, date: &Date) -> Carried {
        let told_ms = wanted.has_times().then(|| date.floor_ms([(&self.key, 0)]));
        let gone_by_ms =
            date.recent_expiry_ms().filter(|_| !slot.exists() && self.key.user_name().is_some());
        Carried { told_ms, gone_by_ms, ..self }
    }

    /// The value alone. A replay may come before other keys' expiries, and so give an earlier date.
    pub fn undated(self) -> Carried {
        Carried { gone_by_ms: None, waiters: 0, ..self }
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    /// What counts against [`limits::TRANSACTION_BYTES`].
    pub fn size(&self) -> usize {
        self.header.as_ref().map_or(0, Bytes::len) + fields_size(&self.fields)
    }
}

fn fields_size(fields: &Fields) -> usize {
    fields
        .iter()
        .map(|(field, value)| field_size(field, value.as_deref().unwrap_or_default()))
        .sum()
}

pub(super) fn field_size(field: &[u8], value: &[u8]) -> usize {
    FIELD_OVERHEAD + field.len() + value.len()
}
