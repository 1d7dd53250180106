//! WATCH loops that contend for one key.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;

use onetrip_lab::check::health::PATIENCE;

use crate::Cluster;
use crate::wire::Wire;

fn try_deposit(wire: &mut Wire) -> bool {
    wire.call(&["WATCH", "bank"]);
    let gold: u64 = wire.call(&["GET", "bank"]).text[1..].parse().unwrap();
    wire.expect(&[("MULTI", "+OK"), (&format!("SET bank {}", gold + 1), "+QUEUED")]);
    wire.call(&["EXEC"]).text == "*1"
}

#[test]
fn a_far_loop_gets_its_turn_beside_one_that_never_rests() {
    let cluster =
        Cluster::start("five-regions", |options| options.set("leader_regions", "us-east"));
    let [mut near, mut far] = [0, 3].map(|at| Wire::open(&cluster.node(at).resp));
    near.expect(&[("SET bank 0", "+OK")]);
    let (is_done, began) = (AtomicBool::new(false), Instant::now());
    let tries = || (0..).take_while(|_| !is_done.load(SeqCst) && began.elapsed() < PATIENCE);
    let (near_count, far_count) = std::thread::scope(|scope| {
        let near_count = scope.spawn(|| tries().filter(|_| try_deposit(&mut near)).count());
        let far_count = tries().filter(|_| try_deposit(&mut far)).take(3).count();
        is_done.store(true, SeqCst);
        (near_count.join().unwrap(), far_count)
    });
    assert_eq!(far_count, 3);
    assert_eq!(far.call(&["GET", "bank"]).text, format!("${}", near_count + far_count));
}
