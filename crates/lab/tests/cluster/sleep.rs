//! Machines that are suspended, or frozen with all their clocks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use libc::{CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_REALTIME, clockid_t};
use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Fault, UpOptions};
use tempfile::TempDir;

use crate::harness::{TestCluster, eventually, is_unsettled, preload};

const SUSPEND: &[clockid_t] = &[CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW];
const FREEZE: &[clockid_t] =
    &[CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME, CLOCK_REALTIME];
/// A time daemon slows all clocks but the raw one. This one slows them to a halt.
const SLEW: &[clockid_t] = &[CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME];
const LEADER: &str = "us-east-1";

struct Machines {
    cluster: TestCluster,
    clocks: TempDir,
}

impl Machines {
    fn start(timeout_ms: u64) -> Machines {
        let clocks = tempfile::tempdir().unwrap();
        let env = vec![
            preload("stopped_clocks", clocks.path()),
            format!("STOPPED_CLOCKS={}", clocks.path().display()),
        ];
        let topology = Some("three-regions".into());
        let cluster = TestCluster::with(|options| {
            UpOptions { env, topology, ..options }
                .set("leader_regions", "us-east")
                .set("request_timeout_ms", timeout_ms)
        });
        Machines { cluster, clocks }
    }

    /// Stops the node and those of its clocks during `meanwhile`. A node can sleep only once.
    fn sleep(&self, node: &str, clocks: &[clockid_t], meanwhile: impl FnOnce()) {
        let path = self.clocks.path().join(self.cluster.node(node).pid.unwrap().to_string());
        self.cluster.apply(Fault::pause([node]));
        let began = Instant::now();
        meanwhile();
        let lost_ns = (began.elapsed().as_nanos() as i64).to_ne_bytes();
        let file = File::options().write(true).open(path).unwrap();
        clocks.iter().for_each(|&id| file.write_all_at(&lost_ns, 8 * id as u64).unwrap());
        self.cluster.apply(Fault::resume([node]));
    }

    /// How often the node has taken a freeze for a crash.
    fn restarts(&self, node: &str) -> usize {
        let log = fs::read_to_string(self.cluster.node(node).log).unwrap();
        log.matches("may have been reverted to a snapshot; starting again").count()
    }

    /// The node's reply, or `None` if it has restarted after a freeze before it could give one.
    fn reply(&self, node: &str, line: &mut Client) -> Option<Value> {
        let reply = line.receive();
        if reply.is_err() {
            eventually("the node says why it hung up", || (self.restarts(node) == 1).then_some(()));
        }
        reply.ok()
    }
}

fn send(line: &mut Client, command: &[&str]) {
    line.send(command);
    line.flush().unwrap();
    line.set_timeout(PATIENCE).unwrap();
}

#[test]
fn a_frozen_leader_that_nobody_replaces_runs_nothing_by_its_old_time() {
    let machines = Machines::start(10_000);
    let cluster = &machines.cluster;
    cluster.insist(LEADER, &["SET", "pass", "paid"]);
    cluster.assert_settles();
    cluster.apply(Fault::pause(["eu-1"]));
    let [mut reader, mut writer] = [LEADER; 2].map(|node| cluster.client(node));
    cluster.insist(LEADER, &["SET", "seat", "held", "EX", "2"]);
    let mut sent = Instant::now();
    machines.sleep(LEADER, FREEZE, || {
        sleep(Duration::from_secs(7));
        sent = Instant::now();
        send(&mut reader, &["GET", "seat"]);
        send(&mut writer, &["EXPIRE", "pass", "1000"]);
    });
    let seat = machines.reply(LEADER, &mut reader);
    assert!(seat.is_none_or(|it| it.bytes().is_none()), "an expired key is shown");
    machines.reply(LEADER, &mut writer);
    cluster.apply(Fault::resume(["eu-1"]));
    let left_s = cluster.insist("us-west-1", &["TTL", "pass"]).int().unwrap();
    let early_s = 1000 - left_s - sent.elapsed().as_secs() as i64;
    assert!(left_s == -1 || early_s <= 4, "the key ends {early_s} s early");
}

