//! The lab's own promises, and its benchmark on a real cluster.

use std::path::Path;
use std::process::{Command, Stdio};

use onetrip_lab::bench::market::Workload;
use onetrip_lab::bench::{self, Load, Report, Series, Share, Values};
use onetrip_lab::{Cluster, Fault, Node, NodeState, local, process};

use crate::harness::{TestCluster, eventually};

fn is_running(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

#[test]
fn nodes_die_with_a_killed_lab_even_when_paused() {
    let dir = tempfile::tempdir().unwrap();
    let mut up = Command::new(env!("CARGO_BIN_EXE_onetrip-lab"));
    up.args(["up", "--topology=three-regions", "--base-port=0", "--set=shards=2", "--dir"])
        .arg(dir.path());
    up.stdout(Stdio::null());
    let mut up = process::spawn_tied(up).unwrap();
    let load = |dir: &Path| Cluster::load(dir.join("cluster.json")).ok();
    let pids: Vec<u32> = eventually("it serves", || load(dir.path()))
        .nodes
        .iter()
        .flat_map(|node| node.pid)
        .collect();

    // A wrong name changes nothing, even for the right names beside it.
    local::apply(dir.path(), Fault::kill(["eu-1", "mars-1"])).unwrap_err();
    local::apply(dir.path(), Fault::pause(["eu-1"])).unwrap();
    assert_eq!(load(dir.path()).unwrap().node("eu-1").unwrap().state, NodeState::Paused);
    assert!(pids.len() == 3 && pids.iter().all(|&pid| is_running(pid)));

    up.kill().unwrap();
    up.wait().unwrap();
    eventually("every node has ended", || pids.iter().all(|&pid| !is_running(pid)).then_some(()));
}

#[test]
fn a_node_that_is_still_dying_is_started_again() {
    let mut lab = TestCluster::on("single-node");
    let name = lab.names().remove(0);
    lab.expect_to_end(&[&name]);
    for _ in 0..3 {
        let dying = lab.node(&name).pid.unwrap();
        // SAFETY: takes only integers.
        assert_eq!(unsafe { libc::kill(dying as libc::pid_t, libc::SIGKILL) }, 0);
        lab.apply(Fault::start([&name]));
        let started = lab.node(&name).pid;
        assert!(started.is_some_and(|pid| pid != dying));
        lab.apply(Fault::start([&name]));
        assert_eq!(lab.node(&name).pid, started, "one that runs is left alone");
    }
}

#[test]
fn the_benchmark_finds_nothing_wrong_when_leaders_die_under_it() {
    let lab = TestCluster::start();
    let load =
        Load { warmup: 0, retry: true, hot_rate: 20, hot_read_rate: 20, ..Load::reference(200, 3) };
    let victim = lab.leaders().remove(0);
    let (outcome, ()) = bench::run(&lab.cluster().unwrap(), &load, &Share::default(), |window| {
        window.sleep_until(1.0);
        lab.fault(Fault::kill([victim]))
    })
    .unwrap();
    let report = Report::new(&outcome);
    report.verdict().unwrap();
    assert!(report.checks.replies > 0 && report.checks.players_read_back >= 1400);
}

#[test]
fn json_values_are_checked_and_writes_that_beat_the_floor_fail_the_report() {
    let lab = TestCluster::on("single-node");
    let (mut cluster, dir) = (lab.cluster().unwrap(), tempfile::tempdir().unwrap());
    let load = Load { warmup: 0, values: Values::Json, ..Load::reference(200, 1) };
    let (outcome, ()) = bench::run(&cluster, &load, &Share::default(), |_| Ok(())).unwrap();
    let report = Report::new(&outcome);
    report.verdict().unwrap();
    assert!(report.checks.players_read_back >= 1400);

    // The same node, passed off as one in each of two regions that are a minute apart.
    cluster.nodes.push(Node { region: "mars".into(), ..cluster.nodes[0].clone() });
    cluster.topology.regions.push("mars".into());
    cluster.topology.rtt_ms = vec![vec![0.0, 60_000.0], vec![60_000.0, 0.0]];
    let file = dir.path().join("cluster.json");
    std::fs::write(&file, serde_json::to_vec(&cluster).unwrap()).unwrap();
    for workload in ["reference", "trades"] {
        let mut bench = Command::new(env!("CARGO_BIN_EXE_onetrip-lab"));
        bench.args(["bench", "--rate=100", "--seconds=1", "--warmup=0", "--workload", workload]);
        let output = bench.arg("--cluster").arg(&file).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains("the floor is 60000.0 ms"), "{error}");
    }
}

