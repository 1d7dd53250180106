//! The keys that callers wait for, as a node's blocking pops show them to its leaders.
//!
//! Redis serves a waiter before it runs the next command. Here the waiter is first asked whether it
//! is still there, so a command that would take its element away meanwhile must wait for it.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use crate::Command;
use crate::blocking::{Source, lengths_of};
use crate::keyspace::Slot;
use crate::program::{Call, Program};

/// Names a waiter within its leader's node.
pub type WaiterId = (u64, u64);

#[derive(Default)]
pub struct Awaited(Mutex<HashMap<Source, Demand>>);

#[derive(Default)]
struct Demand {
    waiters: usize,
    /// The tries that have been submitted, in turn, each with the date until which it may run.
    tries: Vec<(WaiterId, Command, u64)>,
}

/// Whom a command would get ahead of.
pub enum Overtaken {
    /// The waiters for that key.
    Waiters(Source),
    /// The same, by a blocking pop, which can join their line.
    Line,
    /// An element that may yet be put back, since the command gives its key another type.
    PutBack,
}

impl Awaited {
    pub fn set_waiters(&self, source: &Source, waiters: usize) {
        match waiters {
            0 => drop(self.lock().remove(source)),
            _ => self.lock().entry(source.clone()).or_default().waiters = waiters,
        }
    }

    /// Lets the leader run this try itself. Its submission may be stuck in its session, behind the
    /// very command that waits for it. All its keys must be in the shard of `source`.
    pub fn add_try(&self, source: &Source, id: WaiterId, attempt: Command, until_ms: u64) {
        self.lock().entry(source.clone()).or_default().tries.push((id, attempt, until_ms));
    }

    /// False if the leader has taken it.
    pub fn remove_try(&self, source: &Source, id: WaiterId) -> bool {
        let mut demands = self.lock();
        let Some(Demand { tries, .. }) = demands.get_mut(source) else { return false };
        tries.extract_if(.., |(other, ..)| *other == id).next().is_some()
    }

    /// Takes the tries that may still run.
    pub fn take_tries(&self, source: &Source, now_ms: u64) -> Vec<Command> {
        let tries = self.lock().get_mut(source).map(|demand| std::mem::take(&mut demand.tries));
        let due = tries.into_iter().flatten().filter(|&(.., until_ms)| now_ms < until_ms);
        due.map(|(_, attempt, _)| attempt).collect()
    }

    /// For a program that has left its slots so.
    pub(crate) fn overtaken(
        &self,
        program: &Program,
        slots: &[Slot],
        now_ms: u64,
    ) -> Option<Overtaken> {
        let mut changed = slots.iter().filter(|slot| slot.changed && !program.has_waited);
        changed.find_map(|slot| {
            let [before, after] = [slot.stored(), &slot.header].map(|it| lengths_of(&it.value));
            if after == [0; 2] && slot.exists() && slot.header.has_fresh_loan(now_ms) {
                return Some(Overtaken::PutBack);
            }
            // A block or a script may have added as many elements as it has removed, or more.
            let kind = (0..2).find(|&kind| match after[kind].cmp(&before[kind]) {
                _ if before[kind] == 0 => false,
                Ordering::Less => true,
                Ordering::Equal => !slot.edits.is_empty(),
                Ordering::Greater => slot.edits.values().any(Option::is_none),
            })?;
            let source = Source { key: slot.key.clone(), is_sorted_set: kind == 1 };
            self.lock().get(&source).filter(|demand| after[kind] < demand.waiters)?;
            let blocks = matches!(&program.calls[..], [Call::Run(spec, _)] if spec.blocks());
            Some(if blocks && !program.is_block {
                Overtaken::Line
            } else {
                Overtaken::Waiters(source)
            })
        })
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Source, Demand>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
