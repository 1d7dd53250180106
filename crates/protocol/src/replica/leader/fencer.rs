//! Changes [the fence](crate::fence): shuts dead voters out, and lets returned and restarted ones
//! back in.
//!
//! A fence has a price. If others fail just as a fenced voter returns, it cannot make up their
//! majority. One whose process has ended could not anyway, since it comes back doubted, so it is
//! fenced at once. One that is only silent may be cut off, and is given time.
//!
//! A restarted member is *readmitted* by an entry that is committed without it. All that its
//! earlier runs have confirmed lies before that entry, and a candidate that has a forgotten vote of
//! theirs lacks it. Their witness records might still complete a write that reaches us later. So
//! the entry changes the view, and a write that was first sent in an earlier one does not count
//! that witness.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::replication::{Followers, Group};
use crate::entry::Op;
use crate::fence::Fence;
use crate::health::Condition;
use crate::ids::{Index, NodeId, Now, Regions, ReplicaId, majority};
use crate::message::PeerBody;
use crate::node::BootId;
use crate::replica::{Context, Core, Milestone};
use crate::sabotage::{Break, broken};
use crate::state::State;

/// Silent voters are fenced at once for this long after a resumption, which covers an election.
const RESUMPTION_STANDS_US: u64 = 5_000_000;

/// The election timeouts from a replica's first call within which it resumes, if it can.
const RESUMING_TIMEOUTS: u64 = 2;

/// What a leader goes by when it changes the fence.
pub struct Fencer {
    /// The last entry that has changed who is barred or excused, or else our first.
    changed_at: Index,
    began_us: u64,
    /// When each voter last showed us a sign of life, unless its node was stalled.
    seen_us: BTreeMap<ReplicaId, u64>,
    /// The run of each restarted member that we have logged an entry for.
    callers: BTreeMap<ReplicaId, Caller>,
    /// The last run that has called from each node, and when it first did.
    first_calls: BTreeMap<NodeId, (BootId, u64)>,
}

struct Caller {
    boot: BootId,
    index: Index,
    awaits_answer: bool,
}

/// Whether `id` has been readmitted, and has yet to confirm the entry for that.
pub fn is_catching_up(core: &Core, fence: &Fence, id: ReplicaId) -> bool {
    fence.readmission_of(id).is_some_and(|index| !has_confirmed(core, id, index))
}

/// The regions whose records must not complete a write that was first sent in the view of entry
/// `first_view`.
pub fn unfit_witnesses(core: &Core, state: &State, first_view: Index) -> Regions {
    let barred = state.fence.barred.iter().filter(|_| !broken(Break::CountBarredWitness));
    let restarted = state.fence.readmitted.iter().filter(|&&(id, index)| {
        (first_view < index || !has_confirmed(core, id, index)) && !broken(Break::CountEarlierRun)
    });
    let is_witness = |id: &&ReplicaId| {
        state.voters.contains(id) || state.incoming.is_some_and(|it| it.id == **id)
    };
    barred.chain(restarted.map(|(id, _)| id)).filter(is_witness).map(|id| id.region()).collect()
}

fn has_confirmed(core: &Core, id: ReplicaId, index: Index) -> bool {
    core.raft.progress(id).is_some_and(|progress| progress.matched >= index)
}

/// Whether those that pass `test` are a majority with so many to `spare`, in each half of a joint
/// configuration.
fn is_majority(core: &Core, spare: usize, test: impl Fn(ReplicaId) -> bool) -> bool {
    is_majority_by_half(core, spare, |id, _| test(id))
}

fn is_majority_by_half(
    core: &Core,
    spare: usize,
    test: impl Fn(ReplicaId, &[ReplicaId]) -> bool,
) -> bool {
    let members = &core.committed.members;
    [&members.voters, &members.outgoing].into_iter().all(|half| {
        half.is_empty()
            || half.iter().filter(|&&id| test(id, half)).count() >= majority(half.len()) + spare
    })
}

impl Fencer {
    pub fn new(first_index: Index, now: Now) -> Fencer {
        let (seen_us, callers, first_calls) = Default::default();
        Fencer { changed_at: first_index, began_us: now.mono_us, seen_us, callers, first_calls }
    }

    /// Notes a sign of life that Raft does not see.
    pub fn note_seen(&mut self, id: ReplicaId, now: Now) {
        self.seen_us.insert(id, now.mono_us);
    }

    /// Whether a commit may allow the next step, which then need not wait for a tick.
    pub fn awaits_commit(&self, fence: &Fence) -> bool {
        fence.barred.len() > fence.excused.len() || self.callers.values().any(|it| it.awaits_answer)
    }

