//! Finds a stream's entries by their ids, and counts them.
//!
//! Each entry has a *position*, which is one more than that of the entry added before it. The index
//! is a tree of a fixed shape over the positions, so every node's name can be worked out, and no
//! node ever splits. A leaf lists its entries. A branch lists those of its children that are
//! *closed*, which means that all their positions have been given out. So nearly every addition
//! writes only the last leaf.
//!
//! A trim only raises the [floor](super::Summary::floor). Items below that stay in the nodes which
//! reach above it, and mean nothing. Hence entries are always counted from the end.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;

use super::{Id, Stream, cells};
use crate::Reply;
use crate::meter::cost;
use crate::wire::{Put, Reader};

/// Each addition logs its leaf, at about three bytes an entry.
const LEAF_BITS: u8 = 5;
const BRANCH_BITS: u8 = 6;
const TOP_LEVEL: u8 = 9;
/// No stream gets so far, so a node of the top level is never closed.
pub(super) const POSITIONS: u64 = 1 << (LEAF_BITS + BRANCH_BITS * TOP_LEVEL - 1);

/// An entry in a leaf, or a child in a branch.
#[derive(Clone, Copy)]
pub struct Item {
    /// The first that it covers.
    pub position: u64,
    /// That of its last entry.
    pub id: Id,
    count: u64,
}

/// The node of a level that covers some position. Leaves have level 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    level: u8,
    first: u64,
}

impl Node {
    fn at(level: u8, position: u64) -> Node {
        Node { level, first: position - position % Node { level, first: 0 }.span() }
    }

    fn span(self) -> u64 {
        1 << (LEAF_BITS + BRANCH_BITS * self.level)
    }

    fn item_span(self) -> u64 {
        if self.level == 0 { 1 } else { self.span() >> BRANCH_BITS }
    }

    fn end(self) -> u64 {
        self.first + self.span()
    }

    fn parent(self) -> Node {
        Node::at(self.level + 1, self.first)
    }

    fn name(self) -> Vec<u8> {
        cells::node(self.end() - 1, self.level)
    }

    fn encode(self, items: &[Item]) -> Option<Bytes> {
        let (mut out, mut previous_ms) = (Vec::with_capacity(8 + 5 * items.len()), 0);
        for Item { position, id, count } in items {
            out.push(((position - self.first) / self.item_span()) as u8);
            out.put_number(id.ms.wrapping_sub(std::mem::replace(&mut previous_ms, id.ms)));
            out.put_number(id.seq);
            if self.level > 0 {
                out.put_number(*count);
            }
        }
        (!items.is_empty()).then(|| out.into())
    }

    fn decode(self, cell: &[u8]) -> Vec<Item> {
        let (mut reader, mut ms) = (Reader(cell), 0_u64);
        let mut items = Vec::with_capacity(1 << LEAF_BITS);
        items.extend(std::iter::from_fn(|| {
            let position = self.first + u64::from(reader.byte()?) * self.item_span();
            ms = ms.wrapping_add(reader.number()?);
            let id = Id { ms, seq: reader.number()? };
            let count = if self.level > 0 { reader.number()?.min(POSITIONS) } else { 1 };
            (position < self.end()).then_some(Item { position, id, count })
        }));
        items
    }

    /// What its parent holds of it. `None` if it is empty.
    fn summed_up(self, items: &[Item]) -> Option<Item> {
        let count = items.iter().fold(0_u64, |sum, item| sum.saturating_add(item.count));
        items.last().map(|last| Item { position: self.first, id: last.id, count })
    }
}

/// The nodes that one command has read. It may look for thousands of ids.
#[derive(Default)]
pub(super) struct KnownNodes(RefCell<BTreeMap<Node, Vec<Item>>>);

