//! ONCE tokens, wherever a shard's data goes.

use std::path::Path;

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::{Fault, UpOptions};

use crate::backup::{send_until, words};
use crate::harness::{TestCluster, eventually, is_unsettled};

/// Enough for several packs in each shard.
const TOKENS: usize = 4_000;

/// Each token adds one to a key of its own, so any answer but 1 is from a second run.
fn assert_each_applies_once(cluster: &TestCluster, node: &str) {
    let commands = (0..TOKENS).map(|name| words(&format!("ONCE {name} INCR {name}")));
    send_until(cluster, node, commands, |command, reply| {
        assert!(is_unsettled(&reply) || reply.int() == Some(1), "{command:?} was answered {reply}");
        !is_unsettled(&reply)
    });
    assert!(
        cluster.insist(node, &["ONCE", "7", "DECR", "7"]).to_string().contains("different command")
    );
}

fn run_tool(cluster: &TestCluster, args: [&str; 2], file: &Path) {
    let output =
        cluster.onetrip(&cluster.names()[0], &[args[0], args[1], file.to_str().unwrap()]).unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn tokens_outlive_a_restart_a_snapshot_and_a_restore_into_other_shards() {
    let topology = Some("three-regions".into());
    let cluster =
        TestCluster::with(|options| UpOptions { topology, ..options }.set("leader_regions", "eu"));
    let (names, leader) = (cluster.names(), "eu-1");
    let wait_for_leader = || {
        cluster.wait_until("the cluster is whole", |status| status.is_whole());
        eventually("eu leads every shard", || (cluster.leaders() == [leader]).then_some(()));
    };
    assert_each_applies_once(&cluster, leader);

    // The stores are flushed, so the leader has only its packs to go by.
    cluster.assert_settles();
    cluster.apply(Fault::term(&names));
    cluster.apply(Fault::start(&names));
    wait_for_leader();
    assert_each_applies_once(&cluster, leader);

    cluster.apply(Fault::wipe([leader]));
    cluster.apply(Fault::start([leader]));
    wait_for_leader();
    assert_each_applies_once(&cluster, leader);
    cluster.assert_settles();

    let file = cluster.dir().join("backup");
    run_tool(&cluster, ["backup", "--to"], &file);
    let topology = Some("single-node".into());
    let restored = TestCluster::with(|options| UpOptions { topology, ..options }.set("shards", 7));
    run_tool(&restored, ["restore", "--from"], &file);
    assert_each_applies_once(&restored, &restored.names()[0]);
}

/// The file was written by commit a102b47 under a clock that was 70 years ahead, so its tokens are
/// still alive.
#[test]
fn a_backup_of_format_1_restores_with_its_tokens() {
    let cluster = TestCluster::on("single-node");
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/format-1.backup");
    run_tool(&cluster, ["restore", "--from"], &file);
    let mut client = cluster.client(&cluster.names()[0]);
    let mut say =
        |line: &str| client.call(&line.split(' ').collect::<Vec<_>>()).unwrap().to_string();
    assert_eq!(say("ONCE t1 INCRBY {ana}:gold 5"), "5");
    assert!(say("ONCE t1 INCRBY {ana}:gold 6").contains("different command"));
    assert_eq!(say("ONCE t2 MSETNX a 1 b 2"), "1");
    assert_eq!(["MULTI", "INCR {bo}:gold", "ONCE t3 EXEC"].map(&mut say)[2], "[1]");
    assert_eq!(say("ONCE t4 INCRBY {ana}:gold 5"), "10");
}

#[test]
fn sends_that_lay_in_a_paused_nodes_sockets_do_not_outlast_their_tokens() {
    let topology = Some("three-regions".into());
    let cluster = TestCluster::with(|options| {
        UpOptions { topology, ..options }.set("leader_regions", "us-east").set("once_ttl_s", 2)
    });
    let (paused, other) = ("eu-1", "us-east-1");
    let script = "redis.call('INCR', KEYS[2]) return redis.call('INCR', KEYS[1])";
    // Each key's tag has the token, and the second key is mostly in another shard.
    let names: Vec<_> = (0..8).map(|number| format!("wallet{number}")).collect();
    let send = |number: usize| match (&*names[number], number % 2) {
        (name, 0) => vec!["ONCE", name, "INCR", name],
        (name, _) => vec!["ONCE", name, "EVAL", script, "2", name, "~chest"],
    };
    let wallets = || Vec::from_iter(names.iter().map(|name| cluster.insist(other, &["GET", name])));

    // Some wait in a connection that is open, and some in one that is yet to be accepted.
    let mut open = cluster.client(paused);
    open.call(&["PING"]).unwrap();
    cluster.apply(Fault::pause([paused]));
    let mut clients = [open, cluster.client(paused)];
    (0..names.len()).for_each(|number| clients[number / 4].send(&send(number)));
    clients.iter_mut().for_each(|client| client.flush().unwrap());
    (0..names.len()).for_each(|number| _ = cluster.insist(other, &send(number)));

    let mut controls: Vec<_> = names.iter().map(|name| format!("{{{name}}}control")).collect();
    eventually("a later token of each tag has gone", || {
        let runs = |key: &str| cluster.insist(other, &["ONCE", "control", "INCR", key]).int();
        controls.retain(|key| runs(key) == Some(1));
        controls.is_empty().then_some(())
    });
    let before = wallets();
    cluster.apply(Fault::resume([paused]));
    for number in 0..names.len() {
        let client = &mut clients[number / 4];
        client.set_timeout(PATIENCE).unwrap();
        let reply = client.receive().unwrap();
        assert!(is_unsettled(&reply), "{} was answered {reply}", names[number]);
    }
    assert_eq!(
        cluster.insist(paused, &["ONCE", "new", "SET", "served", "again"]).to_string(),
        "OK"
    );
    assert_eq!(wallets(), before);
}

#[test]
fn a_send_that_tls_has_taken_from_the_kernel_does_not_outlast_its_token() {
    let topology = Some("three-regions".into());
    let cluster = TestCluster::with(|options| {
        UpOptions { topology, tls: true, ..options }
            .set("leader_regions", "us-east")
            .set("once_ttl_s", 2)
    });
    let (paused, other) = ("eu-1", "us-east-1");
    let mut client = cluster.client(paused);
    client.call(&["PING"]).unwrap();
    cluster.apply(Fault::pause([paused]));

    // It is all one record, which takes more than one read. Each DBSIZE ends a turn.
    let (padding, turns, send) = ("x".repeat(500), 12, ["ONCE", "order", "INCR", "{a}wallet"]);
    for _ in 0..turns {
        client.send(&["ECHO", &padding]);
        client.send(&["DBSIZE"]);
    }
    client.send(&send);
    client.flush().unwrap();
    cluster.insist(other, &send);
    eventually("a later token has gone", || {
        let runs = cluster.insist(other, &["ONCE", "control", "INCR", "{a}control"]).int();
        (runs != Some(1)).then_some(())
    });

    cluster.apply(Fault::resume([paused]));
    client.set_timeout(PATIENCE).unwrap();
    (0..2 * turns).for_each(|_| _ = client.receive().unwrap());
    let reply = client.receive().unwrap();
    assert!(is_unsettled(&reply), "it was answered {reply}");
}
