//! The real log and store under power cuts, kills, failed system calls and damage. A sound disk is
//! never condemned and loses nothing that it confirmed. A damaged one is noticed, or harmless.
//!
//! Each seed takes one folder through many starts, and each start after a fault is a *case*. A seed
//! fixes the work and the faults, but not how the storage's threads interleave. `FAULT_SEEDS=400`
//! runs more seeds, and `FAULT_SEEDS=7..8` particular ones.
//!
//! - [`calls`] and [`machine`] watch the system calls, and strike at one of them.
//! - [`image`] says what a power cut or damage leaves.
//! - [`life`] is one start, which checks the [`model`] and then runs the [`workload`].
//! - [`stream`] adds witness records to the workload's saves.
//! - [`unfinished`] adds copies of shards that outlast a life.
//! - [`traces`] searches the files for what was erased.
//! - [`copies`], [`erasing`], [`room`] and [`tables`] aim at moments that the workload seldom
//!   meets.

#![cfg(target_env = "gnu")]

mod calls;
mod copies;
mod erasing;
mod image;
mod life;
mod machine;
mod model;
mod room;
mod stream;
mod tables;
mod traces;
mod unfinished;
mod workload;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use onetrip_protocol::replica::raft::Entry;
use onetrip_storage::{Disk, DiskSettings, StorageError};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::image::Image;
use self::life::Life;
use self::machine::{Call, Fault, Machine, Plan};
use self::model::Wrong;
use self::workload::Expected;

const LIVES: u32 = 16;
const STEPS: u32 = 300;
/// Where a process may die: the call, its file, and about how many of those a life has.
const MOMENTS: [(Call, &str, u32); 10] = [
    (Call::Sync, ".raftlog", 300),
    (Call::Sync, ".rewrite", 30),
    (Call::Sync, ".rewrite", 10),
    (Call::Sync, "/log/.", 60),
    (Call::Sync, "/MANIFEST", 15),
    (Call::Sync, "/store/", 30),
    (Call::Sync, "", 15),
    (Call::Rename, "", 20),
    (Call::Delete, "/log/", 10),
    (Call::Write, "", 50),
];
/// What may fail at a start, and about how many of those it has.
const START_CALLS: [(Call, &str, u32); 11] = [
    (Call::Open, "", 10),
    (Call::Open, "/log", 120),
    (Call::Open, "/store", 30),
    (Call::List, "", 150),
    (Call::Stat, "/log", 200),
    (Call::Stat, "/store", 25),
    (Call::Read, "/log", 200),
    (Call::Read, "/store", 30),
    (Call::Write, "", 10),
    (Call::Sync, "", 12),
    (Call::Rename, "", 4),
];
const ERRORS: [i32; 5] = [libc::EIO, libc::EMFILE, libc::ENOMEM, libc::EACCES, libc::ENOSPC];

/// How often each kind of case came about.
type Tally = BTreeMap<String, u32>;

/// One folder, from its making on.
struct Run {
    random: SmallRng,
    log_bytes: u64,
    large_share: f64,
    erases: bool,
    is_strained: bool,
    image: Image,
    expected: Expected,
    /// The note of how far the log had got is never synced, so a power cut may leave an old one.
    stamp_may_lag: bool,
    tally: Tally,
}

impl Run {
    fn new(seed: u64) -> Run {
        let mut random = SmallRng::seed_from_u64(seed);
        let log_bytes = *[128 << 10, 128 << 10, 512 << 10, 512 << 10, 2 << 20, 8 << 20]
            .choose(&mut random)
            .unwrap();
        let large_share = *[0.1, 0.7].choose(&mut random).unwrap();
        let (image, expected, tally) = Default::default();
        Run {
            random,
            log_bytes,
            large_share,
            erases: false,
            is_strained: false,
            image,
            expected,
            stamp_may_lag: false,
            tally,
        }
    }

    fn count(&mut self, what: String) {
        *self.tally.entry(what).or_default() += 1;
    }

