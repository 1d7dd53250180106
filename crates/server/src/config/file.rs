//! What the configuration file holds, its defaults, and what follows from it alone.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use onetrip_gateway::{Limits, RedisAddress};
use onetrip_protocol::ids::{MAX_REGIONS, NodeId, Region, Regions};
use onetrip_protocol::node::{BootstrapConfig, ClusterMap, Member, MemberState};
use onetrip_protocol::settings::{LocalReads, ReplicaSettings, WritePath};
use onetrip_transport::{Secret, UseQuic, User};
use serde::{Deserialize, Serialize};

use super::variables::{expanded, expanded_if_given};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Config {
    pub name: String,
    pub region: Option<String>,
    #[serde(deserialize_with = "expanded")]
    pub data_dir: PathBuf,
    #[serde(deserialize_with = "expanded")]
    pub resp_listen: SocketAddr,
    #[serde(deserialize_with = "expanded_if_given")]
    pub resp_advertise: Option<String>,
    #[serde(deserialize_with = "expanded")]
    pub peer_listen: SocketAddr,
    pub quic: UseQuic,
    #[serde(deserialize_with = "expanded")]
    pub http_listen: SocketAddr,
    pub regions: Vec<String>,
    pub nodes: Vec<BootstrapNode>,
    pub(super) shards: Option<u16>,
    pub join: String,
    /// In seconds since 1970.
    pub bootstrap_before: u64,
    /// Until then, the node asks itself what `onetrip bootstrap` would.
    pub bootstrap_unasked: bool,

    /// This and the settings that are the cluster's are only its first values. What is in
    /// force comes from `Server::cluster_config`.
    pub(super) users: Vec<User>,
    pub tls_ca: Option<PathBuf>,
    pub tls_cert: Option<PathBuf>,
    pub tls_key: Option<PathBuf>,
    pub resp_tls: bool,
    pub cluster_secret: Option<Secret>,
    pub allow_no_password: bool,
    pub compress_links: Option<bool>,

    pub(super) write_path: Option<WritePath>,
    pub(super) local_reads: Option<LocalReads>,
    pub(super) leader_regions: Option<String>,
    pub election_timeout_ms: u64,
    pub batch_interval_us: u64,
    pub(super) request_timeout_ms: Option<u64>,
    pub(super) once_ttl_s: Option<u64>,
    pub max_connections: usize,
    pub(super) feed_retention_s: Option<u64>,
    pub(super) balance_after_s: Option<u64>,
    pub feed_log_mb: Option<u64>,

    pub memory_mb: Option<usize>,
    pub log_mb: Option<u64>,
    pub erase_within_s: Option<u64>,
    pub workers: Option<usize>,
    pub io_threads: Option<usize>,
    pub store_mb_per_s: Option<usize>,
    pub moves_at_once: usize,
    pub snapshot_mb_per_s: u64,

    pub log_level: String,
    pub log_format: LogFormat,

    /// The file lists no `nodes`. Such a node can have no peers, so when it is empty no cluster can
    /// be carrying on without it, and it creates its own unasked.
    #[serde(skip)]
    pub is_standalone: bool,
    /// When it was read, there was the note that a node leaves once it has a cluster.
    #[serde(skip)]
    pub(super) has_had_cluster: bool,
    /// Its `name` comes from the environment, so other nodes may read the same file.
    #[serde(skip)]
    pub(super) is_shared: bool,
    /// See [`Config::settle_in`].
    #[serde(skip)]
    settled_region: Option<Region>,
    /// Where the file was read from.
    #[serde(skip)]
    pub path: PathBuf,
}

