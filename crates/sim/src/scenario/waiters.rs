//! Stands in for a node's services, which show its leaders who waits for a key, and who has
//! borrowed from it.

use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use onetrip_commands::awaited::{Try, WaiterId};
use onetrip_commands::blocking::{self, BlockingPop};
use onetrip_commands::inquiries::Doubt;
use onetrip_commands::{Command, Key, Moment, Once, Op, Release};

use crate::world::World;

/// A story has one waiter for each key.
const WAITER: WaiterId = (0, 0);

fn pop_from(key: &str) -> BlockingPop {
    let words = ["BLPOP", key, "0"].map(|word| Bytes::copy_from_slice(word.as_bytes()));
    Op::parse(words.into()).and_then(BlockingPop::new).expect("it is a blocking pop")
}

pub fn join(world: &World, key: &str) {
    let awaited = world.env.executor.awaited();
    pop_from(key).sources().for_each(|source| awaited.join(&source, WAITER, 0));
}

pub fn accept(world: &World, key: &str) {
    let (pop, once) = (pop_from(key), Once::with_life("waiter".into(), 600_000));
    let attempt = pop.attempt(&once, Moment::default()).expect("it is within the limits");
    let shard = attempt.keys[0].shard(world.env.setup.shards);
    let places = pop.sources().map(|source| (source, WAITER)).collect();
    let accepted = Try { attempt: blocking::in_turn(&attempt), until_ms: u64::MAX, places };
    world.env.executor.awaited().add_try(shard, accepted);
}

/// The try of a pop whose element may have to go back.
pub fn borrowing(key: &str) -> Command {
    let (pop, once) = (pop_from(key), Once::with_life("borrower".into(), 600_000));
    let mut attempt = pop.attempt(&once, Moment::default()).expect("it is within the limits");
    pop.lend(&mut attempt, 0, Release::V0_7);
    attempt
}

/// For the `reply` of that try.
pub fn putting_back(key: &str, reply: &Bytes) -> Command {
    pop_from(key).undo(&borrowing(key), reply, 600_000).remove(0)
}

/// Ends the inquiries that leaders have made so far.
pub fn answer_inquiries(world: &World, is_late: bool) {
    let inquiries = &world.env.executor.awaited().inquiries;
    while let Poll::Ready(it) = inquiries.poll_next(&mut Context::from_waker(Waker::noop())) {
        if is_late { inquiries.note_late(&it) } else { inquiries.note_repaid(&it) }
    }
}

pub fn announce(world: &World, key: &str, is_late: bool) {
    let doubt = if is_late { Doubt::Lasting } else { Doubt::Brief };
    world.env.executor.awaited().inquiries.begin_return(Key::user(key.as_bytes()), doubt);
}
