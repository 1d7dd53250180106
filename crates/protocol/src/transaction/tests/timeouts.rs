//! What callers are told, and when, if no shard answers.

use onetrip_commands::transaction::{Step, StepReply};
use onetrip_commands::{Command, Moment};

use super::{SHARDS, Wire};
use crate::client::{Completion, Failure, Path};
use crate::ids::Now;
use crate::settings::ClientSettings;
use crate::transaction::{Coordinator, Token};

const TIMEOUT_US: u64 = 10_000_000;

fn submit(words: &[&str], settings: ClientSettings) -> (Coordinator<usize>, Wire) {
    let (mut coordinator, mut wire) = (Coordinator::new(0, SHARDS, settings), Wire::default());
    let command = Command::parse(words, Moment::default()).unwrap();
    coordinator.submit(Now::default(), 0, command, 0, &mut wire);
    wire.answer_checks(Now::default(), &mut coordinator);
    (coordinator, wire)
}

fn tick(coordinator: &mut Coordinator<usize>, wire: &mut Wire, mono_us: u64) {
    coordinator.tick(Now { mono_us, ..Now::default() }, &|_| false, wire);
}

#[test]
fn a_read_that_is_being_decided_as_its_time_ends_may_be_tried_again() {
    for (verb, is_unknown) in [("MGET", false), ("DEL", true)] {
        let settings = ClientSettings { leaders_assist: false, ..ClientSettings::default() };
        let (mut coordinator, mut wire) = submit(&[verb, "a", "b"], settings);
        let Some((_, _, Token::Step(lock))) = wire.sent.pop() else { panic!("it locks a key") };
        let reply = StepReply::Granted(Vec::new()).encode();
        coordinator.handle(
            Now::default(),
            lock,
            Ok(Completion { reply, path: Path::Fast }),
            &mut wire,
        );
        tick(&mut coordinator, &mut wire, TIMEOUT_US);
        let why = "the deciding shard did not answer in time";
        let expected = if is_unknown { Failure::Unknown(why) } else { Failure::TryAgain(why) };
        assert!(matches!(wire.finished[..], [(0, Err(failure))] if failure == expected), "{verb}");
    }
}

#[test]
fn no_write_is_given_up_before_its_deadline_when_the_timeout_is_lowered() {
    // The first is being decided, and the second has been passed on to its shard's session.
    for words in [["DEL", "a", "b"], ["SET", "a", "1"]] {
        let (mut coordinator, mut wire) = submit(&words, ClientSettings::default());
        coordinator.settings.give_up_after_us = TIMEOUT_US / 10;
        tick(&mut coordinator, &mut wire, TIMEOUT_US - 1);
        assert!(wire.finished.is_empty(), "{words:?}");
        tick(&mut coordinator, &mut wire, TIMEOUT_US);
        assert!(matches!(wire.finished[..], [(0, Err(Failure::Unknown(_)))]), "{words:?}");
    }
}

/// The cutoff for a long life would take plain writes off the fast path.
#[test]
fn only_an_attempt_that_may_wait_asks_for_most_of_a_short_timeout() {
    let life_ms = |give_up_after_us, is_busy| {
        let settings = ClientSettings { give_up_after_us, ..ClientSettings::default() };
        let (mut coordinator, mut wire) = (Coordinator::new(0, SHARDS, settings), Wire::default());
        let trade = Command::parse(&["DEL", "a", "b"], Moment::default()).unwrap();
        trade.keys.iter().filter(|_| is_busy).for_each(|key| coordinator.hot_keys.note_busy(key));
        coordinator.submit(Now::default(), 0, trade, 0, &mut wire);
        wire.answer_checks(Now::default(), &mut coordinator);
        Step::heading(&wire.sent[0].1).unwrap().id.life_ms()
    };
    assert_eq!([life_ms(1_000_000, false), life_ms(1_000_000, true)], [625, 961]);
    assert_eq!([life_ms(TIMEOUT_US, false), life_ms(TIMEOUT_US, true)], [6_241; 2]);
}
