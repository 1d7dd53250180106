//! A cluster that a release created keeps its version until the operator raises it.

use std::time::{Duration, Instant};
use std::{fs, thread};

use onetrip_lab::process::wait_for;
use onetrip_lab::resp::Value;
use serde_json::json;

use crate::expected::{Session, unpack};
use crate::nodes::Nodes;

/// The data format and the node file's version.
const OF_0_5: (u32, u8) = (14, 7);
const OF_0_7: (u32, u8) = (16, 9);

fn formats(nodes: &Nodes, name: &str) -> (u32, u8) {
    let folder = nodes.dir().join(name);
    let text = fs::read_to_string(folder.join("FORMAT")).unwrap();
    let data = text.split_whitespace().last().unwrap().parse().unwrap();
    (data, fs::read(folder.join("node")).unwrap()[0])
}

#[track_caller]
fn assert_says(nodes: &Nodes, args: &[&str], succeeds: bool, words: &str) {
    let output = nodes.onetrip(args);
    let said = String::from_utf8_lossy(if succeeds { &output.stdout } else { &output.stderr });
    assert!(output.status.success() == succeeds && said.contains(words), "{output:?}");
}

#[test]
fn folders_keep_the_old_formats_until_every_node_takes_part_in_finalizing() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let (names, last) = (&expected.members, expected.members.last().unwrap());
    let mut nodes = Nodes::start(dir, names);
    nodes.wait_until_whole();
    assert_says(&nodes, &["upgrade"], true, "active version: 0.5");
    assert_says(&nodes, &["status"], true, "`onetrip upgrade --finalize`");
    let add_region = ["region", "add", "far", "--gateways-only"];
    assert_says(&nodes, &add_region, false, "only after `onetrip upgrade --finalize`");

    nodes.kill_last();
    assert_says(&nodes, &["upgrade", "--finalize"], false, &format!("{last} does not answer"));
    names.iter().for_each(|name| assert_eq!(formats(&nodes, name), OF_0_5, "{name}"));

    nodes.kill_and_start();
    nodes.wait_until_whole();
    // This node fails to save the first of the two changes.
    let draft = nodes.dir().join(last).join("FORMAT.new");
    fs::create_dir(&draft).unwrap();
    assert_says(&nodes, &["upgrade", "--finalize"], false, "can no longer go back");
    assert_eq!(formats(&nodes, last), OF_0_5);
    nodes.kill_last();
    fs::remove_dir(draft).unwrap();

    nodes.kill_and_start();
    nodes.wait_until_whole();
    assert_says(&nodes, &["upgrade"], true, "active version: 0.5\nfinalizing was interrupted");
    for _ in 0..2 {
        assert_says(&nodes, &["upgrade", "--finalize"], true, "active version: 0.7");
        names.iter().for_each(|name| assert_eq!(formats(&nodes, name), OF_0_7, "{name}"));
    }

    // The version outlives a crash of all nodes, and an empty one learns it.
    nodes.kill();
    fs::remove_dir_all(nodes.dir().join(&names[1])).unwrap();
    nodes.kill_and_start();
    nodes.wait_until_whole();
    assert_eq!(formats(&nodes, &names[1]), OF_0_7);
    assert_says(&nodes, &["upgrade"], true, "active version: 0.7");
    nodes.session(1).assert_holds(&expected);
    nodes.session(0).assert_takes_writes();
    nodes.assert_replicas_are_alike();
}

