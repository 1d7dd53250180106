//! When to campaign, and what to do while there is no leader.
//!
//! Followers time out in order of how good a leader each would be. So the first election after a
//! leader's death is usually unopposed, and won by the replica that can recover soonest.
//! With the default timeout of 500 ms, the first campaigns 550 ms after the leader's last
//! message, or at its next tick if the leader's link closes, and each next one 170 ms later. If the
//! leader was busy, all of them have a [head start](head_start_ticks) of up to 150 ms. After a
//! [hiccup](super::silence), all of them wait longer.
//!
//! Nothing here bears on safety. `journal/failover.md` says what each rule gains.

use super::leader::placement;
use super::raft::{Message, MessageType, Role};
use super::silence::Silence;
use super::{Context, Core, Milestone};
use crate::health::Load;
use crate::ids::{NodeId, Now, Regions, ReplicaId, majority};
use crate::message::PeerBody;
use crate::settings::TICK_US;

/// Timeouts double with each election that ends without a leader, in case disks or links are slow.
const MAX_DOUBLINGS: u32 = 2;
/// A replica that is cut off campaigns for as long as that lasts, so only this many are reported.
const REPORTED_CAMPAIGNS: u32 = 3;

/// What a replica goes by when it decides whether to campaign.
pub struct Election {
    /// The state of a seeded generator, which spreads out repeated campaigns.
    random: u64,

    last_leader: Option<LastLeader>,
    silence: Silence,
    /// When the leader's node closed its link, if it has sent no heartbeat since.
    hung_up_us: Option<u64>,
    /// We have refused our vote to a candidate whose log is shorter, and have not campaigned since.
    has_longer_log: bool,
    /// Our rank in the order of campaigning, once the leader is overdue. It is kept until we
    /// campaign: if news of other deaths moved several of us forward, all would campaign at once
    /// and split the vote.
    rank: Option<usize>,
    /// We have granted a pre-vote, and do not campaign against that candidate before this.
    yields_until_us: Option<u64>,
    /// How often we have campaigned since we last knew a leader.
    campaigns: u32,
    /// How many of those got as far as real votes, and ended without a leader.
    lost_elections: u32,
    /// When next to ask to join or, as a leader, to invite.
    call_at_us: u64,
    ticked_us: u64,
}

/// The other replica that led last.
#[derive(Clone, Copy)]
struct LastLeader {
    id: ReplicaId,
    heard_us: u64,
}

impl Election {
    pub fn new(core: &Core, seed: u64, now: Now) -> Election {
        Election {
            random: seed,
            last_leader: None,
            silence: Silence::new(core.raft.timeout_ticks()),
            hung_up_us: None,
            has_longer_log: false,
            rank: None,
            yields_until_us: None,
            campaigns: 0,
            lost_elections: 0,
            call_at_us: now.mono_us,
            ticked_us: now.mono_us,
        }
    }

    /// Who led before us, and when it was last known to be alive. If its link has closed, that time
    /// is the clock's beginning, so that it counts as long silent.
    pub fn last_leader(&self) -> Option<(ReplicaId, u64)> {
        let LastLeader { id, heard_us } = self.last_leader?;
        Some((id, if self.hung_up_us.is_some() { 0 } else { heard_us }))
    }

    /// A process that dies closes its links, so there is no need to sit out its silence. If the
    /// leader is alive after all, the others still hear it and refuse our pre-vote.
    pub fn note_hang_up(&mut self, core: &mut Core, node: NodeId, now: Now) {
        if core.known_leader().is_some_and(|leader| leader != core.id && leader.node() == node) {
            self.hung_up_us = Some(now.mono_us);
            core.raft.expire_lease();
        }
    }

    /// We must refuse our vote to a candidate whose log is shorter than ours.
    ///
    /// If it loses, it needed our vote, and so will the others with short logs. Nobody can [catch
    /// them up](super::raft::Raft::offer_catch_up) now that the term has moved on. So we campaign
    /// next, whatever our rank.
    pub fn note_shorter_candidate(&mut self, core: &Core, cx: &Context) {
        self.has_longer_log = cx.surroundings.health.can_work(core.id.node());
    }

