//! A repeat gets its first reply, and runs nothing again, whatever has changed in between.

use onetrip_commands::sha1_hex;
use onetrip_lab::Fault;
use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::process::wait_for;

use crate::Cluster;
use crate::common::seeded::fresh_token;
use crate::gates::refused_once;
use crate::wire::Wire;

fn single_node() -> (Cluster, Wire) {
    let cluster = Cluster::start("single-node", |options| options);
    let wire = Wire::open(&cluster.node(0).resp);
    (cluster, wire)
}

fn load(wire: &mut Wire, flags: &str, padding_bytes: usize) {
    let library = format!(
        "#!lua name=shop\nredis.register_function{{function_name = 'pay', flags = {{{flags}}}, \
         callback = function(keys) return redis.call('INCR', keys[1]) end}} --{}",
        ".".repeat(padding_bytes)
    );
    assert_eq!(wire.call(&["FUNCTION", "LOAD", "REPLACE", &library]).text, "$shop");
}

fn subscribe(cluster: &Cluster) -> Wire {
    let mut subscriber = Wire::open(&cluster.node(0).resp);
    subscriber.expect(&[("SUBSCRIBE news", "*3")]);
    subscriber
}

/// The messages so far.
fn heard(subscriber: &mut Wire, publisher: &mut Wire) -> String {
    publisher.expect(&[("PUBLISH news end", ":1")]);
    let next = || subscriber.read().unwrap().items.remove(2).text.split_off(1);
    std::iter::repeat_with(next).take_while(|message| message != "end").collect()
}

#[test]
fn an_answered_command_under_its_own_token_is_skipped() {
    let (_cluster, mut wire) = single_node();
    // As if the token had expired while the pop waited.
    wire.expect(&[
        ("RPUSH jobs a", ":1"),
        ("BATCH t 2 AGAIN 900000 1 WAITED 899999", "+OK"),
        ("ONCE order INCR gold", "+SKIPPED"),
        ("BLPOP jobs 0", "*2"),
        ("GET gold", "$-1"),
    ]);
}

#[test]
fn an_effect_whose_first_send_was_lost_is_run_by_the_repeat_alone() {
    let (_cluster, mut wire) = single_node();
    wire.expect(&[("SET old 1", "+OK"), ("BATCH t 1 AGAIN 50 0", "+OK"), ("FLUSHDB", "+OK")]);
    wire.expect(&[("SET new 1", "+OK"), ("BATCH t 1", "+OK"), ("FLUSHDB", "+OK")]);
    wire.expect(&[("GET old", "$-1"), ("GET new", "$1")]);
}

#[test]
fn a_token_that_is_used_for_other_commands_gives_them_an_error() {
    let (_cluster, mut wire) = single_node();
    let reused = "-ERR this ONCE token was used with a different command";
    wire.expect(&[("SET gold 1", "+OK")]);
    for (token, first, reply, second) in [
        ("a", "DBSIZE", ":1", "RANDOMKEY"),
        ("b", "SCAN 0", "*2", "FEED NOW"),
        ("c", "KEYS g*", "*1", "KEYS x*"),
        ("d", "SLOWLOG RESET", "+OK", "FLUSHDB"),
        ("e", "PUBLISH news 1", ":0", "PUBLISH news 2"),
    ] {
        let header = format!("BATCH {token} 3");
        for (command, reply) in [(first, reply), (second, reused), (first, reply)] {
            wire.expect(&[(&header, "+OK"), ("PING", ""), (command, reply), ("PING", "+PONG")]);
        }
    }
    wire.expect(&[("GET gold", "$1")]);
}

#[test]
fn a_read_that_is_too_large_to_keep_is_answered_only_once() {
    let cluster = Cluster::start("single-node", crate::cluster::patient);
    let mut wire = Wire::open(&cluster.node(0).resp);
    let sets = Vec::from_iter((0..1100).map(|key| format!("SET {key:04000} 1")));
    wire.pipeline(&sets);
    wire.expect(&[("BATCH t 2", "+OK"), ("KEYS *", "*1100"), ("INCR n", ":1")]);
    wire.expect(&[("BATCH t 2 AGAIN 50 0", "+OK"), ("KEYS *", "-ERR"), ("INCR n", ":1")]);
}

