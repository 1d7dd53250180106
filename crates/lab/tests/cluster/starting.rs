//! The two things that nodes leave to the operator: creating a cluster, and trusting a disk.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::UNIX_EPOCH;

use onetrip_lab::process::{binary, spawn_tied};
use onetrip_lab::resp::Client;
use onetrip_lab::status::Status;
use onetrip_lab::{Fault, UpOptions};

use crate::deployment::{Deployment, FIRST_NODES, fails, succeeds};
use crate::harness::{TestCluster, eventually};

fn text(output: Output) -> String {
    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into()
}

/// What a command said that must not succeed.
#[track_caller]
fn refusal(output: Output) -> String {
    let (has_succeeded, said) = (output.status.success(), text(output));
    eprintln!("{said}");
    assert!(!has_succeeded);
    said
}

#[test]
fn a_node_that_cannot_know_its_disk_waits_until_the_operator_does() {
    let cluster = TestCluster::start();
    cluster.insist("eu-1", &["ONCE", "1", "SET", "gold", "7"]);
    // On a crowded machine a leader may hear of one death long before the others, and fence that
    // voter. So all three are missed before any of them hangs up.
    let lost = ["eu-1", "asia-1", "sa-1"];
    cluster.apply(Fault::pause(lost));
    for node in ["us-east-1", "us-west-1"] {
        eventually("it has lost its majority", || {
            let status = Status::fetch(&cluster.node(node).resp).ok()?;
            let is_led = status.shards.iter().any(|shard| shard.serving);
            (!is_led && !lost.iter().any(|name| status.is_up(name))).then_some(())
        });
    }
    cluster.apply(Fault::kill(lost));
    cluster.apply(Fault::start(["eu-1"]));
    eventually("status says for whom it waits", || {
        let status = text(cluster.onetrip("us-east-1", &["status"]).ok()?);
        (status.contains("eu-1 is waiting") && status.contains("from: asia-1, sa-1\n"))
            .then_some(())
    });
    cluster.assert_silent("us-east-1", "gold");

    let said = text(cluster.onetrip("us-east-1", &["trust-disks"]).unwrap());
    assert!(said.ends_with(": eu-1\n"), "{said}");
    assert_eq!(cluster.insist("us-east-1", &["INCRBY", "gold", "0"]).int(), Some(7));
}

/// A node repeats its question to a peer whose answer is late.
#[test]
fn a_node_says_that_it_was_waiting_to_each_repeat_of_one_word_of_trust() {
    let cluster = TestCluster::on("three-regions");
    cluster.insist("eu-1", &["ONCE", "1", "SET", "gold", "7"]);
    cluster.apply(Fault::pause(cluster.names()));
    cluster.apply(Fault::kill(cluster.names()));
    cluster.apply(Fault::start(["eu-1", "us-east-1"]));
    let names_eu = |date_ms: &str| {
        let reply = cluster.insist("eu-1", &["ONETRIP", "TRUST-DISKS", "DATE", date_ms]);
        reply.bytes().is_some_and(|names| names.windows(4).any(|name| name == b"eu-1"))
    };
    let mut dates_ms = Vec::new();
    eventually("the operator's word ends the wait", || {
        let date_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis().to_string();
        names_eu(&date_ms);
        dates_ms.push(date_ms);
        cluster.connect("eu-1").ok()?.call(&["GET", "gold"]).ok()?.int()
    });
    eventually("a repeat gets the first answer", || dates_ms.iter().find(|it| names_eu(it)));
}

#[test]
fn a_minority_takes_the_date_that_the_operators_clock_bears_out() {
    let cluster = TestCluster::with(|options| {
        let topology = Some("single-node".into());
        UpOptions { topology, nodes_per_region: Some(3), ..options }.set("shards", 1)
    });
    let names = cluster.names();
    cluster.apply(Fault::kill(&names));
    cluster.apply(Fault::start(&names[..1]));
    let is_undated = || {
        let status = text(cluster.onetrip(&names[0], &["status"]).unwrap());
        status.contains("cannot learn the date")
    };
    eventually("it waits for the date", || is_undated().then_some(()));
    // On a crowded machine the operator's date may be stale when it arrives.
    eventually("the operator's date ends the wait", || {
        cluster.onetrip(&names[0], &["trust-disks"]).ok()?;
        (!is_undated()).then_some(())
    });
}

