//! What a command shows while it works or waits.

use indicatif::{ProgressBar, ProgressStyle};

/// Says why a command is still waiting, once for each reason.
#[derive(Default)]
pub struct Notice(String);

impl Notice {
    pub fn show(&mut self, why: &anyhow::Error) {
        let why = format!("{why:#}");
        if why != self.0 {
            eprintln!("waiting: {}", why.trim_start_matches("TRYAGAIN "));
            self.0 = why;
        }
    }
}

/// Drawn only on a terminal.
pub fn progress_bar(length: usize, unit: &str) -> ProgressBar {
    let template = format!("{{elapsed:>4}} {{bar:32}} {{pos}}/{{len}} {unit}  {{msg}}");
    ProgressBar::new(length as u64)
        .with_style(ProgressStyle::with_template(&template).expect("a valid template"))
}

pub fn bytes_bar(bytes: u64, doing: &str) -> ProgressBar {
    let template =
        format!("{{elapsed:>4}} {{bar:32}} {doing} {{bytes}}/{{total_bytes}}, {{bytes_per_sec}}");
    ProgressBar::new(bytes)
        .with_style(ProgressStyle::with_template(&template).expect("a valid template"))
}
