//! The requests that the leader cannot run yet.
//!
//! Each is filed under the one [`Blocker`] that it met. Whoever removes a blocker *wakes* it, and
//! the requests then run again from the start, in the order in which they were parked. Waking too
//! often is harmless, since a request that is still blocked is parked again.
//!
//! The room here is bounded. Dropping a request costs only time, since its client retries.
//! What users who may not write have parked takes no room from anybody else. What waits for a lock
//! or a job, or behind an earlier write, leaves some room for the work that waits only briefly.

mod lock_queue;
#[cfg(test)]
mod tests;
mod work;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use onetrip_commands::Key;

pub use self::lock_queue::{LockQueue, Rank};
use self::work::WorkId;
pub use self::work::{Address, Blocker, RemoteStep, Work, Write};
use crate::deadline::Deadline;
use crate::ids::{Now, RequestId, Seq, SessionId};
use crate::message::Class;
use crate::settings::ReplicaSettings;

/// Room beyond the usual, for one ordinary write from each node of a large cluster.
const SESSIONS_PLACES_BYTES: usize = 128 << 10;

/// Invariant: each id in `work` is in exactly one of the queues in `waiting`, or else in `woken`.
#[derive(Default)]
pub struct Parked {
    work: BTreeMap<WorkId, Work>,
    /// No queue here is empty.
    waiting: BTreeMap<Blocker, Queue>,
    woken: VecDeque<WorkId>,
    lock_queue: LockQueue,
    bytes: usize,
    /// The part of that in [`Class::Readers`].
    readers_bytes: usize,
    /// The work that [waits for its keys](Blocker::is_on_keys).
    on_keys: BTreeSet<WorkId>,
    /// The plain work that does so or waits for an earlier write, and its part of `bytes`.
    backlog: BTreeSet<WorkId>,
    backlog_bytes: usize,
    /// When readers' decisions began to wait for the rate limiter, in that order. Some have ended.
    readers_decisions: VecDeque<(u64, WorkId)>,
    /// When each session's client last sent a write for which there was no room here.
    refused_us: BTreeMap<SessionId, u64>,
}

struct Queue {
    since_us: u64,
    /// In order of arrival, but for those that have passed readers or a long replay.
    ids: VecDeque<WorkId>,
    /// From here on there are only readers. It is kept only for the rate limiter's queues.
    readers_from: usize,
}

impl Queue {
    /// Readers may have minutes of costly work waiting, so others take turns with them.
    fn pass_readers(&mut self, id: WorkId) {
        let at = self.ids.len().min(self.readers_from + 1);
        self.ids.insert(at, id);
        self.readers_from = at + 1;
    }
}

/// That write, and all later ones of its session.
fn writes_from(id: RequestId) -> RangeInclusive<WorkId> {
    WorkId::Write(id)..=WorkId::Write(RequestId { seq: Seq::MAX, ..id })
}

fn is_backlog(blocker: &Blocker) -> bool {
    blocker.is_on_keys() || matches!(blocker, Blocker::Write(_))
}

impl Parked {
    /// Whether nothing is parked.
    pub fn is_empty(&self) -> bool {
        self.work.is_empty()
    }

    /// Whether this work, or an earlier try of it, is parked.
    pub fn holds(&self, work: &Work) -> bool {
        self.work.contains_key(&work.id())
    }

    /// Whether it is, and [waits for its keys](Blocker::is_on_keys).
    pub fn holds_for_keys(&self, work: &Work) -> bool {
        self.on_keys.contains(&work.id())
    }

    /// The deadline of this write, if it is parked.
    pub fn deadline_of(&self, id: RequestId) -> Option<Deadline> {
        let Work::Write(write) = self.work.get(&WorkId::Write(id))? else { return None };
        Some(write.request.deadline)
    }

    /// Has this write refused when it is next taken up.
    pub fn note_refusal(&mut self, id: RequestId, why: &'static str) {
        if let Some(Work::Write(write)) = self.work.get_mut(&WorkId::Write(id)) {
            write.refusal = Some(why);
        }
    }

