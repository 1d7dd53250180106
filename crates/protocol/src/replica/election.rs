//! When to stand for election, and what to do while there is no leader.
//!
//! Followers time out in order of how good a leader each would be. So the first election after a
//! leader's death is usually unopposed, and won by the replica that placement would have chosen anyway.

use raft::StateRole;
use raft::eraftpb::MessageType;

use super::leader::placement;
use super::{Context, Core, Milestone};
use crate::ids::{Index, NodeId, Now, Regions, ReplicaId};
use crate::message::{PeerBody, PeerMessage, Recipient};
use crate::settings::{ReplicaSettings, TICK_US};

const HEARTBEAT_TICKS: usize = 2;
/// Timeouts double with each election that ends without a leader, in case disks or links are slow.
const MAX_DOUBLINGS: u32 = 2;
const REPORTED_CAMPAIGNS: u32 = 3;

fn timeout_ticks(settings: &ReplicaSettings) -> usize {
    ((settings.election_timeout_us / TICK_US) as usize).max(2 * HEARTBEAT_TICKS)
}

pub fn raft_config(id: ReplicaId, settings: &ReplicaSettings, applied: Index) -> raft::Config {
    raft::Config {
        id: id.0,
        applied,
        election_tick: timeout_ticks(settings),
        max_election_tick: 64 * timeout_ticks(settings),
        heartbeat_tick: HEARTBEAT_TICKS,
        max_size_per_msg: settings.batch_bytes as u64,
        // The leader shuts even this window, and sends entries by its own.
        max_inflight_msgs: 1,
        check_quorum: true,
        pre_vote: true,
        // The next entry carries the commit index. The leader sends it alone only when there is none.
        skip_bcast_commit: true,
        ..raft::Config::default()
    }
}

pub struct Election {
    random: u64,
    /// Who led last, and when we last heard from it.
    last_leader: Option<(ReplicaId, u64)>,
    /// The leader's node closed its link, and has sent no heartbeat since.
    hang_up: Option<HangUp>,
    /// We have sent a candidate what it needs to win, so our own first campaign can wait.
    defers: bool,
    campaigns: u32,
    lost_elections: u32,
    /// When next to knock or, as a leader, to invite.
    call_at_us: u64,
}

#[derive(Clone, Copy)]
struct HangUp {
    at_us: u64,
    /// When the last of the leader's entries arrived, if that was later.
    quiet_from_us: u64,
}

impl Election {
    pub fn new(seed: u64, now: Now) -> Election {
        Election {
            random: seed,
            last_leader: None,
            hang_up: None,
            defers: false,
            campaigns: 0,
            lost_elections: 0,
            call_at_us: now.mono_us,
        }
    }

    pub fn last_leader(&self) -> Option<(ReplicaId, u64)> {
        self.last_leader.map(|(leader, heard_us)| (leader, if self.hang_up.is_some() { 0 } else { heard_us }))
    }

    /// A process that dies closes its links, so there is no need to sit out its silence. If the leader is
    /// alive after all, the others still hear it and refuse our pre-vote.
    pub fn note_hang_up(&mut self, core: &mut Core, node: NodeId, now: Now) {
        if core.known_leader().is_some_and(|leader| leader != core.id && leader.node() == node) {
            self.hang_up = Some(HangUp { at_us: now.mono_us, quiet_from_us: now.mono_us });
            core.raft.raft.election_elapsed = timeout_ticks(&core.settings);
        }
    }

    pub fn defer(&mut self) {
        self.defers = true;
    }

    pub fn heard(&mut self, core: &mut Core, from: ReplicaId, kind: MessageType, now: Now) {
        if core.known_leader() == Some(from) {
            // Its last heartbeats may have been waiting in the host's queue.
            let is_same = self.last_leader.is_some_and(|(leader, _)| leader == from);
            let is_entries = kind == MessageType::MsgAppend;
            self.hang_up.take_if(|hang_up| !is_same || !is_entries && now.mono_us > hang_up.at_us + TICK_US);
            // Entries that were held up on the way are no sign of life. But each would end our
            // campaign, so that waits for the last of them.
            if let Some(hang_up) = self.hang_up.as_mut().filter(|_| is_entries) {
                hang_up.quiet_from_us = now.mono_us;
                core.raft.raft.election_elapsed = timeout_ticks(&core.settings);
            }
            self.last_leader = Some((from, now.mono_us));
            (self.campaigns, self.lost_elections, self.defers) = (0, 0, false);
            self.call_at_us = now.mono_us + core.settings.election_timeout_us;
        }
    }

