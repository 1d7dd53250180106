//! Jobs rebuild a leaderboard again and again while players score on it, and leaders die.

use bytes::Bytes;
use onetrip_commands::{Command, Executor, Moment, Once, Op, Reply};
use onetrip_protocol::client::Failure;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, Slowness, World};

/// The first two score a point, one of them across shards. The rest leave the board as it is.
const REQUESTS: [&str; 5] = [
    "ZINCRBY {b}board 1 ana",
    "ZINCRBY {b}board 1 ana;INCR {a}wins;INCR {c}wins",
    "ZUNIONSTORE {b}board 2 {b}board {b}none",
    "ZREMRANGEBYSCORE {b}board -9 -1",
    "COPY {b}board {b}copy REPLACE",
];

fn command(text: &str) -> Command {
    let words = |line: &str| line.split(' ').map(|word| Bytes::from(word.to_owned())).collect();
    let ops = Vec::from_iter(text.split(';').map(|line| Op::parse(words(line)).unwrap()));
    Command::block(&ops, &[], None, Moment::default()).unwrap()
}

/// The tickets and the results of the answers that come within that time.
fn wait(world: &mut World, time_us: u64) -> Vec<(usize, Result<Reply, Failure>)> {
    let (until_us, mut answers) = (world.env.now_us + time_us, Vec::new());
    while world.env.now_us < until_us {
        world.run_until(until_us);
        for notice in std::mem::take(&mut world.env.notices) {
            match notice {
                Notice::Answered(ticket, result) => {
                    answers.push((ticket, result.map(|done| Reply::decode(&done.reply))));
                }
                Notice::Broken(violation) => panic!("{violation:?}"),
                _ => {}
            }
        }
    }
    answers
}

#[test]
fn no_point_is_lost_or_doubled_while_jobs_rebuild_a_board() {
    for seed in 0..8 {
        let (mut setup, mut dice) = (Setup { shards: 4, ..Setup::calm(5) }, Dice::new(seed));
        setup.prefer_jobs();
        let mut executor = Executor::default();
        let world = &mut World::new(&setup, dice.fork(), &mut executor, false);
        wait(world, 5_000_000);
        let others = String::from_iter((0..30).map(|number| format!(" 0 m{number}")));
        world.submit(0, 0, command(&format!("ZADD {{b}}board 0 ana{others}")), 0);
        wait(world, 2_000_000);

        let (mut sure, mut unsure, mut jobs, mut dead) = (0, 0, 0, None);
        for turn in 1..=200 {
            let ticket = dice.below(REQUESTS.len());
            world.submit(dice.below(5), turn, command(REQUESTS[ticket]), ticket);
            if turn % 25 == 0 {
                match dead.take() {
                    Some(node) => world.start(node),
                    None => dead = world.leader(dice.below(4) as u16).map(|(node, _)| node),
                }
                dead.inspect(|&node| world.cut_power(node));
            }
            let time_us = if turn < 200 { dice.between(1..=200_000) } else { 30_000_000 };
            for answer in wait(world, time_us) {
                match answer {
                    (_, Ok(Reply::Error(error))) => panic!("seed {seed}: {error}"),
                    (0 | 1, Ok(_)) => sure += 1,
                    (0 | 1, Err(Failure::Unknown(_))) => unsure += 1,
                    (_, result) => jobs += i64::from(result.is_ok()),
                }
            }
        }
        assert!(sure > 20 && jobs > 20, "seed {seed}: {sure} points and {jobs} jobs");
        let check = format!("ZCOUNT {{b}}board {sure} {};ZCARD {{b}}board", sure + unsure);
        world.submit(0, 0, command(&check), 0);
        let (_, reply) = wait(world, 2_000_000).remove(0);
        assert_eq!(reply.unwrap(), Reply::Array(vec![Reply::Int(1), Reply::Int(31)]), "{seed}");
    }
}

