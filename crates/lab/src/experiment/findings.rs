//! An experiment's figures, as printed and as saved in `results/`.

use std::fmt::{self, Display, Formatter};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::bench::Report;
use crate::bench::render::millis;
use crate::topology::Topology;

const LABEL_WIDTH: usize = 58;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Findings {
    pub experiment: String,
    /// Repeats the experiment.
    pub command: String,
    pub cores: usize,
    pub topology: Topology,
    pub figures: Vec<Figure>,
    pub notes: Vec<String>,
    /// The figures have been printed as a table already.
    #[serde(skip)]
    pub is_tabulated: bool,
    /// The full report of each run, with its timeline.
    #[serde(skip_deserializing)]
    pub runs: Vec<(String, Report)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Figure {
    pub label: String,
    /// One, or one for each region; None for a region that took no part.
    pub values: Vec<Option<f64>>,
    pub target: Option<Target>,
}

/// A limit for each value.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Target {
    AtMost(Vec<f64>),
    AtLeast(Vec<f64>),
}

impl Figure {
    /// `limit` is given the index of the value, which for a figure by region is the region.
    pub fn at_most(&mut self, limit: impl Fn(usize) -> f64) {
        self.target = Some(Target::AtMost((0..self.values.len()).map(limit).collect()));
    }

    pub fn at_least(&mut self, limit: f64) {
        self.target = Some(Target::AtLeast(vec![limit; self.values.len()]));
    }

    /// None if it has no target. What could not be measured is NaN, and meets no target.
    pub fn met(&self) -> Option<bool> {
        let (limits, holds): (_, fn(f64, f64) -> bool) = match self.target.as_ref()? {
            Target::AtMost(limits) => (limits, |value, limit| value <= limit),
            Target::AtLeast(limits) => (limits, |value, limit| value >= limit),
        };
        Some(
            self.values
                .iter()
                .zip(limits)
                .all(|(value, &limit)| value.is_none_or(|value| holds(value, limit))),
        )
    }

    fn line(&self, label: &str, values: impl Iterator<Item = f64>) -> String {
        let cell = |(present, value): (&Option<f64>, f64)| match present {
            None => "-".into(),
            Some(_) if self.label.ends_with(", ms") => millis(value),
            Some(_) if value.fract() == 0.0 || value.abs() >= 1000.0 => format!("{value:.0}"),
            Some(_) => format!("{value:.2}"),
        };
        table_line(label, self.values.iter().zip(values).map(cell))
    }
}

fn table_line(label: &str, cells: impl Iterator<Item = String>) -> String {
    cells.fold(format!("{label:LABEL_WIDTH$}"), |line, cell| line + &format!("{cell:>10}"))
}

impl Display for Findings {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let figures = if self.is_tabulated { &[] } else { &self.figures[..] };
        if figures.iter().any(|figure| figure.values.len() > 1) {
            writeln!(f, "{}", table_line("", self.topology.regions.iter().cloned()))?;
        }
        for figure in figures {
            write!(
                f,
                "{}",
                figure.line(&figure.label, figure.values.iter().map(|value| value.unwrap_or(0.0)))
            )?;
            let verdict = if figure.met() == Some(true) { "met" } else { "MISSED" };
            match &figure.target {
                None => writeln!(f)?,
                Some(target @ (Target::AtMost(limits) | Target::AtLeast(limits))) => {
                    let bound =
                        if matches!(target, Target::AtMost(_)) { "at most" } else { "at least" };
                    if limits.iter().all(|&limit| limit == limits[0]) {
                        writeln!(
                            f,
                            "   {verdict}: {bound} {}",
                            (limits[0] * 100.0).round() / 100.0
                        )?;
                    } else {
                        writeln!(
                            f,
                            "   {verdict}:\n{}",
                            figure.line(&format!("    {bound}"), limits.iter().copied())
                        )?;
                    }
                }
            }
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "note: {note}"))
    }
}

impl Findings {
    /// One line for each figure and each run, which keeps the file short and its diffs readable.
    pub fn save(&self, file: &Path) -> Result<()> {
        let serde_json::Value::Object(fields) = serde_json::to_value(self)? else {
            unreachable!("it is a struct")
        };
        let field = |(name, value): (&String, &serde_json::Value)| match value.as_array() {
            Some(items) if !items.is_empty() => {
                let items: Vec<String> = items.iter().map(|item| format!("    {item}")).collect();
                format!("  \"{name}\": [\n{}\n  ]", items.join(",\n"))
            }
            _ => format!("  \"{name}\": {value}"),
        };
        let fields: Vec<String> = fields.iter().map(field).collect();
        std::fs::write(file, format!("{{\n{}\n}}\n", fields.join(",\n")))
            .with_context(|| format!("cannot write {}", file.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_is_met_only_by_measured_values_in_every_region_that_took_part() {
        let met = |values: [Option<f64>; 2]| {
            let mut figure = Figure { label: String::new(), values: values.into(), target: None };
            figure.at_most(|region| 10.0 * (region + 1) as f64);
            figure.met()
        };
        assert_eq!(met([Some(10.0), Some(20.0)]), Some(true));
        assert_eq!(met([None, Some(20.0)]), Some(true));
        assert_eq!(met([Some(10.1), Some(20.0)]), Some(false));
        assert_eq!(met([Some(f64::NAN), Some(20.0)]), Some(false));
    }
}
