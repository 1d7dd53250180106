//! Every shard has the libraries of functions, and all change them at one instant.

use onetrip_commands::sha1_hex;
use onetrip_lab::Fault;

use crate::Cluster;
use crate::buffers::with_readers;
use crate::wire::Wire;

/// The command that loads it, as one line.
fn load(library: &str, version: &str) -> String {
    format!(
        "FUNCTION LOAD REPLACE \"#!lua name={library}\\n\
         redis.register_function('{library}_pay', function(keys) \
           for _, key in ipairs(keys) do redis.call('INCR', key) end return '{version}' end)\\n\
         redis.register_function{{function_name = '{library}_peek', flags = {{'no-writes'}}, \
           callback = function(keys) \
           for _, key in ipairs(keys) do redis.call('GET', key) end return '{version}' end}}\""
    )
}

fn insist(wire: &mut Wire, line: &str) -> String {
    loop {
        let reply = wire.pipeline(&[line]).remove(0).text;
        if !reply.starts_with("-TRYAGAIN") && !reply.starts_with("-UNKNOWN") {
            return reply;
        }
    }
}

fn tool(cluster: &Cluster, args: &[&str]) {
    let output = cluster.onetrip(&cluster.node(0).name, args).unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// These keys are in several shards, however many there are.
const KEYS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

fn assert_all_shards_run(wire: &mut Wire, library: &str, reply: &str) {
    for key in KEYS {
        assert_eq!(insist(wire, &format!("FCALL_RO {library}_peek 1 {key}")), reply, "{key}");
    }
}

#[test]
fn no_node_runs_the_old_code_once_any_has_shown_the_new() {
    let cluster = Cluster::start("three-regions", |options| options);
    let [mut admin, mut first, mut second] = [0, 1, 2].map(|at| Wire::open(&cluster.node(at).resp));
    assert_eq!(insist(&mut admin, &load("shop", "0")), "$shop");
    let calls = ["FCALL shop_pay 1 a", "FCALL_RO shop_peek 3 b c d", "FCALL shop_pay 2 e f"];
    for (version, call) in (1..).zip(calls.into_iter().chain(["FCALL shop_pay 0"])) {
        let new = format!("${version}");
        assert_eq!(insist(&mut second, call), format!("${}", version - 1));
        std::thread::scope(|scope| {
            scope.spawn(|| insist(&mut admin, &load("shop", &version.to_string())));
            let shows_it = |listing: &crate::wire::Raw| {
                format!("{listing:?}").contains(&format!("return '{version}'"))
            };
            match version % 2 {
                0 => while !shows_it(&first.call(&["FUNCTION", "LIST", "WITHCODE"])) {},
                _ => while insist(&mut first, "FCALL_RO shop_peek 1 a") != new {},
            }
            assert_eq!(insist(&mut second, call), new);
        });
    }
}

#[test]
fn changes_from_several_nodes_at_once_all_take_effect() {
    let cluster = Cluster::start("three-regions", |options| options);
    let names = ["shop", "bank", "guild"];
    std::thread::scope(|scope| {
        for (at, name) in names.into_iter().enumerate() {
            let mut wire = Wire::open(&cluster.node(at).resp);
            scope.spawn(move || {
                assert_eq!(insist(&mut wire, &load(name, name)), format!("${name}"))
            });
        }
    });
    let mut wire = Wire::open(&cluster.node(0).resp);
    names.iter().for_each(|name| assert_all_shards_run(&mut wire, name, &format!("${name}")));
}

#[test]
fn an_unchanged_load_writes_nothing_and_a_flush_of_the_keys_spares_the_libraries() {
    let cluster = Cluster::start("single-node", |it| it.set("shards", 1));
    let mut wire = Wire::open(&cluster.node(0).resp);
    let count_writes = || {
        let page = crate::monitoring::get(&cluster, "/metrics");
        let is_count = |it: &&str| it.starts_with("onetrip_request_seconds_count{kind=\"write\"");
        page.lines().filter(is_count).collect::<String>()
    };
    wire.expect(&[(&load("shop", "old"), "$shop"), ("DBSIZE", ":0"), ("KEYS *", "*0")]);
    let before = count_writes();
    wire.expect(&[(&load("shop", "old"), "$shop"), ("FUNCTION DELETE none", "-ERR Library not")]);
    assert_eq!(count_writes(), before);
    wire.expect(&[(&load("shop", "new"), "$shop"), ("FCALL shop_pay 1 a", "$new")]);
    assert_ne!(count_writes(), before);
    wire.expect(&[("FLUSHDB", "+OK"), ("GET a", "$-1"), ("FCALL shop_pay 1 a", "$new")]);
}

#[test]
fn a_read_only_user_calls_only_the_functions_that_do_not_write() {
    let cluster = Cluster::start("single-node", with_readers);
    let [mut admin, mut reader] = [(); 2].map(|()| Wire::open(&cluster.node(0).resp));
    admin.expect(&[("AUTH secret", "+OK"), (&load("shop", "old"), "$shop")]);
    reader.expect(&[
        ("AUTH reader reads", "+OK"),
        ("FCALL shop_peek 1 a", "$old"),
        ("FCALL shop_peek 3 a b c", "$old"),
        ("FCALL shop_pay 1 a", "-NOPERM"),
        ("FCALL_RO shop_pay 1 a", "-ERR Can not execute a script with write flag"),
        ("MULTI", "+OK"),
        ("FCALL shop_pay 1 a", "+QUEUED"),
        ("EXEC", "-NOPERM"),
        // The user may have had more rights at the first send.
        ("BATCH t 1 AGAIN 5 0", "+OK"),
        ("FCALL shop_pay 1 a", "-UNKNOWN"),
        ("GET a", "$-1"),
    ]);
}

#[test]
fn a_stale_call_is_answered_in_its_region_and_follows_its_connections_change() {
    let cluster = Cluster::start("three-regions", |it| it.set("leader_regions", "us-east"));
    let mut wire = Wire::open(&cluster.node(2).resp);
    wire.expect(&[("READONLY 60000", "+OK")]);
    let count_local = || {
        let info = Wire::open(&cluster.node(2).resp).insist(&["INFO", "onetrip"]);
        info.lines().find(|line| line.starts_with("stale_reads_in_region")).unwrap().to_owned()
    };
    for (version, call) in [("1", "FCALL_RO shop_peek 1 a"), ("2", "FCALL_RO shop_peek 3 a b c")] {
        insist(&mut wire, &load("shop", version));
        let (before, began) = (count_local(), std::time::Instant::now());
        while count_local() == before {
            assert_eq!(insist(&mut wire, call), format!("${version}"));
            assert!(began.elapsed().as_secs() < 120, "{call} is never answered in its region");
        }
    }
}

#[test]
fn a_stale_call_finds_a_function_that_its_region_has_yet_to_hear_of() {
    let cluster = Cluster::start("three-regions", |it| it.set("leader_regions", "us-east"));
    let [mut admin, mut wire] = [0, 2].map(|at| Wire::open(&cluster.node(at).resp));
    wire.expect(&[("READONLY 60000", "+OK")]);
    for name in ["shop", "bank", "guild"] {
        insist(&mut admin, &load(name, "new"));
        assert_all_shards_run(&mut wire, name, "$new");
    }
}

#[test]
fn no_stale_call_runs_the_old_code_once_a_change_is_answered() {
    let cluster = Cluster::start("three-regions", |it| it.set("leader_regions", "us-east"));
    let [mut admin, mut wire] = [0, 2].map(|at| Wire::open(&cluster.node(at).resp));
    wire.expect(&[("READONLY 60000", "+OK")]);
    for version in ["1", "2", "3", "4", "5"] {
        insist(&mut admin, &load("shop", version));
        for key in ["a", "b", "c", "d"] {
            let call = format!("FCALL_RO shop_peek 1 {key}");
            assert_eq!(insist(&mut wire, &call), format!("${version}"));
        }
    }
}

#[test]
fn cluster_clients_are_told_the_keys_of_a_call() {
    let cluster = Cluster::start("single-node", |options| options);
    Wire::open(&cluster.node(0).resp).expect(&[
        ("COMMAND GETKEYS FCALL pay 2 a b c", "*2"),
        ("COMMAND GETKEYS ONCE t FCALL_RO pay 2 a b c", "*1"),
    ]);
}

#[test]
fn a_restore_brings_its_libraries_to_every_shard_and_keeps_those_that_do_not_clash() {
    let [old, new] =
        [7, 3].map(|shards| Cluster::start("single-node", |it| it.set("shards", shards)));
    let [mut before, mut after] = [&old, &new].map(|it| Wire::open(&it.node(0).resp));
    before.expect(&[(&load("shop", "first"), "$shop"), (&load("shop", "saved"), "$shop")]);
    after.expect(&[(&load("shop", "later"), "$shop"), (&load("bank", "kept"), "$bank")]);
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("backup");
    tool(&old, &["backup", "--to", file.to_str().unwrap()]);
    tool(&new, &["restore", "--from", file.to_str().unwrap()]);
    let mut after = Wire::open(&new.node(0).resp);
    assert_all_shards_run(&mut after, "shop", "$saved");
    assert_all_shards_run(&mut after, "bank", "$kept");
    after.expect(&[(&load("shop", "next"), "$shop")]);
    assert_all_shards_run(&mut after, "shop", "$next");
}

#[test]
fn a_new_cluster_lists_the_restored_libraries_before_any_is_called() {
    let [old, new] = [(); 2].map(|()| Cluster::start("single-node", |options| options));
    assert_eq!(insist(&mut Wire::open(&old.node(0).resp), &load("shop", "saved")), "$shop");
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("backup");
    tool(&old, &["backup", "--to", file.to_str().unwrap()]);
    tool(&new, &["restore", "--from", file.to_str().unwrap()]);
    assert_eq!(Wire::open(&new.node(0).resp).insist(&["FUNCTION", "LIST"]), "*1");
}

#[test]
fn top_shows_a_slow_function() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    let library =
        "#!lua name=slow\nredis.register_function('spin', function() while true do end end)";
    wire.insist(&["FUNCTION", "LOAD", "REPLACE", library]);
    let began = std::time::Instant::now();
    loop {
        wire.expect(&[("FCALL spin 1 a", "-")]);
        let top = cluster.onetrip(&cluster.node(0).name, &["top"]).unwrap();
        if String::from_utf8_lossy(&top.stdout).contains("FCALL spin") {
            break;
        }
        assert!(began.elapsed().as_secs() < 60, "{top:?}");
    }
}

