//! The `ONETRIP` commands of the Redis port, on which the operator's tool is built.
//!
//! | `ONETRIP ...` | What it does |
//! |---|---|
//! | `STATUS` | Describes the whole cluster, as JSON. |
//! | `TOP` | The busiest and largest keys, the slowest scripts and each shard's load, as JSON. |
//! | `CLEAR-SLOWLOG` | Empties the slow log of every node that is up. |
//! | `BOOTSTRAP` | Answers OK once this node has a cluster, and TRYAGAIN until then. |
//! | `BOOTSTRAP RESTORE` | The same, but a cluster that it creates awaits a restore. |
//! | `BOOTSTRAP [RESTORE] CONFIRM id` | The same, with the id that a refusal has named. |
//! | `TRUST-DISKS [DATE ms] [LOST name]... [name...]` | Ends waits, and lists those that waited. |
//! | `DIGESTS id [shard...]` | Starts hashing those shards, and lists the hashes so far. |
//! | `HASHING` | The id of hashes that some node has yet to finish, or null. |
//! | `HASHING id` | A number that changes while any node is getting on with those hashes. |
//! | `NODE ADD name region address` | Changes the cluster map, and answers its new version. |
//! | `NODE REPLACE old name address` | The same. |
//! | `NODE DRAIN name`, `NODE REMOVE name` | The same. |
//! | `NODE CORDON name...`, `NODE UNCORDON name...` | The same. |
//! | `NODE PLACE place name...` | The same. |
//! | `SHARD MOVE shard name`, `SHARD UNPIN shard`, `REGION RENAME old new` | The same. |
//! | `REGION ADD name`, `REGION REMOVE name` | The same, for a region with only gateways. |
//! | `REGION MOVE[-ANYWAY] region place (name address)...` | The same. |
//! | `SEEN version NODE ...`, and so on | The same, but it changes no map newer than that. |
//! | `UPGRADE FINALIZE` | Raises the active version, and then answers as `STATUS` does. |
//! | `USER LIST`, `CONFIG GET` | The cluster's users or settings, as JSON. |
//! | `USER CHANGE json`, `CONFIG CHANGE json` | Answers a [`ChangeRequest`] with remarks. |
//! | `CONFIG TRY json` | Refuses a [`Change`] that would be refused, and makes none. |
//! | `BACKUP request` | One binary request of `onetrip backup` or `onetrip restore`. |

mod cluster_config;
mod maintenance;
mod map;
mod membership;
mod regions;
mod seeding;
mod starting;
mod status;
mod survival;
mod top;
mod upgrade;
mod users;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, bail};
use bytes::Bytes;
pub use cluster_config::{Change, ChangeRequest, change_for_node};
pub use map::{Asked, MAP_HAS_CHANGED, keep_spreading_stored_map, update_as_asked};
pub use membership::TOO_EARLY;
use onetrip_commands::Reply;
use onetrip_commands::activity::Report;
use onetrip_driver::{Sent, UserId};
use onetrip_gateway::{RefusalMark, RefusalMarks, Tracking, WatchClaim, WatchTurns};
use onetrip_protocol::node::MapChange;
use onetrip_transport::BoxFuture;
pub use seeding::seed_if_lacking;
pub use starting::Unformed;
#[cfg(test)]
pub use status::VoterStatus;
pub use status::{ClusterStatus, NodeStatus, ShardStatus, floor_us};
pub use top::Top;
pub use users::{Listed as ListedUser, SettingsChange, UserChange};

use crate::config::{Versions, check_address, check_name};
use crate::feed::Feed;
use crate::node::{Answer, NodeMessage, Question, Server, Usage, ask_all, find_cursor};

pub const UNKNOWN_SUBCOMMAND: &str = "unknown ONETRIP subcommand";

/// Answers the commands that the gateway passes on: `ONETRIP` and `FEED`.
#[derive(Clone)]
pub struct AdminCommands {
    pub server: Arc<Server>,
    pub feed: Arc<Feed>,
    pub backups: Arc<crate::backup::Memory>,
}

impl onetrip_gateway::Admin for AdminCommands {
    fn call(&self, args: Vec<Bytes>, sent: Sent) -> BoxFuture<Reply> {
        let commands = self.clone();
        Box::pin(async move {
            run(&commands, &args, sent).await.unwrap_or_else(|error| {
                match error.downcast::<onetrip_driver::Error>() {
                    Ok(error) => Reply::error(error.to_string()),
                    Err(error) => Reply::error(format!("ERR {error:#}")),
                }
            })
        })
    }

    fn has_map_of_earlier_release(&self) -> bool {
        self.server.node_state().map.as_deref().is_some_and(Versions::allow_earlier_releases)
    }

