//! Runs one of the protocol's [workers](onetrip_protocol::worker), on whichever
//! [thread](super::threads) has it.
//!
//! A round takes what is waiting, and steps first the sessions and then the replicas.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use onetrip_driver::Waiter;
use onetrip_protocol::calendar::ClusterTime;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, Index, NodeId, ReplicaId, ShardId};
use onetrip_protocol::message::{PeerMessage, ToReplica};
use onetrip_protocol::replica::Surroundings;
use onetrip_protocol::settings::TICK_US;
use onetrip_storage::Progress;
use onetrip_transport::Item;
use parking_lot::MutexGuard;

use super::cache_budget;
use super::event::{ClusterInfo, Done, Event, FeedQuery, RecentEntries, StagedSnapshot};
use super::host::{Host, Sessions};
use super::hosted::HostedReplica;
use super::inbox::{Arrival, RoundInput, Source};
use super::round::{Round, ThreadState};
use super::status::Report;
use super::to_sessions::ToSessions;
use super::worker_time::WorkerTime;

type Machine = onetrip_protocol::worker::Worker<Waiter>;

/// A worker takes one portion of log traffic for each fsync. If fsyncs take longer than this, that
/// would never keep up with the leaders, so it takes one this often.
const SLOW_SYNC_US: u64 = 10_000;

pub struct Worker {
    host: Arc<Host>,
    pub number: usize,
    machine: Machine,
    /// By shard: whether it is this worker's.
    is_own: Vec<bool>,
    /// By shard. Other workers' shards stay empty.
    replicas: Vec<Option<Box<HostedReplica>>>,
    input: RoundInput,
    cluster: Arc<ClusterInfo>,
    next_tick_us: u64,
    /// The first worker revises the caches' budget for all.
    next_revision_us: u64,
    saves_in_flight: usize,
    /// When [`RoundInput::log_bytes`] was last set to zero.
    log_taken_from_us: u64,
    /// Its thread keeps this.
    pub time_spent: WorkerTime,
    /// The most that a client's message has waited since the last tick.
    queue_delay_us: u64,
}

impl Worker {
    pub fn new(host: Arc<Host>, number: usize) -> Worker {
        let own = (host.settings.node, host.endpoint.client_id());
        Worker::with_own(host, number, Some(own))
    }

    /// One for [`Worker::work_for_sessions`]. It reaches the node's own replicas by their inbox.
    pub fn stand_in(host: Arc<Host>, number: usize) -> Worker {
        Worker::with_own(host, number, None)
    }

    fn with_own(host: Arc<Host>, number: usize, own: Option<(NodeId, ClientId)>) -> Worker {
        let mut machine = Machine::new(own, host.clock.time());
        machine.set_workers(host.inboxes.len() as u16);
        machine.lend_clock(host.endpoint.client_id());
        Worker {
            machine,
            is_own: (0..host.settings.shards).map(|it| host.worker_of(it) == number).collect(),
            replicas: (0..host.settings.shards).map(|_| None).collect(),
            input: RoundInput::default(),
            cluster: Arc::default(),
            next_tick_us: 0,
            next_revision_us: 0,
            saves_in_flight: 0,
            log_taken_from_us: 0,
            time_spent: WorkerTime::default(),
            queue_delay_us: 0,
            number,
            host,
        }
    }

    /// When it next has something to do, if no input comes before.
    pub fn due_us(&self) -> u64 {
        self.machine.due_us().unwrap_or(u64::MAX).min(self.next_tick_us)
    }

    /// Whether it has no input. If so, the next input unparks the calling thread.
    pub fn awaits_input(&mut self, is_log_behind: bool) -> bool {
        self.input.is_control_only = is_log_behind;
        self.host.inboxes[self.number].awaits_input(&self.input)
    }

