//! What the servers, the proxies and this machine were doing during the timed window.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::recorder::Window;
use crate::cluster::Cluster;
use crate::local::Proxy;
use crate::proxy::LinkStats;
use crate::status::{NodeStatus, Status};
use crate::{local, process, progress};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// When it was asked for, in seconds from the start of the window.
    pub at_s: f64,
    pub status: Status,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observed {
    /// About one a second.
    pub samples: Vec<Sample>,
    /// Only a lab on this machine has proxies to ask.
    pub links: Option<LinkStats>,
    /// The share of this machine's CPU time that was not idle.
    pub machine_busy: f64,
    pub generator_cores: f64,
    /// What the proxies of `--routing proxy` have used.
    #[serde(default)]
    pub onetrip_proxies_cpu_s: f64,
    /// What the machine of each generator sent.
    pub packets: Vec<Packets>,
}

/// Packets a second that all programs on one machine sent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Packets {
    pub network: f64,
    pub loopback: f64,
}

impl Observed {
    pub fn between(&self, from_s: f64, to_s: f64) -> &[Sample] {
        let from = self.samples.partition_point(|sample| sample.at_s < from_s);
        &self.samples[from..self.samples.partition_point(|sample| sample.at_s <= to_s).max(from)]
    }
}

/// How much a counter of the nodes rose over these samples, allowing for restarts and silent nodes.
pub fn rise(samples: &[Sample], counter: impl Fn(&NodeStatus) -> f64) -> f64 {
    let mut last: HashMap<&str, f64> = HashMap::new();
    let nodes = samples.iter().flat_map(|sample| &sample.status.nodes).filter(|node| node.up);
    let step = |node: &'_ NodeStatus, before: Option<f64>| match before {
        Some(before) if counter(node) >= before => counter(node) - before,
        Some(_) => counter(node),
        None => 0.0,
    };
    nodes.map(|node| step(node, last.insert(&node.name, counter(node)))).sum()
}

/// The share of writes that the gateways of `region`, or all, completed on the fast path.
pub fn fast_share(samples: &[Sample], region: Option<&str>) -> Option<f64> {
    let count = |path: fn(&NodeStatus) -> u64| {
        rise(samples, |node| {
            if region.is_none_or(|region| node.region == region) { path(node) as f64 } else { 0.0 }
        })
    };
    let (fast, ordered) = (count(|node| node.writes.fast), count(|node| node.writes.ordered));
    (fast + ordered > 0.0).then(|| fast / (fast + ordered))
}

/// Watches until the window ends, asking the first of `gateways` that answers, and shows progress.
pub(super) fn watch(
    cluster: &Cluster,
    mut gateways: Vec<String>,
    proxies: &[Proxy],
    window: Window,
) -> Observed {
    let seconds = (window.end - window.start).as_secs();
    let links = || cluster.lab.as_ref().and_then(|dir| local::link_stats(dir).ok());
    let bar = progress::bar("seconds of load", seconds);
    window.sleep_until(0.0);
    let (links_before, counters_before) = (links(), MachineCounters::read());
    let proxies_cpu_s = || proxies.iter().map(Proxy::cpu_seconds).sum::<f64>();
    let proxies_before_s = proxies_cpu_s();
    let mut observed = Observed::default();
    let mut second = 0;
    while second <= seconds && !process::interrupted() {
        window.sleep_until(second as f64);
        bar.set_position(second);
        if second == seconds {
            observed.links =
                links().zip(links_before.as_ref()).map(|(after, before)| after.since(before));
            let counters = MachineCounters::read();
            observed.machine_busy = 1.0
                - (counters.idle - counters_before.idle)
                    / (counters.all - counters_before.all).max(1.0);
            observed.generator_cores = (counters.own_s - counters_before.own_s) / window.now_s();
            observed.onetrip_proxies_cpu_s = proxies_cpu_s() - proxies_before_s;
            observed.packets.push(Packets {
                network: (counters.network_packets - counters_before.network_packets)
                    / window.now_s(),
                loopback: (counters.loopback_packets - counters_before.loopback_packets)
                    / window.now_s(),
            });
        }
        let at_s = window.now_s().max(second as f64);
        match gateways.first().map(|gateway| Status::fetch(gateway)) {
            Some(Ok(status)) => {
                observed.samples.push(Sample { at_s: (at_s * 10.0).floor() / 10.0, status })
            }
            Some(Err(_)) => gateways.rotate_left(1),
            None => {}
        }
        second = (window.now_s() as u64).min(seconds).max(second + 1);
    }
    observed
}

struct MachineCounters {
    /// The whole machine's, in ticks.
    idle: f64,
    all: f64,
    own_s: f64,
    network_packets: f64,
    loopback_packets: f64,
}

impl MachineCounters {
    fn read() -> MachineCounters {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks: Vec<f64> = stat
            .split_whitespace()
            .skip(1)
            .take(8)
            .filter_map(|field| field.parse().ok())
            .collect();
        let devices = std::fs::read_to_string("/proc/net/dev").unwrap_or_default();
        let sent = |loopback: bool| -> f64 {
            let devices = devices.lines().filter_map(|line| line.split_once(':'));
            let chosen = devices.filter(|(name, _)| (name.trim() == "lo") == loopback);
            chosen
                .filter_map(|(_, counts)| counts.split_whitespace().nth(9)?.parse::<f64>().ok())
                .sum()
        };
        MachineCounters {
            network_packets: sent(false),
            loopback_packets: sent(true),
            idle: ticks.iter().skip(3).take(2).sum(),
            all: ticks.iter().sum(),
            own_s: onetrip_pacing::cpu_time().as_secs_f64(),
        }
    }
}
