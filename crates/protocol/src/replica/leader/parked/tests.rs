use onetrip_commands::transaction::AttemptId;

use super::*;
use crate::ids::Regions;
use crate::message::Request;
use crate::replica::leader::testing::{at, id, request};

/// A write that follows the one before it.
fn write(id: RequestId) -> Work {
    let request = Request { follows: [id.seq - 1].into_iter().collect(), ..request(id, "INCR x") };
    Work::Write(Write::new(request, Regions::NONE))
}

fn parked(writes: &[(u64, Seq)]) -> Parked {
    let mut parked = Parked::default();
    for &(client, seq) in writes {
        parked.park(write(id(client, seq)), Blocker::Write(id(client, seq - 1)), at(0));
    }
    parked
}

#[test]
fn a_write_displaces_only_later_ones_of_its_own_session_and_the_last_first() {
    let (mut parked, arrival) = (parked(&[(1, 3), (1, 8), (1, 9), (2, 20)]), write(id(1, 5)));
    assert!(parked.drop_a_later_write(&arrival).is_some());
    assert!(parked.holds(&write(id(1, 8))) && !parked.waits_for(&Blocker::Write(id(1, 8))));
    assert!(parked.drop_a_later_write(&arrival).is_some());
    assert!(parked.drop_a_later_write(&arrival).is_none());
    assert_eq!(parked.bytes, 2 * arrival.bytes());
}

#[test]
fn work_is_charged_for_the_memory_of_its_keys() {
    let mut request = request(id(1, 1), "GET x");
    request.command.keys = (0..10_000u16).map(|name| Key::user(&name.to_be_bytes())).collect();
    let held_bytes = size_of_val(&request.command.keys[..]);
    assert!(Work::Write(Write::new(request, Regions::NONE)).bytes() >= held_bytes);
}

#[test]
fn a_refusal_is_remembered_for_a_while_if_its_session_has_writes_parked() {
    let mut parked = parked(&[(1, 8), (2, 8)]);
    parked.note_no_room(id(1, 7), at(100));
    parked.note_no_room(id(3, 7), at(100));
    assert_eq!(Vec::from_iter(parked.refused_since(50)), [id(1, 7).session]);
    assert!(parked.refused_since(150).is_empty());
}

#[test]
fn only_the_missing_start_of_a_pipeline_is_stuck() {
    let parked = parked(&[(1, 3), (1, 4), (1, 5)]);
    assert_eq!(parked.stuck(1), [Blocker::Write(id(1, 2))]);
    assert_eq!(parked.stuck(0), []);
}

#[test]
fn a_freed_key_goes_to_plain_commands_then_decisions_then_the_oldest_lock() {
    let (mut parked, key) = (Parked::default(), Key::user(b"x"));
    for (client, takes_locks, born_ms) in [(1, true, 20), (2, true, 10), (3, false, 30)] {
        let attempt = AttemptId::new(b"x", born_ms, client, 0);
        let rank = Rank { takes_locks, age: attempt.age() };
        parked.lock_queue().wait(
            (&rank, &attempt),
            id(client, 1),
            std::slice::from_ref(&key),
            at(0),
            100,
        );
        parked.park(write(id(client, 1)), Blocker::Shards(id(client, 1)), at(0));
    }
    parked.park(write(id(4, 1)), Blocker::Lock(key.clone()), at(0));
    assert!(!parked.has_woken());

    parked.lock_queue().wake_key(&key);
    parked.wake_key(&key);
    let clients = std::iter::from_fn(|| Some(parked.take_woken()?.session()?.client));
    assert_eq!(Vec::from_iter(clients), [4, 3, 2, 1]);
}

#[test]
fn others_take_turns_with_readers_at_the_rate_limiter() {
    let mut parked = Parked::default();
    let classes = [Class::Readers; 4].into_iter().chain([Class::Plain; 2]);
    for (client, class) in (1..).zip(classes) {
        let write = Write { class, ..Write::new(request(id(client, 1), "GET x"), Regions::NONE) };
        parked.park(Work::Write(write), Blocker::LongScript, at(0));
    }
    let next = || Some(parked.take_oldest(&Blocker::LongScript)?.session()?.client);
    assert_eq!(Vec::from_iter(std::iter::from_fn(next)), [1, 5, 2, 6, 3, 4]);
    assert_eq!(parked.readers_bytes, 0);
}

#[test]
fn in_a_long_queue_sessions_take_turns_and_each_keeps_its_order() {
    let mut parked = Parked::default();
    for (client, seq) in [(2, 1), (2, 2), (2, 3), (1, 7), (1, 8)] {
        parked.park(write(id(client, seq)), Blocker::Leader, at(0));
    }
    parked.interleave_sessions(&Blocker::Leader, 4);
    for (client, seq) in [(2, 1), (1, 7), (2, 2), (1, 8), (2, 3)] {
        let next = parked.take_oldest(&Blocker::Leader).unwrap();
        assert!(next.id() == WorkId::Write(id(client, seq)), "{client}, {seq}");
    }
}
