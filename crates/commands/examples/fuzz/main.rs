//! Fuzzes scripts, commands and transactions' steps: `cargo run --release --example fuzz --
//! [FIRST_SEED [SEEDS [SECONDS]]]`
//!
//! Each seed is a run of random requests against one shard. It fails on a panic, on a hang, and if
//! two runs of one request differ: on a new executor and a much used one, or when first run and on
//! replay. Given SECONDS, it stops after that long, and also times each request as a leader runs
//! it. Then it fails, too, on one that holds its thread for over 100 ms of processor time.

mod collections;
mod jobs;
mod requests;
mod scripts;
mod steps;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_commands::token::{Keep, TokenId};
use onetrip_commands::transaction::{Step, StepReply};
use onetrip_commands::{
    Cell, Command, Deadlines, Effects, Executor, Outcome, Reply, Version, start_timers,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const THREADS: usize = 2;
const REQUESTS_PER_SEED: usize = 16;
const SLOW: Duration = Duration::from_millis(100);
/// A seed that is still running after the process has used this much more processor time has hung.
const HUNG: Duration = Duration::from_secs(120);

type Shard = BTreeMap<Cell, Bytes>;

/// How often each kind of thing has happened. The kinds that start with `FAILED` fail the run.
static TALLY: Mutex<BTreeMap<&str, u64>> = Mutex::new(BTreeMap::new());
static SLOWEST_MICROS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static SEED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

fn count(kind: &'static str) {
    *TALLY.lock().expect("nothing panics under this lock").entry(kind).or_default() += 1;
}

fn fail(kind: &'static str, detail: impl std::fmt::Display) {
    count(kind);
    println!("{kind}, seed {}: {:.600}", SEED.get(), detail.to_string());
}

fn processor_time(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

struct Fuzzer {
    used: Executor,
    /// As a leader's, which stops long scripts by the clock too. `None` if we are not timing.
    paced: Option<Executor>,
}

impl Fuzzer {
    fn run_seed(&mut self, seed: u64) {
        SEED.set(seed);
        let (mut random, mut shard, mut now_ms) =
            (StdRng::seed_from_u64(seed), Shard::new(), 1 << 40);
        let mut clients = requests::Clients::default();
        for command in collections::stock(&mut random) {
            if let Outcome::Done { effects, .. } =
                self.used.execute(&command, Version::default(), now_ms, &shard)
            {
                apply(&mut shard, effects);
            }
        }
        for _ in 0..REQUESTS_PER_SEED {
            now_ms += random.random_range(0..2000);
            let Some(command) = clients.next(&mut random, now_ms) else { continue };
            self.time(&command, now_ms, &shard);
            jobs::compare(&command, now_ms, &shard);
            let effects = match self.compare(&command, now_ms, &shard) {
                Outcome::Done { reply, mut effects } => {
                    check_tokens(&effects);
                    start_timers(&mut effects, now_ms);
                    let step_reply = Step::of(&command).and_then(|_| StepReply::decode(&reply));
                    let heard = step_reply.map(|reply| clients.coordinator.hear(reply));
                    count(heard.unwrap_or_else(|| kind_of(&Reply::decode(&reply))));
                    effects
                }
                Outcome::Overdue(key) => self.used.expire(&key, &shard).unwrap_or_default(),
                Outcome::Locked(_) | Outcome::Lapsed | Outcome::Unnamed(_) => continue,
            };
            apply(&mut shard, effects);
            for deadlines in [Deadlines::Expiries, Deadlines::Timers] {
                if random.random_ratio(1, 4) {
                    let sweep = self.used.sweep(deadlines, now_ms, b"", 64, &shard);
                    apply(&mut shard, sweep.effects);
                }
            }
        }
        count("seeds");
    }

    fn compare(&mut self, command: &Command, now_ms: u64, shard: &Shard) -> Outcome {
        let writer = Version::default();
        let first = Executor::default().execute(command, writer, now_ms, shard);
        if !are_same(&first, &self.used.execute(command, writer, now_ms, shard)) {
            fail("FAILED: a used executor differs", format_args!("{command:?}"));
        }
        let brief = self.used.execute_briefly(command, writer, now_ms, shard).ok();
        let replayed = Executor::default().replay(command, writer, now_ms, shard);
        // A replay may read twice as much as a first run, as a margin, so it also runs a few that
        // were long. Those must give the same outcome too, and be timed like any other.
        if brief.is_none() && replayed.is_some() {
            count("long, but within a replay's margin");
        }
        // One that went by the date takes the ordered path, and a replay drops it.
        if brief.is_some() && replayed.is_none() && !self.used.went_by_date()
            || brief.iter().chain(&replayed).any(|run| !are_same(&first, run))
        {
            fail("FAILED: a replay differs", format_args!("{command:?}"));
        }
        first
    }

    /// A busy machine inflates even processor time, so a request is slow only if it is so three
    /// times.
    fn time(&mut self, command: &Command, now_ms: u64, shard: &Shard) {
        let Some(executor) = &mut self.paced else { return };
        let mut least = Duration::MAX;
        for _ in 0..3 {
            let began = processor_time(libc::CLOCK_THREAD_CPUTIME_ID);
            drop(executor.execute(command, Version::default(), now_ms, shard));
            let between = processor_time(libc::CLOCK_THREAD_CPUTIME_ID);
            drop(executor.replay(command, Version::default(), now_ms, shard));
            let replay_time = processor_time(libc::CLOCK_THREAD_CPUTIME_ID) - between;
            least = least.min(replay_time.max(between - began));
            if least <= SLOW {
                break;
            }
            count("timings over 100 ms, repeats included");
        }
        if least > SLOW * 3 / 4 {
            count("took over 75 ms");
        }
        SLOWEST_MICROS.fetch_max(least.as_micros() as u64, Relaxed);
        if least > SLOW {
            fail(
                "FAILED: slow",
                format_args!(
                    "{least:?} for {} bytes: {:?}",
                    command.program.len(),
                    command.program
                ),
            );
        }
    }
}

fn apply(shard: &mut Shard, effects: Effects) {
    for (cell, value) in effects {
        match value {
            Some(value) => shard.insert(cell, value),
            None => shard.remove(&cell),
        };
    }
}

/// A leader packs a token by replacing its timer and the next effect, which it takes to be the
/// token's header.
fn check_tokens(effects: &Effects) {
    for (at, effect) in effects.iter().enumerate() {
        let Some(Keep::Timed { id, .. }) = Keep::of(effect) else { continue };
        count("tokens kept");
        let next = effects.get(at + 1).filter(|(_, header)| header.is_some());
        if next.and_then(|(cell, _)| TokenId::of_loose_cell(cell)) != Some(id) {
            fail("FAILED: a token cannot be packed", format_args!("{effect:?}"));
        }
    }
}

fn are_same(left: &Outcome, right: &Outcome) -> bool {
    match (left, right) {
        (Outcome::Done { reply, effects }, Outcome::Done { reply: other, effects: others }) => {
            reply == other && effects == others
        }
        (Outcome::Overdue(key), Outcome::Overdue(other))
        | (Outcome::Unnamed(key), Outcome::Unnamed(other))
        | (Outcome::Locked(key), Outcome::Locked(other)) => key == other,
        (Outcome::Lapsed, Outcome::Lapsed) => true,
        _ => false,
    }
}

/// These show whether the requests reach what they are meant to.
fn kind_of(reply: &Reply) -> &'static str {
    let Reply::Error(text) = reply else { return "answered" };
    let kinds = [
        "compiling",
        "in steps",
        "memory",
        "over the limit",
        "stack overflow",
        "crashed",
        "user_script",
    ];
    kinds.into_iter().find(|kind| text.contains(kind)).unwrap_or("other errors")
}

fn report(began: Instant) -> bool {
    let tally = TALLY.lock().expect("nothing panics under this lock");
    let slowest = Duration::from_micros(SLOWEST_MICROS.load(Relaxed));
    println!(
        "{} s: {tally:?}; the slowest request timed took {slowest:?}",
        began.elapsed().as_secs()
    );
    !tally.keys().any(|kind| kind.starts_with("FAILED"))
}

fn main() -> ExitCode {
    let argument =
        |at| std::env::args().nth(at).map(|text| text.parse::<u64>().expect("a whole number"));
    let (first_seed, seconds) = (argument(1).unwrap_or(0), argument(3));
    let (next_seed, end_seed) =
        (AtomicU64::new(first_seed), first_seed + argument(2).unwrap_or(100));
    // The executor answers a panic with an error, so only the hook sees it.
    std::panic::set_hook(Box::new(|info| fail("FAILED: panic", info)));

    let began = Instant::now();
    let process_time = || processor_time(libc::CLOCK_PROCESS_CPUTIME_ID);
    let running: [Mutex<Option<(u64, Duration)>>; THREADS] = Default::default();
    let work = |current: &Mutex<_>| {
        let mut fuzzer =
            Fuzzer { used: Executor::default(), paced: seconds.map(|_| Executor::paced()) };
        let is_due = |seed: &u64| {
            *seed < end_seed && began.elapsed().as_secs() < seconds.unwrap_or(u64::MAX)
        };
        while let Some(seed) = Some(next_seed.fetch_add(1, Relaxed)).filter(is_due) {
            *current.lock().expect("it is only assigned") = Some((seed, process_time()));
            fuzzer.run_seed(seed);
        }
        *current.lock().expect("it is only assigned") = None;
    };
    std::thread::scope(|scope| {
        let threads = running.each_ref().map(|current| scope.spawn(|| work(current)));
        let mut reported = began;
        while !threads.iter().all(|thread| thread.is_finished()) {
            std::thread::sleep(Duration::from_millis(100));
            for (seed, since) in running.iter().filter_map(|current| *current.lock().ok()?) {
                if process_time() - since > HUNG {
                    println!("FAILED: seed {seed} hangs");
                    std::process::exit(1);
                }
            }
            if reported.elapsed().as_secs() >= 60 {
                reported = Instant::now();
                report(began);
            }
        }
    });
    if report(began) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
