//! Puts the nodes' samples together, for `onetrip top` and the status page.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::activity::{Load, Report, SlowRun};
use onetrip_commands::{Command, Key, Reply};
use onetrip_driver::Histogram;
use onetrip_protocol::ids::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::node::recent::Latencies;
use crate::node::{Answer, Question, Server, ask_all};

const SHOWN: usize = 20;
const MOST_MEASURED: usize = 256;
const MEASURE_WITHIN: Duration = Duration::from_secs(2);
/// A key that is used less often than this a second is not worth showing.
const LEAST_RATE: f64 = 0.01;

#[derive(Serialize, Deserialize)]
pub struct Top {
    pub busiest_keys: Vec<BusyKey>,
    pub largest_keys: Vec<LargeKey>,
    pub slowest_scripts: Vec<SlowScript>,
    pub shards: Vec<ShardLoad>,
    /// Of all writes, in each step of the last few minutes.
    pub latency: Vec<LatencyStep>,
}

#[derive(Serialize, Deserialize)]
pub struct BusyKey {
    pub key: String,
    pub shard: ShardId,
    pub requests_per_s: f64,
    /// Of the thread that leads its shard.
    pub thread_share: f64,
}

#[derive(Serialize, Deserialize)]
pub struct LargeKey {
    pub key: String,
    pub shard: ShardId,
    pub bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct SlowScript {
    pub sha1: String,
    /// Among those that the nodes' slow logs still hold.
    pub slow_runs: u64,
    pub slowest_ms: f64,
    /// The first key of its latest run.
    pub key: String,
    /// The start of that request.
    pub command: String,
}

#[derive(Serialize, Deserialize)]
pub struct ShardLoad {
    pub shard: ShardId,
    /// The node that has run most of it lately.
    pub node: Option<String>,
    pub requests_per_s: f64,
    pub thread_share: f64,
}

#[derive(Serialize, Deserialize)]
pub struct LatencyStep {
    pub until_s: u64,
    pub p50_ms: u64,
    pub p99_ms: u64,
}

/// What each node that is up has sampled.
pub async fn activity(server: &Server) -> Vec<(NodeId, Report, Latencies)> {
    let unpack = |(node, answer)| match answer {
        Answer::Activity(report, latencies) => Some((node, report, latencies)),
        _ => None,
    };
    ask_all(server, Question::Activity).await.into_iter().filter_map(unpack).collect()
}

impl Top {
    pub async fn gather(server: &Server) -> Top {
        let nodes = activity(server).await;
        let largest_keys = measure_largest(server, nodes.iter().map(|(_, report, _)| report)).await;
        Top { largest_keys, ..Top::of(server, &nodes) }
    }

    /// For those who may not read the data. It has no key's name, and no part of a request.
    pub async fn gather_without_names(server: &Server) -> Top {
        let mut top = Top::of(server, &activity(server).await);
        top.busiest_keys.iter_mut().for_each(|busy| busy.key.clear());
        for script in &mut top.slowest_scripts {
            (script.key, script.command) = Default::default();
        }
        top
    }

    fn of(server: &Server, nodes: &[(NodeId, Report, Latencies)]) -> Top {
        let (reports, map) =
            (nodes.iter().map(|(_, report, _)| report), server.node_state().map.clone());
        let load_of_shard = |shard: ShardId| {
            let mut total = Load::default();
            let loads =
                nodes.iter().filter_map(|it| Some((it.0, *it.1.shards.get(usize::from(shard))?)));
            let loads =
                loads.filter(|(_, load)| load.runs >= LEAST_RATE).inspect(|it| total.add(it.1));
            let busiest = loads.max_by(|left, right| left.1.runs.total_cmp(&right.1.runs));
            let node = busiest.and_then(|(node, _)| Some(map.as_ref()?.node(node)?.name.clone()));
            ShardLoad { shard, node, requests_per_s: total.runs, thread_share: total.seconds }
        };
        Top {
            busiest_keys: busiest_keys(reports.clone(), server.config.shards()),
            largest_keys: Vec::new(),
            slowest_scripts: slowest_scripts(reports.flat_map(|report| &report.slow).collect()),
            shards: (0..server.config.shards()).map(load_of_shard).collect(),
            latency: latency(nodes.iter().flat_map(|(.., steps)| steps)),
        }
    }
}

/// Bytes that are no printable text are escaped, so that they cannot steer a terminal.
fn as_text(bytes: &[u8]) -> String {
    let escape = |letter: char| match letter {
        '"' | '\'' => letter.into(),
        _ => letter.escape_debug().to_string(),
    };
    let chunks = bytes.utf8_chunks().flat_map(|chunk| {
        chunk.valid().chars().map(escape).chain([chunk.invalid().escape_ascii().to_string()])
    });
    chunks.collect()
}

/// Those with the most requests, and then any others among those that take the most time.
fn busiest_keys<'a>(reports: impl Iterator<Item = &'a Report>, shards: u16) -> Vec<BusyKey> {
    let mut loads = BTreeMap::<&Bytes, Load>::new();
    for (key, load) in reports.flat_map(|report| &report.busiest) {
        loads.entry(key).or_default().add(*load);
    }
    let mut keys = Vec::from_iter(loads.into_iter().filter(|(_, load)| load.runs >= LEAST_RATE));
    keys.sort_by(|left, right| right.1.runs.total_cmp(&left.1.runs));
    let by_requests = keys.len().min(SHOWN * 3 / 4);
    keys[by_requests..].sort_by(|left, right| right.1.seconds.total_cmp(&left.1.seconds));
    let describe = |(key, load): (&Bytes, Load)| BusyKey {
        key: as_text(key),
        shard: Key::user(key).shard(shards),
        requests_per_s: load.runs,
        thread_share: load.seconds,
    };
    keys.into_iter().take(SHOWN).map(describe).collect()
}

