//! When this node's logs last advanced, which tells a salvage how recent its folder is.
//!
//! The times of its files would not do. Copying changes them, and a node that is cut off goes on
//! writing to them.

use std::sync::Arc;
use std::time::Duration;

use onetrip_protocol::ids::Index;
use onetrip_protocol::node::Phase;
use onetrip_storage::StoppedDisk;

use crate::node::Server;

const SAVED_AS: &str = "last-commit-ms";
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// In milliseconds since 1970, by cluster time. Nodes note it from version 0.5 on.
pub fn noted_ms(disk: &StoppedDisk) -> Option<u64> {
    Some(u64::from_le_bytes(disk.value(SAVED_AS)?.try_into().ok()?))
}

/// Runs for ever.
pub async fn keep_noting(server: Arc<Server>) {
    let mut noted: Index = 0;
    loop {
        let is_first = server.disk.get(SAVED_AS).is_none();
        tokio::time::sleep(if is_first { LOOK_EVERY / 20 } else { LOOK_EVERY }).await;
        // A write to the log would make a disk that is empty or old look less so.
        if server.node_state().phase == Phase::Running
            && let Some(client) = server.client()
            && (has_advanced(&server, &mut noted) || is_first)
        {
            let (disk, date_ms) = (server.disk.clone(), client.date_ms());
            // A failure has raised the disk's alarm.
            _ = tokio::task::spawn_blocking(move || disk.put(SAVED_AS, &date_ms.to_le_bytes()))
                .await;
        }
    }
}

/// `noted` is the sum of the commit indexes at the last call.
fn has_advanced(server: &Server, noted: &mut Index) -> bool {
    let led = server.shards.statuses().into_iter().filter(|it| it.status.leader.is_some());
    let committed = led.map(|replica| replica.status.committed).sum();
    committed > std::mem::replace(noted, committed)
}
