//! An overload must not lower the rate that is completed, and must end when its cause does.
//!
//! Rates are shares of the best one, which drifts with a shared machine. So it is found anew for
//! each rig, just before that rig's stories are told.

mod rig;
mod stories;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use clap::ValueEnum;

pub use stories::Name;

use super::harness::{Harness, percentile};
use crate::bench::{HomeReads, Outcome};
use stories::{Cause, Story};

/// For how long a run goes on after its cause.
const WATCHED_S: u32 = 27;
/// A second is bad if this share of its requests was refused, or of its players' writes was late.
const BAD_SHARE: f64 = 0.01;
const LATE_OVER_FLOOR_MS: f64 = 500.0;

pub(super) fn overload(harness: &mut Harness) -> Result<()> {
    let (asked, mut best_rates) = (&harness.args.story, BTreeMap::new());
    for &name in if asked.is_empty() { Name::value_variants() } else { asked } {
        let (story, label) = (name.story(), name.to_possible_value().expect("no name is hidden"));
        let best = match harness.args.rate.or(best_rates.get(&story.rig).copied()) {
            Some(best) => best,
            None => story.rig.best_rate(harness)?,
        };
        best_rates.insert(story.rig, best);
        let rate = (story.share * f64::from(best)) as u32;
        let mut load = story.rig.load(rate.max(1), story.during.to + WATCHED_S);
        if let Cause::Surge(times) = story.cause {
            (load.shape.surge, load.shape.surge_factor) = (Some(story.during), times / story.share);
        }
        let outcome = story.rig.run(harness, label.get_name(), &load, story.cause, story.during)?;
        harness.figure(format!("{}: the best rate, writes/s", label.get_name()), best.into());
        judge(harness, name, &story, &outcome, best.into());
    }
    Ok(())
}

fn judge(harness: &mut Harness, name: Name, story: &Story, outcome: &Outcome, best: f64) {
    let (end, all) = (story.during.to as usize, 0..outcome.load.seconds as usize);
    let completed_percent = |seconds: Range<usize>| {
        100.0 * outcome.acknowledged(seconds.clone()) as f64 / seconds.len() as f64 / best
    };
    let after_last = |test: &dyn Fn(usize) -> bool| {
        all.clone().rfind(|&second| test(second)).map_or(0, |last| (last + 1).saturating_sub(end))
    };
    let refusing_s = after_last(&|second| {
        outcome.all_regions(second..second + 1).any(|it| it.sends.refused.count() > 0)
    });
    let is_surge = matches!(story.cause, Cause::Surge(_));

    let label = "  completed meanwhile, % of the best rate";
    let during = harness.figure(label, completed_percent(story.during.seconds()));
    if is_surge {
        during.at_least(90.0);
    }
    if is_surge && refusing_s > 0 {
        let label = "  completed while refusals went on, %";
        harness.figure(label, completed_percent(end..end + refusing_s)).at_least(90.0);
    }
    harness.figure(format!("  the last refusal, s after (of {WATCHED_S})"), refusing_s as f64);
    let bad_s = after_last(&|second| is_bad(outcome, second)) as f64;
    let bad = harness.figure("  the last bad second, s after", bad_s);
    match name {
        Name::BusyDeath | Name::Restart => bad.at_most(|_| 12.0),
        _ if is_surge => bad.at_most(|_| 3.0),
        _ => {}
    }
    let refused = outcome.all_regions(all.clone()).map(|it| it.refused).sum::<u64>();
    let refused = harness.figure("  requests that were refused", refused as f64);
    if matches!(name, Name::Control | Name::Death) {
        refused.at_most(|_| 0.0);
    }
    let slowest = |region| Some(percentile(&outcome.player_writes(region, all.clone()), 100.0));
    let slowest = harness.by_region("  the slowest write, ms", slowest);
    if name == Name::Death {
        slowest.at_most(|_| 1500.0);
    }
    let moves = harness.figure("  changes of a shard's leader", changes_of_leader(outcome) as f64);
    if is_surge || story.cause == Cause::Nothing {
        moves.at_most(|_| 0.0);
    }
    if let Some(reads) = HomeReads::new(outcome, all).filter(|_| story.rig.has_local_reads) {
        harness.figure("  home reads that were local, %", 100.0 * reads.local_share).at_least(95.0);
    }
}

/// It judges the requests that fell due in that second.
fn is_bad(outcome: &Outcome, second: usize) -> bool {
    let (mut writes, mut late) = (0, 0);
    for region in outcome.regions() {
        let times = outcome.player_writes(region, second..second + 1);
        let in_time = times.count_within_ms(outcome.topology.floor_ms(region) + LATE_OVER_FLOOR_MS);
        (writes, late) = (writes + times.count(), late + times.count() - in_time);
    }
    let recorded = || outcome.all_regions(second..second + 1);
    let requests: u64 = recorded().flat_map(|it| it.series.values()).map(|it| it.count()).sum();
    let refused: u64 = recorded().map(|it| it.refused).sum();
    refused as f64 > BAD_SHARE * requests as f64 || late as f64 > BAD_SHARE * writes as f64
}

/// A shard whose leader is too busy to report for a while has not changed it.
fn changes_of_leader(outcome: &Outcome) -> usize {
    let mut leaders = BTreeMap::new();
    let shards = outcome.observed.samples.iter().flat_map(|it| it.status.shards.iter().enumerate());
    let seen = shards.filter_map(|(number, shard)| Some((number, shard.leader.as_ref()?)));
    seen.filter(|&(number, now)| leaders.insert(number, now).is_some_and(|was| was != now)).count()
}
