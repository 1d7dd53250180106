//! Early decisions: those that a client sends together with the locks, before it knows the locked
//! values.
//!
//! 1. Each other shard's leader sends the home shard's the values, once its lock is *committed*.
//! 2. The home runs the decision with them, as the write that the client sent. No witness has those
//!    values, so it cannot be replayed, and completes by the ordered path only.
//! 3. Once that is *committed*, the home has the other shards write back and unlock ([`ending`]).
//!
//! A lock is so held for two commits, wherever the client is, and holds up plain commands only
//! during the second ([`super::grants`]). Sending either message before its commit would save one,
//! but a leader that then died would leave half a transaction, unless the decision is
//! [staged](super::staging).
//!
//! Invariant: an attempt has at most one early decision, and if that does not commit it, nothing
//! does. That is what lets the home unlock the other shards' keys after a failure, too.

mod ending;

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::transaction::{AttemptId, Carried, Change, Receipt, Step, keys_by_shard};
use onetrip_commands::{Command, limits};

use self::ending::Release;
use super::mailbox::Mailbox;
use super::{shard_count, staging};
use crate::ids::{Index, Now, RequestId, ShardId};
use crate::lease::unseen_until;
use crate::message::{Origin, Request};
use crate::replica::leader::parked::{Address, Blocker, Parked, Write};
use crate::replica::leader::shard::Shard;
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};
use crate::shard_message::{LockNews, ShardBody};

/// For how many election timeouts a step waits for a lock, and one more if it is then first in
/// line. With the commits on either side, that must be less than a lock resolver gives an
/// attempt.
pub const LOCK_TIMEOUTS: u64 = 2;
/// A decision is kept for this long after its time is up, since one that has its values may still
/// have long to wait: for a lock, the disk or the rate limiter.
const KEPT_US: u64 = 5_000_000;
/// What a decision is charged beyond the values that have come for it.
const OVERHEAD: usize = 512;

/// The attempts whose home is this shard, and that have not been decided.
#[derive(Default)]
pub struct Decisions {
    by_attempt: BTreeMap<AttemptId, Decision>,
    /// The sum of their `bytes`.
    bytes: usize,
}

/// What the home knows of an attempt. News of its locks may come before its decision does.
#[derive(Default)]
struct Decision {
    request: Option<RequestId>,
    /// The origin of that request, if it is a copy of a forwarded one.
    origin: Option<RequestId>,
    /// The attempts before it in a pipeline. It waits for whatever they wait for.
    after: Vec<AttemptId>,
    /// How many shards it locks. Zero until the decision has come.
    locked_shards: usize,
    /// The values of the locks that are committed or offered.
    granted: BTreeMap<ShardId, Vec<Carried>>,
    /// Those of them that are only offered.
    unconfirmed: BTreeMap<ShardId, Receipt>,
    /// It has been found unfit for staging, and so waits for the confirmations.
    must_not_stage: bool,
    /// One of the offers is from a shard whose lease holders may not have the lock yet.
    has_holders: bool,
    /// The entry in which it is staged, and the changes to write back.
    staged: Option<(Index, Vec<Change>)>,
    /// The shards in which its lock is queued.
    queued: BTreeSet<ShardId>,
    /// An older attempt is waiting for one of its locks.
    is_wanted: bool,
    /// A lock was refused, or the decision has been answered.
    is_over: bool,
    /// The entry in which the decision was answered with no commit.
    failed_at: Option<Index>,
    /// It waits for values until this time.
    until_us: u64,
    bytes: usize,
}

/// The parts of a [`Step::DecideEarly`], and whether it may be staged if its keys are idle.
pub struct EarlyDecision {
    pub id: AttemptId,
    pub after: Vec<AttemptId>,
    pub requests: Vec<Command>,
    pub may_stage: bool,
}

impl Decision {
    fn gives_way(&self) -> bool {
        // Whomever it waits for, the older attempt would have to wait for that one too.
        let is_queued = || self.queued.iter().any(|shard| !self.granted.contains_key(shard));
        self.is_over || self.is_wanted && is_queued()
    }

    /// Whether trying it now would only decode all its requests, and find that it must wait on.
    fn is_sure_to_wait(&self, now: Now) -> bool {
        let lacks_news = self.granted.len() < self.locked_shards
            || self.must_not_stage && !self.unconfirmed.is_empty();
        lacks_news && self.queued.is_empty() && !self.is_over && now.mono_us < self.until_us
    }