#[test]
fn a_call_gets_its_first_reply_whatever_becomes_of_its_library() {
    let (_cluster, mut wire) = single_node();
    load(&mut wire, "", 35_000);
    let block = [&["MULTI"][..], &["FCALL pay 1 gems"; 100], &["FCALL pay x", "ONCE b EXEC"]];
    let send = |wire: &mut Wire, header| {
        wire.expect(&[("ONCE t FCALL pay 1 gold", ":1"), (header, "+OK"), ("FCALL pay 1 n", ":1")]);
        wire.expect(&[("ONCE t FCALL pay 1 gold other", "-ERR this ONCE token was used")]);
        let reply = wire.pipeline(&block.concat()).pop().unwrap();
        assert_eq!(reply.items.get(99).map(|it| &it.text[..]), Some(":100"), "{reply:?}");
    };
    send(&mut wire, "BATCH t 1");
    load(&mut wire, "'no-writes'", 45_000);
    send(&mut wire, "BATCH t 1 AGAIN 50 0");
    wire.expect(&[("FUNCTION DELETE shop", "+OK")]);
    send(&mut wire, "BATCH t 1 AGAIN 50 0");
}

#[test]
fn a_script_with_flags_keeps_its_place_once_it_is_known() {
    let (_cluster, mut wire) = single_node();
    let cases = [
        ("EVALSHA", "#!lua"),
        ("EVALSHA", "#!lua flags=no-writes"),
        ("EVALSHA_RO", "#!lua"),
        ("EVALSHA", "#!lua flags=nonsense"),
    ];
    for (key, (verb, line)) in cases.iter().enumerate() {
        let script = format!("{line}\nreturn {key}");
        let call = format!("{verb} {} 1 {key}", sha1_hex(script.as_bytes()));
        let send = |wire: &mut Wire, again| {
            let (header, add) = (format!("BATCH t{key} 2 {again}"), format!("INCR {key}"));
            wire.pipeline(&[&header, &call, &add, "MULTI", &call, &add, "ONCE t EXEC"])
        };
        let first = send(&mut wire, "");
        wire.call(&["SCRIPT", "LOAD", &script]);
        assert_eq!(send(&mut wire, "AGAIN 50 0"), first, "{verb} {line}");
        wire.expect(&[(&format!("GET {key}"), "$2")]);
    }
}

#[test]
fn a_block_whose_script_cannot_be_looked_up_gets_no_final_error() {
    let cluster = Cluster::start("three-regions", |it| it.set("request_timeout_ms", 2000));
    let mut wire = Wire::open(&cluster.node(0).resp);
    cluster.fault(Fault::Pause { nodes: [1, 2].map(|at| cluster.node(at).name).into() }).unwrap();
    let by_hash = format!("EVALSHA {} 1 gold", sha1_hex(b""));
    // A function needs no look-up, so its call is sent as any write is.
    let passing = ["-TRYAGAIN", "-UNKNOWN"];
    for (call, count, errors) in
        [(&*by_hash, 100, &passing[..1]), ("FCALL pay 1 gold", 300, &passing)]
    {
        let is_passing = |reply: &str| errors.iter().any(|error| reply.starts_with(error));
        assert!(is_passing(&wire.pipeline(&["MULTI", call, "ONCE t EXEC"])[2].text), "{call}");
        // If each waited for a timeout of its own, these would take minutes.
        let began = std::time::Instant::now();
        wire.write(format!("{call}\r\n").repeat(count).as_bytes()).unwrap();
        for _ in 0..count {
            assert!(is_passing(&wire.read().unwrap().text), "{call}");
            assert!(began.elapsed().as_secs() < 60);
        }
    }
}

