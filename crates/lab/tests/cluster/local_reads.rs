//! Linearizable reads in a tag's home region.

use onetrip_lab::resp::Client;
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually, info_number, is_unsettled, outcome};
use crate::transactions::say;

/// The replies to a pipeline, if the region gave them all. No other client may be reading there.
fn read_locally(client: &mut Client, reads: &[&str]) -> Option<Vec<String>> {
    let before = info_number(client, "onetrip", "local_reads");
    let replies = say(client, reads);
    (info_number(client, "onetrip", "local_reads") == before + reads.len() as u64)
        .then_some(replies)
}

fn set(cluster: &TestCluster, key: &str, value: &str) -> Result<String, String> {
    outcome(&mut cluster.tool(&["us-east-1"], &["config", "set", key, value]))
}

#[test]
fn the_home_region_answers_while_the_setting_is_on() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        nodes_per_region: Some(2),
        ..options
    });
    cluster.insist("eu-1", &["MSET", "{ana}gold", "5", "{ana}gems", "7"]);
    cluster.insist("us-east-1", &["SET", "global:shop", "sword"]);
    let reads = ["GET {ana}gold", "GET {ana}gems", "GET global:shop"];
    let replies = [r#""5""#, r#""7""#, r#""sword""#];
    assert_eq!(read_locally(&mut cluster.client("eu-1"), &reads[..1]), None);

    assert!(set(&cluster, "local_reads", "on").unwrap_err().contains("two-clocks"));
    set(&cluster, "local_reads", "two-clocks").unwrap();
    assert!(set(&cluster, "request_timeout_ms", "1000").unwrap_err().contains("local_reads"));
    for node in ["eu-1", "eu-2"] {
        let client = &mut cluster.client(node);
        assert_eq!(eventually("eu answers", || read_locally(client, &reads)), replies);
    }
    let abroad = &mut cluster.client("us-east-1");
    eventually("us-east answers", || read_locally(abroad, &reads[2..]));
    assert_eq!(read_locally(abroad, &reads[..1]), None);

    set(&cluster, "local_reads", "off").unwrap();
    let client = &mut cluster.client("eu-1");
    eventually("the leader answers", || read_locally(client, &reads[..1]).is_none().then_some(()));
}

#[test]
fn a_neighbour_that_holds_no_shard_lends_its_clock() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        nodes_per_region: Some(2),
        ..options.set("local_reads", "two-clocks").set("shards", 1)
    });
    cluster.insist("eu-1", &["SET", "gold", "5"]);
    let client = &mut cluster.client("eu-1");
    assert_eq!(eventually("eu answers", || read_locally(client, &["GET gold"])), [r#""5""#]);
}

#[test]
fn a_holder_that_was_paused_and_is_cut_off_gives_no_old_value() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        ..options.set("local_reads", "one-clock").set("request_timeout_ms", 3000)
    });
    cluster.insist("eu-1", &["SET", "gold", "old"]);
    let client = &mut cluster.client("eu-1");
    eventually("eu answers", || read_locally(client, &["GET gold"]));

    cluster.apply(Fault::Cut { regions: vec!["eu".into()], one_way: false });
    cluster.apply(Fault::Pause { nodes: vec!["eu-1".into()] });
    cluster.insist("us-east-1", &["SET", "gold", "new"]);
    client.send(&["GET", "gold"]);
    client.flush().unwrap();
    cluster.apply(Fault::Resume { nodes: vec!["eu-1".into()] });
    let reply = client.receive().unwrap();
    assert!(is_unsettled(&reply), "{reply}");
}
