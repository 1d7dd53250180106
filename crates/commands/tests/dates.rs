//! Requests that reach their leader later than the time in them.

mod common;

use common::{Shard, ops};
use onetrip_commands::transaction::{AttemptId, Step, StepReply};
use onetrip_commands::{Command, Moment, Reply, Version};

const SENT: Moment = Moment { now_ms: 1_000, seed: 7 };

fn block(lines: &[&str]) -> Command {
    Command::block(&ops(lines), &[], None, SENT).unwrap()
}

/// A shard whose key `late` ends at 1,080.
fn shard_at(now_ms: u64) -> Shard {
    let mut shard = Shard { now_ms: SENT.now_ms, ..Shard::default() };
    shard.run("SET late 1 PX 80");
    Shard { now_ms, ..shard }
}

#[test]
fn a_batch_ends_before_a_request_that_would_find_a_key_past_its_time() {
    for (now_ms, ran) in [(1_050, 2), (1_051, 1), (1_100, 1)] {
        let requests = vec![block(&["SET early 1 PX 50"]), block(&["EXISTS early late"])];
        let id = AttemptId::new(b"a", SENT.now_ms, 1, 1);
        let keys = [&requests[1].keys[..], &[id.key().clone()]].concat();
        let step = Step::Decide { id, after: vec![], requests, carried: vec![] };
        let mut shard = shard_at(now_ms);
        let reply = shard.submit(&step.on(keys, SENT.now_ms));
        let Some(StepReply::Committed(commit)) = StepReply::decode(&reply.encode()) else {
            panic!("{reply:?}")
        };
        assert_eq!((commit.replies.len(), shard.executor.went_by_date()), (ran, ran == 1));
    }
}

#[test]
fn a_block_does_not_find_a_key_that_it_has_ended_before_one_that_is_gone() {
    for ending in ["SET early 1 PXAT 1050", "PEXPIREAT early 1050", "GETEX early PXAT 1050"] {
        for (now_ms, found) in [(1_049, 2), (1_060, 1), (1_100, 0)] {
            let mut shard = shard_at(now_ms);
            let reply = shard.submit(&block(&["SET early 1", ending, "EXISTS early late"]));
            assert!(matches!(&reply, Reply::Array(it) if it[2] == Reply::Int(found)), "{reply:?}");
            assert_eq!(shard.executor.went_by_date(), found < 2);
        }
    }
}

#[test]
fn a_block_finds_a_key_that_it_has_just_given_a_span_to_live() {
    let mut shard = shard_at(1_100);
    let reply = shard.submit(&block(&["SET early 1 PX 50", "EXISTS early"]));
    assert_eq!(reply, Reply::Array(vec![Reply::OK, Reply::Int(1)]));
    assert_eq!(shard.run("EXISTS early"), Reply::Int(0));
}

#[test]
fn a_request_that_goes_by_the_date_is_not_replayed() {
    let (mut shard, request) = (shard_at(0), block(&["SET early 1 PXAT 1050", "EXISTS early"]));
    let mut replay =
        |at_ms| shard.executor.replay(&request, Version::default(), at_ms, &shard.cells);
    assert!(replay(1_049).is_some() && replay(1_050).is_none());
}

#[test]
fn the_time_that_a_key_has_left_counts_from_the_date_by_which_keys_expire() {
    for (lines, last, went_by_date) in [
        (&["PTTL late"][..], 30, true),
        (&["TTL late"], 0, false),
        (&["SET own 1 PX 500", "PTTL own"], 500, false),
        (&["SET own 1 PX 500", "PTTL late"], 30, true),
        (&["SET own 1 PX 20", "PTTL late", "PTTL own"], 20, true),
        (&["SET own 1 PX 500", "RENAME own moved", "PTTL moved"], 500, false),
        (&["SET own 1 PXAT 1080", "PTTL own"], 30, true),
        (&["PTTL late", "PEXPIRE late 30", "PEXPIRETIME late"], 1_080, true),
    ] {
        let mut shard = shard_at(1_050);
        let reply = shard.submit(&block(lines));
        assert!(
            matches!(&reply, Reply::Array(it) if it.last() == Some(&Reply::Int(last))),
            "{reply:?}"
        );
        assert_eq!(shard.executor.went_by_date(), went_by_date, "{lines:?}");
    }
}
