//! A counted B+ tree in a key's fields. Finding an entry, a rank, or the entry at a rank reads one
//! path.
//!
//! Nodes are read by name and never by walking the store. A walk would pass over the tombstones of
//! every score that was ever replaced, which takes time that no meter can count, and the leader
//! caches only named reads.
//!
//! A node that is missing reads as an empty leaf, and nothing here relies on nodes agreeing with
//! each other. That happens only when the outcome is going to be thrown away (see
//! [`crate::Cells`]).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry as Cached;
use std::ops::Range;

use bytes::Bytes;

use super::node::{Entry, Item, Node};
use crate::Reply;
use crate::meter::{Meter, cost};
use crate::wire::Put;

/// The root never moves: when it splits, its items go to two new nodes.
pub const ROOT: u64 = 0;
/// Far deeper than a real tree gets. It stops a damaged one, with a cycle, from overflowing the
/// stack.
const MAX_DEPTH: usize = 32;

/// Where a tree's cells are.
pub trait Nodes {
    fn meter(&self) -> &Meter;
    fn read(&self, field: &[u8]) -> Result<Option<Bytes>, Reply>;
    fn write(&mut self, field: Vec<u8>, value: Option<Bytes>);
    /// An id for a new node.
    fn next_number(&mut self) -> u64;
}

/// The nodes of one tree that a command has read, with its changes to them.
pub struct Tree {
    /// The first bytes of the names of the fields that hold nodes, and of those that hold counts.
    prefixes: [u8; 2],
    open: BTreeMap<u64, Open>,
}

#[derive(Default)]
struct Open {
    node: Node,
    /// Its two cells as they were read.
    stored: [Option<Bytes>; 2],
    has_new_items: bool,
    has_new_counts: bool,
}

/// The branches from the root down to a node, each with the position of the child that was taken.
type Path = smallvec::SmallVec<[(u64, usize); 6]>;

pub fn field_name(prefix: u8, id: u64) -> Vec<u8> {
    let mut name = vec![prefix];
    name.put_number(id);
    name
}

fn check_depth(depth: usize, storage: &impl Nodes) -> Result<(), Reply> {
    storage.meter().check("the depth of the collection's index", depth, MAX_DEPTH)
}

impl Tree {
    pub fn new(prefixes: [u8; 2]) -> Tree {
        Tree { prefixes, open: BTreeMap::new() }
    }

    fn open(&mut self, id: u64, storage: &impl Nodes) -> Result<&mut Open, Reply> {
        storage.meter().charge_ahead(cost::NODE_VISITED)?;
        let vacant = match self.open.entry(id) {
            Cached::Occupied(open) => return Ok(open.into_mut()),
            Cached::Vacant(vacant) => vacant,
        };
        let [items, counts] = self.prefixes;
        let cell = storage.read(&field_name(items, id))?;
        let has_counts = cell.as_deref().is_some_and(Node::has_counts);
        let counts = if has_counts { storage.read(&field_name(counts, id))? } else { None };
        let node = cell
            .as_ref()
            .and_then(|cell| Node::decode(cell, counts.as_deref().unwrap_or_default()));
        let node = node.unwrap_or_default();
        storage.meter().charge(node.items.len() * cost::NODE_ITEM)?;
        storage
            .meter()
            .charge_store(cell.as_ref().map_or(0, |cell| cost::holding_node(cell.len())))?;
        Ok(vacant.insert(Open { node, stored: [cell, counts], ..Open::default() }))
    }

    /// A node that is about to gain or lose items.
    fn reshape(&mut self, id: u64, storage: &impl Nodes) -> Result<&mut Node, Reply> {
        let open = self.open(id, storage)?;
        (open.has_new_items, open.has_new_counts) = (true, true);
        Ok(&mut open.node)
    }

    /// Makes a child of `node`.
    fn create(&mut self, separator: Entry, node: Node, storage: &mut impl Nodes) -> Item {
        let item = Item { entry: separator, child: storage.next_number(), count: node.count() };
        self.open.insert(
            item.child,
            Open { node, has_new_items: true, has_new_counts: true, ..Open::default() },
        );
        item
    }

