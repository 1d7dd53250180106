//! One node of a counted B+ tree, and the cells that hold it.
//!
//! A leaf is one cell. A branch is two: its separators and children, which change only when a child
//! splits or merges, and its counts, which change whenever a member comes or goes below it. The
//! counts take a byte or two for each child, so keeping them apart keeps the log small.
//! `journal/collections.md` has the measurements.

use bytes::Bytes;

use crate::wire::{Put, Reader};

/// A leaf splits above this size. Each change logs the whole leaf, and each leaf of a range is one
/// read.
const LEAF_BYTES: usize = 320;
/// About what an item takes in its cell, beside its member.
const ITEM_BYTES: usize = 4;
/// A branch splits above this many children, or above the size if its separators are long.
const BRANCH_CHILDREN: usize = 48;
const BRANCH_BYTES: usize = 4 << 10;
/// However long its separators, a branch may have this many children, so that the tree stays
/// shallow.
const LONG_BRANCH_CHILDREN: usize = 8;

/// A member and its place. Entries sort by `order`, and then by their members' bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub order: u64,
    pub member: Bytes,
}

/// One of a leaf's entries, or one of a branch's children.
pub struct Item {
    /// In a branch, a separator: after all entries of earlier children, and after none of this
    /// child's. The first child's means nothing.
    pub entry: Entry,
    /// Unused in a leaf.
    pub child: u64,
    /// The number of entries that it stands for, which is one in a leaf.
    pub count: usize,
}

/// The default is an empty leaf, which has no cell.
#[derive(Default)]
pub struct Node {
    pub is_branch: bool,
    pub items: Vec<Item>,
}

impl Node {
    /// The number of entries in it or below it.
    pub fn count(&self) -> usize {
        self.items.iter().fold(0, |sum, item| sum.saturating_add(item.count))
    }

    fn bytes(&self) -> usize {
        self.items.iter().map(|item| ITEM_BYTES + item.entry.member.len()).sum()
    }

    fn would_be_overfull(&self, items: usize, bytes: usize) -> bool {
        if self.is_branch {
            items > BRANCH_CHILDREN || items > LONG_BRANCH_CHILDREN && bytes > BRANCH_BYTES
        } else {
            items > 1 && bytes > LEAF_BYTES
        }
    }

    pub fn is_overfull(&self) -> bool {
        self.would_be_overfull(self.items.len(), self.bytes())
    }

    /// Whether it is under a third full.
    pub fn is_sparse(&self) -> bool {
        !self.would_be_overfull(3 * self.items.len(), 3 * self.bytes())
    }

    pub fn has_room_for(&self, other: &Node) -> bool {
        !self.would_be_overfull(self.items.len() + other.items.len(), self.bytes() + other.bytes())
    }

    /// In a branch, the child where `entry` belongs. In a leaf, the number of entries before it.
    pub fn position(&self, entry: &Entry) -> usize {
        if self.is_branch {
            self.items[1..].partition_point(|item| item.entry <= *entry)
        } else {
            self.items.partition_point(|item| item.entry < *entry)
        }
    }

    /// Moves the items from `at` on to a new node, and gives that node's separator too.
    pub fn split_off(&mut self, at: usize) -> (Entry, Node) {
        let mut right = Node { is_branch: self.is_branch, items: self.items.split_off(at) };
        if self.is_branch {
            return (std::mem::take(&mut right.items[0].entry), right);
        }
        // The shortest that will do, since members can be long.
        let (last, first) = (&self.items[at - 1].entry, &right.items[0].entry);
        let shared =
            last.member.iter().zip(&first.member).take_while(|(left, right)| left == right).count();
        let length = if last.order == first.order { first.member.len().min(shared + 1) } else { 0 };
        (Entry { order: first.order, member: first.member.slice(..length) }, right)
    }

    /// Takes in the next node, whose separator is `separator`.
    pub fn append(&mut self, separator: Entry, mut next: Node) {
        if let Some(first) = next.items.first_mut().filter(|_| next.is_branch) {
            first.entry = separator;
        }
        self.items.append(&mut next.items);
    }

    /// Each order is written as the step from the one before, without its trailing zero bytes. Most
    /// scores are whole numbers, whose doubles end in several.
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(2 * self.bytes());
        out.push(self.is_branch.into());
        let mut previous = 0;
        for Item { entry, child, .. } in &self.items {
            let step = entry.order.wrapping_sub(std::mem::replace(&mut previous, entry.order));
            let zero_bytes = u64::from(step.trailing_zeros() / 8).min(7);
            out.put_number((entry.member.len() as u64) << 3 | zero_bytes);
            out.put_number(step >> (8 * zero_bytes));
            out.extend_from_slice(&entry.member);
            if self.is_branch {
                out.put_number(*child);
            }
        }
        out.into()
    }

    pub fn encode_counts(&self) -> Bytes {
        let mut out = Vec::with_capacity(3 * self.items.len());
        self.items.iter().for_each(|item| out.put_number(item.count as u64));
        out.into()
    }

    /// Whether the node in this cell has a second one, of counts.
    pub fn has_counts(cell: &[u8]) -> bool {
        cell.first() == Some(&1)
    }

    /// `None` if the cells are malformed or do not belong together. Members share `cell`'s memory.
    pub fn decode(cell: &Bytes, counts: &[u8]) -> Option<Node> {
        let (mut reader, mut counts, mut order) = (Reader(cell.get(1..)?), Reader(counts), 0u64);
        let is_branch = Node::has_counts(cell);
        let mut items = Vec::with_capacity(if is_branch { BRANCH_CHILDREN + 1 } else { 24 });
        while !reader.0.is_empty() {
            let head = reader.number()?;
            order = order.wrapping_add(reader.number()? << (8 * (head & 7)));
            let member = cell.slice_ref(reader.take(usize::try_from(head >> 3).ok()?)?);
            let (child, count) = if is_branch {
                (reader.number()?, u32::try_from(counts.number()?).ok()?)
            } else {
                (0, 1)
            };
            items.push(Item { entry: Entry { order, member }, child, count: count as usize });
        }
        (!items.is_empty()).then_some(Node { is_branch, items })
    }
}
