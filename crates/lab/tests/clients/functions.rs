//! FUNCTION, FCALL and the flags of scripts.

use onetrip_commands::sha1_hex;
use onetrip_lab::{Fault, UpOptions};

use crate::Cluster;
use crate::cluster::patient;
use crate::wire::Wire;

const LIBRARY: &str = "#!lua name=shop\r
local bonus = 1
redis.register_function('pay', function(keys, args)
  return redis.call('INCRBY', keys[1], args[#args] + bonus)
end)
redis.register_function{function_name = 'peek', flags = {'no-writes'}, callback = function(keys)
  return redis.call('GET', keys[1])
end} -- and no newline";

#[test]
fn every_node_calls_the_library_that_was_last_loaded() {
    let cluster = Cluster::start("three-regions", |options| options);
    let [mut admin, mut game] = [0, 2].map(|at| Wire::open(&cluster.node(at).resp));
    game.expect(&[("FCALL pay 1 gold 5", "-ERR Function not found")]);
    assert_eq!(admin.call(&["FUNCTION", "LOAD", LIBRARY]).text, "$shop");
    game.expect(&[
        ("ONCE t FCALL pay 1 gold 5", ":6"),
        ("ONCE t FCALL pay 1 gold 5", ":6"),
        ("FCALL_RO pay 1 gold 5", "-ERR Can not execute a script with write flag"),
        ("FCALL pay 1", "-ERR Number of keys can't be greater"),
        ("MULTI", "+OK"),
        ("FCALL_RO peek 1 gold", "+QUEUED"),
    ]);
    assert_eq!(game.call(&["EXEC"]).items[0].text, "$6");

    for (library, error) in [
        (LIBRARY, "-ERR Library 'shop' already exists"),
        (&LIBRARY.replace("shop", "other"), "-ERR Function p"),
        ("return 1", "-ERR Missing library metadata"),
        ("#!lua name=empty\nlocal a = 1", "-ERR No functions registered"),
        ("#!lua name=broken\n(", "-ERR"),
    ] {
        let reply = admin.call(&["FUNCTION", "LOAD", library]).text;
        assert!(reply.starts_with(error), "{reply}");
    }
    let changed = LIBRARY.replace("bonus = 1", "bonus = 100");
    assert_eq!(admin.call(&["FUNCTION", "LOAD", "REPLACE", &changed]).text, "$shop");
    game.expect(&[("FCALL pay 1 gold 5", ":111"), ("FUNCTION LIST LIBRARYNAME s* WITHCODE", "*1")]);
    admin.expect(&[("FUNCTION DELETE shop", "+OK"), ("FUNCTION DELETE shop", "-ERR Library not")]);
    game.expect(&[("FCALL pay 1 gold 5", "-ERR Function not found")]);
}

#[test]
fn a_batch_that_is_repeated_after_its_library_has_changed_takes_effect_once() {
    let cluster = Cluster::start("single-node", |options| options);
    let [mut admin, mut game] = [0, 0].map(|at| Wire::open(&cluster.node(at).resp));
    let mut send = |key: &str, again: &str| {
        let lines = [
            format!("BATCH {key} 5{again}"),
            format!("FCALL PAY 1 {key} 5"),
            format!("INCRBY {key} 10"),
            "MULTI".into(),
            format!("FCALL pay 1 {key} 1"),
            "EXEC".into(),
        ];
        game.write((lines.join("\r\n") + "\r\n").as_bytes()).unwrap();
        let replies = lines.map(|_| game.read().unwrap());
        [&replies[1], &replies[2], &replies[5].items[0]].map(|reply| reply.text.clone())
    };
    let missing = ["-ERR Function not found", ":10", "-ERR Function not found"];
    assert_eq!(send("gems", ""), missing);
    admin.call(&["FUNCTION", "LOAD", LIBRARY]);
    assert_eq!(send("gems", " AGAIN 1 0"), missing);
    assert_eq!(send("gold", ""), [":6", ":16", ":18"]);
    admin.expect(&[("FUNCTION DELETE shop", "+OK")]);
    assert_eq!(send("gold", " AGAIN 1 0"), [":6", ":16", ":18"]);
    admin.expect(&[("GET gems", "$10"), ("GET gold", "$18")]);
}

#[test]
fn a_script_that_is_flagged_not_to_write_cannot() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    for (line, start) in [
        ("#!lua", ":1"),
        ("#!lua flags=allow-oom", ":2"),
        ("#!lua flags=no-writes", "-ERR Write commands are not allowed"),
        ("#!lua flags=fast", "-ERR Unexpected flag"),
        ("#!python", "-ERR Unexpected engine"),
    ] {
        let script = format!("{line}\nreturn redis.call('INCR', KEYS[1])");
        let sha = wire.call(&["SCRIPT", "LOAD", &script]).text;
        let reply = wire.call(&["EVALSHA", &sha[1..], "1", "n"]).text;
        assert!(reply.starts_with(start), "{line}: {reply}");
    }
}

fn load_version(wire: &mut Wire, version: &str) {
    let library = format!(
        "#!lua name=notes\nredis.register_function('note', function(keys) \
         return redis.call('APPEND', keys[1], '{version} ') end)"
    );
    assert_eq!(wire.insist(&["FUNCTION", "LOAD", "REPLACE", &library]), "$notes");
}

fn cut_off(cluster: &Cluster, node: usize) {
    cluster.fault(Fault::Cut { regions: vec![cluster.node(node).region], one_way: false }).unwrap();
}

#[test]
fn a_queued_call_runs_the_code_that_its_exec_finds() {
    let cluster = Cluster::start("single-node", |options| options);
    let [mut admin, mut game] = [0, 0].map(|at| Wire::open(&cluster.node(at).resp));
    load_version(&mut admin, "old");
    game.expect(&[("MULTI", "+OK"), ("FCALL note 1 log", "+QUEUED")]);
    load_version(&mut admin, "new");
    game.expect(&[("EXEC", "*1"), ("GET log", "$new")]);
}

#[test]
fn a_call_that_is_held_up_does_not_run_old_code_after_the_new() {
    let cluster = Cluster::start("three-regions", |it| it.set("leader_regions", "us-east"));
    let [mut admin, mut game] = [0, 2].map(|at| Wire::open(&cluster.node(at).resp));
    load_version(&mut admin, "old");
    game.insist(&["FCALL", "note", "1", "other"]);
    cut_off(&cluster, 2);
    game.write(b"FCALL note 1 log\r\n").unwrap();
    load_version(&mut admin, "new");
    admin.insist(&["ONCE", "t", "FCALL", "note", "1", "log"]);
    cluster.fault(Fault::Heal).unwrap();
    game.read().unwrap();
    let log = admin.insist(&["GET", "log"]);
    assert!(log.ends_with("new "), "{log}");
}

/// If each load held its connection for a second, every attempt would run out of time. On a starved
/// machine some may.
#[test]
fn writes_behind_many_loads_keep_their_deadlines() {
    let cluster = Cluster::start("single-node", |options| options);
    let load = |n| {
        format!(
            r##"FUNCTION LOAD "#!lua name=l{n}\nredis.register_function('f{n}', function() return {n} end)""##
        )
    };
    let is_in_time = |first: usize| {
        let mut lines = Vec::from_iter((first..first + 12).map(load));
        lines.extend([format!("INCR n{first}"), format!("FCALL f{} 1 n", first + 5)]);
        let replies = Wire::open(&cluster.node(0).resp).pipeline(&lines);
        let replies = Vec::from_iter(replies.iter().map(|reply| &reply.text[..]));
        if replies.iter().any(|it| it.starts_with("-TRYAGAIN") || it.starts_with("-UNKNOWN")) {
            return false;
        }
        let names = (first..first + 12).map(|n| format!("$l{n}"));
        assert_eq!(replies, Vec::from_iter(names.chain([1, first + 5].map(|n| format!(":{n}")))));
        true
    };
    assert!((0..8).map(|attempt| 12 * attempt).any(is_in_time), "every attempt was refused");
}

#[test]
fn a_script_becomes_known_though_its_first_storing_has_failed() {
    let cluster = Cluster::start("three-regions", |options| {
        options.set("leader_regions", "us-east").set("request_timeout_ms", 3000)
    });
    let [mut other, mut game] = [0, 2].map(|at| Wire::open(&cluster.node(at).resp));
    let (script, sha) = ("return 7", sha1_hex(b"return 7"));
    // On a crowded machine, the node may have lost its lease before it reads the EVAL.
    let mut is_taken = false;
    while !is_taken {
        game.insist(&["SET", "ready", "1"]);
        cut_off(&cluster, 2);
        is_taken = !game.call(&["EVAL", script, "0"]).text.contains("majority of regions lately");
        cluster.fault(Fault::Heal).unwrap();
    }
    other.until(&["EVALSHA", &sha, "0"], |reply| reply == ":7");
}

#[test]
fn a_call_that_follows_a_write_behind_a_load_runs_the_new_code() {
    let cluster = Cluster::start("single-node", |options| options);
    let [mut deployer, mut caller] = [(); 2].map(|()| Wire::open(&cluster.node(0).resp));
    let load = |version| {
        let code = format!("redis.register_function('version', function() return {version} end)");
        format!("FUNCTION LOAD REPLACE \"#!lua name=shop\\n{code}\"")
    };
    deployer.expect(&[(&load(1), "$shop"), ("FCALL version 1 schema", ":1")]);
    deployer.write(format!("{}\r\nSET schema 2\r\n", load(2)).as_bytes()).unwrap();
    let began = std::time::Instant::now();
    while caller.call(&["GET", "schema"]).text != "$2" {
        assert!(began.elapsed().as_secs() < 60, "the write never took effect");
    }
    caller.expect(&[("FCALL version 1 schema", ":2")]);
}

#[test]
fn a_call_of_a_missing_function_leaves_its_token_unspent() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    let refused = ("ONCE t FCALL pay 1 gold 5", "-ERR Function not found");
    wire.expect(&[refused, ("BATCH b 1", "+OK"), refused]);
    wire.call(&["FUNCTION", "LOAD", LIBRARY]);
    wire.expect(&[("BATCH b 1 AGAIN 5 0", "+OK"), refused]);
    wire.expect(&[("ONCE t FCALL pay 1 gold 5", ":6"), ("FUNCTION DELETE shop", "+OK")]);
    wire.expect(&[("ONCE t FCALL pay 1 gold 5", ":6")]);
}

