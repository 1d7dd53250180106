//! What the leader last said about each tag. A wrong hint costs one write its fast path, nothing more,
//! so the table is fixed in size and newcomers simply overwrite.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::Key;

use crate::message::Advice;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hint {
    AtHome = 1,
    Unknown = 2,
    Hot = 3,
}

pub struct Hints {
    /// Fourteen bits of the tag's hash, and two of its hint.
    slots: Vec<u16>,
}

impl Hints {
    pub fn new(slots: usize) -> Hints {
        Hints { slots: vec![0; slots.max(1)] }
    }

    fn place(&self, key: &Key) -> (usize, u16) {
        let hash = FixedState::default().hash_one(key.tag());
        ((hash >> 16) as usize % self.slots.len(), hash as u16 & !3)
    }

    /// The most cautious hint among the keys' tags.
    pub fn get(&self, keys: &[Key]) -> Hint {
        let hint_for = |key| {
            let (slot, mark) = self.place(key);
            let mut known = [Hint::AtHome, Hint::Hot].into_iter();
            known.find(|&hint| self.slots[slot] == mark | hint as u16).unwrap_or(Hint::Unknown)
        };
        keys.iter().map(hint_for).max().unwrap_or(Hint::Unknown)
    }

    pub fn learn(&mut self, keys: &[Key], advice: Advice) {
        let hint = match advice {
            // With several tags we cannot tell which is the hot one, and the others must not suffer.
            Advice { hot: true, .. } if keys.iter().any(|key| key.tag() != keys[0].tag()) => return,
            Advice { hot: true, .. } => Hint::Hot,
            Advice { at_home: true, .. } => Hint::AtHome,
            _ => Hint::Unknown,
        };
        for key in keys {
            let (slot, mark) = self.place(key);
            self.slots[slot] = mark | hint as u16;
        }
    }
}
