//! Finds the cells that the leader has logged and that the store may lack.
//!
//! The entries hold their names and values already, so this index only points into them, and a
//! write costs it no allocation. Nearly all reads name one cell, which a hash table answers. A scan
//! needs the names in order, so the cells of users' keys are sorted only when a scan asks for their
//! tag.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::Bound;

use bytes::Bytes;
use foldhash::fast::RandomState;
use onetrip_commands::{Cell, TagsInRange, tag_of_cell, tags_in_range};

use crate::entry;
use crate::ids::Index;
use crate::replica::slots::{Position, Slots};

/// A scan of one tag sorts one in this many of the cells that wait.
const TAG_GROUPS: usize = 64;
/// A few milliseconds of sorting. No more than this wait in one group, so that no scan of a tag
/// takes longer.
const MAX_WAITING: usize = 8192;

/// A cell's name, and its value unless it was deleted.
type Effect<'a> = (&'a [u8], Option<&'a [u8]>);

/// An index of the effects in the log's tail. Wherever a method takes `open`, that is the open
/// entry's list of effects so far.
pub struct Unstored {
    effects: EffectLists,
    /// Each cell's newest effect, by the hash of its name.
    newest: Slots<Location>,
    hasher: RandomState,
    /// Scans bring it up to date, and they only read.
    order: RefCell<Order>,
}

/// Where an effect is.
#[derive(Clone, Copy, Default)]
struct Location {
    /// The number of its list. Numbers wrap round.
    list: u32,
    offset: u32,
}

/// The encoded effects of each closed entry, oldest first. The open entry's list has the next
/// number.
#[derive(Default)]
struct EffectLists {
    closed: VecDeque<(Index, Bytes)>,
    first: u32,
}

/// Invariant: a cell's newest effect is the last for it in `waiting`, or else the one in `sorted`.
struct Order {
    sorted: BTreeMap<Cell, Location>,
    /// By group of tags, oldest first.
    waiting: Vec<VecDeque<Location>>,
}

impl EffectLists {
    fn open_number(&self) -> u32 {
        self.first.wrapping_add(self.closed.len() as u32)
    }

    fn holds(&self, at: Location) -> bool {
        at.list.wrapping_sub(self.first) as usize <= self.closed.len()
    }

    /// `None` for the open list.
    fn closed_list(&self, at: Location) -> Option<&Bytes> {
        self.closed.get(at.list.wrapping_sub(self.first) as usize).map(|(_, list)| list)
    }

    fn read<'a>(&'a self, open: &'a [u8], at: Location) -> Effect<'a> {
        let list = self.closed_list(at).map_or(open, |list| list);
        entry::take_effect(&mut &list[at.offset as usize..])
    }
}

impl Unstored {
    /// An index of nothing.
    pub fn new() -> Unstored {
        let order = Order { sorted: BTreeMap::new(), waiting: vec![VecDeque::new(); TAG_GROUPS] };
        Unstored {
            effects: EffectLists::default(),
            newest: Slots::default(),
            hasher: RandomState::default(),
            order: RefCell::new(order),
        }
    }

    /// Indexes the effects that `open` has gained from `offset` on.
    pub fn add(&mut self, open: &[u8], offset: usize) {
        let mut rest = &open[offset..];
        while !rest.is_empty() {
            let at = Location {
                list: self.effects.open_number(),
                offset: (open.len() - rest.len()) as u32,
            };
            let (cell, _) = entry::take_effect(&mut rest);
            let hash = self.hasher.hash_one(cell) as u32;
            match self.find(open, hash, cell) {
                Some((position, _)) => self.newest.replace(position, at),
                None => self.newest.insert(hash, at),
            }
            match tag_of_cell(cell).map(|tag| self.group(tag)) {
                Some(group) => {
                    let Order { sorted, waiting } = self.order.get_mut();
                    if waiting[group].len() == MAX_WAITING {
                        let oldest = waiting[group].pop_front().expect("it is full");
                        sorted.insert(self.effects.read(open, oldest).0.to_vec(), oldest);
                    }
                    waiting[group].push_back(at);
                }
                None => _ = self.order.get_mut().sorted.insert(cell.to_vec(), at),
            }
        }
    }

    /// The open list, which `effects` equals, has become part of entry `index`.
    pub fn close(&mut self, index: Index, effects: Bytes) {
        if !effects.is_empty() {
            self.effects.closed.push_back((index, effects));
        }
    }

    /// Forgets the entries through `stored`.
    pub fn handle_stored(&mut self, stored: Index) {
        let (effects, order) = (&mut self.effects, self.order.get_mut());
        while effects.closed.pop_front_if(|(index, _)| *index <= stored).is_some() {
            effects.first = effects.first.wrapping_add(1);
        }
        // Room is kept for as many cells as there were just now, since as many will probably
        // follow.
        self.newest.rebuild(self.newest.len() * 5 / 4, |at| effects.holds(at));
        order.sorted.retain(|_, &mut at| effects.holds(at));
        for waiting in &mut order.waiting {
            waiting.shrink_to(2 * waiting.len());
            waiting.drain(..waiting.partition_point(|&at| !effects.holds(at)));
        }
    }

    /// `None` if the store has the cell's newest value, and `Some(None)` if the cell was deleted.
    pub fn get(&self, open: &[u8], cell: &[u8]) -> Option<Option<Bytes>> {
        let (_, at) = self.find(open, self.hasher.hash_one(cell) as u32, cell)?;
        Some(self.effects.read(open, at).1.map(|value| match self.effects.closed_list(at) {
            Some(list) => list.slice_ref(value),
            None => Bytes::copy_from_slice(value),
        }))
    }

