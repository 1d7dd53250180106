//! A proxy in a process of its own, so that each has its own allowance of open files.
//!
//! It reads lines of JSON on stdin, first its config and then orders, and answers each with one
//! line.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{LinkStats, Proxy, ProxyConfig, Rules};
use crate::process;

#[derive(Serialize, Deserialize)]
enum Order {
    Rules(Rules),
    Stats,
}

/// The body of `onetrip-lab proxy`.
pub fn serve() -> Result<()> {
    let mut lines = std::io::stdin().lines();
    let proxy =
        Proxy::start(serde_json::from_str(&lines.next().context("no config on stdin")??)?, None)?;
    println!("{}", serde_json::to_string(&proxy.address())?);
    for line in lines {
        let stats = match serde_json::from_str(&line?)? {
            Order::Rules(rules) => {
                proxy.set_rules(&rules);
                None
            }
            Order::Stats => Some(proxy.stats()),
        };
        println!("{}", serde_json::to_string(&stats)?);
    }
    Ok(())
}

pub(crate) struct ProxyProcess {
    child: Child,
    orders: ChildStdin,
    answers: BufReader<ChildStdout>,
}

impl ProxyProcess {
    /// Returns once the proxy listens, with its address.
    pub fn start(config: &ProxyConfig) -> Result<(ProxyProcess, SocketAddr)> {
        // This path still works after a rebuild has replaced the binary.
        let mut command = Command::new("/proc/self/exe");
        std::os::unix::process::CommandExt::arg0(&mut command, "onetrip-lab");
        command.arg("proxy").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = process::spawn_tied(command).context("cannot start a delay proxy")?;
        let orders = child.stdin.take().expect("stdin is piped");
        let answers = BufReader::new(child.stdout.take().expect("stdout is piped"));
        let mut proxy = ProxyProcess { child, orders, answers };
        let address = proxy.ask(config)?;
        Ok((proxy, address))
    }

    pub fn set_rules(&mut self, rules: &Rules) -> Result<()> {
        self.ask(&Order::Rules(rules.clone()))
    }

    pub fn stats(&mut self) -> Result<LinkStats> {
        self.ask(&Order::Stats)
    }

    pub fn is_alive(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    fn ask<T: DeserializeOwned>(&mut self, question: &impl Serialize) -> Result<T> {
        let mut line = serde_json::to_string(question)? + "\n";
        self.orders.write_all(line.as_bytes()).context("a delay proxy has ended")?;
        line.clear();
        self.answers.read_line(&mut line)?;
        serde_json::from_str(&line).context("a delay proxy has ended")
    }
}

impl Drop for ProxyProcess {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
