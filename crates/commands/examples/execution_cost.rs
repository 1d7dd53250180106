//! What the reference workload's commands cost to execute, each write with a fresh token:
//! `cargo run --release -p onetrip-commands --example execution_cost`

use std::collections::HashMap;
use std::time::Instant;

use bytes::Bytes;
use onetrip_commands::{Cells, Command, Executor, Moment, Once, Op, Outcome, Version};

const RUNS: usize = 200_000;
const PURCHASE: &str =
    "if tonumber(redis.call('GET', KEYS[1]) or 0) < tonumber(ARGV[1]) then return -1 end
    local left = redis.call('DECRBY', KEYS[1], ARGV[1])
    redis.call('HSET', KEYS[2], ARGV[2], ARGV[3])
    return left";

#[derive(Default)]
struct Map(HashMap<Vec<u8>, Bytes>);

impl Cells for Map {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.0.get(cell).cloned()
    }

    fn scan(&self, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        unreachable!("none of these commands scans");
    }
}

fn main() {
    let (mut executor, mut cells) = (Executor::default(), Map::default());
    let mut run = |words: &[&str], now_ms, cells: &Map| {
        let op = Op::parse(words.iter().map(|word| word.to_string().into()).collect()).unwrap();
        let once = op.writes().then(|| Once::with_life("0123456789abcdef".into(), 600_000));
        let once = once.filter(|_| now_ms > 0);
        let command = Command::single(&op, once.as_ref(), Moment { now_ms, seed: 1 }).unwrap();
        let started = Instant::now();
        let outcome = executor.execute(&command, Version::default(), now_ms, cells);
        let Outcome::Done { effects, .. } = outcome else {
            unreachable!("nothing is overdue or locked")
        };
        (started.elapsed(), effects)
    };
    let (item, blob) = ("i".repeat(200), "b".repeat(750));
    let commands: [(&str, &[&str]); 5] = [
        ("wallet INCRBY", &["INCRBY", "{p1}:wallet", "500"]),
        ("session SET", &["SET", "{p1}:session", &blob, "EX", "3600"]),
        ("inventory HSET", &["HSET", "{p1}:items", "bag", &blob]),
        ("wallet GET", &["GET", "{p1}:wallet"]),
        ("purchase", &["EVAL", PURCHASE, "2", "{p1}:wallet", "{p1}:items", "5", "sword", &item]),
    ];
    for (_, words) in &commands[..3] {
        let effects = run(words, 0, &cells).1;
        cells.0.extend(effects.into_iter().filter_map(|(cell, value)| Some((cell, value?))));
    }
    for (name, words) in commands {
        let (mut seconds, mut written) = (0.0, 0);
        for now_ms in 1..=RUNS {
            let (took, effects) = run(words, now_ms as u64, &cells);
            seconds += took.as_secs_f64();
            written += effects.len();
        }
        println!(
            "{name:15} {:5.2} µs  {:.2} cells written",
            seconds * 1e6 / RUNS as f64,
            written as f64 / RUNS as f64
        );
    }
}
