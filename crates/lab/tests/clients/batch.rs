//! BATCH, on which the packages in `clients/` rely.

use onetrip_commands::restore::RESTORING;
use onetrip_commands::{late, sha1_hex};
use onetrip_lab::{Fault, UpOptions};
use onetrip_protocol::client::TOO_MANY_LONG_READS;
use onetrip_protocol::deadline;
use onetrip_protocol::spare::NONE_TO_SPARE;

use crate::Cluster;
use crate::gates::{close_tag, refused_once};
use crate::wire::Wire;

fn open(cluster: &Cluster, node: usize) -> Wire {
    Wire::open(&cluster.node(node).resp)
}

#[test]
fn a_batch_that_is_sent_again_gets_its_first_replies_and_changes_nothing() {
    let cluster = Cluster::start("three-regions", |options| options.set("shards", 4));
    let commands = [
        ("GET {a}n", "$-1"),
        ("INCR b", ":1"),
        ("INCR {a}n", ":1"),
        ("HSET {a}n f v", "-WRONGTYPE"),
        ("EVAL \"return redis.call('INCRBY', KEYS[1], 10)\" 1 {a}n", ":11"),
        ("GET c", "$-1"),
        ("NOSUCH b", "-ERR unknown"),
        ("MSET b 5 c 6", "+OK"),
        ("PING", "+PONG"),
        ("MULTI", "+OK"),
        ("INCR b", "+QUEUED"),
        ("INCR {a}n", "+QUEUED"),
        ("EXEC", "*2"),
        ("ONCE own INCR c", ":7"),
        ("INCR c", ":8"),
        ("GET {a}n", "$12"),
    ];
    for (node, header) in [(0, "BATCH t 16"), (2, "BATCH t 16 AGAIN 50 0")] {
        open(&cluster, node).expect(&[&[(header, "+OK")], &commands[..]].concat());
    }
    open(&cluster, 1).expect(&[("GET {a}n", "$12"), ("GET b", "$6"), ("GET c", "$8")]);
}

#[test]
fn nothing_runs_behind_a_failed_command_of_its_tags_until_the_repeat() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut wire = open(&cluster, 0);
    wire.expect(&[
        ("BATCH t 4", "+OK"),
        ("SET {other} 1", "+OK"),
        (&format!("{} SET {{a}}save 1", refused_once(&cluster)), "-TRYAGAIN"),
        ("SET {a}unlocked 1", "-TRYAGAIN"),
        ("DBSIZE", "-TRYAGAIN"),
        ("GET {a}unlocked", "$-1"),
        ("BATCH t 4 AGAIN 50 1", "+OK"),
        ("SET {other} 1", "+SKIPPED"),
        ("ONCE accepted SET {a}save 1", "+OK"),
        ("SET {a}unlocked 1", "+OK"),
        ("DBSIZE", ":3"),
    ]);
}

#[test]
fn a_read_is_not_answered_ahead_of_a_failed_read_of_its_tag() {
    // In one shard, the failing read is no transaction.
    let cluster = Cluster::start("single-node", |options| options.set("shards", 1));
    close_tag(&cluster, "closed");
    open(&cluster, 0).expect(&[
        ("BATCH t 4", "+OK"),
        ("GET {a}gold", "$-1"),
        ("MGET {a}version {closed}version", "-TRYAGAIN"),
        ("GET {a}save", "-TRYAGAIN"),
        ("GET {other}", "$-1"),
    ]);
}

#[test]
fn a_block_whose_watch_was_lost_gets_its_first_reply_or_is_aborted() {
    let cluster = Cluster::start("three-regions", |options| options);
    let block =
        |header, reply| [(header, "+OK"), ("MULTI", "+OK"), ("INCR n", "+QUEUED"), ("EXEC", reply)];
    let (mut here, mut there) = (open(&cluster, 0), open(&cluster, 1));
    here.expect(&[("WATCH guard", "+OK")]);
    here.expect(&block("BATCH ran 3", "*1"));
    there.expect(&block("BATCH ran 3 AGAIN 50 0 LOSTWATCH", "*1"));
    there.expect(&block("BATCH lost 3 AGAIN 50 0 LOSTWATCH", "*-1"));
    // The first send of that one arrives after all.
    here.expect(&block("BATCH lost 3", "*-1"));
    here.expect(&[("GET n", "$1")]);
    // The block that comes after an UNWATCH relies on no watch.
    there.expect(&[("BATCH free 4 LOSTWATCH", "+OK"), ("UNWATCH", "+OK")]);
    there.expect(&block("", "*1")[1..]);
}

