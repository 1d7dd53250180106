//! Names the commands that must take effect in the order in which they were sent.
//!
//! A *stream* is one connection of the application's. Its commands on one tag form a *line*, and a
//! command with several tags is in several lines. Each part of a client that holds commands keeps
//! every line in order, and gives a command to another part only behind the rest of its lines.

mod index;

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::Key;

pub(crate) use self::index::LineIndex;
use crate::sabotage::{Break, broken};

/// A hash of a stream and a tag. A collision only makes one command wait for another needlessly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Line(u64);

impl Line {
    /// The line of the commands that `stream` sends on the tag of `key`.
    pub fn of(stream: u64, key: &Key) -> Line {
        Line::named(stream, name_of(key))
    }

    /// The lines of a command with these keys. One may come more than once.
    pub fn all(stream: u64, keys: &[Key]) -> impl Iterator<Item = Line> {
        let mut last = None;
        let names = keys.iter().map(name_of).filter(move |&name| last.replace(name) != Some(name));
        names.map(move |name| Line::named(stream, name))
    }

    fn named(stream: u64, name: &[u8]) -> Line {
        Line(FixedState::default().hash_one((stream, name)))
    }
}

fn name_of(key: &Key) -> &[u8] {
    if broken(Break::OrderByKeyAlone) { key.as_bytes() } else { key.tag() }
}
