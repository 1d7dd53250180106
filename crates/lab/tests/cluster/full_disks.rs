//! Disks that fill up.

use std::fs;
use std::io::Read;
use std::process::Stdio;
use std::time::Duration;

use onetrip_client::Error;
use onetrip_lab::process::spawn_tied;
use onetrip_lab::resp::Value;
use onetrip_lab::{Fault, Slowness, UpOptions};
use tempfile::TempDir;

use crate::common::seeded::random_text;
use crate::harness::{TestCluster, eventually, outcome, preload};
use crate::membership::get;
use crate::queues::block;
use crate::restore_points::Follower;
use crate::transactions::say;

/// Shares of the free space below which a disk is nearly full.
const NEARLY_FULL: f64 = 0.9;
const RUNNING_OUT: f64 = 0.45;
const REFUSAL: &str = "TRYAGAIN this shard's disks are nearly full";

/// A node has as many bytes free as the file in this folder that is named after its pid is long.
pub struct Disks(TempDir);

impl Disks {
    pub fn leave_free(&self, cluster: &TestCluster, node: &str, share: f64) {
        self.leave_bytes(cluster, node, gauge(cluster, node, "disk_least_free_bytes") * share);
    }

    fn leave_bytes(&self, cluster: &TestCluster, node: &str, bytes: f64) {
        let file = tempfile::NamedTempFile::new_in(&self.0).unwrap();
        file.as_file().set_len(bytes as u64).unwrap();
        file.persist(self.file_of(cluster, node)).unwrap();
        eventually("the node has noticed", || {
            (gauge(cluster, node, "disk_free_bytes") <= bytes).then_some(())
        });
    }

    fn give_room(&self, cluster: &TestCluster, node: &str) {
        fs::remove_file(self.file_of(cluster, node)).unwrap();
    }

    fn file_of(&self, cluster: &TestCluster, node: &str) -> std::path::PathBuf {
        self.0.path().join(cluster.node(node).pid.unwrap().to_string())
    }
}

fn with_small_disks(topology: &str, nodes_per_region: u16) -> (Disks, TestCluster) {
    small_disks_and(|options| UpOptions {
        topology: Some(topology.into()),
        nodes_per_region: Some(nodes_per_region),
        ..options.set("shards", 8)
    })
}

pub fn small_disks_and(adjust: impl FnOnce(UpOptions) -> UpOptions) -> (Disks, TestCluster) {
    let dir = tempfile::tempdir().unwrap();
    let cluster = TestCluster::with(|options| UpOptions {
        env: vec![
            preload("small_disk", dir.path()),
            format!("SMALL_DISK={}", dir.path().display()),
        ],
        ..adjust(options)
    });
    (Disks(dir), cluster)
}

/// The sum over all its labels.
pub fn gauge(cluster: &TestCluster, node: &str, name: &str) -> f64 {
    let metrics = get(cluster, node, "/metrics");
    let lines = metrics.lines().filter(|line| line.starts_with(&format!("onetrip_{name}")));
    lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum()
}

fn wait_for_full_shards(cluster: &TestCluster, node: &str) {
    eventually("a shard is full", || (gauge(cluster, node, "full_shards") > 0.0).then_some(()));
}