#[test]
fn a_finalized_cluster_of_0_6_0_shuts_that_release_out_as_it_starts() {
    let (dir, expected) = unpack("0.6.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    assert_says(&nodes, &["upgrade"], true, "active version: 0.7");
    expected.members.iter().for_each(|name| assert_eq!(formats(&nodes, name), OF_0_7, "{name}"));
}

#[test]
fn a_repeat_gets_its_first_reply_across_the_finalizing() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let script = "#!lua\nreturn redis.call('INCR', KEYS[1])";
    let library = "#!lua name=shop
        redis.register_function('pay', function(keys) return redis.call('INCR', keys[1]) end)";
    let mut session = nodes.session(0);
    session.call(&["FUNCTION", "LOAD", "REPLACE", library]);
    let exchanges = [
        json!({ "sends": [["MULTI"], ["EVAL", script, "1", "n"], ["ONCE", "a", "EXEC"]],
            "reply": [1] }),
        json!({ "sends": [["ONCE", "b", "FCALL", "pay", "1", "n"]], "reply": 2 }),
    ]
    .map(|exchange| serde_json::from_value(exchange).unwrap());
    for token in ["before", "after"] {
        exchanges.iter().for_each(|exchange| session.assert_answers(exchange));
        // Its first send may have been run by release 0.4.0, which leaves no token.
        assert_eq!(session.call(&["BATCH", token, "1", "AGAIN", "290000", "0"]), "OK");
        let reply = session.0.call(&["FLUSHDB"]).unwrap();
        assert!(reply.is_error("UNKNOWN") || reply.is_error("TRYAGAIN"), "{reply}");
        assert_eq!(session.call(&["GET", "n"]), "2");
        assert_says(&nodes, &["upgrade", "--finalize"], true, "active version: 0.7");
    }
}

#[test]
fn a_pop_waits_before_the_finalizing_and_across_it() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    for (key, finalizes) in [("before", false), ("across", true)] {
        let (mut waiter, mut producer) = (nodes.session(0), nodes.session(1));
        thread::scope(|scope| {
            let pop = scope.spawn(|| waiter.call(&["ONCE", "pop", "BLPOP", key, "0"]));
            assert_eq!(producer.call(&["BLPOP", key, "0.5"]), json!(null));
            if finalizes {
                assert_says(&nodes, &["upgrade", "--finalize"], true, "active version: 0.7");
                assert_eq!(producer.call(&["BLPOP", key, "1"]), json!(null));
            }
            producer.call(&["ONCE", "push", "RPUSH", key, "job"]);
            assert_eq!(pop.join().unwrap(), json!([key, "job"]));
        });
    }
}

#[test]
fn a_pop_from_before_the_finalizing_lets_its_key_get_another_type() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let mut workers = [0, 0].map(|node| nodes.session(node));
    for worker in &mut workers {
        worker.0.send(&["BLPOP", "{new}q", "0"]);
        worker.0.flush().unwrap();
    }
    assert_eq!(nodes.session(0).call(&["BLPOP", "{new}other", "1"]), json!(null));
    assert_says(&nodes, &["upgrade", "--finalize"], true, "active version: 0.7");
    assert_eq!(nodes.session(0).call(&["BLPOP", "{new}other", "2"]), json!(null));
    let mut producer = nodes.session(1);
    producer.call(&["ONCE", "push", "RPUSH", "{new}q", "job"]);
    // This waits until a worker has the job. The other one goes on waiting.
    producer.call(&["LPOP", "{new}q"]);
    assert_eq!(producer.call(&["ONCE", "close", "HSET", "{new}q", "state", "closed"]), 1);
}

#[test]
fn new_commands_wait_for_the_finalizing() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let mut session = nodes.session(0);
    let exchanges = [
        ("XADD {new}log 1 f v", json!("1-0")),
        ("XREAD BLOCK 1 STREAMS {new}log 1", json!(null)),
        ("SET {new}gold 1 IFEQ 0", json!(null)),
        ("ZRANK {new}board ana WITHSCORE", json!(null)),
        ("HSCAN {new}bag 0 NOVALUES", json!(["0", []])),
    ];
    for (line, _) in &exchanges {
        let reply = session.0.call(&Vec::from_iter(line.split(' '))).unwrap();
        assert!(reply.to_string().contains("run `onetrip upgrade --finalize`"), "{line}: {reply}");
    }
    assert_says(&nodes, &["upgrade", "--finalize"], true, "active version: 0.7");
    // On a slow machine, a node may hear of it after the answer.
    let has_heard = || Ok(session.0.call(&["XLEN", "{new}log"])?.int());
    wait_for(Duration::from_secs(60), has_heard).unwrap().unwrap();
    for (line, reply) in exchanges {
        assert_eq!(session.call(&Vec::from_iter(line.split(' '))), reply, "{line}");
    }
}

