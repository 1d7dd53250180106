use std::cell::Cell;

use foldhash::quality::SeedableRandomState;
use onetrip_resp::split_retry_after;
use tokio::sync::oneshot::error::TryRecvError;

use super::debt::PASSES_A_REFUSAL;
use super::queue::*;
use super::*;

/// Shard 0 has so much room. Shard 1 always has some to spare.
#[derive(Clone, Copy, PartialEq)]
enum Room {
    None,
    Extra,
    Some,
    Spare,
}

impl Rooms for (Room, Slack, IsSettling) {
    fn has_room(&self, shard: ShardId, _: StreamId, need: Need) -> bool {
        shard == 1 || self.0 == Room::Spare || self.0 == Room::Some && need != Need::Spare
    }

    fn has_extra_room(&self, _: ShardId, _: StreamId) -> bool {
        self.0 != Room::None
    }

    fn has_more_than(&self, ask: &Ask, ahead: Demand) -> bool {
        ask.shard == 1 || ahead.commands < PLACES
    }

    fn is_short(&self, shard: ShardId) -> bool {
        shard == 0
    }

    fn slack(&self, shard: ShardId) -> Slack {
        if shard == 1 { Slack::FULL } else { self.1 }
    }

    fn is_settling(&self, shard: ShardId) -> bool {
        shard == 0 && self.2
    }
}

type IsSettling = bool;

/// So many commands find room in shard 0 at a time, if any do.
const PLACES: usize = 16;

struct Stage {
    queue: Queue,
    room: Cell<Room>,
    slack: Slack,
    is_settling: bool,
    time: Time,
}

impl Stage {
    fn new() -> Stage {
        let timeout = Duration::from_secs(10);
        let time = Time { now: Uptime::now(), timeout, long_wait: timeout };
        let (queue, room) = (Queue::new(2, time.now), Cell::new(Room::None));
        Stage { queue, room, slack: Slack::FULL, is_settling: false, time }
    }

    fn in_debt() -> Stage {
        let mut stage = Stage::new();
        let old = stage.write();
        stage.wait_ms(3_500);
        assert!(matches!(stage.ask(old), Verdict::Refuse(_)));
        stage
    }

    fn write(&self) -> Ask {
        Ask {
            shard: 0,
            stream: StreamId(0),
            need: Need::Write,
            patience: Patience::Since(self.time.now),
            last_chance: self.time.now + Duration::from_secs(7),
            user: UserId::NODE,
            bytes: 500,
            weight: 1,
            was_called: false,
            has_turn: false,
            is_beyond_share: false,
            is_prompt: false,
            follows_refusal: false,
        }
    }

    fn repeat(&self) -> Ask {
        Ask { patience: Patience::Repeat(self.time.now), ..self.write() }
    }

    fn ask(&mut self, ask: Ask) -> Verdict {
        self.queue.ask(ask, self.time, &(self.room.get(), self.slack, self.is_settling))
    }

    fn passes(&mut self, ask: Ask) -> bool {
        matches!(self.ask(ask), Verdict::Pass)
    }

    fn queue_up(&mut self, ask: Ask) -> oneshot::Receiver<()> {
        let (Verdict::Wait(call) | Verdict::Gather(call)) = self.ask(ask) else {
            panic!("it does not wait")
        };
        call
    }

    fn wait_ms(&mut self, ms: u64) {
        self.time.now = self.time.now + Duration::from_millis(ms);
        self.queue.next_sweep = self.time.now;
        self.queue.call(self.time, &(self.room.get(), self.slack, self.is_settling));
    }
}

fn is_called(call: &mut oneshot::Receiver<()>) -> bool {
    call.try_recv() == Err(TryRecvError::Closed)
}

