//! Stopping without making any write wait for an election.

use std::time::{Duration, Instant};

use onetrip_protocol::ids::{Regions, majority};

use super::Server;
use super::driver::Event;

/// Beyond this, stopping at the cost of an election is better than not stopping.
const PATIENCE: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(20);
/// News of leaving goes out, a leader commits new witnesses, and clients hear of them.
const ROUND_TRIPS_TO_RENAME_WITNESSES: u32 = 3;

/// Tells the cluster that this node is going, and waits until it leads and witnesses nothing.
pub async fn hand_over(server: &Server) {
    server.notify_surely(|| Event::Leave).await;
    let began = Instant::now();
    let mut last_led = began;
    while began.elapsed() < PATIENCE {
        tokio::time::sleep(POLL).await;
        let (outlook, statuses) = (server.outlook(), server.shards.statuses());
        let staying =
            |node| node != server.id && outlook.up.contains(&node) && !outlook.leaving.contains(&node);
        // When the whole cluster is being stopped there is nobody to hand over to.
        let mut going_on = statuses.iter().map(|replica| &replica.status).filter(|status| {
            let heirs = status.voters.iter().filter(|voter| staying(voter.node()));
            heirs.map(|voter| voter.region()).collect::<Regions>().len()
                >= majority(server.config.regions.len())
        });
        if going_on.clone().next().is_none() {
            return;
        }
        if going_on.any(|status| status.is_leader) {
            last_led = Instant::now();
        } else if last_led.elapsed() >= outlook.longest_round_trip() * ROUND_TRIPS_TO_RENAME_WITNESSES {
            return;
        }
    }
    tracing::warn!("could not hand over every shard; they will hold elections");
}
