//! Two such reads from one pipeline, under way at once. The second is believed only if its last
//! peek came after the first's. It must then show neither counter lower than the first did.

use stateright::{Model, Property};

use super::{B, Snapshot, State, Step, WRITES};
use crate::check::{Check, Checkable, Size};

const READ: Snapshot = Snapshot { broken: None };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    AnyOrder,
    /// The peeks at a shard that is not the last are compared.
    OrderOfFirstPeeks,
}

#[derive(Clone, Hash, PartialEq)]
struct Reads {
    /// They have the same shards, and differ in what they have seen.
    each: [State; 2],
    is_in_order: bool,
}

struct Pipelined {
    broken: Option<Break>,
}

fn is_of_a_read(step: Step) -> bool {
    matches!(step, Step::Peek(_) | Step::Confirm(_))
}

impl Pipelined {
    /// Each read's values of `a` and `b`, once both are believed.
    fn answers(&self, reads: &Reads) -> Option<[(u32, u32); 2]> {
        let values = |read| READ.answer(read).map(|pair| (pair.ilog2() / 5, pair.ilog2() % 5));
        let is_believed = reads.is_in_order || self.broken == Some(Break::AnyOrder);
        is_believed.then_some([values(&reads.each[0])?, values(&reads.each[1])?])
    }
}

impl Checkable for Pipelined {}

impl Model for Pipelined {
    type State = Reads;
    /// With the read that takes it, if it is a read's.
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<Reads> {
        // Both have begun, and one plain write is left to come beside the transaction.
        let read = State { true_pairs: 1, writes: WRITES - 1, ..State::default() };
        vec![Reads { each: [read.clone(), read], is_in_order: false }]
    }

    fn actions(&self, reads: &Reads, actions: &mut Vec<(usize, Step)>) {
        for (which, read) in reads.each.iter().enumerate() {
            let mut steps = Vec::new();
            READ.actions(read, &mut steps);
            steps.retain(|&step| which == 0 || is_of_a_read(step));
            actions.extend(steps.into_iter().map(|step| (which, step)));
        }
    }

    fn next_state(&self, before: &Reads, (which, step): (usize, Step)) -> Option<Reads> {
        let mut reads = before.clone();
        for (index, read) in reads.each.iter_mut().enumerate() {
            if index == which || !is_of_a_read(step) {
                *read = State { true_pairs: 1, ..READ.next_state(read, step)? };
            }
        }
        let compared = if self.broken == Some(Break::OrderOfFirstPeeks) { 0 } else { B };
        if (which, step) == (1, Step::Peek(compared)) {
            reads.is_in_order = reads.each[0].seen[compared].is_some();
        }
        Some(reads)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("pipelined reads do not go back in time", |model, reads| {
                model.answers(reads).is_none_or(|[one, two]| one.0 <= two.0 && one.1 <= two.1)
            }),
            Property::<Self>::sometimes("the second sees more", |model, reads| {
                model.answers(reads).is_some_and(|[one, two]| one != two)
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let breaks = [Break::AnyOrder, Break::OrderOfFirstPeeks];
    Check::family("transactions: pipelined reads", Size::Large, &breaks, |broken| Pipelined {
        broken,
    })
}
