//! One direction of the link between two regions: its delay, its losses and its bottleneck.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rand::prelude::*;

use super::run::Run;

/// What a link does to packets, beside delaying them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    /// Each packet is lost by itself, with this chance.
    pub loss_percent: f64,
    pub bottleneck: Option<Bottleneck>,
}

/// It drops the packets that would wait for longer than `queue`.
#[derive(Clone, Copy, Debug)]
pub struct Bottleneck {
    pub mbit_per_s: f64,
    pub queue: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    pub packets: u64,
    /// Of those, the ones that were lost by chance, and those that found no room.
    pub lost: u64,
    pub overflowed: u64,
    /// Of the rest.
    pub bytes: u64,
}

pub(super) struct Path {
    pub conditions: Conditions,
    pub counts: Counts,
    delay: Duration,
    /// No packet overtakes another when this falls.
    pub extra_delay: Duration,
    /// When the bottleneck will have passed all that it has taken.
    free_at: Instant,
    /// Each with the time of its arrival.
    runs: VecDeque<(Instant, Vec<u8>)>,
}

impl Path {
    pub fn new(delay: Duration, now: Instant) -> Path {
        let (conditions, counts, extra_delay, runs) = Default::default();
        Path { conditions, counts, delay, extra_delay, free_at: now, runs }
    }

    pub fn send(&mut self, run: &Run, now: Instant, rng: &mut impl Rng) {
        let parts = run.thinned(|bytes| self.survives(bytes, now, rng));
        let due = self.free_at.max(now) + self.delay + self.extra_delay;
        self.runs.extend(parts.into_iter().map(|part| (due, part)));
    }

    fn survives(&mut self, bytes: usize, now: Instant, rng: &mut impl Rng) -> bool {
        self.counts.packets += 1;
        if rng.random::<f64>() * 100.0 < self.conditions.loss_percent {
            self.counts.lost += 1;
            return false;
        }
        if let Some(Bottleneck { mbit_per_s, queue }) = self.conditions.bottleneck {
            if self.free_at > now + queue {
                self.counts.overflowed += 1;
                return false;
            }
            let passing = Duration::from_secs_f64(bytes as f64 * 8e-6 / mbit_per_s);
            self.free_at = self.free_at.max(now) + passing;
        }
        self.counts.bytes += bytes as u64;
        true
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.runs.front().map(|&(due, _)| due)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<(Instant, Vec<u8>)> {
        self.runs.pop_front_if(|(due, _)| *due <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::super::run::PREFIX_BYTES;
    use super::*;

    /// Sends packets of 1,250 bytes at one instant, and says after how many ms each arrives.
    fn burst(packets: usize, conditions: Conditions) -> (Counts, Vec<u128>) {
        let (now, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
        let mut path = Path { conditions, ..Path::new(Duration::from_millis(45), now) };
        let packet = [&[0; PREFIX_BYTES][..], &[0x45; 1250]].concat();
        (0..packets).for_each(|_| path.send(&Run::new(&packet).unwrap(), now, &mut rng));
        assert!(path.pop_due(now + Duration::from_millis(44)).is_none());
        let arrivals = std::iter::from_fn(|| path.pop_due(now + Duration::from_secs(1)));
        let arrivals = arrivals.map(|(due, _)| (due - now).as_millis()).collect();
        (path.counts, arrivals)
    }

    #[test]
    fn a_lossy_path_loses_its_share_and_delays_the_rest_alike() {
        let (counts, arrivals) = burst(20_000, Conditions { loss_percent: 1.0, bottleneck: None });
        assert!((160..240).contains(&counts.lost), "{counts:?}");
        assert_eq!(arrivals, vec![45; 20_000 - counts.lost as usize]);
    }

    #[test]
    fn a_bottleneck_spaces_packets_out_and_drops_what_its_queue_cannot_hold() {
        let bottleneck = Some(Bottleneck { mbit_per_s: 1.0, queue: Duration::from_millis(25) });
        let (counts, arrivals) = burst(5, Conditions { loss_percent: 0.0, bottleneck });
        assert_eq!(counts, Counts { packets: 5, lost: 0, overflowed: 2, bytes: 3750 });
        assert_eq!(arrivals, [55, 65, 75]);
    }
}
