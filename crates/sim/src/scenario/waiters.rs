//! Stands in for a node's services, which show its leaders who waits for a key.

use bytes::Bytes;
use onetrip_commands::awaited::{Try, WaiterId};
use onetrip_commands::blocking::{self, BlockingPop};
use onetrip_commands::{Moment, Once, Op};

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
