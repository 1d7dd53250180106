//! A cluster with one node in each region of a [`Network`].

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use toml::Table;

use super::{Network, lan_address, wan_address};
use crate::cluster::{Cluster, Node};
use crate::process::{spawn_tied, wait_for};

/// The user `nobody`. Root could choose a congestion control that a deployed node could not.
const USER: u32 = 65_534;
const START_WITHIN: Duration = Duration::from_secs(60);

/// The nodes are killed when this is dropped.
pub struct Nodes {
    /// Its addresses can be reached from [`Network::players`].
    pub cluster: Cluster,
    program: PathBuf,
    processes: Vec<Option<Child>>,
}

impl Nodes {
    /// Returns once every shard serves. Any user must be able to reach `dir`.
    pub fn start(network: &Network, server: &Path, dir: &Path, settings: &Table) -> Result<Nodes> {
        let (topology, dir) = (network.topology.clone(), std::path::absolute(dir)?);
        fs::set_permissions(&dir, Permissions::from_mode(0o755))?;
        chown(&dir, Some(USER), Some(USER))?;
        // The program may lie in a folder of root's own.
        let program = dir.join("onetrip");
        fs::copy(server, &program)?;
        let nodes = topology.regions.iter().enumerate().map(|(region, name)| Node {
            name: format!("{name}-1"),
            region: name.clone(),
            resp: format!("{}:7001", lan_address(region)),
            http: format!("{}:8001", lan_address(region)),
            peer: format!("{}:9001", wan_address(region)),
            data: dir.join(name),
            config: dir.join(format!("{name}.toml")),
            log: dir.join(format!("{name}.log")),
            ..Node::default()
        });
        let (nodes, login) = (nodes.collect(), Default::default());
        let cluster = Cluster { nodes, topology, is_topology_assumed: false, lab: None, login };
        let processes = Vec::from_iter(network.regions.iter().map(|_| None));
        let mut started = Nodes { cluster, program, processes };
        for region in 0..network.regions.len() {
            let node = &started.cluster.nodes[region];
            fs::write(&node.config, config_of(node, &started.cluster, settings)?.to_string())?;
            started.start_node(network, region)?;
        }
        let at = started.cluster.nodes[0].resp.clone();
        let operate = |words: &[&str]| {
            network.players.execute(Command::new(server).args(words).args(["--at", &at]))
        };
        wait_for(START_WITHIN, || {
            started.check_all_run()?;
            Ok(operate(&["bootstrap"]).ok())
        })?;
        operate(&["status", "--wait", &START_WITHIN.as_secs().to_string()])?;
        Ok(started)
    }

    /// Starts one that does not run.
    pub fn start_node(&mut self, network: &Network, region: usize) -> Result<()> {
        let (node, mut command) = (&self.cluster.nodes[region], Command::new(&self.program));
        let log = File::options().create(true).append(true).open(&node.log)?;
        command.args(["serve", "--config"]).arg(&node.config).stderr(log);
        network.regions[region].confine(&mut command, USER);
        self.processes[region] = Some(spawn_tied(command)?);
        Ok(())
    }

    pub fn kill(&mut self, region: usize) {
        if let Some(mut process) = self.processes[region].take() {
            _ = process.kill();
            _ = process.wait();
        }
    }

    /// Fails if a node has ended that was not killed.
    pub fn check_all_run(&mut self) -> Result<()> {
        for (process, node) in self.processes.iter_mut().zip(&self.cluster.nodes) {
            if let Some(process) = process
                && process.try_wait()?.is_some()
            {
                return Err(node.failure("ended by itself"));
            }
        }
        Ok(())
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        (0..self.processes.len()).for_each(|region| self.kill(region));
    }
}

fn config_of(node: &Node, cluster: &Cluster, settings: &Table) -> Result<Table> {
    let listed = |Node { name, region, peer, .. }: &Node| serde_json::json!({ "name": name, "region": region, "peer": peer });
    let mut config = Table::try_from(serde_json::json!({
        "name": node.name,
        "data_dir": node.data,
        "resp_listen": node.resp,
        "peer_listen": node.peer,
        "http_listen": node.http,
        "allow_no_password": true,
        "regions": cluster.topology.regions,
        "nodes": Vec::from_iter(cluster.nodes.iter().map(listed)),
        "bootstrap_before": (SystemTime::UNIX_EPOCH.elapsed()? + START_WITHIN).as_secs(),
    }))?;
    config.extend(settings.clone());
    Ok(config)
}
