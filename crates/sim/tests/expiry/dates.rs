//! Keys expire by the majority's clocks, whatever a minority's say.

use onetrip_commands::{Command, Moment, Reply, Scan, ScanPage};
use onetrip_protocol::client::{Failure, Path};
use onetrip_protocol::ids::{NodeId, Region};
use onetrip_protocol::node::MapChange;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, Kind, World};

use crate::{answer, call, in_cluster, outcome, send, wait};

const DAY_MS: i64 = 86_400_000;
const ERRORS_MS: [i64; 6] =
    [5_000, -5_000, 40 * DAY_MS, -40 * DAY_MS, 10_000 * DAY_MS, -100_000 * DAY_MS];

/// Keys that are written through `gateway` in every way last as long as they should.
fn assert_keys_keep_their_times(world: &mut World, gateway: usize) {
    let at_ms = world.gateway_date_ms(gateway) + 4_000;
    call(world, gateway, "SET a 1 PX 4000");
    call(world, gateway, &format!("SET b 1; PEXPIREAT b {at_ms}"));
    wait(world, (at_ms - 1_500).saturating_sub(world.gateway_date_ms(gateway)));
    assert_eq!(call(world, gateway, "EXISTS a b"), Reply::Int(2));
    wait(world, 4_000);
    assert_eq!(call(world, gateway, "EXISTS a b"), Reply::Int(0));
}

fn count_keys(world: &mut World, gateway: usize) -> u64 {
    let scan = Scan { limit: 100, ..Scan::default() }.command();
    // The key only says which shard is meant.
    let keys = Command::parse(&["GET", "any"], Moment::default()).unwrap().keys;
    world.submit(gateway, 0, Command { keys, ..scan }, 0);
    ScanPage::from_reply(answer(world, 0).0).unwrap().count
}

#[test]
fn a_leader_whose_clock_steps_expires_nothing_early_and_nothing_late() {
    for error_ms in ERRORS_MS {
        in_cluster(Setup::calm(5), |world| {
            call(world, 2, "SET pass 1 EX 2592000");
            let (leader, _) = world.leader(0).unwrap();
            for node in [leader, (leader + 1) % 5] {
                world.set_wall_error(Host::Node(node), error_ms);
            }
            assert_eq!(call(world, 0, "GET pass"), Reply::bulk("1"));
            assert_eq!(count_keys(world, 0), 1);
            assert_keys_keep_their_times(world, 2);
            assert_eq!(world.leader(0).unwrap().0, leader);
            assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
        });
    }
}

#[test]
fn a_node_that_starts_with_a_wrong_date_leads_by_the_majoritys() {
    for error_ms in ERRORS_MS {
        in_cluster(Setup::calm(3), |world| {
            call(world, 2, "SET pass 1 EX 2592000");
            let (leader, _) = world.leader(0).unwrap();
            world.set_wall_error(Host::Node(leader), error_ms);
            (0..3).for_each(|node| world.crash(node));
            (0..3).for_each(|node| world.start(node));
            wait(world, 30_000);
            assert_eq!(world.leader(0).unwrap().0, leader);
            assert_keys_keep_their_times(world, 2);
            assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
        });
    }
}

#[test]
fn a_gateway_with_a_wrong_clock_dates_commands_by_the_majoritys() {
    for error_ms in ERRORS_MS {
        in_cluster(Setup::calm(3), |world| {
            world.set_wall_error(Host::Gateway(1), error_ms);
            send(world, 1, 0, "SET a 1 PX 4000");
            assert_eq!(outcome(world, 0, 1), Some(Err(Failure::DATE_UNKNOWN)));
            wait(world, 200);
            assert_keys_keep_their_times(world, 1);
        });
    }
}

#[test]
fn a_bare_majority_with_a_wrong_clock_among_it_keeps_the_date() {
    for (wrong, error_ms) in [0, 1].into_iter().flat_map(|node| ERRORS_MS.map(|it| (node, it))) {
        in_cluster(Setup::calm(3), |world| {
            world.crash(2);
            wait(world, 5_000);
            world.set_wall_error(Host::Node(wrong), error_ms);
            wait(world, 5_000);
            assert_keys_keep_their_times(world, 0);
        });
    }
}