#[test]
fn a_plain_block_whose_new_script_finds_no_majority_is_told_to_try_again() {
    let cluster = Cluster::start("three-regions", |it| it.set("request_timeout_ms", 2000));
    let mut wire = Wire::open(&cluster.node(0).resp);
    cluster.fault(Fault::Pause { nodes: [1, 2].map(|at| cluster.node(at).name).into() }).unwrap();
    // The node queues new scripts until its lease has ended.
    let replies = (0..100)
        .map(|number| wire.pipeline(&["MULTI", &format!("EVAL return({number}) 1 gold"), "EXEC"]))
        .find(|replies| replies[1].text.starts_with("-TRYAGAIN"))
        .expect("the lease ends");
    assert!(replies[2].text.starts_with("-TRYAGAIN"), "{}", replies[2].text);
}

#[test]
fn a_message_behind_a_failed_write_is_left_to_the_repeat() {
    let cluster = Cluster::start("single-node", |it| it.set("request_timeout_ms", 3000));
    let (mut wire, mut subscriber) = (Wire::open(&cluster.node(0).resp), subscribe(&cluster));
    let lines = |header| [header, "INCR n", "PUBLISH news a", "PUBLISH news b"];
    let nodes = vec![cluster.node(0).name];
    cluster.fault(Fault::Pause { nodes: nodes.clone() }).unwrap();
    wire.write((lines("BATCH t 3").join("\r\n") + "\r\n").as_bytes()).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(3200));
    cluster.fault(Fault::Resume { nodes }).unwrap();
    let replies = lines("").map(|_| wire.read().unwrap().text);
    assert!(replies[2..].iter().all(|reply| reply.starts_with("-TRYAGAIN")), "{replies:?}");
    // For a moment after a pause, a node cannot tell new writes from those that lay in its sockets.
    wire.insist(&["SET", "awake", "1"]);
    assert_eq!(heard(&mut subscriber, &mut wire), "");
    for (header, messages) in
        [("BATCH t 3 AGAIN 5 0", "ab"), ("BATCH t 3 AGAIN 6 0", ""), ("BATCH t 3 AGAIN 7 2", "")]
    {
        wire.pipeline(&lines(header));
        assert_eq!(heard(&mut subscriber, &mut wire), messages);
    }
}

#[test]
fn a_repeat_answers_0_only_for_the_messages_that_have_gone_out() {
    const IN_DOUBT: &str = "-ERR an earlier send of this batch may have published";
    let (cluster, mut wire) = single_node();
    let mut subscriber = subscribe(&cluster);
    let commands = ["INCR n", "PUBLISH news a", "PUBLISH news b", "INCR m"];
    // The rest of the first send never arrives, and it reports only as its connection ends.
    let mut first = Wire::open(&cluster.node(0).resp);
    first.expect(&[("BATCH t 4", "+OK"), (commands[0], ":1"), (commands[1], ":1")]);
    let mut repeat = |answered: usize| {
        let header = format!("BATCH t 4 AGAIN 50 {answered}");
        let replies = wire.pipeline(&[&[&header[..]], &commands[..]].concat());
        assert!(replies[3].text.starts_with(IN_DOUBT) && replies[4].text == ":1", "{replies:?}");
        replies[2].text.clone()
    };
    assert!(repeat(0).starts_with(IN_DOUBT));
    drop(first);
    let is_reported = || Ok((repeat(0) == ":0").then_some(()));
    assert!(wait_for(PATIENCE, is_reported).unwrap().is_some());
    assert_eq!(repeat(2), "+SKIPPED");
    wire.expect(&[("BATCH u 1 AGAIN 50 0", "+OK"), ("PUBLISH news c", IN_DOUBT)]);
    assert_eq!(heard(&mut subscriber, &mut wire), "a");
}

