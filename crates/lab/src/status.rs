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
    /// Every leader is where it should be.
    pub settled: bool,
    pub write_path: String,
    pub nodes: Vec<NodeStatus>,
}

/// Counters are totals since the node's process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub name: String,
    pub region: String,
    pub up: bool,
    pub leads: u64,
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

    pub fn is_up(&self, name: &str) -> bool {
        self.nodes.iter().any(|node| node.up && node.name == name)
    }
}
