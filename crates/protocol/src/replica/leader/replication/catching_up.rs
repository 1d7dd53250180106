//! Sets how fast a follower that has fallen behind is sent entries that were committed without it.
//!
//! Nobody waits for those, but they share links, disks and cores with requests that players do wait
//! for. The follower gets twice what the log grows by, so it catches up in about as long as it was
//! away. While the leader's node is strained, it gets only a quarter more than that growth.
//!
//! If the load ends first, it still gets what the log has grown by on average since it
//! fell behind. A new leader has not seen that growth, so it goes by the largest backlog that it
//! has found. The follower gets more only while its confirmations come as quickly as they ever did.
//! That extra rate rises by steps and is halved when they are late, as a background transfer's is
//! (LEDBAT, RFC 6817).

use crate::ids::Now;
use crate::settings::{FULL_MESSAGE_BYTES, ReplicaSettings, TICK_US};

/// A confirmation that takes this much longer than the quickest one has waited in somebody's way.
const LATE_US: u64 = 5_000;
/// The extra rate is counted in steps of a thirty-second of its most.
const MOST_STEPS: u64 = 32;
/// However small the batches and however late the confirmations, a follower gets this much in each
/// tick.
const LEAST_BYTES_A_TICK: u64 = 8 << 10;
/// However late the confirmations, a backlog is sent within this time once the load has ended.
const BACKLOG_WITHIN_US: u64 = 20_000_000;

/// A token bucket for one follower, with the extra rate that it has earned.
pub struct CatchUpRate {
    /// What may be sent now. A message may overdraw it.
    credit_bytes: i64,
    /// The time, and the log's total of appended bytes, when the credit was last raised.
    credited: (u64, u64),
    /// The same when the extra rate was last adjusted, and when the follower last lacked nothing.
    adjusted: (u64, u64),
    caught_up: (u64, u64),
    /// The most that it has lacked since then.
    most_backlog_bytes: u64,
    extra_steps: u64,
    quickest_us: u64,
    /// Since the last adjustment: the quickest confirmation, and whether the rate held anything
    /// back.
    recent_us: Option<u64>,
    was_limiting: bool,
}

fn most_bytes_a_tick(settings: &ReplicaSettings) -> u64 {
    (4 * settings.batch_bytes as u64).max(LEAST_BYTES_A_TICK)
}

impl CatchUpRate {
    /// Starts at the lowest extra rate. `appended_bytes` is all that the log has ever grown by.
    pub fn new(now: Now, appended_bytes: u64) -> CatchUpRate {
        CatchUpRate {
            credit_bytes: 1,
            credited: (now.mono_us, appended_bytes),
            adjusted: (now.mono_us, appended_bytes),
            caught_up: (now.mono_us, appended_bytes),
            most_backlog_bytes: 0,
            extra_steps: 1,
            quickest_us: u64::MAX,
            recent_us: None,
            was_limiting: false,
        }
    }

    /// Notes that a message of this size was confirmed this long after it was sent.
    pub fn note_confirmed(&mut self, delay_us: u64, bytes: usize) {
        self.quickest_us = self.quickest_us.min(delay_us);
        // One large entry takes longer than a small message with nothing in its way.
        let oversize = (bytes / FULL_MESSAGE_BYTES).saturating_sub(1) as u64;
        let delay_us = delay_us.saturating_sub(oversize * LATE_US);
        self.recent_us = Some(self.recent_us.map_or(delay_us, |recent_us| recent_us.min(delay_us)));
    }

    /// Notes that the follower has been sent the whole log, as of the last call of `earn`.
    pub fn note_caught_up(&mut self) {
        (self.caught_up, self.most_backlog_bytes) = (self.credited, 0);
    }

    /// Notes how much the follower lacks, when it has been refused more.
    pub fn note_backlog(&mut self, bytes: u64) {
        self.most_backlog_bytes = self.most_backlog_bytes.max(bytes);
    }

    /// What the log's growth since the last adjustment has earned too little, beside its average.
    fn shortfall_bytes(&self, now: Now, appended_bytes: u64) -> u64 {
        let since = |(then_us, bytes): (u64, u64)| (now.mono_us - then_us, appended_bytes - bytes);
        let (behind_us, grown_bytes) = since(self.caught_up);
        let (step_us, step_bytes) = since(self.adjusted);
        let part = |bytes: u64, of_us: u64| bytes * step_us.min(2 * TICK_US) / of_us;
        let average_bytes = part(grown_bytes, behind_us.max(step_us));
        average_bytes
            .max(part(self.most_backlog_bytes, BACKLOG_WITHIN_US))
            .saturating_sub(2 * step_bytes)
    }

    /// Adds what time and the log's growth have earned.
    pub fn earn(
        &mut self,
        settings: &ReplicaSettings,
        now: Now,
        appended_bytes: u64,
        is_strained: bool,
    ) {
        let mut shortfall_bytes = 0;
        if now.mono_us >= self.adjusted.0 + TICK_US {
            shortfall_bytes = self.shortfall_bytes(now, appended_bytes);
            self.adjusted = (now.mono_us, appended_bytes);
            self.extra_steps = match (self.recent_us.take(), std::mem::take(&mut self.was_limiting))
            {
                (Some(delay_us), _) if delay_us > self.quickest_us + LATE_US => {
                    self.extra_steps.div_ceil(2)
                }
                (Some(_), true) => (self.extra_steps + 1).min(MOST_STEPS),
                _ => self.extra_steps,
            };
        }
        let most_bytes = most_bytes_a_tick(settings);
        let extra_a_tick = (most_bytes * self.extra_steps / MOST_STEPS).max(LEAST_BYTES_A_TICK);
        let (then_us, appended_then) =
            std::mem::replace(&mut self.credited, (now.mono_us, appended_bytes));
        let extra_bytes = extra_a_tick * (now.mono_us - then_us).min(TICK_US) / TICK_US;
        let quarters = if is_strained { 5 } else { 8 };
        let earned_bytes =
            (appended_bytes - appended_then) * quarters / 4 + shortfall_bytes + extra_bytes;
        // Little is saved up, so that no burst follows a pause.
        let cap_bytes = most_bytes.max(earned_bytes) as i64;
        self.credit_bytes = (self.credit_bytes + earned_bytes as i64).min(cap_bytes);
    }

