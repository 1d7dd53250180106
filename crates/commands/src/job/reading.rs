//! Reads what a job's result is made of into memory, a little at a time.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;

use super::Budget;
use super::merging::{Merge, Walk};
use crate::changes::Kind;
use crate::keyspace::collection::{self, Collection, Entry, Order, Record, order_of};
use crate::keyspace::list::List;
use crate::keyspace::stream::Summary;
use crate::keyspace::stream::cells::{DIRECTORY, Garbage};
use crate::keyspace::{Slot, Value, wrong_type};
use crate::meter::Meter;
use crate::ops::large::{Aggregate, Operation, Recipe};
use crate::{Cells, Key, Reply, limits};

/// A hash's fields, a list's elements, or a collection's members, in the order of their cells.
///
/// Room for all is reserved at the start, since moving them later would hold up the thread.
pub struct Items {
    /// Each item's name and then its value, until [`Items::freeze`] moves them to `frozen`.
    bytes: Vec<u8>,
    frozen: Bytes,
    /// Where each of those begins, and where the last ends.
    offsets: Vec<u32>,
    /// Only members have these.
    pub records: Vec<Record>,
    pub name_bytes: usize,
}

fn check_members(members: usize) -> Result<(), Reply> {
    limits::check("the number of members that this command leaves", members, limits::JOB_MEMBERS)
}

impl Items {
    fn with_capacity(items: usize) -> Items {
        let items = items.min(limits::JOB_MEMBERS);
        let mut offsets = Vec::with_capacity(2 * items + 1);
        offsets.push(0);
        Items {
            bytes: Vec::with_capacity(limits::JOB_BYTES.min(items * limits::MEMBER_BYTES)),
            frozen: Bytes::new(),
            offsets,
            records: Vec::with_capacity(items),
            name_bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.offsets.len() / 2
    }

    /// What they take, with their places in the trees that a collection is then built from.
    pub fn memory_bytes(&self) -> usize {
        const IN_TREES_BYTES: usize = 2 * size_of::<(u64, usize)>();
        self.bytes.len()
            + size_of_val(&self.offsets[..])
            + self.records.len() * (size_of::<Record>() + IN_TREES_BYTES)
    }

    fn push(&mut self, name: &[u8], value: &[u8]) -> Result<(), Reply> {
        check_members(self.len() + 1)?;
        if self.bytes.len() + name.len() + value.len() > limits::JOB_BYTES {
            let what = "the number of members of this size that this command leaves";
            return Err(limits::exceeded(what, self.len()));
        }
        self.name_bytes += name.len();
        for part in [name, value] {
            self.bytes.extend_from_slice(part);
            self.offsets.push(self.bytes.len() as u32);
        }
        Ok(())
    }

    /// Comes after the last item is added, and before any is read.
    pub fn freeze(&mut self) {
        self.frozen = std::mem::take(&mut self.bytes).into();
    }

    fn part(&self, at: usize) -> Bytes {
        self.frozen.slice(self.offsets[at] as usize..self.offsets[at + 1] as usize)
    }

    pub fn name(&self, at: usize) -> Bytes {
        self.part(2 * at)
    }

    pub fn value(&self, at: usize) -> Bytes {
        self.part(2 * at + 1)
    }
}

/// What is left to read.
pub enum Source {
    Hash(Walk),
    List(Key),
    Stream(Walk, Summary, Garbage),
    Members(Merge, Filter),
}

/// Which members of a sorted set are wanted. The default wants all.
#[derive(Default)]
pub struct Filter {
    /// `None` is an empty range.
    range: Option<RangeInclusive<Entry>>,
    wants_inside: bool,
}

impl Filter {
    fn of(slot: &Slot, ranks: Range<usize>, inside: bool, meter: &Meter) -> Result<Filter, Reply> {
        let mut set = Collection::open(slot, collection::Kind::Sorted, meter)?;
        let mut at = |rank: Option<usize>| match rank {
            Some(rank) => set.range(Order::ByScore, rank..rank + 1).map(|mut found| found.pop()),
            None => Ok(None),
        };
        let ends = at(ranks.clone().min())?.zip(at(ranks.max())?);
        Ok(Filter { range: ends.map(|(first, last)| first..=last), wants_inside: inside })
    }

