//! Many clients at each gateway trade among a few keys, as fast as they are answered. Time here is
//! simulated, so these limits hold on any machine.

use bytes::Bytes;
use onetrip_commands::{Command, Executor, Key, Moment, Once, Op};
use onetrip_protocol::client::Failure;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, Notice, World};

const TRADE: &str = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2])";
const GATEWAYS: usize = 5;
const BEGIN_US: u64 = 8_000_000;
/// The load lasts twice as long as a request may wait.
const END_US: u64 = BEGIN_US + 20_000_000;

fn trade(dice: &mut Dice, keys: usize, token: String) -> Command {
    let from = dice.below(keys);
    let [from, to] = [from, (from + 1 + dice.below(keys - 1)) % keys].map(|key| key.to_string());
    let words = ["EVAL", TRADE, "2", &from, &to].map(|it| Bytes::copy_from_slice(it.as_bytes()));
    let (op, once) =
        (Op::parse(words.into()).unwrap(), Once { token: token.into(), ttl_ms: 600_000 });
    Command::single(&op, Some(&once), Moment { now_ms: 0, seed: 0 }).unwrap()
}

/// No trade may time out, and no gateway may get under half as many through as another.
/// `prepare` may give a command that the first client sends in place of its trades.
fn assert_nobody_starves(
    clients: usize,
    keys: usize,
    prepare: impl FnOnce(&mut World) -> Option<Command>,
) {
    assert_none(failures_under(clients, keys, prepare, |_| {}));
}

fn assert_none(failures: Vec<Failure>) {
    assert!(failures.is_empty(), "{} trades failed: {:?}", failures.len(), failures[0]);
}

/// The trades that fail under such a load, if `meddle` is called before each of its steps.
fn failures_under(
    clients: usize,
    keys: usize,
    prepare: impl FnOnce(&mut World) -> Option<Command>,
    mut meddle: impl FnMut(&mut World),
) -> Vec<Failure> {
    let mut failures = Vec::new();
    let (mut executor, mut dice) = (Executor::default(), Dice::new(0));
    let setup = Setup { shards: 8, ..Setup::calm(5) };
    let mut world = World::new(&setup, dice.fork(), &mut executor, false);
    let first_clients = prepare(&mut world);
    world.run_until(BEGIN_US);
    let (mut idle, mut open, mut trades) = (Vec::from_iter(0..clients), 0, [0; GATEWAYS]);
    while open > 0 || world.env.now_us < END_US {
        meddle(&mut world);
        let now_us = world.env.now_us;
        for client in idle.drain(..).filter(|_| now_us < END_US) {
            let usual = trade(&mut dice, keys, format!("{client}.{now_us}"));
            let command = first_clients.clone().filter(|_| client == 0).unwrap_or(usual);
            world.submit(client % GATEWAYS, client as u64, command, client);
            open += 1;
        }
        world.run_until(now_us + 100_000);
        // The world caps its count of events, at what a fault schedule needs.
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            let Notice::Answered(client, result) = notice else { continue };
            failures.extend(result.err());
            idle.push(client);
            open -= 1;
            trades[client % GATEWAYS] += 1;
        }
    }
    trades.sort_unstable();
    assert!(2 * trades[0] >= trades[GATEWAYS - 1] || !failures.is_empty(), "{trades:?}");
    failures
}

/// Their attempts are of very different sizes.
#[test]
fn no_trade_of_a_hundred_clients_starves() {
    assert_nobody_starves(100, 30, |_| None);
}

/// Their attempts must be large, or the queue outgrows the timeout.
#[test]
fn no_trade_of_fifteen_hundred_clients_starves() {
    assert_nobody_starves(1_500, 30, |_| None);
}

#[test]
fn no_trade_starves_at_a_gateway_whose_clock_is_a_minute_ahead() {
    assert_nobody_starves(100, 30, |world| {
        world.set_wall_error(Host::Gateway(1), 60_000);
        None
    });
}

/// Its keys are never all free by chance, so the younger trades must leave them.
#[test]
fn a_trade_of_many_keys_does_not_starve_among_small_ones() {
    assert_nobody_starves(40, 30, |_| {
        let keys = Vec::from_iter((0..30).map(|key| key.to_string()));
        let words = ["EVAL", TRADE, "30"].into_iter().chain(keys.iter().map(String::as_str));
        Command::parse(&Vec::from_iter(words), Moment { now_ms: 0, seed: 0 }).ok()
    });
}

/// Known issue H23. These offer more than the turns can serve within the timeout.
#[test]
#[should_panic(expected = "in time")]
fn no_trade_of_five_thousand_clients_among_hundreds_of_keys_times_out() {
    assert_nobody_starves(5_000, 300, |_| None);
}

