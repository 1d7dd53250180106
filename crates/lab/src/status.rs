//! The part of `onetrip status --json` that the lab reads.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::resp::Client;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    /// Every shard has a leader that takes writes.
    pub serving: bool,
    /// Every replica has caught up.
    pub whole: bool,
    /// Every leader is where it should be.
    pub settled: bool,
    pub write_path: String,
    /// Older servers do not say.
    pub local_reads: Option<String>,
    /// How long tokens are kept. Older servers do not say.
    pub once_ttl_s: Option<u64>,
    pub nodes: Vec<NodeStatus>,
    #[serde(skip_serializing)]
    pub shards: Vec<ShardStatus>,
    #[serde(skip_serializing)]
    pub lossy_links: Vec<serde_json::Value>,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct ShardStatus {
    pub leader: Option<String>,
    pub serving: bool,
}

/// Counters are totals since the node's process started, and zero while it is down.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub name: String,
    pub region: String,
    pub up: bool,
    pub leads: u64,
    /// Writes in the logs that it leads which are not yet committed.
    pub unordered_writes: u64,
    pub witness_records: u64,
    pub witness_bytes: u64,
    pub rss_bytes: u64,
    pub memory_budget_bytes: u64,
    /// Completed by its gateway.
    pub writes: Paths,
    pub elections: u64,
    pub recovered_writes: u64,
    pub executed_writes: u64,
    pub repeated_writes: u64,
    pub witness_accepts: u64,
    pub witness_conflicts: u64,
    pub witness_full: u64,
    pub cpu_seconds: f64,
    pub disk_bytes_written: u64,
    pub wan_bytes_sent: u64,
    pub snapshot_bytes_received: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Paths {
    pub fast: u64,
    pub ordered: u64,
}

impl Status {
    /// Asks the node with this Redis address about the whole cluster.
    pub fn fetch(address: &str) -> Result<Status> {
        let ask = || {
            let mut client = Client::connect(address)?;
            client.set_timeout(Duration::from_secs(5))?;
            let reply = client.call(&["ONETRIP", "STATUS"])?;
            anyhow::Ok(serde_json::from_slice(reply.bytes().with_context(|| reply.to_string())?)?)
        };
        ask().with_context(|| format!("no status from {address}"))
    }

    pub fn has_local_reads(&self) -> bool {
        self.local_reads.as_ref().is_some_and(|mode| mode != "off")
    }

    pub fn has_node(&self, name: &str) -> bool {
        self.nodes.iter().any(|node| node.name == name)
    }

    pub fn is_up(&self, name: &str) -> bool {
        self.nodes.iter().any(|node| node.up && node.name == name)
    }

    pub fn total(&self, count: impl Fn(&NodeStatus) -> u64) -> u64 {
        self.nodes.iter().map(count).sum()
    }
}
