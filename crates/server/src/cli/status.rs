//! `onetrip status`.

use std::time::{Duration, Instant};

use indicatif::HumanBytes;
use onetrip_commands::restore::RESTORING;
use onetrip_protocol::node::Node;

use super::connection::Target;
use super::progress::Notice;
use crate::admin::{ClusterStatus, NodeStatus, ShardStatus};
use crate::node::clock_problem;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Prints everything, for programs
    #[arg(long)]
    json: bool,
    /// Lists every shard, not only those that need attention
    #[arg(long)]
    shards: bool,
    /// First waits until every shard serves with all its replicas, working and caught up, and
    /// fails if that takes longer
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u64>,
    /// Fails unless the next node may be restarted. Unlike a plain --wait, this can succeed while a
    /// region is down. With --wait, it waits for that
    #[arg(long)]
    restartable: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let began = Instant::now();
    let mut notice = Notice::default();
    let is_awaited = |status: &ClusterStatus| {
        !status.restoring && if args.restartable { status.restartable } else { status.whole }
    };
    let status = loop {
        let outcome = args.target.status();
        let may_wait = args.wait.is_some_and(|seconds| began.elapsed().as_secs() < seconds);
        if !may_wait || outcome.as_ref().is_ok_and(is_awaited) {
            break outcome?;
        }
        outcome.err().into_iter().for_each(|error| notice.show(&error));
        std::thread::sleep(Duration::from_millis(200));
    };
    let text = if args.json {
        serde_json::to_string_pretty(&status)?
    } else {
        render(&status, args.shards)
    };
    println!("{}", text.trim_end());
    if (args.wait.is_some() || args.restartable) && !is_awaited(&status) {
        anyhow::ensure!(!status.restoring, RESTORING);
        let has_room = !status.shards.iter().any(|shard| shard.disk_nearly_full);
        anyhow::ensure!(
            has_room,
            "a disk is nearly full; give it room before you stop another node"
        );
        anyhow::ensure!(args.restartable, "some shards still lack a replica");
        anyhow::bail!("restart no node yet: some shards could not let it back in");
    }
    Ok(())
}

fn render(status: &ClusterStatus, all_shards: bool) -> String {
    let count =
        |test: fn(&ShardStatus) -> bool| status.shards.iter().filter(|shard| test(shard)).count();
    let mut text = status.caveat().map(|caveat| caveat + "\n").unwrap_or_default();
    if status.restoring {
        text += &format!("NOT READY: {RESTORING}\n");
    }
    let survival = status.survives.map(|it| it.sentence(status.copies()) + "\n");
    let survival = survival.unwrap_or_default();
    text += &format!(
        "cluster {}: {} of {} nodes up; {} of {} shards serving, {} with all their replicas\n\
         {survival}in the last {} s: {} fast and {} ordered writes ({} fast), {} reads, {} TRYAGAIN, {} \
         UNKNOWN\n\
         since the nodes started: {} fast and {} ordered writes; {} are logged and not \
         yet committed\n\n",
        status.cluster,
        status.nodes.iter().filter(|node| node.up).count(),
        status.nodes.len(),
        if status.restoring { 0 } else { count(|shard| shard.serving) },
        status.shards.len(),
        count(|shard| shard.whole),
        status.recent_s,
        status.recent.fast_writes,
        status.recent.ordered_writes,
        share(status.recent.fast_writes, status.recent.ordered_writes),
        status.recent.reads,
        status.recent.try_again,
        status.recent.unknown,
        status.writes.fast,
        status.writes.ordered,
        status.unordered_writes,
    );
    let header = [
        "NODE",
        "REGION",
        "FLOOR",
        "STATE",
        "SHARDS",
        "LEADS",
        "LAG",
        "WITNESS RECORDS",
        &format!("FAST ({} s)", status.recent_s),
        "MEMORY",
        "DISK",
        "VERSION",
    ];
    text += &table(&header, status.nodes.iter().map(|node| node_row(status, node)));
    for node in &status.nodes {
        let problems = problem(node, status.whole).into_iter().chain(node.config_problem.clone());
        let problems =
            problems.chain(node.disk_nearly_full.then(|| "has a disk that is nearly full".into()));
        text.extend(problems.map(|it| format!("\n{} {it}\n", node.name)));
    }
    text.extend(
        status.links_down.iter().map(|[a, b]| format!("\n{a} and {b} do not reach each other\n")),
    );
    for (number, link) in status.lossy_links.iter().enumerate() {
        let (from, to, percent) = (&link.from, &link.to, link.lost_percent);
        let carrier = if link.on_quic { "QUIC" } else { "TCP" };
        text += if number == 0 { "\n" } else { "" };
        text += &format!("the link from {from} to {to} loses {percent:.3}% of its packets");
        text += &format!(
            ", on {carrier}{}\n",
            if link.avoided { "; leaders allow for that" } else { "" }
        );
    }
    if let Some(step) = status.next_upgrade_step() {
        text += &format!("\nthe active version is {}: {step}\n", status.active_version);
    }
    if !status.whole {
        text += match status.restartable {
            true => "\nThe nodes of one more region may be restarted now.\n",
            false => "\nDo not restart another node now.\n",
        };
    }
    let notable = |shard: &&ShardStatus| all_shards || !shard.whole || shard.hot_key.is_some();
    let rows: Vec<_> = status.shards.iter().filter(notable).map(shard_row).collect();
    if !rows.is_empty() {
        text += "\n";
        text += &table(&["SHARD", "LEADER", "TERM", "LAG", "CONDITION"], rows.into_iter());
    }
    text
}

