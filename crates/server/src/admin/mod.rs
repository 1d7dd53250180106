//! The `ONETRIP` commands of the Redis port, on which the operator's tool is built.
//!
//! ```text
//! ONETRIP STATUS                           the whole cluster, as JSON
//! ONETRIP DIGESTS id [shard...]            starts hashing those shards; answers the hashes so far, as JSON
//! ONETRIP NODE ADD name region address     these four answer the version of the cluster map
//! ONETRIP NODE REPLACE old name address
//! ONETRIP NODE DRAIN name
//! ONETRIP NODE REMOVE name
//! ONETRIP BACKUP request                   binary; for `onetrip backup` and `onetrip restore`
//! ```

mod membership;
mod poll;
mod report;
mod status;

use std::sync::Arc;

use anyhow::{Context, bail};
use bytes::Bytes;
use onetrip_commands::Reply;
use onetrip_protocol::node::MapChange;
use onetrip_transport::BoxFuture;
pub use poll::{Answer, Polls, Question, ask_all, ask_each};
pub use report::{DigestReport, NodeReport};
pub use status::{ClusterStatus, NodeStatus, ShardStatus, VoterStatus, floor_us};

use crate::config::{check_address, check_name};
use crate::serve::Server;

pub struct AdminCommands(pub Arc<Server>);

impl onetrip_gateway::Admin for AdminCommands {
    fn call(&self, args: Vec<Bytes>) -> BoxFuture<Reply> {
        let server = self.0.clone();
        Box::pin(async move {
            run(&server, &args).await.unwrap_or_else(|error| {
                match error.downcast::<onetrip_client::Error>() {
                    Ok(error) => Reply::error(error.to_string()),
                    Err(error) => Reply::error(format!("ERR {error:#}")),
                }
            })
        })
    }
}

async fn run(server: &Server, args: &[Bytes]) -> anyhow::Result<Reply> {
    if let [verb, request] = args
        && verb.eq_ignore_ascii_case(b"BACKUP")
    {
        return Ok(Reply::Bulk(crate::backup::answer(server, request).await?));
    }
    let words: Vec<&str> = args.iter().map(|word| str::from_utf8(word)).collect::<Result<_, _>>()?;
    let (verb, rest) = words.split_first().unwrap_or((&"", &[]));
    match (&*verb.to_ascii_uppercase(), rest) {
        ("STATUS", []) => json(&ClusterStatus::gather(server).await?),
        ("DIGESTS", [id, shards @ ..]) => {
            let id = id.parse().context("the id must be a number")?;
            let shard = |text: &&str| text.parse().ok().filter(|&shard| shard < server.config.shards());
            let start = shards.iter().map(shard).collect::<Option<_>>().context("no such shard")?;
            let answers = poll::ask_all(server, Question::Digests { id, start }).await.into_values();
            let digests =
                answers.flat_map(|answer| if let Answer::Digests(all) = answer { all } else { Vec::new() });
            json(&digests.collect::<Vec<_>>())
        }
        ("NODE", [action, rest @ ..]) => {
            let version = membership::change_map(server, parse_change(action, rest)?).await?;
            Ok(Reply::Int(version as i64))
        }
        _ => bail!("unknown ONETRIP subcommand, or wrong arguments; try STATUS, DIGESTS or NODE"),
    }
}

fn parse_change(action: &str, args: &[&str]) -> anyhow::Result<MapChange> {
    let change = match (&*action.to_ascii_uppercase(), args) {
        ("ADD", &[name, region, address]) => {
            MapChange::Add { name: name.into(), region: region.into(), address: address.into() }
        }
        ("REPLACE", &[old, name, address]) => {
            MapChange::Replace { old: old.into(), name: name.into(), address: address.into() }
        }
        ("DRAIN", &[name]) => MapChange::Drain { name: name.into() },
        ("REMOVE", &[name]) => MapChange::Remove { name: name.into() },
        _ => bail!("expected ADD name region address, REPLACE old name address, DRAIN name or REMOVE name"),
    };
    if let MapChange::Add { name, address, .. } | MapChange::Replace { name, address, .. } = &change {
        check_name(name)?;
        check_address(address)?;
    }
    Ok(change)
}

fn json(value: &impl serde::Serialize) -> anyhow::Result<Reply> {
    Ok(Reply::Bulk(serde_json::to_vec(value)?.into()))
}