#[test]
fn the_scripts_of_a_batch_publish_in_its_order() {
    let (cluster, mut wire) = single_node();
    let mut subscriber = subscribe(&cluster);
    let script = "redis.call('PUBLISH', 'news', ARGV[1]) return ARGV[1]";
    let bid = |n: usize| (format!("EVAL \"{script}\" 1 bidder{} {n}", n % 2), format!("${n}"));
    let bids = Vec::from_iter((1..=5).map(bid));
    for (header, messages) in [("BATCH t 5", "12345"), ("BATCH t 5 AGAIN 50 0", "")] {
        let bids = bids.iter().map(|(command, reply)| (&command[..], &reply[..]));
        wire.expect(&Vec::from_iter([(header, "+OK")].into_iter().chain(bids)));
        assert_eq!(heard(&mut subscriber, &mut wire), messages);
    }
}

#[test]
fn a_feed_read_in_a_batch_ends_its_wait_early() {
    let (_cluster, mut wire) = single_node();
    let read = format!("FEED READ {} BLOCK 0", &wire.call(&["FEED", "NOW"]).text[1..]);
    let began = std::time::Instant::now();
    wire.expect(&[("BATCH t 1", "+OK"), (&read, "*2")]);
    assert!(began.elapsed().as_secs() < 60, "it waited as it does outside a batch");
}

#[test]
fn a_repeated_watch_covers_the_read_whose_first_reply_is_kept() {
    let (cluster, mut wire) = single_node();
    for (key, rival, reply) in [("a", "RPUSH a crown", "*-1"), ("b", "PING", "*1")] {
        let start = |again| {
            let header = format!("BATCH {key} 5 {again}");
            [header, format!("WATCH {key}"), format!("LLEN {key}"), "MULTI".into()]
        };
        // The rest of the first send never arrives.
        Wire::open(&cluster.node(0).resp).pipeline(&start(""));
        wire.pipeline(&[rival]);
        assert_eq!(wire.pipeline(&start("AGAIN 50 0"))[2].text, ":0");
        wire.expect(&[(&format!("DEL {key}"), "+QUEUED"), ("EXEC", reply)]);
    }
}

#[test]
fn a_block_of_a_batch_counts_the_receivers_of_its_messages() {
    let (cluster, mut wire) = single_node();
    let _subscriber = subscribe(&cluster);
    let script = "EVAL \"redis.call('PUBLISH', 'news', 1) return 7\" 1 n";
    for (header, count) in [("BATCH t 4", ":1"), ("BATCH t 4 AGAIN 50 0", "-UNKNOWN")] {
        let reply = wire.pipeline(&[header, "MULTI", script, "PUBLISH news 2", "EXEC"]).remove(4);
        assert_eq!([0, 1].map(|at| reply.items[at].text.split(' ').next().unwrap()), [":7", count]);
    }
}

#[test]
fn a_user_who_may_no_longer_write_is_not_told_that_nothing_has_run() {
    let cluster = Cluster::start("single-node", crate::buffers::with_readers);
    Wire::open(&cluster.node(0).resp).expect(&[
        ("AUTH reader reads", "+OK"),
        ("BATCH t 2 AGAIN 50 0", "+OK"),
        ("GET gold", "$-1"),
        ("INCR gold", "-UNKNOWN"),
        ("BATCH block 3 AGAIN 50 2", "+OK"),
        ("MULTI", "+OK"),
        ("INCR gold", "-NOPERM"),
        ("EXEC", "-TRYAGAIN"),
        ("BATCH first 1", "+OK"),
        ("INCR gold", "-NOPERM"),
    ]);
}