#[test]
fn a_full_minority_waits_and_a_full_majority_takes_only_reads_and_deletions() {
    let (disks, cluster) = with_small_disks("three-regions", 1);
    let nodes = cluster.names();
    let status = || outcome(&mut cluster.tool(&nodes[2..], &["status"])).unwrap_or_default();
    cluster.insist(&nodes[2], &["ONCE", "1", "MSET", "{a}gold", "1", "{a}junk", "1"]);

    disks.leave_bytes(&cluster, &nodes[0], 0.0);
    eventually("the node is stalled", || {
        assert!(cluster.insist(&nodes[2], &["SET", "{a}gold", "2"]).is_ok());
        Some(status()).filter(|it| it.contains("stalled") && it.contains("nearly full"))
    });

    disks.leave_bytes(&cluster, &nodes[1], 0.0);
    let is_refused = |command: &[&str]| {
        let reply = cluster.client(&nodes[2]).call(command).unwrap();
        reply.is_error("TRYAGAIN this shard's disks are nearly full").then_some(())
    };
    eventually("writes are refused", || is_refused(&["SET", "{a}gold", "2"]));
    eventually("scripts are refused", || is_refused(&["EVAL", "return 1", "1", "{a}gold"]));
    assert_eq!(cluster.insist(&nodes[2], &["GET", "{a}gold"]).int(), Some(2));
    assert_eq!(cluster.insist(&nodes[2], &["ONCE", "2", "DEL", "{a}junk"]).int(), Some(1));

    nodes[..2].iter().for_each(|node| disks.give_room(&cluster, node));
    assert_eq!(cluster.insist(&nodes[2], &["ONCE", "3", "INCR", "{a}gold"]).int(), Some(3));
    cluster.assert_settles();
}

#[test]
fn deletions_make_room_though_nothing_else_is_written() {
    let (disks, cluster) = with_small_disks("single-node", 1);
    let node = cluster.node(&cluster.names()[0]);
    let store_bytes = || {
        let files = node.data.join("store").read_dir().unwrap().flatten();
        files.flat_map(|file| file.metadata()).map(|file| file.len()).sum::<u64>()
    };
    let keys = ["a", "b", "c", "d"];
    for key in keys {
        let value = random_text(1 << 20);
        assert!(cluster.insist(&node.name, &["SET", key, &value]).is_ok());
    }
    disks.leave_bytes(&cluster, &node.name, f64::from(5 << 20));
    eventually("the values are in the store's files", || (store_bytes() > 2 << 20).then_some(()));
    keys.iter().for_each(|key| _ = cluster.insist(&node.name, &["DEL", key]));
    eventually("their space is given back", || (store_bytes() < 1 << 20).then_some(()));
}

#[test]
fn a_full_shard_stores_no_script_no_copy_of_a_value_and_no_result_of_a_job() {
    assert_stores_nothing_new(NEARLY_FULL);
    assert_stores_nothing_new(RUNNING_OUT);
}

fn fill_board(cluster: &TestCluster, node: &str) {
    for first in (0..20_000).step_by(1000) {
        let numbers = Vec::from_iter((first..first + 1000).map(|number| number.to_string()));
        let members = numbers.iter().flat_map(|number| [number.as_str(); 2]);
        cluster.insist(node, &Vec::from_iter(["ZADD", "board"].into_iter().chain(members)));
    }
}

fn assert_stores_nothing_new(free_share: f64) {
    let (disks, cluster) = with_small_disks("single-node", 1);
    let node = &cluster.names()[0];
    fill_board(&cluster, node);
    cluster.insist(node, &["SET", "save", &random_text(10_000)]);
    disks.leave_free(&cluster, node, free_share);
    wait_for_full_shards(&cluster, node);

    let mut client = cluster.client(node);
    assert!(client.call(&["SCRIPT", "LOAD", "return 1"]).unwrap().is_error(REFUSAL));
    let mut read_and_prolong = |verb| {
        client.send(&["BATCH", &random_text(16), "2"]);
        client.send(&[verb, "save"]);
        client.send(&["EXPIRE", "save", "3600"]);
        client.flush().unwrap();
        let [_, read, _] = [(); 3].map(|()| client.receive().unwrap());
        read
    };
    // Until then, tokens may use what room the disk can spare.
    if free_share <= RUNNING_OUT {
        eventually("the leader refuses", || {
            read_and_prolong("GET").is_error(REFUSAL).then_some(())
        });
    }
    assert!(!read_and_prolong("STRLEN").is_error(REFUSAL));

    let trim = ["ONCE", "1", "ZREMRANGEBYRANK", "board", "0", "999"];
    assert_eq!(cluster.insist(node, &trim).int(), Some(1000));
    let refusal = eventually("a large trim is answered", || {
        let reply = client.call(&["ZREMRANGEBYRANK", "board", "0", "8999"]).unwrap();
        (reply.int().is_some() || reply.is_error(REFUSAL)).then_some(reply)
    });
    assert!(refusal.is_error(REFUSAL));
    assert_eq!(cluster.insist(node, &["ZCARD", "board"]).int(), Some(19_000));

    cluster.insist(node, &["ONCE", "2", "BZPOPMIN", "board", "0"]);
    assert_eq!(cluster.insist(node, &["ZCARD", "board"]).int(), Some(18_999));
    assert!(cluster.insist(node, &["FLUSHDB"]).is_ok());
}

