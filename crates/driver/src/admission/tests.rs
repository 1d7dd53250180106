use std::collections::{BTreeMap, VecDeque};

use onetrip_protocol::settings::TICK_US;

use super::*;
use crate::UserId;

const SHARD: Option<ShardId> = Some(0);

/// Nodes at the reference distances, and one leader that answers in order of arrival. It steps by
/// 1 ms.
struct Queueing {
    now_ms: u64,
    clients: [Admission; 5],
    /// By client: the sends that are on their way out, and the answers on their way back, each with
    /// the time at which it arrives.
    out: [VecDeque<Send>; 5],
    back: [VecDeque<(u64, Send)>; 5],
    queue: VecDeque<Send>,
    /// Added to every answer's way back.
    detour_ms: u64,
    /// What was refused and is to be sent again, by when. `None` if nothing is.
    repeats: Option<BTreeMap<u64, Vec<Send>>>,
    /// The stream of the command with each number.
    stream_of: Box<dyn Fn(u64) -> StreamId>,
    commands: u64,
    /// Every send of this client fails.
    cut_off: Option<usize>,
}

#[derive(Clone, Copy)]
struct Send {
    client: usize,
    number: u64,
    stream: StreamId,
    first_sent_ms: u64,
    sent_ms: u64,
}

#[derive(Debug, Default)]
struct Seen {
    answered: [u64; 5],
    refused: u64,
    /// Those of them whose numbers are multiples of seven.
    refused_sevenths: u64,
    was_refused: [bool; 5],
    longest_queue: usize,
}

impl Queueing {
    const ONE_WAY_MS: [u64; 5] = [0, 35, 45, 75, 58];

    fn new() -> Queueing {
        let (out, back, queue) = Default::default();
        Queueing {
            now_ms: 0,
            clients: [(); 5].map(|()| Admission::new(1, 16 << 20, SeedableRandomState::fixed())),
            out,
            back,
            queue,
            detour_ms: 0,
            repeats: None,
            stream_of: Box::new(StreamId),
            commands: 0,
            cut_off: None,
        }
    }

    /// Each client offers `offered` requests a millisecond, and the leader answers `capacity` in
    /// all.
    fn run(&mut self, ms: u64, offered: usize, capacity: usize) -> Seen {
        let mut seen = Seen::default();
        for _ in 0..ms {
            self.now_ms += 1;
            (0..5).for_each(|client| self.step_client(client, offered, &mut seen));
            let due = self.repeats.as_mut().and_then(|repeats| repeats.remove(&self.now_ms));
            due.into_iter().flatten().for_each(|send| self.send(send, &mut seen));
            for send in self.queue.drain(..capacity.min(self.queue.len())) {
                let at_ms = self.now_ms + Self::ONE_WAY_MS[send.client] + self.detour_ms;
                self.back[send.client].push_back((at_ms, send));
            }
            seen.longest_queue = seen.longest_queue.max(self.queue.len());
        }
        seen
    }

    fn step_client(&mut self, client: usize, offered: usize, seen: &mut Seen) {
        let (now_ms, admission) = (self.now_ms, &self.clients[client]);
        while let Some((_, send)) = self.back[client].pop_front_if(|(at_ms, _)| *at_ms <= now_ms) {
            let took_us = (now_ms - send.sent_ms) * 1000;
            admission.end(SHARD, Place::new(send.stream, 0), false, Some((Path::Ordered, took_us)));
            seen.answered[client] += 1;
        }
        if (now_ms + 7 * client as u64).is_multiple_of(TICK_US / 1000) {
            admission.tick(Now { mono_us: now_ms * 1000, wall_ms: now_ms, slept_us: 0 });
        }
        for _ in 0..offered {
            self.commands += 1;
            let (number, stream) = (self.commands, (self.stream_of)(self.commands));
            self.send(Send { client, number, stream, first_sent_ms: now_ms, sent_ms: 0 }, seen);
        }
        let has_arrived = |send: &mut Send| send.sent_ms + Self::ONE_WAY_MS[client] <= now_ms;
        while let Some(send) = self.out[client].pop_front_if(has_arrived) {
            self.queue.push_back(send);
        }
    }