#[test]
fn other_players_writes_keep_their_deadlines_between_messages_and_kept_reads() {
    let cluster = Cluster::start("three-regions", |options| options);
    let (mut wire, mut subscriber) = (Wire::open(&cluster.node(0).resp), subscribe(&cluster));
    for (token, verb) in
        ["PUBLISH news", "ONCEUSED order", "MEMORY USAGE", "WATCH"].iter().enumerate()
    {
        // If each pair waited for the one before it, these would take several timeouts.
        let pairs = (0..300).flat_map(|n| [format!("INCR gold{n}"), format!("{verb} {n}")]);
        let lines = Vec::from_iter([format!("BATCH {token} 600")].into_iter().chain(pairs));
        let replies = wire.pipeline(&Vec::from_iter(lines.iter().map(String::as_str)));
        let failure = replies.iter().find(|reply| reply.text.starts_with('-'));
        assert!(failure.is_none(), "{verb}: {failure:?}");
    }
    let messages = String::from_iter((0..300).map(|n| n.to_string()));
    assert_eq!(heard(&mut subscriber, &mut wire), messages);
}

#[test]
fn a_repeat_publishes_just_the_messages_behind_a_failure() {
    let (cluster, mut wire) = single_node();
    let mut subscriber = subscribe(&cluster);
    wire.expect(&[("CLIENT ORDER TAG", "+OK")]);
    let failing = format!("{} INCR b", refused_once(&cluster));
    for (again, write, messages) in [
        ("", &failing[..], "a"),
        ("AGAIN 5 2", &failing[..], ""),
        ("AGAIN 6 2", "ONCE t INCR b", "bcd"),
        ("AGAIN 7 0", "ONCE t INCR b", ""),
    ] {
        let [a, b, c, d] = ["a", "b", "c", "d"].map(|text| format!("PUBLISH news {text}"));
        wire.pipeline(&[&format!("BATCH t 7 {again}"), "INCR a", &a, write, &b, &c, "INCR d", &d]);
        assert_eq!(heard(&mut subscriber, &mut wire), messages, "{again}");
    }
}

#[test]
fn a_watch_that_is_left_to_the_repeat_fails_only_the_blocks_behind_it() {
    let (cluster, mut wire) = single_node();
    wire.expect(&[("CLIENT ORDER TAG", "+OK")]);
    let failing = format!("{} INCR n", refused_once(&cluster));
    for (header, write, reply) in
        [("BATCH t 6", &failing[..], "-TRYAGAIN"), ("BATCH t 6 AGAIN 5 0", "ONCE t INCR n", "*1")]
    {
        let replies =
            wire.pipeline(&[header, write, "MULTI", "INCR n", "EXEC", "WATCH k", "GET k"]);
        assert!(replies[4].text.starts_with(reply), "{replies:?}");
    }
    wire.pipeline(&["UNWATCH", "BATCH given-up 3", &failing, "WATCH n", "WATCH k"]);
    wire.expect(&[("MULTI", "+OK"), ("INCR n", "+QUEUED"), ("EXEC", "-TRYAGAIN")]);
}

#[test]
fn answered_blocks_do_not_use_up_their_repeats_deadline() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.insist(&["SET", "n", "0"]);
    let answered = ["WATCH a", "MULTI", "INCR a", "EXEC"].repeat(150);
    let lines = [&["BATCH t 601 AGAIN 5 600"], &answered[..], &["INCR n"]].concat();
    assert_eq!(wire.pipeline(&lines)[601].text, ":1");
}

#[test]
fn a_malformed_exec_under_once_ends_its_block() {
    let (_cluster, mut wire) = single_node();
    for exec in ["ONCE t PX 1.5 EXEC", "ONCE t EXEC now"] {
        wire.expect(&[("MULTI", "+OK"), ("INCR n", "+QUEUED"), (exec, "-EXECABORT")]);
        wire.expect(&[("GET n", "$-1")]);
    }
}

#[test]
fn a_script_that_was_unknown_under_its_own_token_runs_only_in_a_new_batch() {
    let (_cluster, mut wire) = single_node();
    let call = format!("ONCE order EVALSHA {} 1 gold", sha1_hex(b"return 7"));
    wire.expect(&[("BATCH t 1", "+OK"), (&call, "-NOSCRIPT")]);
    wire.call(&["SCRIPT", "LOAD", "return 7"]);
    wire.expect(&[("BATCH t 1 AGAIN 5 0", "+OK"), (&call, "-NOSCRIPT")]);
    wire.expect(&[("BATCH new 1 AGAIN 5 0", "+OK"), (&call, ":7")]);
}

