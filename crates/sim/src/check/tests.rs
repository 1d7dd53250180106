//! Each check fails on the smallest history that breaks its promise, and passes on its lawful
//! incoming voter.

use super::{Promise, check};
use crate::history::{Action, History, KeyKind, KeySpec, OpId, Outcome, Seen, Step};

const X: usize = 0;
const Y: usize = 1;
const LEASE: usize = 2;

/// With the time that a write is given, in sends.
struct Story(History, u64);

impl Story {
    fn new() -> Story {
        let mut history = History::default();
        let kinds = [("x", KeyKind::Text), ("y", KeyKind::Text), ("lease", KeyKind::Lease)];
        history.keys = kinds.map(|(name, kind)| KeySpec { name: name.into(), kind }).into();
        Story(history, u64::MAX)
    }

    fn send(&mut self, stream: u64, steps: &[(usize, Action)]) -> OpId {
        let steps = steps.iter().map(|&(key, action)| Step { key, action }).collect();
        let operation = self.0.add_operation(steps, None);
        let at_us = self.0.sends.len() as u64;
        self.0.record_send(operation, stream, at_us..=at_us.saturating_add(self.1));
        operation
    }

    fn answer(&mut self, operation: OpId, outcome: Outcome) {
        self.0.record_answer(self.0.operations[operation].sends[0], outcome, 50..=100, 0);
    }

    fn call(&mut self, key: usize, action: Action, seen: Seen) -> OpId {
        let operation = self.send(0, &[(key, action)]);
        self.answer(operation, Outcome::Done(vec![seen]));
        operation
    }

    fn ends(mut self, x: &[OpId], y: &[OpId]) -> Option<Promise> {
        self.call(X, Action::Read, Seen::Ledger(x.into()));
        self.call(Y, Action::Read, Seen::Ledger(y.into()));
        check(&self.0).err().map(|violation| violation.promise)
    }
}

#[test]
fn an_acknowledged_write_must_be_there_once() {
    for (ledger, broken) in
        [(&[0][..], None), (&[], Some(Promise::Durable)), (&[0, 0], Some(Promise::AtMostOnce))]
    {
        let mut story = Story::new();
        story.call(X, Action::Append, Seen::AppendedAt(0));
        assert_eq!(story.ends(ledger, &[]), broken);
    }
}

#[test]
fn only_an_unknown_write_may_turn_up() {
    for (outcome, broken) in
        [(Outcome::Unknown, None), (Outcome::TryAgain, Some(Promise::RefusalIsFinal))]
    {
        let mut story = Story::new();
        let write = story.send(1, &[(X, Action::Append)]);
        story.answer(write, outcome);
        assert_eq!(story.ends(&[write], &[]), broken);
    }
}

#[test]
fn an_unknown_write_may_turn_up_only_until_its_deadline() {
    for (sends_in_time, broken) in [(1, None), (0, Some(Promise::Deadline))] {
        let mut story = Story(Story::new().0, sends_in_time);
        let write = story.send(1, &[(X, Action::Append)]);
        story.answer(write, Outcome::Unknown);
        story.call(X, Action::Read, Seen::Ledger(Vec::new()));
        assert_eq!(story.ends(&[write], &[]), broken);
    }
}

#[test]
fn a_read_may_miss_only_a_write_that_it_overlaps() {
    for (overlaps, broken) in [(true, None), (false, Some(Promise::Serializable))] {
        let mut story = Story::new();
        let write = story.send(1, &[(X, Action::Append)]);
        if !overlaps {
            story.answer(write, Outcome::Done(vec![Seen::AppendedAt(0)]));
        }
        story.call(X, Action::Length, Seen::Length(0));
        assert_eq!(story.ends(&[write], &[]), broken);
    }
}

#[test]
fn a_pipeline_keeps_its_order() {
    for (second_stream, broken) in [(2, None), (1, Some(Promise::Serializable))] {
        let mut story = Story::new();
        let first = story.send(1, &[(X, Action::Append)]);
        let second = story.send(second_stream, &[(X, Action::Append)]);
        assert_eq!(story.ends(&[second, first], &[]), broken);
    }
}

#[test]
fn transactions_are_whole_and_in_one_order() {
    let cases = [
        (&[0, 1][..], None),
        (&[0], Some(Promise::Atomic)),
        (&[1, 0], Some(Promise::Serializable)),
    ];
    for (y, broken) in cases {
        let mut story = Story::new();
        story.send(1, &[(X, Action::Append), (Y, Action::Append)]);
        story.send(2, &[(X, Action::Append), (Y, Action::Append)]);
        assert_eq!(story.ends(&[0, 1], y), broken);
    }
}

#[test]
fn a_lease_ends_no_sooner_than_its_time_and_never_comes_back() {
    for (until_ms, comes_back, is_lawful) in
        [(100, false, true), (49, false, true), (101, false, false), (100, true, false)]
    {
        let mut story = Story::new();
        let write =
            story.call(LEASE, Action::Swap { until_ms: Some(until_ms) }, Seen::Holder(None));
        story.call(LEASE, Action::Read, Seen::Holder(None));
        story.call(LEASE, Action::Read, Seen::Holder(comes_back.then_some(write)));
        assert_eq!(story.ends(&[], &[]).is_none(), is_lawful);
    }
}

#[test]
fn a_lease_is_not_seen_once_every_clock_is_past_it() {
    for (until_ms, is_lawful) in [(50, true), (49, false)] {
        let mut story = Story::new();
        let write =
            story.call(LEASE, Action::Swap { until_ms: Some(until_ms) }, Seen::Holder(None));
        story.call(LEASE, Action::Read, Seen::Holder(Some(write)));
        assert_eq!(story.ends(&[], &[]).is_none(), is_lawful);
    }
}

#[test]
fn only_an_unanswered_write_explains_a_lease_that_vanishes_early() {
    for (takes, is_lawful) in [(2, true), (1, false)] {
        let mut story = Story::new();
        (1..=takes).for_each(|stream| _ = story.send(stream, &[(LEASE, Action::Take)]));
        for _ in 0..3 {
            story.call(LEASE, Action::Swap { until_ms: None }, Seen::Holder(None));
        }
        assert_eq!(story.ends(&[], &[]).is_none(), is_lawful);
    }
}

/// The short ones fit in any order, and the search must not try them all.
#[test]
fn sixty_concurrent_leases_are_checked_at_once() {
    for (lasting, is_lawful) in [(1, true), (2, false)] {
        let mut story = Story::new();
        let swap = |stream| [(LEASE, Action::Swap { until_ms: (stream >= lasting).then_some(60) })];
        let writes: Vec<_> = (0..60).map(|stream| story.send(stream, &swap(stream))).collect();
        writes
            .into_iter()
            .for_each(|write| story.answer(write, Outcome::Done(vec![Seen::Holder(None)])));
        assert_eq!(story.ends(&[], &[]).is_none(), is_lawful);
    }
}
