//! One node of a lab: its server process, and the proxy in front of it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};

use super::config;
use super::disk::DiskFaults;
use super::fault::Slowness;
use super::layout::{Layout, Port};
use crate::cluster::{Node, NodeState};
use crate::process;
use crate::proxy::{self, ProxyConfig, ProxyProcess, Rules};

/// What the supervisor prints after the name of a node that has ended unasked.
pub const ENDED_BY_ITSELF: &str = "ended by itself";

pub(super) struct Member {
    /// What the cluster file says of it.
    pub node: Node,
    pub proxy: ProxyProcess,
    slowness: Slowness,
    pub disk: DiskFaults,
    /// The program that it runs in place of the lab's.
    pub installed: Option<PathBuf>,
    server: Option<Child>,
    /// The server was told to end, so its exit is no surprise.
    ending: bool,
}

impl Member {
    /// Writes the node's config and starts its proxy, but not its server.
    pub fn new(
        dir: &Path,
        layout: &Layout,
        index: usize,
        settings: &toml::Table,
    ) -> Result<Member> {
        let name = layout.name(index);
        let first_seed = std::env::var("ONETRIP_SEED").map_or(Ok(0), |it| it.parse::<u64>());
        let node = Node {
            seed: first_seed.context("ONETRIP_SEED is no number")?.wrapping_add(index as u64),
            region: layout.region_name(index).into(),
            resp: layout.address(index, Port::Resp).to_string(),
            http: layout.address(index, Port::Http).to_string(),
            peer: layout.address(index, Port::Proxy).to_string(),
            pid: None,
            state: NodeState::Stopped,
            exit: None,
            data: dir.join(&name),
            config: dir.join(format!("{name}.toml")),
            log: dir.join(format!("{name}.log")),
            name,
        };
        fs::write(&node.config, config::render(layout, index, &node.data, settings)?)
            .with_context(|| format!("cannot write {}", node.config.display()))?;
        let (proxy, _) = ProxyProcess::start(&ProxyConfig {
            listen: layout.address(index, Port::Proxy),
            target: layout.address(index, Port::Peer),
            region: layout.regions[index],
            topology: layout.topology.clone(),
            threads: proxy::threads_for(layout.bootstrap_nodes),
        })?;
        Ok(Member {
            node,
            proxy,
            slowness: Slowness::default(),
            disk: DiskFaults::new()?,
            installed: None,
            server: None,
            ending: false,
        })
    }

    /// Starts the server unless it runs. `env` holds NAME=VALUE pairs.
    pub fn start<'a>(
        &mut self,
        server: &Path,
        env: impl Iterator<Item = &'a String>,
    ) -> Result<()> {
        if self.server.is_some() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(&self.node.log)?;
        let server = self.installed.as_deref().unwrap_or(server);
        let mut command = Command::new(server);
        command.arg("serve").arg("--config").arg(&self.node.config);
        command.env("ONETRIP_SEED", self.node.seed.to_string());
        command.envs(env.map(|pair| config::split_assignment(pair)).collect::<Result<Vec<_>>>()?);
        self.disk.attach(&mut command);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = process::spawn_tied(command)
            .with_context(|| format!("cannot run {}", server.display()))?;
        (self.node.pid, self.node.state, self.node.exit) =
            (Some(child.id()), NodeState::Running, None);
        (self.server, self.ending) = (Some(child), false);
        Ok(())
    }

    pub fn signal(&mut self, signal: libc::c_int) {
        let Some(server) = &mut self.server else { return };
        process::signal(server, signal);
        match signal {
            libc::SIGSTOP => self.node.state = NodeState::Paused,
            libc::SIGCONT => self.node.state = NodeState::Running,
            _ => {
                self.ending = true;
                self.signal(libc::SIGCONT); // A paused process does not act on SIGTERM.
            }
        }
    }

    /// The link is slowed only by the next [`Member::set_rules`].
    pub fn slow_down(&mut self, slowness: Slowness) -> Result<()> {
        self.slowness = slowness;
        self.ration_cores(100);
        Ok(self.disk.delay_syncs(slowness.fsync * 1000)?)
    }

    pub fn heal(&mut self) -> Result<()> {
        self.disk.end_hang()?;
        self.slow_down(Slowness::default())
    }

    pub fn set_rules(&mut self, rules: &Rules) -> Result<()> {
        let mut rules = rules.clone();
        rules.inward_delay = Duration::from_millis(self.slowness.link.into());
        self.proxy.set_rules(&rules)
    }

    pub fn stolen_percent(&self) -> u32 {
        self.slowness.cores
    }

    /// Stops or wakes a running server, as befits `percent` of the way through a period.
    pub fn ration_cores(&mut self, percent: u32) {
        if let Some(server) = self.server.as_mut().filter(|_| self.node.state == NodeState::Running)
        {
            process::signal(
                server,
                if percent < self.slowness.cores { libc::SIGSTOP } else { libc::SIGCONT },
            );
        }
    }

    /// Notices that the server has ended. True if it just did.
    pub fn reap(&mut self) -> bool {
        let Some(Ok(Some(status))) = self.server.as_mut().map(Child::try_wait) else {
            return false;
        };
        self.server = None;
        self.node.pid = None;
        self.node.exit = Some(status.to_string());
        self.node.state = if self.ending { NodeState::Stopped } else { NodeState::Exited };
        if !self.ending {
            eprintln!(
                "{} {ENDED_BY_ITSELF} ({status}); see {}",
                self.node.name,
                self.node.log.display()
            );
        }
        true
    }

    /// Whether the server is about to end. A process can be reaped only once its last thread has
    /// gone, and until then it still accepts connections.
    pub fn is_dying(&self) -> bool {
        self.node.pid.is_some_and(|pid| self.ending || process::is_dying(pid))
    }

    /// Whether every thread has come to rest after SIGSTOP, which takes effect some time after it
    /// is sent.
    pub fn is_frozen(&self) -> bool {
        let Some(Ok(threads)) = self.node.pid.map(|pid| fs::read_dir(format!("/proc/{pid}/task")))
        else {
            return true;
        };
        threads
            .flatten()
            .filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok())
            .all(|stat| {
                stat.rsplit_once(") ")
                    .is_some_and(|(_, fields)| fields.starts_with(['T', 't', 'Z', 'X']))
            })
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        if let Some(server) = &mut self.server {
            _ = server.kill();
            _ = server.wait();
        }
    }
}
