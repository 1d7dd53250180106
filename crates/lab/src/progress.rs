//! Progress on stderr: a bar on a terminal, and otherwise a line now and then.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const LINE_EVERY: Duration = Duration::from_secs(10);

pub fn bar(doing: &'static str, total: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg:25} {bar:30} {human_pos}/{human_len}, {eta} left");
    let bar = ProgressBar::new(total)
        .with_style(style.expect("the template is valid"))
        .with_message(doing)
        .with_finish(ProgressFinish::AndClear);
    if bar.is_hidden() {
        eprintln!("{doing}: 0/{total}");
        let watched = bar.downgrade();
        std::thread::spawn(move || {
            std::thread::sleep(LINE_EVERY);
            while let Some(position) = watched.upgrade().map(|bar| bar.position()) {
                eprintln!("{doing}: {position}/{total}");
                std::thread::sleep(LINE_EVERY);
            }
        });
    }
    bar
}
