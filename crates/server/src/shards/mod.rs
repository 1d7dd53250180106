//! Runs this node's replicas on real threads, sockets and disks.
//!
//! ```text
//!  IO threads ── frames ──▶ inbox ──▶ worker ── one batch a destination ──▶ IO threads
//!                             ▲         ├── one batch of saves ──▶ log thread ──┐
//!                             │         ├── checkpoints ─────────▶ store threads┤
//!                             │         └── cold reads, digests, snapshots ─────┤
//!                             └──────────────────── events ─────────────────────┘
//! ```
//!
//! A shard belongs to worker `shard % workers`, and only the thread that is running that worker touches its replica.

pub mod chunks;
mod cut;
mod digest;
mod hosted;
mod inbox;
mod mark;
mod milestones;
mod outgoing;
mod pool;
mod snapshot;
#[cfg(test)]
mod tests;
mod warm;
mod worker;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use onetrip_pacing::Crew;
use onetrip_protocol::geography::Geography;
use onetrip_protocol::ids::{ClientId, NodeId, Now, Region, ReplicaId, ShardId};
use onetrip_protocol::message::Lane;
use onetrip_protocol::replica::{Replica, Status};
use onetrip_protocol::settings::ReplicaSettings;
use onetrip_protocol::{codec, state::State};
use onetrip_storage::{Disk, NewReplica, StorageError};
use onetrip_transport::{BoxFuture, Endpoint, Frame, Stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::cut::Cuts;
pub use self::cut::{CUT_LEASE, Page};
pub use self::digest::Digest;
use self::digest::Digests;
use self::inbox::{Event, Inbox, Source};
use self::snapshot::Snapshots;
use self::warm::Warmers;
use self::worker::{Report, Worker, World};

#[derive(Clone, Debug)]
pub struct ShardsSettings {
    pub node: NodeId,
    pub region: Region,
    pub shards: u16,
    pub workers: usize,
    /// A busy worker starts one turn in each of these.
    pub slot: Duration,
    pub replica: ReplicaSettings,
    /// Bound on the messages waiting for all workers together.
    pub inbox_bytes: usize,
    /// Bound on what all outgoing snapshots send together.
    pub snapshot_bytes_per_s: u64,
}

/// Why the node must stop, and come back as an empty one.
#[derive(Clone, Debug)]
pub enum Stop {
    /// A leader knows of entries that this disk confirmed and no longer has.
    DiskIsStale,
}

pub type OnStop = Arc<dyn Fn(Stop) + Send + Sync>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub id: ReplicaId,
    pub status: Status,
    pub snapshot_bytes_sent: u64,
    pub snapshot_bytes_received: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardsStats {
    pub dropped_client_batches: u64,
    pub dropped_peer_batches: u64,
    pub malformed: u64,
    /// The longest that a client's message waited for a worker during the last tick.
    pub queue_delay_us: u64,
}

/// What the workers and their helpers share.
struct Host {
    disk: Arc<Disk>,
    endpoint: Endpoint,
    settings: ShardsSettings,
    on_stop: OnStop,
    started: Instant,
    /// By worker.
    inboxes: Vec<Arc<Inbox>>,
    /// By worker.
    reports: Vec<Mutex<Report>>,
    malformed: AtomicU64,
    warmers: Warmers,
    digests: Arc<Digests>,
    cuts: Cuts,
    snapshots: Snapshots,
}

impl Host {
    fn worker_of(&self, shard: ShardId) -> usize {
        usize::from(shard) % self.inboxes.len()
    }

    fn inbox(&self, shard: ShardId) -> &Arc<Inbox> {
        &self.inboxes[self.worker_of(shard)]
    }

    fn now(&self) -> Now {
        let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Now { mono_us: self.started.elapsed().as_micros() as u64, wall_ms: wall.as_millis() as u64 }
    }
}

/// The node's handle on its replicas. No call blocks unless it says so.
pub struct Shards {
    host: Arc<Host>,
    crew: Mutex<Option<Crew>>,
    /// Held from seeing that a shard has no replica until its new one runs.
    creating: Mutex<()>,
}

impl Shards {
    /// Starts the workers, with no replicas yet.
    pub fn start(
        disk: Arc<Disk>,
        settings: ShardsSettings,
        endpoint: Endpoint,
        on_stop: OnStop,
    ) -> Arc<Shards> {
        let count = settings.workers.clamp(1, usize::from(settings.shards).min(inbox::MAX_WORKERS));
        let host = Arc::new(Host {
            disk,
            endpoint,
            on_stop,
            started: Instant::now(),
            inboxes: (0..count).map(|_| Arc::new(Inbox::new(settings.inbox_bytes / count))).collect(),
            reports: (0..count).map(|_| Mutex::default()).collect(),
            malformed: AtomicU64::new(0),
            warmers: Warmers::new(count),
            digests: Arc::new(Digests::new(settings.shards)),
            cuts: Cuts::default(),
            snapshots: Snapshots::new(settings.snapshot_bytes_per_s),
            settings,
        });
        let workers = (0..count).map(|number| Worker::new(host.clone(), number)).collect();
        let slot = host.settings.slot;
        let crew = Crew::start("shard", workers, move || onetrip_pacing::slot(slot))
            .expect("the system can start threads");
        Arc::new(Shards { crew: Mutex::new(Some(crew)), host, creating: Mutex::default() })
    }

    /// Starts every replica on the disk. Call it once, before making any. Blocks.
    pub fn open_saved(&self) -> Result<(), StorageError> {
        let saved = self.host.disk.replicas();
        thread::scope(|scope| {
            let open_all =
                |share: &[(ShardId, ReplicaId)]| share.iter().try_for_each(|&(shard, _)| self.open(shard));
            let shares = saved.chunks(saved.len().div_ceil(self.host.inboxes.len()).max(1));
            let threads: Vec<_> = shares.map(|share| scope.spawn(move || open_all(share))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("opening does not panic"))
        })
    }

    /// Makes this node's first replicas of a new cluster, all in one log batch. Each shard comes with
    /// its voters by region. Shards that have a replica here are skipped. Blocks.
    pub fn found(&self, shards: Vec<(ShardId, Vec<ReplicaId>)>) -> Result<(), StorageError> {
        let founder = |(shard, voters): (ShardId, Vec<ReplicaId>)| NewReplica {
            shard,
            id: voters[usize::from(self.host.settings.region)],
            state: Some(codec::encode(&State::founding(voters))),
        };
        self.create(shards.into_iter().map(founder).collect()).map(drop)
    }

    /// Makes an empty replica under a fresh id, unless the shard has one here. Blocks.
    pub fn join(&self, shard: ShardId) -> Result<Option<ReplicaId>, StorageError> {
        let id = ReplicaId::new(self.host.settings.node, self.host.settings.region, rand::random());
        Ok(self.create(vec![NewReplica { shard, id, state: None }])?.pop())
    }

    /// `owners` is by shard, then by region.
    pub fn set_surroundings(&self, geography: Geography, owners: Vec<Vec<NodeId>>, leaving: Vec<NodeId>) {
        let world = Arc::new(World { geography, owners, leaving });
        self.tell_all(|| Event::World(world.clone()));
    }

    /// As of the last tick, in order of shard.
    pub fn statuses(&self) -> Vec<ReplicaStatus> {
        let mut all: Vec<_> =
            self.host.reports.iter().flat_map(|report| report.lock().replicas.clone()).collect();
        all.sort_by_key(|replica| replica.shard);
        all
    }

    /// If this node leads the shard, has all its replicas hash their cells at one index.
    pub fn request_digest(&self, shard: ShardId, id: u64) {
        self.host.inbox(shard).tell(Event::RequestDigest { shard, id });
    }

    pub fn digest(&self, shard: ShardId, id: u64) -> Option<Digest> {
        self.host.digests.get(shard, mark::Mark::fit(id))
    }

    pub fn stats(&self) -> ShardsStats {
        let malformed = self.host.malformed.load(Ordering::Relaxed);
        let mut stats = ShardsStats { malformed, ..ShardsStats::default() };
        for (inbox, report) in self.host.inboxes.iter().zip(&self.host.reports) {
            inbox.count_drops(&mut stats);
            let report = report.lock();
            stats.queue_delay_us = stats.queue_delay_us.max(report.queue_delay_us);
        }
        stats
    }

    /// Stops the workers and flushes the store, so that the next start replays little. Blocks.
    pub fn stop(&self) {
        self.crew.lock().take().into_iter().for_each(Crew::stop);
        // A failure has been reported through the disk's alarm, and the log has everything anyway.
        let _ = self.host.disk.flush();
    }

    pub fn peer_frame(&self, from: NodeId, lane: Lane, frame: Frame) {
        inbox::deliver(&self.host.inboxes, Source::Peer(from, lane), &frame);
    }

    pub fn peer_hung_up(&self, node: NodeId) {
        self.tell_all(|| Event::HungUp(node));
    }

    pub fn client_frame(&self, from: ClientId, frame: Frame) {
        inbox::deliver(&self.host.inboxes, Source::Client(from), &frame);
    }

    /// Tells the client which shards this node leads.
    pub fn client_connected(&self, client: ClientId) {
        self.tell_all(|| Event::ClientConnected(client));
    }

    /// Receives a snapshot.
    pub fn stream(&self, from: NodeId, stream: Stream) -> BoxFuture<()> {
        Box::pin(snapshot::receive(self.host.clone(), from, stream))
    }

    fn create(&self, mut replicas: Vec<NewReplica>) -> Result<Vec<ReplicaId>, StorageError> {
        let _creating = self.creating.lock();
        let existing = self.host.disk.replicas();
        replicas.retain(|new| existing.iter().all(|&(shard, _)| shard != new.shard));
        if !replicas.is_empty() {
            self.host.disk.create(&replicas)?;
        }
        replicas.iter().map(|new| self.open(new.shard).map(|()| new.id)).collect()
    }

    fn open(&self, shard: ShardId) -> Result<(), StorageError> {
        let host = &self.host;
        let found = host.disk.load(shard)?.expect("only its worker removes a replica");
        let settings = host.settings.replica.clone();
        let replica =
            Replica::open(found.id, shard, settings, found.saved, found.log, rand::random(), host.now())
                .map_err(|damaged| StorageError::Corrupt(format!("shard {shard}: {damaged}")))?;
        host.inbox(shard).tell(Event::Open { shard, replica: Box::new(replica), cells: found.cells });
        Ok(())
    }

    fn tell_all(&self, event: impl Fn() -> Event) {
        self.host.inboxes.iter().for_each(|inbox| inbox.tell(event()));
    }
}
