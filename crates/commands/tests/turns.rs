//! What a shard does with the lines of blocking pops.

mod common;

use std::task::{Context, Poll, Waker};

use common::{Shard, ops};
use onetrip_commands::awaited::{self, Awaited, Overtaken, Try};
use onetrip_commands::blocking::{BlockingPop, ENDED, answer_of};
use onetrip_commands::restore::ClosedTag;
use onetrip_commands::turn::{self, Fold, Overflow, View, Wait};
use onetrip_commands::{Command, Key, Once, Reply, Version, limits};

fn pop(line: &str) -> BlockingPop {
    BlockingPop::new(ops(&[line]).remove(0)).unwrap()
}

/// Makes the first try of a pop that must then wait.
fn begin(shard: &mut Shard, line: &str) -> Wait {
    shard.now_ms += 1;
    let once = Once::with_life(shard.now_ms.to_string().into(), 1000);
    let mut wait = Wait::new(pop(line).attempt(&once, shard.moment()).unwrap(), shard.now_ms);
    assert!(wait.note_reply(&shard.submit(&wait.first_try()).encode()));
    wait
}

/// `None` if it still waits.
fn try_again(shard: &mut Shard, wait: &mut Wait) -> Option<Reply> {
    let reply = shard.submit(&wait.next_try());
    (!wait.note_reply(&reply.encode())).then_some(reply)
}

fn served(key: &str, element: &str) -> Option<Reply> {
    Some(Reply::Array(vec![Reply::bulk(key), Reply::bulk(element)]))
}

fn listed(shard: &mut Shard, key: &str) -> Vec<u64> {
    let source = pop(&format!("BLPOP {key} 0")).sources().next().unwrap();
    let view = View::from_reply(&shard.submit(&View::command(&source)).encode()).unwrap();
    view.waiters.iter().map(|waiter| waiter.id).collect()
}

/// Whether a leader would hold the command back, in which case a replay must drop it.
fn is_held(shard: &mut Shard, line: &str) -> bool {
    let command = Command::single(&ops(&[line])[0], None, shard.moment()).unwrap();
    let (writer, now_ms) = (Version::default(), shard.now_ms);
    shard.executor.execute(&command, writer, now_ms, &shard.cells);
    let is_held = shard.executor.take_overtaken().is_some();
    assert_eq!(shard.executor.replay(&command, writer, now_ms, &shard.cells).is_none(), is_held);
    is_held
}

#[test]
fn an_element_is_kept_for_the_oldest_waiter_also_across_shards_and_repeats() {
    let shard = &mut Shard::default();
    let [mut older, mut younger] = ["BLPOP k 0"; 2].map(|line| begin(shard, line));
    shard.submit(&older.first_try());
    shard.run("RPUSH k a");
    for line in
        ["DEL k", "LPOP k", "LTRIM k 1 0", "RENAME k other", "SET k v", "LMOVE k j LEFT LEFT"]
    {
        assert!(is_held(shard, line), "{line}");
    }
    assert!(!is_held(shard, "RPUSH k b"));
    assert_eq!(try_again(shard, &mut younger), None);
    let (reply, ..) = shard.submit_across(&older.next_try(), |key| *key == Key::user(b"k"));
    assert_eq!(Some(reply), served("k", "a"));
    assert_eq!(try_again(shard, &mut older), served("k", "a"));
    assert_eq!(listed(shard, "k"), [younger.id()]);
    shard.run("RPUSH k b c");
    assert!(!is_held(shard, "LPOP k"));
}

#[test]
fn a_pop_with_a_count_leaves_an_older_waiter_its_element() {
    let shard = &mut Shard::default();
    let mut older = begin(shard, "BLPOP k 0");
    shard.run("RPUSH k a b");
    let mut younger = begin(shard, "BLMPOP 0 1 k LEFT COUNT 10");
    assert_eq!(try_again(shard, &mut older), served("k", "a"));
    let taken = vec![Reply::bulk("k"), Reply::Array(vec![Reply::bulk("b")])];
    assert_eq!(try_again(shard, &mut younger), Some(Reply::Array(taken)));
}

