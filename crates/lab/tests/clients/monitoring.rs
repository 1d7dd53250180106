//! What monitoring sees: INFO, the status with its window and history, and the metrics that our
//! dashboard names.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use onetrip_lab::process::wait_for;
use serde_json::Value;

use crate::Cluster;
use crate::cluster::patient;
use crate::wire::Wire;

const DASHBOARD: &str = include_str!("../../../../deploy/grafana/onetrip.json");
const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");

pub fn get(cluster: &Cluster, path: &str) -> String {
    let mut socket = TcpStream::connect(cluster.node(0).http).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    std::io::read_to_string(socket).unwrap().split_once("\r\n\r\n").unwrap().1.into()
}

fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with("onetrip_")).collect()
}

#[test]
fn a_cluster_that_a_restore_has_closed_shows_that_in_its_metrics() {
    let cluster = Cluster::start("single-node", |options| options.set("shards", 1));
    let has = |sample: &str| get(&cluster, "/metrics").lines().any(|line| line.starts_with(sample));
    let failures = || {
        let page = get(&cluster, "/metrics");
        let line = page.lines().find(|it| it.contains("request_failures_total{error=\"tryagain"));
        line.unwrap().rsplit(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.insist(&["DEL", "gold"]);
    crate::gates::close_all(&cluster);
    let before = failures();
    wire.expect(&[("GET gold", "-TRYAGAIN a backup is being restored")]);
    assert!(failures() > before);
    let is_shown = || Ok(has("onetrip_shard_serving{shard=\"0\"} 0").then_some(()));
    assert!(wait_for(onetrip_lab::check::health::PATIENCE, is_shown).unwrap().is_some());
}

#[test]
fn every_metric_that_the_dashboard_or_an_alert_names_exists() {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    assert!(
        dashboard["panels"]
            .as_array()
            .unwrap()
            .iter()
            .all(|panel| panel["targets"][0]["expr"].is_string())
    );
    let cluster = Cluster::start("three-regions", |options| options);
    let page = get(&cluster, "/metrics");
    let samples: String =
        page.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect();
    for named in [DASHBOARD, ALERTS].map(metric_names) {
        let missing: Vec<_> = named.difference(&metric_names(&samples)).copied().collect();
        assert!(named.len() > 5 && missing.is_empty(), "no node has {missing:?}");
    }
}

#[test]
fn info_counts_keys_memory_and_errors() {
    let cluster = Cluster::start("single-node", |options| patient(options).set("memory_mb", 512));
    let mut wire = Wire::open(&cluster.node(0).resp);
    assert_eq!(wire.call(&["INFO", "keyspace"]).text, "$# Keyspace\r\n");
    // A count that outlasted that INFO would see some of the keys below.
    let has_ended =
        || Ok(wire.call(&["INFO", "onetrip"]).text.contains("keys_estimated").then_some(()));
    wait_for(Duration::from_secs(120), has_ended).unwrap().unwrap();
    // More than a page for each of the four shards.
    let pairs: Vec<_> = (0..10_000).flat_map(|n| [format!("key{n}"), "v".into()]).collect();
    let mset: Vec<_> = ["MSET"].into_iter().chain(pairs.iter().map(String::as_str)).collect();
    assert_eq!(wire.call(&mset).text, "+OK");
    wire.expect(&[
        ("ONCE t SET session 1 EX 9000", "+OK"),
        ("HSET bag a 1 b 2", ":2"),
        ("GET bag", "-WRONGTYPE"),
        ("PFCOUNT news", "-ERR unknown command 'PFCOUNT': Onetrip does not support HyperLogLogs"),
        ("CLIENT TRACKING ON", "-ERR CLIENT TRACKING needs RESP3"),
    ]);
    // On a slow machine the count may take longer than INFO waits.
    let counted = || Ok(Some(wire.call(&["INFO", "all"]).text).filter(|info| info.contains("db0")));
    let info = wait_for(Duration::from_secs(120), counted).unwrap().unwrap();
    for line in [
        "db0:keys=10002,expires=1,avg_ttl=0",
        "keys_estimated:0",
        "maxmemory:536870912",
        "errorstat_ERR:count=2",
        "errorstat_WRONGTYPE:count=1",
        "total_error_replies:3",
    ] {
        assert!(info.lines().any(|shown| shown == line), "no {line} in {info}");
    }
    let used = info.lines().find_map(|line| line.strip_prefix("used_memory:")).unwrap();
    assert!(used.parse::<u64>().unwrap() > 1 << 20);
}

#[test]
fn the_status_has_recent_requests_and_their_history() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    for _ in 0..50 {
        wire.expect(&[("INCR n", ":")]);
        wire.expect(&[("GET n", "$")]);
    }
    let count = |requests: &Value, kinds: &[&str]| {
        kinds.iter().map(|kind| requests[kind].as_u64().unwrap()).sum::<u64>()
    };
    let has_all = |requests: Vec<&Value>| {
        let total = |kinds| requests.iter().map(|requests| count(requests, kinds)).sum::<u64>();
        total(&["fast_writes", "ordered_writes"]) == 50 && total(&["reads"]) >= 50
    };
    let has_history = || {
        let status: Value = serde_json::from_str(&get(&cluster, "/status.json")).unwrap();
        let steps = status["history"].as_array().unwrap().iter().map(|step| &step["requests"]);
        Ok((has_all(steps.collect()) && has_all(vec![&status["recent"]])).then_some(()))
    };
    wait_for(Duration::from_secs(50), has_history).unwrap().expect("the requests never showed");
    let shown = cluster.onetrip(&cluster.node(0).name, &["status"]).unwrap().stdout;
    assert!(String::from_utf8(shown).unwrap().contains("in the last 60 s: "));
}

#[test]
fn the_parts_of_a_nodes_memory_add_up_to_it() {
    let cluster = Cluster::start("single-node", |options| options);
    let page = get(&cluster, "/metrics");
    let sum = |start: &str| -> f64 {
        let lines = page.lines().filter(|line| line.starts_with(start));
        lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum()
    };
    let share = sum("onetrip_memory_part_bytes") / sum("onetrip_memory_bytes");
    assert!((0.8..1.25).contains(&share), "{page}");
    for part in ["store", "requests", "program"] {
        assert!(sum(&format!("onetrip_memory_part_bytes{{part=\"{part}\"}}")) > 0.0, "{part}");
    }
}