/// One of the nodes that the cluster began with.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BootstrapNode {
    pub name: String,
    pub region: String,
    /// Where the cluster first takes it to be, if not simply in its region.
    pub place: Option<String>,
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
        let (replica, gateway) = (ReplicaSettings::new(1), Limits::default());
        Config {
            name: String::new(),
            region: None,
            data_dir: PathBuf::new(),
            resp_listen: loopback(7001),
            resp_advertise: None,
            peer_listen: loopback(9001),
            http_listen: loopback(8001),
            regions: Vec::new(),
            nodes: Vec::new(),
            shards: None,
            join: String::new(),
            bootstrap_before: 0,
            bootstrap_unasked: false,
            users: Vec::new(),
            tls_ca: None,
            tls_cert: None,
            tls_key: None,
            resp_tls: true,
            cluster_secret: None,
            allow_no_password: false,
            compress_links: None,
            quic: UseQuic::default(),
            write_path: None,
            local_reads: None,
            leader_regions: None,
            election_timeout_ms: replica.election_timeout_us / 1000,
            batch_interval_us: 2_000,
            request_timeout_ms: None,
            once_ttl_s: None,
            max_connections: gateway.max_connections,
            feed_retention_s: None,
            balance_after_s: None,
            feed_log_mb: None,
            memory_mb: None,
            log_mb: None,
            erase_within_s: None,
            workers: None,
            io_threads: None,
            store_mb_per_s: None,
            moves_at_once: 16,
            snapshot_mb_per_s: 1000,
            log_level: "info".into(),
            log_format: LogFormat::Text,
            is_standalone: false,
            has_had_cluster: false,
            is_shared: false,
            settled_region: None,
            path: PathBuf::new(),
        }
    }
}

pub(super) fn comma_list(text: &str) -> impl Iterator<Item = &str> {
    text.split(',').map(str::trim).filter(|item| !item.is_empty())
}

/// Eight for each bootstrap node of the largest region: enough to keep its threads busy, and to
/// spread evenly over twice as many. A small cluster gets enough for eight nodes a region, and no
/// more, since each shard makes batches smaller.
pub fn default_shards<'a>(nodes_regions: impl Iterator<Item = &'a str> + Clone) -> u16 {
    let neighbours = |region| nodes_regions.clone().filter(|&other| other == region).count();
    (8 * nodes_regions.clone().map(neighbours).max().unwrap_or(0)).clamp(32, 4096) as u16
}

impl Config {
    pub fn shards(&self) -> u16 {
        self.shards.unwrap_or_else(|| default_shards(self.nodes.iter().map(|node| &*node.region)))
    }

