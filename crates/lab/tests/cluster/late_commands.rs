//! An operator's command that was given up changes nothing later, and no change of a setting gives
//! an earlier send more time.

use std::thread::sleep;
use std::time::Duration;

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::resp::Client;
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually, is_unsettled, outcome};

const TIMEOUT: Duration = Duration::from_secs(2);
const HOLDER: &str = "eu-1";
const OTHER: &str = "us-east-1";

fn start(timeout: Duration) -> TestCluster {
    TestCluster::with(|options| {
        UpOptions { topology: Some("three-regions".into()), ..options }
            .set("leader_regions", "us-east")
            .set("request_timeout_ms", timeout.as_millis())
            .set("once_ttl_s", 2)
    })
}

fn send(cluster: &TestCluster, commands: &[&str]) -> Client {
    let mut client = cluster.client(HOLDER);
    commands.iter().for_each(|line| client.send(&Vec::from_iter(line.split(' '))));
    client.flush().unwrap();
    client.set_timeout(PATIENCE).unwrap();
    client
}

fn set(cluster: &TestCluster, key: &str, value: &str) {
    eventually("the setting is made", || {
        outcome(&mut cluster.tool(&[OTHER], &["config", "set", key, value])).ok()
    });
}

/// Ends the wait of `BLPOP hold 0`, and gives the reply to the command behind it.
fn release(cluster: &TestCluster, client: &mut Client) -> String {
    cluster.insist(OTHER, &["RPUSH", "hold", "go"]);
    client.receive().unwrap();
    client.receive().unwrap().to_string()
}

/// A pop holds the commands as a pause would, but the node keeps its lease.
#[test]
fn an_overdue_change_of_the_map_is_refused() {
    let cluster = start(TIMEOUT);
    let nobody = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let add = format!("ONETRIP NODE ADD eu-2 eu {}", nobody.local_addr().unwrap());
    let changes = [
        "ONETRIP NODE CORDON us-west-1",
        &add,
        "ONETRIP REGION RENAME eu europe",
        "ONETRIP TRUST-DISKS",
        "ONETRIP CLEAR-SLOWLOG",
    ];
    let mut clients = changes.map(|change| (change, send(&cluster, &["BLPOP hold 0", change])));
    sleep(TIMEOUT);
    cluster.insist(OTHER, &["RPUSH", "hold", "1", "2", "3", "4", "5"]);
    for (change, client) in &mut clients {
        let reply = release(&cluster, client);
        assert!(reply.contains("TRYAGAIN"), "{change} was answered {reply}");
    }
    let status = outcome(&mut cluster.tool(&[HOLDER], &["status", "--json"])).unwrap();
    assert_eq!(serde_json::from_str::<serde_json::Value>(&status).unwrap()["map_version"], 1);
}

#[test]
fn an_overdue_restore_does_not_close_the_cluster() {
    /// `BeginRestore`, of the file 7, in place of a cluster that was never restored into.
    const REPLACE: &str = "ONETRIP BACKUP \x05\x07\x01\x00";
    let cluster = start(TIMEOUT);
    let mut client = send(&cluster, &["BLPOP hold 0", REPLACE]);
    sleep(TIMEOUT);
    cluster.insist(OTHER, &["SET", "gold", "100"]);
    let reply = release(&cluster, &mut client);
    assert!(reply.contains("TRYAGAIN"), "{reply}");
    assert_eq!(cluster.insist(OTHER, &["GET", "gold"]).int(), Some(100));

    eventually("the same request closes the cluster if it is in time", || {
        send(&cluster, &[REPLACE]).receive().unwrap();
        let reply = cluster.client(OTHER).call(&["GET", "gold"]).unwrap();
        reply.to_string().contains("restore").then_some(())
    });
}

#[test]
fn trust_disks_vouches_for_no_later_start() {
    let cluster = start(Duration::from_secs(300));
    cluster.apply(Fault::kill(["us-west-1"]));
    let mut client = send(&cluster, &["BLPOP hold 0", "ONETRIP TRUST-DISKS us-west-1"]);
    sleep(Duration::from_secs(1));
    cluster.apply(Fault::start(["us-west-1"]));
    cluster.assert_settles();
    let reply = release(&cluster, &mut client);
    assert!(reply.contains("us-west-1") && reply.contains("nothing was changed"), "{reply}");
}

#[test]
fn a_raised_timeout_revives_no_overdue_write() {
    let cluster = start(TIMEOUT);
    let mut client = send(&cluster, &["BLPOP hold 0", "SET save old"]);
    sleep(TIMEOUT);
    cluster.insist(OTHER, &["SET", "save", "new"]);
    set(&cluster, "request_timeout_ms", "200000");
    set(&cluster, "request_timeout_ms", "300000");
    let reply = release(&cluster, &mut client);
    assert!(reply.contains("TRYAGAIN"), "{reply}");
    assert_eq!(cluster.insist(HOLDER, &["GET", "save"]).bytes(), Some("new".as_bytes()));
}

#[test]
fn a_node_honours_a_short_timeout_that_it_slept_through() {
    let cluster = start(Duration::from_secs(300));
    let mut client = send(&cluster, &["BLPOP hold 0"]);
    cluster.apply(Fault::pause([HOLDER]));
    set(&cluster, "request_timeout_ms", "5000");
    client.send(&["SET", "save", "old"]);
    client.flush().unwrap();
    sleep(Duration::from_secs(5));
    cluster.insist(OTHER, &["SET", "save", "new"]);
    set(&cluster, "request_timeout_ms", "300000");

    cluster.apply(Fault::resume([HOLDER]));
    cluster.insist(OTHER, &["RPUSH", "hold", "go"]);
    let reply = (0..2).map(|_| client.receive().unwrap()).last().unwrap();
    assert!(is_unsettled(&reply), "{reply}");
    assert_eq!(cluster.insist(HOLDER, &["GET", "save"]).bytes(), Some("new".as_bytes()));
}

#[test]
fn a_raised_once_ttl_lets_no_old_batch_be_repeated() {
    let cluster = start(Duration::from_secs(10));
    set(&cluster, "once_ttl_s", "600");
    // A node that starts now must know of the shorter life too.
    cluster.apply(Fault::kill([HOLDER]));
    cluster.apply(Fault::start([HOLDER]));
    cluster.insist(HOLDER, &["SET", "gold", "100"]);
    let mut client = send(&cluster, &["BATCH order 1 AGAIN 30000 0", "INCRBY gold 100"]);
    let reply = client.receive().unwrap().to_string();
    assert!(reply.contains("too late"), "{reply}");
    assert_eq!(cluster.insist(HOLDER, &["GET", "gold"]).int(), Some(100));
}

#[test]
fn a_timeout_that_no_write_could_meet_is_refused() {
    let cluster = start(Duration::from_secs(10));
    let complaint = eventually("the change is answered", || {
        let mut tool = cluster.tool(&[OTHER], &["config", "set", "request_timeout_ms", "100"]);
        Some(outcome(&mut tool).unwrap_err()).filter(|it| !it.contains("TRYAGAIN"))
    });
    assert!(complaint.contains("must be at least"), "{complaint}");
}