    fn send(&mut self, send: Send, seen: &mut Seen) {
        let (admission, name) = (&self.clients[send.client], send.number.to_le_bytes());
        let fails = self.cut_off == Some(send.client);
        if fails {
            admission.begin(SHARD, Place::new(send.stream, 0));
            admission.end(SHARD, Place::new(send.stream, 0), false, None);
        }
        if fails || admission.may_refuse() {
            if fails || admission.refuses(SHARD, send.stream, &name) {
                seen.was_refused[send.client] = true;
                seen.refused += 1;
                seen.refused_sevenths += u64::from(send.number.is_multiple_of(7));
                let again_ms =
                    self.now_ms + ((self.now_ms - send.first_sent_ms) / 2).clamp(50, 2_000);
                self.repeats.iter_mut().for_each(|it| it.entry(again_ms).or_default().push(send));
                return;
            }
            admission.admit(SHARD, &name);
        }
        admission.begin(SHARD, Place::new(send.stream, 0));
        self.out[send.client].push_back(Send { sent_ms: self.now_ms, ..send });
    }
}

#[test]
fn twice_too_much_keeps_the_leader_busy_its_queue_short_and_the_shares_even() {
    let mut world = Queueing::new();
    world.run(2_000, 1, 10);
    let onset = world.run(6_000, 4, 10);
    assert!(onset.longest_queue < 10 * 1_600, "{onset:?}");
    assert!(onset.answered.iter().sum::<u64>() > 59_000, "{onset:?}");

    let steady = world.run(10_000, 4, 10);
    assert!(steady.longest_queue < 10 * 80, "{steady:?}");
    assert!(steady.answered.iter().sum::<u64>() > 99_000, "{steady:?}");
    assert!(steady.answered.iter().all(|&answered| answered > 16_000), "{steady:?}");

    world.run(500, 1, 10);
    assert_eq!(world.run(1_500, 1, 10).refused, 0);
    assert!(world.clients.iter().all(|admission| !admission.may_refuse()));
}

#[test]
fn only_a_region_that_was_cut_off_is_refused_for_its_repeats() {
    let mut world = Queueing { repeats: Some(BTreeMap::new()), ..Queueing::new() };
    world.run(2_000, 1, 8);
    world.cut_off = Some(1);
    world.run(30_000, 1, 8);
    world.cut_off = None;
    let back = world.run(25_000, 1, 8);
    assert_eq!(back.was_refused, [false, true, false, false, false]);
    assert!(back.longest_queue < 8 * 100, "{back:?}");
    assert_eq!(world.run(2_000, 1, 8).refused, 0);
}

#[test]
fn a_leader_that_stops_for_a_moment_costs_no_refusal() {
    for (stall_ms, phase_ms) in [(100, 0), (300, 77), (700, 130), (1_500, 40), (2_500, 90)] {
        let mut world = Queueing::new();
        world.run(2_000 + phase_ms, 2, 12);
        assert_eq!(
            world.run(stall_ms, 2, 0).refused + world.run(10_000, 2, 12).refused,
            0,
            "{stall_ms} ms"
        );
    }
}

#[test]
fn a_leader_that_stops_again_and_again_with_little_to_spare_costs_no_refusal() {
    let mut world = Queueing::new();
    world.run(2_000, 2, 12);
    for round in 0..40 {
        // It wakes by degrees, as a machine does whose threads get their cores back one by one.
        let stages = [(300, 0), (200, 4), (200, 8), (2_500 + 37 * round, 12)];
        assert_eq!(
            stages.map(|(ms, capacity)| world.run(ms, 2, capacity).refused),
            [0; 4],
            "round {round}"
        );
    }
}

#[test]
fn a_leader_that_has_half_its_capacity_for_two_seconds_costs_no_refusal() {
    let mut world = Queueing::new();
    world.run(2_000, 2, 14);
    assert_eq!(world.run(2_000, 2, 7).refused + world.run(10_000, 2, 14).refused, 0);
}

#[test]
fn load_that_leaps_but_fits_costs_no_refusal() {
    let mut world = Queueing::new();
    assert_eq!([0, 1, 3, 0, 9].map(|offered| world.run(3_000, offered, 45).refused), [0; 5]);
}

#[test]
fn a_route_that_grows_longer_costs_no_refusal() {
    let mut world = Queueing::new();
    world.run(2_000, 2, 12);
    world.detour_ms = 400;
    assert_eq!(world.run(30_000, 2, 12).refused, 0);
}

#[test]
fn a_slight_shortage_that_lasts_ends_in_a_short_queue_too() {
    let mut world = Queueing::new();
    world.run(2_000, 4, 25);
    let onset = world.run(20_000, 4, 19);
    assert!(onset.longest_queue < 19 * 500, "{onset:?}");
    let steady = world.run(10_000, 4, 19);
    assert!(steady.longest_queue < 19 * 150, "{steady:?}");
    assert!(steady.answered.iter().sum::<u64>() > 188_000, "{steady:?}");
}

