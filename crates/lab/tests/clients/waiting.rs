//! Commands that wait in the gateway behind others of their connection.

use std::time::{Duration, Instant};

use onetrip_lab::Fault;

use crate::Cluster;
use crate::wire::Wire;

/// The first pop waits for longer than a write may.
#[test]
fn pops_behind_a_pop_are_served_however_long_that_has_waited_but_no_other_write_is() {
    let cluster = Cluster::start("single-node", |it| it.set("request_timeout_ms", 5_000));
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.insist(&["RPUSH", "jobs", "a", "b"]);
    let lines = ["BLPOP none 6", "BLPOP jobs 0", "LPOP jobs", "BLPOP jobs 0", "LLEN jobs"];
    let replies = wire.pipeline(&lines);
    let texts = Vec::from_iter(replies.iter().map(|it| &it.items.last().unwrap_or(it).text[..]));
    let overdue = format!("-TRYAGAIN {}", onetrip_protocol::deadline::REFUSAL);
    assert_eq!(texts, ["*-1", "$a", &overdue, "$b", ":0"]);
}

/// Each of the three reads waits for the one before it. A machine that is merely slow makes no
/// pauses of most of a timeout.
#[test]
fn reads_that_wait_for_each_other_in_an_outage_share_one_timeout() {
    const TIMEOUT: Duration = Duration::from_secs(6);
    let cluster = Cluster::start("three-regions", |options| {
        options.set("shards", 1).set("request_timeout_ms", TIMEOUT.as_millis())
    });
    let mut wire = Wire::open(&cluster.node(0).resp);
    let write = ["MSET", "{a}", "1", "b", "1", "{c}", "1"];
    wire.insist(&write);
    let others = [cluster.node(1).name, cluster.node(2).name];
    cluster.fault(Fault::hang_disk(others)).unwrap();
    wire.until(&write, |reply| reply.starts_with("-UNKNOWN"));

    wire.write(b"GET {a}\r\nGET b\r\nGET {c}\r\n").unwrap();
    let waits = [(); 3].map(|()| {
        let (began, reply) = (Instant::now(), wire.read().unwrap().text);
        assert!(reply.starts_with("-TRYAGAIN") || reply == "$1", "{reply}");
        began.elapsed()
    });
    assert!(waits.iter().any(|&wait| wait < TIMEOUT / 4 * 3), "{waits:?}");
    cluster.fault(Fault::Heal).unwrap();
    wire.until(&["GET", "b"], |reply| reply == "$1");
}

/// Writes that no majority can confirm fill their shard's memory, so that most of them wait at the
/// door. A later one is refused while they still wait, since its client has hung up.
#[test]
fn a_command_at_the_door_does_not_wait_on_once_its_client_has_hung_up() {
    const REFUSED: &str = "-TRYAGAIN the shard is overloaded; retry after";
    let cluster = Cluster::start("three-regions", |options| {
        let options = options.set("shards", 64).set("memory_mb", 1024);
        options.set("leader_regions", "us-east").set("request_timeout_ms", 60_000)
    });
    let (address, value) = (&cluster.node(0).resp, "x".repeat(20_000));
    let mut leaver = Wire::open(address);
    leaver.insist(&["SET", "{a}", "1"]);
    cluster.fault(Fault::hang_disk([cluster.node(1).name, cluster.node(2).name])).unwrap();
    let mut crowd = [(); 200].map(|()| Wire::open(address));
    for wire in &mut crowd {
        wire.write(format!("PING\r\nSET {{a}} {value}\r\n").as_bytes()).unwrap();
        assert_eq!(wire.read().unwrap().text, "+PONG");
    }
    leaver.write(b"SET {a}left 1\r\n").unwrap();
    leaver.finish_writing();
    let reply = leaver.read().unwrap().text;
    assert!(reply.starts_with(REFUSED), "{reply}");
    cluster.fault(Fault::Heal).unwrap();
    assert!(
        crowd.iter_mut().rev().take(50).any(|it| !it.read().unwrap().text.starts_with(REFUSED))
    );
    assert_eq!(Wire::open(address).insist(&["EXISTS", "{a}left"]), ":0");
}
