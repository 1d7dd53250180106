//! Commands that span shards, through a stock Redis connection.

use onetrip_lab::Fault;
use onetrip_lab::bench::Load;
use onetrip_lab::bench::market::{self, Options, Workload};
use onetrip_lab::resp::Client;

use crate::backup::{load, words};
use crate::harness::TestCluster;

/// Sends the lines as one pipeline.
pub fn say(client: &mut Client, lines: &[&str]) -> Vec<String> {
    lines.iter().for_each(|line| client.send(&line.split(' ').collect::<Vec<_>>()));
    lines.iter().map(|_| client.receive().unwrap().to_string()).collect()
}

// With the harness's four shards, a, b, c and d are each in another.
#[test]
fn every_multi_key_command_spans_shards() {
    let cluster = TestCluster::on("three-regions");
    let names = cluster.names();
    let (here, there) = (&mut cluster.client(&names[0]), &mut cluster.client(&names[1]));
    assert_eq!(
        say(
            here,
            &[
                "SET a 0",
                "MSET a 1 b 2",
                "INCR b",
                "MSETNX b 9 c 9",
                "MSETNX c 4 d 5",
                "MGET a b c",
                "DEL c d e"
            ]
        ),
        ["OK", "OK", "3", "0", "1", r#"["1", "3", "4"]"#, "2"]
    );
    assert_eq!(say(there, &["EXISTS a b c d"]), ["2"]);

    let trade = ["MULTI", "DECR a", "INCR b", "ONCE trade EXEC"];
    assert_eq!(say(here, &trade)[3], "[0, 4]");
    assert_eq!(say(there, &trade)[3], "[0, 4]");

    for (meanwhile, expected) in [("GET c", "[1, 5]"), ("MSET c 1 d 1", "(nil)")] {
        assert_eq!(say(here, &["WATCH a c"]), ["OK"]);
        say(there, &[meanwhile]);
        assert_eq!(say(here, &["MULTI", "INCR a", "INCR b", "EXEC"])[3], expected);
    }

    let failing = "redis.call('INCR', KEYS[1]) redis.call('INCR', KEYS[2]) error('no')";
    assert!(here.call(&["EVAL", failing, "2", "a", "b"]).unwrap().is_error("ERR"));
    assert_eq!(say(there, &["MGET a b"]), [r#"["1", "5"]"#]);
    cluster.assert_settles();
}

#[test]
fn a_transaction_over_the_limits_changes_nothing() {
    let cluster = TestCluster::on("single-node");
    let client = &mut cluster.client(&cluster.names()[0]);
    let mut delete = vec!["DEL".to_string()];
    for key in (0..12).map(|number| format!("{{{}}}{number}", ["a", "b", "c", "d"][number % 4])) {
        assert!(client.call(&["SET", &key, &"v".repeat(1 << 20)]).unwrap().is_ok());
        delete.push(key);
    }
    let script = "for _, key in ipairs(KEYS) do redis.call('GETDEL', key) end";
    let take = [&["EVAL", script, "12"].map(String::from), &delete[1..]].concat();
    assert!(client.call(&take).unwrap().to_string().contains("over the limit"));
    delete.extend((0..20_000).map(|number| number.to_string()));
    assert!(client.call(&delete).unwrap().to_string().contains("over the limit"));
    assert_eq!(say(client, &["DBSIZE", "STRLEN {b}1"]), ["12", "1048576"]);
}

#[test]
fn ten_thousand_keys_in_all_shards_are_counted_and_deleted_whatever_their_size() {
    let cluster = TestCluster::on("three-regions");
    let client = &mut cluster.client(&cluster.names()[0]);
    let keys: Vec<_> = (0..10_000).map(|number| format!("key{number}")).collect();
    let write = |number: usize| {
        let value = "v".repeat(if number.is_multiple_of(100) { 500_000 } else { 1_000 });
        let key = &keys[number];
        match number % 7 {
            0 => words(&format!("HSET {key} f {value}")),
            _ => words(&format!("SET {key} {value}")),
        }
    };
    for first in (0..keys.len()).step_by(100) {
        load(&cluster, &cluster.names()[0], (first..first + 100).map(write));
    }
    for (verb, count) in [("EXISTS", 10_000), ("DEL", 10_000), ("EXISTS", 0)] {
        assert_eq!(
            client.call(&[&[verb.to_string()], &keys[..]].concat()).unwrap().int(),
            Some(count)
        );
    }
}

#[test]
fn a_repeat_gets_the_first_reply_whatever_the_limits_say_by_then() {
    let cluster = TestCluster::on("single-node");
    let client = &mut cluster.client(&cluster.names()[0]);
    let keys: Vec<_> =
        (0..8).map(|number| format!("{{{}}}{number}", ["a", "b", "c", "d"][number % 4])).collect();
    let fill = |client: &mut Client, bytes: usize| {
        keys.iter().for_each(|key| {
            assert!(client.call(&["SET", key, &"v".repeat(bytes)]).unwrap().is_ok())
        });
    };
    let append = |client: &mut Client, token: &str, bytes: usize| {
        client.call(&["MULTI"]).unwrap();
        keys.iter().for_each(|key| _ = client.call(&["APPEND", key, &"w".repeat(bytes)]).unwrap());
        client.call(&["ONCE", token, "EXEC"]).unwrap().to_string()
    };

    // The first send makes the keys too large for a second.
    fill(client, 600_000);
    let applied = append(client, "first", 400_000);
    assert!(applied.contains("1000000"), "{applied}");
    assert_eq!(append(client, "first", 400_000), applied);
    assert!(append(client, "first", 1).contains("different command"));

    // A refusal is a first reply too, so "nothing was changed" stays true.
    let refused = append(client, "second", 1);
    assert!(refused.contains("over the limit"), "{refused}");
    fill(client, 10);
    assert_eq!(append(client, "second", 1), refused);
    assert_eq!(client.call(&["STRLEN", &keys[0]]).unwrap().int(), Some(10));
}

#[test]
fn trades_conserve_gold_and_items_when_the_leaders_and_their_gateways_die() {
    let cluster = TestCluster::start();
    let load = Load { players: Some(200), warmup: 0, ..Load::reference(50, 5) };
    let (outcome, ()) = market::run(
        &cluster.cluster().unwrap(),
        &load,
        &Options::new(Workload::Trades),
        |window, _| {
            window.sleep_until(2.0);
            cluster.fault(Fault::kill(cluster.leaders().iter().take(2)))
        },
    )
    .unwrap();
    assert!(outcome.unknown > 0 || outcome.try_again > 0, "the kill met no trade");
}

#[test]
fn hashes_that_are_too_large_together_travel_with_only_the_fields_that_are_read() {
    let cluster = TestCluster::on("single-node");
    let (node, value) = (&cluster.names()[0], "v".repeat(10_000));
    // Each is in a shard of its own, and has 3 MB.
    let (keys, fields) = (["{a}", "{b}", "{c}"], Vec::from_iter((0..300).map(|n| n.to_string())));
    for key in keys {
        let pairs = fields.iter().flat_map(|field| [&field[..], &value]);
        let hset = Vec::from_iter(["HSET", key].into_iter().chain(pairs));
        assert!(!cluster.insist(node, &hset).is_error(""));
    }
    let script = "local found = 0
                  for _, key in ipairs(KEYS) do
                    for field = 1, 100 do found = found + redis.call('HEXISTS', key, field) end
                  end
                  return found";
    let found = cluster.insist(node, &[&["EVAL", script, "3"], &keys[..]].concat());
    assert_eq!(found.int(), Some(300), "{found}");
}
