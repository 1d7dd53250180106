//! Remembers what the leader last said about each tag, so that a write goes only to the witnesses
//! that can complete it.
//!
//! A wrong hint costs one write its fast path and nothing more. So the table is fixed in size, and
//! a new tag simply overwrites whatever has its slot.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::Key;

use crate::message::Advice;
use crate::prefetch::prefetch;

/// Which witnesses a write should be sent to. They are in order of rising caution.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hint {
    /// The tag's home is our region, so that region's named witnesses are enough.
    AtHome = 1,
    /// The leader may name any quorum, so all the witnesses are asked.
    Unknown = 2,
    /// Other sessions are writing the tag too. Witnesses would refuse, so none is asked.
    Hot = 3,
}

impl From<Advice> for Hint {
    fn from(advice: Advice) -> Hint {
        match advice {
            Advice { hot: true, .. } => Hint::Hot,
            Advice { at_home: true, .. } => Hint::AtHome,
            _ => Hint::Unknown,
        }
    }
}

/// A hint, and fourteen bits of its tag's hash to tell that tag from others with the same slot. The
/// two share 16 bits because a node's tables have millions of slots.
fn slot(tag_hash: u64, hint: Hint) -> u16 {
    tag_hash as u16 & !0b11 | hint as u16
}

/// A hash table from tags to hints, with one slot for each hash.
pub struct Hints {
    /// Each is a [`slot`], or zero if it is empty. Zeroed memory costs nothing until it is written.
    slots: Vec<u16>,
}

impl Hints {
    pub fn new(slots: usize) -> Hints {
        Hints { slots: vec![0; slots.max(1)] }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    /// Returns the index of the tag's slot, and the tag's hash.
    fn locate(&self, tag: &[u8]) -> (usize, u64) {
        let hash = FixedState::default().hash_one(tag);
        ((hash >> 16) as usize % self.slots.len(), hash)
    }

    pub fn prefetch(&self, tag: &[u8]) {
        let (at, _) = self.locate(tag);
        prefetch(&self.slots[at..=at]);
    }

    /// The most cautious hint among the keys' tags.
    pub fn get(&self, keys: &[Key]) -> Hint {
        let hint_for = |tag| {
            let (at, hash) = self.locate(tag);
            let mut known = [Hint::AtHome, Hint::Hot].into_iter();
            known.find(|&hint| self.slots[at] == slot(hash, hint)).unwrap_or(Hint::Unknown)
        };
        tags(keys).map(hint_for).max().unwrap_or(Hint::Unknown)
    }

    pub fn learn(&mut self, keys: &[Key], hint: Hint) {
        // With several tags we cannot tell which is the hot one, and the others must not suffer.
        if hint == Hint::Hot && tags(keys).count() > 1 {
            return;
        }
        for tag in tags(keys) {
            let (at, hash) = self.locate(tag);
            self.slots[at] = slot(hash, hint);
        }
    }
}

/// The keys' tags, with each run of one tag reduced to one.
fn tags(keys: &[Key]) -> impl Iterator<Item = &[u8]> {
    let mut last = None;
    keys.iter().map(Key::tag).filter(move |&tag| last.replace(tag) != Some(tag))
}
