//! A market on the reference topology in simulated time: 20,000 writes a second among 50,000
//! unevenly active players, some of them trades, with readers of pairs. Processors take no time and
//! an fsync up to 1 ms, so it shows what the protocol itself costs: `cargo run --profile sim -p
//! onetrip-sim --example market [CASE]`
//!
//! With `--unassisted`, gateways take every step of a transaction themselves, and reads take locks.
//! With `--unstaged`, every decision waits for its locks to commit.

use std::collections::VecDeque;

use onetrip_commands::{Command, Executor, Moment, Reply};
use onetrip_protocol::ids::{Region, Regions};
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const PLAYERS: usize = 50_000;
const LAB_PLAYERS: usize = 140_000;
const POPULAR_SELLERS: usize = 100;
const GATEWAYS: usize = 15;
/// As in `onetrip-lab bench`.
const RATE_PER_CONNECTION: u64 = 50;
const FLOOR_MS: [u64; 5] = [90, 100, 140, 150, 175];
/// Before this, every player is written once from home, and then gateways learn from
/// [`WARM_UP_TRADES`].
const OPENS_US: u64 = 20_000_000;
const WARM_UP_TRADES: usize = 13_000;
const MEASURED_FROM_US: u64 = 21_000_000;
const CLOSES_US: u64 = 24_000_000;
const PAY: &str = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2])";

/// Rates are for each second.
#[derive(Clone, Copy)]
struct Case {
    name: &'static str,
    /// The n-th most active player acts in proportion to n to the power of minus this. With `None`,
    /// activity is as in `onetrip-lab bench --workload market`, which has more players, and sends a
    /// tenth of trades to 100 sellers.
    skew: Option<f64>,
    plain: u64,
    trades: u64,
    reads: u64,
    /// Trades with one guild bank. If there are any, each read is of the bank and a player.
    deposits: u64,
    /// Each gateway's reads share a connection, and are of the bank and two players.
    are_reads_pipelined: bool,
    /// Leaders are in us-east, or else half of them in us-west.
    are_leaders_apart: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Plain,
    /// Only for the report: a plain write, with its wait for earlier replies on its connection.
    PlainInOrder,
    Trade,
    Read,
    Deposit,
}

const FEW: Case = Case {
    name: "5% trades",
    skew: Some(0.6),
    plain: 19_000,
    trades: 1_000,
    reads: 500,
    deposits: 0,
    are_reads_pipelined: false,
    are_leaders_apart: false,
};
const MANY: Case = Case { name: "50% trades", plain: 10_000, trades: 10_000, ..FEW };
const BANK: Case = Case { name: "a guild bank", plain: 15_000, trades: 0, deposits: 5_000, ..FEW };
const PIPELINED: Case =
    Case { name: "a guild bank, pipelined reads", are_reads_pipelined: true, ..BANK };

const CASES: [Case; 12] = [
    Case { name: "5% trades, as the lab", skew: None, ..FEW },
    Case { name: "50% trades, as the lab", skew: None, ..MANY },
    Case {
        name: "5% trades, as the lab, leaders apart",
        skew: None,
        are_leaders_apart: true,
        ..FEW
    },
    Case {
        name: "50% trades, as the lab, leaders apart",
        skew: None,
        are_leaders_apart: true,
        ..MANY
    },
    FEW,
    MANY,
    Case { name: "5% trades, steep", skew: Some(0.9), ..FEW },
    Case { name: "5% trades, leaders apart", are_leaders_apart: true, ..FEW },
    BANK,
    PIPELINED,
    Case {
        name: "a guild bank, pipelined reads, leaders apart",
        are_leaders_apart: true,
        ..PIPELINED
    },
    Case { name: "a quiet market", skew: Some(0.0), plain: 0, trades: 100, reads: 100, ..FEW },
];

