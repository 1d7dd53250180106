//! How many more requests a shard's sessions hold while a shortage is young.
//!
//! A connection that finds no room in one shard sends nothing to the others either. If the sessions
//! held only a little, a cluster would therefore run at the pace of whichever leader is the slowest
//! at that moment, and the others would idle. So each shard has a buffer of some seconds. One that
//! stays full bridges nothing, and shrinks until the excess waits at the door, which is fair and
//! can refuse.

use super::Backlog;
use crate::settings::TICK_US;

/// It holds what is usually answered in this time,
const WHOLE_US: u64 = 2_000_000;
/// or in this part of the timeout if that is less,
const TIMEOUT_PARTS: u64 = 5;
/// but no more than would be answered in so many times as long at the present rate.
const MOST_STRETCH: f32 = 2.5;
/// In a tick it shrinks by this part of the whole if it is full, and grows by twice that if nothing
/// waits. While it shrinks, a shard takes half as many commands as it answers.
const SHRINKS_BY: f32 = (TICK_US / 2) as f32 / WHOLE_US as f32;
/// The usual rate is the highest lately. It falls by this part in a tick, so by half in 5 s.
const USUAL_FADES_BY: f32 = 0.007;

pub(super) struct Buffer {
    whole_us: u64,
    /// The part of that which it has.
    size: f32,
    /// Answers a second.
    usual_rate: f32,
}

impl Default for Buffer {
    fn default() -> Buffer {
        Buffer { whole_us: WHOLE_US, size: 1.0, usual_rate: 0.0 }
    }
}

impl Buffer {
    pub fn set_timeout_us(&mut self, timeout_us: u64) {
        self.whole_us = WHOLE_US.min(timeout_us / TIMEOUT_PARTS);
    }

    /// Returns how many it holds until the next tick.
    pub fn tick(&mut self, backlog: Backlog, is_full: bool) -> u64 {
        let rate = backlog.rate as f32;
        self.usual_rate = (self.usual_rate * (1.0 - USUAL_FADES_BY)).max(rate);
        if is_full {
            self.size = (self.size - SHRINKS_BY).max(0.0);
        } else if backlog.unsent == 0 && !backlog.is_long() {
            self.size = (self.size + 2.0 * SHRINKS_BY).min(1.0);
        }
        ((self.size * self.usual_rate).min(MOST_STRETCH * rate) * self.whole_us as f32 / 1e6) as u64
    }
}
