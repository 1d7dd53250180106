//! A blocking pop's element goes back only if nothing has removed its key since.

mod common;

use std::task::{Context, Poll, Waker};

use common::Shard;
use onetrip_commands::awaited::Overtaken;
use onetrip_commands::flush::Flush;
use onetrip_commands::restore::{Gate, GateState};
use onetrip_commands::{
    Command, Deadlines, Key, Once, Op, Release, Reply, Spared, Watch, blocking, limits, tag_of_cell,
};

/// Pops `a`, runs `meanwhile`, puts `a` back, and gives the shard.
fn put_back_after(filling: &[&str], pop: &str, meanwhile: impl FnOnce(&mut Shard)) -> Shard {
    let mut shard = Shard { lends_as_0_7: true, ..Shard::default() };
    filling.iter().for_each(|line| assert!(!shard.run(line).is_error()));
    let undo = shard.borrow(pop, "token");
    meanwhile(&mut shard);
    for part in undo.iter().chain(&undo) {
        shard.submit(&part.clone().dated(shard.now_ms));
    }
    shard
}

fn list_after(meanwhile: impl FnOnce(&mut Shard)) -> Reply {
    put_back_after(&["RPUSH k a"], "BLPOP k 0", meanwhile).run("LRANGE k 0 -1")
}

fn list(elements: &str) -> Reply {
    Reply::Array(elements.split_whitespace().map(Reply::bulk).collect())
}

#[test]
fn a_loan_outlasts_pushes_and_pops_but_no_deletion() {
    for (lines, expected) in [
        (&[][..], "a"),
        (&["RPUSH k b"], "a b"),
        (&["RPUSH k b", "LPOP k"], "a"),
        (&["DEL k"], ""),
        (&["RPUSH k b", "LTRIM k 1 0"], ""),
        (&["LTRIM k -1 -2"], ""),
        (&["RPUSH k b", "LTRIM k 0 -2"], "a"),
        (&["RPUSH k b", "LMOVE k other LEFT LEFT"], "a"),
        (&["UNLINK k", "RPUSH k b"], "b"),
        (&["RPUSH k b", "RENAME k other"], "a"),
        (&["RPUSH k c", "RPUSH other b", "RENAME other k"], "b"),
        (&["HSET k f v", "HDEL k f"], ""),
    ] {
        let after = list_after(|shard| lines.iter().for_each(|line| _ = shard.run(line)));
        assert_eq!(after, list(expected), "{lines:?}");
    }
    for (first, expected) in [("EXISTS k", "a"), ("DEL k", "")] {
        let after = list_after(|shard| {
            [first, "RPUSH k b"].into_iter().for_each(|line| _ = shard.run(line));
            shard.borrow("BLPOP k 0", "later");
        });
        assert_eq!(after, list(expected));
    }
}

#[test]
fn a_queue_that_is_moved_away_and_back_keeps_its_loan_but_one_that_is_replaced_does_not() {
    let (listed, sorted) = (
        ("RPUSH k a b", "BLPOP k 0", "RPUSH k c", "LRANGE k 0 -1"),
        ("ZADD k 1 a 2 b", "BZPOPMIN k 0", "ZADD k 3 c", "ZRANGE k 0 -1"),
    );
    for ((filling, pop, push, read), back) in [
        (listed, "RENAME away k"),
        (listed, "COPY away k REPLACE"),
        (listed, "SORT away ALPHA STORE k"),
        (sorted, "RENAME away k"),
        (sorted, "ZUNIONSTORE k 1 away"),
        (sorted, "ZRANGESTORE k away 0 -1"),
    ] {
        for way in ["at once", "as a job", "across shards"] {
            for (between, expected) in [("GETDEL k", "a b"), (push, "b")] {
                let mut shard = put_back_after(&[filling], pop, |shard| {
                    shard.executor.prefer_jobs(way == "as a job");
                    shard.job_step = Some(100);
                    ["RENAME k away", between].into_iter().for_each(|line| _ = shard.run(line));
                    let words = Vec::from_iter(back.split(' '));
                    let command = Command::parse(&words, shard.moment()).unwrap();
                    let reply = match way {
                        "across shards" => {
                            shard.submit_across(&command, |key| *key == Key::user(b"k")).0
                        }
                        _ => shard.run(back),
                    };
                    assert!(!reply.is_error(), "{reply:?}");
                });
                assert_eq!(shard.run(read), list(expected), "{between}, {back} {way}");
            }
        }
    }
}