#[test]
fn the_rust_client_is_told_that_a_job_without_room_may_be_tried_again() {
    let (disks, cluster) = with_small_disks("single-node", 1);
    let node = &cluster.names()[0];
    fill_board(&cluster, node);
    disks.leave_free(&cluster, node, NEARLY_FULL);
    wait_for_full_shards(&cluster, node);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let options = onetrip_client::Options::new([cluster.node(node).resp]);
    let client = eventually("the node answers", || {
        runtime.block_on(onetrip_client::Client::connect(options.clone())).ok()
    });
    let store = client.pipeline();
    eventually("the trim is refused for room", || {
        let trim = async { store.once("1", &["ZREMRANGEBYRANK", "board", "0", "8999"]).await };
        match runtime.block_on(trim) {
            Err(Error::TryAgain(why)) => why.contains("needs room").then_some(()),
            Err(Error::Unknown(_)) => None,
            outcome => panic!("{outcome:?}"),
        }
    });
}

#[test]
fn a_node_with_no_room_left_waits_for_some_though_its_shards_need_it() {
    let (disks, cluster) = with_small_disks("single-node", 1);
    let node = &cluster.names()[0];
    cluster.insist(node, &["SET", "junk", "1"]);
    disks.leave_free(&cluster, node, 0.0);
    // It is too large for the blocks that the log's file has already.
    let absent = Vec::from_iter((0..2000).map(|_| format!("{{junk}}{}", random_text(1000))));
    let words = ["ONCE", "1", "DEL", "junk"].into_iter().chain(absent.iter().map(String::as_str));
    let (mut client, deletion) = (cluster.client(node), Vec::from_iter(words));
    client.set_timeout(Duration::from_secs(1)).unwrap();
    assert_eq!(client.call(&deletion).ok().and_then(|reply| reply.int()), None);
    disks.give_room(&cluster, node);
    assert_eq!(cluster.insist(node, &deletion).int(), Some(1));
}

#[test]
fn data_that_was_set_aside_gives_way_to_the_copies_that_replace_it() {
    let (disks, cluster) = with_small_disks("three-regions", 1);
    let names = cluster.names();
    let (others, damaged) = (names[..2].to_vec(), &names[2]);
    cluster.assert_settles();
    // No copy is taken with so little, but the log still is.
    let free_bytes = gauge(&cluster, damaged, "disk_least_free_bytes") * 0.6;
    cluster.apply(Fault::kill([damaged]));
    let folder = cluster.node(damaged).data;
    fs::write(folder.join("DAMAGED"), "a bit has flipped").unwrap();
    cluster.apply(Fault::Pause { nodes: others.clone() });
    cluster.apply(Fault::start([damaged]));
    let room = fs::File::create(disks.file_of(&cluster, damaged)).unwrap();
    room.set_len(free_bytes as u64).unwrap();
    let copy = eventually("the data is set aside", || {
        let mut copies = fs::read_dir(folder.join("set-aside")).ok()?.flatten();
        Some(copies.find(|copy| copy.file_name() != "next")?.path())
    });
    assert!(copy.join("store").exists());

    cluster.apply(Fault::Resume { nodes: others });
    eventually("its store is deleted", || (!copy.join("store").exists()).then_some(()));
    disks.give_room(&cluster, damaged);
    cluster.assert_settles();
    assert!(copy.join("WHY").exists());
    fs::remove_dir_all(folder.join("set-aside")).unwrap();
}