    fn earlier_releases_ended_by_ms(&self) -> u64 {
        self.server.cluster_config().finalized_by_ms.unwrap_or(0)
    }

    fn is_unused(&self) -> bool {
        self.server.in_force.is_unused.load(Ordering::Acquire)
    }

    fn begin_empty(&self) -> BoxFuture<bool> {
        let server = self.server.clone();
        Box::pin(async move { starting::begin_empty(&server).await.is_ok() })
    }

    fn longest_request_timeout(&self) -> std::time::Duration {
        self.server.longest_request_timeout()
    }

    fn feed(&self, user: UserId, args: Vec<Bytes>) -> BoxFuture<Result<Vec<Bytes>, Reply>> {
        let feed = self.feed.clone();
        Box::pin(async move { crate::feed::answer(&feed, user, &args).await })
    }

    fn activity(&self) -> BoxFuture<Vec<Report>> {
        let server = self.server.clone();
        Box::pin(async move { top::activity(&server).await.into_iter().map(|it| it.1).collect() })
    }

    fn cursors(&self) -> &onetrip_gateway::Cursors {
        &self.server.cursors
    }

    fn find_cursor(&self, cursor: u64) -> BoxFuture<Option<Bytes>> {
        let server = self.server.clone();
        Box::pin(async move { find_cursor(&server, cursor).await })
    }

    fn tracking(&self) -> Arc<Tracking> {
        self.server.tracking.clone()
    }

    fn scripts(&self) -> Arc<onetrip_gateway::Scripts> {
        self.server.scripts.clone()
    }

    fn share_script(&self, source: Bytes) -> BoxFuture<()> {
        let server = self.server.clone();
        Box::pin(async move { _ = ask_all(&server, Question::KeepScript(source)).await })
    }

    fn libraries(&self) -> Arc<onetrip_gateway::LibrariesCopies> {
        self.server.libraries.clone()
    }

    fn may_use_libraries_older_than(&self, age: std::time::Duration) -> BoxFuture<bool> {
        let server = self.server.clone();
        Box::pin(async move { crate::node::may_use_libraries_older_than(&server, age).await })
    }

    fn refusal_marks(&self) -> &RefusalMarks {
        &self.server.refusal_marks
    }

    fn spread_refusal_mark(&self, mark: RefusalMark) {
        self.server.refusal_marks.hear(mark);
        self.server.tell_others(&NodeMessage::RefusalMark(mark));
    }

    fn watch_turns(&self) -> &WatchTurns {
        &self.server.watch_turns
    }

    fn spread_claim(&self, claim: WatchClaim) {
        if self.server.watch_turns.hear(claim.clone()) {
            self.server.tell_others(&NodeMessage::WatchClaim(claim));
        }
    }

    fn memory(&self) -> onetrip_gateway::Memory {
        let budget_bytes = self.server.resources.ceiling_bytes as u64;
        onetrip_gateway::Memory { resident_bytes: Usage::now().rss_bytes, budget_bytes }
    }
}

