//! What the door promises. Each story runs with several seeds, and with slower machines too.

use super::{Clients, Tally, World};

/// How many cheap commands a leader of the usual speed runs in a second.
const CAPACITY: f64 = 5_000.0;
/// Seeds, each with a leader's speed.
const MACHINES: [(u64, f64); 3] = [(1, 1.0), (2, 0.5), (3, 0.25)];

/// Players, whose clients repeat.
fn players(connections: usize, per_s: f64) -> Clients {
    Clients {
        connections,
        user: 0,
        shards: vec![0],
        cost_us: (1e6 / CAPACITY) as u64,
        reads: 0.0,
        untagged: 0.0,
        repeat: true,
        pipeline: 0,
        per_s,
    }
}

/// Clients that send all at once, and repeat nothing.
fn pipelines(connections: usize, pipeline: usize) -> Clients {
    Clients { repeat: false, pipeline, ..players(connections, 0.0) }
}

fn each_world(shards: u16, leaders: usize, story: impl Fn(&mut World, f64)) {
    for (seed, speed) in MACHINES {
        println!("seed {seed}, speed {speed}, {shards} shards");
        let mut world = World::new(seed, shards, leaders);
        (0..leaders).for_each(|leader| world.node.cluster.set_speed(leader, speed));
        story(&mut world, speed);
    }
}

fn assert_all_served(tally: Tally, within_ms: u64) {
    println!("{tally:?}");
    assert!(tally.served > 0 && tally.refused + tally.refused_repeats == 0, "{tally:?}");
    assert!(tally.slowest_ms <= within_ms, "{tally:?}");
}

/// The world checks the deadlines.
#[test]
fn every_command_is_answered_in_time_while_its_shard_is_silent() {
    each_world(2, 2, |world, speed| {
        world.add(players(300, 0.5 * speed * CAPACITY));
        let plain = Clients { repeat: false, shards: vec![0, 1], ..players(20, 20.0) };
        let groups = [(1.0, 0.0), (1.0, 0.5), (0.0, 0.5)]
            .map(|(reads, untagged)| world.add(Clients { reads, untagged, ..plain.clone() }));
        world.run(2_000);
        world.node.cluster.set_speed(0, 0.0);
        world.add(Clients { reads: 1.0, untagged: 0.3, shards: vec![0, 1], ..pipelines(20, 30) });
        world.run(25_000);
        assert!(groups.iter().all(|&group| world.take_tally(group).refused > 0));
    });
}

#[test]
fn a_long_pipeline_of_reads_and_dozens_of_loads_only_wait() {
    each_world(1, 1, |world, speed| {
        let length = (20.0 * speed * CAPACITY) as usize;
        let reader = world.add(Clients { reads: 1.0, ..pipelines(10, length / 10) });
        world.run(22_000);
        assert_all_served(world.take_tally(reader), 22_000);
    });
    let mut world = World::new(1, 1, 1);
    world.node.cluster.set_speed(0, 4.0);
    let [loads, players] = [pipelines(24, 5_000), players(50, 2_000.0)].map(|it| world.add(it));
    world.run(9_000);
    assert_all_served(world.take_tally(players), 1_200);
    assert_eq!(world.take_tally(loads).served, 24 * 5_000);
}

#[test]
fn a_light_connection_is_served_beside_hundreds_of_costly_ones_of_its_user() {
    let costly = [
        pipelines(300, 2_000),
        Clients { repeat: true, ..pipelines(300, 200) },
        players(1_000, 500.0),
    ];
    for heavy in costly {
        each_world(1, 1, |world, speed| {
            // The last has so many under way that it passes for a bulk load.
            let plain = |per_s| Clients { repeat: false, ..players(1, per_s) };
            let light = [players(1, 5.0), plain(100.0), plain(speed * 1_000.0)];
            let light = light.map(|it| world.add(it));
            world.run(1_000);
            let heavy = world.add(Clients { cost_us: 10_000, ..heavy.clone() });
            world.run(25_000);
            light.into_iter().for_each(|it| assert_all_served(world.take_tally(it), 1_000));
            let heavy = world.take_tally(heavy);
            assert!(heavy.served > 100 && heavy.refused > 0, "{heavy:?}");
        });
    }
}

