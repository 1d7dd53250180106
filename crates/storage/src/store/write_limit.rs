//! Limits what flushes and compactions write, since a burst that fills the disk slows the log's
//! fsyncs.
//!
//! Nodes that share a machine each have a share of its limit. But one that is being filled writes
//! far more than all the others, so it has the whole limit for that time. RocksDB can change a
//! limit while it runs, though its C interface cannot, so we call the C++ method by its linker
//! name. If a later RocksDB lacks that, the program does not link.

use parking_lot::Mutex;
use rust_rocksdb::{AsRawPtr, Options, ffi_raw as ffi};

use crate::DiskSettings;

const REFILL_PERIOD_US: i64 = 5_000;
/// RocksDB's default: a compaction goes ahead of a flush once in this many times.
const FAIRNESS: i32 = 10;

unsafe extern "C" {
    #[link_name = "_ZN7rocksdb18GenericRateLimiter17SetBytesPerSecondEl"]
    fn set_bytes_per_second(limiter: *mut libc::c_void, bytes_per_s: i64);
}

pub struct WriteLimit {
    handle: *mut ffi::rocksdb_ratelimiter_t,
    usual_bytes_per_s: i64,
    filling_bytes_per_s: i64,
    /// How many sets of cells are being filled.
    filling: Mutex<isize>,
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
        WriteLimit { handle, usual_bytes_per_s, filling_bytes_per_s, filling: Mutex::new(0) }
    }

    /// Call with 1 when a set of cells begins to be filled, and with -1 when that ends.
    pub fn note_filling(&self, change: isize) {
        let mut filling = self.filling.lock();
        *filling += change;
        let limit = if *filling > 0 { self.filling_bytes_per_s } else { self.usual_bytes_per_s };
        // SAFETY: the handle is a `std::shared_ptr`, whose first word points to the object, and
        // `rocksdb_ratelimiter_create` makes a `GenericRateLimiter`, which has a single base class.
        unsafe { set_bytes_per_second(*self.handle.cast(), limit) };
    }
}

impl Drop for WriteLimit {
    fn drop(&mut self) {
        // SAFETY: this drops only our reference, and nothing uses the handle afterwards.
        unsafe { ffi::rocksdb_ratelimiter_destroy(self.handle) };
    }
}