#[test]
fn a_call_is_not_refused_ahead_of_the_load_that_its_batch_has_yet_to_repeat() {
    let cluster = Cluster::start("single-node", |it| it.set("request_timeout_ms", 2000));
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.insist(&["SET", "gold", "0"]);
    let script = "return redis.call('INCR', KEYS[1])";
    let by_hash = format!("ONCE b EVALSHA {} 1 gold", sha1_hex(script.as_bytes()));
    let (load, load_script) = (load("shop", "paid"), format!("SCRIPT LOAD \"{script}\""));
    let lines = |header: &'static str| {
        [header, &load, "ONCE a FCALL shop_pay 1 gold", &load_script, &by_hash]
    };
    let nodes = vec![cluster.node(0).name];
    cluster.fault(Fault::Pause { nodes: nodes.clone() }).unwrap();
    wire.write((lines("BATCH t 4").join("\r\n") + "\r\n").as_bytes()).unwrap();
    // It makes the load overdue, and any longer time would too.
    std::thread::sleep(std::time::Duration::from_millis(2500));
    cluster.fault(Fault::Resume { nodes }).unwrap();
    let replies = [(); 5].map(|()| wire.read().unwrap().text);
    assert!(replies[1..].iter().all(|it| it.starts_with("-TRYAGAIN")), "{replies:?}");
    let replies = loop {
        let mut wire = Wire::open(&cluster.node(0).resp);
        let replies = wire.pipeline(&lines("BATCH t 4 AGAIN 2500 0"));
        if !replies.iter().any(|it| it.text.starts_with("-TRYAGAIN")) {
            break Vec::from_iter(replies.into_iter().map(|it| it.text));
        }
    };
    assert_eq!([&replies[1], &replies[2], &replies[4]], ["$shop", "$paid", ":2"]);
}

