//! Decodes lists that a client has sent.
//!
//! An item of one byte on the wire can take a hundred in memory, so the limit on a message's size
//! is not enough. A list that is longer than any honest client's is refused before it is built.

use std::cell::Cell;
use std::marker::PhantomData;

use serde::de::value::SeqAccessDeserializer;
use serde::de::{Deserialize, Deserializer, Error, SeqAccess, Visitor};

use crate::keyspace::Fields;
use crate::limits;

/// A request's keys, and as many hidden ones again.
pub const MAX_ITEMS: usize = 2 * limits::REQUEST_KEYS;
/// What all the lists and maps of one step may hold together: the most fields that a transaction
/// can carry, and a few lists of all its keys.
const MAX_STEP_ITEMS: usize =
    limits::TRANSACTION_BYTES / crate::transaction::FIELD_OVERHEAD + 2 * MAX_ITEMS;

thread_local! {
    /// What the step that is being decoded may still hold. Serde has no other way to pass it down.
    static ITEMS_LEFT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Decodes a step. Its lists nest, so a bound on each would not bound them all.
pub fn decode<'de, T: Deserialize<'de>>(bytes: &'de [u8]) -> Option<T> {
    ITEMS_LEFT.set(Some(MAX_STEP_ITEMS));
    let decoded = postcard::from_bytes(bytes).ok();
    ITEMS_LEFT.set(None);
    decoded
}

/// For `#[serde(deserialize_with)]`: a list of at most [`MAX_ITEMS`].
pub fn list<'de, D: Deserializer<'de>, C: Deserialize<'de>>(
    deserializer: D,
) -> Result<C, D::Error> {
    deserializer.deserialize_seq(List { limit: MAX_ITEMS, of: PhantomData })
}

/// For `#[serde(deserialize_with)]`: a hash's fields, which count towards the bound of [`decode`].
pub fn fields<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Fields, D::Error> {
    // Our format writes a map as a list of pairs, and building it from all of them at once is far
    // quicker.
    deserializer
        .deserialize_seq(List::<Vec<_>> { limit: MAX_STEP_ITEMS, of: PhantomData })
        .map(Fields::from_iter)
}

struct List<C> {
    limit: usize,
    of: PhantomData<C>,
}

impl<'de, C: Deserialize<'de>> Visitor<'de> for List<C> {
    type Value = C;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "a list of at most {} items", self.limit)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<C, A::Error> {
        admit(&items, self.limit)?;
        C::deserialize(SeqAccessDeserializer::new(items))
    }
}

/// The length of a list that is about to be built, unless that is over `limit` or what the step may
/// still hold.
pub(crate) fn admit<'de, A: SeqAccess<'de>>(items: &A, limit: usize) -> Result<usize, A::Error> {
    let limit = ITEMS_LEFT.get().map_or(limit, |left| left.min(limit));
    // Our format always gives the length, unless that is more than there are bytes left.
    let Some(length) = items.size_hint().filter(|&length| length <= limit) else {
        return Err(A::Error::custom("the list is too long"));
    };
    ITEMS_LEFT.set(ITEMS_LEFT.get().map(|left| left - length));
    Ok(length)
}
