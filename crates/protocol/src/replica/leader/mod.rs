//! What a replica does only while it leads. All of it is dropped with the term.
//!
//! A new leader first finds what the witnesses hold ([`recovery`]), [`replay`]s that, and logs its barrier.
//! From the start of that replay it [`serve`]s: each request runs on
//! arrival against the [`tail`], and its reply goes out at once, with a verdict that tells the client what
//! it must hear from the replicas before it may believe that reply.

mod backlog;
mod bequest;
mod bulk;
mod cache;
mod conflicts;
mod homes;
mod members;
mod parked;
pub(super) mod placement;
mod recovery;
mod replay;
mod sending;
mod serve;
mod swap;
mod tail;
mod turns;
mod upkeep;
pub(super) mod vacancies;

use std::sync::Arc;

use onetrip_commands::Key;

use self::bulk::Bulk;
use self::conflicts::Conflicts;
use self::homes::Homes;
use self::members::Followers;
use self::parked::{Blocker, Parked};
use self::placement::Traffic;
use self::recovery::Recovery;
use self::replay::Replay;
use self::sending::Sender;
use self::tail::Tail;
use self::turns::{Licence, Turns};
use self::upkeep::Upkeep;
use self::vacancies::Vacancies;
use super::{Context, Core, Milestone, Status, Task};
use crate::entry::Op;
use crate::ids::{ClientId, Index, MAX_REGIONS, Now, ReplicaId};
use crate::message::{ClientBody, PeerBody, View, ViewVersion};

/// Operators see a hot key for this long after it has cooled.
const HOT_KEY_SHOWN_US: u64 = 10_000_000;

pub struct Leader {
    phase: Phase,
    view: Arc<View>,
    /// The view has changed since all clients were last told.
    must_announce: bool,
    tail: Tail,
    conflicts: Conflicts,
    homes: Homes,
    parked: Parked,
    followers: Followers,
    sender: Sender,
    bulk: Bulk,
    traffic: Traffic,
    upkeep: Upkeep,
    vacancies: Vacancies,
    /// The entry with our barrier.
    barrier_at: Index,
    /// When clients will have heard of the twin.
    twin_known_at_us: u64,
    /// By home region: the entry that last renamed its witnesses.
    renamed_at: [Index; MAX_REGIONS],
    misplaced_since_us: Option<u64>,
    settled: bool,
    last_warm_token: u64,
    turns: Turns,
    /// With when it was last found hot.
    hot_key: Option<(Key, u64)>,
}

enum Phase {
    Recovering(Recovery),
    Replaying(Replay),
    Serving,
    /// We log nothing more, and step down when the heir is heard from, or at this time.
    Bequeathed {
        heir: ReplicaId,
        until_us: u64,
    },
}

impl Leader {
    pub fn elected(core: &mut Core, cx: &mut Context, old_leader: Option<(ReplicaId, u64)>) -> Leader {
        let tail = Tail::inherit(core);
        // An heir's log has its predecessor's barrier, and every write of the term.
        let is_heir = tail.state().barrier_term == core.term();
        core.counters.elections_won += u64::from(!is_heir);
        let last_index = core.raft.raft.raft_log.last_index();
        core.report(cx, if is_heir { Milestone::Inherited } else { Milestone::Elected { last_index } });
        let recovery = if is_heir { None } else { Recovery::begin(core, cx, tail.state()) };
        let index = if recovery.is_some() { 0 } else { last_index };
        let mut leader = Leader {
            phase: Phase::Serving,
            view: view_of(core, &tail, index),
            // Clients send again at once, and their requests wait here for recovery to end.
            must_announce: true,
            tail,
            conflicts: Conflicts::default(),
            homes: Homes::default(),
            parked: Parked::default(),
            followers: Followers::new(core, cx.now, old_leader),
            sender: Sender::default(),
            bulk: Bulk::default(),
            traffic: Traffic::default(),
            upkeep: Upkeep::new(core, cx.now),
            vacancies: Vacancies::default(),
            barrier_at: Index::MAX,
            twin_known_at_us: 0,
            renamed_at: [0; MAX_REGIONS],
            misplaced_since_us: None,
            settled: false,
            // Tokens of an earlier term may still come back.
            last_warm_token: core.term() << 40,
            turns: Turns::default(),
            hot_key: None,
        };
        match recovery {
            Some(recovery) => leader.phase = Phase::Recovering(recovery),
            None => leader.log_barrier(core, cx),
        }
        leader
    }

    fn log_barrier(&mut self, core: &mut Core, cx: &mut Context) {
        self.barrier_at = self.tail.open_index(core);
        self.log_view_change(core, cx, Op::Barrier);
        self.phase = Phase::Serving;
        self.steer(core, cx);
    }

    /// Logs a change that clients must know of.
    fn log_view_change(&mut self, core: &mut Core, cx: &Context, op: Op) {
        self.tail.log(core, op);
        // Each view gets an entry of its own, so that its version names it.
        self.view = view_of(core, &self.tail, self.tail.open_index(core));
        self.tail.close(core, cx.now);
        self.must_announce = true;
    }

    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    fn is_serving(&self, core: &Core) -> bool {
        matches!(self.phase, Phase::Serving) && core.committed.index >= self.barrier_at
    }

    pub fn heard(&mut self, from: ReplicaId, now: Now) {
        self.followers.heard(from, now);
    }