#[test]
fn waiters_are_called_in_order_and_no_newcomer_passes_them_but_in_another_shard() {
    let mut stage = Stage::new();
    let (first, mut calls) = (Ask { was_called: true, ..stage.write() }, Vec::new());
    for _ in 0..PLACES {
        stage.wait_ms(1);
        calls.push(stage.queue_up(stage.write()));
    }
    // It was called, found the room taken, and keeps its place.
    calls.insert(0, stage.queue_up(Ask { has_turn: true, ..first }));
    stage.room.set(Room::Some);
    calls.push(stage.queue_up(stage.write()));
    assert!(stage.passes(Ask { shard: 1, ..stage.write() }));
    stage.wait_ms(1);
    let called = Vec::from_iter(calls.iter_mut().map(is_called));
    assert_eq!(called, [&[true; PLACES][..], &[false; 2]].concat());
    stage.wait_ms(1);
    assert!(stage.passes(stage.write()));
}

#[test]
fn a_user_with_few_waiters_does_not_wait_for_anothers_many() {
    let mut stage = Stage::new();
    let mut crowd = Vec::from_iter((0..1000).map(|_| stage.queue_up(stage.write())));
    let user = UserId::fresh(true);
    stage.room.set(Room::Some);
    for _ in 0..10 {
        let mut call = stage.queue_up(Ask { user, ..stage.write() });
        stage.wait_ms(1);
        assert!(is_called(&mut call));
    }
    assert_eq!(crowd.iter_mut().position(|call| !is_called(call)), Some(10 * (PLACES - 1)));
}

#[test]
fn a_waiter_that_has_left_holds_nobody_up() {
    let mut stage = Stage::new();
    drop(stage.queue_up(stage.write()));
    stage.room.set(Room::Some);
    stage.wait_ms(1);
    assert!(stage.passes(stage.write()));
}

#[test]
fn only_a_long_wait_begins_a_debt_and_calm_ends_it() {
    let mut stage = Stage::new();
    for (calm_ms, patience_ms) in [(0, 3_500), (0, 200), (0, 200), (500, 1_000), (0, 200)] {
        stage.wait_ms(calm_ms);
        // Such refusals keep a debt going, but are no surge.
        if calm_ms > 0 {
            assert!(matches!(stage.ask(stage.repeat()), Verdict::Refuse(_)));
        }
        let ask = stage.write();
        let mut call = stage.queue_up(ask);
        stage.wait_ms(patience_ms - 1);
        assert!(!is_called(&mut call));
        stage.wait_ms(1);
        assert!(is_called(&mut call));
        assert!(stage.passes(Ask { shard: 1, ..ask }), "what has room is served, however old");
        assert!(matches!(stage.ask(ask), Verdict::Refuse(_)));
    }
    stage.wait_ms(2_000);
    let mut call = stage.queue_up(stage.repeat());
    stage.wait_ms(3_499);
    assert!(!is_called(&mut call));
}

#[test]
fn a_short_wait_begins_a_debt_only_if_a_crowd_has_it_for_long_and_longer_under_a_new_leader() {
    for (connections, seconds, is_settling, is_debt) in [
        (CROWD, 1, false, false),
        (CROWD, 2, false, true),
        (CROWD, 8, true, false),
        (CROWD, 10, true, true),
        (4, 60, false, false),
    ] {
        let mut stage = Stage { is_settling, ..Stage::new() };
        for _ in 0..4 * seconds {
            let _calls = Vec::from_iter((0..connections).map(|_| stage.ask(stage.write())));
            stage.wait_ms(250);
            stage.room.set(Room::Some);
            while !stage.queue.is_empty() {
                stage.wait_ms(0);
            }
            stage.room.set(Room::None);
        }
        assert_eq!(stage.queue.debt(0).lasts(stage.time.now), is_debt);
    }
}

#[test]
fn a_command_is_refused_well_before_its_wait_could_cost_its_connection() {
    let mut stage = Stage::new();
    stage.time.long_wait = Duration::from_secs(2);
    let ask = stage.write();
    let mut call = stage.queue_up(ask);
    stage.wait_ms(1_000);
    assert!(is_called(&mut call) && matches!(stage.ask(ask), Verdict::Refuse(_)));
}

