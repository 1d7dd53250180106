//! When a leader logs a [cutoff](crate::deadline), and how far ahead.
//!
//! A cutoff that lies further ahead lets reads do without the log for longer, and sends more of the
//! writes that were slow to arrive by the ordered path. Only the least that it must reach bears
//! on safety: the clock, and the end of every lock's life.

use super::Tail;
use crate::deadline::{Deadline, TermTime};
use crate::entry::Op;
use crate::ids::Now;
use crate::replica::Core;

/// No cutoff is taken back, so this is how long one can keep the fast path closed after the timeout
/// has been lowered.
const MAX_LEAD_MS: u64 = 15_000;
/// Writes are coming late once so many have lost an eighth of their time on the way,
const MANY_LATE_WRITES: u32 = 64;
/// and until none has for this long.
const LATE_FOR_US: u64 = 5_000_000;

/// The writes that have lately waited long before they reached the leader, as for credit.
#[derive(Default)]
pub(super) struct LateWrites {
    count: u32,
    until_us: u64,
}

/// Whether the committed log rules out every write whose deadline has passed.
pub fn is_committed_ahead(core: &Core, now: Now) -> bool {
    core.clock(now).is_reached_by(core.committed.replayable.cutoff)
}

impl Tail {
    /// How far ahead of the clock a new cutoff lies. While the log is held up, it would help no
    /// read, and the fast path is the writes' only way. While writes come late, it would put
    /// them on the ordered path, which costs more just when there is no capacity to spare.
    fn lead_ms(&self, core: &Core, now: Now) -> u64 {
        let usual_ms = (core.settings.request_timeout_us / 1000 * 3 / 4).min(MAX_LEAD_MS);
        let LateWrites { count, until_us } = self.late_writes;
        if self.is_lagging(core, now) {
            usual_ms / 4
        } else if count >= MANY_LATE_WRITES && now.mono_us < until_us {
            usual_ms * 2 / 3
        } else {
            usual_ms
        }
    }

    /// A write with this deadline has been run.
    pub fn note_deadline(&mut self, core: &Core, now: Now, deadline: Deadline) {
        let usual_ms = core.clock(now).ms + core.settings.request_timeout_us / 1000 * 7 / 8;
        if matches!(deadline, Deadline::First(at) if at.ms < usual_ms) {
            let LateWrites { count, until_us } = self.late_writes;
            let count = if now.mono_us < until_us { count.saturating_add(1) } else { 1 };
            self.late_writes = LateWrites { count, until_us: now.mono_us + LATE_FOR_US };
        }
    }

    /// Whether the last cutoff is `gap_ms` old, or a sixth of its lead if that is more. None is
    /// due before the barrier, since the last term's still says what may be replayed.
    fn is_cutoff_due(&self, core: &Core, now: Now, gap_ms: u64) -> bool {
        let (clock, lead_ms) = (core.clock(now), self.lead_ms(core, now));
        let ms = (clock.ms + lead_ms).saturating_sub(gap_ms.max(lead_ms / 6));
        let ms = ms.max(self.locks_end_ms);
        self.state.barrier_term == self.term
            && !TermTime { ms, ..clock }.is_reached_by(self.state.replayable.cutoff)
    }

    /// Begins the open entry, which is about to be closed, with a new cutoff if one is due.
    pub(super) fn log_cutoff(&mut self, core: &Core, now: Now, is_handoff: bool) {
        if !is_handoff && !self.is_cutoff_due(core, now, 0) {
            return;
        }
        let (now_ms, last) = (core.clock(now).ms, self.state.replayable.cutoff);
        let least_ms = if last.term == self.term { last.ms } else { 0 };
        let until_ms = least_ms.max(self.locks_end_ms).max(now_ms + self.lead_ms(core, now));
        let op = Op::Cutoff { now_ms, until_ms };
        self.open.begin_with(&op);
        self.apply(self.term, self.open_index(core), op);
    }

    /// Notes a lock whose attempt may be decided for another `life_ms`. The open entry will have a
    /// cutoff beyond that, or else the barrier's will.
    pub fn outlast_lock(&mut self, core: &Core, now: Now, life_ms: u64) {
        self.locks_end_ms = self.locks_end_ms.max(core.clock(now).ms + life_ms);
    }

    /// Has an entry logged for the sake of its cutoff, if no other has been lately.
    pub fn keep_cutoff_ahead(&mut self, core: &mut Core, now: Now) {
        let gap_ms = core.settings.bounds.idle_cutoff_gap_ms;
        if self.is_cutoff_due(core, now, gap_ms) && self.has_slack(core, now) {
            self.close_even_if_empty(core, now);
        }
    }
}