#[test]
fn a_queue_that_is_renamed_back_brings_its_deadline_with_it() {
    for (change, left_ms) in [("PEXPIRE away 9000", 3000), ("PERSIST away", -1)] {
        let mut shard = put_back_after(&["RPUSH k a b", "PEXPIRE k 5000"], "BLPOP k 0", |shard| {
            for line in ["RENAME k away", change, "RENAME away k"] {
                shard.run(line);
            }
            shard.now_ms += 6000;
        });
        assert_eq!(
            [shard.run("LRANGE k 0 -1"), shard.run("PTTL k")],
            [list("a b"), Reply::Int(left_ms)]
        );
    }
}

#[test]
fn a_loan_ends_with_a_flush_a_restore_or_a_deletion_across_shards() {
    let endings: [fn(&mut Shard); 3] = [
        |shard| {
            shard.submit(&Flush::command(0, 1));
            while let Some(flush) = Flush::under_way(&shard.cells) {
                let (sweep, _) = flush.advance(&mut shard.executor, 100, &shard.cells);
                shard.apply(sweep.effects);
            }
        },
        |shard| {
            let (backup, gate) = (std::mem::take(&mut shard.cells), Gate::new(0, 1));
            shard.submit(
                &gate.change(GateState::Unused, GateState::Loading { restore: 1, file: 1 }),
            );
            let cells = backup.iter().map(|(cell, value)| (&cell[..], &value[..]));
            let cells = cells.filter(|(cell, _)| tag_of_cell(cell).is_some());
            assert_eq!(shard.submit(&gate.write(1, cells.collect())), Reply::OK);
        },
        |shard| {
            let deletion = Command::parse(&["DEL", "k", "near"], shard.moment()).unwrap();
            let (reply, ..) = shard.submit_across(&deletion, |key| *key == Key::user(b"k"));
            assert_eq!(reply, Reply::Int(0));
        },
    ];
    assert_eq!(endings.map(list_after), [""; 3].map(list));
}

#[test]
fn only_a_key_that_is_made_anew_gets_its_deadline_back() {
    let filling = ["ZADD k 1.5 a", "PEXPIRE k 5000"];
    for (line, ttl_ms) in [("EXISTS k", 5000), ("ZADD k 2 b", -1)] {
        let mut shard = put_back_after(&filling, "BZPOPMIN k 0", |shard| _ = shard.run(line));
        assert_eq!(shard.run("ZCOUNT k 1.5 1.5"), Reply::Int(1));
        assert_eq!(shard.run("PTTL k"), Reply::Int(ttl_ms));
    }
}

#[test]
fn the_loan_of_an_empty_key_leaves_nothing_behind() {
    let mut shard = Shard::default();
    shard.run("RPUSH k a");
    shard.borrow("BLPOP k 0", "token");
    shard.now_ms += 2 * limits::LOAN_MS;
    shard.sweep();
    assert!(shard.cells.keys().all(|cell| tag_of_cell(cell).is_none()));
}

#[test]
fn a_loan_and_a_drawn_token_last_while_their_node_cannot_come_for_them() {
    let absent = |absent_nodes| Spared { absent_nodes, ..Spared::default() };
    let closed = Spared { has_closed_tag: true, ..Spared::default() };
    // The borrower is node 1. It has one more life after its return.
    for (lives, is_kept) in [
        (&[absent(&[1]), absent(&[1, 2]), absent(&[])][..], true),
        (&[closed, closed, absent(&[])], true),
        (&[absent(&[1]), absent(&[]), absent(&[])], false),
        (&[absent(&[2])], false),
    ] {
        let after = list_after(|shard| {
            let token = blocking::drawn_token(1, &[0; 16]);
            let once = Once::with_life(token.clone(), 1000);
            shard.submit(&Command::settle(b"k", &once, &[], Reply::OK, shard.moment()).unwrap());
            for &spared in lives {
                shard.now_ms += limits::LOAN_MS + 1;
                let (now_ms, cells) = (shard.now_ms, &shard.cells);
                let sweep =
                    shard.executor.sweep_sparing(spared, Deadlines::Timers, now_ms, &[], 9, cells);
                shard.apply(sweep.effects);
            }
            let is_used = shard.submit(&Command::is_token_used(&token, b"k").unwrap());
            assert_eq!(is_used, Reply::Int(is_kept.into()));
        });
        assert_eq!(after, list(if is_kept { "a" } else { "" }));
    }
}

#[test]
fn a_sorted_set_does_not_take_the_place_of_a_list_whose_element_may_come_back() {
    for (line, expected) in [("ZADD k 1 b", Some(Overtaken::PutBack)), ("RPUSH k b", None)] {
        let mut shard = Shard::default();
        shard.run("RPUSH k a");
        shard.borrow("BLPOP k 0", "token");
        shard.run(line);
        assert_eq!(shard.executor.take_overtaken(), expected);
    }
}