    /// Takes the next step towards fencing just the voters that are dead. `stalled` is all that a
    /// replay has left, if the log may take that.
    pub fn advance(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        group: &mut Group,
        stalled: Option<Vec<Bytes>>,
    ) {
        let (members, health) = (&core.committed.members, &cx.surroundings.health);
        let fence = &group.tail.state().fence;
        let is_stalled = |id: ReplicaId| health.condition(id.node()) == Condition::Stalled;
        self.seen_us.retain(|&id, _| members.contains(id));
        for &id in members.voters.iter().chain(&members.outgoing) {
            if !fence.barred.contains(&id) && !is_stalled(id) && group.followers.is_up(core, id) {
                let heard_us = cx.now.mono_us.saturating_sub(group.followers.silence_us(id));
                // A new leader takes everybody for up, even a voter whose end it has seen.
                let end_us = core.ended.at_us(id.node()).filter(|_| !has_confirmed(core, id, 1));
                self.seen_us.insert(id, end_us.unwrap_or(heard_us));
            }
        }
        // Otherwise a voter may be the only witness that remembers a write of an earlier term.
        let has_all_writes = group.tail.state().barrier_term == core.term()
            || !group.tail.state().stalled.is_empty()
            || broken(Break::ExcuseBeforeBarrier);
        let next = self.next_fence(core, cx, group, has_all_writes || stalled.is_some());
        if (&next.barred, &next.excused) != (&fence.barred, &fence.excused) {
            let mut newly_excused = next.excused.iter().filter(|id| !fence.excused.contains(id));
            for id in newly_excused.clone() {
                core.report(cx, Milestone::Fenced { node: id.node() });
            }
            if newly_excused.next().is_some()
                && !has_all_writes
                && let Some(requests) = stalled
            {
                group.tail.log(core, Op::Stalled(requests));
            }
            group.tail.close(core, cx.now);
            self.changed_at = group.tail.open_index(core);
            group.tail.log(core, Op::Fence(Box::new(next)));
            group.tail.close(core, cx.now);
        }
        self.answer_callers(core, cx, &group.tail.state().fence);
    }

    fn next_fence(&self, core: &Core, cx: &Context, group: &Group, may_excuse: bool) -> Fence {
        let (members, fence) = (&core.committed.members, &group.tail.state().fence);
        let is_present = |id: ReplicaId| {
            let is_recent = |&at_us| cx.now.mono_us < at_us + core.settings.election_timeout_us;
            id == core.id
                || self.seen_us.get(&id).is_some_and(is_recent)
                    && cx.surroundings.health.condition(id.node()) != Condition::Stalled
        };
        let counts = |id| id == core.id || !fence.barred.contains(&id);
        let has_last_step = |id| counts(id) && has_confirmed(core, id, self.changed_at);
        // Such a region is among the faulty ones already, so it may as well have forgotten a step.
        let is_gone = |id, half: &[ReplicaId]| {
            counts(id)
                && (!is_present(id) || core.mute_peers.contains(&id.node()))
                && core.committed.barrier_term < core.term()
                && (core.lost_voters.contains(&id) || core.is_fence_overruled(fence, half))
        };
        let mut next = fence.clone();
        for &id in &fence.barred {
            let is_wanted = is_present(id) || is_only_cut_from_us(core, cx, group.followers, id);
            match (is_wanted || !members.contains(id), fence.excused.contains(&id)) {
                (true, true) => next.excused.retain(|&it| it != id),
                (true, false)
                    if is_majority_by_half(core, 0, |it, half| {
                        has_last_step(it) || is_gone(it, half)
                    }) || broken(Break::UnbarBeforeCommit) =>
                {
                    next.barred.retain(|&it| it != id)
                }
                (false, false)
                    if may_excuse
                        && (is_majority(core, 0, has_last_step)
                            || broken(Break::ExcuseBeforeCommit)) =>
                {
                    next.excused.push(id)
                }
                _ => {}
            }
        }
        for &id in members.voters.iter().chain(&members.outgoing) {
            // One that has stopped or has just fallen silent may be back in time to take the place
            // of one that is stopping. One that has crashed could not.
            let may_stand_in =
                !core.ended.has_crashed(id.node()) && !self.is_long_absent(core, cx.now, id);
            // Of several that have died together, the farthest seems to work for longest.
            let remains = |it: ReplicaId| {
                it != id
                    && !next.barred.contains(&it)
                    && !(may_stand_in && core.is_stopping(cx, it))
                    && works(core, group.followers, it)
                    && self.seen_us.get(&it).is_some_and(|&at| !core.ended.is_after(it.node(), at))
            };
            if !is_present(id)
                && !next.barred.contains(&id)
                && self.is_dead(core, cx, group.followers, id)
                && !group.tail.is_lagging(core, cx.now)
                && is_majority(core, 0, remains)
            {
                next.barred.push(id);
            }
        }
        next
    }

    /// Whether to fence a voter that is not present.
    fn is_dead(&self, core: &Core, cx: &Context, followers: &Followers, id: ReplicaId) -> bool {
        let health = &cx.surroundings.health;
        let voters = core.committed.members.voters.iter();
        let mut others = voters.filter(|&&it| it != id && followers.is_up(core, it));
        // One that another voter still reaches may be needed as soon as we fail. And a node counts
        // as stalled for a while after its disk has recovered.
        let is_of_no_use = health.condition(id.node()) == Condition::Stalled
            && !followers.is_caught_up(core, id)
            || others.clone().all(|it| !health.reaches(it.node(), id.node()));
        let are_others_restarting = others
            .any(|it| health.condition(it.node()) == Condition::Leaving)
            || core.resumed_us.is_some_and(|at_us| cx.now.mono_us < at_us + RESUMPTION_STANDS_US);
        core.ended.contains(id.node()) && !is_only_cut_from_us(core, cx, followers, id)
            || is_of_no_use && (self.is_long_absent(core, cx.now, id) || are_others_restarting)
    }