#[test]
fn no_waiter_is_overtaken_as_the_upgrade_is_finalized() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let waiters = Vec::from_iter((0..40).map(|key| {
        let (key, mut waiter) = (format!("{{{key}}}"), nodes.session(0));
        waiter.0.send(&["ONCE", "pop", "BLPOP", &key, "0"]);
        waiter.0.flush().unwrap();
        (key, waiter)
    }));
    let mut producer = nodes.session(1);
    assert_eq!(nodes.session(0).call(&["BLPOP", "other", "1"]), json!(null));
    assert_says(&nodes, &["upgrade", "--finalize"], true, "active version: 0.7");
    // The pops move into their keys' lines within the next second.
    for (key, _waiter) in waiters {
        producer.0.send(&["ONCE", "push", "RPUSH", &key, "job"]);
        producer.0.send(&["ONCE", "delete", "DEL", &key]);
        producer.0.flush().unwrap();
        let [_, deleted] = [(); 2].map(|()| producer.0.receive().unwrap());
        assert_ne!(deleted, Value::Int(1), "the waiter for {key} was overtaken");
        thread::sleep(Duration::from_millis(25));
    }
}

#[test]
fn a_call_behind_a_load_keeps_its_deadline_before_the_finalizing() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let mut session = nodes.session(0);
    session.assert_takes_writes();
    let library = "#!lua name=dice\nredis.register_function('roll', function() return 4 end)";
    session.0.send(&["FUNCTION", "LOAD", library]);
    session.0.send(&["FCALL", "roll", "1", "n"]);
    session.0.flush().unwrap();
    let replies = [(); 2].map(|()| session.0.receive().unwrap());
    assert!(!replies.iter().any(|reply| reply.is_error("")), "{replies:?}");
}

#[test]
fn a_batch_that_0_3_0_may_have_grouped_otherwise_does_not_run_again() {
    let (dir, expected) = unpack("0.3.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let mut session = nodes.session(0);
    assert_eq!(session.call(&["SET", "{p}:gold", "100"]), "OK");
    let batch = ["BATCH order 2 AGAIN 290000 0", "FCALL level 1 {p}:level", "INCRBY {p}:gold 100"];
    batch.iter().for_each(|line| session.0.send(&Vec::from_iter(line.split(' '))));
    session.0.flush().unwrap();
    let replies = batch.map(|_| session.0.receive().unwrap());
    assert!(replies[0].is_ok() && replies[1].is_error("UNKNOWN"), "{replies:?}");
    assert_eq!(session.call(&["GET", "{p}:gold"]), "100");
}

#[test]
fn a_backup_is_a_way_back_until_finalizing_and_is_then_refused_by_older_clusters() {
    let [finalized, older] = [(); 2].map(|()| {
        let (dir, expected) = unpack("0.2.0/stopped");
        let nodes = Nodes::start(dir, &expected.members);
        nodes.wait_until_whole();
        nodes
    });
    let back_up = |name: &str, format: u32| {
        let folder = format!("{}/{name}/", finalized.dir().display());
        assert_says(&finalized, &["backup", "--to", &folder], true, "backed up");
        let manifest = std::fs::read_to_string(format!("{folder}manifest")).unwrap();
        assert!(manifest.starts_with(&format!("onetrip backup folder {format} ")));
        folder
    };
    back_up("before", 7);
    assert_says(&finalized, &["upgrade", "--finalize"], true, "active version: 0.7");
    let restore = ["restore", "--replace", "--from", &back_up("after", 9)];
    assert_says(&older, &restore, false, "no key was changed");
}

#[test]
fn both_sides_of_a_trade_go_back_before_finalizing_though_one_is_large() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let (mut session, backup) = (nodes.session(0), format!("{}/backup", nodes.dir().display()));
    session.call(&["SADD", "{giver}:bag", "sword"]);
    let push = [&["RPUSH", "{taker}:log"][..], &["entry"; 5_000]].concat();
    (0..4).for_each(|_| _ = session.call(&push));
    assert_says(&nodes, &["backup", "--to", &backup], true, "backed up");
    assert_eq!(session.call(&["SMOVE", "{giver}:bag", "{taker}:bank", "sword"]), json!(1));
    let restore = ["restore", "--from", &backup, "--match", "{giver}*", "--match", "{taker}*"];
    assert_says(&nodes, &restore, true, "put back 2 keys, and deleted 1");
    assert_eq!(session.call(&["EXISTS", "{giver}:bag", "{taker}:bank"]), json!(1));
    assert_eq!(session.call(&["LLEN", "{taker}:log"]), json!(20_000));
}

