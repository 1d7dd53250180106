//! When this node saw the upgrade from release 0.4.0 finalized.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use onetrip_driver::Client;
use onetrip_protocol::version::Version;

use crate::lease::Lease;

const POLL: Duration = Duration::from_millis(100);

/// It holds `None` if that was before the gateway started.
pub struct Finalizing(OnceLock<Option<Instant>>);

impl Finalizing {
    pub fn new(client: &Client) -> Finalizing {
        let is_over = client.version().has(Version::V0_5);
        Finalizing(if is_over { OnceLock::from(None) } else { OnceLock::new() })
    }

    pub async fn watch(&self, client: &Client) {
        while !client.version().has(Version::V0_5) {
            tokio::time::sleep(POLL).await;
        }
        self.0.get_or_init(|| Some(Instant::now()));
    }

    /// Whether every gateway was under version 0.5 when a batch of this age was first sent. Its
    /// repeat may have taken a timeout to get here, and another node a lease to hear of the
    /// version.
    pub fn was_over_before(&self, age: Duration, client: &Client) -> bool {
        let long_ago = age + client.request_timeout() + Lease::LENGTH;
        self.0.get().is_some_and(|seen| seen.is_none_or(|at| at.elapsed() > long_ago))
    }
}
