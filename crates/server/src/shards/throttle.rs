//! Limits the bytes a second that snapshots and backups send, so that they leave the links and the
//! disk to clients' writes.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

pub struct Throttle {
    bytes_per_s: u64,
    /// When the bytes allowed so far will have been paid for.
    busy_until: Mutex<Instant>,
}

impl Throttle {
    pub fn new(bytes_per_s: u64) -> Throttle {
        Throttle { bytes_per_s: bytes_per_s.max(1), busy_until: Mutex::new(Instant::now()) }
    }

    /// Waits until `bytes` more may be sent.
    pub async fn wait(&self, bytes: usize) {
        let start = {
            let mut busy_until = self.busy_until.lock();
            let start = Instant::now().max(*busy_until);
            *busy_until = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
            start
        };
        sleep_until(start).await;
    }
}
