//! What a cluster says of itself through the operator's tool, and waiting for it to say the right
//! thing.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use crate::cluster::{Node, NodeState};
use crate::local::Lab;
use crate::process::{self, wait_for};
use crate::resp::Client;

/// Far longer than anything should take, even on a small and busy machine.
pub const PATIENCE: Duration = Duration::from_secs(90);

#[derive(Debug, Deserialize)]
pub struct Status {
    /// Every shard has a leader that serves.
    pub serving: bool,
    /// Every shard has a voter in every region, and nothing is on the move.
    pub whole: bool,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Debug, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub region: String,
    pub up: bool,
    pub state: String,
    pub waiting_for: Option<String>,
    pub leads: u64,
    pub witness_records: u64,
}

impl Status {
    /// Asks the first running node that answers.
    pub fn of(lab: &Lab) -> Result<Status> {
        let status = running(lab)?.iter().find_map(|node| lab.status(&node.name).ok());
        Ok(serde_json::from_value(status.context("no node gives a status")?)?)
    }

    pub fn is_healthy(&self) -> bool {
        self.serving && self.nodes.iter().all(|node| node.up)
    }

    pub fn is_whole(&self) -> bool {
        self.is_healthy() && self.whole
    }

    pub fn is_idle(&self) -> bool {
        self.is_whole() && self.nodes.iter().all(|node| node.witness_records == 0)
    }

    /// The nodes that lead a shard, the busiest first.
    pub fn leaders(&self) -> Vec<&NodeStatus> {
        let mut leaders: Vec<&NodeStatus> =
            self.nodes.iter().filter(|node| node.up && node.leads > 0).collect();
        leaders.sort_by_key(|node| std::cmp::Reverse(node.leads));
        leaders
    }
}

pub fn running(lab: &Lab) -> Result<Vec<Node>> {
    Ok(lab.cluster()?.nodes.into_iter().filter(|node| node.state == NodeState::Running).collect())
}

/// All that the nodes have logged, one after another.
pub fn logs(lab: &Lab) -> Result<String> {
    lab.cluster()?.nodes.iter().map(|node| Ok(std::fs::read_to_string(&node.log)?)).collect()
}

/// Rises at each step of a change of leader. Such a change takes entries around a stall of the log.
pub fn leader_changes(lab: &Lab) -> Result<usize> {
    let logs = logs(lab)?;
    let steps = ["handing off", "taking over", "fast path open"];
    Ok(steps.iter().map(|step| logs.matches(step).count()).sum())
}

/// Waits until the status `is` as wanted. `meanwhile` runs before each look, and may end the wait.
pub fn wait_until(
    lab: &Lab,
    what: &str,
    is: impl Fn(&Status) -> bool,
    mut meanwhile: impl FnMut() -> Result<()>,
) -> Result<()> {
    let reached = wait_for(PATIENCE, || {
        ensure!(!process::interrupted(), "interrupted");
        meanwhile()?;
        Ok(Status::of(lab).ok().filter(&is))
    })?;
    if reached.is_none() {
        let active =
            running(lab)?.first().map(|node| lab.onetrip(&node.name, &["status"])).transpose()?;
        let active = active.map(|output| String::from_utf8_lossy(&output.stdout).into_owned());
        bail!(
            "after {PATIENCE:?} it is still not true that {what}\n{}",
            active.unwrap_or_default()
        );
    }
    Ok(())
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Alike,
    Differ(String),
    NotCompared(String),
}

/// Runs `onetrip verify` once.
pub fn verify(lab: &Lab) -> Result<Verdict> {
    let output = lab.onetrip(&running(lab)?.first().context("no node runs")?.name, &["verify"])?;
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    Ok(match output.status.code() {
        Some(0) => Verdict::Alike,
        Some(1) => Verdict::Differ(report),
        _ => Verdict::NotCompared(report),
    })
}

/// The cluster's `request_timeout_ms`.
pub fn request_timeout(lab: &Lab) -> Result<Duration> {
    let ask = |node: &Node| {
        let info = Client::connect(&node.resp).ok()?.call(&["INFO", "onetrip"]).ok()?;
        str::from_utf8(info.bytes()?)
            .ok()?
            .lines()
            .find_map(|line| line.strip_prefix("request_timeout_ms:")?.parse().ok())
    };
    let timeout_ms = running(lab)?.iter().find_map(ask).context("no node tells its timeout")?;
    Ok(Duration::from_millis(timeout_ms))
}
