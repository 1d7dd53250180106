//! What a replica does only while it leads. All of it is dropped when the replica stops leading.
//!
//! Unlike a plain Raft leader, this one runs a write *before* the write is committed, and replies
//! at once. The reply carries a commit rule, which tells the client what it must hear from the
//! witnesses or the followers before it may believe the reply. Everything here follows from that:
//! the leader needs the shard's contents as of the end of its log, it must know which keys have
//! uncommitted writes, and a new leader must recover the writes that only witnesses hold.
//!
//! [`Leader`] owns the parts below, and passes the replica's events to them. A part uses only those
//! that are listed below it.
//!
//! | Part | Job |
//! |---|---|
//! | [`maintenance`] | Background work: expiry, idle sessions, and records whose client died |
//! | [`pipeline`] | A request's way from arrival to reply. Start with [`pipeline::write`] |
//! | [`transactions`] | What the leaders of several shards do together |
//! | [`leases`] | Names the replicas that may answer reads by themselves |
//! | [`new_term`] | Picks the moment to campaign again, for a replica that has restarted |
//! | [`phase`] | How far this leader has got: recovering, replaying, serving or handed off |
//! | [`recovery`] | Finds and replays the writes that completed on the fast path alone |
//! | [`handoff`] | Passes the lead to another replica without an election |
//! | [`placement`] | Decides which region should lead, and which should be witnesses |
//! | [`fencer`] | Shuts dead voters out of the quorums, and lets restarted ones back in |
//! | [`membership`] | Adds learners and replaces voters |
//! | [`replication`] | Sends the log to the followers, and tracks how they are doing |
//! | [`shard`] | Logs changes to keys, and keeps the indexes by key up to date |
//! | [`parked`] | The requests that cannot run yet |
//! | [`tail`] | The open log entry, and the shard's contents as of the end of the log |

mod fencer;
mod handoff;
mod leases;
mod maintenance;
mod membership;
mod new_term;
mod parked;
mod phase;
mod pipeline;
pub(super) mod placement;
mod recovery;
mod replication;
mod shard;
mod tail;
#[cfg(test)]
pub(super) mod testing;
mod transactions;

use std::sync::Arc;

use onetrip_commands::Key;
use onetrip_commands::transaction::{self, Step};

use self::fencer::Fencer;
use self::handoff::OutgoingHandoff;
use self::leases::Leases;
use self::maintenance::{Maintenance, orphans};
use self::membership::Membership;
use self::new_term::NewTerm;
use self::parked::{Blocker, Work, Write};
use self::phase::Phase;
pub(super) use self::pipeline::RateLimiter;
use self::pipeline::{Pipeline, Throttles};
use self::placement::Rebalancer;
use self::recovery::{Recovery, Replay};
pub use self::replication::Followers;
use self::replication::{Balance, Demand, Group, Sender};
use self::shard::{Flusher, LastingLocks, LockState, Shard};
pub(super) use self::shard::{TagSearch, marks_from};
pub(super) use self::tail::Unstored;
pub use self::tail::{Cache, CellNames, HotCells, LogMark, STANDBY_PARTS, Sought, Standby};
use self::transactions::Transactions;
use super::{Context, Core, Milestone, Status, WarmId};
use crate::deadline::Deadline;
use crate::entry::{Marker, Op};
use crate::fence::Fence;
use crate::ids::{ClientId, Index, LeaderEpoch, Now, ReplicaId};
use crate::lease::LeaseMessage;
use crate::message::{
    Class, ClientBody, Execute, PeerBody, Read, Request, ToReplica, View, ViewVersion,
};
use crate::node::BootId;
use crate::prefetch::prefetch_value;
use crate::sabotage::{Break, broken};

/// The processor can wait for only so many places at once.
const PREFETCHED_KEYS: usize = 4;