#[test]
fn a_repeat_has_the_same_groups_whether_or_not_a_script_is_known() {
    let cluster = Cluster::start("single-node", |options| options);
    let script = format!("return 1 --{}", "x".repeat(60_000));
    let by_hash = format!("EVALSHA {} 1 {{a}}n", sha1_hex(script.as_bytes()));
    // With their sources, these are more than a round or one request may have.
    let counts = Vec::from_iter((1..=100).map(|count| format!(":{count}")));
    let pairs = counts.iter().map(|count| [(&by_hash[..], "-NOSCRIPT"), ("INCR {a}n", &count[..])]);
    let commands = Vec::from_iter(pairs.flatten());
    let mut wire = open(&cluster, 0);
    wire.expect(&[&[("BATCH t 200", "+OK")], &commands[..]].concat());
    wire.call(&["SCRIPT", "LOAD", &script]);
    wire.expect(&[&[("BATCH t 200 AGAIN 50 0", "+OK")], &commands[..]].concat());
    wire.expect(&[("GET {a}n", "$100"), ("BATCH known 100", "+OK")]);
    wire.expect(&[(&by_hash[..], ":1"); 100]);
}

#[test]
fn a_scripts_own_error_invites_no_repeat() {
    let cluster = Cluster::start("single-node", |options| options);
    open(&cluster, 0).expect(&[
        ("BATCH read 1", "+OK"),
        ("EVAL_RO \"return {err='TRYAGAIN at nine'}\" 1 a", "-ERR the script returned: TRYAGAIN"),
        ("BATCH t 4", "+OK"),
        ("ONCE own EVAL \"return {err='TRYAGAIN at nine'}\" 1 a", "-ERR the script returned: TRY"),
        ("EVAL \"return {err='UNKNOWN_ITEM'}\" 1 a", "-UNKNOWN_ITEM"),
        ("EVAL \"return redis.error_reply('UNKNOWN item')\" 1 a", "-ERR the script returned: UNK"),
        ("DBSIZE", ":0"),
    ]);
}

#[test]
fn a_script_that_returns_the_words_of_a_leaders_refusal_is_not_taken_for_refused() {
    let cluster = Cluster::start("single-node", |options| options);
    let pay = "\"redis.call('INCR', KEYS[1]) return redis.error_reply(ARGV[1])\"";
    let refusals =
        [deadline::REFUSAL, late::REFUSAL, TOO_MANY_LONG_READS, NONE_TO_SPARE, RESTORING];
    let marked = "-ERR the script returned: TRYAGAIN";
    for (n, why) in refusals.into_iter().enumerate() {
        for key in [format!("{{a}}{n}"), format!("untagged{n}")] {
            let paying = format!("ONCE {key} EVAL {pay} 1 {key} \"TRYAGAIN {why}\"");
            let reading = format!("EVAL_RO \"return {{err=ARGV[1]}}\" 1 {key} \"TRYAGAIN {why}\"");
            for again in ["", "AGAIN 5 0"] {
                open(&cluster, 0).expect(&[
                    (&format!("BATCH {key} 2 {again}"), "+OK"),
                    (&paying, marked),
                    (&format!("INCR {key}"), ":2"),
                    (&format!("BATCH read{key} 2"), "+OK"),
                    (&reading, marked),
                    (&format!("GET {key}"), "$2"),
                ]);
            }
        }
    }
}

