//! Which earlier releases may have handled a batch's first send.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use onetrip_driver::Client;
use onetrip_protocol::version::Version;

use crate::lease::Lease;

const POLL: Duration = Duration::from_millis(100);

pub struct Finalizing {
    /// When this node saw the upgrade finalized, or `None` if that was before the gateway started.
    seen: OnceLock<Option<Instant>>,
    /// When the gateway started, if release 0.3.0 may have served until then.
    after_0_3: Option<Instant>,
}

impl Finalizing {
    pub fn new(client: &Client, follows_0_3: bool) -> Finalizing {
        let is_over = client.version().has(Version::V0_5);
        let seen = if is_over { OnceLock::from(None) } else { OnceLock::new() };
        Finalizing { seen, after_0_3: follows_0_3.then(Instant::now) }
    }

    /// Whether release 0.3.0 may have had a batch of this age.
    pub fn may_have_met_0_3(&self, age: Duration, client: &Client) -> bool {
        self.after_0_3.is_some_and(|at| at.elapsed() < age + client.request_timeout())
    }

    pub async fn watch(&self, client: &Client) {
        while !client.version().has(Version::V0_5) {
            tokio::time::sleep(POLL).await;
        }
        self.seen.get_or_init(|| Some(Instant::now()));
    }

    /// Whether every gateway was under version 0.5 when a batch of this age was first sent. Its
    /// repeat may have taken a timeout to get here, and another node a lease to hear of the
    /// version.
    pub fn was_over_before(&self, age: Duration, client: &Client) -> bool {
        let long_ago = age + client.request_timeout() + Lease::LENGTH;
        self.seen.get().is_some_and(|seen| seen.is_none_or(|at| at.elapsed() > long_ago))
    }
}
