//! A flush waits for an instant with no lock, which a shard under steady trades never has by
//! itself.

use bytes::Bytes;
use onetrip_commands::flush::Flush;
use onetrip_commands::transaction::ShardLock;
use onetrip_commands::{Command, Executor, Moment, Op};
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const SHARDS: u16 = 8;
const TRADES_FROM_US: u64 = 8_000_000;
const FLUSH_AT_US: u64 = 9_000_000;
const TRADE_EVERY_US: u64 = 2_500;
const TRADE_TICKET: usize = 0;
const FLUSH_TICKET: usize = 1;

#[derive(Clone, Copy)]
enum Flushes {
    /// As releases before 0.5.0 did, whose records may be replayed.
    ShardByShard,
    /// The gateways send them in turn.
    OfAll { count: usize },
}

impl Flushes {
    /// Each command with its gateway.
    fn sent_from(self, first: usize) -> Vec<(usize, Command)> {
        match self {
            Flushes::ShardByShard => {
                (0..SHARDS).map(|shard| (first, Flush::command(shard, SHARDS))).collect()
            }
            Flushes::OfAll { count } => {
                let gateways = (0..5).cycle().skip(first).take(count);
                gateways.map(|it| (it, ShardLock::flush_all(SHARDS, it as u64))).collect()
            }
        }
    }
}

/// Each trade has keys of its own, so it is staged. The shards finish their flushes at different
/// times, and those that have finished go on offering locks to the rest.
fn flush_during_trades(
    seed: u64,
    keys: usize,
    crash_at_us: Option<u64>,
    flushes: Flushes,
    executor: &mut Executor,
) {
    let (setup, mut dice) = (Setup { shards: SHARDS, ..Setup::calm(5) }, Dice::new(seed));
    let mut world = World::new(&setup, dice.fork(), executor, false);
    world.env.weather.jitter_us = 60_000;
    // This spreads the leaders over two regions.
    world.env.load = 0.6;
    let (mut until_us, mut unflushed) = (TRADES_FROM_US, flushes.sent_from(0).len());
    while unflushed > 0 {
        while world.env.now_us < until_us {
            world.run_until(until_us);
            for notice in std::mem::take(&mut world.env.notices) {
                let Notice::Answered(ticket, result) = notice else { continue };
                let may_fail = ticket == TRADE_TICKET && crash_at_us.is_some();
                assert!(
                    result.is_ok() || may_fail,
                    "seed {seed}, {keys} keys, ticket {ticket}: {result:?}"
                );
                unflushed -= usize::from(ticket == FLUSH_TICKET);
            }
        }
        if crash_at_us == Some(until_us) {
            // It leads shards, and its gateway leaves locks behind.
            world.cut_power(0);
            world.restart_gateway(0);
        }
        let gateway = dice.below(5);
        if until_us == FLUSH_AT_US {
            let gateway = if crash_at_us.is_some() { gateway.max(1) } else { gateway };
            for (gateway, flush) in flushes.sent_from(gateway) {
                world.submit(gateway, 1, flush, FLUSH_TICKET);
            }
        }
        let command =
            trade(until_us, keys, Moment { now_ms: world.gateway_clock_ms(gateway), seed: 0 });
        world.submit(gateway, until_us, command, TRADE_TICKET);
        until_us += TRADE_EVERY_US;
    }
}

fn trade(number: u64, keys: usize, moment: Moment) -> Command {
    let pairs = (0..keys).flat_map(|key| [format!("{key}.{number}").into(), Bytes::from("1")]);
    let op = Op::parse([Bytes::from("MSET")].into_iter().chain(pairs).collect());
    op.and_then(|op| Command::single(&op, None, moment)).expect("it is valid")
}

#[test]
fn a_flush_is_not_starved_by_trades_across_two_shards() {
    (0..4).for_each(|seed| {
        flush_during_trades(seed, 2, None, Flushes::ShardByShard, &mut Executor::default())
    });
}

#[test]
fn a_flush_is_not_starved_by_trades_across_four_shards() {
    (0..4).for_each(|seed| {
        flush_during_trades(seed, 4, None, Flushes::ShardByShard, &mut Executor::default())
    });
}

#[test]
fn a_flush_amid_trades_outlasts_the_crash_of_a_node() {
    for seed in 0..12 {
        let crash_at_us = FLUSH_AT_US - 300_000 + seed / 2 * 100_000;
        let keys = 2 + 2 * (seed as usize % 2);
        flush_during_trades(
            seed,
            keys,
            Some(crash_at_us),
            Flushes::ShardByShard,
            &mut Executor::default(),
        );
    }
}

#[test]
fn flushes_of_all_shards_get_past_trades_a_crash_and_one_another() {
    for (seed, count, crash_at_us) in [
        (0, 1, None),
        (1, 50, None),
        (2, 1, Some(FLUSH_AT_US)),
        (3, 1, Some(FLUSH_AT_US + 200_000)),
    ] {
        let (keys, flushes) = (2 + seed as usize / 2 * 2, Flushes::OfAll { count });
        flush_during_trades(seed, keys, crash_at_us, flushes, &mut Executor::default());
    }
}
