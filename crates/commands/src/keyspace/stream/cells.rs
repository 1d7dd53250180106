//! The names of a stream's field cells, and which of them are [garbage](crate::keyspace::garbage).
//!
//! ```text
//! d                          the directory: each group's number and name
//! e position 0 id            an entry's fields and values
//! e position 1+level         the node of the index whose last position that is
//! f number name              never stored: its deletion tells the feed that the group has gone
//! g name                     a group
//! p number a|b node          a node of that group's tree, and its counts
//! p number c name consumer   a consumer
//! p number p name id         a pending entry
//! ```
//!
//! So all that a trim leaves behind is one range of names, and so is all that a group leaves.

use std::ops::Range;

use bytes::Bytes;

use super::id::{put_sorting, take_sorting};
use super::{Id, Summary};
use crate::wire::{Put, Reader};

pub const DIRECTORY: &[u8] = b"d";
const ENTRIES: u8 = b'e';
const GROUP_ENDS: u8 = b'f';
const GROUPS: u8 = b'g';
const PARTS: u8 = b'p';
pub(super) const TREE: [u8; 2] = *b"ab";
const CONSUMER: u8 = b'c';
const PENDING: u8 = b'p';

fn numbered(kind: u8, number: u64) -> Vec<u8> {
    let mut name = Vec::with_capacity(32);
    name.push(kind);
    put_sorting(number, &mut name);
    name
}

/// After the cells of all earlier positions, and before those of this one.
pub fn at_position(position: u64) -> Vec<u8> {
    numbered(ENTRIES, position)
}

pub(super) fn entry(position: u64, id: Id) -> Vec<u8> {
    let mut name = at_position(position);
    name.push(0);
    id.put(&mut name);
    name
}

pub(super) fn node(last_position: u64, level: u8) -> Vec<u8> {
    let mut name = at_position(last_position);
    name.push(1 + level);
    name
}

pub(super) fn group(name: &[u8]) -> Vec<u8> {
    [&[GROUPS], name].concat()
}

pub(super) fn group_end(number: u64, name: &[u8]) -> Vec<u8> {
    [&numbered(GROUP_ENDS, number), name].concat()
}

/// What the names of a group's tree, consumers and pending entries begin with.
pub(super) fn parts_of(number: u64) -> Vec<u8> {
    numbered(PARTS, number)
}

/// The group's name is there for the feed, which sees no other cell.
fn part(number: u64, kind: u8, group: &[u8]) -> Vec<u8> {
    let mut name = parts_of(number);
    name.push(kind);
    name.put_bytes(group);
    name
}

pub(super) fn consumer(number: u64, group: &[u8], consumer: &[u8]) -> Vec<u8> {
    [&part(number, CONSUMER, group), consumer].concat()
}

pub(super) fn pending(number: u64, group: &[u8], id: Id) -> Vec<u8> {
    let mut name = part(number, PENDING, group);
    id.put(&mut name);
    name
}

/// A cell that means something to a user.
pub enum Named<'a> {
    Entry(Id),
    GroupEnd(&'a [u8]),
    Group(&'a [u8]),
    Consumer { group: &'a [u8], consumer: &'a [u8] },
    Pending { group: &'a [u8], id: Id },
}

impl Named<'_> {
    pub fn of(field: &[u8]) -> Option<Named<'_>> {
        let (&kind, rest) = field.split_first()?;
        if kind == GROUPS {
            return Some(Named::Group(rest));
        }
        let reader = &mut Reader(rest);
        take_sorting(reader)?;
        if kind == GROUP_ENDS {
            return Some(Named::GroupEnd(reader.0));
        }
        Some(match (kind, reader.byte()?) {
            (ENTRIES, 0) => Named::Entry(Id::take(reader)?),
            (PARTS, CONSUMER) => Named::Consumer { group: reader.bytes()?, consumer: reader.0 },
            (PARTS, PENDING) => Named::Pending { group: reader.bytes()?, id: Id::take(reader)? },
            _ => return None,
        })
    }
}

/// Each group's number and name, oldest first.
pub(super) fn listed_in(directory: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    let mut reader = Reader(directory);
    std::iter::from_fn(move || Some((reader.number()?, reader.bytes()?)))
}

pub(super) fn directory_of<'n>(groups: impl Iterator<Item = (u64, &'n [u8])>) -> Option<Bytes> {
    let mut out = Vec::new();
    for (number, name) in groups {
        out.put_number(number);
        out.put_bytes(name);
    }
    (!out.is_empty()).then(|| out.into())
}

/// The ranges of names in which a stream may have garbage, in order.
#[derive(Default)]
pub struct Garbage(pub Vec<Range<Vec<u8>>>);

impl Garbage {
    /// `directory` is the value of the stream's [`DIRECTORY`], or empty.
    pub fn of(summary: &Summary, directory: &[u8]) -> Garbage {
        let mut ranges = vec![at_position(0)..at_position(summary.floor)];
        let mut first = 1;
        for end in listed_in(directory).map(|it| it.0).chain([summary.last_group + 1]) {
            ranges.extend((first < end).then(|| parts_of(first)..parts_of(end)));
            first = end.saturating_add(1);
        }
        Garbage(ranges)
    }

    pub fn contains(&self, field: &[u8]) -> bool {
        let later = self.0.partition_point(|range| range.end[..] <= *field);
        self.0.get(later).is_some_and(|range| range.start[..] <= *field)
    }
}
