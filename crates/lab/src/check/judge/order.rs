//! Asks Porcupine for one order of a group's requests that respects real time and explains every
//! answer.
//!
//! The whole group is one object, so an order for a group that spans shards shows strict
//! serializability.

use std::sync::Arc;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation, check_operations_timeout};

use super::store::Store;
use super::{Promise, Violation};
use crate::check::history::{Answer, Group, Request, Span, Time};
use crate::check::op::{Keys, Op};

/// When a write in doubt "returns". One that never took effect is ordered after all that was
/// observed.
const NEVER: Time = i64::MAX as Time;

pub fn check(group: &Group, patience: Duration) -> Option<Violation> {
    let search = |pipelines, deadlines| {
        check_operations_timeout(&operations(group, pipelines, deadlines), patience)
    };
    let (promise, what) = match search(true, true) {
        CheckResult::Ok => return None,
        CheckResult::Unknown => (Promise::Conclusive, "the search for an order timed out"),
        CheckResult::Illegal if search(true, false) == CheckResult::Ok => (
            Promise::Deadline,
            "the answers can be explained only if a write took effect after its deadline",
        ),
        CheckResult::Illegal if search(false, false) == CheckResult::Ok => (
            Promise::PipelineOrder,
            "the answers can be explained only if a command overtook an earlier one",
        ),
        CheckResult::Illegal => {
            (Promise::Linearizable, "no order of the requests explains the answers")
        }
    };
    Some(Violation::in_group(promise, group, what))
}

/// Refused requests are left out: if one took effect after all, nothing explains what was seen
/// next.
fn operations(group: &Group, pipelines: bool, deadlines: bool) -> Vec<Operation<Specification>> {
    let requests: Vec<&Request> =
        group.requests.iter().filter(|it| it.answer().is_some() || it.is_in_doubt()).collect();
    let operation = |(number, request): (usize, &&Request)| {
        let (answer, until) =
            request.answer().map_or((None, NEVER), |(answer, at)| (Some(answer.clone()), at));
        let span = Span { from: request.earliest(), until };
        let is_later = |other: &Request| {
            pipelines && must_precede(&group.keys, request, other)
                || deadlines && request.is_in_doubt() && other.earliest() > request.deadline()
        };
        let later = (0..requests.len()).filter(|&other| is_later(requests[other])).collect();
        let op = Arc::new(Step { number, op: request.op.clone(), span, answer, later });
        Operation {
            client_id: None,
            call_time: span.from as i64,
            return_time: until as i64,
            op,
            metadata: None,
        }
    };
    requests.iter().enumerate().map(operation).collect()
}

fn must_precede(keys: &Keys, first: &Request, second: &Request) -> bool {
    // A request that had to be sent again may owe its effect to a send outside the pipeline.
    let stayed = |it: &Request| {
        it.attempts.len() == 1 || it.answer().is_some_and(|(_, at)| at == it.attempts[0].span.until)
    };
    first.pipeline.0 == second.pipeline.0
        && first.pipeline.1 < second.pipeline.1
        && stayed(first)
        && stayed(second)
        && keys.are_ordered(&first.op, &second.op)
}

#[derive(Debug)]
struct Step {
    number: usize,
    op: Op,
    span: Span,
    /// `None` for a write in doubt.
    answer: Option<Answer>,
    /// The steps pipelined after this one that must stay behind it.
    /// For a write in doubt, also those that were sent after its deadline.
    later: Vec<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    store: Store,
    /// One bit for each step taken.
    taken: Vec<u64>,
}

#[derive(Clone)]
struct Specification;

impl Model for Specification {
    type State = State;
    type Op = Arc<Step>;
    type Metadata = ();

    fn init() -> State {
        State::default()
    }

    fn step(state: &State, step: &Arc<Step>) -> (bool, State) {
        let is_taken = |number: &usize| {
            state.taken.get(number / 64).is_some_and(|bits| bits >> (number % 64) & 1 == 1)
        };
        let overtaken = step.later.iter().any(is_taken);
        let mut next = state.clone();
        next.taken.resize(next.taken.len().max(step.number / 64 + 1), 0);
        next.taken[step.number / 64] |= 1 << (step.number % 64);
        let legal = match &step.answer {
            Some(answer) => !overtaken && next.store.explains(&step.op, step.span, answer),
            // It "may be dropped, never overtaken": once a later command has run, it can only be
            // dropped.
            None if overtaken => true,
            None => {
                next.store.run(&step.op, step.span);
                true
            }
        };
        (legal, next)
    }
}
