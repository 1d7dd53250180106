//! A wrong clock sets no date while most nodes are down, or have yet to start.

use onetrip_commands::Reply;
use onetrip_protocol::ids::{NodeId, Region};
use onetrip_protocol::node::MapChange;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Host, World};

use super::{DAY_MS, ERRORS_MS, assert_keys_keep_their_times};
use crate::{call, in_cluster, outcome, send, wait};

/// Three regions. The first three nodes are one in each, and the others are in `more`.
pub fn with_more_nodes(more: &[Region]) -> Setup {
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
fn a_bare_majority_that_restarts_with_clocks_a_few_seconds_apart_goes_by_their_middle() {
    for error_ms in [-3_000, 1_500, 3_000] {
        in_cluster(Setup::calm(3), |world| {
            (0..3).for_each(|node| world.crash(node));
            world.set_wall_error(Host::Node(1), error_ms);
            for node in [0, 1] {
                world.start(node);
                world.trust_disk(node);
            }
            super::wait_with_right_dates(world, 10_000);
            assert_eq!(call(world, 0, "SET gold 1"), Reply::OK);
        });
    }
}
