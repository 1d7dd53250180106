//! Keeps data that was set aside from taking the room that its node needs to catch up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::folder::DataFolder;
use crate::node::{Answer, Question, Server, ask_all};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Runs until nothing is left there to delete.
pub async fn give_way_to_copies(server: Arc<Server>, folder: Arc<DataFolder>) {
    let mut since = Instant::now();
    while folder.data_aside().is_ok_and(|copies| !copies.is_empty()) {
        while !(server.shards.has_lacked_room_since(since) && is_all_served(&server).await) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let folder = folder.clone();
        match tokio::task::spawn_blocking(move || folder.delete_oldest_data_aside()).await {
            Ok(Err(error)) => tracing::warn!(%error, "cannot delete data that was set aside"),
            _ => tracing::warn!("deleted the oldest data in set-aside/, for room to catch up"),
        }
        since = Instant::now();
    }
}

/// A leader that serves has every acknowledged write of its shard, and a majority behind it. So
/// what was set aside before this process began is not all that is left of anything.
async fn is_all_served(server: &Server) -> bool {
    let mut served = BTreeSet::new();
    for answer in ask_all(server, Question::Report).await.into_values() {
        let Answer::Report(report) = answer else { continue };
        served.extend(report.replicas.iter().filter(|it| it.status.serving).map(|it| it.shard));
    }
    server.node_state().map.as_ref().is_some_and(|map| served.len() == usize::from(map.shards()))
}
