//! Keeps a disk that fills from ending its node.
//!
//! A node whose disk is nearly full keeps telling the others what it can spare. Once no majority
//! of a shard's nodes is up and has room, every gateway refuses the writes that may grow that
//! shard. Until then the shard must go on without such a node, so one that is about to run out
//! holds its log, and is stalled like a node whose disk hangs. All of a node's shards share that
//! log. So it is not held while any of them needs the node, and then none of them may grow. The
//! disk itself has the last word: it writes nothing that it has no room for, whoever needs the
//! node.
//!
//! It is writes that make a store compact. So while they are refused, we have it compact from time
//! to time, or deleting keys would never make room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use onetrip_protocol::ids::{NodeId, majority};
use onetrip_protocol::spare::Spare;
use onetrip_storage::Fullness;
use parking_lot::Mutex;

use super::{NodeMessage, Server};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A node that has not said for this long that its disk is nearly full has room again.
const HEARD_FOR: Duration = Duration::from_secs(1);
const COMPACT_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct FullDisks {
    /// When each node last said so, and what it could spare.
    heard: Mutex<BTreeMap<NodeId, (Instant, Spare)>>,
    full_shard_count: AtomicUsize,
}

impl FullDisks {
    pub fn hear(&self, node: NodeId, spare: Spare) {
        self.heard.lock().insert(node, (Instant::now(), spare));
    }

    pub fn is_nearly_full(&self, node: NodeId) -> bool {
        self.nearly_full().contains(&node)
    }

    pub fn nearly_full(&self) -> BTreeSet<NodeId> {
        let mut heard = self.heard.lock();
        heard.retain(|_, (at, _)| at.elapsed() < HEARD_FOR);
        heard.keys().copied().collect()
    }

    /// The least that any of these is known to spare. If none has told, pops go on.
    fn spare_of(&self, nodes: &[NodeId]) -> Spare {
        let (heard, unknown) =
            (self.heard.lock(), Spare { bytes: 0, for_removals_bytes: u64::MAX });
        nodes
            .iter()
            .filter_map(|node| Some(heard.get(node)?.1))
            .reduce(Spare::least)
            .unwrap_or(unknown)
    }

    pub fn full_shard_count(&self) -> usize {
        self.full_shard_count.load(Relaxed)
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
            let spare = server.disk.spare();
            self.hear(server.id, spare);
            server.tell_others(&NodeMessage::DiskCanSpare(spare));
        }
        let nearly_full = self.nearly_full();
        let (mut full, mut must_hold) = (BTreeMap::new(), false);
        if let Some(map) = node_state.map.as_ref().filter(|_| !nearly_full.is_empty()) {
            let needed_by =
                |shard| needed_despite_disks(map.owners(shard), &node_state.up, &nearly_full);
            let needed: BTreeSet<NodeId> = (0..map.shards()).flat_map(needed_by).collect();
            for shard in 0..map.shards() {
                let owners = map.owners(shard).iter().copied();
                let needed = Vec::from_iter(owners.filter(|node| needed.contains(node)));
                full.extend((!needed.is_empty()).then(|| (shard, self.spare_of(&needed))));
            }
            must_hold = fullness == Fullness::RunningOut
                && !needed.contains(&server.id)
                && map.shards_of(server.id).next().is_some();
        }
        server.disk.hold_writes(must_hold);
        server.client().inspect(|client| client.set_full_shards(full.clone()));
        self.full_shard_count.store(full.len(), Relaxed);
    }
}

/// The owners of a shard that are nearly full, if it has no majority without them.
fn needed_despite_disks(
    owners: &[NodeId],
    up: &[NodeId],
    nearly_full: &BTreeSet<NodeId>,
) -> Vec<NodeId> {
    let running = owners.iter().filter(|node| up.contains(node));
    let (full, with_room): (Vec<NodeId>, _) = running.partition(|node| nearly_full.contains(node));
    if with_room.len() < majority(owners.len()) { full } else { Vec::new() }
}
