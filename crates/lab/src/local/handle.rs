//! A lab owned by a test or an experiment.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::{Fault, UpOptions};
use crate::cluster::{self, Cluster};
use crate::process::{self, wait_for};
use crate::resp::Client;

/// A running `onetrip-lab up`. Dropping it stops every process, and leaves the folder.
pub struct Lab {
    dir: PathBuf,
    supervisor: Child,
}

impl Lab {
    /// Starts or resumes a cluster, and returns once every shard serves.
    pub fn start(options: &UpOptions) -> Result<Lab> {
        Lab::start_with_stderr(options, Stdio::inherit())
    }

    /// The same, with the supervisor's remarks and errors sent to `stderr`.
    pub fn start_with_stderr(options: &UpOptions, stderr: Stdio) -> Result<Lab> {
        let mut command = Command::new(process::binary("onetrip-lab")?);
        command.arg("up").arg("--dir").arg(&options.dir).stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(stderr);
        command.args(options.topology.iter().map(|file| format!("--topology={}", file.display())));
        command.args(options.nodes_per_region.map(|count| format!("--nodes-per-region={count}")));
        command.args(options.base_port.map(|port| format!("--base-port={port}")));
        command.args(options.set.iter().map(|setting| format!("--set={setting}")));
        command.args(options.env.iter().map(|pair| format!("--env={pair}")));
        command.args(options.server.iter().map(|path| format!("--server={}", path.display())));
        command.args(options.tls.then_some("--tls"));
        command.args(options.password.iter().map(|password| format!("--password={password}")));

        let file = options.dir.join(cluster::FILE_NAME);
        _ = std::fs::remove_file(&file); // Left by a lab that was killed.
        let mut lab = Lab { dir: options.dir.clone(), supervisor: process::spawn_tied(command)? };
        // The supervisor gives up by itself if the cluster never serves.
        wait_for(Duration::MAX, || {
            ensure!(!process::interrupted(), "interrupted");
            ensure!(
                lab.supervisor.try_wait()?.is_none(),
                "the lab in {} did not start",
                lab.dir.display()
            );
            Ok(file.exists().then_some(()))
        })?;
        Ok(lab)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The cluster as it is now: process ids and states follow the faults.
    pub fn cluster(&self) -> Result<Cluster> {
        Cluster::load(self.dir.join(cluster::FILE_NAME))
    }

    pub fn fault(&self, fault: Fault) -> Result<()> {
        super::apply(&self.dir, fault).map(drop)
    }

    /// Opens a Redis connection to the node of this name.
    pub fn connect(&self, node: &str) -> Result<Client> {
        Client::connect(&self.cluster()?.node(node)?.resp)
            .with_context(|| format!("cannot connect to {node}"))
    }

    /// Runs the operator's tool against a node: `onetrip <args> --at <node>`.
    pub fn onetrip(&self, node: &str, args: &[&str]) -> Result<Output> {
        let (cluster, mut command) = (self.cluster()?, Command::new(process::binary("onetrip")?));
        command
            .args(args)
            .args(["--at", &cluster.node(node)?.resp])
            .envs(cluster.login.variables());
        Ok(command.output()?)
    }

    /// What `onetrip status --json` prints at this node.
    pub fn status(&self, node: &str) -> Result<serde_json::Value> {
        let output = self.onetrip(node, &["status", "--json"])?;
        serde_json::from_slice(&output.stdout).with_context(|| {
            format!("no status from {node}: {}", String::from_utf8_lossy(&output.stderr))
        })
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        process::signal(&mut self.supervisor, libc::SIGTERM);
        _ = self.supervisor.wait();
    }
}
