//! Which earlier releases may have handled a batch's first send.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use onetrip_driver::Client;
use onetrip_protocol::version::Version;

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
}

impl Finalizing {
    pub fn new(admin: Arc<dyn Admin>) -> Finalizing {
        let after_0_3 = admin.has_map_of_0_3().then(Instant::now);
        Finalizing { admin, finalized_by_ms: OnceLock::new(), after_0_3 }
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

    fn finalized_by_ms(&self) -> Option<u64> {
        let by_ms = self.finalized_by_ms.get().copied().or_else(|| self.admin.finalized_by_ms())?;
        Some(*self.finalized_by_ms.get_or_init(|| by_ms))
    }
}
