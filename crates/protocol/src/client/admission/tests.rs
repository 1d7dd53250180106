use std::collections::VecDeque;

use super::*;
use crate::settings::TICK_US;

fn refuses(admission: &mut Admission, pending: usize) -> bool {
    admission.refusal(&ClientSettings::default(), Now::default(), 0, pending, 0).is_some()
}

/// One period in which 100 requests are answered, each after `took_us`, and 100 more are left
/// waiting.
fn fall_behind(admission: &mut Admission, period: u64, took_us: u64) {
    (0..200).for_each(|_| admission.note_begun(0));
    (0..100).for_each(|_| admission.note_answer(0, Some(took_us)));
    admission.tick(Now { mono_us: period * PERIOD_US, wall_ms: 0 });
}

#[test]
fn a_full_log_holds_back_only_a_client_that_is_waiting_for_it() {
    let mut admission = Admission::default();
    admission.note_full(Now::default());
    assert!(refuses(&mut admission, 1));
    assert!(!refuses(&mut admission, 0));
}

#[test]
fn a_queue_that_is_draining_turns_nobody_away() {
    let mut admission = Admission::default();
    for (period, took_us) in (1..).zip([100_000, 900_000, 800_000, 700_000, 600_000, 500_000]) {
        fall_behind(&mut admission, period, took_us);
        assert!(!refuses(&mut admission, 600));
    }
}

#[test]
fn a_growing_queue_closes_the_window_and_answers_open_it() {
    let mut admission = Admission::default();
    for period in 1..=4 {
        fall_behind(&mut admission, period, period * 100_000);
        assert!(!refuses(&mut admission, 400));
    }
    (5..=12).for_each(|period| fall_behind(&mut admission, period, period * 100_000));
    assert!(refuses(&mut admission, 1200));
    let to_another_stream =
        admission.refusal(&ClientSettings::default(), Now::default(), 1, 1200, 0);
    assert_eq!(to_another_stream, None);
    // They may all still be waiting for a stalled log.
    (0..1200).for_each(|_| admission.note_answer(0, None));
    assert!(!refuses(&mut admission, 1200));
}

#[test]
fn a_queue_of_many_readers_closes_the_window_only_to_readers() {
    let (mut admission, settings) = (Admission::default(), ClientSettings::default());
    let readers = || (0..200).map(|number| crate::client::FIRST_READERS_STREAM + number);
    for period in 1..=12 {
        readers().for_each(|stream| admission.note_begun(stream));
        readers().step_by(2).for_each(|it| admission.note_answer(it, Some(period * 100_000)));
        admission.tick(Now { mono_us: period * PERIOD_US, wall_ms: 0 });
    }
    let mut refusal = |stream| admission.refusal(&settings, Now::default(), stream, 1, 0);
    assert!(readers().all(|stream| refusal(stream) == Some(Refusal::Overloaded)));
    assert_eq!(refusal(1), None);
}

/// Clients at the reference distances, and one leader that answers in order of arrival. It steps by
/// 1 ms.
struct Queueing {
    now_ms: u64,
    clients: [Admission; 5],
    /// By client: when each request was sent that is on its way out, or whose answer is on its way
    /// back.
    out: [VecDeque<u64>; 5],
    back: [VecDeque<(u64, u64)>; 5],
    queue: VecDeque<(usize, u64)>,
    /// Added to every answer's way back.
    detour_ms: u64,
}

#[derive(Debug, Default)]
struct Seen {
    answered: [u64; 5],
    refused: u64,
    longest_queue: usize,
}

impl Queueing {
    const ONE_WAY_MS: [u64; 5] = [0, 35, 45, 75, 58];

    fn new() -> Queueing {
        let (clients, out, back) = Default::default();
        Queueing { now_ms: 0, clients, out, back, queue: VecDeque::new(), detour_ms: 0 }
    }

    /// Each client offers `offered` requests a millisecond, and the leader answers `capacity` in
    /// all.
    fn run(&mut self, ms: u64, offered: usize, capacity: usize) -> Seen {
        let mut seen = Seen::default();
        for _ in 0..ms {
            self.now_ms += 1;
            (0..5).for_each(|client| self.step_client(client, offered, &mut seen));
            for (client, sent_ms) in self.queue.drain(..capacity.min(self.queue.len())) {
                self.back[client]
                    .push_back((self.now_ms + Self::ONE_WAY_MS[client] + self.detour_ms, sent_ms));
            }
            seen.longest_queue = seen.longest_queue.max(self.queue.len());
        }
        seen
    }

    fn step_client(&mut self, client: usize, offered: usize, seen: &mut Seen) {
        let (now_ms, admission) = (self.now_ms, &mut self.clients[client]);
        let now = Now { mono_us: now_ms * 1000, wall_ms: 0 };
        while let Some((_, sent_ms)) = self.back[client].pop_front_if(|(at_ms, _)| *at_ms <= now_ms)
        {
            admission.note_answer(sent_ms, Some((now_ms - sent_ms) * 1000));
            seen.answered[client] += 1;
        }
        if (now_ms + 7 * client as u64).is_multiple_of(TICK_US / 1000) {
            admission.tick(now);
        }
        for _ in 0..offered {
            if admission.refusal(&ClientSettings::default(), now, now_ms, 0, 0).is_some() {
                seen.refused += 1;
            } else {
                admission.note_begun(now_ms);
                self.out[client].push_back(now_ms);
            }
        }
        while let Some(sent_ms) =
            self.out[client].pop_front_if(|sent_ms| *sent_ms + Self::ONE_WAY_MS[client] <= now_ms)
        {
            self.queue.push_back((client, sent_ms));
        }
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
    assert!(world.clients.iter().all(|admission| admission.window.limit().is_none()));
}

#[test]
fn a_leader_that_stops_for_a_moment_costs_no_refusal() {
    for (stall_ms, phase_ms) in [(100, 0), (300, 77), (700, 130), (1_500, 40)] {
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