fn problem(node: &NodeStatus, is_whole: bool) -> Option<String> {
    // A shard is whole only if its voters say that they are not doubted. Their node learns that
    // with its next sample, so its own word may be older.
    let is_stale = |why: &&String| is_whole && why.contains(Node::DOUBTED);
    match node.waiting_for.as_ref().filter(|why| !is_stale(why)) {
        Some(why) => Some(format!("is waiting: {why}")),
        None => clock_problem(node.clock_error_ms).filter(|_| node.up),
    }
}

fn node_row(status: &ClusterStatus, node: &NodeStatus) -> Vec<String> {
    let floor_ms = status
        .regions
        .iter()
        .find(|region| region.name == node.region)
        .and_then(|region| region.floor_ms);
    let floor = floor_ms.map_or("-".into(), |ms| format!("{ms:.0} ms"));
    let state = node.state.clone() + if node.cordoned { ", cordoned" } else { "" };
    let region = match &node.place {
        place if place.is_empty() || *place == node.region => node.region.clone(),
        place => format!("{} in {place}", node.region),
    };
    let mut row = vec![node.name.clone(), region, floor, state];
    if node.up {
        let led = status.shards.iter().filter(|shard| shard.leader.as_ref() == Some(&node.name));
        row.extend([
            match status.is_gateway(&node.name) {
                true => "gateway".into(),
                false => format!("{}/{}", node.holds, node.owns),
            },
            node.leads.to_string(),
            led.map(|shard| shard.lag).max().map_or("-".into(), |lag| lag.to_string()),
            node.witness_records.to_string(),
            share(node.recent.fast_writes, node.recent.ordered_writes),
            HumanBytes(node.rss_bytes).to_string(),
            HumanBytes(node.disk_bytes_used).to_string(),
            node.version.clone(),
        ]);
    }
    row
}

fn shard_row(shard: &ShardStatus) -> Vec<String> {
    let absent = shard.voters.iter().filter(|voter| voter.committed.is_none());
    let absent: Vec<&str> = absent.map(|voter| &*voter.node).collect();
    let mut condition = match &shard.leader {
        None => "no leader".into(),
        Some(_) if !shard.serving => "recovering".into(),
        Some(_) if !absent.is_empty() => format!("serving without {}", absent.join(", ")),
        Some(_) if shard.disk_nearly_full => "has a nearly full disk".into(),
        Some(_) if !shard.whole => "moving or catching up".into(),
        Some(_) => "serving".to_string(),
    };
    if let Some(key) = &shard.hot_key {
        condition += &format!("; hot key {key:?}");
    }
    let leader = shard.leader.clone().unwrap_or("-".into());
    vec![shard.shard.to_string(), leader, shard.term.to_string(), shard.lag.to_string(), condition]
}

fn share(part: u64, rest: u64) -> String {
    match part + rest {
        0 => "-".into(),
        total => format!("{:.1}%", 100.0 * part as f64 / total as f64),
    }
}

pub fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: Vec<Vec<String>> =
        [header.iter().map(|&name| name.into()).collect()].into_iter().chain(rows).collect();
    let width = |column: usize| {
        rows.iter().filter_map(|row| row.get(column)).map(String::len).max().unwrap_or(0)
    };
    let widths: Vec<usize> = (0..header.len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells: String =
            row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", cells.trim_end())
    };
    rows.iter().map(line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_cluster_is_not_said_to_wait_for_restarted_replicas() {
        let waiting = |why: &str| NodeStatus {
            up: true,
            waiting_for: Some(why.into()),
            clock_error_ms: Some(0),
            ..NodeStatus::default()
        };
        let doubted = waiting(&format!("2 {}", Node::DOUBTED));
        assert_eq!(problem(&doubted, true), None);
        assert_eq!(
            problem(&doubted, false).unwrap(),
            "is waiting: 2 of its replicas have restarted"
        );
        assert!(problem(&waiting("it cannot learn the date"), true).is_some());
    }
}
