//! Decides whether the values that are being written are worth compressing.
//!
//! RocksDB takes time even to find that a value is random: lz4 alone adds a fifth to a flush.
//! So a few of the values are tried as they are written, and flushes and compactions go by the
//! latest of those trials. Large values and small ones are judged apart, since they go to different
//! files. The last level of tables is always compressed. Each file says how it was compressed, so a
//! decision never affects what can be read.

use std::cell::Cell;

use parking_lot::Mutex;

use super::tuning::{MIN_BLOB_BYTES, ZSTD_LEVEL};
use crate::StorageError;

/// This much is written between two trials.
const UNTRIED_BYTES: usize = 512 << 10;
/// A trial takes values until it has this much.
const TRIED_BYTES: usize = 4 << 10;
/// The mean is over about this many trials.
const REMEMBERED_TRIALS: u32 = 128;
/// Random letters and digits shrink by up to a quarter, which is not worth the time.
const WORTHWHILE_SAVING: f64 = 0.27;

/// The option and the method of each kind of file. The upper levels of tables are compressed again
/// by every compaction, so they get lz4. A blob file's values are compressed once.
const FILES: [(&str, &str); 2] =
    [("compression", "kLZ4Compression"), ("blob_compression_type", "kZSTD")];

thread_local! {
    /// By kind of file: how much more this thread writes before its next trial.
    static SKIPPED_BYTES: [Cell<usize>; 2] = const { [Cell::new(0), Cell::new(0)] };
}

/// Both fields are by kind of file.
#[derive(Default)]
pub struct Compression {
    trials: [Mutex<Trials>; 2],
    /// The store opens with compression on.
    is_off: Mutex<[bool; 2]>,
}

#[derive(Default)]
struct Trials {
    next: Vec<u8>,
    count: u32,
    mean_saving: f64,
}

impl Compression {
    /// Call this with each value that is written.
    pub fn note(&self, value: &[u8]) {
        let kind = usize::from(value.len() >= MIN_BLOB_BYTES);
        SKIPPED_BYTES.with(|skipped| match skipped[kind].get().checked_sub(value.len()) {
            Some(rest) => skipped[kind].set(rest),
            None => {
                let has_tried = self.trials[kind].lock().add(value);
                skipped[kind].set(if has_tried { UNTRIED_BYTES } else { 0 });
            }
        });
    }

    /// Call before a flush, with a way to set RocksDB's options.
    pub fn reconsider(
        &self,
        set_option: impl Fn(&str, &str) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut is_off = self.is_off.lock();
        for (kind, (option, method)) in FILES.into_iter().enumerate() {
            let is_useless = self.trials[kind].lock().is_useless();
            if std::mem::replace(&mut is_off[kind], is_useless) != is_useless {
                set_option(option, if is_useless { "kNoCompression" } else { method })?;
            }
        }
        Ok(())
    }
}

impl Trials {
    /// Says whether the value has completed a trial.
    fn add(&mut self, value: &[u8]) -> bool {
        let start = value.len().saturating_sub(TRIED_BYTES) / 2;
        self.next.extend_from_slice(&value[start..value.len() - start]);
        if self.next.len() < TRIED_BYTES {
            return false;
        }
        let compressed = zstd::bulk::compress(&self.next, ZSTD_LEVEL).expect("the level is valid");
        let saving = 1.0 - compressed.len() as f64 / self.next.len() as f64;
        self.next.clear();
        self.count = REMEMBERED_TRIALS.min(self.count + 1);
        self.mean_saving += (saving - self.mean_saving) / f64::from(self.count);
        true
    }

    fn is_useless(&self) -> bool {
        self.count > 0 && self.mean_saving < WORTHWHILE_SAVING
    }
}