    /// We have granted a pre-vote to `to`, or sent it the entries that it lacks.
    ///
    /// Its request for our vote should follow within a round trip. If we campaigned meanwhile, we
    /// might split the vote. We yield only once for each campaign of our own, since a candidate
    /// that hears nobody would ask for ever.
    pub fn note_pre_vote_granted(
        &mut self,
        core: &mut Core,
        cx: &Context,
        to: ReplicaId,
        is_sure: bool,
    ) {
        // A doubted candidate needs everybody, and may well be waiting for a node that is down.
        if core.is_sure() && !is_sure {
            return;
        }
        self.yields_until_us
            .get_or_insert(cx.now.mono_us + core.settings.election_timeout_us * 2 / 3);
        // If two campaign at the same moment, each grants the other's pre-vote, and they split the
        // vote. So one withdraws, by an order that both agree on, unless the other cannot hear it.
        let is_heard = cx.surroundings.health.reaches(core.id.node(), to.node());
        let comes_first = to.region() < core.id.region() || is_sure && !core.is_sure();
        if core.raft.role() == Role::PreCandidate && comes_first && is_heard {
            core.raft.withdraw_candidacy();
        }
    }

    /// The messages that Raft is to see now that `message` has come.
    pub fn pass(&mut self, message: Message) -> impl Iterator<Item = Message> + use<> {
        self.silence.pass(message, self.hung_up_us.is_some())
    }

    /// Call after Raft has seen a message of this `kind`. Only the leader's matter.
    pub fn heard(&mut self, core: &mut Core, from: ReplicaId, kind: MessageType, now: Now) {
        if core.known_leader() == Some(from) {
            // A heartbeat after a hang-up shows that the leader is alive, unless it comes within a
            // tick: that one may have been waiting in our host's queue.
            let is_same = self.last_leader.is_some_and(|leader| leader.id == from);
            let is_entries = kind == MessageType::MsgAppend;
            self.hung_up_us
                .take_if(|at_us| !is_same || !is_entries && now.mono_us > *at_us + TICK_US);
            self.last_leader = Some(LastLeader { id: from, heard_us: now.mono_us });
            self.yields_until_us = None;
            (self.campaigns, self.lost_elections) = (0, 0);
            self.has_longer_log = false;
            self.call_at_us = now.mono_us + core.settings.election_timeout_us;
        }
    }

    /// Lets one tick pass in Raft, in any role.
    pub fn tick(&mut self, core: &mut Core, cx: &mut Context) {
        let members = &core.committed.members;
        let is_alone = members.voters == [core.id] && members.outgoing.is_empty();
        let took_us = cx.now.mono_us.saturating_sub(self.ticked_us);
        self.ticked_us = cx.now.mono_us;
        self.silence.tick();
        if core.raft.role() == Role::Leader {
            (self.last_leader, self.campaigns, self.lost_elections) = (None, 0, 0);
            (self.hung_up_us, self.has_longer_log) = (None, false);
            core.raft.tick_leader(took_us);
            // The map has given our place to another node, whose replica may not know whom to ask.
            if !cx.surroundings.owners.contains(&core.id.node()) {
                self.call_if_due(core, cx, PeerBody::JoinInvitation);
            }
        } else if is_alone && !core.raft.has_ready() {
            if core.raft.persisted_index() == core.raft.last_index() {
                core.raft.campaign_alone();
            }
        } else {
            self.campaign_if_due(core, cx);
            // A replica that hears from no leader may be new, or may have been replaced. Only a
            // leader can say which.
            self.call_if_due(core, cx, PeerBody::JoinRequest);
        }
    }

