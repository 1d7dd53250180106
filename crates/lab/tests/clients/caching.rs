//! Client-side caching.

use onetrip_lab::Fault;
use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::process::wait_for;

use crate::Cluster;
use crate::wire::{Raw, Wire};

fn tracking(cluster: &Cluster, options: &str) -> Wire {
    let mut wire = Wire::open(&cluster.node(2).resp);
    wire.expect(&[("HELLO 3", "%"), (&format!("CLIENT TRACKING ON {options}"), "+OK")]);
    wire
}

/// The one key that the push names.
fn invalidated(push: &Raw) -> &str {
    assert_eq!([&push.text, &push.items[0].text, &push.items[1].text], [">2", "$invalidate", "*1"]);
    &push.items[1].items[0].text[1..]
}

#[test]
fn each_mode_hears_of_its_own_keys_and_of_no_others() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut writer = Wire::open(&cluster.node(0).resp);
    let mut readers = ["", "OPTIN", "OPTOUT", "BCAST PREFIX {a}c"].map(|it| tracking(&cluster, it));
    readers[0].expect(&[("GET {a}cached", "_")]);
    readers[1].expect(&[("GET {a}other", "_"), ("CLIENT CACHING YES", "+OK"), ("MULTI", "+OK")]);
    readers[1].expect(&[("GET {a}cached", "+QUEUED"), ("EXEC", "*1"), ("GET {a}other", "_")]);
    readers[2].expect(&[
        ("CLIENT CACHING NO", "+OK"),
        ("GET {a}other", "_"),
        ("GET {a}cached", "_"),
    ]);
    writer.expect(&[("SET {a}other 1", "+OK"), ("SET {a}cached 1", "+OK")]);
    for reader in &mut readers {
        assert_eq!(invalidated(&reader.read().unwrap()), "{a}cached");
    }

    readers[0].expect(&[("GET {a}cached", "$1"), ("CLIENT CACHING YES", "-ERR")]);
    assert_eq!(invalidated(&readers[0].call(&["DEL", "{a}cached"])), "{a}cached");
    writer.expect(&[("HELLO 3", "%"), ("CLIENT TRACKING ON PREFIX a", "-ERR PREFIX option")]);
}

#[test]
fn a_cache_that_is_filled_during_writes_ends_with_the_last_value() {
    const WRITES: usize = 30;
    let cluster = Cluster::start("three-regions", |options| options);
    let (mut reader, mut writer) = (tracking(&cluster, ""), Wire::open(&cluster.node(0).resp));
    let writing =
        std::thread::spawn(move || (0..WRITES).for_each(|_| writer.expect(&[("INCR n", ":")])));
    loop {
        let mut reply = reader.call(&["GET", "n"]);
        while reply.text.starts_with('>') {
            reply = reader.read().unwrap();
        }
        if reply.text == format!("${WRITES}") {
            break;
        }
        assert_eq!(invalidated(&reader.read().expect("an old value stayed cached")), "n");
    }
    writing.join().unwrap();
}

#[test]
fn a_node_that_is_cut_off_closes_its_tracking_connections() {
    let cluster = Cluster::start("three-regions", |options| options);
    let (mut reader, mut other) = (tracking(&cluster, ""), Wire::open(&cluster.node(2).resp));
    reader.expect(&[("CLIENT SETNAME cache", "+OK"), ("GET gold", "_")]);
    cluster.fault(Fault::cut([cluster.node(2).region], false)).unwrap();
    assert_eq!(reader.read(), None);
    let is_gone =
        || Ok((!other.call(&["CLIENT", "LIST"]).text.contains("name=cache")).then_some(()));
    wait_for(PATIENCE, is_gone).unwrap().expect("the read has only timed out");
}