#[test]
fn empty_nodes_create_a_cluster_only_when_asked() {
    let cluster = TestCluster::on("three-regions");
    let names = cluster.names();
    cluster.insist("eu-1", &["ONCE", "1", "SET", "gold", "7"]);
    assert!(text(cluster.onetrip("eu-1", &["bootstrap"]).unwrap()).contains("nothing was changed"));
    assert_eq!(cluster.insist("eu-1", &["INCRBY", "gold", "0"]).int(), Some(7));

    // New machines with the first configs. One file keeps the lab from creating the cluster itself.
    cluster.apply(Fault::wipe(&names));
    fs::create_dir(cluster.node("eu-1").data.join("lost+found")).unwrap();
    // A node takes as long to start as its disk does, and until then it is lacking too.
    cluster.apply(Fault::hang_disk(&names[..1]));
    cluster.apply(Fault::start(&names[..2]));
    refusal(cluster.onetrip(&names[1], &["bootstrap", "--wait", "3"]).unwrap());
    cluster.apply(Fault::Heal);
    eventually("a bootstrap says whom it lacks", || {
        let early = refusal(cluster.onetrip(&names[1], &["bootstrap", "--wait", "3"]).unwrap());
        early.ends_with("no answer from: eu-1\n").then_some(())
    });
    // The request would lapse in a moment, and ends with the process that took it.
    cluster.apply(Fault::term(&names[..2]));
    cluster.apply(Fault::start(&names));
    eventually("status asks for a bootstrap", || {
        let waited = refusal(cluster.onetrip("eu-1", &["status", "--wait", "4"]).unwrap());
        waited.contains("onetrip bootstrap").then_some(())
    });

    cluster.bootstrap("eu-1");
    assert_eq!(cluster.insist("eu-1", &["INCRBY", "gold", "0"]).int(), Some(0));
}

/// The first bootstrap node's map names voters whose disks are gone, as it does if they are lost
/// during the bootstrap.
#[test]
fn a_bootstrap_fails_while_bootstrap_nodes_are_stranded_and_its_advice_works() {
    let cluster = TestCluster::on("three-regions");
    let names = cluster.names();
    cluster.apply(Fault::wipe(&names[1..]));
    cluster.apply(Fault::start(&names[1..]));
    eventually("the emptied bootstrap nodes have the first one's map", || {
        let status = text(cluster.onetrip(&names[1], &["bootstrap", "--wait", "3"]).ok()?);
        assert!(!status.contains("serves, with"), "{status}");
        status.contains("empty their folders, and begin again").then_some(())
    });
    assert!(!cluster.onetrip(&names[1], &["bootstrap", "--wait", "1"]).unwrap().status.success());

    // One file keeps the lab from creating the cluster itself.
    cluster.apply(Fault::wipe(&names));
    fs::create_dir(cluster.node("eu-1").data.join("lost+found")).unwrap();
    cluster.apply(Fault::start(&names));
    cluster.bootstrap("eu-1");
    assert_eq!(cluster.insist("eu-1", &["INCRBY", "gold", "0"]).int(), Some(0));
}

/// Starts a node whose config lists no others, and connects to it.
fn start_lone_node(dir: &Path, host: &str) -> (Child, Client) {
    let ports = format!(
        "resp_listen = '{host}:7001'\npeer_listen = '{host}:9001'\nhttp_listen = '{host}:8001'"
    );
    let config = dir.join("onetrip.toml");
    fs::write(&config, format!("name = 'laptop'\ndata_dir = 'data'\nworkers = 1\n{ports}"))
        .unwrap();
    let mut command = Command::new(binary("onetrip").unwrap());
    command.arg("serve").arg("--config").arg(config).stderr(Stdio::null());
    let server = spawn_tied(command).unwrap();
    (server, eventually("it listens", || Client::connect(&format!("{host}:7001")).ok()))
}

#[test]
fn a_lone_node_that_has_lost_its_folder_waits_for_the_operator() {
    let (dir, host) = (tempfile::tempdir().unwrap(), crate::deployment::unused_host());
    let (mut server, mut client) = start_lone_node(dir.path(), &host);
    assert!(client.call(&["SET", "gold", "7"]).unwrap().is_ok());
    server.kill().and_then(|()| server.wait()).unwrap();
    fs::rename(dir.path().join("data"), dir.path().join("unmounted")).unwrap();

    let (mut server, _) = start_lone_node(dir.path(), &host);
    let address = format!("{host}:7001");
    let read = || Client::connect(&address).ok()?.call(&["GET", "gold"]).ok();
    eventually("it says why it waits", || {
        let reply = read()?;
        assert!(reply.is_error("TRYAGAIN"), "{reply}");
        reply.to_string().contains("mounted").then_some(())
    });
    let bootstrap = |more: &[&str]| {
        let mut command = Command::new(binary("onetrip").unwrap());
        command.args(["bootstrap", "--at", &address]).args(more).output().unwrap()
    };
    succeeds(crate::harness::confirming(bootstrap));
    assert!(eventually("it serves", || read().filter(|it| !it.is_error(""))).bytes().is_none());
    server.kill().and_then(|()| server.wait()).unwrap();
}

