//! A node is filled from snapshots while its shards go on logging.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually, is_unsettled};
use crate::load::Ending;
use crate::membership::get;

const SHARDS: u64 = 32;
const VALUE_BYTES: usize = 32 << 10;

fn total(cluster: &TestCluster, node: &str, counter: &str) -> u64 {
    let metrics = get(cluster, node, "/metrics");
    let lines =
        metrics.lines().filter(|line| line.starts_with(&format!("onetrip_{counter}_total")));
    lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
}

/// The one busy shard takes 8 s to copy, and meanwhile logs many times its 4 MB share of the log.
#[test]
fn a_rebuild_sends_each_snapshot_once_however_much_is_logged_meanwhile() {
    let disk = nix::sys::statvfs::statvfs(&std::env::temp_dir()).unwrap();
    if disk.blocks_available() < disk.blocks() / 12 {
        return eprintln!("skipped: nodes keep no log for others on a disk that is this full");
    }
    let cluster = TestCluster::with(|options| {
        let options = options.set("shards", SHARDS).set("log_mb", 16).set("memory_mb", 256);
        // A new leader would begin its copies anew, so a slow machine must not cause an election.
        let options = options.set("leader_regions", "us-east").set("election_timeout_ms", 5000);
        UpOptions { topology: Some("three-regions".into()), ..options.set("snapshot_mb_per_s", 1) }
    });
    let value = "v".repeat(VALUE_BYTES);
    let write = |keys: std::ops::Range<usize>| {
        let mut client = cluster.client("us-east-1");
        keys.clone().for_each(|key| client.send(&["SET", &format!("{{one shard}}{key}"), &value]));
        keys.map(|_| client.receive().unwrap()).filter(is_unsettled).count() == 0
    };
    for first in (0..256).step_by(32) {
        eventually("the keys are written", || write(first..first + 32).then_some(()));
    }
    cluster.apply(Fault::wipe(["eu-1"]));

    let over = AtomicBool::new(false);
    thread::scope(|scope| {
        let _ending = Ending(&over);
        scope.spawn(|| {
            while !over.load(Relaxed) {
                write(0..16);
            }
        });
        cluster.apply(Fault::start(["eu-1"]));
        cluster.wait_until("eu-1 has every shard again", |status| status.is_whole());
    });
    for node in cluster.names() {
        assert_eq!(total(&cluster, &node, "late_snapshots"), 0);
    }
    // A slow machine may move the leaders, and a copy that was just ending is then made again.
    let mut logs =
        cluster.names().into_iter().map(|node| fs::read_to_string(cluster.node(&node).log));
    if !logs.any(|log| log.unwrap().contains("no longer leads")) {
        assert_eq!(total(&cluster, "eu-1", "snapshots_installed"), SHARDS);
    }
    cluster.assert_settles();
}
