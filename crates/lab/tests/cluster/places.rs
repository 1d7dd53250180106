//! Several copies in one place, and what `status` says that the data survives.

use std::fs;

use onetrip_lab::{Fault, UpOptions};
use serde_json::{Value, json};

use crate::deployment::{Deployment, fails, succeeds};
use crate::harness::{TestCluster, eventually};

fn status(cluster: &Deployment) -> Value {
    serde_json::from_str(&succeeds(cluster.tool("a-1", "status --json"))).unwrap()
}

fn await_survival(status: impl Fn() -> Value, machines: usize, places: usize) {
    let wanted = json!({"machines": machines, "places": places});
    eventually(&format!("it survives {wanted}"), || (status()["survives"] == wanted).then_some(()));
}

fn seats(cluster: &Deployment) -> String {
    let status = status(cluster);
    let seat = |node: &Value| format!("{} {} {}", node["name"], node["region"], node["place"]);
    Vec::from_iter(status["nodes"].as_array().unwrap().iter().map(seat)).join(", ").replace('"', "")
}

#[test]
fn three_nodes_in_one_region_keep_three_copies_as_nodes_come_and_go() {
    let mut cluster = Deployment::init_of(&["a-1", "a-2", "a-3"], 0);
    cluster.bootstrap();
    // While a leader hands off, its shard is not serving.
    eventually("it says what the data survives", || {
        let said = succeeds(cluster.tool("a-1", "status"));
        said.contains("survives the loss of any 1 machine, but not of a whole place").then_some(())
    });
    // Users are kept in a shard, and their list is read from there.
    succeeds(cluster.tool_as("admin", "a-1", "user add game --access read-only", b"password"));

    cluster.kill("a-2");
    fs::remove_dir_all(cluster.path("a-2/data")).unwrap();
    await_survival(|| status(&cluster), 0, 0);
    assert!(succeeds(cluster.tool("a-1", "status")).contains("survives no failure now"));
    eventually("every shard serves", || (status(&cluster)["serving"] == true).then_some(()));
    assert!(succeeds(cluster.tool("a-1", "user list")).contains("game"));

    // Its config cannot know whose seat it will take.
    cluster.start_new("a-4");
    let peer = cluster.address("a-4", 9001);
    succeeds(cluster.tool("a-1", &format!("node replace a-2 --with a-4 --peer {peer}")));
    cluster.add("a-5");
    assert_eq!(seats(&cluster), "a-1 a-a a, a-3 a-c a, a-4 a-b a, a-5 a-a a");

    cluster.kill("a-4");
    cluster.serve("a-4");
    cluster.wait_until_whole();
    await_survival(|| status(&cluster), 1, 0);
    succeeds(cluster.tool("a-1", "verify"));

    succeeds(cluster.tool("a-1", "node place --region a-b --in b"));
    succeeds(cluster.tool("a-1", "node place a-3 --in c"));
    await_survival(|| status(&cluster), 1, 1);
    fails(cluster.tool("a-1", "node place a-2 --in c"), "no node named a-2");

    succeeds(cluster.tool("a-1", "node place a-5 --in d"));
    cluster.add("a-6");
    assert!(seats(&cluster).ends_with("a-5 a-a d, a-6 a-a a"));
}

#[test]
fn init_says_what_the_data_will_survive() {
    let cluster = Deployment::init();
    for (folder, (nodes, expected)) in (0..).zip([
        ("a=h1 a=h2", "WARNING: the data survives no failure. Each key has one copy"),
        ("a=h1 a=h1 a=h2", "3 copies; WARNING: the data survives no failure"),
        ("a=h1 a=h2 b=h3 b=h4", "3 copies; the data survives the loss of any 1 machine, but not"),
        ("a=h1 b=h2 c=h3 d=h4 d=h5", "any 2 machines, or of any 1 place."),
    ]) {
        let nodes = nodes.replace(' ', " --node ");
        let said = succeeds(cluster.offline(&format!("init --dir {folder} --node {nodes}"), b""));
        assert!(said.contains(expected), "{said}");
    }
}

