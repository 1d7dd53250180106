//! Stories about keys' times to live, which need more than a scenario can say.

mod dates;
mod instants;
mod leftovers;
mod replay;
mod sessions;
mod times;
mod tries;

use onetrip_commands::{Command, Executor, Moment, Op, Reply};
use onetrip_protocol::client::{Failure, Path};
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

/// Tells a story in a cluster that has settled.
fn in_cluster<T>(setup: Setup, story: impl FnOnce(&mut World) -> T) -> T {
    let mut executor = Executor::default();
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    wait(&mut world, 8_000);
    story(&mut world)
}

/// Sends one command, or a block if `lines` has several with `; ` between them.
fn send(world: &mut World, gateway: usize, ticket: usize, lines: &str) {
    let moment = Moment { now_ms: world.gateway_clock_ms(gateway), seed: 0 };
    let op = |line: &str| Op::parse(line.split(' ').map(|word| word.to_owned().into()).collect());
    let command = match &lines.split("; ").map(|line| op(line).unwrap()).collect::<Vec<_>>()[..] {
        [op] => Command::single(op, None, moment),
        ops => Command::block(ops, &[], None, moment),
    };
    world.submit(gateway, ticket as u64, command.unwrap(), ticket);
}

/// None if that request has not ended within `ms`.
fn outcome(world: &mut World, ticket: usize, ms: u64) -> Option<Result<(Reply, Path), Failure>> {
    let until_us = world.env.now_us + ms * 1000;
    while world.env.now_us < until_us {
        world.run_until(world.env.now_us + 100);
        for notice in std::mem::take(&mut world.env.notices) {
            if let Notice::Answered(number, result) = notice
                && number == ticket
            {
                return Some(result.map(|done| (Reply::decode(&done.reply), done.path)));
            }
        }
    }
    None
}

fn answer(world: &mut World, ticket: usize) -> (Reply, Path) {
    outcome(world, ticket, 60_000).unwrap().unwrap()
}

fn call(world: &mut World, gateway: usize, lines: &str) -> Reply {
    send(world, gateway, 0, lines);
    answer(world, 0).0
}

fn wait(world: &mut World, ms: u64) {
    let until_us = world.env.now_us + ms * 1000;
    while world.env.now_us < until_us {
        world.run_until(until_us);
        world.env.notices.clear();
    }
}
