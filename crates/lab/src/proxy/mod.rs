//! The delay proxy: the wide-area network in front of one node.
//!
//! A node's advertised peer address is its proxy. The proxy learns who dialed from the connection's
//! preamble, and hands each byte on, in either direction, half a round trip after it arrived.
//! A cut or a stall holds bytes instead of dropping them, as TCP would over a dead link: nothing
//! gets through, not even a close, and after `heal` the stream carries on unharmed. Only if
//! its sender has gone meanwhile are the held bytes lost, so a killed leader's log dies with it.

mod child;
mod datagrams;
mod link;
mod pipe;
mod rules;
mod socket;
#[cfg(test)]
mod tests;
mod worker;

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub(crate) use child::ProxyProcess;
pub use child::serve;
pub use rules::Rules;

use crate::histogram::Histogram;
use crate::topology::Topology;
use datagrams::Relay;
use worker::{Order, WorkerHandle};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProxyConfig {
    pub listen: SocketAddr,
    pub target: SocketAddr,
    /// The target's region.
    pub region: usize,
    pub topology: Topology,
    pub threads: usize,
}

/// How many threads each proxy gets when `nodes` of them share this machine with their servers.
/// Each wakes thousands of times a second ahead of the servers, however little it carries.
pub(crate) fn threads_for(nodes: usize) -> usize {
    (crate::process::cores() / (6 * nodes)).clamp(1, 4)
}

/// Finds the region of whoever dialed the second address from the first, for protocols that have
/// no preamble. If it finds none, the connection is closed, since it could not be delayed.
pub type Locate = Box<dyn Fn(SocketAddr, SocketAddr) -> Option<usize> + Send>;

/// Totals since a proxy started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkStats {
    /// How long after its time each piece of data went out, unless a fault or its receiver held it.
    pub lateness: Histogram,
    /// Bytes delivered from one region to another.
    pub wan_bytes: u64,
    pub cpu_s: f64,
}

impl LinkStats {
    pub fn add(&mut self, other: &LinkStats) {
        self.lateness.add(&other.lateness);
        self.wan_bytes += other.wan_bytes;
        self.cpu_s += other.cpu_s;
    }

    pub fn since(&self, earlier: &LinkStats) -> LinkStats {
        LinkStats {
            lateness: self.lateness.since(&earlier.lateness),
            wan_bytes: self.wan_bytes.saturating_sub(earlier.wan_bytes),
            cpu_s: self.cpu_s - earlier.cpu_s,
        }
    }
}

/// A running proxy. Its threads last as long as the process.
pub struct Proxy {
    address: SocketAddr,
    workers: Vec<WorkerHandle>,
    /// `None` if the port is taken for UDP, which is to the nodes as a firewall is.
    relay: Option<Relay>,
}

impl Proxy {
    pub fn start(config: ProxyConfig, locate: Option<Locate>) -> Result<Proxy> {
        let listener = socket::listen(config.listen)
            .with_context(|| format!("cannot listen on {}", config.listen))?;
        let address = listener.local_addr()?;
        let config = Arc::new(config);
        let workers = (0..config.threads.max(1)).map(|_| worker::spawn(config.clone()));
        let workers = workers.collect::<Result<Vec<_>, _>>()?;
        let takers = workers.clone();
        std::thread::spawn(move || accept(&listener, &takers, locate));
        Ok(Proxy { address, workers, relay: Relay::start(config, address).ok() })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Returns once no thread can deliver another byte against `rules`.
    pub fn set_rules(&self, rules: &Rules) {
        self.relay.iter().for_each(|relay| *relay.rules.write() = rules.clone());
        self.ask_all(|done| Order::Rules(rules.clone(), done));
    }

    pub fn stats(&self) -> LinkStats {
        let mut total =
            LinkStats { cpu_s: onetrip_pacing::cpu_time().as_secs_f64(), ..LinkStats::default() };
        self.ask_all(Order::Stats).iter().for_each(|stats| total.add(stats));
        total
    }

    fn ask_all<T>(&self, order: impl Fn(mpsc::SyncSender<T>) -> Order) -> Vec<T> {
        let (answer, answers) = mpsc::sync_channel(self.workers.len());
        self.workers.iter().for_each(|worker| worker.send(order(answer.clone())));
        answers.iter().take(self.workers.len()).collect()
    }
}

fn accept(listener: &TcpListener, workers: &[WorkerHandle], locate: Option<Locate>) {
    for worker in workers.iter().cycle() {
        match listener.accept() {
            Ok((stream, from)) => {
                let origin = locate.as_ref().map(|locate| rules::Origin {
                    region: stream.local_addr().ok().and_then(|to| locate(from, to)),
                    lane: 0,
                });
                if origin.is_none_or(|origin| origin.region.is_some()) {
                    worker.send(Order::Adopt(stream, origin));
                }
            }
            Err(error) => {
                eprintln!("the delay proxy cannot accept a connection: {error}");
                std::thread::sleep(Duration::from_millis(200));
            }
        }
    }
}