    /// Files the work under its blocker, whether or not there is room.
    pub fn park(&mut self, mut work: Work, blocker: Blocker, now: Now) {
        work.note_parked(now);
        let (id, empty) =
            (work.id(), Queue { since_us: now.mono_us, ids: VecDeque::new(), readers_from: 0 });
        self.bytes += work.bytes();
        let is_rate_limit = Blocker::RATE_LIMITS.contains(&blocker);
        if is_rate_limit && matches!(&work, Work::Write(write) if write.is_readers_decision()) {
            self.readers_decisions.push_back((now.mono_us, id));
        }
        self.on_keys.extend(blocker.is_on_keys().then_some(id));
        if is_backlog(&blocker) && work.class() == Class::Plain {
            self.backlog.insert(id);
            self.backlog_bytes += work.bytes();
        }
        let queue = self.waiting.entry(blocker).or_insert(empty);
        match work.class() {
            Class::Plain if is_rate_limit => queue.pass_readers(id),
            Class::Plain => queue.ids.push_back(id),
            Class::Readers => {
                self.readers_bytes += work.bytes();
                queue.ids.push_back(id);
            }
        }
        assert!(
            self.work.insert(id, work).is_none(),
            "retries of parked work are dropped on arrival"
        );
    }

    fn bytes_against(&self, class: Class) -> usize {
        self.bytes - if class == Class::Plain { self.readers_bytes } else { 0 }
    }

    /// Whether the room for that class is used up.
    pub fn is_full(&self, settings: &ReplicaSettings, class: Class) -> bool {
        self.bytes_against(class) > settings.tail_bytes / 2
    }

    /// Whether there is room for a transaction's step that could also be sent back to its client.
    pub fn has_room_to_spare(&self, settings: &ReplicaSettings, class: Class) -> bool {
        self.bytes_against(class) <= settings.tail_bytes / 4
            || self.has_room_beside_backlog(settings, class)
    }

    /// Whether some keys are held up, and there is little here but what may be waiting for them.
    fn has_room_beside_backlog(&self, settings: &ReplicaSettings, class: Class) -> bool {
        !self.on_keys.is_empty()
            && self.bytes_against(class) - self.backlog_bytes <= settings.tail_bytes / 8
    }

    /// Whether there is room for work that has met `blocker`. The room may be full of writes that
    /// follow that very work, so a wait that ends by itself always has one place.
    /// It may also be full of the nearest clients' writes, so every session has one for a full log.
    pub fn has_room_for(&self, settings: &ReplicaSettings, work: &Work, blocker: &Blocker) -> bool {
        let has_sessions_place = || {
            *blocker == Blocker::FullLog
                && self.bytes_against(work.class())
                    <= settings.tail_bytes / 2 + SESSIONS_PLACES_BYTES
                && work.session().is_some_and(|session| !self.has_write_of(session))
        };
        !self.is_full(settings, work.class())
            || blocker.ends_by_itself() && !self.waits_for(blocker)
            || has_sessions_place()
            || !is_backlog(blocker) && self.has_room_beside_backlog(settings, work.class())
    }

    fn has_write_of(&self, session: SessionId) -> bool {
        self.work.range(writes_from(RequestId { session, seq: 0 })).next().is_some()
    }

    /// Drops later writes of `work`'s session, last first, until there is room. Returns false if
    /// there are too few.
    ///
    /// A pipeline runs from its start. If its end could keep the room, the writes that are next to
    /// run would be turned away, and only a few would get through each time that the client tries
    /// again.
    pub fn make_room_for(&mut self, settings: &ReplicaSettings, work: &Work) -> bool {
        while self.is_full(settings, work.class()) && self.drop_a_later_write(work).is_some() {}
        !self.is_full(settings, work.class())
    }

    /// Drops the last parked write of `work`'s session, if it is later than `work` and waits for an
    /// earlier one.
    fn drop_a_later_write(&mut self, work: &Work) -> Option<Work> {
        let WorkId::Write(id) = work.id() else { return None };
        let (&last, Work::Write(write)) = self.work.range(writes_from(id)).next_back()? else {
            unreachable!("only writes have such ids")
        };
        let mut blockers =
            write.request.follows.iter().map(|&seq| Blocker::Write(RequestId { seq, ..id }));
        let blocker = blockers.find(|blocker| {
            self.waiting.get(blocker).is_some_and(|queue| queue.ids.contains(&last))
        })?;
        let ids = &mut self.waiting.get_mut(&blocker)?.ids;
        ids.retain(|&waiting| waiting != last);
        if ids.is_empty() {
            self.waiting.remove(&blocker);
        }
        Some(self.take(last))
    }

