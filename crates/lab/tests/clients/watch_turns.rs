//! WATCH loops that contend for one key.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;

use onetrip_lab::check::health::PATIENCE;

use crate::Cluster;
use crate::wire::Wire;

fn try_deposit(wire: &mut Wire, watches: &[String]) -> bool {
    wire.pipeline(watches);
    let gold: u64 = wire.call(&["GET", "bank"]).text[1..].parse().unwrap();
    wire.expect(&[("MULTI", "+OK"), (&format!("SET bank {}", gold + 1), "+QUEUED")]);
    wire.call(&["EXEC"]).text == "*1"
}

#[test]
fn a_far_loop_gets_its_turn_beside_one_that_never_rests() {
    take_turns(|_| vec!["WATCH bank".into()]);
}

#[test]
fn a_far_loop_gets_its_turn_at_a_late_key_of_its_second_watch() {
    take_turns(|own| {
        let others = String::from_iter((0..10).map(|number| format!(" {own}{number}")));
        vec![format!("WATCH {own}"), format!("WATCH{others} bank")]
    });
}

#[test]
fn a_block_of_reads_goes_by_its_watch_though_reads_may_be_stale() {
    let cluster = Cluster::start("three-regions", |it| it.set("leader_regions", "us-east"));
    let [mut writer, mut reader] = [0, 2].map(|at| Wire::open(&cluster.node(at).resp));
    reader.expect(&[("READONLY 60000", "+OK")]);
    for round in 0..10 {
        reader.expect(&[("WATCH bank", "+OK")]);
        let is_changed = round % 2 == 0;
        if is_changed {
            writer.expect(&[("INCR bank", ":")]);
        }
        let reply = if is_changed { "*-1" } else { "*1" };
        reader.expect(&[("MULTI", "+OK"), ("GET bank", "+QUEUED"), ("EXEC", reply)]);
    }
}

/// `watches` gives the commands with which a loop begins, given a key of its own.
fn take_turns(watches: impl Fn(&str) -> Vec<String>) {
    let [near_watches, far_watches] = ["{bank}near", "{bank}far"].map(watches);
    let cluster =
        Cluster::start("five-regions", |options| options.set("leader_regions", "us-east"));
    let [mut near, mut far] = [0, 3].map(|at| Wire::open(&cluster.node(at).resp));
    near.expect(&[("SET bank 0", "+OK")]);
    let (is_done, began) = (AtomicBool::new(false), Instant::now());
    let tries = || (0..).take_while(|_| !is_done.load(SeqCst) && began.elapsed() < PATIENCE);
    let (near_count, far_count) = std::thread::scope(|scope| {
        let near_count =
            scope.spawn(|| tries().filter(|_| try_deposit(&mut near, &near_watches)).count());
        let far_count = tries().filter(|_| try_deposit(&mut far, &far_watches)).take(3).count();
        is_done.store(true, SeqCst);
        (near_count.join().unwrap(), far_count)
    });
    assert_eq!(far_count, 3);
    assert_eq!(far.call(&["GET", "bank"]).text, format!("${}", near_count + far_count));
}

#[test]
fn no_block_runs_after_a_watch_that_was_refused() {
    let cluster = Cluster::start("single-node", crate::buffers::with_readers);
    let mut wire = Wire::open(&cluster.node(0).resp);
    let long = "k".repeat(1000);
    // The second is refused before its name has been read.
    let cases = [("secret", &long[..], 5000), ("secret", "k", 600_000), ("reader reads", "k", 1)];
    for (login, key, count) in cases {
        wire.expect(&[(&format!("AUTH {login}"), "+OK")]);
        assert!(wire.call(&[vec!["WATCH"], vec![key; count]].concat()).text.starts_with('-'));
        wire.expect(&[("MULTI", "+OK"), ("GET k", "+QUEUED"), ("EXEC", "-TRYAGAIN")]);
    }
}
