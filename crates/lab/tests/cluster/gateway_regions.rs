//! Regions that have only gateways.

use std::fs::{self, File};

use onetrip_lab::check::health::Status;
use onetrip_lab::resp::Value;
use onetrip_lab::{Fault, UpOptions};

use crate::backup::words;
use crate::deployment::{Deployment, fails, succeeds};
use crate::harness::{TestCluster, eventually};

/// Far's nearest two voters are b and c, which are no voting region's witnesses.
const TOPOLOGY: &str = "
    regions = ['far', 'a', 'b', 'c']
    gateways_only = ['far']
    rtt_ms = [[0, 40, 20, 20], [40, 0, 10, 10], [20, 10, 0, 30], [20, 10, 30, 0]]";

fn start(nodes_per_region: u16) -> TestCluster {
    TestCluster::with(|options| {
        let topology = options.dir.join("topology.toml");
        fs::write(&topology, TOPOLOGY).unwrap();
        UpOptions { topology: Some(topology), nodes_per_region: Some(nodes_per_region), ..options }
    })
}

fn bulk(text: &str) -> Value {
    Value::Bulk(text.to_owned().into())
}

#[test]
fn a_gateway_with_no_data_serves_everything() {
    let cluster = start(2);
    let call =
        |node: &str, command: &str| cluster.insist(node, &Vec::from_iter(command.split(' ')));
    let tool = |args: &str| {
        succeeds(cluster.tool(&["far-1"], &Vec::from_iter(args.split(' '))).output().unwrap())
    };
    let read_feed = || {
        let (mut feed, file) = (cluster.tool(&["far-1"], &["feed"]), cluster.dir().join("changes"));
        let output = File::options().create(true).append(true).open(&file).unwrap();
        succeeds(feed.args(["--cursor", "cursor"]).stdout(output).output().unwrap());
        fs::read_to_string(file).unwrap()
    };
    read_feed();
    assert!(call("far-1", "ONCE t1 MSET {a}gold 10 {b}gold 0 {c}gold 0").is_ok());
    let trade = "redis.call('DECRBY',KEYS[1],3)return(redis.call('INCRBY',KEYS[2],3))";
    assert_eq!(
        call("far-2", &format!("ONCE t2 EVAL {trade} 2 {{a}}gold {{b}}gold")),
        Value::Int(3)
    );
    assert_eq!(call("a-1", "MGET {a}gold {b}gold"), Value::Array(vec![bulk("7"), bulk("3")]));
    eventually("it counts the keys", || (call("far-2", "DBSIZE") == Value::Int(3)).then_some(()));
    assert!(call("far-1", "KEYS {c}*").to_string().contains("{c}gold"));

    let mut stale = cluster.client("far-2");
    assert!(stale.call(&["READONLY", "1000"]).unwrap().is_ok());
    eventually("a stale read is answered", || {
        (stale.call(&["GET", "{b}gold"]).unwrap() == bulk("3")).then_some(())
    });

    let mut worker = cluster.client("far-1");
    worker.send(&words("BLPOP jobs 0"));
    worker.flush().unwrap();
    crate::queues::wait_for_blocked(&cluster, "far-1", 1);
    call("c-1", "ONCE t3 RPUSH jobs mail");
    assert_eq!(worker.receive().unwrap(), Value::Array(vec![bulk("jobs"), bulk("mail")]));

    for (listener, speaker) in [("far-1", "b-2"), ("a-1", "far-2")] {
        let mut listening = cluster.client(listener);
        listening.call(&["SUBSCRIBE", speaker]).unwrap();
        call(speaker, &format!("PUBLISH {speaker} hello"));
        assert!(listening.receive().unwrap().to_string().contains("hello"));
    }

    let ports = ["far-1", "far-2"].map(|it| cluster.node(it).resp.replace("127.0.0.1:", ""));
    eventually("both gateways have slots", || {
        let slots = call("far-1", "CLUSTER SLOTS").to_string();
        ports.iter().all(|port| slots.contains(port)).then_some(())
    });
    eventually("the feed has the trade", || read_feed().contains(r#""value":"7""#).then_some(()));
    tool("backup --to backup");
    tool("verify");
    let status = tool("status");
    assert!(status.contains("gateway") && status.contains("or of any 1 place"), "{status}");
}

#[test]
fn a_write_from_there_outlives_its_leader_and_they_make_no_majority() {
    let cluster = start(1);
    let mut far = cluster.client("far-1");
    // Only its witnesses can complete a write while the log is stalled.
    cluster.insist("far-1", &["ONCE", "first", "INCR", "gold"]);
    cluster.assert_settles();
    cluster.apply(Fault::StallLog);
    assert_eq!(far.call(&["INCR", "gold"]).unwrap(), Value::Int(2));
    cluster.apply(Fault::kill(["a-1"]));
    cluster.apply(Fault::Heal);
    assert_eq!(cluster.insist("b-1", &["GET", "gold"]), bulk("2"));

    cluster.apply(Fault::kill(["b-1"]));
    cluster.assert_silent("far-1", "gold");
    assert_eq!(cluster.status("far-1").unwrap()["has_majority"], false);
    cluster.apply(Fault::wipe(["far-1"]));
    cluster.apply(Fault::start(["a-1", "b-1", "far-1"]));
    assert_eq!(cluster.insist("far-1", &["GET", "gold"]), bulk("2"));
}

#[test]
fn cursors_and_backups_go_round_a_cut_link_to_the_leaders() {
    let cluster = start(1);
    let tool = |node: &str, args: &str| {
        succeeds(cluster.tool(&[node], &Vec::from_iter(args.split(' '))).output().unwrap())
    };
    tool("a-1", "config set leader_regions a");
    let is_led_from_a = |status: &Status| status.leaders().iter().all(|it| it.name == "a-1");
    cluster.wait_until("a leads", |status| status.is_whole() && is_led_from_a(status));
    cluster.apply(Fault::CutLink { regions: vec!["far".into(), "a".into()] });
    eventually("far misses a", || {
        let status = cluster.status("far-1").ok()?;
        let mut nodes = status["nodes"].as_array()?.iter();
        nodes.any(|node| node["name"] == "a-1" && node["up"] == false).then_some(())
    });
    assert!(cluster.insist("far-1", &["FEED", "NOW"]).bytes().is_some());
    assert!(cluster.insist("far-1", &["ONCE", "t", "SET", "gold", "1"]).is_ok());
    tool("far-1", "backup --to backup");
    assert!(tool("far-1", "restore --from backup --check").contains("holds 1 keys"));
}

#[test]
fn an_operator_opens_and_closes_them() {
    let mut cluster = Deployment::start();
    fails(cluster.tool("a-1", "region add d"), "add --gateways-only");
    fails(cluster.tool("a-1", "region add a --gateways-only"), "already a region named a");
    fails(cluster.tool("a-1", "region remove a"), "a holds a copy of the data");
    fails(cluster.tool("a-1", "region remove d"), "no region named d; this cluster has a, b, c");
    succeeds(cluster.tool("a-1", "region add d --gateways-only"));
    cluster.add("d-1");
    fails(cluster.tool("a-1", "shard move 0 --to d-1"), "can hold no shard");
    fails(cluster.tool("a-1", "config set leader_regions d"), "`leader_regions` names");
    succeeds(cluster.tool_as("admin", "d-1", "user add game --access read-only", b"password"));

    // It restarts with a config that has the region's old name.
    succeeds(cluster.tool("d-1", "region rename d far"));
    cluster.kill("d-1");
    cluster.serve("d-1");
    assert!(succeeds(cluster.tool("d-1", "status --wait 120")).contains("far"));

    // The node that is asked is one of those that go.
    assert!(succeeds(cluster.tool("d-1", "region remove far")).contains("d-1 is no longer"));
    eventually("the others know of it", || {
        (!succeeds(cluster.tool("a-1", "status --json")).contains("far")).then_some(())
    });
    succeeds(cluster.tool("a-1", "region add e --gateways-only"));
    cluster.add("e-1");
    assert!(succeeds(cluster.tool("e-1", "user list")).contains("game"));
}
