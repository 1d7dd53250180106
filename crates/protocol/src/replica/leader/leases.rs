//! Names the holders of read [leases](crate::lease), and grants their leases.
//!
//! Invariant: while a lease runs, every leader that can commit anything waits for its holder.
//!
//! - The holders are listed in a cell, and no lease is granted until the entry that lists its
//!   holder is committed. So every later leader finds the holder in its log.
//! - A majority confirms our term between the request and the grant. So every later leader takes
//!   office after the lease began, and it waits for each holder as if that had just asked.
//! - A holder leaves the list only when its last lease has surely ended.

use std::collections::VecDeque;

use onetrip_commands::Cells;

use super::phase::Phase;
use super::replication::Followers;
use super::tail::Tail;
use crate::codec;
use crate::deadline::TermTime;
use crate::ids::{Index, LeaderEpoch, Now, ReplicaId};
use crate::lease::{HONOURED_US, LONGEST_LAG_US, LeaseMessage, LeaseStart, RENEW_EVERY_US};
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};

/// Holds the encoded list of holders, unless that is empty.
const HOLDERS_CELL: &[u8] = b"\0holders";
/// A holder that has held the log up is not named again for this long, since it may well do so
/// again.
const PENALTY_US: u64 = 3_000_000;

/// One leader's account of the leases.
pub struct Leases {
    holders: Vec<Holder>,
    /// The cell lists replicas that are holders no more.
    is_cell_outdated: bool,
    /// Who is not to be named, and until when.
    penalised: Vec<(ReplicaId, u64)>,
    /// Where the log ended at each tick of the last [`LONGEST_LAG_US`].
    log_ends: VecDeque<(u64, Index)>,
    /// The grants that wait for a majority, each with the name of the confirmation that it needs.
    grants: VecDeque<(u128, ReplicaId, LeaseMessage)>,
    next_confirmation: u128,
    confirm_at_us: u64,
}

struct Holder {
    id: ReplicaId,
    /// An entry in which the cell lists it.
    named_at: Index,
    /// When its last lease has surely ended.
    until_us: u64,
}

impl Leases {
    /// Takes over the holders that the log lists. Call it before anything can be committed.
    pub fn inherit(core: &mut Core, cx: &Context, tail: &Tail, epoch: LeaderEpoch) -> Leases {
        cx.store.allow_disk_reads(true);
        let cell = tail.over(cx.store).get(HOLDERS_CELL);
        let ids: Vec<ReplicaId> = match cell.filter(|_| !broken(Break::NewLeaderForgetsHolders)) {
            Some(cell) => codec::decode(&cell).expect("a leader has encoded it"),
            None => Vec::new(),
        };
        let (named_at, until_us) = (epoch.first_index, cx.now.awake_us() + HONOURED_US);
        let holders = ids.iter().map(|&id| Holder { id, named_at, until_us }).collect();
        core.raft.set_holders(ids);
        Leases {
            holders,
            is_cell_outdated: false,
            penalised: Vec::new(),
            log_ends: VecDeque::new(),
            grants: VecDeque::new(),
            // A handoff may bring the term back to us, along with late answers to older questions.
            next_confirmation: u128::from(epoch.first_index) << 64,
            confirm_at_us: 0,
        }
    }

    /// Handles a request for a lease. A replica's first only makes it a holder. Call it only once
    /// the barrier is committed, so that a holder lacks no write of an earlier term.
    pub fn handle_ask(
        &mut self,
        core: &mut Core,
        cx: &Context,
        tail: &mut Tail,
        followers: &Followers,
        (from, start): (ReplicaId, LeaseStart),
    ) {
        if !core.settings.uses_leases()
            || !is_fit_to_hold(cx, tail, from)
            || !self.keeps_deadlines(core, cx.now)
        {
            return;
        }
        let (until_us, index) = (cx.now.awake_us() + HONOURED_US, core.committed.index);
        if let Some(holder) = self.holders.iter_mut().find(|holder| holder.id == from) {
            holder.until_us = until_us;
            if holder.named_at <= index || broken(Break::LeaseBeforeNamingCommits) {
                let grant = LeaseMessage::Grant { start, term: core.term(), index };
                self.grants.push_back((self.next_confirmation, from, grant));
            }
        } else if followers.is_caught_up(core, from)
            && self.penalised.iter().all(|&(id, _)| id != from)
        {
            self.holders.push(Holder { id: from, named_at: tail.open_index(core), until_us });
            self.tell_raft(core);
            self.log_holders(core, cx.now, tail);
        }
    }

