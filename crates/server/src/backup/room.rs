//! Whether the nodes' disks have room for what a restore would write.

use anyhow::{Context, Result};
use onetrip_protocol::ids::{ShardId, majority};
use onetrip_storage::Capacity;
use serde::{Deserialize, Serialize};

use super::NOT_JOINED;
use crate::node::{Answer, Question, Server, ask_all};

#[derive(Serialize, Deserialize)]
pub struct Rooms {
    pub shards: u16,
    regions: usize,
    /// Those of the nodes that are up.
    disks: Vec<NodesDisk>,
}

#[derive(Serialize, Deserialize)]
struct NodesDisk {
    node: String,
    shards: Vec<ShardId>,
    capacity: Capacity,
}

/// A node that has too little room.
pub struct Shortfall<'a> {
    pub node: &'a str,
    pub needed_bytes: u64,
    pub room_bytes: u64,
}

impl Rooms {
    pub async fn ask(server: &Server, compacts: bool) -> Result<Rooms> {
        let map = server.node_state().map.clone().context(NOT_JOINED)?;
        let answers = ask_all(server, Question::Capacity { compacts }).await;
        let disk = |&id| {
            let capacity = match answers.get(&id) {
                Some(&Answer::Capacity(Some(capacity))) => capacity,
                // Under version 0.4, a node tells only whether it is nearly full.
                _ => {
                    let bytes = if server.full_disks.is_nearly_full(id) { 0 } else { u64::MAX };
                    Capacity { more_bytes: bytes, emptied_bytes: bytes, margin_bytes: 0 }
                }
            };
            let (node, shards) = (map.node(id)?.name.clone(), map.shards_of(id).collect());
            Some(NodesDisk { node, shards, capacity })
        };
        let disks = server.node_state().up.iter().filter_map(disk).collect();
        Ok(Rooms { shards: map.shards(), regions: map.owners(0).len(), disks })
    }

    /// What each node lacks to take so many `bytes` of each shard, beside its data or in its place.
    pub fn shortfalls(&self, bytes: &[u64], replaces: bool) -> Vec<Shortfall<'_>> {
        self.disks.iter().filter_map(|disk| disk.shortfall(bytes, replaces, 0)).collect()
    }

    /// One of those that would stop the restore. A shard goes on without a node only for as long as
    /// a majority is not even nearly full.
    pub fn obstacle(&self, bytes: &[u64], replaces: bool) -> Option<Shortfall<'_>> {
        let mut ample = vec![0; bytes.len()];
        for disk in &self.disks {
            if disk.shortfall(bytes, replaces, disk.capacity.margin_bytes).is_none() {
                disk.shards.iter().for_each(|&shard| ample[usize::from(shard)] += 1);
            }
        }
        let is_needed = |disk: &&NodesDisk| {
            disk.shards.iter().any(|&shard| ample[usize::from(shard)] < majority(self.regions))
        };
        self.disks.iter().filter(is_needed).find_map(|disk| disk.shortfall(bytes, replaces, 0))
    }
}

impl NodesDisk {
    fn shortfall(&self, bytes: &[u64], replaces: bool, margin_bytes: u64) -> Option<Shortfall<'_>> {
        let needed_bytes: u64 = self.shards.iter().map(|&shard| bytes[usize::from(shard)]).sum();
        let Capacity { more_bytes, emptied_bytes, .. } = self.capacity;
        let room_bytes = if replaces { emptied_bytes } else { more_bytes };
        let shortfall = Shortfall { node: &self.node, needed_bytes, room_bytes };
        (needed_bytes + margin_bytes > room_bytes).then_some(shortfall)
    }
}
