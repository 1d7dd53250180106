//! Combines collections by walking over their members' cells side by side. Those are in the order
//! of the members' names, so no member has to be looked up.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use bytes::Bytes;

use super::Budget;
use crate::keyspace::collection::{MEMBER, Record};
use crate::keyspace::{Slot, layout};
use crate::ops::large::{Aggregate, Operation, or_zero};
use crate::{Cell, Cells};

/// The members that are read ahead, of all inputs together.
const READ_AHEAD: usize = 4_096;
/// What it takes the store to start a walk, and to pass a run of deleted cells, as if it were
/// reading so many bytes.
const SEEK_BYTES: usize = 1 << 10;
const PAUSE_BYTES: usize = 32 << 10;

/// A walk over some of a key's cells, which can stop and go on.
pub struct Walk {
    /// The length of what all their names begin with.
    prefix_bytes: usize,
    rest: Range<Cell>,
}

impl Walk {
    pub fn of_fields(slot: &Slot) -> Walk {
        let (header, generation) = (layout::header_cell(slot.key), slot.header.generation);
        let first = layout::field_cell(&header, generation, b"");
        let until = layout::after_generation(&header, generation);
        Walk { prefix_bytes: first.len(), rest: first..until }
    }

    fn of_members(slot: &Slot) -> Walk {
        let (header, generation) = (layout::header_cell(slot.key), slot.header.generation);
        let [first, until] =
            [MEMBER, MEMBER + 1].map(|byte| layout::field_cell(&header, generation, &[byte]));
        Walk { prefix_bytes: first.len(), rest: first..until }
    }

    pub fn is_over(&self) -> bool {
        self.rest.is_empty()
    }

    /// Gives `visit` each cell's own part of its name, and its value, while it returns true.
    pub(super) fn go_on(
        &mut self,
        budget: &mut Budget,
        cells: &dyn Cells,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        let mut next = self.rest.end.clone();
        budget.spend(SEEK_BYTES);
        cells.scan_resumably(&self.rest.start, &self.rest.end, &mut |cell, value| {
            let goes_on = match value {
                Some(value) => {
                    visit(&cell[self.prefix_bytes..], value)
                        & budget.spend(cell.len() + value.len())
                }
                None => budget.spend(PAUSE_BYTES) || cell <= &self.rest.start[..],
            };
            if !goes_on {
                next = [cell, if value.is_some() { &[0] } else { &[] }].concat();
            }
            goes_on
        });
        self.rest.start = next;
    }
}

struct Input {
    walk: Walk,
    weight: f64,
    /// Read, and not yet merged. The first one's name is in [`Merge::heads`] instead.
    ahead: VecDeque<(Bytes, Record)>,
}

/// A union, an intersection or a difference that is under way.
pub struct Merge {
    operation: Operation,
    aggregate: Aggregate,
    inputs: Vec<Input>,
    /// The next member of each input that has one, with the input's index.
    heads: BinaryHeap<Reverse<(Bytes, usize)>>,
    /// The inputs whose next member is not known yet.
    headless: Vec<usize>,
}

impl Merge {
    pub fn new<'s, 'a: 's>(
        operation: Operation,
        aggregate: Aggregate,
        inputs: impl Iterator<Item = (&'s Slot<'a>, f64)>,
    ) -> Merge {
        let input =
            |(slot, weight)| Input { walk: Walk::of_members(slot), weight, ahead: VecDeque::new() };
        let inputs = Vec::from_iter(inputs.map(input));
        let headless = (0..inputs.len()).collect();
        Merge { operation, aggregate, inputs, heads: BinaryHeap::new(), headless }
    }

    pub fn is_over(&self) -> bool {
        self.heads.is_empty() && self.headless.is_empty()
    }

    /// The result's next member by name. `None` at the end of the result, or of the budget.
    pub(super) fn next(
        &mut self,
        budget: &mut Budget,
        cells: &dyn Cells,
    ) -> Option<(Bytes, Record)> {
        while self.find_heads(budget, cells) {
            let Reverse((member, first)) = self.heads.pop()?;
            let (mut record, mut holders) = (self.take_head(first), 1);
            record.score = or_zero(record.score);
            while self.heads.peek().is_some_and(|Reverse((next, _))| *next == member) {
                let Reverse((_, index)) = self.heads.pop()?;
                let score = self.take_head(index).score;
                let score = if self.operation == Operation::Union { or_zero(score) } else { score };
                (record.score, holders) = (self.aggregate.merge(record.score, score), holders + 1);
            }
            let is_kept = match self.operation {
                Operation::Union => true,
                Operation::Intersection => holders == self.inputs.len(),
                Operation::Difference => (first, holders) == (0, 1),
            };
            if is_kept {
                return Some((member, record));
            }
        }
        None
    }

    /// The record of that input's next member, with its score weighted.
    fn take_head(&mut self, index: usize) -> Record {
        self.headless.push(index);
        let Input { ahead, weight, .. } = &mut self.inputs[index];
        let (_, mut record) = ahead.pop_front().expect("it had a head");
        record.score *= *weight;
        record
    }

    /// False if the budget has run out first.
    fn find_heads(&mut self, budget: &mut Budget, cells: &dyn Cells) -> bool {
        let most = READ_AHEAD / self.inputs.len();
        while let Some(&index) = self.headless.last() {
            let Input { walk, ahead, .. } = &mut self.inputs[index];
            if let Some((member, _)) = ahead.front_mut() {
                self.heads.push(Reverse((std::mem::take(member), index)));
                self.headless.pop();
            } else if walk.is_over() {
                self.headless.pop();
            } else if budget.0 == 0 {
                return false;
            } else {
                walk.go_on(budget, cells, &mut |member, record| {
                    let record = Record::decode(record).expect("a stored member is well formed");
                    ahead.push_back((Bytes::copy_from_slice(member), record));
                    ahead.len() < most
                });
            }
        }
        true
    }
}
