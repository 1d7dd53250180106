//! A stream's consumer groups.
//!
//! A group, each of its consumers and each of its pending entries has a cell. One counted tree
//! keeps their order: first the consumers by name, then the group's pending entries by id, and then
//! each consumer's own.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;

use super::{Id, Stream, cells};
use crate::keyspace::collection::{Entry, Nodes, Tree};
use crate::meter::{Meter, cost};
use crate::wire::{Put, Reader};
use crate::{Reply, limits};

/// The first sections of a group's tree. Each later one has the number of its consumer.
const CONSUMERS: u64 = 0;
const ALL_PENDING: u64 = 1;

/// What a group's own cell holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GroupState {
    pub last_delivered_id: Id,
    /// How many entries were ever added up to that one, if that is known.
    pub entries_read: Option<u64>,
    number: u64,
    /// The last number given to a consumer, or to a node of the tree.
    last_number: u64,
}

impl GroupState {
    fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(24);
        self.last_delivered_id.put(&mut out);
        out.put_number(self.entries_read.map_or(0, |count| count.wrapping_add(1)));
        out.put_number(self.number);
        out.put_number(self.last_number);
        out.into()
    }

    pub fn decode(cell: &[u8]) -> Option<GroupState> {
        let reader = &mut Reader(cell);
        Some(GroupState {
            last_delivered_id: Id::take(reader)?,
            entries_read: reader.number()?.checked_sub(1),
            number: reader.number()?,
            last_number: reader.number()?,
        })
    }
}

#[derive(Clone)]
pub struct Consumer {
    pub name: Bytes,
    pub seen_ms: u64,
    number: u64,
}

impl Consumer {
    pub fn decode(name: &[u8], cell: &[u8]) -> Option<Consumer> {
        let (name, mut reader) = (Bytes::copy_from_slice(name), Reader(cell));
        Some(Consumer { name, seen_ms: reader.number()?, number: reader.number()? })
    }
}

/// An entry that has been delivered and not acknowledged.
#[derive(Clone, Default)]
pub struct Pending {
    pub consumer: Bytes,
    pub delivered_ms: u64,
    pub deliveries: u64,
    consumer_number: u64,
}

impl Pending {
    fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(12 + self.consumer.len());
        for number in [self.delivered_ms, self.deliveries, self.consumer_number] {
            out.put_number(number);
        }
        out.extend_from_slice(&self.consumer);
        out.into()
    }

    pub fn decode(cell: &[u8]) -> Option<Pending> {
        let mut reader = Reader(cell);
        Some(Pending {
            delivered_ms: reader.number()?,
            deliveries: reader.number()?,
            consumer_number: reader.number()?,
            consumer: Bytes::copy_from_slice(reader.0),
        })
    }
}

fn place(section: u64, id: Id) -> Entry {
    let mut member = Vec::with_capacity(10);
    id.put(&mut member);
    Entry { order: section, member: member.into() }
}

fn start_of(section: u64) -> Entry {
    Entry { order: section, member: Bytes::new() }
}

fn id_at(place: &Entry) -> Id {
    Id::take(&mut Reader(&place.member)).unwrap_or_default()
}

impl Stream<'_, '_> {
    fn directory(&self) -> Result<Bytes, Reply> {
        let directory = self.read(cells::DIRECTORY)?.unwrap_or_default();
        self.meter.charge_ahead(directory.len()).map(|()| directory)
    }

    /// In their order as bytes.
    pub fn group_names(&self) -> Result<Vec<Bytes>, Reply> {
        let directory = self.directory()?;
        let mut names =
            Vec::from_iter(cells::listed_in(&directory).map(|it| directory.slice_ref(it.1)));
        names.sort_unstable();
        Ok(names)
    }

    /// There must be no group of that name. It creates the key if that is absent.
    pub fn create_group(
        &mut self,
        name: &[u8],
        last_delivered_id: Id,
        entries_read: Option<u64>,
    ) -> Result<(), Reply> {
        self.meter.check("the group name's size in bytes", name.len(), limits::GROUP_NAME_BYTES)?;
        let directory = self.directory()?;
        let what = "the size in bytes of the names of the stream's groups";
        self.meter.check(what, directory.len() + name.len(), limits::VALUE_BYTES)?;
        self.summary.last_group += 1;
        let number = self.summary.last_group;
        let groups = cells::listed_in(&directory).chain([(number, name)]);
        self.write(cells::DIRECTORY.to_vec(), cells::directory_of(groups))?;
        let state =
            GroupState { last_delivered_id, entries_read, number, last_number: ALL_PENDING };
        self.write(cells::group(name), Some(state.encode()))?;
        if self.exists() { self.save_unseen() } else { self.save() }
    }
}

/// The cells of a group's tree.
struct TreeCells<'g, 's, 'a> {
    stream: &'g mut Stream<'s, 'a>,
    prefix: Vec<u8>,
    last_number: u64,
}

