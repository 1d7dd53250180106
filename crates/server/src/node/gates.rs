//! Whether a restore keeps users out.

use std::time::Duration;

use onetrip_commands::restore::GateState;
use onetrip_protocol::replica::Store;
use onetrip_storage::CellsView;

use super::server::Server;
use super::{Answer, Question, ask_all};

/// Well within the time for which a poll waits for this node's report.
const READ_WITHIN: Duration = Duration::from_millis(500);

impl Server {
    /// As [`Server::is_restoring`], but a node with no filled replica asks the others.
    pub async fn is_cluster_restoring(&self) -> Option<bool> {
        if self.shards.statuses().iter().any(|replica| replica.status.committed > 0) {
            return self.is_restoring().await;
        }
        let mut reports = ask_all(self, Question::Report).await.into_values();
        Some(reports.any(|answer| matches!(answer, Answer::Report(report) if report.is_restoring)))
    }

    /// As far as this node's own replicas know.
    ///
    /// It reads the store, which is given a change of the gate once that is committed.
    /// `None` if the disk does not answer.
    pub async fn is_restoring(&self) -> Option<bool> {
        let (disk, replicas) = (self.disk.clone(), self.shards.statuses());
        let read = tokio::task::spawn_blocking(move || {
            let is_shut = |view: CellsView| {
                view.allow_disk_reads(true);
                GateState::of(&view).is_shut()
            };
            replicas.iter().filter_map(|replica| disk.view(replica.cells)).any(is_shut)
        });
        tokio::time::timeout(READ_WITHIN, read).await.ok()?.ok()
    }
}