#[test]
fn a_repeat_runs_neither_a_script_that_was_unknown_nor_a_flush() {
    let cluster = Cluster::start("single-node", |options| options);
    let script = "return redis.call('INCR', KEYS[1])";
    let by_hash = format!("EVALSHA {} 1 n", sha1_hex(script.as_bytes()));
    open(&cluster, 0).expect(&[
        ("BATCH flush 2", "+OK"),
        ("FLUSHDB", "+OK"),
        ("SET kept 1", "+OK"),
        ("BATCH flush 2 AGAIN 50 0", "+OK"),
        ("FLUSHDB", "+OK"),
        ("SET kept 1", "+OK"),
        ("GET kept", "$1"),
        ("BATCH hash 1", "+OK"),
        (&by_hash, "-NOSCRIPT"),
        (&format!("EVAL \"{script}\" 1 n"), ":1"),
        ("BATCH hash 1 AGAIN 50 0", "+OK"),
        (&by_hash, "-NOSCRIPT"),
        ("GET n", "$1"),
    ]);
}

#[test]
fn commands_that_are_too_much_for_one_block_run_in_smaller_ones() {
    let cluster = Cluster::start("single-node", |options| options);
    let fields: String = (0..2000).map(|field| format!(" {field} v")).collect();
    let fills = Vec::from_iter((0..10).map(|hash| format!("HSET {{a}}{hash}{fields}")));
    for header in ["BATCH t 14", "BATCH t 14 AGAIN 50 0"] {
        let mut exchanges = vec![(header, "+OK"), ("INCR {a}n", ":1"), ("INCR b", ":1")];
        exchanges.extend(fills.iter().map(|fill| (&fill[..], ":2000")));
        exchanges.push(("EVAL \"return redis.call('GET', 'undeclared')\" 1 {a}n", "-ERR"));
        exchanges.push(("INCR {a}n", ":2"));
        open(&cluster, 0).expect(&exchanges);
    }
    // A repeat that went through all the blocks again might never get to the last in its time.
    let mut exchanges = vec![("BATCH t 14 AGAIN 50 13", "+OK"), ("INCR {a}n", "+SKIPPED")];
    exchanges.push(("INCR b", "+SKIPPED"));
    exchanges.extend(fills.iter().map(|fill| (&fill[..], "")));
    exchanges.push(("EVAL \"return redis.call('GET', 'undeclared')\" 1 {a}n", ""));
    exchanges.extend([("INCR {a}n", ":2"), ("GET {a}n", "$2")]);
    open(&cluster, 0).expect(&exchanges);
}

#[test]
fn a_late_or_malformed_batch_is_refused() {
    let cluster = Cluster::start("single-node", |options| options.set("once_ttl_s", 20));
    open(&cluster, 0).expect(&[
        ("BATCH t 1 AGAIN 10001 0", "-ERR it is too late"),
        ("INCR n", "-TRYAGAIN"),
        ("BATCH t -1", "-ERR use BATCH"),
        ("BATCH t 1 AGAIN 5", "-ERR use BATCH"),
        (&format!("BATCH {} 1", "t".repeat(129)), "-ERR use BATCH"),
        ("BATCH t 0", "+OK"),
        ("BATCH t 1", "+OK"),
        ("BATCH u 1", "-ERR BATCH is not allowed"),
        ("GET n", "$-1"),
    ]);
}

#[test]
fn a_long_batch_keeps_each_tags_order_and_survives_a_restart() {
    let cluster = Cluster::start("single-node", |options| options);
    let lines = Vec::from_iter(
        (0..20_000)
            .map(|place| (format!("APPEND {{{}}}s x", place % 7), format!(":{}", place / 7 + 1))),
    );
    for header in ["BATCH t 20000", "BATCH t 20000 AGAIN 50 0"] {
        let mut exchanges = vec![(header, "+OK")];
        exchanges.extend(lines.iter().map(|(command, reply)| (&command[..], &reply[..])));
        open(&cluster, 0).expect(&exchanges);
        let nodes = vec![cluster.node(0).name];
        cluster.fault(Fault::Kill { nodes: nodes.clone() }).unwrap();
        cluster.fault(Fault::Start { nodes, env: Vec::new() }).unwrap();
        cluster.onetrip(&cluster.node(0).name, &["status", "--wait", "60"]).unwrap();
    }
    open(&cluster, 0).expect(&[("STRLEN {0}s", ":2858")]);
}

