//! Faults in a minority that do not heal, with default settings on the reference topology.

use onetrip_commands::{Command, Executor, Moment};
use onetrip_protocol::ids::{NodeId, Region, Regions, Term};
use onetrip_sim::dice::Dice;
use onetrip_sim::lasting::{Lasting, Outage, RECOVERY_US};
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Hosts, Kind, Notice, Slowness, World};

const WRITE_EVERY_US: u64 = 100_000;
/// Longer than any path between healthy regions, and shorter than a client's wait before it sends
/// again.
const PROMPT_US: u64 = 500_000;
const WATCHED_US: u64 = 10_000_000;

/// Every gateway writes keys of its own.
#[derive(Default)]
struct Load {
    /// By ticket: the gateway, when it sent, and when it was told of success.
    writes: Vec<(usize, u64, Option<u64>)>,
}

impl Load {
    /// Returns the shards' leaders, each time that they changed.
    fn run(&mut self, world: &mut World, for_us: u64) -> Vec<Vec<Option<(NodeId, Term)>>> {
        let mut leaders = Vec::new();
        for _ in 0..for_us / WRITE_EVERY_US {
            for gateway in 0..world.gateways.len() {
                let key = format!("{{player{gateway}-{}}}", self.writes.len() % 7);
                let moment = Moment { now_ms: world.gateway_clock_ms(gateway), seed: 0 };
                let command = Command::parse(&["SET", &key, &"v".repeat(2_000)], moment).unwrap();
                world.submit(gateway, 1, command, self.writes.len());
                self.writes.push((gateway, world.env.now_us, None));
            }
            let until_us = world.env.now_us + WRITE_EVERY_US;
            while world.env.now_us < until_us {
                world.run_until(until_us);
                for notice in std::mem::take(&mut world.env.notices) {
                    match notice {
                        Notice::Answered(ticket, Ok(_)) => {
                            self.writes[ticket].2 = Some(world.env.now_us)
                        }
                        Notice::Broken(violation) => panic!("{violation}"),
                        _ => {}
                    }
                }
            }
            let leader = |shard| world.leader(shard).map(|(node, status)| (node, status.term));
            leaders.push((0..world.env.setup.shards).map(leader).collect());
        }
        leaders.dedup();
        leaders
    }
}

