//! `onetrip bootstrap` and `onetrip trust-disks`: the two things that nodes cannot decide for
//! themselves.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{anyhow, bail, ensure};
use onetrip_commands::restore::RESTORING;
use onetrip_gateway::UNKNOWN_LOGIN;
use onetrip_protocol::ids::majority;
use onetrip_protocol::node::Node;

use super::choosing::{for_up_to, keep_trying};
use super::connection::{Rejection, Target};
use crate::admin::ShardStatus;

const EXISTS: &str = "this node belongs to a cluster already; nothing was changed in its data";

/// What shows that a request for a new cluster is no repeat of an earlier one.
#[derive(clap::Args)]
pub struct Confirmation {
    /// The id that the command has asked you to confirm, in order to create a cluster
    #[arg(long, value_name = "ID")]
    confirm: Option<String>,
}

#[derive(clap::Args)]
pub struct BootstrapArgs {
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    target: Target,
    /// How long to wait for the nodes to start, and the cluster to serve
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    wait: u64,
}

#[derive(clap::Args)]
pub struct TrustArgs {
    /// The nodes whose disks you know to be current. Without any, all that are waiting
    #[arg(value_name = "NODE")]
    names: Vec<String>,
    /// A node that will never run on its data again, nor on a copy of it. May be repeated
    #[arg(long, value_name = "NODE")]
    lost: Vec<String>,
    #[command(flatten)]
    target: Target,
}

/// Has empty nodes create a cluster. Returns false if there was one already.
pub(super) fn create(
    target: &Target,
    may_wait: impl Fn() -> bool,
    options: &[&str],
    confirmation: &Confirmation,
) -> anyhow::Result<bool> {
    let confirm = confirmation.confirm.iter().flat_map(|id| ["CONFIRM", id]);
    let options = &Vec::from_iter(options.iter().copied().chain(confirm));
    let mut was_empty = false;
    // Nodes that have no cluster yet will learn no other password by waiting.
    let for_good = |error: anyhow::Error| match error.to_string().contains(UNKNOWN_LOGIN) {
        true => Rejection(UNKNOWN_LOGIN.into()).into(),
        false => error,
    };
    keep_trying(may_wait, || {
        let asked = target.ask(|node| node.bootstrap(options).inspect_err(|_| was_empty = true));
        asked.map_err(for_good)
    })?;
    Ok(was_empty)
}

pub fn bootstrap(args: BootstrapArgs) -> anyhow::Result<()> {
    let may_wait = for_up_to(Duration::from_secs(args.wait));
    if !create(&args.target, may_wait, &[], &args.confirmation)? {
        println!("{EXISTS}");
    }
    let status = keep_trying(may_wait, || {
        let status = args.target.status()?;
        ensure!(!status.restoring, RESTORING);
        // A leader goes on saying that it serves for an election timeout after it has lost its
        // majority.
        let has_majority = |shard: &ShardStatus| {
            let running = shard.voters.iter().filter(|voter| voter.committed.is_some());
            running.count() >= majority(shard.voters.len())
        };
        ensure!(
            status.serving && status.shards.iter().all(has_majority),
            "not every shard serves yet"
        );
        Ok(status)
    });
    let status = status.map_err(|error| {
        anyhow!(
            "the cluster exists, but {error:#}; see `onetrip status`. If it has never served, \
             and most of its nodes lost their disks while it was being created, stop them all, \
             empty their folders, and begin again"
        )
    })?;
    println!(
        "cluster {} serves, with {} nodes and {} shards",
        status.cluster,
        status.nodes.len(),
        status.shards.len()
    );
    Ok(())
}

pub fn trust_disks(args: TrustArgs) -> anyhow::Result<()> {
    let target = &args.target;
    let trusted = send_trust(&args)?;
    let status = target.status()?;
    if trusted.is_empty() {
        println!("no node said that it was waiting for its disk to be confirmed");
        if let Some(caveat) = status.caveat() {
            println!("{caveat}");
        }
    } else {
        println!("these were told to run on their disks as they are: {}", trusted.join(", "));
    }
    let is_in_vain = trusted.is_empty() && !status.serving;
    for node in status.nodes.iter().filter(|node| is_in_vain || trusted.contains(&node.name)) {
        if let Some(why) = node.waiting_for.as_ref().filter(|why| Node::outlasts_trust(why)) {
            bail!("{} still waits: {why}", node.name);
        }
    }
    Ok(())
}

/// Gives the names of the nodes that were waiting. It is sent only once, since a repeat would also
/// vouch for the starts that came after the operator's word.
fn send_trust(args: &TrustArgs) -> anyhow::Result<Vec<String>> {
    args.target.ask(|node| {
        let date_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis().to_string();
        let lost = args.lost.iter().flat_map(|name| ["LOST", name]);
        let names = lost.chain(args.names.iter().map(String::as_str));
        let request = Vec::from_iter(["TRUST-DISKS", "DATE", &date_ms].into_iter().chain(names));
        node.poll(&request).map_err(|error| match error.is::<Rejection>() {
            true => error,
            false => Rejection(format!("{error:#}; if no disk is a copy even now, run this again"))
                .into(),
        })
    })
}
