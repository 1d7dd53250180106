//! Clusters that have outlived their bootstrap nodes.

use super::*;

impl World {
    /// Starts a successor for each of those nodes, and then removes and kills them.
    fn replace(&mut self, nodes: &[usize]) {
        for &old in nodes {
            let (new, region) = (self.hosts.len(), self.hosts[old].region);
            let name = format!("n{new}");
            self.hosts.push(Host { region, ..Host::default() });
            self.start(new);
            self.change_map(
                old,
                MapChange::Replace { old: format!("n{old}"), address: name.clone(), name },
            );
            self.change_map(new, MapChange::Remove { name: format!("n{old}") });
            self.kill(old);
        }
    }

    /// Empties the disk, while a mistaken operator asks the first bootstrap node for a new cluster.
    fn rebuild(&mut self, id: usize) {
        self.bootstrap_at = Some(0);
        self.restart_with(id, Disk::default());
    }

    pub(super) fn add(&mut self, region: Region) {
        let name = format!("n{}", self.hosts.len());
        self.hosts.push(Host { region, ..Host::default() });
        self.start(self.hosts.len() - 1);
        self.change_map(
            0,
            MapChange::Add { address: name.clone(), name, region: format!("r{region}") },
        );
    }

    pub(super) fn change_map(&mut self, id: usize, change: MapChange) {
        let map = self.node(id).map().unwrap().changed(&change).unwrap();
        self.step(id, |node, now_us, out| node.handle_map(now_us, map, out));
        self.run_ms(4000);
    }

    fn assert_runs_with_the_newest_map(&self, id: usize) {
        assert_eq!(self.node(id).phase(), Phase::Running);
        assert_eq!(self.node(id).map(), self.node(self.hosts.len() - 1).map());
    }
}

#[test]
fn emptied_nodes_are_found_though_no_bootstrap_node_knows_the_cluster() {
    let mut world = World::running(5, 1, 1);
    world.replace(&[0, 1, 2]);
    [3, 4, 5].into_iter().for_each(|id| world.restart_with(id, Disk::default()));
    world.run_ms(5000);
    for id in [3, 4, 5] {
        world.assert_runs_with_the_newest_map(id);
        assert_eq!(world.joining(id), usize::from(SHARDS));
    }
}

#[test]
fn a_busy_node_sends_its_map_to_a_silent_one_however_many_have_come_and_gone() {
    let mut world = World::running(1, 1, 1);
    world.replace(&[0]);
    for new in 2..45 {
        let name = format!("n{new}");
        let add = MapChange::Add { address: name.clone(), name: name.clone(), region: "r0".into() };
        world.hosts.push(Host::default());
        world.change_map(1, add);
        let mut is_told = false;
        for step in 0..1000 {
            world.hosts[1].disk.lsn += 1;
            world.run_ms(STEP_US / 1000);
            let mut sent = world.in_flight.iter().filter(|(_, to, _)| usize::from(*to) == new);
            is_told |= step > 500 && sent.any(|(.., heartbeat)| heartbeat.formed.is_some());
        }
        assert!(is_told, "{name}");
        world.change_map(1, MapChange::Drain { name: name.clone() });
        world.change_map(1, MapChange::Remove { name });
    }
}

#[test]
fn a_node_is_found_after_all_the_others_in_its_map_were_replaced() {
    let mut world = World::running(3, 1, 1);
    world.kill(0);
    world.replace(&[1, 2]);
    // Until the last heartbeats of the dead have been lost.
    world.run_ms(1000);
    world.start(0);
    world.run_ms(5000);
    world.assert_runs_with_the_newest_map(0);
}

#[test]
fn emptied_bootstrap_nodes_wait_for_their_cluster_however_long_it_is_silent() {
    for regions in [1, 3] {
        let mut world = World::running(regions, 1, 1);
        world.replace(&Vec::from_iter(1..regions));
        world.add(0);
        world.change_map(0, MapChange::Drain { name: "n0".into() });
        let all = world.hosts.len();
        (0..all).for_each(|id| world.kill(id));
        world.run_ms(1000);
        (0..regions).for_each(|id| world.restart_with(id, Disk::default()));
        world.run_ms(60_000);
        assert!((0..regions).all(|id| world.node(id).phase() == Phase::Unformed));
        assert!(world.node(0).waiting_for(world.now_us).unwrap().contains("onetrip bootstrap"));
        (regions..all).for_each(|id| world.start(id));
        world.run_ms(5000);
        world.assert_runs_with_the_newest_map(0);
    }
}

#[test]
fn a_lone_bootstrap_node_on_a_new_machine_listens_for_its_cluster() {
    let mut world = World::running(1, 1, 1);
    world.add(0);
    world.bootstrap_listen = true;
    world.rebuild(0);
    world.run_ms(5000);
    world.assert_runs_with_the_newest_map(0);
}