/// From [`RECOVERY_US`] after the faults, healthy regions' writes are all prompt, and leaders stay
/// put. Returns the node that leads the first shard in the end.
fn endure(setup: &Setup, faults: &[Lasting], healthy: Regions, for_us: u64) -> NodeId {
    let (mut executor, mut load) = (Executor::default(), Load::default());
    let mut world = World::new(setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    load.run(&mut world, 2_000_000);
    faults.iter().for_each(|fault| fault.begin(&mut world));
    load.run(&mut world, RECOVERY_US);

    let first = load.writes.len();
    let leaders = load.run(&mut world, for_us);
    // During an outage, a leader waits a minute before it moves for a slight gain.
    assert!(
        leaders.len() as u64 <= 1 + for_us / 60_000_000,
        "{faults:?}: leaders move: {leaders:?}"
    );
    let last = load.writes.len();
    load.run(&mut world, PROMPT_US);
    for &(gateway, sent_us, done_us) in &load.writes[first..last] {
        let is_prompt = done_us.is_some_and(|done_us| done_us < sent_us + PROMPT_US);
        let is_owed = healthy.contains(setup.gateways[gateway]);
        assert!(
            is_prompt || !is_owed,
            "{faults:?}: c{gateway} wrote at {sent_us}, and was done at {done_us:?}"
        );
    }
    let outage = Outage { faults: faults.into(), healthy };
    (0..setup.shards)
        .for_each(|shard| assert_eq!(outage.misplaced(&world, shard), None, "{faults:?}"));
    world.leader(0).expect("it is not misplaced").0
}

/// Three regions, five, five with leaders pinned to us-east, and five with two nodes each.
fn setups() -> [Setup; 4] {
    let mut pinned = Setup::calm(5);
    pinned.replica.leader_regions = Regions::NONE.with(0);
    let doubled =
        Setup { shards: 2, bootstrap_nodes: [[0, 1, 2, 3, 4]; 2].concat(), ..Setup::calm(5) };
    [Setup::calm(3), Setup::calm(5), pinned, doubled]
}

/// The leader last heard that the node was stalled, and now gets its ballots by way of a third.
#[test]
fn a_node_that_restarts_behind_a_cut_link_after_a_stall_is_served() {
    let (setup, mut executor, mut load) = (Setup::calm(3), Executor::default(), Load::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    load.run(&mut world, 7_000_000);
    let (leader, _) = world.leader(0).unwrap();
    let node = (leader + 1) % 3;
    Lasting::HungLog(node).begin(&mut world);
    load.run(&mut world, 3_000_000);
    world.machines[usize::from(node)].log_stalled_until_us = 0;
    Lasting::CutLink(leader as Region, node as Region).begin(&mut world);
    world.crash(node);
    world.start(node);
    load.run(&mut world, RECOVERY_US);
    let first = load.writes.len();
    load.run(&mut world, WATCHED_US);
    let unanswered = load.writes[first..first + 100].iter().find(|(.., done_us)| done_us.is_none());
    assert_eq!(unanswered, None);
}

/// No region reaches all others, so the lead must visit one that reaches the restarted node.
#[test]
fn a_node_that_restarts_among_cut_links_is_let_back_in() {
    for node in 0..5 {
        let (setup, mut executor, mut load) =
            (Setup::calm(5), Executor::default(), Load::default());
        let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
        load.run(&mut world, 5_000_000);
        [(0, 2), (1, 3), (3, 4)]
            .iter()
            .for_each(|&(a, b)| Lasting::CutLink(a, b).begin(&mut world));
        load.run(&mut world, RECOVERY_US);
        world.crash(node);
        world.start(node);
        load.run(&mut world, 3 * RECOVERY_US);
        assert!(!world.machines[usize::from(node)].status(0).unwrap().is_doubted, "n{node}");
        assert_eq!(load.run(&mut world, WATCHED_US).len(), 1, "the lead comes to rest");
    }
}

#[test]
fn every_region_writes_with_any_one_link_down() {
    for setup in setups() {
        let regions = Regions::all(setup.regions());
        for (a, b) in
            regions.iter().flat_map(|a| regions.iter().map(move |b| (a, b))).filter(|(a, b)| a != b)
        {
            endure(&setup, &[Lasting::CutOneWay(a, b)], regions, WATCHED_US);
            if a < b {
                endure(&setup, &[Lasting::CutLink(a, b)], regions, WATCHED_US);
            }
        }
    }
}

#[test]
fn every_region_writes_with_any_one_disk_hung() {
    for setup in setups() {
        for node in 0..setup.bootstrap_nodes.len() as NodeId {
            endure(&setup, &[Lasting::HungLog(node)], Regions::all(setup.regions()), WATCHED_US);
            endure(&setup, &[Lasting::HungStore(node)], Regions::all(setup.regions()), WATCHED_US);
        }
    }
}

#[test]
fn a_pinned_region_with_no_quorum_is_not_handed_the_lead() {
    let [_, _, pinned, _] = setups();
    // Long enough for the lead to drift to us-west, which us-east still reaches.
    endure(&pinned, &[2, 3, 4].map(|far| Lasting::CutLink(0, far)), (1..5).collect(), 100_000_000);
}

/// The leader's only quorum includes the slow node, so its log lags again and again.
#[test]
fn a_lagging_log_does_not_keep_the_lead_from_regions_that_are_cut_off() {
    for sync_us in [400_000, 600_000, 800_000] {
        let slow = Lasting::Slow(4, Slowness { cores_us: 0, sync_us, link_us: 0 });
        let faults = [slow, Lasting::CutLink(0, 2), Lasting::CutLink(0, 3)];
        endure(&setups()[2], &faults, (0..4).collect(), WATCHED_US);
    }
}

/// Its own view of the log then stands still for longer than an election timeout, again and again.
#[test]
fn a_leader_whose_disk_is_slow_but_not_stalled_hands_off_under_load() {
    for (regions, sync_us) in [(3, 700_000), (5, 600_000), (5, 950_000)] {
        let slow = Lasting::Slow(0, Slowness { cores_us: 0, sync_us, link_us: 0 });
        let healthy = (1..regions).collect();
        assert_ne!(endure(&Setup::calm(regions.into()), &[slow], healthy, WATCHED_US), 0);
    }
}

/// Slow disks everywhere make every commit take longer than an election timeout.
#[test]
fn a_stopping_leader_whose_log_lags_but_moves_hands_off() {
    for (regions, sync_us) in [(3, 600_000), (5, 500_000), (5, 700_000)] {
        let (mut setup, mut executor) = (Setup::calm(regions), Executor::default());
        setup.replica.leader_regions = Regions::NONE.with(0);
        let (mut world, mut load) =
            (World::new(&setup, Dice::new(0), &mut executor, false), Load::default());
        world.run_until(5_000_000);
        for node in 0..regions as NodeId {
            world.slow_down(node, Slowness { cores_us: 0, sync_us, link_us: 0 });
        }
        load.run(&mut world, RECOVERY_US);
        let (leader, before) = world.leader(0).unwrap();
        world.ask_to_stop(leader);
        load.run(&mut world, 15_000_000);
        let next = world.leader(0).filter(|(next, _)| *next != leader);
        let term = next.map(|(_, status)| status.term);
        assert_eq!(term, Some(before.term), "with {regions} regions and syncs of {sync_us} us");
    }
}

/// With us-west counted as up, asia looks better than sa, and without it sa looks better.
#[test]
fn leaders_do_not_trade_a_shard_while_each_in_turn_takes_a_paused_node_for_up() {
    let mut setup = Setup::calm(5);
    setup.replica.placement_delay_us = setup.replica.election_timeout_us / 3;
    endure(&setup, &[Lasting::Paused(1), Lasting::CutLink(0, 2)], Regions::NONE, WATCHED_US);
}

/// So little log is kept that eu, once cut off from the leader, needs one snapshot after another.
#[test]
fn a_region_names_a_witness_that_is_behind_rather_than_one_that_it_cannot_reach() {
    let mut setup = Setup::calm(5);
    let replica = &mut setup.replica;
    (replica.retained_log_bytes, replica.outage_log_bytes, replica.apply_delay_us) = (0, 0, 0);
    setup.weather.snapshot_us = 2_000_000;
    endure(
        &setup,
        &[Lasting::Paused(1), Lasting::CutLink(0, 2)],
        Regions::NONE.with(2),
        WATCHED_US,
    );
}

/// Only sa reaches us-east, and as the leader it would hold up the three regions that are well, or
/// lose its quorum.
#[test]
fn the_lead_does_not_go_to_a_slow_node_for_the_sake_of_a_region_with_no_majority() {
    for late_us in [50_000, 100_000, 150_000] {
        let slow =
            Lasting::Slow(4, Slowness { cores_us: late_us, sync_us: late_us, link_us: late_us });
        let faults = [slow, Lasting::CutLink(0, 1), Lasting::CutLink(0, 2), Lasting::CutLink(0, 3)];
        assert_eq!(endure(&Setup::calm(5), &faults, (1..4).collect(), WATCHED_US), 1);
    }
}

#[test]
fn a_new_leader_does_not_name_a_dead_voter_as_a_witness_again() {
    let (setup, mut executor, mut load) = (Setup::calm(5), Executor::default(), Load::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    let outage = Outage { faults: vec![Lasting::Dead(2)], healthy: Regions::all(5) };
    outage.faults[0].begin(&mut world);
    load.run(&mut world, RECOVERY_US);
    Lasting::HungStore(0).begin(&mut world);
    for _ in 0..RECOVERY_US / WRITE_EVERY_US {
        load.run(&mut world, WRITE_EVERY_US);
        if world.leader(0).is_some() {
            assert_eq!(outage.misplaced(&world, 0), None);
        }
    }
    assert_ne!(world.leader(0).unwrap().0, 0);
}

/// A leader cannot know that its log has just stalled, so it may still name other witnesses in
/// place of a slow one. That change then stays uncommitted for as long as the stall lasts.
#[test]
fn writes_stay_fast_when_the_log_stalls_while_a_slow_witness_is_replaced() {
    let (mut setup, mut writes_during_a_change) = (Setup::calm(5), 0);
    setup.replica.election_timeout_us = 2_000_000;
    for stall_after_us in (0..4_000_000).step_by(500_000) {
        let (mut executor, mut load) = (Executor::default(), Load::default());
        let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
        world.run_until(15_000_000);
        load.run(&mut world, 3_000_000);
        world.slow_down(2, Slowness { cores_us: 0, sync_us: 200_000, link_us: 0 });
        load.run(&mut world, stall_after_us);
        world.env.network.add_filter(Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL));
        load.run(&mut world, 5_000_000);
        let sent = load.writes.len();
        load.run(&mut world, 2_000_000);
        let waiting = load.writes[..sent].iter().filter(|(.., done_us)| done_us.is_none());
        assert_eq!(waiting.count(), 0, "with the stall after {stall_after_us} us");
        writes_during_a_change += world.leader(0).unwrap().1.counters.slow_quorum_changing;
    }
    assert!(writes_during_a_change > 100, "no change of witnesses was caught by the stall");
}

#[test]
fn a_node_that_stops_cleanly_beside_a_lost_minority_serves_again() {
    for (setup, kind) in setups().iter().zip([Lasting::Dead, Lasting::Paused].repeat(2)) {
        for (victim, kind) in
            (0..setup.regions()).flat_map(|it| [(it, kind), (it, Lasting::HungLog)])
        {
            let (mut executor, mut load) = (Executor::default(), Load::default());
            let mut world = World::new(setup, Dice::new(0), &mut executor, false);
            world.run_until(5_000_000);
            let regions = setup.regions();
            let is_lost =
                |region: usize| (1..=regions / 2).any(|it| (victim + it) % regions == region);
            let nodes = (0..).zip(&setup.bootstrap_nodes);
            let lost = nodes.filter(|&(_, &region)| is_lost(region.into()));
            let faults: Vec<_> = lost.map(|(node, _)| kind(node)).collect();
            faults.iter().for_each(|fault| fault.begin(&mut world));
            load.run(&mut world, RECOVERY_US);

            world.ask_to_stop(victim as NodeId);
            while world.machines[victim].process.is_some() {
                load.run(&mut world, WRITE_EVERY_US);
            }
            load.run(&mut world, victim as u64 * 1_000_000);
            world.start(victim as NodeId);
            load.run(&mut world, RECOVERY_US);
            let first = load.writes.len();
            load.run(&mut world, 1_000_000);
            let last = load.writes.len();
            load.run(&mut world, 1_000_000);
            let waiting = load.writes[first..last].iter().filter(|(.., done_us)| done_us.is_none());
            assert_eq!(waiting.count(), 0, "n{victim} beside {faults:?}");
        }
    }
}

/// On a starved thread, costly scripts can make every round that long. One tick passes in each.
fn keeps_the_lead_with_rounds_of(rounds_us: &[u64]) -> bool {
    let (setup, mut executor) = (Setup::calm(3), Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    let (leader, before) = world.leader(0).unwrap();
    for round_us in rounds_us {
        world.pause(leader);
        world.run_until(world.env.now_us + round_us);
        world.resume(leader);
        world.run_until(world.env.now_us + 1_000);
    }
    world.run_until(world.env.now_us + 2_000_000);
    world.leader(0).unwrap().1.term == before.term
}

#[test]
fn a_leader_whose_rounds_are_shorter_than_the_timeout_is_not_unseated() {
    assert!(keeps_the_lead_with_rounds_of(&[400_000; 10]));
}

#[test]
fn followers_sit_out_a_leader_s_hiccups_as_they_grow_but_not_without_end() {
    let mut rounds_us = vec![450_000, 600_000, 800_000, 800_000];
    assert!(keeps_the_lead_with_rounds_of(&rounds_us));
    rounds_us.push(2_500_000);
    assert!(!keeps_the_lead_with_rounds_of(&rounds_us));
}

/// Known issue H261. No script is stopped before it has had 10 ms of a core, which takes this long
/// on an eightieth of one. Heartbeats wait for it, since they come from the same thread.
#[test]
#[should_panic(expected = "H261")]
fn one_script_on_a_starved_thread_unseats_no_leader() {
    assert!(keeps_the_lead_with_rounds_of(&[800_000; 10]), "H261: there was an election");
}

/// The leader's last large writes reach one follower, which alone can follow it.
#[test]
fn writes_resume_in_time_when_a_busy_leader_is_left_with_one_follower() {
    for (seed, cut) in (0..32).flat_map(|seed| [(seed, 3), (seed, 4)]) {
        let (setup, mut executor, mut load) =
            (Setup::calm(5), Executor::default(), Load::default());
        let mut world = World::new(&setup, Dice::new(seed), &mut executor, false);
        load.run(&mut world, 7_000_000);
        let faults = [Lasting::Dead(1), Lasting::CutOneWay(0, 2), Lasting::CutLink(0, cut)];
        faults.iter().for_each(|fault| fault.begin(&mut world));
        for key in (0..8).map(|number| format!("save{number}")) {
            let moment = Moment { now_ms: world.gateway_clock_ms(0), seed: 0 };
            let command = Command::parse(&["SET", &key, &"v".repeat(1_000_000)], moment).unwrap();
            world.submit(0, 2, command, 0);
        }
        let first = load.writes.len();
        load.run(&mut world, RECOVERY_US);
        let is_served = load.writes[first..].iter().any(|(.., done_us)| done_us.is_some());
        assert!(is_served, "no write was answered with seed {seed} beside {faults:?}");
    }
}
