//! The cluster file: where a running cluster's nodes are.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::floor::RoundTrips;
use crate::login::{self, Login};
use crate::topology::Topology;

/// The name of the cluster file in a lab's folder.
pub const FILE_NAME: &str = "cluster.json";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    pub nodes: Vec<Node>,
    #[serde(default = "Topology::reference")]
    pub topology: Topology,
    /// The file gives no topology, so `topology` is the reference.
    #[serde(skip)]
    pub is_topology_assumed: bool,
    /// The folder of the lab that runs this cluster. Real machines have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lab: Option<PathBuf>,
    #[serde(default)]
    pub login: Login,
}

/// Only `name`, `region` and `resp` are needed to describe a real machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub region: String,
    pub resp: String,
    #[serde(default)]
    pub http: String,
    /// The advertised peer address, which in a lab is that of the node's delay proxy.
    #[serde(default)]
    pub peer: String,
    /// None while no process runs.
    #[serde(default)]
    pub pid: Option<u32>,
    #[serde(default)]
    pub state: NodeState,
    /// How the last process ended, such as "exit status: 1", until the next one starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exit: Option<String>,
    #[serde(default)]
    pub data: PathBuf,
    #[serde(default)]
    pub config: PathBuf,
    #[serde(default)]
    pub log: PathBuf,
    /// Its `ONETRIP_SEED`, which is the lab's own, or else zero, plus the node's number.
    #[serde(default)]
    pub seed: u64,
}

impl Node {
    /// An error that quotes the end of the node's log.
    pub fn failure(&self, what: &str) -> anyhow::Error {
        anyhow::anyhow!(
            "{} {what}. {} ends:\n  {}",
            self.name,
            self.log.display(),
            last_lines(&self.log)
        )
    }
}

/// The end of a log, to be quoted with an indent of two spaces.
pub fn last_lines(log: &Path) -> String {
    let log = std::fs::read(log).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(8)..].join("\n  ")
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    #[default]
    Running,
    Paused,
    /// Killed or terminated by a fault.
    Stopped,
    /// Ended without being asked to. Its log says why.
    Exited,
}

impl Cluster {
    pub fn round_trips(&self) -> RoundTrips {
        match self.lab {
            _ if self.is_topology_assumed => RoundTrips::Assumed,
            Some(_) => RoundTrips::Imposed,
            None => RoundTrips::Stated,
        }
    }

    pub fn load(path: impl AsRef<Path>) -> Result<Cluster> {
        let path = path.as_ref();
        let read = || {
            let text = onetrip_transport::read_text_file(path)?;
            let is_topology_assumed =
                serde_json::from_str::<serde_json::Value>(&text)?.get("topology").is_none();
            let cluster = Cluster { is_topology_assumed, ..serde_json::from_str(&text)? };
            ensure!(!cluster.nodes.is_empty(), "it lists no nodes");
            cluster.topology.validate()?;
            for node in &cluster.nodes {
                cluster.topology.region(&node.region)?;
            }
            login::note(&cluster)?;
            Ok(cluster)
        };
        read().with_context(|| format!("cannot use the cluster file {}", path.display()))
    }

    pub fn node(&self, name: &str) -> Result<&Node> {
        self.nodes.iter().find(|node| node.name == name).with_context(|| {
            let names: Vec<&str> = self.nodes.iter().map(|node| node.name.as_str()).collect();
            format!("there is no node {name}; the nodes are {}", names.join(", "))
        })
    }

    pub fn nodes_in<'a>(&'a self, region: &'a str) -> impl Iterator<Item = &'a Node> {
        self.nodes.iter().filter(move |node| node.region == region)
    }
}

/// Writes `value` so that a reader sees either the old file or the new one, whole.
pub fn save_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let staged = path.with_extension("tmp");
    std::fs::write(&staged, serde_json::to_string_pretty(value)? + "\n")
        .and_then(|()| std::fs::rename(&staged, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// The id that empty nodes want confirmed before they create a cluster, if their refusal names one.
pub fn id_to_confirm(refusal: &str) -> Option<&str> {
    refusal.split_once("--confirm ")?.1.split(|c: char| !c.is_ascii_hexdigit()).next()
}
