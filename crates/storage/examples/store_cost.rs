//! What the store costs for each write of the reference workload, on one replica.
//!
//! ```text
//! cargo run --release -p onetrip-storage --example store_cost -- \
//!     [MILLIONS_OF_WRITES] [MEMORY_MB] [BATCH_KB]
//! ```
//!
//! Afterwards it reads cells as a leader does that lacks them in its own cache. Times are processor
//! time.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Cell, Cells, Effects, tag_cell};
use onetrip_protocol::entry::Builder;
use onetrip_protocol::replica::{ApplyBatch, Store};
use onetrip_storage::{CellsView, Disk, DiskSettings, Progress, Watcher};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SHARDS: usize = 32;
const PLAYERS: f64 = 700_000.0;
const READS: usize = 200_000;
const WRITES_AN_ENTRY: usize = 16;

fn main() {
    let number = |at, default| {
        std::env::args().nth(at).map_or(default, |text| text.parse().expect("a number"))
    };
    println!("{}", measure(number(1, 4) * 1_000_000, number(2, 2048), number(3, 8192) << 10));
}

fn measure(writes: usize, memory_mb: usize, apply_batch_bytes: usize) -> String {
    // This thread would wait for ever for one of the store's that had panicked.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::exit(101)
    }));
    let dir = tempfile::tempdir().unwrap();
    let disk =
        Disk::open(dir.path(), DiskSettings::new(memory_mb << 20), Arc::new(|e| panic!("{e}")))
            .unwrap();
    let views: Vec<_> = (0..SHARDS).map(|_| disk.view(disk.stage().keep().id()).unwrap()).collect();
    let (stored, wait) = mpsc::channel();
    let watcher: Watcher = Arc::new(move |progress| {
        if let Progress::Stored(_) = progress {
            stored.send(()).unwrap();
        }
    });
    let mut random = SmallRng::seed_from_u64(1);
    let noise: Bytes = (0..1 << 20).map(|_| random.random()).collect();
    let mut unstored = vec![(Vec::new(), 0); SHARDS];
    let mut entry = Builder::default();
    let rounds = writes / WRITES_AN_ENTRY;
    let apply = |shard: usize, round: usize, entries| {
        let apply_batch = ApplyBatch { index: round as u64, entries, ..ApplyBatch::default() };
        disk.apply_batch(views[shard].id(), apply_batch, watcher.clone());
        wait.recv().unwrap();
    };

    for round in 0..rounds {
        (0..WRITES_AN_ENTRY).for_each(|_| entry.push_effects(&one_write(&mut random, &noise)));
        let (entries, bytes) = &mut unstored[round % SHARDS];
        *bytes += entry.bytes();
        entries.push(entry.finish().into());
        if *bytes >= apply_batch_bytes {
            let (entries, _) = std::mem::take(&mut unstored[round % SHARDS]);
            apply(round % SHARDS, round, entries);
        }
    }
    for (shard, (entries, _)) in unstored.into_iter().enumerate() {
        apply(shard, rounds, entries);
    }
    let mut time_us = |read: &dyn Fn(&CellsView, usize)| {
        let began = cpu_time(libc::CLOCK_THREAD_CPUTIME_ID);
        for view in views.iter().cycle().take(READS) {
            let player = random.random_range(0..PLAYERS as usize / SHARDS);
            read(view, player);
            if view.take_missed() {
                view.allow_disk_reads(true);
                read(view, player);
                view.allow_disk_reads(false);
            }
        }
        (cpu_time(libc::CLOCK_THREAD_CPUTIME_ID) - began).as_secs_f64() * 1e6 / READS as f64
    };
    let [absent, small, large] = ["{}:inventory/new", "{}:wallet", "{}:session"]
        .map(|name| time_us(&|view, player| drop(view.get(&cell(player, name)))));
    let whole = time_us(&|view, player| {
        view.scan_resumably(&cell(player, ""), &cell(player, "~"), &mut |_, _| true)
    });
    disk.flush().unwrap();

    let each_us = |total: Duration| total.as_secs_f64() * 1e6 / writes as f64;
    let stats = disk.stats();
    format!(
        "us a write: insert {:.2}, flush {:.2}, compact {:.2}; us a read: absent {absent:.2}, \
         wallet {small:.2}, session {large:.2}, a whole player {whole:.2}; \
         {} bytes written a write; {} MB on disk",
        each_us(cpu_time_of("store-apply")),
        each_us(cpu_time_of("rocksdb:high")),
        each_us(cpu_time_of("rocksdb:low")),
        stats.store_bytes_written / writes as u64,
        stats.store_bytes >> 20,
    )
}

/// One of a shard's players, the first of whom is 140 times as busy as the last.
fn draw_player(random: &mut SmallRng) -> usize {
    ((141f64.powf(random.random()) - 1.0) / 140.0 * PLAYERS) as usize / SHARDS
}

fn cell(player: usize, name: &str) -> Cell {
    [&tag_cell(format!("p:0123abcd:{player}").as_bytes()), name.as_bytes()].concat()
}

fn one_write(random: &mut SmallRng, noise: &Bytes) -> Effects {
    let (player, kind, item) =
        (draw_player(random), random.random_range(0..100), random.random::<u32>());
    let mut set = |name: &str, bytes| {
        (cell(player, name), Some(noise.slice(random.random_range(0..1 << 19)..).slice(..bytes)))
    };
    match kind {
        0..35 => vec![set(&format!("{{}}:inventory/item{item}"), 200), set("{}:wallet", 10)],
        35..61 => vec![set("{}:wallet", 10)],
        61..81 => vec![set("{}:session", 770)],
        _ => vec![set("{}:inventory/gear", 750)],
    }
}

fn cpu_time(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid place to write to.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Of all threads with this name.
fn cpu_time_of(name: &str) -> Duration {
    let threads =
        std::fs::read_dir("/proc/self/task").unwrap().map(|thread| thread.unwrap().path());
    let read = |path| std::fs::read_to_string(path).unwrap();
    let named = threads.filter(|thread| read(thread.join("comm")).trim() == name);
    let nanos = named
        .map(|thread| read(thread.join("schedstat")).split(' ').next().unwrap().parse().unwrap());
    nanos.map(Duration::from_nanos).sum()
}

/// Each shard applies several full batches, and then what is left.
#[test]
fn a_short_run_stores_something() {
    let figures = measure(20_000, 256, 64 << 10);
    assert!(!figures.contains("; 0 bytes written"), "{figures}");
}