#[test]
fn pauses_under_overload_leave_the_leader_busy() {
    let mut world = Queueing::new();
    world.run(2_000, 1, 10);
    world.run(6_000, 4, 10);
    for round in 0..10 {
        world.run(300, 4, 0);
        let seen = world.run(2_000 + 37 * round, 4, 10);
        assert!(seen.answered.iter().sum::<u64>() > 9 * (2_000 + 37 * round), "{seen:?}");
    }
}

#[test]
fn a_long_queue_that_never_drains_is_shed_in_the_end() {
    let mut world = Queueing::new();
    world.run(2_000, 2, 10);
    assert_eq!(world.run(1_500, 2, 0).refused + world.run(800, 2, 10).refused, 0);
    world.run(10_000, 2, 10);
    let later = world.run(5_000, 2, 10);
    assert!(later.longest_queue < 10 * 1_100, "{later:?}");
}

#[test]
fn a_new_leader_that_starts_slowly_after_a_long_pause_costs_no_refusal() {
    for pause_ms in [600, 1_500, 2_500] {
        let mut world = Queueing::new();
        world.run(2_000, 2, 13);
        let stages = [(pause_ms, 0), (1_200, 6), (20_000, 13)];
        let refused = stages.map(|(ms, capacity)| world.run(ms, 2, capacity).refused);
        assert_eq!(refused, [0; 3], "{pause_ms} ms");
    }
}

#[test]
fn twice_too_much_from_the_start_ends_in_a_short_queue_that_stays_short() {
    let mut world = Queueing::new();
    let onset = world.run(4_000, 4, 10);
    assert!(onset.longest_queue < 10 * 1_600, "{onset:?}");
    let steady = world.run(60_000, 4, 10);
    assert!(steady.longest_queue < 10 * 100, "{steady:?}");
    assert!(steady.answered.iter().sum::<u64>() > 594_000, "{steady:?}");
}

#[test]
fn a_route_that_grows_longer_under_overload_does_not_keep_the_refusals_going() {
    let mut world = Queueing::new();
    world.run(6_000, 4, 12);
    world.detour_ms = 200;
    world.run(20_000, 2, 12);
    assert_eq!(world.run(2_000, 2, 12).refused, 0);
}

/// Served strictly in order of age, no command would wait for more than 10 s. Left to chance, some
/// wait until the repeats have drained, which takes 30.
#[test]
fn the_oldest_repeats_go_first() {
    let mut world = Queueing { repeats: Some(BTreeMap::new()), ..Queueing::new() };
    world.run(10_000, 4, 10);
    world.run(10_000, 1, 10);
    let waiting = world.repeats.iter().flatten().flat_map(|(_, sends)| sends);
    let (old, young): (Vec<&Send>, _) = waiting.partition(|send| send.first_sent_ms < 4_000);
    assert!(old.is_empty() && young.len() > 10_000, "{} old, {} young", old.len(), young.len());
    world.run(13_000, 1, 10);
    assert_eq!(world.run(1_000, 1, 10).refused, 0);
}

#[test]
fn a_user_or_a_connection_that_overloads_a_shard_is_refused_alone() {
    let (greedy, modest, hog) = (UserId::fresh(true), UserId::fresh(true), StreamId(1));
    let users = move |number: u64| if number.is_multiple_of(7) { modest } else { greedy };
    let cases: [Box<dyn Fn(u64) -> StreamId>; 2] = [
        Box::new(move |number| users(number).fresh_stream()),
        Box::new(move |number| if number.is_multiple_of(7 * 3) { StreamId(2) } else { hog }),
    ];
    let [by_user, by_connection] = cases.map(|stream_of| {
        let mut world = Queueing { stream_of, ..Queueing::new() };
        world.run(4_000, 4, 10);
        (world.run(8_000, 4, 10), world)
    });
    assert!(by_user.0.refused > 0 && by_user.0.refused_sevenths == 0, "{:?}", by_user.0);
    let admission = &by_connection.1.clients[1];
    (0..100).for_each(|_| _ = admission.begin(SHARD, Place::new(hog, 0)));
    assert_eq!([hog, StreamId(2)].map(|it| admission.refuses(SHARD, it, b"new")), [true, false]);
}

