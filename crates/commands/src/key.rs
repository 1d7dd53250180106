//! Keys, their hash tags, and the shard that a tag lives in.

use serde::{Deserialize, Serialize};

/// A user's key or a hidden one. The first byte says which, so the two can never collide.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(Box<[u8]>);

impl Key {
    pub fn user(name: &[u8]) -> Key {
        Key([&[0], name].concat().into())
    }

    /// The Redis hash tag: the unit that has a shard and a home region.
    pub fn tag(&self) -> &[u8] {
        todo!()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// Hashes a tag to one of Redis's 16,384 slots, and the slot to one of `shards`.
pub fn shard_of_tag(_tag: &[u8], _shards: u16) -> u16 {
    todo!()
}
