//! An overload must not lower the rate that is completed, and must end when its cause does.
//!
//! Rates are shares of the best one, which drifts with a shared machine. So it is found anew for
//! each rig, just before that rig's stories are told.

mod rig;
mod stories;
mod verdicts;

use std::collections::BTreeMap;

use anyhow::Result;
use clap::ValueEnum;

pub use stories::Name;

use super::harness::Harness;
use stories::Cause;
use verdicts::{Target, Verdict};

/// For how long a run goes on after its cause, unless `--seconds` says. Repeats go on after that.
const WATCHED_S: u32 = 27;
const NAME_WIDTH: usize = 14;
const CELL_WIDTH: usize = 10;

pub(super) fn overload(harness: &mut Harness) -> Result<()> {
    let (asked, mut best_rates) = (&harness.args.story, BTreeMap::new());
    let watched_s = harness.args.seconds.unwrap_or(WATCHED_S);
    let mut table = String::new();
    for &name in if asked.is_empty() { Name::value_variants() } else { asked } {
        let (story, label) = (name.story(), name.to_possible_value().expect("no name is hidden"));
        let label = label.get_name();
        let best = match harness.args.rate.or(best_rates.get(&story.rig).copied()) {
            Some(best) => best,
            None => story.rig.best_rate(harness)?,
        };
        best_rates.insert(story.rig, best);
        let rate = (story.share * f64::from(best)) as u32;
        let mut load = story.rig.load(rate.max(1), story.during.to + watched_s);
        if let Cause::Surge(times) = story.cause {
            (load.shape.surge, load.shape.surge_factor) = (Some(story.during), times / story.share);
        }
        let outcome = story.rig.run(harness, label, &load, story.cause, story.during)?;
        let verdicts = verdicts::judge(name, &story, &outcome, best.into());
        if table.is_empty() {
            table = line("", verdicts.iter().map(|it| format!("{} ", it.heading)), "");
        }
        let row = record(harness, label, &verdicts);
        eprint!("{row}");
        table += &row;
    }
    harness.tabulate(&table);
    harness.note(format!(
        "a ! marks a missed target. Times count from the cause's end, up to {watched_s} s"
    ));
    Ok(())
}

/// Keeps a story's figures, and returns its row.
fn record(harness: &mut Harness, story: &str, verdicts: &[Verdict]) -> String {
    let (mut cells, mut is_met) = (Vec::new(), true);
    for verdict in verdicts {
        let Some(value) = verdict.value else {
            cells.push("- ".into());
            continue;
        };
        let figure = harness.figure(format!("{story}: {}", verdict.label), value);
        match verdict.target {
            Some(Target::AtMost(limit)) => figure.at_most(|_| limit),
            Some(Target::AtLeast(limit)) => figure.at_least(limit),
            None => {}
        }
        let is_missed = figure.met() == Some(false);
        cells.push(format!("{:.0}{}", value.floor(), if is_missed { '!' } else { ' ' }));
        is_met &= !is_missed;
    }
    line(story, cells.into_iter(), if is_met { " met" } else { " MISSED" })
}

fn line(name: &str, cells: impl Iterator<Item = String>, end: &str) -> String {
    let cells = String::from_iter(cells.map(|cell| format!("{cell:>CELL_WIDTH$}")));
    format!("{name:NAME_WIDTH$}{cells}{end}\n")
}
