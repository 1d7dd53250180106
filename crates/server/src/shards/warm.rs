//! Dry runs that bring cold cells into the cache, so that no worker waits for the disk.

use std::sync::Arc;

use onetrip_commands::Executor;
use onetrip_protocol::ids::{ReplicaId, ShardId};
use onetrip_protocol::replica::{CellNames, Store, Warm};
use onetrip_storage::{CellsView, Disk};

use super::event::{Done, Event};
use super::inbox::Inbox;
use super::pool::{Background, Pool};

/// A disk needs several reads in flight to reach its rate.
const THREADS_A_WORKER: usize = 8;
const MOST_UNSAVED_LISTS: usize = 16;

pub struct WarmJob {
    pub shard: ShardId,
    pub id: ReplicaId,
    pub view: CellsView,
    pub warm: Warm,
}

/// Its queue is bounded by the replicas, which limit the requests that they hold back.
pub struct Warmers {
    awaited: Pool<Executor>,
    /// Reads that are made ahead of need come by the thousand, and must not hold up the others.
    ahead: Pool<Executor>,
    saving: Pool<Background>,
}

impl Warmers {
    pub fn new(workers: usize) -> Warmers {
        let threads = (workers * THREADS_A_WORKER).min(64);
        Warmers {
            awaited: Pool::new("warm", threads),
            ahead: Pool::new("warm-ahead", threads / 2),
            saving: Pool::new("hot-cells", 1),
        }
    }

    /// A list is dropped if the disk is too slow for them, since another will come.
    pub fn save(&self, disk: Arc<Disk>, shard: ShardId, names: CellNames) {
        if self.saving.waiting() < MOST_UNSAVED_LISTS {
            self.saving.run(move |_| disk.save_hot_cells(shard, &names));
        }
    }

    pub fn start(&self, inbox: Arc<Inbox>, job: WarmJob) {
        let WarmJob { shard, id, view, warm } = job;
        let pool = if warm.is_awaited() { &self.awaited } else { &self.ahead };
        pool.run(move |executor| {
            view.allow_disk_reads(true);
            let warmed = match warm.wants_neighbours() {
                true => view.with_neighbours(|| warm.run(executor, &view)),
                false => warm.run(executor, &view),
            };
            inbox.tell(Event::Done { shard, id, what: Done::Warmed(warmed) });
        });
    }
}