#[test]
fn an_element_goes_by_the_deadline_that_its_key_would_have_had() {
    for (filling, lines, expected, ttl_ms) in [
        ("RPUSH k a b", &["PEXPIRE k 9000"][..], "a b", 3000),
        ("RPUSH k a b", &["PERSIST k"], "a b", -1),
        ("RPUSH k a b", &["PEXPIRE k 9000", "LPOP k"], "a", 3000),
        ("RPUSH k a b", &["PERSIST k", "LPOP k"], "a", -1),
        ("RPUSH k a", &["RPUSH k b", "PEXPIRE k 9000"], "a b", 3000),
        ("RPUSH k a", &["RPUSH k b"], "b", -1),
        ("RPUSH k a b", &["LPOP k"], "", -2),
        ("RPUSH k a b", &[], "", -2),
        ("RPUSH k a", &[], "", -2),
    ] {
        let mut shard = put_back_after(&[filling, "PEXPIRE k 5000"], "BLPOP k 0", |shard| {
            lines.iter().for_each(|line| _ = shard.run(line));
            shard.now_ms += 6000;
        });
        assert_eq!(shard.run("LRANGE k 0 -1"), list(expected), "{filling} {lines:?}");
        assert_eq!(shard.run("PTTL k"), Reply::Int(ttl_ms), "{filling} {lines:?}");
    }
}

#[test]
fn more_goes_back_than_one_request_may_push() {
    for (pushes, each, bytes) in [(7, 1, 1_000_000), (4, 5000, 8)] {
        let elements = |push: usize| {
            Vec::from_iter((0..each).map(|at| format!("{push}-{at}{}", "x".repeat(bytes))))
                .join(" ")
        };
        let filling = Vec::from_iter((0..pushes).map(|push| format!("RPUSH k {}", elements(push))));
        let filling = Vec::from_iter(filling.iter().map(String::as_str));
        let mut shard = put_back_after(&filling, "BLMPOP 0 1 k LEFT COUNT 20000", |shard| {
            assert_eq!(shard.run("LLEN k"), Reply::Int(0));
        });
        assert!(
            shard.run("LRANGE k 0 -1")
                == list(&Vec::from_iter((0..pushes).map(elements)).join(" "))
        );
    }
}

#[test]
fn a_loan_ends_with_a_range_that_removes_any_member() {
    for (removal, expected) in [
        ("ZREMRANGEBYRANK k 0 -1", ""),
        ("ZREMRANGEBYSCORE k -inf +inf", ""),
        ("ZREMRANGEBYLEX k - +", ""),
        ("ZREMRANGEBYSCORE k 2 +inf", "a"),
    ] {
        let mut shard =
            put_back_after(&["ZADD k 1 a 2 b"], "BZPOPMIN k 0", |shard| _ = shard.run(removal));
        assert_eq!(shard.run("ZRANGE k 0 -1"), list(expected), "{removal}");
    }
}

#[test]
fn a_member_goes_back_with_the_deadline_of_a_set_that_was_emptied_since() {
    for removal in ["ZPOPMIN k", "ZREM k b", "ZREMRANGEBYSCORE k 2 3"] {
        let filling = ["ZADD k 1 a 2 b", "PEXPIRE k 5000"];
        let mut shard = put_back_after(&filling, "BZPOPMIN k 0", |shard| _ = shard.run(removal));
        assert_eq!(shard.run("PTTL k"), Reply::Int(5000), "{removal}");
    }
}

#[test]
fn a_job_ends_a_loan_only_if_it_would_have_removed_the_member() {
    for (line, expected) in [
        ("ZREMRANGEBYSCORE k 3 4", "a b"),
        ("ZREMRANGEBYSCORE k 2 4", "a"),
        ("ZREMRANGEBYRANK k 0 -1", ""),
        ("ZUNIONSTORE k 1 k", "a b c"),
        ("ZUNIONSTORE k 1 other", "d"),
    ] {
        let mut shard =
            put_back_after(&["ZADD k 1 a 2 b 3 c", "ZADD other 4 d"], "BZPOPMIN k 0", |shard| {
                shard.executor.prefer_jobs(true);
                shard.job_step = Some(100);
                shard.run(line);
                assert_eq!(shard.jobs, 1);
            });
        assert_eq!(shard.run("ZRANGE k 0 -1"), list(expected), "{line}");
    }
}

