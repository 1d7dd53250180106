use super::*;

impl World {
    /// Copies a node's disk, and then has it write once more.
    fn copy_then_write(&mut self, id: usize) -> Disk {
        let copy = self.hosts[id].disk.clone();
        self.hosts[id].disk.stamp += 1;
        self.run_ms(300);
        copy
    }

    /// Whether the node ran on that disk, rather than setting it aside.
    fn accepts(&mut self, id: usize, disk: Disk) -> bool {
        let disk_id = disk.record.as_ref().unwrap().disk;
        self.restart_with(id, disk);
        (0..300).any(|_| {
            self.run_ms(10);
            self.hosts[id].has_run && self.node(id).boot().disk == disk_id
        })
    }
}

#[test]
fn a_disk_that_lacks_one_write_never_runs() {
    let mut world = World::running(5, 1, 1);
    let copy = world.copy_then_write(3);
    assert!(!world.accepts(3, copy));
    assert_eq!(world.joining(3), usize::from(SHARDS));
}

#[test]
fn peers_remember_across_a_restart_of_the_whole_cluster() {
    let mut world = World::running(5, 1, 1);
    let copies = [world.copy_then_write(3), world.copy_then_write(4)];
    world.in_flight.clear();
    (0..3).for_each(|id| world.start(id));
    world.restart_with(4, copies[1].clone());
    assert!(!world.accepts(3, copies[0].clone()));
    assert!(world.hosts.iter().all(|host| host.has_run));
    assert!(world.hosts[4].disk.has_lost_data && !world.hosts[0].disk.has_lost_data);
}

#[test]
fn a_sound_disk_runs_with_two_other_regions_down_but_not_with_three() {
    let mut world = World::running(5, 1, 1);
    (0..2).for_each(|id| world.kill(id));
    assert!(world.accepts(4, world.hosts[4].disk.clone()));
    world.kill(2);
    world.in_flight.clear();
    assert!(!world.accepts(4, world.hosts[4].disk.clone()));
    assert_eq!(world.node(4).phase(), Phase::Checking);
}

#[test]
fn a_wiped_peer_does_not_vouch_however_often_it_is_asked() {
    let mut world = World::running(3, 1, 1);
    let copy = world.copy_then_write(2);
    world.kill(2);
    world.in_flight.clear();
    world.restart_with(1, Disk::default());
    world.run_ms(1000);
    world.kill(0);
    world.in_flight.clear();
    assert!(!world.accepts(2, copy.clone()));
    assert!(!world.accepts(2, copy));
}

#[test]
fn a_copy_from_before_the_founding_does_not_found_again() {
    let mut world = World::new(charter(3, 1), 1);
    (0..3).for_each(|id| world.start(id));
    let copy = world.hosts[1].disk.clone();
    world.run_ms(1000);
    assert!(!world.accepts(1, copy));
}

#[test]
fn an_old_copy_is_still_known_after_the_node_has_had_another_disk() {
    let mut world = World::running(3, 1, 1);
    let copy = world.copy_then_write(1);
    world.restart_with(1, Disk::default());
    world.run_ms(2000);
    assert!(!world.accepts(1, copy));
}

#[test]
fn a_late_objection_stops_a_node_that_is_already_running() {
    let mut world = World::running(3, 1, 1);
    world.kill(1);
    let copy = world.copy_then_write(2);
    world.kill(0);
    world.in_flight.clear();
    world.start(1);
    assert!(world.accepts(2, copy), "node 1 was down for the write, so it vouches");
    world.start(0);
    world.run_ms(500);
    assert!(world.hosts[2].disk.has_lost_data);
}

#[test]
fn the_disk_of_another_cluster_is_refused_and_left_alone() {
    let (mut world, other) = (World::running(3, 1, 1), World::running(3, 1, 999));
    assert!(!world.accepts(1, other.hosts[1].disk.clone()));
    assert_eq!(world.hosts.iter().map(|host| host.refused).collect::<Vec<_>>(), [false, true, false]);
    assert_eq!(world.hosts[1].disk.record, other.hosts[1].disk.record);
}

#[test]
fn idle_nodes_save_nothing() {
    let mut world = World::running(5, 1, 1);
    world.copy_then_write(0);
    let saves = |world: &World| world.hosts.iter().map(|host| host.saves).sum::<usize>();
    let before = saves(&world);
    world.run_ms(30_000);
    assert_eq!(saves(&world), before);
}
