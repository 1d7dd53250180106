//! Sets and sorted sets. They are kept in a key's field cells, so locks, backups and the garbage
//! sweep treat them as they do hashes.
//!
//! ```text
//! m member      the member's serial number and, in a sorted set, its score
//! a id, b id    a node of the tree by serial number, and its counts
//! s id, t id    a node of the tree by score, and its counts; a set has none
//! ```
//!
//! A member gets its *serial number* when it is added, and keeps it whatever becomes of its score.
//! So a serial number is a scan's cursor that any node understands, and changing a score leaves
//! that tree alone. A request that removes a member and adds it again, as RENAME and the STORE
//! commands do, gives it a [number that depends on its name alone](FIRST_BY_NAME).
//!
//! The effects on the fields that start with `m` say which members were added, given a new score,
//! or removed.

mod building;
mod node;
mod saving;
mod tree;

use std::ops::Range;

use bytes::Bytes;
use siphasher::sip::SipHasher13;

pub use self::building::{Builder, Serials, Write};
pub use self::node::Entry;
pub use self::tree::{Nodes, Tree};
use super::{Fields, Slot, Value, layout, wrong_type};
use crate::meter::{Meter, cost};
use crate::table::Verb;
use crate::wire::{Put, Reader};
use crate::{Reply, limits};

pub const MEMBER: u8 = b'm';
const BY_SERIAL: [u8; 2] = *b"ab";
const BY_SCORE: [u8; 2] = *b"st";
/// Serial numbers from this one up to twice it are hashes of their members, and the count never
/// gets so far. A scan visits them after all the others, so a member that gets one moves ahead of
/// the scan's cursor, or stays where it was.
pub const FIRST_BY_NAME: u64 = 1 << 40;
/// Up to this many members are removed by name, however few are left.
const REMOVED_ONE_BY_ONE: usize = 1_000;
/// No request has the steps to look up and write more members than this.
const MOST_MOVED: usize =
    limits::STEPS / (cost::CELL_READ + cost::LOOKUP + cost::MEMBER_CHANGED + cost::FIELD_WRITE);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Set,
    Sorted,
}

/// What a header holds of its collection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Summary {
    pub kind: Kind,
    /// Never zero in a header: the key goes with its last member.
    pub members: usize,
    /// The last number given out, as a member's serial number or as a node's id.
    pub last_number: u64,
}

impl Summary {
    fn next_number(&mut self) -> u64 {
        self.last_number = self.last_number.wrapping_add(1);
        self.last_number
    }
}

fn serial_by_name(member: &[u8]) -> u64 {
    FIRST_BY_NAME + SipHasher13::new().hash(member) % FIRST_BY_NAME
}

/// The two orders in which members can be ranked.
#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    BySerial,
    /// For sorted sets only.
    ByScore,
}

/// What a member's own cell holds.
#[derive(Clone, Copy)]
pub struct Record {
    serial: u64,
    /// One in a set, which is how ZUNION and its kin count it.
    pub score: f64,
}

impl Record {
    fn encode(self, kind: Kind) -> Bytes {
        let mut out = Vec::with_capacity(12);
        out.put_number(self.serial);
        if kind == Kind::Sorted {
            // Adding zero turns a negative zero into the one that the tree gives back.
            out.extend((self.score + 0.0).to_be_bytes());
        }
        out.into()
    }

    pub fn decode(cell: &[u8]) -> Option<Record> {
        let mut reader = Reader(cell);
        Some(Record {
            serial: reader.number()?,
            score: reader.0.try_into().map_or(1.0, f64::from_be_bytes),
        })
    }
}

const ZERO_ORDER: u64 = 1 << 63;

/// A number that sorts as `score` does. Both zeros have the same.
pub fn order_of(score: f64) -> u64 {
    let magnitude = score.abs().to_bits();
    if score < 0.0 { ZERO_ORDER - magnitude } else { ZERO_ORDER + magnitude }
}

