//! Linearizability of one key that is overwritten, deleted and expired.
//!
//! Every reply names the value that was there before, which strings the operations into *runs*:
//! from one that found the key absent to the last that saw what came of it. A run cannot be
//! interrupted, so only the order of the runs is open. One whose value is gone in time for all the
//! others can go first without loss. That leaves a choice only where a write with no answer must
//! explain why a value vanished.

use std::collections::BTreeSet;

use super::{Promise, Violation};
use crate::history::{Action, History, KeyId, Moment, OpId, Seen, Step};

/// A set of runs.
type Set = u128;

/// The workload leaves a lease alone before it has been used this often.
pub const MAX_USES: usize = Set::BITS as usize;
/// A search that gets this long fails the schedule.
const MAX_POSITIONS: usize = 1_000_000;
/// Dates that are further apart come from a majority of wrong clocks.
const MAX_APART_MS: u64 = 4_000;

#[derive(Clone, Copy)]
struct Use {
    operation: OpId,
    action: Action,
    stream: u64,
    began: Moment,
    /// Absent if the client never learnt the outcome, so that it may not have happened at all.
    ended: Option<Moment>,
    /// Absent then too, and for a flush, which does not say what it found.
    reply: Option<Reply>,
}

#[derive(Clone, Copy)]
struct Reply {
    at: Moment,
    holder: Option<OpId>,
    earliest_clock_ms: u64,
    latest_clock_ms: u64,
    /// It cannot have found a value expired that ends after this.
    instant_ms: u64,
    /// A deadline up to this may have been past by its gateway's date, and so have been a deletion.
    past_ms: u64,
}

pub fn check(history: &History, key: KeyId) -> Result<(), Violation> {
    let uses = uses_of(history, key);
    let seen: Vec<_> = uses.iter().filter_map(|used| used.reply?.holder).collect();
    let is_known = |used: &Use| used.ended.is_some() || seen.contains(&used.operation);
    let (known, unheard): (Vec<_>, _) = uses.iter().copied().partition(is_known);
    assert!(known.len() <= MAX_USES);
    let search = runs_of(&known).map(|runs| Search { runs, unheard, dead_ends: BTreeSet::new() });
    if search.is_some_and(|mut search| search.can_finish(Position::default())) {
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
        None => format!("{}..{:?} {}", used.began, used.ended, history.describe(used.operation)),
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
        let reply =
            match history.acknowledged(operation).map(|(answer, seen)| (answer, seen.get(step))) {
                Some((answer, Some(&Seen::Holder(holder)))) => Some(Reply {
                    at: answer.at,
                    holder,
                    instant_ms: match answer.clock_spread_ms {
                        ..=MAX_APART_MS => first_end_ms(history, operation),
                        _ => u64::MAX,
                    },
                    past_ms: *answer.clocks_ms.end(),
                    earliest_clock_ms: *answer.clocks_ms.start(),
                    latest_clock_ms: first_end_ms(history, operation)
                        .saturating_add(answer.clock_spread_ms)
                        .min(*answer.clocks_ms.end()),
                }),
                Some((_, Some(Seen::Cleared))) => None,
                None if action.writes() => None,
                _ => continue,
            };
        // An operation that was sent several times belongs to no one pipeline.
        let stream = match details.sends[..] {
            [send] => history.sends[send].stream,
            _ => !began,
        };
        let ended = history.acknowledged(operation).map(|(answer, _)| answer.at);
        uses.push(Use { operation, action, stream, began, ended, reply });
    }
    uses.sort_by_key(|used| used.began);
    uses
}

/// When the first of the leases ends that the operation found running. It saw all its keys at one
/// instant, so it cannot have found another one expired that ends after that.
fn first_end_ms(history: &History, operation: OpId) -> u64 {
    let seen = history.acknowledged(operation).map_or(&[][..], |(_, seen)| seen);
    let end_ms = |(step, seen): (&Step, &Seen)| {
        let Seen::Holder(Some(holder)) = *seen else { return None };
        let steps = &history.operations.get(holder)?.steps;
        match steps.iter().find(|given| given.key == step.key)?.action {
            Action::Swap { until_ms } => until_ms,
            _ => None,
        }
    };
    history.operations[operation]
        .steps
        .iter()
        .zip(seen)
        .filter_map(end_ms)
        .min()
        .unwrap_or(u64::MAX)
}

impl Use {
    fn precedes(&self, other: &Use) -> bool {
        self.ended.is_some_and(|ended| ended < other.began)
            || self.stream == other.stream && self.began < other.began
    }