async fn measure_largest<'a>(
    server: &Server,
    reports: impl Iterator<Item = &'a Report>,
) -> Vec<LargeKey> {
    let mut names =
        Vec::from_iter(reports.flat_map(|report| report.largest.iter().cloned().enumerate()));
    names.sort();
    let client = server.wait_for_client().await;
    let ask =
        |(_, name): (_, Bytes)| Some((name.clone(), client.submit(Command::usage(&name).ok()?)));
    let asked = BTreeMap::from_iter(names.into_iter().take(MOST_MEASURED).filter_map(ask));
    let (deadline, mut keys) = (Instant::now() + MEASURE_WITHIN, Vec::new());
    for (name, answer) in asked {
        let Ok(Ok(done)) = timeout_at(deadline, answer).await else { continue };
        if let Reply::Int(bytes) = Reply::decode(&done.reply) {
            let shard = Key::user(&name).shard(server.config.shards());
            keys.push(LargeKey { key: as_text(&name), shard, bytes: bytes as u64 });
        }
    }
    keys.sort_by_key(|key| std::cmp::Reverse(key.bytes));
    keys.truncate(SHOWN);
    keys
}

fn slowest_scripts(mut runs: Vec<&SlowRun>) -> Vec<SlowScript> {
    runs.sort_by_key(|run| std::cmp::Reverse(run.ended_us));
    let mut scripts = BTreeMap::new();
    for run in runs {
        let Some(sha1) = &run.script else { continue };
        let script = scripts.entry(sha1).or_insert_with(|| SlowScript {
            sha1: sha1.clone(),
            slow_runs: 0,
            slowest_ms: 0.0,
            key: as_text(run.first_key.as_deref().unwrap_or_default()),
            command: Vec::from_iter(run.words.iter().take(2).map(|word| as_text(word))).join(" "),
        });
        script.slow_runs += 1;
        script.slowest_ms = script.slowest_ms.max(run.took_us as f64 / 1e3);
    }
    let mut scripts = Vec::from_iter(scripts.into_values());
    scripts.sort_by(|left, right| right.slowest_ms.total_cmp(&left.slowest_ms));
    scripts.truncate(SHOWN);
    scripts
}

fn latency<'a>(steps: impl Iterator<Item = &'a (u64, Vec<u64>)>) -> Vec<LatencyStep> {
    let mut sums = BTreeMap::<u64, [u64; Histogram::BOUNDS_MS.len() + 1]>::new();
    for (until_s, counts) in steps {
        let sum = sums.entry(*until_s).or_insert([0; _]);
        sum.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
    }
    let describe = |(until_s, counts): (u64, [u64; _])| {
        let total: u64 = counts.iter().sum();
        let percentile_ms = |percent: u64| {
            let mut below = 0;
            let is_reached = |count: &u64| {
                below += count;
                100 * below >= percent * total
            };
            let bucket = counts.iter().position(is_reached).unwrap_or(0);
            Histogram::BOUNDS_MS[bucket.min(Histogram::BOUNDS_MS.len() - 1)]
        };
        (total > 0).then(|| LatencyStep {
            until_s,
            p50_ms: percentile_ms(50),
            p99_ms: percentile_ms(99),
        })
    };
    sums.into_iter().filter_map(describe).collect()
}
