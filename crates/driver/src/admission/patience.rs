//! Tells a shortage of capacity from the delays that refusing cannot cure.
//!
//! A pause, an election, a burst or a longer route each raise the delay in one step, after which it
//! stays or falls. A bulk load keeps a fixed number of commands under way. Only a shortage makes
//! both the delay and that number *keep growing while commands complete*.

use super::delays::{Delays, LONGEST_DISTANCE_US, PERIOD_US, Period};

/// A queue shorter than this is no sign of anything.
pub const TOLERATED_QUEUE_US: u64 = 80_000;
/// How long a backlog may be at first. That shrinks by a sixteenth in each period of growth.
const MOST_PATIENCE_US: u64 = 1_500_000;
/// It runs out only below this, which takes four such periods. One step can look like growth in
/// two.
const RUNS_OUT_BELOW_US: u64 = MOST_PATIENCE_US / 5 * 4;
/// Once another shard is limited, two are enough.
const SPREADS_BELOW_US: u64 = MOST_PATIENCE_US / 12 * 11;
/// A delay that no route explains is a shortage too if it has not fallen by an eighth in this time.
const STANDING_US: u64 = 8_000_000;
/// Longer than any change of leader takes. A shard that is silent for longer is down.
const LONGEST_PAUSE_US: u64 = 3_000_000;
/// The time that a busy cluster is given to work off what a pause has left.
const EXCUSED_FOR_US: u64 = 10_000_000;
/// The shortest silence that counts as a pause. A round trip can leave a shorter one.
const LEAST_PAUSE_US: u64 = 2 * PERIOD_US;

/// What a node's shards tell each other. They share threads, so what befalls one reaches the rest.
#[derive(Default)]
pub struct Signs {
    /// How much of any queue a recent pause explains, and until when.
    excused_us: u64,
    until_us: u64,
    /// Some shard is limited. One that went on admitting everything would take what that one gives
    /// up, and their common queue would go on growing.
    pub is_short: bool,
}

impl Signs {
    /// No shard is silent or has a queue, so whatever a pause had left is gone.
    pub fn note_calm(&mut self) {
        self.until_us = 0;
    }

    fn excused_us(&self, now_us: u64) -> u64 {
        if now_us < self.until_us { self.excused_us } else { 0 }
    }

    /// A new leader is slow at first, so the queue may come to twice the pause.
    fn note_pause(&mut self, now_us: u64, pause_us: u64) {
        let queue_us = (2 * pause_us).min(LONGEST_PAUSE_US);
        if queue_us >= self.excused_us(now_us) {
            (self.excused_us, self.until_us) = (queue_us, now_us + EXCUSED_FOR_US);
        }
    }
}

pub struct Patience {
    backlog_us: u64,
    /// Since when such a delay has stood, and what it was then.
    standing: Option<(u64, u64)>,
    /// For how long nothing has completed, if the shard had no queue before that.
    silent_us: Option<u64>,
}

impl Default for Patience {
    fn default() -> Patience {
        Patience { backlog_us: MOST_PATIENCE_US, standing: None, silent_us: None }
    }
}

impl Patience {
    /// Tells `signs` if the shard, or this node itself, has paused in the period.
    pub fn watch_for_pause(&mut self, now_us: u64, period: &Period, signs: &mut Signs) {
        let is_silent = period.completed == 0 && period.under_way > 0;
        let paused_us = if is_silent { period.length_us } else { period.length_us - PERIOD_US };
        let before_us = self.silent_us.filter(|&us| us < LONGEST_PAUSE_US);
        if let Some(before_us) = before_us.filter(|us| us + paused_us >= LEAST_PAUSE_US) {
            // It began within the period before, and ends within the next.
            signs.note_pause(now_us, before_us + paused_us + PERIOD_US);
        }
        // With fewer commands than this, a period with none may be chance.
        let is_flowing =
            period.completed + period.under_way >= 16 && period.queue_us <= 4 * TOLERATED_QUEUE_US;
        self.silent_us = match is_silent {
            true => before_us.map(|us| us + paused_us),
            false => is_flowing.then_some(0),
        };
    }

    /// The queue is one connection's pipeline, which may stand for as long as it likes. The gateway
    /// already slows that down, and a limit would refuse the whole rest of a bulk load.
    pub fn excuse_standing(&mut self) {
        self.standing = None;
    }

    /// Takes the newest period of `delays`. Delays of up to `slack_us` are no queue.
    pub fn runs_out(&mut self, now_us: u64, delays: &Delays, slack_us: u64, signs: &Signs) -> bool {
        let (period, excused_us) = (&delays.recent[0], slack_us + signs.excused_us(now_us));
        let is_lower = |past: &Period| {
            past.quickest_us < period.quickest_us && past.under_way < period.under_way
        };
        let has_queue = period.queue_us > TOLERATED_QUEUE_US + excused_us;
        let is_growing = has_queue && delays.recent.iter().skip(1).all(is_lower);
        self.backlog_us = match period.queue_us > TOLERATED_QUEUE_US + slack_us {
            true if is_growing => self.backlog_us - self.backlog_us / 16,
            true => self.backlog_us + MOST_PATIENCE_US / 256,
            false => self.backlog_us + MOST_PATIENCE_US / 4,
        }
        .min(MOST_PATIENCE_US);
        let standing = self.standing.filter(|&(_, then_us)| period.quickest_us > then_us / 8 * 7);
        self.standing = (period.quickest_us > LONGEST_DISTANCE_US + slack_us)
            .then(|| standing.unwrap_or((now_us, period.quickest_us)));

        // A pause lowers the rate of a period but not the capacity, so the best period counts.
        let time_us = delays.unqueued_us() + self.backlog_us + excused_us;
        let fits = |it: &Period| it.completed * time_us / it.length_us >= period.under_way;
        let has_run_out = match signs.is_short {
            true => has_queue && self.backlog_us < SPREADS_BELOW_US,
            false => {
                is_growing && self.backlog_us < RUNS_OUT_BELOW_US && !delays.recent.iter().any(fits)
            }
        };
        has_run_out || self.standing.is_some_and(|(since_us, _)| now_us >= since_us + STANDING_US)
    }
}
