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
fn a_sound_disk_runs_once_a_majority_of_the_regions_without_its_own_vouches() {
    for (regions, may_be_down) in [(3, 0), (5, 1), (7, 2)] {
        let (mut world, last) = (World::running(regions, 1, 1), regions - 1);
        (0..may_be_down).for_each(|id| world.kill(id));
        assert!(world.accepts(last, world.hosts[last].disk.clone()));
        world.kill(may_be_down);
        world.in_flight.clear();
        assert!(!world.accepts(last, world.hosts[last].disk.clone()));
        let why = world.node(last).waiting_for(world.now_us).unwrap();
        assert!(why.contains("from: n0") && why.ends_with(&format!("n{may_be_down}")), "{why}");
        world.step(last, |node, _, out| assert!(node.trust_disk(out)));
        world.run_ms(10);
        assert!(world.hosts[last].has_run);
    }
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
fn four_regions_that_restart_together_wait_for_the_fifth_or_the_operator() {
    for is_trusted in [false, true] {
        let mut world = World::running(5, 2, 1);
        [0, 5].into_iter().for_each(|id| world.kill(id));
        world.run_ms(5000);
        world.in_flight.clear();
        let back = || (0..10).filter(|id| id % 5 != 0);
        back().for_each(|id| world.start(id));
        world.run_ms(30_000);
        assert!(back().all(|id| !world.hosts[id].has_run));
        assert!(world.node(1).waiting_for(world.now_us).unwrap().ends_with("from: n0, n5"));
        match is_trusted {
            true => {
                back().for_each(|id| world.step(id, |node, _, out| assert!(node.trust_disk(out))))
            }
            false => [0, 5].into_iter().for_each(|id| world.start(id)),
        }
        world.run_ms(1000);
        assert!(back().all(|id| world.hosts[id].has_run && !world.hosts[id].disk.has_lost_data));
    }
}

#[test]
fn two_old_copies_wait_for_the_only_peer_that_knows_better() {
    let mut world = World::running(5, 1, 1);
    let copies = [1, 2].map(|id| world.hosts[id].disk.clone());
    [3, 4].into_iter().for_each(|id| world.kill(id));
    [1, 2].into_iter().for_each(|id| _ = world.copy_then_write(id));
    (0..3).for_each(|id| world.kill(id));
    world.in_flight.clear();
    [3, 4].into_iter().for_each(|id| world.start(id));
    world.restart_with(1, copies[0].clone());
    assert!(!world.accepts(2, copies[1].clone()) && !world.hosts[1].has_run);
    world.start(0);
    world.run_ms(3000);
    assert!(world.hosts[1].disk.has_lost_data && world.hosts[2].disk.has_lost_data);
}

#[test]
fn a_restart_of_all_but_one_node_holds_up_only_the_nodes_that_share_its_shards() {
    let mut world = World::running(3, 8, 1);
    world.kill(0);
    world.in_flight.clear();
    (1..24).for_each(|id| world.start(id));
    world.run_ms(3000);
    let map = world.node(1).map().unwrap();
    for id in 1..24 {
        let shares = map.shards_of(id).any(|shard| map.owners(shard).contains(&0));
        assert_eq!(world.hosts[usize::from(id)].has_run, !shares, "n{id}");
    }
}

#[test]
fn an_added_node_that_is_no_voter_is_not_awaited() {
    for (has_run, restarted) in [(false, 1..3), (false, 0..3), (true, 1..3), (true, 0..3)] {
        let mut world = World::running(3, 1, 1);
        let add = MapChange::Add { name: "new".into(), region: "r0".into(), address: "a:1".into() };
        let map = world.node(0).map().unwrap().changed(&add).unwrap();
        world.hosts.push(Host::default());
        world.step(0, |node, now_us, out| node.handle_map(now_us, map, out));
        if has_run {
            world.start(3);
        }
        world.run_ms(5000);
        assert_eq!(world.hosts[3].has_run, has_run);
        world.kill(3);
        world.in_flight.clear();
        restarted.for_each(|id| world.start(id));
        world.run_ms(3000);
        assert!([1, 2].iter().all(|&id| world.hosts[id].has_run));
    }
}

#[test]
fn a_node_that_was_away_does_not_vouch_for_its_whole_region() {
    let mut world = World::running(3, 2, 1);
    [0, 1, 3].into_iter().for_each(|id| world.kill(id));
    let copy = world.copy_then_write(2);
    [2, 4, 5].into_iter().for_each(|id| world.kill(id));
    world.in_flight.clear();
    for id in [0, 1, 3] {
        world.start(id);
        world.step(id, |node, _, out| _ = node.trust_disk(out));
    }
    world.run_ms(2000);
    assert!(!world.accepts(2, copy));
    assert!(world.node(2).waiting_for(world.now_us).unwrap().ends_with("from: n4"));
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
    assert!(!world.accepts(2, copy), "node 1 was down for the write, so its word is not enough");
    world.step(2, |node, _, out| _ = node.trust_disk(out));
    world.run_ms(10);
    assert!(world.hosts[2].has_run);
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
fn a_disk_that_was_lost_long_ago_holds_up_no_restart_while_one_region_is_down() {
    for was_wiped in [false, true] {
        let mut world = World::running(5, 2, 1);
        if was_wiped {
            world.restart_with(6, Disk::default());
            world.run_ms(10_000);
            world.hosts[6].disk.holdings.iter_mut().for_each(|holding| holding.is_voter = true);
        }
        // The new node is given some shards of n1 and n6, but never starts.
        let add = MapChange::Add { name: "new".into(), region: "r1".into(), address: "a:1".into() };
        let map = world.node(0).map().unwrap().changed(&add).unwrap();
        world.hosts.push(Host { region: 1, ..Host::default() });
        world.step(0, |node, now_us, out| node.handle_map(now_us, map, out));
        world.run_ms(5000);
        [0, 5].into_iter().for_each(|id| world.kill(id));
        for id in [2, 7] {
            world.start(id);
            world.run_ms(60_000);
            assert!(world.hosts[id].has_run, "{was_wiped}");
        }
    }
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
        let mut told = Told::new(direct.boot);
        times_us.for_each(|sent_us| told.note(&Heartbeat { sent_us, ..heartbeat.clone() }));
        told
    };

    let sound = told(&mut (sent_us - 1..).take(3));
    assert!(!sound.is_contradicted_by(direct, lsn) && !sound.is_contradicted_by(passed_on, lsn));
    assert!(sound.is_contradicted_by(passed_on, lsn - 1), "its log has gone back");
    let gone_on = told(&mut [sent_us - 1, sent_us + 1].into_iter());
    assert!(gone_on.is_contradicted_by(direct, lsn + 1), "its log has grown again since");
    let long_cut_off = told(&mut (sent_us..).take(100_000));
    assert!(!long_cut_off.is_contradicted_by(direct, lsn));
    assert!(!Told::new(direct.boot + 1).is_contradicted_by(direct, 0), "another process");
}

#[test]
fn a_stop_waits_for_an_election_though_the_missing_voters_neighbour_runs() {
    let mut world = World::running(3, 2, 1);
    let owners = world.node(0).map().unwrap().owners(0).to_vec();
    let (missing, stopping) = (usize::from(owners[0]), usize::from(owners[1]));
    world.kill(missing);
    world.hosts[stopping].disk.holdings.iter_mut().for_each(|holding| holding.is_electing = true);
    world.run_ms(5000);
    world.step(stopping, |node, now_us, out| node.leave(now_us, out));
    world.run_ms(1000);
    assert!(!world.node(stopping).may_stop(world.now_us));
    world.hosts[stopping].disk.holdings.iter_mut().for_each(|holding| holding.is_electing = false);
    world.run_ms(500);
    assert!(world.node(stopping).may_stop(world.now_us));
}
