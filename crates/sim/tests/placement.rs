//! Where leaders and witnesses go as load rises and nodes slow down, with default settings and
//! three nodes a region.

use onetrip_commands::{Command, Executor, Moment};
use onetrip_protocol::health::{Condition, Health};
use onetrip_protocol::ids::{NodeId, Region, Regions};
use onetrip_sim::dice::Dice;
use onetrip_sim::lasting::Lasting;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, Kind, Notice, Slowness, World};

const SECOND_US: u64 = 1_000_000;
const SHARDS: u16 = 24;
const US_EAST: Region = 0;
const US_WEST: Region = 1;
const EU: Region = 2;
/// The first node of us-east.
const VICTIM: NodeId = 0;
/// The second.
const NEIGHBOUR: NodeId = 1;
/// A node that led all its shards would be well past busy, and one that leads half has room for
/// more.
const PEAK: f32 = 0.6;

fn with_cluster(story: impl FnOnce(&mut World)) {
    with_setup(Setup::calm(5), story);
}

fn with_setup(setup: Setup, story: impl FnOnce(&mut World)) {
    let bootstrap_nodes = (0..5).flat_map(|region| [region; 3]).collect();
    let (setup, mut executor) =
        (Setup { shards: SHARDS, bootstrap_nodes, ..setup }, Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    run(&mut world, 20);
    story(&mut world);
}

/// Returns how many times a shard's lead moved.
fn run(world: &mut World, seconds: u64) -> usize {
    let (until_us, mut moves) = (world.env.now_us + seconds * SECOND_US, 0);
    let mut last = leaders(world);
    while world.env.now_us < until_us {
        world.run_until(until_us.min(world.env.now_us + SECOND_US / 4));
        for notice in std::mem::take(&mut world.env.notices) {
            assert!(!matches!(notice, Notice::Broken(_)));
        }
        for (last, now) in last.iter_mut().zip(leaders(world)).filter(|(_, now)| now.is_some()) {
            moves += usize::from(std::mem::replace(last, now) != now);
        }
    }
    moves
}

fn leaders(world: &World) -> Vec<Option<NodeId>> {
    (0..SHARDS).map(|shard| Some(world.leader(shard)?.0)).collect()
}

/// How many shards each node of the region leads.
fn led_in(world: &World, region: Region) -> Vec<usize> {
    let (leaders, nodes) =
        (leaders(world), world.machines.iter().filter(|machine| machine.region == region));
    nodes
        .map(|machine| leaders.iter().filter(|&&leader| leader == Some(machine.id)).count())
        .collect()
}

fn led_by_region(world: &World) -> [usize; 5] {
    [0, 1, 2, 3, 4].map(|region| led_in(world, region).iter().sum())
}

fn health_seen_by(world: &World, node: NodeId) -> Health {
    let machine = &world.machines[usize::from(node)];
    machine.process.as_ref().unwrap().node.health(machine.clock.read(world.env.now_us).awake_us())
}

fn at_peak(story: impl FnOnce(&mut World)) {
    with_cluster(|world| {
        world.env.load = PEAK;
        run(world, 10);
        story(world);
    });
}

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
fn a_swamped_leader_makes_way_however_many_followers_are_slow() {
    at_peak(|world| {
        for node in [9, 10, 12] {
            world.slow_down(node, Slowness { sync_us: 50_000, ..Slowness::default() });
        }
        assert_eq!(run(world, 5), 0);
        world.slow_down(VICTIM, Slowness { cores_us: 300_000, ..Slowness::default() });
        assert_eq!((run(world, 3), led_in(world, US_EAST)), (4, vec![0, 4, 4]));
    });
}

#[test]
fn a_slow_node_gives_no_shard_back_to_a_slower_one() {
    at_peak(|world| {
        world.slow_down(VICTIM, Slowness { sync_us: 100_000, ..Slowness::default() });
        assert_eq!(run(world, 6), 4);
        world.slow_down(3, Slowness { sync_us: 40_000, ..Slowness::default() });
        run(world, 6);
        assert_eq!(health_seen_by(world, VICTIM).condition(3), Condition::Slow);
        assert_eq!(led_in(world, US_EAST)[0], 0);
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
fn a_slow_node_hands_its_shards_over_and_takes_them_back_once_it_is_well() {
    let none = Slowness::default();
    let faults = [
        Slowness { cores_us: 50_000, ..none },
        Slowness { sync_us: 50_000, ..none },
        Slowness { link_us: 50_000, ..none },
    ];
    for slowness in faults {
        at_peak(|world| {
            world.slow_down(VICTIM, slowness);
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
            assert_eq!(run(world, 12), 4, "{slowness:?}");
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
fn an_overload_of_every_leader_moves_nothing() {
    at_peak(|world| {
        world.env.load = 1.2;
        (0..6).for_each(|node| {
            world.slow_down(node, Slowness { cores_us: 100_000, ..Slowness::default() })
        });
        assert_eq!(run(world, 30), 0);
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
fn a_sound_leader_that_cannot_keep_up_gives_a_few_shards_to_the_nearest_room_and_takes_them_back() {
    at_peak(|world| {
        // The leaders are full but cope. The victim could lead two of its four shards.
        world.env.load = 0.9;
        assert_eq!(run(world, 10), 0);
        world.machines[usize::from(VICTIM)].capacity = 0.6;
        assert_eq!(run(world, 4), 0, "a backlog may yet drain");
        assert_eq!(run(world, 10), 2);
        assert_eq!(led_by_region(world), [10, 12, 2, 0, 0]);
        assert_eq!(run(world, 100), 0, "it has no room for them");
        (world.machines[usize::from(VICTIM)].capacity, world.env.load) = (1.0, PEAK);
        assert_eq!(run(world, 25), 2);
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
        let moves = run(world, 20);
        let kept = led_in(world, US_WEST)[0];
        assert!((3..=5).contains(&kept) && kept < led, "{kept} of {led}");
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
        assert_eq!(run(world, 100), 0);
    });
}

#[test]
fn a_surge_beyond_every_leaders_capacity_moves_nothing_though_followers_have_room() {
    at_peak(|world| {
        (6..15).for_each(|node| world.machines[node].capacity = 2.0);
        world.env.load = 1.5;
        let queues = |world: &mut World, nodes, cores_us| {
            (1..nodes)
                .for_each(|it| world.slow_down(it, Slowness { cores_us, ..Slowness::default() }));
        };
        queues(world, 6, 100_000);
        assert_eq!(run(world, 60), 0);
        // One works off its backlog later than the others.
        (world.machines[usize::from(VICTIM)].capacity, world.env.load) = (0.4, PEAK);
        queues(world, 6, 0);
        assert_eq!(run(world, 10), 0);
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

fn write_for_a_twentieth_of_a_second(world: &mut World, tags: u16) {
    for tag in 0..tags {
        let moment = Moment { now_ms: world.gateway_clock_ms(0), seed: 0 };
        world.submit(0, 1, Command::parse(&["SET", &tag.to_string(), "v"], moment).unwrap(), 0);
    }
    let until_us = world.env.now_us + SECOND_US / 20;
    while world.env.now_us < until_us {
        world.run_until(until_us);
        world.env.notices.clear();
    }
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
        for _ in 0..120 {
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
