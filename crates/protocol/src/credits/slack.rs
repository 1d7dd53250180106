//! Which share of the repeats a leading worker can run without making new commands wait.
//!
//! After a surge, repeats are offered at several times the spare capacity. If they took all the
//! credit that new commands leave, they would keep every queue as full as the surge did. So the
//! worker steers by a far shorter queue, and names one share for all the gateways. They need not
//! count or agree, and each region's debt is paid in proportion to its size.
//!
//! The controller is proportional and integral, as in PIE (RFC 8033), but works on the share's
//! logarithm. Its gain is then the same whether few repeats are offered or very many.

use serde::{Deserialize, Serialize};

/// The queue that repeats may cause.
const CALM_QUEUE_S: f64 = 0.04;
/// How much the logarithm rises in a second with no queue, and falls at most with a long one.
const RISE_A_SECOND: f64 = 0.6;
const MOST_FALL_A_SECOND: f64 = 1.0;
/// It also falls by this times the queue's growth. More would swing, since the effect of a new
/// share takes about 300 ms to show.
const FALL_BY_GROWTH: f64 = 3.0;
/// Clients that return sooner than they are told offer tens of times the spare capacity.
const LEAST_SHARE: f64 = 0.016;

/// A share, in parts of [`Slack::FULL`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slack(pub u8);

impl Slack {
    /// All of them.
    pub const FULL: Slack = Slack(u8::MAX);
}

impl Default for Slack {
    fn default() -> Slack {
        Slack::FULL
    }
}

#[derive(Default)]
pub(super) struct Steering {
    log_share: f64,
    queue_s: f64,
}

impl Steering {
    /// That queue has stood throughout a period of that length.
    pub fn note_period(&mut self, length_us: u64, queue_us: u64) {
        let queue_s = queue_us as f64 / 1e6;
        let growth_s = queue_s - std::mem::replace(&mut self.queue_s, queue_s);
        let drift = (RISE_A_SECOND * (1.0 - queue_s / CALM_QUEUE_S)).max(-MOST_FALL_A_SECOND);
        let change = drift * length_us as f64 / 1e6 - FALL_BY_GROWTH * growth_s;
        self.log_share = (self.log_share + change).clamp(LEAST_SHARE.ln(), 0.0);
    }

    pub fn slack(&self) -> Slack {
        Slack((self.log_share.exp() * f64::from(Slack::FULL.0)).round() as u8)
    }
}
