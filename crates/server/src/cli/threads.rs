//! Spreading a command's work over threads.

use std::sync::OnceLock;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Result;

/// Has each thread repeat `step` for as long as it returns true. The first error stops them all.
pub fn repeat_on(threads: usize, step: impl Fn() -> Result<bool> + Sync) -> Result<()> {
    let failure = OnceLock::new();
    let goes_on = || step().map_err(|error| failure.set(error)).unwrap_or(false);
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| while failure.get().is_none() && goes_on() {});
        }
    });
    failure.into_inner().map_or(Ok(()), Err)
}

/// Runs `work`, and beside it `chore` about once a second. A slow chore is done more seldom.
pub fn with_chore<T>(mut chore: impl FnMut() + Send, work: impl FnOnce() -> T) -> T {
    const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
    std::thread::scope(|scope| {
        let (_working, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            let mut pause = PAUSES[0];
            while ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                let began = Instant::now();
                chore();
                pause = (4 * began.elapsed()).clamp(PAUSES[0], PAUSES[1]);
            }
        });
        work()
    })
}

/// Gives each item a thread of its own, and returns the results in order.
pub fn map_at_once<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|item| scope.spawn(|| work(item))));
        threads.into_iter().map(|it| it.join().expect("a panic ends the process")).collect()
    })
}
