//! Coordinates a backup: has every shard's leader log a marker, and reads the shards as of those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use onetrip_pacing::Uptime;
use onetrip_protocol::codec;
use onetrip_protocol::health::Condition;
use onetrip_protocol::ids::{NodeId, ShardId};
use onetrip_protocol::node::{ClusterMap, ConfigText};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::NOT_JOINED;
use super::moments::Moments;
use crate::feed::{Feed, Place};
use crate::node::{
    Answer, NodeCall, Question, Server, ask_all, ask_all_around_cuts, ask_each_around_cuts,
    redis_addresses,
};
use crate::shards::{BackupAnswer, BackupQuestion, ConfirmedShard, Page, ReadPage, ReplicaStatus};

/// Leaders move and logs stall, so a backup is begun again for this long.
const KEEP_TRYING: Duration = Duration::from_secs(30);
const CONFIRMED_WITHIN: Duration = Duration::from_secs(5);
/// For this long it waits for the nearest replicas, to spare the links between regions.
const NEAR_WITHIN: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(250);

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
        is_near: is_near(server, &map, node),
        shards: shards.iter().map(|one| one.shard).collect(),
    };
    Ok(Sources { cluster: map.cluster, nodes: kept.into_iter().map(source).collect(), is_complete })
}

/// What each node that answers keeps of the backup. One that is stalled could not read it.
async fn confirmed(server: &Server, backup: u64) -> BTreeMap<NodeId, Vec<ConfirmedShard>> {
    let mut answers = ask_all(server, Question::Backup(BackupQuestion::Confirmed { backup })).await;
    let node_state = server.node_state();
    answers.retain(|&node, _| node_state.health.condition(node) <= Condition::Slow);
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
    ask_all_around_cuts(server, Question::Backup(question)).await;
}

/// Returns once every shard has a confirmed marker, and a node that keeps its cells as of that.
pub async fn begin(
    server: &Server,
    feed: &Feed,
    moments: &Moments,
    begins_cursor: bool,
) -> Result<Plan> {
    let deadline = Instant::now() + KEEP_TRYING;
    loop {
        let backup = rand::random();
        let error = match try_begin(server, feed, backup, begins_cursor).await {
            Ok((plan, moment)) => {
                moments.note(backup, moment);
                return Ok(plan);
            }
            Err(error) => error,
        };
        tell_all(server, BackupQuestion::Drop { backup }).await;
        if Instant::now() >= deadline {
            return Err(
                error.context("could not mark one moment in all shards; see `onetrip status`")
            );
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Also returns a moment at which all leaders were pausing their replies.
async fn try_begin(
    server: &Server,
    feed: &Feed,
    backup: u64,
    begins_cursor: bool,
) -> Result<(Plan, Uptime)> {
    let cluster = server.node_state().map.as_ref().context(NOT_JOINED)?.cluster;
    let reports = ask_all_around_cuts(server, Question::Report).await.into_values();
    let replicas: Vec<ReplicaStatus> = reports
        .flat_map(
            |answer| if let Answer::Report(report) = answer { report.replicas } else { Vec::new() },
        )
        .collect();
    let leaders = (0..server.config.shards()).map(|shard| leader_of(shard, &replicas));
    let leaders = leaders.collect::<Result<Vec<_>>>()?;
    // The backup will hold a cursor, so the log must be kept from its markers on.
    ensure!(feed.retention.note_use(server).await, "too few nodes will keep the log for the feed");

    let holders = Vec::from_iter(replicas.iter().map(|replica| (replica.shard, replica.id.node())));
    let failed =
        ask(server, &holders, |shards| BackupQuestion::AwaitMarker { backup, shards }).await;
    ensure!(
        !leaders.iter().any(|node| failed.contains(node)),
        "a node did not answer, or is busy with other backups"
    );
    let leaders = Vec::from_iter((0..).zip(leaders));
    let log_marker = |shards| match begins_cursor {
        true => BackupQuestion::LogMarkerForCursor { backup, shards },
        false => BackupQuestion::LogMarker { backup, shards },
    };
    let confirm = ask(server, &leaders, log_marker).await.is_empty();
    let moment = Uptime::now();
    ask(server, &leaders, |_| BackupQuestion::ResumeReplies { backup, confirm }).await;
    ensure!(confirm, "a leader did not answer, has moved, or has no room in its log");

    let ready = wait_until_confirmed(server, backup).await?;
    let plan = Plan {
        cluster,
        backup,
        markers: ready.iter().map(|one| one.marker).collect(),
        disk_bytes: ready.iter().map(|one| one.bytes).collect(),
        config: server.cluster_config().encode(),
        is_half_restored: ready.iter().any(|one| one.is_half_restored),
    };
    Ok((plan, moment))
}

/// By shard. Every replica keeps the same cells, so any of them will do.
async fn wait_until_confirmed(server: &Server, backup: u64) -> Result<Vec<ConfirmedShard>> {
    let map = server.node_state().map.clone().context(NOT_JOINED)?;
    let (began, shards) = (Instant::now(), usize::from(map.shards()));
    loop {
        let (mut ready, mut near) = (BTreeMap::new(), BTreeSet::new());
        for (node, kept) in confirmed(server, backup).await {
            if is_near(server, &map, node) {
                near.extend(kept.iter().map(|one| one.shard));
            }
            ready.extend(kept.into_iter().map(|one| (one.shard, one)));
        }
        if near.len() == shards || ready.len() == shards && began.elapsed() > NEAR_WITHIN {
            return Ok(ready.into_values().collect());
        }
        ensure!(
            began.elapsed() < CONFIRMED_WITHIN,
            "{} shards did not commit the backup's marker",
            shards - ready.len()
        );
        sleep(Duration::from_millis(100)).await;
    }
}

fn is_near(server: &Server, map: &ClusterMap, node: NodeId) -> bool {
    map.node(node).is_some_and(|member| member.region == server.nearest_copy())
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
    let answers = ask_each_around_cuts(server, questions).await;
    let did = |node: &NodeId| matches!(answers.get(node), Some(Answer::Backup(BackupAnswer::Done)));
    shards_of.into_keys().filter(|node| !did(node)).collect()
}

fn leader_of(shard: ShardId, replicas: &[ReplicaStatus]) -> Result<NodeId> {
    let serving = replicas.iter().filter(|it| it.shard == shard && it.status.serving);
    let leader = serving.max_by_key(|replica| replica.status.term);
    Ok(leader.with_context(|| format!("shard {shard} has no leader"))?.id.node())
}
