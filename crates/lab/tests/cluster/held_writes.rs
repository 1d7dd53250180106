//! A write that would take a waiter's element never does, and is not starved either.

use std::thread::{self, sleep};
use std::time::Duration;

use onetrip_lab::Fault;
use onetrip_lab::resp::Value;

use crate::harness::{TestCluster, eventually, is_unsettled};
use crate::lost_waiters::{self, FAR, LEADER, WEST, send};
use crate::queues::{answer, block, let_news_spread};
use crate::turns::crowd;

/// Runs `test` while a job is pushed to `key` every 20 ms, up to `most` jobs.
fn beside_pushes(cluster: &TestCluster, key: &str, most: usize, test: impl FnOnce() + Send) {
    let mut producer = cluster.client(LEADER);
    thread::scope(|scope| {
        let test = scope.spawn(|| {
            sleep(Duration::from_millis(200));
            test()
        });
        for _ in (0..most).take_while(|_| !test.is_finished()) {
            send(&mut producer, &[&format!("RPUSH {key} other")]);
            sleep(Duration::from_millis(20));
        }
    });
}

#[test]
fn a_deletion_through_the_leaders_node_waits_for_pops_within_and_across_shards() {
    let cluster = lost_waiters::start();
    for (key, deletion) in [("q", "DEL q"), ("r", "DEL r a z")] {
        let pop = |number: usize| format!("BLPOP {}{key} 0", ["", "a b c "][number % 2]);
        let waiters = crowd(&cluster, (0..8).map(pop));
        let mut producer = cluster.client(LEADER);
        send(&mut producer, &[&format!("RPUSH {key} {}", ["job"; 8].join(" ")), deletion]);
        assert_eq!([(); 2].map(|()| answer(&mut producer)), ["8", "0"]);
        for mut waiter in waiters {
            assert_eq!(answer(&mut waiter), format!(r#"["{key}", "job"]"#));
        }
    }
}

#[test]
fn a_waiter_whose_first_key_stays_busy_gets_what_its_second_is_about_to_lose() {
    let cluster = lost_waiters::start();
    for (a, b, removal) in [("a", "b", "DEL b"), ("c", "d", "PEXPIRE d 500"), ("e", "f", "FLUSHDB")]
    {
        let older = crowd(&cluster, (0..250).map(|_| format!("BLPOP {a} 0")));
        let mut youngest = block(&cluster, WEST, a, &format!("BLPOP {a} {b} 0"));
        let mut producer = cluster.client(WEST);
        beside_pushes(&cluster, a, older.len(), || {
            send(&mut producer, &[&format!("RPUSH {b} job"), removal]);
            let [_, removed] = [(); 2].map(|()| producer.receive().unwrap());
            assert!(!is_unsettled(&removed), "{removal}: {removed}");
            assert_eq!(answer(&mut youngest), format!(r#"["{b}", "job"]"#));
        });
    }
}

#[test]
fn a_queue_that_always_owes_an_element_can_be_deleted_and_flushed() {
    let cluster = lost_waiters::start();
    for (keys, removal) in [("a", "DEL a"), ("b", "DEL b c d"), ("e f g", "FLUSHDB")] {
        let waiters = crowd(&cluster, (0..600).map(|_| format!("BLPOP {keys} 0")));
        let mut remover = cluster.client(FAR);
        beside_pushes(&cluster, &keys[..1], waiters.len(), || {
            send(&mut remover, &[removal]);
            let removed = answer(&mut remover);
            assert!(["0", "OK"].contains(&&removed[..]), "{removal}: {removed}");
        });
    }
}

#[test]
fn waiters_that_died_with_their_leader_hold_up_nothing_for_good() {
    let cluster = lost_waiters::start();
    let _waiters =
        ["a", "b", "c"].map(|key| block(&cluster, LEADER, key, &format!("BLPOP {key} 0")));
    cluster.apply(Fault::kill([LEADER]));
    for key in ["a", "b", "c"] {
        cluster.insist(WEST, &["ONCE", key, "RPUSH", key, "job"]);
    }
    cluster.insist(WEST, &["PEXPIRE", "c", "500"]);
    assert_eq!(cluster.insist(WEST, &["ONCE", "one", "DEL", "a"]), Value::Int(1));
    assert_eq!(cluster.insist(FAR, &["ONCE", "two", "DEL", "b", "x", "y"]), Value::Int(1));
    eventually("c has expired", || {
        (cluster.insist(FAR, &["LLEN", "c"]) == Value::Int(0)).then_some(())
    });
}

#[test]
fn a_waiter_that_reaches_its_leader_only_by_a_relay_is_served_first() {
    let cluster = TestCluster::on("five-regions");
    // Each region then lacks a link, so wherever the leader is, one of the waiters is cut from it.
    for (a, b) in [("us-east", "sa"), ("us-west", "eu"), ("eu", "asia")] {
        cluster.apply(Fault::cut_link(a, b));
    }
    let names = cluster.names();
    names.iter().for_each(|name| let_news_spread(&cluster, name, "q"));
    let waiters = Vec::from_iter(names.iter().map(|it| block(&cluster, it, "q", "BLPOP q 0")));
    let mut producer = cluster.client(LEADER);
    send(&mut producer, &[&format!("RPUSH q {}", ["job"; 5].join(" ")), "LPOP q"]);
    assert_eq!(answer(&mut producer), "5");
    let stolen = producer.receive().unwrap();
    assert!(stolen.to_string() == "(nil)" || is_unsettled(&stolen), "{stolen}");
    for mut waiter in waiters {
        assert_eq!(answer(&mut waiter), r#"["q", "job"]"#);
    }
}

#[test]
fn a_waiter_that_had_accepted_a_dead_leaders_offer_is_not_overtaken() {
    let cluster = TestCluster::on("three-regions");
    cluster.wait_until("us-east leads all", |it| it.leaders().iter().all(|it| it.name == LEADER));
    let keys = Vec::from_iter((0..300).map(|number| format!("q{number}")));
    let waiters = crowd(&cluster, keys.iter().map(|key| format!("BLPOP {{first-{key}}} {key} 0")));
    let mut thieves = Vec::from_iter((0..keys.len()).map(|at| cluster.client([WEST, FAR][at % 2])));
    sleep(Duration::from_secs(2));
    // The leader dies when each of these has got to another step.
    for (key, thief) in keys.iter().zip(&mut thieves) {
        send(thief, &[&format!("RPUSH {key} job"), &format!("LPOP {key}")]);
        sleep(Duration::from_millis(1));
    }
    cluster.apply(Fault::kill([LEADER]));
    let mut pushed = 0;
    for ((key, mut thief), mut waiter) in keys.iter().zip(thieves).zip(waiters) {
        let [push, pop] = [(); 2].map(|()| answer(&mut thief));
        assert_ne!(pop, r#""job""#, "{key}");
        if push == "1" {
            assert_eq!(answer(&mut waiter), format!(r#"["{key}", "job"]"#));
            pushed += 1;
        }
    }
    assert!(pushed > 0);
}
