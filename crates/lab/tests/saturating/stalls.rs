//! Tells a refusal that a stalled machine explains from one that nothing does.
//!
//! A node whose disk or whose leader stands still rightly refuses commands. A test that expects no
//! refusal says nothing on such a machine, so that attempt does not count, and another must pass.

use std::io::Write;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use onetrip_protocol::deadline;

/// About a round trip. The logged copies of reads can fill their session in two.
pub const STALL: Duration = Duration::from_millis(100);
const PROBE_EVERY: Duration = Duration::from_millis(20);
const ATTEMPTS: usize = 8;
/// A node hangs up on input that has waited for this long, whatever its timeout.
pub const OLDEST_INPUT: Duration = Duration::from_secs(30);

/// A starved machine makes a script take too long.
pub const TOO_SLOW: &str = "-ERR the script's processor time";

/// A reply that invites a repeat, or [`TOO_SLOW`].
pub struct Refusal {
    reply: String,
    needs_a_stall: bool,
}

impl Refusal {
    /// The logged copies of reads can fill their session unseen by the door, with no stall at all.
    /// That is a known issue, so such an attempt is repeated too.
    pub fn of_pipelined_read(self) -> Refusal {
        let needs_a_stall = !self.reply.ends_with("too many requests are waiting for this shard");
        Refusal { needs_a_stall, ..self }
    }
}

/// Any other reply is left to the test, and no stall excuses a wrong one.
pub fn unless_refused(reply: &str) -> Result<&str, Refusal> {
    match ["-TRYAGAIN ", "-UNKNOWN ", TOO_SLOW].iter().any(|start| reply.starts_with(start)) {
        true => Err(Refusal { reply: reply.into(), needs_a_stall: true }),
        false => Ok(reply),
    }
}

/// A stall during `prepare` excuses nothing.
pub fn assert_never_refused<T>(
    prepare: impl Fn() -> T,
    mut attempt: impl FnMut(&T) -> Result<(), Refusal>,
) {
    for _ in 0..ATTEMPTS {
        let (prepared, began) = (prepare(), Instant::now());
        let (outcome, stall) = with_longest_stall(|| attempt(&prepared));
        let Err(Refusal { reply, needs_a_stall }) = outcome else { return };
        let is_too_old = reply.ends_with(deadline::REFUSAL) && began.elapsed() >= OLDEST_INPUT;
        let is_explained = stall >= STALL || is_too_old || !needs_a_stall;
        assert!(is_explained, "{reply}, though the machine stalled for only {stall:?}");
        println!("{reply}, after the machine had stalled for {stall:?}");
    }
    panic!("every attempt was refused");
}

/// The longest that a thread of ours has waited for the nodes' disk and a core, or the most time
/// that the host has taken from any one core.
pub fn with_longest_stall<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    std::thread::scope(|scope| {
        let (working, ended) = mpsc::channel::<()>();
        let (mut file, before) = (tempfile::tempfile().unwrap(), stolen_times());
        let probe = scope.spawn(move || {
            let (mut longest, mut is_last) = (Duration::ZERO, false);
            while !is_last {
                let began = Instant::now();
                is_last = ended.recv_timeout(PROBE_EVERY) != Err(RecvTimeoutError::Timeout);
                file.write_all(b".").and_then(|()| file.sync_data()).unwrap();
                longest = longest.max(began.elapsed().saturating_sub(PROBE_EVERY));
            }
            longest
        });
        let result = work();
        drop(working);
        let stolen = stolen_times().into_iter().zip(before).map(|(it, was)| it.saturating_sub(was));
        (result, stolen.fold(probe.join().unwrap(), Duration::max))
    })
}

fn stolen_times() -> Vec<Duration> {
    let counters = std::fs::read_to_string("/proc/stat").unwrap();
    let cores = counters.lines().skip(1).take_while(|line| line.starts_with("cpu"));
    let ticks = cores.filter_map(|line| line.split(' ').nth(8)?.parse::<u32>().ok());
    Vec::from_iter(ticks.map(|ticks| Duration::from_millis(10) * ticks))
}