    /// Begins a round, and says whether it has left input behind. The sessions must stay locked
    /// until they have run, or the stand-in could give them later orders first.
    pub fn take_input<'h>(
        &mut self,
        host: &'h Host,
        is_log_behind: bool,
    ) -> (MutexGuard<'h, Sessions>, bool) {
        let sessions = host.sessions[self.number].lock();
        self.input.is_control_only = is_log_behind;
        self.machine.set_disk_behind(is_log_behind);
        let has_more = host.inboxes[self.number].take(&mut self.input);
        self.input.arrivals.iter().for_each(|arrival| arrival.frame.prefetch());
        (sessions, has_more)
    }

    /// Runs a round of another worker's sessions. True if another should follow at once.
    pub fn work_for_sessions(&mut self, thread: &mut ThreadState) -> bool {
        let host = self.host.clone();
        let mut sessions = host.sessions[self.number].lock();
        let has_more = host.inboxes[self.number].take_for_sessions(&mut self.input);
        let time = host.clock.time();
        self.run_sessions(thread, &mut sessions, time);
        thread.hand_over_outcomes(time);
        thread.dispatch();
        has_more
    }

    /// The first part of a round, which never waits for the disk. `time` must have been read after
    /// the input was taken.
    pub fn run_sessions(
        &mut self,
        thread: &mut ThreadState,
        sessions: &mut Sessions,
        time: ClusterTime,
    ) {
        let Worker { machine, replicas, input, .. } = self;
        let Sessions { parked, next_tick_us, .. } = sessions;
        let is_ticking = time.now.mono_us >= *next_tick_us;
        if input.orders.is_empty() && input.answers.is_empty() && !is_ticking {
            return;
        }
        let round = &mut thread.round(replicas);
        machine.begin_round(time);
        TO_SESSIONS.with_borrow_mut(|to_sessions| {
            for Arrival { source, frame, .. } in input.answers.drain(..) {
                if let Source::Answers(node) = source
                    && let malformed @ 1.. = to_sessions.decode(node, &frame)
                {
                    round.host.malformed.fetch_add(malformed, Ordering::Relaxed);
                }
            }
            machine.with_sessions(round, parked, |machine, round| {
                machine.prefetch_for_orders(&input.orders);
                to_sessions.prefetch(machine);
                // Orders go first, since the first of them makes the sessions that answers are for.
                machine.handle_orders(round, input.orders.drain(..));
                to_sessions.hand_over(machine, round);
                if is_ticking {
                    *next_tick_us = tick_after_us(time.now.mono_us);
                    machine.tick_sessions(round);
                }
            });
        });
    }

    /// Whether this round needs [`Worker::run_replicas`].
    pub fn has_work_for_replicas(&self, now_us: u64) -> bool {
        !self.input.events.is_empty()
            || !self.input.arrivals.is_empty()
            // It is a round's end that makes room for more log traffic.
            || self.input.log_bytes > 0
            || self.due_us() <= now_us
    }

    /// The second part of a round. It reads the clock again, since other workers may have run.
    /// True if another round should follow at once.
    pub fn run_replicas(&mut self, thread: &mut ThreadState) -> bool {
        let Worker { host, machine, replicas, input, .. } = self;
        let (round, time) = (&mut thread.round(replicas), host.clock.time());
        let earlier_saves = round.outgoing.save_count();
        machine.begin_round(time);
        let now_us = time.now.mono_us;
        let synced = input.events.iter().filter(|event| matches!(event, Event::Synced(_))).count();
        for event in input.events.drain(..) {
            handle_event(machine, round, &mut self.cluster, event);
        }
        let began = Instant::now();
        for arrival in input.arrivals.drain(..) {
            if let Source::Client(_) = arrival.source {
                let waited_us = began.saturating_duration_since(arrival.at).as_micros() as u64;
                self.queue_delay_us = self.queue_delay_us.max(waited_us);
                machine.set_requests_wait_us(waited_us);
            }
            handle_arrival(machine, round, &self.is_own, &arrival);
        }
        let is_ticking = now_us >= self.next_tick_us;
        if is_ticking {
            let cache_bytes = Some(round.host.cache_budget.per_leader_bytes());
            let memory = Some(round.host.shard_memory());
            machine.surroundings_mut().for_each(|(shard, it)| {
                (it.cache_bytes, it.memory) = (cache_bytes, memory);
                it.full_disks = host.client.get().and_then(|client| client.spare(shard));
            });
            if !host.disk.has_room() {
                give_up_kept_logs(machine, round);
            }
            machine.tick(round);
        }
        machine.end_round(round);
        self.saves_in_flight += usize::from(round.outgoing.save_count() > earlier_saves);
        self.saves_in_flight -= synced;
        if machine.has_local_answers() {
            let mut sessions = host.sessions[self.number].lock();
            machine.with_sessions(round, &mut sessions.parked, |_, _| {});
            thread.hand_over_outcomes(time);
        }
        if synced > 0 || self.saves_in_flight == 0 || now_us > self.log_taken_from_us + SLOW_SYNC_US
        {
            (input.log_bytes, self.log_taken_from_us) = (0, now_us);
        }
        if is_ticking {
            self.end_tick(now_us);
        }
        self.due_us() <= now_us
    }

    fn end_tick(&mut self, now_us: u64) {
        self.next_tick_us = tick_after_us(now_us);
        self.publish();
        self.host.backups.drop_expired();
        if self.number == 0 && now_us >= self.next_revision_us {
            self.next_revision_us = now_us + cache_budget::REVISE_EVERY_US;
            self.host.revise_cache_budget();
        }
    }

    fn publish(&mut self) {
        let both = self.replicas.iter().flatten().zip(self.machine.replicas());
        let replicas = both.map(|(hosted, (_, replica))| hosted.report(replica.status())).collect();
        let queue_delay_us =
            std::mem::take(&mut self.queue_delay_us).max(self.machine.take_longest_wait_us());
        *self.host.reports[self.number].lock() = Report {
            replicas,
            queue_delay_us,
            is_short_of_credit: self.machine.is_short_of_credit(),
            time_spent: self.time_spent,
            made: Some(Instant::now()),
        };
    }
}

