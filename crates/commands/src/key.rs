//! Keys, their hash tags, and the shard that a tag lives in.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits;
use crate::wire::find_byte;

/// A user's key or a hidden one. The first byte says which, so the two can never collide.
///
/// A user's key goes on with its name; a hidden one with its tag's length, its tag and its name.
#[derive(Clone)]
pub struct Key(Form);

#[derive(Clone)]
enum Form {
    /// A write asks for its keys' tags dozens of times, so the tag's bounds are kept.
    Inline {
        len: u8,
        tag: [u8; 2],
        bytes: [u8; INLINE_BYTES],
    },
    Long(Box<[u8]>),
}

/// Most keys fit, which spares each map that holds one an allocation, and each look at it a wait
/// for memory.
const INLINE_BYTES: usize = 44;
const _: () = assert!(size_of::<Option<Key>>() == 48);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Space {
    User = 0,
    /// ONCE tokens, under the tag of the request's first key.
    Token = 1,
    /// Scripts by SHA-1.
    Script = 2,
    /// The cluster's own settings.
    System = 3,
    /// The outcomes of transactions.
    Decision = 4,
}

impl Key {
    pub fn user(name: &[u8]) -> Key {
        Key::from_parts(&[&[Space::User as u8], name])
    }

    pub(crate) fn hidden(space: Space, tag: &[u8], name: &[u8]) -> Key {
        let [high, low] = (tag.len() as u16).to_be_bytes();
        Key::from_parts(&[&[space as u8, high, low], tag, name])
    }

    #[inline]
    pub(crate) fn from_parts(parts: &[&[u8]]) -> Key {
        let (mut bytes, mut len) = ([0; INLINE_BYTES], 0);
        for part in parts {
            let Some(room) = bytes.get_mut(len..len + part.len()) else {
                return Key(Form::Long(parts.concat().into()));
            };
            room.copy_from_slice(part);
            len += part.len();
        }
        let tag = match parts {
            // The copy cannot be read by words until its writes have reached the cache.
            [[0], name] => users_tag_range(name),
            _ => tag_range(&bytes[..len]),
        };
        Key(Form::Inline { len: len as u8, tag: [tag.start as u8, tag.end as u8], bytes })
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Key {
        Key::from_parts(&[bytes])
    }

    /// The Redis hash tag: the unit that has a shard and a home region.
    #[inline]
    pub fn tag(&self) -> &[u8] {
        &self.as_bytes()[self.tag_range()]
    }

    /// Whether it is a user's key with no `{tag}`, whose whole name stands in for one.
    #[inline]
    pub fn is_untagged(&self) -> bool {
        self.user_name().is_some() && self.tag_range().start == 1
    }

    /// The name that it was made of: a user's key, or what follows a hidden key's tag.
    pub fn name(&self) -> &[u8] {
        self.user_name().unwrap_or_else(|| &self.as_bytes()[self.tag_range().end..])
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Form::Inline { len, bytes, .. } => &bytes[..usize::from(*len)],
            Form::Long(bytes) => bytes,
        }
    }

    /// The name that a user knows it by, unless it is hidden.
    #[inline]
    pub fn user_name(&self) -> Option<&[u8]> {
        self.as_bytes().strip_prefix(&[Space::User as u8])
    }

    /// Whether it is one of the cluster's own keys, which only nodes may touch.
    pub fn is_system(&self) -> bool {
        self.as_bytes().first() == Some(&(Space::System as u8))
    }

    /// Whether it names a ONCE token.
    #[inline]
    pub fn is_token(&self) -> bool {
        self.as_bytes().first() == Some(&(Space::Token as u8))
    }

    /// Whether a script's text is kept under it.
    pub fn is_script(&self) -> bool {
        self.space() == Some(Space::Script)
    }

    /// `None` for bytes that are no key of any space, or are beyond the limits. The names of cells
    /// keep only other keys apart.
    pub(crate) fn space(&self) -> Option<Space> {
        if let Some(name) = self.user_name() {
            return (name.len() <= limits::KEY_BYTES).then_some(Space::User);
        }
        let is_in = |&space: &Space| {
            self.parts_in(space).is_some_and(|(tag, name)| {
                tag.len() <= limits::KEY_BYTES && name.len() <= limits::TOKEN_BYTES
            })
        };
        [Space::Token, Space::Script, Space::System, Space::Decision].into_iter().find(is_in)
    }

    /// Whether a user's request can name it, and so a transaction can lock it.
    pub(crate) fn is_lockable(&self) -> bool {
        matches!(self.space(), Some(Space::User | Space::Token))
    }

    /// The tag and name from which [`Key::hidden`] would make it again in that space.
    pub(crate) fn parts_in(&self, space: Space) -> Option<(&[u8], &[u8])> {
        let (length, rest) = self.as_bytes().strip_prefix(&[space as u8])?.split_first_chunk()?;
        rest.split_at_checked(usize::from(u16::from_be_bytes(*length)))
    }

    pub fn shard(&self, shards: u16) -> u16 {
        shard_of_tag(self.tag(), shards)
    }

    #[inline]
    pub(crate) fn tag_range(&self) -> Range<usize> {
        match &self.0 {
            Form::Inline { tag: [start, end], .. } => usize::from(*start)..usize::from(*end),
            Form::Long(bytes) => tag_range(bytes),
        }
    }
}

