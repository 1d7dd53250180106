//! Machines whose monotonic clocks have stood still, or run at the wrong speed.

use onetrip_commands::Reply;
use onetrip_protocol::client::Path;
use onetrip_protocol::ids::{NodeId, Region};
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, Kind, World};

use super::starting::with_more_nodes;
use super::{DAY_MS, assert_keys_keep_their_times, silence, wait_with_right_dates};
use crate::{answer, call, in_cluster, outcome, send, wait};

/// Its wall clock is right when it wakes, so the date that it had is a minute old.
#[test]
fn a_machine_that_was_suspended_takes_no_old_date_beside_a_wrong_clock() {
    in_cluster(Setup::calm(3), |world| {
        world.crash(2);
        wait(world, 5_000);
        world.ask_to_stop(1);
        wait(world, 20_000);
        world.pause(0);
        wait(world, 60_000);
        world.machines[0].clock.started_us += 60_000_000;
        world.resume(0);
        world.set_wall_error(Host::Node(1), -40 * DAY_MS);
        world.start(1);
        wait_with_right_dates(world, 10_000);
        world.start(2);
        wait_with_right_dates(world, 10_000);
        assert_keys_keep_their_times(world, 0);
    });
}

/// Both of its clocks stood still, so it cannot know that any time has passed.
#[test]
fn a_machine_that_was_frozen_ends_no_time_to_live_early() {
    in_cluster(Setup::calm(3), |world| {
        call(world, 0, "SET pass 1");
        // This is what its gateway goes by, until it has heard the others.
        world.gateways[2].clock.date_error_ms = -60_000;
        send(world, 2, 0, "EXPIRE pass 30");
        outcome(world, 0, 20_000);
        assert_eq!(call(world, 0, "EXISTS pass"), Reply::Int(1), "the key is gone");
    });
}

/// A replay would count from another time, so none of these may be fast.
#[test]
fn times_to_live_with_an_old_date_count_from_the_leaders() {
    let ways = [
        "SET x 1 EX 100",
        "PSETEX x 100000 1",
        "GETEX x PX 100000",
        "EXPIRE x 100 NX",
        "SET x 1 EX 100; TTL x",
        "SET x 1 EX 100; SET y 1",
        "EVAL redis.call('EXPIRE',KEYS[1],100) 1 x",
        "EVAL redis.call('EXPIRE',KEYS[1],100)redis.call('SET',KEYS[2],1) 2 x y",
    ];
    for (line, frozen_ms) in ways.into_iter().flat_map(|it| [(it, 5_000), (it, DAY_MS)]) {
        in_cluster(Setup { shards: 2, ..Setup::calm(3) }, |world| {
            call(world, 0, "SET x 1");
            wait(world, 1_000);
            world.gateways[2].clock.date_error_ms = -frozen_ms;
            let end_ms = (world.gateway_date_ms(0) + 100_000) as i64;
            send(world, 2, 0, line);
            assert_eq!(answer(world, 0).1, Path::Ordered, "{line}");
            let ends_ms = end_ms..=(world.gateway_date_ms(0) + 100_000) as i64;
            let end = call(world, 0, "PEXPIRETIME x");
            assert!(matches!(end, Reply::Int(ms) if ends_ms.contains(&ms)), "{line}: {end:?}");
        });
    }
}

/// Three regions whose nodes go on after a long freeze. A restart would hide what they make of it.
fn sleepers() -> Setup {
    Setup { sleepers_go_on: true, ..Setup::calm(3) }
}

/// Stops both of the node's clocks for so long.
fn freeze(world: &mut World, node: NodeId, ms: u64) {
    world.pause(node);
    wait(world, ms);
    world.machines[usize::from(node)].clock.started_us += ms * 1000;
    world.set_wall_error(Host::Node(node), -(ms as i64));
    world.resume(node);
}

fn hold_heartbeats(world: &mut World, to: NodeId) {
    let to = Hosts::from_iter([Host::Node(to)]);
    let filter = Filter::losing(&[Kind::NodeHeartbeat], Hosts::ALL, to);
    world.env.network.add_filter(Filter { holds: true, ..filter });
}