    fn until_ms(&self) -> u64 {
        match self.action {
            Action::Swap { until_ms } => until_ms.unwrap_or(u64::MAX),
            _ => 0,
        }
    }
}

struct Run {
    /// The reply that found the key absent. With none, the run may have replaced any value.
    start: Option<Reply>,
    /// From when the key may be absent again.
    until_ms: u64,
    /// Its last value was surely stored, so that it went only by expiring.
    was_stored: bool,
    /// The runs that must come before it.
    after: Set,
}

/// None if some run contradicts itself.
fn runs_of(uses: &[Use]) -> Option<Vec<Run>> {
    let mut runs = Vec::new();
    // By use: its run, and its rank there. Reads of one value share a rank.
    let mut places = vec![None; uses.len()];
    for first in
        (0..uses.len()).filter(|&at| uses[at].reply.is_none_or(|reply| reply.holder.is_none()))
    {
        let (mut last, mut rank) = (first, 0);
        places[first] = Some((runs.len(), rank));
        while matches!(uses[last].action, Action::Swap { .. }) {
            let value = &uses[last];
            let mut replaced_by = None;
            for (at, used) in uses.iter().enumerate() {
                let Some(reply) = used.reply.filter(|reply| reply.holder == Some(value.operation))
                else {
                    continue;
                };
                if value.until_ms() < reply.earliest_clock_ms
                    || used.action.writes() && replaced_by.replace(at).is_some()
                {
                    return None;
                }
                places[at] = Some((runs.len(), rank + 1 + usize::from(used.action.writes())));
            }
            let Some(next) = replaced_by else { break };
            (last, rank) = (next, rank + 2);
        }
        let until_ms = uses[last].until_ms();
        let was_stored = uses[last].reply.is_some_and(|reply| reply.past_ms < until_ms);
        runs.push(Run { start: uses[first].reply, until_ms, was_stored, after: 0 });
    }
    let places: Vec<_> = places.into_iter().collect::<Option<_>>()?;
    for (earlier, &(earlier_run, earlier_rank)) in uses.iter().zip(&places) {
        for (_, &(run, rank)) in
            uses.iter().zip(&places).filter(|(later, _)| earlier.precedes(later))
        {
            if run != earlier_run {
                runs[run].after |= 1 << earlier_run;
            } else if rank < earlier_rank {
                return None;
            }
        }
    }
    Some(runs)
}

struct Search {
    runs: Vec<Run>,
    /// Writes that nobody knows anything of. All that one can explain is a value's vanishing.
    unheard: Vec<Use>,
    dead_ends: BTreeSet<Position>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    placed: Set,
    /// The last run left a value that cannot have expired in time for all that are yet to find
    /// none.
    is_occupied: bool,
    /// How many vanishings have been put down to unheard writes.
    excuses: usize,
}

impl Search {
    fn can_finish(&mut self, from: Position) -> bool {
        let open: Vec<_> = (0..self.runs.len()).filter(|run| from.placed & 1 << run == 0).collect();
        if open.is_empty() || !self.dead_ends.insert(from) {
            return open.is_empty();
        }
        assert!(self.dead_ends.len() < MAX_POSITIONS, "the search for a lease's order gave up");
        let mut moves = Vec::new();
        for &next in open.iter().filter(|&&run| self.runs[run].after & !from.placed == 0) {
            let Run { start, until_ms, was_stored, .. } = self.runs[next];
            let mut later_starts =
                open.iter().filter(|&&run| run != next).filter_map(|&run| self.runs[run].start);
            let is_occupied = later_starts.any(|start| {
                start.latest_clock_ms < until_ms || was_stored && start.instant_ms < until_ms
            });
            let mut to = Position { placed: from.placed | 1 << next, is_occupied, ..from };
            match start {
                Some(start) if from.is_occupied => {
                    let is_excuse = |write: &&Use| {
                        write.began < start.at && write.until_ms() <= start.latest_clock_ms
                    };
                    to.excuses += 1;
                    if to.excuses > self.unheard.iter().filter(is_excuse).count() {
                        continue;
                    }
                }
                Some(_) if !is_occupied => return self.can_finish(to),
                _ => {}
            }
            // A run that may replace any value is best spent on an occupied key, and saved
            // otherwise.
            moves.push((start.is_none() != from.is_occupied, to));
        }
        moves.sort();
        moves.into_iter().any(|(_, to)| self.can_finish(to))
    }
}
