//! A command with a key that has no tag keeps its place among all of its connection's commands.

use std::thread;
use std::time::Duration;

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::resp::Client;
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually, info_number};
use crate::transactions::say;

fn three_regions() -> TestCluster {
    TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        ..options.set("leader_regions", "us-east")
    })
}

fn pipeline(client: &mut Client, lines: &[impl AsRef<str>]) -> Vec<String> {
    say(client, &Vec::from_iter(lines.iter().map(AsRef::as_ref)))
}

fn has_failure(replies: &[String]) -> bool {
    replies.iter().any(|reply| reply.starts_with("TRYAGAIN") || reply.starts_with("UNKNOWN"))
}

/// Sends a batch until all its commands have their replies, as the packages do.
fn batch(
    client: &mut Client,
    token: &str,
    lines: &[impl AsRef<str>],
    mut is_repeat: bool,
) -> Vec<String> {
    eventually("the batch is answered", || {
        let again = if std::mem::replace(&mut is_repeat, true) { " AGAIN 1 0" } else { "" };
        let header = format!("BATCH {token} {}{again}", lines.len());
        let all = Vec::from_iter([&header[..]].into_iter().chain(lines.iter().map(AsRef::as_ref)));
        Some(say(client, &all).split_off(1)).filter(|replies| !has_failure(replies))
    })
}