/// One replica's time as the leader of its shard.
pub struct Leader {
    epoch: LeaderEpoch,
    phase: Phase,
    shard: Shard,
    flusher: Flusher,
    leases: Leases,
    throttles: Throttles,
    transactions: Transactions,
    maintenance: Maintenance,
    followers: Followers,
    sender: Sender,
    membership: Membership,
    fencer: Fencer,
    rebalancer: Rebalancer,
    /// Set once a member has restarted in this term.
    new_term: Option<NewTerm>,
    /// When we last looked, the members, the witnesses and the leader were all where they belong.
    is_settled: bool,
    /// At the last tick, every voter was in its place and at work.
    voters_are_fit: bool,
    /// At the last tick, any one voter could have restarted and been let back in.
    bears_restart: bool,
    /// As of the last slice of work. Until the date is known, the queues wait for ticks.
    knows_date: bool,
}

impl Leader {
    /// Takes office, after an election or a handoff. `old_leader` is the last leader that this
    /// replica heard from, and when.
    pub fn elected(
        core: &mut Core,
        cx: &mut Context,
        old_leader: Option<(ReplicaId, u64)>,
    ) -> Leader {
        // Raft has just appended the empty entry with which every leader begins.
        let epoch = LeaderEpoch { term: core.term(), first_index: core.raft.last_index() };
        let mut shard = Shard::inherit(core, cx.now);
        shard.gate.refresh(cx, &shard.tail, epoch.first_index);
        // An inherited release is committed before the barrier, which opens the fast path.
        shard.lock = LockState::load(cx, &shard.tail, 0);
        shard.lasting_locks = LastingLocks::inherit(cx, &shard.tail);
        let state = shard.tail.state();
        // A handoff keeps the term, so a transferee's log has a barrier of this term already. It
        // also has every write of the term, so there is nothing to recover.
        let recovery = if state.barrier_term == core.term() {
            core.report(cx, Milestone::HandoffAccepted);
            None
        } else {
            core.counters.elections_won += 1;
            core.report(cx, Milestone::Elected { last_index: epoch.first_index });
            Recovery::begin(core, cx, state).map(Box::new)
        };
        let barrier = shard.tail.open_index(core);
        let mut leader = Leader {
            epoch,
            phase: recovery.map_or(Phase::Serving { barrier }, Phase::Recovering),
            flusher: Flusher::inherit(cx, &shard.tail),
            leases: Leases::inherit(core, cx, &shard.tail, epoch),
            shard,
            throttles: Throttles::default(),
            transactions: Transactions::new(epoch),
            maintenance: Maintenance::new(core, cx.now),
            followers: Followers::new(core, cx.now, old_leader),
            sender: Sender::default(),
            membership: Membership::new(core),
            fencer: Fencer::new(epoch.first_index, cx.now),
            rebalancer: Rebalancer::default(),
            new_term: None,
            is_settled: false,
            voters_are_fit: false,
            bears_restart: false,
            knows_date: cx.now.knows_date(),
        };
        if leader.phase.has_logged_barrier() {
            leader.log_barrier(core, cx);
        }
        leader
    }

    /// `None` while any request is parked, since the next may wake it.
    pub fn calm(&self) -> Option<LogMark> {
        self.shard.parked.is_empty().then(|| self.shard.tail.mark())
    }

    /// Starts to fetch the fields that every request uses.
    pub fn prefetch_fields(&self) {
        let Shard { tail, views, conflicts, parked, .. } = &self.shard;
        prefetch_value(&self.throttles);
        prefetch_value(views.current());
        prefetch_value(conflicts);
        prefetch_value(parked);
        tail.prefetch_fields();
    }

    /// Starts to fetch what a command will look up.
    pub fn prefetch_slots(&self, core: &Core, keys: &[Key], program: &[u8]) -> Sought {
        let keys = &keys[..keys.len().min(PREFETCHED_KEYS)];
        prefetch_value(&self.view().version);
        self.shard.conflicts.prefetch(keys);
        self.shard.tail.prefetch_slots(core, keys, program)
    }

    /// Waits for those slots, and starts to fetch their cells' names, or else the whole cells.
    pub fn prefetch_cells(&self, sought: &Sought, is_whole: bool) {
        self.shard.tail.prefetch_cells(sought, is_whole);
    }

