//! A few random schedules. `./test` runs many more through the simulator's own command line.

use onetrip_commands::{Command, Executor};
use onetrip_sim::check::Promise;
use onetrip_sim::coverage::{Coverage, Stat};
use onetrip_sim::dice::Dice;
use onetrip_sim::schedule::{self, Finalized, Options};
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

fn run_all(seeds: std::ops::Range<u64>, options: Options) -> Coverage {
    let (mut executor, mut coverage) = (Executor::default(), Coverage::default());
    for seed in seeds {
        let report = schedule::run(seed, &mut executor, options);
        assert_eq!(report.verdict, Ok(()), "seed {seed}");
        coverage.add_schedule(&report.coverage);
    }
    coverage
}

#[test]
fn schedules_keep_every_promise_and_reach_every_rare_path() {
    let coverage = run_all(0..500, Options::default());
    let needs_an_option = [
        Stat::AbortsExpired,
        Stat::DecisionsTooOld,
        Stat::Flushes,
        Stat::FunctionChanges,
        Stat::Grants,
        Stat::LocalReads,
        Stat::Freezes,
        Stat::WaitersServed,
        Stat::WaitsTimedOut,
    ];
    for &stat in Stat::ALL.iter().filter(|stat| !needs_an_option.contains(stat)) {
        assert!(coverage.total(stat) > 0, "no schedule reached {stat:?}");
    }
}

#[test]
fn restless_leaders_keep_every_promise() {
    let coverage = run_all(0..500, Options { restless: true, ..Options::default() });
    assert!(coverage.total(Stat::TermsReturned) > 500 && coverage.total(Stat::AbortsExpired) > 0);
}

/// See `journal/bugs/H2600-half-of-the-links-are-down.md`.
#[test]
fn schedules_that_cut_half_of_the_links_keep_serving() {
    let logins = Options { logins: true, ..Options::default() };
    run_all(56_110_596..56_110_597, Options { gateway_regions: true, chains: true, ..logins });
    let finalized = Some(Finalized::HalfWay);
    run_all(56_170_278..56_170_279, Options { restless: true, finalized, ..logins });
}

/// The second run is on another thread, whose hash maps are seeded otherwise, and with a used
/// interpreter.
#[test]
fn a_seed_replays_exactly() {
    let traced = Options { traced: true, ..Options::default() };
    let first: Vec<_> =
        (0..40).map(|seed| schedule::run(seed, &mut Executor::default(), traced)).collect();
    let again = move || {
        let mut executor = Executor::default();
        for (seed, first) in (0..).zip(first) {
            assert!(schedule::run(seed, &mut executor, traced).trace == first.trace, "seed {seed}");
            assert_eq!(
                schedule::run(seed, &mut executor, Options::default()).coverage,
                first.coverage
            );
        }
    };
    std::thread::spawn(again).join().unwrap();
}

#[cfg(debug_assertions)]
#[test]
fn a_fingerprint_repeats_and_changes_with_the_behaviour() {
    use onetrip_protocol::sabotage::{self, Break};

    let fingerprint = |seed| {
        let options = Options { fingerprinted: true, ..Options::default() };
        schedule::run(seed, &mut Executor::default(), options).fingerprint.unwrap().to_string()
    };
    let fingerprints = move || Vec::from_iter((0..10).map(fingerprint));
    let usual = fingerprints();
    assert_eq!(std::thread::spawn(fingerprints).join().unwrap(), usual);
    sabotage::set(Some(Break::AcceptBeforeSync));
    assert_ne!(fingerprints(), usual);
}

#[test]
fn harsh_schedules_keep_every_promise() {
    run_all(0..100, Options { harsh: true, ..Options::default() });
}

#[test]
fn flushes_of_all_shards_leave_no_part_of_a_trade() {
    let options = Options { flushes_of_all: true, ..Options::default() };
    assert!(run_all(0..150, options).total(Stat::Flushes) > 300);
    run_all(150..200, Options { local_reads: true, ..options });
}

