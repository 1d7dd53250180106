//! The users and settings that this node goes by, and how its parts come to follow them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use onetrip_gateway::{Lease, Users};
use onetrip_protocol::node::ClusterMap;
use onetrip_protocol::raise::Raise;
use onetrip_protocol::settings::LiveSettings;
use parking_lot::Mutex;

use super::Server;
use crate::config::{ClusterConfig, Config};

/// They are the cluster's. The node's own config stands in only while its map has none.
pub struct InForce {
    pub users: Arc<Users>,
    pub lease: Arc<Lease>,
    config: Mutex<Arc<ClusterConfig>>,
    /// [`ClusterConfig::is_unused`], for every command to read.
    pub is_unused: AtomicBool,
    /// What the replicas and the client were last given.
    live: Mutex<Option<LiveSettings>>,
    /// See [`LiveSettings::raised_timeout`].
    raised_timeout: Mutex<Option<Raise>>,
    /// When this process last learned of a node that has been removed.
    pub last_removal: Mutex<Option<Instant>>,
}

impl InForce {
    pub fn new(config: &Config) -> InForce {
        let (users, seed) = (Arc::<Users>::default(), config.seed());
        users.replace(&seed.users, &seed.user_settings, config.exposed_address().is_none());
        let (lease, is_unused, live, raised_timeout, last_removal) = Default::default();
        InForce {
            users,
            lease,
            config: Mutex::new(Arc::new(seed)),
            is_unused,
            live,
            raised_timeout,
            last_removal,
        }
    }
}

impl Server {
    pub fn cluster_config(&self) -> Arc<ClusterConfig> {
        self.in_force.config.lock().clone()
    }

    /// See [`Config::problem_beside`].
    pub fn config_problem(&self) -> Option<String> {
        self.config.problem_beside(self.node_state().map.as_ref()?)
    }

    pub(super) fn take_cluster_config(&self, map: &ClusterMap) {
        let removed = |map: &ClusterMap| map.nodes.len() - map.present().count();
        if removed(map) > self.client().map_or(0, |client| removed(&client.map())) {
            *self.in_force.last_removal.lock() = Some(Instant::now());
        }
        if let Some(config) = ClusterConfig::decode(&map.config) {
            self.in_force.users.replace(
                &config.users,
                &config.user_settings,
                self.config.exposed_address().is_none(),
            );
            // Nothing can have arrived under the values of the node's own config.
            if let Some(from_ms) = config.timeout_raised_since(&self.cluster_config())
                && self.client().is_some()
            {
                let now_ms = self.shards.clock().read().mono_us / 1000;
                let mut raised = self.in_force.raised_timeout.lock();
                *raised = Some(Raise { from_ms, until_ms: now_ms }.after(*raised, now_ms));
            }
            self.in_force.is_unused.store(config.is_unused, Ordering::Release);
            *self.in_force.config.lock() = Arc::new(config);
        }
        self.config.problem_beside(map).inspect(|problem| tracing::warn!("this node {problem}"));
    }

    /// Passes on any change, which the mere passing of time can be. Only the driver calls this.
    pub fn follow_settings(&self) {
        let (Some(client), clock) = (self.client(), self.shards.clock()) else { return };
        let date_ms = clock.calendar().date_ms(clock.read());
        let live = self.cluster_config().live(client.map().voting_regions(), date_ms);
        let live = LiveSettings { raised_timeout: *self.in_force.raised_timeout.lock(), ..live };
        if self.in_force.live.lock().replace(live) != Some(live) {
            self.shards.follow(live);
            client.follow(&live);
        }
    }
}
