//! The fields that a request has found missing in hashes which travelled in part.
//!
//! A missing field reads as absent, so a script that checks its fields one by one may stop at the
//! first, and each try learns one name. Therefore each try also gives such hashes more room to
//! travel whole. That is only a guess, and is given up if it makes the transaction too large.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Key, limits};

/// The room after the first try. It is four times as much after each further one.
const FIRST_ROOM_BYTES: usize = 64 << 10;
/// A hash that lacked more names than this has all the room at once.
const FEW_NAMES: usize = 64;
/// The names go to every shard in each step, so no more are kept.
const MAX_NAMES: usize = limits::REQUEST_FIELDS;
const MAX_BYTES: usize = 512 << 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Missed {
    /// In the order of their keys.
    #[serde(deserialize_with = "crate::bounded::list")]
    hashes: Vec<Hash>,
    /// How many tries have found something missing.
    tries: u8,
    /// Only the names travel.
    is_narrow: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Hash {
    key: Key,
    #[serde(deserialize_with = "crate::bounded::list")]
    names: BTreeSet<Bytes>,
}

impl Missed {
    /// How many names there are.
    pub fn count(&self) -> usize {
        self.hashes.iter().map(|hash| hash.names.len()).sum()
    }

    /// The names that `key` lacked.
    pub fn names(&self, key: &Key) -> impl Iterator<Item = &Bytes> {
        self.find(key).ok().into_iter().flat_map(|at| &self.hashes[at].names)
    }

    /// How many bytes a step may read in all, if that lets `key` travel whole.
    pub fn room_bytes(&self, key: &Key) -> usize {
        let growth = match self.find(key) {
            Ok(_) if self.is_narrow => return 0,
            Ok(at) if self.hashes[at].names.len() > FEW_NAMES => return limits::TRANSACTION_BYTES,
            Ok(_) => 2 * (self.tries.clamp(1, 8) - 1),
            Err(_) => return 0,
        };
        limits::TRANSACTION_BYTES.min(FIRST_ROOM_BYTES << growth)
    }

    /// Notes names that one try lacked. Call [`Missed::trim`] afterwards.
    pub fn note(&mut self, key: &Key, mut names: BTreeSet<Bytes>) {
        self.tries = self.tries.max(1);
        match self.find(key) {
            Ok(at) => self.hashes[at].names.append(&mut names),
            Err(at) => self.hashes.insert(at, Hash { key: key.clone(), names }),
        }
    }

    /// Adds what a later try lacked. Call [`Missed::trim`] afterwards.
    pub fn add(&mut self, more: &Missed) {
        let tries = self.tries.saturating_add(more.tries);
        more.hashes.iter().for_each(|hash| self.note(&hash.key, hash.names.clone()));
        (self.tries, self.is_narrow) = (tries, self.is_narrow || more.is_narrow);
    }

    /// Moves to `whole` the keys whose names are beyond the bounds.
    pub fn trim(&mut self, whole: &mut BTreeSet<Key>) {
        let (mut count, mut bytes) = (0, 0);
        let is_beyond = |Hash { key, names }: &mut Hash| {
            count += names.len();
            bytes += key.as_bytes().len() + names.iter().map(Bytes::len).sum::<usize>();
            count > MAX_NAMES || bytes > MAX_BYTES
        };
        whole.extend(self.hashes.extract_if(.., is_beyond).map(|hash| hash.key));
    }

    /// Asks for the names alone from now on. Says whether that is less than before.
    pub fn narrow(&mut self) -> bool {
        !self.hashes.is_empty() && !std::mem::replace(&mut self.is_narrow, true)
    }

    fn find(&self, key: &Key) -> Result<usize, usize> {
        self.hashes.binary_search_by(|hash| hash.key.cmp(key))
    }
}
