//! Each checker must reject a history that breaks its promise, and accept that history's innocent
//! twin.

use std::time::Duration;

use super::Promise::{self, *};
use super::{Coverage, SEARCH_TIMEOUT, judge, order};
use crate::check::history::{Answer, Attempt, Group, History, Outcome, Request, SECOND, Span};
use crate::check::op::{Keys, Op, Slot};

fn ms(from: u64, until: u64) -> Span {
    Span { from: from * 1000, until: until * 1000 }
}

fn attempt(span: Span, outcome: Outcome) -> Attempt {
    Attempt {
        gateway: "eu-1".into(),
        region: "eu".into(),
        span,
        deadline: span.from + SECOND,
        is_proxied: false,
        outcome,
    }
}

/// Requests sent at the same moment are one pipeline, in the order given.
fn history(requests: impl IntoIterator<Item = (Span, Op, Outcome)>) -> History {
    let request = |(place, (span, op, outcome)): (usize, (Span, Op, Outcome))| Request {
        op,
        token: None,
        pipeline: (span.from, place),
        attempts: vec![attempt(span, outcome)],
    };
    let requests = requests.into_iter().enumerate().map(request).collect();
    let group = Group { keys: Keys { group: "g".into(), spread: true, plain: false }, requests };
    History { groups: vec![group], ..History::default() }
}

/// What the judge finds, and then what the search would have found had the judge needed it.
fn broken(history: &History) -> Vec<Promise> {
    let search = order::check(&history.groups[0], SEARCH_TIMEOUT);
    let judged = judge(history);
    assert!(search.is_none() || !judged.is_empty());
    let mut promises: Vec<Promise> =
        judged.into_iter().chain(search).map(|violation| violation.promise).collect();
    promises.dedup();
    promises
}

fn int(value: i64) -> Outcome {
    Outcome::Answered(Answer::Int(value))
}

fn text(value: &str) -> Outcome {
    Outcome::Answered(Answer::Text(value.into()))
}

fn list(values: &[Answer]) -> Outcome {
    Outcome::Answered(Answer::List(values.into()))
}

const NIL: Outcome = Outcome::Answered(Answer::Nil);
const UNKNOWN: Outcome = Outcome::Unknown(String::new());
const REFUSED: Outcome = Outcome::Refused(String::new());

fn append_then_read(append: Outcome, read: Outcome) -> Vec<Promise> {
    broken(&history([
        (ms(0, 1), Op::Append("[a]".into()), append),
        (ms(2, 3), Op::Get(Slot::Diary), read),
    ]))
}

#[test]
fn a_proxy_must_answer_every_request_that_it_has_time_for() {
    let through_proxy = |until_ms, outcome| {
        let mut history = history([(ms(0, until_ms), Op::Append("[a]".into()), outcome)]);
        history.groups[0].requests[0].attempts[0].is_proxied = true;
        broken(&history)
    };
    assert_eq!(through_proxy(20_000, int(3)), []);
    assert_eq!(through_proxy(20_000, UNKNOWN), [Progress]);
    assert_eq!(through_proxy(20_000, REFUSED), [Progress]);
    assert_eq!(through_proxy(61_000, UNKNOWN), []);
}

#[test]
fn an_acknowledged_write_must_be_there_once() {
    assert_eq!(append_then_read(int(3), text("[a]")), []);
    assert_eq!(append_then_read(int(3), NIL), [Durable, Linearizable]);
    assert_eq!(append_then_read(int(3), text("[a][a]")), [AtMostOnce, Linearizable]);
}

#[test]
fn a_write_in_doubt_may_take_effect_but_a_refused_one_may_not() {
    assert_eq!(append_then_read(UNKNOWN, text("[a]")), []);
    assert_eq!(append_then_read(UNKNOWN, NIL), []);
    assert_eq!(append_then_read(REFUSED, NIL), []);
    assert_eq!(append_then_read(REFUSED, text("[a]")), [HonestErrors, Linearizable]);
    assert_eq!(append_then_read(Outcome::Failed("ERR".into()), NIL), [HonestErrors]);
}

#[test]
fn a_write_in_doubt_may_take_effect_only_until_its_deadline() {
    for (missed_at_ms, expected) in [(900, &[][..]), (1_100, &[Promise::Deadline])] {
        let history = history([
            (ms(0, 1), Op::Append("[a]".into()), UNKNOWN),
            (ms(missed_at_ms, 1_200), Op::Get(Slot::Diary), NIL),
            (ms(1_300, 1_400), Op::Get(Slot::Diary), text("[a]")),
        ]);
        assert_eq!(broken(&history), expected);
    }
}