/// Loses all that other machines send to the node and its gateway.
fn deafen(world: &mut World, node: NodeId) {
    let own = [Host::Node(node), Host::Gateway(node.into())];
    let others = world.hosts().map(|(host, _)| host).filter(|it| !own.contains(it)).collect();
    world.env.network.add_filter(Filter::losing(&[], others, Hosts::from_iter(own)));
}

fn stall_log(world: &mut World) {
    world.env.network.add_filter(Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL));
}

/// The leader fails with the write in no log but its own. Gives how long `pass` then has left.
fn time_left_after_failover_ms(world: &mut World) -> i64 {
    wait(world, 300);
    world.cut_power(world.leader(0).unwrap().0);
    world.heal();
    assert_eq!(answer(world, 0).0, Reply::Int(1));
    let Reply::Int(left_ms) = call(world, 0, "PTTL pass") else { panic!("it failed") };
    left_ms
}

/// If the witnesses had it, the next leader would take it for a write that completed a minute ago.
#[test]
fn a_replay_ends_no_time_to_live_from_a_frozen_machine_early() {
    in_cluster(Setup { shards: 1, ..Setup::calm(3) }, |world| {
        call(world, 0, "SET pass 1");
        wait(world, 1_000);
        stall_log(world);
        world.gateways[2].clock.date_error_ms = -60_000;
        send(world, 2, 0, "EXPIRE pass 30");
        assert!(time_left_after_failover_ms(world) > 25_000, "the key ends early");
    });
}

/// The machine's own witness takes the write, since it has the same old date. The only other
/// witness of the tag's home is the leader.
#[test]
fn a_replay_from_the_frozen_machines_own_witness_ends_no_time_to_live_early() {
    for finalized_us in [0, u64::MAX] {
        in_cluster(Setup { finalized_us, gateways_in_nodes: true, ..sleepers() }, |world| {
            call(world, 2, "SET pass 1");
            wait(world, 1_000);
            hold_heartbeats(world, 2);
            // A gateway that is frozen with it does not hear that other witnesses have been named.
            world.env.network.add_filter(Filter::losing(&[Kind::View], Hosts::ALL, Hosts::ALL));
            stall_log(world);
            freeze(world, 2, 20_000);
            // Neither it nor its gateway has heard the others yet.
            world.gateways[2].clock.date_error_ms = -20_000;
            send(world, 2, 0, "EXPIRE pass 30");
            let left_ms = time_left_after_failover_ms(world);
            assert!((25_000..=30_000).contains(&left_ms), "it has {left_ms} ms left");
        });
    }
}

/// Nobody remembers the freeze after the restart, so the record must not exist.
#[test]
fn a_replay_from_a_frozen_witness_that_has_restarted_ends_no_time_to_live_early() {
    in_cluster(Setup { gateways_in_nodes: true, ..Setup::calm(3) }, |world| {
        call(world, 2, "SET pass 1");
        wait(world, 1_000);
        deafen(world, 2);
        stall_log(world);
        freeze(world, 2, 6_000);
        world.gateways[2].clock.date_error_ms = -6_000;
        let end_ms = world.gateway_date_ms(0) as i64 + 100_000;
        send(world, 2, 0, "EXPIRE pass 100");
        wait(world, 20);
        [0, 2].into_iter().for_each(|node| world.cut_power(node));
        world.restart_gateway(2);
        wait(world, 200);
        world.heal();
        world.start(2);
        wait(world, 2_000);
        world.trust_disk(2);
        wait(world, 10_000);
        let Reply::Int(ends_ms) = call(world, 1, "PEXPIRETIME pass") else { panic!("it failed") };
        assert!(ends_ms == -1 || ends_ms >= end_ms - 2_000, "{} ms early", end_ms - ends_ms);
    });
}

#[test]
fn a_write_that_completed_before_its_witness_froze_keeps_its_deadline_in_a_replay() {
    for before_ms in [0, 1_000] {
        in_cluster(Setup { shards: 1, ..sleepers() }, |world| {
            call(world, 2, "SET pass 1");
            wait(world, 1_000);
            stall_log(world);
            send(world, 2, 0, "EXPIRE pass 100; PEXPIRETIME pass");
            let (Reply::Array(replies), Path::Fast) = answer(world, 0) else {
                panic!("it was slow")
            };
            wait(world, before_ms);
            freeze(world, 2, 20_000);
            wait(world, 1_000);
            world.cut_power(world.leader(0).unwrap().0);
            world.heal();
            assert_eq!(call(world, 0, "PEXPIRETIME pass"), replies[1]);
        });
    }
}