    /// Goes down to the leaf where `entry` belongs. `visit` is given each node and the position in
    /// it.
    fn descend(
        &mut self,
        entry: &Entry,
        storage: &impl Nodes,
        mut visit: impl FnMut(&mut Open, usize),
    ) -> Result<(Path, u64, usize), Reply> {
        let (mut path, mut id) = (Path::new(), ROOT);
        loop {
            check_depth(path.len(), storage)?;
            storage.meter().charge(cost::copying(entry.member.len()))?;
            let open = self.open(id, storage)?;
            let position = open.node.position(entry);
            visit(open, position);
            if !open.node.is_branch {
                return Ok((path, id, position));
            }
            path.push((id, position));
            id = open.node.items[position].child;
        }
    }

    /// The number of entries before `entry`, which need not be there.
    pub fn rank(&mut self, entry: &Entry, storage: &impl Nodes) -> Result<usize, Reply> {
        let mut rank = 0;
        self.descend(entry, storage, |open, position| {
            rank += open.node.items[..position].iter().map(|item| item.count).sum::<usize>();
        })?;
        Ok(rank)
    }

    /// Adds the entries with these ranks to `found`, in order.
    pub fn range(
        &mut self,
        ranks: Range<usize>,
        storage: &impl Nodes,
        found: &mut Vec<Entry>,
    ) -> Result<(), Reply> {
        if ranks.is_empty() { Ok(()) } else { self.range_below(ROOT, 0, ranks, storage, found) }
    }

    fn range_below(
        &mut self,
        id: u64,
        depth: usize,
        ranks: Range<usize>,
        storage: &impl Nodes,
        found: &mut Vec<Entry>,
    ) -> Result<(), Reply> {
        check_depth(depth, storage)?;
        let node = &self.open(id, storage)?.node;
        if !node.is_branch {
            return node.items.iter().take(ranks.end).skip(ranks.start).try_for_each(|item| {
                found.push(item.entry.clone());
                storage.meter().charge(cost::CELL_VISITED + cost::copying(item.entry.member.len()))
            });
        }
        let (mut children, mut start) = (Vec::new(), 0);
        for item in &node.items {
            if start < ranks.end && ranks.start < start + item.count {
                children.push((item.child, ranks.start.saturating_sub(start)..ranks.end - start));
            }
            start += item.count;
        }
        children.into_iter().try_for_each(|(child, ranks)| {
            self.range_below(child, depth + 1, ranks, storage, found)
        })
    }

    /// The entry must not be there yet.
    pub fn insert(&mut self, entry: Entry, storage: &mut impl Nodes) -> Result<(), Reply> {
        let mut is_last = true;
        let (mut path, mut id, position) = self.descend(&entry, storage, |open, position| {
            is_last &= position + usize::from(open.node.is_branch) == open.node.items.len();
            if open.node.is_branch {
                open.node.items[position].count += 1;
                open.has_new_counts = true;
            }
        })?;
        self.reshape(id, storage)?.items.insert(position, Item { entry, child: 0, count: 1 });
        loop {
            let node = self.reshape(id, storage)?;
            if !node.is_overfull() {
                return Ok(());
            }
            // Serial numbers and timestamps only rise, and halving would leave all their nodes half
            // empty.
            let (separator, right) =
                node.split_off(if is_last { node.items.len() - 1 } else { node.items.len() / 2 });
            let right = self.create(separator, right, storage);
            let Some((parent, position)) = path.pop() else {
                let left = std::mem::take(self.reshape(ROOT, storage)?);
                let left = self.create(Entry::default(), left, storage);
                *self.reshape(ROOT, storage)? = Node { is_branch: true, items: vec![left, right] };
                return Ok(());
            };
            let siblings = &mut self.reshape(parent, storage)?.items;
            siblings[position].count = siblings[position].count.saturating_sub(right.count);
            siblings.insert(position + 1, right);
            id = parent;
        }
    }

