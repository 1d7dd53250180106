//! The log's next file, filled with zeros ahead of time.
//!
//! An fsync of blocks that were never written must also save the file's map of them, which doubles its
//! cost. An old log reuses its files. This gives a young one the same advantage.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use super::direct::{Appender, DirectFile};
use crate::chore::{Chore, Rest};

const READY: &str = "spare";
const DRAFT: &str = "spare.new";
const STEP_BYTES: usize = 256 << 10;
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Spare {
    dir: PathBuf,
    /// Only a log that is filling its files asks, so a quiet one takes no more space than it needs.
    is_wanted: AtomicBool,
}

impl Spare {
    pub fn start(dir: &Path, bytes: u64, bytes_per_s: usize) -> (Arc<Spare>, Chore) {
        let spare = Arc::new(Spare { dir: dir.to_owned(), is_wanted: AtomicBool::new(false) });
        let pause = Duration::from_secs_f64(STEP_BYTES as f64 / bytes_per_s as f64);
        let maker = spare.clone();
        let chore = Chore::start("log-spare", move |rest| {
            loop {
                rest.take(LOOK_EVERY)?;
                let is_wanted = maker.is_wanted.swap(false, Ordering::Relaxed);
                // The log does well enough without, and will find a full or broken disk by itself.
                if is_wanted && !maker.dir.join(READY).exists() && maker.make(bytes, pause, rest).is_err() {
                    let _ = fs::remove_file(maker.dir.join(DRAFT));
                }
            }
        });
        (spare, chore)
    }

    /// Gives the spare this name, if it is ready, and asks for another.
    pub fn take(&self, path: &Path) {
        let _ = fs::rename(self.dir.join(READY), path);
        self.is_wanted.store(true, Ordering::Relaxed);
    }

    fn make(&self, bytes: u64, pause: Duration, rest: &Rest) -> io::Result<()> {
        let draft = self.dir.join(DRAFT);
        let file = File::create(&draft)?;
        let direct = DirectFile::open(&draft).ok_or(io::ErrorKind::Unsupported)?;
        let (zeros, mut appender) = (vec![0; STEP_BYTES], Appender::default());
        for offset in (0..bytes).step_by(STEP_BYTES) {
            appender.append(&direct, &zeros[..STEP_BYTES.min((bytes - offset) as usize)], offset)?;
            rest.take(pause).ok_or(io::ErrorKind::Interrupted)?;
        }
        file.sync_all()?;
        fs::rename(draft, self.dir.join(READY))
    }
}