#[test]
fn a_watch_does_not_begin_ahead_of_a_write_that_is_left_to_the_repeat() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = open(&cluster, 0);
    let failing = format!("{} INCR n", refused_once(&cluster));
    for (header, write, reply) in
        [("BATCH t 5", &failing[..], "-TRYAGAIN"), ("BATCH t 5 AGAIN 50 0", "ONCE t INCR n", "*1")]
    {
        let replies = wire.pipeline(&[header, write, "WATCH n", "MULTI", "INCR n", "EXEC"]);
        assert!(replies[5].text.starts_with(reply), "{replies:?}");
    }
}

/// These form a group that has two tags and builds a key, and so is run apart. The first zeroes
/// `{ana}gold`.
const RUN_APART: [&str; 2] = [
    "MSET {ana}gold 0 {bob}gold 100",
    "EVAL \"return redis.call('INCR', KEYS[1] .. ':count')\" 1 {bob}gifts",
];
const SALE: [&str; 3] = ["MULTI", "INCR sold", "EXEC"];

#[test]
fn a_block_does_not_overtake_a_write_to_its_watched_key() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = open(&cluster, 0);
    wire.expect(&[("WATCH {ana}gold", "+OK")]);
    let replies = wire.pipeline(&[&["BATCH t 5"], &RUN_APART[..], &SALE].concat());
    assert_eq!([1, 2, 5].map(|at| &replies[at].text[..]), ["+OK", ":1", "*-1"]);
}

#[test]
fn a_last_watch_does_not_overtake_a_write_to_its_key() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = open(&cluster, 0);
    let replies = wire.pipeline(&[&["BATCH t 3"], &RUN_APART[..], &["WATCH {ana}gold"]].concat());
    assert_eq!([1, 2, 3].map(|at| &replies[at].text[..]), ["+OK", ":1", "+OK"]);
    assert_eq!(wire.pipeline(&SALE)[2].text, "*1");
}

#[test]
fn a_write_to_a_watched_key_does_not_overtake_a_block_that_is_left_to_the_repeat() {
    let cluster = Cluster::start("three-regions", |options| UpOptions {
        nodes_per_region: Some(2),
        ..options.set("request_timeout_ms", 4000)
    });
    let nodes = cluster.cluster().unwrap().nodes;
    let address = &nodes.iter().find(|node| node.name == "us-east-1").unwrap().resp;
    // That stops half of the shards.
    let nodes = Vec::from_iter(["us-east-2", "us-west-2", "eu-2"].map(String::from));
    cluster.fault(Fault::Pause { nodes }).unwrap();
    let reads = Vec::from_iter((0..40).map(|key| format!("GET {key}")));
    // Otherwise every command would wait for all before it anyway.
    let by_tag = || {
        let mut wire = Wire::open(address);
        wire.expect(&[("CLIENT ORDER TAG", "+OK")]);
        wire
    };
    let pairs = (0..20).find_map(|_| {
        let replies = by_tag().pipeline(&reads);
        let (served, stopped): (Vec<_>, Vec<_>) =
            (0..reads.len()).partition(|&key| replies[key].text == "$-1");
        Some(Vec::from_iter(served.into_iter().zip(stopped))).filter(|pairs| !pairs.is_empty())
    });
    let begin = |(served, stopped)| {
        let mut wire = by_tag();
        // The batch keeps its mark in the shard of its token.
        wire.write(format!("BATCH {served} 5\r\nWATCH {served}\r\n").as_bytes()).unwrap();
        wire.write(format!("MULTI\r\nINCR {stopped}\r\nEXEC\r\n").as_bytes()).unwrap();
        (wire, served)
    };
    let mut batches = Vec::from_iter(pairs.expect("no shard serves").into_iter().map(begin));
    // So the writes have time left when the blocks have none.
    std::thread::sleep(std::time::Duration::from_secs(3));
    for (wire, served) in &mut batches {
        wire.write(format!("SET {served} 1\r\n").as_bytes()).unwrap();
    }
    for (mut wire, _) in batches {
        let [.., block, write] = [(); 6].map(|()| wire.read().unwrap().text);
        assert!(!block.starts_with('-') || write.starts_with("-TRYAGAIN"), "{block}, then {write}");
    }
}
