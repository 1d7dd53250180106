//! Moves the lead, and changes each home's witnesses, towards where they serve clients best.
//!
//! - [`costs`] ranks the regions, by distance, health and where the writes come from ([`traffic`]).
//! - [`spreading`] shares the leading among regions when nodes are busy.
//! - [`ability`] notices that this leader can no longer commit.
//! - [`Rebalancer`] decides when a better place is worth the pause that a move costs.
//!
//! A wrong choice costs time, never safety. No entry is relayed round a link that is down. Instead
//! the lead goes to a region that everyone reaches, and each home gets witnesses that it reaches.

mod ability;
mod cause;
mod costs;
mod settled;
mod spreading;
#[cfg(test)]
mod tests;
mod traffic;

use self::ability::Ability;
pub use self::ability::{has_quorum, is_stranded};
pub use self::cause::cause;
use self::costs::rank;
pub use self::costs::{may_lead_after, rank_candidates, reached_from};
use self::settled::Settled;
use self::traffic::Traffic;
use super::replication::{Balance, Followers, Group};
use super::tail::Tail;
use crate::entry::Op;
use crate::health::{Condition, Load};
use crate::ids::{Index, Region, Regions, ReplicaId};
use crate::replica::{Context, Core};

// These are in multiples of the setting `placement_delay_us`.
/// How long a move that is not pressing is put off while a voter is down. One that is only
/// restarting is back by then, and has cost two handoffs fewer.
const OUTAGE_DELAY: f64 = 60.0;
/// The time over which a busy cluster gives shards to a recovering node or a stand-in. Its links
/// and caches are cold, and both nodes should say what one move has done before the next.
const COLD_NODE_SPAN: f64 = 4.0;
/// In place of that while a dead node's successor is short of credit. It has twice its work, and
/// each moment adds to a backlog that only spare capacity can work off.
const ORPHANS_SPAN: f64 = 1.0;
/// The time over which a slow node's shards leave it. It is long enough for a node that fills up
/// with them to say so, which takes 0.4 s.
const SHEDDING_SPAN: f64 = 2.0;
/// In place of that if it cannot keep up. Each moment then adds to the backlog that the next leader
/// must work off with a cold cache.
const URGENT_SHEDDING_SPAN: f64 = 0.5;
/// The time over which a node that has overflowed takes its shards back from a far region. It stops
/// as soon as it is full again.
const OVERFLOW_SPAN: f64 = 8.0;
/// The time over which a node that has been slow takes its shards back from leaders that cope. If
/// it is still unfit, it finds out while most are safe.
const TRIAL_SPAN: f64 = 30.0;

/// Watches where the lead and the witnesses are, and moves them.
#[derive(Default)]
pub struct Rebalancer {
    traffic: Traffic,
    ability: Ability,
    /// Since when another region has been a better place for the lead.
    misplaced_since_us: Option<u64>,
    /// When this node was last neither strained nor short of credit.
    coped_at_us: u64,
    is_overworked: bool,
    /// The commit index at the last tick but one, and at the last.
    commits: [Index; 2],
    /// The wait for a better place was about to end at this tick.
    is_nearly_due: bool,
    settled: Option<Settled>,
}

impl Rebalancer {
    /// Counts a write from a client in `region`.
    pub fn note_write(&mut self, region: Region) {
        self.traffic.note(region);
    }

    /// Brings what it watches up to date.
    pub fn tick(&mut self, core: &Core, cx: &Context) {
        self.traffic.tick();
        self.is_nearly_due = false;
        self.commits = [self.commits[1], core.raft.commit_index()];
        self.ability.tick(core, cx);
        let own = costs::health_of(core, cx, core.id.region());
        self.is_overworked = own.is_overworked();
        if !(own.is_strained || cx.surroundings.is_short_of_credit) {
            self.coped_at_us = cx.now.mono_us;
        }
    }

    /// Whether this node was both full and strained at the last tick.
    pub fn is_overworked(&self) -> bool {
        self.is_overworked
    }

    /// The lead and all witnesses have just been found where they belong.
    pub fn note_settled(&mut self, core: &Core, cx: &Context, group: &Group) {
        self.settled = self.is_all_well(core, cx, group).then(|| Settled::new(core, cx));
    }

    /// Whether nothing has happened since that could give them a better place.
    pub fn stays_settled(&mut self, core: &Core, cx: &Context, group: &Group) -> bool {
        let stays = self.settled.as_ref().is_some_and(|settled| settled.still_holds(core, cx))
            && self.is_all_well(core, cx, group);
        self.settled.take_if(|_| !stays);
        stays
    }

