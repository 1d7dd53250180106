//! `onetrip node cordon|uncordon|place` and `onetrip shard`.

use anyhow::ensure;
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::node::MapError;

use super::connection::Target;
use super::moving::watch;
use crate::admin::ClusterStatus;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Nodes {
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// All the nodes that this region has now
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
}

#[derive(clap::Args)]
pub struct ShardArgs {
    #[command(subcommand)]
    change: ShardChange,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum ShardChange {
    /// Gives a shard to a node, in place of the node that has it in the same region. The
    /// cluster leaves it there when it evens out the load
    Move {
        /// Its number, as in `onetrip status --shards`
        shard: ShardId,
        #[arg(long, value_name = "NODE")]
        to: String,
        /// Returns once the move is decided
        #[arg(long)]
        no_wait: bool,
    },
    /// Lets the cluster move a shard again that was moved by hand
    Unpin { shard: ShardId },
}

impl Nodes {
    /// Returns their names, and the version of the map that has the change.
    fn change(&self, target: &Target, verb: &[&str]) -> anyhow::Result<(Vec<String>, u64)> {
        let mut names = self.names.clone();
        if let Some(region) = &self.region {
            let ClusterStatus { nodes, regions, .. } = target.status()?;
            names.extend(nodes.into_iter().filter(|it| it.region == *region).map(|it| it.name));
            let regions = Vec::from_iter(regions.into_iter().map(|region| region.name));
            ensure!(!names.is_empty(), MapError::UnknownRegion(region.clone(), regions.join(", ")));
        }
        let request = [&["NODE"], verb, &Vec::from_iter(names.iter().map(|it| &**it))].concat();
        let version = target.change_map(&request)?;
        Ok((names, version))
    }
}

pub fn cordon(target: &Target, nodes: &Nodes, no_wait: bool) -> anyhow::Result<()> {
    let (names, version) = nodes.change(target, &["CORDON"])?;
    let listed = names.join(", ");
    if no_wait {
        println!("cordoned {listed}; `onetrip status` shows how many shards each still leads");
        return Ok(());
    }
    watch(target, version, &format!("to leaders other than {listed}"), |status| {
        let leaders = status.shards.iter().map(|shard| shard.leader.as_ref());
        leaders.filter(|leader| leader.is_none_or(|name| names.contains(name))).count()
    })?;
    println!("cordoned {listed}; other nodes lead every shard until `onetrip node uncordon`");
    Ok(())
}

pub fn uncordon(target: &Target, nodes: &Nodes) -> anyhow::Result<()> {
    let (names, _) = nodes.change(target, &["UNCORDON"])?;
    println!("{} may lead again", names.join(", "));
    Ok(())
}

pub fn place(target: &Target, nodes: &Nodes, place: &str) -> anyhow::Result<()> {
    let (names, _) = nodes.change(target, &["PLACE", place])?;
    println!("the place of {} is now {place}", names.join(", "));
    Ok(())
}

pub fn shard(ShardArgs { change, target }: ShardArgs) -> anyhow::Result<()> {
    let (shard, to, no_wait) = match change {
        ShardChange::Move { shard, to, no_wait } => (shard, to, no_wait),
        ShardChange::Unpin { shard } => {
            target.change_map(&["SHARD", "UNPIN", &shard.to_string()])?;
            println!("the cluster may move shard {shard} again");
            return Ok(());
        }
    };
    let version = target.change_map(&["SHARD", "MOVE", &shard.to_string(), &to])?;
    if no_wait {
        println!("shard {shard} is moving; `onetrip status` shows how far it has got");
        return Ok(());
    }
    let status = watch(&target, version, &format!("to {to}"), |status| {
        status.shards_on_their_way_to(&to).contains(&shard).into()
    })?;
    ensure!(
        status.shards[usize::from(shard)].owners.contains(&to),
        "a later change has taken shard {shard} from {to}; see `onetrip status`"
    );
    println!("{to} holds shard {shard} for its region");
    Ok(())
}