/// Each first send is handled after its repeat, as if it had lain in a paused node.
#[test]
fn a_late_first_send_keeps_to_the_noscript_of_its_repeat() {
    let (_cluster, mut wire) = single_node();
    let script = "return redis.call('INCR', KEYS[1])";
    let call = |token| format!("ONCE {token} EVALSHA {} 1 gold", sha1_hex(script.as_bytes()));
    let (first, second, load) = (call("a"), call("b"), format!("SCRIPT LOAD \"{script}\""));
    wire.expect(&[
        ("BATCH t 3 AGAIN 5 0", "+OK"),
        (&first, "-NOSCRIPT"),
        (&load, "$"),
        (&second, ":1"),
        ("BATCH t 3", "+OK"),
        (&first, "-NOSCRIPT"),
        (&load, "$"),
        (&second, ":1"),
        ("GET gold", "$1"),
    ]);
    wire.expect(&[
        ("BATCH t 3 AGAIN 9 0", "+OK"),
        (&first, "-NOSCRIPT"),
        (&load, "$"),
        (&second, ":1"),
    ]);
    wire.expect(&[("BATCH new 1", "+OK"), (&first, ":2")]);
}

#[test]
fn a_paused_node_does_not_run_a_call_whose_repeat_has_found_no_function() {
    let cluster = Cluster::start("three-regions", |it| it.set("leader_regions", "us-east"));
    let [mut repeat, mut first, mut loader] =
        [0, 1, 0].map(|at| Wire::open(&cluster.node(at).resp));
    first.insist(&["SET", "gold", "0"]);
    // By then the shards are led from the region that is not paused.
    std::thread::sleep(std::time::Duration::from_secs(4));
    first.insist(&["PING"]);
    let (nodes, call) = (vec![cluster.node(1).name], "ONCE order FCALL pay 1 gold");
    // The first send has the longer way, which leaves it more time after the repeat's answer.
    let repeated = std::time::Instant::now();
    repeat.write(format!("BATCH t 1 AGAIN 1 0\r\n{call}\r\n").as_bytes()).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(600));
    cluster.fault(Fault::Pause { nodes: nodes.clone() }).unwrap();
    first.write(format!("BATCH t 1\r\n{call}\r\n").as_bytes()).unwrap();
    let is_within_a_second = repeated.elapsed().as_secs() == 0;
    std::thread::sleep(std::time::Duration::from_secs(5));
    let library = "#!lua name=shop\\nredis.register_function('pay', \
                   function(keys) return redis.call('INCR', keys[1]) end)";
    loader.write(format!("FUNCTION LOAD \"{library}\"\r\n").as_bytes()).unwrap();
    let [_, answer] = [(); 2].map(|()| repeat.read().unwrap().text);
    cluster.fault(Fault::Resume { nodes }).unwrap();
    let [_, late] = [(); 2].map(|()| first.read().map(|it| it.text));
    println!("{answer}, and then {late:?}");
    if is_within_a_second && answer.starts_with("-ERR") {
        assert_eq!(repeat.insist(&["GET", "gold"]), "$0");
    }
}

#[test]
fn unknown_scripts_do_not_use_up_their_repeats_deadline() {
    let cluster = Cluster::start("three-regions", |it| it.set("request_timeout_ms", 30_000));
    let mut wire = Wire::open(&cluster.node(2).resp);
    let [known, unknown] = ["return 1", "return 2"];
    wire.insist(&["SCRIPT", "LOAD", known]);
    let call = |n| {
        let script = if n % 400 == 399 { unknown } else { known };
        format!("ONCE order EVALSHA {} 1 gold{n}", sha1_hex(script.as_bytes()))
    };
    // At a round trip for each, the repeat would take several timeouts.
    for header in ["BATCH t 1200", "BATCH t 1200 AGAIN 5 0"] {
        let lines = Vec::from_iter([header.to_owned()].into_iter().chain((0..1200).map(call)));
        for (n, reply) in wire.pipeline(&lines)[1..].iter().enumerate() {
            let expected = if n % 400 == 399 { "-NOSCRIPT" } else { ":1" };
            assert!(reply.text.starts_with(expected), "{header}, {n}: {reply:?}");
        }
        wire.insist(&["SCRIPT", "LOAD", unknown]);
    }
}

