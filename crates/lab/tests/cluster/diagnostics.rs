//! How an operator finds a slow script, a big key, a hot key, and who sends them.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;

use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Fault, UpOptions};

use crate::backup::{load, words};
use crate::harness::{TestCluster, eventually, outcome};

const SLOW_SCRIPT: &str = "local n = 0 for i = 1, 700000 do n = n + i end return 1";
const HOT_KEY: &str = "hot\u{1b}[2J<b>";

fn text(client: &mut Client, command: &str) -> String {
    String::from_utf8(client.call(&words(command)).unwrap().bytes().unwrap().into()).unwrap()
}

fn items(value: Value) -> Vec<Value> {
    let Value::Array(items) = value else { panic!("{value}") };
    items
}

#[test]
fn any_node_names_the_slow_script_the_big_keys_and_the_hot_key_but_the_page_names_no_key() {
    let cluster = TestCluster::on("three-regions");
    let nodes = cluster.names();
    let fields = (0..3_000).map(|at| words(&format!("HSET big-hash f{at} {}", "x".repeat(200))));
    load(&cluster, &nodes[0], fields.chain([words("HLEN big-hash")]));
    cluster.insist(&nodes[0], &["SET", "big-string", &"x".repeat(300_000)]);
    load(&cluster, &nodes[0], (0..20_000).map(|_| words(&format!("GET {HOT_KEY}"))));
    eventually("the script runs to its end", || {
        cluster.insist(&nodes[0], &["EVAL", SLOW_SCRIPT, "1", "slow-key"]).int()
    });

    let top = eventually("both big keys are measured", || {
        let top = outcome(&mut cluster.tool(&nodes[2..], &["top", "--json"])).ok()?;
        let top: serde_json::Value = serde_json::from_str(&top).unwrap();
        (top["largest_keys"][1].is_object() && top["slowest_scripts"][0].is_object()).then_some(top)
    });
    assert_eq!(top["busiest_keys"][0]["key"], "hot\\u{1b}[2J<b>");
    assert_eq!(top["largest_keys"][0]["key"], "big-hash");
    assert_eq!(top["largest_keys"][1]["key"], "big-string");
    assert!((600_000..800_000).contains(&top["largest_keys"][0]["bytes"].as_u64().unwrap()));
    assert_eq!(top["slowest_scripts"][0]["key"], "slow-key");

    let slow = || cluster.insist(&nodes[1], &["SLOWLOG", "GET", "-1"]).to_string();
    let entry = format!(r#"["EVAL", "{SLOW_SCRIPT}", "1", "slow-key"]"#);
    eventually("the slow log has the script", || slow().contains(&entry).then_some(()));
    let page = eventually("the page has the script", || {
        let (mut page, mut socket) =
            (String::new(), TcpStream::connect(cluster.node(&nodes[1]).http).ok()?);
        socket.write_all(b"GET /top.json HTTP/1.0\r\n\r\n").ok()?;
        socket.read_to_string(&mut page).ok()?;
        page.contains(top["slowest_scripts"][0]["sha1"].as_str()?).then_some(page)
    });
    assert!(
        !["hot", "big-", "slow-key", "local n"].iter().any(|name| page.contains(name)),
        "{page}"
    );
    eventually("the slow log is empty", || {
        assert!(cluster.insist(&nodes[2], &["SLOWLOG", "RESET"]).is_ok());
        (slow() == "[]").then_some(())
    });
    assert_eq!(cluster.insist(&nodes[1], &["MEMORY", "USAGE", "absent"]), Value::Nil);
}

#[test]
fn a_connection_is_listed_with_its_commands_and_can_be_ended() {
    let cluster = TestCluster::on("single-node");
    let [mut game, mut operator] = [(); 2].map(|()| cluster.client(&cluster.names()[0]));
    text(&mut game, "CLIENT SETNAME shop");
    let id = game.call(&["CLIENT", "ID"]).unwrap();
    (0..3).for_each(|at| _ = game.call(&words(&format!("ONCE {at} HINCRBY h f 1"))).unwrap());

    let line = text(&mut operator, &format!("CLIENT LIST ID {id}"));
    assert!([" name=shop ", " cmd=hincrby "].iter().all(|it| line.contains(it)), "{line}");
    assert!(text(&mut operator, "INFO commandstats").contains("cmdstat_hincrby:calls=3,usec="));
    assert!(!text(&mut operator, "INFO").contains("cmdstat_"));
    for bad in
        ["CLIENT KILL ID 0", "CLIENT KILL ID 1 ADDR", "CLIENT KILL 1.2.3.4:5", "SLOWLOG GET x"]
    {
        assert!(operator.call(&words(bad)).unwrap().is_error("ERR"), "{bad}");
    }
    assert_eq!(operator.call(&words(&format!("CLIENT KILL ID {id}"))).unwrap().int(), Some(1));
    assert!(game.receive().is_err());
    eventually("it is off the list", || {
        (!text(&mut operator, "CLIENT LIST").contains("shop")).then_some(())
    });
    let policy = operator.call(&words("CONFIG GET MAXMEMORY-*")).unwrap();
    assert_eq!(policy.to_string(), r#"["maxmemory-policy", "noeviction"]"#);
}

#[test]
fn long_walks_take_few_calls_and_meet_everything_once() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("shards", 20)
    });
    let node = &cluster.names()[0];
    let names = Vec::from_iter((0..50_000).map(|at| format!("{{{at}}}")));
    load(&cluster, node, names.iter().map(|name| words(&format!("SET {name} 1"))));
    let add = |command: &str, names: &[String], item: fn(&String) -> String| {
        let items = Vec::from_iter(names.iter().map(item)).join(" ");
        words(&format!("{command} {items}"))
    };
    for part in names.chunks(500) {
        let (fields, members) =
            (add("HSET h", part, |it| format!("{it} 1")), add("SADD s", part, String::clone));
        load(&cluster, node, [fields, members].into_iter());
    }
    for (walk, step, most_calls) in [("SCAN", 1, 25), ("HSCAN h", 2, 34), ("SSCAN s", 1, 36)] {
        let (mut cursor, mut seen, mut calls) = ("0".to_string(), Vec::new(), 0);
        while calls == 0 || cursor != "0" {
            let mut reply = items(
                cluster
                    .insist(node, &Vec::from_iter(format!("{walk} {cursor} MATCH {{*").split(' '))),
            );
            let page = items(reply.remove(1));
            seen.extend(page.iter().step_by(step).map(|name| name.bytes().unwrap().to_vec()));
            (cursor, calls) = (reply[0].int().unwrap().to_string(), calls + 1);
        }
        assert_eq!(seen.len(), names.len(), "{walk}");
        assert_eq!(BTreeSet::from_iter(seen).len(), names.len(), "{walk}");
        assert!(calls <= most_calls, "{walk} took {calls} calls");
    }
}