    pub fn handle_ask_view(&self, core: &Core, cx: &mut Context, client: ClientId) {
        core.tell_client(cx, client, ClientBody::View(self.view.clone()));
        tell_committed(core, cx, client);
    }

    pub fn handle_peer(&mut self, core: &mut Core, cx: &mut Context, from: ReplicaId, body: PeerBody) {
        let state = self.tail.state();
        match (body, &mut self.phase) {
            (PeerBody::RecordIds { term, after, ids, more }, Phase::Recovering(recovery))
                if term == core.term() =>
            {
                recovery.handle_list(core, cx, state, from, after, (ids, more));
            }
            (PeerBody::Records { requests, .. }, Phase::Recovering(recovery)) => {
                recovery.handle_bodies(core, cx, requests);
            }
            (PeerBody::Records { requests, .. }, Phase::Serving) => self.adopt_orphans(core, cx, requests),
            (PeerBody::Orphans { ids }, _) => self.handle_orphans(core, cx, from, ids),
            (PeerBody::Knock, _) => self.handle_knock(core, cx, from),
            _ => {}
        }
    }

    pub fn handle_committed(&mut self, core: &mut Core, cx: &mut Context, clients: Vec<ClientId>) {
        clients.into_iter().for_each(|client| tell_committed(core, cx, client));
        if self.tail.commits(self.barrier_at, core.committed.index) {
            core.report(cx, Milestone::Serving);
        }
        self.tail.handle_committed(core.committed.index);
        self.homes.handle_committed(core.committed.index);
        // Needing two replicas of one region is a little slower, so a swap's steps do not wait for ticks.
        if self.tail.state().twin.is_some_and(|twin| twin.counts) && matches!(self.phase, Phase::Serving) {
            self.steer_swap(core, cx);
        }
    }

    pub fn handle_stored(&mut self, index: Index) {
        self.tail.handle_stored(index);
    }

    pub fn handle_warmed(&mut self, core: &mut Core, cx: &mut Context, token: u64) {
        self.sweep_if_warmed(core, cx, token);
        self.parked.wake(&Blocker::Disk(token));
        self.run_woken(core, cx, Licence::ReadDisk);
    }

    pub fn request_digest(&mut self, core: &mut Core, cx: &mut Context, id: u64) -> bool {
        let can_log = self.is_serving(core) && !self.tail.is_full(core);
        if can_log {
            self.tail.log(core, Op::Digest(id));
            self.tail.close(core, cx.now);
        }
        can_log
    }

    pub fn tick(&mut self, core: &mut Core, cx: &mut Context) {
        self.hot_key.take_if(|(_, found_us)| cx.now.mono_us > *found_us + HOT_KEY_SHOWN_US);
        self.followers.tick(core, cx.now);
        self.bulk.tick(core, cx.now, self.sender.slowest_working_follower(core, cx.now));
        if !self.bulk.is_holding() {
            self.parked.wake(&Blocker::Follower);
        }
        self.traffic.tick();
        self.conflicts.prune(core.committed.index);
        self.homes.prune(cx.now);
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.tick(core, cx, self.tail.state());
        }
        self.tidy(core, cx);
        self.steer(core, cx);
    }

    /// Does one slice of the work that is waiting.
    pub fn work(&mut self, core: &mut Core, cx: &mut Context) {
        if let Phase::Recovering(recovery) = &mut self.phase
            && recovery.is_done()
        {
            core.report(cx, Milestone::Fetched);
            self.phase = Phase::Replaying(Replay::new(recovery.take_backlog(core)));
        }
        self.run_woken(core, cx, Licence::Plain);
        self.work_off_queues(core, cx);
        self.give_turns(core, cx);
        self.sweep_if_due(core, cx);
    }

    pub fn flush(&mut self, core: &mut Core, cx: &mut Context) {
        if self.tail.close_at_us().is_some_and(|at_us| at_us <= cx.now.mono_us) {
            self.tail.close(core, cx.now);
        }
        self.sender.flush(core, cx.now, self.tail.is_all_committed());
        if std::mem::take(&mut self.must_announce) {
            cx.out.tasks.push(Task::Announce(self.view.clone()));
        }
    }

    pub fn flush_due_us(&self, core: &Core) -> Option<u64> {
        if self.has_queued_work(core) || self.parked.has_woken() {
            return Some(0);
        }
        self.tail.close_at_us().into_iter().chain(self.upkeep.due_us()).chain(self.turns.due_us).min()
    }

    pub fn describe(&self, core: &Core, status: &mut Status) {
        status.is_leader = true;
        status.serving = self.is_serving(core);
        status.settled = status.serving && self.settled && status.learners.is_empty();
        status.unordered_writes = self.tail.unordered_writes();
        status.hot_key = self
            .hot_key
            .as_ref()
            .and_then(|(key, _)| Some(String::from_utf8_lossy(key.user_name()?).into_owned()));
    }
}

fn view_of(core: &Core, tail: &Tail, index: Index) -> Arc<View> {
    let (voters, witnesses) = (tail.state().voters.clone(), tail.state().witnesses.clone());
    let version = ViewVersion { term: core.term(), index };
    Arc::new(View { version, leader: core.id, voters, twin: tail.state().twin, witnesses })
}

fn tell_committed(core: &Core, cx: &mut Context, client: ClientId) {
    core.tell_client(cx, client, ClientBody::Committed { term: core.term(), index: core.committed.index });
}
