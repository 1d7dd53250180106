//! Limits what flushes and compactions write, since a burst that fills the disk slows the log's
//! fsyncs.
//!
//! Nodes that share a machine each have a share of its limit. But one that is being filled, or that
//! has fallen behind, has the whole limit for that time. RocksDB can change a limit while it runs,
//! and say how much has passed it. Its C interface can do neither, so we call the C++ methods by
//! their linker names. If a later RocksDB lacks those, the program does not link.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::{AsRawPtr, Options, ffi_raw as ffi};

use crate::DiskSettings;

const REFILL_PERIOD_US: i64 = 5_000;
/// RocksDB's default: a compaction goes ahead of a flush once in this many times.
const FAIRNESS: i32 = 10;
/// `Env::IO_TOTAL`.
const ALL_PRIORITIES: libc::c_int = 4;

unsafe extern "C" {
    #[link_name = "_ZN7rocksdb18GenericRateLimiter17SetBytesPerSecondEl"]
    fn set_bytes_per_second(limiter: *mut libc::c_void, bytes_per_s: i64);
    #[link_name = "_ZNK7rocksdb18GenericRateLimiter20GetTotalBytesThroughENS_3Env10IOPriorityE"]
    fn total_bytes_through(limiter: *mut libc::c_void, priority: libc::c_int) -> i64;
}

pub struct WriteLimit {
    handle: *mut ffi::rocksdb_ratelimiter_t,
    usual_bytes_per_s: i64,
    filling_bytes_per_s: i64,
    need: Mutex<Need>,
    /// How many bytes have passed the limit, and when that was first seen.
    progress: Mutex<(i64, Instant)>,
}

#[derive(Default)]
struct Need {
    /// How many sets of cells are being filled.
    filling: isize,
    is_behind: bool,
}

// SAFETY: RocksDB's limiter has a lock of its own, and the handle never changes.
unsafe impl Send for WriteLimit {}
unsafe impl Sync for WriteLimit {}

impl WriteLimit {
    pub fn install(options: &mut Options, settings: &DiskSettings) -> WriteLimit {
        let usual_bytes_per_s = settings.store_bytes_per_s as i64;
        // SAFETY: the options take a reference of their own to the limiter.
        let handle = unsafe {
            let handle =
                ffi::rocksdb_ratelimiter_create(usual_bytes_per_s, REFILL_PERIOD_US, FAIRNESS);
            ffi::rocksdb_options_set_ratelimiter(options.as_raw_ptr(), handle);
            handle
        };
        let filling_bytes_per_s = settings.filling_bytes_per_s as i64;
        let (need, progress) = (Mutex::default(), Mutex::new((0, Instant::now())));
        WriteLimit { handle, usual_bytes_per_s, filling_bytes_per_s, need, progress }
    }

    /// Call with 1 when a set of cells begins to be filled, and with -1 when that ends.
    pub fn note_filling(&self, change: isize) {
        self.change(|need| need.filling += change);
    }

    pub fn set_behind(&self, is_behind: bool) {
        self.change(|need| need.is_behind = is_behind);
    }

    /// For how long no flush or compaction has written anything, to within the time between two
    /// calls.
    pub fn idle_for(&self) -> Duration {
        let mut progress = self.progress.lock();
        // SAFETY: it is a method of that object.
        let bytes = unsafe { total_bytes_through(self.limiter(), ALL_PRIORITIES) };
        if bytes != progress.0 {
            *progress = (bytes, Instant::now());
        }
        progress.1.elapsed()
    }

    fn change(&self, change: impl FnOnce(&mut Need)) {
        let mut need = self.need.lock();
        change(&mut need);
        let needs_all = need.filling > 0 || need.is_behind;
        let limit = if needs_all { self.filling_bytes_per_s } else { self.usual_bytes_per_s };
        // SAFETY: it is a method of that object.
        unsafe { set_bytes_per_second(self.limiter(), limit) };
    }

    fn limiter(&self) -> *mut libc::c_void {
        // SAFETY: the handle is a `std::shared_ptr`, whose first word points to the object, and
        // `rocksdb_ratelimiter_create` makes a `GenericRateLimiter`, which has a single base class.
        unsafe { *self.handle.cast() }
    }
}

impl Drop for WriteLimit {
    fn drop(&mut self) {
        // SAFETY: this drops only our reference, and nothing uses the handle afterwards.
        unsafe { ffi::rocksdb_ratelimiter_destroy(self.handle) };
    }
}
