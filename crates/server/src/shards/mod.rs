//! Runs this node's replicas on real threads, sockets and disks.
//!
//! ```text
//!     sockets ── frames ──▶ inbox ──▶ worker ── one batch a destination ──▶ links
//!                             ▲         ├── one batch of saves ──▶ log thread ──┐
//!                             │         ├── apply batches ───────▶ store threads┤
//!                             │         └── cold reads, digests, snapshots ─────┤
//!                             └──────────────────── events ─────────────────────┘
//! ```
//!
//! A shard belongs to one worker, and only the thread that runs that worker touches its replica
//! and this node's sessions with it.
//!
//! - [`worker`]: a worker's round. [`inbox`] and [`event`] are its input, and [`outgoing`] its
//!   output.
//! - [`threads`]: what a thread does in a round. [`shift`] takes its workers through it.
//! - [`round`] and [`hosted`]: what the protocol's worker is lent, and how its tasks are done.
//! - [`stand_in`]: who runs a worker's sessions while it is stuck.
//! - [`host`]: what all workers share.
//! - [`note_file`]: what the node remembers of its replicas if their disk is lost.
//! - [`snapshot`] and [`chunks`]: copying a replica to another node.
//! - [`backup`], [`digest`] and [`feed`]: reading replicas for backups, `verify` and the change
//!   feed. [`feed_use`] says until when the log is kept for the feed.
//! - [`warm`] and [`pool`]: reads that must wait for the disk, on other threads.

mod backup;
mod backups;
mod cache_budget;
pub mod chunks;
mod digest;
mod event;
mod feed;
mod feed_use;
mod host;
mod hosted;
mod inbox;
mod milestones;
mod note_file;
mod outgoing;
mod pace;
mod pool;
mod round;
mod services;
mod shift;
mod snapshot;
mod stand_in;
mod status;
#[cfg(test)]
mod tests;
mod threads;
mod throttle;
mod to_sessions;
mod warm;
mod worker;
mod worker_time;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use onetrip_commands::activity::Activity;
use onetrip_commands::restore::{GATE_CELL, GateState};
use onetrip_driver::{Client, ClientSettings, Clock};
use onetrip_pacing::Crew;
use onetrip_protocol::geography::Geography;
use onetrip_protocol::health::Health;
use onetrip_protocol::ids::{ClientId, Index, NodeId, ReplicaId, ShardId, Term};
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::{ClusterMap, LostData, Suspicion};
use onetrip_protocol::replica::Replica;
use onetrip_protocol::settings::LiveSettings;
use onetrip_protocol::{codec, state::State};
use onetrip_storage::{Disk, NewReplica, StorageError};
use onetrip_transport::{BoxFuture, Endpoint, Frame, Stream};
use parking_lot::Mutex;

pub use self::backup::{
    BackupAnswer, BackupQuestion, ConfirmedShard, Page, READS_A_NODE, ReadPage,
};
use self::backups::Backups;
use self::cache_budget::CacheBudget;
pub use self::digest::Digest;
use self::digest::Digests;
use self::event::{ClusterInfo, Event};
pub use self::feed_use::FeedUse;
use self::host::Host;
pub use self::host::{OnStop, ShardsSettings, Stop};
use self::inbox::{Inbox, Source};
use self::note_file::NoteFile;
pub use self::note_file::check_note;
pub use self::pool::Pool;
use self::snapshot::history::History;
use self::snapshot::transfers::Snapshots;
#[cfg(test)]
pub use self::snapshot::{CopyProgress, Opening, Part};
use self::status::Report;
pub use self::status::{ReplicaStatus, ShardsStats};
use self::threads::WORKERS_A_THREAD;
use self::throttle::Throttle;
use self::warm::Warmers;
pub use self::worker_time::WorkerTime;

/// The node's handle on its replicas. No call blocks unless it says so.
pub struct Shards {
    host: Arc<Host>,
    threads: Arc<Crew>,
    /// Held from seeing that a shard has no replica until its new one runs.
    creating: Mutex<()>,
}

impl Shards {
    /// What this node's leaders have been running.
    pub fn activity(&self) -> &Activity {
        &self.host.activity
    }