/// Its date lies between the two clocks, so only its peer's count can tell it that it is old.
#[test]
fn a_frozen_machine_learns_the_date_from_its_only_peer() {
    in_cluster(sleepers(), |world| {
        world.crash(2);
        freeze(world, 0, 60_000);
        wait(world, 100);
        wait_with_right_dates(world, 10_000);
        assert_keys_keep_their_times(world, 0);
    });
}

/// Nothing that it has seen yet differs from a run in which it was never frozen.
#[test]
fn a_frozen_leader_that_has_heard_nobody_yet_ends_no_time_to_live_early() {
    in_cluster(Setup { gateways_in_nodes: true, ..sleepers() }, |world| {
        call(world, 0, "SET pass 1");
        world.crash(2);
        hold_heartbeats(world, 0);
        deafen(world, 0);
        freeze(world, 0, 6_000);
        world.gateways[0].clock.date_error_ms = -6_000;
        send(world, 0, 0, "EXPIRE pass 5");
        wait(world, 20);
        world.heal();
        assert_eq!(answer(world, 0).0, Reply::Int(1));
        wait(world, 1_000);
        assert_eq!(call(world, 1, "EXISTS pass"), Reply::Int(1), "the key is gone");
    });
}

/// Both wall clocks are right when they wake, and they are under half of the nodes.
#[test]
fn suspended_machines_that_hear_few_clocks_count_their_sleep() {
    in_cluster(with_more_nodes(&[0, 0]), |world| {
        [0, 3, 4].into_iter().for_each(|node| world.crash(node));
        wait(world, 5_000);
        [1, 2].into_iter().for_each(|node| world.freeze(Host::Node(node)));
        wait(world, 30_000);
        for node in [1, 2] {
            world.end_suspend(Host::Node(node));
            world.resume(node);
        }
        wait_with_right_dates(world, 10_000);
        assert!(world.machines[1].date_ms(world.env.now_us).is_some());
    });
}

/// The kernel measures a suspend by the hardware clock, and sets the wall clock by that too.
#[test]
fn a_suspend_that_is_overstated_expires_nothing_and_does_not_spread() {
    in_cluster(Setup::calm(3), |world| {
        call(world, 1, "SET pass 1 EX 100");
        world.machines[0].clock.slept_us += DAY_MS as u64 * 1000;
        world.set_wall_error(Host::Node(0), DAY_MS);
        wait_with_right_dates(world, 5_000);
        assert_eq!(call(world, 1, "EXISTS pass"), Reply::Int(1));
        assert_eq!(world.machines[1].clock.slept_us, 0);
    });
}

/// Two nodes of five cannot tell this from wall clocks that creep, so they must not follow those.
/// But they go on serving, stray no further than their own clocks, and are put right by the others'
/// return.
#[test]
fn a_minority_whose_monotonic_clocks_are_far_off_serves_and_is_corrected_by_the_rest() {
    for speed in [810, 1_190] {
        in_cluster(with_more_nodes(&[0, 0]), |world| {
            for node in [1, 2] {
                world.crash(node);
                world.machines[usize::from(node)].clock.speed = speed;
                world.start(node);
                wait_with_right_dates(world, 10_000);
            }
            [0, 3, 4].into_iter().for_each(|node| world.crash(node));
            wait(world, 60_000);
            let date_ms = world.machines[1].date_ms(world.env.now_us).expect("it has a date");
            assert!(date_ms.abs_diff(world.gateway_date_ms(0)) <= 60_000 * 19 / 100 + 500);
            assert_eq!(call(world, 1, "INCR gold"), Reply::Int(1));
            [0, 3, 4].into_iter().for_each(|node| world.start(node));
            wait(world, 3_000);
            wait_with_right_dates(world, 20_000);
            assert_eq!(world.machines[1].date_ms(world.env.now_us), Some(world.gateway_date_ms(0)));
        });
    }
}

