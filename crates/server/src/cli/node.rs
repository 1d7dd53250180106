//! `onetrip node`.
//!
//! The cluster does the moving by itself once the map has changed. This only asks and watches, so
//! it can be interrupted, and run again to carry on.

use super::connection::Target;
use super::maintenance::{self, Nodes};
use super::moving::{POLL_EVERY, watch};
use super::progress::Notice;
use crate::admin::{ClusterStatus, NodeStatus, TOO_EARLY};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    change: Change,
    #[command(flatten)]
    target: Target,
    /// Returns once the change is decided. A node that is leaving stays listed until `node remove`
    /// is run again
    #[arg(long, global = true)]
    no_wait: bool,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Gives a new node its share of its region's shards
    Add {
        name: String,
        /// Its region, or a place that has several
        #[arg(long)]
        region: String,
        /// The address at which the other nodes reach its peer port
        #[arg(long, value_name = "HOST:PORT")]
        peer: String,
    },
    /// Moves a node's shards to the others of its region. The node may be dead
    Remove { name: String },
    /// Moves all of a node's shards to a new node, and removes the old one. The old one may be dead
    Replace {
        old: String,
        /// The new node's name
        #[arg(long, value_name = "NAME")]
        with: String,
        /// The address at which the other nodes reach its peer port
        #[arg(long, value_name = "HOST:PORT")]
        peer: String,
    },
    /// Moves the lead of every shard off these nodes, and keeps it off. They still vote and serve
    Cordon(Nodes),
    /// Lets these nodes lead again
    Uncordon(Nodes),
    /// Says where these nodes are, so that `status` can tell which losses the data survives. It
    /// moves nothing
    Place {
        #[command(flatten)]
        nodes: Nodes,
        /// A name for what fails as a whole, such as a cloud's region or a building
        #[arg(long = "in", value_name = "PLACE")]
        place: String,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = &args.target;
    let (request, coming, going): (&[&str], _, _) = match &args.change {
        Change::Add { name, region, peer } => (&["ADD", name, region, peer], Some(name), None),
        Change::Cordon(nodes) => return maintenance::cordon(target, nodes, args.no_wait),
        Change::Uncordon(nodes) => return maintenance::uncordon(target, nodes),
        Change::Place { nodes, place } => return maintenance::place(target, nodes, place),
        Change::Remove { name } => (&["DRAIN", name], None, Some(name)),
        Change::Replace { old, with, peer } => {
            (&["REPLACE", old, with, peer], Some(with), Some(old))
        }
    };
    let version = change_members(target, &[&["NODE"], request].concat())?;
    if args.no_wait {
        println!("the shards are moving; `onetrip status` shows how far they have got");
        return Ok(());
    }
    coming.map_or(Ok(()), |name| await_arrival(target, version, name))?;
    going.map_or(Ok(()), |name| finish_removal(target, version, name))
}

/// As [`Target::change_map`], but it waits if the cluster is too young to gain a node.
pub fn change_members(target: &Target, request: &[&str]) -> anyhow::Result<u64> {
    let mut notice = Notice::default();
    loop {
        match target.change_map(request) {
            Err(error) if error.to_string().ends_with(TOO_EARLY) => notice.show(&error),
            outcome => return outcome,
        }
        std::thread::sleep(POLL_EVERY);
    }
}

/// Waits until a node that the map of that `version` has added does its share.
fn await_arrival(target: &Target, version: u64, name: &str) -> anyhow::Result<()> {
    let status = watch(target, version, &format!("to {name}"), |it| shards_awaited_by(it, name))?;
    anyhow::ensure!(
        status.nodes.iter().any(|node| node.name == name && node.state != "draining"),
        "a later change is removing {name}; see `onetrip status`"
    );
    match status.is_gateway(name) {
        true => println!("{name} serves as a gateway"),
        false => println!("{name} has all its shards"),
    }
    Ok(())
}

/// A gateway is given no shards, but needs a session with each.
pub fn shards_awaited_by(status: &ClusterStatus, name: &str) -> usize {
    let is_away = |it: &NodeStatus| it.name == name && (!it.up || it.state == "starting");
    match status.is_gateway(name) && status.nodes.iter().any(is_away) {
        true => status.shards.len(),
        false => status.shards_on_their_way_to(name).len(),
    }
}

/// Removes a node that the map of that `version` has drained, once no shard needs it.
pub fn finish_removal(target: &Target, version: u64, name: &str) -> anyhow::Result<()> {
    watch(target, version, &format!("off {name}"), |status| status.shards_that_may_need(name))?;
    target.change_map(&["NODE", "REMOVE", name])?;
    say_removed(name);
    Ok(())
}

pub fn say_removed(name: &str) {
    println!(
        "{name} is no longer in the cluster; stop it for good, and then delete its data folder"
    );
}
