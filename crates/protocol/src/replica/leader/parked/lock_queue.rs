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
    /// What is added to that once, if no older step is waiting by then. It would otherwise be on
    /// its way to its client and back when its turn came.
    extra_us: u64,
    /// It is a decision that still waits for other shards, so it only keeps younger locks out.
    is_reservation: bool,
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
    /// Notes that a step is blocked, and says whether it should wait. `wait_us` counts only the
    /// first time, and the first in line gets half as much again.
    pub fn wait(
        &mut self,
        (rank, id): (&Rank, &AttemptId),
        request: RequestId,
        keys: &[Key],
        now: Now,
        wait_us: u64,
    ) -> bool {
        match self.waiters.get(rank) {
            Some(waiter) if waiter.request != request => false,
            None | Some(Waiter { is_reservation: true, .. }) => {
                let (id, keys) = (id.clone(), keys.to_vec());
                let (until_us, extra_us) = (now.mono_us + wait_us, wait_us / 2);
                self.insert(
                    rank,
                    Waiter { id, request, keys, until_us, extra_us, is_reservation: false },
                );
                true
            }
            Some(waiter) if now.mono_us < waiter.until_us => true,
            Some(_) if self.oldest_before(id, keys, now).is_some() => false,
            Some(_) => {
                let waiter = self.waiters.get_mut(rank).expect("it was just seen");
                waiter.until_us += std::mem::take(&mut waiter.extra_us);
                now.mono_us < waiter.until_us
            }
        }
    }

    /// Keeps younger locks off the keys of a decision that cannot run yet, until that time.
    pub fn reserve(&mut self, id: &AttemptId, request: RequestId, keys: &[Key], until_us: u64) {
        let rank = Rank { takes_locks: false, age: id.age() };
        if !self.waiters.contains_key(&rank) {
            let (id, keys) = (id.clone(), keys.to_vec());
            self.insert(
                &rank,
                Waiter { id, request, keys, until_us, extra_us: 0, is_reservation: true },
            );
        }
    }

    fn insert(&mut self, rank: &Rank, waiter: Waiter) {
        self.remove(rank);
        for key in &waiter.keys {
            self.by_key.entry(key.clone()).or_default().push(rank.clone());
        }
        self.waiters.insert(rank.clone(), waiter);
    }

    /// The attempts that wait for any of the keys.
    pub fn waiting_for(&self, keys: &[Key]) -> impl Iterator<Item = &AttemptId> {
        let ranks = keys.iter().filter_map(|key| self.by_key.get(key)).flatten();
        BTreeSet::from_iter(ranks).into_iter().map(|rank| &self.waiters[rank].id)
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
            if ranks.is_empty() {
                self.by_key.remove(&key);
            }
            self.wake_key(&key);
        }
    }

    /// Lets the steps that wait for `key` try again.
    pub fn wake_key(&mut self, key: &Key) {
        if !self.waiters.is_empty() {
            let ranks = self.by_key.get(key).into_iter().flatten();
            self.woken.extend(ranks.filter(|&rank| !self.waiters[rank].is_reservation).cloned());
        }
    }

    /// Ends the wait of the attempt's lock, because the attempt is over.
    pub fn end_wait(&mut self, id: &AttemptId, now: Now) {
        let rank = Rank { takes_locks: true, age: id.age() };
        if let Some(waiter) = self.waiters.get_mut(&rank) {
            (waiter.until_us, waiter.extra_us) = (now.mono_us, 0);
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

    /// Wakes the steps whose time is up, to be told that they are blocked. A reservation ends
    /// unless its request still `waits` for other shards.
    pub fn tick(&mut self, now: Now, waits: impl Fn(RequestId) -> bool) {
        /// A step that is refused for want of room never comes back to say that it has stopped
        /// waiting.
        const FORGOTTEN_AFTER_US: u64 = 10_000_000;
        let ended = self.waiters.iter().filter(|(_, it)| {
            it.is_reservation && (now.mono_us >= it.until_us || !waits(it.request))
        });
        for rank in Vec::from_iter(ended.map(|(rank, _)| rank.clone())) {
            self.remove(&rank);
        }
        let late = self.waiters.iter().filter(|(_, waiter)| now.mono_us >= waiter.until_us);
        let (gone, due): (Vec<_>, Vec<_>) = late
            .map(|(rank, waiter)| (rank.clone(), waiter.until_us))
            .partition(|(_, until_us)| now.mono_us >= until_us + FORGOTTEN_AFTER_US);
        gone.iter().for_each(|(rank, _)| self.remove(rank));
        self.woken.extend(due.into_iter().map(|(rank, _)| rank));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::leader::testing::{at, id};

    fn attempts() -> [AttemptId; 2] {
        [1, 2].map(|born_ms| AttemptId::new(b"tag", born_ms, 1, born_ms))
    }

    #[test]
    fn a_reservation_keeps_younger_locks_out_until_its_decision_has_left() {
        let (mut queue, keys) = (LockQueue::default(), [Key::user(b"a")]);
        let [older, younger] = attempts();
        queue.reserve(&older, id(1, 1), &keys, 100);
        assert_eq!(queue.oldest_before(&younger, &keys, at(0)), Some(&older));
        let rank = Rank { takes_locks: true, age: younger.age() };
        assert!(queue.wait((&rank, &younger), id(2, 1), &keys, at(0), 100));
        queue.tick(at(1), |_| true);
        assert!(!queue.has_woken());
        queue.tick(at(2), |_| false);
        assert_eq!(queue.oldest_before(&younger, &keys, at(2)), None);
        assert_eq!(queue.take_woken(), Some(id(2, 1)));
    }

    #[test]
    fn only_the_first_in_line_waits_longer_and_only_once() {
        let (mut queue, keys) = (LockQueue::default(), [Key::user(b"a")]);
        for (us, expected) in [(0, [true, true]), (100, [true, false])] {
            let waits = attempts().map(|it| {
                let rank = Rank { takes_locks: true, age: it.age() };
                queue.wait((&rank, &it), id(it.born_ms(), 1), &keys, at(us), 100)
            });
            assert_eq!(waits, expected);
        }
        let [older, _] = attempts();
        let rank = Rank { takes_locks: true, age: older.age() };
        assert!(!queue.wait((&rank, &older), id(1, 1), &keys, at(150), 100));
    }
}
