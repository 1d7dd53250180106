//! Tells, from the leader's answers to other requests, whether an unanswered one is queued or lost.
//!
//! Sending a queued request again adds to the very work that it waits for, so under a backlog a
//! wrong guess feeds on itself. A leader has more than one queue: a request that needs the disk is
//! overtaken by those that do not, and a new leader's cache is cold. So an answer to a later
//! request does not prove a loss.

#[derive(Default)]
pub struct Answers {
    /// When the leader last answered.
    pub latest_us: u64,
    /// When it last answered a request that was sent only once. Others may have reached it from a
    /// witness, so only this shows that it hears us.
    pub latest_direct_us: u64,
    /// When the newest request that it has answered was sent.
    newest_sent_us: u64,
    /// The longest that a recent answer took, and when it came.
    slowest: (u64, u64),
    late_until_us: u64,
}

impl Answers {
    /// `sent_us` is unknown for a request that was sent twice. Its answer may be the first copy's,
    /// and taken for the second's, it would make the whole queue behind it look lost. `wait_us` is
    /// the least wait before a retry.
    pub fn note(&mut self, now_us: u64, sent_us: Option<u64>, wait_us: u64) {
        self.latest_us = now_us;
        if sent_us.is_none_or(|sent_us| now_us >= sent_us + wait_us) {
            self.late_until_us = now_us + wait_us;
        }
        let Some(sent_us) = sent_us else { return };
        self.latest_direct_us = now_us;
        self.newest_sent_us = self.newest_sent_us.max(sent_us);
        let took_us = now_us.saturating_sub(sent_us);
        if took_us >= self.recent_slowest_us(now_us, wait_us) {
            self.slowest = (took_us, now_us);
        }
    }

    /// Whether it has lately answered a request that was overdue.
    pub fn are_late(&self, now_us: u64) -> bool {
        now_us < self.late_until_us
    }

    fn recent_slowest_us(&self, now_us: u64, wait_us: u64) -> u64 {
        let (took_us, at_us) = self.slowest;
        if now_us < at_us + wait_us { took_us } else { 0 }
    }

    /// Whether a request that was sent at `sent_us`, and would be sent again after `wait_us`, is
    /// probably still queued: the leader is answering only older ones, or others have just taken
    /// about as long.
    pub fn explain_delay(&self, now_us: u64, sent_us: u64, wait_us: u64) -> bool {
        let is_next_in_line = self.newest_sent_us <= sent_us && now_us < self.latest_us + wait_us;
        is_next_in_line || now_us < sent_us + self.recent_slowest_us(now_us, wait_us) + wait_us / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT_US: u64 = 700_000;

    #[test]
    fn a_slow_queue_beside_a_quick_one_is_not_taken_for_loss_but_what_it_passes_is() {
        let mut answers = Answers::default();
        // Half of the requests are answered at once, and the others by a queue that is served at
        // half speed.
        for now_us in (100_000..=4_000_000).step_by(10_000) {
            answers.note(now_us, Some(now_us - 100_000), WAIT_US);
            answers.note(now_us, Some(now_us / 2), WAIT_US);
            assert!(answers.explain_delay(now_us, now_us / 2 + 1, WAIT_US), "at {now_us}");
        }
        assert!(!answers.explain_delay(4_000_000, 1_500_000, WAIT_US));
        answers.note(5_000_000, Some(4_900_000), WAIT_US);
        assert!(!answers.explain_delay(5_000_000, 4_300_000, WAIT_US));
    }
}
