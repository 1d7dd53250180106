//! Keeps what is needed to understand a failed round.

use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::BufWriter;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;

use super::history::{Clock, History, SECOND};
use super::judge::Violation;

/// Writes `history.json`, and `report.txt`: the violations, the faults, and each guilty group's
/// requests.
pub fn save(dir: &Path, history: &History, violations: &[Violation], clock: Clock) -> Result<()> {
    let seconds = |time| time as f64 / SECOND as f64;
    let zero = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64() - seconds(clock.now());
    let mut report = format!("Times count from {zero:.3}, in seconds since 1970.\n\n");
    for violation in violations {
        writeln!(report, "{violation}")?;
    }
    writeln!(report, "\nFaults:")?;
    for (time, event) in &history.timeline.events {
        writeln!(report, "{:9.3} {event}", seconds(*time))?;
    }
    let guilty =
        |name: &String| violations.iter().any(|violation| violation.group.as_ref() == Some(name));
    for group in history.groups.iter().filter(|group| guilty(&group.keys.group)) {
        writeln!(report, "\nGroup {}:", group.keys.group)?;
        group.requests.iter().try_for_each(|request| writeln!(report, "{request}"))?;
    }
    fs::write(dir.join("report.txt"), report)?;
    Ok(serde_json::to_writer(BufWriter::new(File::create(dir.join("history.json"))?), history)?)
}