    fn is_long_absent(&self, core: &Core, now: Now, id: ReplicaId) -> bool {
        let absent_us = now.mono_us - self.seen_us.get(&id).unwrap_or(&self.began_us);
        absent_us >= core.settings.bounds.silent_voter_timeouts * core.settings.election_timeout_us
    }

    /// Readmits the run `boot` of a mute member. The leader must have logged its barrier.
    pub fn handle_call(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        group: &mut Group,
        from: ReplicaId,
        boot: BootId,
    ) {
        let can_confirm = |id: ReplicaId| {
            let is_stalled = cx.surroundings.health.condition(id.node()) == Condition::Stalled;
            id == core.id
                || group.followers.is_up(core, id)
                    && !core.mute_peers.contains(&id.node())
                    && (!is_stalled || group.followers.is_caught_up(core, id))
        };
        let first_call = self.first_calls.entry(from.node()).or_insert((boot, cx.now.mono_us));
        if first_call.0 != boot {
            *first_call = (boot, cx.now.mono_us);
        }
        let may_resume =
            cx.now.mono_us < first_call.1 + RESUMING_TIMEOUTS * core.settings.election_timeout_us;
        let may_be_gone = |id: ReplicaId| {
            core.is_stopping(cx, id) || !cx.surroundings.health.reaches(core.id.node(), id.node())
        };
        let can_confirm = |id| can_confirm(id) && !(may_resume && may_be_gone(id));
        match self.callers.get_mut(&from).filter(|caller| caller.boot == boot) {
            Some(caller) => caller.awaits_answer = true,
            // An entry that cannot be committed would only keep the caller from resuming. A voter
            // that is stopping may be gone at any moment, so resuming is given its chance first.
            None if !is_majority(core, 0, can_confirm) => {}
            None => {
                group.tail.close(core, cx.now);
                let (index, members) = (group.tail.open_index(core), &core.committed.members);
                let mut fence = group.tail.state().fence.clone();
                fence.readmitted.retain(|&(id, _)| id != from && members.contains(id));
                fence.readmitted.push((from, index));
                self.callers.retain(|&id, _| members.contains(id));
                self.callers.insert(from, Caller { boot, index, awaits_answer: true });
                group.change_view(core, cx.now, Op::Fence(Box::new(fence)));
                core.report(cx, Milestone::Readmitting { node: from.node() });
            }
        }
        self.answer_callers(core, cx, &group.tail.state().fence);
    }

    /// A barred caller is sure only once its bar has been lifted too, so that it then counts.
    fn answer_callers(&mut self, core: &Core, cx: &mut Context, fence: &Fence) {
        for (&id, caller) in &mut self.callers {
            if (caller.index <= core.committed.index || broken(Break::ReadmitBeforeCommit))
                && !fence.barred.contains(&id)
                && std::mem::take(&mut caller.awaits_answer)
            {
                let (term, index) = (core.term(), caller.index.max(self.changed_at));
                core.tell_peer(cx, id, PeerBody::Readmit { term, boot: caller.boot, index });
            }
        }
    }
}

/// Whether another voter still reaches `id`, though we do not. A link that is reset looks like the
/// end of a process at first.
fn is_only_cut_from_us(core: &Core, cx: &Context, followers: &Followers, id: ReplicaId) -> bool {
    let (health, own) = (&cx.surroundings.health, core.id.node());
    // A node that has just restarted has yet to miss anybody.
    let reaches_both = |it: &ReplicaId| {
        followers.is_up(core, *it)
            && !core.ended.contains(it.node())
            && health.reaches(it.node(), own)
            && health.reaches(it.node(), id.node())
    };
    !health.reaches(own, id.node())
        && health.can_work(id.node())
        && !core.ended.is_recent(id.node(), cx.now)
        && core.committed.members.voters.iter().any(reaches_both)
}

fn works(core: &Core, followers: &Followers, id: ReplicaId) -> bool {
    followers.is_nearly_caught_up(core, id) && !core.mute_peers.contains(&id.node())
}

/// Whether any one voter could restart and be let back in: by a majority without it, or else by
/// all who are not excused.
pub fn bears_restart(core: &Core, cx: &Context, followers: &Followers, fence: &Fence) -> bool {
    let is_fit = |id: ReplicaId| {
        works(core, followers, id)
            && cx.surroundings.health.can_work(id.node())
            && !fence.barred.contains(&id)
    };
    let is_excused = |id| fence.excused.contains(id) && core.committed.fence.excused.contains(id);
    let members = &core.committed.members;
    is_majority(core, 1, is_fit)
        || members.voters.iter().chain(&members.outgoing).all(|id| is_fit(*id) || is_excused(id))
}