impl Entry {
    /// For an entry of [`Order::ByScore`].
    pub fn score(&self) -> f64 {
        let magnitude = f64::from_bits(self.order.abs_diff(ZERO_ORDER));
        if self.order < ZERO_ORDER { -magnitude } else { magnitude }
    }

    pub fn into_scored(self) -> (Bytes, f64) {
        let score = self.score();
        (self.member, score)
    }
}

/// The member whose own cell has this field. `None` for a node of a tree.
pub fn member_of(field: &[u8]) -> Option<&[u8]> {
    field.strip_prefix(&[MEMBER])
}

fn member_field(member: &[u8]) -> Vec<u8> {
    [&[MEMBER], member].concat()
}

/// What a command's changes are made on top of.
#[derive(Clone, Copy, PartialEq)]
enum Base {
    /// The collection that the slot holds.
    Slot,
    /// The collection as it is stored, without the request's edits.
    Stored,
    /// Nothing, though the key keeps its time to live.
    Cleared,
    /// Nothing, and the key's old value goes with its time to live.
    Replaced,
}

/// A collection's fields as one command sees them, and what it has written.
struct Storage<'s, 'a> {
    slot: &'s Slot<'a>,
    meter: &'s Meter,
    summary: Summary,
    base: Base,
    written: Fields,
}

impl Nodes for Storage<'_, '_> {
    fn meter(&self) -> &Meter {
        self.meter
    }

    fn next_number(&mut self) -> u64 {
        self.summary.next_number()
    }

    fn read(&self, field: &[u8]) -> Result<Option<Bytes>, Reply> {
        self.meter.charge_ahead(cost::CELL_READ)?;
        let slot = self.slot;
        if let Some(edited) =
            self.written.get(field).or(slot.edits.get(field).filter(|_| self.base == Base::Slot))
        {
            return Ok(edited.clone());
        }
        if !matches!(self.base, Base::Slot | Base::Stored) || !slot.has_stored_collection() {
            return Ok(None);
        }
        let cell = layout::field_cell(&slot.cell, slot.header.generation, field);
        let value = slot.cells.get(&cell);
        let bytes = cell.len() + value.as_ref().map_or(0, Bytes::len);
        self.meter.charge_store(cost::LOOKUP + cost::reading(bytes))?;
        Ok(value)
    }

    fn write(&mut self, field: Vec<u8>, value: Option<Bytes>) {
        self.written.insert(field.into(), value);
    }
}

impl Storage<'_, '_> {
    /// For a member that is being added.
    fn serial_for(&mut self, member: &[u8]) -> u64 {
        let (slot, field) = (self.slot, member_field(member));
        // A script can scan a collection that it has made itself, and that is not stored yet.
        let is_replacing = self.base != Base::Slot && slot.header.value.is_collection();
        let may_have_been_removed = self.base != Base::Slot
            || !slot.has_stored_collection()
            || slot.edits.contains_key(&field[..])
            || self.written.contains_key(&field[..]);
        if is_replacing || slot.stored.value.is_collection() && may_have_been_removed {
            serial_by_name(member)
        } else {
            self.summary.next_number()
        }
    }
}

/// A set or sorted set while one command uses it. An absent key is an empty one.
///
/// It changes nothing until what [`Collection::finish`] gives is [saved](Slot::save).
pub struct Collection<'s, 'a> {
    storage: Storage<'s, 'a>,
    by_serial: Tree,
    by_score: Tree,
}

/// What a command did to a collection.
pub struct Update {
    summary: Summary,
    base: Base,
    fields: Fields,
}

impl<'s, 'a> Collection<'s, 'a> {
    fn new(
        slot: &'s Slot<'a>,
        summary: Summary,
        base: Base,
        meter: &'s Meter,
    ) -> Collection<'s, 'a> {
        Collection {
            storage: Storage { slot, meter, summary, base, written: Fields::new() },
            by_serial: Tree::new(BY_SERIAL),
            by_score: Tree::new(BY_SCORE),
        }
    }