impl Stream<'_, '_> {
    /// Its items that reach the floor.
    fn items(&self, node: Node) -> Result<Vec<Item>, Reply> {
        let mut items = match self.nodes.0.borrow_mut().entry(node) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(unknown) => {
                let items = node.decode(&self.read(&node.name())?.unwrap_or_default());
                self.meter.charge(items.len() * cost::NODE_ITEM)?;
                unknown.insert(items).clone()
            }
        };
        self.meter.charge_ahead(cost::NODE_VISITED + items.len() / 4)?;
        items.retain(|item| item.position + node.item_span() > self.summary.floor);
        Ok(items)
    }

    fn write_node(&mut self, node: Node, items: &[Item]) -> Result<(), Reply> {
        self.nodes.0.get_mut().remove(&node);
        self.write(node.name(), node.encode(items))
    }

    fn is_closed(&self, node: Node) -> bool {
        node.end() <= self.summary.end
    }

    /// The nodes that are not closed, from the last leaf up to one that reaches the floor. Each
    /// has the entries just before those of the one below it.
    fn open_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        let floor = self.summary.floor;
        let next = move |node: &Node| (node.first > floor).then(|| node.parent());
        std::iter::successors(Some(Node::at(0, self.summary.end)), next)
    }

    /// Gives the next position to `id`.
    pub(super) fn index(&mut self, id: Id) -> Result<u64, Reply> {
        let position = self.summary.end;
        self.summary.end += 1;
        let (mut node, mut item) = (Node::at(0, position), Item { position, id, count: 1 });
        loop {
            let mut items = if item.position > node.first { self.items(node)? } else { Vec::new() };
            items.push(item);
            self.write_node(node, &items)?;
            match node.summed_up(&items).filter(|_| self.is_closed(node)) {
                Some(sum) => (node, item) = (node.parent(), sum),
                None => return Ok(position),
            }
        }
    }

    /// Takes out an entry that is not the first.
    pub(super) fn unindex(&mut self, position: u64) -> Result<(), Reply> {
        let (mut node, mut changed, mut new) = (Node::at(0, position), position, None);
        loop {
            let items = self.items(node)?.into_iter();
            let replaced = |item: Item| if item.position == changed { new } else { Some(item) };
            let items = Vec::from_iter(items.filter_map(replaced));
            self.write_node(node, &items)?;
            if !self.is_closed(node) {
                return Ok(());
            }
            (changed, new, node) = (node.first, node.summed_up(&items), node.parent());
        }
    }

    /// The names of the nodes above these entries that lie wholly below the floor.
    pub(super) fn nodes_below_floor(&self, entries: &[Item]) -> Vec<Vec<u8>> {
        let mut nodes = Vec::new();
        for level in 0..TOP_LEVEL {
            let above = entries.iter().map(|entry| Node::at(level, entry.position));
            nodes.extend(above.filter(|node| node.end() <= self.summary.floor));
        }
        nodes.dedup();
        nodes.into_iter().map(Node::name).collect()
    }

    /// A position before which all entries have lower ids than `id`, and from which none has.
    pub fn seek(&self, id: Id) -> Result<u64, Reply> {
        if self.summary.length == 0 || id <= self.summary.first_id {
            return Ok(self.summary.floor);
        } else if id > self.summary.last_id {
            return Ok(self.summary.end);
        }
        let mut found = None;
        for node in self.open_nodes() {
            let items = self.items(node)?;
            let lower = items.partition_point(|item| item.id < id);
            found = items.get(lower).map(|item| (node.level, item.position)).or(found);
            if lower > 0 {
                break;
            }
        }
        let Some((top, mut position)) = found else { return Ok(self.summary.end) };
        for level in (0..top).rev() {
            let items = self.items(Node::at(level, position))?;
            position = items.iter().find(|item| item.id >= id).map_or(position, |it| it.position);
        }
        Ok(position)
    }

    /// Goes back over at most `most` entries from the end, but not beyond the position `least`.
    /// Gives the position that it has reached, and the number of entries from there on.
    pub(super) fn count_back(&self, most: u64, least: u64) -> Result<(u64, u64), Reply> {
        let (least, mut reached, mut count) = (least.max(self.summary.floor), self.summary.end, 0);
        for mut node in self.open_nodes() {
            let mut is_last = false;
            loop {
                let mut items = self.items(node)?;
                while let Some(item) =
                    items.pop_if(|item| item.position >= least && item.count <= most - count)
                {
                    (reached, count) = (item.position, count + item.count);
                }
                match items.last() {
                    Some(item) if node.level > 0 => {
                        (node, is_last) = (Node::at(node.level - 1, item.position), true);
                    }
                    None if !is_last => break,
                    _ => return Ok((reached, count)),
                }
            }
        }
        Ok((reached, count))
    }

    /// The entries of one leaf that are nearest to `from`, going on or back from it. The entry at
    /// `from` is among them. It is empty only if there are no more.
    pub(super) fn nearest(&self, mut from: u64, goes_back: bool) -> Result<Vec<Item>, Reply> {
        let mut level = 0;
        while (self.summary.floor..self.summary.end).contains(&from) && level <= TOP_LEVEL {
            let node = Node::at(level, from);
            let mut items = self.items(node)?;
            if goes_back {
                items.retain(|item| item.position <= from);
                items.reverse();
            } else {
                items.retain(|item| item.position + node.item_span() > from);
            }
            (from, level) = match items.first() {
                Some(_) if level == 0 => return Ok(items),
                Some(item) => {
                    let last = item.position + node.item_span() - 1;
                    (from.clamp(item.position, last), level - 1)
                }
                None if goes_back => (node.first.wrapping_sub(1), level + 1),
                None if level > 0 && !self.is_closed(node) => {
                    (from.max(Node::at(level - 1, self.summary.end).first), level - 1)
                }
                None => (node.end(), level + 1),
            };
        }
        Ok(Vec::new())
    }

    /// Reads the branches that are above `position`, but not above `earlier`.
    pub(super) fn read_branches(&self, position: u64, earlier: Option<u64>) -> Result<(), Reply> {
        let top = self.open_nodes().last().map_or(0, |node| node.level);
        let above = (1..=top).map(|level| Node::at(level, position));
        above
            .take_while(|node| earlier.is_none_or(|earlier| earlier < node.first))
            .try_for_each(|node| self.items(node).map(drop))
    }
}
