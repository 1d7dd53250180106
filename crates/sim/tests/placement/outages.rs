//! Leaders die, stop or are cut off, and come back.

use super::*;

#[test]
fn a_busy_leader_s_timeout_includes_the_pre_votes_but_outlasts_a_hiccup() {
    at_peak(|world| {
        let (before, start_us) = (leaders(world), world.env.now_us);
        let victim = Hosts::from_iter([Host::Node(VICTIM)]);
        world.env.network.add_filter(Filter::losing(&[], victim, Hosts::ALL));
        world.run_until(start_us + 300_000);
        world.env.network.lift_filters(|_, _| true);
        assert_eq!((run(world, 2), leaders(world)), (0, before));

        world.cut_power(VICTIM);
        // Its last heartbeat's way, the timeout, and one round of votes from us-west.
        world.run_until(world.env.now_us + 35_000 + 500_000 + 140_000 + 10_000);
        assert_eq!(led_by_region(world), [8, 16, 0, 0, 0]);
    });
}

#[test]
fn a_dead_leaders_shards_go_to_the_region_that_its_death_makes_free_and_come_back_slowly() {
    at_peak(|world| {
        world.cut_power(VICTIM);
        assert_eq!(run(world, 1), 4);
        assert_eq!(led_by_region(world), [8, 16, 0, 0, 0], "us-west recovers soonest");
        assert_eq!(run(world, 60), 0, "it copes, and the dead node may yet come back");
        assert_eq!(run(world, 10), 4);
        assert_eq!(led_by_region(world), [8, 12, 4, 0, 0]);
        assert_eq!(run(world, 20), 0);
        world.start(VICTIM);
        let early = run(world, 4);
        assert!(early < 4);
        assert_eq!(early + run(world, 10), 4);
        assert_eq!(led_by_region(world), [12, 12, 0, 0, 0]);
    });
}

#[test]
fn a_leader_that_is_soon_back_gets_its_shards_straight_from_those_that_were_elected() {
    at_peak(|world| {
        world.cut_power(VICTIM);
        assert_eq!(run(world, 30), 4);
        world.start(VICTIM);
        assert_eq!(run(world, 70), 4);
        assert_eq!(led_by_region(world), [12, 12, 0, 0, 0]);
    });
}

#[test]
fn a_far_region_that_is_elected_does_not_wait_for_the_dead_leader() {
    at_peak(|world| {
        let west_and_eu = Hosts::from_iter((3..9).map(Host::Node));
        world.env.network.add_filter(Filter::losing(&[Kind::Vote], west_and_eu, Hosts::ALL));
        world.cut_power(VICTIM);
        while leaders(world).iter().any(|&leader| leader.is_none_or(|node| node == VICTIM)) {
            world.run_until(world.env.now_us + SECOND_US / 10);
        }
        assert_ne!(led_by_region(world)[3..], [0, 0]);
        run(world, 15);
        assert_eq!(led_by_region(world)[3..], [0, 0]);
    });
}

#[test]
fn a_near_node_is_elected_though_it_is_slow_but_not_if_it_is_swamped() {
    for (cores_us, region) in [(50_000, US_WEST), (200_000, EU)] {
        with_cluster(|world| {
            for node in [3, 4] {
                world.slow_down(node, Slowness { cores_us, ..Slowness::default() });
            }
            assert_eq!(run(world, 5), 0);
            assert_eq!(health_seen_by(world, VICTIM).condition(3), Condition::Slow);
            world.cut_power(VICTIM);
            world.run_until(world.env.now_us + 1_050_000);
            assert_eq!(led_by_region(world)[usize::from(region)], 8);
        });
    }
}

#[test]
fn entries_that_arrive_after_their_leader_s_death_do_not_put_the_election_off() {
    with_cluster(|world| {
        world.env.network.append_delay_us = 3 * SECOND_US;
        (0..80).for_each(|_| write_for_a_twentieth_of_a_second(world, 4 * SHARDS));
        assert_eq!(led_by_region(world), [24, 0, 0, 0, 0]);
        world.cut_power(VICTIM);
        world.env.network.append_delay_us = 0;
        run(world, 2);
        assert_eq!(led_by_region(world), [16, 8, 0, 0, 0]);
    });
}