    /// The collection that the key holds. It is an error if the key holds anything but this kind.
    pub fn open(
        slot: &'s Slot<'a>,
        kind: Kind,
        meter: &'s Meter,
    ) -> Result<Collection<'s, 'a>, Reply> {
        let summary = match slot.header.value {
            Value::Absent => Summary { kind, members: 0, last_number: 0 },
            Value::Collection(summary) if summary.kind == kind => summary,
            _ => return Err(wrong_type()),
        };
        Ok(Collection::new(slot, summary, Base::Slot, meter))
    }

    /// An empty collection that is to take the place of whatever the key holds.
    pub fn replacing(slot: &'s Slot<'a>, kind: Kind, meter: &'s Meter) -> Collection<'s, 'a> {
        Collection::new(slot, Summary { kind, members: 0, last_number: 0 }, Base::Replaced, meter)
    }

    pub fn kind(&self) -> Kind {
        self.storage.summary.kind
    }

    pub fn len(&self) -> usize {
        self.storage.summary.members
    }

    /// The order in which commands list the members.
    pub fn natural_order(&self) -> Order {
        if self.kind() == Kind::Sorted { Order::ByScore } else { Order::BySerial }
    }

    /// `None` if it is no member.
    pub fn find(&self, member: &[u8]) -> Result<Option<Record>, Reply> {
        if self.len() == 0 || member.len() > limits::MEMBER_BYTES {
            return Ok(None);
        }
        self.storage.meter.charge(cost::copying(member.len()))?;
        Ok(self.storage.read(&member_field(member))?.and_then(|cell| Record::decode(&cell)))
    }

    /// The number of members before `entry`, which need not be one of them.
    pub fn rank(&mut self, order: Order, entry: &Entry) -> Result<usize, Reply> {
        let tree = if order == Order::ByScore { &mut self.by_score } else { &mut self.by_serial };
        Ok(tree.rank(entry, &self.storage)?.min(self.storage.summary.members))
    }

    /// The members with these ranks, lowest first.
    pub fn range(&mut self, order: Order, ranks: Range<usize>) -> Result<Vec<Entry>, Reply> {
        let tree = if order == Order::ByScore { &mut self.by_score } else { &mut self.by_serial };
        let mut found = Vec::with_capacity(ranks.len().min(128));
        tree.range(ranks, &self.storage, &mut found)?;
        Ok(found)
    }

    /// All the members in their natural order, each with its [score](Record::score).
    pub fn members(&mut self) -> Result<Vec<(Bytes, f64)>, Reply> {
        let is_sorted = self.kind() == Kind::Sorted;
        let (verb, args): (_, &[&[u8]]) =
            if is_sorted { (Verb::ZRange, &[b"0", b"-1"]) } else { (Verb::SMembers, &[]) };
        self.storage.slot.note_call(verb, args, 0);
        let entries = self.range(self.natural_order(), 0..self.len())?.into_iter();
        Ok(entries
            .map(|entry| if is_sorted { entry.into_scored() } else { (entry.member, 1.0) })
            .collect())
    }

    /// Reads every one of its cells, for a caller that records what is read.
    pub fn read_all(&mut self) -> Result<(), Reply> {
        if self.kind() == Kind::Sorted {
            self.range(Order::ByScore, 0..self.len())?;
        }
        self.range(Order::BySerial, 0..self.len())?
            .iter()
            .try_for_each(|entry| self.find(&entry.member).map(drop))
    }