/// Two regions of three serve, but have only two of five nodes. Or one region has two of four.
#[test]
fn a_minority_of_the_nodes_keeps_the_date_though_their_monotonic_clocks_are_off() {
    // Under half of the nodes follow their wall clocks only as far as the promised drift goes.
    let cases: [(&[Region], [NodeId; 2], u64); 2] = [(&[0, 0], [1, 2], 1), (&[1], [1, 3], 190)];
    for ((more, left, drift), speed) in
        cases.into_iter().flat_map(|it| [(it, 1000 - it.2), (it, 1000 + it.2)])
    {
        in_cluster(with_more_nodes(more), |world| {
            for node in left {
                world.crash(node);
                world.machines[usize::from(node)].clock.speed = speed;
                world.start(node);
                wait(world, 10_000);
            }
            (0..world.machines.len() as NodeId)
                .filter(|it| !left.contains(it))
                .for_each(|node| world.crash(node));
            wait_with_right_dates(world, (2_400_000 / drift).max(60_000));
            let date_ms = world.machines[1].date_ms(world.env.now_us);
            assert_eq!(date_ms, Some(world.gateway_date_ms(0)));
        });
    }
}

/// Wall clocks that gain on the monotonic ones stand for monotonic ones that are slow.
#[test]
fn two_of_three_keep_a_date_beside_a_wrong_clock_though_their_monotonic_clocks_are_slow() {
    in_cluster(Setup::calm(3), |world| {
        world.set_wall_error(Host::Node(2), 42_000);
        wait(world, 5_000);
        world.crash(1);
        for gain_ms in (0..4_000).step_by(20) {
            world.set_wall_error(Host::Node(0), gain_ms);
            world.set_wall_error(Host::Node(2), 42_000 + gain_ms);
            wait(world, 100);
        }
        send(world, 0, 0, "SET gold 1");
        assert!(matches!(outcome(world, 0, 20_000), Some(Ok(_))), "the write failed");
    });
}

/// One node of three is down and one clock is wrong. Both of the others' monotonic clocks drift,
/// and they do not hear each other for a while now and then.
#[test]
fn counts_that_drift_out_of_the_bounds_are_moved_back() {
    for (speed, error_ms) in [(800, 42_000), (950, DAY_MS), (1_050, -DAY_MS), (1_200, -42_000)] {
        for cut_ms in [0, 1_500] {
            in_cluster(Setup::calm(3), |world| {
                world.set_wall_error(Host::Node(2), error_ms);
                for node in [0, 2] {
                    world.crash(node);
                    world.machines[usize::from(node)].clock.speed = speed;
                    world.start(node);
                    wait(world, 10_000);
                }
                world.crash(1);
                for _ in 0..6 {
                    wait_with_right_dates(world, 10_000);
                    assert_eq!(call(world, 0, "SET gold 1"), Reply::OK, "{speed} {cut_ms}");
                    [0, 2].into_iter().for_each(|node| silence(world, node));
                    wait_with_right_dates(world, cut_ms);
                    world.heal();
                }
            });
        }
    }
}

/// Its only peer keeps restarting, so it often has nothing but its own count to go by.
#[test]
fn a_wrong_clock_that_creeps_does_not_take_its_own_count_along() {
    for step_ms in [-400, -40, -5, 5, 40, 400] {
        in_cluster(Setup::calm(3), |world| {
            world.crash(2);
            for step in 1..=900 {
                world.set_wall_error(Host::Node(0), step * step_ms);
                match step % 150 {
                    50 => world.crash(1),
                    70 => world.start(1),
                    _ => {}
                }
                wait_with_right_dates(world, 100);
            }
        });
    }
}

/// They are a majority of the regions, but only two nodes of five.
#[test]
fn wrong_clocks_that_creep_together_do_not_take_the_date_along_while_most_are_silent() {
    for step_ms in [-8, 8] {
        in_cluster(with_more_nodes(&[0, 0]), |world| {
            [0, 3, 4].into_iter().for_each(|node| world.crash(node));
            for step in 1..=900 {
                [1, 2]
                    .into_iter()
                    .for_each(|it| world.set_wall_error(Host::Node(it), step * step_ms));
                wait_with_right_dates(world, 100);
                assert!(world.machines[1].date_ms(world.env.now_us).is_some());
            }
        });
    }
}