    fn wake(&self, parked: &mut Parked) {
        if let Some(request) = self.request {
            parked.wake(&Blocker::Shards(request));
        }
    }
}

impl Decisions {
    /// The decision with all its values, or `None` if it will have to do without and fail. It fails
    /// while values may yet come.
    pub fn complete(
        &mut self,
        core: &Core,
        cx: &Context,
        shard: &mut Shard,
        Write { request, class, .. }: &Write,
        EarlyDecision { id, after, requests, may_stage }: EarlyDecision,
    ) -> Result<Option<Command>, Blocker> {
        let parts = shard_count(cx).and_then(|shards| keys_by_shard(&requests, shards));
        let Some(mut parts) = parts else { return Ok(None) };
        let mut keys = parts.remove(&core.shard).unwrap_or_default();
        let may_stage = may_stage && staging::are_idle(core, shard, &keys);
        let Some(decision) = self.entry(core, cx.now, &id) else { return Ok(None) };
        if *decision.request.get_or_insert(request.id) != request.id {
            return Ok(None);
        }
        decision.origin = request.origin.as_ref().map(Origin::id);
        if decision.gives_way() {
            return Ok(None);
        }
        decision.after.clone_from(&after);
        decision.locked_shards = parts.len();
        let receipts: Vec<_> = decision.unconfirmed.values().cloned().collect();
        // The transaction takes effect when its locks are committed, and until then a holder may
        // answer without it.
        let may_be_unseen = decision.has_holders
            && request.deadline.is_overdue(unseen_until(core.clock(cx.now)))
            && !broken(Break::StagedIgnoresLeases);
        let may_stage = may_stage && !may_be_unseen;
        let awaits_commits = !receipts.is_empty() && (decision.must_not_stage || !may_stage);
        if awaits_commits || !parts.keys().eq(decision.granted.keys()) {
            let may_wait = shard.parked.has_room_to_spare(&core.settings, *class)
                && cx.now.mono_us < decision.until_us;
            // Otherwise the next in line locks our keys while we get the others.
            if may_wait && !decision.queued.is_empty() {
                shard.parked.lock_queue().reserve(&id, request.id, &keys, decision.until_us);
            }
            return if may_wait { Err(Blocker::Shards(request.id)) } else { Ok(None) };
        }
        keys.extend_from_slice(&request.command.keys);
        let carried = decision.granted.values().flatten().cloned().collect();
        let step = match receipts.is_empty() {
            true => Step::Decide { id, after, requests, carried },
            false => Step::Stage { id, receipts, requests, carried },
        };
        Ok(Some(step.on(keys, request.command.clock_ms())))
    }

    /// Notes what has become of one of the attempt's locks. Returns the decision's request, if it
    /// should be tried again.
    pub fn handle_lock_news(
        &mut self,
        core: &Core,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        from: Address,
        id: AttemptId,
        news: LockNews,
    ) -> Option<RequestId> {
        let room_bytes =
            core.settings.tail_bytes.saturating_sub(self.bytes).min(limits::TRANSACTION_BYTES);
        let decision = self.entry(core, cx.now, &id)?;
        let request = decision.request;
        decision.has_holders |= matches!(news, LockNews::OfferedWithHolders(..));
        let receipt = match &news {
            LockNews::Offered(_, receipt) | LockNews::OfferedWithHolders(_, receipt) => {
                Some(receipt.clone())
            }
            _ => None,
        };
        match news {
            LockNews::Confirmed(receipt) => {
                if decision.unconfirmed.get(&from.shard) == Some(&receipt) {
                    decision.unconfirmed.remove(&from.shard);
                }
                self.release_if_confirmed(core, cx, mailbox, &id);
            }
            _ if decision.granted.contains_key(&from.shard) => return None,
            LockNews::Queued { .. } if decision.is_over => {
                mailbox.send(core, cx, from, ShardBody::StopWaiting(id));
                return None;
            }
            LockNews::Queued { .. } => {
                if decision.queued.insert(from.shard) {
                    // One more for being first in line, and one for the commit.
                    let timeout_us = (LOCK_TIMEOUTS + 2) * core.settings.election_timeout_us;
                    decision.until_us = cx.now.mono_us + timeout_us;
                }
            }
            LockNews::Granted(carried)
            | LockNews::Offered(carried, _)
            | LockNews::OfferedWithHolders(carried, _) => {
                if let Some(index) = decision.failed_at {
                    Release::of(&carried, Vec::new()).send(
                        core,
                        cx,
                        mailbox,
                        Some(index),
                        from,
                        &id,
                    );
                    return None;
                }
                let sizes = carried.iter().map(|value| value.key().as_bytes().len() + value.size());
                let bytes: usize = sizes.sum();
                if decision.bytes + bytes > room_bytes {
                    // The decision gives up. Its client will take the steps itself, and find out
                    // whether they are within the limits.
                    decision.until_us = cx.now.mono_us;
                } else {
                    decision.granted.insert(from.shard, carried);
                    decision.unconfirmed.extend(receipt.map(|receipt| (from.shard, receipt)));
                    decision.bytes += bytes;
                    self.bytes += bytes;
                }
            }
            LockNews::Refused => decision.is_over = true,
        }
        request.filter(|_| self.by_attempt.get(&id).is_none_or(|it| !it.is_sure_to_wait(cx.now)))
    }

