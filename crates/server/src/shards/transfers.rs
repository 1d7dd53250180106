//! The snapshot transfers that are under way, and their limits. [`super::snapshot`] carries them
//! out.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use foldhash::HashMap;
use onetrip_protocol::ids::{NodeId, ReplicaId, ShardId, Term};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::turns::Turns;

const RECEIVES_AT_ONCE: usize = 32;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub shard: ShardId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: Term,
}

/// What one replica shares with its transfers.
#[derive(Default)]
pub struct Transfers {
    /// The term in which it leads, if it does.
    leading_term: Mutex<Option<Term>>,
    /// By receiver: the number of the last transfer that was begun, until it ends.
    newest: Mutex<HashMap<ReplicaId, u64>>,
    begun: AtomicU64,
    pub received_bytes: AtomicU64,
}

impl Transfers {
    pub fn set_leading(&self, term: Option<Term>) {
        *self.leading_term.lock() = term;
    }

    pub fn leads_in(&self, term: Term) -> bool {
        *self.leading_term.lock() == Some(term)
    }

    /// Numbers a new transfer, which takes the place of any earlier one to that replica.
    pub fn begin(&self, to: ReplicaId) -> u64 {
        let number = self.begun.fetch_add(1, Relaxed);
        self.newest.lock().insert(to, number);
        number
    }

    pub fn is_newest(&self, to: ReplicaId, number: u64) -> bool {
        self.newest.lock().get(&to) == Some(&number)
    }

    /// False if a later transfer has taken its place. Raft must not hear of its end then, or it
    /// would take that for the later one's, and begin yet another beside it.
    pub fn end(&self, to: ReplicaId, number: u64) -> bool {
        self.is_newest(to, number) && self.newest.lock().remove(&to).is_some()
    }
}

pub struct Snapshots {
    replicas: Mutex<HashMap<ShardId, (ReplicaId, Weak<Transfers>)>>,
    sends: Mutex<HashMap<NodeId, Arc<Turns>>>,
    pub receives: Semaphore,
}

impl Snapshots {
    pub fn new() -> Snapshots {
        Snapshots {
            replicas: Mutex::default(),
            sends: Mutex::default(),
            receives: Semaphore::new(RECEIVES_AT_ONCE),
        }
    }

    /// Each receiving node has its own, since one that has stopped reading keeps its turns until
    /// its streams time out.
    pub fn turns_at(&self, node: NodeId) -> Arc<Turns> {
        self.sends.lock().entry(node).or_default().clone()
    }

    /// Snapshots for this replica are accepted for as long as the result lives.
    pub fn register(&self, shard: ShardId, id: ReplicaId) -> Arc<Transfers> {
        let transfers = Arc::default();
        self.replicas.lock().insert(shard, (id, Arc::downgrade(&transfers)));
        transfers
    }

    pub fn receiver(&self, offer: Offer) -> Result<Arc<Transfers>> {
        let replicas = self.replicas.lock();
        let found = replicas.get(&offer.shard).filter(|(id, _)| *id == offer.to);
        found.and_then(|(_, transfers)| transfers.upgrade()).context("no such replica runs here")
    }
}
