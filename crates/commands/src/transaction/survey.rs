//! A guess at the rest of a chain, for a script in which each field's value names the next field.
//!
//! Such a script learns one name in each try, if its hashes are too large to travel whole. But the
//! links of a chain are short, and a large hash often has few short fields. So the client finds
//! them by two plain reads, of the names and then of the values' lengths, and has them travel in
//! the next few tries. No answer depends on those reads, since each try reads the values anew.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::Wanted;
use crate::{Command, Key, Moment, Op, Reply, limits};

const MOST_HASHES: usize = 16;
/// The fields of a hash with more are not measured.
const MOST_MEASURED: usize = limits::REQUEST_FIELDS;
/// Each name is looked up in every hash that travels in part.
const MOST_GUESSED: usize = 4_096;
const SHORT_NAME_BYTES: usize = 64;
const SHORT_VALUE_BYTES: i64 = 128;
/// A guess that has not ended the request after so many tries only makes them slower.
const FRUITLESS_TRIES: u8 = 4;

/// What one send of a request has found out about its hashes.
#[derive(Default)]
pub struct Survey {
    hashes: Vec<Hash>,
    guess: BTreeSet<Bytes>,
    /// How many tries have lacked something since the guess last grew.
    fruitless_tries: u8,
}

struct Hash {
    key: Key,
    /// The names whose values are being measured.
    measured: Vec<Bytes>,
}

impl Survey {
    /// Call after each try that has lacked something, with all that is `wanted` now. It returns
    /// the reads to send, each with a number under which its reply goes to [`Survey::handle`].
    pub fn after_try(&mut self, wanted: &Wanted, moment: Moment) -> Vec<(u8, Command)> {
        self.fruitless_tries = self.fruitless_tries.saturating_add(1);
        if self.fruitless_tries > FRUITLESS_TRIES {
            self.give_up();
        }
        let mut reads = Vec::new();
        for key in wanted.missed.keys_without_room() {
            if self.hashes.len() < MOST_HASHES
                && self.hashes.iter().all(|hash| hash.key != *key)
                && let Some(name) = key.user_name()
                && let Ok(read) = Command::parse(&[b"HKEYS", name], moment)
            {
                reads.push((self.hashes.len() as u8, read));
                self.hashes.push(Hash { key: key.clone(), measured: Vec::new() });
            }
        }
        reads
    }

    /// Takes a read's reply, and may return another read to send under the same number.
    pub fn handle(&mut self, number: u8, reply: &Bytes, moment: Moment) -> Option<Command> {
        let hash = self.hashes.get_mut(usize::from(number))?;
        let items = match Reply::decode(reply) {
            Reply::Array(items) if (1..=MOST_MEASURED).contains(&items.len()) => items,
            _ => return None,
        };
        if let Reply::Bulk(_) = items[0] {
            return hash.measure(items, moment);
        }
        for (name, length) in std::mem::take(&mut hash.measured).into_iter().zip(items) {
            if matches!(length, Reply::Int(..=SHORT_VALUE_BYTES)) && self.guess.len() < MOST_GUESSED
            {
                // A slice would keep the whole reply in memory.
                self.guess.insert(Bytes::copy_from_slice(&name));
                self.fruitless_tries = 0;
            }
        }
        None
    }

    /// What a try should carry, if the request is known to need `wanted`.
    pub fn with_guess(&self, wanted: &Wanted) -> Wanted {
        let mut wanted = wanted.clone();
        wanted.fields.extend(self.guess.iter().cloned());
        wanted
    }

    /// Forgets the guess, which may be what made the request too large. False if there is none.
    pub fn give_up(&mut self) -> bool {
        !std::mem::take(&mut self.guess).is_empty()
    }
}

impl Hash {
    /// The read of the values' lengths, for those of `names` that are short.
    fn measure(&mut self, names: Vec<Reply>, moment: Moment) -> Option<Command> {
        let short = names.into_iter().filter_map(|name| match name {
            Reply::Bulk(name) if name.len() <= SHORT_NAME_BYTES => Some(name),
            _ => None,
        });
        self.measured = short.collect();
        let (verb, key) = (Bytes::from("HSTRLEN"), Bytes::copy_from_slice(self.key.user_name()?));
        let op = |name: &Bytes| Op::parse(vec![verb.clone(), key.clone(), name.clone()]).ok();
        let ops: Vec<_> = self.measured.iter().map(op).collect::<Option<_>>()?;
        Command::block(&ops, &[], None, moment).ok().filter(|_| !ops.is_empty())
    }
}
