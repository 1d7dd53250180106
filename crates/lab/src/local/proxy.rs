//! An `onetrip proxy` that a test, the check or the benchmark has started.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::cluster::Cluster;
use crate::process::{self, wait_for};

const SERVES_AT: &str = "the proxy serves at ";
const STARTS_WITHIN: Duration = Duration::from_secs(60);

/// Dropping it kills the process.
pub struct Proxy {
    pub address: String,
    pub process: Child,
}

impl Proxy {
    /// One for this region's nodes, which lends the cluster's login to its clients.
    pub fn for_region(cluster: &Cluster, region: &str, log: &Path) -> Result<Proxy> {
        let nodes = cluster.nodes.iter().filter(|node| node.region == region);
        let to = Vec::from_iter(nodes.map(|node| &node.resp[..])).join(",");
        Proxy::start(&["--to", &to], cluster.login.variables(), log)
    }

    /// Returns once it serves, on a port of its own choice unless `args` name one.
    pub fn start(
        args: &[&str],
        variables: impl IntoIterator<Item = (&'static str, String)>,
        log: &Path,
    ) -> Result<Proxy> {
        let mut command = Command::new(process::binary("onetrip")?);
        command.arg("proxy").args(args).env("ONETRIP_LISTEN", "127.0.0.1:0").envs(variables);
        command.stdin(Stdio::null()).stderr(File::create(log)?);
        let mut proxy = Proxy { address: String::new(), process: process::spawn_tied(command)? };
        let address = wait_for(STARTS_WITHIN, || {
            let (has_ended, said) = (proxy.process.try_wait()?.is_some(), fs::read_to_string(log)?);
            ensure!(!has_ended, "the proxy did not start: {said}");
            let rest = said.split_once(SERVES_AT).and_then(|(_, rest)| rest.split_once(' '));
            Ok(rest.map(|(address, _)| address.to_owned()))
        })?;
        proxy.address = address.context("the proxy did not start in time")?;
        Ok(proxy)
    }

    /// The processor time that its threads have used.
    pub fn cpu_seconds(&self) -> f64 {
        let threads =
            fs::read_dir(format!("/proc/{}/task", self.process.id())).into_iter().flatten();
        let read = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("schedstat")).ok();
        let run_ns = |stat: String| stat.split(' ').next()?.parse::<f64>().ok();
        threads.flatten().filter_map(read).filter_map(run_ns).sum::<f64>() / 1e9
    }

    /// Sends it a signal.
    pub fn signal(&mut self, signal: libc::c_int) {
        process::signal(&mut self.process, signal);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.signal(libc::SIGKILL);
        _ = self.process.wait();
    }
}
