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

use crate::feed::{Feed, Place};
use crate::node::{Answer, NodeCall, Question, Server, ask_all, ask_each};
use crate::shards::{BackupAnswer, BackupQuestion, Page, ReadPage, ReplicaStatus};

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
    /// By shard: the node that keeps it.
    pub sources: Vec<NodeId>,
    /// By shard: the place of its marker.
    pub markers: Vec<Place>,
    pub approximate_bytes: u64,
    pub config: ConfigText,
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
    let cluster = server
        .node_state()
        .map
        .as_ref()
        .context("this node has not joined its cluster yet")?
        .cluster;
    let (leaders, sources) = choose_nodes(server).await?;
    // The backup will hold a cursor, so the log must be kept from its markers on.
    ensure!(feed.retention.note_use(server).await, "too few nodes will keep the log for the feed");
    let all_did =
        async |nodes: &[NodeId], question: &(dyn Fn(Vec<ShardId>) -> BackupQuestion + Sync)| {
            let (asked, answers) = ask(server, nodes, question).await;
            answers.iter().filter(|&answer| *answer == BackupAnswer::Done).count() == asked
        };
    let awaited = all_did(&sources, &|shards| BackupQuestion::AwaitMarker { backup, shards }).await;
    ensure!(awaited, "a node did not answer, or is busy with other backups");
    let confirm = all_did(&leaders, &|shards| BackupQuestion::LogMarker { backup, shards }).await;
    ask(server, &leaders, &|_| BackupQuestion::ResumeReplies { backup, confirm }).await;
    ensure!(confirm, "a leader did not answer, has moved, or has no room in its log");

    let deadline = Instant::now() + CONFIRMED_WITHIN;
    loop {
        let (_, answers) = ask(server, &sources, &|_| BackupQuestion::Confirmed { backup }).await;
        let confirmed =
            |answer| if let BackupAnswer::Confirmed(shards) = answer { shards } else { Vec::new() };
        let confirmed: BTreeMap<_, _> =
            answers.into_iter().flat_map(confirmed).map(|one| (one.shard, one)).collect();
        if confirmed.len() == sources.len() {
            let markers = confirmed.values().map(|one| one.marker).collect();
            let approximate_bytes = confirmed.values().map(|one| one.bytes).sum();
            let config = server.cluster_config().encode();
            return Ok(Plan { cluster, backup, sources, markers, approximate_bytes, config });
        }
        ensure!(
            Instant::now() < deadline,
            "{} shards did not commit the backup's marker",
            sources.len() - confirmed.len()
        );
        sleep(Duration::from_millis(100)).await;
    }
}

/// `nodes` is by shard. Asks each of them once, about its shards, and says how many were asked.
async fn ask(
    server: &Server,
    nodes: &[NodeId],
    question: &(dyn Fn(Vec<ShardId>) -> BackupQuestion + Sync),
) -> (usize, Vec<BackupAnswer>) {
    let mut shards_of = BTreeMap::<NodeId, Vec<ShardId>>::new();
    (0..).zip(nodes).for_each(|(shard, &node)| shards_of.entry(node).or_default().push(shard));
    let questions: Vec<_> = shards_of
        .into_iter()
        .map(|(node, shards)| (node, Question::Backup(question(shards))))
        .collect();
    let asked = questions.len();
    let answers = ask_each(server, questions).await.into_values();
    (
        asked,
        answers
            .filter_map(
                |answer| if let Answer::Backup(answer) = answer { Some(answer) } else { None },
            )
            .collect(),
    )
}

/// By shard: its leader, and the node to read it from. That is in this region if possible, to spare
/// the links between regions.
async fn choose_nodes(server: &Server) -> Result<(Vec<NodeId>, Vec<NodeId>)> {
    let reports = ask_all(server, Question::Report).await.into_values();
    let replicas: Vec<ReplicaStatus> = reports
        .flat_map(
            |answer| if let Answer::Report(report) = answer { report.replicas } else { Vec::new() },
        )
        .collect();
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
