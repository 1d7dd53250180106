//! Turns the file's settings into those of each part of the node.

use std::time::Duration;

use onetrip_gateway::Limits;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::NodeSettings;
use onetrip_protocol::settings::{ClientSettings, ReplicaSettings, entry_gap_us};

use super::{ClusterConfig, Config, Resources, Versions};

#[derive(Clone, Copy)]
pub struct RetentionSettings {
    pub time: Duration,
    pub bytes: u64,
}

impl Config {
    pub fn node_settings(&self, id: NodeId) -> NodeSettings {
        let defaults = NodeSettings::new(id, self.region(), self.bootstrap_config());
        let is_unused = self.creates_its_cluster_unasked();
        let first = ClusterConfig { versions: Versions::NEWEST, is_unused, ..self.seed() };
        NodeSettings {
            first_config: first.encode(),
            moves_at_once: self.moves_at_once,
            bootstrap_before_ms: self.bootstrap_before_ms(),
            listen_us: if self.is_standalone { 0 } else { defaults.listen_us },
            ..defaults
        }
    }

    pub fn replica_settings(&self, resources: &Resources) -> ReplicaSettings {
        let mut settings = ReplicaSettings {
            hides_contents: self.hides_contents(),
            election_timeout_us: self.election_timeout_ms * 1000,
            entry_gap_us: entry_gap_us(resources.own_shards),
            // Under load the size decides. This only keeps an idle shard from holding entries for
            // ever.
            apply_delay_us: 8_000_000,
            cache_bytes: resources.cache_bytes_per_shard,
            stream_bytes: resources.stream_bytes_per_worker,
            ..ReplicaSettings::new(self.regions.len())
        };
        settings.set_memory(resources.replicas.divided_among(resources.own_shards));
        settings
    }

    /// `disk_bytes` is the size of the data folder's file system.
    pub(crate) fn feed_log_bytes(&self, resources: &Resources, disk_bytes: Option<u64>) -> u64 {
        let default_bytes =
            (4 * resources.disk.log_bytes).min(disk_bytes.map_or(u64::MAX, |bytes| bytes / 4));
        self.feed_log_mb.map_or(default_bytes, |mb| mb << 20)
    }

    pub fn gateway_limits(&self, resources: &Resources) -> Limits {
        Limits {
            max_connections: self.max_connections,
            places: resources.connections,
            buffer_bytes: resources.connection_bytes,
            stranger_bytes: resources.memory_bytes / 2,
            refusals_bytes: resources.refusals_bytes,
        }
    }

    pub fn client_settings(&self, resources: &Resources) -> ClientSettings {
        ClientSettings {
            max_pending_bytes: resources.pending_bytes_per_shard,
            // About one for each of a region's players, however many shards they are divided among.
            hint_slots: ((1 << 23) / usize::from(self.shards())).min(1 << 18),
            ..ClientSettings::default()
        }
    }
}
