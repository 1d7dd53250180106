//! A waiter keeps its turn through a change of leader, a repeat and a cut, and beside other keys.

use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use onetrip_lab::Fault;
use onetrip_lab::resp::{Client, Value};

use crate::harness::{TestCluster, is_unsettled};
use crate::lost_waiters::{self, FAR, LEADER, WEST, assert_served_or_kept, send};
use crate::queues::{answer, block, let_news_spread, wait_for_blocked};

/// Has a connection to the far node wait in each of these pops.
pub fn crowd(cluster: &TestCluster, pops: impl Iterator<Item = String>) -> Vec<Client> {
    let waiters = Vec::from_iter(pops.map(|pop| {
        let mut waiter = cluster.client(FAR);
        send(&mut waiter, &[&pop]);
        waiter
    }));
    wait_for_blocked(cluster, FAR, waiters.len() as u64);
    let_news_spread(cluster, FAR, "idle");
    waiters
}

#[test]
fn a_waiter_for_two_keys_takes_nothing_that_is_due_to_an_older_one() {
    for [first, second] in [["{q}a", "{q}b"], ["a", "b"]] {
        let cluster = lost_waiters::start();
        let _older = crowd(&cluster, (0..200).map(|_| format!("BLPOP {first} 0")));
        let mut younger = block(&cluster, LEADER, first, &format!("BLPOP {first} {second} 0"));
        // The first key is never without an element that is on its way to an older waiter.
        let mut producer = cluster.client(LEADER);
        for job in 0..150 {
            let key = if job == 30 { second } else { first };
            send(&mut producer, &[&format!("RPUSH {key} {job}")]);
            sleep(Duration::from_millis(20));
        }
        assert_eq!(answer(&mut younger), format!(r#"["{second}", "30"]"#));
    }
}

#[test]
fn a_command_that_is_sent_as_its_leader_dies_overtakes_no_waiter() {
    const WAITERS: usize = 100;
    let cluster = lost_waiters::start();
    let waiters = crowd(&cluster, (0..WAITERS).map(|key| format!("BLPOP {{{key}}} 0")));
    let mut producer = cluster.client(WEST);
    thread::scope(|scope| {
        for key in 0..WAITERS {
            if key == WAITERS / 5 {
                scope.spawn(|| cluster.apply(Fault::kill([LEADER])));
            }
            send(&mut producer, &[&format!("RPUSH {{{key}}} job"), &format!("DEL {{{key}}}")]);
            sleep(Duration::from_millis(30));
        }
    });
    let mut served = 0;
    for (key, mut waiter) in waiters.into_iter().enumerate() {
        let [pushed, _deleted] = [(); 2].map(|()| producer.receive().unwrap());
        if !is_unsettled(&pushed) {
            // A waiter that has been overtaken gets this instead.
            let key = format!("{{{key}}}");
            thread::scope(|scope| {
                scope.spawn(|| cluster.insist(WEST, &["ONCE", "next", "RPUSH", &key, "next"]));
                assert_eq!(answer(&mut waiter), format!(r#"["{key}", "job"]"#));
            });
            served += 1;
        }
    }
    assert!(served > WAITERS / 5, "only {served} pushes were acknowledged");
}

#[test]
fn a_batchs_pop_keeps_its_turn_between_its_sends() {
    let cluster = TestCluster::on("single-node");
    let [mut worker, mut producer] = [(); 2].map(|()| cluster.client(&cluster.names()[0]));
    send(&mut worker, &["BATCH t 1", "BLPOP jobs 13"]);
    let replies = [(); 2].map(|()| worker.receive().unwrap());
    assert!(replies[1].is_error("UNKNOWN still waiting"), "{replies:?}");
    send(&mut producer, &["RPUSH jobs job", "DEL jobs"]);
    assert_eq!(producer.receive().unwrap(), Value::Int(1));
    send(&mut worker, &["BATCH t 1 AGAIN 10100 0", "BLPOP jobs 13"]);
    assert_eq!([(); 2].map(|()| answer(&mut worker))[1], r#"["jobs", "job"]"#);
}

#[test]
fn a_pop_whose_region_is_cut_off_in_its_last_second_gets_no_nil_beside_an_element() {
    const TIMEOUT: Duration = Duration::from_secs(4);
    let cluster = lost_waiters::start();
    let [mut worker, mut producer] = [FAR, LEADER].map(|node| cluster.client(node));
    // A try proves nothing if the machine is too slow to have its push acknowledged in time.
    for (key, left_ms) in [("a", 550), ("b", 900), ("c", 2_000), ("d", 3_500)] {
        let ends_at = Instant::now() + TIMEOUT;
        send(&mut worker, &[&format!("BLPOP {key} {}", TIMEOUT.as_secs())]);
        sleep(TIMEOUT - Duration::from_millis(left_ms));
        cluster.apply(Fault::Cut { regions: vec!["eu".into()], one_way: false });
        let is_pushed = producer.call(&["RPUSH", key, "job"]).unwrap() == Value::Int(1);
        let is_in_time = is_pushed && Instant::now() < ends_at;
        sleep(ends_at + Duration::from_millis(500) - Instant::now());
        cluster.apply(Fault::Heal);
        if is_in_time {
            return assert_ne!(
                assert_served_or_kept(&cluster, &mut worker, key, "job"),
                Value::Nil
            );
        }
        worker.receive().unwrap();
    }
    panic!("no push was acknowledged in time");
}