    /// Handles a client's write. See [`pipeline::write`].
    pub fn handle_write(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        request: Request,
        execute: Execute,
        class: Class,
    ) {
        // A connection keeps its stream if it logs in again, as a writer. But a decision is marked
        // only if all its requests read. A lock runs none of them, and a release will follow it.
        let is_decision = || Step::heading(&request.command).is_some_and(|it| !it.takes_locks);
        let class = match class {
            Class::Readers if request.command.read_only || is_decision() => Class::Readers,
            _ => Class::Plain,
        };
        self.rebalancer.note_write(request.region);
        if self.shard.parked.is_full(&core.settings, class) {
            self.shard.parked.note_no_room(request.id, cx.now);
        }
        self.shard.views.update_client(core, cx, request.id.session.client, execute.view);
        // Its client may only have misjudged our clock. It will send the write again, with a later
        // deadline or to give it up. A step that is late only for leases would hold its locks.
        if request.deadline != Deadline::Passed
            && request.deadline.is_overdue(core.deadline_clock(cx.now))
            && (request.deadline.is_overdue(core.clock(cx.now)) || !Step::is_step(&request.command))
            && self.shard.tail.state().is_new(request.id)
        {
            return self.shard.views.tell(core, cx, request.id.session.client);
        }
        let first_view = execute.view.index.filter(|_| execute.view.term == core.term());
        let first_view = first_view.unwrap_or(0);
        let write = Write { class, first_view, ..Write::new(request, execute.witnesses) };
        self.pipeline(core, cx).admit(Work::Write(write));
    }

    /// Handles a client's read. `view` is the version that the client has.
    pub fn handle_read(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        read: Read,
        view: ViewVersion,
        class: Class,
    ) {
        self.shard.views.update_client(core, cx, read.session.client, view);
        self.pipeline(core, cx).admit(Work::read(read, class));
    }

    /// Tells a client the view and the commit index.
    pub fn handle_ask_view(&mut self, core: &Core, cx: &mut Context, client: ClientId) {
        self.shard.views.tell(core, cx, client);
        tell_committed(core, cx, client);
    }

    /// Tells a client the age by which it is to stamp its sends under ONCE.
    pub fn handle_ask_age(&self, core: &Core, cx: &mut Context, client: ClientId) {
        let age_ms = match broken(Break::UncommittedAgeTold) {
            true => self.shard.tail.age_ms(cx.now),
            false => core.committed.age_ms,
        };
        core.tell_client(cx, client, ClientBody::Age(age_ms));
    }

    /// Handles a peer's message that is neither Raft's nor for the witness.
    pub fn handle_peer(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        from: ReplicaId,
        body: PeerBody,
    ) {
        match (body, &mut self.phase) {
            (PeerBody::RecordIds { term, page, .. }, Phase::Recovering(recovery))
                if term == core.term() =>
            {
                recovery.handle_list(core, cx, self.shard.tail.state(), from, page);
            }
            (PeerBody::Records { requests, .. }, Phase::Recovering(recovery)) => {
                let orphans = broken(Break::OrphansBeforeBarrier).then(|| requests.clone());
                recovery.handle_bodies(core, cx, requests);
                orphans.inspect(|it| orphans::adopt(&mut self.pipeline(core, cx), it));
            }
            (PeerBody::Records { requests, .. }, Phase::Serving { .. }) => {
                orphans::adopt(&mut self.pipeline(core, cx), &requests);
            }
            (PeerBody::Orphans { ids }, _) => {
                let bodies = orphans::fetch(core, cx, &self.phase, &self.shard.tail, from, ids);
                orphans::adopt(&mut self.pipeline(core, cx), &bodies);
            }
            (PeerBody::FromShard(message) | PeerBody::ForwardedFromShard(message), _) => {
                self.pipeline(core, cx).handle_shard_message(*message);
            }
            (PeerBody::LacksRecord { after }, _) => {
                self.sender.handle_missed_record(core, cx.now, from, after);
                self.shard.tail.hurry(core, cx.now);
            }
            (PeerBody::Lease(LeaseMessage::Ask(start)), phase) if phase.is_serving(core) => {
                let tail = &mut self.shard.tail;
                self.leases.handle_ask(core, cx, tail, &self.followers, (from, start));
            }
            (PeerBody::Hurry, _) => self.shard.tail.hurry(core, cx.now),
            (PeerBody::JoinRequest, phase) if phase.is_serving(core) => {
                let tail = &mut self.shard.tail;
                self.membership.handle_join_request(core, cx, tail, &self.followers, from);
            }
            _ => {}
        }
    }

