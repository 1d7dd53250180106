//! Shards that move by themselves.

use onetrip_commands::shard_of_tag;
use onetrip_lab::UpOptions;
use onetrip_lab::resp::Value;

use crate::backup::{pipeline, words};
use crate::deployment::{fails, succeeds};
use crate::harness::{TestCluster, eventually};

const SHARDS: u16 = 4;

#[test]
fn a_busy_node_gives_away_a_shard_but_not_one_that_the_operator_has_put_there() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        nodes_per_region: Some(2),
        ..options.set("shards", SHARDS).set("balance_after_s", 1)
    });
    let names = cluster.names();
    let tool = |args: &[&str]| cluster.onetrip(&names[0], args).unwrap();
    let owners = || {
        let status = cluster.status(&names[0]).unwrap();
        let owner = |shard: &serde_json::Value| shard["owners"][0] == *names[0];
        (
            status["whole"] == true,
            Vec::from_iter(status["shards"].as_array().unwrap().iter().map(owner)),
        )
    };
    assert_eq!(owners().1, [true, true, false, false]);
    succeeds(tool(&["shard", "move", "1", "--to", &names[0]]));

    // Both of the first node's shards are busy. The pinned one is a little less so, which would
    // otherwise make it the one to go.
    let key_in = |shard| {
        let mut keys = (0..).map(|number| format!("{{{number}}}"));
        keys.find(|key| shard_of_tag(key.trim_matches(['{', '}']).as_bytes(), SHARDS) == shard)
    };
    let (keys, mut counts) = ([0, 1].map(|shard| key_in(shard).unwrap()), [0, 0]);
    eventually("shard 0 has moved", || {
        let busy = || (0..900).map(|number| usize::from(number % 9 < 4));
        let sent =
            pipeline(&cluster, &names[1], busy().map(|at| words(&format!("INCR {}", keys[at]))));
        for (at, reply) in busy().zip(sent) {
            counts[at] += 1;
            assert_eq!(reply, Value::Int(counts[at]));
        }
        let (is_whole, on_first) = owners();
        (is_whole && !on_first[0]).then_some(())
    });
    let (_, on_first) = owners();
    assert!(on_first[1] && on_first[2] != on_first[3], "{on_first:?}");

    let pins = || cluster.status(&names[0]).unwrap()["shards"][1]["pinned_to"].to_string();
    assert!(pins().contains(&names[0]));
    fails(tool(&["shard", "unpin", "4"]), "there is no shard 4");
    succeeds(tool(&["shard", "unpin", "1"]));
    eventually("the pin is gone", || (pins() == "[]").then_some(()));
}