    fn is_all_well(&self, core: &Core, cx: &Context, group: &Group) -> bool {
        let (_, ready) = self.working_regions(core, cx, group.followers);
        ready == Regions::all(core.settings.regions) && !group.tail.is_lagging(core, cx.now)
    }

    /// Gives other witnesses to each home that needs them. Returns whether none did, and every
    /// earlier change is committed.
    pub fn rebalance_witnesses(&self, core: &mut Core, cx: &Context, group: &mut Group) -> bool {
        // Until a change commits, writes need the old witnesses and the new, and a lagging log
        // would make that long.
        if group.tail.is_lagging(core, cx.now) || self.ability.awaits_news(core, cx.now) {
            return false;
        }
        let (up, ready) = self.working_regions(core, cx, group.followers);
        let geography = costs::geography(core, cx, up);
        // Until we have heard for ourselves who is up, one that is not ready may well be dead.
        let doubtful =
            if group.followers.are_all_tested(core) { Regions::NONE } else { up.without(ready) };
        // A region that has been closed may still be the home of some tags.
        let named = Regions::all(group.tail.state().witnesses.len());
        let homes = named.union(cx.surroundings.health.gateways().map(|it| it.1).collect());
        for home in homes.iter() {
            let current = group.tail.state().witnesses_of(home);
            let up = up.without(doubtful.without(current));
            if let Some(witnesses) =
                costs::better_witnesses(core, cx, &geography, home, current, (up, ready))
            {
                group.change_view(core, cx.now, Op::NameWitnesses { home, witnesses });
            }
        }
        group.views.former_witnesses(homes, core.committed.index).is_empty()
    }

    /// Says whether the lead should move now, and where to.
    pub fn rebalance_leader(&mut self, core: &Core, cx: &Context, group: &Group) -> Balance {
        let (followers, here) = (group.followers, core.id.region());
        let (up, ready) = self.working_regions(core, cx, followers);
        let alive = up.union(cut_off(core, cx, up));
        let must_leave = !up.contains(here);
        let is_informed = costs::geography(core, cx, alive).knows_all(alive);
        let reaches_all = costs::reached_from(core, cx, here).covers(alive);
        // A region that we do not reach repeats its writes, so each leader would think that one the
        // busiest, and hand the shard to another that does the same.
        let share = |region| match reaches_all {
            true => self.traffic.share(region, alive),
            false => 1.0 / alive.len() as f64,
        };
        let mut ranking = rank(core, cx, alive, share);
        // While a region cannot write, the best that is ready beats waiting for the best of all.
        let candidates = if must_leave || alive != up { ready } else { up };
        // The ranking counts barred voters, but a leader needs a quorum of others to let them in.
        let would_strand = |region| !has_quorum(core, cx, region) && has_quorum(core, cx, here);
        ranking.retain(|&(region, _)| candidates.contains(region) && !would_strand(region));
        // Its backlog grows meanwhile, so it does not wait for the best place to catch up.
        let is_urgent = is_swamped(core, cx)
            || costs::is_in_overflow(core, cx)
            || is_short_for_an_orphan(core, cx, up);
        let voters = &core.committed.members.voters;
        let is_at_hand = |it: Region| group.may_take_over_soon(core, voters[usize::from(it)]);
        ranking.retain(|&(region, _)| !is_urgent || region == here || is_at_hand(region));
        let Some((better, is_slight)) = costs::better_leader(&ranking, here) else {
            self.misplaced_since_us = None;
            return if is_informed && up == ready { Balance::Steady } else { Balance::Changing };
        };

        // The backlog of a stall drains by itself, so the wait begins only once the stall is over.
        // But if links are down, the quorum that is left may be a slow one, and its stalls never
        // end. Nor do those of our own disk, for which the others do not wait, or of our overload.
        let is_disk_behind = core.raft.persisted_index() < core.raft.commit_index();
        let is_lagging = group.tail.is_lagging(core, cx.now) && !is_disk_behind;
        let is_stall = is_lagging && !followers.is_log_moving(core) && reaches_all && !is_urgent;
        self.misplaced_since_us.take_if(|_| is_stall);
        let mut since_us = *self.misplaced_since_us.get_or_insert(cx.now.mono_us);
        // Each handoff holds writes up, so the node that was elected in a dead one's place keeps
        // the shard while it copes. If the outage lasts it hands off all the same, to have room for
        // the next fault.
        if alive == up && is_standing_in(core, cx, up) {
            let outage_us = (OUTAGE_DELAY * core.settings.placement_delay_us as f64) as u64;
            since_us = self.coped_at_us.clamp(since_us, since_us + outage_us);
        }
        let is_idle_gain = is_slight && up.len() < core.settings.regions;
        let delay = if is_idle_gain { OUTAGE_DELAY } else { delay(core, cx, better, (up, alive)) };
        // A new leader takes a dead follower for up at first. Two that judged by that could trade
        // the shard for ever.
        let has_waited = |delays: f64| {
            (is_informed || !core.settings.leader_regions.is_empty())
                && followers.are_all_tested(core)
                && cx.now.mono_us
                    >= since_us + (delays * core.settings.placement_delay_us as f64) as u64
        };

        let due_us = since_us + (delay * core.settings.placement_delay_us as f64) as u64;
        let left_us = due_us.saturating_sub(cx.now.mono_us);
        self.is_nearly_due =
            !is_lagging && (1..=core.settings.election_timeout_us / 2).contains(&left_us);

        // Requests wait while the transferee takes whatever it lacks of the log, unless it is we
        // who hold that up.
        let transferee = voters[usize::from(better)];
        let is_quick =
            group.may_take_over(core, transferee) && (!is_lagging || !self.ability.can_commit());
        // But under an overload the log never stops lagging, and moving is the cure. So is it for a
        // region that cannot write at all. And for a leader that must leave, an election is worse.
        let is_pressed = is_urgent || has_waited(delay + 1.0) && needs_relief(core, cx);
        let is_worth_a_pause = (alive != up || is_pressed || must_leave)
            && followers.is_log_moving(core)
            && group.may_take_over_soon(core, transferee);
        let is_due = (must_leave || has_waited(delay)) && !self.ability.awaits_news(core, cx.now);
        if is_due && (is_quick || is_worth_a_pause) {
            Balance::HandOffTo(transferee)
        } else {
            Balance::Changing
        }
    }

