use super::*;

fn add(name: &str) -> MapChange {
    MapChange::Add { name: name.into(), region: "r0".into(), address: format!("{name}:1") }
}

fn moved(before: &ClusterMap, after: &ClusterMap) -> usize {
    (0..before.shards()).filter(|&shard| before.owners(shard) != after.owners(shard)).count()
}

fn is_even(map: &ClusterMap) -> bool {
    let active =
        map.nodes.iter().filter(|node| node.region == 0 && node.state == MemberState::Active);
    let counts: Vec<_> = active.map(|node| map.shards_of(node.id).count()).collect();
    counts.iter().sum::<usize>() == usize::from(map.shards())
        && counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1
}

#[test]
fn a_change_moves_only_the_shards_of_the_node_that_comes_or_goes() {
    for shards in [1, 7, 32, 100] {
        let mut map = BootstrapConfig { shards, ..bootstrap_config(3, 2) }.map(1);
        for name in ["a", "b", "c", "d", "e"] {
            let next = map.changed(&add(name)).unwrap();
            assert_eq!(
                moved(&map, &next),
                next.shards_of(next.node_named(name).unwrap().id).count()
            );
            assert!(is_even(&next));
            map = next;
        }
        for name in ["c", "n0", "e", "a", "n3", "b"] {
            let next = map.changed(&MapChange::Drain { name: name.into() }).unwrap();
            assert_eq!(moved(&map, &next), map.shards_of(map.node_named(name).unwrap().id).count());
            assert!(is_even(&next));
            map = next;
        }
    }
}

#[test]
fn a_region_moves_to_any_number_of_nodes_and_back() {
    let onto = |names: &[&str]| {
        let nodes = names.iter().map(|&name| (name.into(), format!("{name}:1"))).collect();
        MapChange::MoveRegion { region: "r0".into(), nodes }
    };
    let mut map = BootstrapConfig { shards: 32, ..bootstrap_config(3, 2) }.map(1);
    for names in [&["a", "b", "c"][..], &["a", "d"], &["a", "d", "e"], &["f"], &["a", "b"]] {
        map = map.changed(&onto(names)).unwrap();
        let hosts = BTreeSet::from_iter(map.hosts_in(0));
        assert!(hosts.iter().map(|&id| &map.node(id).unwrap().name).eq(names) && is_even(&map));
    }
    let map = map.changed(&MapChange::MoveShard { shard: 0, to: "b".into() }).unwrap();
    assert_eq!(map.changed(&onto(&["a", "b"])).unwrap(), map);
}

#[test]
fn bootstrap_nodes_get_even_shares_and_what_one_leads_can_fall_on_two_others() {
    for (shards, nodes) in
        [1, 7, 32, 100, 128].into_iter().flat_map(|shards| (1..13).map(move |n| (shards, n)))
    {
        let map = BootstrapConfig { shards, ..bootstrap_config(5, nodes) }.map(1);
        let counts = map.nodes.iter().map(|node| map.shards_of(node.id).count());
        assert!(
            counts.clone().max().unwrap() - counts.min().unwrap() <= 1,
            "{shards} over {nodes}"
        );
    }
    let map = BootstrapConfig { shards: 128, ..bootstrap_config(5, 8) }.map(1);
    let transferees: std::collections::BTreeSet<_> =
        map.shards_of(0).map(|shard| map.owners(shard)[1]).collect();
    assert_eq!(transferees.len(), 2);
}

#[test]
fn nodes_that_are_added_and_those_that_give_them_shards_use_nearly_all_their_workers() {
    for first in [1, 8] {
        let mut map = BootstrapConfig { shards: 256, ..bootstrap_config(3, first) }.map(1);
        for added in first..12 {
            map = map.changed(&add(&format!("a{added}"))).unwrap();
            let nodes = map.nodes.iter().filter(|node| node.region == 0);
            for (node, workers) in nodes.flat_map(|node| [4, 8, 12, 16].map(|it| (node.id, it))) {
                let mut held = vec![0; workers];
                map.shards_of(node).for_each(|shard| held[usize::from(shard) % workers] += 1);
                let fair = held.iter().sum::<usize>().div_ceil(workers);
                assert!(held.iter().all(|&it| it <= fair + 2), "node {node}: {held:?}");
                assert!(held.iter().filter(|&&it| it == 0).count() <= workers / 4, "{held:?}");
            }
        }
    }
}