#[test]
fn writes_through_another_region_are_not_held_to_the_floor_of_their_own() {
    let lab = TestCluster::on("single-node");
    let mut cluster = lab.cluster().unwrap();
    // One node stands for two regions with no distance. Nothing listens on the third's port.
    for (region, resp) in [("twin", cluster.nodes[0].resp.clone()), ("mars", "127.0.0.1:0".into())]
    {
        cluster.nodes.push(Node { region: region.into(), resp, ..Node::default() });
        cluster.topology.regions.push(region.into());
    }
    let far = 60_000.0;
    cluster.topology.rtt_ms = vec![vec![0.0, 0.0, far], vec![0.0, 0.0, far], vec![far, far, 0.0]];
    let load = Load { warmup: 0, ..Load::reference(200, 1) };
    let (outcome, ()) = bench::run(&cluster, &load, &Share::default(), |_| Ok(())).unwrap();
    assert!(outcome.series(2, Series::PlayerWrites).percentile_ms(50.0) < far - 1.0);
    Report::new(&outcome).verdict().unwrap();
}

#[test]
fn new_and_cold_players_are_answered_rightly_when_leaders_die_under_them() {
    let lab = TestCluster::on("three-regions");
    let mut load = Load { warmup: 0, ..Load::reference(200, 3) };
    load.shape.influx = Some(bench::Span { from: 0, to: 2 });
    (load.shape.cold_players, load.shape.cold_share) = (1000, 0.1);
    let victim = lab.leaders().remove(0);
    let (outcome, ()) = bench::run(&lab.cluster().unwrap(), &load, &Share::default(), |window| {
        window.sleep_until(1.5);
        lab.fault(Fault::kill([victim]))
    })
    .unwrap();
    Report::new(&outcome).verdict().unwrap();
    for series in [Series::SignUps, Series::ColdWrites, Series::ColdReads] {
        assert!(outcome.count(None, |kind| kind == series) > 0, "there were no {}", series.label());
    }
}

#[test]
fn logins_in_batches_are_checked_against_what_was_preloaded() {
    let lab = TestCluster::on("three-regions");
    let cluster = lab.cluster().unwrap();
    let file = cluster.lab.as_ref().unwrap().join("cluster.json");
    let mut preload = std::process::Command::new(env!("CARGO_BIN_EXE_onetrip-lab"));
    preload.args("preload --name old --players 1500 --keys 6 --cluster".split(' ')).arg(file);
    assert!(preload.output().unwrap().status.success());

    let mut load = Load { warmup: 0, batch: true, players: Some(1000), ..Load::reference(200, 3) };
    (load.preloaded, load.shape.cold_players) = (Some("old".into()), 500);
    (load.shape.stay, load.shape.keys) = (Some(20), 6);
    let victim = lab.leaders().remove(0);
    let (outcome, ()) = bench::run(&cluster, &load, &Share::default(), |window| {
        window.sleep_until(1.5);
        lab.fault(Fault::kill([victim]))
    })
    .unwrap();
    Report::new(&outcome).verdict().unwrap();
    assert!(outcome.count(None, |kind| kind == Series::Logins) > 0);

    (load.shape.keys, load.seconds) = (7, 2);
    // With the same seed, it would take the first run's writes for its own.
    let share = Share { seed: 77, ..Share::default() };
    let (outcome, ()) = bench::run(&cluster, &load, &share, |_| Ok(())).unwrap();
    let error = Report::new(&outcome).verdict().unwrap_err().to_string();
    assert!(error.contains("save:6 is not as it was loaded"), "{error}");
}

#[test]
fn uneven_traffic_is_answered_rightly_when_leaders_die_under_it() {
    let lab = TestCluster::on("three-regions");
    let uneven = bench::UnevenShares { lobbies: 0.3, ..Workload::Uneven.uneven_shares().unwrap() };
    let load = Load { warmup: 0, uneven, players: Some(300), ..Load::reference(300, 4) };
    let victim = lab.leaders().remove(0);
    let (outcome, ()) = bench::run(&lab.cluster().unwrap(), &load, &Share::default(), |window| {
        window.sleep_until(2.0);
        lab.fault(Fault::kill([victim]))
    })
    .unwrap();
    Report::new(&outcome).verdict().unwrap();
    for series in
        [Series::WritesFromAbroad, Series::SecondDevices, Series::Trades, Series::PairReads]
    {
        assert!(outcome.count(None, |kind| kind == series) > 0, "there were no {}", series.label());
    }
}
