//! When to campaign, and what to do while there is no leader.
//!
//! Followers time out in order of how good a leader each would be. So the first election after a
//! leader's death is usually unopposed, and won by the replica that can recover soonest.
//! With the default timeout of 500 ms, the first campaigns 550 ms after the leader's last
//! message, or at once if the leader's link closes or its [pulses](crate::node::Pulses) stop. Each
//! next one follows 170 ms later. If the leader was busy, all of them have a [head
//! start](head_start_ticks) of up to 150 ms. After a [hiccup](super::silence), all of them wait
//! longer.
//!
//! Nothing here bears on safety. `journal/failover.md` says what each rule gains.

use super::leader::placement;
use super::raft::{Message, MessageType, Role};
use super::silence::Silence;
use super::{Context, Core, Milestone};
use crate::health::{Condition, Load};
use crate::ids::{NodeId, Now, Regions, ReplicaId, Term};
use crate::message::{Ballot, PeerBody};
use crate::node::Suspicion;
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
    /// We have led without committing a barrier, and have heard of no other leader since.
    has_led_in_vain: bool,
    silence: Silence,
    /// Set if the leader seems to be gone, and has sent no heartbeat since.
    hint: Option<Hint>,
    /// The last request for a pre-vote that we have ignored for the leader's sake, and when it
    /// came.
    ignored: Option<(u64, ReplicaId, Box<Ballot>)>,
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

/// A sign that the leader is gone.
#[derive(Clone, Copy)]
struct Hint {
    at_us: u64,
    /// If its pulses have stopped: its term, and when the patience with it ends. Otherwise its node
    /// has closed its link.
    suspicion: Option<(Term, u64)>,
}

impl Election {
    pub fn new(core: &Core, seed: u64, now: Now) -> Election {
        Election {
            random: seed,
            last_leader: None,
            has_led_in_vain: false,
            silence: Silence::new(core.raft.timeout_ticks()),
            hint: None,
            ignored: None,
            has_longer_log: false,
            rank: None,
            yields_until_us: None,
            campaigns: 0,
            lost_elections: 0,
            call_at_us: now.mono_us,
            ticked_us: now.mono_us,
        }
    }

    /// Who led before us, and when it was last known to be alive. If it seems to be gone, that time
    /// is the clock's beginning, so that it counts as long silent.
    pub fn last_leader(&self) -> Option<(ReplicaId, u64)> {
        let LastLeader { id, heard_us } = self.last_leader?;
        Some((id, if self.hint.is_some() { 0 } else { heard_us }))
    }

    /// A process that dies closes its links, so there is no need to sit out its silence. If the
    /// leader is alive after all, the others still hear it and refuse our pre-vote.
    pub fn note_hang_up(&mut self, core: &mut Core, cx: &mut Context, node: NodeId) {
        self.take_hint(core, cx, node, None);
    }

    /// The same for a node whose pulses have stopped, unless it is known for its hiccups.
    pub fn note_suspicion(&mut self, core: &mut Core, cx: &mut Context, suspicion: Suspicion) {
        let Suspicion { node, overdue_in_us } = suspicion;
        let is_slow = cx.surroundings.health.condition(node) == Condition::Slow;
        if self.hint.is_none() && !is_slow && !self.silence.has_had_hiccup() {
            self.take_hint(core, cx, node, Some((core.term(), cx.now.mono_us + overdue_in_us)));
        }
    }

    fn take_hint(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        node: NodeId,
        suspicion: Option<(Term, u64)>,
    ) {
        if core.known_leader().is_some_and(|leader| leader != core.id && leader.node() == node) {
            self.hint = Some(Hint { at_us: cx.now.mono_us, suspicion });
            core.raft.expire_lease();
            if self.choose_rank(core, cx) == 0 {
                self.campaign_if_due(core, cx);
            }
        }
    }

    /// The pulses of `node` go on after all. Returns its appends that have waited meanwhile.
    pub fn note_pulse(&mut self, core: &mut Core, node: NodeId, now: Now) -> Vec<Message> {
        let is_current =
            self.hint.and_then(|it| it.suspicion).is_some_and(|it| it.0 == core.term());
        let leader = self.last_leader.map(|it| it.id).filter(|it| it.node() == node);
        let Some(leader) = leader.filter(|_| is_current && !self.has_given_up_leader(now)) else {
            return Vec::new();
        };
        core.raft.renew_lease(leader);
        (self.hint, self.yields_until_us, self.campaigns) = (None, None, 0);
        self.silence.take_late()
    }

    /// Whether the leader has outlasted our patience, and a candidate has our pre-vote.
    ///
    /// That candidate has begun the next term by now, which will depose the leader even if it has
    /// woken. If we went back to it, we would refuse our vote, and the shard would have no leader.
    fn has_given_up_leader(&self, now: Now) -> bool {
        self.hint.and_then(|it| it.suspicion).is_some_and(|it| it.1 <= now.mono_us)
            && self.yields_until_us.is_some_and(|until_us| now.mono_us < until_us)
    }

