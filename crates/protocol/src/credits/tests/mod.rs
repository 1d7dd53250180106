//! Real lanes and a real pool, around a worker that runs so many requests a millisecond.

mod connection;
mod workers;

use std::collections::{BTreeMap, VecDeque};

use super::{Ask, Backlog, Grant, Intake, Lanes, Pool, Room, Slack};
use crate::settings::TICK_US;

struct Sender {
    lanes: Lanes,
    one_way_ms: u64,
    offered_per_ms: f64,
    /// Of these it takes the share that its last grant names.
    repeats_per_ms: f64,
    waiting: f64,
    run: u64,
}

enum Message {
    Request,
    Ask(Ask),
    Grant(Grant),
}

struct World {
    now_ms: u64,
    pool: Pool,
    runs_per_ms: u64,
    senders: Vec<Sender>,
    /// By the time of arrival, each with its sender's number.
    network: BTreeMap<u64, Vec<(usize, Message)>>,
    inbox: VecDeque<(u64, usize, Message)>,
    /// Every so many asks and grants, one is lost.
    loses_one_in: u64,
    messages: u64,
    /// What a gateway keeps waiting, beyond which its sockets would stay unread.
    held_ms: f64,
}

/// Of one stretch of time.
#[derive(Debug, Default)]
struct Figures {
    run_per_ms: f64,
    longest_queue_ms: u64,
    most_waiting: f64,
}

impl World {
    /// The senders' round trips are spread from nothing, as for a node's own, to 200 ms.
    fn new(senders: u64, runs_per_ms: u64) -> World {
        let sender = |number| Sender {
            lanes: Lanes::default(),
            one_way_ms: 1 + number % 5 * 25,
            offered_per_ms: 0.0,
            repeats_per_ms: 0.0,
            waiting: 0.0,
            run: 0,
        };
        let (now_ms, pool, network, inbox, messages) = Default::default();
        let senders = (0..senders).map(sender).collect();
        let (loses_one_in, held_ms) = (50, 500.0);
        World {
            now_ms,
            pool,
            runs_per_ms,
            senders,
            network,
            inbox,
            loses_one_in,
            messages,
            held_ms,
        }
    }

    fn send(&mut self, number: usize, message: Message) {
        self.messages += u64::from(!matches!(message, Message::Request));
        if matches!(message, Message::Request) || !self.messages.is_multiple_of(self.loses_one_in) {
            let at_ms = self.now_ms + self.senders[number].one_way_ms;
            self.network.entry(at_ms).or_default().push((number, message));
        }
    }

    fn step_sender(&mut self, number: usize) {
        let (now_us, share) =
            (self.now_ms * 1000, self.runs_per_ms as f64 / self.senders.len() as f64);
        let Sender { lanes, waiting, offered_per_ms, repeats_per_ms, .. } =
            &mut self.senders[number];
        let repeats = *repeats_per_ms * f64::from(lanes.to(0).slack.0) / f64::from(Slack::FULL.0);
        *waiting = (*waiting + *offered_per_ms + repeats).min(self.held_ms * share.max(1.0));
        if now_us.is_multiple_of(TICK_US) {
            lanes.tick(now_us);
        }
        let mut messages = Vec::new();
        loop {
            while *waiting >= 1.0 && lanes.to(0).may_go_on() && lanes.take(0, 1) {
                *waiting -= 1.0;
                messages.push(Message::Request);
            }
            match (*waiting >= 1.0, lanes.to(0).waiting.is_empty()) {
                (true, true) => lanes.wait(0, 0),
                (true, false) => {}
                (false, _) => lanes.to(0).waiting.clear(),
            }
            let Some(node) = lanes.next_stirred() else { break };
            messages.extend(lanes.ask(now_us, node, *waiting as u64).map(Message::Ask));
        }
        messages.into_iter().for_each(|it| self.send(number, it));
    }

