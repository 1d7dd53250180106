//! Tells whether the kernel has kept the threads that carry heartbeats from running.
//!
//! A thread that a script holds is running, and one on a busy machine waits often and briefly.
//! Neither is starved.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use onetrip_commands::limits;
use onetrip_lab::Lab;

/// A thread is held if it has four scripts' processor time without sleeping. It should rest after
/// each, however busy the machine is.
const HELD: Duration = Duration::from_millis(4 * limits::SCRIPT_MS as u64);
const SAMPLE_EVERY: Duration = Duration::from_millis(20);

/// How much of a core a thread must lack before a test may blame the machine.
pub struct Starvation {
    /// It waits this long for a core,
    pub waits: Duration,
    /// within this time,
    pub within: Duration,
    /// and at least so many times as long as it runs.
    pub times_its_run: u32,
}

/// What the kernel has counted for each thread, from moment to moment.
pub struct Scheduling(Vec<Vec<Sample>>);

impl Scheduling {
    /// Whether a thread was so starved at some time in `span`, and none was ever held.
    pub fn shows(&self, starvation: &Starvation, span: Range<Instant>) -> bool {
        self.0.iter().any(|samples| is_starved(samples, starvation, &span))
            && self.0.iter().all(|samples| longest_run(samples) < HELD)
    }
}

/// Runs `work`, and samples the threads meanwhile.
pub fn watch<T>(lab: &Lab, work: impl FnOnce() -> T) -> (T, Scheduling) {
    let threads = heartbeat_threads(lab);
    let mut samples = Vec::from_iter(threads.iter().map(|it| Vec::from_iter(Sample::of(it))));
    thread::scope(|scope| {
        let (working, ended) = mpsc::channel::<()>();
        let sampler = scope.spawn(move || {
            loop {
                let is_last = ended.recv_timeout(SAMPLE_EVERY) != Err(RecvTimeoutError::Timeout);
                for (thread, samples) in threads.iter().zip(&mut samples) {
                    samples.extend(Sample::of(thread));
                }
                if is_last {
                    return Scheduling(samples);
                }
            }
        });
        let result = work();
        drop(working);
        (result, sampler.join().unwrap())
    })
}

/// The nodes' shard and network threads, and the delay proxies of the lab that started them.
fn heartbeat_threads(lab: &Lab) -> Vec<PathBuf> {
    let mut pids = Vec::from_iter(lab.cluster().unwrap().nodes.iter().filter_map(|node| node.pid));
    pids.push(status(format!("/proc/{}", pids[0]).as_ref(), "PPid:").unwrap());
    let carries_heartbeats = |thread: &PathBuf| {
        let name = fs::read_to_string(thread.join("comm")).unwrap_or_default();
        ["shard-", "io-", "proxy"].iter().any(|start| name.starts_with(start))
    };
    let threads = pids.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).unwrap());
    threads.flatten().map(|thread| thread.path()).filter(carries_heartbeats).collect()
}

fn status<T: FromStr>(thread: &Path, field: &str) -> Option<T> {
    let status = fs::read_to_string(thread.join("status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix(field))?.trim().parse().ok()
}

struct Sample {
    at: Instant,
    ran: Duration,
    /// The kernel adds each wait when it ends.
    waited: Duration,
    sleeps: u64,
}

impl Sample {
    fn of(thread: &Path) -> Option<Sample> {
        let counters = fs::read_to_string(thread.join("schedstat")).ok()?;
        let mut times = counters.split(' ').map(|it| it.parse().ok().map(Duration::from_nanos));
        let sleeps = status(thread, "voluntary_ctxt_switches:")?;
        Some(Sample { at: Instant::now(), ran: times.next()??, waited: times.next()??, sleeps })
    }
}

fn is_starved(samples: &[Sample], starvation: &Starvation, span: &Range<Instant>) -> bool {
    for (position, first) in samples.iter().enumerate().filter(|(_, it)| it.at <= span.end) {
        // The sampler may have been starved too, so the first sample past that time still counts.
        for last in &samples[position + 1..] {
            let (waited, ran) = (last.waited - first.waited, last.ran - first.ran);
            let enough = starvation.waits.max(ran * starvation.times_its_run);
            if waited >= enough && last.at >= span.start {
                return true;
            }
            if last.at - first.at >= starvation.within {
                break;
            }
        }
    }
    false
}

fn longest_run(samples: &[Sample]) -> Duration {
    let runs = samples.chunk_by(|earlier, later| earlier.sleeps == later.sleeps);
    runs.map(|run| run[run.len() - 1].ran - run[0].ran).max().unwrap_or_default()
}