    fn life(&mut self, steps: u32) -> Life {
        Life {
            seed: self.random.random(),
            log_bytes: self.log_bytes,
            large_share: self.large_share,
            steps,
            erases: self.erases,
            is_strained: self.is_strained,
            leaves_no_trace: false,
            is_damaged: false,
            may_lose_last_batch: false,
            fails_only_at_start: false,
        }
    }

    fn plan(&mut self, fault: Fault, among: &[(Call, &'static str, u32)]) -> Plan {
        let &(call, file, most) = among.choose(&mut self.random).unwrap();
        Plan { fault, call, file, after: self.random.random_range(0..most) }
    }

    /// Works until the plan strikes. The kernel lives on.
    fn work(&mut self, plan: Option<Plan>, steps: u32) -> Result<(), String> {
        let machine = Machine::boot(self.image.clone(), plan);
        let outcome = self.life(steps).live(&machine, self.expected.clone());
        let expected = outcome.map_err(|wrong| format!("a sound disk: {wrong}"))?;
        self.stamp_may_lag &= expected.confirmed == self.expected.confirmed
            || self.expected.unconfirmed.as_ref() == Some(&expected.confirmed);
        (self.image, self.expected) = (machine.kill(), expected);
        self.count(match plan.filter(|_| machine.has_struck()) {
            Some(Plan { fault, call, file, .. }) => format!("{fault:?} at {call:?} {file}"),
            None => "Death between two steps".into(),
        });
        Ok(())
    }

    fn cut_power(&mut self) {
        match self.random.random_bool(0.8) {
            true => self.image.cut_power(&mut self.random),
            false => self.image.lose_one_page(&mut self.random),
        }
        self.stamp_may_lag = true;
    }

    fn fail_at_start(&mut self) -> Result<(), String> {
        let errno = *ERRORS.choose(&mut self.random).unwrap();
        let mut plan = self.plan(Fault::Death, &START_CALLS);
        // A second thread whose read fails would wait for ever for the process to end.
        plan.fault = Fault::Error { errno, lasts: plan.call != Call::Read && self.random.random() };
        self.start_with(plan)
    }

    fn start_with(&mut self, plan: Plan) -> Result<(), String> {
        let machine = Machine::boot(self.image.clone(), Some(plan));
        let life = Life { fails_only_at_start: true, ..self.life(0) };
        match life.live(&machine, self.expected.clone()) {
            Ok(expected) => self.expected = expected,
            Err(Wrong::Refused(StorageError::Io(_))) if machine.has_struck() => {}
            Err(wrong) => return Err(format!("a sound disk, with {plan:?}: {wrong}")),
        }
        self.image = machine.kill();
        if self.image.names.contains_key(Path::new("DAMAGED")) {
            return Err(format!("a sound disk was marked as damaged, with {plan:?}"));
        }
        let what = if machine.has_struck() { "Failed" } else { "No failed" };
        self.count(format!("{what} {:?} at a start", plan.call));
        Ok(())
    }

    /// Harms a copy. After a power cut, a damaged last batch looks like one that was torn, and
    /// a log that has lost its end like an older one. Only the node's peers can tell.
    fn damage(&mut self) -> Result<(), String> {
        let mut image = self.image.clone();
        let Some(harm) = image.damage(&mut self.random, self.stamp_may_lag) else { return Ok(()) };
        let may_lose_last_batch = self.stamp_may_lag && harm.contains(".raftlog");
        let life = Life { is_damaged: true, may_lose_last_batch, ..self.life(0) };
        match life.live(&Machine::boot(image, None), self.expected.clone()) {
            Ok(_) => self.count("Damage that was harmless".into()),
            Err(Wrong::Refused(StorageError::Corrupt(_))) => {
                self.count("Damage that was noticed".into())
            }
            Err(wrong) => return Err(format!("{harm}: {wrong}")),
        }
        Ok(())
    }
}

/// Runs the story for each seed, and fails with all that went wrong.
fn run(seeds: Range<u64>, story: fn(&mut Run) -> Result<(), String>) -> Tally {
    static PANICS: Mutex<Vec<String>> = Mutex::new(Vec::new());
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files).unwrap();
    // Any thread's panic ends a node.
    std::panic::set_hook(Box::new(|panic| match StorageError::of_panic(panic, false) {
        Some(error @ StorageError::Io(_)) if machine::exit_after_fault(&error) => {}
        _ => PANICS.lock().push(panic.to_string()),
    }));
    let (seeds, outcomes) = (Mutex::new(seeds), Mutex::new((Tally::new(), Vec::new())));
    let next_seed = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from).min(6) {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let mut run = Run::new(seed);
                    let outcome = story(&mut run).and_then(|()| run.work(None, 0));
                    let (tally, failures) = &mut *outcomes.lock();
                    failures.extend(outcome.err().map(|why| format!("seed {seed}: {why}")));
                    for (what, count) in run.tally {
                        *tally.entry(what).or_default() += count;
                    }
                }
            });
        }
    });
    drop(std::panic::take_hook());
    let (tally, mut failures) = outcomes.into_inner();
    failures.extend(PANICS.lock().drain(..).filter(|panic| !panic.contains("has a hole")));
    println!("{} cases: {tally:#?}", tally.values().sum::<u32>());
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
    tally
}

