//! What the snapshots that are under way share with their replicas, and with each other.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use onetrip_protocol::ids::{Index, NodeId, ReplicaId, ShardId, Term};
use onetrip_storage::Disk;
use onetrip_transport::IoPool;
use parking_lot::Mutex;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};

use super::Offer;
use super::copy::Copy;
use super::filling::Filling;
use super::outlet::LinkPace;

/// Enough to keep a disk busy, and a long link whose sockets have the kernel's default buffers.
const COPIES_AT_ONCE: u32 = 8;
/// Once copies have filled the disk, they go one at a time for this long.
const ONE_BY_ONE_FOR: Duration = Duration::from_secs(600);
/// A copy that a restart has interrupted is deleted if no leader makes an offer for this long.
const KEEP_INTERRUPTED: Duration = Duration::from_secs(600);

/// What one replica shares with its transfers.
#[derive(Default)]
pub struct Transfers {
    /// The term in which it leads, if it does.
    leading_term: Mutex<Option<Term>>,
    /// By receiver: the number of the last offer that was made, until it ends.
    newest: Mutex<HashMap<ReplicaId, u64>>,
    begun: AtomicU64,
    /// The last copy that was begun for this replica.
    pub(super) copy: Mutex<Option<Copy>>,
    pub received_bytes: AtomicU64,
}

impl Transfers {
    pub fn set_leading(&self, term: Option<Term>) {
        *self.leading_term.lock() = term;
    }

    pub fn leads_in(&self, term: Term) -> bool {
        *self.leading_term.lock() == Some(term)
    }

    /// Numbers a new offer, which takes the place of any earlier one to that replica.
    pub fn begin(&self, to: ReplicaId) -> u64 {
        let number = self.begun.fetch_add(1, Relaxed);
        self.newest.lock().insert(to, number);
        number
    }

    pub fn is_newest(&self, to: ReplicaId, number: u64) -> bool {
        self.newest.lock().get(&to) == Some(&number)
    }

    /// False if a later offer has taken its place. Raft must not hear of its end then, or it would
    /// take that for the later one's.
    pub fn end(&self, to: ReplicaId, number: u64) -> bool {
        self.is_newest(to, number) && self.newest.lock().remove(&to).is_some()
    }
}

/// What all of a node's transfers share.
pub struct Snapshots {
    replicas: Mutex<HashMap<ShardId, (ReplicaId, Weak<Transfers>)>>,
    /// By receiving node.
    paces: Mutex<HashMap<NodeId, Arc<LinkPace>>>,
    /// The copies that the last process left unfinished.
    interrupted: Arc<Mutex<HashMap<(ShardId, ReplicaId), Filling>>>,
    turns: Arc<Semaphore>,
    lacked_room_at: Mutex<Option<Instant>>,
}

impl Snapshots {
    pub fn new(disk: &Disk, pool: &IoPool) -> Snapshots {
        let found = disk.take_unfinished().into_iter().filter_map(Filling::reopen);
        let interrupted = Arc::new(Mutex::new(HashMap::from_iter(found)));
        let unclaimed = Arc::downgrade(&interrupted);
        pool.spawn(async move {
            tokio::time::sleep(KEEP_INTERRUPTED).await;
            unclaimed.upgrade().inspect(|copies| copies.lock().clear());
        });
        Snapshots {
            replicas: Mutex::default(),
            paces: Mutex::default(),
            interrupted,
            turns: Arc::new(Semaphore::new(COPIES_AT_ONCE as usize)),
            lacked_room_at: Mutex::default(),
        }
    }

    /// Waits until a copy may begin beside the replica's `old_bytes`, with so much room left.
    pub(super) async fn turn(
        &self,
        old_bytes: u64,
        room_bytes: u64,
    ) -> Result<OwnedSemaphorePermit, AcquireError> {
        let wanted =
            || match self.lacked_room_at.lock().is_some_and(|at| at.elapsed() < ONE_BY_ONE_FOR) {
                true => COPIES_AT_ONCE,
                false => turns_for(old_bytes, room_bytes),
            };
        loop {
            let turn = self.turns.clone().acquire_many_owned(wanted()).await?;
            if turn.num_permits() >= wanted() as usize {
                return Ok(turn);
            }
        }
    }

    /// The shards have grown more than the old replicas could show.
    pub(super) fn note_lack_of_room(&self) {
        *self.lacked_room_at.lock() = Some(Instant::now());
    }

    pub fn has_lacked_room_since(&self, time: Instant) -> bool {
        *self.lacked_room_at.lock() > Some(time)
    }

    /// Offers to this replica are accepted for as long as the result lives.
    pub fn register(&self, shard: ShardId, id: ReplicaId) -> Arc<Transfers> {
        let transfers = Arc::default();
        self.replicas.lock().insert(shard, (id, Arc::downgrade(&transfers)));
        transfers
    }

    /// How many copies this node is receiving.
    pub fn copies_under_way(&self) -> usize {
        let replicas =
            Vec::from_iter(self.replicas.lock().values().filter_map(|it| it.1.upgrade()));
        replicas.iter().filter(|it| it.copy.lock().as_ref().is_some_and(Copy::is_under_way)).count()
    }

    pub(super) fn receiver(&self, offer: Offer) -> Option<Arc<Transfers>> {
        let replicas = self.replicas.lock();
        replicas.get(&offer.shard).filter(|(id, _)| *id == offer.to)?.1.upgrade()
    }

    pub(super) fn pace_to(&self, node: NodeId, is_within_region: bool) -> Arc<LinkPace> {
        self.paces
            .lock()
            .entry(node)
            .or_insert_with(|| LinkPace::new(is_within_region).into())
            .clone()
    }

    /// The index of the copy that the last process was making for the offer's receiver.
    pub(super) fn interrupted_at(&self, offer: Offer) -> Option<Index> {
        Some(self.interrupted.lock().get(&(offer.shard, offer.to))?.position().index)
    }

    pub(super) fn take_interrupted(&self, offer: Offer) -> Option<Filling> {
        self.interrupted.lock().remove(&(offer.shard, offer.to))
    }
}

/// A replica keeps its old cells until the copy is whole. So a copy takes as large a part of the
/// turns as it will of the room, if its shard has grown by a quarter meanwhile.
fn turns_for(old_bytes: u64, room_bytes: u64) -> u32 {
    let all = u64::from(COPIES_AT_ONCE);
    (all * (old_bytes + old_bytes / 4)).div_ceil(room_bytes.max(1)).clamp(1, all) as u32
}

#[test]
fn as_many_copies_run_at_once_as_fit_beside_their_old_cells_and_at_least_one() {
    let at_once =
        |(old_gb, room_gb): (u64, u64)| COPIES_AT_ONCE / turns_for(old_gb << 30, room_gb << 30);
    assert_eq!(
        [(0, 0), (2, 100), (2, 10), (2, 7), (2, 1), (2, 0)].map(at_once),
        [8, 8, 4, 2, 1, 1]
    );
}