#[test]
fn a_node_that_starts_after_the_finalizing_doubts_what_was_sent_before_it() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let mut nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let library = "#!lua name=shop
        redis.register_function('pay', function(keys) return redis.call('INCR', keys[1]) end)";
    let call = ["ONCE", "t", "FCALL", "pay", "1", "n"];
    nodes.session(0).call(&["FUNCTION", "LOAD", "REPLACE", library]);
    assert_eq!(nodes.session(0).call(&call), json!(1));
    assert_says(&nodes, &["upgrade", "--finalize"], true, "active version: 0.7");
    nodes.kill_and_start();
    nodes.wait_until_whole();
    let mut session = nodes.session(0);
    session.call(&["FUNCTION", "FLUSH"]);
    assert_eq!(session.call(&["BATCH", "t", "1", "AGAIN", "290000", "0"]), "OK");
    let reply = session.0.call(&["FLUSHDB"]).unwrap();
    assert!(reply.is_error("UNKNOWN") || reply.is_error("TRYAGAIN"), "{reply}");
    assert_eq!(session.call(&call), json!(1));
    assert_eq!(session.call(&["GET", "n"]), "1");
}

#[test]
fn a_repeat_loses_a_watch_that_an_earlier_release_may_have_taken() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let mut session = nodes.session(0);
    session.assert_takes_writes();
    let mut send = |lines: &str| {
        lines.split(',').for_each(|line| session.0.send(&Vec::from_iter(line.split(' '))));
        session.0.flush().unwrap();
        lines
            .split(',')
            .for_each(|line| assert!(!session.0.receive().unwrap().is_error(""), "{line}"));
    };
    // Release 0.4.0 leaves the read's token, and no mark.
    send("BATCH read 6,PING,GET read,PING,PING,PING,PING");
    send("BATCH read 6 AGAIN 290000 0,WATCH read,GET read,MULTI,INCR read,EXEC,PING");
    send("BATCH new 6,WATCH new,GET new,MULTI,INCR new,EXEC,PING");
    assert_eq!(session.call(&["MGET", "read", "new"]), json!([null, "1"]));
}

