//! Puts one question to many nodes, and answers such questions.
//!
//! Questions travel over the control links, which are always up, so a poll takes one round trip.
//! Nothing is sent again. A node that does not answer in time is left out of the result, and the
//! caller decides what that means.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use onetrip_gateway::{Lease, LibrariesCopies};
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::version::Version;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout, timeout_at};

use super::message::{Answer, NodeMessage, Question};
use super::recent::Requests;
use super::report::{DigestReport, NodeReport};
use super::server::Server;
use super::usage::Usage;

/// On top of the longest round trip. A node that takes longer is reported down.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1200);

impl Question {
    pub async fn answer(self, server: &Server) -> Answer {
        match self {
            Question::Report => {
                let is_restoring = server.is_restoring().await == Some(true);
                Answer::Report(Box::new(NodeReport { is_restoring, ..NodeReport::of(server) }))
            }
            Question::Digests { id, start } => {
                start.iter().for_each(|&shard| server.shards.request_digest(shard, id));
                Answer::Digests(DigestReport::all_of(server, id))
            }
            Question::Capacity { compacts } => {
                if compacts {
                    server.disk.compact();
                }
                Answer::Capacity(server.shards.capacity_beside_backups())
            }
            Question::Hashing(id) => Answer::Hashing(server.shards.digest_progress(id)),
            Question::UnfinishedDigests => {
                Answer::UnfinishedDigests(server.shards.unfinished_digests())
            }
            Question::RedisAddress => {
                let map = server.node_state().map.clone();
                let own = map.as_ref().and_then(|map| map.node(server.id));
                Answer::RedisAddress(own.map(|own| server.config.redis_address(&own.address)))
            }
            Question::Activity => {
                Answer::Activity(server.shards.activity().report(), server.recent.latencies())
            }
            Question::ShardLoads => {
                let loads = (0..).zip(server.shards.activity().shard_loads());
                Answer::ShardLoads(loads.filter(|(_, load)| load.runs >= 0.01).collect())
            }
            Question::ShardSizes => {
                let (disk, replicas) = (server.disk.clone(), server.shards.statuses());
                let measure = move || Answer::ShardSizes {
                    bytes: Vec::from_iter(
                        replicas.iter().map(|it| (it.shard, disk.approximate_bytes(it.cells))),
                    ),
                    spare_bytes: disk
                        .free_bytes()
                        .map(|free| free.saturating_sub(disk.least_free_bytes())),
                };
                spawn_blocking(measure).await.unwrap_or(Answer::Done)
            }
            Question::Uncounted => {
                let led = server.shards.statuses().into_iter().filter(|it| it.status.is_leader);
                let voters = led.map(|it| (it.shard, it.status.uncounted)).collect();
                Answer::Uncounted { voters, up: server.node_state().up.clone() }
            }
            Question::ClearSlowLog => {
                server.shards.activity().clear_slow_log();
                Answer::Done
            }
            Question::ScanCursor(cursor) => Answer::ScanCursor(server.cursors.recall(cursor)),
            Question::Seed => match server.cluster_note.correct(server.config.seed()) {
                Some(seed) => Answer::Seed(seed.encode()),
                None => Answer::Done,
            },
            Question::UsesLibrariesOlderThan(age) => {
                let reach = LibrariesCopies::reach(server.longest_request_timeout());
                Answer::OlderLibraries {
                    are_in_use: server.libraries.uses_one_older_than(age, reach),
                    long_silent: server.node_state().down_for(age + reach + Lease::LENGTH),
                }
            }
            Question::KeepScript(source) => {
                if let Some(client) = server.client() {
                    server.scripts.keep(client.clone(), &source);
                }
                Answer::Done
            }
            Question::EndPops => {
                let Some(services) = server.shards.services() else {
                    return Answer::HasPops(false);
                };
                services.waiters.stop_for(server.longest_request_timeout());
                Answer::HasPops(services.waiters.count() > 0)
            }
            Question::HasMap(version) => {
                let has_map = timeout(ANSWER_TIMEOUT / 2, server.wait_for_map(version));
                Answer::HasMap(has_map.await.is_ok())
            }
            Question::TrustDiskOf { boot, .. } if boot != server.endpoint.identity().boot => {
                Answer::Done
            }
            Question::TrustDisk { date_ms } => {
                Answer::TrustedDisk(server.trust_disk(date_ms, &[]).await)
            }
            Question::TrustDiskOf { date_ms, lost, .. } => {
                Answer::TrustedDisk(server.trust_disk(date_ms, &lost).await)
            }
            Question::Fence(shards) => Answer::Fences(server.shards.log_fences(shards).await),
            Question::KeepLog(time) => Answer::KeepsLog(server.shards.keep_log_for(time).await),
            Question::Backup(question) => {
                Answer::Backup(server.shards.answer_backup(question).await)
            }
        }
    }
}

/// The answers of the nodes that are up, this one included.
pub async fn ask_all(server: &Server, question: Question) -> BTreeMap<NodeId, Answer> {
    ask_each(server, server.node_state().up.iter().map(|&node| (node, question.clone())).collect())
        .await
}

/// Where each node that is up serves Redis clients, as `host:port`.
pub async fn redis_addresses(server: &Server) -> BTreeMap<NodeId, String> {
    let address = |(node, answer)| match answer {
        Answer::RedisAddress(Some(it)) => Some((node, onetrip_resp::address(&it.host, it.port))),
        _ => None,
    };
    ask_all(server, Question::RedisAddress).await.into_iter().filter_map(address).collect()
}