    /// Starts the workers, with no replicas yet.
    pub fn start(
        disk: Arc<Disk>,
        settings: ShardsSettings,
        endpoint: Endpoint,
        on_stop: OnStop,
    ) -> Arc<Shards> {
        let most_threads = usize::from(settings.shards).min(inbox::MAX_WORKERS / WORKERS_A_THREAD);
        let threads = settings.workers.clamp(1, most_threads);
        let count = threads * WORKERS_A_THREAD;
        let pacer = endpoint.pool().pacer().clone();
        let host = Arc::new(Host {
            snapshots: Snapshots::new(&disk, endpoint.pool()),
            throttle: Throttle::new(disk.clone(), settings.snapshot_bytes_per_s),
            disk,
            hosted: 0.into(),
            assigned: settings.own_shards.into(),
            cache_budget: CacheBudget::new(
                settings.ceiling_bytes,
                settings.own_shards * settings.replica.cache_bytes,
            ),
            endpoint,
            on_stop,
            clock: Arc::default(),
            client: Default::default(),
            inboxes: Inbox::for_workers(count, settings.inbox_bytes, &pacer),
            reports: (0..count).map(|_| Mutex::default()).collect(),
            sessions: (0..count).map(|_| Mutex::default()).collect(),
            malformed: AtomicU64::new(0),
            warmers: Warmers::new(threads),
            digests: Arc::new(Digests::new(settings.shards)),
            activity: Arc::new(Activity::new(settings.shards)),
            backups: Backups::default(),
            backup_readers: Pool::new("backup", READS_A_NODE),
            awaited: Arc::default(),
            services: Default::default(),
            feed_use: FeedUse::default(),
            history: History::default(),
            note_file: NoteFile::open(settings.note_places.clone()),
            settings,
        });
        let threads = threads::start(&host);
        Arc::new(Shards { threads, host, creating: Mutex::default() })
    }

    /// What the replicas read the date from. They run no request until it has a calendar.
    pub fn clock(&self) -> &Arc<Clock> {
        &self.host.clock
    }

    /// Gives the node's client this map. The first call makes the client.
    pub fn start_client(&self, map: &Arc<ClusterMap>, settings: ClientSettings) {
        let Host { client, endpoint, clock, .. } = &*self.host;
        let assigned = map.shards_of(self.host.settings.node).count();
        self.host.assigned.store(assigned, std::sync::atomic::Ordering::Relaxed);
        let workers = self.host.clone();
        let embed = || {
            stand_in::start(self.host.clone());
            Client::embedded(endpoint, workers, clock.clone(), map.clone(), settings)
        };
        client.get_or_init(embed).set_map(map.clone());
    }

    /// The bound on each replica's witness records.
    pub fn witness_bytes_per_shard(&self) -> usize {
        self.host.shard_memory().witness_bytes
    }

    /// The way in for the node's own commands, once there is a map.
    pub fn client(&self) -> Option<&Client> {
        self.host.client.get()
    }

    /// Starts every replica on the disk. Call it once, before making any. They are doubted unless
    /// the disk `is_current`. Blocks.
    ///
    /// None starts until all have read their logs back, on every core. The first ones would
    /// otherwise take the disk and the cores for their backlogs, and leave the last ones, and the
    /// node's heartbeats, waiting far longer.
    pub fn open_saved(&self, is_current: bool) -> Result<(), StorageError> {
        self.host.disk.prefetch();
        let saved = self.host.disk.replicas();
        let threads =
            thread::available_parallelism().map_or(1, usize::from).max(self.host.threads());
        let load_all = |share: &[(ShardId, ReplicaId)]| -> Vec<_> {
            share.iter().map(|&(shard, _)| self.load(shard, is_current)).collect()
        };
        let loaded = Vec::from_iter(
            onetrip_pacing::map_shares(&saved, threads, load_all).into_iter().flatten(),
        );
        self.open(loaded.into_iter().collect::<Result<_, _>>()?)
    }

