//! The latency of transactions on the reference topology in simulated time, where processors take
//! no time and an fsync takes up to 1 ms. It shows what the protocol itself costs, however busy
//! this machine is: `cargo run --release -p onetrip-sim --example transaction_latency`

use onetrip_commands::{Command, Executor, Moment, Reply};
use onetrip_protocol::ids::Regions;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const START_US: u64 = 5_000_000;
const SECONDS: u64 = 4;
const PAY: &str = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2])";

struct Case {
    name: &'static str,
    rate: u64,
    /// Connections to each gateway.
    streams: u64,
    /// Who pays whom in the n-th transaction.
    keys: fn(u64, &mut Dice) -> [String; 2],
}

fn main() {
    let deposit = |n, _: &mut Dice| [format!("wallet{n}"), "zurich".into()];
    let cases = [
        Case {
            name: "trades",
            rate: 1000,
            streams: 1000,
            keys: |n, _| [format!("a{n}"), format!("b{n}")],
        },
        Case { name: "deposits", rate: 5000, streams: 1000, keys: deposit },
        Case { name: "deposits, one connection", rate: 5000, streams: 1, keys: deposit },
        Case {
            name: "deposits, 5,000 at random",
            rate: 5000,
            streams: 1000,
            keys: |_, dice| [format!("wallet{}", dice.below(5000)), "zurich".into()],
        },
    ];
    println!("{:28}p50/p99/max in ms from us-east, us-west, eu, asia and sa", "");
    let mut executor = Executor::default();
    for case in cases {
        print!("{:26}", case.name);
        for mut times in measure(&case, &mut executor) {
            times.sort_unstable();
            let [p50, p99, max] =
                [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100] / 1000);
            print!("{:>15}", format!("{p50}/{p99}/{max}"));
        }
        println!();
    }
}

/// Microseconds, by region.
fn measure(case: &Case, executor: &mut Executor) -> Vec<Vec<u64>> {
    let mut setup = Setup { shards: 32, ..Setup::calm(5) };
    setup.replica.leader_regions = Regions::NONE.with(0);
    let (mut world, mut dice) = (World::new(&setup, Dice::new(1), executor, false), Dice::new(2));
    let (mut sent, mut times) = (Vec::new(), vec![Vec::new(); setup.regions()]);
    let total = (case.rate * SECONDS) as usize;
    while times.iter().map(Vec::len).sum::<usize>() < total {
        let due_us = START_US + sent.len() as u64 * 1_000_000 / case.rate;
        world.run_until(if sent.len() < total { due_us } else { u64::MAX });
        // The world caps its count of events, at what a fault schedule needs.
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            if let Notice::Answered(ticket, result) = notice {
                assert!(result.is_ok_and(|done| !Reply::decode(&done.reply).is_error()));
                let (gateway, sent_us): (usize, u64) = sent[ticket];
                times[gateway].push(world.env.now_us - sent_us);
            }
        }
        if sent.len() < total && world.env.now_us >= due_us {
            let (gateway, [from, to]) =
                (dice.below(setup.regions()), (case.keys)(sent.len() as u64, &mut dice));
            let moment = Moment { now_ms: world.gateway_clock_ms(gateway), seed: 0 };
            let command =
                Command::parse(&["EVAL", PAY, "2", &from, &to], moment).expect("it is valid");
            world.submit(gateway, dice.between(1..=case.streams), command, sent.len());
            sent.push((gateway, world.env.now_us));
        }
    }
    times
}
