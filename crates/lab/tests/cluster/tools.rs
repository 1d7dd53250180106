//! The operator's tool, when some of the nodes that it is given are of no use, or its output is.

use std::fs::{self, File};
use std::io;
use std::net::TcpListener;

use onetrip_lab::Fault;
use serde_json::Value;

use crate::harness::{TestCluster, eventually, outcome};

fn status(cluster: &TestCluster, nodes: &[&str]) -> Value {
    let json = outcome(&mut cluster.tool(nodes, &["status", "--json"])).unwrap();
    serde_json::from_str(&json).unwrap()
}

fn node_in<'a>(status: &'a Value, name: &str) -> &'a Value {
    status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap()
}

#[test]
fn every_command_passes_over_nodes_that_are_cut_off_or_paused() {
    let cluster = TestCluster::start();
    let all = ["us-east-1", "sa-1", "us-west-1", "eu-1", "asia-1"];
    let run = |args: &[&str]| outcome(&mut cluster.tool(&all, args));
    cluster.apply(Fault::cut(["us-east"], false));
    cluster.apply(Fault::pause(["sa-1"]));
    eventually("the majority serves, and the first node knows that it is alone", || {
        let (majority, alone) = (status(&cluster, &["eu-1"]), status(&cluster, &all[..1]));
        (majority["settled"] == true && alone["has_majority"] == false).then_some(())
    });
    let alone = outcome(&mut cluster.tool(&all[..1], &["status"])).unwrap();
    assert!(alone.starts_with("this is only the view of us-east-1"), "{alone}");

    assert_eq!(node_in(&status(&cluster, &all), "eu-1")["up"], true);
    let verified = cluster.tool(&all, &["verify"]).output().unwrap();
    let said = String::from_utf8_lossy(&verified.stdout);
    assert_eq!(verified.status.code(), Some(2));
    assert!(said.contains("no hash from us-east-1, sa-1"), "{said}");
    run(&["trust-disks", "eu-1"]).unwrap();
    run(&["backup", "--to", "backup", "--cursor", "cursor"]).unwrap();
    run(&["restore", "--from", "backup"]).unwrap();

    let feed = || {
        let out = File::create(cluster.dir().join("changes")).unwrap();
        outcome(cluster.tool(&all, &["feed", "--cursor", "later"]).stdout(out)).unwrap();
        fs::read_to_string(cluster.dir().join("changes")).unwrap()
    };
    feed();
    assert!(cluster.insist("eu-1", &["ONCE", "t", "SET", "gold", "1"]).is_ok());
    assert!(feed().contains("gold"));

    cluster.apply(Fault::resume(["sa-1"]));
    cluster.apply(Fault::Add { region: "eu".into() });
    let peer = cluster.node("eu-2").peer;
    run(&["node", "replace", "eu-1", "--with", "eu-2", "--peer", &peer]).unwrap();
    assert_eq!(node_in(&status(&cluster, &all), "eu-2")["holds"], 4);
}

#[test]
fn a_node_holds_its_shards_while_they_have_no_leader() {
    let cluster = TestCluster::on("three-regions");
    let names = cluster.names();
    cluster.wait_until("the cluster is whole", |status| status.is_whole());
    cluster.apply(Fault::kill(&names[1..]));
    let status = eventually("no shard has a leader", || {
        let status = status(&cluster, &[&names[0]]);
        let shards = status["shards"].as_array().unwrap();
        shards.iter().all(|shard| shard["leader"].is_null()).then_some(status.clone())
    });
    assert_eq!(node_in(&status, &names[0])["holds"], 4);
}

#[test]
fn a_command_does_its_work_though_nobody_reads_its_output() {
    let cluster = TestCluster::on("single-node");
    let nodes = cluster.names();
    let commands: [&[&str]; 6] = [
        &["backup", "--to", "backup", "--cursor", "cursor"],
        &["restore", "--from", "backup", "--check"],
        &["status"],
        &["verify"],
        &["trust-disks"],
        &["bootstrap"],
    ];
    for args in commands {
        let (_, closed) = io::pipe().unwrap();
        outcome(cluster.tool(&nodes, args).stdout(closed)).unwrap();
    }
    assert!(cluster.dir().join("cursor").exists());

    let full = File::options().write(true).open("/dev/full").unwrap();
    let complaint = outcome(cluster.tool(&nodes, &["verify"]).stdout(full)).unwrap_err();
    assert!(complaint.starts_with("onetrip: cannot write the output"), "{complaint}");
}

#[test]
fn a_backup_to_a_dash_goes_to_standard_output() {
    let cluster = TestCluster::on("single-node");
    let nodes = cluster.names();
    assert!(cluster.insist(&nodes[0], &["SET", "gold", "1"]).is_ok());
    let output = cluster.tool(&nodes, &["backup", "--to", "-"]).output().unwrap();
    assert!(output.status.success());
    fs::write(cluster.dir().join("backup"), output.stdout).unwrap();
    let run = |args: &[&str]| outcome(&mut cluster.tool(&nodes, args));
    assert!(run(&["restore", "--from", "backup", "--check"]).unwrap().contains("1 keys"));

    let (_, closed) = io::pipe().unwrap();
    outcome(cluster.tool(&nodes, &["backup", "--to", "-"]).stdout(closed)).unwrap_err();
    run(&["backup", "--to", "other", "--cursor", "-"]).unwrap_err();
    run(&["feed", "--cursor", "-"]).unwrap_err();
    assert!(!cluster.dir().join("-").exists());
}

#[test]
fn a_mistyped_peer_address_is_corrected_by_asking_again() {
    let cluster = TestCluster::start();
    let change = |line: &str| {
        let args = Vec::from_iter(["node"].into_iter().chain(line.split(' ')));
        outcome(&mut cluster.tool(&["us-east-1"], &args))
    };
    // Nobody ever answers here.
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let typo = silent.local_addr().unwrap();
    let correct = |line: &str| {
        eventually("no shard is between leaders", || {
            Some(change(line)).filter(|it| !it.as_ref().is_err_and(|why| why.contains("try again")))
        })
    };
    change(&format!("add eu-2 --region eu --peer {typo} --no-wait")).unwrap();
    cluster.apply(Fault::Add { region: "eu".into() });
    correct(&format!("add eu-2 --region eu --peer {}", cluster.node("eu-2").peer)).unwrap();
    assert_eq!(node_in(&status(&cluster, &["us-east-1"]), "eu-2")["holds"], 2);

    change(&format!("add sa-2 --region sa --peer {typo} --no-wait")).unwrap();
    change("remove sa-2").unwrap();
    cluster.apply(Fault::Add { region: "sa".into() });
    correct(&format!("replace sa-1 --with sa-2 --peer {}", cluster.node("sa-2").peer)).unwrap();

    for taken in ["eu-1", "eu-2"] {
        let refusal = correct(&format!("add {taken} --region eu --peer {typo}")).unwrap_err();
        assert!(refusal.contains("belongs to"), "{refusal}");
    }

    // A node that runs keeps its name even while it holds no shard.
    assert!(cluster.insist("us-east-1", &["ONETRIP", "NODE", "DRAIN", "eu-2"]).int().is_some());
    eventually("it is refused for running", || {
        let refusal = change(&format!("add eu-2 --region eu --peer {typo} --no-wait")).unwrap_err();
        refusal.contains("runs at").then_some(())
    });
}