#[test]
fn all_lines_keep_one_order_whoever_is_passed_over_and_repeats() {
    let shard = &mut Shard::default();
    let wait = |token: &'static str, since_ms| {
        let once = Once::with_life(token.into(), 1000);
        Wait::new(pop("BLPOP a b 0").attempt(&once, <_>::default()).unwrap(), since_ms)
    };
    ["one", "two"].into_iter().for_each(|token| _ = shard.submit(&wait(token, 5).first_try()));
    let order = listed(shard, "b");
    for (token, since_ms) in [("one", 5), ("two", 5), ("one", 9), ("two", 9)] {
        let repeat = wait(token, since_ms);
        shard.submit(&turn::pass_over(&Key::user(b"a"), &[repeat.id()], 0));
        shard.submit(&repeat.first_try());
        assert_eq!([listed(shard, "a"), listed(shard, "b")], [&order[..]; 2]);
    }
}

#[test]
fn a_waiter_for_two_keys_takes_from_the_second_once_the_first_is_empty() {
    let shard = &mut Shard::default();
    let [mut older, mut younger] = ["BLPOP a 0", "BLPOP a b 0"].map(|line| begin(shard, line));
    ["RPUSH a 1", "RPUSH b 2"].into_iter().for_each(|line| _ = shard.run(line));
    assert_eq!(try_again(shard, &mut younger), None);
    assert_eq!(try_again(shard, &mut older), served("a", "1"));
    assert!(is_held(shard, "DEL b") && !is_held(shard, "RPUSH a 3"));
    assert_eq!(try_again(shard, &mut younger), served("b", "2"));
}

#[test]
fn a_wait_does_not_end_beside_an_element_whose_waiter_has_died() {
    for has_died in [false, true] {
        let shard = &mut Shard::default();
        let [mut first, _, mut last] = ["BLPOP k 0"; 3].map(|line| begin(shard, line));
        shard.run("RPUSH k a");
        last.note_time_up();
        assert_eq!(try_again(shard, &mut last), None);
        assert_eq!(try_again(shard, &mut last), None);
        if has_died {
            let ids = listed(shard, "k");
            shard.submit(&turn::pass_over(&Key::user(b"k"), &ids[..2], shard.now_ms));
        } else {
            assert_eq!(try_again(shard, &mut first), served("k", "a"));
            shard.run("RPUSH k b");
        }
        let expected = if has_died { served("k", "a") } else { Some(ENDED) };
        assert_eq!(try_again(shard, &mut last), expected);
        assert!(!listed(shard, "k").contains(&last.id()));
    }
}

#[test]
fn a_wait_that_has_never_found_its_key_empty_holds_pushes_up_until_it_has() {
    let shard = &mut Shard::default();
    let mut older = begin(shard, "BLPOP k 0");
    shard.run("RPUSH k a");
    let mut younger = begin(shard, "BLPOP k 0");
    younger.note_time_up();
    assert_eq!(try_again(shard, &mut younger), None);
    assert!(is_held(shard, "RPUSH k b"));
    assert_eq!(try_again(shard, &mut older), served("k", "a"));
    assert!(!is_held(shard, "RPUSH k b"));
    assert_eq!(answer_of(&try_again(shard, &mut younger).unwrap().encode()), Reply::NilArray);
}

