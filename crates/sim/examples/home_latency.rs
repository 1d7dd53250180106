//! The latency of players' own writes amid writes from abroad, on the reference topology in
//! simulated time. Processors take no time there, so it shows what the choice of homes costs,
//! however busy this machine is: `cargo run --profile sim -p onetrip-sim --example home_latency`

use onetrip_commands::{Command, Executor, Moment};
use onetrip_protocol::settings::ClientSettings;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const RATE: u64 = 2_000;
const PLAYERS: usize = 7 * RATE as usize;
const REGIONS: [(usize, u64); 5] = [(0, 30), (1, 15), (2, 25), (3, 22), (4, 8)];
const FLOOR_MS: [u64; 5] = [90, 100, 140, 150, 175];
/// Players are created from the first of these times, play from the second, and are timed from the
/// third.
const TIMES_US: [u64; 4] = [5_000_000, 9_000_000, 19_000_000, 59_000_000];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Untimed,
    Own,
    /// A player's third write in a new region, at least a second after the first.
    Third,
}

struct Write {
    due_us: u64,
    player: usize,
    from: usize,
    key: &'static str,
    kind: Kind,
}

/// As in the lab's benchmark, the busiest player is 28 times as active as the mean.
fn draw_player(dice: &mut Dice) -> usize {
    let position = (141f64.powf(dice.below(1 << 30) as f64 / f64::from(1 << 30)) - 1.0) / 140.0;
    (position * PLAYERS as f64) as usize
}

/// `abroad` and `lobbies` are shares of all writes, as the benchmark's flags of those names are.
fn schedule(abroad: f64, lobbies: f64) -> Vec<Write> {
    let mut dice = Dice::new(2);
    let mut regions: Vec<usize> = (0..PLAYERS).map(|_| dice.weighted(&REGIONS)).collect();
    let create = |player| {
        let due_us = TIMES_US[0] + player as u64 * 200;
        Write { due_us, player, from: regions[player], key: "wallet", kind: Kind::Untimed }
    };
    let mut writes: Vec<Write> = (0..PLAYERS).map(create).collect();
    // When each player last moved, and how often it has written since.
    let mut moves = vec![(0, u32::MAX); PLAYERS];
    for due_us in (TIMES_US[1]..TIMES_US[3]).step_by((1_000_000 / RATE) as usize) {
        let (player, elsewhere) = (draw_player(&mut dice), 1 + dice.below(4));
        let mut write =
            |player, from, key, kind| writes.push(Write { due_us, player, from, key, kind });
        let timed = |kind| if due_us >= TIMES_US[2] { kind } else { Kind::Untimed };
        let is_settled =
            |(since_us, count): (u64, u32)| count >= 3 && due_us >= since_us + 1_000_000;
        if dice.chance(abroad) {
            let player = player - player % 10;
            write(player, (regions[player] + elsewhere) % 5, "wallet", Kind::Untimed);
        }
        if dice.chance(lobbies / 51.0) {
            let host = dice.weighted(&REGIONS);
            for _ in 0..dice.between(2..=100) {
                let is_local = dice.chance(0.6);
                let mut drawn = std::iter::repeat_with(|| draw_player(&mut dice));
                let player =
                    drawn.find(|&player| !is_local || regions[player] == host).expect("endless");
                let is_own = regions[player] == host && is_settled(moves[player]);
                write(
                    player,
                    host,
                    "wallet",
                    if is_own { timed(Kind::Own) } else { Kind::Untimed },
                );
            }
        }
        if dice.chance(abroad + lobbies) {
            continue;
        }
        if dice.chance(1.0 / 500.0) {
            (regions[player], moves[player]) = ((regions[player] + elsewhere) % 5, (due_us, 0));
        }
        moves[player].1 = moves[player].1.saturating_add(1);
        let kind = if moves[player].1 == 3 { Kind::Third } else { Kind::Own };
        let key = dice.weighted(&[("wallet", 60), ("session", 20), ("gear", 20)]);
        write(
            player,
            regions[player],
            key,
            if is_settled(moves[player]) { timed(kind) } else { Kind::Untimed },
        );
    }
    writes
}

/// Each write's microseconds over the floor.
fn measure(writes: &[Write], executor: &mut Executor) -> Vec<u64> {
    let setup = Setup { shards: 4, client: ClientSettings::default(), ..Setup::calm(5) };
    let mut world = World::new(&setup, Dice::new(1), executor, false);
    let (mut over_floor, mut sent, mut answered) = (vec![0; writes.len()], 0, 0);
    while answered < writes.len() {
        world.run_until(writes.get(sent).map_or(u64::MAX, |write| write.due_us));
        // The world caps its count of events, at what a fault schedule needs.
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            let Notice::Answered(ticket, Ok(_)) = notice else {
                panic!("a write failed, or a promise broke")
            };
            let Write { due_us, from, .. } = writes[ticket];
            over_floor[ticket] = (world.env.now_us - due_us).saturating_sub(FLOOR_MS[from] * 1000);
            answered += 1;
        }
        if let Some(write) = writes.get(sent).filter(|write| write.due_us <= world.env.now_us) {
            let moment = Moment { now_ms: world.gateway_clock_ms(write.from), seed: 0 };
            let words = ["INCR".into(), format!("{{p{}}}:{}", write.player, write.key)];
            world.submit(
                write.from,
                sent as u64 + 1,
                Command::parse(&words, moment).expect("it is valid"),
                sent,
            );
            sent += 1;
        }
    }
    over_floor
}

fn main() {
    println!(
        "Own writes' p99 over the floor in ms by region; the share of them over 10 ms; movers' \
         third writes over 10 ms"
    );
    let cases =
        [("neither", 0.0, 0.0), ("abroad", 0.02, 0.0), ("lobbies", 0.0, 0.1), ("both", 0.02, 0.1)];
    for (name, abroad, lobbies) in cases {
        let writes = schedule(abroad, lobbies);
        let over_floor = measure(&writes, &mut Executor::default());
        let times = |kind, region: Option<usize>| {
            let chosen = |(write, _): &(&Write, _)| {
                write.kind == kind && region.is_none_or(|from| from == write.from)
            };
            let mut times: Vec<u64> =
                writes.iter().zip(&over_floor).filter(chosen).map(|(_, &us)| us).collect();
            times.sort_unstable();
            times
        };
        let late = |times: &[u64]| times.iter().filter(|&&us| us > 10_000).count();
        print!("{name:8}");
        for own in (0..5).map(|region| times(Kind::Own, Some(region))) {
            let p99_ms = own[own.len() * 99 / 100] as f64 / 1000.0;
            print!("{p99_ms:6.1} ({:.2}%)", 100.0 * late(&own) as f64 / own.len() as f64);
        }
        let thirds = times(Kind::Third, None);
        println!("   {} of {}", late(&thirds), thirds.len());
    }
}
