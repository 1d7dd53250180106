//! Makes the cells of a new collection in order, each once, for a [job](crate::job).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;

use super::node::{Entry, Item, Node};
use super::tree::{ROOT, field_name};
use super::{BY_SCORE, BY_SERIAL, Kind, Record, Summary, member_field, order_of, serial_by_name};

/// Is given each field and its value.
pub type Write<'w> = &'w mut dyn FnMut(&[u8], Bytes);

/// Which serial numbers the members get, so that a scan which is under way misses none.
#[derive(Clone, Copy)]
pub enum Serials {
    /// The key held no collection.
    Counted,
    /// They replace another collection's members.
    ByName,
    /// They are what stays of a collection, which had given out numbers up to this one.
    Kept { last_number: u64 },
}

/// Takes all the members in the order of their names, and then makes the trees.
pub struct Builder {
    summary: Summary,
    serials: Serials,
    trees: Vec<GrowingTree>,
}

/// A tree that is filled from left to right.
struct GrowingTree {
    prefixes: [u8; 2],
    /// The entries that are not in it yet: each one's order, and its member's place by name.
    waiting: BinaryHeap<Reverse<(u64, usize)>>,
    /// The last node of each level, from the leaf up, with its separator.
    edge: Vec<(Entry, Node)>,
}

impl Builder {
    pub fn new(kind: Kind, members: usize, serials: Serials) -> Builder {
        let tree = |&prefixes| GrowingTree {
            prefixes,
            waiting: BinaryHeap::with_capacity(members),
            edge: Vec::new(),
        };
        let trees: &[_] = if kind == Kind::Sorted { &[BY_SERIAL, BY_SCORE] } else { &[BY_SERIAL] };
        let last_number = if let Serials::Kept { last_number } = serials { last_number } else { 0 };
        let summary = Summary { kind, members: 0, last_number };
        Builder { summary, serials, trees: trees.iter().map(tree).collect() }
    }

    /// Writes the next member's own cell.
    pub fn add(&mut self, member: &[u8], mut record: Record, write: Write) {
        match self.serials {
            Serials::Counted => record.serial = self.summary.next_number(),
            Serials::ByName => record.serial = serial_by_name(member),
            Serials::Kept { .. } => {}
        }
        for (tree, order) in self.trees.iter_mut().zip([record.serial, order_of(record.score)]) {
            tree.waiting.push(Reverse((order, self.summary.members)));
        }
        self.summary.members += 1;
        write(&member_field(member), record.encode(self.summary.kind));
    }

    /// Puts one entry in a tree. `member` gives the member that was added in that place. It gives
    /// the summary once every cell has been written.
    pub fn grow(&mut self, member: impl Fn(usize) -> Bytes, write: Write) -> Option<Summary> {
        let Some(tree) = self.trees.last_mut() else { return Some(self.summary) };
        if let Some(Reverse((order, place))) = tree.waiting.pop() {
            let item = Item { entry: Entry { order, member: member(place) }, child: 0, count: 1 };
            tree.push(0, item, &mut self.summary, write);
        } else {
            tree.finish(&mut self.summary, write);
            self.trees.pop();
        }
        None
    }
}

impl GrowingTree {
    fn push(&mut self, level: usize, item: Item, summary: &mut Summary, write: Write) {
        if level == self.edge.len() {
            self.edge.push((Entry::default(), Node { is_branch: level > 0, items: Vec::new() }));
        }
        let (_, node) = &mut self.edge[level];
        node.items.push(item);
        if node.is_overfull() {
            let next = node.split_off(node.items.len() - 1);
            self.close(level, next, summary, write);
        }
    }

    /// Makes the last node of a level a child, and puts `next` in its place.
    fn close(&mut self, level: usize, next: (Entry, Node), summary: &mut Summary, write: Write) {
        let (entry, node) = std::mem::replace(&mut self.edge[level], next);
        let child = summary.next_number();
        self.write_node(child, &node, write);
        self.push(level + 1, Item { entry, child, count: node.count() }, summary, write);
    }

    fn finish(&mut self, summary: &mut Summary, write: Write) {
        // Closing a node may add a level.
        let mut level = 0;
        while level + 1 < self.edge.len() {
            self.close(level, Default::default(), summary, write);
            level += 1;
        }
        self.edge.last().inspect(|(_, root)| self.write_node(ROOT, root, write));
    }

    fn write_node(&self, id: u64, node: &Node, write: Write) {
        let [items, counts] = self.prefixes;
        write(&field_name(items, id), node.encode());
        if node.is_branch {
            write(&field_name(counts, id), node.encode_counts());
        }
    }
}
