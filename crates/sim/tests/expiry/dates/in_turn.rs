//! Clocks that creep, step or are wrong in turn make no majority.

use onetrip_commands::Reply;
use onetrip_protocol::ids::NodeId;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Host, World};

use super::{DAY_MS, ERRORS_MS, assert_keys_keep_their_times, silence, wait_with_right_dates};
use crate::{call, in_cluster, send, wait};

#[test]
fn wrong_clocks_that_run_away_together_do_not_take_the_date_along() {
    for step_ms in [-40, 10, 40, 150] {
        in_cluster(Setup::calm(5), |world| {
            call(world, 2, "SET pass 1 EX 70");
            (3..5).for_each(|node| world.crash(node));
            wait(world, 5_000);
            for step in 1..=600 {
                (0..2).for_each(|node| world.set_wall_error(Host::Node(node), step * step_ms));
                wait(world, 100);
            }
            assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"), "{step_ms}");
            assert_keys_keep_their_times(world, 2);
        });
    }
}

#[test]
fn clocks_that_are_wrong_in_turn_make_no_majority() {
    for regions in [3, 5] {
        in_cluster(Setup::calm(regions), |world| {
            call(world, 2, "SET pass 1 EX 2592000");
            let (leader, _) = world.leader(0).unwrap();
            let others = Vec::from_iter((0..regions as NodeId).filter(|&node| node != leader));
            let (mut wrong, mut right) = others.split_at(others.len() / 2);
            for turn in 0..20 {
                (wrong, right) = (right, wrong);
                right.iter().for_each(|&node| world.set_wall_error(Host::Node(node), 0));
                wrong.iter().for_each(|&node| world.set_wall_error(Host::Node(node), 40 * DAY_MS));
                for _ in 0..100 + 7 * turn {
                    send(world, leader.into(), 1, "GET pass");
                    wait(world, 10);
                }
            }
            assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
        });
    }
}

/// Only these clocks are wrong from now on.
fn set_wrong(world: &mut World, nodes: &[NodeId]) {
    (0..world.machines.len()).for_each(|node| world.set_wall_error(Host::Node(node as NodeId), 0));
    nodes.iter().for_each(|&node| world.set_wall_error(Host::Node(node), 40 * DAY_MS));
}

#[test]
fn a_clock_that_was_right_between_two_heartbeats_makes_no_majority() {
    for phase_ms in (0..500).step_by(50) {
        in_cluster(Setup::calm(3), |world| {
            set_wrong(world, &[2]);
            wait_with_right_dates(world, 3_000 + phase_ms);
            for (right, wrong) in [(2, 1), (1, 2)] {
                world.heal();
                silence(world, right);
                set_wrong(world, &[wrong]);
                wait_with_right_dates(world, 500);
            }
        });
    }
}

#[test]
fn clocks_that_creep_in_turn_make_no_majority() {
    for seed in 0..40 {
        in_cluster(Setup::calm(3), |world| {
            let mut dice = Dice::new(seed);
            for node in [1, 2].repeat(4) {
                set_wrong(world, &[]);
                world.heal();
                silence(world, 3 - node);
                for step in 1..dice.between(30..=200) as i64 {
                    world.set_wall_error(Host::Node(node), 20 * step * step.min(4));
                    wait_with_right_dates(world, 10);
                }
            }
        });
    }
}

/// Four nodes of five restart. Two of their clocks are wrong, so they can learn no date.
#[test]
fn clocks_that_are_wrong_in_turn_give_no_date_to_nodes_that_have_none() {
    // After the longer wait they would accept less than a majority.
    for waited_ms in [1_000, 10_000] {
        in_cluster(Setup::calm(5), |world| {
            call(world, 2, "SET pass 1 EX 2592000");
            (0..5).for_each(|node| world.crash(node));
            set_wrong(world, &[0, 1]);
            (0..4).for_each(|node| world.start(node));
            wait(world, 100);
            (0..4).for_each(|node| world.trust_disk(node));
            wait_with_right_dates(world, waited_ms);
            silence(world, 0);
            set_wrong(world, &[1, 2]);
            wait_with_right_dates(world, 3_000);
            world.heal();
            world.start(4);
            wait_with_right_dates(world, 10_000);
            assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
        });
    }
}

#[test]
fn a_clock_that_steps_while_its_only_peer_restarts_keeps_the_date() {
    for error_ms in ERRORS_MS {
        in_cluster(Setup::calm(3), |world| {
            call(world, 2, "SET pass 1 EX 2592000");
            world.crash(2);
            wait(world, 5_000);
            world.ask_to_stop(1);
            wait(world, 20_000);
            assert!(world.machines[1].process.is_none());
            world.set_wall_error(Host::Node(0), error_ms);
            wait(world, 1_000);
            world.start(1);
            wait_with_right_dates(world, 10_000);
            assert_eq!(call(world, 0, "GET pass"), Reply::bulk("1"));
            assert_keys_keep_their_times(world, 0);
        });
    }
}