fn main() {
    let wanted = std::env::args().skip(1).find(|word| !word.starts_with("--")).unwrap_or_default();
    println!(
        "p50/p99 in ms from us-east, us-west, eu, asia and sa; for plain writes, over the floor"
    );
    let cases = CASES.iter().filter(|case| wanted.is_empty() || case.name == wanted);
    std::thread::scope(|scope| {
        let runs: Vec<_> = cases.map(|case| (case, scope.spawn(|| measure(case)))).collect();
        runs.into_iter().for_each(|(case, run)| print(case, &run.join().expect("the run ends")));
    });
}

/// A request that was answered: its kind, its region, how long it took unless it failed, and when
/// it was sent.
type Sample = (Kind, usize, Option<u64>, u64);

/// The plain writes again, as if each region's took turns on a few connections, whose replies come
/// in order.
fn on_shared_connections(case: &Case, samples: &[Sample]) -> Vec<Sample> {
    let mut plain = Vec::from_iter(samples.iter().filter(|sample| sample.0 == Kind::Plain));
    plain.sort_by_key(|sample| sample.3);
    let connections = VecDeque::from(vec![0; (case.plain / 5 / RATE_PER_CONNECTION) as usize]);
    let mut answered_us = vec![connections; 5];
    let delay = |&(_, region, took_us, sent_us): &Sample| {
        let ahead_us = answered_us[region].pop_front().expect("there are connections");
        let done_us = ahead_us.max(sent_us + took_us.unwrap_or(0));
        answered_us[region].push_back(done_us);
        (Kind::PlainInOrder, region, took_us.map(|_| done_us - sent_us), sent_us)
    };
    plain.into_iter().map(delay).collect()
}

fn print(case: &Case, samples: &[Sample]) {
    println!("{}", case.name);
    let samples = [samples, &on_shared_connections(case, samples)].concat();
    for (kind, name) in [
        (Kind::Plain, "plain"),
        (Kind::PlainInOrder, "in order"),
        (Kind::Trade, "trades"),
        (Kind::Deposit, "deposits"),
        (Kind::Read, "reads"),
    ] {
        let of_kind = || samples.iter().filter(move |sample| sample.0 == kind);
        if of_kind().next().is_none() {
            continue;
        }
        print!("  {name:9}");
        for (region, floor_ms) in FLOOR_MS.into_iter().enumerate() {
            let here = of_kind().filter(|sample| sample.1 == region);
            let mut times: Vec<_> =
                here.map(|sample| sample.2.unwrap_or(10_000_000) / 1000).collect();
            times.sort_unstable();
            let less_ms =
                if matches!(kind, Kind::Plain | Kind::PlainInOrder) { floor_ms } else { 0 };
            let [p50, p99] =
                [50, 99].map(|at| times[(times.len() - 1) * at / 100].saturating_sub(less_ms));
            print!("{:>11}", format!("{p50}/{p99}"));
        }
        let slowest_ms = of_kind().filter_map(|sample| sample.2).max().unwrap_or(0) / 1000;
        println!(
            "   slowest {slowest_ms}, {} failed",
            of_kind().filter(|sample| sample.2.is_none()).count()
        );
    }
}

struct Market {
    dice: Dice,
    /// By player: the activity of all up to that one.
    activity: Vec<f64>,
    case: Case,
}

impl Market {
    fn draw_player(&mut self) -> usize {
        let point =
            self.dice.bits() as f64 / u64::MAX as f64 * self.activity[self.activity.len() - 1];
        self.activity.partition_point(|&sum| sum < point)
    }

    fn draw_seller(&mut self) -> usize {
        if self.case.skew.is_some() || !self.dice.chance(0.1) {
            return self.draw_player();
        }
        // Each region has its own, by Zipf's law.
        let rank = (POPULAR_SELLERS as f64 / 5.0 + 1.0)
            .powf(self.dice.bits() as f64 / u64::MAX as f64) as usize
            - 1;
        5 * rank + self.dice.below(5)
    }