#[test]
fn a_suspended_node_counts_its_sleep_against_the_age_of_a_stale_read() {
    let machines = Machines::start(10_000);
    let cluster = &machines.cluster;
    cluster.insist(LEADER, &["SET", "gold", "old"]);
    let mut line = cluster.client("eu-1");
    line.set_timeout(PATIENCE).unwrap();
    assert!(line.call(&["READONLY", "2000"]).unwrap().is_ok());
    // The node keeps a checkpoint only while it is asked for one.
    for _ in 0..10 {
        eventually("a read is answered", || {
            line.call(&["GET", "gold"]).ok().filter(|reply| !is_unsettled(reply))
        });
        sleep(Duration::from_millis(100));
    }
    machines.sleep("eu-1", SUSPEND, || {
        cluster.apply(Fault::cut(["eu"], false));
        cluster.insist(LEADER, &["SET", "gold", "new"]);
        sleep(Duration::from_millis(2_500));
        send(&mut line, &["GET", "gold"]);
    });
    sleep(Duration::from_millis(200));
    cluster.apply(Fault::Heal);
    assert_ne!(line.receive().unwrap().bytes(), Some("old".as_bytes()));
}

#[test]
fn a_slewed_clock_puts_no_deadline_off() {
    let machines = Machines::start(2_000);
    let cluster = &machines.cluster;
    cluster.insist(LEADER, &["SET", "save", "first"]);
    cluster.assert_settles();
    cluster.apply(Fault::pause(["eu-1"]));
    let mut line = cluster.client(LEADER);
    machines.sleep(LEADER, SLEW, || {
        send(&mut line, &["SET", "save", "overdue"]);
        sleep(Duration::from_secs(3));
    });
    assert!(is_unsettled(&line.receive().unwrap()));
    cluster.apply(Fault::resume(["eu-1"]));
    assert_eq!(cluster.insist(LEADER, &["GET", "save"]).bytes(), Some("first".as_bytes()));
}

/// Its user may have been removed meanwhile.
#[test]
fn a_read_that_a_frozen_node_lets_in_under_its_old_lease_gets_no_data() {
    let machines = Machines::start(60_000);
    let cluster = &machines.cluster;
    cluster.insist("eu-1", &["SET", "card", "private"]);
    let mut line = cluster.client("eu-1");
    // The read is let in before the freeze, which is all the same to the node.
    cluster.apply(Fault::cut(["eu"], false));
    send(&mut line, &["GET", "card"]);
    eventually("the read is under way", || {
        let clients = cluster.client("eu-1").call(&["CLIENT", "LIST"]).unwrap();
        let has_lease = clients.bytes().is_some();
        (!has_lease || String::from_utf8_lossy(clients.bytes()?).contains("cmd=get")).then_some(())
    });
    machines.sleep("eu-1", FREEZE, || sleep(Duration::from_secs(6)));
    cluster.apply(Fault::Heal);
    assert!(machines.reply("eu-1", &mut line).is_none_or(|it| is_unsettled(&it)));
}

/// To eu-1, it could be a machine that has gone back to before the second write.
#[test]
fn a_node_that_was_frozen_for_long_makes_up_no_majority_until_it_is_let_in() {
    let machines = Machines::start(2_000);
    let cluster = &machines.cluster;
    cluster.insist(LEADER, &["SET", "gold", "old"]);
    cluster.assert_settles();
    cluster.apply(Fault::pause(["eu-1"]));
    cluster.insist(LEADER, &["SET", "gold", "new"]);
    cluster.apply(Fault::pause([LEADER]));
    machines.sleep("us-west-1", FREEZE, || sleep(Duration::from_secs(3)));
    cluster.apply(Fault::resume(["eu-1"]));
    eventually("it restarts", || (machines.restarts("us-west-1") == 1).then_some(()));
    eventually("it waits to be let in", || {
        let log = fs::read_to_string(cluster.node("us-west-1").log).unwrap();
        log.contains("take part only once they are let in").then_some(())
    });
    let mut line = cluster.client("eu-1");
    send(&mut line, &["GET", "gold"]);
    assert!(is_unsettled(&line.receive().unwrap()));

    cluster.apply(Fault::resume([LEADER]));
    assert_eq!(cluster.insist("us-west-1", &["GET", "gold"]).bytes(), Some("new".as_bytes()));
    cluster.assert_settles();
    let restarts = [LEADER, "us-west-1", "eu-1"].map(|node| machines.restarts(node));
    assert_eq!(restarts, [0, 1, 0], "a process that was only paused goes on");
}
