//! Cordons, shards that are moved by hand, and regions that are renamed.

use std::fs;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::process::Command;

use onetrip_lab::process::binary;
use onetrip_lab::{Fault, UpOptions};
use serde_json::Value;

use crate::harness::{TestCluster, eventually, outcome};
use crate::load::under_load;

fn three_regions(nodes_per_region: u16) -> TestCluster {
    TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        nodes_per_region: Some(nodes_per_region),
        ..options.set("leader_regions", "us-east")
    })
}

fn tool(cluster: &TestCluster, words: &str) -> Result<String, String> {
    outcome(&mut cluster.tool(&["eu-1"], &Vec::from_iter(words.split(' '))))
}

fn status(cluster: &TestCluster) -> Value {
    eventually("eu-1 gives a status", || cluster.status("eu-1").ok())
}

fn assert_refused(cluster: &TestCluster, cases: &[(&str, &str)]) {
    let version = status(cluster)["map_version"].clone();
    for (words, advice) in cases {
        let complaint = tool(cluster, words).unwrap_err();
        assert!(complaint.contains(advice), "{words}: {complaint}");
    }
    assert_eq!(status(cluster)["map_version"], version);
}

fn wait_until_leads(cluster: &TestCluster, name: &str, shards: u64) {
    cluster.wait_until(&format!("{name} leads {shards} shards"), |status| {
        status.is_whole() && status.nodes.iter().any(|it| it.name == name && it.leads == shards)
    });
}

#[test]
fn a_cordoned_node_leads_nothing_even_after_a_restart() {
    let cluster = three_regions(1);
    under_load(&cluster, |load| {
        wait_until_leads(&cluster, "us-east-1", 4);
        tool(&cluster, "node cordon --region us-east").unwrap();
        let node = &status(&cluster)["nodes"][0];
        assert!(node["cordoned"] == true && node["leads"] == 0, "{node}");
        assert!(tool(&cluster, "status").unwrap().contains("cordoned"));
        let everyone = format!("node cordon {}", cluster.names().join(" "));
        assert_refused(
            &cluster,
            &[
                (&everyone, "no node to lead shard 0"),
                ("node cordon eu-1 mars-1", "no node named mars-1"),
                ("node uncordon --region mars", "no region named mars"),
                ("node cordon", "--region"),
            ],
        );

        cluster.apply(Fault::term(["us-east-1"]));
        cluster.apply(Fault::start(["us-east-1"]));
        load.wait_for_progress();
        eventually("the leaders have no wish to go back", || {
            let status = status(&cluster);
            let is_calm = status["whole"] == true && status["settled"] == true;
            (is_calm && status["nodes"][0]["leads"] == 0).then_some(())
        });
        tool(&cluster, "node uncordon us-east-1").unwrap();
        wait_until_leads(&cluster, "us-east-1", 4);
    });
}

#[test]
fn shards_are_moved_by_hand_under_load_until_a_node_has_none() {
    let cluster = three_regions(2);
    under_load(&cluster, |_| {
        for shard in 0..4 {
            tool(&cluster, &format!("shard move {shard} --to us-east-2")).unwrap();
            assert_eq!(status(&cluster)["shards"][shard]["owners"][0], "us-east-2");
        }
        // The command has said that the other node is not needed.
        cluster.apply(Fault::kill(["us-east-1"]));
        cluster.wait_until("us-east-2 leads every shard", |status| {
            status.whole && status.leaders().iter().map(|it| &it.name).eq(["us-east-2"])
        });
        assert_refused(
            &cluster,
            &[
                ("shard move 4 --to us-east-2", "0 to 3"),
                ("shard move 0 --to mars-1", "no node named mars-1"),
                ("shard move 0 --to us-east-1", "us-east-1 is down"),
            ],
        );
        cluster.apply(Fault::start(["us-east-1"]));
        wait_until_leads(&cluster, "us-east-1", 0);
        tool(&cluster, "shard move 3 --to us-east-1").unwrap();
        wait_until_leads(&cluster, "us-east-1", 1);
    });
}

#[test]
fn a_move_that_a_later_one_has_undone_reports_no_success() {
    let cluster = three_regions(2);
    let is_owner = |name: &str| status(&cluster)["shards"][0]["owners"].to_string().contains(name);
    let mut names = ["us-west-1", "us-west-2"];
    names.sort_by_key(|name| is_owner(name));
    let [to, from] = names;
    let mut first = cluster.tool(&["eu-1"], &["shard", "move", "0", "--to", to]);
    // A pipe that is full holds the first command at its first line of progress.
    let (mut complaints, mut pipe) = std::io::pipe().unwrap();
    // SAFETY: the descriptor is open.
    let room = unsafe { libc::fcntl(pipe.as_raw_fd(), libc::F_GETPIPE_SZ) };
    pipe.write_all(&vec![b' '; room as usize]).unwrap();
    let mut child = first.stderr(pipe).spawn().unwrap();
    drop(first);
    eventually("the move has begun", || is_owner(to).then_some(()));
    eventually("it is undone", || tool(&cluster, &format!("shard move 0 --to {from}")).ok());
    let said = std::io::read_to_string(&mut complaints).unwrap();
    // With no line of progress, the shard had arrived before the command first looked.
    assert_eq!(child.wait().unwrap().success(), said.trim().is_empty(), "{}", said.trim());
}

#[test]
fn a_renamed_region_keeps_its_leaders_and_configs_may_have_either_name() {
    let cluster = three_regions(1);
    under_load(&cluster, |_| {
        tool(&cluster, "region rename us-east virginia").unwrap();
        assert_eq!(status(&cluster)["nodes"][0]["region"], "virginia");
        let nodes = status(&cluster)["nodes"].take();
        assert!(
            nodes.as_array().unwrap().iter().all(|it| it["config_problem"].is_null()),
            "{nodes}"
        );
        assert!(tool(&cluster, "config get leader_regions").unwrap().contains("virginia"));
        assert_refused(
            &cluster,
            &[
                ("region rename mars venus", "no region named mars"),
                ("region rename virginia eu", "already a region named eu"),
                ("region rename virginia a,b", "not a valid name"),
                ("config set leader_regions us-east", "virginia"),
            ],
        );
        let mut apply = Command::new(binary("onetrip").unwrap());
        outcome(apply.args(["config", "apply"]).arg(cluster.node("eu-1").config)).unwrap();
        assert!(tool(&cluster, "config get leader_regions").unwrap().contains("virginia"));
        tool(&cluster, "config set leader_regions eu").unwrap();
        tool(&cluster, "region rename eu ireland").unwrap();
        wait_until_leads(&cluster, "eu-1", 4);

        let file = cluster.node("us-east-1").config;
        let renamed = fs::read_to_string(&file).unwrap().replace("\"us-east\"", "\"virginia\"");
        fs::write(&file, renamed).unwrap();
        for stop in [Fault::term(["us-east-1"]), Fault::wipe(["us-east-1"])] {
            cluster.apply(stop);
            cluster.apply(Fault::start(["us-east-1"]));
            wait_until_leads(&cluster, "eu-1", 4);
        }
        let info = cluster.insist("us-east-1", &["INFO", "onetrip"]);
        assert!(str::from_utf8(info.bytes().unwrap()).unwrap().contains("ireland"), "{info}");
    });
}
