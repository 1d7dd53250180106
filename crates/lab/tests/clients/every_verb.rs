//! Every command that the gateway answers itself keeps its deadline and its place in a batch.

use std::collections::BTreeSet;
use std::time::Duration;

use onetrip_lab::Fault;
use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::process::wait_for;

use crate::Cluster;
use crate::wire::{Raw, Wire};

/// These read or change something that others share, so a repeat must get the first reply.
const SETTLED: &[&str] = &[
    "FLUSHDB",
    "FLUSHALL ASYNC",
    "FUNCTION LOAD REPLACE \"#!lua name=shop\\nredis.register_function('pay', function() end)\"",
    "FUNCTION DELETE shop",
    "FUNCTION FLUSH",
    "FUNCTION LIST",
    "FCALL pay 1 gold",
    "FCALL_RO pay 1 gold; PING",
    "ONCEUSED order gold",
    "GIVEUP batch BLPOP jobs 0",
    "ONCE order INCR gold",
    "ONCE call FCALL pay 1 gold",
    "MULTI; INCR gold; EXEC",
    "WATCH gold; MULTI; INCR gold; EXEC",
    "MULTI; INCR gold; DISCARD",
    "SCRIPT EXISTS 7f923f79fe76194c868d7e1d0820de36700eb649",
    "SCRIPT LOAD \"return 2\"",
    "SCAN 0 COUNT 1000",
    "DBSIZE",
    "RANDOMKEY",
    "KEYS *",
    "MEMORY USAGE rival",
    "FEED NOW",
    "SLOWLOG RESET",
    "SLOWLOG LEN",
    "ONETRIP USER LIST",
    "ONETRIP REGION RENAME here there",
];

/// These may answer otherwise in a repeat, since they concern one connection or node, or keep no
/// reply.
const UNSETTLED: &[&str] = &[
    "CLIENT KILL TYPE normal",
    "CLIENT ID",
    "SENT",
    "WAIT 1 0",
    "ONETRIP STATUS",
    "CONFIG GET save",
    "SUBSCRIBE other",
    "PSUBSCRIBE other",
    "SSUBSCRIBE other",
    "UNSUBSCRIBE",
    "PUNSUBSCRIBE",
    "SUNSUBSCRIBE",
    "PUBSUB NUMPAT",
    "UNWATCH; PING; ECHO a; SELECT 0; ASKING; READONLY; READWRITE",
    "COMMAND COUNT; INFO; CLUSTER KEYSLOT a",
    "HELLO 2; AUTH secret; RESET",
];

/// They end the connection, and do nothing else.
const CLOSING: [&str; 3] = ["quit", "post", "host:"];

const LIBRARY: &str = "#!lua name=shop
redis.register_function('pay', function(keys) return redis.call('INCR', keys[1]) end)";

fn samples() -> impl Iterator<Item = Vec<&'static str>> {
    SETTLED.iter().chain(UNSETTLED).map(|sample| sample.split("; ").collect())
}

/// Another client, whose changes and whose connection nothing may undo.
struct Rival {
    wire: Wire,
    saw: Vec<Raw>,
}

impl Rival {
    fn act(cluster: &Cluster) -> Rival {
        let mut wire = Wire::open(&cluster.node(0).resp);
        for former in [&cluster.node(0).region[..], "there"] {
            wire.call(&["ONETRIP", "REGION", "RENAME", former, "here"]);
        }
        assert_eq!(wire.insist(&["FUNCTION", "LOAD", "REPLACE", LIBRARY]), "$shop");
        assert_eq!(wire.insist(&["SET", "rival", "1"]), "+OK");
        Rival { saw: Rival::look(&mut wire), wire }
    }

