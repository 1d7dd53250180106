//! Nodes fall behind their peers.

use super::*;

#[test]
fn a_swamped_leader_makes_way_however_many_followers_are_slow() {
    at_peak(|world| {
        for node in [9, 10, 12] {
            world.slow_down(node, Slowness { sync_us: 50_000, ..Slowness::default() });
        }
        assert_eq!(run(world, 9), 0);
        assert_eq!(health_seen_by(world, VICTIM).condition(9), Condition::Slow);
        world.slow_down(VICTIM, Slowness { cores_us: 300_000, ..Slowness::default() });
        assert_eq!((run(world, 3), led_in(world, US_EAST)), (4, vec![0, 4, 4]));
    });
}

#[test]
fn a_slow_node_gives_no_shard_back_to_a_slower_one() {
    at_peak(|world| {
        world.slow_down(VICTIM, Slowness { sync_us: 100_000, ..Slowness::default() });
        assert_eq!(run(world, 10), 4);
        world.slow_down(3, Slowness { sync_us: 40_000, ..Slowness::default() });
        run(world, 10);
        assert_eq!(health_seen_by(world, VICTIM).condition(3), Condition::Slow);
        assert_eq!(led_in(world, US_EAST)[0], 0);
    });
}

#[test]
fn a_slow_node_hands_its_shards_over_and_takes_them_back_one_by_one_once_it_is_well() {
    let none = Slowness::default();
    let faults = [
        Slowness { cores_us: 50_000, ..none },
        Slowness { sync_us: 50_000, ..none },
        Slowness { link_us: 50_000, ..none },
    ];
    for slowness in faults {
        at_peak(|world| {
            world.slow_down(VICTIM, slowness);
            if slowness.sync_us > 0 {
                assert_eq!(run(world, 4), 0, "a flush may slow its syncs for so long");
            }
            // The shards leave over two seconds, so that their new leaders can say when they are
            // full.
            let early = run(world, 3);
            assert!(early >= 2, "{slowness:?}: only {early} have left");
            assert_eq!(early + run(world, 1), 4, "{slowness:?}");
            assert_eq!(
                (led_in(world, US_EAST), led_by_region(world)),
                (vec![0, 4, 4], [8, 16, 0, 0, 0])
            );
            assert_eq!(run(world, 30), 0, "{slowness:?}");
            world.slow_down(VICTIM, none);
            assert_eq!(run(world, 10), 0, "{slowness:?}");
            let turns = Vec::from_iter((0..11).map(|_| run(world, 3)));
            assert_eq!((turns.iter().max(), turns.iter().sum()), (Some(&1), 4), "{slowness:?}");
            assert_eq!(led_in(world, US_EAST), [4; 3]);
        });
    }
}

#[test]
fn a_node_that_is_slow_only_while_it_leads_is_tried_ever_less_often() {
    at_peak(|world| {
        let mut relapses_at = Vec::new();
        for second in 0..200 {
            let led = led_in(world, US_EAST)[0];
            world.slow_down(
                VICTIM,
                Slowness { cores_us: if led > 0 { 100_000 } else { 0 }, ..Slowness::default() },
            );
            run(world, 1);
            relapses_at.extend((led > 0 && led_in(world, US_EAST)[0] == 0).then_some(second));
        }
        let gaps: Vec<u64> = relapses_at.windows(2).map(|pair| pair[1] - pair[0]).collect();
        assert!((3..=4).contains(&gaps.len()) && gaps.is_sorted(), "{relapses_at:?}");
    });
}

/// With more data than memory, a cache takes minutes to fill, and until then its node has queues.
#[test]
fn a_shard_whose_cache_is_cold_stays_until_it_is_warm() {
    const WARMING_S: u64 = 100;
    at_peak(|world| {
        let (mut led, mut moves_at) = (leaders(world), Vec::new());
        let mut warm_at = [0; SHARDS as usize];
        // As if it had been cut off for a moment, and had just been given its shards back.
        (0..warm_at.len())
            .filter(|&it| led[it] == Some(VICTIM))
            .for_each(|it| warm_at[it] = WARMING_S);
        for second in 0..WARMING_S + 20 {
            for node in 0..world.machines.len() as NodeId {
                let is_cold = |&shard: &usize| led[shard] == Some(node) && second < warm_at[shard];
                let cold = (0..warm_at.len()).filter(is_cold).count();
                world.machines[usize::from(node)].cold_share = cold as f32 / 8.0;
                let cores_us = 50_000 * cold.min(4) as u64;
                world.slow_down(node, Slowness { cores_us, ..Slowness::default() });
            }
            run(world, 1);
            for (shard, leader) in leaders(world).into_iter().enumerate() {
                if leader.is_some() && std::mem::replace(&mut led[shard], leader) != leader {
                    warm_at[shard] = second + WARMING_S;
                    moves_at.push(second);
                }
            }
        }
        assert_eq!(moves_at, [], "the seconds at which shards moved");
    });
}

