//! A running node makes do with the threads that it has.

use std::fs;

use onetrip_lab::resp::Value;
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually, info_number, outcome, preload};

#[test]
fn a_node_that_can_start_no_thread_serves_on_and_stops_cleanly() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        password: Some("sesame".into()),
        ..options
    });
    let (node, mark) = (&cluster.names()[0], cluster.dir().join("no-threads"));
    let run = |args: &[&str]| {
        outcome(cluster.tool(&[node], args).env("ONETRIP_PASSWORD", "sesame")).unwrap()
    };
    assert!(cluster.insist(node, &["SET", "gold", "5"]).is_ok());
    cluster.apply(Fault::term([node]));
    let env = vec![preload("no_threads", cluster.dir()), format!("NO_THREADS={}", mark.display())];
    cluster.apply(Fault::Start { nodes: vec![node.clone()], env });
    assert!(cluster.insist(node, &["SET", "warm", "1"]).is_ok());
    let process = info_number(&mut cluster.client(node), "server", "process_id");

    fs::write(mark, "").unwrap();
    assert_eq!(cluster.insist(node, &["GET", "gold"]).to_string(), r#""5""#);
    assert_eq!(cluster.insist(node, &["EVAL", "return 1", "1", "gold"]), Value::Int(1));
    let mut reader = cluster.client(node);
    assert!(reader.call(&["READONLY", "60000"]).unwrap().is_ok());
    eventually("the region answers a read", || {
        reader.call(&["GET", "gold"]).unwrap();
        (info_number(&mut reader, "onetrip", "stale_reads_in_region") > 0).then_some(())
    });
    run(&["verify"]);
    run(&["backup", "--to", &format!("{}/backup/", cluster.dir().display())]);
    assert_eq!(info_number(&mut reader, "server", "process_id"), process);

    cluster.apply(Fault::term([node]));
    let log = fs::read_to_string(cluster.node(node).log).unwrap();
    assert!(!log.contains("panicked"), "{log}");
}