    /// Each with the key that sets it.
    pub fn listen_addresses(&self) -> [(&'static str, SocketAddr); 3] {
        [
            ("resp_listen", self.resp_listen),
            ("peer_listen", self.peer_listen),
            ("http_listen", self.http_listen),
        ]
    }

    pub(super) fn region_named(&self, name: &str) -> Option<Region> {
        self.regions.iter().position(|region| region == name).map(|position| position as Region)
    }

    /// This node's id, unless it was added later and so has to learn it from the cluster.
    pub fn bootstrap_id(&self) -> Option<NodeId> {
        self.nodes.iter().position(|node| node.name == self.name).map(|position| position as NodeId)
    }

    pub fn region_name(&self) -> &str {
        let listed = self.bootstrap_id().map(|id| &self.nodes[usize::from(id)].region);
        listed.or(self.region.as_ref()).expect("validated")
    }

    /// The regions of this file that `region` allows. In an added node's config it may name a
    /// place, and the cluster then says which of that place's regions the node is in. There are
    /// none if it names a region or a place that the cluster has gained since it began.
    pub fn possible_regions(&self) -> Regions {
        let name = self.region_name();
        let in_place = self.nodes.iter().filter(|node| node.place.as_deref() == Some(name));
        match self.region_named(name) {
            Some(region) => Regions::NONE.with(region),
            None => in_place.filter_map(|node| self.region_named(&node.region)).collect(),
        }
    }

    /// It is only a guess until [`Config::settle_in`], unless just one is possible.
    pub fn region(&self) -> Region {
        let guess = || self.possible_regions().iter().last();
        self.settled_region.or_else(guess).unwrap_or(MAX_REGIONS as Region - 1)
    }

    /// Takes the region that the cluster has this node in.
    pub fn settle_in(&mut self, region: Region) {
        self.settled_region = Some(region);
    }

    /// Where a node that was added later asks for the cluster map.
    pub fn seeds(&self) -> Vec<String> {
        comma_list(&self.join)
            .chain(self.nodes.iter().map(|node| &*node.peer))
            .map(Into::into)
            .collect()
    }

    pub fn bootstrap_config(&self) -> BootstrapConfig {
        let member = |(id, node): (usize, &BootstrapNode)| Member {
            id: id as NodeId,
            name: node.name.clone(),
            region: self.region_named(&node.region).expect("validated"),
            address: node.peer.clone(),
            state: MemberState::Active,
        };
        let bootstrap_nodes = self.nodes.iter().enumerate().map(member).collect();
        BootstrapConfig { regions: self.regions.clone(), shards: self.shards(), bootstrap_nodes }
    }

    /// The file's addresses win over the map's, so that bootstrap nodes can be moved by editing it.
    pub fn with_listed_addresses(&self, map: &ClusterMap) -> ClusterMap {
        let mut map = map.clone();
        map.nodes
            .iter_mut()
            .zip(&self.nodes)
            .for_each(|(member, listed)| member.address.clone_from(&listed.peer));
        map
    }

    /// Only at its very first start. Later, an empty folder is more likely a disk that is missing.
    pub fn creates_its_cluster_unasked(&self) -> bool {
        self.is_standalone && !self.has_had_cluster
    }

    pub fn bootstrap_before_ms(&self) -> u64 {
        self.bootstrap_before.saturating_mul(1000)
    }

    /// Until `bootstrap_before`, empty nodes at the first addresses must prove the cluster gone.
    pub fn check_unmoved(&self, map: &ClusterMap, wall_ms: u64) -> anyhow::Result<()> {
        let Some(id) = self.bootstrap_id().map(usize::from) else { return Ok(()) };
        let (first, listed) = (&map.nodes[id].address, &self.nodes[id].peer);
        anyhow::ensure!(
            first == listed || wall_ms >= self.bootstrap_before_ms(),
            "the cluster was created with this node at {first}, and it may not move to {listed} \
             until `bootstrap_before` has passed; put the address back, or wait"
        );
        Ok(())
    }

    /// Where cluster clients are told to find this node, whose peers dial `peer_address`.
    pub fn redis_address(&self, peer_address: &str) -> RedisAddress {
        let split = |address: &str| {
            let (host, port) = address.rsplit_once(':').expect("validated");
            RedisAddress {
                host: host.trim_matches(['[', ']']).into(),
                port: port.parse().expect("validated"),
            }
        };
        let (ip, port) = (self.resp_listen.ip(), self.resp_listen.port());
        match &self.resp_advertise {
            Some(address) => split(address),
            None if ip.is_unspecified() => RedisAddress { port, ..split(peer_address) },
            None => RedisAddress { host: ip.to_string(), port },
        }
    }

    /// Where the node may keep a file that must outlive its data. The config is the more likely to
    /// outlive the data's disk, but its folder may be read-only.
    pub fn places_beside(&self, extension: &str) -> [PathBuf; 2] {
        let own = self.path.with_added_extension(if self.is_shared { &self.name } else { "" });
        [&own, &self.data_dir]
            .map(|path| path.components().collect::<PathBuf>().with_added_extension(extension))
    }

    /// The same for its note of changes of members, for which one region has no use.
    pub fn note_places(&self) -> Vec<PathBuf> {
        if self.regions.len() > 1 { self.places_beside("members").into() } else { Vec::new() }
    }

    pub fn batch_interval(&self) -> Duration {
        Duration::from_micros(self.batch_interval_us)
    }
}
