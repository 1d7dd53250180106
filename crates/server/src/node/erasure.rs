//! Has deleted and overwritten values leave this node's files within `erase_within_s`.
//!
//! It goes in *rounds*, of which that time holds eight. In each, the replicas give up the entries
//! that were committed by the round before, and the disk rewrites the files that may still hold
//! what has been given up. An entry has thus left the files after five rounds: one until it is
//! noted, two until a later one is the oldest, and the disk's two. The name of a key that only
//! the expiry index still has takes up to two more, until its leader has walked that index.
//!
//! A round rewrites files, which slows the log. Nodes that started together would all do so at
//! once, and no quorum could leave the slow one out. So each round comes early by a random time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, ShardId};
use onetrip_protocol::node::Phase;
use onetrip_storage::{DiskSettings, StorageError};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::Server;

const SAVED_AS: &str = "erasure";
/// A new folder has its first round after this time at the latest.
const FIRST_AFTER: Duration = Duration::from_secs(3600);
/// A round's work goes on in the background for up to about this long.
const WORK_LASTS: Duration = Duration::from_secs(600);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The last round's number, its time by the machine's clock, and how far each log was committed. It
/// is saved, so that restarts put nothing off.
type Round = (u64, Duration, Vec<(ShardId, Index)>);

pub fn start(server: Arc<Server>) -> std::io::Result<()> {
    // A failure has raised the disk's alarm.
    thread::Builder::new().name("erasure".into()).spawn(move || run(&server)).map(drop)
}

fn length_of_round(longest: Duration, seed: u64, number: u64) -> Duration {
    let mut random = SmallRng::seed_from_u64(seed.rotate_left(32) ^ number);
    longest.mul_f64(random.random_range(DiskSettings::SHORTEST_ROUND..1.0))
}

fn run(server: &Server) -> Result<(), StorageError> {
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let settings = &server.resources.disk;
    let length_of = |number| length_of_round(settings.erasure_round(), settings.seed, number);
    let saved = server.disk.get(SAVED_AS).and_then(|bytes| codec::decode::<Round>(&bytes).ok());
    let first_at = now() + length_of_round(FIRST_AFTER, settings.seed, 0);
    let first = (0, first_at.saturating_sub(length_of(0)).min(now()), Vec::new());
    let mut was_cut_short = saved.as_ref().is_some_and(|it| now().abs_diff(it.1) < WORK_LASTS);
    let (mut number, mut at, mut committed) = saved.unwrap_or(first);
    server.disk.resume_erasure(number, SystemTime::UNIX_EPOCH + at);
    loop {
        thread::sleep(LOOK_EVERY);
        // A write to the log would make a disk that is empty or old look less so.
        let is_running = server.node_state().phase == Phase::Running;
        if is_running && std::mem::take(&mut was_cut_short) {
            server.disk.erase(number)?;
        }
        // A clock that is set far back only brings a round forward.
        if !is_running || now().abs_diff(at) < length_of(number) {
            continue;
        }
        let old = BTreeMap::from_iter(committed.drain(..));
        for replica in server.shards.statuses() {
            server.shards.erase_log(replica.shard, old.get(&replica.shard).copied().unwrap_or(0));
            committed.push((replica.shard, replica.status.committed));
        }
        (number, at) = (number + 1, now());
        server.disk.erase(number)?;
        server.disk.put(SAVED_AS, &codec::encode(&(number, at, &committed)))?;
    }
}

#[test]
fn nodes_that_start_together_have_their_rounds_apart_and_none_late() {
    let longest = Duration::from_secs(7 * 86_400 / 8);
    let (mut times, mut crowded_rounds) = ([Duration::ZERO; 5], 0);
    for number in 0..1000 {
        for (seed, time) in (0..).zip(&mut times) {
            let length = length_of_round(longest, seed, number);
            assert!(length <= longest);
            *time += length;
        }
        let is_near = |time: &&Duration| time.abs_diff(times[0]) < WORK_LASTS;
        crowded_rounds += usize::from(times.iter().filter(is_near).count() > 2);
    }
    assert!(crowded_rounds < 10, "{crowded_rounds}");
}
