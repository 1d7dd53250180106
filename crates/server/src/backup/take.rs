//! Cutting all shards at one moment, and reading them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::admin::{Answer, Question, ask_all, ask_each};
use crate::serve::{NodeCall, Server};
use crate::shards::{Page, ReplicaStatus};

/// Leaders move and logs stall, so a cut is tried again for this long.
const KEEP_TRYING: Duration = Duration::from_secs(30);
const SEALED_WITHIN: Duration = Duration::from_secs(5);
/// A replica that is further behind its leader than this would be slow to reach the cut.
const MOST_LAG_ENTRIES: u64 = 2_000;

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub cluster: u64,
    pub cut: u64,
    /// By shard: the node that keeps it.
    pub sources: Vec<NodeId>,
    pub approximate_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CutQuestion {
    Await { cut: u64, shards: Vec<ShardId> },
    Cut { cut: u64, shards: Vec<ShardId> },
    EndSilence { cut: u64, seal: bool },
    Sealed { cut: u64 },
    Drop { cut: u64 },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum CutAnswer {
    Done,
    Refused,
    /// With about how many bytes each has.
    Sealed(Vec<(ShardId, u64)>),
}

impl CutQuestion {
    pub async fn answer(self, server: &Server) -> CutAnswer {
        let shards = server.shards.clone();
        match self {
            CutQuestion::Await { cut, shards: these } if !shards.await_cut(cut, &these) => {
                return CutAnswer::Refused;
            }
            CutQuestion::Cut { cut, shards: these } if !shards.cut(cut, &these).await => {
                return CutAnswer::Refused;
            }
            CutQuestion::Await { .. } | CutQuestion::Cut { .. } => {}
            CutQuestion::EndSilence { cut, seal } => shards.end_silence(cut, seal),
            CutQuestion::Sealed { cut } => {
                return CutAnswer::Sealed(
                    spawn_blocking(move || shards.sealed_shards(cut)).await.unwrap_or_default(),
                );
            }
            CutQuestion::Drop { cut } => shards.drop_cut(cut),
        }
        CutAnswer::Done
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadPage {
    pub cut: u64,
    pub shard: ShardId,
    pub from: Bytes,
}

impl ReadPage {
    /// An encoded `Result<Page, String>`.
    pub async fn answer(self, server: &Server) -> Bytes {
        let page = server.shards.read_cut(self.cut, self.shard, self.from).await;
        codec::encode(&page.map_err(|error| format!("{error:#}")))
    }
}

pub async fn read(server: &Server, from: NodeId, page: ReadPage) -> Result<Bytes> {
    let answer = if from == server.id {
        page.answer(server).await
    } else {
        server.endpoint.call(from, &codec::encode(&NodeCall::ReadPage(page))).await?
    };
    Ok(codec::encode(&codec::decode::<Result<Page, String>>(&answer)?.map_err(|why| anyhow!(why))?))
}

pub async fn tell_all(server: &Server, question: CutQuestion) {
    ask_all(server, Question::Cut(question)).await;
}

pub async fn cut(server: &Server) -> Result<Plan> {
    let deadline = Instant::now() + KEEP_TRYING;
    loop {
        let cut = rand::random();
        let error = match try_cut(server, cut).await {
            Ok(plan) => return Ok(plan),
            Err(error) => error,
        };
        tell_all(server, CutQuestion::Drop { cut }).await;
        if Instant::now() >= deadline {
            return Err(error.context("could not cut all shards at one moment; see `onetrip status`"));
        }
        sleep(Duration::from_secs(1)).await;
    }
}

async fn try_cut(server: &Server, cut: u64) -> Result<Plan> {
    let cluster = server.outlook().map.as_ref().context("this node has not joined its cluster yet")?.cluster;
    let (leaders, sources) = choose_nodes(server).await?;
    let all_did = async |nodes: &[NodeId], question: &(dyn Fn(Vec<ShardId>) -> CutQuestion + Sync)| {
        let (asked, answers) = ask(server, nodes, question).await;
        answers.iter().filter(|&answer| *answer == CutAnswer::Done).count() == asked
    };
    let awaited = all_did(&sources, &|shards| CutQuestion::Await { cut, shards }).await;
    ensure!(awaited, "a node did not answer, or is busy with other backups");
    let seal = all_did(&leaders, &|shards| CutQuestion::Cut { cut, shards }).await;
    ask(server, &leaders, &|_| CutQuestion::EndSilence { cut, seal }).await;
    ensure!(seal, "a leader did not answer, has moved, or has no room in its log");

    let deadline = Instant::now() + SEALED_WITHIN;
    loop {
        let (_, answers) = ask(server, &sources, &|_| CutQuestion::Sealed { cut }).await;
        let sealed = |answer| if let CutAnswer::Sealed(shards) = answer { shards } else { Vec::new() };
        let sizes: BTreeMap<ShardId, u64> = answers.into_iter().flat_map(sealed).collect();
        if sizes.len() == sources.len() {
            return Ok(Plan { cluster, cut, sources, approximate_bytes: sizes.values().sum() });
        }
        ensure!(Instant::now() < deadline, "{} shards did not commit the cut", sources.len() - sizes.len());
        sleep(Duration::from_millis(100)).await;
    }
}

/// `nodes` is by shard. Asks each of them once, about its shards, and says how many were asked.
async fn ask(
    server: &Server,
    nodes: &[NodeId],
    question: &(dyn Fn(Vec<ShardId>) -> CutQuestion + Sync),
) -> (usize, Vec<CutAnswer>) {
    let mut shards_of = BTreeMap::<NodeId, Vec<ShardId>>::new();
    (0..).zip(nodes).for_each(|(shard, &node)| shards_of.entry(node).or_default().push(shard));
    let questions: Vec<_> =
        shards_of.into_iter().map(|(node, shards)| (node, Question::Cut(question(shards)))).collect();
    let asked = questions.len();
    let answers = ask_each(server, questions).await.into_values();
    (
        asked,
        answers
            .filter_map(|answer| if let Answer::Cut(answer) = answer { Some(answer) } else { None })
            .collect(),
    )
}

/// By shard: its leader, and the node to read it from. That is in this region if possible, to spare the
/// links between regions.
async fn choose_nodes(server: &Server) -> Result<(Vec<NodeId>, Vec<NodeId>)> {
    let reports = ask_all(server, Question::Report).await.into_values();
    let replicas: Vec<ReplicaStatus> = reports
        .flat_map(|answer| if let Answer::Report(report) = answer { report.replicas } else { Vec::new() })
        .collect();
    let choose = |shard| {
        let of_shard = || replicas.iter().filter(move |replica| replica.shard == shard);
        let leader =
            of_shard().filter(|replica| replica.status.serving).max_by_key(|replica| replica.status.term);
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
