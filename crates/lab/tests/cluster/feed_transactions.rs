//! The times and transactions of the feed's changes, and its filter.

use std::collections::BTreeSet;
use std::time::{SystemTime, UNIX_EPOCH};

use onetrip_lab::UpOptions;
use onetrip_lab::feed::Change;

use crate::feed::text;
use crate::harness::TestCluster;

fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

fn feed(cluster: &TestCluster, args: &[&str]) -> Vec<Change> {
    let output = cluster.onetrip("eu-1", &[&["feed"], args].concat()).unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = str::from_utf8(&output.stdout).unwrap().lines();
    let changes = lines.filter(|line| !line.starts_with(r#"{"cursor""#));
    let mut changes: Vec<Change> = changes.map(|it| serde_json::from_str(it).unwrap()).collect();
    changes.sort_by(|left, right| left.position.cmp(&right.position));
    changes
}

#[test]
fn the_changes_of_one_request_and_no_others_share_a_transaction_in_every_region() {
    let cluster = TestCluster::start();
    let mut client = cluster.client("us-east-1");
    let start = text(&client.call(&["FEED", "NOW"]).unwrap());
    let backup = cluster.dir().join("backup").display().to_string();
    client.call(&["MSET", "{a}:gold", "opening", "{a}:name", "opening"]).unwrap();
    assert!(cluster.onetrip("us-east-1", &["backup", "--to", &backup]).unwrap().status.success());
    let began_ms = now_ms();
    // These share entries of the log.
    for value in (0..200).map(|number| number.to_string()) {
        client.send(&["MSET", "{a}:gold", &value, "{a}:name", &value]);
    }
    client.flush().unwrap();
    (0..200).for_each(|_| assert!(client.receive().unwrap().is_ok()));
    for value in ["x", "y", "z"] {
        client.call(&["MSET", "{a}:gold", value, "{b}:gold", value, "c", value]).unwrap();
    }

    let changes = feed(&cluster, &["--from", &start]);
    assert_eq!(changes.len(), 2 + 2 * 200 + 3 * 3);
    let ids = BTreeSet::from_iter(changes.iter().map(|it| it.transaction.as_ref().unwrap()));
    let pairs = BTreeSet::from_iter(changes.iter().map(|it| (&it.transaction, &it.value)));
    assert_eq!([ids.len(), pairs.len()], [1 + 200 + 3; 2]);
    let later = Vec::from_iter(changes.iter().filter(|it| it.value.as_deref() != Some("opening")));
    // The cluster's date may differ a little from the machine's.
    let span_ms = began_ms - 1000..now_ms() + 1000;
    assert!(later.iter().all(|it| span_ms.contains(&it.time.unwrap())), "{span_ms:?} {later:?}");

    let is_gold = |change: &&Change| change.key.ends_with(":gold");
    let matched = feed(&cluster, &["--from", &start, "--match", "*:gold"]);
    assert!(matched.iter().eq(changes.iter().filter(is_gold)));
    let matched = feed(&cluster, &["--backup", &backup, "--match", "*:gold"]);
    let (stored, logged): (Vec<_>, Vec<_>) =
        matched.iter().partition(|it| it.value.as_deref() == Some("opening"));
    assert!(matches!(stored[..], [one] if one.time.is_some() && one.transaction.is_some()));
    assert!(logged.into_iter().eq(later.into_iter().filter(is_gold)));
    assert_eq!(feed(&cluster, &["--from", &start, "--match", "nothing"]), []);

    let long = "*".repeat(257);
    assert!(client.call(&["FEED", "READ", &start, "MATCH", &long]).unwrap().is_error("ERR"));
}

#[test]
fn the_steps_of_a_job_or_of_a_flush_share_its_transaction() {
    for shards in [1, 4] {
        let cluster = TestCluster::with(|options| UpOptions {
            topology: Some("three-regions".into()),
            ..options.set("shards", shards)
        });
        let call = |command: &[&str]| cluster.insist("eu-1", command);
        let numbers = Vec::from_iter((0..2_000).map(|number| number.to_string()));
        let numbers = Vec::from_iter(numbers.iter().map(String::as_str));
        let mut seen = BTreeSet::new();
        // Gives the kinds of its changes.
        let mut in_one_transaction = |command: &[&str]| {
            let start = text(&call(&["FEED", "NOW"]));
            assert!(!call(command).is_error(""));
            let changes = feed(&cluster, &["--from", &start]);
            let ids = BTreeSet::from_iter(changes.iter().map(|it| it.transaction.clone()));
            assert_eq!(ids.len(), 1, "{command:?}");
            assert!(seen.insert(ids), "{command:?} shares the transaction of an earlier command");
            BTreeSet::from_iter(changes.into_iter().map(|it| it.change))
        };
        for round in ["1", "2"] {
            for part in 0..10 {
                let members = Vec::from_iter(numbers.iter().map(|it| format!("{part}:{it}")));
                let members = members.iter().map(String::as_str);
                call(&Vec::from_iter(["SADD", "{a}set"].into_iter().chain(members)));
            }
            call(&[&["MSET"], &numbers[..]].concat());
            let copy = ["ONCE", round, "COPY", "{a}set", "{a}copy"];
            assert!(in_one_transaction(&copy).contains("switch"));
            in_one_transaction(&["FLUSHDB"]);
        }
    }
}
