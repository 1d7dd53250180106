//! For how long the node may go by the users and settings that it knows.
//!
//! A node that was paused, down or cut off may have missed a change. It could reach the data again
//! a moment before it hears of that, and would then serve a password that has been revoked. So it
//! takes commands on data only for a while after a majority of regions has shown it no newer
//! cluster map, and whoever changes the map waits that long for the nodes that do not answer.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use onetrip_driver::Uptime;
use tokio::sync::Notify;

/// It is over until it is first renewed. No read or write relies on it for its order.
pub struct Lease {
    made: Uptime,
    /// Counted from `made`.
    end_us: AtomicU64,
    renewal: Notify,
}

impl Default for Lease {
    fn default() -> Lease {
        Lease { made: Uptime::now(), end_us: AtomicU64::new(0), renewal: Notify::new() }
    }
}

impl Lease {
    /// Twice the silence after which a node counts as down.
    pub const LENGTH: Duration = Duration::from_secs(5);

    /// Says that the users and settings now in force were current at that time.
    pub fn renew(&self, confirmed: Uptime) {
        let end = confirmed + Lease::LENGTH - self.made;
        let end_us = end.as_micros() as u64;
        if self.end_us.fetch_max(end_us, Ordering::SeqCst) < end_us {
            self.renewal.notify_waiters();
        }
    }

    /// Whether it has been renewed until after that time.
    pub fn holds_at(&self, now: Uptime) -> bool {
        now - self.made < Duration::from_micros(self.end_us.load(Ordering::SeqCst))
    }

    /// For how long no majority has been heard from. It is at least [`Lease::LENGTH`] if none ever
    /// was.
    pub(crate) fn silence_at(&self, now: Uptime) -> Duration {
        let end = Duration::from_micros(self.end_us.load(Ordering::SeqCst));
        (now - self.made + Lease::LENGTH).saturating_sub(end)
    }

    pub(crate) async fn wait(&self) {
        loop {
            let renewal = self.renewal.notified();
            if self.holds_at(Uptime::now()) {
                return;
            }
            renewal.await;
        }
    }
}