/// The queue is longer than the timeout, so at its back a repeat would often time out again.
#[test]
fn a_repeat_keeps_the_place_of_its_first_send() {
    const CLIENTS: usize = 5_000;
    let (mut executor, mut dice) = (Executor::default(), Dice::new(0));
    let setup = Setup { shards: 8, ..Setup::calm(5) };
    let mut world = World::new(&setup, dice.fork(), &mut executor, false);
    world.run_until(BEGIN_US);
    // By client: its trade, and when that was first sent.
    let mut trades = vec![None; CLIENTS];
    let (mut idle, mut waits_us) = (Vec::from_iter(0..CLIENTS), Vec::new());
    while world.env.now_us < END_US + 20_000_000 {
        let now_us = world.env.now_us;
        for client in idle.drain(..) {
            let fresh = || (trade(&mut dice, 300, format!("{client}.{now_us}")), now_us);
            let (command, _) = trades[client].get_or_insert_with(fresh);
            world.submit(client % GATEWAYS, client as u64, command.clone(), client);
        }
        world.run_until(now_us + 100_000);
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            let Notice::Answered(client, result) = notice else { continue };
            if let Some((_, sent_us)) = trades[client].take_if(|_| result.is_ok()) {
                waits_us.push(world.env.now_us - sent_us);
            }
            idle.push(client);
        }
    }
    waits_us.extend(trades.iter().flatten().map(|(_, sent_us)| world.env.now_us - sent_us));
    let starved = waits_us.iter().filter(|&&us| us >= 30_000_000).count();
    assert!(starved < waits_us.len() / 40, "{starved} of {} waited for 30 s", waits_us.len());
}

/// A leading node crashes every 8 s, and is back after 4.
fn failures_while_leaders_change(clients: usize) -> Vec<Failure> {
    let (mut dead, mut due_us) = (None, BEGIN_US + 2_000_000);
    let crash_or_restart = |world: &mut World| {
        if world.env.now_us < due_us || dead.is_none() && due_us >= END_US {
            return;
        }
        due_us += 4_000_000;
        match dead.take() {
            Some(node) => world.start(node),
            None => dead = world.leader(0).map(|(node, _)| node).inspect(|&it| world.crash(it)),
        }
    };
    failures_under(clients, 30, |_| None, crash_or_restart)
}

/// These crowds make about 3,000 trades in all.
#[test]
fn few_trades_time_out_while_leaders_change() {
    let failures = [150, 120, 100].into_iter().flat_map(failures_while_leaders_change).count();
    assert!(failures <= 40, "{failures} trades failed");
}

/// Known issue H23. Whether a given crowd has a timeout is a matter of chance, so it tries many.
#[test]
#[should_panic(expected = "trades failed")]
fn no_trade_times_out_while_leaders_change() {
    let crowds = [150, 120, 110, 100, 90, 75].into_iter().chain(121..150);
    crowds.map(failures_while_leaders_change).for_each(assert_none);
}

/// The first ten clients trade between the others' keys and new ones in a shard that has stopped.
#[test]
fn trades_that_need_a_silent_shard_make_no_others_time_out() {
    const STUCK: usize = 10;
    let (mut executor, mut dice) = (Executor::default(), Dice::new(0));
    let setup = Setup { shards: 8, ..Setup::calm(5) };
    let mut world = World::new(&setup, dice.fork(), &mut executor, false);
    let (silent, keys): (Vec<_>, Vec<_>) =
        (0..30).map(|it| it.to_string()).partition(|it| Key::user(it.as_bytes()).shard(8) == 0);
    world.run_until(BEGIN_US);
    let filter = Filter::losing(&[], Hosts::ALL, Hosts::ALL);
    world.env.network.add_filter(Filter { only_shard: Some(0), ..filter });
    let (mut idle, mut open) = (Vec::from_iter(0..100), 0);
    while open > 0 || world.env.now_us < END_US {
        let now_us = world.env.now_us;
        for client in idle.drain(..).filter(|_| now_us < END_US) {
            let [from, mut to] = [(); 2].map(|()| keys[dice.below(keys.len())].clone());
            // By then the others' keys are known to be the busier, so their shards decide.
            if client < STUCK && now_us > BEGIN_US + 5_000_000 {
                to = format!("{{{}}}{client}.{now_us}", silent[0]);
            }
            let command = Command::parse(&["MSET", &from, "1", &to, "1"], Moment::default());
            world.submit(client % GATEWAYS, client as u64, command.unwrap(), client);
            open += 1;
        }
        world.run_until(now_us + 100_000);
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            let Notice::Answered(client, result) = notice else { continue };
            assert!(result.is_ok() || client < STUCK, "client {client} got {result:?}");
            idle.push(client);
            open -= 1;
        }
    }
}
