//! Whether a release before 0.5.0 may have handled a first send whose repeat has come here.
//!
//! Such a release cannot run beside this one, but its folders and backups open here. It kept no
//! tokens for a batch's effects, messages and watches, and gave some calls other fingerprints.

use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_commands::Reply;
use onetrip_commands::restore::{Gate, GateState, Inspection};
use onetrip_driver::{Client, Sent};
use parking_lot::Mutex;

use crate::lease::Lease;
use crate::shared::Admin;

/// By how much two nodes' readings of cluster time can differ.
const DATE_ERROR: Duration = Duration::from_secs(4);

pub struct EarlierReleases {
    admin: Arc<dyn Admin>,
    /// When the gateway started, if such a release may have served until then.
    served_until: Option<Instant>,
    /// The first shard's gate as it was last seen, and when it was first seen so.
    gate: Mutex<Option<(GateState, Instant)>>,
}

impl EarlierReleases {
    pub fn new(admin: Arc<dyn Admin>) -> EarlierReleases {
        let served_until = admin.has_map_of_earlier_release().then(Instant::now);
        EarlierReleases { admin, served_until, gate: Mutex::new(None) }
    }

    /// Whether one may have had a first send of this age. Its repeat may have taken a timeout to
    /// get here, and a node of 0.5.0 a lease to hear that its upgrade was finalized.
    pub fn may_have_had(&self, age: Duration, client: &Client) -> bool {
        let age = age + client.request_timeout();
        if self.served_until.is_some_and(|until| until.elapsed() < age) {
            return true;
        }
        let long_ago = age + Lease::LENGTH + DATE_ERROR;
        let sent_ms = u128::from(client.date_ms()).saturating_sub(long_ago.as_millis());
        sent_ms < u128::from(self.admin.earlier_releases_ended_by_ms())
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
}