#[test]
fn no_unlock_overtakes_a_gift() {
    let cluster = three_regions();
    let gift = |number: usize| {
        let (giver, next) = (&mut cluster.client("eu-1"), &mut cluster.client("us-east-1"));
        // Either the gift or the lock has tags in some, and the first command is a read in others.
        let tagged = |name: &str, kind| {
            if number % 3 == kind {
                format!("{{{name}{number}}}")
            } else {
                format!("{name}{number}")
            }
        };
        let (bag, friends, lock) = (tagged("bag", 1), tagged("friends", 1), tagged("lock", 2));
        cluster.insist("eu-1", &["MSET", &bag, "sword", &lock, "eu"]);
        let lines = [
            format!("{} {bag}", ["GET", "PERSIST"][number % 2]),
            "MULTI".into(),
            format!("DEL {bag}"),
            format!("SET {friends} sword"),
            "EXEC".into(),
            format!("DEL {lock}"),
        ];
        thread::scope(|scope| {
            let giving = scope.spawn(|| match number / 6 % 2 {
                0 => pipeline(giver, &lines),
                _ => batch(giver, &lock, &lines, false),
            });
            while !giving.is_finished() && say(next, &[&format!("EXISTS {lock}")]) != ["0"] {}
            let seen = say(next, &[&format!("MGET {lock} {bag}")]);
            let replies = giving.join().unwrap();
            assert!(seen != [r#"[(nil), "sword"]"#] || has_failure(&replies), "{lines:?}");
        });
    };
    thread::scope(|scope| (0..24).for_each(|number| _ = scope.spawn(move || gift(number))));
}

#[test]
fn each_command_of_a_pipeline_fails_or_is_repeated_by_itself() {
    let cluster = TestCluster::on("single-node");
    let client = &mut cluster.client(&cluster.names()[0]);
    let exchanges = [
        ("SET a text", "OK"),
        ("ONCE first INCR b", "1"),
        ("INCR a", "ERR value is not"),
        ("ONCE first INCR b", "1"),
        ("ONCE first DECR b", "ERR"),
        ("EVAL redis.call('INCR',KEYS[1])error('no') 1 c", "ERR"),
        ("EVAL return(redis.call('INCR','{d}built')) 1 d", "1"),
        ("WATCH c", "OK"),
        ("INCR c", "1"),
        ("MULTI", "OK"),
        ("INCR b", "QUEUED"),
        ("EXEC", "(nil)"),
        ("ONCEUSED first b", "1"),
        ("PUBLISH news 1", "0"),
        ("MGET a b c {d}built", r#"["text", "1", "1", "1"]"#),
    ];
    let replies = say(client, &exchanges.map(|(command, _)| command));
    for ((command, expected), reply) in exchanges.iter().zip(replies) {
        assert!(reply.starts_with(expected), "{command}: {reply}");
    }
}

#[test]
fn what_no_transaction_could_do_still_works_in_a_pipeline() {
    let cluster = TestCluster::on("single-node");
    let client = &mut cluster.client(&cluster.names()[0]);
    let members =
        |part: usize| String::from_iter((0..1000).map(|it| format!(" {it} m{part}:{it}")));
    for part in 0..100 {
        assert_eq!(say(client, &[&format!("ZADD board{}", members(part))]), ["1000"]);
    }
    let replies = say(client, &["INCR a", "COPY board {board}old", "INCR b", "ZCARD {board}old"]);
    assert_eq!(replies, ["1", "1", "1", "100000"]);
    let large = "v".repeat(500_000);
    let sets = Vec::from_iter((0..24).map(|key| format!("SET large{key} {large}")));
    assert_eq!(pipeline(client, &sets), ["OK"; 24]);
    let lines = (0..24).flat_map(|key| [format!("GETRANGE large{key} 0 1"), "INCR c".into()]);
    let expected = (1..=24).flat_map(|count| [r#""vv""#.into(), count.to_string()]);
    assert_eq!(pipeline(client, &Vec::from_iter(lines)), Vec::from_iter(expected));
}

#[test]
fn loads_on_shared_keys_are_slowed_down_and_not_refused() {
    const EACH: usize = 6000;
    // Each load fits in its socket, so all its deadlines run from the start. With the usual timeout
    // the node would have to be quick. The door refuses after the same wait under either.
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("request_timeout_ms", PATIENCE.as_millis())
    });
    let load = |loader: usize| {
        let key = |at: usize| {
            if at.is_multiple_of(3) {
                format!("shared{}", at % 100)
            } else {
                format!("own{loader}:{at}")
            }
        };
        let lines = Vec::from_iter((0..EACH).map(|at| format!("INCR {}", key(at))));
        let mut client = cluster.client(&cluster.names()[0]);
        client.set_timeout(2 * PATIENCE).unwrap();
        let replies = pipeline(&mut client, &lines);
        assert_eq!(replies.iter().find(|reply| reply.parse::<u32>().is_err()), None);
    };
    thread::scope(|scope| (0..4).for_each(|loader| _ = scope.spawn(move || load(loader))));
    let total = cluster.insist(&cluster.names()[0], &["GET", "shared0"]);
    assert_eq!(total.to_string(), format!("\"{}\"", 4 * EACH / 300));
}

/// Its sends may reach gateways of two releases, or come before and after a change of the setting.
#[test]
fn a_batch_runs_once_whichever_order_its_sends_go_by() {
    let cluster = TestCluster::on("single-node");
    let client = &mut cluster.client(&cluster.names()[0]);
    // The script builds a key, which it may not do in a block across shards. So that is divided.
    let divided =
        ["MSET x 1 y 1", "EVAL return(redis.call('INCR','{x}n')) 1 x", "INCR x", "INCR z"];
    let batches: [(&[&str], &[&str]); 2] = [
        (
            &["INCR a", "INCR b", "INCR a", "INCR c", "INCR a", "INCR b"],
            &["1", "1", "2", "1", "3", "2"],
        ),
        (&divided, &["OK", "1", "2", "1"]),
    ];
    for (number, (lines, expected)) in batches.into_iter().enumerate() {
        for orders in [["TAG", "CONNECTION", "TAG"], ["CONNECTION", "TAG", "CONNECTION"]] {
            say(client, &["DEL a b c x y z {x}n"]);
            for (send, order) in orders.into_iter().enumerate() {
                assert_eq!(say(client, &[&format!("CLIENT ORDER {order}")]), ["OK"]);
                let replies = batch(client, &format!("{number}{}", orders[0]), lines, send > 0);
                assert_eq!(replies, expected, "{orders:?}, send {send}");
            }
            let counts = [r#"["3", (nil)]"#, r#"[(nil), "1"]"#];
            assert_eq!(say(client, &["MGET a {x}n"]), [counts[number]]);
        }
    }
}

#[test]
fn a_repeat_passes_over_a_divided_groups_parts_without_transactions() {
    let cluster = TestCluster::on("single-node");
    let client = &mut cluster.client(&cluster.names()[0]);
    let mut lines = vec!["MGET {a}gold {b}gold", "EVAL return(redis.call('INCR','{a}n')) 1 {a}x"];
    lines.extend(["INCR {a}gold", "INCR {b}gold"].repeat(31));
    let first = batch(client, "t", &lines, false);
    assert_eq!([&first[1], &first[63]], ["1", "31"]);
    let before = info_number(client, "onetrip", "commands_in_transactions");
    assert_eq!(batch(client, "t", &lines, true), first);
    assert_eq!(info_number(client, "onetrip", "commands_in_transactions"), before + 1);
}

#[test]
fn stale_reads_see_the_writes_ahead_of_them_and_one_instant() {
    let cluster = three_regions();
    let client = &mut cluster.client("eu-1");
    say(client, &["READONLY 60000"]);
    cluster.insist("us-east-1", &["MSET", "a", "0", "b", "0", "c", "0"]);
    eventually("the region answers a pipeline", || {
        let before = info_number(client, "onetrip", "stale_reads_in_region");
        let replies = say(client, &["GET a", "GET b", "GET c"]);
        let after = info_number(client, "onetrip", "stale_reads_in_region");
        (replies == [r#""0""#; 3] && after == before + 3).then_some(())
    });
    // Whoever has seen another's later write must see the earlier one too.
    for (number, between) in (1..).zip(["PING", "INFO server", "GET {c}x"]) {
        cluster.insist("us-east-1", &["MSET", "a", &number.to_string(), "b", &number.to_string()]);
        let replies = say(client, &["INCRBY a 0", between, "GET b"]);
        assert!(has_failure(&replies) || replies[2] == format!("\"{number}\""), "{replies:?}");
    }
}

#[test]
fn a_stopped_shard_holds_back_the_rest_of_a_batch_but_not_of_a_pipeline() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        nodes_per_region: Some(2),
        ..options.set("request_timeout_ms", 15_000)
    });
    cluster.assert_settles();
    // That stops half of the shards. Each of these keys is in another.
    cluster
        .apply(Fault::Pause { nodes: ["us-east-2", "us-west-2", "eu-2"].map(String::from).into() });
    let client = || {
        let client = cluster.client("us-east-1");
        client.set_timeout(Duration::from_secs(60)).unwrap();
        client
    };
    let (served, stopped) = eventually("some shards serve", || {
        let replies = say(&mut client(), &["GET {a}", "GET {b}", "GET {c}", "GET {d}"]);
        let key = |serves| {
            replies
                .iter()
                .position(|it| (it == "(nil)") == serves)
                .map(|at| ["a", "b", "c", "d"][at])
        };
        key(true).zip(key(false))
    });
    let lines = |name| {
        [
            format!("INCR {{{served}}}{name}"),
            format!("INCR {stopped}"),
            format!("INCR {{{served}}}{name}"),
        ]
    };
    let [plain, batched] = thread::scope(|scope| {
        let [first, second, third] = lines("plain");
        let plain = [format!("INCR {served}"), first, second, third, format!("INCR {served}")];
        let batched = [vec!["BATCH t 3".into()], lines("batched").into()].concat();
        let client = &client;
        [plain.into(), batched]
            .map(|lines: Vec<_>| scope.spawn(move || pipeline(&mut client(), &lines)))
            .map(|it| it.join().unwrap())
    });
    assert!(has_failure(&plain[2..3]) && plain[3..] == ["2", "2"], "{plain:?}");
    assert!(has_failure(&batched[2..3]) && batched[3].starts_with("TRYAGAIN"), "{batched:?}");
    assert_ne!(say(&mut client(), &[&format!("GET {{{served}}}batched")]), [r#""2""#]);
}