    /// The commit index has advanced, past entries that `clients` are waiting for.
    pub fn handle_committed(&mut self, core: &mut Core, cx: &mut Context, clients: Vec<ClientId>) {
        clients.into_iter().for_each(|client| tell_committed(core, cx, client));
        if let Phase::Serving { barrier } = self.phase
            && self.shard.tail.commits(barrier, core.committed.index)
        {
            core.report(cx, Milestone::Serving);
        }
        self.shard.handle_committed(core.committed.index);
        self.transactions.handle_committed(core, cx);
        if self.fencer.awaits_commit(self.fence()) {
            self.advance_fence(core, cx);
        }
        // While an incoming voter counts, a write needs two replicas of its region, which is a
        // little slower. So the replacement's remaining steps do not wait for ticks.
        if self.shard.tail.state().incoming.is_some_and(|incoming| incoming.counts)
            && self.phase.has_logged_barrier()
        {
            let group =
                &mut Group::new(&mut self.shard, &self.followers, self.phase.is_serving(core));
            if let Balance::HandOffTo(transferee) =
                self.membership.advance_replacement(core, cx, group)
            {
                self.hand_off(core, cx, transferee);
            }
        }
    }

    /// The store has applied the log through `index`.
    pub fn handle_stored(&mut self, index: Index) {
        self.shard.tail.handle_stored(index);
        self.shard.warming.handle_stored(index);
    }

    /// Gives up the cache, as its last act.
    pub fn leave_cache(&mut self, core: &Core, now: Now) -> Standby {
        self.shard.tail.leave_cache(core, now)
    }

    /// A dry run has brought some cells into memory. Resumes whatever was waiting for it.
    pub fn handle_warmed(&mut self, core: &mut Core, cx: &mut Context, id: WarmId) {
        self.maintenance.handle_warmed(core, cx, &self.phase, &mut self.shard, id);
        self.flusher.advance(core, cx, &mut self.shard, self.phase.is_serving(core), Some(id));
        self.pipeline(core, cx).handle_warmed(id);
    }

    /// The cache of cells, and the entry as of which that is.
    pub fn cache(&mut self, core: &Core) -> (&mut Cache, Index) {
        let end = self.shard.tail.end_index(core);
        (self.shard.tail.cache(), end)
    }

    /// Takes out the leases that may now be granted, each with its holder.
    pub fn take_grants(&mut self, core: &mut Core) -> Vec<(ReplicaId, LeaseMessage)> {
        self.leases.take_grants(core)
    }

    /// Notes a sign of life from a follower.
    pub fn heard(&mut self, from: ReplicaId, now: Now) {
        self.followers.heard(from, now);
        self.sender.look_at(from);
    }

    /// Logs `marker`. Returns false if the log cannot take an entry now.
    pub fn log_marker(&mut self, core: &mut Core, cx: &mut Context, marker: Marker) -> bool {
        let tail = &mut self.shard.tail;
        let can_log = self.phase.is_serving(core) && !tail.is_full(core);
        if can_log {
            tail.log(core, marker.into());
            tail.close(core, cx.now);
        }
        can_log
    }

    /// Returns the index of an entry that comes after every write so far, and has it proposed at
    /// the next flush. Returns `None` if the log cannot take one now, or has half of a job.
    pub fn log_fence(&mut self, core: &mut Core, cx: &mut Context) -> Option<Index> {
        let (is_within_job, tail) = (self.shard.is_within_job(), &mut self.shard.tail);
        (self.phase.is_serving(core) && !tail.is_full(core) && !is_within_job)
            .then(|| tail.close_even_if_empty(core, cx.now))
    }

    /// See [`super::Replica::restart_staged_job`].
    pub fn restart_staged_job(&mut self) {
        if self.shard.is_within_job() {
            self.shard.drop_job();
        }
    }

