//! Linearizability of one key that is overwritten, deleted and expired.
//!
//! An absent key looks the same each time, so here the order has to be searched for. The search is
//! short, because every reply names the value that was there before.

use std::collections::BTreeSet;

use super::{Promise, Violation};
use crate::history::{Action, History, KeyId, Moment, OpId, Seen};

/// A set of positions in the list of a lease's uses.
type Set = u128;

/// The workload leaves a lease alone before it has been used this often.
pub const MAX_USES: usize = Set::BITS as usize;
/// A search that gets this long fails the schedule.
const MAX_POSITIONS: usize = 1_000_000;

#[derive(Clone, Copy)]
struct Use {
    operation: OpId,
    action: Action,
    stream: u64,
    began: Moment,
    /// Absent if the client never learnt the outcome, so that it may not have happened at all.
    reply: Option<Reply>,
}

#[derive(Clone, Copy)]
struct Reply {
    at: Moment,
    holder: Option<OpId>,
    earliest_clock_ms: u64,
    latest_clock_ms: u64,
}

pub fn check(history: &History, key: KeyId) -> Result<(), Violation> {
    let uses = uses_of(history, key);
    let seen: Vec<_> = uses.iter().filter_map(|used| used.reply?.holder).collect();
    let is_known = |used: &Use| used.reply.is_some() || seen.contains(&used.operation);
    let (known, unheard): (Vec<_>, _) = uses.iter().copied().partition(is_known);
    assert!(known.len() <= MAX_USES);
    if (Search { uses: known, unheard, dead_ends: BTreeSet::new() }).can_finish(Position::default()) {
        return Ok(());
    }
    let lines = uses.iter().map(|used| match used.reply {
        Some(reply) => format!(
            "{}..{} {} found {:?}",
            used.began,
            reply.at,
            history.describe(used.operation),
            reply.holder
        ),
        None => format!("{}.. {}", used.began, history.describe(used.operation)),
    });
    let lines: Vec<_> = lines.collect();
    Err(Promise::Serializable.broken(format!(
        "no order fits {}:\n  {}",
        history.keys[key].name,
        lines.join("\n  ")
    )))
}

fn uses_of(history: &History, key: KeyId) -> Vec<Use> {
    let mut uses = Vec::new();
    for (operation, details) in history.operations.iter().enumerate() {
        let Some(step) = details.steps.iter().position(|step| step.key == key) else { continue };
        let Some(began) = history.began(operation) else { continue };
        let action = details.steps[step].action;
        let reply = match history.acknowledged(operation).map(|(answer, seen)| (answer, seen.get(step))) {
            Some((answer, Some(&Seen::Holder(holder)))) => Some(Reply {
                at: answer.at,
                holder,
                earliest_clock_ms: *answer.clocks_ms.start(),
                latest_clock_ms: *answer.clocks_ms.end(),
            }),
            None if action.writes() => None,
            _ => continue,
        };
        // An operation that was sent several times belongs to no one pipeline.
        let stream = match details.sends[..] {
            [send] => history.sends[send].stream,
            _ => !began,
        };
        uses.push(Use { operation, action, stream, began, reply });
    }
    uses.sort_by_key(|used| used.began);
    uses
}

struct Search {
    /// Those that were answered, or whose value was seen.
    uses: Vec<Use>,
    /// Writes that nobody knows anything of. All that one can explain is a value's vanishing.
    unheard: Vec<Use>,
    dead_ends: BTreeSet<Position>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    placed: Set,
    /// The use whose value stands.
    holder: Option<usize>,
    /// How many vanishings have been put down to unheard writes.
    excuses: usize,
}

impl Search {
    fn can_finish(&mut self, from: Position) -> bool {
        let open: Vec<_> = (0..self.uses.len()).filter(|at| from.placed & 1 << at == 0).collect();
        let replies = open.iter().filter_map(|&at| self.uses[at].reply);
        let Some(first_answer) = replies.map(|reply| reply.at).min() else { return true };
        if !self.dead_ends.insert(from) {
            return false;
        }
        assert!(self.dead_ends.len() < MAX_POSITIONS, "the search for a lease's order gave up");
        let mut moves = Vec::new();
        for &next in open.iter().filter(|&&at| self.uses[at].began < first_answer) {
            let is_pipelined_before =
                |&at: &usize| at < next && self.uses[at].stream == self.uses[next].stream;
            let Some(to) = self.place(from, next, &open).filter(|_| !open.iter().any(is_pipelined_before))
            else {
                continue;
            };
            // Nothing is gained by putting off a read that fits.
            if to.holder == from.holder && !self.uses[next].action.writes() {
                return self.can_finish(to);
            }
            moves.push(to);
        }
        moves.into_iter().any(|to| self.can_finish(to))
    }

    fn place(&self, from: Position, next: usize, open: &[usize]) -> Option<Position> {
        let (used, value) = (&self.uses[next], from.holder.map(|at| self.uses[at].operation));
        let is_overdue = |at: usize, reply: Reply| matches!(self.uses[at].action, Action::Swap { until_ms: Some(until) } if until < reply.earliest_clock_ms);
        if from
            .holder
            .zip(used.reply)
            .is_some_and(|(at, reply)| reply.holder == value && is_overdue(at, reply))
        {
            return None;
        }
        let mut to = Position { placed: from.placed | 1 << next, ..from };
        if let Some(reply) = used.reply.filter(|reply| reply.holder != value) {
            let may_expire = |used: &Use| matches!(used.action, Action::Swap { until_ms: Some(until) } if until <= reply.latest_clock_ms);
            let is_excuse =
                |used: &&Use| used.began < reply.at && (used.action == Action::Take || may_expire(used));
            to.excuses += usize::from(!may_expire(&self.uses[from.holder?]));
            to.holder = None;
            let lacks_excuse =
                to.excuses > from.excuses && to.excuses > self.unheard.iter().filter(is_excuse).count();
            if reply.holder.is_some() || lacks_excuse {
                return None;
            }
        }
        to.holder = match used.action {
            Action::Swap { .. } => Some(next),
            Action::Take => None,
            _ => to.holder,
        };
        // A value never comes back.
        let saw_it =
            |&at: &usize| at != next && self.uses[at].reply.is_some_and(|reply| reply.holder == value);
        (value.is_none() || to.holder == from.holder || !open.iter().any(saw_it)).then_some(to)
    }
}
