//! An operator's change takes effect without the node that made it, or never.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::process::{spawn_tied, wait_for};
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually};
use crate::rebuilds::total;

const PASSWORD: &str = "sesame";
/// The author is far from the leaders, so that it hears of a commit long after they do.
const TOPOLOGY: &str =
    "regions = ['east', 'west', 'far']\nrtt_ms = [[0, 2, 300], [2, 0, 300], [300, 300, 0]]";
const AUTHOR: &str = "far-1";
const OTHERS: [&str; 2] = ["east-1", "west-1"];

/// What the author has done when it is killed. A read of the map comes first, and changes nothing.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// A leader has run its compare-and-set.
    Swapped,
    /// One other node has the new map.
    Spread,
}

fn map_version(cluster: &TestCluster, node: &str) -> u64 {
    eventually("it has a status", || cluster.status(node).ok()?["map_version"].as_u64())
}

fn kill_author_of_each(changes: &[(&str, Step)]) {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("far.toml"), TOPOLOGY).unwrap();
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some(folder.path().join("far.toml")),
        password: Some(PASSWORD.into()),
        ..options.set("leader_regions", "'east,west'")
    });
    let versions = || OTHERS.map(|node| map_version(&cluster, node));
    let writes = || OTHERS.map(|node| total(&cluster, node, "executed_writes_total"));
    for &(args, step) in changes {
        cluster.wait_until("the cluster is whole", |status| status.is_idle());
        let (before, earlier_writes) = (versions(), writes());
        let mut command = cluster.tool(&[AUTHOR], &Vec::from_iter(args.split(' ')));
        command.env("ONETRIP_PASSWORD", PASSWORD).stdin(Stdio::piped()).stdout(Stdio::null());
        let mut tool = spawn_tied(command).unwrap();
        _ = tool.stdin.take().unwrap().write_all(args.as_bytes());
        eventually("the author has taken the step", || {
            let is_taken = match step {
                Step::Swapped => writes() != earlier_writes,
                Step::Spread => versions() != before,
            };
            let ended = tool.try_wait().unwrap();
            assert!(ended.is_none_or(|status| status.success()), "{args}");
            (is_taken || ended.is_some()).then_some(())
        });
        cluster.apply(Fault::kill([AUTHOR]));
        _ = tool.kill();
        tool.wait().unwrap();

        let has_spread = || Ok((versions().iter().all(|&it| it > before[0])).then_some(()));
        wait_for(PATIENCE, has_spread).unwrap();
        let known = versions();
        // This reads the stored map, and would bring a change that lies in wait into force.
        cluster.insist(OTHERS[0], &["ONETRIP", "CONFIG", "GET"]);
        assert_eq!(versions(), known, "{args}: {step:?}");
        cluster.apply(Fault::start([AUTHOR]));
        eventually("the author has it too", || {
            (map_version(&cluster, AUTHOR) == known[0]).then_some(())
        });
    }
}

#[test]
fn a_change_of_users_or_settings_outlives_its_author() {
    kill_author_of_each(&[
        ("user add game --access read-write", Step::Swapped),
        ("user password game", Step::Swapped),
        ("user set game --order tag", Step::Swapped),
        ("user remove game", Step::Swapped),
        ("config set once_ttl_s 700", Step::Swapped),
        ("config set once_ttl_s 800", Step::Spread),
    ]);
}

#[test]
fn a_change_of_nodes_or_regions_outlives_its_author() {
    kill_author_of_each(&[
        ("node cordon west-1 --no-wait", Step::Swapped),
        ("node uncordon west-1", Step::Swapped),
        ("node place west-1 --in attic", Step::Swapped),
        ("shard move 1 --to west-1 --no-wait", Step::Swapped),
        ("region add edge --gateways-only", Step::Swapped),
        ("region remove edge", Step::Swapped),
    ]);
}
