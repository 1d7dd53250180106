//! The node's log, which goes to standard error.
//!
//! Whoever reads that may be stuck, and a node must serve all the same. So a line only joins a
//! queue, and one thread writes the queue out. A full queue drops its oldest lines, which keeps a
//! dying node's last words.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IsTerminal, Write};
use std::time::{Duration, Instant};

use nix::sys::signal::{SigSet, Signal};
use parking_lot::{Condvar, Mutex};
use tracing::level_filters::LevelFilter;

use super::shutdown::SMALL_STACK_BYTES;
use crate::config::{Config, LogFormat};

const QUEUE_BYTES: usize = 1 << 20;
/// A process that is ending skips to this much, so that even a slow reader gets to the end.
const LAST_WORDS_BYTES: usize = 64 << 10;
const LAST_WORDS_WITHIN: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(10);

static QUEUE: Mutex<Queue> = Mutex::new(Queue::EMPTY);
static HAS_LINES: Condvar = Condvar::new();
static IS_WRITTEN: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    /// Set while a line has left `lines`, and has yet to be written.
    writing_since: Option<Instant>,
    dropped: u64,
}

impl Queue {
    const EMPTY: Queue =
        Queue { lines: VecDeque::new(), bytes: 0, writing_since: None, dropped: 0 };

    fn push(&mut self, line: Vec<u8>) {
        self.bytes += line.len();
        self.lines.push_back(line);
        self.shorten_to(QUEUE_BYTES);
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        self.lines.pop_front().inspect(|line| self.bytes -= line.len())
    }

    /// The newest line stays, however long it is.
    fn shorten_to(&mut self, bytes: usize) {
        while self.bytes > bytes && self.lines.len() > 1 {
            self.pop();
            self.dropped += 1;
        }
    }
}

/// From now on nothing may write to standard error but through this module.
pub fn start(config: &Config) -> io::Result<()> {
    let thread = std::thread::Builder::new().name("stderr".into());
    thread.stack_size(SMALL_STACK_BYTES).spawn(keep_writing)?;
    let level: LevelFilter = config.log_level.parse().expect("validated");
    let builder = tracing_subscriber::fmt().with_max_level(level).with_writer(|| Enqueue);
    // It would report them straight to standard error.
    let builder = builder.log_internal_errors(false);
    match config.log_format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).with_target(false).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let mut text = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
        if backtrace.status() == BacktraceStatus::Captured {
            text += &backtrace.to_string();
        }
        print(text);
        if !onetrip_commands::is_panic_contained() {
            finish();
            std::process::abort();
        }
    }));
    Ok(())
}

/// Logs the text as it is, at any level.
pub fn print(text: impl Into<Vec<u8>>) {
    let line = text.into();
    QUEUE.lock().push(line);
    HAS_LINES.notify_one();
}

/// Waits a moment for the newest lines to be written. Call it just before the process ends.
pub fn finish() {
    let mut queue = QUEUE.lock();
    queue.shorten_to(LAST_WORDS_BYTES);
    // A reader that is stuck already is not waited for, since a failed node must end soon.
    let deadline = queue.writing_since.unwrap_or_else(Instant::now) + LAST_WORDS_WITHIN;
    let is_unwritten = |queue: &mut Queue| queue.writing_since.is_some() || !queue.lines.is_empty();
    IS_WRITTEN.wait_while_until(&mut queue, is_unwritten, deadline);
}

/// How many lines found no room in the queue, or could not be written.
pub fn dropped_lines() -> u64 {
    QUEUE.lock().dropped
}

/// The subscriber writes each line with one call.
struct Enqueue;

impl Write for Enqueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        print(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn keep_writing() {
    // Rust ignores this signal, but not in the last moment before a restart.
    let mut closed_pipe = SigSet::empty();
    closed_pipe.add(Signal::SIGPIPE);
    closed_pipe.thread_block().expect("the set is valid");
    let mut reported = 0;
    loop {
        let line = {
            let mut queue = QUEUE.lock();
            queue.writing_since = None;
            IS_WRITTEN.notify_all();
            HAS_LINES.wait_while(&mut queue, |queue| queue.lines.is_empty());
            queue.writing_since = Some(Instant::now());
            queue.pop().expect("it has lines")
        };
        let is_written = write_all(&line).is_ok();
        let mut queue = QUEUE.lock();
        queue.dropped += u64::from(!is_written);
        if is_written && queue.lines.is_empty() && queue.dropped > reported {
            let lines = queue.dropped - std::mem::replace(&mut reported, queue.dropped);
            drop(queue);
            tracing::warn!(lines, "dropped lines of this log, since standard error took none");
        }
    }
}

/// Waits for room even if whoever gave us standard error has made it non-blocking.
fn write_all(mut line: &[u8]) -> io::Result<()> {
    while !line.is_empty() {
        match io::stderr().write(line) {
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(written) => line = &line[written..],
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) =>
            {
                std::thread::sleep(RETRY_AFTER)
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_queue_drops_and_counts_its_oldest_lines() {
        let mut queue = Queue::EMPTY;
        (0..10).for_each(|number| queue.push(vec![number; QUEUE_BYTES / 4]));
        assert_eq!(Vec::from_iter(queue.lines.iter().map(|line| line[0])), [6, 7, 8, 9]);
        queue.push(vec![10; 2 * QUEUE_BYTES]);
        assert_eq!((queue.pop().unwrap()[0], queue.dropped, queue.bytes), (10, 10, 0));
    }
}