    /// Puts a handoff off until a tick in which the log has committed something.
    ///
    /// The fast path is closed from the handoff entry until the transferee's barrier is committed,
    /// so a handoff into a stall would stop the writes that could have ridden it out. A young stall
    /// shows in no other way. An idle shard logs empty entries, from a little before it is due.
    pub fn await_log(
        &self,
        core: &mut Core,
        cx: &Context,
        tail: &mut Tail,
        next: Balance,
    ) -> Balance {
        // If we cannot commit, it is we who stall the log. And a swamped node's idle shards must
        // leave on time, so that each transferee can say that it is full before the next comes.
        if !self.ability.can_commit() || tail.unordered_writes() == 0 && is_swamped(core, cx) {
            return next;
        }
        let must_wait = matches!(next, Balance::HandOffTo(_)) && self.commits[0] == self.commits[1];
        let is_idle = core.raft.commit_index() == core.raft.last_index();
        if self.is_nearly_due || must_wait && is_idle {
            tail.close_even_if_empty(core, cx.now);
        }
        if must_wait { Balance::Changing } else { next }
    }

    /// Whether to step down and leave the others to hold an election. A leader that cannot commit
    /// hands off if it can, but that takes a committed barrier and settled members, which it may
    /// never see. Its heartbeats would then keep the others from campaigning. It stays only if none
    /// of them could do better.
    pub fn must_resign(&self, core: &Core, cx: &Context, followers: &Followers) -> bool {
        let could_lead = |region| ability::has_quorum(core, cx, region);
        self.ability.has_long_been_unable(core, cx.now)
            && self.working_regions(core, cx, followers).0.iter().any(could_lead)
    }

    /// The regions whose voter answers and can work, and those of them that are also caught up.
    fn working_regions(
        &self,
        core: &Core,
        cx: &Context,
        followers: &Followers,
    ) -> (Regions, Regions) {
        let works = |&id: &ReplicaId| {
            followers.is_up(core, id)
                && cx.surroundings.health.can_work(id.node())
                && (id != core.id || self.ability.can_commit())
        };
        let up = core.committed.members.voters.iter().copied().filter(works);
        let ready = up.clone().filter(|&id| followers.is_caught_up(core, id));
        (up.map(ReplicaId::region).collect(), ready.map(ReplicaId::region).collect())
    }
}

