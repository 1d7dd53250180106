//! What the workers and their helper threads share.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use onetrip_commands::activity::Activity;
use onetrip_commands::awaited::Awaited;
use onetrip_driver::{Client, Clock, Waiter, Workers};
use onetrip_protocol::assignment;
use onetrip_protocol::ids::{NodeId, Now, Region, ReplicaId, ShardId};
use onetrip_protocol::node::DiskId;
use onetrip_protocol::replica::LastChange;
use onetrip_protocol::settings::{ReplicaSettings, ShardMemory};
use onetrip_protocol::worker::{Order, Parked};
use onetrip_storage::Disk;
use onetrip_transport::{Endpoint, Frame};
use parking_lot::Mutex;

use super::backups::Backups;
use super::cache_budget::{CacheBudget, MemoryUse};
use super::digest::Digests;
use super::feed_use::FeedUse;
use super::inbox::{self, Inbox, Source};
use super::note_file::NoteFile;
use super::pool::{Background, Pool};
use super::snapshot::history::History;
use super::snapshot::transfers::Snapshots;
use super::status::{ReplicaStatus, Report};
use super::threads::WORKERS_A_THREAD;
use super::throttle::Throttle;
use super::warm::Warmers;
use crate::config::ReplicaBudgets;
use crate::node::{Usage, available_memory_bytes};
use crate::serve::heap;

#[derive(Clone, Debug)]
pub struct ShardsSettings {
    pub node: NodeId,
    pub region: Region,
    /// The id of the node's present disk.
    pub disk: DiskId,
    pub shards: u16,
    pub workers: usize,
    /// About how many of the shards this node has, until a map says.
    pub own_shards: usize,
    pub budgets: ReplicaBudgets,
    pub replica: ReplicaSettings,
    /// The size that the process should not exceed, on account of its leaders' caches.
    pub ceiling_bytes: usize,
    /// Bound on the messages waiting for all workers together.
    pub inbox_bytes: usize,
    /// Where the [`NoteFile`] may be kept, best first.
    pub note_places: Vec<PathBuf>,
    /// Bound on what all outgoing snapshots send together.
    pub snapshot_bytes_per_s: u64,
}

/// Why the node must stop.
#[derive(Clone, Debug)]
pub enum Stop {
    /// A leader knows of entries that this disk confirmed and no longer has.
    DiskIsStale,
    /// The note's file lacks a change of members, and can be neither replaced nor deleted.
    NoteIsStale(String),
    /// A leader has committed another entry at this index than this disk has.
    Diverged { shard: ShardId, index: u64 },
}

pub type OnStop = Arc<dyn Fn(Stop) + Send + Sync>;

/// One worker's sessions. Their orders are taken from the inbox only under this lock, so that they
/// stay in order when a [stand-in](super::stand_in) takes some.
#[derive(Default)]
pub struct Sessions {
    pub parked: Parked<Waiter>,
    /// When their own worker last looked for work.
    pub last_round_us: u64,
    pub next_tick_us: u64,
}

/// What the workers and their helpers share.
pub struct Host {
    pub disk: Arc<Disk>,
    pub endpoint: Endpoint,
    pub settings: ShardsSettings,
    pub on_stop: OnStop,
    pub clock: Arc<Clock>,
    pub client: OnceLock<Client>,
    /// By worker.
    pub inboxes: Vec<Arc<Inbox>>,
    /// By worker.
    pub reports: Vec<Mutex<Report>>,
    /// By worker.
    pub sessions: Vec<Mutex<Sessions>>,
    pub malformed: AtomicU64,
    pub warmers: Warmers,
    pub cache_budget: CacheBudget,
    /// How many replicas it had at the last revision of that.
    pub hosted: AtomicUsize,
    /// How many the map gives it.
    pub assigned: AtomicUsize,
    pub digests: Arc<Digests>,
    pub activity: Arc<Activity>,
    pub awaited: Arc<Awaited>,
    pub backups: Backups,
    pub backup_readers: Pool<Background>,
    pub feed_use: FeedUse,
    pub history: History,
    pub snapshots: Snapshots,
    pub note_file: NoteFile,
    /// Set once the node has a client.
    pub services: std::sync::OnceLock<Arc<onetrip_services::Services>>,
    /// Shared by snapshots and backups.
    pub throttle: Throttle,
}

impl Host {
    /// How many threads the workers may fill before the node counts as full.
    pub fn threads(&self) -> usize {
        self.inboxes.len() / WORKERS_A_THREAD
    }

    /// Shards come to a thread in pairs, of which it usually leads one. The two get different
    /// workers, so that they can be parted when it leads both.
    pub fn worker_of(&self, shard: ShardId) -> usize {
        let thread = assignment::thread(shard, self.settings.own_shards, self.threads());
        thread * WORKERS_A_THREAD + usize::from(shard) % WORKERS_A_THREAD
    }

    pub fn inbox(&self, shard: ShardId) -> &Arc<Inbox> {
        &self.inboxes[self.worker_of(shard)]
    }

    /// Reads what a replica reported at its last tick. `None` unless it runs here.
    pub fn report_of<T>(
        &self,
        shard: ShardId,
        id: ReplicaId,
        read: impl FnOnce(&ReplicaStatus) -> T,
    ) -> Option<T> {
        let report = self.reports[self.worker_of(shard)].lock();
        report.replicas.iter().find(|replica| (replica.shard, replica.id) == (shard, id)).map(read)
    }

    /// It is durable after the next [`NoteFile::save`].
    pub fn note_change(&self, shard: ShardId, change: LastChange) {
        let cluster = self.endpoint.identity().cluster.expect("replicas run only in a cluster");
        self.note_file.add((cluster, self.settings.node), shard, change);
    }

    pub fn deliver(&self, source: Source, frame: &Frame) {
        inbox::deliver(&self.inboxes, |shard| self.worker_of(shard), source, frame);
    }

    /// Gives the leaders' caches the memory that is free now, or takes back what is lacking.
    pub fn revise_cache_budget(&self) {
        let process_bytes = Usage::now().rss_bytes as usize;
        let available_bytes = available_memory_bytes();
        let mut in_use = MemoryUse { process_bytes, available_bytes, ..MemoryUse::default() };
        for report in &self.reports {
            for ReplicaStatus { status, .. } in &report.lock().replicas {
                in_use.cache_bytes += status.cache_bytes;
                if status.is_leader {
                    in_use.leaders += 1;
                    in_use.tail_bytes += status.tail_bytes;
                } else if status.cache_bytes > 0 {
                    in_use.standbys += 1;
                }
            }
        }
        let hosted = self.reports.iter().map(|report| report.lock().replicas.len()).sum();
        self.hosted.store(hosted, Ordering::Relaxed);
        if self.cache_budget.revise(&in_use) {
            heap::return_freed_memory();
        }
    }

    /// What each replica may hold now. Shares shrink before new replicas come, and grow only once
    /// the old ones have gone.
    pub fn shard_memory(&self) -> ShardMemory {
        let [hosted, assigned] =
            [&self.hosted, &self.assigned].map(|it| it.load(Ordering::Relaxed));
        self.settings.budgets.divided_among(hosted.max(assigned))
    }

    pub fn now(&self) -> Now {
        self.clock.time().for_replica()
    }
}

impl Workers for Host {
    fn give(&self, orders: &mut Vec<(ShardId, Order<Waiter>)>) {
        inbox::give(&self.inboxes, |shard| self.worker_of(shard), orders);
    }

    fn deliver(&self, from: NodeId, frame: Frame) {
        self.deliver(Source::Answers(from), &frame);
    }
}
