//! Reads across shards, with locks and without, beside trades and plain writes on the same keys.
//! Random schedules seldom crowd one read's keys so, and so seldom tear one.

use onetrip_commands::{Command, Executor, Key, Moment, Reply};
use onetrip_protocol::ids::Regions;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const SHARDS: u16 = 4;
const TRADE: &str = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2])";
/// Asking the time makes it lock.
const LOCKING_READ: &str = "redis.call('TIME') return redis.call('MGET', unpack(KEYS))";
const BEGIN_US: u64 = 30_000_000;
const END_US: u64 = BEGIN_US + 40_000_000;

/// It adds one to two counters in turn, and stops at a failure.
const COUNTER: usize = 0;
const TRADER: usize = 1;
/// The clients before this one lock to read.
const FIRST_PEEKER: usize = 4;
const CLIENTS: usize = 12;

fn key_in(shard: u16, prefix: &str) -> String {
    let mut names = (0..).map(|number| format!("{prefix}{number}"));
    names.find(|name| Key::user(name.as_bytes()).shard(SHARDS) == shard).unwrap()
}

/// The wallets must add up to nothing, and the counters show at least the writes that were `done`.
fn assert_is_whole(reply: Reply, done: i64) {
    let Reply::Array(values) = reply else { panic!("{reply:?}") };
    let number = |value: &Reply| match value {
        Reply::Bulk(digits) => str::from_utf8(digits).unwrap().parse().unwrap(),
        _ => 0i64,
    };
    let values = Vec::from_iter(values.iter().map(number));
    let [a, b, c, first, second] = values[..] else { panic!("{values:?}") };
    assert!(a + b + c == 0 && (0..=1).contains(&(first - second)), "torn: {values:?}");
    assert!(first + second >= done, "stale: {values:?} after {done}");
}

fn run(seed: u64, are_leaders_apart: bool, crashes: bool) {
    let (mut executor, mut dice) = (Executor::default(), Dice::new(seed));
    let mut setup = Setup { shards: SHARDS, ..Setup::calm(5) };
    if are_leaders_apart {
        setup.replica.leader_regions = Regions::all(5);
    }
    let mut world = World::new(&setup, dice.fork(), &mut executor, false);
    let keys = [(0, "w"), (1, "w"), (2, "w"), (0, "c"), (1, "c")].map(|(at, it)| key_in(at, it));
    let keys = keys.each_ref().map(String::as_str);
    let (mut due_us, mut done, mut done_before) = ([Some(BEGIN_US); CLIENTS], 0, [0; CLIENTS]);
    let (mut dead, mut fault_us, mut reads) = (None, BEGIN_US + 6_000_000, [0; 2]);
    while world.env.now_us < END_US {
        let now_us = world.env.now_us;
        if crashes && now_us > fault_us {
            fault_us += 5_000_000;
            let leader = world.leader(dice.below(3) as u16).map(|(node, _)| node);
            match dead.take() {
                Some(node) => world.start(node),
                None => dead = leader.inspect(|&node| world.crash(node)),
            }
        }
        for client in 0..CLIENTS {
            if due_us[client].take_if(|due_us| *due_us <= now_us).is_none() {
                continue;
            }
            let (from, gateway) = (dice.below(3), dice.below(5));
            let to = (from + 1 + dice.below(2)) % 3;
            let words = match client {
                COUNTER => vec!["INCR", keys[3 + done as usize % 2]],
                TRADER => vec!["EVAL", TRADE, "2", keys[from], keys[to]],
                FIRST_PEEKER.. => [&["MGET"][..], &keys].concat(),
                _ => [&["EVAL_RO", LOCKING_READ, "5"][..], &keys].concat(),
            };
            let moment = Moment { now_ms: world.gateway_clock_ms(gateway), seed: 0 };
            world.submit(gateway, client as u64, Command::parse(&words, moment).unwrap(), client);
            done_before[client] = done;
        }
        world.run_until(now_us + 5_000);
        // The world caps its count of events, at what a fault schedule needs.
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            let Notice::Answered(client, result) = notice else { continue };
            let pause_us =
                if (TRADER..FIRST_PEEKER).contains(&client) { 1_200_000 } else { 150_000 };
            due_us[client] = Some(world.env.now_us + dice.below(pause_us) as u64);
            match (client, result) {
                (COUNTER, Ok(_)) => done += 1,
                (COUNTER, Err(_)) => due_us[COUNTER] = None,
                (TRADER, _) | (_, Err(_)) => {}
                (_, Ok(read)) => {
                    assert_is_whole(Reply::decode(&read.reply), done_before[client]);
                    reads[usize::from(client >= FIRST_PEEKER)] += 1;
                }
            }
        }
    }
    assert!(done > 0 && reads.iter().all(|&count| count > 0), "{done} writes, {reads:?} reads");
}

#[test]
fn no_read_is_torn_or_stale_beside_readers_that_lock() {
    (0..12).for_each(|seed| run(seed, seed % 3 > 0, seed % 2 == 1));
}