#[test]
fn no_node_may_be_stopped_beside_a_nearly_full_disk() {
    let (disks, cluster) = with_small_disks("three-regions", 1);
    let nodes = cluster.names();
    let status = |args: &[&str]| outcome(&mut cluster.tool(&nodes[..1], args));
    disks.leave_free(&cluster, &nodes[0], NEARLY_FULL);
    for args in [&["status", "--wait", "0"][..], &["status", "--restartable"]] {
        eventually("status fails for the disk", || {
            status(args).err().filter(|error| error.contains("a disk is nearly full"))
        });
    }
    disks.give_room(&cluster, &nodes[0]);
    eventually("status succeeds", || status(&["status", "--wait", "0"]).ok());
}

#[test]
fn two_nodes_that_are_running_out_go_on_serving_the_shards_that_they_share() {
    let (disks, cluster) = with_small_disks("three-regions", 2);
    for share in [NEARLY_FULL, RUNNING_OUT] {
        ["us-west-1", "eu-1"].iter().for_each(|node| disks.leave_free(&cluster, node, share));
        wait_for_full_shards(&cluster, "us-east-1");
    }
    for key in 0..40 {
        assert_eq!(cluster.insist("us-east-1", &["DEL", &key.to_string()]).int(), Some(0));
    }
}

#[test]
fn a_full_shard_serves_moves_and_the_reads_under_tokens_that_fit() {
    let (disks, cluster) = with_small_disks("single-node", 1);
    let node = &cluster.names()[0];
    cluster.insist(node, &["MSET", "gold", "5", "save", &random_text(10_000)]);
    cluster.insist(node, &["SET", &random_text(1000), "1"]);
    cluster.insist(node, &["RPUSH", "{q}jobs", "7"]);
    let mut client = cluster.client(node);
    let mut first_reply = |batch: &[&str], read: &[&str]| {
        [batch, read, &["PING"]].iter().for_each(|command| client.send(command));
        client.flush().unwrap();
        let [_, read, _] = [(); 3].map(|()| client.receive().unwrap());
        read
    };
    disks.leave_free(&cluster, node, NEARLY_FULL);
    wait_for_full_shards(&cluster, node);
    for read in [&["GET", "save"][..], &["MGET", "gold", "save", "a", "b"]] {
        assert!(!first_reply(&["BATCH", read[0], "2"], read).is_error(REFUSAL));
    }

    disks.leave_free(&cluster, node, RUNNING_OUT);
    eventually("a large reply is refused", || {
        let reply = first_reply(&["BATCH", &random_text(16), "2"], &["GET", "save"]);
        reply.is_error(REFUSAL).then_some(())
    });
    assert_eq!(cluster.insist(node, &["ONCE", "1", "GET", "gold"]).int(), Some(5));
    let take_job = ["ONCE", "2", "BLMOVE", "{q}jobs", "{q}taken", "LEFT", "RIGHT", "0"];
    assert_eq!(cluster.insist(node, &take_job).int(), Some(7));
    let token = eventually("KEYS is answered", || {
        let token = random_text(16);
        (!first_reply(&["BATCH", &token, "2"], &["KEYS", "*"]).is_error("")).then_some(token)
    });
    eventually("a repeat finds that its reply was not stored", || {
        let repeat = first_reply(&["BATCH", &token, "2", "AGAIN", "1", "0"], &["KEYS", "*"]);
        repeat.is_error("ERR this read's first reply was too large").then_some(())
    });
}