#[test]
fn a_later_deadline_does_not_revive_an_element() {
    let mut shard = put_back_after(&["RPUSH k a", "PEXPIRE k 5000"], "BLPOP k 0", |shard| {
        shard.now_ms += 6000;
        ["RPUSH k b", "PEXPIRE k 5000", "LPOP k"].into_iter().for_each(|line| _ = shard.run(line));
    });
    assert_eq!(shard.run("LRANGE k 0 -1"), list(""));
}

#[test]
fn a_deadline_that_had_passed_before_the_push_does_not_drop_an_element() {
    let mut shard = Shard::default();
    ["RPUSH k old", "PEXPIRE k 5000"].into_iter().for_each(|line| _ = shard.run(line));
    shard.borrow("BLPOP k 0", "earlier");
    shard.now_ms += 6000;
    ["RPUSH k a b", "PEXPIRE k 5000"].into_iter().for_each(|line| _ = shard.run(line));
    let undo = shard.borrow("BLPOP k 0", "token");
    ["PERSIST k", "LPOP k"].into_iter().for_each(|line| _ = shard.run(line));
    shard.submit(&undo[0]);
    assert_eq!(shard.run("LRANGE k 0 -1"), list("a"));
}

fn run_block(shard: &mut Shard, lines: &[&str], watches: &[Watch], adjust: fn(&mut Command)) {
    let parse = |line: &&str| Op::parse(line.split(' ').map(|it| it.to_owned().into()).collect());
    let ops = Vec::from_iter(lines.iter().map(|line| parse(line).unwrap()));
    let mut block = Command::block(&ops, watches, None, shard.moment()).unwrap();
    adjust(&mut block);
    assert!(matches!(shard.submit(&block), Reply::Array(_)));
}

#[test]
fn a_request_that_has_looked_at_the_key_removes_no_lent_element() {
    for (lines, expected) in [
        (&["LRANGE k 0 -1", "LTRIM k 1 0"][..], "a"),
        (&["LRANGE k 0 -1", "DEL k"], "a"),
        (&["LPOP k 9", "PEXPIRE k 0"], "a"),
        (&["COPY k copy", "UNLINK k"], "a"),
        (&["EVAL redis.call('LLEN',KEYS[1]);redis.call('DEL',KEYS[1]) 1 k"], "a"),
        (&["RPUSH other b", "RENAMENX other k"], "a b"),
        (&["RPUSH other b", "COPY other k"], "a b"),
        (&["SORT k ALPHA STORE k"], "a"),
        (&["RPUSH other b", "COPY other k REPLACE"], "a b"),
        (&["LLEN other", "DEL k k"], ""),
        (&["DEL k", "LLEN k", "DEL k"], ""),
    ] {
        let after = list_after(|shard| run_block(shard, lines, &[], |_| ()));
        assert_eq!(after, list(expected), "{lines:?}");
    }
    let mut shard =
        put_back_after(&["ZADD k 1 a 2 b", "PEXPIRE k 5000"], "BZPOPMIN k 0", |shard| {
            run_block(shard, &["ZRANGE k 0 -1", "ZREMRANGEBYRANK k 0 -1"], &[], |_| ());
        });
    assert_eq!([shard.run("ZRANGE k 0 -1"), shard.run("PTTL k")], [list("a"), Reply::Int(5000)]);
}

#[test]
fn a_watch_is_a_look_but_an_earlier_command_of_a_batch_is_none() {
    let after = list_after(|shard| {
        let Reply::Bulk(mark) = shard.submit(&Command::watch(b"k", shard.moment()).unwrap()) else {
            panic!()
        };
        run_block(shard, &["DEL k"], &[Watch { key: "k".into(), mark }], |_| ());
    });
    assert_eq!(after, list("a"));
    let after =
        list_after(|shard| run_block(shard, &["LLEN k", "DEL k"], &[], Command::allow_division));
    assert_eq!(after, list(""));
}

#[test]
fn a_drain_across_shards_removes_no_lent_element() {
    let mut shard = put_back_after(&["RPUSH k a b"], "BLPOP k 0", |shard| {
        let script = "redis.call('COPY', KEYS[1], KEYS[2]) return redis.call('DEL', KEYS[1])";
        let drain = Command::parse(&["EVAL", script, "2", "k", "near"], shard.moment()).unwrap();
        assert_eq!(shard.submit_across(&drain, |key| *key == Key::user(b"k")).0, Reply::Int(1));
    });
    assert_eq!(shard.run("LRANGE k 0 -1"), list("a"));
}