#[test]
fn no_valid_command_may_fail_not_even_a_long_script_for_its_time() {
    let late = "ERR the script's processor time in milliseconds is over the limit of 50";
    let failing = |op, error: &str| {
        broken(&history([
            (ms(0, 1), op, Outcome::Failed(error.into())),
            (ms(2, 3), Op::Get(Slot::Diary), NIL),
        ]))
    };
    assert_eq!(failing(Op::Ponder("[a]".into()), late), [HonestErrors]);
    assert_eq!(failing(Op::Ponder("[a]".into()), "ERR"), [HonestErrors]);
    assert_eq!(failing(Op::Append("[a]".into()), late), [HonestErrors]);
    let took_effect = history([
        (ms(0, 1), Op::Ponder("[a]".into()), Outcome::Failed(late.into())),
        (ms(2, 3), Op::Get(Slot::Diary), Outcome::Answered(Answer::Text("[a]".into()))),
    ]);
    assert_eq!(broken(&took_effect), [HonestErrors]);
}

#[test]
fn a_read_may_not_go_back_in_time() {
    let reads = |first, second| {
        let read = Op::Get(Slot::Counter);
        let write = (ms(0, 100), Op::Add(Slot::Counter, 1), int(1));
        broken(&history([write, (ms(10, 20), read.clone(), first), (ms(30, 40), read, second)]))
    };
    assert_eq!(reads(NIL, text("1")), []);
    assert_eq!(reads(text("1"), NIL), [Linearizable]);
}

#[test]
fn a_pipeline_keeps_its_order_on_a_key() {
    let pipeline = |first, second, last: &str| {
        let add = |amount, outcome| (ms(0, 10), Op::Add(Slot::Counter, amount), outcome);
        broken(&history([
            add(1, first),
            add(10, second),
            (ms(20, 30), Op::Get(Slot::Counter), text(last)),
        ]))
    };
    assert_eq!(pipeline(int(1), int(11), "11"), []);
    assert_eq!(pipeline(int(11), int(10), "11"), [PipelineOrder]);
    assert_eq!(pipeline(UNKNOWN, int(10), "10"), []);
    assert_eq!(pipeline(UNKNOWN, int(10), "11"), [PipelineOrder]);
}

#[test]
fn a_pipeline_keeps_its_order_on_a_tag_and_on_nothing_else() {
    let seen_without_the_trade = |lock| {
        broken(&history([
            (ms(0, 10), Op::Pay { from: 0, to: 1, amount: 5 }, list(&[1, -5, 5].map(Answer::Int))),
            (ms(0, 10), Op::Add(lock, 1), int(1)),
            (ms(1, 2), Op::Get(lock), text("1")),
            (ms(3, 4), Op::Get(Slot::Wallet(0)), Outcome::Answered(Answer::Nil)),
        ]))
    };
    assert_eq!(seen_without_the_trade(Slot::WalletLock), [PipelineOrder]);
    assert_eq!(seen_without_the_trade(Slot::Counter), []);
}

#[test]
fn a_key_with_no_tag_keeps_its_place_among_all() {
    let seen_without_the_first = |first, second, outcome| {
        let mut history = history([
            (ms(0, 10), Op::Add(first, 1), outcome),
            (ms(0, 10), Op::Add(second, 1), int(1)),
            (ms(1, 2), Op::Get(second), text("1")),
            (ms(3, 4), Op::Get(first), Outcome::Answered(Answer::Nil)),
            (ms(20, 21), Op::Get(first), text("1")),
        ]);
        history.groups[0].keys.plain = true;
        broken(&history)
    };
    let (tagged, wallet, counter) = (Slot::DiaryLock, Slot::Wallet(0), Slot::Counter);
    for (first, second) in [(wallet, counter), (tagged, counter), (counter, tagged)] {
        assert_eq!(seen_without_the_first(first, second, int(1)), [PipelineOrder]);
        assert_eq!(seen_without_the_first(first, second, UNKNOWN), [PipelineOrder]);
    }
}

#[test]
fn a_read_may_not_see_a_write_pipelined_after_it() {
    let (read, write) = (Op::Get(Slot::Counter), Op::Add(Slot::Counter, 1));
    assert_eq!(
        broken(&history([(ms(0, 9), read, text("1")), (ms(0, 9), write, int(1))])),
        [PipelineOrder]
    );
}

#[test]
fn a_repeat_must_get_the_first_reply() {
    let repeat = |outcome| {
        let mut history = history([(ms(0, 1), Op::Add(Slot::Counter, 1), int(1))]);
        history.groups[0].requests[0].attempts.push(attempt(ms(2, 3), outcome));
        broken(&history)
    };
    assert_eq!(repeat(int(1)), []);
    assert_eq!(repeat(int(2)), [AtMostOnce]);
}

