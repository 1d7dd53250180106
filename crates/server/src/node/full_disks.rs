//! Keeps a disk that fills from ending its node.
//!
//! A node whose disk is nearly full keeps telling all the others. Once no majority of a shard's
//! nodes is up and has room, every gateway refuses the writes that may grow that shard. Until then
//! the shard must go on without such a node, so one that is about to run out holds its log, and is
//! stalled like a node whose disk hangs.
//!
//! It is writes that make a store compact. So while they are refused, we have it compact from time
//! to time, or deleting keys would never make room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use onetrip_commands::Command;
use onetrip_protocol::ids::{NodeId, ShardId, majority};
use onetrip_storage::Fullness;
use parking_lot::{Mutex, RwLock};

use super::{NodeMessage, Server};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A node that has not said for this long that its disk is nearly full has room again.
const HEARD_FOR: Duration = Duration::from_secs(1);
const COMPACT_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct FullDisks {
    heard_at: Mutex<BTreeMap<NodeId, Instant>>,
    /// Spares each write the lock.
    is_any_shard_full: AtomicBool,
    full_shards: RwLock<BTreeSet<ShardId>>,
}

impl FullDisks {
    pub fn hear(&self, node: NodeId) {
        self.heard_at.lock().insert(node, Instant::now());
    }

    pub fn is_nearly_full(&self, node: NodeId) -> bool {
        self.heard_at.lock().get(&node).is_some_and(|heard_at| heard_at.elapsed() < HEARD_FOR)
    }

    pub fn full_shard_count(&self) -> usize {
        self.full_shards.read().len()
    }

    pub fn refuses(&self, command: &Command, shards: u16) -> bool {
        let is_in_full_shard = || {
            let full = self.full_shards.read();
            command.keys.iter().any(|key| full.contains(&key.shard(shards)))
        };
        self.is_any_shard_full.load(Relaxed) && is_in_full_shard() && command.may_grow()
    }

    /// Runs for ever.
    pub async fn keep_watching(server: Arc<Server>) {
        let (mut was_nearly_full, mut compacted_at) = (false, Instant::now());
        loop {
            let fullness = server.disk.fullness();
            let is_nearly_full = fullness >= Fullness::NearlyFull;
            if std::mem::replace(&mut was_nearly_full, is_nearly_full) != is_nearly_full {
                let free_mb = server.disk.free_bytes().map(|bytes| bytes >> 20);
                match is_nearly_full {
                    true => tracing::warn!(free_mb, "the disk is nearly full; free some space"),
                    false => tracing::info!(free_mb, "the disk has room again"),
                }
            }
            server.full_disks.look(&server, fullness);
            if !is_nearly_full || server.full_disks.full_shard_count() == 0 {
                compacted_at = Instant::now();
            } else if compacted_at.elapsed() > COMPACT_EVERY {
                compacted_at = Instant::now();
                server.disk.compact();
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    fn look(&self, server: &Server, fullness: Fullness) {
        let node_state = server.node_state();
        if fullness >= Fullness::NearlyFull {
            self.hear(server.id);
            server.tell_others(&NodeMessage::DiskNearlyFull);
        }
        let mut heard_at = self.heard_at.lock();
        heard_at.retain(|_, heard_at| heard_at.elapsed() < HEARD_FOR);
        let (mut full, mut must_hold) = (BTreeSet::new(), false);
        if let Some(map) = node_state.map.as_ref().filter(|_| !heard_at.is_empty()) {
            full.extend((0..map.shards()).filter(|&shard| {
                let up = map.owners(shard).iter().filter(|node| node_state.up.contains(node));
                let with_room = up.clone().filter(|node| !heard_at.contains_key(node)).count();
                with_room < up.count().min(majority(map.regions.len()))
            }));
            must_hold = fullness == Fullness::RunningOut
                && map.shards_of(server.id).any(|shard| !full.contains(&shard));
        }
        server.disk.hold_writes(must_hold);
        self.is_any_shard_full.store(!full.is_empty(), Relaxed);
        *self.full_shards.write() = full;
    }
}