#[test]
fn a_wait_holds_no_push_up_if_its_lines_have_seen_them_empty_unless_two_keys_were_busy() {
    for (pop, meanwhile, ends) in [
        ("BLPOP k 0", &[][..], true),
        ("BLPOP k j 0", &[], true),
        ("BLPOP k j 0", &["RPUSH j x y", "LPOP j 2"], false),
    ] {
        let shard = &mut Shard::default();
        let [mut first, _] = ["BLPOP k 0"; 2].map(|line| begin(shard, line));
        shard.run("RPUSH k a");
        let mut last = begin(shard, pop);
        meanwhile.iter().take(1).for_each(|line| _ = shard.run(line));
        assert_eq!(try_again(shard, &mut first), served("k", "a"));
        shard.run("RPUSH k b");
        meanwhile.iter().skip(1).for_each(|line| _ = shard.run(line));
        last.note_time_up();
        assert_eq!(try_again(shard, &mut last), None);
        assert_eq!(is_held(shard, "RPUSH k c"), !ends, "{pop} {meanwhile:?}");
    }
}

#[test]
fn a_line_stays_with_its_name_and_shows_nowhere() {
    let shard = &mut Shard::default();
    let id = begin(shard, "BLPOP k 0").id();
    assert_eq!((shard.run("EXISTS k"), &shard.changes[..]), (Reply::Int(0), &[][..]));
    for line in ["SET k v", "RENAME k other", "COPY other k", "DEL k", "SET k v PX 1"] {
        assert!(!shard.run(line).is_error());
        assert_eq!((listed(shard, "k"), listed(shard, "other")), (vec![id], vec![]), "{line}");
    }
    shard.now_ms += 2;
    assert_eq!((shard.sweep(), listed(shard, "k")), (1, vec![id]));
}

#[test]
fn a_line_that_nobody_serves_goes() {
    let shard = &mut Shard::default();
    let key = Key::user(b"k");
    begin(shard, "BLPOP k 0");
    for is_renewed in [true, true, true, false] {
        shard.now_ms += limits::WATCH_ABSENT_MS / 2;
        assert_eq!((shard.sweep(), listed(shard, "k").len()), (0, 1));
        is_renewed.then(|| shard.submit(&turn::pass_over(&key, &[], shard.now_ms)));
    }
    shard.now_ms += limits::WATCH_ABSENT_MS;
    assert_eq!((shard.sweep(), shard.cells.len()), (1, 0));
}

#[test]
fn a_write_that_meets_a_line_which_nobody_serves_calls_for_an_usher() {
    let shard = &mut Shard::default();
    begin(shard, "BLPOP k 0");
    shard.run("RPUSH k a");
    let (awaited, cx) = (shard.executor.awaited().clone(), &mut Context::from_waker(Waker::noop()));
    _ = awaited.poll_unattended(cx);
    shard.now_ms += 60_000;
    assert!(is_held(shard, "LPOP k"));
    assert_eq!(awaited.poll_unattended(cx), Poll::Ready(pop("BLPOP k 0").sources().collect()));
}

/// Does what a leader does when it holds the write back.
fn hold(shard: &mut Shard, line: &str) -> Command {
    assert!(is_held(shard, line));
    let write = Command::single(&ops(&[line])[0], None, shard.moment()).unwrap();
    shard.apply(awaited::hold_pushes(&write, shard.now_ms, &shard.cells));
    shard.now_ms += 1;
    write
}

#[test]
fn younger_pushes_wait_behind_a_held_write_until_it_runs_or_is_given_up() {
    for is_given_up in [false, true] {
        let shard = &mut Shard::default();
        let [mut first, _] = ["BLPOP k 0"; 2].map(|line| begin(shard, line));
        shard.run("RPUSH k a");
        let write = hold(shard, "DEL k");
        assert!(is_held(shard, "RPUSH k b"));
        assert_eq!(try_again(shard, &mut first), served("k", "a"));
        assert!(is_held(shard, "RPUSH k b"));
        if is_given_up {
            shard.now_ms += 2_000;
            assert_eq!(shard.run("RPUSH k b"), Reply::Int(1));
            assert_eq!(shard.executor.take_overtaken(), None);
        } else {
            assert_eq!(shard.submit(&write), Reply::Int(0));
        }
        assert!(!is_held(shard, "RPUSH k c"));
    }
}