    /// Runs every part's timers.
    pub fn tick(&mut self, core: &mut Core, cx: &mut Context) {
        self.followers.tick(core, cx.now);
        if self.followers.is_a_witness_silent(core) {
            self.shard.tail.hurry(core, cx.now);
        }
        self.sender.look_at_all();
        let slowest = self.sender.slowest_working_follower(core, cx.now);
        self.throttles.tick(core, cx.now, slowest, &mut self.shard.parked);
        self.rebalancer.tick(core, cx);
        self.shard.tick(core, cx.now);
        self.shard.tail.tick(core, cx.now);
        if self.phase.is_serving(core) {
            self.shard.tail.keep_cutoff_ahead(core, cx.now);
        }
        self.phase.tick(core, cx, &mut self.shard);
        self.leases.tick(core, cx.now, &self.phase, &mut self.shard.tail);
        self.pipeline(core, cx).tick_transactions();
        self.flusher.tick(cx.now, &mut self.shard.parked);
        self.maintenance.tick(core, cx, &self.phase, &mut self.shard);
        self.voters_are_fit = membership::are_voters_fit(core, cx, &self.followers);
        self.advance_fence(core, cx);
        self.bears_restart = fencer::bears_restart(core, cx, &self.followers, self.fence());
        self.rebalance(core, cx);
    }