    /// Adds a member, or gives it another score. `found` must be what [`Collection::find`] says of
    /// it.
    pub fn put(&mut self, member: &[u8], found: Option<Record>, score: f64) -> Result<(), Reply> {
        self.storage.meter.check(
            "the member's size in bytes",
            member.len(),
            limits::MEMBER_BYTES,
        )?;
        let member = Bytes::copy_from_slice(member);
        match found {
            None => {
                let serial = self.storage.serial_for(&member);
                self.add(member, Record { serial, score })
            }
            Some(old) if self.kind() == Kind::Sorted => {
                self.by_score.remove(
                    &Entry { order: order_of(old.score), member: member.clone() },
                    &self.storage,
                )?;
                self.write_member(member, Record { score, ..old })
            }
            Some(_) => Ok(()),
        }
    }

    fn add(&mut self, member: Bytes, record: Record) -> Result<(), Reply> {
        self.storage.summary.members += 1;
        self.storage.meter.check("the number of members", self.len(), limits::MEMBERS)?;
        self.by_serial
            .insert(Entry { order: record.serial, member: member.clone() }, &mut self.storage)?;
        self.write_member(member, record)
    }

    /// Writes the member's own cell, and puts it in the tree by score if there is one.
    fn write_member(&mut self, member: Bytes, record: Record) -> Result<(), Reply> {
        self.storage.meter.charge(cost::MEMBER_CHANGED + member.len())?;
        self.storage.write(member_field(&member), Some(record.encode(self.kind())));
        if self.kind() == Kind::Sorted {
            self.by_score
                .insert(Entry { order: order_of(record.score), member }, &mut self.storage)?;
        }
        Ok(())
    }

    /// Says whether it was a member.
    pub fn remove(&mut self, member: &Bytes) -> Result<bool, Reply> {
        let Some(record) = self.find(member)? else { return Ok(false) };
        let storage = &mut self.storage;
        storage.meter.charge(cost::MEMBER_CHANGED + member.len())?;
        self.by_serial.remove(&Entry { order: record.serial, member: member.clone() }, storage)?;
        if storage.summary.kind == Kind::Sorted {
            self.by_score.remove(
                &Entry { order: order_of(record.score), member: member.clone() },
                storage,
            )?;
        }
        storage.summary.members -= 1;
        storage.write(member_field(member), None);
        Ok(true)
    }

    /// `entries` must be distinct members.
    pub fn remove_all(&mut self, entries: &[Entry]) -> Result<(), Reply> {
        entries.iter().try_for_each(|entry| self.remove(&entry.member).map(drop))
    }

    /// Removes the members with these ranks in a sorted set. If few of many are to stay, it starts
    /// afresh with those, so that a leaderboard of any size can be cut down to its top.
    pub fn remove_ranks(&mut self, ranks: Range<usize>) -> Result<(), Reply> {
        self.storage.meter.foresee(ranks.len().min(self.len() - ranks.len()), MOST_MOVED)?;
        if ranks.len() <= REMOVED_ONE_BY_ONE.max(self.len() - ranks.len()) {
            let entries = self.range(Order::ByScore, ranks)?;
            return self.remove_all(&entries);
        }
        let mut kept = self.range(Order::ByScore, 0..ranks.start)?;
        kept.append(&mut self.range(Order::ByScore, ranks.end..self.len())?);
        // They keep their serial numbers, or a scan that is under way would miss some.
        let records = kept.into_iter().map(|entry| Ok((self.find(&entry.member)?, entry.member)));
        let records: Vec<_> = records.collect::<Result<_, Reply>>()?;
        let Storage { slot, meter, summary, .. } = self.storage;
        *self = Collection::new(slot, Summary { members: 0, ..summary }, Base::Cleared, meter);
        records.into_iter().try_for_each(|(record, member)| {
            record.map_or(Ok(()), |record| self.add(member, record))
        })
    }

    pub fn finish(mut self) -> Result<Update, Reply> {
        self.by_serial.save(&mut self.storage)?;
        self.by_score.save(&mut self.storage)?;
        let Storage { summary, base, written, .. } = self.storage;
        Ok(Update { summary, base, fields: written })
    }
}