/// Ticks are on a common grid, so that all workers' heartbeats share packets. Missed ones are
/// skipped.
fn tick_after_us(now_us: u64) -> u64 {
    (now_us + TICK_US / 2).next_multiple_of(TICK_US)
}

// All of a thread's workers use these, so they stay in the cache.
thread_local! {
    static TO_SESSIONS: RefCell<ToSessions> = RefCell::default();
    /// The request that is being handled.
    static REQUEST: RefCell<Vec<u8>> = RefCell::default();
}

/// Every message from another node to a replica comes in here.
fn handle_arrival(machine: &mut Machine, round: &mut Round, is_own: &[bool], arrival: &Arrival) {
    for Item { shard, message, .. } in arrival.frame.addressed() {
        // The shard may not exist.
        if is_own.get(usize::from(shard)) != Some(&true) {
            continue;
        }
        let handled = match arrival.source {
            Source::Client(client) => REQUEST.with_borrow_mut(|scratch| {
                let message = ToReplica::decode_short(message, client, scratch);
                message.map(|message| machine.queue_request(round, shard, client, message))
            }),
            Source::Answers(_) => return,
            Source::Peer(node, _) => codec::decode::<PeerMessage>(message)
                .ok()
                .filter(|message| message.from.node() == node)
                .map(|message| machine.handle_peer(round, shard, message)),
        };
        if handled.is_none() {
            round.host.malformed.fetch_add(1, Ordering::Relaxed);
        }
    }
}

fn handle_event(
    machine: &mut Machine,
    round: &mut Round,
    cluster: &mut Arc<ClusterInfo>,
    event: Event,
) {
    match event {
        Event::Open { shard, replica, cells } => {
            let id = replica.id();
            machine.open(shard, *replica, surroundings(cluster, shard));
            let hosted = HostedReplica::new(round.host, shard, id, cells);
            round.replicas[usize::from(shard)] = Some(Box::new(hosted));
        }
        Event::ClusterInfo(new) => {
            machine.surroundings_mut().for_each(|(shard, it)| *it = surroundings(&new, shard));
            *cluster = new;
        }
        Event::Settings(live) => machine.follow(live),
        Event::ClientConnected(client) => machine.handle_connect(round, client),
        Event::HungUp(node) => {
            machine.step_all(round, |replica, cx| replica.handle_hang_up(cx, node))
        }
        Event::Suspected(it) => {
            machine.step_all(round, |replica, cx| replica.handle_suspicion(cx, it))
        }
        Event::HeardAgain(node) => {
            machine.step_all(round, |replica, cx| replica.handle_pulse(cx, node))
        }
        Event::Absent(node) => {
            machine.step_all(round, |replica, cx| replica.handle_absence(cx, node))
        }
        Event::Trust { shard, lost } => {
            _ = machine.step(round, shard, |replica, _| replica.stop_waiting(&lost))
        }
        Event::Resume { shard, log_end } => {
            _ = machine.step(round, shard, |replica, _| replica.resume(log_end))
        }
        Event::RequestDigest { shard, id } => machine.request_digest(round, shard, id),
        Event::EraseLog { shard, through } => erase_log(machine, round, shard, through),
        // If the coordinator has given up, the pause ends at its time limit.
        Event::LogMarker { shard, id, begins_cursor, done } => {
            if begins_cursor {
                machine.step(round, shard, |replica, _| replica.restart_staged_job());
            }
            _ = done.send(machine.log_backup_marker(round, shard, id))
        }
        Event::ResumeReplies { id, confirm } => machine.resume_replies(round, id, confirm),
        Event::Feed { shard, query } => answer_feed(machine, round, shard, query),
        Event::Synced(saves) => {
            for save in saves {
                if round.with_id(save.shard, save.id).is_some() {
                    machine.step(round, save.shard, |it, cx| it.handle_synced(cx, save.number));
                }
            }
        }
        Event::Accepted(answers) => {
            answers.iter().for_each(|it| machine.handle_answer(round, it.shard, it.message()))
        }
        Event::Done { shard, id, what } => handle_done(machine, round, (shard, id), what),
    }
}

