//! Client-side caching.

use std::collections::HashSet;
use std::time::Duration;

use onetrip_lab::Fault;
use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::process::wait_for;

use crate::Cluster;
use crate::cluster::patient;
use crate::wire::{Raw, Wire};

fn tracking(cluster: &Cluster, options: &str) -> Wire {
    let mut wire = Wire::open(&cluster.node(2).resp);
    wire.expect(&[("HELLO 3", "%")]);
    let command = format!("CLIENT TRACKING ON {options}");
    assert_eq!(wire.insist(&Vec::from_iter(command.split_whitespace())), "+OK");
    wire
}

/// The one key that the push names.
fn invalidated(push: &Raw) -> &str {
    assert_eq!([&push.text, &push.items[0].text, &push.items[1].text], [">2", "$invalidate", "*1"]);
    &push.items[1].items[0].text[1..]
}

#[test]
fn a_read_that_may_wait_for_a_stream_is_invalidated_too() {
    let cluster = Cluster::start("three-regions", |options| options);
    let (mut writer, mut reader) = (Wire::open(&cluster.node(0).resp), tracking(&cluster, ""));
    writer.insist(&["ONCE", "1", "XADD", "log", "1-0", "f", "v"]);
    reader.expect(&[("XREAD BLOCK 0 STREAMS log 0", "%1")]);
    writer.insist(&["ONCE", "2", "XADD", "log", "2-0", "f", "v"]);
    assert_eq!(invalidated(&reader.read().unwrap()), "log");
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
        ("CLIENT CACHING NO", "+OK"),
        ("HGET {a}other", "-ERR wrong number"),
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
fn scripts_and_flushes_leave_nothing_cached() {
    let cluster = Cluster::start("three-regions", |options| options);
    let (mut reader, mut writer) = (tracking(&cluster, ""), Wire::open(&cluster.node(0).resp));
    let script = "return redis.call('GET', KEYS[1] .. ':gold')";
    assert_eq!(reader.call(&["EVAL_RO", script, "1", "{a}"]).text, "_");
    writer.expect(&[("SET {b}:gold 1", "+OK"), ("SET {a}:gold 1", "+OK")]);
    let push = reader.read().expect("the key that the script built stayed cached");
    let mut names = Vec::from_iter(push.items[1].items.iter().map(|it| &it.text));
    names.sort();
    assert_eq!(names, ["${a}", "${a}:gold"]);

    let script = "return redis.call('INCR', KEYS[1])";
    for (key, mode) in [("gems", ""), ("ore", "BCAST PREFIX ore")] {
        let mut own = tracking(&cluster, mode);
        assert_eq!(own.call(&["GET", key]).text, "_");
        assert_eq!(invalidated(&own.call(&["EVAL", script, "1", key])), key);
    }

    writer.expect(&[("FLUSHALL", "+OK")]);
    assert_eq!(reader.read().expect("the cache outlasted the flush").items[1].text, "_");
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

fn assert_closes_tracking_connections(fault: impl Fn(&Cluster, &str)) {
    let cluster = Cluster::start("three-regions", |options| options);
    let (mut reader, mut other) = (tracking(&cluster, ""), Wire::open(&cluster.node(2).resp));
    reader.expect(&[("CLIENT SETNAME cache", "+OK")]);
    assert_eq!(reader.insist(&["MGET", "0", "1", "2", "3"]), "*4");
    // A change of leader commits the log even during a stall. The reader must then be told.
    let is_closed = (0..4).map(|key| key.to_string()).any(|key| {
        fault(&cluster, &key);
        reader.read().inspect(|push| assert_eq!(invalidated(push), key)).is_none()
    });
    assert!(is_closed);
    let is_gone =
        || Ok((!other.call(&["CLIENT", "LIST"]).text.contains("name=cache")).then_some(()));
    wait_for(PATIENCE, is_gone).unwrap().expect("the read has only timed out");
}

#[test]
fn a_node_that_is_cut_off_closes_its_tracking_connections() {
    assert_closes_tracking_connections(|cluster, _| {
        cluster.fault(Fault::cut([cluster.node(2).region], false)).unwrap();
    });
}

#[test]
fn a_write_that_a_stalled_log_holds_back_closes_the_tracking_connections() {
    assert_closes_tracking_connections(|cluster, key| {
        cluster.fault(Fault::StallLog).unwrap();
        Wire::open(&cluster.node(0).resp).call(&["SET", key, "1"]);
    });
}

#[test]
fn an_exception_is_for_the_clients_next_command_whatever_is_sent_for_it() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut readers = ["OPTIN", "OPTOUT", "OPTOUT"].map(|mode| tracking(&cluster, mode));
    let script = "EVAL_RO return(redis.call([[GET]],KEYS[1])) 1 k";
    readers[0].expect(&[("CLIENT CACHING YES", "+OK"), (script, "_")]);
    readers[1].expect(&[("CLIENT CACHING NO", "+OK"), ("PING", "+PONG"), ("GET k", "_")]);
    readers[2].write(b"BATCH t 4\r\nCLIENT CACHING NO\r\nGET {k}2\r\nGET k\r\nPING\r\n").unwrap();
    while readers[2].read().unwrap().text != "+PONG" {}
    Wire::open(&cluster.node(0).resp).expect(&[("SET k 1", "+OK")]);
    for reader in &mut readers {
        assert_eq!(invalidated(&reader.read().expect("the key stayed cached")), "k");
    }
}

#[test]
fn a_connections_own_write_to_a_built_key_is_invalidated_before_its_reply() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut own = tracking(&cluster, "");
    own.expect(&[
        ("GET {a}:gold", "_"),
        ("EVAL_RO return(redis.call([[GET]],[[{b}:gold]])) 1 {b}", "_"),
    ]);
    let script = "return redis.call('INCR', KEYS[1] .. ':gold')";
    assert_eq!(invalidated(&own.call(&["EVAL", script, "1", "{a}"])), "{a}:gold");
    own.write(b"SET {b}:gold 1\r\n").unwrap();
    let before = std::iter::from_fn(|| own.read()).take_while(|reply| reply.text != "+OK");
    assert!(format!("{:?}", Vec::from_iter(before)).contains("\"${b}\""));
}

