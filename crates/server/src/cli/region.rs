//! `onetrip region`.

use anyhow::ensure;
use onetrip_protocol::node::MapError;

use super::connection::{Rejection, Target};
use super::moving::watch;
use super::node;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    change: Change,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Opens a region that holds no data. Its nodes then join with `node add`
    Add {
        name: String,
        /// Required, since the number of regions that hold the data can never change
        #[arg(long)]
        gateways_only: bool,
    },
    /// Removes the nodes of a region with only gateways, and closes it
    Remove { name: String },
    /// Moves a region to new nodes, and removes its old ones, which may be dead. If this is
    /// interrupted, the shards go on moving; run it again to finish
    Move(Move),
    /// Gives a region another name. The nodes' configs may keep the old one
    Rename { old: String, new: String },
}

#[derive(clap::Args)]
struct Move {
    region: String,
    /// Where the new nodes are: a name for what fails as a whole, such as a cloud's region
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// A new node, with the address at which the others reach its peer port. Repeat for each
    #[arg(long, value_name = "NAME=HOST:PORT", required = true, value_parser = name_and_address)]
    with: Vec<[String; 2]>,
    /// Moves it even if that place then holds a majority of the copies
    #[arg(long)]
    insist: bool,
    /// Returns once the move is decided. The old nodes stay listed until this is run again
    #[arg(long)]
    no_wait: bool,
}

fn name_and_address(text: &str) -> Result<[String; 2], &'static str> {
    let (name, address) = text.split_once('=').ok_or("write it as NAME=HOST:PORT")?;
    Ok([name.into(), address.into()])
}

pub fn run(Args { change, target }: Args) -> anyhow::Result<()> {
    match change {
        Change::Add { name, gateways_only } => {
            ensure!(
                gateways_only,
                "the number of regions that hold the data can never change; add --gateways-only to \
                 open one that holds none"
            );
            target.change_map(&["REGION", "ADD", &name])?;
            println!(
                "{name} is open, with only gateways. Start its nodes, and for each run `onetrip \
                 node add NAME --region {name} --peer HOST:PORT`"
            );
        }
        Change::Remove { name } => {
            let status = target.status()?;
            let votes = status.regions.iter().any(|it| it.name == name && !it.gateways_only);
            ensure!(!votes, MapError::RegionVotes(name));
            // The last change removes them all at once, since we may be asking one of them.
            let nodes = || status.nodes.iter().filter(|node| node.region == name);
            for node in nodes() {
                target.change_map(&["NODE", "DRAIN", &node.name])?;
            }
            take_name(&target, &["REGION", "REMOVE", &name], &name, None)?;
            nodes().for_each(|node| node::say_removed(&node.name));
            println!("{name} is closed");
        }
        Change::Move(wish) => move_region(&target, &wish)?,
        Change::Rename { old, new } => {
            take_name(&target, &["REGION", "RENAME", &old, &new], &old, Some(&new))?;
            println!("region {old} is now named {new}");
        }
    }
    Ok(())
}

fn move_region(target: &Target, wish: &Move) -> anyhow::Result<()> {
    let Move { region, to, with, insist, no_wait } = wish;
    let mut request = vec!["REGION", if *insist { "MOVE-ANYWAY" } else { "MOVE" }, region, to];
    request.extend(with.iter().flatten().map(|word| &**word));
    let version = node::change_members(target, &request)?;
    if *no_wait {
        println!("{region} is moving; `onetrip status` shows how far it has got");
        return Ok(());
    }
    let status = watch(target, version, &format!("to {to}"), |status| {
        with.iter().map(|[name, _]| node::shards_awaited_by(status, name)).sum()
    })?;
    let (new, old): (Vec<_>, Vec<_>) = (status.nodes.iter().filter(|it| it.region == *region))
        .partition(|node| with.iter().any(|[name, _]| *name == node.name));
    ensure!(
        new.len() == with.len() && new.iter().all(|node| node.state != "draining"),
        "a later change is removing the new nodes of {region}; see `onetrip status`"
    );
    for node in old.iter().filter(|node| node.owns == 0) {
        node::finish_removal(target, version, &node.name)?;
    }
    println!("{region} is now in {to}; `onetrip status` says which losses the data survives");
    Ok(())
}

/// Sends a `request` after which no region is named `old`. If an answer is lost, its repeat is
/// refused, so the regions' names must show whether it was carried out.
fn take_name(
    target: &Target,
    request: &[&str],
    old: &str,
    new: Option<&str>,
) -> anyhow::Result<()> {
    target.change(|node, attempt| {
        let outcome = attempt.change_map(node, request).map(drop);
        if attempt.is_repeat && outcome.as_ref().is_err_and(|error| error.is::<Rejection>()) {
            let regions = node.status()?.regions;
            let has = |name: &str| regions.iter().any(|region| region.name == name);
            if new.is_none_or(has) && !has(old) {
                return Ok(());
            }
        }
        outcome
    })
}
