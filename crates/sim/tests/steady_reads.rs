//! Reads across shards arrive at a steady rate, however slowly they are answered, while their keys
//! are written. Time here is simulated, so these limits hold on any machine.

use onetrip_commands::{Command, Executor, Key, Moment};
use onetrip_protocol::ids::Regions;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const SHARDS: u16 = 8;
const BEGIN_US: u64 = 15_000_000;
const END_US: u64 = BEGIN_US + 40_000_000;
const STEP_US: u64 = 5_000;

fn among_distant_leaders(gateways: usize) -> Setup {
    let mut setup = Setup { shards: SHARDS, ..Setup::calm(5) };
    setup.gateways = Regions::all(5).iter().collect::<Vec<_>>().repeat(gateways / 5);
    setup.replica.leader_regions = Regions::all(5);
    setup
}

/// Each shard has one key, and each region leads some shards. A read asks for two or three keys.
/// An answer cuts a step short, so the true rates are up to a quarter higher.
fn assert_none_times_out(gateways: usize, reads_per_s: f64, writes_per_s: f64) {
    assert_none_times_out_beside(gateways, reads_per_s, writes_per_s, |_| 0.0, 0);
}

/// The same beside trades of two keys, whose rate depends on how long the load has lasted. For
/// its first `excused_us`, requests may time out.
fn assert_none_times_out_beside(
    gateways: usize,
    reads_per_s: f64,
    writes_per_s: f64,
    trades_per_s: fn(u64) -> f64,
    excused_us: u64,
) {
    let (mut executor, mut dice) = (Executor::default(), Dice::new(0));
    let setup = among_distant_leaders(gateways);
    let mut world = World::new(&setup, dice.fork(), &mut executor, false);
    let key_in = |shard| {
        let mut names = (0..).map(|number| format!("k{number}"));
        names.find(|name| Key::user(name.as_bytes()).shard(SHARDS) == shard).unwrap()
    };
    let keys = Vec::from_iter((0..SHARDS).map(key_in));
    world.run_until(BEGIN_US);
    let (mut sent, mut open) = (0, 0);
    while open > 0 || world.env.now_us < END_US {
        let now_us = world.env.now_us;
        let trades = ("MSET", trades_per_s(now_us - BEGIN_US));
        for (name, per_s) in [("MGET", reads_per_s), ("INCR", writes_per_s), trades] {
            if now_us >= END_US || per_s == 0.0 || !dice.chance(per_s * STEP_US as f64 / 1e6) {
                continue;
            }
            let mut left = Vec::from_iter(keys.iter().map(String::as_str));
            let count = 2 + dice.below(2);
            let mut key = || left.swap_remove(dice.below(left.len()));
            let words: Vec<_> = match name {
                "MGET" => [name].into_iter().chain((0..count).map(|_| key())).collect(),
                "INCR" => vec![name, key()],
                _ => vec![name, key(), "1", key(), "1"],
            };
            let command = Command::parse(&words, Moment { now_ms: 0, seed: 0 }).unwrap();
            world.submit(dice.below(gateways), sent as u64, command, sent);
            sent += 1;
            open += 1;
        }
        world.run_until(now_us + STEP_US);
        // The world caps its count of events, at what a fault schedule needs.
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            let Notice::Answered(number, result) = notice else { continue };
            assert!(
                result.is_ok() || now_us < BEGIN_US + excused_us,
                "request {number} got {result:?}"
            );
            open -= 1;
        }
    }
}

#[test]
fn reads_keep_up_among_distant_leaders() {
    assert_none_times_out(5, 11.0, 17.0);
}

/// Most of these have to pin their keys.
#[test]
fn reads_of_keys_that_never_stand_still_keep_up() {
    assert_none_times_out(5, 30.0, 60.0);
}

/// So many gateways could not each have a turn at the locks within the timeout.
#[test]
fn reads_through_fifteen_gateways_keep_up() {
    assert_none_times_out(15, 40.0, 60.0);
}

/// The trades make some reads lock. If those locks made other reads fail, that would never end.
#[test]
fn reads_recover_from_a_spell_of_trades() {
    let trades_per_s = |us| if us < 3_000_000 { 10.0 } else { 0.0 };
    assert_none_times_out_beside(15, 40.0, 60.0, trades_per_s, 30_000_000);
}

/// Reads that locked would take the trades' turns, until both kinds timed out.
#[test]
fn reads_keep_up_beside_a_few_trades_a_second() {
    assert_none_times_out_beside(15, 40.0, 60.0, |_| 3.0, 0);
}

/// So many trades have the keys all the time by themselves, so the reads must share their turns.
#[test]
fn reads_keep_up_beside_steady_trades() {
    assert_none_times_out_beside(15, 40.0, 60.0, |_| 10.0, 0);
}

/// At each gateway, four clients trade among eight keys and one reads them all, without a pause.
fn assert_turns_keep_up(setup: Setup) {
    let (mut executor, mut dice) = (Executor::default(), Dice::new(0));
    let mut world = World::new(&setup, dice.fork(), &mut executor, false);
    let keys = Vec::from_iter((0..8).map(|number| format!("player-{number}")));
    let gateways = setup.gateways.len();
    world.run_until(BEGIN_US);
    let mut idle = Vec::from_iter(0..5 * gateways);
    while world.env.now_us < END_US {
        for client in idle.drain(..) {
            let from = dice.below(8);
            let words = match client < gateways {
                true => ["MGET"].into_iter().chain(keys.iter().map(String::as_str)).collect(),
                false => vec!["MSET", &keys[from], "1", &keys[(from + 1 + dice.below(7)) % 8], "1"],
            };
            let command = Command::parse(&words, Moment::default()).unwrap();
            world.submit(client % gateways, client as u64, command, client);
        }
        world.run_until(world.env.now_us + STEP_US);
        world.env.coverage = Default::default();
        for notice in std::mem::take(&mut world.env.notices) {
            let Notice::Answered(client, result) = notice else { continue };
            assert!(result.is_ok(), "client {client} got {result:?}");
            idle.push(client);
        }
    }
}

#[test]
fn reads_of_all_the_keys_keep_up_beside_trades_at_ten_gateways() {
    assert_turns_keep_up(among_distant_leaders(10));
}

/// Known issue H300. One turn of each gateway takes longer than this timeout.
#[test]
#[should_panic(expected = "in time")]
fn fifteen_gateways_keep_up_within_five_seconds() {
    let mut setup = among_distant_leaders(15);
    setup.client.give_up_after_us = 5_000_000;
    assert_turns_keep_up(setup);
}