    /// Does one bounded slice of the work that is waiting.
    pub fn work(&mut self, core: &mut Core, cx: &mut Context) {
        self.knows_date = cx.now.knows_date();
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.list_own_records(core, cx, self.shard.tail.state());
            if recovery.is_done() {
                core.report(cx, Milestone::Fetched);
                let backlog = recovery.take_backlog(core);
                let replay = Replay::begin(core, cx.now, &mut self.shard.tail, backlog);
                self.phase = Phase::Replaying(Box::new(replay));
            }
        }
        self.pipeline(core, cx).resume();
        if let Phase::Replaying(replay) = &self.phase
            && replay.is_finished()
        {
            core.report(cx, Milestone::Replayed { writes: replay.writes() });
            self.log_barrier(core, cx);
        }
        self.flusher.advance(core, cx, &mut self.shard, self.phase.is_serving(core), None);
        self.shard.advance_job(core, cx, self.phase.is_serving(core));
        self.pipeline(core, cx).resume_rate_limited();
        self.maintenance.sweep_if_due(core, cx, &self.phase, &mut self.shard);
    }

    /// Proposes the open entry if it is due, and sends followers and clients what they lack.
    pub fn flush(&mut self, core: &mut Core, cx: &mut Context) {
        let tail = &mut self.shard.tail;
        if tail.close_at_us().is_some_and(|at_us| at_us <= cx.now.mono_us) {
            tail.close(core, cx.now);
        }
        let demand = Demand {
            is_idle: tail.is_all_committed(),
            is_urgent: self.phase.handoff().is_some() || self.throttles.waits_for_follower(),
            is_lagging: tail.is_lagging(core, cx.now),
            is_strained: self.rebalancer.is_overworked(),
            is_changing_hands: !self.phase.is_serving(core),
        };
        self.sender.flush(core, cx.now, demand, &mut tail.references);
        self.shard.views.announce_if_due(cx);
    }

    /// When [`Leader::work`] or [`Leader::flush`] will have something to do without further input.
    pub fn flush_due_us(&self, core: &Core) -> Option<u64> {
        let parked = &self.shard.parked;
        let has_queued = self.phase.has_work(core)
            || self.phase.may_work_off_queue(core) && parked.waits_for(&Blocker::Leader)
            || parked.waits_for(&Blocker::FullLog) && !self.shard.tail.is_full(core);
        if has_queued && self.knows_date || parked.has_woken() || self.transactions.has_work(core) {
            return Some(0);
        }
        let timers = [
            self.shard.tail.close_at_us(),
            self.maintenance.due_us(),
            self.flusher.due_us(),
            self.shard.job.as_ref().map(|job| job.step_at_us),
            self.throttles.due_us(),
        ];
        timers.into_iter().flatten().min()
    }

    /// Names this replica's present time as the leader.
    pub fn epoch(&self) -> LeaderEpoch {
        self.epoch
    }

    /// What clients are told of the leader, the voters and the witnesses.
    pub fn view(&self) -> &Arc<View> {
        self.shard.views.current()
    }

    /// How the followers are doing, which decides how much of the log must be kept.
    pub fn followers(&self) -> &Followers {
        &self.followers
    }

    /// The handoff that is under way, if we have logged our last entry.
    pub fn handoff(&self) -> Option<&OutgoingHandoff> {
        self.phase.handoff()
    }

    /// Whether to step down and leave the others to hold an election.
    pub fn must_resign(&self, core: &Core, cx: &Context) -> bool {
        self.phase.handoff().is_none() && self.rebalancer.must_resign(core, cx, &self.followers)
    }

    /// The fence at the end of the log.
    pub fn fence(&self) -> &Fence {
        &self.shard.tail.state().fence
    }

    /// Notes the signs of life of barred and mute members. True if Raft must not see `body`.
    pub fn screen(&mut self, now: Now, from: ReplicaId, body: &PeerBody) -> bool {
        let is_withheld = matches!(body, PeerBody::Raft(it) if it.term <= self.epoch.term)
            && self.fence().barred.contains(&from)
            && !broken(Break::SendToBarred);
        if is_withheld || matches!(body, PeerBody::Call { .. }) {
            self.fencer.note_seen(from, now);
        }
        is_withheld
    }

    /// Whether all that `id` has confirmed to us may be the word of a run that it has forgotten.
    pub fn doubts(&self, core: &Core, id: ReplicaId) -> bool {
        fencer::is_catching_up(core, self.fence(), id)
    }

    /// A mute member has called, and is not on our roll.
    pub fn let_in(&mut self, core: &mut Core, cx: &mut Context, from: ReplicaId, boot: BootId) {
        if self.needs_term_to_let_in() {
            self.new_term.get_or_insert(NewTerm::new(cx.now));
        } else if self.phase.has_logged_barrier() {
            let group =
                &mut Group::new(&mut self.shard, &self.followers, self.phase.is_serving(core));
            self.fencer.handle_call(core, cx, group, from, boot);
        }
    }

    /// A recovery may need the member's list, which it gives only in a term that it has voted in.
    fn needs_term_to_let_in(&self) -> bool {
        matches!(self.phase, Phase::Recovering(_))
    }

    fn advance_fence(&mut self, core: &mut Core, cx: &mut Context) {
        if !self.needs_term_to_let_in() {
            self.new_term = None;
        }
        if self.phase.handoff().is_none() {
            let stalled = self.phase.replay().and_then(|replay| replay.rest_for_log());
            let group =
                &mut Group::new(&mut self.shard, &self.followers, self.phase.is_serving(core));
            self.fencer.advance(core, cx, group, stalled);
        }
    }

    /// Whether to campaign now, for a term that lets a restarted member in.
    pub fn prepare_new_term(&mut self, core: &mut Core, cx: &Context) -> bool {
        let Leader { new_term, phase, shard, .. } = self;
        new_term.as_mut().is_some_and(|it| it.prepare(core, cx.now, phase, &mut shard.tail))
    }

    /// The requests that have yet to run, as their clients sent them, for the transferee to run.
    pub fn into_unserved(self) -> impl Iterator<Item = (Class, (ClientId, ToReplica))> {
        let view = self.view().version;
        as_sent(self.shard.parked.into_work().chain(self.transactions.into_reads()), view)
    }

    /// The same while this leader lives on. It gives none while some wait for anything but a
    /// leader, since later requests must not overtake those.
    pub fn take_unserved(
        &mut self,
    ) -> impl Iterator<Item = (Class, (ClientId, ToReplica))> + use<> {
        let unserved = self.shard.parked.take_all_if_waiting_for(&Blocker::Leader);
        as_sent(unserved.into_iter(), self.view().version)
    }

    /// Fills in the leader's part of a replica's status.
    pub fn describe(&self, core: &Core, status: &mut Status) {
        status.is_leader = true;
        status.serving = self.phase.is_serving(core);
        let is_steady = status.serving && self.new_term.is_none();
        status.settled = is_steady && self.is_settled && status.learners.is_empty();
        status.needed = self.membership.needed(core);
        let counts_all = self.voters_are_fit && core.committed.fence.barred.is_empty();
        status.is_whole = is_steady && counts_all && status.needed == status.voters;
        let is_uncounted = |id: &ReplicaId| {
            let fences = [self.fence(), &core.committed.fence];
            fences.iter().any(|it| it.barred.contains(id) || it.excused.contains(id))
                || !self.followers.is_nearly_caught_up(core, *id)
        };
        status.uncounted =
            core.committed.members.voters.iter().copied().filter(is_uncounted).collect();
        status.bears_restart = is_steady && self.bears_restart;
        status.unordered_writes = self.shard.tail.unordered_writes();
        status.cache_bytes = self.shard.tail.cache_bytes();
        let hot_key = self.shard.conflicts.hot_key().and_then(|key| key.user_name());
        status.hot_key = hot_key.map(|name| String::from_utf8_lossy(name).into_owned());
    }

    fn pipeline<'a, 'c>(
        &'a mut self,
        core: &'a mut Core,
        cx: &'a mut Context<'c>,
    ) -> Pipeline<'a, 'c> {
        let Leader { phase, shard, flusher, throttles, transactions, .. } = self;
        Pipeline { core, cx, phase, shard, flusher, throttles, transactions }
    }

    /// Ends recovery. The barrier says that every write which completed under an earlier leader
    /// lies before it in the log, so a successor that has it asks only for this term's records.
    fn log_barrier(&mut self, core: &mut Core, cx: &mut Context) {
        let Shard { tail, views, parked, late_reads, .. } = &mut self.shard;
        if !broken(Break::InheritedLockOutlivesCutoff) {
            cx.store.allow_disk_reads(true);
            let life_ms = transaction::longest_life_ms(&tail.over(cx.store));
            tail.outlast_lock(core, cx.now, life_ms);
        }
        parked.wake(&Blocker::Barrier);
        late_reads.note_all_keys(tail.open_index(core));
        self.phase = Phase::Serving { barrier: views.log_change(core, cx.now, tail, Op::Barrier) };
        tail.log_ended(core);
        self.rebalance(core, cx);
    }

    /// Takes the next step towards the members, witnesses and leader that the shard should have.
    fn rebalance(&mut self, core: &mut Core, cx: &mut Context) {
        if !self.phase.has_logged_barrier() {
            return;
        }
        let group = &mut Group::new(&mut self.shard, &self.followers, self.phase.is_serving(core));
        let mut next = self.membership.reconcile(core, cx, group);
        self.is_settled = false;
        if !matches!(next, Balance::HandOffTo(_)) {
            let stays = self.rebalancer.stays_settled(core, cx, group);
            let keeps_witnesses = stays || self.rebalancer.rebalance_witnesses(core, cx, group);
            self.membership.publish_change(core, cx.now, group.tail);
            // The lead stays where it is while the members are changing.
            if next == Balance::Steady && !stays {
                next = self.rebalancer.rebalance_leader(core, cx, group);
                if next == Balance::Steady && keeps_witnesses {
                    self.rebalancer.note_settled(core, cx, group);
                }
            }
            self.is_settled = next == Balance::Steady
                && keeps_witnesses
                && self.membership.is_known_to_majority(core);
        }
        let next = self.rebalancer.await_log(core, cx, group.tail, next);
        if let Balance::HandOffTo(transferee) = next {
            self.hand_off(core, cx, transferee);
        }
    }

    fn hand_off(&mut self, core: &mut Core, cx: &mut Context, to: ReplicaId) {
        // The transferee replays nothing, so it relies on our barrier.
        assert!(self.phase.is_serving(core), "only a leader whose barrier is committed hands off");
        let handoff = OutgoingHandoff::begin(core, cx, &mut self.shard.tail, &mut self.sender, to);
        self.phase = Phase::HandedOff(handoff);
    }
}

fn as_sent(
    work: impl Iterator<Item = Work>,
    view: ViewVersion,
) -> impl Iterator<Item = (Class, (ClientId, ToReplica))> {
    work.filter_map(move |work| Some((work.class(), work.into_message(view)?)))
}

fn tell_committed(core: &Core, cx: &mut Context, client: ClientId) {
    let (term, index) = (core.term(), core.committed.index);
    core.tell_client(cx, client, ClientBody::Committed { term, index });
}
