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
/// A round grows by the share of time that threads wait for cores, and by so many times its square.
/// Some waiting is usual, but much of it means that only larger batches can carry the load.
const CROWDING_WEIGHT: f32 = 5.0;
/// A crowded machine, or a node with many busy links, gathers for up to so many batch intervals,
const MOST_INTERVALS: f32 = 2.5;
/// but an interval is not stretched beyond this.
const MOST_STRETCHED: Duration = Duration::from_millis(10);
/// A node of a large cluster has dozens of busy links, and a packet costs its network as much as
/// several requests do. So beyond this many writes a second, links skip rounds.
const LINK_WRITES_PER_S: f32 = 12_000.0;
/// The more links share those writes, the less each write carries. So their number falls as the
/// links' interval grows, and would be half at this one.
const HALF_THE_WRITES_AT: Duration = Duration::from_millis(8);
/// More rounds than this between two writes to a link would gain a request little.
const ROUNDS_A_LINK_WRITE: u32 = 2;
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
        let crowding = load.waiting + CROWDING_WEIGHT * load.waiting.powi(2);
        let part = ((load.running / 2.0).min(USUAL_PART) + crowding).max(ROUNDS_UNTIL);
        let longest =
            batch_interval.mul_f32(MOST_INTERVALS).min(MOST_STRETCHED).max(batch_interval);
        let allowed =
            LINK_WRITES_PER_S / (1.0 + self.link_interval.div_duration_f32(HALF_THE_WRITES_AT));
        let excess = activity.link_writes as f32 / load.elapsed.as_secs_f32() / allowed;
        let interval = self.link_interval.max(LEAST_LINK_INTERVAL).mul_f32(excess.min(2.0));
        self.link_interval = interval.min(longest);
        self.round =
            batch_interval.mul_f32(part).clamp(self.link_interval / ROUNDS_A_LINK_WRITE, longest);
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
        assert_eq!(settle(tempo, (2.0, 0.2), busy), [22, 0]);
        assert_eq!(settle(tempo, (2.0, 0.9), busy), [75, 0]);
        assert_eq!(settle(tempo, (2.0, 0.0), Activity { link_writes: 2000, ..busy }), [38, 75]);
        assert_eq!(settle(tempo, (0.14, 0.0), busy), [2, 0]);
        assert_eq!(settle(tempo, (0.1, 0.0), Activity { useful_rounds: 2, ..busy }), [0, 0]);
    }
}
