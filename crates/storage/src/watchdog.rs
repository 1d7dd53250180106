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
    file: Option<Arc<File>>,
    _thread: BackgroundThread,
}

impl Probe {
    pub fn start(dir: &Path) -> Probe {
        // The file has no name, so that it is no part of the folder. Failing that, syncing the
        // folder must do.
        let unnamed = File::options().write(true).custom_flags(libc::O_TMPFILE).open(dir);
        let file = unnamed.or_else(|_| File::open(dir)).ok().map(Arc::new);
        let stopwatch = Arc::<Stopwatch>::default();
        let (probed, timed) = (file.clone(), stopwatch.clone());
        let _thread = BackgroundThread::start("disk-probe", move |sleeper| {
            let file = probed?;
            loop {
                sleeper.sleep(PROBE_EVERY)?;
                timed.time(|| write_and_sync(&file));
            }
        });
        Probe { stopwatch, file, _thread }
    }

    /// Blocks until the disk has answered one synced write.
    pub fn wait_for_disk(&self) {
        self.file.iter().for_each(|file| write_and_sync(file));
    }
}

/// An error is an answer. The log and the store raise the alarm when they meet one.
fn write_and_sync(file: &File) {
    let _ = (file.write_at(&[0], 0), file.sync_data());
}
