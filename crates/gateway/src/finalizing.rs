//! Which earlier releases may have handled a batch's first send.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use onetrip_commands::Reply;
use onetrip_commands::restore::{Gate, GateState, Inspection};
use onetrip_driver::{Client, Sent};
use onetrip_protocol::version::Version;
use parking_lot::Mutex;

use crate::lease::Lease;
use crate::shared::Admin;

/// By how much two nodes' readings of cluster time can differ.
const DATE_ERROR: Duration = Duration::from_secs(4);

pub struct Finalizing {
    admin: Arc<dyn Admin>,
    /// Keeps [`Admin::finalized_by_ms`], which never changes once it is known.
    finalized_by_ms: OnceLock<u64>,
    /// When the gateway started, if release 0.3.0 may have served until then.
    after_0_3: Option<Instant>,
    /// The first shard's gate as it was last seen, and when it was first seen so.
    gate: Mutex<Option<(GateState, Instant)>>,
}

impl Finalizing {
    pub fn new(admin: Arc<dyn Admin>) -> Finalizing {
        let after_0_3 = admin.has_map_of_0_3().then(Instant::now);
        Finalizing { admin, finalized_by_ms: OnceLock::new(), after_0_3, gate: Mutex::new(None) }
    }

    /// Whether release 0.3.0 may have had a batch of this age.
    pub fn may_have_met_0_3(&self, age: Duration, client: &Client) -> bool {
        self.after_0_3.is_some_and(|at| at.elapsed() < age + client.request_timeout())
    }

    /// Whether every gateway was under version 0.5 when a batch of this age was first sent. Its
    /// repeat may have taken a timeout to get here, and another node a lease to hear of the
    /// version.
    pub fn was_over_before(&self, age: Duration, client: &Client) -> bool {
        let long_ago = age + client.request_timeout() + Lease::LENGTH + DATE_ERROR;
        let sent_ms = u128::from(client.date_ms()).saturating_sub(long_ago.as_millis());
        client.version().has(Version::V0_5)
            && self.finalized_by_ms().is_some_and(|by_ms| u128::from(by_ms) <= sent_ms)
    }

    /// Whether a token with this life may have come from a backup, and so from any release. A
    /// restore moves every shard's gate, and starts its tokens' lives afresh.
    pub async fn may_have_restored(&self, life: Duration, client: &Client) -> bool {
        let ask = Gate::new(0, client.map().shards()).state();
        let outcome = client.submit_sent_at(ask, Sent::own_work()).await;
        match outcome.ok().and_then(|done| Inspection::from_reply(&Reply::decode(&done.reply))) {
            Some(Inspection { state: GateState::Unused, .. }) => false,
            Some(Inspection { state, .. }) if !state.is_shut() => {
                let mut gate = self.gate.lock();
                gate.take_if(|(seen, _)| *seen != state);
                let (_, seen_at) = gate.get_or_insert((state, Instant::now()));
                seen_at.elapsed() < life + client.request_timeout()
            }
            _ => true,
        }
    }

    fn finalized_by_ms(&self) -> Option<u64> {
        let by_ms = self.finalized_by_ms.get().copied().or_else(|| self.admin.finalized_by_ms())?;
        Some(*self.finalized_by_ms.get_or_init(|| by_ms))
    }
}
