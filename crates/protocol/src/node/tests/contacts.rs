//! Clusters that have outlived their founders.

use super::*;

impl World {
    /// Starts a successor for each of those nodes, and then removes and kills them.
    fn replace(&mut self, nodes: &[usize]) {
        for &old in nodes {
            let (new, region) = (self.hosts.len(), self.hosts[old].region);
            let name = format!("n{new}");
            self.hosts.push(Host { region, ..Host::default() });
            self.start(new);
            self.change_map(old, MapChange::Replace { old: format!("n{old}"), address: name.clone(), name });
            self.change_map(new, MapChange::Remove { name: format!("n{old}") });
            self.kill(old);
        }
    }

    fn change_map(&mut self, id: usize, change: MapChange) {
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
fn emptied_nodes_are_found_though_no_founder_knows_the_cluster() {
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

/// Whichever founder is still a member, and however late it starts.
#[test]
fn founders_that_are_all_empty_start_no_second_cluster_and_the_removed_stay_out() {
    for (member, removed) in [(0, [1, 2]), (1, [0, 2]), (2, [0, 1])] {
        for head_start_ms in [0, 130, 260, 390, 3000] {
            let mut world = World::running(3, 1, 1);
            world.replace(&removed);
            world.founders_listen = true;
            removed.into_iter().for_each(|id| world.restart_with(id, Disk::default()));
            world.run_ms(head_start_ms);
            world.restart_with(member, Disk::default());
            world.run_ms(8000);
            world.assert_runs_with_the_newest_map(member);
            assert!(removed.into_iter().all(|id| world.node(id).phase() == Phase::Unformed));
        }
    }
}

/// Nobody dials them, so only the operator can tell them.
#[test]
fn removed_founders_start_no_second_cluster_if_one_is_told_to_join() {
    let mut world = World::running(3, 1, 1);
    world.replace(&[0, 1, 2]);
    world.hosts[1].only_joins = true;
    (0..3).for_each(|id| world.restart_with(id, Disk::default()));
    world.run_ms(5000);
    assert!((0..3).all(|id| world.node(id).phase() == Phase::Unformed));
    assert!(world.node(0).waiting_for().unwrap().ends_with("n1"));
    assert!(world.node(1).waiting_for().unwrap().contains("`join`"));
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
