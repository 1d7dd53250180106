//! What users do when nothing is broken.

use std::process::Command;

use onetrip_lab::Fault;

use crate::harness::TestCluster;
use crate::load::under_load;

const BUY: &str = "if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then return \
    redis.error_reply('POOR') end redis.call('HINCRBY', KEYS[2], ARGV[2], 1) return \
    redis.call('DECRBY', KEYS[1], ARGV[1])";

fn redis_cli(cluster: &TestCluster, node: &str, args: &[&str]) -> String {
    let url = format!("redis://{}", cluster.node(node).resp);
    let output = Command::new("redis-cli")
        .args(["-u", &url])
        .args(args)
        .output()
        .expect("redis-cli is installed");
    String::from_utf8(output.stdout).unwrap().trim().into()
}

#[test]
fn redis_cli_buys_in_one_region_and_reads_in_another() {
    let cluster = TestCluster::start();
    let buy = |node, token| {
        redis_cli(
            &cluster,
            node,
            &["ONCE", token, "EVAL", BUY, "2", "{ann}:gold", "{ann}:bag", "70", "sword"],
        )
    };
    assert_eq!(redis_cli(&cluster, "eu-1", &["SET", "{ann}:gold", "100"]), "OK");
    assert_eq!(buy("eu-1", "order-1"), "30");
    assert_eq!(redis_cli(&cluster, "asia-1", &["HGET", "{ann}:bag", "sword"]), "1");

    assert_eq!(buy("sa-1", "order-1"), "30", "a repeat gets the first reply");
    assert!(buy("sa-1", "order-2").contains("POOR"));
    assert_eq!(redis_cli(&cluster, "us-west-1", &["HGET", "{ann}:bag", "sword"]), "1");
    cluster.assert_settles();
}

#[test]
fn a_thousand_pipelined_increments_come_back_in_order() {
    let cluster = TestCluster::start();
    let mut client = cluster.client("asia-1");
    (0..1000).for_each(|_| client.send(&["INCR", "visits"]));
    for count in 1..=1000 {
        let reply = client.receive().unwrap();
        assert_eq!(reply.int(), Some(count), "{reply}");
    }
    cluster.assert_settles();
}

#[test]
fn three_regions_carry_on_without_their_leader() {
    let cluster = TestCluster::on("three-regions");
    under_load(&cluster, |load| {
        let leader = cluster.leaders().remove(0);
        cluster.apply(Fault::kill([&leader]));
        load.wait_for_progress();
        cluster.apply(Fault::start([&leader]));
    });
}

#[test]
fn one_node_alone_serves_and_survives_being_killed() {
    let cluster = TestCluster::on("single-node");
    under_load(&cluster, |_| {
        cluster.apply(Fault::kill(cluster.names()));
        cluster.apply(Fault::start(cluster.names()));
    });
}

#[test]
fn a_rolling_restart_fails_no_retried_write() {
    let cluster = TestCluster::start();
    under_load(&cluster, |_| {
        for node in cluster.names() {
            cluster.apply(Fault::term([&node]));
            cluster.apply(Fault::start([&node]));
            cluster.wait_until("the node is back", |status| status.is_whole());
        }
    });
}

/// The leaders return to us-east just as the command finishes.
#[test]
fn a_dead_leader_is_replaced_under_load() {
    let cluster = TestCluster::with(|options| options.set("shards", 16));
    under_load(&cluster, |_| {
        cluster.apply(Fault::kill(["us-east-1"]));
        cluster.apply(Fault::Add { region: "us-east".into() });
        let peer = cluster.node("us-east-2").peer;
        let replace = ["node", "replace", "us-east-1", "--with", "us-east-2", "--peer", &peer];
        let output = cluster.onetrip("eu-1", &replace).unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    });
}
