//! Lets a request that waits find out whether a restore has come between two of its tries.

use onetrip_commands::restore::{Gate, GateState, Inspection, RESTORING};
use onetrip_commands::{Command, Key, Reply};
use onetrip_driver::{Client, Uptime};
use tokio::time::sleep;

use crate::queues::{RETRY_AFTER, final_reply};

const MAY_HAVE_MISSED_RESTORE: &str = "this node was out of touch as the wait began";

/// The gate of one of the request's shards, and a time at which no restore had changed it yet.
///
/// A restore keeps the gates shut for a timeout. So whatever runs within a timeout of that time
/// either meets a shut gate, or comes before the restore.
pub(crate) struct Sighting {
    pub gate: Option<GateState>,
    pub at: Uptime,
}

impl Sighting {
    /// Reads the gate of `key`'s shard. Fails if a restore may have begun since the first try.
    pub async fn renew(&mut self, client: &Client, key: &Key) -> Result<(), &'static str> {
        let shards = client.map().shards();
        let (asked, reply) = read(client, Gate::new(key.shard(shards), shards).state()).await;
        let gate = Inspection::from_reply(&reply).map(|inspection| inspection.state);
        if gate.is_none_or(GateState::is_incomplete) || self.gate.is_some() && self.gate != gate {
            return Err(RESTORING);
        }
        let is_late = self.gate.is_none() && self.at.elapsed() >= client.request_timeout();
        if is_late && gate != Some(GateState::Unused) {
            return Err(MAY_HAVE_MISSED_RESTORE);
        }
        *self = Sighting { gate, at: asked };
        Ok(())
    }
}

/// Repeats a read until it is answered. Also gives a time before that read.
pub(crate) async fn read(client: &Client, command: Command) -> (Uptime, Reply) {
    loop {
        let asked = Uptime::now();
        if let Some(reply) = final_reply(client.submit(command.clone()).await) {
            return (asked, Reply::decode(&reply));
        }
        sleep(RETRY_AFTER).await;
    }
}
