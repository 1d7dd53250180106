//! What the store costs for each write of the reference workload, on one replica.
//!
//! `cargo run --release -p onetrip-storage --example store_cost -- [MILLIONS_OF_WRITES] [MEMORY_MB] [READS]`
//!
//! With `READS`, each write first reads its key as a leader would.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_commands::{Cells, tag_cell};
use onetrip_protocol::replica::Store;
use onetrip_storage::{Disk, DiskSettings};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SHARDS: u64 = 32;
const PLAYERS: f64 = 1e6;
const WRITES_A_CHECKPOINT: usize = 400;
const WRITES_A_SECOND: f64 = 150_000.0;

fn main() {
    let number =
        |at, default| std::env::args().nth(at).map_or(default, |text| text.parse().expect("a number"));
    let (writes, memory_mb, reads) = (number(1, 8) * 1_000_000, number(2, 2048), std::env::args().len() > 3);
    let dir = tempfile::tempdir().unwrap();
    let disk =
        Disk::open(dir.path(), DiskSettings::new(memory_mb << 20), Arc::new(|e| panic!("{e}"))).unwrap();
    let shards: Vec<_> = (0..SHARDS).map(|_| disk.stage()).collect();
    let views: Vec<_> = shards.iter().map(|cells| disk.view(cells.id())).collect();
    let mut random = SmallRng::seed_from_u64(1);
    let noise: Vec<u8> = (0..1 << 20).map(|_| random.random()).collect();
    let (mut inserting, mut reading, mut longest) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let (mut logical_bytes, mut misses) = (0, 0);
    let started = Instant::now();

    for round in 0..writes / WRITES_A_CHECKPOINT {
        let shard = round % shards.len();
        let mut cells = BTreeMap::new();
        for at in 0..WRITES_A_CHECKPOINT {
            let effects = one_write(&mut random, round * WRITES_A_CHECKPOINT + at);
            if reads {
                let (view, began) = (&views[shard], Instant::now());
                view.get(&effects[0].0);
                if view.take_missed() {
                    misses += 1;
                    view.allow_disk_reads(true);
                    view.get(&effects[0].0);
                    view.allow_disk_reads(false);
                }
                reading += began.elapsed();
            }
            for (cell, bytes) in effects {
                logical_bytes += cell.len() + bytes;
                cells.insert(cell, &noise[random.random_range(0..1 << 19)..][..bytes]);
            }
        }
        let began = Instant::now();
        shards[shard].write(cells.iter().map(|(cell, value)| (&cell[..], *value))).unwrap();
        inserting += began.elapsed();
        longest = longest.max(began.elapsed());
        let due = Duration::from_secs_f64((round * WRITES_A_CHECKPOINT) as f64 / WRITES_A_SECOND);
        std::thread::sleep(due.saturating_sub(started.elapsed()));
    }

    let each_us = |total: Duration| total.as_secs_f64() * 1e6 / writes as f64;
    let background = cpu_time(libc::CLOCK_PROCESS_CPUTIME_ID) - cpu_time(libc::CLOCK_THREAD_CPUTIME_ID);
    let stats = disk.stats();
    println!(
        "us a write: insert {:.2}, flush and compact {:.2}, read {:.2} ({:.0}% missed); \
         write amplification {:.1}; {} MB on disk; longest insert {longest:.0?}",
        each_us(inserting),
        each_us(background),
        each_us(reading),
        100.0 * f64::from(misses) / writes as f64,
        stats.store_bytes_written as f64 / logical_bytes as f64,
        stats.store_bytes >> 20,
    );
}

/// The cells that one write sets and the sizes of their values. The first is the one that it reads.
fn one_write(random: &mut SmallRng, number: usize) -> Vec<(Vec<u8>, usize)> {
    let player = (random.random::<f64>().powi(2) * PLAYERS) as u64 / SHARDS;
    let cell = |name: String| [tag_cell(format!("player:{player}").as_bytes()), name.into_bytes()].concat();
    let (wallet, inventory) = ((cell("wallet".into()), 30), (cell("inventory".into()), 30));
    let slot = random.random_range(0..16);
    match random.random_range(0..100) {
        0..35 => vec![wallet, inventory, (cell(format!("inventory/item{number}")), 200)],
        35..61 => vec![wallet],
        61..81 => vec![(cell("session".into()), 780), ([&[0x20][..], &number.to_be_bytes()].concat(), 24)],
        _ => vec![inventory, (cell(format!("inventory/slot{slot}")), 750)],
    }
}

fn cpu_time(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid place to write to.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