#[test]
fn a_waiter_that_holds_a_write_up_has_its_earlier_keys_emptied() {
    let shard = &mut Shard::default();
    let [mut older, mut younger] = ["BLPOP a 0", "BLPOP a b 0"].map(|line| begin(shard, line));
    ["RPUSH a 1", "RPUSH b 2"].into_iter().for_each(|line| _ = shard.run(line));
    hold(shard, "DEL b");
    assert_eq!(try_again(shard, &mut younger), None);
    assert!(is_held(shard, "RPUSH a 3"));
    assert_eq!(try_again(shard, &mut older), served("a", "1"));
    assert_eq!(try_again(shard, &mut younger), served("b", "2"));
    assert!(!is_held(shard, "RPUSH a 3") && !is_held(shard, "DEL b"));
}

#[test]
fn a_key_is_kept_past_its_time_for_as_long_as_it_owes_an_element() {
    let shard = &mut Shard::default();
    let mut wait = begin(shard, "BLPOP k 0");
    ["RPUSH k a b", "PEXPIRE k 5"].into_iter().for_each(|line| _ = shard.run(line));
    shard.now_ms += 500;
    assert_eq!(shard.sweep(), 0);
    shard.now_ms += 60_000;
    assert_eq!(shard.sweep(), 0);
    assert_eq!(try_again(shard, &mut wait), served("k", "a"));
    assert_eq!(shard.run("LLEN k"), Reply::Int(0));
}

#[test]
fn a_key_that_is_kept_for_a_waiter_holds_up_the_expiry_of_no_other() {
    let shard = &mut Shard::default();
    let mut wait = begin(shard, "BLPOP k 0");
    ["RPUSH k a b", "PEXPIRE k 5", "SET later v PX 9"].into_iter().for_each(|it| _ = shard.run(it));
    shard.now_ms += 500;
    assert_eq!(shard.sweep(), 1);
    assert_eq!(try_again(shard, &mut wait), served("k", "a"));
    shard.now_ms += 1;
    assert_eq!(shard.sweep(), 1);
}

#[test]
fn a_full_line_takes_an_older_waiter_but_no_newcomer_and_drops_nobody() {
    let shard = &mut Shard::default();
    let oldest = begin(shard, "BLPOP k 0");
    shard.submit(&turn::pass_over(&Key::user(b"k"), &[oldest.id()], shard.now_ms));
    let waits = Vec::from_iter((0..limits::LINE_WAITERS).map(|_| begin(shard, "BLPOP k 0")));
    let late = begin(shard, "BLPOP j k 0");
    shard.submit(&oldest.next_try());
    assert_eq!(
        listed(shard, "k"),
        Vec::from_iter([&oldest].into_iter().chain(&waits).map(Wait::id))
    );
    assert_eq!(listed(shard, "j"), [late.id()]);
}

fn fold(shard: &mut Shard, fold: &Fold) {
    let source = pop("BLPOP k 0").sources().next().unwrap();
    assert_eq!(shard.submit(&fold.command(&source, shard.now_ms)), Reply::OK);
}

#[test]
fn folded_waiters_are_owed_their_elements() {
    let shard = &mut Shard::default();
    let [mut first, mut second, mut last] = ["BLPOP k 0"; 3].map(|line| begin(shard, line));
    let overflow = Some(Overflow { from: first.place(), count: 2, revision: 1 });
    let ids = vec![first.id(), second.id()];
    let folding = Fold { seen: None, overflow, ids, relisted: Vec::new() };
    fold(shard, &folding);
    assert_eq!(listed(shard, "k"), [last.id()]);
    shard.run("RPUSH k a b");
    last.note_time_up();
    assert!(is_held(shard, "LPOP k") && is_held(shard, "DEL k"));
    assert_eq!([&mut last, &mut second].map(|it| try_again(shard, it)), [None, None]);
    assert_eq!(try_again(shard, &mut first), served("k", "a"));

    // It comes a second time, and then one comes that takes a waiter for listed which is not.
    fold(shard, &folding);
    assert_eq!(listed(shard, "k"), [second.id(), last.id()]);
    shard.submit(&turn::pass_over(&Key::user(b"k"), &[second.id()], shard.now_ms));
    let relisted = vec![second.place(), last.place()];
    fold(shard, &Fold { seen: overflow, overflow: None, ids: Vec::new(), relisted });
    assert_eq!(try_again(shard, &mut last), None);
    assert_eq!(try_again(shard, &mut second), served("k", "b"));
}

