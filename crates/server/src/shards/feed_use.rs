//! Until when the change feed counts as in use on this node, and so until when its log is kept.
//!
//! Anyone may extend that time. Only [`crate::feed`]'s retention thread acts on it, by holding the
//! log and saving the time, and it then confirms it. Whoever is about to rely on the log being kept
//! waits for that: a time that is only in memory stops no compaction, and a restart forgets it.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

/// Both times are by the wall clock, since nodes share them and they outlive a restart. Both only
/// rise.
#[derive(Default)]
pub struct FeedUse {
    until_ms: Mutex<u64>,
    extended: Condvar,
    /// Invariant: at most `until_ms`.
    confirmed_until_ms: watch::Sender<u64>,
}

impl FeedUse {
    pub fn until_ms(&self) -> u64 {
        *self.until_ms.lock()
    }

    pub fn extend(&self, until_ms: u64) {
        let mut current_ms = self.until_ms.lock();
        if *current_ms < until_ms {
            *current_ms = until_ms;
            self.extended.notify_one();
        }
    }

    /// Returns once the log is held until then, and would be after a restart too.
    pub async fn extend_durably(&self, until_ms: u64) {
        self.extend(until_ms);
        let mut confirmed = self.confirmed_until_ms.subscribe();
        confirmed.wait_for(|&ms| ms >= until_ms).await.expect("we have the sender");
    }

    /// Blocks until the time is beyond `seen_ms`, or for `timeout`. Returns the time.
    pub fn wait_for_extension(&self, seen_ms: u64, timeout: Duration) -> u64 {
        let mut until_ms = self.until_ms.lock();
        self.extended.wait_while_for(&mut until_ms, |until_ms| *until_ms <= seen_ms, timeout);
        *until_ms
    }

    /// The log is held for this time, which is on the disk.
    pub fn confirm(&self, until_ms: u64) {
        self.extend(until_ms);
        self.confirmed_until_ms.send_replace(until_ms);
    }
}
