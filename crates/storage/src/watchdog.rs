//! Tells how long the disk has kept anyone waiting. A disk that hangs reports no error, so only a
//! clock can.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::background::BackgroundThread;

const PROBE_EVERY: Duration = Duration::from_secs(1);

/// Times one thread's operations on the disk, for another thread to read.
#[derive(Default)]
pub struct Stopwatch(Mutex<Times>);

#[derive(Default)]
struct Times {
    began: Option<Instant>,
    /// Of the operations that have ended. The count wraps.
    count: u32,
    total: Duration,
}

impl Stopwatch {
    /// Runs the operation, and times it.
    pub fn time<T>(&self, operation: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.0.lock().began = Some(began);
        let outcome = operation();
        let mut times = self.0.lock();
        *times = Times {
            began: None,
            count: times.count.wrapping_add(1),
            total: times.total + began.elapsed(),
        };
        outcome
    }

    /// How long the current operation has taken so far. Zero if there is none.
    pub fn running_for(&self) -> Duration {
        self.0.lock().began.map_or(Duration::ZERO, |began| began.elapsed())
    }

    /// How many operations have ended, and how long they took in all.
    pub fn totals(&self) -> (u32, Duration) {
        let times = self.0.lock();
        (times.count, times.total)
    }
}

/// Writes and syncs a byte now and then, so that an idle node too finds out that its disk hangs.
pub struct Probe {
    pub stopwatch: Arc<Stopwatch>,
    _thread: BackgroundThread,
}

impl Probe {
    pub fn start(dir: &Path) -> Probe {
        // The file has no name, so that it is no part of the folder. Failing that, syncing the
        // folder must do.
        let unnamed = File::options().write(true).custom_flags(libc::O_TMPFILE).open(dir);
        let (file, stopwatch) =
            (unnamed.or_else(|_| File::open(dir)).ok(), Arc::<Stopwatch>::default());
        let timed = stopwatch.clone();
        let _thread = BackgroundThread::start("disk-probe", move |sleeper| {
            let file = file?;
            loop {
                sleeper.sleep(PROBE_EVERY)?;
                // An error is an answer. The log and the store raise the alarm when they meet one.
                let _ = timed.time(|| (file.write_at(&[0], 0), file.sync_data()));
            }
        });
        Probe { stopwatch, _thread }
    }
}