    /// Keeps a request for a pre-vote that has come while we follow a leader. Its sender may only
    /// have had the same hint a moment before us, and would not ask again for half a second.
    pub fn note_ignored(&mut self, from: ReplicaId, request: &Ballot, now: Now) {
        self.ignored = Some((now.mono_us, from, Box::new(request.clone())));
    }

    /// That request, if it is recent and we have had a hint since.
    pub fn take_ignored(&mut self, now: Now) -> Option<(ReplicaId, Ballot)> {
        let (at_us, from, request) = self.ignored.take_if(|_| self.hint.is_some())?;
        (now.mono_us < at_us + 3 * TICK_US).then_some((from, *request))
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
        // vote. So one withdraws, by an order that both agree on, unless the other cannot hear it
        // or cannot win.
        let is_heard = cx.surroundings.health.reaches(core.id.node(), to.node());
        let may_win = placement::has_quorum(core, cx, to.region())
            || !placement::has_quorum(core, cx, core.id.region());
        let comes_first = to.region() < core.id.region() || is_sure && !core.is_sure();
        if core.raft.role() == Role::PreCandidate && comes_first && is_heard && may_win {
            core.raft.withdraw_candidacy();
        }
    }

    /// The messages that Raft is to see now that `message` has come.
    pub fn pass(&mut self, message: Message, now: Now) -> impl Iterator<Item = Message> + use<> {
        let is_given_up = message.msg_type == MessageType::MsgHeartbeat
            && self.has_given_up_leader(now)
            && self.last_leader.is_some_and(|it| it.id.0 == message.from);
        (!is_given_up)
            .then(|| self.silence.pass(message, self.hint.is_some()))
            .into_iter()
            .flatten()
    }

    /// Call after Raft has seen a message of this `kind`. Only the leader's matter.
    pub fn heard(&mut self, core: &mut Core, from: ReplicaId, kind: MessageType, now: Now) {
        if core.known_leader() == Some(from) {
            // A heartbeat after a hint shows that the leader is alive, unless it comes within a
            // tick: that one may have been waiting in our host's queue.
            let is_same = self.last_leader.is_some_and(|leader| leader.id == from);
            let is_entries = kind == MessageType::MsgAppend;
            self.hint.take_if(|it| !is_same || !is_entries && now.mono_us > it.at_us + TICK_US);
            self.last_leader = Some(LastLeader { id: from, heard_us: now.mono_us });
            self.yields_until_us = None;
            (self.campaigns, self.lost_elections) = (0, 0);
            (self.has_longer_log, self.has_led_in_vain) = (false, false);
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
            (self.hint, self.has_longer_log) = (None, false);
            self.has_led_in_vain = core.committed.barrier_term < core.term();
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
            if let Some(Hint { at_us, .. }) = self.hint {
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
            // Most suspicions end within moments.
            let is_early = |it: Hint| it.suspicion.is_some_and(|it| cx.now.mono_us < it.1);
            if self.campaigns < REPORTED_CAMPAIGNS && !self.hint.is_some_and(is_early) {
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

    /// How many others should campaign before us. Voters that have a quorum go first, since one
    /// without could win by votes that come one way, and then commit nothing. One that we do not
    /// reach may only seem to have one, since its news does not arrive.
    ///
    /// A node that cannot work waits out all the ranks, and so does one that has just led in vain
    /// and is stranded. Others may only seem stranded, until the news of a death has gone round.
    fn choose_rank(&self, core: &Core, cx: &Context) -> usize {
        let gone =
            self.last_leader.map_or(Regions::NONE, |leader| Regions::NONE.with(leader.id.region()));
        let up = Regions::all(core.settings.regions).without(gone).with(core.id.region());
        let mut ranking = placement::rank_candidates(core, cx, up);
        let reached = placement::reached_from(core, cx, core.id.region());
        let is_sound = |region| reached.contains(region) && placement::has_quorum(core, cx, region);
        ranking.sort_by_key(|&(region, _)| !is_sound(region));
        let rank = ranking.iter().position(|&(region, _)| region == core.id.region()).unwrap_or(0);
        let could_lead = cx.surroundings.health.can_work(core.id.node())
            && !(self.has_led_in_vain && placement::is_stranded(core, cx));
        rank + if could_lead { 0 } else { core.settings.regions }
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
    let round_us = geography.quickest_round_without_us(leader.region(), core.settings.regions)?;
    let ticks = ((round_us + TICK_US / 2) / TICK_US) as usize;
    (cx.surroundings.health.of(leader.node()).load > Load::Light).then_some(ticks.min(base / 3))
}
