use super::*;

#[test]
fn nothing_is_founded_until_every_founder_is_there() {
    let mut world = World::new(charter(5, 1), 1);
    (0..4).for_each(|id| world.start(id));
    world.run_ms(5000);
    assert!(world.founded.is_empty());
    assert!(world.node(1).waiting_for(world.now_us).unwrap().ends_with("n4"));
    world.start(4);
    world.run_ms(1000);
    assert_eq!(world.founded.len(), 5 * usize::from(SHARDS));
}

#[test]
fn founders_whose_configs_differ_found_nothing_and_say_why() {
    let mut world = World::new(charter(3, 1), 1);
    (0..2).for_each(|id| world.start(id));
    world.charter.shards += 1;
    world.start(2);
    world.run_ms(5000);
    assert!(world.founded.is_empty());
    assert!(world.node(0).waiting_for(world.now_us).unwrap().contains("differ"));
}

#[test]
fn a_node_alone_founds_and_restarts_at_once() {
    let mut world = World::running(1, 1, 1);
    world.start(0);
    world.run_ms(10);
    assert!(world.hosts[0].has_run);
}

#[test]
fn wiped_founders_join_the_cluster_that_one_survivor_remembers() {
    let mut world = World::running(3, 1, 1);
    let cluster = world.node(2).map().unwrap().cluster;
    world.kill(2);
    (0..2).for_each(|id| world.restart_with(id, Disk::default()));
    world.run_ms(5000);
    assert_eq!(world.node(0).phase(), Phase::Unformed);
    world.start(2);
    world.run_ms(2000);
    assert_eq!(world.node(0).map().unwrap().cluster, cluster);
    assert_eq!(world.joining(0), usize::from(SHARDS));
}

#[test]
fn nodes_that_all_set_their_data_aside_do_not_start_an_empty_cluster() {
    let mut world = World::running(3, 1, 1);
    (0..3).for_each(|id| world.kill(id));
    world.in_flight.clear();
    for id in 0..3 {
        world.restart_with(id, Disk { has_lost_data: id == 1, ..Disk::default() });
    }
    world.run_ms(5000);
    assert!((0..3).all(|id| world.node(id).phase() == Phase::Unformed));
}

/// Crashes and wipes land on every step of the founding, and messages overtake each other.
#[test]
fn founding_under_crashes_and_wipes_ends_in_one_cluster() {
    for seed in 0..3000 {
        let mut world = World::new(charter(3, 1), seed);
        world.jitter_us = [0, 50_000, 400_000][seed as usize % 3];
        (0..3).for_each(|id| world.start(id));
        for _ in 0..4 {
            let (ms, id, wipe) =
                (world.draw() % 300, world.draw() as usize % 3, world.draw().is_multiple_of(2));
            world.run_ms(ms);
            let disk = if wipe { Disk::default() } else { world.hosts[id].disk.clone() };
            world.restart_with(id, disk);
        }
        world.run_ms(4000);
        assert!(world.hosts.iter().all(|host| host.has_run && !host.refused), "seed {seed}");
        let clusters: BTreeSet<_> = (0..3).map(|id| world.node(id).map().unwrap().cluster).collect();
        assert_eq!(clusters.len(), 1, "seed {seed}");
    }
}
