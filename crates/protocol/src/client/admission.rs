//! Decides which requests a session refuses before they are sent, and how many it sends again.
//!
//! A write that has reached any witness may be replayed, so it can never be reported as not
//! applied. A session therefore refuses at once what a full or silent leader would only keep
//! waiting. A leader that is merely short of capacity is the gateways' concern.

use super::Refusal;
use super::silence::Silence;
use crate::credits::Backlog;
use crate::ids::Now;
use crate::settings::{ClientSettings, TICK_US};

const MIN_RETRIES_PER_TICK: usize = 16;
/// A leader counts as full for this long after it has said so.
const FULL_FOR_US: u64 = 1_000_000;
/// A log that a bulk load has filled has room again after a round trip, and so well within this.
const STUCK_AFTER_US: u64 = 1_000_000;
/// A leader's word that it serves other keys holds for this long, which is two repeats of a
/// request.
const SERVES_FOR_US: u64 = 3_000_000;
/// So many requests may wait even for a silent leader, so that a light load rides out an outage.
const PLACES_IN_SILENCE: usize = 16;
/// See [`Admission::is_stalled`].
const STALLED_REQUESTS: usize = 64;
const STALLED_TICKS: u64 = 1_500_000 / TICK_US;
/// The rate of answers is a mean over about this many ticks.
const RATE_TICKS: f32 = 8.0;

#[derive(Default)]
#[doc(hidden)]
pub struct Admission {
    /// Pending requests with no answer from the leader. Those that wait only for the log are not
    /// among them, so a stalled log holds up only those who need it.
    unanswered: usize,
    /// For how long requests have waited with none answered.
    unanswered_ticks: u64,
    pub silence: Silence,
    full_until_us: u64,
    serves_until_us: u64,
    /// Since when the leader has said that it is full, and has logged nothing of ours.
    stuck_since_us: Option<u64>,
    answers_this_tick: usize,
    answers_last_tick: usize,
    /// Answers a tick. A silence leaves it as it was, until the next answer.
    rate: f32,
    unrated_ticks: f32,
    /// How many repeated requests have been answered since the last was sent. Those answers make
    /// the rest of a lost burst look queued, so its next round comes many ticks later, and would
    /// otherwise be no larger than the first.
    retries_answered: usize,
}

impl Admission {
    /// Why a new request must be refused, if it must. `pending` and `bytes` are of the incomplete
    /// requests that count against it.
    pub fn refusal(
        &self,
        settings: &ClientSettings,
        now: Now,
        pending: usize,
        bytes: usize,
    ) -> Option<Refusal> {
        if self.stays_full(now, pending) {
            Some(Refusal::LogFull)
        } else if self.silence.is_long() && self.unanswered >= PLACES_IN_SILENCE {
            Some(Refusal::Overloaded)
        } else if pending >= settings.max_pending || bytes >= settings.max_pending_bytes {
            Some(Refusal::TooManyWaiting)
        } else {
            None
        }
    }

    /// A full leader is a reason to refuse only while we have requests pending. With none, whatever
    /// it turned away has since completed, or was an old record that a witness offered.
    pub fn stays_full(&self, now: Now, pending: usize) -> bool {
        let is_stuck = self.stuck_since_us.is_some_and(|us| now.mono_us >= us + STUCK_AFTER_US);
        is_stuck && self.found_full(now) && pending > 0
    }

    pub fn note_begun(&mut self) {
        self.unanswered += 1;
    }

    pub fn note_ended_unanswered(&mut self) {
        self.unanswered = self.unanswered.checked_sub(1).expect("a request ends once");
    }

    pub fn note_answer(&mut self) {
        self.note_ended_unanswered();
        self.answers_this_tick += 1;
        self.unanswered_ticks = 0;
    }

    /// So many pending requests are about to go to a new leader.
    pub fn restart(&mut self, pending: usize) {
        *self = Admission { unanswered: pending, rate: self.rate, ..Admission::default() };
        self.silence.hear();
    }

