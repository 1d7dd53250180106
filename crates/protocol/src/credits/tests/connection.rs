//! One connection's commands for many shards, each with real credits and a real room.

use std::collections::VecDeque;

use super::World;
use crate::client::Admission;
use crate::credits::{Backlog, Intake, Room};
use crate::settings::TICK_US;

/// A leader, and the one session that sends to it.
struct Shard {
    world: World,
    admission: Admission,
    intake: Intake,
    places: u64,
}

impl Shard {
    fn new() -> Shard {
        let mut world = World { held_ms: f64::INFINITY, ..World::new(1, 0) };
        world.senders[0].one_way_ms = 60;
        let (admission, intake) = Default::default();
        Shard { world, admission, intake, places: u64::MAX }
    }

    fn take(&mut self) -> bool {
        let has_place = self.places > 0;
        if has_place {
            (self.places, self.world.senders[0].waiting) =
                (self.places - 1, self.world.senders[0].waiting + 1.0);
            self.admission.note_begun();
        }
        has_place
    }

    fn pass_a_ms(&mut self, runs: u64) {
        self.world.runs_per_ms = runs;
        (0..self.world.pass(1).run_per_ms as u64).for_each(|_| self.admission.note_answer());
        let now_us = self.world.now_ms * 1000;
        if now_us.is_multiple_of(TICK_US) {
            self.admission.tick();
            let unsent = self.world.senders[0].waiting as u64;
            let backlog = Backlog { unsent, ..self.admission.backlog() };
            self.intake.tick(now_us, 0, Some(backlog), |_, _| {});
            self.places = match self.intake.take_news() {
                Some(Room::Scarce { places, .. }) => places.into(),
                _ => u64::MAX,
            };
        }
    }
}

/// One connection sends to each of 16 shards in turn, and waits at the first that has no room.
/// `story` says, by the time and the shard, how many are offered to it and how many it can run.
/// Returns the longest wait in the socket in milliseconds, and the most that is unsent at the end.
fn waits_of_a_connection(for_ms: u64, story: impl Fn(u64, u64) -> (u64, u64)) -> (u64, u64) {
    let (mut shards, mut socket) = ([(); 16].map(|()| Shard::new()), VecDeque::new());
    let mut in_socket_ms = 0;
    for now_ms in 0..for_ms {
        socket.extend((0..story(now_ms, 0).0).flat_map(|_| 0..16).map(|shard| (now_ms, shard)));
        while socket.pop_front_if(|(_, shard)| shards[*shard].take()).is_some() {}
        in_socket_ms = in_socket_ms.max(socket.front().map_or(0, |it| now_ms - it.0));
        for (number, shard) in (0..).zip(&mut shards) {
            shard.pass_a_ms(story(now_ms, number).1);
        }
    }
    (in_socket_ms, shards.iter().map(|it| it.world.senders[0].waiting as u64).fold(0, u64::max))
}

#[test]
fn leaders_that_are_slow_in_turn_hold_back_no_other_shards_commands() {
    // With no buffers the longest waits were 1.1 and 8 s within a minute, and still growing.
    for (slow_ms, every_ms, most_ms) in [(1_000, 4_000, 300), (2_000, 8_000, 2_000)] {
        let (in_socket_ms, _) = waits_of_a_connection(25_000, |now_ms, shard| {
            let is_slow = now_ms > 3_000 && (now_ms + shard * every_ms / 16) % every_ms < slow_ms;
            (4, if is_slow { 3 } else { 7 })
        });
        assert!(in_socket_ms < most_ms, "{in_socket_ms} ms, if {slow_ms} of {every_ms} are slow");
    }
}

#[test]
#[should_panic(expected = "others were held back")]
fn leaders_that_nearly_stop_in_turn_hold_back_no_other_shards_commands() {
    let (in_socket_ms, _) = waits_of_a_connection(25_000, |now_ms, shard| {
        (4, if now_ms > 3_000 && (now_ms + shard * 1_000) % 16_000 < 2_000 { 1 } else { 7 })
    });
    assert!(in_socket_ms < 1_000, "others were held back for {in_socket_ms} ms");
}

#[test]
fn a_leader_that_is_a_little_short_holds_nobody_back_until_it_could_have_shed_shards() {
    let story = |now_ms, shard| (6, if shard == 3 && now_ms > 3_000 { 5 } else { 8 });
    assert_eq!(waits_of_a_connection(10_000, story).0, 0);
}

#[test]
fn a_surge_that_lasts_waits_in_the_sockets_and_not_in_the_sessions() {
    let story = |now_ms, _| (if now_ms > 3_000 { 21 } else { 5 }, 7);
    let (_, unsent) = waits_of_a_connection(7_500, story);
    assert!(unsent < 7 * 250, "{unsent}");
}

#[test]
fn a_silent_leaders_shard_holds_two_seconds_more_or_a_fifth_of_the_timeout() {
    let places = |timeout_us| {
        let mut intake = Intake::default();
        intake.set_timeout_us(timeout_us);
        let backlog = Backlog { unanswered: 8, unsent: 8, rate: 1000, ..Backlog::default() };
        for now_us in [0, TICK_US] {
            intake.tick(now_us, 0, Some(Backlog { silent_us: 900_000, ..backlog }), |_, _| {});
        }
        let Some(Room::Scarce { places, .. }) = intake.take_news() else { panic!() };
        places
    };
    assert_eq!([60_000_000, 10_000_000, 1_000_000].map(places), [2200, 2200, 400]);
}
