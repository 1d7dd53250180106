//! The fields that a request has found missing in hashes which travelled in part. Sets and sorted
//! sets are noted here too, and get the same room and the same number of tries.
//!
//! A missing field reads as absent, so a script that checks its fields one by one may stop at the
//! first, and each try learns one name. Therefore each try also gives such hashes more room to
//! travel whole. For those that never fit, the script is run once more, as if the fields that it
//! lacks were like the last one that it found, to [foresee](Foresight) the next names. Both are
//! only guesses, and are given up if they make the transaction too large.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Wanted;
use crate::{Key, limits};

/// The room after the first try. It is four times as much after each further one.
const FIRST_ROOM_BYTES: usize = 64 << 10;
/// A hash that lacked more names than this has all the room at once.
const FEW_NAMES: usize = 64;
/// The names are sent again in each try, so no more are kept.
const MAX_NAMES: usize = limits::REQUEST_FIELDS;
const MAX_BYTES: usize = 512 << 10;
/// After this many tries no hash is read in the hope that it fits.
const ROOMY_TRIES: u8 = 8;
/// The try after this many has had all the room that there is.
const STUBBORN_TRIES: u8 = 4;
/// How often a request may go back for new fields or because it asks the time, and how often for
/// anything else.
const MAX_TRIES_FOR_NAMES: u16 = 1_000;
const MAX_OTHER_TRIES: u16 = 8;
/// A try foresees three times as many names as have travelled, but at least the first number, and
/// no more than make the second.
const FEWEST_FORESEEN: usize = 32;
const MOST_FORESEEN: usize = 2_048;
const FORESEEN_NAME_BYTES: usize = 128;
/// A script may look at a field again, to change it or to delete it.
const REPEATS_PER_NAME: usize = 3;
/// Nor more than would have values of this size, if they were like the last one.
const FORESEEN_BYTES: usize = limits::TRANSACTION_BYTES / 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Missed {
    /// In the order of their keys.
    hashes: Vec<Hash>,
    /// How many tries have found something missing.
    tries: u8,
    /// Only the names travel.
    is_narrow: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Hash {
    key: Key,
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

    /// The same, without the names that other keys lacked.
    pub fn of_keys(&self, keys: &BTreeSet<&Key>) -> Missed {
        let hashes = self.hashes.iter().filter(|hash| keys.contains(&hash.key));
        Missed { hashes: hashes.cloned().collect(), ..*self }
    }

    /// How many bytes a step may read in all, if that lets `key` travel whole.
    pub fn room_bytes(&self, key: &Key) -> usize {
        let growth = match self.find(key) {
            Ok(_) if self.is_narrow || self.tries > ROOMY_TRIES => return 0,
            Ok(at) if self.hashes[at].names.len() > FEW_NAMES => return limits::TRANSACTION_BYTES,
            Ok(_) => 2 * self.tries.saturating_sub(1),
            Err(_) => return 0,
        };
        limits::TRANSACTION_BYTES.min(FIRST_ROOM_BYTES << growth)
    }

    /// The key that has lacked the most, once room to travel whole has not helped.
    pub fn stubborn_key(&self) -> Option<&Key> {
        let most = self.hashes.iter().max_by_key(|hash| hash.names.len());
        most.filter(|_| self.tries > STUBBORN_TRIES).map(|hash| &hash.key)
    }

    /// The keys that have lacked names, once no further try will give them room to travel whole.
    pub fn keys_without_room(&self) -> impl Iterator<Item = &Key> {
        self.hashes.iter().filter(|_| self.tries > ROOMY_TRIES).map(|hash| &hash.key)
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

    pub fn is_narrow(&self) -> bool {
        self.is_narrow
    }

    fn find(&self, key: &Key) -> Result<usize, usize> {
        self.hashes.binary_search_by(|hash| hash.key.cmp(key))
    }
}

/// How often a request has gone back for what it lacked.
#[derive(Default)]
pub struct Tries {
    for_names: u16,
    others: u16,
}

impl Tries {
    /// How many were for new fields.
    pub fn for_names(&self) -> u16 {
        self.for_names
    }

    /// Those that count against a repeat which goes on from `wanted`. None do if it asks the time,
    /// since slow links may have had it overtaken in each.
    pub fn for_repeat(&self, wanted: &Wanted) -> Tries {
        Tries { for_names: if wanted.has_times() { 0 } else { self.for_names }, others: 0 }
    }

    /// Adds what a try was `missing` to what is `wanted`. True if another could get further.
    pub fn widen(&mut self, wanted: &mut Wanted, missing: &Wanted) -> bool {
        let names = wanted.missed.count();
        // A guess may have taken the room of a hash that must travel whole.
        let is_wider = wanted.add(missing) || wanted.narrow();
        // One that is overtaken on its keys is told another time, and so may need other members.
        // That says nothing of its size.
        let is_for_names = wanted.missed.count() > names || wanted.has_times();
        let count = if is_for_names { &mut self.for_names } else { &mut self.others };
        *count = count.saturating_add(1);
        is_wider && self.for_names <= MAX_TRIES_FOR_NAMES && self.others <= MAX_OTHER_TRIES
    }
}

/// What one hash makes up for its missing fields, in a run whose outcome is thrown away.
#[derive(Default)]
pub struct Foresight {
    /// The value of the last field that was found.
    sample: RefCell<Option<Bytes>>,
    /// How many more names it may make up a value for.
    left: Cell<usize>,
    /// How often it may do so again for one of them. A chain of fields in which each value names
    /// the next would otherwise go round one made-up link until the script ran out of steps.
    repeats_left: Cell<usize>,
    names: RefCell<BTreeSet<Bytes>>,
}

impl Foresight {
    pub fn note_found(&self, value: &Bytes) {
        self.sample.replace(Some(value.clone()));
    }

    /// Begins to make values up, for a hash of which so many fields have travelled. False if it
    /// cannot.
    pub fn begin(&self, travelled: usize) -> bool {
        let fitting = self.sample.borrow().as_ref().map_or(0, |it| FORESEEN_BYTES / (1 + it.len()));
        let most = MOST_FORESEEN.saturating_sub(travelled).min(fitting);
        self.left.set((3 * travelled).max(FEWEST_FORESEEN).min(most));
        self.repeats_left.set(REPEATS_PER_NAME * self.left.get());
        self.left.get() > 0
    }

    /// The value that a missing field is taken to have.
    pub fn make_up(&self, name: &[u8]) -> Option<Bytes> {
        let mut names = self.names.borrow_mut();
        if names.contains(name) {
            self.repeats_left.set(self.repeats_left.get().checked_sub(1)?);
        } else {
            let left = self.left.get().checked_sub(1);
            self.left.set(left.filter(|_| name.len() <= FORESEEN_NAME_BYTES)?);
            names.insert(Bytes::copy_from_slice(name));
        }
        self.sample.borrow().clone()
    }

    /// Adds the names that it made values up for to `foreseen`, as far as there is room.
    pub fn end(&self, foreseen: &mut BTreeSet<Bytes>) {
        self.left.set(0);
        let room = MOST_FORESEEN.saturating_sub(foreseen.len());
        foreseen.extend(self.names.take().into_iter().take(room));
    }
}