#[test]
fn no_call_runs_old_code_after_the_new() {
    let options = Options { functions: true, ..Options::default() };
    assert!(run_all(0..150, options).total(Stat::FunctionChanges) > 300);
    run_all(150..200, Options { local_reads: true, ..options });
}

#[test]
fn no_credit_leaks_though_each_request_needs_a_grant() {
    let options = Options { scarce_credit: true, ..Options::default() };
    assert!(run_all(0..150, options).total(Stat::Grants) > 10_000);
    run_all(150..200, Options { restless: true, ..options });
}

#[test]
fn blocking_pops_keep_every_promise() {
    let coverage = run_all(0..100, Options { pops: true, ..Options::default() });
    assert!(coverage.total(Stat::WaitersServed) > 0 && coverage.total(Stat::WaitsTimedOut) > 0);
}

#[test]
fn flushes_keep_every_promise() {
    let coverage = run_all(0..300, Options { flushes: true, ..Options::default() });
    assert!(coverage.total(Stat::Flushes) > 1_000);
}

#[test]
fn scripts_that_build_keys_keep_every_promise() {
    let options = Options { built_keys: true, ..Options::default() };
    run_all(0..200, options);
    run_all(200..300, Options { flushes: true, ..options });
}

#[test]
fn old_disks_of_any_age_break_no_promise() {
    let coverage = run_all(0..300, Options { forgetful: true, ..Options::default() });
    assert!(coverage.total(Stat::RollBacksUnseen) > 100);
    assert!(coverage.total(Stat::VotersFenced) > 20);
    assert!(coverage.total(Stat::StoppedDisksPutBack) > 10);
}

/// A node gives its disk up, and an old copy of that same disk is then put back once more.
#[test]
fn a_copy_of_a_disk_that_was_given_up_is_not_taken_for_sound() {
    let coverage = run_forgetful(41_153_993);
    assert!(coverage.total(Stat::OldDisksFoundOut) >= 2);
}

#[test]
fn a_disk_that_has_gone_back_to_its_start_gets_no_copy_from_its_future() {
    assert!(run_forgetful(42_008_261).total(Stat::DisksRolledBack) > 0);
}

#[test]
fn a_write_that_is_replayed_behind_a_lock_is_in_time_for_the_locks_holder() {
    run_forgetful(41_108_687);
}

fn run_forgetful(seed: u64) -> Coverage {
    run_all(seed..seed + 1, Options { forgetful: true, ..Options::default() })
}

#[test]
fn local_reads_keep_every_promise() {
    let coverage = run_all(0..100, Options { local_reads: true, ..Options::default() });
    assert!(coverage.total(Stat::LocalReads) > 500 && coverage.total(Stat::Freezes) > 10);
}

/// The hosts go on sending the new forms, since they never hear of a version that falls.
#[test]
fn a_new_form_that_is_sent_before_finalizing_is_noticed() {
    let (mut setup, mut executor) = (Setup { shards: 4, ..Setup::calm(3) }, Executor::default());
    setup.client.retry_after_us = 1;
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    assert!(world.env.notices.is_empty());
    world.env.finalized_us = u64::MAX;
    for ticket in 0..200 {
        let words = [&["MSET", "a", "1", "b", "1", "c", "1"][..], &["INCR", "a"]][ticket % 2];
        let command = Command::parse(words, Default::default()).unwrap();
        world.submit(ticket % 3, ticket as u64, command, ticket);
        world.run_until(world.env.now_us + 50_000);
        world.env.notices.retain(|it| matches!(it, Notice::Broken(_)));
    }
    let noticed = world.env.notices.first();
    assert!(matches!(noticed, Some(Notice::Broken(it)) if it.promise == Promise::OldFormsOnly));
}

#[test]
fn a_job_ends_without_a_panic_though_its_header_has_left_the_cache() {
    run_all(324..325, Options { assorted: true, lists: true, jobs: true, ..Options::default() });
}