#[test]
fn a_cold_cache_does_not_excuse_a_slow_network() {
    at_peak(|world| {
        world.machines[usize::from(VICTIM)].cold_share = 0.2;
        run(world, 3);
        world.slow_down(VICTIM, Slowness { link_us: 100_000, ..Slowness::default() });
        run(world, 40);
        assert_eq!(led_in(world, US_EAST), [0, 4, 4]);
    });
}

#[test]
fn a_node_with_no_room_is_given_none_of_a_slow_ones_shards() {
    at_peak(|world| {
        world.env.load = 1.05;
        run(world, 3);
        world.slow_down(VICTIM, Slowness { sync_us: 50_000, ..Slowness::default() });
        assert_eq!(run(world, 10), 0, "a leader in eu would cost asia 70 ms");
        world.slow_down(VICTIM, Slowness { sync_us: 100_000, ..Slowness::default() });
        assert_eq!(run(world, 10), 2, "that is all that eu has room for");
        assert_eq!(led_by_region(world), [10, 12, 2, 0, 0]);
    });
}

#[test]
fn a_node_is_given_only_as_many_of_a_slow_ones_shards_as_it_has_room_for() {
    at_peak(|world| {
        // Each node that leads half of its eight shards is two thirds busy, and has no room for one
        // more.
        world.env.load = 0.88;
        world.slow_down(VICTIM, Slowness { cores_us: 60_000, ..Slowness::default() });
        assert_eq!(run(world, 10), 0, "queues of this length are to be expected on a full node");
        world.env.load = 0.84;
        run(world, 12);
        world.slow_down(VICTIM, Slowness { cores_us: 200_000, ..Slowness::default() });
        run(world, 20);
        assert_eq!(led_in(world, US_EAST), [0, 4, 4]);
        assert!(led_in(world, US_WEST).iter().all(|&led| led <= 5), "{:?}", led_in(world, US_WEST));
    });
}

#[test]
fn a_slow_witness_is_renamed_only_where_another_is_quicker() {
    // Each of these delays a record by so long. It may wait for two syncs, but for only one core.
    let faults: [fn(u64) -> Slowness; 2] = [
        |delay_us| Slowness { sync_us: delay_us / 2, ..Slowness::default() },
        |delay_us| Slowness { cores_us: delay_us, ..Slowness::default() },
    ];
    for fault in faults {
        with_cluster(|world| {
            let slow = world.map.owners(0)[usize::from(US_EAST)];
            let mut homes_witnessed = |delay_us| -> Regions {
                world.slow_down(slow, fault(delay_us));
                run(world, 5);
                let leader = world.leader(0).unwrap().0;
                assert_eq!(health_seen_by(world, leader).of(slow).witness_delay_us(), delay_us);
                let process = world.machines[usize::from(leader)].process.as_ref().unwrap();
                let view = process.worker.replica(0).unwrap().view().unwrap();
                (0..5).filter(|&home| view.witnesses[usize::from(home)].contains(US_EAST)).collect()
            };
            assert_eq!(homes_witnessed(40_000), Regions::all(5));
            // Only us-east's own clients, and eu's (90 + 100 ms against 200), have nobody quicker
            // to ask.
            assert_eq!(homes_witnessed(100_000), Regions::NONE.with(0).with(2));
        });
    }
}

#[test]
fn an_owner_is_gone_round_unless_its_only_fault_is_a_slow_disk() {
    let none = Slowness::default();
    let (disk, cores) =
        (Slowness { sync_us: 50_000, ..none }, Slowness { cores_us: 50_000, ..none });
    let can_own_after = |faults: &[Slowness]| {
        let mut verdicts = Vec::new();
        with_cluster(|world| {
            for &fault in faults {
                world.slow_down(VICTIM, fault);
                run(world, 4);
                let health = health_seen_by(world, NEIGHBOUR);
                assert_eq!(health.condition(VICTIM), Condition::Slow);
                verdicts.push(health.can_own(VICTIM));
            }
            world.machines[usize::from(VICTIM)].log_stalled_until_us = u64::MAX;
            run(world, 2);
            assert!(!health_seen_by(world, NEIGHBOUR).can_own(VICTIM), "its disk has stalled");
        });
        verdicts
    };
    assert_eq!(can_own_after(&[disk]), [true]);
    assert_eq!(can_own_after(&[cores]), [false]);
    // A node that lacked cores looks well once it is gone round, so that holds for the whole spell.
    let both = Slowness { cores_us: cores.cores_us, ..disk };
    assert_eq!(can_own_after(&[disk, both, disk]), [true, false, false]);
}