    /// Whether no write can surface after a read, under a lease from now, that began after the
    /// write's [deadline](crate::deadline) and did not see it. The cutoff rules out the writes that
    /// have not run. Those that have are committed, or [are recent](crate::lease::unseen_until).
    fn keeps_deadlines(&self, core: &Core, now: Now) -> bool {
        let clock = core.clock(now);
        let end = TermTime { ms: clock.ms + HONOURED_US / 1000, ..clock };
        let is_recent_and_committed = |&(at_us, index): &(u64, Index)| {
            now.mono_us <= at_us + LONGEST_LAG_US && index <= core.committed.index
        };
        (end.is_reached_by(core.committed.replayable.cutoff) || broken(Break::LeaseWithoutCutoff))
            && (self.log_ends.iter().any(is_recent_and_committed)
                || broken(Break::LeaseWhileLogLags))
    }

    /// Stops waiting for the holders whose leases have ended, and has new grants confirmed.
    pub fn tick(&mut self, core: &mut Core, now: Now, phase: &Phase, tail: &mut Tail) {
        self.log_ends.retain(|&(at_us, _)| now.mono_us <= at_us + LONGEST_LAG_US);
        if core.settings.uses_leases() {
            self.log_ends.push_back((now.mono_us, tail.end_index(core)));
        }
        self.drop_lapsed(core, now);
        if self.is_cell_outdated && phase.has_logged_barrier() {
            self.log_holders(core, now, tail);
        }
        // A read just after a write waits for that write's entry.
        if core.raft.has_holders() {
            tail.hurry(core, now);
        }
        let is_wanted = self.grants.back().is_some_and(|grant| grant.0 == self.next_confirmation);
        if is_wanted && now.mono_us >= self.confirm_at_us {
            core.raft.confirm_lead(self.next_confirmation);
            self.next_confirmation += 1;
            self.confirm_at_us = now.mono_us + RENEW_EVERY_US / 3;
        }
    }

    fn drop_lapsed(&mut self, core: &mut Core, now: Now) {
        self.penalised.retain(|&(_, until_us)| now.mono_us < until_us);
        let early_us = if broken(Break::HolderDroppedEarly) { HONOURED_US * 3 / 4 } else { 0 };
        let count = self.holders.len();
        for lapsed in self.holders.extract_if(.., |it| it.until_us <= now.awake_us() + early_us) {
            if core.raft.is_held_back_by(lapsed.id) {
                self.penalised.push((lapsed.id, now.mono_us + PENALTY_US));
            }
        }
        if self.holders.len() < count {
            self.is_cell_outdated = true;
            self.tell_raft(core);
        }
    }

    fn tell_raft(&self, core: &mut Core) {
        core.raft.set_holders(self.holders.iter().map(|holder| holder.id).collect());
    }

    fn log_holders(&mut self, core: &mut Core, now: Now, tail: &mut Tail) {
        let value = core.raft.has_holders().then(|| codec::encode(&core.raft.holders()));
        tail.log_effects(vec![(HOLDERS_CELL.to_vec(), value)]);
        tail.close_by(core, now, 0);
        self.is_cell_outdated = false;
    }

    /// Takes out the grants that may now be sent, each with its holder.
    pub fn take_grants(&mut self, core: &mut Core) -> Vec<(ReplicaId, LeaseMessage)> {
        let unconfirmed = broken(Break::LeaseWithoutMajority).then_some(u128::MAX);
        let Some(confirmed) = core.raft.take_confirmed().max(unconfirmed) else {
            return Vec::new();
        };
        let count = self.grants.partition_point(|grant| grant.0 <= confirmed);
        self.grants.drain(..count).map(|(_, to, grant)| (to, grant)).collect()
    }
}

/// Every commit waits for a holder, so it must be healthy and not about to leave.
fn is_fit_to_hold(cx: &Context, tail: &Tail, id: ReplicaId) -> bool {
    tail.state().counts_alone(id) && cx.surroundings.health.can_hold_leases(id.node())
}

#[test]
fn a_node_that_was_slow_may_hold_a_lease_as_soon_as_it_keeps_up() {
    use crate::health::{Condition, Health, NodeHealth};

    let super::testing::Leading { mut host, leader } = super::testing::Leading::serving();
    let mut is_fit = |condition, slow_by_us| {
        let (id, health) =
            (host.core.id, NodeHealth { condition, slow_by_us, ..Default::default() });
        host.surroundings.health = Health::from_iter([(id.node(), health)]).into();
        host.step(|_, cx| is_fit_to_hold(cx, &leader.shard.tail, id))
    };
    assert!(is_fit(Condition::Fit, 0) && is_fit(Condition::Slow, 14_000));
    assert!(!is_fit(Condition::Slow, 200_000));
    assert!(!is_fit(Condition::Stalled, 0) && !is_fit(Condition::Leaving, 0));
}