#[test]
fn answered_reads_are_not_read_again() {
    let (_cluster, mut wire) = single_node();
    wire.expect(&[("BATCH t 2 AGAIN 5 1", "+OK"), ("GET {a}1", "+SKIPPED"), ("GET {a}2", "$-1")]);
}

#[test]
fn a_message_does_not_go_out_after_its_deadline() {
    let cluster = Cluster::start("single-node", |it| it.set("request_timeout_ms", 3000));
    let (mut wire, mut subscriber) = (Wire::open(&cluster.node(0).resp), subscribe(&cluster));
    wire.expect(&[("BLPOP jobs 3.2", ""), ("PUBLISH news late", "-TRYAGAIN")]);
    assert_eq!(heard(&mut subscriber, &mut wire), "");
}

/// Only then may a package send it as if for the first time, which publishes the message.
#[test]
fn all_of_a_batch_is_refused_with_the_message_that_begins_it() {
    let cluster = Cluster::start("single-node", |it| it.set("request_timeout_ms", 3000));
    let mut wire = Wire::open(&cluster.node(0).resp);
    let batch = ["BATCH t 5", "PUBLISH news late", "MULTI", "INCR gold", "EXEC", "PING"];
    wire.insist(&["WATCH", "gold"]);
    for reply in &wire.pipeline(&[&["BLPOP jobs 3.2"], &batch[..]].concat())[2..] {
        assert!(reply.text.starts_with("-TRYAGAIN"), "{reply:?}");
    }
    // That send would not say LOSTWATCH, so the watch must be in force still.
    wire.insist(&["SET", "gold", "5"]);
    wire.expect(&[("MULTI", "+OK"), ("INCR gold", "+QUEUED"), ("EXEC", "*-1")]);
}

#[test]
fn a_watch_that_is_refused_with_its_batchs_message_lets_no_block_run() {
    let cluster = Cluster::start("single-node", |it| it.set("request_timeout_ms", 3000));
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.insist(&["SET", "gold", "5"]);
    let replies =
        wire.pipeline(&["BLPOP jobs 3.2", "BATCH t 2", "PUBLISH news late", "WATCH gold"]);
    assert!(replies[3].text.starts_with("-TRYAGAIN"), "{replies:?}");
    let replies = wire.pipeline(&["MULTI", "INCR gold", "EXEC"]);
    assert!(replies[2].text.starts_with("-TRYAGAIN a WATCH failed"), "{replies:?}");
}

#[test]
fn a_batch_of_calls_to_a_large_library_gets_through() {
    let (_cluster, mut wire) = single_node();
    load(&mut wire, "", 250_000);
    let calls = Vec::from_iter((0..600).map(|it| format!("FCALL pay 1 {}", it % 300)));
    let mut replies = Vec::new();
    for send in 0..100 {
        let again = format!(" AGAIN 1 {}", replies.len()).repeat(send.min(1));
        let all = wire.pipeline(&[vec![format!("BATCH t 600{again}")], calls.clone()].concat());
        let new = all.into_iter().skip(1 + replies.len()).map(|it| it.text);
        replies.extend(new.take_while(|text| text.starts_with(':')));
        if replies.len() == calls.len() {
            break;
        }
    }
    assert_eq!(replies, [[":1"; 300], [":2"; 300]].concat());
}

