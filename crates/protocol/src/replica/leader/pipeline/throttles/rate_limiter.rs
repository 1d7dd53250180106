//! Limits the rate of requests that are short to send but costly to run, so that they hold up
//! neither other requests nor the thread's heartbeats. They are scripts, commands that read much,
//! and reads of long values.
//!
//! The executor measures the time that the thread spends on the first two kinds. The bytes of long
//! replies are counted here, for each shard.

use crate::bounds::Bounds;
use crate::ids::Now;
use crate::message::Class;
use crate::replica::leader::parked::{Blocker, Parked, Work};
use crate::replica::leader::pipeline::ExecutionMode;
use crate::replica::{Context, WarmId};
use crate::settings::ReplicaSettings;

/// How far one shard's long reads may run ahead of their rate. That is 8 MB at the default rate.
const READ_BURST_US: u64 = 32_000;
/// Readers' replies count as long from this length. One frame holds thousands of requests, and
/// their replies all wait in memory until the round ends.
const LONG_READERS_BYTES: usize = 2 << 10;
/// How often we look whether the requests that wait may run.
const POLL_US: u64 = 1_000;

/// Decides when a shard's costly requests may run.
#[derive(Default)]
pub struct RateLimiter {
    /// When the long reads so far would have ended, had they run at their rate.
    reads_end_us: u64,
    /// The latest spell in which long reads found no room in the log.
    crowded: Option<Spell>,
    poll_at_us: Option<u64>,
    /// The last dry run of a long request. Only one is warmed at a time, or they would take all the
    /// threads that warm.
    warming_long: Option<WarmId>,
}

#[derive(Clone, Copy)]
struct Spell {
    first_us: u64,
    last_us: u64,
}

impl RateLimiter {
    /// Fails while long replies are ahead of their rate. A reply's length is not known beforehand,
    /// so all reads wait then.
    pub fn check_may_read(&self, now: Now) -> Result<(), Blocker> {
        if self.reads_end_us <= now.mono_us + READ_BURST_US { Ok(()) } else { Err(Blocker::Reads) }
    }

    /// Charges for a reply of this length, if it is a long one.
    ///
    /// Writes and locks have long replies too, and do not wait their turn. So the debt is at most a
    /// burst and one reply, or reads would go on paying for those long after they had ended.
    pub fn note_reply(&mut self, bounds: &Bounds, bytes: usize, now: Now) {
        if bytes > bounds.long_read_bytes {
            let cost_us = (bytes * 1000 / bounds.read_bytes_per_ms) as u64;
            let start_us = self.reads_end_us.clamp(now.mono_us, now.mono_us + READ_BURST_US);
            self.reads_end_us = self.reads_end_us.max(start_us + cost_us);
        }
    }

    /// Charges for a reply that [`RateLimiter::note_reply`] has let off, if it is a reader's.
    pub fn note_class_of_reply(&mut self, bounds: &Bounds, class: Class, bytes: usize, now: Now) {
        if class == Class::Readers && bytes <= bounds.long_read_bytes {
            self.note_reply(&Bounds { long_read_bytes: LONG_READERS_BYTES, ..*bounds }, bytes, now);
        }
    }

    /// Notes that a long read has found no room in the log. Returns true unless long reads have
    /// been crowding it for so long that the requests behind them would time out.
    pub fn may_wait_for_room(&mut self, settings: &ReplicaSettings, now: Now) -> bool {
        let timeout_us = settings.hold_timeout_us / 2;
        let spell = self.crowded.filter(|spell| now.mono_us < spell.last_us + timeout_us);
        let first_us = spell.map_or(now.mono_us, |spell| spell.first_us);
        self.crowded = Some(Spell { first_us, last_us: now.mono_us });
        now.mono_us < first_us + timeout_us
    }

    /// Notes that a long request waits for this dry run.
    pub fn note_warming_long(&mut self, id: WarmId) {
        self.warming_long = Some(id);
    }

    /// The last dry run that a long request has waited for. It may be over.
    pub fn warming_long(&self) -> Option<WarmId> {
        self.warming_long
    }

    /// Takes out a parked request that may run now, and says how it may.
    pub fn take_allowed(&self, cx: &Context, parked: &mut Parked) -> Option<(Work, ExecutionMode)> {
        let waits = |blocker| parked.waits_for(&blocker);
        let is_warming = self.warming_long.is_some_and(|id| waits(Blocker::Disk(id)));
        let blocker =
            if waits(Blocker::LongScript) && !is_warming && cx.executor.has_time_for_long() {
                Blocker::LongScript
            } else if waits(Blocker::Heavy) && cx.executor.has_time_for_heavy() {
                Blocker::Heavy
            } else if waits(Blocker::BriefScript) && cx.executor.has_time_for_brief() {
                Blocker::BriefScript
            } else if waits(Blocker::Reads) && self.check_may_read(cx.now).is_ok() {
                Blocker::Reads
            } else {
                return None;
            };
        let mode = ExecutionMode { may_read_disk: false, is_long: blocker == Blocker::LongScript };
        Some((parked.take_oldest(&blocker).expect("it is waiting"), mode))
    }

    /// Sets the time of the next look, if any request is still waiting.
    pub fn schedule_poll(&mut self, now: Now, parked: &Parked) {
        self.poll_at_us = parked.has_rate_limited().then_some(now.mono_us + POLL_US);
    }

    /// When to look again whether the requests that wait may run.
    pub fn due_us(&self) -> Option<u64> {
        self.poll_at_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::leader::testing::at;

    #[test]
    fn long_replies_hold_reads_back_until_their_rate_has_caught_up() {
        let (mut limiter, bounds) = (RateLimiter::default(), Bounds::default());
        (0..100_000).for_each(|_| limiter.note_reply(&bounds, bounds.long_read_bytes, at(0)));
        assert_eq!(limiter.check_may_read(at(0)), Ok(()), "short replies are free");

        limiter.note_reply(&bounds, 100 * bounds.read_bytes_per_ms, at(0));
        assert_eq!(limiter.check_may_read(at(99_999 - READ_BURST_US)), Err(Blocker::Reads));
        assert_eq!(limiter.check_may_read(at(100_000 - READ_BURST_US)), Ok(()));
    }

    #[test]
    fn replies_that_do_not_wait_leave_no_more_debt_than_a_read_would() {
        let (mut limiter, bounds) = (RateLimiter::default(), Bounds::default());
        (0..1000).for_each(|_| limiter.note_reply(&bounds, 100 * bounds.read_bytes_per_ms, at(0)));
        limiter.note_reply(&bounds, bounds.read_bytes_per_ms, at(0));
        assert_eq!(limiter.check_may_read(at(99_999)), Err(Blocker::Reads));
        assert_eq!(limiter.check_may_read(at(100_000)), Ok(()));
    }

    #[test]
    fn long_reads_stop_waiting_for_room_until_the_log_has_had_a_rest() {
        let (mut limiter, settings) = (RateLimiter::default(), ReplicaSettings::new(5));
        let timeout_us = settings.hold_timeout_us / 2;
        let mut may_wait = |now_us| limiter.may_wait_for_room(&settings, at(now_us));
        assert!(may_wait(0) && may_wait(timeout_us - 1));
        assert!(!may_wait(timeout_us) && !may_wait(2 * timeout_us - 1));
        assert!(may_wait(3 * timeout_us));
    }
}