/// The regions that one of `up` reaches, though our link to them is down. What we last heard of
/// their health is out of date, and a message that is relayed to us does not let them write.
fn cut_off(core: &Core, cx: &Context, up: Regions) -> Regions {
    let reached = up.iter().map(|region| costs::reached_from(core, cx, region));
    let reached = reached.fold(Regions::NONE, Regions::union);
    reached.without(costs::reached_from(core, cx, core.id.region()))
}

/// Whether we lead a busy cluster's shard in place of a voter that is not `up`, and neither our
/// health nor our distance costs its clients anything.
fn is_standing_in(core: &Core, cx: &Context, up: Regions) -> bool {
    let own = costs::health_of(core, cx, core.id.region());
    own.condition < Condition::Slow
        && !own.is_cordoned
        && spreading::is_busy(core, cx, Regions::all(core.settings.regions))
        && spreading::is_free_here(core, cx, up)
        && spreading::assignment(core, cx, up).is_some_and(|it| !up.contains(it.usual))
}

/// Whether we lead in place of a voter that is not `up`, and requests wait for our credit.
fn is_short_for_an_orphan(core: &Core, cx: &Context, up: Regions) -> bool {
    cx.surroundings.is_short_of_credit
        && spreading::assignment(core, cx, up).is_some_and(|it| !up.contains(it.usual))
}

/// Whether this node is slow or busy, so that the lead weighs on it.
fn needs_relief(core: &Core, cx: &Context) -> bool {
    let own = costs::health_of(core, cx, core.id.region());
    own.condition == Condition::Slow || own.load > Load::Light
}

fn is_swamped(core: &Core, cx: &Context) -> bool {
    costs::health_of(core, cx, core.id.region()).is_swamped()
}

/// For how many placement delays the lead must have been better off in `to` before it moves there.
///
/// Under load a node's shards move one after another. Each new leader starts with a cold cache, and
/// a node that fills up has the time to say so before the rest arrive.
fn delay(core: &Core, cx: &Context, to: Region, (up, alive): (Regions, Regions)) -> f64 {
    let health = |region| costs::health_of(core, cx, region);
    let condition = |region| health(region).condition;
    let (own, is_busy) = (
        condition(core.id.region()),
        spreading::is_busy(core, cx, Regions::all(core.settings.regions)),
    );
    let usual = spreading::assignment(core, cx, alive).map(|assignment| assignment.usual);
    let is_usual = usual == Some(to);
    let is_between_stand_ins = usual.is_some_and(|it| up.contains(it) && it != core.id.region())
        && !is_usual
        && !health(core.id.region()).is_cordoned;
    let is_overflowing = costs::is_in_overflow(core, cx);
    let copes = !health(core.id.region()).is_overworked();
    let (first, span) = match own {
        // A node is slow only after more than a second of evidence, so there is nothing to wait
        // for.
        Condition::Slow if !is_busy => (0.0, 0.0),
        // The room that is left for an overflow is scarce, and soon taken.
        Condition::Slow if is_swamped(core, cx) && !is_overflowing => (0.0, URGENT_SHEDDING_SPAN),
        Condition::Slow => (0.0, SHEDDING_SPAN),
        _ if is_overflowing => (0.0, SHEDDING_SPAN),
        // Nodes hear of a death at different times, and for a moment it looks like a link that is
        // down.
        _ if alive != up || !is_busy => (1.0, 0.0),
        // The shard has moved once already, and the room that has appeared may not last.
        _ if is_between_stand_ins && copes => (OUTAGE_DELAY, COLD_NODE_SPAN),
        _ if is_short_for_an_orphan(core, cx, up) => (0.0, ORPHANS_SPAN),
        _ if health(to).is_strained && !spreading::is_free_here(core, cx, up) => {
            (1.0, OVERFLOW_SPAN)
        }
        _ if health(to).is_on_trial() => (1.0, if copes { TRIAL_SPAN } else { OVERFLOW_SPAN }),
        // When a whole cluster has just started, all are recovering, and leaders must still spread
        // promptly.
        Condition::Fit if condition(to) == Condition::Recovering => (1.0, COLD_NODE_SPAN),
        _ if is_usual => (0.25, 1.0),
        // A stand-in has led nothing, so its links for the log are as idle as a returning node's.
        _ => (0.25, COLD_NODE_SPAN),
    };
    first + span * costs::turn(core)
}