    /// Notes that an older attempt waits for this one, and so for those before it in its pipeline.
    pub fn handle_wanted(&mut self, core: &Core, now: Now, parked: &mut Parked, id: AttemptId) {
        let mut next = vec![id];
        while let Some(id) = next.pop() {
            if let Some(decision) = self.entry(core, now, &id).filter(|it| !it.is_wanted) {
                decision.is_wanted = true;
                next.extend_from_slice(&decision.after);
                decision.wake(parked);
            }
        }
    }

    /// Whether the attempt has a decision that is neither `request` nor a copy of it.
    pub fn is_anothers(&self, id: &AttemptId, request: &Request) -> bool {
        let origin = request.origin.as_ref().map(Origin::id);
        self.by_attempt.get(id).is_some_and(|decision| {
            decision
                .origin
                .or(decision.request)
                .is_some_and(|it| it != origin.unwrap_or(request.id))
        })
    }

    /// Whether an older attempt is known to wait for this one.
    pub fn is_wanted(&self, id: &AttemptId) -> bool {
        self.by_attempt.get(id).is_some_and(|decision| decision.is_wanted)
    }

    /// Whether the attempt is over, or may be the youngest in a circle of waits.
    pub fn gives_way(&self, id: &AttemptId) -> bool {
        self.by_attempt.get(id).is_some_and(Decision::gives_way)
    }

    /// Has a decision that has just been completed wait for its locks' confirmations after all.
    pub fn forbid_staging(&mut self, id: &AttemptId) {
        self.by_attempt.get_mut(id).expect("it has just been completed").must_not_stage = true;
    }

    /// Wakes the decisions whose time is up, and forgets those that nothing will come of.
    pub fn tick(&mut self, now: Now, parked: &mut Parked) {
        self.by_attempt.retain(|_, decision| {
            let Some(late_us) = now.mono_us.checked_sub(decision.until_us) else { return true };
            decision.wake(parked);
            let is_kept = decision.request.is_some() && late_us < KEPT_US;
            self.bytes -= if is_kept { 0 } else { decision.bytes };
            is_kept
        });
        assert_eq!(self.bytes == 0, self.by_attempt.is_empty(), "every charge is given back");
    }

    /// What is known of the attempt, or `None` if it is new and there is no room for it.
    fn entry(&mut self, core: &Core, now: Now, id: &AttemptId) -> Option<&mut Decision> {
        if !self.by_attempt.contains_key(id) {
            if self.bytes > core.settings.tail_bytes / 2 {
                return None;
            }
            // That is time enough for a lock to commit. If we have heard nothing by then, a message
            // or a leader was lost.
            let until_us = now.mono_us + core.settings.election_timeout_us;
            let decision = Decision { until_us, bytes: OVERHEAD, ..Decision::default() };
            self.by_attempt.insert(id.clone(), decision);
            self.bytes += OVERHEAD;
        }
        self.by_attempt.get_mut(id)
    }

    fn remove(&mut self, id: &AttemptId) -> Option<Decision> {
        self.by_attempt.remove(id).inspect(|decision| self.bytes -= decision.bytes)
    }
}
