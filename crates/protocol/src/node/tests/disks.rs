use super::*;

impl World {
    /// Copies a node's disk, and then has it write once more.
    fn copy_then_write(&mut self, id: usize) -> Disk {
        let copy = self.hosts[id].disk.clone();
        self.hosts[id].disk.lsn += 1;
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
fn a_node_runs_without_its_peers_and_says_for_whom_its_replicas_wait() {
    let mut world = World::running(5, 1, 1);
    (0..2).for_each(|id| world.kill(id));
    world.in_flight.clear();
    let mut disk = world.hosts[4].disk.clone();
    disk.holdings.iter_mut().for_each(|holding| holding.is_doubted = true);
    assert!(world.accepts(4, disk));
    let why = world.node(4).waiting_for(world.now_us).unwrap();
    assert!(why.contains("trust-disks") && why.ends_with("from: n0, n1"), "{why}");
    world.step(4, |node, _, out| assert!(node.trust_disk(&[], out)));
}

#[test]
fn a_node_says_for_whom_it_waits_to_lift_a_fence() {
    let mut world = World::running(3, 1, 1);
    world.kill(0);
    world.step(2, |node, _, out| assert!(!node.trust_disk(&[], out)));
    world.hosts[2].disk.holdings[0].barred = vec![crate::ids::ReplicaId(1)];
    world.run_ms(3000);
    assert_eq!(world.node(2).waiting_for(world.now_us), None, "it may be a mere election");
    world.run_ms(3000);
    let why = world.node(2).waiting_for(world.now_us).unwrap();
    assert!(why.contains("fenced") && why.ends_with("from: n0"), "{why}");
    world.step(2, |node, _, out| assert!(node.trust_disk(&[], out)));
}

#[test]
fn a_whole_cluster_restarts_by_itself() {
    for (regions, nodes_per_region) in [(1, 2), (3, 1), (5, 3), (7, 1)] {
        let mut world = World::running(regions, nodes_per_region, 1);
        world.in_flight.clear();
        (0..world.hosts.len()).for_each(|id| world.start(id));
        world.run_ms(1000);
        assert!(world.hosts.iter().all(|host| host.has_run));
    }
}

#[test]
fn two_old_copies_are_found_out_by_the_only_peer_that_knows_better() {
    let mut world = World::running(5, 1, 1);
    let copies = [1, 2].map(|id| world.hosts[id].disk.clone());
    [3, 4].into_iter().for_each(|id| world.kill(id));
    [1, 2].into_iter().for_each(|id| _ = world.copy_then_write(id));
    (0..3).for_each(|id| world.kill(id));
    world.in_flight.clear();
    [3, 4].into_iter().for_each(|id| world.start(id));
    world.restart_with(1, copies[0].clone());
    assert!(world.accepts(2, copies[1].clone()));
    world.start(0);
    world.run_ms(3000);
    assert!(world.hosts[1].disk.has_lost_data && world.hosts[2].disk.has_lost_data);
}

#[test]
fn a_peer_behind_a_cut_link_learns_of_the_disk_from_the_others() {
    let mut world = World::running(5, 1, 1);
    world.cut = vec![(4, 1), (4, 2), (4, 3)];
    let copy = world.copy_then_write(4);
    world.run_ms(1000);
    world.kill(0);
    world.cut.clear();
    assert!(!world.accepts(4, copy));
    assert!(world.hosts[4].disk.has_lost_data);
}

#[test]
fn a_large_cluster_soon_learns_of_a_disk_that_one_node_hears() {
    let mut world = World::running(5, 6, 1);
    world.cut = (1..30).map(|other| (4, other)).collect();
    let copy = world.copy_then_write(4);
    world.run_ms(1500);
    let old = Boot { id: 0, disk: world.node(4).boot().disk, lsn: copy.lsn };
    for host in world.hosts.iter().filter(|host| host.region != 4) {
        let marks = &host.disk.record.as_ref().unwrap().marks;
        assert_ne!(marks.opinion(4, old), crate::node::disks::Opinion::Vouch);
    }
}

#[test]
fn a_copy_from_before_the_bootstrap_does_not_repeat_it() {
    let mut world = World::new(bootstrap_config(3, 1), 1);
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
    assert!(world.accepts(2, copy), "node 1 was down for the write");
    world.start(0);
    world.run_ms(500);
    assert!(world.hosts[2].disk.has_lost_data);
}

#[test]
fn the_disk_of_another_cluster_is_refused_and_left_alone() {
    let (mut world, other) = (World::running(3, 1, 1), World::running(3, 1, 999));
    assert!(!world.accepts(1, other.hosts[1].disk.clone()));
    assert_eq!(
        world.hosts.iter().map(|host| host.refused).collect::<Vec<_>>(),
        [false, true, false]
    );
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

#[test]
fn a_late_objection_spares_a_node_whose_replicas_have_caught_up() {
    for is_doubted in [false, true] {
        let mut world = World::running(5, 1, 1);
        (0..3).for_each(|id| world.cut.extend([(4, id), (3, id)]));
        let mut copy = world.copy_then_write(4);
        copy.holdings.iter_mut().for_each(|holding| holding.is_doubted = is_doubted);
        world.kill(3);
        world.cut.clear();
        assert!(world.accepts(4, copy), "only node 3 knows better");
        world.hosts[4].disk.lsn += 2;
        world.cut = (0..3).map(|id| (id, 3)).collect();
        world.run_ms(500);
        world.start(3);
        world.run_ms(500);
        assert_eq!(world.hosts[4].disk.has_lost_data, is_doubted);
    }
}

#[test]
fn a_node_that_is_spared_is_not_refused_for_ever() {
    let mut world = World::running(5, 1, 1);
    (0..3).for_each(|id| world.cut.extend([(4, id), (3, id)]));
    let copy = world.copy_then_write(4);
    world.kill(3);
    world.cut.clear();
    assert!(world.accepts(4, copy), "only node 3 knows better");
    world.run_ms(500);

    // The others hear of node 3's mark before they hear that the log has passed it.
    world.cut = (0..4).map(|id| (4, id)).collect();
    world.hosts[4].disk.lsn += 2;
    world.start(3);
    world.run_ms(500);
    world.cut.clear();
    world.run_ms(5000);
    assert!(!world.hosts[4].disk.has_lost_data);
    assert!((0..4).all(|id| world.node(id).stale_peers().count() == 0));
}

#[test]
fn a_receipt_contradicts_only_a_process_that_has_forgotten_its_heartbeat_or_its_log() {
    let mut world = World::running(3, 1, 1);
    world.cut.push((2, 0));
    world.start(0);
    world.copy_then_write(2);
    let receipt = |by: usize| world.node(by).receipts().find(|it| it.0 == 2).unwrap().1;
    let (direct, passed_on, lsn) = (receipt(1), receipt(0), world.hosts[2].disk.lsn);
    let sent_us = direct.sent_us.unwrap();
    let mut actions = Vec::new();
    world.hosts[2].node.as_mut().unwrap().handle_connected(world.now_us, 1, &mut actions);
    let [Action::Send(_, heartbeat)] = &actions[..] else { panic!("{actions:?}") };
    let told = |times_us: &mut dyn Iterator<Item = u64>| {
        let mut told = Told::new(direct.boot, 0);
        times_us.for_each(|sent_us| told.note(&Heartbeat { sent_us, ..heartbeat.clone() }));
        told
    };

    let mut sound = told(&mut (sent_us - 1..).take(3));
    assert!(
        !sound.is_contradicted_by(1, direct, lsn) && !sound.is_contradicted_by(1, passed_on, lsn)
    );
    assert!(sound.is_contradicted_by(1, passed_on, lsn - 1), "its log has gone back");
    let mut gone_on = told(&mut [sent_us - 1, sent_us + 1].into_iter());
    assert!(gone_on.is_contradicted_by(1, direct, lsn + 1), "its log has grown again since");
    let mut long_cut_off = told(&mut (sent_us..).take(100_000));
    assert!(!long_cut_off.is_contradicted_by(1, direct, lsn));
    assert!(!Told::new(direct.boot + 1, 0).is_contradicted_by(1, direct, 0), "another process");
}

#[test]
fn a_stop_waits_for_a_fence_though_the_missing_voters_neighbour_runs() {
    let mut world = World::running(3, 2, 1);
    let owners = world.node(0).map().unwrap().owners(0).to_vec();
    let (missing, stopping) = (usize::from(owners[0]), usize::from(owners[1]));
    world.kill(missing);
    world.run_ms(5000);
    world.step(stopping, |node, now_us, out| node.leave(now_us, out));
    world.run_ms(1000);
    assert!(!world.node(stopping).may_stop(world.now_us));
    world.hosts[stopping].disk.holdings.iter_mut().for_each(|holding| holding.excused = 1);
    world.run_ms(500);
    assert!(world.node(stopping).may_stop(world.now_us));
}

#[test]
fn a_node_that_missed_the_rebuilds_does_not_say_that_a_majority_is_lost() {
    let mut world = World::running(5, 1, 1);
    let voters = world.bootstrapped.iter().filter(|(shard, _)| *shard == 0).map(|&(_, id)| id);
    let holding = Holding { is_voter: true, is_doubted: true, ..Holding::default() };
    world.hosts[4].disk.holdings[0] = Holding { voters: voters.collect(), ..holding };
    (0..3).for_each(|id| world.restart_with(id, Disk::default()));
    let advises_a_restore = |world: &mut World| {
        world.start(4);
        world.run_ms(2000);
        world.node(4).waiting_for(world.now_us).unwrap().contains("restore a backup")
    };
    assert!(advises_a_restore(&mut world));
    for host in &mut world.hosts[..3] {
        host.disk.holdings = vec![Holding { is_voter: true, ..Holding::default() }];
    }
    assert!(!advises_a_restore(&mut world));
}