fn seeds(usual: u64) -> Range<u64> {
    let seeds = std::env::var("FAULT_SEEDS").unwrap_or(usual.to_string());
    let (from, until) = seeds.split_once("..").unwrap_or(("0", &seeds));
    from.parse().unwrap()..until.parse().unwrap()
}

#[test]
fn a_sound_disk_is_never_condemned_and_a_damaged_one_is_noticed_or_harmless() {
    let tally = run(seeds(12), |run| {
        for _ in 0..LIVES {
            let plan = match run.random.random_range(0..8) {
                0 => run.plan(Fault::FailedSync, &[MOMENTS[0], MOMENTS[1], MOMENTS[4]]),
                _ => run.plan(Fault::Death, &MOMENTS),
            };
            run.work(Some(plan), STEPS)?;
            if run.random.random_bool(0.6) {
                run.cut_power();
            }
            run.damage()?;
            run.fail_at_start().and_then(|()| run.damage())?;
        }
        Ok(())
    });
    for what in ["Sync .rewrite", "Sync /log/.", "Failed Stat", "noticed", "harmless"] {
        assert!(tally.keys().any(|case| case.contains(what)), "no case of {what}");
    }
}

/// A kill leaves names unsynced too, and the next start must not rely on them.
#[test]
fn a_new_folder_survives_a_power_cut_at_any_fsync() {
    run(0..120, |run| {
        let plan = run.plan(Fault::Death, &[(Call::Sync, "", 30)]);
        run.work(Some(plan), 10)?;
        if run.random.random_bool(0.3) {
            run.work(None, 1)?;
        }
        run.cut_power();
        Ok(())
    });
}

