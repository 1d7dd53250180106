//! A node is filled from snapshots while its shards go on logging.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use onetrip_lab::{Fault, UpOptions};

use crate::common::seeded::random_text;
use crate::full_disks::small_disks_and;
use crate::harness::{TestCluster, eventually, is_unsettled};
use crate::load::Ending;
use crate::membership::{change, get};

const SHARDS: u64 = 32;
const VALUE_BYTES: usize = 32 << 10;

pub fn total(cluster: &TestCluster, node: &str, counter: &str) -> u64 {
    let metrics = get(cluster, node, "/metrics");
    let lines = metrics.lines().filter(|line| line.starts_with(&format!("onetrip_{counter}")));
    lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
}

/// A value that links do not compress, so that their counters show who has sent it.
fn random_value() -> String {
    random_text(VALUE_BYTES)
}

fn plain_value() -> String {
    "v".repeat(VALUE_BYTES)
}

/// False unless every write was acknowledged. All the keys are in one shard.
fn write(cluster: &TestCluster, keys: std::ops::Range<usize>, value: fn() -> String) -> bool {
    let mut client = cluster.client("us-east-1");
    keys.clone().for_each(|key| client.send(&["SET", &format!("{{one shard}}{key}"), &value()]));
    keys.map(|_| client.receive().unwrap()).filter(is_unsettled).count() == 0
}

fn fill(cluster: &TestCluster, bytes: u64, value: fn() -> String) {
    for first in (0..bytes as usize / VALUE_BYTES).step_by(32) {
        eventually("the keys are written", || {
            write(cluster, first..first + 32, value).then_some(())
        });
    }
}

/// Repeats `work`, with the number of its turn, until `story` ends.
fn beside(work: impl Fn(usize) + Send, story: impl FnOnce()) {
    let over = &AtomicBool::new(false);
    thread::scope(|scope| {
        let _ending = Ending(over);
        scope.spawn(move || (0..).take_while(|_| !over.load(Relaxed)).for_each(work));
        story();
    });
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
        let options = options.set("leader_regions", "us-east").set("election_timeout_ms", 5000);
        UpOptions { topology: Some("three-regions".into()), ..options.set("snapshot_mb_per_s", 1) }
    });
    fill(&cluster, 8 << 20, plain_value);
    cluster.apply(Fault::wipe(["eu-1"]));
    beside(
        |_| _ = write(&cluster, 0..16, plain_value),
        || {
            cluster.apply(Fault::start(["eu-1"]));
            cluster.wait_until("eu-1 has every shard again", |status| status.is_whole());
        },
    );
    for node in cluster.names() {
        assert_eq!(total(&cluster, &node, "late_snapshots"), 0);
    }
    assert_eq!(total(&cluster, "eu-1", "snapshots_installed"), SHARDS);
    cluster.assert_settles();
}

/// The index of expiries and the tokens each take 10 s to copy, in which more is logged than is
/// kept.
#[test]
fn a_rebuild_of_expiring_keys_and_tokens_ends_though_little_log_is_kept() {
    let (disks, cluster) = small_disks_and(|options| {
        let options = options.set("shards", 1).set("log_mb", 16).set("snapshot_mb_per_s", 1);
        let options = options.set("leader_regions", "us-east").set("election_timeout_ms", 5000);
        UpOptions { topology: Some("three-regions".into()), ..options.set("memory_mb", 256) }
    });
    cluster.insist("us-east-1", &["SET", "save", &random_text(1000)]);
    let add_sessions_and_tokens = |count| {
        let mut client = cluster.client("us-east-1");
        for _ in 0..count {
            client.send(&["SET", &format!("{{session}}{}", random_text(1000)), "1", "EX", "86400"]);
            client.send(&["ONCE", &random_text(16), "GET", "save"]);
        }
        (0..2 * count).for_each(|_| _ = client.receive().unwrap());
    };
    (0..20).for_each(|_| add_sessions_and_tokens(500));
    ["us-east-1", "us-west-1"].iter().for_each(|node| disks.leave_free(&cluster, node, 1.25));
    cluster.apply(Fault::wipe(["eu-1"]));
    let play = |_| {
        add_sessions_and_tokens(5);
        write(&cluster, 0..24, plain_value);
        thread::sleep(std::time::Duration::from_millis(200));
    };
    beside(play, || {
        cluster.apply(Fault::start(["eu-1"]));
        cluster.wait_until("eu-1 has the shard again", |status| status.is_whole());
    });
    cluster.assert_settles();
}

