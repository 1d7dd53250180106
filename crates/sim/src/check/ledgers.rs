//! Strict serializability of everything that touched a ledger.
//!
//! A ledger's last value lists its writes in order, and each reply says how many of them an
//! operation saw. That fixes the order of any two conflicting operations. Add real time and each
//! pipeline's order within a tag: one serial order explains it all exactly if these leave no cycle.

use std::collections::BTreeMap;

use onetrip_commands::Key;
use onetrip_protocol::transaction::Link;

use super::order::{Order, Reason};
use super::{Promise, Violation};
use crate::history::{Action, History, KeyKind, Moment, OpId, Outcome, Seen, Step};

const REAL_TIME: &str = "was answered before the sending of";
const OVERDUE: &str = "was overdue before the sending of";

pub fn check(history: &History) -> Result<(), Violation> {
    let mut checker = Checker {
        history,
        ledgers: last_values(history),
        applied: vec![false; history.operations.len()],
        order: Order::new(history.operations.len()),
    };
    checker.check_entries()?;
    for operation in 0..history.operations.len() {
        checker.check_reply(operation)?;
        checker.check_atomic(operation)?;
        checker.check_watch(operation)?;
    }
    checker.require_real_time(REAL_TIME, |it| Some(history.acknowledged(it)?.0.at));
    checker.require_pipelines();
    checker.require_chains()?;
    checker.check_order(Promise::Serializable)?;
    checker.require_real_time(OVERDUE, |it| history.deadline(it));
    checker.check_order(Promise::Deadline)
}

/// By key: what the last read found.
fn last_values(history: &History) -> Vec<&[OpId]> {
    let mut ledgers = vec![&[][..]; history.keys.len()];
    for send in &history.sends {
        let Some((_, seen)) = send.acknowledgement() else { continue };
        for (step, seen) in history.operations[send.operation].steps.iter().zip(seen) {
            if let Seen::Ledger(entries) = seen {
                ledgers[step.key] = entries;
            }
        }
    }
    ledgers
}

struct Checker<'a> {
    history: &'a History,
    ledgers: Vec<&'a [OpId]>,
    /// By operation: whether some ledger has it.
    applied: Vec<bool>,
    order: Order,
}

