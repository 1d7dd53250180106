//! A token, and the watch of an absent key, last ten minutes whatever any wall clock says.

use onetrip_commands::{Command, Executor, Moment, Once, Op, Reply, Watch};
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, Kind, Notice, World};

const ELEVEN_MINUTES_MS: i64 = 660_000;

fn call(
    world: &mut World,
    gateway: usize,
    make: impl FnOnce(Moment) -> Result<Command, Reply>,
) -> Reply {
    let command = make(Moment { now_ms: world.gateway_clock_ms(gateway), seed: 0 }).unwrap();
    world.submit(gateway, 0, command, 0);
    while world.env.notices.is_empty() {
        world.run_until(world.env.now_us + 10_000);
    }
    let Some(Notice::Answered(_, result)) = world.env.notices.pop() else {
        panic!("a promise was broken")
    };
    Reply::decode(&result.unwrap().reply)
}

fn op(line: &'static str) -> Op {
    Op::parse(line.split(' ').map(Into::into).collect()).unwrap()
}

fn buy(moment: Moment) -> Result<Command, Reply> {
    Command::single(&op("INCR x"), Some(&Once { token: "order".into(), ttl_ms: 600_000 }), moment)
}

/// Runs `before` with c1's clock slow. Its writes never leave the leader's log, and the leader then
/// dies.
fn across_a_replay(before: impl FnOnce(&mut World), after: impl FnOnce(&mut World)) {
    let (setup, mut executor) = (Setup::calm(5), Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(8_000_000);
    world.set_date_error(Host::Gateway(1), -ELEVEN_MINUTES_MS);
    let (leader, _) = world.leader(0).unwrap();
    world.env.network.add_filter(Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL));
    before(&mut world);
    world.cut_power(leader);
    world.heal();
    world.run_until(world.env.now_us + 3_000_000);
    after(&mut world);
    assert!(world.env.replays.check().unwrap() > 0);
}

#[test]
fn an_acknowledged_exec_is_replayed_though_its_watch_came_from_a_slow_clock() {
    let watch_and_set = |world: &mut World| {
        let Reply::Bulk(mark) = call(world, 1, |moment| Command::watch(b"x", moment)) else {
            panic!("no mark")
        };
        world.set_date_error(Host::Gateway(1), 0);
        let watches = [Watch { key: "x".into(), mark }];
        let reply =
            call(world, 1, |moment| Command::block(&[op("SET x red")], &watches, None, moment));
        assert_eq!(reply, Reply::Array(vec![Reply::OK]));
    };
    across_a_replay(watch_and_set, |world| {
        assert_eq!(
            call(world, 2, |moment| Command::parse(&["GET", "x"], moment)),
            Reply::bulk("red")
        );
    });
}

#[test]
fn a_replayed_token_from_a_slow_clock_applies_once() {
    let first =
        |gateway| move |world: &mut World| assert_eq!(call(world, gateway, buy), Reply::Int(1));
    across_a_replay(first(1), first(2));
}

#[test]
fn a_token_lasts_its_life_and_little_more_while_every_clock_leaps() {
    let (setup, mut executor) = (Setup::calm(3), Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(8_000_000);
    let born_us = world.env.now_us;
    assert_eq!(call(&mut world, 1, buy), Reply::Int(1));
    for (minute, leaps) in [(1, 1), (5, 100), (9, -100)] {
        (0..3).for_each(|node| world.set_date_error(Host::Node(node), leaps * ELEVEN_MINUTES_MS));
        world.run_until(born_us + minute * 66_000_000);
        assert_eq!(call(&mut world, 2, buy), Reply::Int(1));
    }
    world.run_until(born_us + 800_000_000);
    assert_eq!(call(&mut world, 2, buy), Reply::Int(2));
}
