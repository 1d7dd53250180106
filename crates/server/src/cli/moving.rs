//! Watching shards move, after a change of the cluster map.

use std::time::{Duration, Instant};

use indicatif::HumanBytes;

use super::choosing::{for_up_to, keep_trying};
use super::connection::Target;
use super::progress::progress_bar;
use crate::admin::ClusterStatus;

pub const POLL_EVERY: Duration = Duration::from_millis(300);
/// Between lines of progress when there is no terminal for a bar.
const PRINT_EVERY: Duration = Duration::from_secs(5);
/// With no shard moved and no byte copied for this long, something needs the operator.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);

/// Shows progress until no shards are `left`, by a map of at least that `version`. Returns the
/// last status, since a later change may have sent them elsewhere.
pub fn watch(
    target: &Target,
    version: u64,
    way: &str,
    left: impl Fn(&ClusterStatus) -> usize,
) -> anyhow::Result<ClusterStatus> {
    // A node that is leaving loses its counts along with its shards.
    let copied = |status: &ClusterStatus| {
        status
            .nodes
            .iter()
            .filter(|node| node.owns > 0)
            .map(|node| node.snapshot_bytes_received)
            .sum::<u64>()
    };
    let look = || {
        keep_trying(for_up_to(PROGRESS_TIMEOUT), || {
            let status = target.status()?;
            anyhow::ensure!(
                status.map_version >= version,
                "no node that answers knows of the change"
            );
            status.caveat().map_or(Ok(status), |caveat| Err(anyhow::anyhow!(caveat)))
        })
    };
    let mut status = look()?;
    let (total, copied_before) = (left(&status), copied(&status));
    let bar = progress_bar(total, &format!("shards moved {way}"));
    let mut next_print = Instant::now();
    let mut last_progress = ((total, copied_before), Instant::now());
    while left(&status) > 0 {
        let done = total.saturating_sub(left(&status));
        let down =
            status.nodes.iter().filter(|it| !it.up && (it.owns > 0 || status.is_gateway(&it.name)));
        let down: String = down.map(|node| format!("; {} is down", node.name)).collect();
        let note =
            format!("{} copied{down}", HumanBytes(copied(&status).saturating_sub(copied_before)));
        let progress = (left(&status), copied(&status));
        if progress != last_progress.0 {
            last_progress = (progress, Instant::now());
        }
        anyhow::ensure!(
            last_progress.1.elapsed() < PROGRESS_TIMEOUT,
            "{done} of {total} shards moved {way}, and then nothing for \
             {PROGRESS_TIMEOUT:?}{down}. The cluster keeps trying; look at `onetrip status`, and \
             run this again to carry on"
        );
        if bar.is_hidden() && Instant::now() >= next_print {
            next_print = Instant::now() + PRINT_EVERY;
            eprintln!("{done}/{total} shards moved {way}, {note}");
        }
        bar.set_position(done as u64);
        bar.set_message(note);
        std::thread::sleep(POLL_EVERY);
        status = look()?;
    }
    bar.finish_and_clear();
    Ok(status)
}