#[test]
fn a_thread_that_is_behind_refuses_only_what_is_stale() {
    let mut stage = Stage::new();
    let ask = Ask { shard: 1, is_beyond_share: true, ..stage.write() };
    assert!(stage.passes(ask));
    stage.wait_ms(3_500);
    assert!(matches!(stage.ask(ask), Verdict::Refuse(_)));
}

#[test]
fn in_a_debt_repeats_get_the_spare_room_and_a_share_of_the_rest() {
    let mut stage = Stage::in_debt();
    stage.room.set(Room::Some);
    let mut served = 0;
    for _ in 0..100 * FAVOUR_COST {
        assert!(stage.passes(stage.write()));
        served += usize::from(stage.passes(stage.repeat()));
    }
    assert_eq!((served, stage.queue.is_empty()), (100, true));
    stage.room.set(Room::Spare);
    stage.wait_ms(300);
    assert!(stage.passes(stage.repeat()));
}

#[test]
fn repeats_get_the_share_that_their_own_shards_leader_has_time_for() {
    let mut stage = Stage { slack: Slack(Slack::FULL.0 / 5), ..Stage::in_debt() };
    stage.room.set(Room::Spare);
    stage.wait_ms(600);
    let served = [0, 1]
        .map(|shard| (0..100).filter(|_| stage.passes(Ask { shard, ..stage.repeat() })).count());
    assert_eq!(served, [20, 100]);
}

#[test]
fn in_a_surge_repeats_have_turns_for_the_refusals_but_no_more_than_new_commands_do() {
    for (refusals, turns) in [(0, 0), (REFUSALS_A_TURN / 2, 50), (10 * REFUSALS_A_TURN, 100)] {
        let mut stage = Stage::in_debt();
        let old = stage.write();
        stage.wait_ms(200);
        let mut waiting = 0;
        for _ in 0..100 {
            stage.room.set(Room::Some);
            assert!(stage.passes(Ask { has_turn: true, ..stage.write() }));
            stage.room.set(Room::None);
            (0..refusals).for_each(|_| assert!(matches!(stage.ask(old), Verdict::Refuse(_))));
            waiting +=
                (0..5).filter(|_| matches!(stage.ask(stage.repeat()), Verdict::Wait(..))).count();
        }
        assert_eq!(waiting, turns);
    }
}

#[test]
fn a_slow_shard_holds_up_only_a_few_connections_and_no_other_shards_repeats() {
    let mut stage = Stage::in_debt();
    let old = Ask { weight: TURN_COMMANDS + 1, ..stage.write() };
    stage.wait_ms(150);
    assert!((0..100).all(|_| stage.passes(Ask { shard: 1, ..stage.write() })));
    let waiting = (0..100).filter(|_| matches!(stage.ask(old), Verdict::Wait(..))).count();
    assert_eq!(waiting, WAITERS_IN_SURGE);
    stage.queue_up(stage.write());
    stage.queue_up(Ask { user: UserId::fresh(true), ..stage.write() });
    let refused = (0..100).filter(|_| matches!(stage.ask(old), Verdict::Refuse(_))).count();
    assert_eq!(refused, waiting, "no more are refused at once than have passed");
    stage.wait_ms(190);
    assert!(stage.passes(Ask { shard: 1, ..old }));
    assert!(stage.passes(Ask { shard: 1, ..stage.repeat() }));
}

#[test]
fn a_prompt_connection_passes_a_crowd_whose_commands_are_costly() {
    let mut stage = Stage::new();
    stage.room.set(Room::Extra);
    let mut crowd = Vec::from_iter((0..300).map(|_| stage.queue_up(stage.write())));
    let prompt = Ask { is_prompt: true, ..stage.write() };
    let mut call = stage.queue_up(prompt);
    stage.wait_ms(1);
    assert!(is_called(&mut call) && stage.passes(Ask { has_turn: true, ..prompt }));
    assert!(!crowd.iter_mut().any(is_called));
}