#[test]
fn a_leader_whose_clock_never_stands_still_makes_way() {
    in_cluster(Setup::calm(3), |world| {
        call(world, 2, "SET pass 1 EX 600");
        let (leader, _) = world.leader(0).unwrap();
        for step in 1..=400 {
            world.set_wall_error(Host::Node(leader), step * DAY_MS);
            wait(world, 25);
        }
        assert!(world.leader(0).is_some_and(|(node, status)| node != leader && status.serving));
        assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
    });
}

#[test]
fn the_date_follows_when_all_clocks_are_set() {
    in_cluster(Setup::calm(3), |world| {
        call(world, 2, "SET pass 1 EX 600");
        (0..3).for_each(|node| world.set_wall_error(Host::Node(node), DAY_MS));
        wait(world, 2_000);
        assert_eq!(call(world, 2, "GET pass"), Reply::Nil);
    });
}

/// Three regions. The first three nodes are one in each, and the others are in `more`.
fn with_more_nodes(more: &[Region]) -> Setup {
    let mut setup = Setup::calm(3);
    setup.bootstrap_nodes.extend(more);
    setup
}

/// Every node crashes. Only these come back, and the operator has them run without the others.
fn restart_only(world: &mut World, nodes: &[NodeId]) {
    (0..world.machines.len()).for_each(|node| world.crash(node as NodeId));
    nodes.iter().for_each(|&node| world.start(node));
    wait(world, 100);
    nodes.iter().for_each(|&node| world.trust_disk(node));
    wait(world, 20_000);
}

#[test]
fn wrong_clocks_that_start_first_do_not_set_the_date() {
    in_cluster(with_more_nodes(&[0, 1, 2]), |world| {
        call(world, 2, "SET pass 1 EX 2592000");
        let owners = world.map.owners(0).to_vec();
        (0..6).for_each(|node| world.crash(node));
        for &node in &owners[..2] {
            world.set_wall_error(Host::Node(node), 40 * DAY_MS);
            world.start(node);
        }
        wait(world, 10_000);
        world.start(owners[2]);
        wait(world, 10_000);
        (0..6).filter(|node| !owners.contains(node)).for_each(|node| world.start(node));
        wait(world, 10_000);
        assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
    });
}

#[test]
fn wrong_clocks_that_step_while_most_nodes_are_down_do_not_set_the_date() {
    in_cluster(with_more_nodes(&[0, 0]), |world| {
        call(world, 2, "SET pass 1 EX 2592000");
        [0, 3, 4].into_iter().for_each(|node| world.crash(node));
        wait(world, 10_000);
        (1..3).for_each(|node| world.set_wall_error(Host::Node(node), 40 * DAY_MS));
        wait(world, 10_000);
        assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
        assert_keys_keep_their_times(world, 2);
    });
}

#[test]
fn small_regions_serve_after_a_restart_without_the_large_one() {
    in_cluster(with_more_nodes(&[0, 0]), |world| {
        restart_only(world, &[1, 2]);
        assert_keys_keep_their_times(world, 2);
    });
}

#[test]
fn half_of_the_nodes_give_the_date_beside_a_wrong_clock() {
    for error_ms in ERRORS_MS {
        in_cluster(with_more_nodes(&[0, 1, 2]), |world| {
            call(world, 2, "SET pass 1 EX 2592000");
            world.set_wall_error(Host::Node(world.map.owners(0)[0]), error_ms);
            restart_only(world, &[0, 1, 3, 4]);
            assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
            assert_keys_keep_their_times(world, 2);
        });
    }
}

