//! Streams. Each entry has a field cell of its own, and the header has the stream's [`Summary`].
//!
//! - [`cells`] names the cells.
//! - The [`index`] finds entries by their ids, and counts them.
//! - A [`Group`] has its consumers and its pending entries.
//!
//! Every cell is read by a name that the header leads to. So no command meets garbage or passes
//! over deleted cells, and its steps do not depend on how far the sweep has got.

pub mod cells;
mod group;
mod id;
mod index;

use std::cell::RefCell;
use std::ops::{Bound, Range, RangeInclusive};

use bytes::Bytes;

pub use self::group::{Consumer, Group, GroupState, Pending};
pub use self::id::Id;
pub use self::index::Item;
use super::list::is_deleted_at_once;
use super::{Fields, Header, Slot, Value, layout, wrong_type};
use crate::meter::{Meter, cost};
use crate::wire::{Put, Reader};
use crate::{Reply, limits};

/// Up to this many entries of one leaf are read by name, and more by a walk.
const READ_BY_NAME: usize = 8;

/// What a header holds of its stream, which may be empty.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Summary {
    pub length: u64,
    /// Zero if it is empty.
    pub first_id: Id,
    /// New entries must have higher ids.
    pub last_id: Id,
    pub max_deleted_id: Id,
    pub entries_added: u64,
    /// The position of the first entry, or `end` if there is none. Cells below it are garbage.
    pub floor: u64,
    /// The position that the next entry gets.
    pub end: u64,
    /// The number of the newest group. None is given out twice.
    pub last_group: u64,
    /// How often it has left cells to the sweep.
    pub litter: u64,
}

impl Summary {
    pub(super) fn encode(&self, out: &mut impl Put) {
        [self.first_id, self.last_id, self.max_deleted_id].into_iter().for_each(|id| id.put(out));
        let Summary { length, entries_added, floor, end, last_group, litter, .. } = *self;
        for number in [length, entries_added, floor, end - floor, last_group, litter] {
            out.put_number(number);
        }
    }

    pub(super) fn decode(reader: &mut Reader) -> Option<Summary> {
        let [first_id, last_id, max_deleted_id] = [(); 3].map(|()| Id::take(reader));
        let (length, entries_added, floor) = (reader.number()?, reader.number()?, reader.number()?);
        let mut small = || reader.number().filter(|&number| number < index::POSITIONS);
        let end = floor.checked_add(small()?).filter(|&end| end < index::POSITIONS)?;
        (length <= end - floor).then_some(Summary {
            length,
            first_id: first_id?,
            last_id: last_id?,
            max_deleted_id: max_deleted_id?,
            entries_added,
            floor,
            end,
            last_group: small()?,
            litter: small()?,
        })
    }
}

/// The stream before and after a change of its key, if it is still the same stream.
pub fn continued<'h>(before: &'h Header, after: &'h Header) -> Option<[&'h Summary; 2]> {
    let both = [before.value.stream()?, after.value.stream()?];
    (before.generation == after.generation).then_some(both)
}

/// The fields and values in an entry's cell, in turn.
pub fn words_of(entry: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut reader = Reader(entry);
    std::iter::from_fn(move || reader.bytes())
}

/// A stream while one command uses it. An absent key is an empty one.
///
/// Its methods change the slot at once. They fail only by halting the meter, which undoes the
/// request. A cell that is missing reads as empty, which happens only when the outcome is going to
/// be thrown away (see [`crate::Cells`]).
pub struct Stream<'s, 'a> {
    slot: &'s mut Slot<'a>,
    meter: &'s Meter,
    /// Changes to it take effect with [`Stream::save`].
    pub summary: Summary,
    nodes: index::KnownNodes,
    /// If present, it gets each cell that is read.
    recorded: Option<RefCell<Fields>>,
}

