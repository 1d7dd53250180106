//! How many more requests a shard's sessions hold while a shortage is young.
//!
//! A connection that finds no room in one shard sends nothing to the others either. If the sessions
//! held only a little, a cluster would therefore run at the pace of whichever leader is the slowest
//! at that moment, and the others would idle. So each shard has a buffer of some seconds. One that
//! is full bridges nothing, and shrinks until the excess waits at the door, which is fair and
//! can refuse.

use super::room::{Backlog, LEAST_PLACES, Room};
use crate::settings::TICK_US;

/// It holds what is usually answered in this time,
const WHOLE_US: u64 = 2_000_000;
/// or in this part of the timeout if that is less,
const TIMEOUT_PARTS: u64 = 5;
/// but no more than would be answered in so many times as long at the present rate.
const MOST_STRETCH: f32 = 2.5;
/// It grows from nothing by as much time as a shortage has lasted. No stall makes a
/// backlog grow faster, but a surge does, and so fills it while it is small.
const GROWS_BY: f32 = TICK_US as f32 / WHOLE_US as f32;
/// Once it has been full at so many ticks, it shrinks a quarter as fast until the shortage is over.
const FULL_TICKS: u32 = 3;
const SHRINKS_BY: f32 = GROWS_BY / 4.0;
/// A busy leader's answers come in bursts, with shorter gaps than this.
const SILENT_FROM_US: u64 = 400_000;
/// The usual rate is the highest before the shortage, unless the present one is higher. It falls by
/// this part in a tick, so by half in 5 s.
const USUAL_FADES_BY: f32 = 0.007;

pub(super) struct Buffer {
    whole_us: u64,
    /// The part of that which it has.
    size: f32,
    /// In this shortage.
    full_ticks: u32,
    /// Answers a second.
    usual_rate: f32,
}

impl Default for Buffer {
    fn default() -> Buffer {
        Buffer { whole_us: WHOLE_US, size: 0.0, full_ticks: 0, usual_rate: 0.0 }
    }
}

impl Buffer {
    pub fn set_timeout_us(&mut self, timeout_us: u64) {
        self.whole_us = WHOLE_US.min(timeout_us / TIMEOUT_PARTS);
    }

    /// Takes the last tick's room, and returns how many it holds until the next.
    pub fn tick(&mut self, backlog: Backlog, room: Room) -> u64 {
        let rate = backlog.rate as f32;
        self.usual_rate *= 1.0 - USUAL_FADES_BY;
        match room {
            Room::Scarce { places, is_settling, .. } => {
                // A silent leader may yet return to find that it has bridged the whole gap.
                let freed = backlog.answered_in(2 * TICK_US) + LEAST_PLACES;
                let is_full = u64::from(places) <= freed && backlog.silent_us < SILENT_FROM_US;
                self.full_ticks = self.full_ticks.saturating_add(is_full.into());
                self.size = match self.full_ticks >= FULL_TICKS {
                    true => (self.size - SHRINKS_BY).max(0.0),
                    // A dead node's clients may come here too, so the backlog can grow faster.
                    false if is_settling => 1.0,
                    false => (self.size + GROWS_BY).min(1.0),
                };
            }
            Room::Ample => {
                (self.size, self.full_ticks) = (0.0, 0);
                self.usual_rate = self.usual_rate.max(rate);
            }
            Room::Down => {}
        }
        let rate = (self.size * self.usual_rate.max(rate)).min(MOST_STRETCH * rate);
        (rate * self.whole_us as f32 / 1e6) as u64
    }
}