    /// Offers so many times what the worker can run.
    fn offer(&mut self, times: f64, for_ms: u64) -> Figures {
        let each = times * self.runs_per_ms.max(1) as f64 / self.senders.len() as f64;
        self.senders.iter_mut().for_each(|it| (it.offered_per_ms, it.run) = (each, 0));
        self.pass(for_ms)
    }

    fn pass(&mut self, for_ms: u64) -> Figures {
        let mut figures = Figures::default();
        for _ in 0..for_ms {
            self.now_ms += 1;
            let now_us = self.now_ms * 1000;
            for (number, message) in self.network.remove(&self.now_ms).unwrap_or_default() {
                match message {
                    Message::Grant(it) => self.senders[number].lanes.handle_grant(now_us, 0, it),
                    _ => self.inbox.push_back((self.now_ms, number, message)),
                }
            }
            let mut runs = 0;
            while runs < self.runs_per_ms
                && let Some((at_ms, number, message)) = self.inbox.pop_front()
            {
                let waited_ms = self.now_ms - at_ms;
                figures.longest_queue_ms = figures.longest_queue_ms.max(waited_ms);
                if let Message::Ask(ask) = message {
                    let grant = self.pool.grant(now_us, number as u64, ask, waited_ms * 1000);
                    self.send(number, Message::Grant(grant));
                } else {
                    (runs, self.senders[number].run) = (runs + 1, self.senders[number].run + 1);
                }
            }
            figures.run_per_ms += runs as f64 / for_ms as f64;
            (0..self.senders.len()).for_each(|number| self.step_sender(number));
            let most = self.senders.iter().map(|it| it.waiting).fold(0.0, f64::max);
            figures.most_waiting = figures.most_waiting.max(most);
        }
        figures
    }
}

#[test]
fn a_flood_keeps_the_worker_busy_and_its_queue_short_however_many_lanes_share_it() {
    for (lanes, runs_per_ms) in [(1, 30), (5, 15), (5, 200), (40, 30), (175, 30), (175, 200)] {
        let mut world = World::new(lanes, runs_per_ms);
        world.offer(0.7, 5_000);
        let onset = world.offer(10.0, 2_000);
        let flood = world.offer(10.0, 10_000);
        let story = format!("{lanes} lanes, {runs_per_ms} a ms: {onset:?}, then {flood:?}");
        assert!(onset.longest_queue_ms < 700, "{story}");
        assert!(flood.longest_queue_ms < 200, "{story}");
        assert!(flood.run_per_ms > 0.97 * runs_per_ms as f64, "{story}");
        let run = world.senders.iter().map(|it| it.run);
        let (least, most) = (run.clone().min().unwrap(), run.max().unwrap());
        assert!(most < 2 * least, "{story}: lanes had from {least} to {most}");
    }
}

#[test]
fn nothing_waits_for_credit_below_capacity_even_in_a_hiccup() {
    for lanes in [5, 40, 175] {
        let mut world = World::new(lanes, 100);
        world.offer(0.85, 5_000);
        assert!(world.pass(5_000).most_waiting < 1.0, "{lanes} lanes");
        world.runs_per_ms = 0;
        let during = world.pass(40);
        world.runs_per_ms = 100;
        assert!(during.most_waiting.max(world.pass(3_000).most_waiting) < 1.0, "{lanes} lanes");
    }
}

#[test]
fn repeats_fill_the_spare_capacity_but_not_the_queue() {
    for (lanes, load, repeats) in [(5, 0.7, 0.5), (5, 0.7, 3.0), (5, 0.2, 2.0), (175, 0.85, 1.0)] {
        let mut world = World::new(lanes, 100);
        world.offer(3.0, 5_000);
        world.senders.iter_mut().for_each(|it| it.repeats_per_ms = repeats * 100.0 / lanes as f64);
        world.offer(load, 8_000);
        let drain = world.pass(10_000);
        let story = format!("{lanes} lanes at {load}, with {repeats} of repeats: {drain:?}");
        assert!(drain.run_per_ms > 95.0 && drain.longest_queue_ms < 150, "{story}");
        let waited_for_credit_ms = drain.most_waiting / (100.0 / lanes as f64);
        assert!(waited_for_credit_ms < 20.0, "{story}");
    }
}