#[test]
fn a_listed_waiter_leaves_an_element_for_an_older_one_that_has_yet_to_move_into_the_line() {
    for (older_by_ms, is_deferred) in [(1, true), (0, false)] {
        let shard = &mut Shard::default();
        let wait = begin(shard, "BLPOP k 0");
        let source = pop("BLPOP k 0").sources().next().unwrap();
        shard.executor.awaited().join(&source, (0, 0), shard.now_ms - older_by_ms);
        shard.run("RPUSH k a");
        shard.submit(&wait.next_try());
        assert_eq!(shard.executor.take_overtaken().is_some(), is_deferred);
    }
}

#[test]
fn a_move_that_has_not_waited_obeys_the_hold_on_its_destination() {
    let shard = &mut Shard::default();
    let [mut first, _] = ["BLPOP k 0"; 2].map(|line| begin(shard, line));
    let mover = begin(shard, "BLMOVE backlog k LEFT LEFT 0");
    ["RPUSH k a", "RPUSH backlog b c d"].into_iter().for_each(|line| _ = shard.run(line));
    hold(shard, "DEL k");
    assert_eq!(try_again(shard, &mut first), served("k", "a"));
    let once = Once::with_life("newcomer".into(), 1000);
    let attempt = pop("BLMOVE backlog k LEFT LEFT 0").attempt(&once, shard.moment()).unwrap();
    let tries = [Wait::new(attempt, shard.now_ms).first_try(), mover.next_try()];
    let held = tries.map(|attempt| {
        shard.executor.execute(&attempt, Version::default(), shard.now_ms, &shard.cells);
        shard.executor.take_overtaken()
    });
    assert_eq!(held, [Some(Overtaken::Hold), None]);
}

#[test]
fn a_block_for_a_closed_tag_heeds_no_waiter() {
    let shard = &mut Shard::default();
    let wait = begin(shard, "BLPOP k 0");
    shard.run("RPUSH k a");
    let once = Once::with_life(ClosedTag::new(b"k", 0, 1).token(0).into(), 1000);
    shard.submit(&Command::block(&ops(&["DEL k"]), &[], Some(&once), shard.moment()).unwrap());
    assert_eq!(shard.executor.take_overtaken(), None);
    assert_eq!(listed(shard, "k"), [wait.id()]);
}

#[test]
fn a_leader_runs_a_try_again_until_it_is_served_or_withdrawn() {
    let (mut shard, awaited) = (Shard::default(), Awaited::default());
    let [_, withdrawn] = [(); 2].map(|()| {
        let attempt = begin(&mut shard, "BLPOP q 0").next_try();
        awaited.add_try(0, Try { attempt, until_ms: u64::MAX, places: Vec::new() })
    });
    let run_tries = |shard: &mut Shard| {
        let mut replies = Vec::new();
        awaited.run_tries(0, 0, |attempt| {
            replies.push(shard.submit(attempt));
            Some((replies.last()?.encode(), false))
        });
        replies
    };
    assert_eq!(run_tries(&mut shard), [Reply::NilArray, Reply::NilArray]);
    assert!(!awaited.remove_try(withdrawn), "its caller must learn that it has run");
    shard.run("RPUSH q a b");
    assert_eq!(run_tries(&mut shard), Vec::from_iter(served("q", "a")));
    assert_eq!(run_tries(&mut shard), []);
}