/// Leaves the query unanswered if the replica has no state yet. The asker may have given up, so a
/// failure to send the answer is ignored.
fn answer_feed(machine: &mut Machine, round: &mut Round, shard: ShardId, query: FeedQuery) {
    let Some(replica) = machine.replica(shard) else { return };
    let (term, committed) = replica.committed();
    match query {
        _ if committed == 0 => {}
        FeedQuery::RecentEntries { after, max_bytes, done } => {
            let data = replica.committed_data(after, max_bytes);
            let cells = round.with_id(shard, replica.id()).expect("it runs").cells.id();
            let (keeps_up, lineage) = (replica.keeps_up_with(after), replica.lineage().clone());
            _ = done.send(RecentEntries { data, committed, lineage, cells, keeps_up });
            machine.step(round, shard, |replica, cx| replica.note_feed_reader(cx));
        }
        FeedQuery::Checkpoint { after, .. } if committed <= after => {}
        FeedQuery::Checkpoint { after, done } => {
            let cells = round.with_id(shard, replica.id()).expect("it runs").cells.id();
            let hand_over = super::services::checkpoint_of(replica, after, done);
            machine.step(round, shard, |replica, cx| replica.store_committed(cx));
            round.host.disk.freeze(cells, hand_over);
        }
        FeedQuery::LogFence(done) => {
            _ = done.send(machine.step(round, shard, |it, cx| it.log_fence(cx)).flatten())
        }
        FeedQuery::Committed(done) => _ = done.send((term, committed, replica.lineage().clone())),
    }
}

/// The logs that are kept for other members cannot wait for the next flush, which may never come
/// once writes are refused.
fn give_up_kept_logs(machine: &mut Machine, round: &mut Round) {
    let durable = round.replicas.iter().flatten().filter_map(|hosted| {
        let (_, index) = hosted.durable.filter(|&(cells, _)| cells == hosted.cells.id())?;
        Some((hosted.shard, index))
    });
    for (shard, index) in Vec::from_iter(durable) {
        machine.step(round, shard, |replica, _| replica.handle_durable(index, false));
    }
}

fn erase_log(machine: &mut Machine, round: &mut Round, shard: ShardId, through: Index) {
    let hosted = round.replicas.iter().flatten().find(|hosted| hosted.shard == shard);
    let durable = hosted.and_then(|it| it.durable.filter(|&(cells, _)| cells == it.cells.id()));
    machine.step(round, shard, |replica, cx| {
        replica.erase_log(durable.map_or(0, |(_, index)| index).min(through));
        // A log keeps its last entry, so a quiet shard needs a new one that holds nothing.
        replica.log_fence(cx);
    });
}

fn handle_done(
    machine: &mut Machine,
    round: &mut Round,
    (shard, id): (ShardId, ReplicaId),
    done: Done,
) {
    let Some(hosted) = round.with_id(shard, id) else { return };
    match done {
        Done::ApplyBatch(cells, _) if cells != hosted.cells.id() => {}
        Done::ApplyBatch(_, Progress::Stored(index)) => {
            machine.step(round, shard, |replica, cx| replica.handle_stored(cx, index));
        }
        Done::ApplyBatch(cells, Progress::Durable(index)) => {
            hosted.durable = Some((cells, index));
            let has_room = round.host.disk.has_room();
            machine.step(round, shard, |replica, _| replica.handle_durable(index, has_room));
        }
        Done::Warmed(found) => _ = machine.step(round, shard, |it, cx| it.handle_warmed(cx, found)),
        Done::SnapshotProgress { to, number, index, answer } => {
            if hosted.transfers.is_newest(to, number) {
                machine.step(round, shard, |replica, cx| {
                    _ = answer.send(replica.handle_snapshot_progress(cx, to, index))
                });
            }
        }
        Done::SnapshotSent { to, number, ok } => {
            if hosted.transfers.end(to, number) {
                machine.step(round, shard, |replica, cx| replica.handle_snapshot_sent(cx, to, ok));
            }
        }
        Done::SnapshotStaged { from, term, snapshot, refused } => {
            let StagedSnapshot { index, state, mut tokens, cells, backfill } = *snapshot;
            hosted.offered = Some((cells, backfill));
            let is_accepted = machine.step(round, shard, |replica, cx| {
                replica.handle_snapshot(cx, from, term, &state, &mut tokens)
            });
            let unused = round.with_id(shard, id).and_then(|hosted| hosted.offered.take());
            assert!(unused.is_none() || is_accepted == Some(false), "it is saved at once");
            let whole =
                |(cells, backfill)| StagedSnapshot { index, state, tokens, cells, backfill };
            _ = refused.send(unused.map(whole).map(Box::new));
        }
    }
}

fn surroundings(cluster: &ClusterInfo, shard: ShardId) -> Surroundings {
    Surroundings {
        geography: cluster.geography.clone(),
        owners: cluster.owners.get(usize::from(shard)).cloned().unwrap_or_default(),
        owners_by_shard: cluster.owners.clone(),
        neighbours: cluster.neighbours.clone(),
        health: cluster.health.clone(),
        // Each tick sets these.
        cache_bytes: None,
        memory: None,
        full_disks: None,
        is_short_of_credit: false,
    }
}