#[test]
fn a_change_costs_each_node_a_few_copies_of_the_map_however_many_nodes_there_are() {
    for nodes_per_region in [4, 8, 16] {
        let mut world = World::running(5, nodes_per_region, 1);
        world.jitter_us = 100_000;
        world.run_ms(3000);
        // This one is not told by the maker.
        world.cut = vec![(0, 7)];
        let map = world.node(0).map().unwrap().with_config(ConfigText("new".into()));
        world.step(0, |node, now_us, out| node.handle_map(now_us, map.clone(), out));
        let (nodes, mut copies) = (world.hosts.len(), 0);
        for _ in 0..200 {
            let sent = world.in_flight.iter().filter(|(.., it)| it.sent_us == world.now_us);
            copies += sent.filter(|(.., heartbeat)| heartbeat.formed.is_some()).count();
            world.run_ms(STEP_US / 1000);
        }
        assert!((0..nodes).all(|id| world.node(id).map() == Some(&map)));
        assert!(copies <= 12 * nodes, "{copies} among {nodes} nodes");
    }
}

#[test]
fn asking_again_changes_nothing() {
    let mut map = bootstrap_config(3, 2).map(1);
    let replace = MapChange::Replace { old: "n0".into(), name: "b".into(), address: "b:1".into() };
    for change in [
        add("a"),
        replace,
        MapChange::Remove { name: "n0".into() },
        MapChange::Drain { name: "a".into() },
    ] {
        let next = map.changed(&change).unwrap();
        assert_eq!((next.version, next.changed(&change).as_ref()), (map.version + 1, Ok(&next)));
        map = next;
    }
}

#[test]
fn harmful_changes_are_refused() {
    let map = bootstrap_config(3, 1).map(1);
    let error = |change| map.changed(&change).unwrap_err();
    assert!(matches!(error(MapChange::Drain { name: "n0".into() }), MapError::LastOfRegion(_)));
    assert!(matches!(error(MapChange::Remove { name: "n0".into() }), MapError::NotDrained(_)));
    assert!(matches!(error(add("n1")), MapError::NameTaken(_)));
    assert!(matches!(error(add("host2")), MapError::AddressTaken(..)));
}

#[test]
fn shards_leave_a_live_node_one_by_one_and_a_dead_one_together() {
    let mut world = World::running(3, 2, 1);
    let map =
        world.node(1).map().unwrap().changed(&MapChange::Drain { name: "n0".into() }).unwrap();
    world.step(1, |node, now_us, out| node.handle_map(now_us, map, out));
    world.run_ms(5000);
    assert_eq!(world.joining(3), 1);
    world.start(3);
    world.run_ms(5000);
    assert_eq!(world.joining(3), 1, "a restart resumes the move, and starts no other");
    world.kill(0);
    world.run_ms(5000);
    assert_eq!(world.joining(3), usize::from(SHARDS) / 2);
}

#[test]
fn a_shard_without_a_majority_holds_up_the_joining_of_no_other() {
    let mut world = World::running(3, 2, 1);
    let map =
        world.node(1).map().unwrap().changed(&MapChange::Drain { name: "n0".into() }).unwrap();
    world.step(1, |node, now_us, out| node.handle_map(now_us, map.clone(), out));
    world.run_ms(5000);
    let joined = |world: &World| world.hosts[3].disk.holdings.last().unwrap().shard;
    let others = &map.owners(joined(&world))[1..];
    others.iter().for_each(|&node| world.kill(node.into()));
    world.run_ms(5000);
    assert_eq!(world.joining(3), 2);
    assert_ne!(&map.owners(joined(&world))[1..], others);
}

/// Its owners may only be cut off from this node, and the others' moves may never end.
#[test]
fn a_shard_that_seems_to_have_no_majority_waits_for_no_other() {
    let mut world = World::running(3, 2, 1);
    let old = world.node(1).map().unwrap().clone();
    let map = old.changed(&MapChange::Drain { name: "n0".into() }).unwrap();
    let others = &map.owners(old.shards_of(0).next().unwrap())[1..];
    others.iter().for_each(|&node| world.kill(node.into()));
    world.run_ms(5000);
    world.step(3, |node, now_us, out| node.handle_map(now_us, map.clone(), out));
    world.run_ms(5000);
    assert_eq!(world.joining(3), 2);
}

#[test]
fn a_node_is_spared_its_work_as_an_owner_until_it_is_rebuilt_if_enough_others_can_do_it() {
    let mut world = World::running(3, 4, 1);
    let spared = |world: &mut World| {
        world.run_ms(5000);
        [0, 3, 6, 9].map(|id| world.node(id).spared_owners(world.now_us))
    };
    let (nobody, first) = ([(); 4].map(|()| vec![]), [(); 4].map(|()| vec![0]));
    assert_eq!(spared(&mut world), nobody);
    world.restart_with(0, Disk::default());
    assert_eq!(spared(&mut world), first);
    world.restart_with(3, Disk::default());
    assert_eq!(spared(&mut world), nobody, "two would have to do the work of four");
    world.hosts[3].disk.holdings.iter_mut().for_each(|holding| holding.is_voter = true);
    assert_eq!(spared(&mut world), first);
    world.hosts[0].disk.holdings.iter_mut().for_each(|holding| holding.is_voter = true);
    assert_eq!(spared(&mut world), nobody);
}