    fn look(wire: &mut Wire) -> Vec<Raw> {
        let reads = ["ONETRIP STATUS", "MGET rival gold behind", "FUNCTION LIST WITHCODE"];
        // A read that has run out of time has seen nothing.
        let has_seen = |seen: &Vec<Raw>| !seen.iter().any(|it| it.text.starts_with("-TRYAGAIN"));
        let look = || Ok(Some(wire.pipeline(&reads)).filter(has_seen));
        let mut seen = wait_for(PATIENCE, look).unwrap().expect("the reads are always refused");
        let status: serde_json::Value = serde_json::from_str(&seen[0].text[1..]).unwrap();
        seen[0].text = status["nodes"][0]["region"].to_string();
        seen
    }

    #[track_caller]
    fn assert_undisturbed(&mut self, by: &[&str]) {
        assert_eq!(Rival::look(&mut self.wire), self.saw, "{by:?}");
    }
}

fn send_batch(cluster: &Cluster, token: usize, again: &str, lines: &[&str]) -> Vec<Raw> {
    let header = format!("BATCH t{token} {} {again}", lines.len() + 1);
    Wire::open(&cluster.node(0).resp).pipeline(&[&[&header[..]], lines, &["INCR behind"]].concat())
}

#[test]
fn every_verb_has_a_sample() {
    let cluster = Cluster::start("single-node", |options| options);
    let name = |line: &str| line.split(' ').next().unwrap().to_lowercase();
    let sampled = BTreeSet::from_iter(samples().flatten().chain(CLOSING).map(name));
    let all = Wire::open(&cluster.node(0).resp).call(&["COMMAND"]).items;
    assert!(all.len() > onetrip_commands::COMMANDS.len());
    for command in all {
        let name = &command.items[0].text[1..];
        let is_on_data = onetrip_commands::COMMANDS.iter().any(|spec| spec.name == name);
        assert!(is_on_data || name == "batch" || sampled.contains(name), "{name} has no sample");
    }
}

#[test]
fn no_verb_runs_again_in_a_repeat() {
    let cluster = Cluster::start("single-node", |options| options);
    Rival::act(&cluster);
    let first = |(token, lines): (_, Vec<_>)| send_batch(&cluster, token, "", &lines);
    let first_replies = Vec::from_iter(samples().enumerate().map(first));
    let mut rival = Rival::act(&cluster);
    for (token, lines) in samples().enumerate() {
        let replies = send_batch(&cluster, token, "AGAIN 50 0", &lines);
        if token < SETTLED.len() {
            assert_eq!(replies, first_replies[token], "{lines:?}");
        }
        let replies = send_batch(&cluster, token, &format!("AGAIN 50 {}", lines.len()), &lines);
        assert_eq!(replies.last(), first_replies[token].last(), "{lines:?}");
        rival.assert_undisturbed(&lines);
    }
}

#[test]
fn no_verb_runs_in_a_batch_that_has_failed() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut rival = Rival::act(&cluster);
    for (token, lines) in samples().enumerate() {
        let replies = send_batch(&cluster, token, "AGAIN 86400000 0", &lines);
        assert!(replies[0].text.starts_with("-ERR it is too late"));
        rival.assert_undisturbed(&lines);
    }
}

#[test]
fn no_verb_runs_after_its_deadline() {
    let cluster = Cluster::start("single-node", |options| options.set("request_timeout_ms", 3000));
    let (mut rival, nodes) = (Rival::act(&cluster), vec![cluster.node(0).name]);
    let mut wires = Vec::from_iter(samples().map(|_| Wire::open(&cluster.node(0).resp)));
    cluster.fault(Fault::Pause { nodes: nodes.clone() }).unwrap();
    for (wire, lines) in wires.iter_mut().zip(samples()) {
        wire.write((lines.join("\r\n") + "\r\n").as_bytes()).unwrap();
    }
    std::thread::sleep(Duration::from_millis(3200));
    cluster.fault(Fault::Resume { nodes }).unwrap();
    for (wire, lines) in wires.iter_mut().zip(samples()) {
        assert!(lines.iter().all(|_| wire.read().is_some()), "{lines:?} lost its connection");
        rival.assert_undisturbed(&lines);
    }
}
