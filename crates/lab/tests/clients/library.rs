//! The Rust client, while its cluster changes under it.

use std::time::{Duration, Instant};

use onetrip_client::{Client, Error, Options, Pipeline, Reply};
use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::{Fault, UpOptions};

use crate::Cluster;
use crate::wire::Wire;

const NODES: [&str; 3] = ["us-east-1", "us-west-1", "eu-1"];

async fn eventually<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check().await {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "it never came true that {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn connect(cluster: &Cluster, seed: usize) -> Client {
    let options = Options::new([cluster.node(seed).resp]);
    eventually("the seed answers", async || Client::connect(options.clone()).await.ok()).await
}

/// Sends a command under ONCE until it is answered.
async fn insist(store: &Pipeline, token: &str, words: &[&str]) -> Result<Reply, Error> {
    eventually("the command is answered", async || match store.once(token, words).await {
        Err(Error::TryAgain(_) | Error::Unknown(_)) => None,
        answer => Some(answer),
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_outlives_its_cluster_stays_out_of_the_next_and_says_so() {
    let cluster = Cluster::start("three-regions", |options| options);
    let old = connect(&cluster, 0).await.pipeline();
    assert_eq!(insist(&old, "first", &["SET", "gold", "100"]).await, Ok(Reply::OK));
    cluster.fault(Fault::wipe(NODES)).unwrap();
    cluster.fault(Fault::start(NODES)).unwrap();

    let bootstrap = async || cluster.onetrip(NODES[0], &["bootstrap"]).unwrap().status.success();
    eventually("the next cluster exists", async || bootstrap().await.then_some(())).await;
    let answer = insist(&old, "second", &["SET", "gold", "70"]).await;
    let says_so = matches!(&answer, Err(Error::Invalid(why)) if why.contains("another cluster"));
    assert!(says_so, "{answer:?}");
    let new = connect(&cluster, 0).await.pipeline();
    assert_eq!(insist(&new, "third", &["GET", "gold"]).await, Ok(Reply::Nil));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clients_tokens_live_as_long_as_the_cluster_says() {
    let cluster = Cluster::start("single-node", |options| options.set("once_ttl_s", 1));
    let (client, node) = (connect(&cluster, 0).await, cluster.node(0).name);
    let store = client.pipeline();
    let has_gone = async || insist(&store, "t", &["INCR", "n"]).await != Ok(Reply::Int(1));
    eventually("the token has gone", async || has_gone().await.then_some(())).await;

    // The client has not heard of the change, and its tokens outlast a second all the same.
    let raised = cluster.onetrip(&node, &["config", "set", "once_ttl_s", "1200"]).unwrap();
    assert!(raised.status.success(), "{raised:?}");
    assert_eq!(insist(&store, "later", &["INCR", "m"]).await, Ok(Reply::Int(1)));
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert_eq!(insist(&store, "later", &["INCR", "m"]).await, Ok(Reply::Int(1)));

    cluster.fault(Fault::term([&node])).unwrap();
    cluster.fault(Fault::start([&node])).unwrap();
    assert_eq!(insist(&store, "u", &["SET", "k", "v"]).await, Ok(Reply::OK));
    assert_eq!(client.once_ttl(), Duration::from_secs(1200));
}

#[tokio::test(flavor = "multi_thread")]
async fn noscript_does_not_spend_a_clients_token() {
    let cluster = Cluster::start("single-node", |options| options);
    let store = connect(&cluster, 0).await.pipeline();
    let script = "return redis.call('INCR', KEYS[1])";
    let sha = onetrip_commands::sha1_hex(script.as_bytes());
    let refusal = insist(&store, "t", &["EVALSHA", &sha, "1", "n"]).await.unwrap_err();
    assert!(refusal.to_string().starts_with("NOSCRIPT"), "{refusal}");
    assert_eq!(insist(&store, "t", &["EVAL", script, "1", "n"]).await, Ok(Reply::Int(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_comes_though_its_client_was_dropped() {
    let cluster = Cluster::start("single-node", |options| options);
    let store = connect(&cluster, 0).await.pipeline();
    let node = cluster.node(0).name;
    cluster.fault(Fault::pause([&node])).unwrap();
    let answer = store.call(&["INCR", "n"]);
    drop(store);
    cluster.fault(Fault::resume([&node])).unwrap();
    let answer = tokio::time::timeout(PATIENCE, answer).await.expect("it never came");
    assert!(matches!(answer, Ok(Reply::Int(1)) | Err(Error::TryAgain(_) | Error::Unknown(_))));
}

#[tokio::test]
async fn the_largest_timeouts_and_bounds_mean_never() {
    let cluster = Cluster::start("single-node", |options| options.set("shards", 4));
    let name = &cluster.node(0).name;
    let waited = cluster.onetrip(name, &["bootstrap", "--wait", &u64::MAX.to_string()]).unwrap();
    assert!(waited.status.success());
    let mut options = Options::new([cluster.node(0).resp]);
    let settings = &mut options.settings;
    (settings.give_up_after_us, settings.retry_after_us) = (u64::MAX, u64::MAX);
    (settings.max_pending, settings.max_pending_bytes) = (usize::MAX, usize::MAX);
    let connect = async || Client::connect(options.clone()).await.ok();
    let store = eventually("the seed answers", connect).await.pipeline();
    let store = store.keeping_tokens_for(Duration::MAX);
    for token in ["first", "second", "first"] {
        let write = ["MSET", "a", token, "b", token, "c", token, "d", token];
        eventually("it is written", async || store.once(token, &write).await.ok()).await;
        eventually("it is written", async || store.call(&["SET", "e", token]).await.ok()).await;
    }
    let read = eventually("it is read", async || store.call(&["GET", "a"]).await.ok()).await;
    assert_eq!(read, Reply::bulk("second"));
}

/// Pipelines increments of one counter, lets `fault` happen among them, and expects each to count
/// once and in its turn.
async fn count_through(store: &Pipeline, key: &str, fault: impl FnOnce()) {
    let increment = |number: i64| match number % 2 {
        0 => store.call(&["INCR", key]),
        _ => store.once(format!("{key}-{number}"), &["INCR", key]),
    };
    let mut increments = Vec::from_iter((0..500).map(increment));
    // Some are then applied and unanswered, as a rule, and some have yet to arrive.
    tokio::time::sleep(Duration::from_millis(20)).await;
    fault();
    increments.extend((500..600).map(increment));
    for (number, increment) in (1..).zip(increments) {
        assert_eq!(increment.await, Ok(Reply::Int(number)));
    }
    assert_eq!(store.call(&["GET", key]).await, Ok(Reply::bulk("600")));
}

/// A client that never gives up, and whose first seed is down.
async fn patient_client(cluster: &Cluster) -> Pipeline {
    let seed = cluster.node(0).resp;
    let knows_others = async || {
        let info = Wire::open(&seed).call(&["INFO", "onetrip"]).text;
        let mut others = cluster.cluster().unwrap().nodes.into_iter();
        others
            .all(|it| it.region == cluster.node(0).region || info.contains(&it.resp))
            .then_some(())
    };
    eventually("the seed has heard of the other regions", knows_others).await;
    let mut options = Options::new(["127.0.0.1:1", &seed]);
    options.settings.give_up_after_us = u64::MAX;
    let connect = async || Client::connect(options.clone()).await.ok();
    let store = eventually("the seed answers", connect).await.pipeline();
    assert_eq!(store.call(&["GET", "n"]).await, Ok(Reply::Nil));
    store
}

fn writes_through(cluster: &Cluster, node: usize) -> u64 {
    let info = Wire::open(&cluster.node(node).resp).call(&["INFO", "onetrip"]).text;
    let counts = info.lines().filter_map(|line| line.split_once("_writes:"));
    counts.map(|(_, count)| count.parse::<u64>().unwrap()).sum()
}

fn three_regions(options: UpOptions) -> UpOptions {
    options.set("leader_regions", "us-east").set("request_timeout_ms", 4000)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_outlives_its_seed_and_applies_each_write_once_and_in_order() {
    let cluster = Cluster::start("three-regions", three_regions);
    let store = patient_client(&cluster).await;
    count_through(&store, "n", || cluster.fault(Fault::kill([NODES[0]])).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_comes_back_to_its_region_after_that_is_renamed() {
    let cluster = Cluster::start("three-regions", three_regions);
    let store = patient_client(&cluster).await;
    let renamed = cluster.onetrip(NODES[0], &["region", "rename", "us-east", "virginia"]).unwrap();
    assert!(renamed.status.success(), "{renamed:?}");
    cluster.fault(Fault::term([NODES[0]])).unwrap();
    cluster.fault(Fault::start([NODES[0]])).unwrap();
    eventually("its writes go through its own region's node", async || {
        store.call(&["INCR", "n"]).await.ok()?;
        (writes_through(&cluster, 0) > 10).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_leaves_a_frozen_node_whose_sends_then_change_nothing() {
    let cluster = Cluster::start("three-regions", three_regions);
    let store = patient_client(&cluster).await;
    count_through(&store, "n", || cluster.fault(Fault::pause([NODES[0]])).unwrap()).await;
    cluster.fault(Fault::resume([NODES[0]])).unwrap();
    let thawed = connect(&cluster, 0).await.pipeline();
    assert_eq!(insist(&thawed, "last", &["INCR", "n"]).await, Ok(Reply::Int(601)));
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_link_tags_keep_each_tags_order_through_a_freeze_and_a_crash() {
    const KEYS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
    const PUSH: &str = "for _, key in ipairs(KEYS) do redis.call('RPUSH', key, ARGV[1]) end";
    let cluster =
        Cluster::start("three-regions", |options| three_regions(options).set("shards", 4));
    let (store, mut writes) = (patient_client(&cluster).await, Vec::new());
    for number in 0..240_usize {
        match number {
            60 => cluster.fault(Fault::pause([NODES[0]])).unwrap(),
            120 => cluster.fault(Fault::resume([NODES[0]])).unwrap(),
            180 => cluster.fault(Fault::kill([NODES[1]])).unwrap(),
            _ => tokio::time::sleep(Duration::from_millis(90)).await,
        }
        // One in five is on two tags, which are mostly in two shards.
        let keys = [KEYS[number % 6], KEYS[(number + 1 + number / 6 % 5) % 6]];
        let (keys, text) = (keys[..1 + usize::from(number % 5 == 0)].to_vec(), number.to_string());
        let count = keys.len().to_string();
        let answer = store.call(&[&["EVAL", PUSH, &count], &keys[..], &[&text]].concat());
        writes.push((keys, text, answer));
    }
    let mut outcomes = Vec::new();
    for (keys, text, answer) in writes {
        outcomes.push((keys, Reply::bulk(&text), answer.await));
    }
    for key in KEYS {
        let Ok(Reply::Array(found)) = store.call(&["LRANGE", key, "0", "-1"]).await else {
            panic!()
        };
        let applied = outcomes.iter().filter(|(keys, item, outcome)| match outcome {
            Ok(_) => keys.contains(&key),
            Err(Error::Unknown(_)) => found.contains(item),
            Err(_) => false,
        });
        assert_eq!(found, Vec::from_iter(applied.map(|(_, item, _)| item.clone())), "{key}");
        assert!(!found.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_routes_by_slot_and_goes_on_through_a_restart() {
    let cluster = Cluster::start("single-node", |options| UpOptions {
        nodes_per_region: Some(2),
        ..options.set("request_timeout_ms", 4000)
    });
    let store = patient_client(&cluster).await;
    let writes_through = |node| writes_through(&cluster, node);
    eventually("each node takes the writes to its own keys", async || {
        let before = [0, 1].map(writes_through);
        let writes = (0..200).map(|key| store.call(&["INCR", &format!("{{{key}}}")]));
        for write in Vec::from_iter(writes) {
            write.await.ok()?;
        }
        (0..2).all(|node| (70..=130).contains(&(writes_through(node) - before[node]))).then_some(())
    })
    .await;
    let names = [0, 1].map(|node| cluster.node(node).name);
    count_through(&store, "n", || {
        cluster
            .fault(Fault::term(&names))
            .and_then(|()| cluster.fault(Fault::start(&names)))
            .unwrap()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_and_errors_keep_their_kinds() {
    let cluster = Cluster::start("single-node", |options| options.set("shards", 4));
    let store = connect(&cluster, 0).await.pipeline();
    let block = store.atomically(Some(b"t"), &[&["SET", "{a}n", "0"], &["HSET", "{a}h", "f", "v"]]);
    assert_eq!(block.await, Ok(Reply::Array(vec![Reply::OK, Reply::Int(1)])));
    assert!(matches!(store.call(&["INCR", "{a}h"]).await, Err(Error::Failed(_))));
    let (long, huge) = ("x".repeat(257), "x".repeat(5 << 20));
    for invalid in [
        store.call(&["NOSUCH"]),
        store.call(&[""; 0]),
        store.call(&["SET", "k", &huge]),
        store.once(&long, &["INCR", "n"]),
        store.atomically(None, &[&["INCR", "n"], &["GET"]]),
    ] {
        assert!(matches!(invalid.await, Err(Error::Invalid(_))));
    }
    let script = "redis.call('INCR', KEYS[1]) return redis.error_reply('TRYAGAIN says I')";
    let own = store.call(&["EVAL", script, "1", "n"]).await;
    assert_eq!(own, Err(Error::Failed("TRYAGAIN says I".into())));
    assert_eq!(store.call(&["GET", "n"]).await, Ok(Reply::bulk("1")));

    _ = store.call(&["ZADD", "z", "1.5", "ada"]);
    let pair = (Reply::bulk("ada"), Reply::Double("1.5".into()));
    let range = store.call(&["ZRANGE", "z", "0", "-1", "WITHSCORES"]);
    assert_eq!(range.await, Ok(Reply::Pairs(vec![pair])));

    let firsts = ["a", "b", "c"].map(|key| store.call(&["SET", key, "0"]));
    let across = store.once("t2", &["MSET", "a", "1", "b", "2", "c", "3"]);
    let last = store.call(&["INCR", "c"]);
    assert_eq!(last.await, Ok(Reply::Int(4)));
    assert_eq!(across.await, Ok(Reply::OK));
    drop(firsts);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_is_kept_for_as_long_as_its_pipeline_says() {
    let cluster = Cluster::start("single-node", |options| options.set("once_ttl_s", 1));
    let brief = connect(&cluster, 0).await.pipeline();
    let lasting = brief.clone().keeping_tokens_for(Duration::from_secs(3600));
    assert_eq!(insist(&lasting, "t", &["INCR", "{a}kept"]).await, Ok(Reply::Int(1)));
    assert_eq!(insist(&brief, "u", &["INCR", "{a}n"]).await, Ok(Reply::Int(1)));
    let mut wire = Wire::open(&cluster.node(0).resp);
    let has_gone = async || (wire.call(&["ONCEUSED", "u", "{a}"]).text == ":0").then_some(());
    eventually("the brief token has gone", has_gone).await;
    assert_eq!(insist(&lasting, "t", &["INCR", "{a}kept"]).await, Ok(Reply::Int(1)));
    wire.expect(&[
        ("ONCEUSED t a", ":1"),
        ("ONCEUSED t b", ":0"),
        ("ONCE v PX -1 INCR n", "-ERR PX"),
        ("ONCE v PX 5", "-ERR"),
    ]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_a_node_has_taken_is_unknown_and_one_that_none_has_is_not() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut options = Options::new([cluster.node(0).resp]);
    options.settings.give_up_after_us = 2_000_000;
    let connect = async || Client::connect(options.clone()).await.ok();
    let client = eventually("the seed answers", connect).await;
    let increment = || client.pipeline().call(&["INCR", "n"]);
    eventually("it is written", async || increment().await.ok()).await;
    cluster.fault(Fault::pause([cluster.node(0).name])).unwrap();
    assert!(matches!(increment().await, Err(Error::Unknown(_))));
    cluster.fault(Fault::kill([cluster.node(0).name])).unwrap();
    // This one may be written to the connection before the client has seen that end.
    assert!(increment().await.is_err());
    assert!(matches!(increment().await, Err(Error::TryAgain(_))));
}

#[tokio::test]
async fn the_peer_port_says_that_it_is_not_for_clients() {
    let cluster = Cluster::start("single-node", |options| options);
    let error = Client::connect(Options::new([cluster.node(0).peer])).await.err().unwrap();
    assert!(error.to_string().contains("peer port, which is only for other nodes"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_waits_for_its_pipelines_earlier_calls() {
    let cluster = Cluster::start("three-regions", |options| options);
    let store = connect(&cluster, 2).await.pipeline();
    let writes =
        Vec::from_iter((0..20).map(|it| store.call(&["MSET", &it.to_string(), "1", "last", "1"])));
    let mut writes = Vec::from_iter(writes.into_iter().map(tokio::task::unconstrained));
    _ = store.call(&["PUBLISH", "news", "saved"]).await;
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    assert!(writes.iter_mut().all(|it| std::pin::Pin::new(it).poll(&mut context).is_ready()));
    let publish = async || store.call(&["PUBLISH", "news", "more"]).await.ok();
    assert_eq!(eventually("a message goes out", publish).await, Reply::Int(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scripts_message_follows_an_earlier_one_of_its_pipeline() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut subscriber = Wire::open(&cluster.node(2).resp);
    subscriber.expect(&[("SUBSCRIBE news", "*3")]);
    let store = connect(&cluster, 2).await.pipeline();
    let script = "redis.call('PUB' .. 'LISH', 'news', 'second') redis.call('INCR', KEYS[1])";
    let run = [["EVAL", script], ["EVALSHA", &onetrip_commands::sha1_hex(script.as_bytes())]];
    for round in 0..20 {
        // These take turns, so the message is held for several round trips.
        (0..20).for_each(|it| drop(store.call(&["MSET", &it.to_string(), "1", "last", "1"])));
        let first = store.call(&["PUBLISH", "news", "first"]);
        let second = store.call(&[run[round % 2][0], run[round % 2][1], "1", "b"]);
        let behind_the_script = store.call(&["GET", "b"]);
        _ = (first.await, second.await);
        assert_eq!(behind_the_script.await.unwrap(), Reply::bulk((round + 1).to_string()));
        let heard = [(); 2].map(|()| subscriber.read().unwrap().items.remove(2).text);
        assert_ne!(heard[0], "$second", "a script's message came first in round {round}");
    }
}
