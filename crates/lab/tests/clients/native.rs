//! The Rust client. The tests of `cluster/hostile` have programs that abuse its protocol.

use std::fs;

use onetrip_client::{Client, Error, Options, Reply, moment};
use onetrip_commands::{Command, Key, Moment};
use onetrip_lab::{Fault, Node, UpOptions};

use crate::Cluster;
use crate::wire::Wire;

#[tokio::test(flavor = "multi_thread")]
async fn the_library_outlives_its_seed_and_applies_each_write_once() {
    let cluster =
        Cluster::start("three-regions", |options| options.set("leader_regions", "us-east"));
    let seed = cluster.node(0);
    let client = Client::connect(Options::new(["127.0.0.1:1", &seed.peer])).await.unwrap();
    let store = client.pipeline();
    let block = store.atomically(Some(b"t"), &[&["SET", "{a}n", "0"], &["HSET", "{a}h", "f", "v"]]);
    assert_eq!(block.await, Ok(Reply::Array(vec![Reply::OK, Reply::Int(1)])));
    assert!(matches!(store.call(&["INCR", "{a}h"]).await, Err(Error::Failed(_))));
    assert!(matches!(store.call(&["NOSUCH"]).await, Err(Error::Invalid(_))));

    let across = store.once("t2", &["MSET", "a", "1", "b", "2", "c", "3"]);
    assert_eq!(store.call(&["EXISTS", "a", "b", "c"]).await, Ok(Reply::Int(3)));
    assert_eq!(across.await, Ok(Reply::OK));

    let increments: Vec<_> = (0..500).map(|_| store.call(&["INCR", "{a}n"])).collect();
    cluster.fault(Fault::kill([seed.name])).unwrap();
    for (number, increment) in (1..).zip(increments) {
        assert_eq!(increment.await, Ok(Reply::Int(number)));
    }
    Wire::open(&cluster.node(1).resp).expect(&[("GET {a}n", "$500")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_dates_a_command_by_the_clusters_clocks() {
    let cluster = Cluster::start("single-node", |options| options);
    let client = Client::connect(Options::new([&cluster.node(0).peer])).await.unwrap();
    let day_ms = 86_400_000;
    for now_ms in [0, moment().now_ms - 40 * day_ms, moment().now_ms + 40 * day_ms] {
        let set = Command::parse(&["SET", "pass", "1", "EX", "86400"], Moment { now_ms, seed: 0 });
        client.submit(set.unwrap()).await.unwrap();
        let left = client.pipeline().call(&["TTL", "pass"]).await;
        assert!(matches!(left, Ok(Reply::Int(80_000..=86_400))), "{left:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_client_learns_the_date_although_some_shards_are_down() {
    let cluster =
        Cluster::start("single-node", |options| UpOptions { nodes_per_region: Some(2), ..options });
    let connect = || Client::connect(Options::new([&cluster.node(0).peer]));
    let map = connect().await.unwrap().map();
    let is_on_first =
        |key: &String| map.owners(Key::user(key.as_bytes()).shard(map.shards())) == [0];
    let key = (0..).map(|number| format!("k{number}")).find(is_on_first).unwrap();
    Wire::open(&cluster.node(0).resp).expect(&[(&format!("SET {key} 1"), "+OK")]);
    cluster.fault(Fault::kill([cluster.node(1).name])).unwrap();
    // Each asks the replicas of a random shard first.
    for _ in 0..16 {
        let client = connect().await.unwrap();
        assert_eq!(client.pipeline().call(&["GET", &key]).await, Ok(Reply::bulk("1")));
    }
}

/// The restart from the copies usually has the same term as the one before it, with a shorter log.
#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_outlives_a_rollback_takes_no_new_entry_for_committed() {
    const LONG_WRITE: [&str; 4] =
        ["EVAL", "for _ = 1, 100000 do end return redis.call('INCR', KEYS[1])", "1", "n"];
    let cluster = Cluster::start("three-regions", |options| options.set("shards", 1));
    let nodes = [0, 1, 2].map(|position| cluster.node(position));
    let names = || nodes.iter().map(|node| &node.name);
    let start = || {
        cluster.fault(Fault::start(names())).unwrap();
        let is_whole = || cluster.onetrip(&nodes[0].name, &["status", "--wait", "60"]).unwrap();
        assert!((0..5).any(|_| is_whole().status.success()));
    };
    cluster.fault(Fault::kill(names())).unwrap();
    for Node { data, .. } in &nodes {
        let mut copy = std::process::Command::new("cp");
        assert!(
            copy.arg("-a").arg(data).arg(data.with_extension("old")).status().unwrap().success()
        );
    }
    start();
    let mut options = Options::new([&nodes[0].peer]);
    options.settings.give_up_after_us = 3_000_000;
    let store = Client::connect(options).await.unwrap().pipeline();
    for write in Vec::from_iter((0..200).map(|_| store.call(&["INCR", "n"]))) {
        _ = write.await;
    }
    for _ in 0..20 {
        _ = store.call(&LONG_WRITE).await;
    }

    cluster.fault(Fault::kill(names())).unwrap();
    for Node { data, .. } in &nodes {
        fs::remove_dir_all(data)
            .and_then(|()| fs::rename(data.with_extension("old"), data))
            .unwrap();
    }
    start();
    let read = store.call(&["GET", "n"]).await;
    cluster.fault(Fault::StallLog).unwrap();
    let answer = store.call(&LONG_WRITE).await;
    assert!(answer.is_err(), "a write that only its leader has got {answer:?}, after {read:?}");
}