#[test]
fn a_new_cluster_doubts_the_token_of_a_call_that_a_backup_has_brought() {
    let (dir, expected) = unpack("0.2.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let library = "#!lua name=shop
        redis.register_function('pay', function(keys) return redis.call('INCR', keys[1]) end)";
    let call = ["ONCE", "t", "PX", "600000", "FCALL", "pay", "1", "n"];
    let (mut session, backup) = (nodes.session(0), format!("{}/backup", nodes.dir().display()));
    session.call(&["FUNCTION", "LOAD", "REPLACE", library]);
    assert_eq!(session.call(&call), json!(1));
    session.call(&["FUNCTION", "LOAD", "REPLACE", &format!("{library} -- changed")]);
    assert_says(&nodes, &["backup", "--to", &backup], true, "backed up");

    let (_lab, mut session) = crate::restored_from(backup.as_ref());
    assert_eq!(session.call(&call), json!(1));
    // The same call of release 0.4.0 would have left another fingerprint, as this one has.
    let reply = session.0.call(&[&call[..], &["other"]].concat()).unwrap();
    assert!(reply.is_error("UNKNOWN this ONCE token"), "{reply}");
    assert_eq!(session.call(&["GET", "n"]), "1");
}

/// Such a release took no token for these commands, so only a repeat's age can show that it ran.
#[test]
fn a_repeat_runs_no_effect_again_on_the_folders_or_the_backup_of_an_earlier_release() {
    let assert_doubts = |mut session: Session| {
        assert_eq!(session.call(&["SET", "later", "1"]), "OK");
        for command in ["FLUSHDB", "FUNCTION FLUSH"] {
            assert_eq!(session.call(&["BATCH", command, "1", "AGAIN", "60000", "0"]), "OK");
            let reply = session.0.call(&Vec::from_iter(command.split(' '))).unwrap();
            assert!(reply.is_error("UNKNOWN"), "{command} got {reply}");
        }
        assert_eq!(session.call(&["GET", "later"]), "1");
        session
    };
    let assert_publishes_once = |mut session: Session, mut subscriber: Session| {
        subscriber.call(&["SUBSCRIBE", "news"]);
        assert_eq!(session.call(&["BATCH", "news", "1", "AGAIN", "60000", "0"]), "OK");
        session.0.call(&["PUBLISH", "news", "again"]).unwrap();
        session.call(&["PUBLISH", "news", "new"]);
        let message = subscriber.0.receive().unwrap().to_string();
        assert!(!message.contains("again"), "{message}");
    };
    let (dir, expected) = unpack("0.4.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    assert_publishes_once(assert_doubts(nodes.session(0)), nodes.session(0));

    // A backup that is taken just after the upgrade must pass the doubt on.
    let upgraded = nodes.dir().join("upgraded");
    assert_says(&nodes, &["upgrade", "--finalize"], true, "active version: 0.7");
    assert_says(&nodes, &["backup", "--to", upgraded.to_str().unwrap()], true, "backed up");
    let archives = ["0.1.0/backup", "0.4.0/backup"].map(|archive| unpack(archive).0);
    for backup in archives.iter().map(|dir| dir.path().join("game.backup")).chain([upgraded]) {
        let (lab, session) = crate::restored_from(&backup);
        let subscriber = Session::open(&lab.cluster().unwrap().nodes[0].resp);
        assert_publishes_once(assert_doubts(session), subscriber);
    }
}

/// Redis keeps such a waiter blocked until its time is over.
#[test]
fn a_paused_nodes_waiter_gets_no_final_error_for_a_key_that_has_become_a_string() {
    let (dir, expected) = unpack("0.4.0/stopped");
    let mut nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    let (mut waiter, mut neighbour) = (nodes.session(2), nodes.session(2));
    waiter.0.send(&["BLPOP", "jobs", "4"]);
    waiter.0.flush().unwrap();
    let time_is_over = Instant::now() + Duration::from_millis(4300);
    // Some round trips pass, so that its first try is over.
    for _ in 0..10 {
        assert_eq!(neighbour.call(&["EXISTS", "jobs"]), 0);
        thread::sleep(Duration::from_millis(100));
    }
    nodes.signal(2, libc::SIGSTOP);
    assert_eq!(nodes.session(0).call(&["SET", "jobs", "none"]), "OK");
    thread::sleep(time_is_over.saturating_duration_since(Instant::now()));
    nodes.signal(2, libc::SIGCONT);
    let reply = waiter.0.receive().unwrap();
    assert!(!reply.is_error("WRONGTYPE"), "{reply:?}");
}
