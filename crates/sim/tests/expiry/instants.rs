//! A command sees all its keys at one instant, so never one alive beside one gone that ends later.

use onetrip_commands::Reply;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::World;

use crate::{call, in_cluster, wait};

/// How many of two keys with one deadline a command finds, if it is sent `early_ms` before that.
fn count_near_deadline(world: &mut World, lines: &str, early_ms: u64) -> Reply {
    // Keys that are left alone for a while may be staged.
    wait(world, 5_000);
    let at_ms = world.gateway_date_ms(3) + 3_000;
    call(world, 3, &format!("SET {{a}}x 1 PXAT {at_ms}; SET {{b}}x 1 PXAT {at_ms}"));
    wait(world, at_ms - early_ms - world.gateway_date_ms(3));
    match call(world, 3, lines) {
        Reply::Array(replies) => replies[0].clone(),
        reply => reply,
    }
}

fn two_shards(leaders_assist: bool, leaders_stage: bool) -> Setup {
    let mut setup = Setup { shards: 2, ..Setup::calm(5) };
    (setup.client.leaders_assist, setup.client.leaders_stage) = (leaders_assist, leaders_stage);
    setup
}

#[test]
fn keys_of_two_shards_with_one_deadline_go_together() {
    for (assist, stage) in [(false, false), (true, false), (true, true)] {
        for lines in ["EXISTS {a}x {b}x", "EXISTS {a}x {b}x; INCR {a}y"] {
            in_cluster(two_shards(assist, stage), |world| {
                let counts = (0..600).step_by(15).map(|ms| count_near_deadline(world, lines, ms));
                let mut counts: Vec<_> = counts.collect();
                counts.dedup();
                assert_eq!(counts, [0, 2].map(Reply::Int), "{lines}, {assist}, {stage}");
            });
        }
    }
}