/// Credit is short here, so there are no extra places.
#[test]
fn the_heaviest_senders_are_refused_first() {
    for (heavy_connections, user) in [(64, 0), (300, 0), (300, 1)] {
        each_world(1, 1, |world, speed| {
            // A slower leader's first credits are seconds of work, which everybody waits for.
            let speed = 4.0 * speed;
            world.node.cluster.set_speed(0, speed);
            let light = world.add(Clients { user, ..players(1_000, 0.2 * speed * CAPACITY) });
            world.run(2_000);
            let heavy = world.add(players(heavy_connections, 3.0 * speed * CAPACITY));
            world.run(8_000);
            let [light, heavy] = [light, heavy].map(|it| world.take_tally(it));
            println!("{light:?}, {heavy:?}");
            // By chance a few of the light ones send as much as an eighth of a heavy one.
            assert!(200 * light.refused < light.served && heavy.refused > heavy.served);
        });
    }
}

#[test]
fn a_hot_shard_makes_no_other_shards_commands_wait_or_fail() {
    each_world(2, 2, |world, speed| {
        let hot = world.add(players(300, 3.0 * speed * CAPACITY));
        let other = world.add(Clients { shards: vec![1], ..players(300, 0.5 * speed * CAPACITY) });
        world.run(6_000);
        assert!(world.take_tally(hot).refused > 0);
        assert_eq!(world.take_tally(other).waited, 0);
        // A short pause of its own costs only waiting.
        world.node.cluster.set_speed(1, 0.0);
        world.run(2_800);
        world.node.cluster.set_speed(1, speed);
        world.run(6_000);
        let other = world.take_tally(other);
        assert!(other.waited > 0);
        assert_all_served(other, 3_500);
    });
}

/// Each of the thread's rounds is long, so it can call waiters only seldom.
#[test]
fn the_line_ends_with_the_shortage() {
    let mut world = World::new(1, 1, 1);
    world.round_ms = 20;
    world.node.cluster.set_speed(0, 2.0);
    let group = world.add(Clients { repeat: false, ..players(5_000, 0.7 * 2.0 * CAPACITY) });
    world.run(2_000);
    world.node.cluster.set_speed(0, 0.0);
    world.run(3_000);
    world.node.cluster.set_speed(0, 2.0);
    // With no time lost, it would take 7 s.
    world.run(9_000);
    assert_all_served(world.take_tally(group), 4_000);
    world.run(2_000);
    assert_eq!(world.take_tally(group).waited, 0);
}

#[test]
fn a_threefold_surge_keeps_the_leaders_busy_and_new_commands_are_served_soon_after_it() {
    for (shards, connections) in [(1, 64), (8, 64), (256, 64), (8, 2_000), (256, 2_000)] {
        let mut world = World::new(1, shards, 2);
        let (capacity, shards) = (2.0 * CAPACITY, Vec::from_iter(0..shards));
        let capacity = if shards.len() == 1 { CAPACITY } else { capacity };
        let story = format!("{} shards, {connections} connections", shards.len());
        let group = world.add(Clients { shards, ..players(connections, 0.7 * capacity) });
        world.run(3_000);
        world.set_rate(group, 3.0 * capacity);
        world.take_tally(group);
        world.run(5_000);
        let (surge, end_ms) = (world.take_tally(group), world.node.now_ms);
        world.set_rate(group, 0.7 * capacity);
        world.run(10_000);
        let drain = world.take_tally(group);
        let shares =
            [surge.served as f64 / 5.0, drain.served as f64 / 10.0].map(|it| it / capacity);
        let refused_for_ms = drain.last_refusal_ms.saturating_sub(end_ms);
        println!(
            "{story}: {shares:.2?}, refused for {refused_for_ms} ms, {} + {} refused, {} repeats",
            surge.refused,
            drain.refused,
            surge.refused_repeats + drain.refused_repeats
        );
        assert!(shares.iter().all(|&it| it > 0.88) && refused_for_ms < 3_000, "{story}");
    }
}