    /// The next request, and the player through whose gateway it goes.
    fn draw(&mut self, is_open: bool) -> (Kind, usize, Vec<String>) {
        let Case { plain, trades, reads, deposits, .. } = self.case;
        let kinds = [
            (Kind::Plain, plain),
            (Kind::Trade, trades),
            (Kind::Read, reads),
            (Kind::Deposit, deposits),
        ];
        let (kind, player) =
            (if is_open { self.dice.weighted(&kinds) } else { Kind::Trade }, self.draw_player());
        let other = std::iter::repeat_with(|| self.draw_seller()).find(|&other| other != player);
        let other = if deposits > 0 {
            "bank".into()
        } else {
            wallet(other.expect("the draws are endless"))
        };
        let words = match kind {
            Kind::Plain | Kind::PlainInOrder => vec!["INCR".into(), wallet(player)],
            Kind::Trade | Kind::Deposit => {
                vec!["EVAL".into(), PAY.into(), "2".into(), wallet(player), other]
            }
            Kind::Read if self.case.are_reads_pipelined => {
                vec!["MGET".into(), wallet(player), wallet(self.draw_player()), other]
            }
            Kind::Read => vec!["MGET".into(), wallet(player), other],
        };
        (kind, player, words)
    }
}

fn wallet(player: usize) -> String {
    format!("wallet{player}")
}

fn measure(case: &Case) -> Vec<Sample> {
    let gateways = (0..GATEWAYS).map(|gateway| (gateway % 5) as Region).collect();
    let mut setup = Setup { shards: 32, gateways, ..Setup::calm(5) };
    setup.replica.leader_regions = Regions::all(if case.are_leaders_apart { 2 } else { 1 });
    setup.client.leaders_assist = std::env::args().all(|word| word != "--unassisted");
    setup.client.leaders_stage = std::env::args().all(|word| word != "--unstaged");
    setup.client.hint_slots = 1 << 14;
    let mut executor = Executor::default();
    let mut world = World::new(&setup, Dice::new(1), &mut executor, false);
    let players = if case.skew.is_some() { PLAYERS } else { LAB_PLAYERS };
    let activity = (1..=players).scan(0.0, |sum, rank| {
        *sum +=
            case.skew.map_or(1.0 / (rank + players / 140) as f64, |skew| (rank as f64).powf(-skew));
        Some(*sum)
    });
    let mut market = Market { dice: Dice::new(2), activity: activity.collect(), case: *case };
    let rate = case.plain + case.trades + case.reads + case.deposits;

    let (mut sent, mut samples, mut answered) = (Vec::<(Kind, usize, u64)>::new(), Vec::new(), 0);
    loop {
        let due_us = match sent.len() {
            number if number < players => 4_000_000 + number as u64 * 2_500_000 / players as u64,
            number if number < players + WARM_UP_TRADES => {
                7_000_000 + (number - players) as u64 * 1_000
            }
            number => OPENS_US + (number - players - WARM_UP_TRADES) as u64 * 1_000_000 / rate,
        };
        if due_us >= CLOSES_US && answered == sent.len() {
            return samples;
        }
        world.run_until(if due_us < CLOSES_US { due_us } else { u64::MAX });
        // The world caps its count of events, at what a fault schedule needs.
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            let Notice::Answered(ticket, result) = notice else { continue };
            let (kind, region, sent_us) = sent[ticket];
            let is_done = result.is_ok_and(|done| !Reply::decode(&done.reply).is_error());
            let sample = (kind, region, is_done.then_some(world.env.now_us - sent_us), sent_us);
            samples.extend((sent_us >= MEASURED_FROM_US).then_some(sample));
            answered += 1;
        }
        if due_us < CLOSES_US && world.env.now_us >= due_us {
            let (kind, player, words) = match sent.len() {
                player if player < players => {
                    (Kind::Plain, player, vec!["INCR".into(), wallet(player)])
                }
                _ => market.draw(due_us >= OPENS_US),
            };
            let gateway = player % GATEWAYS;
            let moment = Moment { now_ms: world.gateway_clock_ms(gateway), seed: 0 };
            let command = Command::parse(&words, moment).expect("it is valid");
            let is_pipelined = kind == Kind::Read && case.are_reads_pipelined;
            world.submit(
                gateway,
                if is_pipelined { 0 } else { sent.len() as u64 },
                command,
                sent.len(),
            );
            sent.push((kind, gateway % 5, world.env.now_us));
        }
    }
}
