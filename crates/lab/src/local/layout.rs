//! Which nodes a lab has, and on which ports. Saved in its folder, so that it resumes the same.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::ports::{Claim, is_free};
use crate::cluster::save_json;
use crate::topology::Topology;

const FILE_NAME: &str = "layout.json";
const DEFAULT_BASE_PORT: u16 = 7001;
const PORTS_PER_NODE: usize = 4;
/// Ports left free after a range that was picked, for nodes added later.
const SPARE_PORTS: usize = 10 * PORTS_PER_NODE;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct UpOptions {
    /// The folder for configs, logs and data. An existing one resumes
    #[arg(long)]
    pub dir: PathBuf,
    /// A topology file, or the name of one in topologies/ [default: five-regions]
    #[arg(long, value_name = "FILE")]
    pub topology: Option<PathBuf>,
    /// [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=50))]
    pub nodes_per_region: Option<u16>,
    /// Node i (from 0) takes the four ports from P + 4i: Redis, HTTP, peers, and its delay proxy.
    /// 0 picks a free range [default: 7001]
    #[arg(long, value_name = "P")]
    pub base_port: Option<u16>,
    /// Overrides a server setting on every node
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    /// Adds to the environment of every node
    #[arg(long, value_name = "NAME=VALUE")]
    pub env: Vec<String>,
    /// The `onetrip` that the nodes run [default: the one beside this program]
    #[arg(long, value_name = "PROGRAM", value_parser = crate::process::program_at)]
    pub server: Option<PathBuf>,
    /// Uses TLS between nodes and for clients, who must trust ca.pem in the lab's folder
    #[arg(long)]
    pub tls: bool,
    /// Requires this password, for the admin user `default`. It is written to cluster.json
    #[arg(long)]
    pub password: Option<String>,
}

impl UpOptions {
    /// Five regions of one node each, on ports that nothing else uses.
    pub fn new(dir: impl Into<PathBuf>) -> UpOptions {
        UpOptions { dir: dir.into(), base_port: Some(0), ..UpOptions::default() }
    }

    pub fn set(mut self, key: &str, value: impl std::fmt::Display) -> UpOptions {
        self.set.push(format!("{key}={value}"));
        self
    }
}

#[derive(Clone, Copy)]
pub(super) enum Port {
    Resp,
    Http,
    Peer,
    Proxy,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Layout {
    pub topology: Topology,
    base_port: u16,
    /// Each node's region. The first `bootstrap_nodes` of them began the cluster.
    pub regions: Vec<usize>,
    #[serde(rename = "founders")]
    pub bootstrap_nodes: usize,
    /// The `shards` setting that the cluster was created with, which can never change.
    pub shards: Option<toml::Value>,
    /// Keeps other labs off the ports, if we picked them.
    #[serde(skip)]
    claim: Option<Arc<Claim>>,
}

impl Layout {
    /// The layout saved in the lab's folder, or else a new one. Nothing is written.
    pub fn open(options: &UpOptions) -> Result<Layout> {
        let topology = options.topology.as_ref().map(Topology::load).transpose()?;
        let file = options.dir.join(FILE_NAME);
        if !file.exists() {
            return Layout::new(topology.unwrap_or_else(Topology::reference), options);
        }
        let mut layout: Layout = serde_json::from_slice(&std::fs::read(&file)?)
            .with_context(|| format!("{} is damaged", file.display()))?;
        let shape = |topology: &Topology| (topology.regions.clone(), topology.voters_names());
        let per_region = layout.bootstrap_nodes / layout.topology.voters().count();
        ensure!(
            topology.as_ref().is_none_or(|new| shape(new) == shape(&layout.topology))
                && options.nodes_per_region.is_none_or(|count| usize::from(count) == per_region),
            "{} holds a cluster with {per_region} node(s) in each of {}; nothing was changed. \
             Leave out --topology and --nodes-per-region to resume it, or use another --dir",
            options.dir.display(),
            layout.topology.regions.join(", ")
        );
        // A config can give new addresses to the bootstrap nodes, but not to nodes that were added.
        match options.base_port {
            Some(0) if let Some(claim) = Claim::at(layout.base_port, layout.ports_to_claim()) => {
                layout.claim = Some(claim.into())
            }
            Some(port) if layout.regions.len() == layout.bootstrap_nodes => layout.move_to(port)?,
            Some(port) if port != layout.base_port => {
                eprintln!("note: this cluster stays at base port {}", layout.base_port)
            }
            _ => {}
        }
        layout.topology = topology.unwrap_or(layout.topology);
        Ok(layout)
    }

    fn new(topology: Topology, options: &UpOptions) -> Result<Layout> {
        let per_region = usize::from(options.nodes_per_region.unwrap_or(1));
        let bootstrap_nodes = per_region * topology.voters().count();
        let mut regions = Vec::from_iter(0..topology.regions.len()).repeat(per_region);
        regions.sort_by_key(|&region| !topology.votes(region));
        let mut layout =
            Layout { topology, base_port: 0, regions, bootstrap_nodes, shards: None, claim: None };
        layout.move_to(options.base_port.unwrap_or(DEFAULT_BASE_PORT))?;
        Ok(layout)
    }

    /// Takes the ports from `base_port` on, or if that is 0, any that are free.
    fn move_to(&mut self, base_port: u16) -> Result<()> {
        let claim = (base_port == 0).then(|| Claim::anywhere(self.ports_to_claim())).transpose()?;
        self.base_port = claim.as_ref().map_or(base_port, |claim| claim.base);
        self.claim = claim.map(Arc::new);
        Ok(())
    }

    fn ports_to_claim(&self) -> usize {
        self.regions.len() * PORTS_PER_NODE + SPARE_PORTS
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        save_json(&dir.join(FILE_NAME), self)
    }

    pub fn forget(dir: &Path) {
        _ = std::fs::remove_file(dir.join(FILE_NAME));
    }

    pub fn exists(dir: &Path) -> bool {
        dir.join(FILE_NAME).exists()
    }

    pub fn region_name(&self, node: usize) -> &str {
        &self.topology.regions[self.regions[node]]
    }

    pub fn name(&self, node: usize) -> String {
        let number =
            self.regions[..=node].iter().filter(|&&region| region == self.regions[node]).count();
        format!("{}-{number}", self.region_name(node))
    }

    pub fn address(&self, node: usize, port: Port) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.base_port + (node * PORTS_PER_NODE) as u16 + port as u16).into()
    }

    /// Fails unless the ports of these nodes exist and nothing listens on them.
    pub fn check_ports(&self, nodes: Range<usize>) -> Result<()> {
        let base = usize::from(self.base_port);
        let mut ports = base + nodes.start * PORTS_PER_NODE..base + nodes.end * PORTS_PER_NODE;
        let last = ports.end - 1;
        match ports.find(|&port| !is_free(port)) {
            Some(port) => bail!(
                "port {port} is not free, and this cluster needs {base} to {last}; \
                 stop what uses it, or start a new cluster with another --base-port"
            ),
            None => Ok(()),
        }
    }
}