impl<'s, 'a> Stream<'s, 'a> {
    pub fn open(slot: &'s mut Slot<'a>, meter: &'s Meter) -> Result<Stream<'s, 'a>, Reply> {
        let summary = match &slot.header.value {
            Value::Absent => Summary::default(),
            Value::Stream(summary) => **summary,
            _ => return Err(wrong_type()),
        };
        Ok(Stream { slot, meter, summary, nodes: Default::default(), recorded: None })
    }

    pub fn exists(&self) -> bool {
        self.slot.exists()
    }

    fn has_stored_cells(&self) -> bool {
        continued(&self.slot.stored, &self.slot.header).is_some()
    }

    fn cell(&self, field: &[u8]) -> Vec<u8> {
        layout::field_cell(&self.slot.cell, self.slot.header.generation, field)
    }

    fn read(&self, field: &[u8]) -> Result<Option<Bytes>, Reply> {
        self.meter.charge_ahead(cost::CELL_READ)?;
        let value = match self.slot.edits.get(field) {
            Some(edited) => edited.clone(),
            None if self.has_stored_cells() => {
                let cell = self.cell(field);
                let value = self.slot.cells.get(&cell);
                let bytes = cell.len() + value.as_ref().map_or(0, Bytes::len);
                self.meter.charge_store(cost::LOOKUP + cost::reading(bytes))?;
                value
            }
            None => None,
        };
        if let (Some(recorded), Some(_)) = (&self.recorded, &value) {
            recorded.borrow_mut().insert(Bytes::copy_from_slice(field), value.clone());
        }
        Ok(value)
    }

    /// This alone fails no WATCH, since in Redis no change of a group does.
    fn write(&mut self, field: Vec<u8>, value: Option<Bytes>) -> Result<(), Reply> {
        self.slot.changed = true;
        self.slot.put_cell(field.into(), value, self.meter)
    }

    /// Brings the header up to date, and creates the key if it is absent.
    pub fn save(&mut self) -> Result<(), Reply> {
        self.slot.touch();
        self.save_unseen()
    }

    /// The same for a change that fails no WATCH. The key must exist.
    fn save_unseen(&mut self) -> Result<(), Reply> {
        self.slot.changed = true;
        self.slot.header.value = Value::Stream(Box::new(self.summary));
        self.meter.charge_write(self.slot.cell.len())
    }

    /// Leaves these cells to the sweep. The request's own must not be written, since that would
    /// come too late for a sweep which knows only of stored ones.
    fn abandon(&mut self, Range { start, end }: Range<Vec<u8>>) -> Result<(), Reply> {
        self.summary.litter += 1;
        let range = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
        let edits = self.slot.edits.range_mut::<[u8], _>(range);
        let count = edits.map(|(_, value)| *value = None).count();
        self.meter.charge(count * cost::CELL_VISITED)
    }

    /// `id` must be above the last. `words` are the entry's fields and values in turn.
    pub fn add(&mut self, id: Id, words: &[&[u8]]) -> Result<(), Reply> {
        let bytes = words.iter().map(|word| word.len()).sum();
        self.meter.check("the entry's size in bytes", bytes, limits::VALUE_BYTES)?;
        let length = self.summary.length as usize + 1;
        self.meter.check("the number of entries", length, limits::MEMBERS)?;
        let mut entry = Vec::with_capacity(bytes + 2 * words.len());
        words.iter().for_each(|word| entry.put_bytes(word));
        let position = self.index(id)?;
        self.write(cells::entry(position, id), Some(entry.into()))?;
        let summary = &mut self.summary;
        if summary.length == 0 {
            summary.first_id = id;
        }
        (summary.length, summary.last_id) = (summary.length + 1, id);
        summary.entries_added = summary.entries_added.wrapping_add(1);
        self.save()
    }