    /// Makes this node's first replicas of a new cluster, all in one log batch. Each shard comes
    /// with its voters by region. Shards that have a replica here are skipped. Blocks.
    pub fn bootstrap(
        &self,
        shards: Vec<(ShardId, Vec<ReplicaId>)>,
        gate: Option<GateState>,
        is_current: bool,
    ) -> Result<(), StorageError> {
        let bootstrap_node = |(shard, voters): (ShardId, Vec<ReplicaId>)| NewReplica {
            shard,
            id: voters[usize::from(self.host.settings.region)],
            state: Some(codec::encode(&State::initial(voters))),
            cells: Vec::from_iter(gate.map(|gate| (GATE_CELL, gate.encode()))),
        };
        self.create(shards.into_iter().map(bootstrap_node).collect(), is_current).map(drop)
    }

    /// Makes an empty replica under a fresh id, unless the shard has one here. Blocks.
    pub fn join(&self, shard: ShardId) -> Result<Option<ReplicaId>, StorageError> {
        let ShardsSettings { node, region, disk, .. } = self.host.settings;
        let id = ReplicaId::on_disk(node, region, disk, rand::random());
        Ok(self.create(vec![NewReplica::empty(shard, id)], true)?.pop())
    }

    /// The operator says that the disk is no old copy.
    pub fn trust_replica(&self, shard: ShardId, lost: Vec<LostData>) {
        self.host.inbox(shard).tell(Event::Trust { shard, lost });
    }

    /// The disk has turned out to be as a clean stop left it.
    pub fn resume_replica(&self, shard: ShardId, log_end: (Term, Index)) {
        self.host.inbox(shard).tell(Event::Resume { shard, log_end });
    }

    /// Has every replica take up the cluster's settings, also those that are opened later.
    pub fn follow(&self, live: LiveSettings) {
        self.tell_all(|| Event::Settings(live));
    }

    /// `owners` is by shard, then by region. `neighbours` are this region's other nodes.
    pub fn set_surroundings(
        &self,
        geography: Geography,
        owners: Vec<Vec<NodeId>>,
        neighbours: Arc<[NodeId]>,
        health: Arc<Health>,
    ) {
        let cluster =
            Arc::new(ClusterInfo { geography, owners: owners.into(), neighbours, health });
        self.tell_all(|| Event::ClusterInfo(cluster.clone()));
    }

    /// As of the last tick, in order of shard.
    pub fn statuses(&self) -> Vec<ReplicaStatus> {
        let mut all: Vec<_> =
            self.host.reports.iter().flat_map(|report| report.lock().replicas.clone()).collect();
        all.sort_by_key(|replica| replica.shard);
        all
    }

    /// By thread: its workers' effort so far, and the longest that a client's message waited for
    /// either during the last tick.
    pub fn worker_times(&self) -> Vec<(WorkerTime, Duration)> {
        let add = |(time, delay): (WorkerTime, Duration), report: &Mutex<Report>| {
            let report = report.lock();
            (time + report.time_spent, delay.max(Duration::from_micros(report.queue_delay_us)))
        };
        let threads = self.host.reports.chunks(WORKERS_A_THREAD);
        threads.map(|reports| reports.iter().fold(Default::default(), add)).collect()
    }

    /// How long ago the worker that is furthest behind last ticked, or the note's save began.
    pub fn stuck_for(&self) -> Duration {
        let oldest = self.host.reports.iter().filter_map(|report| report.lock().made).min();
        oldest.map_or(Duration::ZERO, |made| made.elapsed()).max(self.host.note_file.stuck_for())
    }

    /// If this node leads the shard, has all its replicas hash their cells at one index.
    pub fn request_digest(&self, shard: ShardId, id: u64) {
        self.host.inbox(shard).tell(Event::RequestDigest { shard, id });
    }

    pub fn erase_log(&self, shard: ShardId, through: Index) {
        self.host.inbox(shard).tell(Event::EraseLog { shard, through });
    }

    pub fn digest(&self, shard: ShardId, id: u64) -> Option<Digest> {
        self.host.digests.get(shard, id)
    }

    /// See [`Digests::progress`].
    pub fn digest_progress(&self, id: u64) -> u64 {
        self.host.digests.progress(id)
    }

    /// How many snapshots this node is receiving.
    pub fn copies_under_way(&self) -> usize {
        self.host.snapshots.copies_under_way()
    }

