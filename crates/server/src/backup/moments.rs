//! When the moments of the backups that this node has begun were.
//!
//! Beginning a backup can take half a minute, and the tool may stand still before it reads the
//! answer. So it dates a backup by asking afterwards how long ago the moment was.

use std::collections::VecDeque;

use onetrip_pacing::Uptime;
use parking_lot::Mutex;

/// More than can be begun at once.
const KEPT: usize = 16;

#[derive(Default)]
pub struct Moments(Mutex<VecDeque<(u64, Uptime)>>);

impl Moments {
    pub fn note(&self, backup: u64, moment: Uptime) {
        let mut moments = self.0.lock();
        moments.truncate(KEPT - 1);
        moments.push_front((backup, moment));
    }

    pub fn age_ms(&self, backup: u64) -> Option<u64> {
        let moment = self.0.lock().iter().find(|(id, _)| *id == backup)?.1;
        Some(moment.elapsed().as_millis() as u64)
    }
}
