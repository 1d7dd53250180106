//! The specification: what a single copy of one group's keys would answer.

use std::collections::{BTreeMap, VecDeque};

use crate::check::history::{Answer, SECOND, Span, Time};
use crate::check::op::{OVERDRAFT, Op, Slot};

/// Servers count in whole milliseconds of the wall clock, which may be slewed against the check's
/// clock.
const EARLY_EXPIRY: Time = 20_000;
const LATE_EXPIRY: Time = SECOND / 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    strings: BTreeMap<Slot, String>,
    bag: BTreeMap<String, i64>,
    queues: [VecDeque<String>; 2],
    /// The lease's deadline lies between these. Only the gateway that resolved it knows where.
    lease_ends: (Time, Time),
}

impl Store {
    /// Runs `op` at some moment of `span`, and says whether it can have given `answer`.
    pub fn explains(&mut self, op: &Op, span: Span, answer: &Answer) -> bool {
        if matches!(op, Op::Get(Slot::Lease) | Op::Lease { .. }) {
            let (earliest, latest) = self.lease_ends;
            if *answer == Answer::Nil && span.until.saturating_add(EARLY_EXPIRY) >= earliest {
                self.strings.remove(&Slot::Lease);
            } else if op.is_read() && span.from > latest.saturating_add(LATE_EXPIRY) {
                return false;
            }
        }
        // The value may have changed and changed back. `effects` requires a write that explains it.
        if matches!((op, answer), (Op::Watched { .. }, Answer::Nil)) {
            return true;
        }
        self.run(op, span) == *answer
    }

    pub fn run(&mut self, op: &Op, span: Span) -> Answer {
        match op {
            Op::Get(slot) => self.get(*slot),
            Op::GetMany(slots) => Answer::List(slots.iter().map(|slot| self.get(*slot)).collect()),
            Op::Inventory => {
                let pairs =
                    self.bag.iter().flat_map(|(field, count)| [field.clone(), count.to_string()]);
                Answer::List(pairs.map(Answer::Text).collect())
            }
            Op::Add(slot, amount) => Answer::Int(self.add(*slot, *amount)),
            Op::Swap(slot, value) => text(self.strings.insert(*slot, value.clone())),
            Op::Take(slot) => text(self.strings.remove(slot)),
            Op::SetMany(slots, value) => {
                self.strings.extend(slots.iter().map(|slot| (*slot, value.clone())));
                Answer::Text("OK".into())
            }
            Op::Delete(slots) => {
                let removed = slots.iter().filter_map(|slot| self.strings.remove(slot));
                Answer::Int(removed.count() as i64)
            }
            Op::Append(line) | Op::Ponder(line) => {
                let diary = self.strings.entry(Slot::Diary).or_default();
                diary.push_str(line);
                Answer::Int(diary.len() as i64)
            }
            Op::Stow { field, count } => {
                Answer::Int(self.bag.insert(field.clone(), *count).is_none().into())
            }
            Op::Stack { field, count } => Answer::Int(
                *self.bag.entry(field.clone()).and_modify(|held| *held += count).or_insert(*count),
            ),
            Op::Discard { field } => Answer::Int(self.bag.remove(field).is_some().into()),
            Op::Lease { holder, ttl_ms } => {
                self.lease_ends =
                    (span.from + ttl_ms * 1000, span.until.saturating_add(ttl_ms * 1000));
                text(self.strings.insert(Slot::Lease, holder.clone()))
            }
            Op::Pay { from, to, amount } => {
                let paid = self.number(Slot::Wallet(*from)) - amount >= -OVERDRAFT;
                if paid {
                    self.transfer(*from, *to, *amount);
                }
                let answer =
                    [paid.into(), self.number(Slot::Wallet(*from)), self.number(Slot::Wallet(*to))];
                Answer::List(answer.map(Answer::Int).into())
            }
            Op::Claim { owner, buyer, seller } => {
                if !self.strings.contains_key(&Slot::Item) {
                    self.transfer(*buyer, *seller, 1);
                }
                Answer::Text(
                    self.strings.entry(Slot::Item).or_insert_with(|| owner.clone()).clone(),
                )
            }
            Op::Jobs(queue) => {
                Answer::List(self.queue(*queue).iter().cloned().map(Answer::Text).collect())
            }
            Op::Enqueue(queue, job) => {
                self.queue(*queue).push_back(job.clone());
                Answer::Int(self.queue(*queue).len() as i64)
            }
            Op::Dequeue(queue) => text(self.queue(*queue).pop_front()),
            Op::AwaitJob(queues) => text(queues.iter().find_map(|&it| self.queue(it).pop_front())),
            Op::Stale { read, .. } => self.run(read, span),
            Op::Forward { from, to } | Op::AwaitForward { from, to } => {
                let job = self.queue(*from).pop_front();
                self.queue(*to).extend(job.clone());
                text(job)
            }
            Op::Cancel(queue, job) => {
                let place = self.queue(*queue).iter().position(|queued| queued == job);
                Answer::Int(
                    place.and_then(|place| self.queue(*queue).remove(place)).is_some().into(),
                )
            }
            Op::Watched { slot, seen, .. } if self.strings.get(slot) != seen.as_ref() => {
                Answer::Nil
            }
            Op::Multi(body) | Op::Watched { body, .. } => {
                Answer::List(body.iter().map(|op| self.run(op, span)).collect())
            }
        }
    }

    fn get(&self, slot: Slot) -> Answer {
        text(self.strings.get(&slot).cloned())
    }

    fn queue(&mut self, queue: u8) -> &mut VecDeque<String> {
        &mut self.queues[usize::from(queue)]
    }

    fn number(&self, slot: Slot) -> i64 {
        self.strings
            .get(&slot)
            .map_or(0, |value| value.parse().expect("only numbers are put in this slot"))
    }

    fn add(&mut self, slot: Slot, amount: i64) -> i64 {
        let sum = self.number(slot) + amount;
        self.strings.insert(slot, sum.to_string());
        sum
    }

    fn transfer(&mut self, from: u8, to: u8, amount: i64) {
        self.add(Slot::Wallet(from), -amount);
        self.add(Slot::Wallet(to), amount);
    }
}

fn text(value: Option<String>) -> Answer {
    value.map_or(Answer::Nil, Answer::Text)
}