#[test]
fn a_send_that_lay_in_a_paused_node_does_not_run_after_its_repeat_has_found_no_script() {
    let cluster =
        Cluster::start("three-regions", |it| patient(it).set("leader_regions", "us-east"));
    let script = "return redis.call('INCR', KEYS[1])";
    let call = ["ONCE", "t", "EVALSHA", &sha1_hex(script.as_bytes()), "1", "{a}gold"];
    let [mut repeating, mut paused] = [1, 2].map(|at| Wire::open(&cluster.node(at).resp));
    paused.insist(&["SET", "{a}gold", "0"]);
    let nodes = vec![cluster.node(2).name];
    cluster.fault(Fault::Pause { nodes: nodes.clone() }).unwrap();
    paused.write(format!("{}\r\n", call.join(" ")).as_bytes()).unwrap();
    assert!(repeating.insist(&call).starts_with("-NOSCRIPT"));
    repeating.insist(&["SCRIPT", "LOAD", script]);
    cluster.fault(Fault::Resume { nodes }).unwrap();
    let reply = paused.read().unwrap().text;
    assert!(reply.starts_with('-'), "{reply}");
    assert_eq!(repeating.insist(&["GET", "{a}gold"]), "$0");
    assert_eq!([paused.insist(&call), repeating.insist(&call)], [":1", ":1"]);
}