/// For how long the victim goes on leading once it calls itself slow.
fn shedding_ms(slowness: Slowness, append_delay_us: u64) -> u64 {
    let mut slow_for_ms = 0;
    at_peak(|world| {
        world.env.network.append_delay_us = append_delay_us;
        world.slow_down(VICTIM, slowness);
        for _ in 0..200 {
            write_for_a_twentieth_of_a_second(world, 4 * SHARDS);
            let is_slow = health_seen_by(world, VICTIM).condition(VICTIM) == Condition::Slow;
            slow_for_ms += if is_slow && led_in(world, US_EAST)[0] > 0 { 50 } else { 0 };
        }
        assert_eq!(led_in(world, US_EAST), [0, 4, 4]);
    });
    slow_for_ms
}

#[test]
fn a_swamped_node_sheds_its_shards_sooner_than_one_that_is_merely_slow() {
    let none = Slowness::default();
    let [swamped, slow, slow_to_sync] = [
        Slowness { cores_us: 160_000, ..none },
        Slowness { cores_us: 140_000, ..none },
        Slowness { sync_us: 160_000, ..none },
    ]
    .map(|slowness| shedding_ms(slowness, 0));
    assert!(2 * swamped < slow.min(slow_to_sync), "{swamped}, {slow} and {slow_to_sync} ms");
}

#[test]
fn a_swamped_node_does_not_wait_for_its_log_to_stop_lagging() {
    let swamped = Slowness { cores_us: 160_000, ..Slowness::default() };
    let [prompt, lagging] = [0, SECOND_US / 2].map(|delay_us| shedding_ms(swamped, delay_us));
    // The handoff entry itself is 500 ms late. Any other node would wait for a further second.
    assert!(lagging < prompt + 1000, "{prompt} and {lagging} ms");
}

/// All five regions may lead, so each node leads one or two of its eight shards.
fn with_leaders_everywhere(story: impl FnOnce(&mut World)) {
    let mut setup = Setup::calm(5);
    setup.replica.leader_regions = Regions::all(5);
    with_setup(setup, |world| {
        world.env.load = 0.9;
        run(world, 10);
        story(world);
    });
}

fn most_led(world: &World) -> usize {
    (0..5).flat_map(|region| led_in(world, region)).max().unwrap()
}

#[test]
fn slow_nodes_shards_are_dealt_over_all_the_regions_that_may_lead() {
    with_leaders_everywhere(|world| {
        let before = led_by_region(world);
        for node in [0, 1, 2] {
            world.slow_down(node, Slowness { sync_us: 40_000, ..Slowness::default() });
        }
        assert_eq!(run(world, 10), before[0]);
        let gained = [1, 2, 3, 4].map(|region| led_by_region(world)[region] - before[region]);
        assert!(gained.iter().all(|&shards| shards <= 2), "{gained:?}");
    });
}

#[test]
fn a_stand_in_keeps_its_shards_while_other_nodes_turn_slow() {
    with_leaders_everywhere(|world| {
        let slowness = Slowness { sync_us: 100_000, ..Slowness::default() };
        world.slow_down(VICTIM, slowness);
        run(world, 10);
        for node in [3, 6] {
            let led = leaders(world).iter().filter(|&&leader| leader == Some(node)).count();
            world.slow_down(node, slowness);
            assert_eq!(run(world, 10), led);
        }
        assert!(most_led(world) <= 4, "{:?}", leaders(world));
    });
}

#[test]
fn two_equally_slow_nodes_of_five_both_give_up_their_shards() {
    let (mut setup, mut executor) =
        (Setup { shards: SHARDS, ..Setup::calm(5) }, Executor::default());
    setup.replica.leader_regions = Regions::all(2);
    let world = &mut World::new(&setup, Dice::new(0), &mut executor, false);
    run(world, 20);
    assert_eq!(led_by_region(world), [12, 12, 0, 0, 0]);
    for node in [0, 1] {
        world.slow_down(node, Slowness { sync_us: 200_000, ..Slowness::default() });
    }
    assert_eq!(run(world, 10), 24);
    assert_eq!(led_by_region(world), [0, 0, 24, 0, 0]);
    assert_eq!(run(world, 30), 0);
}

#[test]
fn a_busy_node_whose_syncs_are_slow_for_four_seconds_keeps_its_shards() {
    at_peak(|world| {
        world.slow_down(VICTIM, Slowness { sync_us: 150_000, ..Slowness::default() });
        assert_eq!(run(world, 4), 0);
        world.slow_down(VICTIM, Slowness::default());
        assert_eq!(run(world, 20), 0);
    });
}
