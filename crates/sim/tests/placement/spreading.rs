//! Leaders spread under load and gather after it.

use super::*;

#[test]
fn leaders_spread_over_the_free_regions_under_load_and_gather_after_it() {
    with_cluster(|world| {
        assert_eq!(led_by_region(world), [24, 0, 0, 0, 0]);
        world.env.load = PEAK;
        assert_eq!(run(world, 4), 12);
        assert_eq!([led_in(world, US_EAST), led_in(world, US_WEST)], [[4; 3]; 2]);
        assert_eq!(run(world, 70), 0);
        world.env.load = 0.05;
        assert_eq!(run(world, 100), 0, "a lull moves nothing");
        assert_eq!(run(world, 25), 12);
        assert_eq!(led_by_region(world), [24, 0, 0, 0, 0]);
    });
}

/// In each layout one region lies on the edge of the free ones, and jitter makes the nodes' figures
/// for it differ.
#[test]
fn a_leader_on_the_edge_of_the_free_regions_is_not_passed_back_and_forth() {
    let layouts = [
        [
            [0, 1, 8, 5, 18, 8, 9],
            [1, 0, 15, 15, 15, 15, 15],
            [8, 15, 0, 13, 10, 8, 2],
            [5, 15, 13, 0, 19, 11, 14],
            [18, 15, 10, 19, 0, 7, 2],
            [8, 15, 8, 11, 7, 0, 5],
            [9, 15, 2, 14, 2, 5, 0],
        ],
        [
            [0, 1, 10, 11, 8, 18, 20],
            [1, 0, 14, 3, 6, 18, 20],
            [10, 14, 0, 18, 14, 13, 6],
            [11, 3, 18, 0, 15, 19, 19],
            [8, 6, 14, 15, 0, 11, 19],
            [18, 18, 13, 19, 11, 0, 18],
            [20, 20, 6, 19, 19, 18, 0],
        ],
    ];
    for (layout, seed) in (0..2).flat_map(|layout| (0..100).map(move |seed| (layout, seed))) {
        let mut setup = Setup { rtt_ms: layouts[layout].map(Vec::from).into(), ..Setup::calm(7) };
        (setup.weather.jitter_us, setup.replica.placement_delay_us) = (300, 200_000);
        let mut executor = Executor::default();
        let mut world = World::new(&setup, Dice::new(seed), &mut executor, false);
        let mut leaders = Vec::from_iter((0..200).filter_map(|step| {
            world.run_until(step * SECOND_US / 10);
            Some(world.leader(0)?.0)
        }));
        leaders.dedup();
        assert!((1..=3).contains(&leaders.len()), "layout {layout}, seed {seed}: {leaders:?}");
    }
}

#[test]
fn amid_trades_leaders_stay_together_until_a_node_is_full() {
    with_cluster(|world| {
        (world.env.load, world.env.share_across_shards) = (PEAK, 0.05);
        assert_eq!(run(world, 20), 0);
        world.env.load = 0.8;
        assert_eq!(run(world, 4), 12);
        assert_eq!(
            run(world, 130),
            0,
            "spreading relieves the nodes, but they could not take it all back"
        );
        world.env.load = PEAK;
        assert_eq!(run(world, 100), 0, "a lull moves nothing");
        assert_eq!(run(world, 25), 12);
        assert_eq!(led_by_region(world), [24, 0, 0, 0, 0]);
    });
}

#[test]
fn leaders_that_a_bulk_load_has_spread_gather_as_soon_as_trading_begins() {
    at_peak(|world| {
        world.env.share_across_shards = 0.05;
        assert_eq!(run(world, 5), 12);
        assert_eq!(led_by_region(world), [24, 0, 0, 0, 0]);
    });
}

#[test]
fn a_burst_is_soon_forgotten_but_not_one_burst_after_another() {
    with_cluster(|world| {
        let burst = |_| {
            world.env.load = PEAK;
            let moves = run(world, 3);
            world.env.load = 0.05;
            moves + run(world, 7)
        };
        assert_eq!(Vec::from_iter((0..4).map(burst)), [24, 12, 0, 0]);
    });
}

#[test]
fn leaders_spread_without_an_election_though_the_log_never_stops_lagging() {
    // The log moves one small message at a time, so a successor needs several round trips for its
    // backlog.
    let mut setup = Setup::calm(5);
    (setup.replica.in_flight_bytes, setup.replica.batch_bytes) = (1, 1);
    spread_while_the_log_lags(setup, SECOND_US * 2 / 5, 8 * SHARDS);
}

#[test]
fn leaders_spread_without_an_election_though_entries_take_longer_than_the_election_timeout() {
    spread_while_the_log_lags(Setup::calm(5), SECOND_US, 4 * SHARDS);
}

/// Entries arrive late, while heartbeats pass as usual.
fn spread_while_the_log_lags(setup: Setup, append_delay_us: u64, tags: u16) {
    with_setup(setup, |world| {
        let terms = |world: &World| {
            Vec::from_iter((0..SHARDS).map(|shard| world.leader(shard).unwrap().1.term))
        };
        let before = terms(world);
        world.env.network.append_delay_us = append_delay_us;
        for step in 0..200 {
            write_for_a_twentieth_of_a_second(world, tags);
            world.env.load = if step < 40 { 0.0 } else { PEAK };
        }
        assert_eq!((led_by_region(world), terms(world)), ([12, 12, 0, 0, 0], before));
    });
}

#[test]
fn cordoned_nodes_lead_nothing_at_any_load_and_the_leaders_come_to_rest() {
    for load in [0.0, PEAK] {
        with_cluster(|world| {
            world.env.load = load;
            run(world, 15);
            let usual = led_by_region(world);
            // One node, its region, and both of the free regions.
            for count in [1, 3, 6, 0] {
                world.machines.iter_mut().for_each(|it| it.cordoned = (0..count).collect());
                run(world, 15);
                let leaders = leaders(world);
                assert!(leaders.iter().all(|&it| it >= Some(count)), "{load} {count} {leaders:?}");
                assert_eq!(run(world, 10), 0, "{load} {count}");
            }
            assert_eq!(led_by_region(world), usual);
        });
    }
}

/// Increments each of some players' wallets, and returns how many cells have been cold.
fn cold_cells_after_writes(world: &mut World) -> u64 {
    for player in 0..100 {
        let moment = Moment { now_ms: world.gateway_clock_ms(1), seed: 0 };
        let command = Command::parse(&["INCR", &format!("{{{player}}}:gold")], moment);
        world.submit(1, player, command.unwrap(), 0);
    }
    run(world, 3);
    world.env.cache.missed_cells.take()
}

#[test]
fn a_new_leader_starts_warm_after_a_handoff_a_death_and_a_return() {
    with_cluster(|world| {
        world.env.weather.miss_chance = 1.0;
        assert!(cold_cells_after_writes(world) >= 100);
        world.env.load = PEAK;
        assert_eq!(run(world, 4), 12);
        assert_eq!(cold_cells_after_writes(world), 0, "after handoffs");
        world.crash(VICTIM);
        assert!(run(world, 10) >= 4);
        assert_eq!(cold_cells_after_writes(world), 0, "after a death");
        world.start(VICTIM);
        run(world, 2);
        assert_eq!(cold_cells_after_writes(world), 0, "after a restart");
        run(world, 60);
        assert_eq!(led_in(world, US_EAST), [4; 3]);
        assert_eq!(cold_cells_after_writes(world), 0, "after the return");
    });
}