/// Defined for any bytes, since keys arrive from the network.
#[inline]
fn tag_range(key: &[u8]) -> Range<usize> {
    match key {
        [0, name @ ..] => users_tag_range(name),
        [_, high, low, rest @ ..] => {
            3..3 + usize::from(u16::from_be_bytes([*high, *low])).min(rest.len())
        }
        _ => 0..0,
    }
}

/// In the key that has this name after its first byte.
fn users_tag_range(name: &[u8]) -> Range<usize> {
    let braced = find_byte(name, b'{').and_then(|open| {
        let length = find_byte(&name[open + 1..], b'}')?;
        (length > 0).then_some(open + 2..open + 2 + length)
    });
    braced.unwrap_or(1..1 + name.len())
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Key) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl Eq for Key {}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Key) -> Ordering {
        self.as_bytes().cmp(other.as_bytes())
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_bytes().hash(state);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", self.user_name().unwrap_or(self.as_bytes()).escape_ascii())
    }
}

// As one run of bytes: the derived form would go through them one at a time.
impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Key, D::Error> {
        struct FromBytes;
        impl serde::de::Visitor<'_> for FromBytes {
            type Value = Key;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("a key's bytes")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Key, E> {
                Ok(Key::from_bytes(bytes))
            }
        }
        deserializer.deserialize_bytes(FromBytes)
    }
}

/// The hash slots of Redis Cluster.
pub const SLOTS: u16 = 16_384;

/// CRC-16/XMODEM of each byte, which is what Redis Cluster hashes with.
const CRC_TABLE: [u16; 256] = {
    let mut table = [0; 256];
    let mut byte = 0;
    while byte < 256 {
        let mut crc = (byte as u16) << 8;
        let mut bit = 0;
        while bit < 8 {
            crc = crc << 1 ^ if crc & 0x8000 == 0 { 0 } else { 0x1021 };
            bit += 1;
        }
        table[byte] = crc;
        byte += 1;
    }
    table
};

/// The hash slot that Redis Cluster gives to keys with this tag.
pub fn slot_of_tag(tag: &[u8]) -> u16 {
    let crc = tag
        .iter()
        .fold(0u16, |crc, &byte| crc << 8 ^ CRC_TABLE[usize::from((crc >> 8) as u8 ^ byte)]);
    crc % SLOTS
}

/// Each shard has one run of slots, so that a cluster client's slot map is short.
pub fn shard_of_tag(tag: &[u8], shards: u16) -> u16 {
    shard_of_slot(slot_of_tag(tag), shards)
}

pub(crate) fn shard_of_slot(slot: u16, shards: u16) -> u16 {
    (u32::from(slot) * u32::from(shards) / u32::from(SLOTS)) as u16
}

/// Some tag that lives in `shard`, for a hidden key that each shard has one of.
pub(crate) fn tag_in_shard(shard: u16, shards: u16) -> [u8; 4] {
    assert!(shard < shards);
    let tag = (0u32..).map(u32::to_be_bytes).find(|tag| shard_of_tag(tag, shards) == shard);
    tag.expect("some tag lands there")
}

/// A tag that is in every cluster's same shard as `tag`, and tells nothing else of it.
pub(crate) fn nameless_tag(tag: &[u8]) -> [u8; 2] {
    let slot = slot_of_tag(tag);
    let found = (0..=u16::MAX).map(u16::to_be_bytes).find(|it| slot_of_tag(it) == slot);
    found.expect("a CRC of 16 bits takes every value on two bytes")
}

/// The slots whose tags live in `shard`.
pub fn slots_of_shard(shard: u16, shards: u16) -> RangeInclusive<u16> {
    assert!(shard < shards && shards <= SLOTS);
    let first = |shard: u16| (u32::from(shard) * u32::from(SLOTS)).div_ceil(shards.into()) as u16;
    first(shard)..=first(shard + 1) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tags_and_slots_are_those_of_redis_cluster() {
        for (name, tag) in
            [("a{b}c", "b"), ("a{}{b}", "a{}{b}"), ("{{a}}", "{a"), ("a{b", "a{b"), ("", "")]
        {
            let key = Key::user(name.as_bytes());
            assert_eq!([key.tag(), Key::from_bytes(key.as_bytes()).tag()], [tag.as_bytes(); 2]);
        }
        for length in 0..2 * INLINE_BYTES {
            assert_eq!(Key::user(format!("{}{{t}}", "k".repeat(length)).as_bytes()).tag(), b"t");
        }
        assert_eq!(slot_of_tag(b"123456789"), 0x31c3);
        assert_eq!(Key::hidden(Space::Token, b"a}b", b"{c}").tag(), b"a}b");
    }

    #[test]
    fn the_shards_ranges_cover_each_slot_once() {
        for shards in [1, 7, 32, 1000, 4096] {
            let by_range = (0..shards)
                .flat_map(|shard| slots_of_shard(shard, shards).map(move |s| (s, shard)));
            assert!(by_range.eq((0..SLOTS).map(|slot| (slot, shard_of_slot(slot, shards)))));
        }
    }
}
