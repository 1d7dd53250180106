//! The counter of keys, kept as a leader keeps it.

mod common;

use onetrip_commands::count::{self, Count, Totals};
use onetrip_commands::flush::Flush;
use onetrip_commands::restore::{Gate, GateState};
use onetrip_commands::{Command, Deadlines, Effects, Outcome, Reply};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::common::{Counted, Shard};

fn log(shard: &mut Shard, mut effects: Effects) {
    count::apply_tallies(&mut effects, &shard.cells);
    shard.apply(effects);
}

fn submit(shard: &mut Shard, command: &Command) -> Reply {
    if let Some(flush) = Flush::under_way(&shard.cells) {
        log(shard, flush.clear(&command.keys, usize::MAX, &shard.cells).effects);
    }
    loop {
        match shard.executor.execute(command, Default::default(), shard.now_ms, &shard.cells) {
            Outcome::Overdue(key) => log(shard, shard.executor.expire(&key, &shard.cells).unwrap()),
            Outcome::Done { reply, effects } => {
                log(shard, effects);
                return Reply::decode(&reply);
            }
            other => panic!("{other:?}"),
        }
    }
}

fn parse(shard: &Shard, line: &str) -> Command {
    Command::parse(&Vec::from_iter(line.split(' ')), shard.moment()).unwrap()
}

fn run(shard: &mut Shard, line: &str) {
    submit(shard, &parse(shard, line));
}

fn totals(shard: &mut Shard) -> Option<Totals> {
    Count::from_reply(submit(shard, &Count::ask())).unwrap().totals
}

/// As an earlier release has left it, with no counter.
fn with_uncounted_keys(keys: u64) -> Shard {
    let mut shard = Shard::default();
    (0..keys).for_each(|key| _ = shard.submit(&parse(&shard, &format!("SET k{key} old"))));
    shard
}

#[test]
fn the_counter_agrees_with_a_walk_through_writes_expiries_flushes_and_its_own_first_count() {
    const KEYS: u64 = 4_500;
    let (mut shard, mut random) = (with_uncounted_keys(KEYS), SmallRng::seed_from_u64(1));
    let lines = "SET A v|SET A v PX 40|DEL A B|HSET A f v|HDEL A f|PEXPIRE A 25|PERSIST A|GET A|\
                 RENAME A B|RPUSH A v|LPOP A|MSET A 1 B 2|PEXPIRE A -1|COPY A B REPLACE";
    let lines = Vec::from_iter(lines.split('|'));
    for turn in 1..=6_000 {
        shard.now_ms += 1;
        let [a, b] = [(); 2].map(|()| format!("k{}", random.random_range(0..50) * KEYS / 50));
        let line = lines[random.random_range(0..lines.len())];
        run(&mut shard, &line.replace(" A", &format!(" {a}")).replace(" B", &format!(" {b}")));
        if turn % 700 == 0 {
            assert_eq!(totals(&mut shard).is_some(), turn > 2_100);
            submit(&mut shard, &Count::advance(0, 1));
        }
        if turn == 3_000 || turn == 3_500 {
            submit(&mut shard, &Flush::command(0, 1));
        }
        if turn % 50 == 0 {
            let sweep =
                shard.executor.sweep(Deadlines::Expiries, shard.now_ms, b"", 64, &shard.cells);
            log(&mut shard, sweep.effects);
            if let Some(flush) = Flush::under_way(&shard.cells) {
                let (sweep, _) = flush.advance(&mut shard.executor, 100, &shard.cells);
                log(&mut shard, sweep.effects);
            }
            let (counted, found) = count::counted_and_found(&shard.cells);
            assert_eq!(counted, found, "in turn {turn}");
        }
    }
    assert!(Flush::under_way(&shard.cells).is_none());
    assert!((1..=50).contains(&totals(&mut shard).unwrap().keys));
}

#[test]
fn a_new_shard_is_counted_from_its_first_key_and_overdue_keys_are_left_out() {
    let mut shard = Shard::default();
    assert_eq!(totals(&mut shard), Some(Totals::default()));
    ["SET a 1", "SET b 1 PX 10", "SET c 1 PX 99"].iter().for_each(|line| run(&mut shard, line));
    assert_eq!(totals(&mut shard), Some(Totals { keys: 3, expiring: 2 }));
    shard.now_ms += 11;
    assert_eq!(totals(&mut shard), Some(Totals { keys: 2, expiring: 1 }));
}

#[test]
fn a_write_to_a_key_that_stays_neither_reads_nor_writes_the_counter() {
    let mut shard = Shard::default();
    run(&mut shard, "SET session 1 PX 50");
    let command = parse(&shard, "SET session 2 PX 90");
    let outcome = shard.executor.execute(&command, Default::default(), 0, &shard.cells);
    let Outcome::Done { mut effects, .. } = outcome else { panic!("{outcome:?}") };
    let cells = Counted(&shard.cells, 0.into());
    count::apply_tallies(&mut effects, &cells);
    assert_eq!((effects.len(), cells.1.get()), (1, 0));
}

#[test]
fn a_restored_shard_is_counted_again() {
    let (mut shard, backup, gate) = (Shard::default(), with_uncounted_keys(7), Gate::new(0, 1));
    ["SET a 1", "DEL a"].iter().for_each(|line| run(&mut shard, line));
    let loading = GateState::Loading { restore: 1, file: 2 };
    submit(&mut shard, &gate.change(GateState::Unused, loading));
    let cells = backup.cells.iter().map(|(cell, value)| (&cell[..], &value[..]));
    assert_eq!(submit(&mut shard, &gate.write(1, cells.collect())), Reply::OK);
    assert_eq!(totals(&mut shard), None);
    assert_eq!(submit(&mut shard, &Count::advance(0, 1)), Reply::Int(0));
    assert_eq!(totals(&mut shard), Some(Totals { keys: 7, expiring: 0 }));
}