    /// The cells that the entries after `index` write, the open one included.
    pub fn written_after<'a>(
        &'a self,
        open: &'a [u8],
        index: Index,
    ) -> impl Iterator<Item = &'a [u8]> {
        let closed = self.effects.closed.iter().filter(move |(entry, _)| *entry > index);
        closed.map(|(_, list)| &list[..]).chain([open]).flat_map(|mut rest| {
            std::iter::from_fn(move || (!rest.is_empty()).then(|| entry::take_effect(&mut rest).0))
        })
    }

    /// Starts to fetch the slot that an effect on `cell` will take.
    pub fn prefetch(&self, cell: &[u8]) {
        self.newest.prefetch(self.hasher.hash_one(cell) as u32);
    }

    fn find(&self, open: &[u8], hash: u32, cell: &[u8]) -> Option<(Position, Location)> {
        self.newest.find(hash, |at| self.effects.read(open, at).0 == cell)
    }

    /// Does a slice of the sorting that a scan of all tags would do. False if there was none left.
    pub fn sort_some(&self, open: &[u8]) -> bool {
        let Order { sorted, waiting } = &mut *self.order.borrow_mut();
        let oldest =
            waiting.iter_mut().flat_map(|waiting| std::iter::from_fn(|| waiting.pop_front()));
        let sort = |at| sorted.insert(self.effects.read(open, at).0.to_vec(), at);
        oldest.take(MAX_WAITING / 8).map(sort).count() > 0
    }

    /// The newest effect on each cell in `from..until`, in order. `from` must be below `until`.
    pub fn range<'a>(
        &'a self,
        open: &'a [u8],
        from: &'a [u8],
        until: &'a [u8],
    ) -> impl Iterator<Item = Effect<'a>> {
        let groups = match tags_in_range(from, until) {
            TagsInRange::None => 0..0,
            TagsInRange::One(tag) => self.group(tag)..self.group(tag) + 1,
            TagsInRange::Many => 0..TAG_GROUPS,
        };
        let Order { sorted, waiting } = &mut *self.order.borrow_mut();
        for at in waiting[groups].iter_mut().flat_map(|waiting| waiting.drain(..)) {
            sorted.insert(self.effects.read(open, at).0.to_vec(), at);
        }
        // Nothing stays borrowed between two steps, so the caller may begin another scan meanwhile.
        let mut start = Bound::Included(from);
        std::iter::from_fn(move || {
            let order = self.order.borrow();
            let (_, &at) = order.sorted.range::<[u8], _>((start, Bound::Excluded(until))).next()?;
            let effect = self.effects.read(open, at);
            start = Bound::Excluded(effect.0);
            Some(effect)
        })
    }

    fn group(&self, tag: &[u8]) -> usize {
        self.hasher.hash_one(tag) as usize % TAG_GROUPS
    }
}

#[cfg(test)]
mod tests {
    use foldhash::quality::FixedState;
    use onetrip_commands::tag_cell;

    use super::*;
    use crate::entry::Builder;

    /// Cells of a few tags, and some that sort before and after all tags.
    fn cell(draw: u64) -> Cell {
        let (group, last) = ((draw % 200) as u8, (draw / 200 % 4) as u8);
        match group {
            0 => vec![0, last],
            1 => vec![0xf0, last],
            _ => [tag_cell(&[group]), vec![last]].concat(),
        }
    }

    #[test]
    fn it_answers_as_a_tree_of_copies_would() {
        let (mut unstored, mut open, mut index) = (Unstored::new(), Builder::default(), 1);
        unstored.effects.first = u32::MAX - 100;
        let mut tree: BTreeMap<Cell, (Index, Option<Bytes>)> = BTreeMap::new();
        for turn in 0..30_000u64 {
            let draw = |salt: u8| FixedState::default().hash_one((turn, salt));
            let one = cell(draw(0));
            match draw(1) % 100 {
                0 => {
                    let stored = index - 1 - draw(2) % index.min(30);
                    unstored.handle_stored(stored);
                    tree.retain(|_, (index, _)| *index > stored);
                }
                1 if draw(2) % 8 == 0 => _ = unstored.sort_some(open.effects()),
                1..12 => {
                    unstored.close(index, entry::effect_list(&open.finish().into()));
                    index += 1;
                }
                kind @ 12..25 => {
                    let other = if kind == 12 {
                        cell(draw(2))
                    } else {
                        [&one[..one.len() - 1], &[9]].concat()
                    };
                    let (from, until) =
                        ((&one).min(&other), [(&one).max(&other), &[0][..]].concat());
                    let expected = tree.range(from.clone()..until.clone());
                    let expected = expected.map(|(cell, (_, value))| (&cell[..], value.as_deref()));
                    assert!(
                        unstored.range(open.effects(), from, &until).eq(expected),
                        "turn {turn}"
                    );
                }
                kind => {
                    let (value, offset) =
                        ((kind > 35).then(|| turn.to_string().into()), open.effects().len());
                    open.push_effects(&vec![(one.clone(), value.clone())]);
                    unstored.add(open.effects(), offset);
                    tree.insert(one, (index, value));
                }
            }
            let asked = cell(draw(3));
            assert_eq!(
                unstored.get(open.effects(), &asked),
                tree.get(&asked).map(|(_, value)| value.clone())
            );
        }
    }
}
