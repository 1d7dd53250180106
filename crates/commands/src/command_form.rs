//! How a [`Command`] is encoded.
//!
//! Its keys are listed for the protocol, and most of them are also arguments in its program. They
//! are a fifth of a typical request, which goes to three regions and their disks. So a key in the
//! list may point at its name in the program, and a token at the earlier key whose tag it has.
//!
//! Only a command's first few keys may, and only to short names. That bounds the search.

use std::fmt;

use bytes::Bytes;
use serde::de::{DeserializeSeed, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::key::Space;
use crate::wire::Reader;
use crate::{Command, Key};

/// How many of a command's keys may point elsewhere.
const POINTING_KEYS: usize = 16;
/// The longest name whose length a program writes as one byte.
const SHORT_BYTES: usize = 127;
/// How much of a program is searched for a name, and how many places in it are compared.
const SEARCHED_BYTES: usize = 16 << 10;
const TRIED_OFFSETS: usize = 256;

#[derive(Serialize, Deserialize)]
enum Listed<'a> {
    Whole(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    /// A user's key. The program has its name's length at this offset, and then the name.
    InProgram(usize),
    /// A token under the tag of the key at this position in the list.
    Token(u8, #[serde(serialize_with = "as_bytes")] &'a [u8]),
}

fn as_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Listed<'a> {
    fn pointer(key: &'a Key, earlier: &[Key], program: &[u8]) -> Option<Listed<'a>> {
        if earlier.len() >= POINTING_KEYS {
            return None;
        }
        if let Some(name) = key.user_name().filter(|name| name.len() <= SHORT_BYTES) {
            let offsets = memchr::memchr_iter(
                name.len() as u8,
                &program[..program.len().min(SEARCHED_BYTES)],
            );
            return offsets
                .take(TRIED_OFFSETS)
                .find(|&at| program[at + 1..].starts_with(name))
                .map(Listed::InProgram);
        }
        let (tag, name) = key.parts_in(Space::Token).filter(|(tag, _)| tag.len() <= SHORT_BYTES)?;
        Some(Listed::Token(earlier.iter().position(|key| key.tag() == tag)? as u8, name))
    }

    #[inline]
    fn read(from: &mut Reader<'a>) -> Option<Listed<'a>> {
        match from.byte()? {
            0 => Some(Listed::Whole(from.bytes()?)),
            1 => Some(Listed::InProgram(from.number()?.try_into().ok()?)),
            2 => Some(Listed::Token(from.byte()?, from.bytes()?)),
            _ => None,
        }
    }

    #[inline]
    fn resolve(self, earlier: &[Key], program: &[u8]) -> Option<Key> {
        match self {
            Listed::Whole(bytes) => Some(Key::from_bytes(bytes)),
            _ if earlier.len() >= POINTING_KEYS => None,
            Listed::InProgram(at) => {
                let (&length, rest) = program.get(at..)?.split_first()?;
                rest.get(..usize::from(length))
                    .filter(|name| name.len() <= SHORT_BYTES)
                    .map(Key::user)
            }
            Listed::Token(of, name) => {
                let tag = earlier.get(usize::from(of))?.tag();
                (tag.len() <= SHORT_BYTES).then(|| Key::hidden(Space::Token, tag, name))
            }
        }
    }
}

impl Serialize for Command {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.read_only, &self.program, KeysOf(self)).serialize(serializer)
    }
}

struct KeysOf<'a>(&'a Command);

impl Serialize for KeysOf<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Command { keys, program, .. } = self.0;
        serializer.collect_seq(keys.iter().enumerate().map(|(position, key)| {
            Listed::pointer(key, &keys[..position], program)
                .unwrap_or(Listed::Whole(key.as_bytes()))
        }))
    }
}

/// A [`Command`] whose program is still in the message. With a few short keys it allocates nothing.
#[derive(Default)]
pub struct CommandRef<'a> {
    pub keys: SmallVec<[Key; 3]>,
    pub read_only: bool,
    pub program: &'a [u8],
}

impl<'a> CommandRef<'a> {
    /// Takes an encoded command off the front of `bytes`. It fills in an empty `self`, which is too
    /// large to be returned cheaply.
    #[inline]
    pub fn read(&mut self, bytes: &mut &'a [u8]) -> Option<()> {
        let from = &mut Reader(bytes);
        self.read_only = from.byte().filter(|&byte| byte <= 1)? == 1;
        self.program = from.bytes()?;
        for _ in 0..from.number()? {
            let key = Listed::read(from)?.resolve(&self.keys, self.program)?;
            self.keys.push(key);
        }
        *bytes = from.0;
        Some(())
    }

    /// The program of the `encoded` command.
    #[inline]
    pub fn find_program(encoded: &[u8]) -> Option<&[u8]> {
        Reader(encoded.get(1..)?).bytes()
    }