    fn campaign_if_due(&mut self, core: &mut Core, cx: &mut Context) {
        let was_candidate = core.raft.role() == Role::Candidate;
        let base = core.raft.timeout_ticks();
        if let Some(leader) = core.known_leader() {
            if let Some(at_us) = self.hung_up_us {
                let since_us = cx.now.mono_us.saturating_sub(at_us);
                core.raft.backdate_lease(base + (since_us / TICK_US) as usize);
            } else if self.silence.is_excused() && cx.surroundings.health.can_work(leader.node()) {
                return;
            } else {
                core.raft.backdate_lease(self.silence.unexcused_ticks());
            }
        }
        if let Some(ticks) = head_start_ticks(core, cx)
            && core.raft.elapsed_ticks() + 1 + ticks == base
        {
            core.raft.shorten_lease(ticks);
        }
        let overdue = core.raft.elapsed_ticks() + 1 >= base;
        self.rank = overdue.then(|| self.rank.unwrap_or_else(|| self.choose_rank(core, cx)));
        let timeout = self.rank.map_or(base, |rank| self.timeout_ticks(rank, base));
        let is_yielding = self.yields_until_us.is_some_and(|until_us| cx.now.mono_us < until_us);
        // This tick adds one to what has elapsed, so a timeout of two more is not reached.
        let not_yet = if is_yielding { core.raft.elapsed_ticks() + 2 } else { 0 };
        if core.raft.tick_follower(timeout.max(not_yet)) {
            (self.yields_until_us, self.has_longer_log) = (None, false);
            if self.campaigns < REPORTED_CAMPAIGNS {
                core.report(cx, Milestone::Campaigning { last_index: core.raft.last_index() });
            }
            self.campaigns = self.campaigns.saturating_add(1);
            self.lost_elections += u32::from(was_candidate);
            self.random =
                self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        }
    }

    /// Sends `body` to all the others, at most once in an election timeout.
    fn call_if_due(&mut self, core: &Core, cx: &mut Context, body: PeerBody) {
        if cx.now.mono_us < self.call_at_us {
            return;
        }
        self.call_at_us = cx.now.mono_us + core.settings.election_timeout_us;
        core.tell_all(cx, body);
    }

    /// How many others should campaign before us. A node that cannot work comes after all that can.
    fn choose_rank(&self, core: &Core, cx: &Context) -> usize {
        let gone =
            self.last_leader.map_or(Regions::NONE, |leader| Regions::NONE.with(leader.id.region()));
        let up = Regions::all(core.settings.regions).without(gone).with(core.id.region());
        let ranking = placement::rank_candidates(core, cx, up);
        let rank = ranking.iter().position(|&(region, _)| region == core.id.region()).unwrap_or(0);
        let can_work = cx.surroundings.health.can_work(core.id.node());
        rank + if can_work { 0 } else { core.settings.regions }
    }

    /// How long to wait for a leader, if `base` is the election timeout.
    fn timeout_ticks(&self, rank: usize, base: usize) -> usize {
        // The order of ranks has failed once if we campaign again, so chance decides too.
        let jitter = if self.campaigns > 0 { (self.random >> 33) as usize % base } else { 0 };
        let wait = if self.has_longer_log { 0 } else { rank * base / 3 };
        // A tick more than the others' leases, so that theirs have run out when we ask.
        (base + 1 + wait + jitter) << self.lost_elections.min(MAX_DOUBLINGS)
    }
}

/// By how much the lease of a busy leader ends early, once it has been silent for a while.
///
/// A round of pre-votes disturbs nobody, and ends if the leader is heard. So it may run during the
/// last round trip of the timeout, and the term still changes no sooner than the timeout says. That
/// matters under load, where each moment without a leader adds to the next one's backlog.
fn head_start_ticks(core: &Core, cx: &Context) -> Option<usize> {
    let (base, geography) = (core.raft.timeout_ticks(), &cx.surroundings.geography);
    let leader = core.known_leader().filter(|_| core.raft.elapsed_ticks() >= base / 2)?;
    let all = Regions::all(core.settings.regions);
    let others = all.without(Regions::NONE.with(leader.region()));
    let round_us = |it| geography.reach_us(it, geography.nearest(it, others, majority(all.len())));
    let ticks = (others.iter().map(round_us).min()? + TICK_US / 2) / TICK_US;
    (cx.surroundings.health.of(leader.node()).load > Load::Light && geography.knows_all(all))
        .then_some((ticks as usize).min(base / 3))
}
