//! Tells whether the kernel has kept the threads that carry heartbeats from running.
//!
//! A thread that a script holds is running, and one on a busy machine waits often and briefly.
//! Neither is starved.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use onetrip_commands::limits;
use onetrip_lab::Lab;

/// A thread is starved if it waits this long for a core within one election timeout, and runs for
/// a tenth of that at most. A heartbeat's interval and one script can take the rest of the timeout.
const STARVED: Duration = Duration::from_millis(250);
const ELECTION_TIMEOUT: Duration = Duration::from_millis(500);
/// A thread is held if it has four scripts' processor time without sleeping. It should rest after
/// each, however busy the machine is.
const HELD: Duration = Duration::from_millis(4 * limits::SCRIPT_MS as u64);
const SAMPLE_EVERY: Duration = Duration::from_millis(20);

/// Runs `work`, and also returns whether a thread was starved meanwhile, and none was held.
pub fn watch<T>(lab: &Lab, work: impl FnOnce() -> T) -> (T, bool) {
    let threads = heartbeat_threads(lab);
    thread::scope(|scope| {
        let (working, ended) = mpsc::channel::<()>();
        let sampler = scope.spawn(move || {
            let (mut samples, mut is_last) = (HashMap::<_, Vec<_>>::new(), false);
            loop {
                for thread in &threads {
                    samples.entry(thread).or_default().extend(Sample::of(thread));
                }
                if is_last {
                    let longest = samples.values().map(|it| longest_starvation(it)).max();
                    return longest >= Some(STARVED)
                        && samples.values().all(|it| longest_run(it) < HELD);
                }
                is_last = ended.recv_timeout(SAMPLE_EVERY) != Err(RecvTimeoutError::Timeout);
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

fn longest_starvation(samples: &[Sample]) -> Duration {
    let mut longest = Duration::ZERO;
    for (position, first) in samples.iter().enumerate() {
        // The sampler may have been starved too, so the first sample past the timeout still counts.
        for last in &samples[position + 1..] {
            let (waited, ran) = (last.waited - first.waited, last.ran - first.ran);
            if ran <= waited / 10 {
                longest = longest.max(waited);
            }
            if last.at - first.at >= ELECTION_TIMEOUT {
                break;
            }
        }
    }
    longest
}

fn longest_run(samples: &[Sample]) -> Duration {
    let runs = samples.chunk_by(|earlier, later| earlier.sleeps == later.sleeps);
    runs.map(|run| run[run.len() - 1].ran - run[0].ran).max().unwrap_or_default()
}