async fn run(commands: &AdminCommands, args: &[Bytes], sent: Sent) -> anyhow::Result<Reply> {
    let AdminCommands { server, feed, backups } = commands;
    if let [verb, request] = args
        && verb.eq_ignore_ascii_case(b"BACKUP")
    {
        return Ok(Reply::Bulk(crate::backup::answer(server, feed, backups, request, sent).await?));
    }
    let words: Vec<&str> =
        args.iter().map(|word| str::from_utf8(word)).collect::<Result<_, _>>()?;
    let (seen_version, words) = match &words[..] {
        ["SEEN", version, rest @ ..] => {
            (version.parse().context("the version must be a number")?, rest)
        }
        all => (u64::MAX, all),
    };
    let asked = Asked { sent, seen_version };
    let (verb, rest) = words.split_first().unwrap_or((&"", &[]));
    match (&*verb.to_ascii_uppercase(), rest) {
        ("STATUS", []) => json(&upgrade::status(server).await?),
        ("TOP", []) => json(&Top::gather(server).await),
        ("CLEAR-SLOWLOG", []) => {
            server.wait_for_client().await.check_deadline(sent)?;
            ask_all(server, Question::ClearSlowLog).await;
            Ok(Reply::OK)
        }
        // This port is served only by a node that has a cluster.
        ("BOOTSTRAP", _) => {
            if !starting::parse_bootstrap(&args[1..])?.awaits_restore {
                starting::begin_empty(server).await?;
            }
            Ok(Reply::OK)
        }
        ("TRUST-DISKS", ["DATE", date_ms, names @ ..]) => {
            let date_ms = date_ms.parse().context("the date must be a number")?;
            json(&starting::trust_disks(server, sent, Some(date_ms), names).await?)
        }
        ("TRUST-DISKS", names) => json(&starting::trust_disks(server, sent, None, names).await?),
        ("DIGESTS", [id, shards @ ..]) => {
            let id = id.parse().context("the id must be a number")?;
            let shard =
                |text: &&str| text.parse().ok().filter(|&shard| shard < server.config.shards());
            let start = shards.iter().map(shard).collect::<Option<_>>().context("no such shard")?;
            let answers = ask_all(server, Question::Digests { id, start }).await.into_values();
            let digests =
                answers.flat_map(
                    |answer| if let Answer::Digests(all) = answer { all } else { Vec::new() },
                );
            json(&digests.collect::<Vec<_>>())
        }
        ("HASHING", []) => {
            let mut answers = ask_all(server, Question::UnfinishedDigests).await.into_values();
            let id = |answer| if let Answer::UnfinishedDigests(id) = answer { id } else { None };
            json(&answers.find_map(id))
        }
        ("HASHING", [id]) => {
            let id = id.parse().context("the id must be a number")?;
            let answers = ask_all(server, Question::Hashing(id)).await.into_values();
            let progress = |answer| if let Answer::Hashing(chunks) = answer { chunks } else { 0 };
            json(&answers.map(progress).sum::<u64>())
        }
        ("USER", ["LIST"]) => {
            json(&users::list_with_settings(&cluster_config::read(server).await?))
        }
        ("CONFIG", ["GET"]) => json(&cluster_config::read(server).await?.settings),
        ("USER" | "CONFIG", ["CHANGE", change]) => {
            json(&cluster_config::change(server, sent, change).await?)
        }
        ("CONFIG", ["TRY", change]) => json(&cluster_config::try_out(server, change).await?),
        ("UPGRADE", ["FINALIZE"]) => {
            upgrade::finalize(server, sent).await?;
            json(&ClusterStatus::gather(server).await?)
        }
        ("SHARD", ["MOVE", shard, to]) => {
            let shard = shard.parse().context("the shard must be a number")?;
            Ok(Reply::Int(membership::move_shard(server, asked, shard, to).await? as i64))
        }
        ("SHARD", ["UNPIN", shard]) => {
            let shard = shard.parse().context("the shard must be a number")?;
            Ok(Reply::Int(maintenance::unpin(server, asked, shard).await? as i64))
        }
        ("REGION", ["RENAME", old, new]) => {
            Ok(Reply::Int(regions::rename(server, asked, old, new).await? as i64))
        }
        ("REGION", ["ADD", name]) => {
            Ok(Reply::Int(regions::open(server, asked, name).await? as i64))
        }
        ("REGION", [action @ ("MOVE" | "MOVE-ANYWAY"), rest @ ..]) => {
            let wish = regions::Move::parse(rest, *action == "MOVE-ANYWAY")?;
            if membership::is_too_early(server, &wish.change())? {
                return Ok(Reply::error(format!("TRYAGAIN {TOO_EARLY}")));
            }
            Ok(Reply::Int(wish.begin(server, asked).await? as i64))
        }
        ("REGION", ["REMOVE", name]) => {
            let change = MapChange::CloseRegion { name: name.to_string() };
            Ok(Reply::Int(membership::change_map(server, asked, change).await? as i64))
        }
        ("NODE", [action @ ("CORDON" | "UNCORDON"), names @ ..]) => {
            let version =
                maintenance::set_cordoned(server, asked, names, *action == "CORDON").await?;
            Ok(Reply::Int(version as i64))
        }
        ("NODE", ["PLACE", place, names @ ..]) => {
            Ok(Reply::Int(maintenance::set_place(server, asked, names, place).await? as i64))
        }
        ("NODE", [action, rest @ ..]) => {
            let change = parse_change(action, rest)?;
            if membership::is_too_early(server, &change)? {
                return Ok(Reply::error(format!("TRYAGAIN {TOO_EARLY}")));
            }
            let version = membership::change_map(server, asked, change).await?;
            Ok(Reply::Int(version as i64))
        }
        _ => bail!("{UNKNOWN_SUBCOMMAND}, or wrong arguments; try STATUS, DIGESTS or NODE"),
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
        _ => bail!(
            "expected ADD name region address, REPLACE old name address, DRAIN name or REMOVE name"
        ),
    };
    if let MapChange::Add { name, address, .. } | MapChange::Replace { name, address, .. } = &change
    {
        check_name(name)?;
        check_address(address)?;
    }
    Ok(change)
}

fn json(value: &impl serde::Serialize) -> anyhow::Result<Reply> {
    Ok(Reply::Bulk(serde_json::to_vec(value)?.into()))
}