#[test]
fn clocks_that_all_disagree_give_a_date_without_a_node_that_is_being_removed() {
    in_cluster(with_more_nodes(&[1]), |world| {
        call(world, 2, "SET pass 1 EX 600");
        world.destroy(0);
        let (old, name) = ("n0".to_owned(), "n4".to_owned());
        assert!(world.change_map(&MapChange::Replace { old, address: name.clone(), name }));
        (1..5).for_each(|node| world.show_map(node));
        wait(world, 10_000);
        for (node, error_ms) in [(1, -3_000), (2, 3_000), (3, DAY_MS)] {
            world.set_wall_error(Host::Node(node), error_ms);
        }
        restart_only(world, &[1, 2, 3, 4]);
        assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
    });
}

#[test]
fn a_wrong_clock_that_starts_first_in_the_only_region_does_not_set_the_date() {
    in_cluster(Setup { bootstrap_nodes: vec![0; 3], shards: 1, ..Setup::calm(1) }, |world| {
        call(world, 0, "SET pass 1 EX 2592000");
        let owner = world.map.owners(0)[0];
        (0..3).for_each(|node| world.crash(node));
        world.set_wall_error(Host::Node(owner), 40 * DAY_MS);
        world.start(owner);
        wait(world, 10_000);
        (0..3).filter(|&node| node != owner).for_each(|node| world.start(node));
        wait(world, 10_000);
        assert_eq!(call(world, 0, "GET pass"), Reply::bulk("1"));
    });
}

#[test]
fn the_only_node_learns_the_date_without_added_nodes_that_never_ran() {
    in_cluster(Setup::calm(1), |world| {
        for node in 1..3 {
            let (name, region) = (format!("n{node}"), "0".to_owned());
            assert!(world.change_map(&MapChange::Add { address: name.clone(), name, region }));
            world.crash(node);
        }
        world.show_map(0);
        wait(world, 1_000);
        restart_only(world, &[0]);
        assert_keys_keep_their_times(world, 0);
    });
}

/// Nodes 1 and 2 have just restarted alone with wrong clocks. They must wait for the others.
fn assert_two_wrong_clocks_expire_nothing(world: &mut World) {
    assert_eq!([1, 2].map(|node| world.machines[node].date_ms(world.env.now_us)), [None; 2]);
    send(world, 2, 0, "GET pass");
    assert!(matches!(outcome(world, 0, 60_000), Some(Err(_))));
    [0, 3, 4].into_iter().for_each(|node| world.start(node));
    wait(world, 20_000);
    assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
    assert_keys_keep_their_times(world, 2);
}

#[test]
fn wrong_clocks_that_agree_and_restart_alone_do_not_set_the_date() {
    for error_ms in ERRORS_MS {
        in_cluster(with_more_nodes(&[0, 0]), |world| {
            call(world, 2, "SET pass 1 EX 2592000");
            (0..5).for_each(|node| world.crash(node));
            (1..3).for_each(|node| world.set_wall_error(Host::Node(node), error_ms));
            restart_only(world, &[1, 2]);
            assert_two_wrong_clocks_expire_nothing(world);
        });
    }
}

#[test]
fn wrong_clocks_do_not_set_the_date_if_the_others_fail_as_they_start() {
    in_cluster(with_more_nodes(&[0, 0]), |world| {
        call(world, 2, "SET pass 1 EX 2592000");
        (0..5).for_each(|node| world.crash(node));
        (1..3).for_each(|node| world.set_wall_error(Host::Node(node), 40 * DAY_MS));
        (1..3).for_each(|node| world.start(node));
        // Each answers, but no majority of clocks ever agrees.
        for node in [0, 3, 4] {
            world.start(node);
            wait(world, 1_500);
            world.crash(node);
            wait(world, 1_500);
        }
        wait(world, 20_000);
        assert_two_wrong_clocks_expire_nothing(world);
    });
}