    fn wants(&self, entry: &Entry) -> bool {
        self.range.as_ref().is_some_and(|range| range.contains(entry)) == self.wants_inside
    }
}

impl Source {
    /// Also gives the result's type, and room for it. It fails if the headers show that the result
    /// is too large.
    pub fn open(
        recipe: Recipe,
        slots: &[Slot],
        meter: &Meter,
    ) -> Result<(Source, Kind, Items), Reply> {
        let size = |index: usize| slots[index].header.value.members();
        let members = |kind, operation, aggregate, inputs: &[(usize, f64)], filter| {
            let read = inputs.iter().map(|&(index, _)| size(index)).sum();
            let what = "the number of members in this command's inputs";
            limits::check(what, read, limits::JOB_INPUT_MEMBERS)?;
            let inputs = inputs.iter().map(|&(index, weight)| (&slots[index], weight));
            let source = Source::Members(Merge::new(operation, aggregate, inputs), filter);
            Ok((source, Kind::from(kind), Items::with_capacity(read)))
        };
        let part = |kind, index, leaves, filter| {
            check_members(leaves)?;
            members(kind, Operation::Union, Aggregate::Sum, &[(index, 1.0)], filter)
        };
        let sorted = collection::Kind::Sorted;
        match recipe {
            Recipe::Copy(index) => match &slots[index].header.value {
                Value::Collection(it) => part(it.kind, index, it.members, Filter::default()),
                Value::List(ids) => {
                    check_members(ids.len())?;
                    let items = Items::with_capacity(ids.len().max(limits::HASH_FIELDS));
                    Ok((Source::List(slots[index].key.clone()), Kind::List, items))
                }
                Value::Stream(summary) => {
                    check_members(summary.length as usize)?;
                    let source = Source::Stream(
                        Walk::of_fields(&slots[index]),
                        **summary,
                        Garbage::of(summary, b""),
                    );
                    // Its index and its groups have cells too.
                    Ok((
                        source,
                        Kind::Stream,
                        Items::with_capacity(2 * summary.length as usize + limits::HASH_FIELDS),
                    ))
                }
                Value::Hash(_) => {
                    let items = Items::with_capacity(limits::HASH_FIELDS);
                    Ok((Source::Hash(Walk::of_fields(&slots[index])), Kind::Hash, items))
                }
                _ => Err(wrong_type()),
            },
            Recipe::Within(index, ranks) => {
                part(sorted, index, ranks.len(), Filter::of(&slots[index], ranks, true, meter)?)
            }
            Recipe::Without(index, ranks) => {
                let leaves = size(index) - ranks.len();
                if leaves > limits::JOB_MEMBERS {
                    return Err(Reply::error(format!(
                        "ERR one command can remove only about 1600 short members, unless it \
                         leaves no more than {}; nothing was changed",
                        limits::JOB_MEMBERS
                    )));
                }
                part(sorted, index, leaves, Filter::of(&slots[index], ranks, false, meter)?)
            }
            Recipe::Combine(kind, operation, aggregate, inputs) => {
                if operation == Operation::Union {
                    inputs.iter().try_for_each(|&(index, _)| check_members(size(index)))?;
                }
                members(kind, operation, aggregate, &inputs, Filter::default())
            }
        }
    }

    /// Adds some more to `items`, and says whether those were the last.
    pub(super) fn read(
        &mut self,
        items: &mut Items,
        budget: &mut Budget,
        cells: &dyn Cells,
    ) -> Result<bool, Reply> {
        let mut pushed = Ok(());
        let is_over = match self {
            Source::Hash(walk) => {
                walk.go_on(budget, cells, &mut |field, value| {
                    pushed = items.push(field, value);
                    pushed.is_ok()
                });
                walk.is_over()
            }
            Source::Stream(walk, summary, garbage) => {
                walk.go_on(budget, cells, &mut |field, value| {
                    if field == DIRECTORY {
                        *garbage = Garbage::of(summary, value);
                    }
                    if !garbage.contains(field) {
                        pushed = items.push(field, value);
                    }
                    pushed.is_ok()
                });
                walk.is_over()
            }
            Source::List(key) => {
                let (mut slot, meter) = (Slot::load(key, cells), Meter::default());
                let list = List::open(&mut slot, &meter)?;
                list.visit(items.len()..list.len(), &mut |element| {
                    pushed = items.push(b"", element);
                    pushed.is_ok() && budget.spend(element.len())
                })?;
                items.len() == list.len()
            }
            Source::Members(merge, filter) => {
                while let Some((member, record)) = merge.next(budget, cells) {
                    let entry = Entry { order: order_of(record.score), member };
                    if filter.wants(&entry) {
                        items.push(&entry.member, b"")?;
                        items.records.push(record);
                    }
                }
                merge.is_over()
            }
        };
        pushed.map(|()| is_over)
    }
}