#[test]
fn a_scan_goes_on_at_any_node_even_if_the_last_one_has_died() {
    let cluster = TestCluster::on("three-regions");
    let mut nodes = cluster.names();
    let keys = Vec::from_iter((0..35_000).map(|at| format!("{{t{}}}{at}", at % 5)));
    load(&cluster, &nodes[0], keys.iter().map(|key| words(&format!("SET {key} 1"))));
    for (pattern, kill_after) in [("{t3}*", None), ("*", Some(2))] {
        let (mut cursor, mut seen) = ("0".to_string(), BTreeSet::new());
        for page in 0.. {
            let node = &nodes[page % nodes.len()];
            let mut reply = items(cluster.insist(node, &["SCAN", &cursor, "MATCH", pattern]));
            seen.extend(items(reply.remove(1)).iter().map(|key| key.bytes().unwrap().to_vec()));
            cursor = reply[0].int().unwrap().to_string();
            if cursor == "0" {
                break;
            }
            if kill_after == Some(page) {
                cluster.apply(Fault::kill(nodes.pop()));
            }
        }
        let wanted = keys.iter().filter(|key| key.starts_with(pattern.trim_end_matches('*')));
        assert!(seen == wanted.map(|key| key.clone().into_bytes()).collect(), "{pattern}");
    }
    assert_eq!(nodes.len(), 2, "the walk ended before its node died");
    let of_no_shard = u32::MAX.to_string();
    assert!(cluster.insist(&nodes[0], &["SCAN", &of_no_shard]).is_error("ERR invalid cursor"));
}