/// Sends the command as a gateway of this release does.
fn send(shard: &mut Shard, line: &str) -> Command {
    let command = Command::parse(&Vec::from_iter(line.split(' ')), shard.moment()).unwrap();
    let command = command.under(Release::V0_7);
    assert!(!shard.submit(&command).is_error(), "{line}");
    command
}

#[test]
fn an_element_enters_no_list_that_has_replaced_its_emptied_queue() {
    for replacement in ["RENAME next k", "COPY next k REPLACE", "SORT next ALPHA STORE k"] {
        for (before, expected) in [
            (&[][..], "new"),
            (&["RPUSH k b", "RENAME k away"], "a new"),
            (&["RPUSH k b", "RENAME k away", "RENAME away k", "LPOP k"], "new"),
        ] {
            let after = list_after(|shard| {
                let lines = before.iter().chain(&["RPUSH next new"]).chain([&replacement]);
                lines.for_each(|line| _ = send(shard, line));
            });
            assert_eq!(after, list(expected), "{before:?} {replacement}");
        }
    }
    for line in ["GETDEL k", "SET k v XX", "PEXPIRE k 0"] {
        assert_eq!(list_after(|shard| _ = send(shard, line)), list("a"), "{line}");
    }
}

#[test]
fn a_key_gets_no_other_type_until_its_borrowers_have_nothing_out() {
    let lent = || {
        let mut shard = Shard { lends_as_0_7: true, ..Shard::default() };
        shard.run("RPUSH k a");
        shard.borrow("BLPOP k 0", "token");
        shard.now_ms += 60_000;
        shard
    };
    let is_held = |shard: &mut Shard, line: &str| {
        let cells = shard.cells.clone();
        let command = send(shard, line);
        shard.cells = cells;
        (shard.executor.take_overtaken() == Some(Overtaken::PutBack), command)
    };
    for line in ["SET k v NX", "SET k v GET", "MSETNX k v", "INCR k", "HSET k f v", "ZADD k 1 b"] {
        let shard = &mut lent();
        let (was_held, command) = is_held(shard, line);
        assert!(was_held, "{line}");
        assert!(shard.executor.replay(&command, <_>::default(), 0, &shard.cells).is_none());

        let (awaited, waker) = (shard.executor.awaited().clone(), Waker::noop());
        let asked = awaited.inquiries.poll_next(&mut Context::from_waker(waker));
        let Poll::Ready(inquiry) = asked else { panic!("nobody is asked") };
        assert!(inquiry.concerns(1) && !inquiry.concerns(2));
        awaited.inquiries.note_repaid(&inquiry);
        assert!(!is_held(shard, line).0, "{line}");

        shard.run("RPUSH k b");
        shard.borrow("BLPOP k 0", "later");
        shard.now_ms += 60_000;
        assert!(is_held(shard, line).0, "an answer says nothing of a later pop");
    }
    // These would have overwritten the element.
    for line in ["SET k v", "MSET k v", "SETEX k 9 v"] {
        assert!(!is_held(&mut lent(), line).0, "{line}");
    }
}

#[test]
fn a_loan_of_an_earlier_release_outlasts_its_queues_renaming_away_and_back() {
    let mut shard = Shard::default();
    shard.run("RPUSH k a b");
    let undo = shard.borrow("BLPOP k 0", "token");
    shard.run("RENAME k away");
    send(&mut shard, "RENAME away k");
    undo.iter().for_each(|part| _ = shard.submit(&part.clone().dated(shard.now_ms)));
    assert_eq!(shard.run("LRANGE k 0 -1"), list("a b"));
}

/// Why an element does not follow its queue: the shard cannot tell that the new name was read.
#[test]
fn an_element_that_misses_the_drain_of_its_renamed_queue_is_not_lost() {
    let mut shard = put_back_after(&["RPUSH k a b"], "BLPOP k 0", |shard| {
        send(shard, "RENAME k batch");
        assert_eq!(shard.run("LRANGE batch 0 -1"), list("b"));
    });
    send(&mut shard, "DEL batch");
    assert_eq!(shard.run("LRANGE k 0 -1"), list("a"));
}

#[test]
fn a_trim_of_another_type_drops_no_lent_element() {
    assert_eq!(list_after(|shard| _ = send(shard, "ZREMRANGEBYRANK k 0 -1")), list("a"));
    let trim = |shard: &mut Shard| _ = send(shard, "LTRIM k 1 0");
    assert_eq!(
        put_back_after(&["ZADD k 1 a"], "BZPOPMIN k 0", trim).run("ZRANGE k 0 -1"),
        list("a")
    );
}