/// Where in its shard the SCAN with another node's cursor goes on from.
///
/// If that node may be gone, the shard is begun again, since SCAN may give a key twice.
pub async fn find_cursor(server: &Server, cursor: u64) -> Option<Bytes> {
    let node_state = server.node_state();
    let map = node_state.map.as_ref()?;
    let (near, far): (Vec<_>, Vec<_>) =
        map.present().partition(|node| node.region == server.config.region());
    let mut is_any_silent = map.present().count() < map.nodes.len();
    for nodes in [near, far] {
        let up = nodes.iter().map(|node| node.id).filter(|node| node_state.up.contains(node));
        let questions = up.map(|node| (node, Question::ScanCursor(cursor))).collect();
        let answers = ask_each(server, questions).await;
        is_any_silent |= answers.len() < nodes.len();
        for answer in answers.into_values() {
            if let Answer::ScanCursor(Some(from)) = answer {
                return Some(from);
            }
        }
    }
    is_any_silent.then(Bytes::new)
}

/// False only if every node says that it does not, or has long been heard by none that answer. Such
/// a node cannot have read the libraries lately.
pub async fn may_use_libraries_older_than(server: &Server, age: Duration) -> bool {
    let map = server.node_state().map.clone();
    let Some(map) = map else { return true };
    let answers = ask_all(server, Question::UsesLibrariesOlderThan(age)).await;
    let is_cleared = |node| {
        match answers.get(&node) {
        Some(answer) => matches!(answer, Answer::OlderLibraries { are_in_use: false, .. }),
        None => answers.values().all(|answer| {
            matches!(answer, Answer::OlderLibraries { long_silent: it, .. } if it.contains(&node))
        }),
    }
    };
    !map.present().all(|node| is_cleared(node.id))
}

/// The answers that came in time.
pub async fn ask_each(
    server: &Server,
    questions: Vec<(NodeId, Question)>,
) -> BTreeMap<NodeId, Answer> {
    ask_through(server, questions, &BTreeMap::new()).await
}

/// As [`ask_all`], but it also asks the nodes to which only this node's link is down. Questions for
/// leaders need that, since they do not move for the sake of a region with only gateways.
pub async fn ask_all_around_cuts(server: &Server, question: Question) -> BTreeMap<NodeId, Answer> {
    let relays = relays(server);
    let nodes = BTreeSet::from_iter(server.node_state().up.iter().chain(relays.keys()).copied());
    let questions = nodes.into_iter().map(|node| (node, question.clone())).collect();
    ask_through(server, questions, &relays).await
}

/// The same for [`ask_each`].
pub async fn ask_each_around_cuts(
    server: &Server,
    questions: Vec<(NodeId, Question)>,
) -> BTreeMap<NodeId, Answer> {
    ask_through(server, questions, &relays(server)).await
}

/// The best relay to each node that needs one and has one.
fn relays(server: &Server) -> BTreeMap<NodeId, NodeId> {
    let state = server.node_state();
    let map = state.map.as_ref().filter(|_| server.version.has(Version::V0_7));
    let with_relay = |node| Some((node, *state.relays_between(server.id, node).first()?));
    map.iter().flat_map(|map| map.present()).filter_map(|node| with_relay(node.id)).collect()
}

async fn ask_through(
    server: &Server,
    questions: Vec<(NodeId, Question)>,
    relays: &BTreeMap<NodeId, NodeId>,
) -> BTreeMap<NodeId, Answer> {
    let asked = questions.len();
    let (id, (sender, mut receiver)) = (rand::random(), mpsc::channel(asked + 1));
    let _registration = server.polls.register(id, sender);
    let (own, others): (Vec<_>, Vec<_>) =
        questions.into_iter().partition(|&(node, _)| node == server.id);
    for (node, question) in others {
        match relays.get(&node) {
            Some(&relay) => server.send(relay, &NodeMessage::AskFor(node, id, question)),
            None => server.send(node, &NodeMessage::Ask(id, question)),
        }
    }
    let mut answers = BTreeMap::new();
    for (node, question) in own {
        answers.insert(node, question.answer(server).await);
    }
    let legs = if relays.is_empty() { 1 } else { 2 };
    let deadline =
        Instant::now() + legs * server.node_state().longest_round_trip() + ANSWER_TIMEOUT;
    while answers.len() < asked {
        let Ok(Some((node, answer))) = timeout_at(deadline, receiver.recv()).await else { break };
        answers.insert(node, answer);
    }
    answers
}

impl NodeReport {
    pub fn of(server: &Server) -> NodeReport {
        let node_state = server.node_state();
        let gateway = server.client().map(|client| client.stats()).unwrap_or_default();
        NodeReport {
            clock_error_ms: server.shards.clock().error_ms(),
            version: env!("CARGO_PKG_VERSION").into(),
            map_version: node_state.map.as_ref().map_or(0, |map| map.version),
            phase: node_state.phase,
            waiting_for: node_state.waiting_for.clone(),
            config_problem: server.config_problem(),
            condition: node_state.health.condition(server.id),
            is_restoring: false,
            replicas: server.shards.statuses(),
            recent: server.recent.window(Requests::of(&gateway), tokio::time::Instant::now()),
            history: server.recent.steps(),
            gateway,
            usage: Usage::now(),
            memory_budget_bytes: server.resources.ceiling_bytes,
            disk: server.disk.stats(),
            traffic: server.endpoint.traffic(),
        }
    }
}

impl DigestReport {
    pub fn all_of(server: &Server, id: u64) -> Vec<DigestReport> {
        let report = |(shard, replica)| {
            let digest = server.shards.digest(shard, id)?;
            let hash = format!("{:032x}", digest.hash);
            Some(DigestReport { shard, replica, index: digest.index, hash, cells: digest.cells })
        };
        server.disk.replicas().into_iter().filter_map(report).collect()
    }
}