    /// Whether a snapshot has been given up for lack of room.
    pub fn has_lacked_room_since(&self, time: std::time::Instant) -> bool {
        self.host.snapshots.has_lacked_room_since(time)
    }

    pub fn unfinished_digests(&self) -> Option<u64> {
        self.host.digests.unfinished()
    }

    pub fn stats(&self) -> ShardsStats {
        let malformed = self.host.malformed.load(Ordering::Relaxed);
        let mut stats =
            ShardsStats { malformed, threads: self.threads.size(), ..ShardsStats::default() };
        for (inbox, report) in self.host.inboxes.iter().zip(&self.host.reports) {
            inbox.count_drops(&mut stats);
            let report = report.lock();
            stats.is_short_of_credit |= report.is_short_of_credit;
            stats.queue_delay_us = stats.queue_delay_us.max(report.queue_delay_us);
        }
        stats
    }

    /// Stops the workers and flushes the store, so that the next start replays little. Blocks.
    pub fn stop(&self) {
        self.threads.stop();
        // A failure has been reported through the disk's alarm, and the log has everything anyway.
        let _ = self.host.disk.flush();
    }

    pub fn peer_frame(&self, from: NodeId, lane: Lane, frame: Frame) {
        self.host.deliver(Source::Peer(from, lane), &frame);
    }

    pub fn peer_hung_up(&self, node: NodeId) {
        self.tell_all(|| Event::HungUp(node));
    }

    pub fn peer_suspected(&self, suspicion: Suspicion) {
        self.tell_all(|| Event::Suspected(suspicion));
    }

    pub fn peer_heard_again(&self, node: NodeId) {
        self.tell_all(|| Event::HeardAgain(node));
    }

    pub fn peer_absent(&self, node: NodeId) {
        self.tell_all(|| Event::Absent(node));
    }

    pub fn client_frame(&self, from: ClientId, frame: Frame) {
        self.host.deliver(Source::Client(from), &frame);
    }

    /// Tells the client which shards this node leads.
    pub fn client_connected(&self, client: ClientId) {
        self.tell_all(|| Event::ClientConnected(client));
    }

    /// Serves an offer of a snapshot, or a request for one.
    pub fn stream(&self, from: NodeId, stream: Stream) -> BoxFuture<()> {
        Box::pin(snapshot::receive(self.host.clone(), from, stream))
    }

    fn create(
        &self,
        mut replicas: Vec<NewReplica>,
        is_trusted: bool,
    ) -> Result<Vec<ReplicaId>, StorageError> {
        let _creating = self.creating.lock();
        let existing = self.host.disk.replicas();
        replicas.retain(|new| existing.iter().all(|&(shard, _)| shard != new.shard));
        if !replicas.is_empty() {
            self.host.disk.create(&replicas)?;
        }
        let loaded = replicas.iter().map(|new| self.load(new.shard, is_trusted));
        self.open(loaded.collect::<Result<_, _>>()?)?;
        Ok(replicas.iter().map(|new| new.id).collect())
    }

    fn open(&self, loaded: Vec<(ShardId, Event)>) -> Result<(), StorageError> {
        self.host.note_file.save()?;
        loaded.into_iter().for_each(|(shard, event)| self.host.inbox(shard).tell(event));
        Ok(())
    }

    /// Reads the replica back, and returns the event that starts it.
    fn load(&self, shard: ShardId, is_trusted: bool) -> Result<(ShardId, Event), StorageError> {
        let host = &self.host;
        let found = host.disk.load(shard)?.expect("only its worker removes a replica");
        let settings = host.settings.replica.clone();
        let mut replica = Replica::open(
            found.id,
            shard,
            settings,
            found.saved,
            found.log,
            rand::random(),
            host.now(),
        )
        .map_err(|damaged| StorageError::Corrupt(format!("shard {shard}: {damaged}")))?;
        if is_trusted {
            replica.trust();
        }
        host.note_change(shard, replica.last_change());
        Ok((shard, Event::Open { shard, replica: Box::new(replica), cells: found.cells }))
    }

    fn tell_all(&self, event: impl Fn() -> Event) {
        self.host.inboxes.iter().for_each(|inbox| inbox.tell(event()));
    }
}
