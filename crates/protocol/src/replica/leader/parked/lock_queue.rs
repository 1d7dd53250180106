//! Steps that wait in the leader for a transaction's lock, so that it changes hands without a round
//! trip.
//!
//! Waiting only postpones a step. When it does run, it runs as if it had just arrived, so replay
//! knows nothing of this. Plain commands go first when a key is freed, then decisions, which lock
//! nothing, then the oldest lock. No early lock takes a key for which an older step is waiting.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use onetrip_commands::Key;
use onetrip_commands::transaction::{Age, AttemptId};

use crate::ids::{Now, RequestId};

/// Sorts in the order in which steps run.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub takes_locks: bool,
    pub age: Age,
}

struct Waiter {
    id: AttemptId,
    request: RequestId,
    keys: Vec<Key>,
    /// After this it is answered that it is blocked.
    until_us: u64,
}

/// The order of the waiting steps. The steps themselves are parked like any other work.
#[derive(Default)]
pub struct LockQueue {
    /// An attempt has one step at a time in each shard.
    waiters: BTreeMap<Rank, Waiter>,
    by_key: HashMap<Key, Vec<Rank>>,
    /// Those that should run again.
    woken: BTreeSet<Rank>,
}

impl LockQueue {
    /// Notes that a step is blocked, and says whether it should wait. `until_us` counts only the
    /// first time.
    pub fn wait(
        &mut self,
        (rank, id): (&Rank, &AttemptId),
        request: RequestId,
        keys: &[Key],
        now: Now,
        until_us: u64,
    ) -> bool {
        if let Some(waiter) = self.waiters.get(rank) {
            return waiter.request == request && now.mono_us < waiter.until_us;
        }
        keys.iter().for_each(|key| self.by_key.entry(key.clone()).or_default().push(rank.clone()));
        let waiter = Waiter { id: id.clone(), request, keys: keys.to_vec(), until_us };
        self.waiters.insert(rank.clone(), waiter);
        true
    }

    /// The oldest attempt that waits for one of the keys, if it is older than `id`.
    pub fn oldest_before(&self, id: &AttemptId, keys: &[Key], now: Now) -> Option<&AttemptId> {
        let ranks = keys.iter().filter_map(|key| self.by_key.get(key)).flatten();
        let waiting = ranks.filter(|rank| now.mono_us < self.waiters[rank].until_us);
        let oldest = &self.waiters[waiting.min_by_key(|rank| &rank.age)?].id;
        oldest.is_older_than(id).then_some(oldest)
    }

    /// Forgets a step that has been logged, and wakes those that it may have kept out.
    pub fn remove(&mut self, rank: &Rank) {
        let Some(waiter) = self.waiters.remove(rank) else { return };
        self.woken.remove(rank);
        for key in waiter.keys {
            let ranks = self.by_key.get_mut(&key).expect("a waiter's keys are listed");
            ranks.retain(|other| other != rank);
            self.woken.extend(ranks.iter().cloned());
            if ranks.is_empty() {
                self.by_key.remove(&key);
            }
        }
    }

    /// Lets the steps that wait for `key` try again.
    pub fn wake_key(&mut self, key: &Key) {
        if !self.waiters.is_empty() {
            self.woken.extend(self.by_key.get(key).into_iter().flatten().cloned());
        }
    }

    /// Ends the wait of the attempt's lock, because the attempt is over.
    pub fn end_wait(&mut self, id: &AttemptId, now: Now) {
        let rank = Rank { takes_locks: true, age: id.age() };
        if let Some(waiter) = self.waiters.get_mut(&rank) {
            waiter.until_us = now.mono_us;
            self.woken.insert(rank);
        }
    }

    /// Whether any step should try again.
    pub fn has_woken(&self) -> bool {
        !self.woken.is_empty()
    }

    /// The first of the steps that should try again. It keeps its place until it is removed.
    pub fn take_woken(&mut self) -> Option<RequestId> {
        self.woken.pop_first().map(|rank| self.waiters[&rank].request)
    }

    /// Wakes the steps whose time is up, to be told that they are blocked.
    pub fn tick(&mut self, now: Now) {
        /// A step that is refused for want of room never comes back to say that it has stopped
        /// waiting.
        const FORGOTTEN_AFTER_US: u64 = 10_000_000;
        let late = self.waiters.iter().filter(|(_, waiter)| now.mono_us >= waiter.until_us);
        let (gone, due): (Vec<_>, Vec<_>) = late
            .map(|(rank, waiter)| (rank.clone(), waiter.until_us))
            .partition(|(_, until_us)| now.mono_us >= until_us + FORGOTTEN_AFTER_US);
        gone.iter().for_each(|(rank, _)| self.remove(rank));
        self.woken.extend(due.into_iter().map(|(rank, _)| rank));
    }
}