    /// Gives `visit` the entries from the position `from` on, or back, a leaf at a time. It stops
    /// after `most`, or when `visit` returns false.
    fn walk(
        &self,
        (mut from, goes_back): (u64, bool),
        mut most: usize,
        mut visit: impl FnMut(&[Item]) -> Result<bool, Reply>,
    ) -> Result<(), Reply> {
        while most > 0 {
            let mut items = self.nearest(from, goes_back)?;
            items.truncate(most);
            let Some(last) = items.last() else { break };
            from = if goes_back { last.position.wrapping_sub(1) } else { last.position + 1 };
            most = if visit(&items)? { most - items.len() } else { 0 };
        }
        Ok(())
    }

    /// Gives `visit` the id and the cell of the first or last `most` entries among `ids`, for as
    /// long as it returns true.
    pub fn range(
        &self,
        ids: RangeInclusive<Id>,
        goes_back: bool,
        most: usize,
        visit: &mut dyn FnMut(Id, Bytes) -> bool,
    ) -> Result<(), Reply> {
        let from = match (goes_back, ids.end().next()) {
            _ if ids.is_empty() => return Ok(()),
            (false, _) => self.seek(*ids.start())?,
            (true, Some(after)) => self.seek(after)?.wrapping_sub(1),
            (true, None) => self.summary.end.wrapping_sub(1),
        };
        self.walk((from, goes_back), most, |items| {
            let within = &items[..items.iter().take_while(|it| ids.contains(&it.id)).count()];
            let mut entries = within.iter().zip(self.entries(within, goes_back)?);
            let goes_on = entries.all(|(item, entry)| visit(item.id, entry));
            Ok(goes_on && within.len() == items.len())
        })
    }

    /// The cells of some neighbours in one leaf.
    fn entries(&self, items: &[Item], goes_back: bool) -> Result<Vec<Bytes>, Reply> {
        let mut fields = Vec::from_iter(items.iter().map(|it| cells::entry(it.position, it.id)));
        fields.sort_unstable();
        let mut entries = Vec::with_capacity(fields.len());
        let is_stored = |field: &Vec<u8>| !self.slot.edits.contains_key(&field[..]);
        if fields.len() > READ_BY_NAME && self.recorded.is_none() && fields.iter().all(is_stored) {
            self.walk_entries(&fields, &mut entries)?;
        }
        // After a walk that fell short, this tells the owner of the cells what was lacking.
        for field in &fields[entries.len()..] {
            entries.push(self.read(field)?.unwrap_or_default());
        }
        let bytes = entries.iter().map(Bytes::len).sum();
        self.meter.charge_ahead(entries.len() * cost::CELL_VISITED + cost::copying(bytes))?;
        if goes_back {
            entries.reverse();
        }
        Ok(entries)
    }

    /// A leaf is so short that the walk meets few deleted cells, and it holds no other cell.
    fn walk_entries(&self, fields: &[Vec<u8>], entries: &mut Vec<Bytes>) -> Result<(), Reply> {
        let names = Vec::from_iter(fields.iter().map(|field| self.cell(field)));
        let until = [&names[names.len() - 1][..], &[0]].concat();
        let next = &|cell: &mut Vec<u8>| {
            cell.clone_from(names.get(names.partition_point(|it| it <= cell)).unwrap_or(&until));
        };
        self.meter.charge_store(cost::SEEK)?;
        self.slot.cells.scan_run(&names[0], &until, next, &mut |cell, entry| {
            let steps = cost::NEXT + cost::reading(cell.len() + entry.len());
            let is_next = cell == names[entries.len()] && self.meter.charge_store(steps).is_ok();
            entries.extend(is_next.then(|| Bytes::copy_from_slice(entry)));
            is_next && entries.len() < names.len()
        });
        self.meter.running()
    }

    pub fn find(&self, id: Id) -> Result<Option<Item>, Reply> {
        if id < self.summary.first_id {
            return Ok(None);
        }
        Ok(self.nearest(self.seek(id)?, false)?.first().copied().filter(|item| item.id == id))
    }

    pub fn entry(&self, item: Item) -> Result<Bytes, Reply> {
        Ok(self.entries(&[item], false)?.remove(0))
    }

