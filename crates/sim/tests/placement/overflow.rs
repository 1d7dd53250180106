//! Leaders have more work than they can do.

use super::*;

#[test]
fn an_overload_of_every_leader_moves_nothing_until_it_has_lasted() {
    at_peak(|world| {
        world.env.load = 1.2;
        (0..6).for_each(|node| {
            world.slow_down(node, Slowness { cores_us: 100_000, ..Slowness::default() })
        });
        assert_eq!(run(world, 15), 0);
        assert_eq!(run(world, 15), 12);
        assert_eq!(led_by_region(world)[..2].iter().sum::<usize>(), 12, "none has moved twice");
        assert_eq!(run(world, 100), 0);
    });
}

#[test]
fn a_surge_that_one_leader_feels_most_moves_nothing() {
    at_peak(|world| {
        world.env.load = 2.0 * PEAK;
        world.slow_down(VICTIM, Slowness { cores_us: 200_000, ..Slowness::default() });
        assert_eq!(run(world, 15), 0);
        world.env.load = PEAK;
        world.slow_down(VICTIM, Slowness::default());
        assert_eq!(run(world, 15), 0);
    });
}

#[test]
fn a_sound_leader_that_cannot_keep_up_gives_a_few_shards_to_the_nearest_room_and_takes_them_back() {
    at_peak(|world| {
        // The leaders are full but cope. The victim could lead two of its four shards.
        world.env.load = 0.9;
        assert_eq!(run(world, 10), 0);
        world.machines[usize::from(VICTIM)].capacity = 0.6;
        assert_eq!(run(world, 2), 0, "a backlog may yet drain");
        assert_eq!(run(world, 5), 2);
        assert_eq!(led_by_region(world), [10, 12, 2, 0, 0]);
        assert_eq!(run(world, 20), 1, "it keeps up, but has nothing to spare");
        assert_eq!(run(world, 100), 0, "it has no room for them");
        (world.machines[usize::from(VICTIM)].capacity, world.env.load) = (1.0, PEAK);
        assert_eq!(run(world, 25), 3);
        assert_eq!(led_by_region(world), [12, 12, 0, 0, 0]);
    });
}

#[test]
fn a_leader_that_its_slow_partners_shards_overwhelm_passes_some_on_and_comes_to_rest() {
    at_peak(|world| {
        // It has room for them when they come.
        world.machines[3].capacity = 0.8;
        for node in [0, 1, 2] {
            world.slow_down(node, Slowness { cores_us: 50_000, ..Slowness::default() });
        }
        run(world, 10);
        assert_eq!(led_by_region(world)[2..], [0; 3]);
        let led = led_in(world, US_WEST)[0];
        world.machines[3].capacity = 0.5;
        let moves = run(world, 30);
        let kept = led_in(world, US_WEST)[0];
        assert_eq!((led, kept), (6, 2), "a third would leave it nothing to spare");
        assert_eq!((moves, led_by_region(world)[2]), (led - kept, led - kept));
        assert_eq!(run(world, 130), 0);
    });
}

#[test]
fn a_starved_leader_goes_as_far_as_it_must_to_find_room() {
    at_peak(|world| {
        (3..9).for_each(|node| world.machines[node].capacity = 0.47);
        run(world, 5);
        world.machines[usize::from(VICTIM)].capacity = 0.25;
        world.slow_down(VICTIM, Slowness { cores_us: 200_000, ..Slowness::default() });
        assert_eq!(run(world, 10), 4);
        assert_eq!(
            (led_in(world, US_EAST), &led_by_region(world)[1..3]),
            (vec![0, 4, 4], &[12, 0][..])
        );
        // us-west's leaders have nothing to spare either.
        let (before, moves) = (leaders(world), run(world, 60));
        let moved = before.iter().zip(leaders(world)).filter(|(before, now)| **before != *now);
        assert_eq!(moves, moved.count(), "none has moved twice");
        assert_eq!((run(world, 100), led_in(world, US_EAST)[0]), (0, 0));
    });
}

#[test]
fn a_short_surge_beyond_every_leaders_capacity_moves_nothing_though_followers_have_room() {
    at_peak(|world| {
        (6..15).for_each(|node| world.machines[node].capacity = 2.0);
        world.env.load = 1.5;
        let queues = |world: &mut World, nodes, cores_us| {
            (1..nodes)
                .for_each(|it| world.slow_down(it, Slowness { cores_us, ..Slowness::default() }));
        };
        queues(world, 6, 100_000);
        assert_eq!(run(world, 8), 0);
        // One works off its backlog later than the others.
        (world.machines[usize::from(VICTIM)].capacity, world.env.load) = (0.4, PEAK);
        queues(world, 6, 0);
        assert_eq!(run(world, 6), 0);
    });
}

#[test]
fn a_lasting_overload_of_every_leader_spreads_to_the_nearest_room_and_each_shard_moves_once() {
    at_peak(|world| {
        (6..15).for_each(|node| world.machines[node].capacity = 1.5);
        world.env.load = 1.4;
        assert_eq!((run(world, 120), led_by_region(world)), (18, [3, 3, 12, 6, 0]));
        assert_eq!(run(world, 30), 0);
    });
}

#[test]
fn a_leader_that_cannot_keep_up_sheds_though_its_log_lags_by_seconds_and_the_best_place_by_more() {
    at_peak(|world| {
        (3..6).for_each(|node| world.machines[node].capacity = 0.6);
        run(world, 3);
        let (victim, eu) = (Hosts::from_iter([Host::Node(VICTIM)]), (6..9).map(Host::Node));
        world.env.network.add_filter(Filter::losing(&[Kind::Append], victim, eu.collect()));
        world.env.network.append_delay_us = 400_000;
        (0..80).for_each(|_| write_for_a_twentieth_of_a_second(world, 2 * SHARDS));
        world.machines[usize::from(VICTIM)].capacity = 0.4;
        (0..140).for_each(|_| write_for_a_twentieth_of_a_second(world, 2 * SHARDS));
        assert!(led_in(world, US_EAST)[0] <= 2, "{:?}", leaders(world));
    });
}

#[test]
fn a_far_stand_in_does_not_pass_a_shard_to_a_near_one_in_a_lull() {
    at_peak(|world| {
        world.env.load = 1.05;
        run(world, 3);
        world.slow_down(VICTIM, Slowness { sync_us: 100_000, ..Slowness::default() });
        world.machines[6].capacity = 2.0;
        assert_eq!((run(world, 10), led_in(world, EU)), (4, vec![4, 0, 0]));
        world.env.load = 0.3;
        assert_eq!(run(world, 50), 0);
        world.env.load = 1.05;
        assert_eq!(run(world, 50), 0);
    });
}
