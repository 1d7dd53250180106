//! What a command shows while it works or waits.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use parking_lot::Mutex;

const NEWS_AFTER: Duration = Duration::from_secs(3);
/// Lines of progress come at first after the shorter time, and then ever more seldom.
const LINE_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];

/// Says why a command is still waiting, once for each reason.
#[derive(Default)]
pub struct Notice(String);

impl Notice {
    pub fn show(&mut self, why: &anyhow::Error) {
        let why = format!("{why:#}");
        if why != self.0 && is_news(&why) {
            eprintln!("waiting: {}", why.trim_start_matches("TRYAGAIN "));
        }
        self.0 = why;
    }
}

/// False if it was said a moment ago, as when all of a restore's threads lose the same node.
fn is_news(why: &str) -> bool {
    static SAID: Mutex<BTreeMap<String, Instant>> = Mutex::new(BTreeMap::new());
    SAID.lock().insert(why.into(), Instant::now()).is_none_or(|at| at.elapsed() > NEWS_AFTER)
}

/// Drawn only on a terminal.
pub fn progress_bar(length: usize, unit: &str) -> ProgressBar {
    let template = format!("{{elapsed:>4}} {{bar:32}} {{pos}}/{{len}} {unit}  {{msg}}");
    ProgressBar::new(length as u64)
        .with_style(ProgressStyle::with_template(&template).expect("a valid template"))
}

/// `done` bytes were dealt with by an earlier run.
pub fn bytes_bar(done: u64, total: u64, doing: &'static str) -> ProgressBar {
    let template =
        format!("{{elapsed:>4}} {{bar:32}} {doing} {{bytes}}/{{total_bytes}}, {{bytes_per_sec}}");
    let bar = ProgressBar::new(total.max(done))
        .with_style(ProgressStyle::with_template(&template).expect("a valid template"))
        .with_position(done);
    bar.reset_eta();
    with_lines(bar, move |done, total| {
        format!("{doing}: {} of {}, {}%", HumanBytes(done), HumanBytes(total), 100 * done / total)
    })
}

/// Where no bar is drawn, as in a job's log, prints a line now and then. `line` is given the bar's
/// position and length.
pub fn with_lines(
    bar: ProgressBar,
    line: impl Fn(u64, u64) -> String + Send + 'static,
) -> ProgressBar {
    let (weak, mut pause) = (bar.downgrade(), LINE_PAUSES[0]);
    if bar.is_hidden() {
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(pause);
                let Some(bar) = weak.upgrade().filter(|bar| !bar.is_finished()) else { return };
                let position = bar.position();
                eprintln!("{}", line(position, bar.length().unwrap_or(0).max(position).max(1)));
                pause = (bar.elapsed() / 4).clamp(LINE_PAUSES[0], LINE_PAUSES[1]);
            }
        });
    }
    bar
}