    /// It has yet to leave anything unanswered.
    pub fn note_new_leader(&mut self) {
        self.unanswered_ticks = 0;
    }

    pub fn note_full(&mut self, now: Now) {
        let since_us = self.stuck_since_us.filter(|_| self.found_full(now));
        self.stuck_since_us = since_us.or(Some(now.mono_us));
        self.full_until_us = now.mono_us + FULL_FOR_US;
    }

    /// Whether the leader may lately have dropped requests.
    pub fn found_full(&self, now: Now) -> bool {
        now.mono_us < self.full_until_us
    }

    /// The leader has said that a request waits only for its own keys.
    pub fn note_waiting_for_keys(&mut self, now: Now) {
        self.serves_until_us = now.mono_us + SERVES_FOR_US;
    }

    /// Whether it has said so lately. Its delays or lack of room then tells nothing of other keys.
    pub fn serves_other_keys(&self, now: Now) -> bool {
        now.mono_us < self.serves_until_us
    }

    pub fn note_room(&mut self) {
        self.stuck_since_us = None;
    }

    /// How many requests may be sent again in this tick. Timeouts often mean overload, which a
    /// flood of retries would keep up for ever, so retries grow only as fast as the leader answers.
    pub fn retry_budget(&self) -> usize {
        MIN_RETRIES_PER_TICK + 2 * self.answers_last_tick.max(self.retries_answered)
    }

    pub fn note_retry_sent(&mut self) {
        self.retries_answered = 0;
    }

    pub fn note_retry_answered(&mut self) {
        self.retries_answered += 1;
    }

    pub fn backlog(&self) -> Backlog {
        let (unanswered, rate) = (self.unanswered as u64, self.rate * (1_000_000 / TICK_US) as f32);
        let silent_us = self.unanswered_ticks * TICK_US;
        Backlog { unanswered, rate: rate as u64, silent_us, ..Backlog::default() }
    }

    /// Whether many requests have waited for long with none answered. Until a late answer showed
    /// it, a leader that is slow to start costly requests could be sent minutes of them.
    pub fn is_stalled(&self) -> bool {
        self.unanswered_ticks >= STALLED_TICKS && self.unanswered >= STALLED_REQUESTS
    }

    /// Call it before [`Admission::retry_budget`].
    pub fn tick(&mut self) {
        self.unrated_ticks += 1.0;
        if self.answers_this_tick > 0 || self.unanswered == 0 {
            let ticks = std::mem::take(&mut self.unrated_ticks);
            let weight = (ticks / RATE_TICKS).min(0.5);
            self.rate += (self.answers_this_tick as f32 / ticks - self.rate) * weight;
        }
        self.answers_last_tick = std::mem::take(&mut self.answers_this_tick);
        self.unanswered_ticks = if self.unanswered > 0 { self.unanswered_ticks + 1 } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_log_holds_back_only_a_client_that_has_waited_for_it_in_vain() {
        let at = |ms: u64| Now { mono_us: ms * 1000, ..Now::default() };
        let refuses_at = |admission: &mut Admission, ms, pending| {
            admission.note_full(at(ms));
            admission.refusal(&ClientSettings::default(), at(ms), pending, 0).is_some()
        };
        let admission = &mut Admission::default();
        assert_eq!([0, 600, 1200].map(|ms| refuses_at(admission, ms, 1)), [false, false, true]);
        assert!(!refuses_at(admission, 1300, 0));
        admission.note_room();
        assert!(!refuses_at(admission, 1400, 1));
        assert!(!refuses_at(admission, 9000, 1));
    }

    #[test]
    fn a_silence_is_a_stall_only_if_it_is_long_and_many_wait() {
        let is_stalled = |(waiting, us)| {
            let mut admission = Admission::default();
            admission.restart(waiting);
            (0..us / TICK_US).for_each(|_| admission.tick());
            admission.is_stalled()
        };
        let cases = [(100, 1_400_000), (100, 1_500_000), (PLACES_IN_SILENCE, 9_000_000)];
        assert_eq!(cases.map(is_stalled), [false, true, false]);
    }
}