    /// The id of its last entry, which is below [`Summary::last_id`] if that one was deleted.
    pub fn top_id(&self) -> Result<Option<Id>, Reply> {
        Ok(self.nearest(self.summary.end.wrapping_sub(1), true)?.first().map(|item| item.id))
    }

    /// Says whether there was such an entry.
    pub fn delete(&mut self, id: Id) -> Result<bool, Reply> {
        let Some(Item { position, .. }) = self.find(id)? else { return Ok(false) };
        self.summary.max_deleted_id = self.summary.max_deleted_id.max(id);
        if position == self.summary.floor {
            self.remove_first(1)?;
        } else {
            self.unindex(position)?;
            self.write(cells::entry(position, id), None)?;
            self.summary.length = self.summary.length.saturating_sub(1);
        }
        self.save().map(|()| true)
    }

    /// The number of entries with lower ids.
    pub fn count_below(&self, id: Id) -> Result<u64, Reply> {
        let (Summary { length, floor, end, .. }, position) = (self.summary, self.seek(id)?);
        if position <= floor || length == end - floor {
            return Ok(position.saturating_sub(floor));
        }
        Ok(length - self.count_back(length, position)?.1)
    }

    /// Removes its first `count` entries, which it must have. It takes little time however many.
    pub fn trim(&mut self, count: u64) -> Result<(), Reply> {
        if count == 0 {
            return Ok(());
        }
        self.remove_first(count)?;
        self.save()
    }

    fn remove_first(&mut self, count: u64) -> Result<(), Reply> {
        let (old_floor, left) = (self.summary.floor, self.summary.length.saturating_sub(count));
        if !is_deleted_at_once(count as usize, self.meter) {
            let first = self.nearest(self.count_back(left, 0)?.0, false)?.first().copied();
            self.begin_with(first, left);
            return self
                .abandon(cells::at_position(old_floor)..cells::at_position(self.summary.floor));
        }
        let mut gone = Vec::new();
        self.walk((old_floor, false), count as usize + 1, |items| {
            gone.extend_from_slice(items);
            Ok(true)
        })?;
        let first = gone.split_off(gone.len().min(count as usize)).pop();
        self.begin_with(first, left);
        let entries = gone.iter().map(|item| cells::entry(item.position, item.id));
        entries.chain(self.nodes_below_floor(&gone)).try_for_each(|field| self.write(field, None))
    }

    fn begin_with(&mut self, first: Option<Item>, length: u64) {
        let summary = &mut self.summary;
        (summary.floor, summary.first_id, summary.length) = match first {
            Some(first) => (first.position.max(summary.floor), first.id, length),
            None => (summary.end, Id::ZERO, 0),
        };
        // Only cells that contradict each other can make it less.
        summary.length = summary.length.min(summary.end.saturating_sub(summary.floor));
        summary.floor = summary.floor.min(summary.end);
    }

    /// All its cells but garbage.
    pub fn read_all(mut self) -> Result<Fields, Reply> {
        let what = "the number of fields written";
        self.meter.check(what, self.summary.length as usize, limits::REQUEST_FIELDS)?;
        self.recorded = Some(RefCell::default());
        let mut earlier = None;
        self.walk((self.summary.floor, false), usize::MAX, |items| {
            self.read_branches(items[0].position, earlier.replace(items[0].position))?;
            self.entries(items, false).map(|_| true)
        })?;
        for name in self.group_names()? {
            if let Some(mut group) = Group::open(&mut self, &name)? {
                group.read_all()?;
            }
        }
        Ok(self.recorded.unwrap_or_default().into_inner())
    }

    /// Makes an absent key a copy of the stream with this summary and [these](Stream::read_all)
    /// cells.
    pub fn fill(mut self, summary: Summary, fields: Fields) -> Result<(), Reply> {
        self.summary = summary;
        self.save()?;
        fields
            .into_iter()
            .try_for_each(|(field, value)| self.slot.put_cell(field, value, self.meter))
    }
}
