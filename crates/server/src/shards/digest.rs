//! Hashes of a replica's cells at one index, which `verify` compares across replicas.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use onetrip_protocol::ids::{Index, ShardId};
use onetrip_storage::{Frozen, StorageError};
use parking_lot::Mutex;

use super::chunks::Reader;
use super::pool::{Background, Pool};

/// How many runs of `verify` may be waiting, and how many are remembered.
const KEPT_A_SHARD: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest {
    pub index: Index,
    pub hash: u128,
    pub cells: u64,
}

pub struct Digests {
    pool: Pool<Background>,
    /// Newest first.
    recent: Mutex<VecDeque<(ShardId, u64, Digest)>>,
    bound: usize,
    /// The id of each hash that is waiting or under way.
    unfinished: Mutex<Vec<u64>>,
    chunks_hashed: AtomicU64,
}

impl Digests {
    pub fn new(shards: u16) -> Digests {
        Digests {
            pool: Pool::new("digest", 2),
            recent: Mutex::default(),
            bound: KEPT_A_SHARD * usize::from(shards),
            unfinished: Mutex::default(),
            chunks_hashed: 0.into(),
        }
    }

    pub fn get(&self, shard: ShardId, id: u64) -> Option<Digest> {
        self.recent
            .lock()
            .iter()
            .find(|found| (found.0, found.1) == (shard, id))
            .map(|found| found.2)
    }

    /// A number that changes for as long as this node is getting on with hashes for `id`.
    pub fn progress(&self, id: u64) -> u64 {
        if self.unfinished.lock().contains(&id) { self.chunks_hashed.load(Relaxed) } else { 0 }
    }

    /// The newest id for which hashes are waiting or under way.
    pub fn unfinished(&self) -> Option<u64> {
        self.unfinished.lock().last().copied()
    }

    /// If too many are waiting it does nothing, and `verify` says that it could not compare them
    /// all.
    pub fn compute(self: Arc<Digests>, shard: ShardId, id: u64, index: Index, cells: Frozen) {
        if self.pool.waiting() >= self.bound {
            return;
        }
        self.unfinished.lock().push(id);
        let digests = self.clone();
        self.pool.run(move |_| {
            // A failed read has raised the disk's alarm.
            if let Ok(digest) = hash(index, cells, &digests.chunks_hashed) {
                let mut recent = digests.recent.lock();
                recent.push_front((shard, id, digest));
                recent.truncate(digests.bound);
            }
            let mut unfinished = digests.unfinished.lock();
            let place = unfinished.iter().position(|&other| other == id);
            unfinished.remove(place.expect("it was added above"));
        });
    }
}

fn hash(index: Index, cells: Frozen, chunks_hashed: &AtomicU64) -> Result<Digest, StorageError> {
    let (mut reader, mut cells) = (Reader::new(cells), 0);
    while let Some(chunk) = reader.next_chunk()? {
        cells += chunk.cells;
        chunks_hashed.fetch_add(1, Relaxed);
    }
    Ok(Digest { index, hash: reader.hash(), cells })
}
