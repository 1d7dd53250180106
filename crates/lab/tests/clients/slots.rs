//! The slot map that cluster clients are given. `examples/run` tries real cluster clients on it.

use std::collections::BTreeSet;
use std::time::Duration;

use onetrip_commands::Key;
use onetrip_lab::process::wait_for;
use onetrip_lab::resp::{Client, Frame, Value};
use onetrip_lab::{Fault, UpOptions};

use crate::Cluster;

fn items(reply: &Value) -> &[Value] {
    let Frame::Array(items) = reply else { panic!("{reply} is not an array") };
    items
}

/// Each slot's address. The ranges must cover every slot once, in order.
fn slot_map(client: &mut Client) -> Vec<String> {
    let mut map = Vec::new();
    for row in items(&client.call(&["CLUSTER", "SLOTS"]).unwrap()) {
        let [first, last, master] = items(row) else { panic!("a row of {row}") };
        assert_eq!(first.int(), Some(map.len() as i64));
        let (host, port) = (items(master)[0].bytes().unwrap(), &items(master)[1]);
        map.resize(last.int().unwrap() as usize + 1, format!("{}:{port}", host.escape_ascii()));
    }
    assert_eq!(map.len(), 16_384);
    map
}

#[test]
fn slots_go_to_the_regions_own_replicas_and_to_the_living() {
    let cluster = Cluster::start("three-regions", |options| {
        UpOptions { nodes_per_region: Some(2), ..options }.set("shards", 7)
    });
    let nodes = cluster.cluster().unwrap();
    let [first, second] = ["eu-1", "eu-2"].map(|name| nodes.node(name).unwrap().resp.clone());
    let mut client = Client::connect(&first).unwrap();
    let map_with = |client: &mut Client, addresses: &[&String]| {
        let names_them =
            |map: &Vec<String>| BTreeSet::from_iter(map) == addresses.iter().copied().collect();
        wait_for(Duration::from_secs(30), || Ok(Some(slot_map(client)).filter(names_them)))
            .unwrap()
            .unwrap()
    };
    let map = map_with(&mut client, &[&first, &second]);

    let status = client.call(&["ONETRIP", "STATUS"]).unwrap();
    let status: serde_json::Value = serde_json::from_slice(status.bytes().unwrap()).unwrap();
    for key in (0..200).map(|player| format!("{{p{player}}}:gold")) {
        let slot = client.call(&["CLUSTER", "KEYSLOT", &key]).unwrap().int().unwrap();
        let holder = nodes.nodes.iter().find(|node| node.resp == map[slot as usize]).unwrap();
        let voters = &status["shards"][usize::from(Key::user(key.as_bytes()).shard(7))]["voters"];
        assert!(voters.to_string().contains(&format!("\"{}\"", holder.name)), "{key}: {voters}");
    }

    let listing = client.call(&["CLUSTER", "NODES"]).unwrap();
    let id = client.call(&["CLUSTER", "MYID"]).unwrap();
    let [listing, id] =
        [listing, id].map(|text| String::from_utf8(text.bytes().unwrap().into()).unwrap());
    assert!(
        listing.contains(&format!("{id} {first}@0 myself,master")) && listing.lines().count() == 2
    );
    let keys = client
        .call(&["COMMAND", "GETKEYS", "ONCE", "t", "EVAL", "return 1", "2", "a", "b"])
        .unwrap();
    assert_eq!(items(&keys), [Frame::Bulk(b"a".to_vec())]);

    // A paused node closes no connection, so only its silence tells.
    cluster.fault(Fault::pause(["eu-2"])).unwrap();
    map_with(&mut client, &[&first]);
    cluster.fault(Fault::Resume { nodes: vec!["eu-2".into()] }).unwrap();
    assert_eq!(map_with(&mut client, &[&first, &second]), map);
}
