//! Which nodes a lab has, and on which ports. Saved in its folder, so that it resumes the same.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::cluster::save_json;
use crate::topology::Topology;

const FILE_NAME: &str = "layout.json";
const DEFAULT_BASE_PORT: u16 = 7001;
const PORTS_PER_NODE: usize = 4;
/// Where `--base-port 0` looks: below the ports that the kernel gives to outgoing connections.
const FREE_PORTS: Range<u16> = 20_000..32_000;
const BLOCK_PORTS: u16 = 100;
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
        let per_region = layout.bootstrap_nodes / layout.topology.regions.len();
        ensure!(
            topology.as_ref().is_none_or(|topology| topology.regions == layout.topology.regions)
                && options.nodes_per_region.is_none_or(|count| usize::from(count) == per_region),
            "{} holds a cluster with {per_region} node(s) in each of {}; nothing was changed. \
             Leave out --topology and --nodes-per-region to resume it, or use another --dir",
            options.dir.display(),
            layout.topology.regions.join(", ")
        );
        // A config can give new addresses to the bootstrap nodes, but not to nodes that were added.
        let ports = layout.regions.len() * PORTS_PER_NODE;
        match options.base_port {
            Some(0) if claim_range(layout.base_port, ports + SPARE_PORTS) => {}
            Some(port) if layout.regions.len() == layout.bootstrap_nodes => {
                layout.base_port = pick_base(port, ports)?
            }
            Some(port) if port != layout.base_port => {
                eprintln!("note: this cluster stays at base port {}", layout.base_port)
            }
            _ => {}
        }
        layout.topology = topology.unwrap_or(layout.topology);
        Ok(layout)
    }

    fn new(topology: Topology, options: &UpOptions) -> Result<Layout> {
        let bootstrap_nodes =
            usize::from(options.nodes_per_region.unwrap_or(1)) * topology.regions.len();
        let regions = (0..bootstrap_nodes).map(|node| node % topology.regions.len()).collect();
        let base_port = pick_base(
            options.base_port.unwrap_or(DEFAULT_BASE_PORT),
            bootstrap_nodes * PORTS_PER_NODE,
        )?;
        Ok(Layout { topology, base_port, regions, bootstrap_nodes, shards: None })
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

fn is_free(port: usize) -> bool {
    u16::try_from(port).is_ok_and(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
}

/// The port that was asked for, or if that is 0, the first of `count` free ones.
fn pick_base(asked: u16, count: usize) -> Result<u16> {
    if asked != 0 {
        return Ok(asked);
    }
    (0..200)
        .map(|_| rand::random_range(FREE_PORTS) / BLOCK_PORTS * BLOCK_PORTS)
        .find(|&base| claim_range(base, count + SPARE_PORTS))
        .with_context(|| {
            format!("found no {count} free ports in a row; choose them with --base-port")
        })
}

/// Claims these ports against other labs for as long as we run, if they are free.
///
/// A port that is free now may belong to another lab's node that is starting or was killed, so labs
/// also claim each block of ports by binding an abstract socket named after it.
fn claim_range(base: u16, count: usize) -> bool {
    let mut ports = usize::from(base)..usize::from(base) + count;
    let claim = |port| {
        UnixListener::bind_addr(&net::SocketAddr::from_abstract_name(format!(
            "onetrip-lab-{port}"
        ))?)
    };
    let claims =
        ports.clone().step_by(BLOCK_PORTS.into()).map(claim).collect::<Result<Vec<_>, _>>();
    claims.ok().filter(|_| ports.all(is_free)).map(std::mem::forget).is_some()
}
