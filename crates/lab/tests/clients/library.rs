//! The Rust client, while its cluster changes under it.

use std::time::{Duration, Instant};

use onetrip_client::{Client, Error, Options, Pipeline, Reply};
use onetrip_commands::Key;
use onetrip_lab::Fault;
use onetrip_lab::check::health::PATIENCE;
use onetrip_protocol::message::Lane;
use onetrip_transport::{ClientKey, Dialer, Refusal};

use crate::Cluster;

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
    let options = Options::new([cluster.node(seed).peer]);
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
    let client = connect(&cluster, 0).await;
    let old = client.pipeline();
    assert_eq!(insist(&old, "first", &["SET", "gold", "100"]).await, Ok(Reply::OK));
    cluster.fault(Fault::wipe(NODES)).unwrap();
    cluster.fault(Fault::start(NODES)).unwrap();

    let dialer = Dialer::user(None, None).with_client_key(ClientKey::random());
    let (dialer, peer) = (dialer.for_cluster(client.map().cluster, 0), cluster.node(0).peer);
    let refusal = eventually("the empty node answers", async || {
        match dialer.open(&peer, Some(0), Lane::Client as u8).await {
            Ok(_) => Some(None),
            Err(onetrip_transport::Error::Refused(why)) => Some(Some(why)),
            Err(_) => None,
        }
    });
    assert_eq!(refusal.await, Some(Refusal::Starting));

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

    let file = cluster.dir().join(format!("{node}.toml"));
    let config = std::fs::read_to_string(&file).unwrap();
    cluster.fault(Fault::term([&node])).unwrap();
    std::fs::write(&file, config.replace("once_ttl_s = 1", "once_ttl_s = 1200")).unwrap();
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
async fn a_client_follows_a_node_to_its_new_address() {
    let cluster =
        Cluster::start("three-regions", |options| options.set("leader_regions", "us-east"));
    let store = connect(&cluster, 1).await.pipeline();
    assert_eq!(insist(&store, "first", &["SET", "gold", "100"]).await, Ok(Reply::OK));

    // The lab holds the node's port, so the same one on another loopback address is free.
    let (old, file) = (cluster.node(0).peer, |name| cluster.dir().join(format!("{name}.toml")));
    let port = |address: &str| address.trim_end_matches('"').rsplit_once(':').unwrap().1.to_owned();
    let config = std::fs::read_to_string(file(NODES[0])).unwrap();
    let listen = config.lines().find(|line| line.starts_with("peer_listen")).unwrap();
    let new = format!("127.0.0.2:{}", port(listen));
    for name in NODES {
        let config = std::fs::read_to_string(file(name)).unwrap();
        let config =
            config.replace(listen, &format!("peer_listen = \"{new}\"")).replace(&old, &new);
        cluster.fault(Fault::term([name])).unwrap();
        std::fs::write(file(name), config).unwrap();
        cluster.fault(Fault::start([name])).unwrap();
    }
    let leads_all = || cluster.status(NODES[0]).is_ok_and(|it| it["nodes"][0]["leads"] == 4);
    eventually("the node that moved leads again", async || leads_all().then_some(())).await;
    assert_eq!(insist(&store, "second", &["DECRBY", "gold", "30"]).await, Ok(Reply::Int(70)));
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

/// On one thread, the client's timer cannot run between the commands.
#[tokio::test]
async fn a_new_client_takes_as_many_commands_at_once_as_an_old_one() {
    let cluster = Cluster::start("single-node", |options| options.set("shards", 4));
    let mut options = Options::new([cluster.node(0).peer]);
    options.settings.max_pending = 2;
    let is_in = |shard, key: &String| Key::user(key.as_bytes()).shard(4) == shard;
    let key_in = |shard| (0..).map(|number| format!("k{number}")).find(|key| is_in(shard, key));
    eventually("none of the first commands is refused", async || {
        let store = Client::connect(options.clone()).await.ok()?.pipeline();
        let reads = (0..4).map(|shard| store.call(&["GET", &key_in(shard).unwrap()]));
        for read in reads.collect::<Vec<_>>() {
            read.await.ok()?;
        }
        Some(())
    })
    .await;
}

#[tokio::test]
async fn the_largest_timeouts_and_bounds_mean_never() {
    let cluster = Cluster::start("single-node", |options| options.set("shards", 4));
    let name = &cluster.node(0).name;
    let waited = cluster.onetrip(name, &["bootstrap", "--wait", &u64::MAX.to_string()]).unwrap();
    assert!(waited.status.success());
    let mut options = Options::new([cluster.node(0).peer]);
    let settings = &mut options.settings;
    (settings.give_up_after_us, settings.rotate_idle_us) = (u64::MAX, u64::MAX);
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
