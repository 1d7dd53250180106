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
    latest_clock_ms: u64,
}

pub fn check(history: &History, key: KeyId) -> Result<(), Violation> {
    let uses = uses_of(history, key);
    assert!(uses.len() <= MAX_USES);
    let mut search = Search { uses: &uses, dead_ends: BTreeSet::new() };
    if search.extend(0, None) {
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
            Some((answer, Some(&Seen::Holder(holder)))) => {
                Some(Reply { at: answer.at, holder, latest_clock_ms: answer.latest_clock_ms })
            }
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

struct Search<'a> {
    uses: &'a [Use],
    dead_ends: BTreeSet<(Set, Option<usize>)>,
}

impl Search<'_> {
    /// Whether the order can be finished, given the uses placed or dropped and the one whose value stands.
    fn extend(&mut self, settled: Set, holder: Option<usize>) -> bool {
        let uses = self.uses;
        let open = move || (0..uses.len()).filter(move |position| settled & 1 << position == 0);
        let Some(first_answer) = open().filter_map(|at| uses[at].reply).map(|reply| reply.at).min() else {
            return true;
        };
        if !self.dead_ends.insert((settled, holder)) {
            return false;
        }
        let ready = || open().filter(|&at| uses[at].began < first_answer);
        let value = holder.map(|at| uses[at].operation);
        let absence_wanted = ready().any(|at| uses[at].reply.is_some_and(|reply| reply.holder.is_none()));
        for next in ready() {
            // Whatever its pipeline sent earlier can no longer happen later.
            let overtaken = || open().filter(|&at| at < next && uses[at].stream == uses[next].stream);
            if overtaken().any(|at| uses[at].reply.is_some()) {
                continue;
            }
            let fits = match uses[next].reply {
                Some(reply) if reply.holder == value => true,
                Some(reply) => reply.holder.is_none() && self.may_have_expired(holder, reply.latest_clock_ms),
                // An unanswered write need only be placed where it explains something.
                None => self.is_seen(next, settled) || absence_wanted && holder.is_some(),
            };
            let holder = match (uses[next].action, uses[next].reply) {
                (Action::Swap { .. }, _) => Some(next),
                (Action::Read, Some(Reply { holder: Some(_), .. })) => holder,
                _ => None,
            };
            if fits && self.extend(overtaken().fold(settled | 1 << next, |set, at| set | 1 << at), holder) {
                return true;
            }
        }
        false
    }

    fn may_have_expired(&self, holder: Option<usize>, latest_clock_ms: u64) -> bool {
        holder.is_some_and(
            |at| matches!(self.uses[at].action, Action::Swap { until_ms: Some(until) } if until <= latest_clock_ms),
        )
    }

    fn is_seen(&self, write: usize, settled: Set) -> bool {
        let value = Some(self.uses[write].operation);
        let mut open = self.uses.iter().enumerate().filter(|(at, _)| settled & 1 << at == 0);
        open.any(|(_, used)| used.reply.is_some_and(|reply| reply.holder == value))
    }
}