#[test]
fn half_a_trade_must_never_be_seen() {
    let snapshot = |seen: [Answer; 2]| {
        let trade = (ms(0, 9), Op::Pay { from: 0, to: 1, amount: 5 }, UNKNOWN);
        broken(&history([
            trade,
            (ms(1, 2), Op::GetMany(vec![Slot::Wallet(0), Slot::Wallet(1)]), list(&seen)),
        ]))
    };
    assert_eq!(snapshot([Answer::Text("-5".into()), Answer::Text("5".into())]), []);
    assert_eq!(snapshot([Answer::Nil, Answer::Text("5".into())]), [Atomic, Linearizable]);
}

#[test]
fn a_job_is_neither_lost_nor_doubled_on_its_way_between_queues() {
    let left = |first: &[Answer], second: &[Answer]| {
        broken(&history([
            (ms(0, 1), Op::Enqueue(0, "a".into()), int(1)),
            (ms(2, 3), Op::Forward { from: 0, to: 1 }, UNKNOWN),
            (
                ms(6, 7),
                Op::Multi(vec![Op::Jobs(0), Op::Jobs(1)]),
                list(&[first, second].map(|jobs| Answer::List(jobs.into()))),
            ),
        ]))
    };
    let job = [Answer::Text("a".into())];
    assert_eq!(left(&job, &[]), []);
    assert_eq!(left(&[], &job), []);
    assert_eq!(left(&[], &[]), [Linearizable]);
    assert_eq!(left(&job, &job), [Linearizable]);
}

#[test]
fn a_job_goes_to_one_waiter() {
    let served = |first, second| {
        broken(&history([
            (ms(0, 9), Op::AwaitJob(vec![0]), first),
            (ms(1, 9), Op::AwaitJob(vec![1, 0]), second),
            (ms(2, 3), Op::Enqueue(0, "a".into()), int(1)),
            (ms(10, 11), Op::Jobs(0), list(&[])),
        ]))
    };
    assert_eq!(served(NIL, text("a")), []);
    assert_eq!(served(NIL, NIL), [Linearizable]);
    assert_eq!(served(text("a"), text("a")), [Linearizable]);
}

#[test]
fn a_stale_read_may_miss_only_the_writes_of_its_age() {
    let miss = |age_ms| {
        let read = Op::Stale { age_ms, read: Op::Get(Slot::Counter).into() };
        let write = (ms(0, 100), Op::Add(Slot::Counter, 1), int(1));
        broken(&history([write, (ms(1000, 1001), read, NIL)]))
    };
    assert_eq!(miss(950), []);
    assert_eq!(miss(850), [Linearizable]);
}

#[test]
fn only_one_buyer_gets_the_item() {
    let claim = |owner: &str, buyer| Op::Claim { owner: owner.into(), buyer, seller: 0 };
    let race = |second| {
        broken(&history([(ms(0, 9), claim("a", 1), text("a")), (ms(1, 9), claim("b", 2), second)]))
    };
    assert_eq!(race(text("a")), []);
    assert_eq!(race(text("b")), [Linearizable]);
}

fn watched_since(since_ms: u64) -> Op {
    let body = vec![Op::Add(Slot::Counter, 1)];
    Op::Watched { slot: Slot::Note(0), since: since_ms * 1000, seen: None, body }
}

#[test]
fn a_watched_transaction_may_abort_only_if_the_key_can_have_changed() {
    let beside = |span, op, outcome| {
        broken(&history([(span, op, outcome), (ms(2100, 2200), watched_since(2000), NIL)]))
    };
    let swap = |note| Op::Swap(Slot::Note(note), "x".into());
    assert_eq!(beside(ms(1900, 2001), swap(0), NIL), []);
    assert_eq!(beside(ms(2199, 2300), swap(0), NIL), []);
    assert_eq!(beside(ms(1001, 1002), swap(0), UNKNOWN), []);
    assert_eq!(beside(ms(999, 1002), swap(0), UNKNOWN), [Watch]);
    assert_eq!(beside(ms(1900, 1999), swap(0), NIL), [Watch]);
    assert_eq!(beside(ms(2201, 2300), swap(0), NIL), [Watch]);
    assert_eq!(beside(ms(2010, 2020), swap(0), REFUSED), [Watch]);
    assert_eq!(beside(ms(2010, 2020), swap(1), NIL), [Watch]);
    assert_eq!(beside(ms(2010, 2020), Op::Take(Slot::Note(0)), NIL), [Watch]);
    assert_eq!(beside(ms(2010, 2020), watched_since(2005), list(&[Answer::Int(1)])), [Watch]);
}

#[test]
fn a_watched_transaction_must_abort_if_the_key_changed() {
    let exec = |outcome| {
        broken(&history([
            (ms(0, 1), Op::Swap(Slot::Note(0), "x".into()), NIL),
            (ms(2, 3), watched_since(0), outcome),
        ]))
    };
    assert_eq!(exec(NIL), []);
    assert_eq!(exec(list(&[Answer::Int(1)])), [Linearizable]);
}