    /// Notes that a client has sent this write while there was no room. Others of its session may
    /// be parked, and wait for it.
    pub fn note_no_room(&mut self, id: RequestId, now: Now) {
        if self.has_write_of(id.session) {
            self.refused_us.insert(id.session, now.mono_us);
        }
    }

    /// The sessions that have found no room since `since_us`. Older ones are forgotten.
    pub fn refused_since(&mut self, since_us: u64) -> BTreeSet<SessionId> {
        self.refused_us.retain(|_, refused_us| *refused_us >= since_us);
        self.refused_us.keys().copied().collect()
    }

    /// Lets all that waits for `blocker` run again.
    pub fn wake(&mut self, blocker: &Blocker) {
        if let Some(queue) = self.waiting.remove(blocker) {
            self.woken.extend(queue.ids);
        }
    }

    /// Lets all that waits for any write of `session` run again.
    pub fn wake_session(&mut self, session: SessionId) {
        let write = |seq| Blocker::Write(RequestId { session, seq });
        for (_, queue) in self.waiting.extract_if(write(0)..=write(Seq::MAX), |_, _| true) {
            self.woken.extend(queue.ids);
        }
    }

    /// Lets the plain commands that have met a lock on `key` run again.
    pub fn wake_key(&mut self, key: &Key) {
        if !self.waiting.is_empty() {
            self.wake(&Blocker::Lock(key.clone()));
        }
    }

    /// The order in which parked steps of transactions get their locks.
    pub fn lock_queue(&mut self) -> &mut LockQueue {
        &mut self.lock_queue
    }

    /// Whether [`Parked::take_woken`] may have something.
    pub fn has_woken(&self) -> bool {
        !self.woken.is_empty() || self.lock_queue.has_woken()
    }

    /// Takes out the next work to run again. Steps from the lock queue come last, because one that
    /// takes a lock would shut everything else out again.
    pub fn take_woken(&mut self) -> Option<Work> {
        if let Some(id) = self.woken.pop_front() {
            return Some(self.take(id));
        }
        loop {
            let step = Blocker::Shards(self.lock_queue.take_woken()?);
            if let Some(work) = self.take_oldest(&step) {
                return Some(work);
            }
        }
    }

    /// Ends the waits for locks whose time is up, and the reservations of steps that have left.
    pub fn tick_lock_queue(&mut self, now: Now) {
        self.lock_queue.tick(now, |request| self.waiting.contains_key(&Blocker::Shards(request)));
    }

    /// Whether any work waits for `blocker`.
    pub fn waits_for(&self, blocker: &Blocker) -> bool {
        self.waiting.contains_key(blocker)
    }

    /// Whether any work waits for the rate limiter.
    pub fn has_rate_limited(&self) -> bool {
        Blocker::RATE_LIMITS.iter().any(|blocker| self.waits_for(blocker))
    }

    /// The work that is first in line for `blocker`.
    pub fn oldest(&self, blocker: &Blocker) -> Option<&Work> {
        Some(&self.work[self.waiting.get(blocker)?.ids.front()?])
    }

    /// Takes out the work that is first in line for `blocker`.
    pub fn take_oldest(&mut self, blocker: &Blocker) -> Option<Work> {
        let Queue { ids, readers_from, .. } = self.waiting.get_mut(blocker)?;
        let id = ids.pop_front().expect("no queue is empty");
        *readers_from = readers_from.saturating_sub(1);
        if ids.is_empty() {
            self.waiting.remove(blocker);
        }
        Some(self.take(id))
    }

    /// Sends the work that is first in line to the back, with all that shares its session or,
    /// further back still, one of its keys. Its replays may go on filling the log for minutes.
    pub fn let_others_pass_oldest(&mut self, blocker: &Blocker) {
        let Some(Queue { ids, .. }) = self.waiting.get_mut(blocker) else { return };
        let oldest = &self.work[&ids[0]];
        let keys: BTreeSet<_> = oldest.command().keys.iter().collect();
        ids.make_contiguous().sort_by_cached_key(|id| {
            let work = &self.work[id];
            let shares_a_key = work.command().keys.iter().any(|key| keys.contains(key));
            (shares_a_key, work.session() == oldest.session())
        });
    }

