//! What the network between this node and one peer does to packets.
//!
//! CUBIC takes every lost packet for a full link, so at 0.1% of random loss it carries a few MB/s.
//! BBR ignores loss, so on a link that really is full it has a third of its packets dropped. All
//! connections to a peer therefore report their losses here, and follow one [`Verdict`]. A little
//! loss is taken for chance, and much for our own doing. `journal/ordinary-networks.md` has the
//! measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Losses are judged over periods of this length, which hold a round trip.
const PERIOD: Duration = Duration::from_millis(400);
/// A period in which more was lost shows a full link. Fewer packets than that prove nothing.
const FULL_SHARE: f64 = 0.03;
const FULL_PACKETS: u64 = 20;
/// How long we back off. It doubles for as long as the link turns out to be still full.
const FIRST_HOLD: Duration = Duration::from_secs(4);
const LONGEST_HOLD: Duration = Duration::from_secs(64);
/// A path that has lost nothing for so long is clean again.
const CLEAN_AFTER: Duration = Duration::from_secs(60);
/// Older packets count for less in [`Losses::recent_share`], by a factor of e in this time.
const MEMORY: Duration = Duration::from_secs(30);
/// Added to the packets that were sent, so that a quiet link's one loss is no large share.
const BENEFIT_OF_DOUBT_PACKETS: f64 = 2_000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing has been lost of late.
    Clean,
    /// It loses a few packets however little we send, so sending less would not help.
    Lossy,
    /// It is too small for what we send.
    Full,
}

/// Counts of packets that carried data.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Packets {
    pub sent: u64,
    /// Of those, the ones that were taken for lost, and so were sent again.
    pub lost: u64,
}

impl Packets {
    fn add(&mut self, more: Packets) {
        self.sent += more.sent;
        self.lost += more.lost;
    }
}

pub fn is_full(Packets { sent, lost }: Packets) -> bool {
    lost >= FULL_PACKETS && lost as f64 > FULL_SHARE * sent as f64
}

/// What this node has sent to one peer, and how much of it was lost.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Losses {
    /// The packets with data since the process started.
    pub sent_packets: u64,
    /// Those that had to be sent again.
    pub resent_packets: u64,
    /// Their share in about the last half minute, from 0 to 1.
    pub recent_share: f64,
}

pub struct Path(Mutex<State>);

struct State {
    total: Packets,
    /// The packets sent and lost up to `period_began`, each with the weight of its age.
    recent: (f64, f64),
    period: Packets,
    period_began: Instant,
    lost_at: Option<Instant>,
    hold: Option<Hold>,
}

/// The last time of backing off.
struct Hold {
    length: Duration,
    ends: Instant,
    /// The packets a second that got through while it was full.
    capacity: f64,
}

impl Path {
    pub fn new(now: Instant) -> Path {
        let (total, recent, period, lost_at, hold) = Default::default();
        Path(Mutex::new(State { total, recent, period, period_began: now, lost_at, hold }))
    }

    /// Takes what one connection has sent since its last report.
    pub fn report(&self, now: Instant, packets: Packets) -> Verdict {
        let mut state = self.0.lock();
        state.total.add(packets);
        state.period.add(packets);
        if packets.lost > 0 {
            state.lost_at = Some(now);
        }
        state.end_period_if_due(now);
        if state.hold.as_ref().is_some_and(|hold| now < hold.ends) {
            Verdict::Full
        } else if state.lost_at.is_some_and(|at| now - at < CLEAN_AFTER) {
            Verdict::Lossy
        } else {
            Verdict::Clean
        }
    }

    pub fn losses(&self, now: Instant) -> Losses {
        let mut state = self.0.lock();
        state.end_period_if_due(now);
        let (Packets { sent, lost }, recent) = (state.total, state.recent);
        let recent_share = recent.1 / (recent.0 + BENEFIT_OF_DOUBT_PACKETS);
        Losses { sent_packets: sent, resent_packets: lost, recent_share }
    }
}

impl State {
    fn end_period_if_due(&mut self, now: Instant) {
        let length = now - self.period_began;
        if length < PERIOD {
            return;
        }
        let Packets { sent, lost } = std::mem::take(&mut self.period);
        self.period_began = now;
        let kept = (-length.div_duration_f64(MEMORY)).exp();
        self.recent = (self.recent.0 * kept + sent as f64, self.recent.1 * kept + lost as f64);

        let carried = sent.saturating_sub(lost) as f64 / length.as_secs_f64();
        let is_full = is_full(Packets { sent, lost });
        match &mut self.hold {
            Some(hold) if now < hold.ends => {
                // Either the load has gone, or CUBIC is giving way to losses that are not ours.
                if !is_full && carried < hold.capacity / 3.0 {
                    self.hold = None;
                }
            }
            last if is_full => {
                let again = last.take().filter(|last| now - last.ends < LONGEST_HOLD);
                let length = again.map_or(FIRST_HOLD, |it| (2 * it.length).min(LONGEST_HOLD));
                *last = Some(Hold { length, ends: now + length, capacity: carried });
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::{Clean, Full, Lossy};
    use super::*;

    struct Reporter(Path, Instant);

    impl Reporter {
        fn new() -> Reporter {
            let now = Instant::now();
            Reporter(Path::new(now), now)
        }

        fn period(&mut self, sent: u64, lost: u64) -> Verdict {
            self.1 += PERIOD;
            self.0.report(self.1, Packets { sent, lost })
        }

        /// For how long periods like this one leave the verdict as it is.
        fn lasts(&mut self, verdict: Verdict, sent: u64, lost: u64) -> Duration {
            let began = self.1;
            while self.period(sent, lost) == verdict {}
            self.1 - began
        }
    }

    #[test]
    fn a_little_loss_is_chance_until_it_has_long_been_over() {
        let mut path = Reporter::new();
        assert_eq!(path.period(5_000, 0), Clean);
        for (sent, lost) in [(5_000, 1), (5_000, 100), (30, 10)] {
            assert_eq!(path.period(sent, lost), Lossy);
        }
        assert_eq!(path.lasts(Lossy, 5_000, 0), CLEAN_AFTER);
        assert_eq!(path.period(5_000, 0), Clean);
    }

    #[test]
    fn a_link_that_stays_full_is_tried_ever_more_seldom() {
        let mut path = Reporter::new();
        let holds_s = [(); 6].map(|()| {
            assert_eq!(path.period(5_000, 1_000), Full);
            path.lasts(Full, 4_000, 4).as_secs()
        });
        assert_eq!(holds_s, [4, 8, 16, 32, 64, 64]);
    }

    #[test]
    fn backing_off_ends_when_it_leaves_the_link_mostly_unused() {
        let mut path = Reporter::new();
        assert_eq!(path.period(5_000, 1_000), Full);
        assert_eq!(path.period(2_000, 2), Full);
        assert_eq!(path.period(1_000, 1), Lossy);
    }

    #[test]
    fn the_recent_share_follows_the_loss_and_makes_little_of_a_single_one() {
        let mut path = Reporter::new();
        path.period(10, 1);
        assert!(path.0.losses(path.1).recent_share < 0.001);
        (0..300).for_each(|_| _ = path.period(5_000, 50));
        let losses = path.0.losses(path.1);
        assert_eq!((losses.sent_packets, losses.resent_packets), (1_500_010, 15_001));
        assert!((0.0098..0.0102).contains(&losses.recent_share), "{losses:?}");
        (0..600).for_each(|_| _ = path.period(5_000, 0));
        assert!(path.0.losses(path.1).recent_share < 0.00001);
    }
}
