//! Streams on real nodes: reads that wait, their repeats, and backups.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use onetrip_lab::Fault;
use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::feed::{Consumer, Copy, read_store};
use onetrip_lab::resp::{Client, Value};

use crate::backup::pipeline;
use crate::harness::{TestCluster, eventually, info_number, is_unsettled, outcome};
use crate::lost_waiters::{self, FAR, LEADER, WEST, send};
use crate::queues::{answer, wait_for_blocked};
use crate::salvage::{restore_what_is_left, salvage};

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

/// Sends a write until it is answered.
fn write(cluster: &TestCluster, node: &str, line: &str) -> String {
    let token = crate::common::seeded::fresh_token();
    cluster.insist(node, &words(&format!("ONCE {token} PX 600000 {line}"))).to_string()
}

fn wait_in(cluster: &TestCluster, node: &str, lines: &[&str]) -> Client {
    let mut client = cluster.client(node);
    send(&mut client, lines);
    client
}

#[test]
fn a_new_entry_goes_to_every_reader_and_to_one_consumer_though_the_leader_dies() {
    let cluster = lost_waiters::start();
    write(&cluster, WEST, "XADD {a}log 1-0 old entry");
    write(&cluster, WEST, "XGROUP CREATE {a}log g $");
    let reads = ["XREAD BLOCK 0 STREAMS {a}log $", "XREAD BLOCK 0 STREAMS {b}log {a}log $ 1-0"];
    let readers = reads.map(|line| wait_in(&cluster, FAR, &[line]));
    // A try that is under way at the kill would leave its consumer in doubt, which a token settles.
    let take = |n| {
        format!("ONCE t{n} PX 600000 XREADGROUP GROUP g c{n} COUNT 1 BLOCK 0 STREAMS {{a}}log >")
    };
    let consumers = [0, 1, 2].map(|n| (wait_in(&cluster, FAR, &[&take(n)]), take(n)));
    wait_for_blocked(&cluster, FAR, 5);
    cluster.apply(Fault::kill([LEADER]));

    write(&cluster, WEST, "XADD {a}log 2-0 f v");
    let entry = |id: u8| format!(r#"[["{{a}}log", [["{id}-0", ["f", "v"]]]]]"#);
    readers.into_iter().for_each(|mut reader| assert_eq!(answer(&mut reader), entry(2)));
    [3, 4].into_iter().for_each(|id| _ = write(&cluster, WEST, &format!("XADD {{a}}log {id} f v")));
    let given = consumers.map(|(mut consumer, line)| {
        let first = consumer.receive().unwrap();
        let repeated = cluster.insist(WEST, &words(&line));
        assert!(first == repeated || first.is_error("UNKNOWN"), "{first}, then {repeated}");
        repeated.to_string()
    });
    assert_eq!(BTreeSet::from(given), BTreeSet::from([2, 3, 4].map(entry)));
    assert!(cluster.insist(WEST, &words("XPENDING {a}log g")).to_string().starts_with("[3, "));
}

#[test]
fn a_wait_ends_with_its_timeout_its_group_or_its_caller() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    write(&cluster, node, "XGROUP CREATE log g $ MKSTREAM");
    let timed = "ONCE timed XREADGROUP GROUP g c BLOCK 50 STREAMS log >";
    assert_eq!(cluster.insist(node, &words(timed)), Value::Nil);

    let read = "XREADGROUP GROUP g c BLOCK 0 STREAMS log >";
    let gone = wait_in(&cluster, node, &[read]);
    wait_for_blocked(&cluster, node, 1);
    drop(gone);
    eventually("the wait has ended", || {
        let blocked = info_number(&mut cluster.client(node), "clients", "blocked_clients");
        (blocked == 0).then_some(())
    });
    write(&cluster, node, "XADD log 1-0 f v");
    // The nil was kept, so the repeat is given nothing either.
    assert_eq!(cluster.insist(node, &words(timed)), Value::Nil);
    assert_eq!(write(&cluster, node, read), r#"[["log", [["1-0", ["f", "v"]]]]]"#);

    let mut orphan = wait_in(&cluster, node, &[read]);
    wait_for_blocked(&cluster, node, 1);
    write(&cluster, node, "XGROUP DESTROY log g");
    assert!(orphan.receive().unwrap().is_error("NOGROUP"));
}

#[test]
fn a_repeat_of_a_read_has_the_entries_that_came_since_its_first_send() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    for (stream, first, repeat) in [
        (
            "a",
            "BATCH t 1|XREAD BLOCK 0 STREAMS a $",
            "BATCH t 1 AGAIN 9 0|XREAD BLOCK 0 STREAMS a $",
        ),
        ("b", "PING|ONCE t XREAD BLOCK 0 STREAMS b $", "PING|ONCE t XREAD BLOCK 0 STREAMS b $"),
    ] {
        write(&cluster, node, &format!("XADD {stream} 1-0 f old"));
        let mut lost = wait_in(&cluster, node, &Vec::from_iter(first.split('|')));
        wait_for_blocked(&cluster, node, 1);
        write(&cluster, node, &format!("XADD {stream} 2-0 f new"));
        let expected = format!(r#"[["{stream}", [["2-0", ["f", "new"]]]]]"#);
        assert_eq!([(); 2].map(|()| answer(&mut lost))[1], expected);
        let mut again = wait_in(&cluster, node, &Vec::from_iter(repeat.split('|')));
        assert_eq!([(); 2].map(|()| answer(&mut again))[1], expected);
    }
}

#[test]
fn the_second_read_of_a_batch_has_its_own_wait() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let reads = ["XREAD BLOCK 9000 STREAMS a 0", "XREAD BLOCK 60000 STREAMS b 0"];
    let mut reader = wait_in(&cluster, node, &["BATCH t 2 AGAIN 70000 1", reads[0], reads[1]]);
    wait_for_blocked(&cluster, node, 1);
    write(&cluster, node, "XADD b 1-0 f v");
    assert_eq!([(); 3].map(|()| answer(&mut reader))[2], r#"[["b", [["1-0", ["f", "v"]]]]]"#);
}

#[test]
fn a_repeat_of_a_read_with_a_dollar_and_an_id_gets_its_first_reply() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let read = "ONCE t XREAD BLOCK 0 STREAMS {a}new {a}old $ 1-0";
    let mut lost = wait_in(&cluster, node, &[read]);
    wait_for_blocked(&cluster, node, 1);
    write(&cluster, node, "XADD {a}new 1-0 f v");
    let first = answer(&mut lost);
    assert_eq!(first, r#"[["{a}new", [["1-0", ["f", "v"]]]]]"#);
    write(&cluster, node, "XADD {a}old 2-0 f v");
    assert_eq!(cluster.insist(node, &words(read)).to_string(), first);
}

#[test]
fn what_a_dollar_stood_for_is_kept_for_as_long_as_its_token() {
    let cluster = lost_waiters::start();
    let read = "ONCE t PX 600000 XREAD BLOCK 2000 STREAMS {q}log $";
    let first = cluster.insist(WEST, &words(read));
    write(&cluster, WEST, "XADD {q}log 1-0 f v");
    // The second token is made after a note that went by the cluster's setting has ended its life.
    (0..2).for_each(|_| lost_waiters::outlive_tokens(&cluster, "q"));
    assert_eq!(cluster.insist(WEST, &words(read)), first);
}

#[test]
fn a_paused_read_takes_nothing_once_its_repeats_token_has_gone() {
    let cluster = lost_waiters::start();
    write(&cluster, WEST, "XGROUP CREATE {q}jobs g 0 MKSTREAM");
    let read = "ONCE take XREADGROUP GROUP g c COUNT 1 NOACK BLOCK 0 STREAMS {q}jobs >";
    let mut paused = wait_in(&cluster, FAR, &[read]);
    wait_for_blocked(&cluster, FAR, 1);
    cluster.apply(Fault::Pause { nodes: vec![FAR.into()] });
    write(&cluster, WEST, "XADD {q}jobs 1-0 f v");
    let first = cluster.insist(LEADER, &words(read));
    assert!(first.to_string().contains("1-0"), "{first}");
    write(&cluster, WEST, "XADD {q}jobs 2-0 f v");
    lost_waiters::outlive_tokens(&cluster, "q");
    cluster.apply(Fault::Resume { nodes: vec![FAR.into()] });
    paused.set_timeout(PATIENCE).unwrap();
    let late = paused.receive().unwrap();
    assert!(late.is_error("UNKNOWN") || late == first, "{late}");
    let next = write(&cluster, WEST, "XREADGROUP GROUP g c STREAMS {q}jobs >");
    assert!(next.contains("2-0"), "{next}");
}

#[test]
fn a_rollback_ends_every_read_also_at_a_paused_node() {
    let cluster = lost_waiters::start();
    let tool = |args: &[&str]| outcome(&mut cluster.tool(&[LEADER], args)).unwrap();
    write(&cluster, WEST, "XGROUP CREATE jobs g 0 MKSTREAM");
    write(&cluster, WEST, "XADD jobs 1-0 f v");
    tool(&["backup", "--to", "backup"]);
    write(&cluster, WEST, "XADD jobs 9-0 f v");
    write(&cluster, WEST, "XREADGROUP GROUP g c STREAMS jobs >");
    let reads =
        ["XREADGROUP GROUP g c NOACK BLOCK 0 STREAMS jobs >", "XREAD BLOCK 0 STREAMS jobs $"];
    let readers = reads.map(|line| wait_in(&cluster, FAR, &[line]));
    wait_for_blocked(&cluster, FAR, 2);
    cluster.apply(Fault::Pause { nodes: vec![FAR.into()] });
    tool(&["restore", "--from", "backup", "--replace"]);
    cluster.apply(Fault::Resume { nodes: vec![FAR.into()] });
    for mut reader in readers {
        let reply = reader.receive().unwrap();
        assert!(is_unsettled(&reply), "{reply}");
    }
    let next = write(&cluster, WEST, "XREADGROUP GROUP g c STREAMS jobs >");
    assert!(next.contains("1-0"), "{next}");
}

#[test]
fn the_feed_from_a_backup_has_each_entry_of_a_trade_once() {
    let cluster = TestCluster::on("three-regions");
    let is_backed_up = AtomicBool::new(false);
    let (add, trades) =
        ("for n = 1, 3 do redis.call('XADD', KEYS[n], '*', 'f', 1) end", AtomicU32::new(0));
    std::thread::scope(|scope| {
        for trader in 0..12 {
            let (cluster, is_backed_up, trades) = (&cluster, &is_backed_up, &trades);
            scope.spawn(move || {
                let [a, b, c] = ["a", "b", "c"].map(|name| format!("{{{name}{trader}}}"));
                while !is_backed_up.load(Relaxed) {
                    let token = trades.fetch_add(1, Relaxed).to_string();
                    cluster.insist(FAR, &["ONCE", &token, "EVAL", add, "3", &a, &b, &c]);
                }
            });
        }
        eventually("they trade", || (trades.load(Relaxed) > 36).then_some(()));
        let backup = outcome(&mut cluster.tool(&[LEADER], &["backup", "--to", "backup"]));
        is_backed_up.store(true, Relaxed);
        backup.unwrap();
    });
    let feed = ["feed", "--backup", "backup"];
    let wanted = 3 * trades.into_inner() as usize;
    let added = eventually("every release has come", || {
        let changes = outcome(&mut cluster.tool(&[LEADER], &feed)).unwrap();
        Some(changes.matches(r#""xadd""#).count()).filter(|&added| added >= wanted)
    });
    assert_eq!(added, wanted);
}

#[test]
fn salvage_gives_entries_that_only_witnesses_hold_the_ids_that_were_told() {
    let cluster = TestCluster::with(|it| it.set("shards", 1).set("leader_regions", "us-east"));
    let add = |n: usize| crate::backup::words(&format!("XADD {{a}}log * n {n}"));
    let mut ids = pipeline(&cluster, WEST, (0..4).map(add));
    cluster.assert_settles();
    cluster.apply(Fault::StallLog);
    ids.extend(pipeline(&cluster, WEST, (4..8).map(add)));
    cluster.apply(Fault::kill(cluster.names()));
    salvage(&cluster, "left", &[WEST, "asia-1"]).unwrap();
    let restored = restore_what_is_left(&cluster);
    let entries = restored.insist(&restored.names()[0], &words("XRANGE {a}log - +"));
    assert_eq!(
        Vec::from_iter(entries.items().unwrap().iter().map(|it| it.items().unwrap()[0].clone())),
        ids
    );
}

#[test]
fn streams_are_whole_in_a_backup_and_in_a_copy_from_the_feed() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let run = |lines: &[&str]| {
        for line in lines {
            assert!(!cluster.insist(node, &words(line)).is_error(""), "{line}");
        }
    };
    let mut client = cluster.client(node);
    (1..=700).for_each(|n| send(&mut client, &[&format!("XADD {{a}}log {n} n {n}")]));
    (1..=700).for_each(|n| assert_eq!(answer(&mut client), format!("\"{n}-0\"")));
    // The backup may well find the cells of the trim and of the group still waiting for the sweep.
    run(&[
        "XGROUP CREATE {a}log g 0",
        "XGROUP CREATE {a}log gone 0",
        "XREADGROUP GROUP g ana COUNT 450 STREAMS {a}log >",
        "XREADGROUP GROUP gone bo STREAMS {a}log >",
        "XDEL {a}log 420 700",
        "EXPIRE {a}log 9000",
        "XGROUP CREATE empty g $ MKSTREAM",
        "XGROUP DESTROY {a}log gone",
        "XTRIM {a}log MINID 400",
    ]);
    let (file, before) = (cluster.dir().join("backup"), read_store(&mut cluster.client(node)));
    let path = file.to_str().unwrap();
    assert!(cluster.onetrip(node, &["backup", "--to", path]).unwrap().status.success());
    run(&[
        "XAUTOCLAIM {a}log g cy 0 410 COUNT 20",
        "XACK {a}log g 440 441",
        "COPY {a}log {b}log",
        "XADD {b}log MAXLEN 5 * n last",
        "XGROUP DELCONSUMER {b}log g ana",
        "RENAME empty renamed",
    ]);
    let consumer = Consumer { cursor: cluster.dir().join("cursor"), backup: Some(file.clone()) };
    let at = [cluster.node(node)];
    let copy = consumer.catch_up(&cluster.cluster().unwrap(), &at, Copy::default()).unwrap();
    let store = read_store(&mut cluster.client(node)).unwrap();
    assert!(store.len() == 3 && copy.keys == store, "the copy differs from the store");

    let restored = TestCluster::on("single-node");
    let node = &restored.names()[0];
    assert!(restored.onetrip(node, &["restore", "--from", path]).unwrap().status.success());
    assert!(read_store(&mut restored.client(node)).unwrap() == before.unwrap());
    let found = restored.insist(node, &words("SCAN 0 TYPE stream"));
    assert_eq!(found.items().unwrap()[1].items().unwrap().len(), 2);

    // One player's keys go back by ordinary commands.
    let put_back = ["restore", "--from", path, "--match", "{a}*", "--match", "empty"];
    outcome(&mut cluster.tool(&cluster.names(), &put_back)).unwrap();
    for line in [
        "XINFO STREAM {a}log",
        "XRANGE {a}log - +",
        "XINFO GROUPS {a}log",
        "XPENDING {a}log g",
        "XREADGROUP GROUP g ana STREAMS {a}log 0",
        "PEXPIRETIME {a}log",
        "XINFO STREAM empty FULL",
    ] {
        assert_eq!(
            cluster.insist(&cluster.names()[0], &words(line)),
            restored.insist(node, &words(line)),
            "{line}"
        );
    }
}