#[test]
fn errors_name_their_function_and_a_listing_ignores_case() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    let library = "#!lua name=Shop\nredis.register_function('Buy', function() error('poor') end)";
    wire.call(&["FUNCTION", "LOAD", library]);
    wire.expect(&[
        ("FCALL buy 0", "-ERR user_function:2: poor script: Buy, on @user_function:2."),
        ("FUNCTION LIST LIBRARYNAME sH*", "*1"),
    ]);
}

#[test]
fn a_call_that_is_held_up_beyond_a_change_does_not_run_the_old_code() {
    let cluster = Cluster::start("three-regions", |it| {
        it.set("leader_regions", "us-east").set("request_timeout_ms", 12_000)
    });
    let [mut admin, mut game] = [0, 2].map(|at| Wire::open(&cluster.node(at).resp));
    load_version(&mut admin, "old");
    game.insist(&["FCALL", "note", "1", "other"]);
    cut_off(&cluster, 2);
    game.write(b"FCALL note 1 log\r\n").unwrap();
    load_version(&mut admin, "new");
    let before = admin.insist(&["GET", "log"]);
    cluster.fault(Fault::Heal).unwrap();
    game.read().unwrap();
    let after = admin.insist(&["GET", "log"]);
    assert!(before == "$-1" && ["$-1", "$new "].contains(&&*after), "{before}, then {after}");
}