#[test]
fn a_key_expires_neither_early_nor_late_and_stays_expired() {
    let reads = |reads: &[(u64, Outcome)]| {
        let lease = (ms(0, 100), Op::Lease { holder: "a".into(), ttl_ms: 1000 }, NIL);
        let reads =
            reads.iter().map(|(at, seen)| (ms(*at, at + 10), Op::Get(Slot::Lease), seen.clone()));
        broken(&history([lease].into_iter().chain(reads)))
    };
    assert_eq!(reads(&[(500, text("a")), (1020, text("a")), (1050, NIL), (5000, NIL)]), []);
    assert_eq!(reads(&[(500, NIL)]), [Linearizable]);
    assert_eq!(reads(&[(2000, text("a"))]), [Linearizable]);
    assert_eq!(reads(&[(1020, NIL), (1050, text("a"))]), [Linearizable]);
}

#[test]
fn a_minority_must_answer_nothing_not_even_rightly() {
    let cut = |region: &str, span| {
        let mut history = history([(ms(10, 20), Op::Get(Slot::Counter), NIL)]);
        history.timeline.silences.push((vec![region.into()], span));
        broken(&history)
    };
    assert_eq!(cut("asia", ms(0, 30)), []);
    assert_eq!(cut("eu", ms(15, 30)), []);
    assert_eq!(cut("eu", ms(0, 30)), [NeedsMajority]);
}

#[test]
fn a_minority_may_answer_reads_only_while_its_lease_runs() {
    let cut = |span, op, outcome| {
        let mut history = history([(span, op, outcome)]);
        history.timeline.silences.push((vec!["eu".into()], ms(1000, 3000)));
        history.timeline.has_local_reads = true;
        broken(&history)
    };
    assert_eq!(cut(ms(1790, 1795), Op::Get(Slot::Counter), NIL), []);
    assert_eq!(cut(ms(1810, 1815), Op::Get(Slot::Counter), NIL), [NeedsMajority]);
    let two_tags = Op::GetMany(vec![Slot::Counter, Slot::Diary]);
    assert_eq!(cut(ms(1010, 1015), two_tags, list(&[Answer::Nil, Answer::Nil])), [NeedsMajority]);
    assert_eq!(cut(ms(1010, 1015), Op::Add(Slot::Counter, 1), int(1)), [NeedsMajority]);
}

#[test]
fn a_request_may_wait_out_a_fault_but_not_a_calm() {
    let calm = |span| {
        let mut history = history([(ms(0, 10_000), Op::Get(Slot::Item), UNKNOWN)]);
        history.timeline.calms.push(span);
        broken(&history)
    };
    assert_eq!(calm(ms(8_000, 20_000)), []);
    assert_eq!(calm(ms(1_000, 20_000)), [Progress]);
}

#[test]
fn a_healthy_region_must_write_throughout_an_outage() {
    let during = |region: &str, seconds: &[u64]| {
        let write = |(n, at): (i64, &u64)| {
            (ms(at * 1000, at * 1000 + 100), Op::Add(Slot::Counter, 1), int(n))
        };
        let mut history = history((1..).zip(seconds).map(write));
        history.timeline.outages.push((vec![region.into()], ms(5_000, 12_000)));
        broken(&history)
    };
    assert_eq!(during("eu", &[6, 8, 10]), []);
    assert_eq!(during("eu", &[6, 8]), [Progress]);
    assert_eq!(during("asia", &[6, 8, 10]), [Progress]);
}

#[test]
fn a_search_that_times_out_is_not_a_pass() {
    let doubts = (0..40).map(|n| (ms(n, 50), Op::Append(format!("[{n}]")), UNKNOWN));
    let history = history(doubts.chain([(ms(60, 70), Op::Get(Slot::Diary), text("?"))]));
    assert_eq!(
        order::check(&history.groups[0], Duration::from_millis(50)).unwrap().promise,
        Conclusive
    );
}

#[test]
fn a_run_that_showed_too_little_is_not_a_pass() {
    let passes = |outcome: Outcome, stall, features| {
        let ops = [Op::GetMany(vec![Slot::Note(0), Slot::Note(1)]), Op::Add(Slot::Counter, 1)];
        let mut history =
            history((0..400).map(|n| (ms(n, n + 1), ops[n as usize % 2].clone(), outcome.clone())));
        history.timeline.stalls.push(stall);
        history.features = features;
        let mut coverage = Coverage::default();
        coverage.add(&history);
        coverage.shortfall(true).is_none()
    };
    assert!(passes(NIL, ms(10, 20), [1; 6]));
    assert!(!passes(NIL, ms(1000, 2000), [1; 6]));
    assert!(!passes(NIL, ms(10, 20), [1, 1, 0, 1, 1, 1]));
    assert!(!passes(REFUSED, ms(10, 20), [1; 6]));
}
