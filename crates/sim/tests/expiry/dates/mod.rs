//! Keys expire by the majority's clocks, whatever a minority's say.

mod in_turn;
mod monotonic;
mod starting;

use onetrip_commands::{Command, Moment, Reply, Scan, ScanPage};
use onetrip_protocol::client::Failure;
use onetrip_protocol::ids::NodeId;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, World};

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
    ScanPage::from_reply(answer(world, 0).0).unwrap().keys.len() as u64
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

fn silence(world: &mut World, node: NodeId) {
    let from = Hosts::from_iter([Host::Node(node)]);
    world.env.network.add_filter(Filter::losing(&[], from, Hosts::ALL));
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
            // The first command is held until the gateway has heard the date again.
            assert_keys_keep_their_times(world, 1);
            assert_keys_keep_their_times(world, 1);

            (0..3).for_each(|node| world.pause(node));
            world.set_wall_error(Host::Gateway(1), DAY_MS);
            send(world, 1, 0, "SET a 1 PX 4000");
            assert_eq!(outcome(world, 0, 10_100), Some(Err(Failure::DATE_UNKNOWN)));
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

/// Two voters and both gateways would be a majority of the nodes, and they agree.
#[test]
fn the_clocks_of_regions_with_only_gateways_count_for_nothing() {
    let mut setup = Setup::calm(5);
    setup.add_sydney_and_mumbai();
    in_cluster(setup, |world| {
        world.open_gateway_regions();
        wait(world, 3_000);
        for node in 3..7 {
            world.set_wall_error(Host::Node(node), 40 * DAY_MS);
        }
        wait_with_right_dates(world, 5_000);
        assert!(world.machines.iter().all(|it| it.date_ms(world.env.now_us).is_some()));
        assert_keys_keep_their_times(world, 6);
    });
}