#[test]
fn a_restore_on_nearly_full_disks_either_ends_or_changes_nothing() {
    let (disks, cluster) = with_small_disks("single-node", 1);
    let (nodes, backup) = (cluster.names(), format!("{}/backup/", cluster.dir().display()));
    let node = &nodes[0];
    for item in 0..40 {
        cluster.insist(node, &["SET", &format!("{{guild}}{item}"), &random_text(100_000)]);
    }
    cluster.insist(node, &["SET", "{guild}gold", "1"]);
    outcome(&mut cluster.tool(&nodes, &["backup", "--to", &backup])).unwrap();
    for (share, gold) in [(RUNNING_OUT, 2), (NEARLY_FULL, 1)] {
        for how in [&["--replace"][..], &["--match", "{guild}*"]] {
            cluster.insist(node, &["SET", "{guild}gold", "2"]);
            disks.leave_free(&cluster, node, share);
            wait_for_full_shards(&cluster, node);
            let restored = outcome(cluster.tool(&nodes, &["restore", "--from", &backup]).args(how));
            let is_refused = restored.as_ref().is_err_and(|it| it.contains("free some space"));
            assert!(if gold == 1 { restored.is_ok() } else { is_refused }, "{restored:?}");
            assert_eq!(cluster.insist(node, &["GET", "{guild}gold"]).int(), Some(gold));
            disks.give_room(&cluster, node);
        }
    }
}

/// A reply that is no longer than its request needs no room. So an element of 1000 bytes can always
/// be moved from the first of these lists, but may be refused to a pop from the second.
fn lists(queue: u64) -> [String; 2] {
    [&"new".repeat(330), "ready"].map(|list| format!("{{{queue}}}{list}"))
}

/// The leader runs a waiter's try ahead of a rival, also just after it has refused that try.
#[test]
fn a_waiting_pop_that_is_refused_for_want_of_room_loses_no_element() {
    let (disks, cluster) = small_disks_and(|options| UpOptions {
        topology: Some("three-regions".into()),
        ..options.set("shards", 1).set("leader_regions", "us-east")
    });
    let (node, queues) = ("us-east-1", 0..8);
    for [new, _] in queues.clone().map(lists) {
        cluster.insist(node, &["ONCE", "1", "RPUSH", &new, &random_text(1000)]);
    }
    cluster.names().iter().for_each(|node| disks.leave_free(&cluster, node, 0.3));
    wait_for_full_shards(&cluster, node);
    // A refusal is answered only once it is committed, so the rival can come before that.
    let slowness = Slowness { link: 150, ..Slowness::default() };
    cluster.apply(Fault::Slow { nodes: vec!["us-west-1".into(), "eu-1".into()], slowness });
    let refusals = || gauge(&cluster, node, r#"request_failures_total{error="tryagain"}"#);
    let has_met_case = |queue: u64| {
        let [new, ready] = lists(queue);
        let mut waiter = block(&cluster, node, &ready, &format!("BLPOP {ready} 20"));
        let ([mut mover, mut rival], before) = ([(); 2].map(|()| cluster.client(node)), refusals());
        mover.send(&["BLMOVE", &new, &ready, "LEFT", "LEFT", "0"]);
        mover.flush().unwrap();
        std::thread::sleep(Duration::from_millis(100 + 100 * (queue % 4)));
        let taken = rival.call(&["LPOP", &ready, "1"]).unwrap();
        let (moved, served) = (mover.receive().unwrap(), waiter.receive().unwrap());
        let left = cluster.insist(node, &["EXISTS", &new, &ready]).int().unwrap();
        let [rival_has, waiter_has] = [&taken, &served].map(|it| i64::from(it.items().is_some()));
        let is_known = !taken.is_error("UNKNOWN") && !served.is_error("UNKNOWN");
        let copies = left + rival_has + waiter_has;
        assert!(copies == 1 || copies == 0 && !is_known, "{left} left, {taken}, {served}");
        // Only the waiter's try can have been refused then.
        waiter_has == 1 && taken == Value::Nil && moved.bytes().is_some() && refusals() > before
    };
    let cases = queues.filter(|&queue| has_met_case(queue)).take(3).count();
    assert!(cases > 0, "the leader ran no try that it had refused");
}

#[test]
fn a_waiter_with_no_room_for_its_element_gets_no_nil_and_a_block_cannot_move_it() {
    let (disks, cluster) = with_small_disks("single-node", 1);
    let (node, [new, ready]) = (&cluster.names()[0], lists(0));
    cluster.insist(node, &["ONCE", "1", "RPUSH", &new, &random_text(1000), "other"]);
    disks.leave_free(&cluster, node, 0.3);
    wait_for_full_shards(&cluster, node);
    let mut waiter = block(&cluster, node, &ready, &format!("BLPOP {ready} 15"));
    cluster.insist(node, &["ONCE", "2", "BLMOVE", &new, &ready, "LEFT", "LEFT", "0"]);
    // The node may free a little room by itself.
    let reply = waiter.receive().unwrap();
    assert!(reply.is_error("TRYAGAIN") || reply.items().is_some(), "{reply}");
    let moving = format!("BLMOVE {new} {ready} LEFT LEFT 0");
    let reply = say(&mut waiter, &["MULTI", &moving, "EXEC"]).remove(2);
    assert!(reply.contains("TRYAGAIN"), "{reply}");
}

/// A larger node's reserve would grow with its store.
fn with_a_fixed_reserve() -> (Disks, TestCluster) {
    small_disks_and(|options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("shards", 1).set("memory_mb", 512).set("log_mb", 64)
    })
}

