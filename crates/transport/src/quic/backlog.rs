//! Since when the bytes that were written to a channel have waited to be acknowledged.
//!
//! The library takes megabytes at once, and tells only the sizes of the packets that are
//! acknowledged. Those include their headers and our parity, so the wait errs on the short side.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Writes within so long count as one.
const GRAIN: Duration = Duration::from_millis(20);
/// One round trip's losses may be an outage, after which the window is soon wide again.
const LEAST_EVIDENCE: Duration = Duration::from_millis(500);

/// How much a channel may send now.
pub struct Pace {
    pub window_bytes: u64,
    pub shrunk_at: Instant,
    pub round_trip: Duration,
}

#[derive(Default)]
pub struct Backlog {
    /// Oldest first, each with how much of it is left.
    writes: VecDeque<(Instant, u64)>,
    acked_bytes: u64,
}

impl Backlog {
    pub fn note_written(&mut self, now: Instant, bytes: usize) {
        match self.writes.back_mut().filter(|(at, _)| now - *at < GRAIN) {
            Some((_, left)) => *left += bytes as u64,
            None => self.writes.push_back((now, bytes as u64)),
        }
    }

    /// So much has been acknowledged in all.
    pub fn note_acked(&mut self, acked_bytes: u64) {
        let mut new_bytes = acked_bytes - std::mem::replace(&mut self.acked_bytes, acked_bytes);
        while let Some((_, bytes)) = self.writes.pop_front_if(|(_, left)| *left <= new_bytes) {
            new_bytes -= bytes;
        }
        self.writes.front_mut().into_iter().for_each(|(_, left)| *left -= new_bytes);
    }

    /// From the oldest write that is left until all will have arrived. It is zero unless losses
    /// have shrunk the window since that write, for a peer that is only slow to answer loses
    /// nothing.
    pub fn expected_wait(&self, now: Instant, pace: Pace) -> Duration {
        let is_held_up = |at: &Instant| pace.shrunk_at > *at && now - *at >= LEAST_EVIDENCE;
        let Some(oldest) = self.writes.front().map(|it| it.0).filter(is_held_up) else {
            return Duration::ZERO;
        };
        let left_bytes: u64 = self.writes.iter().map(|it| it.1).sum();
        now - oldest + pace.round_trip * (left_bytes / pace.window_bytes) as u32
    }
}

#[test]
fn a_burst_that_trickles_out_is_known_to_take_long_only_once_packets_are_lost() {
    let (mut backlog, began, ms) = (Backlog::default(), Instant::now(), Duration::from_millis);
    let wait_ms = |backlog: &Backlog, now_ms, shrunk_ms| {
        let pace =
            Pace { window_bytes: 50_000, shrunk_at: began + ms(shrunk_ms), round_trip: ms(100) };
        backlog.expected_wait(began + ms(now_ms), pace).as_millis()
    };
    // What was acknowledged before a write is no part of it.
    backlog.note_acked(9_000_000);
    backlog.note_written(began + ms(100), 4_000_000);
    backlog.note_written(began + ms(300), 100);
    backlog.note_acked(9_200_000);
    assert_eq!([wait_ms(&backlog, 400, 300), wait_ms(&backlog, 9_000, 0)], [0, 0]);
    assert_eq!(wait_ms(&backlog, 700, 300), 600 + 7_600);
    backlog.note_acked(13_000_000);
    assert_eq!(wait_ms(&backlog, 900, 400), 600);
    backlog.note_acked(13_000_100);
    assert_eq!(wait_ms(&backlog, 9_000, 400), 0);
}