    /// The source of the first script in `program`, if it is a user's and has any.
    pub fn find_script(program: &[u8]) -> Option<&[u8]> {
        crate::program::first_script(program)
    }

    /// As [`Command::clock_ms`].
    pub fn clock_ms(&self) -> u64 {
        crate::command::clock_ms(self.program)
    }

    /// Whether it says that it may give a time to live that counts from that time. This parses it.
    pub fn announces_span(&self) -> bool {
        !self.read_only && crate::spans::is_announced_by(self.program)
    }
}

impl From<&CommandRef<'_>> for Command {
    #[inline]
    fn from(&CommandRef { ref keys, read_only, program }: &CommandRef) -> Command {
        Command { keys: keys.to_vec(), read_only, program: Bytes::copy_from_slice(program) }
    }
}

impl AsRef<[Key]> for CommandRef<'_> {
    fn as_ref(&self) -> &[Key] {
        &self.keys
    }
}

impl AsRef<[Key]> for Command {
    fn as_ref(&self) -> &[Key] {
        &self.keys
    }
}

impl<'de> Deserialize<'de> for Command {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Command, D::Error> {
        deserializer.deserialize_tuple(3, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Command;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a command")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Command, A::Error> {
        let missing = || A::Error::custom("a part of the command is missing");
        let read_only = parts.next_element()?.ok_or_else(missing)?;
        let program: &[u8] = parts.next_element()?.ok_or_else(missing)?;
        let keys = parts.next_element_seed(KeysBeside(program))?.ok_or_else(missing)?;
        Ok(Command { keys, read_only, program: Bytes::copy_from_slice(program) })
    }
}

/// Decodes the keys of this program.
struct KeysBeside<'a>(&'a [u8]);

impl<'de> DeserializeSeed<'de> for KeysBeside<'_> {
    type Value = Vec<Key>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Vec<Key>, D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for KeysBeside<'_> {
    type Value = Vec<Key>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a command's keys")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<Key>, A::Error> {
        let mut keys = Vec::with_capacity(list.size_hint().unwrap_or(0));
        while let Some(listed) = list.next_element::<Listed>()? {
            keys.push(
                listed
                    .resolve(&keys, self.0)
                    .ok_or_else(|| A::Error::custom("a key points nowhere"))?,
            );
        }
        Ok(keys)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Moment, Once, Op};

    fn encode(value: &impl Serialize) -> Vec<u8> {
        postcard::to_allocvec(value).unwrap()
    }

    /// Both readers must agree.
    fn decode(bytes: &[u8]) -> Option<Command> {
        let (owned, mut borrowed) = (postcard::from_bytes(bytes).ok(), CommandRef::default());
        assert_eq!(borrowed.read(&mut &bytes[..]).map(|()| (&borrowed).into()), owned);
        owned
    }

    #[test]
    fn any_keys_read_back_and_usual_ones_are_not_repeated() {
        let once = Once { token: "first".into(), ttl_ms: 1 };
        for (count, padding) in
            [(1, 0), (2, 20), (15, 0), (16, 0), (40, 0), (2, 121), (2, 122), (2, 300)]
        {
            let names = (0..count)
                .map(|number| Bytes::from(format!("{{p:1}}{}{number}", "x".repeat(padding))));
            let op = Op::parse(["DEL".into()].into_iter().chain(names).collect()).unwrap();
            let command = Command::single(&op, Some(&once), Moment::default()).unwrap();
            let bytes = encode(&command);
            assert_eq!(decode(&bytes), Some(command.clone()));
            assert!(padding != 20 || bytes.len() < command.program.len() + 20);
        }
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut bytes =
                |most| (0..random.usize(..most)).map(|_| random.u8(..3)).collect::<Vec<_>>();
            let keys = (0..4).map(|_| Key::from_bytes(&bytes(7))).collect();
            let command = Command { keys, read_only: false, program: bytes(20).into() };
            assert_eq!(decode(&encode(&command)), Some(command));
        }
    }

    #[test]
    fn keys_that_point_nowhere_are_refused() {
        let decodes =
            |keys: Vec<Listed>| decode(&encode(&(false, &b"\x01k\x09"[..], keys))).is_some();
        let pointers = |count| (0..count).map(|_| Listed::InProgram(0)).collect();
        assert!(decodes(pointers(POINTING_KEYS)));
        assert!(!decodes(pointers(POINTING_KEYS + 1)));
        for at in [2, 3, usize::MAX] {
            assert!(!decodes(vec![Listed::InProgram(at)]));
        }
        assert!(!decodes(vec![Listed::Token(0, b"t")]));
        assert!(!decodes(vec![Listed::Whole(&[0; 200]), Listed::Token(0, b"t")]));
    }
}