#[test]
fn local_reads_after_a_busy_time_are_not_taken_for_a_cut() {
    let mut world = Queueing::new();
    world.run(2_000, 1, 10);
    world.run(1_000, 0, 10);
    for _ in 0..1_000 {
        world.clients[1].begin(SHARD, Place::new(StreamId(1), 0));
        world.clients[1].end(SHARD, Place::new(StreamId(1), 0), true, Some((Path::Local, 100)));
    }
    world.run(5_000, 0, 10);
    assert!(!world.clients[1].may_refuse());
}

#[test]
fn a_node_that_lost_its_clients_in_a_cut_is_not_overloaded() {
    let mut world = Queueing::new();
    world.run(2_000, 1, 10);
    world.cut_off = Some(1);
    world.run(6_000, 1, 10);
    world.run(1_000, 0, 10);
    assert!(!world.clients[1].tick(Now { mono_us: 9_000_000, wall_ms: 9_000, slept_us: 0 }));
    assert!(world.clients[1].may_refuse(), "their repeats may still come");
}

#[test]
fn a_slow_bulk_load_on_one_connection_is_not_refused() {
    let (mut world, mut seen, mut room) = (Queueing::new(), Seen::default(), 20_000);
    let send = Send { client: 2, number: 0, stream: StreamId(1), first_sent_ms: 0, sent_ms: 0 };
    let mut answered = 0;
    for _ in 0..20_000 {
        (0..room).for_each(|_| world.send(send, &mut seen));
        room = world.run(1, 0, 10).answered[2];
        answered += room;
    }
    assert_eq!(seen.refused, 0);
    assert!(answered > 195_000, "{answered}");
}

#[test]
fn applications_that_catch_up_after_a_stall_cost_no_refusal() {
    for stall_ms in [500, 800] {
        let mut world = Queueing::new();
        let stages = [(2_000, 2), (stall_ms, 0), (stall_ms, 4), (6_000, 2)];
        assert_eq!(stages.map(|(ms, offered)| world.run(ms, offered, 12).refused), [0; 4]);
    }
}

#[test]
fn a_pause_just_as_the_load_leaps_costs_no_refusal() {
    for phase_ms in [0, 50, 100, 150] {
        let mut world = Queueing::new();
        world.run(2_000 + phase_ms, 1, 14);
        let stages = [(300, 0), (200, 5), (6_000, 14)];
        assert_eq!(stages.map(|(ms, capacity)| world.run(ms, 2, capacity).refused), [0; 3]);
    }
}

#[test]
fn refusals_end_soon_after_a_sick_leader_is_replaced_by_a_near_or_a_far_one() {
    for (detour_ms, sick_ms, soon_ms) in [(0, 8_000, 1_000), (150, 12_000, 4_000)] {
        let mut world = Queueing::new();
        world.run(2_000, 4, 30);
        assert!(world.run(sick_ms, 4, 8).refused > 0);
        world.detour_ms = detour_ms;
        world.run(soon_ms, 4, 30);
        assert_eq!(world.run(2_000, 4, 30).refused, 0, "{detour_ms} ms further away");
    }
}

#[test]
fn news_of_a_leader_keeps_its_distance_from_passing_for_a_queue() {
    for detour_ms in [0, 20, 40, 70, 100, 150, 190] {
        for sick_ms in [6_000, 8_000, 9_300, 10_500, 12_000] {
            let mut world = Queueing::new();
            world.run(2_000, 4, 30);
            assert!(world.run(sick_ms, 4, 8).refused > 0);
            world.detour_ms = detour_ms;
            world.clients.iter().for_each(|admission| admission.note_new_leader(0));
            world.run(2_500, 4, 30);
            let refused = world.run(3_000, 4, 30).refused;
            assert_eq!(refused, 0, "{detour_ms} ms further away, after {sick_ms} ms");
        }
    }
}

#[test]
fn new_leaders_that_are_overloaded_too_end_with_a_short_queue() {
    let mut world = Queueing::new();
    world.run(2_000, 1, 10);
    for _ in 0..5 {
        world.run(6_000, 4, 10);
        world.clients.iter().for_each(|admission| admission.note_new_leader(0));
    }
    let after = world.run(15_000, 4, 10);
    assert!(after.longest_queue < 10 * 300, "{after:?}");
    let steady = world.run(10_000, 4, 10);
    assert!(steady.longest_queue < 10 * 100, "{steady:?}");
    assert!(steady.answered.iter().all(|&answered| answered > 20_000 / 3 * 2), "{steady:?}");
}