#[test]
fn bootstrap_nodes_with_a_new_config_start_once_the_old_cluster_has_gone() {
    let mut world = World::running(3, 1, 1);
    world.add(2);
    world.bootstrap_listen = true;
    world.bootstrap_config.shards += 1;
    world.bootstrap_at = Some(1);
    (0..3).for_each(|id| world.restart_with(id, Disk::default()));
    world.run_ms(10_000);
    assert!((0..3).all(|id| world.node(id).phase() == Phase::Unformed));
    world.kill(3);
    world.run_ms(5000);
    assert!((0..3).all(|id| world.node(id).phase() == Phase::Running));
}

/// Whichever bootstrap node is still a member, and however late it starts.
#[test]
fn bootstrap_nodes_that_are_all_empty_start_no_second_cluster_and_the_removed_stay_out() {
    for (member, removed) in [(0, [1, 2]), (1, [0, 2]), (2, [0, 1])] {
        for head_start_ms in [0, 130, 260, 390, 3000] {
            let mut world = World::running(3, 1, 1);
            world.replace(&removed);
            world.bootstrap_listen = true;
            removed.into_iter().for_each(|id| world.rebuild(id));
            world.run_ms(head_start_ms);
            world.rebuild(member);
            world.run_ms(8000);
            world.assert_runs_with_the_newest_map(member);
            assert!(removed.into_iter().all(|id| world.node(id).phase() == Phase::Unformed));
        }
    }
}

/// Nobody dials them, so nothing tells them of their cluster.
#[test]
fn removed_bootstrap_nodes_start_no_second_cluster() {
    let mut world = World::running(3, 1, 1);
    world.replace(&[0, 1, 2]);
    (0..3).for_each(|id| world.restart_with(id, Disk::default()));
    world.run_ms(60_000);
    assert!((0..3).all(|id| world.node(id).phase() == Phase::Unformed));
}

#[test]
fn a_removed_node_does_not_believe_an_old_map_that_lists_it() {
    let mut world = World::running(3, 1, 1);
    world.replace(&[0]);
    let old_map = world.node(1).map().unwrap().clone();
    world.replace(&[1]);
    world.restart_with(1, Disk::default());
    world.step(1, |node, now_us, out| node.handle_map(now_us, old_map, out));
    world.run_ms(5000);
    assert_eq!((world.node(1).map(), world.joining(1)), (None, 0));
}

#[test]
fn the_same_request_starts_no_second_cluster_on_rebuilt_nodes_that_were_all_removed() {
    let mut world = World::running(3, 1, 1);
    world.replace(&[0, 1, 2]);
    world.run_ms(1000);
    world.confirms = false;
    (0..3).for_each(|id| world.rebuild(id));
    world.run_ms(20_000);
    assert!((0..3).all(|id| world.node(id).phase() == Phase::Unformed));
}

#[test]
fn a_stranger_at_a_removed_nodes_address_proves_nothing() {
    let mut world = World::running(1, 1, 1);
    world.add(0);
    world.replace(&[0]);
    world.kill(1);
    world.start(2);
    assert_eq!(world.node(2).phase(), Phase::Checking);
    world.step(2, |node, _, out| node.handle_stranger(0, out));
    assert!(!world.hosts[2].refused);
}

#[test]
fn a_heartbeat_hardly_grows_with_the_cluster_even_while_a_region_is_down() {
    let mean_bytes = |nodes_per_region: usize| {
        let mut world = World::running(5, nodes_per_region, 1);
        (0..nodes_per_region).for_each(|number| world.kill(5 * number));
        world.run_ms(3000);
        let mut sizes = Vec::new();
        for _ in 0..100 {
            world.run_ms(STEP_US / 1000);
            let new = world.in_flight.iter().filter(|(.., it)| it.sent_us == world.now_us);
            sizes.extend(new.map(|(.., heartbeat)| crate::codec::encode(heartbeat).len()));
        }
        sizes.iter().sum::<usize>() / sizes.len()
    };
    let (small, large) = (mean_bytes(2), mean_bytes(8));
    assert!(large < small * 5 / 4, "{small} bytes among 10 nodes, and {large} among 40");
}

#[test]
fn a_busy_node_tells_of_its_log_at_once_only_to_a_few_peers() {
    let mut world = World::running(5, 8, 1);
    let mut received = [0; 40];
    for _ in 0..100 {
        world.hosts[0].disk.lsn += 1;
        world.run_ms(STEP_US / 1000);
        let sent =
            world.in_flight.iter().filter(|(.., it)| (it.from, it.sent_us) == (0, world.now_us));
        sent.for_each(|&(_, to, _)| received[usize::from(to)] += 1);
    }
    let map = world.node(0).map().unwrap();
    let mut close = map.shards_of(0).flat_map(|shard| map.owners(shard));
    assert!(close.all(|&node| node == 0 || received[usize::from(node)] >= 10), "{received:?}");
    assert!(received[1..].iter().all(|&count| count >= 2), "{received:?}");
    assert!(received.iter().sum::<usize>() < 200, "{received:?}");
}
