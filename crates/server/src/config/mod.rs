//! A node's configuration file. `docs/configuration.md` explains every setting.

mod resources;
mod security;
#[cfg(test)]
mod tests;
mod validate;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use onetrip_gateway::Limits;
use onetrip_protocol::ids::{NodeId, Region, Regions};
use onetrip_protocol::node::{Charter, ClusterMap, Member, MemberState, NodeSettings};
use onetrip_protocol::settings::{ClientSettings, ReplicaSettings, WritePath};
use onetrip_transport::{Secret, User};
pub use resources::Resources;
use serde::{Deserialize, Serialize};
pub use validate::{check_address, check_name};

/// The region of a node whose file names none.
const LONE_REGION: &str = "local";

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Config {
    pub name: String,
    pub region: Option<String>,
    pub data_dir: PathBuf,
    pub resp_listen: SocketAddr,
    pub peer_listen: SocketAddr,
    pub http_listen: SocketAddr,
    pub regions: Vec<String>,
    pub nodes: Vec<Founder>,
    shards: Option<u16>,
    pub join: String,

    pub users: Vec<User>,
    pub tls_ca: Option<PathBuf>,
    pub tls_cert: Option<PathBuf>,
    pub tls_key: Option<PathBuf>,
    pub resp_tls: bool,
    pub cluster_secret: Option<Secret>,
    pub allow_no_password: bool,

    pub write_path: WritePath,
    pub leader_regions: String,
    pub election_timeout_ms: u64,
    pub batch_delay_us: u64,
    pub request_timeout_ms: u64,
    pub once_ttl_s: u64,
    pub max_connections: usize,

    pub memory_mb: Option<usize>,
    pub log_mb: Option<u64>,
    pub workers: Option<usize>,
    pub io_threads: Option<usize>,
    pub io_pace_us: u64,
    pub link_rest_us: u32,
    pub worker_pace_us: u64,
    pub sync_pace_us: u64,
    pub pin_threads: bool,
    pub store_mb_per_s: Option<usize>,
    pub moves_at_once: usize,
    pub snapshot_mb_per_s: u64,

    pub log_level: String,
    pub log_format: LogFormat,

    /// Where this was read from.
    #[serde(skip)]
    pub file: PathBuf,
}

/// One of the nodes that the cluster began with.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founder {
    pub name: String,
    pub region: String,
    /// The address that others dial.
    pub peer: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    Json,
}

impl Default for Config {
    fn default() -> Config {
        let loopback = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let (replica, client, gateway) =
            (ReplicaSettings::new(1), ClientSettings::default(), Limits::default());
        Config {
            name: String::new(),
            region: None,
            data_dir: PathBuf::new(),
            resp_listen: loopback(7001),
            peer_listen: loopback(9001),
            http_listen: loopback(8001),
            regions: Vec::new(),
            nodes: Vec::new(),
            shards: None,
            join: String::new(),
            users: Vec::new(),
            tls_ca: None,
            tls_cert: None,
            tls_key: None,
            resp_tls: true,
            cluster_secret: None,
            allow_no_password: false,
            write_path: WritePath::Best,
            leader_regions: String::new(),
            election_timeout_ms: replica.election_timeout_us / 1000,
            batch_delay_us: replica.batch_delay_us,
            request_timeout_ms: client.give_up_after_us / 1000,
            once_ttl_s: gateway.once_ttl_ms / 1000,
            max_connections: gateway.max_connections,
            memory_mb: None,
            log_mb: None,
            workers: None,
            io_threads: None,
            io_pace_us: 150,
            link_rest_us: 0,
            worker_pace_us: 150,
            sync_pace_us: 350,
            pin_threads: true,
            store_mb_per_s: None,
            moves_at_once: 1,
            snapshot_mb_per_s: 64,
            log_level: "info".into(),
            log_format: LogFormat::Text,
            file: PathBuf::new(),
        }
    }
}

fn comma_list(text: &str) -> impl Iterator<Item = &str> {
    text.split(',').map(str::trim).filter(|item| !item.is_empty())
}

/// Eight for each founder of the largest region: enough to keep its threads busy, and to spread evenly over
/// twice as many. A small cluster gets enough for eight nodes a region, and no more, since each shard makes
/// batches smaller.
pub fn default_shards<'a>(founders_regions: impl Iterator<Item = &'a str> + Clone) -> u16 {
    let neighbours = |region| founders_regions.clone().filter(|&other| other == region).count();
    (8 * founders_regions.clone().map(neighbours).max().unwrap_or(0)).clamp(32, 4096) as u16
}

