//! A command sees all its keys at one instant, so never one alive beside one gone that ends later.

use onetrip_commands::Reply;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, Kind, World};

use crate::{call, in_cluster, outcome, send, wait};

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

/// Gives `{a}sooner` a deadline, and returns a later one that only gateway 3's date has passed.
fn pass_a_deadline_at_one_gateway(world: &mut World) -> u64 {
    let at_ms = world.gateway_date_ms(3) + 3_700;
    call(world, 3, &format!("SET {{a}}sooner 1 PXAT {}; SET {{a}}x 1", at_ms - 10));
    world.set_date_error(Host::Gateway(3), 3_700);
    at_ms
}

#[test]
fn a_deadline_that_has_passed_at_its_gateway_ends_no_key_ahead_of_one_that_ends_sooner() {
    // Of the last two, one is decided in each shard.
    let endings = ["PEXPIREAT {a}x @", "SET {a}x 2 PXAT @", "GETEX {a}x PXAT @"];
    let trade = "PEXPIREAT {a}x @; INCR {b}n";
    let cases = endings.map(|it| (it, "{a}m {b}m"));
    for (lines, busy) in cases.into_iter().chain([(trade, "{a}x {b}m"), (trade, "{a}m {b}n")]) {
        in_cluster(two_shards(true, false), |world| {
            (0..4).for_each(|_| _ = call(world, 3, &format!("DEL {busy}")));
            let at_ms = pass_a_deadline_at_one_gateway(world);
            call(world, 3, &lines.replace('@', &at_ms.to_string()));
            assert_eq!(call(world, 0, "EXISTS {a}x {a}sooner"), Reply::Int(0), "{lines}, {busy}");
        });
    }
}

#[test]
fn the_block_that_gives_such_a_deadline_finds_no_key_that_ends_sooner() {
    in_cluster(Setup::calm(5), |world| {
        let at_ms = pass_a_deadline_at_one_gateway(world);
        let replies =
            call(world, 3, &format!("PEXPIREAT {{a}}x {at_ms}; EXISTS {{a}}x {{a}}sooner"));
        assert_eq!(replies, Reply::Array([1, 0].map(Reply::Int).into()));
    });
}

#[test]
fn a_replay_of_such_a_deadline_leaves_no_key_that_ends_sooner() {
    in_cluster(Setup { shards: 1, ..Setup::calm(5) }, |world| {
        let at_ms = pass_a_deadline_at_one_gateway(world);
        wait(world, 300);
        world.env.network.add_filter(Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL));
        call(world, 3, &format!("PEXPIREAT {{a}}x {at_ms}"));
        world.cut_power(world.leader(0).unwrap().0);
        world.heal();
        assert_eq!(call(world, 1, "EXISTS {a}x {a}sooner"), Reply::Int(0));
        assert!(world.gateway_date_ms(1) < at_ms - 10, "it would have expired anyway");
    });
}

#[test]
fn a_command_across_shards_gets_past_a_key_whose_life_is_shorter_than_a_commit() {
    for (brief, lines) in [("{a}x", "GET {a}x; INCR {b}x"), ("{b}x", "INCR {a}x; GET {b}x")] {
        in_cluster(two_shards(true, true), |world| {
            for turn in 0..1_000 {
                send(world, 0, 1, &format!("SET {brief} 1 PX 40"));
                if turn == 50 {
                    send(world, 2, 0, lines);
                }
                if let Some(result) = outcome(world, 0, 10) {
                    return assert!(result.is_ok(), "{lines}: {result:?}");
                }
            }
            panic!("{lines} has not ended");
        });
    }
}
