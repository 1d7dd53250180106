//! Hosts stop their machines for moments, as those of shared virtual machines do.

use super::*;

const NODES: NodeId = 15;

/// Its host takes so many milliseconds of every hundred.
fn steal(world: &mut World, node: NodeId, ms: u64) {
    let machine = &mut world.machines[usize::from(node)];
    (machine.stop_us, machine.capacity) = (1000 * ms, 1.0 - ms as f32 / 100.0);
}

fn unready(world: &World) -> Vec<NodeId> {
    let is_unready = |&node: &NodeId| {
        let machine = &world.machines[usize::from(node)];
        let now_us = machine.clock.read(world.env.now_us).awake_us();
        machine.process.as_ref().is_some_and(|it| it.node.is_too_slow_for_clients(now_us))
    };
    (0..NODES).filter(is_unready).collect()
}

fn gone_round_by(world: &World, node: NodeId) -> Vec<NodeId> {
    let machine = &world.machines[usize::from(node)];
    let now_us = machine.clock.read(world.env.now_us).awake_us();
    machine.process.as_ref().unwrap().node.spared_owners(now_us)
}

#[test]
fn stopped_nodes_keep_the_shards_that_they_can_serve_and_their_neighbours_take_their_clients() {
    at_peak(|world| {
        for slow in [[0, 6, 9], [1, 3, 12]] {
            (0..NODES).for_each(|it| steal(world, it, if slow.contains(&it) { 40 } else { 0 }));
            assert_eq!(run(world, 3), 0);
            assert!(slow.iter().all(|node| unready(world).contains(node)));
            assert_eq!((run(world, 37), unready(world)), (0, slow.into()));
            assert_eq!([0, 1, 2].map(|it| gone_round_by(world, it)), [[slow[0]]; 3]);
        }
        (0..NODES).for_each(|node| steal(world, node, 0));
        assert_eq!((run(world, 12), unready(world)), (0, vec![]));
    });
}

#[test]
fn a_region_always_has_a_node_that_is_ready() {
    at_peak(|world| {
        let watch = |world: &mut World| {
            for _ in 0..400 {
                world.run_until(world.env.now_us + SECOND_US / 100);
                assert_ne!(unready(world), [6, 7]);
            }
            unready(world)
        };
        world.cut_power(8);
        run(world, 5);
        // Both begin to lag before either has heard of the other.
        let (first, second) = ([Host::Node(6)], [Host::Node(7)]);
        for (from, to) in [(first, second), (second, first)] {
            let filter = Filter::losing(&[], Hosts::from_iter(from), Hosts::from_iter(to));
            world.env.network.add_filter(filter);
            [6, 7].into_iter().for_each(|node| steal(world, node, 40));
        }
        assert_eq!(watch(world), []);
        world.heal();
        assert_eq!(watch(world), []);
        steal(world, 7, 0);
        run(world, 12);
        assert_eq!(watch(world), [6]);
        world.cut_power(7);
        assert_eq!(watch(world), []);
    });
}

/// Every node loses up to 15% of its time, and now and then half of a second. Three lose 30 to 50%,
/// and which three changes every minute. Returns each shard's moves in each minute.
fn moves_on_shared_machines(load: f32) -> Vec<[usize; SHARDS as usize]> {
    let (mut dice, mut minutes) = (Dice::new(1), Vec::new());
    with_cluster(|world| {
        world.env.load = load;
        run(world, 10);
        for starved in [[0, 7, 9], [4, 8, 13], [2, 3, 10], [1, 6, 11]] {
            let (mut moves, mut last) = ([0; SHARDS as usize], leaders(world));
            for _ in 0..60 {
                for node in 0..NODES {
                    let ms = match starved.contains(&node) {
                        true => dice.between(30..=50),
                        false if dice.chance(0.05) => 50,
                        false => dice.between(0..=15),
                    };
                    steal(world, node, ms);
                }
                run(world, 1);
                for (shard, now) in leaders(world).into_iter().enumerate() {
                    moves[shard] += usize::from(now.is_some() && last[shard] != now);
                    last[shard] = now.or(last[shard]);
                }
            }
            minutes.push(moves);
        }
    });
    minutes
}

#[test]
fn on_shared_machines_with_room_to_spare_nothing_moves() {
    assert_eq!(moves_on_shared_machines(0.5).concat().iter().sum::<usize>(), 0);
}

#[test]
fn on_shared_machines_near_their_peak_no_shard_moves_twice_for_one_change() {
    let minutes = moves_on_shared_machines(0.8);
    let totals = Vec::from_iter(minutes.iter().map(|it| it.iter().sum::<usize>()));
    // One or two leaders give up to three shards away, and as many take theirs back.
    assert!(totals.iter().all(|&moves| moves <= 9), "{totals:?}");
    assert!(minutes.concat().iter().all(|&moves| moves <= 1), "{minutes:?}");
}

#[test]
fn nodes_with_much_the_same_load_spread_their_shards_together() {
    with_cluster(|world| {
        world.env.load = 0.3;
        assert_eq!(run(world, 10), 0);
        world.machines[usize::from(VICTIM)].capacity = 0.85;
        assert_eq!(run(world, 5), 12);
        world.machines[usize::from(NEIGHBOUR)].capacity = 0.85;
        assert_eq!(run(world, 20), 0);
    });
}

#[test]
fn a_node_that_is_often_stopped_is_given_no_other_node_s_shards() {
    at_peak(|world| {
        (3..6).for_each(|node| world.machines[node].capacity = 0.6);
        world.machines[6].stop_us = 30_000;
        run(world, 3);
        world.machines[usize::from(VICTIM)].capacity = 0.4;
        assert_eq!((run(world, 10), led_by_region(world)[2]), (2, 0));
    });
}