impl Nodes for TreeCells<'_, '_, '_> {
    fn meter(&self) -> &Meter {
        self.stream.meter
    }

    fn read(&self, field: &[u8]) -> Result<Option<Bytes>, Reply> {
        self.stream.read(&[&self.prefix, field].concat())
    }

    fn write(&mut self, field: Vec<u8>, value: Option<Bytes>) {
        // A failure has halted the meter, which `Group::save` asks.
        _ = self.stream.write([&self.prefix[..], &field].concat(), value);
    }

    fn next_number(&mut self) -> u64 {
        self.last_number = self.last_number.wrapping_add(1);
        self.last_number
    }
}

/// A group while one command uses it. A command that changes it must end with [`Group::save`].
pub struct Group<'g, 's, 'a> {
    pub state: GroupState,
    stored: GroupState,
    name: &'g [u8],
    tree: Tree,
    cells: TreeCells<'g, 's, 'a>,
}

impl<'g, 's, 'a> Group<'g, 's, 'a> {
    /// `None` if the stream has no such group.
    pub fn open(
        stream: &'g mut Stream<'s, 'a>,
        name: &'g [u8],
    ) -> Result<Option<Group<'g, 's, 'a>>, Reply> {
        if name.len() > limits::GROUP_NAME_BYTES {
            return Ok(None);
        }
        let state = stream.read(&cells::group(name))?.and_then(|cell| GroupState::decode(&cell));
        Ok(state.map(|state| {
            let (prefix, last_number) = (cells::parts_of(state.number), state.last_number);
            let cells = TreeCells { stream, prefix, last_number };
            Group { state, stored: state, name, tree: Tree::new(cells::TREE), cells }
        }))
    }

    pub fn stream(&self) -> &Stream<'s, 'a> {
        self.cells.stream
    }

    pub fn save(mut self) -> Result<(), Reply> {
        self.tree.save(&mut self.cells)?;
        let TreeCells { stream, last_number, .. } = self.cells;
        let state = GroupState { last_number, ..self.state };
        if state != self.stored {
            stream.write(cells::group(self.name), Some(state.encode()))?;
        }
        stream.meter.running()
    }

    /// It takes little time however many entries are pending.
    pub fn destroy(self) -> Result<(), Reply> {
        let (stream, number) = (self.cells.stream, self.state.number);
        let directory = stream.directory()?;
        let others = cells::listed_in(&directory).filter(|it| it.0 != number);
        stream.write(cells::DIRECTORY.to_vec(), cells::directory_of(others))?;
        stream.write(cells::group_end(number, self.name), None)?;
        stream.write(cells::group(self.name), None)?;
        stream.abandon(cells::parts_of(number)..cells::parts_of(number.saturating_add(1)))?;
        stream.save_unseen()
    }

    fn ranks(&mut self, from: &Entry, until: &Entry) -> Result<Range<usize>, Reply> {
        Ok(self.tree.rank(from, &self.cells)?..self.tree.rank(until, &self.cells)?)
    }

    fn section(&mut self, section: u64) -> Result<Range<usize>, Reply> {
        self.ranks(&start_of(section), &start_of(section.saturating_add(1)))
    }

    fn places(&mut self, ranks: Range<usize>) -> Result<Vec<Entry>, Reply> {
        let mut found = Vec::new();
        self.tree.range(ranks, &self.cells, &mut found).map(|()| found)
    }

    pub fn consumer(&self, name: &[u8]) -> Result<Option<Consumer>, Reply> {
        if name.len() > limits::GROUP_NAME_BYTES {
            return Ok(None);
        }
        let cell = self.stream().read(&cells::consumer(self.state.number, self.name, name))?;
        Ok(cell.and_then(|cell| Consumer::decode(name, &cell)))
    }

    pub fn consumer_count(&mut self) -> Result<usize, Reply> {
        Ok(self.section(CONSUMERS)?.len())
    }

    /// In the order of their names.
    pub fn consumers(&mut self) -> Result<Vec<Consumer>, Reply> {
        let ranks = self.section(CONSUMERS)?;
        let places = self.places(ranks)?;
        places.iter().filter_map(|place| self.consumer(&place.member).transpose()).collect()
    }

    /// Notes that the consumer was seen just now, and creates it if it is new.
    pub fn see(&mut self, name: &[u8], seen_ms: u64) -> Result<Consumer, Reply> {
        let what = "the consumer name's size in bytes";
        self.cells.meter().check(what, name.len(), limits::GROUP_NAME_BYTES)?;
        let (found, name) = (self.consumer(name)?, Bytes::copy_from_slice(name));
        let number = match found {
            Some(found) => found.number,
            None => {
                self.tree
                    .insert(Entry { order: CONSUMERS, member: name.clone() }, &mut self.cells)?;
                self.cells.next_number()
            }
        };
        let mut cell = Vec::with_capacity(10);
        [seen_ms, number].into_iter().for_each(|number| cell.put_number(number));
        let field = cells::consumer(self.state.number, self.name, &name);
        self.cells.stream.write(field, Some(cell.into()))?;
        Ok(Consumer { name, seen_ms, number })
    }

    /// Its pending entries go with it. Gives their number.
    pub fn delete_consumer(&mut self, consumer: &Consumer) -> Result<usize, Reply> {
        let count = self.pending_count(Some(consumer))?;
        let what = "the number of pending entries of a consumer that is deleted";
        self.cells.meter().check(what, count, limits::ENTRIES_DELIVERED)?;
        for id in self.pending_ids(Some(consumer), Id::ZERO..=Id::MAX, count)? {
            self.forget(id, consumer.number)?;
        }
        self.tree
            .remove(&Entry { order: CONSUMERS, member: consumer.name.clone() }, &self.cells)?;
        let field = cells::consumer(self.state.number, self.name, &consumer.name);
        self.cells.stream.write(field, None).map(|()| count)
    }

    /// Those of one consumer, or of all.
    pub fn pending_count(&mut self, owner: Option<&Consumer>) -> Result<usize, Reply> {
        Ok(self.section(owner.map_or(ALL_PENDING, |it| it.number))?.len())
    }

    /// The first `most` among `ids` that are pending for one consumer, or for any.
    pub fn pending_ids(
        &mut self,
        owner: Option<&Consumer>,
        ids: RangeInclusive<Id>,
        most: usize,
    ) -> Result<Vec<Id>, Reply> {
        let section = owner.map_or(ALL_PENDING, |it| it.number);
        let after_all = || start_of(section.saturating_add(1));
        let until = ids.end().next().map_or_else(after_all, |id| place(section, id));
        let Range { start, end } = self.ranks(&place(section, *ids.start()), &until)?;
        Ok(self.places(start..end.min(start.saturating_add(most)))?.iter().map(id_at).collect())
    }

    /// The lowest and the highest id that is pending.
    pub fn pending_bounds(&mut self) -> Result<Option<[Id; 2]>, Reply> {
        let ranks = self.section(ALL_PENDING)?;
        let Some(last) = ranks.clone().last() else { return Ok(None) };
        let (first, last) =
            (self.places(ranks.start..ranks.start + 1)?, self.places(last..last + 1)?);
        Ok(first.first().zip(last.first()).map(|(first, last)| [first, last].map(id_at)))
    }

    /// The consumers that have pending entries, by name, each with their number. It passes over
    /// the others unread, since programs that make up consumers' names leave many behind.
    pub fn busy_consumers(&mut self) -> Result<Vec<(Bytes, usize)>, Reply> {
        let (mut rank, mut busy) = (self.section(ALL_PENDING)?.end, Vec::new());
        while let Some(first) = self.places(rank..rank + 1)?.pop() {
            let count = self.section(first.order)?.len();
            busy.push((self.pending(id_at(&first))?.unwrap_or_default().consumer, count));
            rank += count.max(1);
        }
        busy.sort_unstable();
        Ok(busy)
    }

    pub fn pending(&self, id: Id) -> Result<Option<Pending>, Reply> {
        let cell = self.stream().read(&cells::pending(self.state.number, self.name, id))?;
        Ok(cell.and_then(|cell| Pending::decode(&cell)))
    }

    /// Makes the entry pending for `owner`. `found` must be what [`Group::pending`] says of it.
    pub fn assign(
        &mut self,
        (id, found): (Id, Option<&Pending>),
        owner: &Consumer,
        delivered_ms: u64,
        deliveries: u64,
    ) -> Result<(), Reply> {
        self.cells.meter().charge(cost::MEMBER_CHANGED)?;
        if found.is_none_or(|found| found.consumer_number != owner.number) {
            match found {
                Some(found) => self.tree.remove(&place(found.consumer_number, id), &self.cells)?,
                None => self.tree.insert(place(ALL_PENDING, id), &mut self.cells)?,
            }
            self.tree.insert(place(owner.number, id), &mut self.cells)?;
        }
        let (consumer, consumer_number) = (owner.name.clone(), owner.number);
        let cell = Pending { consumer, delivered_ms, deliveries, consumer_number }.encode();
        self.cells.stream.write(cells::pending(self.state.number, self.name, id), Some(cell))
    }

    /// Says whether the entry was pending.
    pub fn acknowledge(&mut self, id: Id) -> Result<bool, Reply> {
        let Some(pending) = self.pending(id)? else { return Ok(false) };
        self.forget(id, pending.consumer_number).map(|()| true)
    }

    fn forget(&mut self, id: Id, consumer_number: u64) -> Result<(), Reply> {
        self.cells.meter().charge(cost::MEMBER_CHANGED)?;
        for section in [ALL_PENDING, consumer_number] {
            self.tree.remove(&place(section, id), &self.cells)?;
        }
        self.cells.stream.write(cells::pending(self.state.number, self.name, id), None)
    }

    pub(super) fn read_all(&mut self) -> Result<(), Reply> {
        for place in self.places(0..usize::MAX)? {
            match place.order {
                CONSUMERS => _ = self.consumer(&place.member)?,
                ALL_PENDING => _ = self.pending(id_at(&place))?,
                _ => {}
            }
        }
        Ok(())
    }
}
