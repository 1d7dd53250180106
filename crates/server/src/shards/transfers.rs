//! The snapshot transfers that are under way, and their limits. [`super::snapshot`] carries them
//! out.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use foldhash::HashMap;
use onetrip_protocol::ids::{ReplicaId, ShardId, Term};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

/// Enough to hide the round trips of many small transfers.
const SENDS_AT_ONCE: usize = 8;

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
    pub received_bytes: AtomicU64,
}

impl Transfers {
    pub fn set_leading(&self, term: Option<Term>) {
        *self.leading_term.lock() = term;
    }

    pub fn leads_in(&self, term: Term) -> bool {
        *self.leading_term.lock() == Some(term)
    }
}

pub struct Snapshots {
    replicas: Mutex<HashMap<ShardId, (ReplicaId, Weak<Transfers>)>>,
    pub sends: Semaphore,
    pub receives: Semaphore,
}

impl Snapshots {
    pub fn new() -> Snapshots {
        Snapshots {
            replicas: Mutex::default(),
            sends: Semaphore::new(SENDS_AT_ONCE),
            receives: Semaphore::new(RECEIVES_AT_ONCE),
        }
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
