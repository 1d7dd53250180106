//! The Rust client, and a hostile program that speaks its protocol.

use std::time::Duration;

use onetrip_client::{Client, Error, Options, Reply, moment};
use onetrip_commands::{Command, Moment};
use onetrip_lab::Fault;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Regions, RequestId, SessionId};
use onetrip_protocol::message::{Execute, Lane, Read, Request, ToReplica, ViewVersion};
use onetrip_transport::{Batch, ClientKey, Dialer};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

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

/// Well-formed enough to get past the door, and otherwise arbitrary.
fn hostile_message(client: u64, random: &mut StdRng) -> (u16, ToReplica) {
    let now_ms = moment().now_ms;
    let commands: [&[&str]; 4] =
        [&["SET", "k", "v"], &["INCR", "n"], &["GET", "k"], &["EVAL", "return 1", "1", "k"]];
    let mut command = Command::parse(commands.choose(random).unwrap(), moment()).unwrap();
    let shard = command.keys[0].shard(4);
    let mut program = command.program.to_vec();
    *program.get_mut(random.random_range(0..40)).unwrap_or(&mut 0) = random.random();
    (command.program, command.read_only) = (program.into(), random.random());
    command.keys.truncate(random.random_range(0..8));

    let seq = *[1, 2, 3, random.random_range(1..1000), (1 << 56) - 1].choose(random).unwrap();
    let born_ms = *[0, now_ms / 100 * 100, now_ms, (1 << 56) - 1].choose(random).unwrap();
    let session = SessionId { client, born_ms };
    let follows = (0..command.keys.len())
        .map(|_| random.random_range(0..seq))
        .filter(|seq| seq % 3 == 0)
        .collect();
    let view = ViewVersion { term: random.random(), index: Some(random.random()) };
    if random.random_ratio(1, 3) {
        command.read_only = true;
        return (
            shard,
            ToReplica::Read {
                read: Read {
                    session,
                    ticket: random.random(),
                    began_at: seq,
                    follows,
                    origin: None,
                    command,
                },
                view,
            },
        );
    }
    let (id, completed_below) = (RequestId { session, seq }, random.random_range(0..=seq));
    let request = codec::encode(&Request {
        id,
        completed_below,
        follows,
        region: random.random_range(0..7),
        origin: None,
        command,
    });
    let execute =
        random.random::<bool>().then(|| Execute { view, witnesses: Regions(random.random()) });
    (shard, ToReplica::Write { request, record: random.random(), execute })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hostile_native_client_stops_no_node() {
    let cluster = Cluster::start("three-regions", |options| options);
    let nodes = cluster.cluster().unwrap().nodes;
    let key = ClientKey::random();
    let dialer = Dialer::user(None, None).with_client_key(key);
    let mut streams = Vec::new();
    for node in &nodes {
        streams.push(dialer.open(&node.peer, None, Lane::Client as u8).await.unwrap().0);
    }
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let mut batch = Batch::default();
        (0..20)
            .map(|_| hostile_message(key.id(), random))
            .for_each(|(shard, message)| batch.push(shard, &message));
        for stream in &mut streams {
            stream.send(batch.as_bytes()).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    // A new leader must also cope with what the witnesses were given.
    let leader =
        cluster.status(&nodes[0].name).unwrap()["shards"][0]["leader"].as_str().unwrap().to_owned();
    cluster.fault(Fault::kill([&leader])).unwrap();
    for node in nodes.iter().filter(|node| node.name != leader) {
        Wire::open(&node.resp).expect(&[
            ("SET k mine", "+OK"),
            ("GET k", "$mine"),
            ("SET n 1", "+OK"),
        ]);
    }
}