#[test]
fn a_stopping_stand_in_prefers_a_full_node_to_a_far_one() {
    at_peak(|world| {
        world.env.load = 1.05;
        run(world, 3);
        world.slow_down(VICTIM, Slowness { sync_us: 100_000, ..Slowness::default() });
        run(world, 10);
        assert_eq!(led_in(world, EU), [2, 0, 0]);
        world.ask_to_stop(6);
        run(world, 1);
        assert_eq!(led_by_region(world), [10, 14, 0, 0, 0]);
    });
}

/// The queues come at once, or when they have coped for a while.
#[test]
fn nodes_that_a_dead_leaders_shards_overload_pass_them_on_by_degrees() {
    for coping_seconds in [0, 20] {
        at_peak(|world| {
            world.cut_power(VICTIM);
            assert_eq!(run(world, 1 + coping_seconds), 4);
            // All have them, so that none counts as slow.
            for node in 0..15 {
                world.slow_down(node, Slowness { cores_us: 40_000, ..Slowness::default() });
            }
            let early = run(world, 2);
            assert!(early < 4);
            assert_eq!(early + run(world, 4), 4);
            assert_eq!(led_by_region(world), [8, 12, 4, 0, 0]);
        });
    }
}

#[test]
fn with_a_leading_region_cut_off_two_others_share_the_leading() {
    at_peak(|world| {
        (1..5).for_each(|far| Lasting::CutLink(US_EAST, far).begin(world));
        assert_eq!(run(world, 1), 12);
        assert_eq!(led_by_region(world), [0, 24, 0, 0, 0], "us-west recovers soonest");
        let early = run(world, 1);
        let soon = early + run(world, 3);
        assert!(early < soon, "a stand-in gets its shards by degrees");
        assert_eq!((soon, led_in(world, US_WEST)), (6, vec![6; 3]), "each has room again");
        assert_eq!(run(world, 56), 0, "the region may yet come back");
        assert_eq!(soon + run(world, 10), 12);
        assert_eq!(led_by_region(world), [0, 12, 12, 0, 0]);
        assert_eq!(run(world, 20), 0);
        world.heal();
        let early = run(world, 4);
        assert!(early < 6);
        assert_eq!(early + run(world, 6), 12, "each goes straight back");
    });
}

#[test]
fn a_restarted_node_takes_nothing_back_until_all_its_replicas_have_caught_up() {
    at_peak(|world| {
        // Its successor logs a barrier, which the node will never be sent.
        let shard =
            leaders(world).iter().position(|&leader| leader == Some(VICTIM)).unwrap() as u16;
        world.cut_power(VICTIM);
        run(world, 5);
        let entries =
            Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::from_iter([Host::Node(VICTIM)]));
        world.env.network.add_filter(Filter { only_shard: Some(shard), ..entries });
        world.start(VICTIM);
        assert_eq!(run(world, 15), 0);
        world.heal();
        assert_eq!(run(world, 12), 4);
    });
}

#[test]
fn a_disk_that_stalls_again_and_again_is_not_given_the_lead_each_time() {
    with_cluster(|world| {
        let stall = |_| {
            world.machines[usize::from(VICTIM)].log_stalled_until_us =
                world.env.now_us + 3 * SECOND_US / 2;
            run(world, 8)
        };
        assert_eq!(Vec::from_iter((0..6).map(stall)), [16, 8, 0, 0, 0, 0]);
    });
}

#[test]
fn a_dead_leaders_shards_stay_with_a_stand_in_that_they_swamp_at_first() {
    at_peak(|world| {
        world.cut_power(VICTIM);
        // It is swamped just after its last shard has come, when more work explains its queues.
        let until_us = world.env.now_us + 71 * SECOND_US;
        while led_by_region(world) != [8, 12, 4, 0, 0] {
            assert!(world.env.now_us < until_us, "eu never stood in");
            run(world, 1);
        }
        let mut in_eu = (0..SHARDS).filter_map(|shard| world.leader(shard)).map(|it| it.0);
        let stand_in = in_eu.find(|&node| node >= 6).expect("eu stands in");
        world.slow_down(stand_in, Slowness { cores_us: 200_000, ..Slowness::default() });
        assert_eq!(run(world, 15), 0);
    });
}