fn sent_bytes(cluster: &TestCluster, node: &str) -> u64 {
    total(cluster, node, "sent_bytes_total{lane=\"snapshot\"}")
}

#[test]
fn a_new_node_is_filled_by_its_neighbour() {
    const BYTES: u64 = 8 << 20;
    let cluster = TestCluster::with(|options| {
        let options = options.set("leader_regions", "us-east").set("snapshot_mb_per_s", 2);
        UpOptions {
            topology: Some("three-regions".into()),
            ..options.set("election_timeout_ms", 5000)
        }
    });
    fill(&cluster, BYTES, random_value);
    cluster.assert_settles();
    cluster.apply(Fault::Add { region: "eu".into() });
    change(&cluster, &["replace", "eu-1", "--with", "eu-2", "--peer", &cluster.node("eu-2").peer]);
    let from_afar = sent_bytes(&cluster, "us-east-1") + sent_bytes(&cluster, "us-west-1");
    assert!(from_afar < BYTES / 2, "{from_afar} bytes came from other regions");
    cluster.apply(Fault::term(["eu-1"]));
    cluster.assert_settles();
}

/// Twelve seconds of copying, and several write buffers.
const COPIED_BYTES: u64 = 24 << 20;

/// Rebuilds asia-1, whose nearest region is us-west, and lets `fault` happen after two thirds of
/// the copy. Returns how much its present process has received in the end.
fn rebuild_through(fault: impl FnOnce(&TestCluster)) -> u64 {
    let cluster = TestCluster::with(|options| {
        options.set("leader_regions", "us-east").set("snapshot_mb_per_s", 2).set("memory_mb", 256)
    });
    let received = || {
        let status = eventually("there is a status", || cluster.status("asia-1").ok());
        let node = status["nodes"].as_array()?.iter().find(|node| node["name"] == "asia-1")?;
        node["snapshot_bytes_received"].as_u64()
    };
    // Each small key lies among the large ones, and is set once and perhaps deleted once. So no
    // later write hides a change that the copy has missed.
    let change_keys = |turn: usize| {
        let key = |turn: usize, part| format!("{{one shard}}{}:{turn}:{part}", turn * 37 % 768);
        cluster.insist("eu-1", &["MSET", &key(turn + 30, 0), "stays", &key(turn + 30, 1), "goes"]);
        cluster.insist("eu-1", &["DEL", &key(turn, 1)]);
    };
    fill(&cluster, COPIED_BYTES, random_value);
    cluster.assert_settles();
    cluster.apply(Fault::wipe(["asia-1"]));
    beside(change_keys, || {
        cluster.apply(Fault::start(["asia-1"]));
        eventually("most is copied", || received().filter(|&bytes| bytes > COPIED_BYTES * 2 / 3));
        fault(&cluster);
        cluster.wait_until("asia-1 has every shard again", |status| status.is_whole());
    });
    cluster.assert_settles();
    eventually("asia-1 reports", received)
}

fn restart(cluster: &TestCluster, node: &str) {
    cluster.apply(Fault::kill([node]));
    cluster.apply(Fault::start([node]));
}

#[test]
fn a_copy_comes_from_the_nearest_region_and_goes_on_from_another_if_that_dies() {
    let received = rebuild_through(|cluster| {
        assert!(sent_bytes(cluster, "us-west-1") > COPIED_BYTES / 3);
        restart(cluster, "us-west-1");
    });
    assert!(received < COPIED_BYTES * 5 / 4, "{received}");
}

#[test]
fn a_copy_outlives_its_leader() {
    let received = rebuild_through(|cluster| restart(cluster, "us-east-1"));
    assert!(received < COPIED_BYTES * 5 / 4, "{received}");
}

#[test]
fn a_copy_resumes_after_its_receiver_has_crashed() {
    let received = rebuild_through(|cluster| restart(cluster, "asia-1"));
    assert!(received < COPIED_BYTES, "{received}");
}
