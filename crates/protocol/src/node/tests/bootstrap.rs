use super::*;

#[test]
fn nothing_is_created_until_every_bootstrap_node_is_there() {
    let mut world = World::new(bootstrap_config(5, 1), 1);
    (0..4).for_each(|id| world.start(id));
    world.run_ms(5000);
    assert!(world.bootstrapped.is_empty());
    assert!(world.node(1).waiting_for(world.now_us).unwrap().ends_with("n4"));
    world.start(4);
    world.run_ms(1000);
    assert_eq!(world.bootstrapped.len(), 5 * usize::from(SHARDS));
}

#[test]
fn nothing_is_created_unasked_nor_by_a_request_that_was_given_up() {
    let mut world = World::new(bootstrap_config(3, 1), 1);
    world.bootstrap_at = Some(1);
    (0..2).for_each(|id| world.start(id));
    world.run_ms(1000);
    world.bootstrap_at = None;
    world.run_ms(3000);
    world.start(2);
    world.run_ms(60_000);
    assert!(world.bootstrapped.is_empty());
    world.bootstrap_at = Some(2);
    world.run_ms(1000);
    assert_eq!(world.bootstrapped.len(), 3 * usize::from(SHARDS));
    world.step(1, |node, now_us, _| {
        assert_eq!(node.request_bootstrap(now_us, Default::default()), Bootstrap::Done)
    });
}

#[test]
fn a_request_needs_no_confirmation_only_while_every_clock_is_before_the_deadline() {
    for (walls_ms, is_created) in
        [([5, 5, 9], true), ([10, 5, 5], false), ([5, 10, 5], false), ([5, 5, 10], false)]
    {
        let mut world = World::new(bootstrap_config(3, 1), 1);
        (world.bootstrap_at, world.confirms, world.bootstrap_before_ms) = (Some(1), false, 10);
        for (id, wall_ms) in walls_ms.into_iter().enumerate() {
            world.start(id);
            world.step(id, |node, mono_us, _| {
                node.handle_clocks(crate::ids::Now { mono_us, wall_ms, slept_us: 0 })
            });
        }
        world.run_ms(3000);
        assert_eq!(world.node(0).map().is_some(), is_created, "{walls_ms:?}");
    }
}

#[test]
fn a_bootstrap_is_refused_while_a_peer_knows_of_a_cluster() {
    let mut world = World::running(3, 1, 1);
    world.bootstrap_config.shards += 1;
    (0..2).for_each(|id| world.restart_with(id, Disk::default()));
    world.run_ms(1000);
    world.step(0, |node, now_us, _| {
        assert!(
            matches!(node.request_bootstrap(now_us, Default::default()), Bootstrap::Refused(why) if why.ends_with("n2"))
        );
    });
}

#[test]
fn bootstrap_nodes_whose_configs_differ_create_nothing_and_say_why() {
    let mut world = World::new(bootstrap_config(3, 1), 1);
    (0..2).for_each(|id| world.start(id));
    world.bootstrap_config.shards += 1;
    world.start(2);
    world.run_ms(5000);
    assert!(world.bootstrapped.is_empty());
    assert!(world.node(0).waiting_for(world.now_us).unwrap().contains("differ"));
}

#[test]
fn a_node_alone_bootstraps_and_restarts_at_once() {
    let mut world = World::running(1, 1, 1);
    world.start(0);
    world.run_ms(10);
    assert!(world.hosts[0].has_run);
}

#[test]
fn wiped_bootstrap_nodes_join_the_cluster_that_one_survivor_remembers() {
    let mut world = World::running(3, 1, 1);
    let cluster = world.node(2).map().unwrap().cluster;
    world.kill(2);
    world.bootstrap_at = Some(0);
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
    world.bootstrap_at = Some(0);
    for id in 0..3 {
        world.restart_with(id, Disk { has_lost_data: id == 1, ..Disk::default() });
    }
    world.run_ms(5000);
    assert!((0..3).all(|id| world.node(id).phase() == Phase::Unformed));
}

/// Such a cluster can never serve. It must not seem to, and emptying every folder must be a way
/// out.
#[test]
fn bootstrap_nodes_wiped_during_the_bootstrap_do_not_take_their_old_votes_and_can_begin_again() {
    let mut world = World::new(bootstrap_config(3, 1), 1);
    world.bootstrap_at = Some(0);
    (0..3).for_each(|id| world.start(id));
    while world.node(0).map().is_none() {
        assert!(world.now_us < 60_000_000, "nothing was created");
        world.run_ms(STEP_US / 1000);
    }
    let stranded = world.node(0).map().unwrap().cluster;
    assert!((1..3).all(|id| world.node(id).map().is_none()));
    (1..3).for_each(|id| world.restart_with(id, Disk::default()));
    world.run_ms(5000);
    assert_eq!(
        world.bootstrapped.len(),
        usize::from(SHARDS),
        "only the first bootstrap node has its disk"
    );
    assert!((1..3).all(|id| world.joining(id) == usize::from(SHARDS)));

    (0..3).for_each(|id| world.kill(id));
    world.in_flight.clear();
    world.bootstrapped.clear();
    world.bootstrap_at = Some(0);
    (0..3).for_each(|id| world.restart_with(id, Disk::default()));
    world.run_ms(5000);
    assert_eq!(world.bootstrapped.len(), 3 * usize::from(SHARDS));
    assert!((0..3).all(|id| world.node(id).map().unwrap().cluster != stranded));
}

/// Crashes and wipes land on every step of the bootstrap, and messages overtake each other.
#[test]
fn a_bootstrap_under_crashes_and_wipes_ends_in_one_cluster() {
    for seed in 0..3000 {
        let mut world = World::new(bootstrap_config(3, 1), seed);
        world.bootstrap_at = Some(seed as usize / 3 % 3);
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
        let clusters: BTreeSet<_> =
            (0..3).map(|id| world.node(id).map().unwrap().cluster).collect();
        assert_eq!(clusters.len(), 1, "seed {seed}");
    }
}
