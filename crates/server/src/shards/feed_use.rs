//! Until when the change feed counts as in use on this node, and so until when its log is kept.
//!
//! Anyone may extend that time. Only [`crate::feed`]'s retention thread acts on it, by holding the
//! log and saving the time, and it then confirms it. Whoever is about to rely on the log being kept
//! waits for that: a time that is only in memory stops no compaction, and a restart forgets it.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

/// Another node's word is late by the time that it took to come. If nodes took it as it is, they
/// would extend each other's times for ever.
const HEARSAY_MARGIN: Duration = Duration::from_secs(2);

/// Both times only rise. They are by the monotonic clock, and other nodes and the disk are told
/// only how long is left, so that no node's date matters.
pub struct FeedUse {
    until: Mutex<Instant>,
    extended: Condvar,
    /// Invariant: at most `until`.
    confirmed_until: watch::Sender<Instant>,
}

impl Default for FeedUse {
    fn default() -> FeedUse {
        let now = Instant::now();
        FeedUse {
            until: now.into(),
            extended: Condvar::new(),
            confirmed_until: watch::Sender::new(now),
        }
    }
}

impl FeedUse {
    pub fn left(&self) -> Duration {
        self.until.lock().saturating_duration_since(Instant::now())
    }

    /// Another node has this long left.
    pub fn hear(&self, left: Duration) {
        if left > self.left() + HEARSAY_MARGIN {
            self.extend(Instant::now() + left);
        }
    }

    /// Returns once the log is held for `time` from now, and would be after a restart too. It asks
    /// for a little more, so that a repeat finds its time saved even if the disk is slow.
    pub async fn extend_durably(&self, time: Duration) {
        if time.is_zero() {
            return;
        }
        let needed = Instant::now() + time;
        if *self.until.lock() < needed {
            self.extend(needed + time / 16);
        }
        let mut confirmed = self.confirmed_until.subscribe();
        confirmed.wait_for(|&until| until >= needed).await.expect("we have the sender");
    }

    /// Blocks until the time is beyond `seen`, or for `timeout`. Returns the time.
    pub fn wait_for_extension(&self, seen: Instant, timeout: Duration) -> Instant {
        let mut until = self.until.lock();
        self.extended.wait_while_for(&mut until, |until| *until <= seen, timeout);
        *until
    }

    /// The log is held for this time, which is on the disk.
    pub fn confirm(&self, until: Instant) {
        self.extend(until);
        self.confirmed_until.send_replace(until);
    }

    pub fn extend(&self, until: Instant) {
        let mut current = self.until.lock();
        if *current < until {
            *current = until;
            self.extended.notify_one();
        }
    }
}
