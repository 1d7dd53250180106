//! When the newest backup was taken, for the alert on its age.
//!
//! The tool tells the node that it has asked, so the cluster's figure is the latest of all nodes'.

use std::sync::Arc;

use anyhow::{Result, ensure};
use onetrip_protocol::node::Phase;
use onetrip_storage::Disk;

use crate::node::Server;

const SAVED_AS: &str = "backup-taken-ms";

/// In milliseconds since 1970, or zero.
pub fn newest_ms(disk: &Disk) -> u64 {
    disk.get(SAVED_AS).and_then(|saved| saved.try_into().ok()).map_or(0, u64::from_le_bytes)
}

pub async fn note(server: &Server, taken_ms: u64) -> Result<()> {
    // A write to the log would make a disk that is empty or old look less so.
    ensure!(server.node_state().phase == Phase::Running, "this node is still starting");
    ensure!(server.node_state().health.can_work(server.id), "this node is stalled");
    let disk = Arc::clone(&server.disk);
    let save = move || disk.put(SAVED_AS, &taken_ms.max(newest_ms(&disk)).to_le_bytes());
    Ok(tokio::task::spawn_blocking(save).await??)
}
