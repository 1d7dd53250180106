use bytes::Bytes;
use onetrip_commands::Cells;

use super::*;
use crate::replica::leader::testing::{Host, at, id};
use crate::state::DedupStatus;
use crate::tokens::OpenPeriod;

fn tail() -> (Host, Tail) {
    let mut host = Host::new();
    let tail = Tail::inherit(&mut host.core, at(0));
    (host, tail)
}

fn set(cell: &str, value: Option<&'static str>) -> Effects {
    vec![(cell.into(), value.map(Bytes::from))]
}

#[test]
fn reads_see_closed_entries_and_the_open_one() {
    let (mut host, mut tail) = tail();
    tail.log_effects([set("a", Some("1")), set("b", Some("2"))].concat());
    tail.close(&mut host.core, at(0));
    tail.log_effects([set("a", None), set("c", Some("3"))].concat());
    assert_eq!(tail.over(&host.disk).get(b"a"), None);
    let mut seen = Vec::new();
    tail.over(&host.disk).scan(b"a", b"z", &mut |cell, value| {
        seen.extend([cell, value].concat());
        true
    });
    assert_eq!(seen, b"b2c3");
}

/// Whoever reads the feed can work the nonce out from its cursors.
#[test]
fn the_nonce_tells_runs_apart_and_is_not_the_salt_of_the_witnesses_lists() {
    let nonces = [1, 2].map(|boot| {
        let mut host = Host::new();
        host.core.standing.boot = boot;
        let Some(Op::Nonce(nonce)) = Tail::inherit(&mut host.core, at(0)).nonce else { panic!() };
        assert_ne!(nonce, boot);
        nonce
    });
    assert_ne!(nonces[0], nonces[1]);
}

#[test]
fn an_entry_closes_at_its_earliest_deadline_or_when_it_is_full() {
    let (mut host, mut tail) = tail();
    let (core, index) = (&mut host.core, 3);
    tail.log_effects(set("a", Some("1")));
    tail.close_by(core, at(1_234), 10_000);
    assert_eq!(tail.close_at_us(), Some(10_000));
    tail.close_by(core, at(2_000), 0);
    tail.close_by(core, at(2_000), 10_000);
    assert_eq!((tail.close_at_us(), tail.open_index(core)), (Some(2_000), index));

    core.settings.batch_bytes = 1;
    tail.close_by(core, at(2_000), 10_000);
    assert_eq!((tail.close_at_us(), tail.open_index(core)), (None, index + 1));
}

#[test]
fn an_entry_that_nobody_waits_for_follows_the_last_by_a_gap_unless_the_leader_hurries() {
    let (mut host, mut tail) = tail();
    let core = &mut host.core;
    let write_after_closing = |tail: &mut Tail, core: &mut Core, now_us| {
        tail.close(core, at(now_us));
        tail.log_effects(set("a", Some("1")));
        tail.close_by(core, at(now_us + 1), 10_000);
        tail.close_at_us().unwrap() - now_us
    };
    assert!((40_000..=50_000).contains(&write_after_closing(&mut tail, core, 0)));
    tail.close_by(core, at(5), 0);
    assert_eq!(tail.close_at_us(), Some(5));

    write_after_closing(&mut tail, core, 10_000);
    tail.hurry(core, at(12_000));
    assert_eq!(tail.close_at_us(), Some(20_000));
    assert_eq!(write_after_closing(&mut tail, core, 1_000_000), 10_000);
    assert!(write_after_closing(&mut tail, core, 1_020_000) >= 40_000);
}

#[test]
fn an_empty_entry_is_proposed_only_if_somebody_waits_for_it() {
    let (mut host, mut tail) = tail();
    let (core, late) = (&mut host.core, at(1_000_000));
    tail.close(core, at(0));
    assert!(tail.is_all_committed());

    let index = tail.close_even_if_empty(core, at(0));
    tail.close(core, at(0));
    assert!(core.raft.last_index() == index && tail.is_lagging(core, late));
    tail.handle_committed(index);
    assert!(tail.is_all_committed() && tail.has_slack(core, late));
}

#[test]
fn a_reply_too_long_for_the_state_has_a_cell_until_its_write_is_complete() {
    let (host, mut tail) = tail();
    let long = Bytes::from(vec![7; replies::room_bytes(&host.core)]);
    replies::log(&host.core, &mut tail, id(1, 1), 0, long.clone());
    assert_eq!(tail.state().dedup_status(id(1, 1)), DedupStatus::Stored);
    assert_eq!(replies::read_stored(&tail, &host.disk, id(1, 1)), long);

    replies::log(&host.core, &mut tail, id(1, 2), 2, "short".into());
    assert!(tail.state().holds_reply(id(1, 2)));
    assert_eq!(tail.over(&host.disk).get(&replies::cell(id(1, 1))), None);
}

/// H865. The token's own grace is 4 s, and the usual one is a minute.
#[test]
fn a_drop_that_waits_for_the_usual_grace_logs_one_age() {
    let (mut host, mut tail) = tail();
    let core = &mut host.core;
    tail.log(core, Op::Token(TokenOp::OpenPeriod(OpenPeriod { began_ms: 0, life_ms: 5_000 })));
    tail.log(core, Op::Token(TokenOp::EndPeriod { until_ms: 5_000 }));
    tail.close(core, at(0));

    let mut logged_at_s = Vec::new();
    for second in 0..100 {
        let (now, last_index) = (at(second * 1_000_000), core.raft.last_index());
        tokens::expire(core, now, &mut tail);
        tail.close(core, now);
        core.committed.age_ms = tail.state().age_ms;
        tail.tick(core, now);
        logged_at_s.extend((core.raft.last_index() > last_index).then_some(second));
    }
    // The age follows the token's life by half a grace, and the drop the age by a quarter.
    assert_eq!(logged_at_s, [31, 46]);
    assert_eq!(tail.state().tokens.dropped_ms, 1_000);
}

#[test]
#[should_panic(expected = "two leaders")]
fn nothing_is_proposed_after_a_handoff_entry() {
    let (mut host, mut tail) = tail();
    tail.close_for_good(&mut host.core, at(0));
    tail.log_effects(set("a", Some("1")));
    tail.close(&mut host.core, at(0));
}
