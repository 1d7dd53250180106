//! Decides whether a node works in rounds, how long they are, and how often a link is written.

use std::time::Duration;

use crate::crew::Load;

/// Rounds begin once the network threads use this share of a core,
const ROUNDS_FROM: f32 = 0.15;
/// and end once they have used less than this,
const ROUNDS_UNTIL: f32 = 0.03;
/// for this long.
const QUIET_FOR: Duration = Duration::from_millis(500);
/// While cores are to spare, a round is at most this part of the batch interval.
const USUAL_PART: f32 = 1.0 / 3.0;
/// A node of a large cluster has a dozen busy links, and a packet costs its network as much as
/// several requests do. So beyond this many writes a second, links skip rounds.
const LINK_WRITES_PER_S: f32 = 12_000.0;
const LEAST_LINK_INTERVAL: Duration = Duration::from_micros(50);

/// What the network threads have done since the last review.
#[derive(Clone, Copy, Default)]
pub struct Activity {
    pub rounds: u32,
    /// Those in which anything was written.
    pub useful_rounds: u32,
    pub link_writes: u32,
}

#[derive(Default)]
pub struct Tempo {
    /// Zero while input is handled as it comes.
    pub round: Duration,
    /// The least time between two short writes to one link.
    pub link_interval: Duration,
    quiet_for: Duration,
}

impl Tempo {
    pub fn review(&mut self, batch_interval: Duration, load: Load, activity: Activity) {
        // Rounds that find nothing to do must not count as a reason for more of them.
        let useful = load.running * activity.useful_rounds as f32 / activity.rounds.max(1) as f32;
        self.quiet_for =
            if useful < ROUNDS_UNTIL { self.quiet_for + load.elapsed } else { Duration::ZERO };
        if self.quiet_for >= QUIET_FOR || self.round.is_zero() && useful < ROUNDS_FROM {
            (self.round, self.link_interval) = Default::default();
            return;
        }
        // Gathering lowers both shares, so they and the round settle by themselves on any machine.
        let part = (load.running / 2.0).min(USUAL_PART) + load.waiting;
        self.round = batch_interval.mul_f32(part.clamp(ROUNDS_UNTIL, 1.0));
        let excess = activity.link_writes as f32 / load.elapsed.as_secs_f32() / LINK_WRITES_PER_S;
        let interval = self.link_interval.max(LEAST_LINK_INTERVAL).mul_f32(excess.min(2.0));
        self.link_interval = interval.min(batch_interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(3);

    /// Runs for a second, and returns the round and the links' interval in tenths of a millisecond.
    fn settle(tempo: &mut Tempo, (running, waiting): (f32, f32), activity: Activity) -> [u128; 2] {
        let load = Load { elapsed: Duration::from_millis(50), running, waiting };
        (0..20).for_each(|_| tempo.review(INTERVAL, load, activity));
        [tempo.round, tempo.link_interval].map(|time| (time.as_micros() + 50) / 100)
    }

    #[test]
    fn rounds_follow_the_load_and_the_want_of_cores_and_end_when_they_find_nothing_to_do() {
        let tempo = &mut Tempo::default();
        let busy = Activity { rounds: 50, useful_rounds: 50, link_writes: 200 };
        assert_eq!(settle(tempo, (0.1, 0.0), busy), [0, 0]);
        assert_eq!(settle(tempo, (2.0, 0.0), busy), [10, 0]);
        assert_eq!(settle(tempo, (2.0, 0.9), busy), [30, 0]);
        assert_eq!(settle(tempo, (2.0, 0.0), Activity { link_writes: 2000, ..busy }), [10, 30]);
        assert_eq!(settle(tempo, (0.14, 0.0), busy), [2, 0]);
        assert_eq!(settle(tempo, (0.1, 0.0), Activity { useful_rounds: 2, ..busy }), [0, 0]);
    }
}