/// The timeout is so long that only the refusal can keep the earlier sends from running.
#[test]
fn no_earlier_send_runs_once_a_later_one_has_found_its_code_missing() {
    let cluster = Cluster::start("three-regions", |it| {
        it.set("leader_regions", "us-east").set("request_timeout_ms", 120_000)
    });
    let script = "return redis.call('INCR', KEYS[1])";
    let by_hash = format!("EVALSHA {} 1 gold", sha1_hex(script.as_bytes()));
    let mut sends = Vec::new();
    for (number, call) in ["FCALL shop_pay 1 gold", &by_hash].into_iter().enumerate() {
        sends.push(vec![format!("ONCE alone{number} {call}")]);
        sends.push(vec![format!("BATCH t{number} 1 AGAIN 5 0"), format!("ONCE t{number} {call}")]);
    }
    let mut later = Wire::open(&cluster.node(0).resp);
    let mut earlier = Vec::from_iter(sends.iter().map(|_| Wire::open(&cluster.node(1).resp)));
    earlier.iter_mut().for_each(|wire| _ = wire.insist(&["SET", "gold", "0"]));
    let nodes = vec![cluster.node(1).name];
    cluster.fault(Fault::Pause { nodes: nodes.clone() }).unwrap();
    for (wire, lines) in earlier.iter_mut().zip(&sends) {
        wire.write((lines.join("\r\n") + "\r\n").as_bytes()).unwrap();
        let refusal = later.pipeline(lines).pop().unwrap().text;
        assert!(
            ["-ERR Function not", "-NOSCRIPT"].iter().any(|it| refusal.starts_with(it)),
            "{refusal}"
        );
    }
    insist(&mut later, &load("shop", "paid"));
    later.insist(&["SCRIPT", "LOAD", script]);
    cluster.fault(Fault::Resume { nodes }).unwrap();
    for (wire, lines) in earlier.iter_mut().zip(&sends) {
        let reply = lines.iter().map(|_| wire.read().unwrap().text).last().unwrap();
        assert!(reply.starts_with('-'), "{lines:?}: {reply}");
    }
    assert_eq!(later.insist(&["GET", "gold"]), "$0");
    // No token is spent.
    assert_eq!(insist(&mut later, &sends[0][0]), "$paid");
    assert_eq!(insist(&mut later, &sends[2][0]), ":2");
}