#[test]
fn a_load_waits_through_a_debt_until_its_last_chance_and_begins_none() {
    let mut stage = Stage::in_debt();
    let load = Ask { need: Need::Spare, patience: Patience::Full, ..stage.write() };
    stage.room.set(Room::Some);
    let mut call = stage.queue_up(load);
    stage.wait_ms(1_000);
    assert!(!is_called(&mut call));
    assert!((0..FAVOUR_COST).all(|_| stage.passes(stage.write())));
    stage.wait_ms(1);
    assert!(is_called(&mut call) && stage.passes(load));
    stage.wait_ms(6_000);
    assert!(matches!(stage.ask(load), Verdict::Refuse(_)));
    assert!(!stage.queue.debt(0).lasts(stage.time.now));
}

#[test]
fn refused_commands_are_told_to_stay_away_longer_the_more_they_are_but_never_for_long() {
    let mut stage = Stage::in_debt();
    stage.wait_ms(500);
    let told_ms = Vec::from_iter((0..200_000).map(|_| {
        let Verdict::Refuse(Error::TryAgain(why)) = stage.ask(stage.repeat()) else { panic!() };
        split_retry_after(why).1.expect("it says when").as_millis()
    }));
    assert!(told_ms.is_sorted());
    let some = [0, 6_000, 25_000, 45_000, 199_999].map(|at| told_ms[at]);
    assert_eq!(some, [125, 500, 2_000, 4_000, 4_000]);
}

#[test]
fn the_odd_refusal_among_many_commands_that_pass_keeps_no_surge_going() {
    for (passes, is_surging) in [(PASSES_A_REFUSAL, true), (PASSES_A_REFUSAL + 1, false)] {
        let mut stage = Stage::in_debt();
        let old = Ask {
            patience: Patience::Since(stage.time.now - Duration::from_secs(1)),
            ..stage.write()
        };
        for _ in 0..100 {
            stage.room.set(Room::Some);
            assert!((0..passes).all(|_| stage.passes(stage.write())));
            stage.room.set(Room::None);
            assert!(matches!(stage.ask(old), Verdict::Refuse(_)));
            stage.wait_ms(10);
        }
        assert_eq!(stage.queue.debt(0).is_surging(stage.time.now), is_surging);
    }
}

#[test]
fn repeats_behind_a_refusal_gather_and_are_then_refused_together() {
    let mut stage = Stage::in_debt();
    stage.wait_ms(500);
    let repeat = Ask { follows_refusal: true, ..stage.repeat() };
    let mut call = stage.queue_up(repeat);
    assert!(stage.passes(Ask { shard: 1, follows_refusal: true, ..stage.write() }));
    stage.wait_ms(GATHER_FOR.as_millis() as u64 - 1);
    assert!(!is_called(&mut call));
    stage.wait_ms(1);
    assert!(is_called(&mut call) && stage.queue.is_empty());
    let next = Ask { follows_refusal: true, has_turn: true, ..stage.repeat() };
    assert!([repeat, next].iter().all(|&ask| matches!(stage.ask(ask), Verdict::Refuse(_))));
}

#[test]
fn input_has_waited_since_it_was_first_seen() {
    let (start, mut backlog) = (Uptime::now(), Backlog::default());
    let at = |ms| start + Duration::from_millis(ms);
    for (ms, arrived_bytes) in [(0, 100), (10, 150), (500, 300)] {
        backlog.note(at(ms), Duration::from_secs(10), || arrived_bytes);
    }
    assert_eq!([100, 101, 301].map(|end| backlog.since(end)), [Some(at(0)), Some(at(500)), None]);
}

#[test]
fn a_refused_token_is_known_at_its_repeat() {
    let refused = RefusedTokens::new(1 << 20, SeedableRandomState::fixed());
    assert!(!refused.has(b"token"));
    refused.note(b"token");
    assert!(refused.has(b"token"));
}
