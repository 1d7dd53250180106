//! Refuses the writes that may grow a shard whose disks are nearly full, whoever sends them.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use onetrip_commands::Command;
use onetrip_protocol::ids::ShardId;
use parking_lot::RwLock;

pub const DISKS_ARE_FULL: &str =
    "this shard's disks are nearly full, so only reads and deletions are served; free some space";

#[derive(Default)]
pub struct FullShards {
    /// Spares each write the lock.
    is_any: AtomicBool,
    shards: RwLock<BTreeSet<ShardId>>,
}

impl FullShards {
    pub fn set(&self, shards: BTreeSet<ShardId>) {
        self.is_any.store(!shards.is_empty(), Relaxed);
        *self.shards.write() = shards;
    }

    pub fn contains(&self, shard: ShardId) -> bool {
        self.is_any.load(Relaxed) && self.shards.read().contains(&shard)
    }

    pub fn refuses(&self, command: &Command, shard_count: u16) -> bool {
        let is_in_full_shard =
            || command.keys.iter().any(|key| self.contains(key.shard(shard_count)));
        self.is_any.load(Relaxed) && is_in_full_shard() && command.may_grow()
    }
}