fn cut_power_at(run: &mut Run, moment: (Call, &'static str, u32)) -> Result<(), String> {
    (0..6).try_for_each(|_| {
        let plan = run.plan(Fault::Death, &[moment]);
        run.work(Some(plan), 3 * STEPS).map(|()| run.cut_power())
    })
}

#[test]
fn a_power_cut_while_a_log_file_is_reused_is_no_damage() {
    run(0..6, |run| cut_power_at(run, (Call::Sync, "/log/.", 90)));
}

/// Until the folder is synced, any of the purged files may get its old name back.
#[test]
fn a_power_cut_while_spare_files_come_and_go_is_no_damage() {
    let tally = run(0..6, |run| {
        run.log_bytes = run.log_bytes.min(512 << 10);
        cut_power_at(run, (Call::Rename, "/log/", 40))
    });
    assert!(tally.keys().any(|case| case.contains("Rename")), "no file was renamed");
}

#[test]
fn a_power_cut_in_a_purge_is_no_damage() {
    run(0..6, |run| {
        // Only then does one file take several of a purge's batches.
        (run.log_bytes, run.large_share) = (16 << 20, 1.0);
        (0..8).try_for_each(|_| {
            let plan = run.plan(Fault::Death, &[(Call::Sync, ".rewrite", 12)]);
            run.work(Some(plan), STEPS)?;
            // One lost page does the most harm, since the batches around it can still be read.
            run.image.lose_one_page(&mut run.random);
            Ok(())
        })
    });
}

#[test]
fn a_power_cut_in_a_round_of_erasure_is_no_damage() {
    run(0..6, |run| {
        run.erases = true;
        (0..LIVES).try_for_each(|_| {
            let plan = run.plan(Fault::Death, &MOMENTS);
            run.work(Some(plan), STEPS)?;
            run.cut_power();
            Ok(())
        })
    });
}

#[test]
fn resumed_copies_tight_disks_and_erasure_lose_no_cell_and_leave_no_trace() {
    let tally = run(seeds(6), |run| {
        // The busy shard stores nothing, so the disk keeps room for all that it has logged.
        (run.erases, run.is_strained, run.log_bytes) = (true, true, run.log_bytes.min(512 << 10));
        for _ in 0..8 {
            let plan = run.plan(Fault::Death, &MOMENTS);
            let plan = run.random.random::<bool>().then_some(plan);
            run.work(plan, STEPS / 2)?;
            if run.random.random() {
                run.cut_power();
            }
        }
        (0..run.expected.resumed).for_each(|_| run.count("Resumed copy".into()));
        let (life, machine) = (run.life(0), Machine::boot(run.image.clone(), None));
        let life = Life { leaves_no_trace: true, ..life };
        run.expected = life.live(&machine, run.expected.clone()).map_err(|it| it.to_string())?;
        run.image = machine.kill();
        Ok(())
    });
    assert!(tally.contains_key("Resumed copy"));
}

#[test]
fn a_power_cut_while_the_manifest_is_written_is_no_damage() {
    run(0..6, |run| cut_power_at(run, (Call::Sync, "/MANIFEST", 8)));
}

#[test]
fn what_a_failed_fsync_did_not_write_is_not_trusted() {
    run(0..12, |run| {
        let plan = run.plan(Fault::FailedSync, &[(Call::Sync, ".raftlog", 30)]);
        run.work(Some(plan), STEPS)?;
        run.work(None, 5).map(|()| run.cut_power())
    });
}

#[test]
fn a_call_that_fails_at_a_start_condemns_nothing() {
    run(0..6, |run| {
        run.work(None, STEPS)?;
        (0..30).try_for_each(|_| run.fail_at_start())
    });
}

/// The node acts on what it finds, also if it writes nothing more.
#[test]
fn what_a_start_found_after_a_kill_survives_a_power_cut() {
    run(0..12, |run| {
        let plan = run.plan(Fault::Death, &[(Call::Sync, ".raftlog", 30)]);
        run.work(Some(plan), STEPS)?;
        run.work(None, 0).map(|()| run.cut_power())
    });
}

/// raft-engine syncs the folder itself after it has begun a file, and panics if that fails. A start
/// begins a file if the newest is full and it has entries to drop.
#[test]
fn a_failed_fsync_of_the_logs_folder_is_a_failure_of_the_disk() {
    let tally = run(0..1, |run| {
        run.log_bytes = 1 << 20;
        for lasts in [false, true] {
            let machine = Machine::boot(run.image.clone(), None);
            let on_failure = Arc::new(|error| panic!("{error}"));
            let disk = Disk::open(machine.root(), DiskSettings::new(8 << 20), on_failure).unwrap();
            let entry = Entry { index: 1, data: vec![7; 100_000].into(), ..Entry::default() };
            disk.backfill_log(disk.stage().keep().id(), vec![entry]).unwrap();
            run.image = machine.kill();
            // The first two are ours.
            let fault = Fault::Error { errno: libc::EIO, lasts };
            run.start_with(Plan { fault, call: Call::Sync, file: "/log/.", after: 2 })?;
        }
        Ok(())
    });
    assert_eq!(tally["Failed Sync at a start"], 2);
}
