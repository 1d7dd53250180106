//! The cluster's settings that callers need for each command, where any thread can read them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use onetrip_protocol::raise::Raise;
use onetrip_protocol::settings::{ClientSettings, LiveSettings};
use parking_lot::Mutex;

/// See [`LiveSettings`].
pub(crate) struct Live {
    pub request_timeout_us: AtomicU64,
    pub once_ttl_ms: AtomicU64,
    pub longest_once_ttl_ms: AtomicU64,
    /// It is locked while the others change, so that nobody sees a longer life without it.
    pub raised_once_ttl: Mutex<Option<Raise>>,
}

impl Live {
    pub fn new(settings: &ClientSettings) -> Live {
        Live {
            request_timeout_us: settings.give_up_after_us.into(),
            once_ttl_ms: settings.once_ttl_ms.into(),
            longest_once_ttl_ms: settings.once_ttl_ms.into(),
            raised_once_ttl: Mutex::default(),
        }
    }

    pub fn follow(&self, live: &LiveSettings) {
        let mut raised = self.raised_once_ttl.lock();
        *raised = live.raised_once_ttl;
        self.request_timeout_us.store(live.request_timeout_us, Relaxed);
        self.longest_once_ttl_ms.store(live.longest_once_ttl_ms, Relaxed);
        self.once_ttl_ms.store(live.once_ttl_ms, Relaxed);
    }
}