/// Its library has a function that publishes its key, and one that reads it.
fn with_a_large_library() -> (Cluster, Wire) {
    let cluster = Cluster::start("single-node", |it| {
        it.set("request_timeout_ms", 60_000).set("memory_mb", 1024)
    });
    let mut wire = Wire::open(&cluster.node(0).resp);
    let library = format!(
        "#!lua name=shop\nredis.register_function('tell', function(keys) \
         redis.call('PUBLISH', 'news', keys[1] .. ' ') return redis.call('INCR', keys[1]) end)\n\
         redis.register_function{{function_name = 'peek', flags = {{'no-writes'}}, \
         callback = function(keys) return redis.call('EXISTS', keys[1]) end}} --{}",
        ".".repeat(100_000)
    );
    assert_eq!(wire.call(&["FUNCTION", "LOAD", &library]).text, "$shop");
    (cluster, wire)
}

/// Sends the calls and the `rest` as one batch, and returns the replies to the latter.
fn send_behind(wire: &mut Wire, calls: &[String], rest: &[&str]) -> Vec<String> {
    let mut lines = vec![format!("BATCH {} {}", fresh_token(), calls.len() + rest.len())];
    lines.extend(calls.iter().cloned().chain(rest.iter().map(|&it| it.into())));
    let mut replies = Vec::from_iter(wire.pipeline(&lines).into_iter().skip(1).map(|it| it.text));
    let last = replies.split_off(calls.len());
    assert_eq!(replies.iter().find(|it| !it.starts_with(':')), None);
    last
}

#[test]
fn calls_to_a_large_library_need_no_repeat_and_keep_their_order() {
    let (cluster, mut wire) = with_a_large_library();
    let mut subscriber = subscribe(&cluster);
    // Two rounds, in which some groups have two calls.
    let keys = Vec::from_iter((0..1200).map(|it| it % 600));
    let calls = Vec::from_iter(keys.iter().map(|key| format!("FCALL tell 1 {key}")));
    wire.expect(&[("WATCH gold", "+OK")]);
    assert_eq!(send_behind(&mut wire, &calls, &["MULTI", "INCR gold", "EXEC"])[2], "*1");
    let told = String::from_iter(keys.iter().map(|key| format!("{key} ")));
    assert_eq!(heard(&mut subscriber, &mut wire), told);

    // The last call would wipe off a mark that was made ahead of it.
    assert_eq!(send_behind(&mut wire, &calls[..400], &["WATCH 399"]), ["+OK"]);
    wire.expect(&[("MULTI", "+OK"), ("INCR gold", "+QUEUED"), ("EXEC", "*1")]);
}

#[test]
fn reads_by_a_large_library_on_one_tag_come_before_the_next_write() {
    let (_cluster, mut wire) = with_a_large_library();
    let reads = vec!["FCALL_RO peek 1 gold"; 900];
    let replies = wire.pipeline(&[&["BATCH t 900"], &reads[..], &["SET gold 1"]].concat());
    assert_eq!(replies[1..901].iter().find(|it| it.text != ":0").map(|it| &it.text), None);
}

#[test]
fn a_read_only_users_repeat_has_the_entries_that_came_since_its_first_send() {
    let cluster = Cluster::start("single-node", crate::buffers::with_readers);
    let open = |login: &str| {
        let mut wire = Wire::open(&cluster.node(0).resp);
        wire.expect(&[(login, "+OK")]);
        wire
    };
    let (mut lost, mut writer) = (open("AUTH reader reads"), open("AUTH secret"));
    lost.write(b"BATCH t 1\r\nXREAD BLOCK 0 STREAMS log $\r\n").unwrap();
    writer.until(&["INFO", "clients"], |info| info.contains("blocked_clients:1"));
    writer.insist(&["ONCE", "add", "XADD", "log", "1-0", "f", "v"]);
    let repeat = [("BATCH t 1 AGAIN 9 0", "+OK"), ("XREAD BLOCK 0 STREAMS log $", "*1")];
    open("AUTH reader reads").expect(&repeat);
}