    pub fn tick(&mut self, core: &mut Core, cx: &mut Context) {
        let role = core.raft.raft.state;
        if role == StateRole::Leader {
            (self.last_leader, self.campaigns, self.lost_elections) = (None, 0, 0);
            (self.hang_up, self.defers) = (None, false);
            core.raft.tick();
            let is_owner = cx.surroundings.owners.contains(&core.id.node());
            if !is_owner && self.is_time_to_call(core, cx.now) {
                call(core, cx, PeerBody::Invite);
            }
            return;
        }
        let members = &core.committed.members;
        if members.voters == [core.id] && members.outgoing.is_empty() && !core.raft.has_ready() {
            let log = &core.raft.raft.raft_log;
            if log.persisted == log.last_index() {
                core.raft.campaign().expect("campaigning has no errors");
            }
            return;
        }
        // Raft draws its own timeout from an unseeded source whenever it likes, so ours is set each tick.
        let base = timeout_ticks(&core.settings);
        if let Some(HangUp { quiet_from_us, .. }) = self.hang_up.filter(|_| core.known_leader().is_some()) {
            let elapsed = &mut core.raft.raft.election_elapsed;
            *elapsed =
                (*elapsed).max(base + (cx.now.mono_us.saturating_sub(quiet_from_us) / TICK_US) as usize);
        }
        let overdue = core.raft.raft.election_elapsed + 1 >= base;
        let timeout = if overdue { self.timeout_ticks(core, cx, base) } else { base };
        core.raft.raft.set_randomized_election_timeout(timeout);
        if core.raft.tick() {
            // One that is cut off goes on standing for as long as that lasts.
            if self.campaigns < REPORTED_CAMPAIGNS {
                core.report(cx, Milestone::Standing { last_index: core.raft.raft.raft_log.last_index() });
            }
            self.campaigns = self.campaigns.saturating_add(1);
            self.lost_elections += u32::from(role == StateRole::Candidate);
            self.random = self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        }
        // A replica that hears from no leader may be new, or may have been replaced. Only a leader can say.
        if self.is_time_to_call(core, cx.now) {
            call(core, cx, PeerBody::Knock);
        }
    }

    fn is_time_to_call(&mut self, core: &Core, now: Now) -> bool {
        let is_time = now.mono_us >= self.call_at_us;
        if is_time {
            self.call_at_us = now.mono_us + core.settings.election_timeout_us;
        }
        is_time
    }

    fn timeout_ticks(&self, core: &Core, cx: &Context, base: usize) -> usize {
        let gone = self.last_leader.map_or(Regions::NONE, |(leader, _)| Regions::NONE.with(leader.region()));
        let up = Regions::all(core.settings.regions).without(gone).with(core.id.region());
        let ranking = placement::rank(core, cx, up, |_| 1.0 / up.len() as f64);
        let rank = ranking.iter().position(|&(region, _)| region == core.id.region()).unwrap_or(0);
        let leaving = cx.surroundings.leaving.contains(&core.id.node());
        let turn = rank + if leaving { core.settings.regions } else { 0 };
        let jitter = if self.campaigns > 0 { (self.random >> 33) as usize % base } else { 0 };
        let has_late_entries = self.hang_up.is_some_and(|hang_up| hang_up.quiet_from_us > hang_up.at_us);
        let deference = if self.defers && self.campaigns == 0 { base } else { 0 };
        let wait = turn * base / 3 + usize::from(has_late_entries) + deference;
        // A tick more than the others' leases, so that theirs have run out when we ask.
        (base + 1 + wait + jitter) << self.lost_elections.min(MAX_DOUBLINGS)
    }
}

/// Sends `body` to every node that has, or should have, a replica of the shard.
fn call(core: &Core, cx: &mut Context, body: PeerBody) {
    let members = core.committed.members.all().map(ReplicaId::node);
    let mut nodes: Vec<_> = members.chain(cx.surroundings.owners.iter().copied()).collect();
    nodes.sort_unstable();
    nodes.dedup();
    for node in nodes.into_iter().filter(|&node| node != core.id.node()) {
        cx.out.to_peers.push(PeerMessage { from: core.id, to: Recipient::Node(node), body: body.clone() });
    }
}