#[test]
fn an_invalidation_that_waits_comes_before_the_reply_to_an_own_write() {
    let cluster = Cluster::start("three-regions", patient);
    const KEYS: usize = 40;
    let (mut own, mut cached) = (tracking(&cluster, ""), HashSet::new());
    // Each key is read and written in turn, so a write's invalidation comes after the next read.
    let command = |at: usize| (["GET", "INCR"][(at + at / KEYS) % 2], format!("k{}", at % KEYS));
    for sent in 0..30 * KEYS {
        let (name, key) = command(sent);
        own.write(format!("{name} {key}\r\n").as_bytes()).unwrap();
        std::thread::sleep(Duration::from_millis(2));
        let Some((name, key)) = sent.checked_sub(KEYS).map(command) else { continue };
        while let Some(push) = own.read().filter(|reply| reply.text == ">2") {
            push.items[1].items.iter().for_each(|key| _ = cached.remove(&key.text[1..]));
        }
        assert!(name == "GET" || !cached.contains(&key), "{key} is still cached");
        cached.extend((name == "GET").then_some(key));
    }
}

#[test]
fn a_batchs_write_ends_what_its_own_group_has_read() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut own = tracking(&cluster, "");
    own.write(b"BATCH t 2\r\nGET a\r\nINCR a\r\n").unwrap();
    let replies = std::iter::from_fn(|| own.read()).map(|reply| reply.text);
    assert_eq!(replies.skip_while(|reply| reply != "_").nth(1).unwrap(), ">2");
}

#[test]
fn a_read_that_is_answered_from_its_token_is_invalidated() {
    let cluster = Cluster::start("three-regions", |options| options);
    Wire::open(&cluster.node(0).resp).expect(&[("ONCE t GET a", "$-1"), ("SET a 1", "+OK")]);
    for mode in ["", "BCAST"] {
        let mut reader = tracking(&cluster, mode);
        reader.write(b"ONCE t GET a\r\n").unwrap();
        while reader.read().unwrap().text != "_" {}
        assert_eq!(invalidated(&reader.read().expect("the old value stayed cached")), "a");
    }
}

#[test]
fn a_block_under_once_in_a_new_batch_is_invalidated() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut reader = tracking(&cluster, "");
    reader.write(b"BATCH b 3\r\nMULTI\r\nGET a\r\nONCE t EXEC\r\n").unwrap();
    while reader.read().unwrap().text != "*1" {}
    assert_eq!(invalidated(&reader.read().expect("a token's reply could stay cached")), "a");
}

#[test]
fn prefixes_that_connections_share_count_once() {
    let cluster = Cluster::start("three-regions", |options| options);
    let prefixes = String::from_iter((0..256).map(|number| format!(" PREFIX {number}:")));
    let mut both = [(); 2].map(|()| tracking(&cluster, &format!("BCAST{prefixes}")));
    both[0].expect(&[("CLIENT TRACKING ON BCAST PREFIX more", "-ERR the number of")]);
}

#[test]
fn a_read_does_not_overtake_a_write_from_before_reads_could_be_stale() {
    let cluster = Cluster::start("three-regions", |it| it.set("leader_regions", "us-east"));
    let mut probe = Wire::open(&cluster.node(2).resp);
    probe.expect(&[("READONLY 60000", "+OK")]);
    wait_for(PATIENCE, || {
        probe.call(&["GET", "k"]);
        let info = probe.call(&["INFO", "onetrip"]).text;
        Ok((!info.contains("stale_reads_in_region:0")).then_some(()))
    })
    .unwrap()
    .expect("the region answers no read");
    let mut tracked = tracking(&cluster, "");
    tracked.expect(&[("READONLY 60000", "+OK")]);
    let plain = Wire::open(&cluster.node(2).resp);
    let cases = [(plain, "READONLY 60000"), (tracked, "CLIENT TRACKING OFF")];
    let overtaken = cases.into_iter().enumerate().filter_map(|(key, (mut wire, switch))| {
        let replies = wire.pipeline(&[&format!("SET {key} 1"), switch, &format!("EXISTS {key}")]);
        (replies[0].text == "+OK" && replies[2].text == ":0").then_some(switch)
    });
    assert_eq!(Vec::from_iter(overtaken), [""; 0]);
    let replies = probe.pipeline(&["BATCH t 3", "SET batched 1", "PING", "EXISTS batched"]);
    assert!(replies[1].text != "+OK" || replies[3].text != ":0");
}