#[test]
fn a_new_lone_node_answers_no_read_until_a_write_a_restore_or_the_operator() {
    let backup = tempfile::tempdir().unwrap();
    let backup = backup.path().join("backup").display().to_string();
    for (first, gold) in [("write", Some(7)), ("restore", Some(7)), ("bootstrap", None)] {
        let (dir, host) = (tempfile::tempdir().unwrap(), crate::deployment::unused_host());
        let address = format!("{host}:7001");
        let call = |words: &[&str]| Client::connect(&address).ok()?.call(words).ok();
        let tool = |args: &[&str]| {
            let mut command = Command::new(binary("onetrip").unwrap());
            succeeds(command.args(args).args(["--at", &address]).output().unwrap())
        };
        let start = || {
            let (server, _) = start_lone_node(dir.path(), &host);
            // None of the commands ahead of a read is a write.
            for lines in [
                "GET gold",
                "DBSIZE",
                "SCAN 0",
                "ONCE t GET gold",
                "ONCE t PX 9 GET gold",
                "BATCH t 1;GET gold",
                "SET gold;GET gold",
            ] {
                eventually("it says why it waits", || {
                    let (mut client, mut reply) = (Client::connect(&address).ok()?, None);
                    for line in lines.split(';') {
                        reply = Some(client.call(&Vec::from_iter(line.split(' '))).ok()?);
                    }
                    let reply = reply?;
                    assert!(reply.is_error("TRYAGAIN"), "{lines} got {reply}");
                    reply.is_error("TRYAGAIN this node is new").then_some(())
                });
            }
            server
        };
        let mut server = start();
        // That a restart comes in between says nothing of a restore.
        server.kill().and_then(|()| server.wait()).unwrap();
        let mut server = start();
        match first {
            "write" => {
                let write = ["ONCE", "t", "INCRBY", "gold", "7"];
                eventually("it writes", || call(&write)?.int());
                tool(&["backup", "--to", &backup])
            }
            "restore" => tool(&["restore", "--from", &backup]),
            _ => tool(&["bootstrap"]),
        };
        let read = || call(&["GET", "gold"]).filter(|reply| !reply.is_error(""));
        assert_eq!(eventually("it serves", read).int(), gold, "after a {first}");
        server.kill().and_then(|()| server.wait()).unwrap();
    }
}

#[test]
fn a_config_that_lists_no_nodes_serves_its_first_client_and_adds_no_node() {
    let dir = tempfile::tempdir().unwrap();
    let (mut server, mut client) = start_lone_node(dir.path(), &crate::deployment::unused_host());
    let replies =
        [&["SET", "gold", "7"][..], &["ONETRIP", "NODE", "ADD", "second", "local", "127.0.0.1:1"]]
            .map(|command| client.call(command).map(|reply| (reply.is_ok(), reply.to_string())));
    server.kill().and_then(|()| server.wait()).unwrap();
    let [(is_ok, set), (_, add)] = replies.map(Result::unwrap);
    assert!(is_ok && add.contains("lists no `nodes`"), "{set}, {add}");
}

#[test]
fn a_check_refuses_a_move_that_comes_too_early() {
    let mut cluster = Deployment::init_for_bootstrap_within(3600);
    FIRST_NODES.iter().for_each(|name| cluster.serve(name));
    succeeds(cluster.tool("a-1", "bootstrap"));
    let check = || cluster.offline("serve --check --config a-1/onetrip.toml", b"");
    succeeds(check());
    let [old, new] = [9001, 9002].map(|port| cluster.address("a-1", port));
    cluster.edit("a-1", |config| config.replace(&old, &new));
    fails(check(), "until `bootstrap_before` has passed");
}

/// The whole life of the line `bootstrap_before`, which `onetrip init` writes.
#[test]
fn configs_create_a_cluster_unconfirmed_only_for_as_long_as_it_cannot_grow() {
    let mut cluster = Deployment::init_for_bootstrap_within(3600);
    FIRST_NODES.iter().for_each(|name| cluster.serve(name));
    succeeds(cluster.tool("a-1", "bootstrap"));
    cluster.wait_until_whole();
    let add = "node add a-2 --region a --peer 127.0.0.1:1 --no-wait";
    fails(cluster.tool("a-1", add), "gains no node until `bootstrap_before` has passed");

    // The hour is nearly over.
    let deadline_s = UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let shorten = |line: &str| match line.starts_with("bootstrap_before") {
        true => format!("bootstrap_before = {deadline_s}\n"),
        false => format!("{line}\n"),
    };
    for name in FIRST_NODES {
        cluster.kill(name);
        cluster.edit(name, |config| config.lines().map(shorten).collect());
        cluster.serve(name);
    }
    cluster.wait_until_whole();
    succeeds(cluster.tool("a-1", add));
    assert!(UNIX_EPOCH.elapsed().unwrap().as_secs() >= deadline_s);

    FIRST_NODES.iter().for_each(|name| cluster.kill(name));
    for name in FIRST_NODES {
        fs::remove_dir_all(cluster.path(&format!("{name}/data"))).unwrap();
        cluster.serve(name);
    }
    fails(cluster.tool("a-1", "bootstrap"), "repeat the command with --confirm");
}