#[test]
fn a_job_that_outlasts_its_timeout_is_refused_in_every_region() {
    let (mut setup, mut executor) = (Setup::calm(3), Executor::default());
    setup.prefer_jobs();
    (setup.client.give_up_after_us, setup.replica.request_timeout_us) = (2_000_000, 2_000_000);
    // Each step of a job then takes a round trip.
    setup.replica.in_flight_bytes = 1;
    let world = &mut World::new(&setup, Dice::new(0), &mut executor, false);
    wait(world, 5_000_000);
    world.submit(0, 0, command(&format!("RPUSH {{b}}log{}", " line".repeat(100))), 0);
    wait(world, 3_000_000);
    for client in 0..3 {
        world.submit(client, 1, command("RENAME {b}log {b}old"), 0);
        let (_, result) = wait(world, 5_000_000).remove(0);
        assert!(matches!(result, Err(Failure::TryAgain(_))), "client {client}: {result:?}");
    }
    // So is one that has waited behind another.
    world.submit(0, 1, command("RENAME {b}log {b}old"), 0);
    wait(world, 500_000);
    world.submit(1, 1, command("COPY {b}log {b}copy"), 0);
    let results = wait(world, 5_000_000);
    let refused = results.iter().filter(|it| matches!(it.1, Err(Failure::TryAgain(_))));
    assert_eq!(refused.count(), 2, "{results:?}");
}

#[test]
fn a_job_that_slow_machines_have_held_up_runs_when_it_is_repeated() {
    let (mut setup, mut executor) = (Setup::calm(3), Executor::default());
    setup.prefer_jobs();
    setup.replica.in_flight_bytes = 1;
    let world = &mut World::new(&setup, Dice::new(0), &mut executor, false);
    wait(world, 5_000_000);
    world.submit(0, 0, command(&format!("RPUSH {{b}}log{}", " line".repeat(100))), 0);
    wait(world, 3_000_000);
    let op = Op::parse(["RENAME", "{b}log", "{b}old"].map(Bytes::from).into()).unwrap();
    let once = Once { token: "token".into(), ttl_ms: 600_000 };
    let rename = |world: &mut World| {
        world.submit(0, 1, Command::single(&op, Some(&once), Moment::default()).unwrap(), 0);
        wait(world, 12_000_000).remove(0).1
    };

    (0..3).for_each(|it| world.slow_down(it, Slowness { sync_us: 150_000, ..Default::default() }));
    let slowed = rename(world);
    assert!(slowed.is_err(), "{slowed:?}");
    world.heal();
    assert_eq!(rename(world), Ok(Reply::OK));
}

/// The board's writes use up the room of their gateways and of the leader, and nothing is answered
/// for longer than a gateway waits for a silent leader.
#[test]
fn writes_that_wait_for_a_job_fail_no_other_key() {
    for others_from_us in [1_000_000, 4_500_000] {
        let (mut setup, mut executor) =
            (Setup { shards: 2, ..Setup::calm(3) }, Executor::default());
        setup.prefer_jobs();
        setup.gateways.push(1);
        setup.forwards = true;
        (setup.replica.in_flight_bytes, setup.replica.tail_bytes) = (1, 100_000);
        setup.client.max_pending = 100;
        let world = &mut World::new(&setup, Dice::new(0), &mut executor, false);
        wait(world, 5_000_000);
        world.submit(0, 0, command(&format!("RPUSH {{b}}log{}", " line".repeat(100))), 0);
        wait(world, 3_000_000);
        world.submit(0, 0, command("RENAME {b}log {b}old"), 0);
        let mut answers = wait(world, 200_000);
        let others = ["INCR {b}other", "GET {b}other", "INCR {a}wins;INCR {b}wins"];
        for turn in 0..550 {
            (0..4).for_each(|gateway| world.submit(gateway, 1, command("RPUSH {b}log more"), 1));
            if turn % 25 == 0 && turn as u64 * 10_000 >= others_from_us {
                world.submit(turn % 4, 2 + turn as u64, command(others[turn % 3]), 2);
            }
            answers.extend(wait(world, 10_000));
        }
        assert!(answers.iter().all(|(ticket, _)| *ticket > 0), "the job was too short");
        answers.extend(wait(world, 15_000_000));
        answers.retain(|(ticket, _)| *ticket == 2);
        assert!(answers.len() >= 4 && answers.iter().all(|it| it.1.is_ok()), "{answers:?}");
    }
}
