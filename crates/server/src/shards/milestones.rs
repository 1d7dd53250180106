//! The log lines of a change of leader, and of a late snapshot. `docs/monitoring.md` says
//! how to read them.

use onetrip_protocol::ids::{ShardId, Term};
use onetrip_protocol::replica::Milestone;
use tracing::{info, warn};

pub fn log(shard: ShardId, term: Term, milestone: Milestone) {
    match milestone {
        Milestone::HandingOff { to, cause } => info!(shard, term, to, %cause, "handing off"),
        Milestone::Resigned => info!(shard, term, "stepping down, since this node is stalled"),
        Milestone::Campaigning { last_index } => {
            info!(shard, term, last_index, "campaigning")
        }
        Milestone::CampaigningForRestarted => {
            info!(shard, term, "campaigning, to let a restarted replica in")
        }
        Milestone::Readmitting { node } => {
            info!(shard, term, node, "readmitting a restarted replica")
        }
        Milestone::Fenced { node } => info!(shard, term, node, "fenced a voter that is down"),
        Milestone::Elected { last_index } => info!(shard, term, last_index, "elected"),
        Milestone::HandoffAccepted => info!(shard, term, "taking over"),
        Milestone::Listed { records, missing } => {
            info!(shard, term, records, missing, "listed the witnesses")
        }
        Milestone::Fetched => info!(shard, term, "replaying"),
        Milestone::Replayed { writes } => info!(shard, term, writes, "replayed"),
        Milestone::Serving => info!(shard, term, "fast path open"),
        Milestone::SnapshotTooLate { to } => warn!(
            shard,
            ?to,
            "a snapshot came too late and must be sent again, since the log after it could not be \
             kept; free some space on this disk, or raise `snapshot_mb_per_s`"
        ),
    }
}