impl Checker<'_> {
    fn blame(&self, promise: Promise, operation: OpId, key: usize, what: &str) -> Violation {
        let (operation, name) = (self.history.describe(operation), &self.history.keys[key].name);
        promise.broken(format!("{operation} {what}; {name} ended as {:?}", self.ledgers[key]))
    }

    fn position(&self, operation: OpId, key: usize) -> Option<usize> {
        self.ledgers[key].iter().position(|&entry| entry == operation)
    }

    fn check_entries(&mut self) -> Result<(), Violation> {
        for key in 0..self.ledgers.len() {
            let ledger = self.ledgers[key];
            for (position, &operation) in ledger.iter().enumerate() {
                let steps =
                    self.history.operations.get(operation).map_or(&[][..], |found| &found.steps);
                if !steps.iter().any(|step| step.key == key && step.action.writes()) {
                    return Err(Promise::Serializable
                        .broken(format!("nobody wrote {operation} in {ledger:?}")));
                } else if ledger[..position].contains(&operation) {
                    return Err(self.blame(
                        Promise::AtMostOnce,
                        operation,
                        key,
                        "was applied twice",
                    ));
                } else if self.history.began(operation).is_none() {
                    return Err(self.blame(
                        Promise::RefusalIsFinal,
                        operation,
                        key,
                        "was told to try again",
                    ));
                } else if position > 0 {
                    self.order.require(ledger[position - 1], operation, "is in a ledger before");
                }
                self.applied[operation] = true;
            }
        }
        Ok(())
    }

    fn check_reply(&mut self, operation: OpId) -> Result<(), Violation> {
        let Some((_, replies)) = self.history.acknowledged(operation) else { return Ok(()) };
        for (&Step { key, .. }, seen) in
            self.history.operations[operation].steps.iter().zip(replies)
        {
            let (ledger, position) = (self.ledgers[key], self.position(operation, key));
            let (fits, at_least, at_most) = match *seen {
                Seen::Holder(_) | Seen::Cleared => continue,
                Seen::AppendedAt(at) => (position == Some(at), at, Some(at)),
                Seen::Ledger(ref found) => {
                    (ledger.starts_with(found), found.len(), Some(found.len()))
                }
                Seen::Length(length) => (position.is_none(), length, Some(length)),
                Seen::NotEmpty => (position.is_none(), 1, None),
            };
            if !fits || at_least > ledger.len() {
                return Err(self.blame(
                    Promise::Durable,
                    operation,
                    key,
                    &format!("was answered {seen:?}"),
                ));
            }
            if at_least > 0 {
                self.order.require(ledger[at_least - 1], operation, "was seen by");
            }
            if let Some(&next) = at_most.and_then(|length| ledger.get(length)) {
                self.order.require(operation, next, "did not see");
            }
        }
        Ok(())
    }

    fn check_atomic(&self, operation: OpId) -> Result<(), Violation> {
        let mut steps = self.history.operations[operation].steps.iter();
        match steps.find(|step| {
            step.action == Action::Append && self.position(operation, step.key).is_none()
        }) {
            Some(step) if self.applied[operation] => Err(self.blame(
                Promise::Atomic,
                operation,
                step.key,
                "was applied to other keys only",
            )),
            _ => Ok(()),
        }
    }

    fn check_watch(&self, operation: OpId) -> Result<(), Violation> {
        let Some(watched) = self.history.operations[operation].watched else { return Ok(()) };
        let key = self.history.operations[operation].steps[0].key;
        let blame = |what| Err(self.blame(Promise::Serializable, operation, key, what));
        let may_be_since = |&write: &OpId| {
            self.history.acknowledged(write).is_none_or(|(answer, _)| answer.at > watched.since)
        };
        let ran_at = match self.history.acknowledged(operation) {
            Some((_, [])) if self.applied[operation] => {
                return blame("was applied though EXEC said no");
            }
            Some((_, [])) if !self.ledgers[key].iter().any(may_be_since) => {
                return blame("was refused though its watched key had not changed");
            }
            Some((_, [Seen::Length(length), ..])) => Some(*length),
            _ => self.position(operation, key),
        };
        if ran_at.is_some_and(|length| length != watched.length) {
            return blame("ran though its watched key had changed");
        }
        Ok(())
    }

    fn check_order(&self, promise: Promise) -> Result<(), Violation> {
        let Some(cycle) = self.order.contradiction() else { return Ok(()) };
        let links = cycle.iter().filter(|(node, _)| *node < self.history.operations.len());
        let describe = |&(node, reason): &_| format!("{} {reason}", self.history.describe(node));
        let links: Vec<_> = links.map(describe).collect();
        Err(promise.broken(format!("no order fits: {} the first", links.join(" "))))
    }

    /// Puts each operation before those that began after its `end`. Each end gets a node on a time
    /// line, which keeps the edges linear in number.
    fn require_real_time(&mut self, reason: Reason, end: impl Fn(OpId) -> Option<Moment>) {
        let mut moments = Vec::new();
        for operation in 0..self.history.operations.len() {
            moments.extend(self.history.began(operation).map(|at| (at, false, operation)));
            moments.extend(end(operation).map(|at| (at, true, operation)));
        }
        moments.sort_unstable();
        let mut latest = self.order.add_node();
        for (_, is_end, operation) in moments {
            if is_end {
                let next = self.order.add_node();
                self.order.require(latest, next, reason);
                self.order.require(operation, next, reason);
                latest = next;
            } else {
                self.order.require(latest, operation, reason);
            }
        }
    }

    /// A chain's sends are in a row.
    fn require_chains(&mut self) -> Result<(), Violation> {
        let (mut last_applied, mut refused) = (None, None);
        for send in &self.history.sends {
            let Some(link) = send.link else { continue };
            last_applied.take_if(|_| link == Link::First);
            refused.take_if(|_| link != Link::Dependent);
            let (operation, outcome) = (send.operation, send.answer.as_ref().map(|it| &it.outcome));
            if outcome == Some(&Outcome::TryAgain) {
                refused = Some(operation);
            } else if send.acknowledgement().is_some() || self.applied[operation] {
                if let Some(refused) = refused {
                    let [later, refused] = [operation, refused].map(|it| self.history.describe(it));
                    return Err(Promise::Serializable.broken(format!(
                        "{later} ran, but depends on {refused}, which was refused"
                    )));
                }
                if let Some(before) = last_applied.replace(operation) {
                    self.order.require(before, operation, "was chained before");
                }
            }
        }
        Ok(())
    }

    fn require_pipelines(&mut self) {
        let mut earlier: BTreeMap<(u64, Vec<u8>), Vec<OpId>> = BTreeMap::new();
        for send in &self.history.sends {
            let operation = &self.history.operations[send.operation];
            // Of several sends with one token, nobody can tell which took effect.
            let alone = operation.sends.len() == 1;
            if send.acknowledgement().is_none() && !(alone && self.applied[send.operation]) {
                continue;
            }
            let is_ordered = |kind| matches!(kind, KeyKind::Text | KeyKind::Hash);
            for step in
                operation.steps.iter().filter(|it| is_ordered(self.history.keys[it.key].kind))
            {
                let key = Key::user(self.history.keys[step.key].name.as_bytes());
                let earlier = earlier.entry((send.stream, key.tag().to_vec())).or_default();
                if alone {
                    for before in earlier.drain(..) {
                        self.order.require(before, send.operation, "was pipelined before");
                    }
                }
                earlier.push(send.operation);
            }
        }
    }
}