    /// The entry must be there.
    pub fn remove(&mut self, entry: &Entry, storage: &impl Nodes) -> Result<(), Reply> {
        let (mut path, mut id, position) = self.descend(entry, storage, |open, position| {
            if open.node.is_branch {
                open.node.items[position].count = open.node.items[position].count.saturating_sub(1);
                open.has_new_counts = true;
            }
        })?;
        let leaf = self.reshape(id, storage)?;
        if leaf.items.get(position).is_none_or(|item| item.entry != *entry) {
            return Ok(());
        }
        leaf.items.remove(position);
        while let Some((parent, position)) = path.pop() {
            if !self.absorb(id, parent, position, storage)? {
                return Ok(());
            }
            id = parent;
        }
        // The root has lost a child. With one left, that child takes its place.
        while let Node { is_branch: true, items } = &self.open(ROOT, storage)?.node
            && let [Item { child, .. }] = items[..]
        {
            let only = std::mem::take(self.reshape(child, storage)?);
            *self.reshape(ROOT, storage)? = only;
        }
        Ok(())
    }

    /// Drops the node `id` if it is empty, or merges it with a neighbour if it is sparse and they
    /// fit in one. Says whether `parent`, in which it is at `position`, has lost a child.
    fn absorb(
        &mut self,
        id: u64,
        parent: u64,
        position: usize,
        storage: &impl Nodes,
    ) -> Result<bool, Reply> {
        let node = &self.open(id, storage)?.node;
        if node.items.is_empty() {
            let parent = self.reshape(parent, storage)?;
            parent.items.remove(position);
            parent.is_branch = !parent.items.is_empty();
            return Ok(true);
        }
        if !node.is_sparse() {
            return Ok(false);
        }
        let at = position.saturating_sub(1);
        let Some([left, right]) = self.open(parent, storage)?.node.items.get(at..at + 2) else {
            return Ok(false);
        };
        let (left, right) = (left.child, right.child);
        self.open(left, storage)?;
        self.open(right, storage)?;
        let [first, second] = [left, right].map(|id| &self.open[&id].node);
        if first.is_branch != second.is_branch || !first.has_room_for(second) {
            return Ok(false);
        }
        let siblings = &mut self.reshape(parent, storage)?.items;
        let gone = siblings.remove(at + 1);
        siblings[at].count += gone.count;
        let next = std::mem::take(self.reshape(right, storage)?);
        self.reshape(left, storage)?.append(gone.entry, next);
        Ok(true)
    }

    /// Empties every node that has been read, which is all of them once the whole tree has been
    /// listed.
    pub fn delete_open_nodes(&mut self) {
        for open in self.open.values_mut() {
            (open.node, open.has_new_items, open.has_new_counts) = (Node::default(), true, true);
        }
    }

    /// Writes the cells that differ from what was read. Moving a member leaves the counts above
    /// both its places as they were.
    pub fn save(self, storage: &mut impl Nodes) -> Result<(), Reply> {
        for (id, Open { node, stored, has_new_items, has_new_counts }) in self.open {
            let items = has_new_items.then(|| (!node.items.is_empty()).then(|| node.encode()));
            let counts = has_new_counts.then(|| node.is_branch.then(|| node.encode_counts()));
            if has_new_counts {
                storage
                    .meter()
                    .charge(node.items.len() * if has_new_items { cost::NODE_ITEM } else { 1 })?;
            }
            for ((prefix, stored), cell) in
                self.prefixes.into_iter().zip(stored).zip([items, counts])
            {
                if let Some(cell) = cell.filter(|cell| *cell != stored) {
                    storage.meter().charge_store(
                        cell.as_ref().map_or(0, |cell| cost::holding_node(cell.len())),
                    )?;
                    storage.write(field_name(prefix, id), cell);
                }
            }
        }
        Ok(())
    }
}