/// What waits is then within what the sessions hold and the door's patience, so none is refused.
#[test]
fn a_stall_of_seconds_at_seven_tenths_is_worked_off_at_nearly_the_full_rate() {
    for lanes in [5, 40] {
        let mut world = World { held_ms: f64::INFINITY, ..World::new(lanes, 100) };
        world.offer(0.7, 5_000);
        world.runs_per_ms = 0;
        world.pass(2_500);
        world.runs_per_ms = 100;
        // With no time lost, it would take 5.8 s.
        let after = world.pass(8_000);
        let longest_wait_ms = after.most_waiting / world.senders[0].offered_per_ms;
        assert!(longest_wait_ms < 3_500.0, "{lanes} lanes: {after:?}");
        assert!(world.pass(1_000).most_waiting < 1.0, "{lanes} lanes: {after:?}");
    }
}

#[test]
fn a_longer_route_is_not_taken_for_a_queue() {
    let mut world = World::new(5, 100);
    world.offer(0.7, 5_000);
    world.senders.iter_mut().for_each(|it| it.one_way_ms += 100);
    let onset = world.pass(2_000);
    assert!(onset.most_waiting < 200.0 * world.senders[0].offered_per_ms, "{onset:?}");
    assert!(world.pass(5_000).most_waiting < 1.0);
    world.offer(3.0, 5_000);
    let flood = world.pass(3_000);
    assert!(flood.run_per_ms > 97.0, "{flood:?}");
}

#[test]
fn the_pool_follows_a_worker_that_slows_down_stalls_and_recovers() {
    let mut world = World::new(5, 100);
    world.offer(3.0, 5_000);
    for runs_per_ms in [40, 100, 0, 100] {
        world.runs_per_ms = runs_per_ms;
        world.pass(2_000);
        let settled = world.pass(3_000);
        assert!(settled.run_per_ms >= 0.97 * runs_per_ms as f64, "{runs_per_ms}: {settled:?}");
        assert!(settled.longest_queue_ms < 200, "{runs_per_ms}: {settled:?}");
    }
}

#[test]
fn the_share_of_lanes_that_have_died_goes_to_the_others() {
    let mut world = World::new(40, 50);
    world.offer(3.0, 5_000);
    world.network.clear();
    world.inbox.clear();
    world.senders.truncate(5);
    world.offer(3.0, 2_000);
    assert!(world.pass(3_000).run_per_ms > 0.97 * 50.0);
}

#[test]
fn a_shortage_is_put_down_to_a_new_or_silent_leader_for_some_seconds() {
    let (mut lanes, mut intake) = (Lanes::default(), Intake::default());
    let mut is_settling = |(now_s, leader, silent_us): (u64, _, _)| {
        let backlog =
            Backlog { unanswered: 8, unsent: 8, rate: 1000, silent_us, is_lagging: false };
        intake.note_leader(now_s * 1_000_000, leader, &mut lanes);
        intake.tick(now_s * 1_000_000, 0, Some(backlog), |_, _| {});
        matches!(intake.take_news(), Some(Room::Scarce { is_settling: true, .. }))
    };
    let handoff = [(0, 0, 0), (1, 1, 0), (4, 1, 0), (5, 1, 0)];
    assert_eq!(handoff.map(&mut is_settling), [false, true, true, false]);
    let stall = [(6, 1, 300_000), (7, 1, 600_000), (10, 1, 0), (11, 1, 0)];
    assert_eq!(stall.map(&mut is_settling), [false, true, true, false]);
}
