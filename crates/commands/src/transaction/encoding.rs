//! How a carried key and its change are encoded.
//!
//! A told time is a third case of what is otherwise a `bool` or an `Option`. So a transaction that
//! does not ask the time pays no byte for it, and the records in older backups can be read.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Carried, Change};
use crate::keyspace::Fields;

/// A map is encoded as a list of pairs, and building it from all of them at once is far quicker.
type Pairs = Vec<(Bytes, Option<Bytes>)>;

/// What follows the fields of a [`Carried`].
#[derive(Serialize, Deserialize)]
enum Extent {
    Part,
    Whole,
    Told { told_ms: u64, whole: bool },
    Gone { gone_by_ms: u64, told_ms: Option<u64> },
    Awaited { waiters: usize, gone_by_ms: Option<u64>, told_ms: Option<u64>, whole: bool },
}

/// What follows the key of a [`Change`].
#[derive(Serialize, Deserialize)]
enum Update<U> {
    None,
    Some(U),
    Told { told_ms: u64, update: Option<U> },
    Gone { gone_by_ms: u64, told_ms: Option<u64>, update: Option<U> },
}

impl Serialize for Carried {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let extent = match (self.told_ms, self.whole) {
            (told_ms, whole) if self.waiters > 0 => Extent::Awaited {
                waiters: self.waiters,
                gone_by_ms: self.gone_by_ms,
                told_ms,
                whole,
            },
            (told_ms, _) if let Some(gone_by_ms) = self.gone_by_ms => {
                Extent::Gone { gone_by_ms, told_ms }
            }
            (None, false) => Extent::Part,
            (None, true) => Extent::Whole,
            (Some(told_ms), whole) => Extent::Told { told_ms, whole },
        };
        (&self.key, &self.header, &self.fields, extent).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Carried {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Carried, D::Error> {
        let (key, header, fields, extent): (_, _, Pairs, _) = Deserialize::deserialize(from)?;
        let (told_ms, whole, gone_by_ms, waiters) = match extent {
            Extent::Part => (None, false, None, 0),
            Extent::Whole => (None, true, None, 0),
            Extent::Told { told_ms, whole } => (Some(told_ms), whole, None, 0),
            Extent::Gone { gone_by_ms, told_ms } => (told_ms, true, Some(gone_by_ms), 0),
            Extent::Awaited { waiters, gone_by_ms, told_ms, whole } => {
                (told_ms, whole, gone_by_ms, waiters)
            }
        };
        let fields = Fields::from_iter(fields);
        Ok(Carried { key, header, fields, whole, told_ms, gone_by_ms, waiters })
    }
}

impl Serialize for Change {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let update = match (self.told_ms, self.update.as_ref()) {
            (told_ms, update) if let Some(gone_by_ms) = self.gone_by_ms => {
                Update::Gone { gone_by_ms, told_ms, update }
            }
            (None, update) => update.map_or(Update::None, Update::Some),
            (Some(told_ms), update) => Update::Told { told_ms, update },
        };
        (&self.key, update).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Change {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Change, D::Error> {
        let (key, update): (_, Update<(Option<Bytes>, Pairs)>) = Deserialize::deserialize(from)?;
        let (told_ms, update, gone_by_ms) = match update {
            Update::None => (None, None, None),
            Update::Some(update) => (None, Some(update), None),
            Update::Told { told_ms, update } => (Some(told_ms), update, None),
            Update::Gone { gone_by_ms, told_ms, update } => (told_ms, update, Some(gone_by_ms)),
        };
        Ok(Change {
            key,
            update: update.map(|(header, edits)| (header, Fields::from_iter(edits))),
            told_ms,
            gone_by_ms,
        })
    }
}