/// Its owners are all up, but most of them may be empty.
#[test]
fn a_repair_that_hears_no_leader_holds_up_no_other_for_good() {
    let mut world = World::running(3, 1, 1);
    world.repairs_at_once = 2;
    world.restart_with(0, Disk::default());
    world.run_ms(5000);
    world.hosts[0].disk.holdings[0].has_leader = false;
    world.run_ms(5000);
    assert_eq!(world.joining(0), 2);
    world.run_ms(60_000);
    assert_eq!(world.joining(0), 3);
}

#[test]
fn a_node_is_never_sure_of_a_map_that_a_majority_has_left_behind() {
    let mut world = World::running(3, 1, 1);
    let confirmed_us = |world: &World| world.node(2).map_confirmed_us(world.now_us).unwrap();
    assert!(confirmed_us(&world) + 1_500_000 > world.now_us);

    world.cut = vec![(0, 2), (1, 2)];
    let map = world.node(0).map().unwrap().with_config(ConfigText("revoked".into()));
    for id in [0, 1] {
        world.step(id, |node, now_us, out| node.handle_map(now_us, map.clone(), out));
    }
    let changed_us = world.now_us;
    for step in 0..1000 {
        if step == 600 {
            world.cut.clear();
        }
        world.run_ms(10);
        assert!(confirmed_us(&world) <= changed_us || world.node(2).map() == Some(&map));
    }
    assert!(confirmed_us(&world) + 1_500_000 > world.now_us);
}

/// Links are cut at random, each way by itself, and a change reaches only a majority of regions.
/// Nodes that reach no majority of any of their shards look just like removed ones, and count for
/// nothing.
#[test]
fn a_node_is_sure_of_its_map_whenever_it_reaches_a_majority_and_never_of_an_old_one() {
    for seed in 0..40 {
        let (regions, per_region) = [(3, 1), (3, 2), (5, 1), (5, 2)][seed as usize % 4];
        let mut world = World::running(regions, per_region, seed);
        let nodes = 0..world.hosts.len();
        let links = nodes.clone().flat_map(|from| nodes.clone().map(move |to| (from, to)));
        world.cut = links.filter(|_| world.draw() % 10 < 2 + seed % 7).collect();
        world.jitter_us = 200_000;
        world.run_ms(3000);

        let map = world.node(0).map().unwrap().with_config(ConfigText("revoked".into()));
        for id in nodes.clone().filter(|id| id % regions <= regions / 2) {
            world.step(id, |node, now_us, out| node.handle_map(now_us, map.clone(), out));
        }
        let cut = world.cut.clone();
        let reaches = |a, b| a == b || !cut.contains(&(a, b)) && !cut.contains(&(b, a));
        let is_seated = |id: usize| {
            let reached = |shard| map.owners(shard).iter().filter(|&&to| reaches(id, to.into()));
            map.shards_of(id as NodeId).any(|shard| reached(shard).count() > regions / 2)
        };
        let changed_us = world.now_us;
        for _ in 0..300 {
            world.run_ms(10);
            for id in nodes.clone() {
                let confirmed_us = world.node(id).map_confirmed_us(world.now_us).unwrap_or(0);
                let has_change = world.node(id).map() == Some(&map);
                assert!(confirmed_us <= changed_us || has_change, "seed {seed}, node {id}");

                let reached = nodes.clone().filter(|&to| reaches(id, to) && is_seated(to));
                let reached = BTreeSet::from_iter(reached.map(|to| to % regions));
                let is_recent = confirmed_us + 2_000_000 > world.now_us;
                let reaches_majority = is_seated(id) || reached.len() > regions / 2;
                assert!(is_recent || !reaches_majority, "seed {seed}, node {id}");
            }
        }
    }
}

/// Node 1 was replaced while it was paused, and node 2 only later. So node 1 still takes both for
/// voters, and itself for a follower.
#[test]
fn voters_that_were_replaced_in_turn_are_not_sure_of_their_map() {
    let mut world = World::running(3, 1, 1);
    world.cut = vec![(0, 1), (1, 0), (0, 2), (2, 0), (2, 3), (1, 3)];
    let replace = MapChange::Replace { old: "n1".into(), name: "n3".into(), address: "b:1".into() };
    let map = world.node(2).map().unwrap().changed(&replace).unwrap();
    world.step(2, |node, now_us, out| node.handle_map(now_us, map, out));
    for holding in &mut world.hosts[2].disk.holdings {
        holding.voters[1] = ReplicaId::on_disk(3, 1, 0, 0);
    }
    let cut_us = world.now_us;
    world.run_ms(20_000);
    for id in [1, 2] {
        let confirmed_us = world.node(id).map_confirmed_us(world.now_us);
        assert!(confirmed_us <= Some(cut_us + Node::SEATED_FOR_US), "node {id}");
    }
}
