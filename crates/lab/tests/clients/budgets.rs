//! What one client, or a stranger, can take from a node.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;

use onetrip_commands::limits;
use onetrip_lab::UpOptions;
use onetrip_lab::resp::encode;

use crate::Cluster;
use crate::common::RAM_DISK;
use crate::wire::Wire;

/// A counter of the node's process, from a file of `/proc/PID`.
pub fn process_counter(cluster: &Cluster, file: &str, name: &str) -> u64 {
    let text =
        std::fs::read_to_string(format!("/proc/{}/{file}", cluster.node(0).pid.unwrap())).unwrap();
    let line = text.lines().find(|line| line.starts_with(name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// The processor time that the node's worker threads have had. Unlike the clock, it does not run
/// while a crowded machine keeps them waiting.
fn worker_time_ms(cluster: &Cluster, node: usize) -> u64 {
    let threads = std::fs::read_dir(format!("/proc/{}/task", cluster.node(node).pid.unwrap()));
    let ticks = threads.unwrap().flatten().filter_map(|thread| {
        let stat = std::fs::read_to_string(thread.path().join("stat")).ok()?;
        let (_, fields) = stat.split_once("(shard-")?;
        let user_and_system = fields.split(' ').skip(12).take(2);
        Some(user_and_system.map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>())
    });
    10 * ticks.reduce(|a, b| a + b).expect("the node has no worker thread")
}

fn patient(options: UpOptions) -> UpOptions {
    crate::cluster::patient(options).set("shards", 1)
}

/// The RAM disk if it has ample room for a lab of 400 MB. A container's often has not.
fn folder_that_cannot_stall() -> PathBuf {
    let free_bytes = nix::sys::statvfs::statvfs(RAM_DISK)
        .map_or(0, |facts| facts.blocks_available() * facts.fragment_size());
    if free_bytes > 2 << 30 { RAM_DISK.into() } else { std::env::temp_dir() }
}

#[test]
fn strangers_keep_nobody_out_of_the_redis_and_http_ports() {
    let cluster = Cluster::start("single-node", |options| {
        UpOptions { password: Some("secret".into()), ..options }.set("max_connections", 32)
    });
    let node = cluster.node(0);
    let hold = |address: &str, count| {
        (0..count).map(|_| TcpStream::connect(address).unwrap()).collect::<Vec<_>>()
    };

    let _silent = hold(&node.resp, 64);
    Wire::open(&node.resp).expect(&[("AUTH secret", "+OK"), ("INCR n", ":1")]);

    let (silent, mut answer) = (hold(&node.http, 260), String::new());
    let mut probe = TcpStream::connect(&node.http).unwrap();
    probe.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").unwrap();
    probe.read_to_string(&mut answer).unwrap();
    assert!(answer.ends_with("ok\n"), "{answer}");
    // It was not answered by waiting until they had timed out.
    let mut earlier = &silent[250];
    earlier.set_read_timeout(Some(std::time::Duration::from_millis(200))).unwrap();
    assert_eq!(earlier.read(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
}

#[test]
fn replies_for_a_closed_connection_take_no_memory() {
    let cluster =
        Cluster::start("single-node", |options| options.set("memory_mb", 512).set("shards", 1));
    let (mut wire, mut requests) = (Wire::open(&cluster.node(0).resp), Vec::new());
    let keys: Vec<_> = (0..1600).map(|key| format!("{{a}}{}", key % 16)).collect();
    for key in &keys[..16] {
        assert_eq!(wire.call(&["SET", key, &"x".repeat(limits::VALUE_BYTES)]).text, "+OK");
    }
    keys.iter().for_each(|key| encode(&mut requests, &["GET", key]));
    let mut gone = Wire::open(&cluster.node(0).resp);
    gone.write(&requests).unwrap();
    gone.read();
    drop(gone);
    // It waits behind all those reads of its key.
    while wire.call(&["DEL", &keys[15]]).text.starts_with('-') {}
    let peak_mb = process_counter(&cluster, "status", "VmHWM") >> 10;
    assert!(peak_mb < 512, "the node took {peak_mb} MB");
}

#[test]
fn a_pipeline_of_large_writes_is_answered_in_full() {
    let cluster = Cluster::start_in(&folder_that_cannot_stall(), "three-regions", patient);
    let mut wire = Wire::open(&cluster.node(0).resp);
    let (value, mut requests) = ("x".repeat(limits::VALUE_BYTES), Vec::new());
    (0..40).for_each(|key| encode(&mut requests, &["SET", &key.to_string(), &value]));
    wire.write(&requests).unwrap();
    (0..40).for_each(|_| assert_eq!(wire.read().unwrap().text, "+OK"));
}

/// A crowded machine causes elections and delays by itself, so this counts neither. It counts how
/// much work the workers put before each of the other client's writes. A stalled disk would add to
/// that, since the reads go on while the write waits.
#[test]
fn a_pipeline_of_costly_reads_holds_up_nobody_else() {
    const ELECTION_TIMEOUT_MS: u64 = 500;
    let cluster = Cluster::start_in(&folder_that_cannot_stall(), "three-regions", patient);
    let [mut good, mut hog] = [0, 0].map(|node| Wire::open(&cluster.node(node).resp));
    let worker_times = || [0, 1, 2].map(|node| worker_time_ms(&cluster, node));
    let keys: Vec<_> = (0..40).map(|key| key.to_string()).collect();
    let value = "x".repeat(limits::VALUE_BYTES);
    keys.iter().for_each(|key| assert_eq!(hog.call(&["SET", key, &value]).text, "+OK"));
    // Until then the values are in the leader's log, and reading them costs nothing.
    std::thread::sleep(std::time::Duration::from_secs(1));

    let (mut before, mut requests) = (worker_times(), Vec::new());
    (0..1000).for_each(|_| encode(&mut requests, &[&["MGET".to_owned()], &keys[..]].concat()));
    hog.write(&requests).unwrap();
    for number in 1..=20 {
        good.expect(&[("EVAL \"return redis.call('INCR', KEYS[1])\" 1 n", &format!(":{number}"))]);
        let after = worker_times();
        let most_ms = (0..3).map(|node| after[node].saturating_sub(before[node])).max().unwrap();
        assert!(most_ms < ELECTION_TIMEOUT_MS, "write {number} waited behind {most_ms} ms of work");
        before = after;
    }
    // So the values really were read, until they were too many for a reply.
    let reply = hog.read().unwrap().text;
    assert!(reply.contains("the reply's size in bytes is over the limit"), "{reply}");
}
