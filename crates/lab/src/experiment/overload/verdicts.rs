//! The figures of a story, each with its target.

use std::collections::BTreeMap;
use std::ops::Range;

use super::stories::{Cause, Name, Story};
use crate::bench::{FAILED_MS, HomeReads, Outcome};
use crate::experiment::harness::percentile;

/// A second is bad if this share of its requests was refused, or of its players' writes was late.
const BAD_SHARE: f64 = 0.01;
const LATE_OVER_FLOOR_MS: f64 = 500.0;
/// There is a backlog while the unanswered writes would take this long at the best rate.
const BACKLOG_S: f64 = 0.5;

#[derive(Clone, Copy)]
pub enum Target {
    AtMost(f64),
    AtLeast(f64),
}

pub struct Verdict {
    pub heading: &'static str,
    pub label: &'static str,
    /// None if the story has no such figure.
    pub value: Option<f64>,
    pub target: Option<Target>,
}

/// Every story gives the same figures, in the same order.
pub fn judge(name: Name, story: &Story, outcome: &Outcome, best: f64) -> Vec<Verdict> {
    use Target::{AtLeast, AtMost};
    let (end, all) = (story.during.to as usize, 0..outcome.load.seconds as usize);
    let percent_of_best = |seconds: Range<usize>| {
        let completed = 100.0 * outcome.acknowledged(seconds.clone()) as f64;
        (!seconds.is_empty()).then(|| completed / seconds.len() as f64 / best)
    };
    let after_last = |test: &dyn Fn(usize) -> bool| {
        all.clone().rfind(|&second| test(second)).map_or(0, |last| (last + 1).saturating_sub(end))
    };
    let backlog_s = after_last(&|second| backlog(outcome, second) > BACKLOG_S * best);
    let refusing_s = after_last(&|second| {
        outcome.all_regions(second..second + 1).any(|it| it.sends.refused.count() > 0)
    });
    let is_surge = matches!(story.cause, Cause::Surge(_));
    let is_death = matches!(name, Name::Death | Name::DeepDeath);
    let bad_within_s = match name {
        Name::BusyDeath | Name::Restart => Some(12.0),
        _ => is_surge.then_some(3.0),
    };
    // A region that is cut off must refuse its own.
    let regions = outcome.topology.regions.len() - usize::from(story.cause == Cause::Cut);
    let seconds = outcome.tally.regions.range(..regions).flat_map(|(_, it)| &it.seconds);
    let refused = seconds.map(|second| second.refused).sum::<u64>();
    let refuses_nothing = is_death || matches!(story.cause, Cause::Nothing | Cause::Cut);
    let writes = || (0..regions).map(|region| outcome.player_writes(region, all.clone()));
    let slowest_ms = writes().map(|it| percentile(&it, 100.0)).fold(0.0, f64::max);
    let given_up = writes().map(|it| it.count() - it.count_within_ms(FAILED_MS - 1.0));
    let local = HomeReads::new(outcome, all.clone()).filter(|_| story.rig.has_local_reads);

    let verdict = |heading, label, value, target| Verdict { heading, label, value, target };
    vec![
        verdict("best/s", "the best rate, writes/s", Some(best), None),
        verdict(
            "during %",
            "completed meanwhile, % of the best rate",
            percent_of_best(story.during.seconds()),
            is_surge.then_some(AtLeast(90.0)),
        ),
        verdict(
            "drain %",
            "completed while a backlog lasted, % of the best rate",
            percent_of_best(end..end + backlog_s),
            is_surge.then_some(AtLeast(90.0)),
        ),
        verdict("backlog s", "the backlog's end, s after", Some(backlog_s as f64), None),
        verdict(
            "refusal s",
            "the last refusal, s after",
            Some(refusing_s as f64),
            Some(AtMost(backlog_s as f64 + 2.0)),
        ),
        verdict(
            "bad s",
            "the last bad second, s after",
            Some(after_last(&|second| is_bad(outcome, second)) as f64),
            bad_within_s.map(AtMost),
        ),
        verdict(
            "refused",
            "requests that were refused",
            Some(refused as f64),
            refuses_nothing.then_some(AtMost(0.0)),
        ),
        verdict(
            "worst ms",
            "the slowest write, ms",
            Some(slowest_ms),
            is_death.then_some(AtMost(1500.0)),
        ),
        verdict(
            "given up",
            "writes that were given up after a minute",
            Some(given_up.sum::<u64>() as f64),
            Some(AtMost(0.0)),
        ),
        verdict(
            "moves",
            "changes of a shard's leader",
            Some(changes_of_leader(outcome) as f64),
            (is_surge || story.cause == Cause::Nothing).then_some(AtMost(0.0)),
        ),
        verdict(
            "local %",
            "home reads that were local, %",
            local.map(|reads| 100.0 * reads.local_share),
            Some(AtLeast(95.0)),
        ),
    ]
}

/// The writes that had fallen due by the end of that second, and had not been acknowledged.
fn backlog(outcome: &Outcome, second: usize) -> f64 {
    let series = outcome.all_regions(0..second + 1).flat_map(|it| &it.series);
    let due: u64 = series.filter(|(kind, _)| kind.is_write()).map(|(_, it)| it.count()).sum();
    due as f64 - outcome.acknowledged(0..second + 1) as f64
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
