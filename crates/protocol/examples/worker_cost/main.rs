//! What the workers of five regions spend on a write, with no threads, sockets or disks:
//!
//! `cargo run --release -p onetrip-protocol --example worker_cost -- [MIX RATE SHARDS MS REST_US]`
//!
//! One thread runs the real workers and dispatchers, in rounds of a simulated millisecond. Every
//! run does the same work however busy the machine is, so its instructions can be counted too:
//! `valgrind --tool=callgrind --toggle-collect='*measured*'`.
//!
//! A server's thread wakes to cold caches in each round. With `REST_US`, this one sleeps so long
//! before each node's part. A rate of 20,000 on 8 shards then gives it about one thread's work.

mod host;
mod load;
mod node;

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use onetrip_commands::Reply;
use onetrip_protocol::client::Path;

use crate::load::Load;
use crate::node::{Links, Node};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Long enough for elections, and for leaders and witnesses to reach their places.
const SETTLING_MS: u64 = 8_000;
const WARMING_MS: u64 = 500;
const CREATIONS_A_MS: usize = 100;

#[derive(Default)]
struct Totals {
    workers: [Duration; node::REGIONS],
    dispatchers: Duration,
    answers: u64,
    fast: u64,
    failures: u64,
}

struct Cluster {
    nodes: Vec<Node>,
    links: Links,
    now_ms: u64,
    rest: Duration,
    totals: Totals,
}

impl Cluster {
    fn run_round(&mut self, load: &mut Load, is_measured: bool) {
        self.now_ms += 1;
        let (time, totals) = (node::time_at(self.now_ms), &mut self.totals);
        for (region, node) in self.nodes.iter_mut().enumerate() {
            let commands = load.take(region);
            totals.dispatchers += timed(|| node.dispatch(time, commands));
            node.receive(&mut self.links, self.now_ms);
            match is_measured {
                true => {
                    std::thread::sleep(self.rest);
                    totals.workers[region] += measured(|| node.work(time))
                }
                false => node.work(time),
            }
            for outcome in node.send(&mut self.links, self.now_ms) {
                totals.answers += 1;
                let done =
                    outcome.ok().filter(|it| !matches!(Reply::decode(&it.reply), Reply::Error(_)));
                totals.failures += u64::from(done.is_none());
                totals.fast += u64::from(done.is_some_and(|it| it.path == Path::Fast));
            }
        }
    }
}

fn timed(work: impl FnOnce()) -> Duration {
    let used = || clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("Linux has this clock");
    let before = used();
    work();
    (used() - before).into()
}

/// Its name tells a profiler which calls to count.
#[inline(never)]
fn measured(work: impl FnOnce()) -> Duration {
    timed(work)
}

fn main() {
    let mix = std::env::args().nth(1).unwrap_or("reference".into());
    let number = |position, default: u64| {
        std::env::args().nth(position).map_or(default, |it| it.parse().expect("a number"))
    };
    let (rate, shards, length_ms) = (number(2, 100_000), number(3, 32), number(4, 2_000));
    let mut load = Load::new(&mix, rate as usize, shards as u16);
    let nodes = (0..node::REGIONS).map(|region| Node::new(region as u8, shards as u16)).collect();
    let mut cluster = Cluster {
        nodes,
        links: Links::new(),
        now_ms: 0,
        rest: Duration::from_micros(number(5, 0)),
        totals: Totals::default(),
    };

    (0..SETTLING_MS).for_each(|_| cluster.run_round(&mut load, false));
    while load.create_players(CREATIONS_A_MS, node::time_at(cluster.now_ms)) {
        cluster.run_round(&mut load, false);
    }
    (0..WARMING_MS).for_each(|_| cluster.run_round(&mut load, false));
    for (rounds, is_measured) in [(WARMING_MS, false), (length_ms, true)] {
        (cluster.totals, cluster.links.bytes, cluster.links.messages) = Default::default();
        for _ in 0..rounds {
            let writes = rate * (cluster.now_ms + 1) / 1000 - rate * cluster.now_ms / 1000;
            (0..writes).for_each(|_| load.offer(node::time_at(cluster.now_ms)));
            cluster.run_round(&mut load, is_measured);
        }
    }

    let Totals { workers, dispatchers, answers, fast, failures } = cluster.totals;
    let (count, unit) = if rate == 0 { (1000, "millisecond") } else { (rate, "write") };
    let each = |total: f64| total * 1000.0 / (count * length_ms) as f64;
    let us = |time: Duration| each(time.as_secs_f64() * 1e6);
    println!(
        "a {unit}: workers {:.1} µs {:.1?}, dispatchers {:.1} µs, {:.1} messages of {:.0} bytes; \
         {answers} answers, {fast} by the fast path, {failures} failed",
        us(workers.iter().sum()),
        workers.map(us),
        us(dispatchers),
        each(cluster.links.messages as f64),
        each(cluster.links.bytes as f64),
    );
    // Freeing the cluster would take seconds.
    std::mem::forget(cluster);
}