impl Config {
    /// Relative paths in the file are taken from the file's own folder.
    pub fn load(path: &Path) -> anyhow::Result<Config> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config =
            Config::parse(&text).with_context(|| format!("{} is not a valid config", path.display()))?;
        let tls_files = [&mut config.tls_ca, &mut config.tls_cert, &mut config.tls_key].into_iter().flatten();
        for relative in tls_files.chain([&mut config.data_dir]) {
            *relative = path.parent().unwrap_or(Path::new("")).join(&relative);
        }
        config.file = path.into();
        Ok(config)
    }

    pub fn parse(text: &str) -> anyhow::Result<Config> {
        // The parser's own message quotes the line, which may hold a secret.
        let mut config: Config = toml::from_str(text).map_err(|error| {
            let line = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
            anyhow::anyhow!("line {line}: {}", error.message())
        })?;
        if config.nodes.is_empty() && config.regions.len() <= 1 {
            let region = config.regions.first().or(config.region.as_ref()).map_or(LONE_REGION, |name| name);
            let (name, peer) = (config.name.clone(), config.peer_listen.to_string());
            config.nodes.push(Founder { name, region: region.into(), peer });
            config.regions = vec![config.nodes[0].region.clone()];
        }
        validate::check(&config)?;
        Ok(config)
    }

    pub fn shards(&self) -> u16 {
        self.shards.unwrap_or_else(|| default_shards(self.nodes.iter().map(|node| &*node.region)))
    }

    fn region_named(&self, name: &str) -> Option<Region> {
        self.regions.iter().position(|region| region == name).map(|position| position as Region)
    }

    /// This node's id, unless it was added later and so has to learn it from the cluster.
    pub fn founder_id(&self) -> Option<NodeId> {
        self.nodes.iter().position(|node| node.name == self.name).map(|position| position as NodeId)
    }

    pub fn region_name(&self) -> &str {
        let listed = self.founder_id().map(|id| &self.nodes[usize::from(id)].region);
        listed.or(self.region.as_ref()).expect("validated")
    }

    pub fn region(&self) -> Region {
        self.region_named(self.region_name()).expect("validated")
    }

    /// It founds no cluster, whatever it finds.
    pub fn only_joins(&self) -> bool {
        self.founder_id().is_none() || comma_list(&self.join).next().is_some()
    }

    /// Where a node that was added later asks for the cluster map.
    pub fn seeds(&self) -> Vec<String> {
        comma_list(&self.join).chain(self.nodes.iter().map(|node| &*node.peer)).map(Into::into).collect()
    }

    pub fn charter(&self) -> Charter {
        let member = |(id, node): (usize, &Founder)| Member {
            id: id as NodeId,
            name: node.name.clone(),
            region: self.region_named(&node.region).expect("validated"),
            address: node.peer.clone(),
            state: MemberState::Active,
        };
        let founders = self.nodes.iter().enumerate().map(member).collect();
        Charter { regions: self.regions.clone(), shards: self.shards(), founders }
    }

    /// The file's addresses win over the map's, so that founders can be moved by editing it.
    pub fn with_listed_addresses(&self, map: &ClusterMap) -> ClusterMap {
        let mut map = map.clone();
        map.nodes
            .iter_mut()
            .zip(&self.nodes)
            .for_each(|(member, listed)| member.address.clone_from(&listed.peer));
        map
    }

    pub fn node_settings(&self, id: NodeId) -> NodeSettings {
        NodeSettings {
            moves_at_once: self.moves_at_once,
            only_joins: self.only_joins(),
            ..NodeSettings::new(id, self.region(), self.charter())
        }
    }

    pub fn leader_regions(&self) -> Regions {
        comma_list(&self.leader_regions).filter_map(|name| self.region_named(name)).collect()
    }

    pub fn replica_settings(&self, resources: &Resources) -> ReplicaSettings {
        ReplicaSettings {
            write_path: self.write_path,
            leader_regions: self.leader_regions(),
            election_timeout_us: self.election_timeout_ms * 1000,
            batch_delay_us: self.batch_delay_us,
            tail_bytes: resources.tail_bytes_per_shard,
            checkpoint_bytes: (resources.tail_bytes_per_shard / 4).min(1 << 20),
            retained_log_bytes: resources.retained_log_bytes_per_shard,
            cache_bytes: resources.cache_bytes_per_shard,
            witness_bytes: resources.witness_bytes_per_shard,
            in_flight_bytes: resources.in_flight_bytes_per_shard,
            ..ReplicaSettings::new(self.regions.len())
        }
    }

    pub fn gateway_limits(&self, resources: &Resources) -> Limits {
        Limits {
            max_connections: self.max_connections,
            buffer_bytes: resources.connection_bytes,
            once_ttl_ms: self.once_ttl_s * 1000,
        }
    }

    pub fn client_settings(&self, resources: &Resources) -> ClientSettings {
        ClientSettings {
            write_path: self.write_path,
            give_up_after_us: self.request_timeout_ms * 1000,
            max_pending_bytes: resources.pending_bytes_per_shard,
            ..ClientSettings::default()
        }
    }
}