#[test]
fn wrong_clocks_that_share_their_shards_and_start_first_do_not_set_the_date() {
    let bootstrap_nodes = [0, 1, 2].repeat(3);
    in_cluster(Setup { bootstrap_nodes, shards: 3, ..Setup::calm(3) }, |world| {
        let shard = world.map.owners(0).to_vec();
        let keys = ["a", "b", "c", "d", "e", "f", "g", "h"];
        keys.iter().for_each(|key| _ = call(world, 2, &format!("SET {key} 1 EX 2592000")));
        (0..9).for_each(|node| world.crash(node));
        for &node in &shard {
            world.set_wall_error(Host::Node(node), 40 * DAY_MS);
            world.start(node);
        }
        wait(world, 10_000);
        (0..9).filter(|node| !shard.contains(node)).for_each(|node| world.start(node));
        wait(world, 10_000);
        for key in keys {
            assert_eq!(call(world, 2, &format!("GET {key}")), Reply::bulk("1"));
        }
    });
}

#[test]
fn a_few_nodes_that_share_their_shards_take_their_own_date_once_the_operator_says_so() {
    let bootstrap_nodes = [0, 1, 2].repeat(3);
    in_cluster(Setup { bootstrap_nodes, shards: 1, ..Setup::calm(3) }, |world| {
        call(world, 2, "SET pass 1 EX 2592000");
        let owners = world.map.owners(0).to_vec();
        (0..9).for_each(|node| world.crash(node));
        owners.iter().for_each(|&node| world.start(node));
        wait(world, 10_000);
        owners.iter().for_each(|&node| world.trust_disk(node));
        wait(world, 10_000);
        assert_eq!(call(world, 2, "GET pass"), Reply::bulk("1"));
    });
}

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

/// Lets time pass, and checks all along that no node goes by a wrong date.
fn wait_with_right_dates(world: &mut World, ms: u64) {
    for _ in 0..ms / 10 {
        wait(world, 10);
        for date_ms in world.machines.iter().filter_map(|it| it.date_ms(world.env.now_us)) {
            let error_ms = date_ms.abs_diff(world.gateway_date_ms(0));
            assert!(error_ms <= 2_000, "a date is wrong by {error_ms} ms");
        }
    }
}

/// Only these clocks are wrong from now on.
fn set_wrong(world: &mut World, nodes: &[NodeId]) {
    (0..world.machines.len()).for_each(|node| world.set_wall_error(Host::Node(node as NodeId), 0));
    nodes.iter().for_each(|&node| world.set_wall_error(Host::Node(node), 40 * DAY_MS));
}

fn silence(world: &mut World, node: NodeId) {
    let from = Hosts::from_iter([Host::Node(node)]);
    world.env.network.add_filter(Filter::losing(&[], from, Hosts::ALL));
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
            let ends_ms = end_ms - 2_000..=end_ms;
            let end = call(world, 0, "PEXPIRETIME x");
            assert!(matches!(end, Reply::Int(ms) if ends_ms.contains(&ms)), "{line}: {end:?}");
        });
    }
}

/// Known issue D745. To the next leader, this is a write that completed a minute ago.
#[test]
#[should_panic(expected = "D745")]
fn a_replay_ends_no_time_to_live_from_a_frozen_machine_early() {
    in_cluster(Setup { shards: 1, ..Setup::calm(3) }, |world| {
        call(world, 0, "SET pass 1");
        wait(world, 1_000);
        world.env.network.add_filter(Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL));
        world.gateways[2].clock.date_error_ms = -60_000;
        send(world, 2, 0, "EXPIRE pass 30");
        wait(world, 300);
        world.cut_power(world.leader(0).unwrap().0);
        world.heal();
        assert_eq!(answer(world, 0).0, Reply::Int(1));
        assert_eq!(call(world, 0, "EXISTS pass"), Reply::Int(1), "D745: the key is gone");
    });
}

/// Known issue D745. Its date lies between the two clocks, so nothing tells it that it is old.
#[test]
#[should_panic(expected = "a date is wrong")]
fn a_frozen_machine_learns_the_date_from_its_only_peer() {
    in_cluster(Setup::calm(3), |world| {
        world.crash(2);
        world.pause(0);
        wait(world, 60_000);
        world.machines[0].clock.started_us += 60_000_000;
        world.set_wall_error(Host::Node(0), -60_000);
        world.resume(0);
        wait(world, 10_000);
        wait_with_right_dates(world, 1_000);
    });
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
