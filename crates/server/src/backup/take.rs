//! Coordinates a backup: has every shard's leader log a marker, and reads the shards as of those.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{NodeId, ShardId};
use onetrip_protocol::node::ConfigText;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::NOT_JOINED;
use crate::feed::{Feed, Place};
use crate::node::{Answer, NodeCall, Question, Server, ask_all, ask_each, redis_addresses};
use crate::shards::{BackupAnswer, BackupQuestion, ConfirmedShard, Page, ReadPage, ReplicaStatus};

/// Leaders move and logs stall, so a backup is begun again for this long.
const KEEP_TRYING: Duration = Duration::from_secs(30);
const CONFIRMED_WITHIN: Duration = Duration::from_secs(5);
/// A replica that is further behind its leader than this would be slow to reach the marker.
const MOST_LAG_ENTRIES: u64 = 2_000;

/// A backup that is ready to be read.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub cluster: u64,
    pub backup: u64,
    /// By shard: the place of its marker.
    pub markers: Vec<Place>,
    /// By shard: about how much room it takes on a disk.
    pub disk_bytes: Vec<u64>,
    pub config: ConfigText,
    /// The cluster holds only a part of another backup, so this one is worthless.
    pub is_half_restored: bool,
}

/// The nodes from which a backup can be read at present.
#[derive(Serialize, Deserialize)]
pub struct Sources {
    pub cluster: u64,
    pub nodes: Vec<Source>,
    /// Every node has answered, so a shard that none of them keeps is gone for good.
    pub is_complete: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Source {
    pub node: NodeId,
    /// Its Redis address.
    pub address: Option<String>,
    /// It is in the region of the node that was asked.
    pub is_near: bool,
    /// The shards whose cells it keeps.
    pub shards: Vec<ShardId>,
}

/// Also renews the backup's lease.
pub async fn sources(server: &Server, backup: u64) -> Result<Sources> {
    let map = server.node_state().map.clone().context(NOT_JOINED)?;
    let (kept, mut addresses) = tokio::join!(confirmed(server, backup), redis_addresses(server));
    let is_complete = map.present().all(|member| kept.contains_key(&member.id));
    let source = |(node, shards): (NodeId, Vec<ConfirmedShard>)| Source {
        node,
        address: addresses.remove(&node),
        is_near: map.node(node).is_some_and(|member| member.region == server.config.region()),
        shards: shards.iter().map(|one| one.shard).collect(),
    };
    Ok(Sources { cluster: map.cluster, nodes: kept.into_iter().map(source).collect(), is_complete })
}

/// What each node that answers keeps of the backup.
async fn confirmed(server: &Server, backup: u64) -> BTreeMap<NodeId, Vec<ConfirmedShard>> {
    let answers = ask_all(server, Question::Backup(BackupQuestion::Confirmed { backup })).await;
    let shards = |(node, answer)| match answer {
        Answer::Backup(BackupAnswer::Confirmed(shards)) => Some((node, shards)),
        _ => None,
    };
    answers.into_iter().filter_map(shards).collect()
}

/// Reads one page from the node that keeps the shard, which may be this one.
pub async fn read(server: &Server, from: NodeId, page: ReadPage) -> Result<Bytes> {
    let answer = if from == server.id {
        server.shards.read_backup(page).await
    } else {
        server.endpoint.call(from, &codec::encode(&NodeCall::ReadPage(page))).await?
    };
    Ok(codec::encode(&codec::decode::<Result<Page, String>>(&answer)?.map_err(|why| anyhow!(why))?))
}

pub async fn tell_all(server: &Server, question: BackupQuestion) {
    ask_all(server, Question::Backup(question)).await;
}

/// Returns once every shard has a confirmed marker, and a node that keeps its cells as of that.
pub async fn begin(server: &Server, feed: &Feed) -> Result<Plan> {
    let deadline = Instant::now() + KEEP_TRYING;
    loop {
        let backup = rand::random();
        let error = match try_begin(server, feed, backup).await {
            Ok(plan) => return Ok(plan),
            Err(error) => error,
        };
        tell_all(server, BackupQuestion::Drop { backup }).await;
        if Instant::now() >= deadline {
            return Err(
                error.context("could not mark one moment in all shards; see `onetrip status`")
            );
        }
        sleep(Duration::from_secs(1)).await;
    }
}

async fn try_begin(server: &Server, feed: &Feed, backup: u64) -> Result<Plan> {
    let cluster = server.node_state().map.as_ref().context(NOT_JOINED)?.cluster;
    let reports = ask_all(server, Question::Report).await.into_values();
    let replicas: Vec<ReplicaStatus> = reports
        .flat_map(
            |answer| if let Answer::Report(report) = answer { report.replicas } else { Vec::new() },
        )
        .collect();
    let (leaders, sources) = choose_nodes(server, &replicas)?;
    // The backup will hold a cursor, so the log must be kept from its markers on.
    ensure!(feed.retention.note_use(server).await, "too few nodes will keep the log for the feed");

    let holders = Vec::from_iter(replicas.iter().map(|replica| (replica.shard, replica.id.node())));
    let failed =
        ask(server, &holders, |shards| BackupQuestion::AwaitMarker { backup, shards }).await;
    ensure!(
        !sources.iter().any(|node| failed.contains(node)),
        "a node did not answer, or is busy with other backups"
    );
    let leaders = Vec::from_iter((0..).zip(leaders));
    let failed = ask(server, &leaders, |shards| BackupQuestion::LogMarker { backup, shards }).await;
    let confirm = failed.is_empty();
    ask(server, &leaders, |_| BackupQuestion::ResumeReplies { backup, confirm }).await;
    ensure!(confirm, "a leader did not answer, has moved, or has no room in its log");

    let deadline = Instant::now() + CONFIRMED_WITHIN;
    loop {
        let mut ready = Vec::new();
        for (node, kept) in confirmed(server, backup).await {
            ready.extend(kept.into_iter().filter(|one| sources[usize::from(one.shard)] == node));
        }
        if ready.len() == sources.len() {
            ready.sort_by_key(|one| one.shard);
            return Ok(Plan {
                cluster,
                backup,
                markers: ready.iter().map(|one| one.marker).collect(),
                disk_bytes: ready.iter().map(|one| one.bytes).collect(),
                config: server.cluster_config().encode(),
                is_half_restored: ready.iter().any(|one| one.is_half_restored),
            });
        }
        ensure!(
            Instant::now() < deadline,
            "{} shards did not commit the backup's marker",
            sources.len() - ready.len()
        );
        sleep(Duration::from_millis(100)).await;
    }
}

/// Asks each of the nodes once, about its shards, and returns those that did not do as asked.
async fn ask(
    server: &Server,
    replicas: &[(ShardId, NodeId)],
    question: impl Fn(Vec<ShardId>) -> BackupQuestion,
) -> Vec<NodeId> {
    let mut shards_of = BTreeMap::<NodeId, Vec<ShardId>>::new();
    replicas.iter().for_each(|&(shard, node)| shards_of.entry(node).or_default().push(shard));
    let questions = Vec::from_iter(
        shards_of.iter().map(|(&node, shards)| (node, Question::Backup(question(shards.clone())))),
    );
    let answers = ask_each(server, questions).await;
    let did = |node: &NodeId| matches!(answers.get(node), Some(Answer::Backup(BackupAnswer::Done)));
    shards_of.into_keys().filter(|node| !did(node)).collect()
}

/// By shard: its leader, and the node that must keep its cells before the reading begins. That is
/// in this region if possible, to spare the links between regions.
fn choose_nodes(server: &Server, replicas: &[ReplicaStatus]) -> Result<(Vec<NodeId>, Vec<NodeId>)> {
    let choose = |shard| {
        let of_shard = || replicas.iter().filter(move |replica| replica.shard == shard);
        let leader = of_shard()
            .filter(|replica| replica.status.serving)
            .max_by_key(|replica| replica.status.term);
        let leader = leader.with_context(|| format!("shard {shard} has no leader"))?;
        let near = of_shard().find(|replica| {
            replica.id.region() == server.config.region()
                && replica.status.leader == Some(leader.id)
                && leader.status.voters.contains(&replica.id)
                && replica.status.committed + MOST_LAG_ENTRIES >= leader.status.committed
        });
        Ok((leader.id.node(), near.unwrap_or(leader).id.node()))
    };
    (0..server.config.shards()).map(choose).collect()
}
