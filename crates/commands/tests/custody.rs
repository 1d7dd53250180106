//! A popped element is kept for as long as it may have to go back, and leaves no trace afterwards.

mod common;

use std::task::{Context, Poll, Waker};

use common::{Shard, op};
use onetrip_commands::blocking::{self, BlockingPop, OCCUPIED};
use onetrip_commands::flush::Flush;
use onetrip_commands::inquiries::Inquiry;
use onetrip_commands::restore::Listing;
use onetrip_commands::{Command, Key, Once, Release, Reply, custody, limits};

/// A shard whose key has lent its last elements, and the commands that put those back.
fn lent(filling: &[&str], pop: &str) -> (Shard, Vec<Command>) {
    let mut shard = Shard { lends_as_0_7: true, ..Shard::default() };
    next_inquiry(&shard);
    filling.iter().for_each(|line| _ = shard.run(line));
    let undo = shard.borrow(pop, "token");
    (shard, undo)
}

fn command(shard: &Shard, line: &str) -> Command {
    Command::parse(&Vec::from_iter(line.split(' ')), shard.moment()).unwrap().under(Release::V0_7)
}

fn send(shard: &mut Shard, lines: &[&str]) {
    lines.iter().for_each(|line| assert!(!shard.submit(&command(shard, line)).is_error()));
}

fn put_back(shard: &mut Shard, part: &Command) -> Reply {
    shard.submit(&part.clone().dated(shard.now_ms))
}

fn next_inquiry(shard: &Shard) -> Option<Inquiry> {
    match shard.executor.awaited().inquiries.poll_next(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(inquiry) => Some(inquiry),
        Poll::Pending => None,
    }
}

fn pass(shard: &mut Shard, time_ms: u64) {
    shard.now_ms += time_ms;
    shard.sweep();
}

fn holds(shard: &Shard, text: &str) -> bool {
    let has = |bytes: &[u8]| bytes.windows(text.len()).any(|it| it == text.as_bytes());
    shard.cells.iter().any(|(cell, value)| has(cell) || has(value))
}

fn list(elements: &str) -> Reply {
    Reply::Array(elements.split_whitespace().map(Reply::bulk).collect())
}

#[test]
fn an_element_goes_back_once_a_value_of_another_type_has_gone() {
    for (stay, end) in [
        (&["SET k v NX"][..], &["DEL k"][..]),
        (&["INCR k", "SET k v", "EXPIRE k 9999"], &["GETDEL k"]),
        (&["SET k v NX PX 9000000"], &[]),
        (&["HSET k f v", "PEXPIRE k 9000000"], &["EXISTS k"]),
        (&["HSET k f v", "EXPIRE k 9999"], &["HDEL k f"]),
        (&["ZADD k 1 b"], &["ZREMRANGEBYRANK k 0 -1"]),
        (&["SADD k b"], &["RENAME k other"]),
        (&["XADD k * f v", "DEL k", "SADD k b"], &["UNLINK k"]),
    ] {
        let (mut shard, undo) = lent(&["RPUSH k a"], "BLPOP k 0");
        send(&mut shard, stay);
        pass(&mut shard, 2 * limits::LOAN_MS);
        assert_eq!(put_back(&mut shard, &undo[0]), OCCUPIED, "{stay:?}");
        shard.now_ms = 9_000_001;
        send(&mut shard, end);
        pass(&mut shard, 0);
        (0..2).for_each(|_| assert_eq!(put_back(&mut shard, &undo[0]), Reply::OK, "{stay:?}"));
        assert_eq!([shard.run("LRANGE k 0 -1"), shard.run("TTL k")], [list("a"), Reply::Int(-1)]);
    }
}

#[test]
fn a_displaced_loan_outlasts_a_deletion_across_shards_and_its_first_timer() {
    let (mut shard, undo) = lent(&["ZADD k 1 a"], "BZPOPMIN k 0");
    send(&mut shard, &["RPUSH k b"]);
    pass(&mut shard, limits::LOAN_MS - 1);
    shard.submit_across(&command(&shard, "DEL k near"), |key| *key == Key::user(b"k"));
    pass(&mut shard, 10_000);
    assert_eq!(put_back(&mut shard, &undo[0]), Reply::OK);
    assert_eq!(shard.run("ZRANGE k 0 -1"), list("a"));
}

#[test]
fn an_element_keeps_its_own_deadline_beside_another_value() {
    for (later_ms, ttl_ms) in [(1000, 4000), (6000, -2)] {
        let (mut shard, undo) = lent(&["RPUSH k a", "PEXPIRE k 5000"], "BLPOP k 0");
        send(&mut shard, &["SET k v NX PX 500"]);
        pass(&mut shard, later_ms);
        put_back(&mut shard, &undo[0]);
        assert_eq!(shard.run("PTTL k"), Reply::Int(ttl_ms));
    }
}

#[test]
fn an_element_outlasts_a_queue_of_the_other_kind_and_does_not_wait_for_itself() {
    let (mut shard, undo) = lent(&["RPUSH k a"], "BLPOP k 0");
    send(&mut shard, &["ZADD k 1 b"]);
    let other = shard.borrow("BZPOPMIN k 0", "later");
    assert_eq!(put_back(&mut shard, &undo[0]), Reply::OK);
    assert_eq!(shard.executor.take_overtaken(), None);
    assert_eq!(put_back(&mut shard, &other[0]), OCCUPIED);
    send(&mut shard, &["LPOP k"]);
    assert_eq!(put_back(&mut shard, &other[0]), Reply::OK);
}