#[test]
fn status_counts_only_the_copies_that_can_be_counted_on() {
    let cluster = TestCluster::start();
    let status = || {
        let said = succeeds(cluster.onetrip("us-east-1", &["status", "--json"]).unwrap());
        serde_json::from_str(&said).unwrap()
    };
    await_survival(status, 2, 2);
    cluster.apply(Fault::kill(["sa-1"]));
    await_survival(status, 1, 1);
    cluster.apply(Fault::HangDisk { nodes: vec!["asia-1".into()] });
    cluster.insist("us-east-1", &["ONCE", "token", "SET", "gold", "1"]);
    await_survival(status, 0, 0);
}

#[test]
fn status_counts_no_loss_that_leaves_two_copies_with_no_link() {
    let cluster = TestCluster::on("three-regions");
    let status = || cluster.status("us-east-1").unwrap();
    await_survival(status, 1, 1);
    cluster.apply(Fault::CutLink { regions: vec!["us-west".into(), "eu".into()] });
    eventually("it names the link, and survives nothing", || {
        let status = status();
        let is_named = status["links_down"] == json!([["us-west-1", "eu-1"]]);
        (is_named && status["survives"] == json!({"machines": 0, "places": 0})).then_some(())
    });
}

#[test]
fn status_warns_of_a_cluster_with_one_copy() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        nodes_per_region: Some(3),
        ..options
    });
    let said = succeeds(cluster.onetrip(&cluster.names()[0], &["status"]).unwrap());
    assert!(
        said.contains("WARNING: the data survives no failure. Each key has one copy"),
        "{said}"
    );
}

#[test]
fn regions_move_to_other_places_but_no_majority_to_one() {
    let mut cluster = Deployment::init_of(&["a-1", "a-2", "a-3"], 0);
    cluster.bootstrap();
    succeeds(cluster.tool_as("admin", "a-1", "user add game --access read-only", b"password"));
    ["b-1", "b-2", "b-3", "c-1"].iter().for_each(|name| cluster.start_new(name));
    let with = |name: &str| format!("--with {name}={}", cluster.address(name, 9001));
    let (to_b, b_3, c_1) = (format!("{} {}", with("b-1"), with("b-2")), with("b-3"), with("c-1"));
    let tool = |cluster: &Deployment, args: String| cluster.tool("a-1", &format!("region {args}"));

    fails(tool(&cluster, format!("move a-b --to b {b_3} {b_3}")), "b-3 is named twice");
    fails(tool(&cluster, "move a-b --to b --with b-1".into()), "NAME=HOST:PORT");
    fails(tool(&cluster, format!("move a-d --to b {b_3}")), "no region named a-d");
    succeeds(tool(&cluster, format!("move a-b --to b {to_b} --no-wait")));
    // The first move counts from when it begins.
    fails(tool(&cluster, format!("move a-c --to b {b_3}")), "2 of the 3 copies in b");
    let said = succeeds(tool(&cluster, format!("move a-b --to b {to_b}")));
    assert!(said.contains("a-2 is no longer in the cluster"), "{said}");
    cluster.kill("a-2");
    let version = status(&cluster)["map_version"].clone();
    succeeds(tool(&cluster, format!("move a-b --to b {to_b}")));
    assert_eq!(status(&cluster)["map_version"], version);

    // This one is lost for good.
    cluster.kill("a-3");
    succeeds(tool(&cluster, format!("move a-c --to c {c_1}")));
    assert_eq!(seats(&cluster), "a-1 a-a a, b-1 a-b b, b-2 a-b b, c-1 a-c c");
    await_survival(|| status(&cluster), 1, 1);

    // Its config names a place that is gone, and with an empty disk it has no map.
    succeeds(cluster.tool("a-1", "node place c-1 --in c-north"));
    cluster.kill("c-1");
    fs::remove_dir_all(cluster.path("c-1/data")).unwrap();
    cluster.serve("c-1");
    succeeds(cluster.tool("c-1", "status --wait 120"));

    succeeds(tool(&cluster, format!("move a-c --to b {b_3} --insist")));
    await_survival(|| status(&cluster), 1, 0);
    assert!(succeeds(cluster.tool("b-3", "user list")).contains("game"));
    succeeds(cluster.tool("a-1", "verify"));
}