    /// Whether another message may go now.
    pub fn allows_more(&mut self) -> bool {
        self.was_limiting |= self.credit_bytes <= 0;
        self.credit_bytes > 0
    }

    /// Charges for a message that was sent.
    pub fn spend(&mut self, bytes: usize) {
        self.credit_bytes -= bytes as i64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE_BYTES: usize = 256 << 10;

    /// The bytes sent in the last of ten seconds, while the log grows by `growth` a millisecond.
    fn last_second(growth: u64, is_strained: bool, delay_us: impl Fn(u64) -> u64) -> u64 {
        let (settings, at) =
            (ReplicaSettings::new(5), |ms| Now { mono_us: ms * 1000, wall_ms: 0, slept_us: 0 });
        let (mut rate, mut sent) = (CatchUpRate::new(at(0), 0), 0);
        for ms in 0..10_000 {
            rate.note_confirmed(delay_us(ms), MESSAGE_BYTES);
            rate.earn(&settings, at(ms), ms * growth, is_strained);
            while rate.allows_more() {
                rate.spend(MESSAGE_BYTES);
                sent += if ms >= 9_000 { MESSAGE_BYTES as u64 } else { 0 };
            }
        }
        sent
    }

    #[test]
    fn it_gives_way_to_queues_but_always_gains_on_the_log() {
        let late = |ms| if ms < 3_000 { 70_000 } else { 80_000 };
        assert!((14_000_000..15_500_000).contains(&last_second(7_000, false, late)));
        assert!((8_750_000..10_250_000).contains(&last_second(7_000, true, late)));
        assert!((100_000_000..102_000_000).contains(&last_second(50_000, false, late)));
        assert!((1..1_000_000).contains(&last_second(0, false, late)));
        assert!(last_second(0, false, |_| 70_000) > 20_000_000);
    }

    /// A large message takes longer than a small one on an idle link too.
    #[test]
    fn large_entries_catch_up_once_the_load_has_ended() {
        let (settings, at) =
            (ReplicaSettings::new(5), |ms| Now { mono_us: ms * 1000, wall_ms: 0, slept_us: 0 });
        let (mut rate, mut sent, mut due_ms) = (CatchUpRate::new(at(0), 0), 0, Vec::new());
        rate.note_confirmed(150_000, 100);
        for ms in 0..20_000_u64 {
            due_ms
                .extract_if(.., |due| *due == ms)
                .for_each(|_| rate.note_confirmed(160_000, 2 << 20));
            rate.earn(&settings, at(ms), 0, false);
            while rate.allows_more() {
                rate.spend(2 << 20);
                due_ms.push(ms + 160);
                sent += 2;
            }
        }
        assert!(sent >= 64, "{sent} MiB were sent in 20 s");
    }

    #[test]
    fn a_new_leader_sends_a_backlog_that_it_never_saw_grow_however_late_the_confirmations() {
        const BACKLOG: u64 = 200 << 20;
        let (settings, at) =
            (ReplicaSettings::new(5), |ms| Now { mono_us: ms * 1000, wall_ms: 0, slept_us: 0 });
        let (mut rate, mut sent) = (CatchUpRate::new(at(0), 0), 0);
        rate.note_confirmed(70_000, 100);
        for ms in 0..BACKLOG_WITHIN_US / 1000 {
            rate.note_confirmed(90_000, MESSAGE_BYTES);
            rate.earn(&settings, at(ms), 0, false);
            while rate.allows_more() {
                rate.spend(MESSAGE_BYTES);
                sent += MESSAGE_BYTES as u64;
            }
            rate.note_backlog(BACKLOG.saturating_sub(sent));
        }
        assert!((BACKLOG..2 * BACKLOG).contains(&sent), "{sent} bytes were sent");
    }

    /// The follower takes only a tenth of a load that lasts 10 s, and always confirms late.
    #[test]
    fn a_backlog_is_sent_in_about_the_time_that_it_took_to_grow() {
        const GROWTH: u64 = 20_000;
        let (settings, at) =
            (ReplicaSettings::new(5), |ms| Now { mono_us: ms * 1000, wall_ms: 0, slept_us: 0 });
        let (mut rate, mut sent) = (CatchUpRate::new(at(0), 0), 0);
        rate.note_confirmed(70_000, 100);
        for ms in 0..27_000 {
            rate.note_confirmed(90_000, MESSAGE_BYTES);
            rate.earn(&settings, at(ms), ms.min(10_000) * GROWTH, false);
            while (ms > 10_000 || sent < ms * GROWTH / 10) && rate.allows_more() {
                rate.spend(MESSAGE_BYTES);
                sent += MESSAGE_BYTES as u64;
            }
        }
        assert!(sent >= 10_000 * GROWTH, "{sent} bytes were sent");
    }
}