#[test]
fn a_flush_a_restore_or_a_second_deletion_ends_a_displaced_loan() {
    let endings: [fn(&mut Shard); 3] = [
        |shard| {
            shard.submit(&Flush::command(0, 1));
            while let Some(flush) = Flush::under_way(&shard.cells) {
                let (sweep, _) = flush.advance(&mut shard.executor, 100, &shard.cells);
                shard.apply(sweep.effects);
            }
        },
        |shard| {
            let once = Once::with_life(Listing::of(&["k"]).token(1).into(), 1000);
            let block = Command::block(&[op(&["DEL", "k"])], &[], Some(&once), shard.moment());
            shard.submit(&block.unwrap().under(Release::V0_7));
        },
        |shard| send(shard, &["DEL k", "DEL k"]),
    ];
    for end in endings {
        let (mut shard, undo) = lent(&["RPUSH k a"], "BLPOP k 0");
        send(&mut shard, &["SET k v NX"]);
        end(&mut shard);
        assert_eq!(put_back(&mut shard, &undo[0]), Reply::NilArray);
    }
}

/// Lets the record outlast an inquiry that fails, and gives the next one.
fn outlast_an_inquiry(shard: &mut Shard, record: &Command) -> Inquiry {
    let inquiries = &shard.executor.awaited().clone().inquiries;
    shard.submit(record);
    pass(shard, 60_000);
    let inquiry = next_inquiry(shard).expect("the sweep asks");
    pass(shard, 2 * limits::PUT_BACK_MS);
    inquiries.note_late(&inquiry);
    pass(shard, 60_000);
    inquiries.close(&inquiry);
    pass(shard, 60_000);
    next_inquiry(shard).expect("the sweep asks again")
}

#[test]
fn a_deposit_is_kept_until_its_elements_are_back() {
    let elements = Vec::from_iter((0..600).map(|at| format!("job{at}"))).join(" ");
    let (mut shard, undo) = lent(&[&format!("RPUSH k {elements}")], "BLMPOP 0 1 k LEFT COUNT 600");
    shard.now_ms += 1;
    send(&mut shard, &["SET k v NX"]);
    next_inquiry(&shard);
    let inquiry = outlast_an_inquiry(&mut shard, &custody::deposit(&undo));
    let parts = custody::deposited(&shard.submit(&custody::fetch(&inquiry.key)).encode()).unwrap();
    assert!(parts == undo && parts.len() == 2);
    send(&mut shard, &["DEL k"]);
    parts.iter().for_each(|part| _ = put_back(&mut shard, part));
    assert_eq!(shard.run("LPOP k 600"), list(&elements));
    shard.executor.awaited().inquiries.note_repaid(&inquiry);
    pass(&mut shard, 2_000);
    assert!(!holds(&shard, "job"));
}

#[test]
fn a_receipt_is_kept_until_its_node_has_nothing_out() {
    let (mut shard, _) = lent(&[], "BLPOP k 0");
    let pop = BlockingPop::new(op(&["BLPOP", "k", "0"])).unwrap();
    let attempt = pop.attempt(&Once::with_life("token".into(), 1000), shard.moment()).unwrap();
    let receipt =
        |reply| custody::receipt(&attempt.clone().under(Release::V0_7), 3, (1, 2), &reply);
    let inquiry = outlast_an_inquiry(&mut shard, &receipt(list("k secret")));
    assert!(inquiry.concerns(3) && !inquiry.concerns(1) && inquiry.key.tag() == b"k");
    assert_eq!(shard.submit(&receipt(blocking::ENDED)), list("k secret"));
    shard.executor.awaited().inquiries.note_repaid(&inquiry);
    pass(&mut shard, 2_000);
    assert!(!holds(&shard, "secret"));
}

#[test]
fn a_put_backs_token_does_not_keep_its_keys_name() {
    let (mut shard, _) = lent(&["RPUSH secret a b"], "BLPOP other 0");
    let pop = BlockingPop::new(op(&["BLPOP", "secret", "0"])).unwrap();
    let mut attempt = pop.attempt(&Once::with_life("token".into(), 1000), shard.moment()).unwrap();
    // A GIVEUP makes the same command, but knows nothing of how the pop was sent.
    let plain = attempt.clone();
    pop.lend(&mut attempt, 1, Release::V0_7);
    let reply = shard.submit(&attempt).encode();
    assert_eq!(blocking::answer_of(&reply), list("secret a"));
    for attempt in [attempt, plain] {
        let part = &pop.undo(&attempt, &reply, limits::PUT_BACK_MS)[0];
        assert_eq!(part.keys[0].shard(16_384), part.keys[1].shard(16_384));
        put_back(&mut shard, part);
    }
    assert_eq!(shard.run("LRANGE secret 0 -1"), list("a b"));
    send(&mut shard, &["DEL secret"]);
    pass(&mut shard, 60_000);
    assert!(!holds(&shard, "secret"));
}

#[test]
fn the_deadline_of_a_queue_that_another_type_has_followed_drops_nothing_of_the_next() {
    let marked = ["SET k closed NX", "RPUSH new a b", "PEXPIRE new 90000", "RENAME new k"];
    for (refill, pop, read) in [
        (&["ZADD k 1 a 2 b", "PEXPIRE k 90000"][..], "BZPOPMIN k 0", "ZRANGE k 0 -1"),
        (&marked, "BLPOP k 0", "LRANGE k 0 -1"),
    ] {
        let (mut shard, _) = lent(&["RPUSH k old", "PEXPIRE k 4000"], "BLPOP k 0");
        pass(&mut shard, 5000);
        send(&mut shard, refill);
        let undo = shard.borrow(pop, "later");
        put_back(&mut shard, &undo[0]);
        assert_eq!(shard.run(read), list("a b"), "{pop}");
    }
}