/// Restores the backup in `game/`, with room for about 4 MiB.
fn restore_in_little_room(disks: &Disks, cluster: &TestCluster) -> Result<String, String> {
    let nodes = cluster.names();
    let running_out_at = gauge(cluster, &nodes[0], "disk_least_free_bytes") / 2.0;
    disks.leave_bytes(cluster, &nodes[0], running_out_at + f64::from(8 << 20));
    outcome(&mut cluster.tool(&nodes, &["restore", "--from", "game/", "--replace"]))
}

#[test]
fn a_restore_point_needs_no_room_for_what_was_deleted_before_it() {
    let (disks, cluster) = with_a_fixed_reserve();
    let (node, keys) = (&cluster.names()[0], ["a", "b", "c", "d"]);
    keys.iter().for_each(|key| _ = cluster.insist(node, &["SET", key, &random_text(1 << 20)]));
    cluster.insist(node, &["SET", "gold", "1"]);
    let follower = Follower::start(&cluster);
    keys.iter().for_each(|key| _ = cluster.insist(node, &["DEL", key]));
    follower.stop();
    restore_in_little_room(&disks, &cluster).unwrap();
}

#[test]
fn a_backup_is_not_judged_by_how_its_first_keys_compress() {
    let (disks, cluster) = with_a_fixed_reserve();
    let nodes = cluster.names();
    for key in 0..78 {
        let value = if key < 12 { random_text(100_000) } else { "x".repeat(100_000) };
        cluster.insist(&nodes[0], &["SET", &key.to_string(), &value]);
    }
    outcome(&mut cluster.tool(&nodes, &["backup", "--to", "game/"])).unwrap();
    restore_in_little_room(&disks, &cluster).unwrap();
}

#[test]
fn a_rollback_does_not_count_on_the_room_that_an_unfinished_backup_keeps() {
    let (disks, cluster) = with_a_fixed_reserve();
    let nodes = cluster.names();
    let store =
        |key: u8| _ = cluster.insist(&nodes[0], &["SET", &key.to_string(), &random_text(1 << 20)]);
    (0..12).for_each(store);
    outcome(&mut cluster.tool(&nodes, &["backup", "--to", "game/"])).unwrap();
    (12..40).for_each(store);
    // A clean stop writes the store out.
    cluster.apply(Fault::term(&nodes));
    cluster.apply(Fault::start(&nodes));
    assert_eq!(cluster.insist(&nodes[0], &["DBSIZE"]).int(), Some(40));
    let mut unfinished = cluster.tool(&nodes, &["backup", "--to", "-"]);
    unfinished.stdout(Stdio::piped());
    let mut unfinished = spawn_tied(unfinished).unwrap();
    unfinished.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();

    let refusal = restore_in_little_room(&disks, &cluster).unwrap_err();
    assert!(refusal.contains("no key was changed") && refusal.contains("finish it"), "{refusal}");
    assert_eq!(cluster.insist(&nodes[0], &["DBSIZE"]).int(), Some(40));
    assert!(unfinished.wait_with_output().unwrap().status.success());
    restore_in_little_room(&disks, &cluster).unwrap();
}