    /// If more than `few` wait for `blocker`, has their sessions take turns.
    ///
    /// Each client sends a new leader its whole backlog at once. In order of arrival, a far
    /// client's oldest request would wait for a near one's newest.
    pub fn interleave_sessions(&mut self, blocker: &Blocker, few: usize) {
        let Some(queue) = self.waiting.get_mut(blocker).filter(|it| it.ids.len() > few) else {
            return;
        };
        let mut counts = BTreeMap::new();
        queue.ids.make_contiguous().sort_by_cached_key(|id| {
            *counts.entry(id.session()).and_modify(|count| *count += 1).or_insert(0_u32)
        });
    }

    /// Drops the reads at the head of that line whose callers have most likely given up. Otherwise
    /// new reads would wait for all of them. A client that still wants one sends it again.
    pub fn drop_overdue_reads(&mut self, settings: &ReplicaSettings, blocker: &Blocker, now: Now) {
        while let Some(Work::Read(.., wait)) = self.oldest(blocker)
            && wait.is_overdue(settings, now)
        {
            self.take_oldest(blocker);
        }
    }

    /// Wakes the readers' decisions that have waited long for the rate limiter, to be cut short.
    pub fn give_up_readers_decisions(&mut self, settings: &ReplicaSettings, now: Now) {
        let is_late = |(since_us, _): &mut (u64, _)| {
            now.mono_us >= *since_us + 3 * settings.election_timeout_us
        };
        let mut late = BTreeSet::new();
        while let Some((_, id)) = self.readers_decisions.pop_front_if(is_late) {
            if let Some(Work::Write(write)) = self.work.get_mut(&id) {
                write.is_given_up = true;
                late.insert(id);
            }
        }
        for blocker in Blocker::RATE_LIMITS.iter().filter(|_| !late.is_empty()) {
            let Some(Queue { ids, readers_from, .. }) = self.waiting.get_mut(blocker) else {
                continue;
            };
            *readers_from -= ids.iter().take(*readers_from).filter(|id| late.contains(id)).count();
            self.woken.extend(ids.iter().filter(|id| late.contains(id)));
            ids.retain(|id| !late.contains(id));
            if ids.is_empty() {
                self.waiting.remove(blocker);
            }
        }
    }

    fn take(&mut self, id: WorkId) -> Work {
        let work = self.work.remove(&id).expect("queued work is parked");
        self.bytes -= work.bytes();
        self.on_keys.remove(&id);
        if self.backlog.remove(&id) {
            self.backlog_bytes -= work.bytes();
        }
        if work.class() == Class::Readers {
            self.readers_bytes -= work.bytes();
        }
        assert_eq!(
            self.bytes == 0,
            self.work.is_empty(),
            "work does not change while it is parked"
        );
        work
    }

    /// What has blocked work since before `before_us`, and is not itself a write that is parked
    /// here.
    pub fn stuck(&self, before_us: u64) -> Vec<Blocker> {
        let is_parked = |blocker: &Blocker| match blocker {
            Blocker::Write(id) => self.work.contains_key(&WorkId::Write(*id)),
            _ => false,
        };
        let stuck = self.waiting.iter().filter(|(blocker, queue)| {
            queue.since_us < before_us && blocker.may_be_stuck() && !is_parked(blocker)
        });
        stuck.map(|(blocker, _)| blocker.clone()).collect()
    }

    /// Takes out all the work, in the same order as [`Parked::into_work`], if all of it waits for
    /// `blocker`.
    pub fn take_all_if_waiting_for(&mut self, blocker: &Blocker) -> Vec<Work> {
        if self.waiting.get(blocker).is_none_or(|queue| queue.ids.len() < self.work.len()) {
            return Vec::new();
        }
        self.waiting.remove(blocker);
        let ids = Vec::from_iter(self.work.keys().copied());
        ids.into_iter().map(|id| self.take(id)).collect()
    }

    /// All the work, with each session's writes in their order.
    pub fn into_work(self) -> impl Iterator<Item = Work> {
        self.work.into_values()
    }
}
