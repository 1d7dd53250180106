//! Limits the bytes a second that snapshots and backups send, so that they leave the links and the
//! disk to clients' writes.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

pub struct Throttle {
    bytes_per_s: u64,
    account: Mutex<Account>,
}

struct Account {
    /// When the bytes allowed so far will have been paid for.
    busy_until: Instant,
    /// The time before that in which nothing was being paid for.
    idle: Duration,
}

impl Throttle {
    pub fn new(bytes_per_s: u64) -> Throttle {
        let account = Account { busy_until: Instant::now(), idle: Duration::ZERO };
        Throttle { bytes_per_s: bytes_per_s.max(1), account: account.into() }
    }

    /// Waits until `bytes` more may be sent.
    pub async fn wait(&self, bytes: usize) {
        let start = {
            let account = &mut *self.account.lock();
            let start = Instant::now().max(account.busy_until);
            account.idle += start - account.busy_until;
            account.busy_until = start + self.time_for(bytes as u64);
            start
        };
        sleep_until(start).await;
    }

    /// How long these bytes take at the whole rate.
    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64)
    }

    /// For how long the rate has gone unused so far. It never falls.
    pub fn idle_time(&self) -> Duration {
        let account = self.account.lock();
        account.idle + Instant::now().saturating_duration_since(account.busy_until)
    }
}