#[test]
fn a_script_becomes_known_though_its_node_dies_before_it_could_store_it() {
    let cluster = Cluster::start("three-regions", |options| UpOptions {
        nodes_per_region: Some(2),
        ..options.set("request_timeout_ms", 4000)
    });
    let nodes = Vec::from_iter(["us-east-2", "us-west-2", "eu-2"].map(String::from));
    let open = |name: &str| {
        let all = cluster.cluster().unwrap().nodes;
        Wire::open(&all.iter().find(|node| node.name == name).unwrap().resp)
    };
    // That stops half of the shards.
    cluster.fault(Fault::Pause { nodes: nodes.clone() }).unwrap();
    let mut answered = Vec::new();
    for round in 0.. {
        assert!(round < 20, "no shard serves");
        let scripts = Vec::from_iter((0..40).map(|n| format!("return({round}{n})")));
        let calls = Vec::from_iter(scripts.iter().map(|it| format!("EVAL {it} 1 {it}")));
        let mut wire = open("us-east-1");
        // Otherwise every call would wait for the first whose shard is stopped.
        wire.expect(&[("CLIENT ORDER TAG", "+OK")]);
        let replies = wire.pipeline(&calls).into_iter().zip(scripts);
        answered.extend(replies.filter(|(reply, _)| reply.text.starts_with(':')).map(|it| it.1));
        if answered.len() >= 10 {
            break;
        }
    }
    cluster.fault(Fault::Kill { nodes: vec!["us-east-1".into()] }).unwrap();
    cluster.fault(Fault::Resume { nodes }).unwrap();
    let mut other = open("eu-2");
    for sha in answered.iter().map(|script| sha1_hex(script.as_bytes())) {
        other.until(&["EVALSHA", &sha, "0"], |reply| reply.starts_with(':'));
    }
}

#[test]
fn raising_a_short_timeout_refuses_no_call() {
    let cluster = Cluster::start("single-node", |it| it.set("request_timeout_ms", 2000));
    let mut wire = Wire::open(&cluster.node(0).resp);
    load_version(&mut wire, "old");
    let raise = ["config", "set", "request_timeout_ms", "60000"];
    assert!(cluster.onetrip(&cluster.node(0).name, &raise).unwrap().status.success());
    wire.until(&["INFO", "onetrip"], |info| info.contains("request_timeout_ms:60000"));
    // These meet a copy of the libraries at every age.
    for _ in 0..30 {
        wire.expect(&[("FCALL note 1 log", ":")]);
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
}

#[test]
fn a_malformed_call_or_script_fails_by_itself_in_a_block() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut game = Wire::open(&cluster.node(0).resp);
    game.expect(&[("MULTI", "+OK"), ("FCALL f 2 a", "+QUEUED"), ("ECHO ran", "+QUEUED")]);
    assert_eq!(game.call(&["EVAL", "#!lua flags=none\nreturn 1", "0"]).text, "+QUEUED");
    let replies = game.call(&["EXEC"]).items;
    assert_eq!(Vec::from_iter(replies.iter().map(|it| &it.text[..4])), ["-ERR", "$ran", "-ERR"]);
}

/// A round trip for each call would make the commands behind them overdue.
#[test]
fn a_pipeline_does_not_look_missing_code_up_for_each_call() {
    let cluster = Cluster::start("single-node", |options| options);
    let count_reads = || -> u64 {
        let page = crate::monitoring::get(&cluster, "/metrics");
        let is_count = |it: &&str| it.starts_with("onetrip_request_seconds_count{kind=\"read\"");
        let number = |line: &str| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap();
        page.lines().filter(is_count).map(number).sum()
    };
    let by_hash = format!("EVALSHA {} 0", "0".repeat(40));
    for (call, refusal, reads) in [
        // The node looks again whenever it has read more input.
        (&*by_hash, "-NOSCRIPT", 1..50),
        // Each is a read itself, which waits for no other.
        ("FCALL missing 0", "-ERR Function not", 200..250),
    ] {
        let before = count_reads();
        Wire::open(&cluster.node(0).resp).expect(&[(call, refusal); 200]);
        let counted = count_reads() - before;
        assert!(reads.contains(&counted), "{counted} reads for {call}");
    }
}

#[test]
fn no_function_runs_once_its_library_was_not_found() {
    let cluster = Cluster::start("single-node", |options| options);
    let [mut first, mut second, mut game] = [(); 3].map(|()| Wire::open(&cluster.node(0).resp));
    for header in [&[][..], &["BATCH t 1"]] {
        load_version(&mut first, "old");
        game.expect(&[("FCALL note 1 log", ":")]);
        // Both race for the deletion.
        first.write(b"FUNCTION DELETE notes\r\n").unwrap();
        std::thread::sleep(std::time::Duration::from_millis(200));
        let replies = second.pipeline(&[header, &["FUNCTION DELETE notes"]].concat());
        game.expect(&[("FCALL note 1 log", "-ERR Function not found")]);
        let mut answers = [first.read().unwrap().text, replies[header.len()].text.clone()];
        answers.sort();
        assert_eq!(answers, ["+OK", "-ERR Library not found"]);
    }
    second.expect(&[("BATCH u 1", "+OK"), ("FUNCTION DELETE notes", "-ERR Library not found")]);
    load_version(&mut first, "new");
    let repeat = ("BATCH u 1 AGAIN 5 0", "+OK");
    second.expect(&[repeat, ("FUNCTION DELETE notes", "-ERR Library not found")]);
}
