//! How long ago a connection's commands may have arrived.
//!
//! A write's [deadline](onetrip_protocol::deadline) counts from its arrival, not from when it is
//! read. It may have lain in its socket for any length of time, while the process was paused or the
//! connection waited for earlier replies. The kernel does not say for how long, so we keep the
//! latest time at which it is known not to have been there.

use std::collections::VecDeque;
use std::time::Duration;

use onetrip_driver::{Client, Uptime};

/// The kernel is asked for a better bound on a busy connection's input once the last is older
/// than this fraction of a long wait.
const MARKS_IN_A_LONG_WAIT: u32 = 20;
/// So little input has not filled a socket, so none was held back on the sender's side.
const SURELY_FITS_BYTES: u64 = 8 << 10;

/// Input that has waited for longer may cost its connection. See [`Arrival::begin_turn`].
pub fn long_wait(client: &Client) -> Duration {
    Duration::from_millis(client.grace_ms() / 2).min(client.request_timeout())
}

/// What is known of one connection's input.
pub struct Arrival {
    /// The next command arrived after this.
    after: Uptime,
    /// Its thread has watched the socket since then. Until the thread has looked at it once, a read
    /// finds nothing, whatever the socket holds.
    accepted: Uptime,
    /// What lies beyond so many bytes arrived after that time. Both rise from mark to mark.
    marks: VecDeque<(u64, Uptime)>,
    /// The last turn ended for lack of input.
    is_starved: bool,
    parsed_bytes: u64,
    read_bytes: u64,
    /// How much of what was last read may have waited for longer than `long_wait`.
    stale_bytes: u64,
    long_wait: Duration,
}

impl Arrival {
    pub fn new(connected: Uptime, accepted: Uptime, long_wait: Duration) -> Arrival {
        Arrival {
            after: connected,
            accepted,
            marks: VecDeque::new(),
            is_starved: false,
            parsed_bytes: 0,
            read_bytes: 0,
            stale_bytes: 0,
            long_wait,
        }
    }

    /// Begins a turn, and returns a time before which none of its commands had arrived. There is
    /// none if the socket may have been full for long. What comes later may then have waited just
    /// as long in the sender's kernel, which goes on sending even if the application has hung up.
    ///
    /// `empty_until` is the socket's [`Watch::empty_until`](crate::pulse::Watch::empty_until).
    pub fn begin_turn(&mut self, empty_until: Option<Uptime>) -> Option<Uptime> {
        if self.stale_bytes > SURELY_FITS_BYTES {
            return None;
        }
        while let Some((_, at)) = self.marks.pop_front_if(|(end, _)| self.parsed_bytes >= *end) {
            self.after = self.after.max(at);
        }
        if let Some(seen) = empty_until.filter(|&seen| self.is_starved && seen >= self.accepted) {
            self.after = self.after.max(seen);
            self.marks.clear();
        }
        Some(self.after)
    }

    /// Ends a turn. The counts are totals, and `unread_bytes` bounds what the socket still holds.
    pub fn end_turn(
        &mut self,
        now: Uptime,
        (parsed_bytes, read_bytes): (u64, u64),
        is_starved: bool,
        unread_bytes: impl FnOnce() -> u64,
    ) {
        let new_bytes = read_bytes - std::mem::replace(&mut self.read_bytes, read_bytes);
        if now > self.after + self.long_wait {
            self.stale_bytes += new_bytes;
        } else {
            self.stale_bytes = 0;
        }
        (self.parsed_bytes, self.is_starved) = (parsed_bytes, is_starved);
        let gap = self.long_wait / MARKS_IN_A_LONG_WAIT;
        if !is_starved && now > self.after + gap {
            // An earlier bound may have been loose, and would take a slow connection long to reach.
            let end = read_bytes + unread_bytes();
            let count = self.marks.len();
            while self.marks.pop_back_if(|(earlier_end, _)| end <= *earlier_end).is_some() {}
            let is_due = self.marks.back().is_none_or(|&(_, at)| now > at + gap);
            if self.marks.len() < count || is_due && count < MARKS_IN_A_LONG_WAIT as usize {
                self.marks.push_back((end, now));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start() -> (Arrival, impl Fn(u64) -> Uptime) {
        let start = Uptime::now();
        (Arrival::new(start, start, Duration::from_secs(30)), move |s| {
            start + Duration::from_secs(s)
        })
    }

    #[test]
    fn input_is_as_old_as_the_last_time_that_it_was_known_to_be_absent() {
        let (mut arrival, at) = start();
        arrival.end_turn(at(0), (0, 0), true, || 0);
        assert_eq!(arrival.begin_turn(Some(at(100))), Some(at(100)));

        // It waits for its replies, with 500 bytes unread, and so does not notice new input.
        arrival.end_turn(at(102), (1_000, 1_000), false, || 500);
        assert_eq!(arrival.begin_turn(Some(at(110))), Some(at(100)));
        arrival.end_turn(at(110), (1_400, 1_400), false, || 9_000);
        assert_eq!(arrival.begin_turn(Some(at(111))), Some(at(100)));
        arrival.end_turn(at(111), (1_500, 1_500), false, || 9_000);
        assert_eq!(arrival.begin_turn(Some(at(112))), Some(at(102)));
    }

    #[test]
    fn a_loose_bound_on_the_unread_input_gives_way_to_a_tighter_one() {
        let (mut arrival, at) = start();
        arrival.end_turn(at(2), (100, 100), false, || 20_000);
        arrival.end_turn(at(3), (200, 200), false, || 100);
        assert_eq!(arrival.begin_turn(Some(at(4))), Some(at(0)));
        arrival.end_turn(at(4), (300, 300), false, || 20_000);
        assert_eq!(arrival.begin_turn(Some(at(5))), Some(at(3)));
    }

    #[test]
    fn a_steady_backlog_is_not_taken_for_much_older_than_it_is() {
        let (mut arrival, at) = start();
        for now in 1..100 {
            arrival.end_turn(at(now), (100 * now, 100 * now), false, || 1_000);
            assert!(
                at(now) - arrival.begin_turn(Some(at(now))).unwrap() <= Duration::from_secs(12)
            );
        }
    }

    #[test]
    fn input_that_waited_to_be_accepted_is_old_though_the_first_read_misses_it() {
        let (_, at) = start();
        let mut arrival = Arrival::new(at(0), at(700), Duration::from_secs(30));
        assert_eq!(arrival.begin_turn(Some(at(699))), Some(at(0)));
        arrival.end_turn(at(700), (0, 0), true, || 100);
        assert_eq!(arrival.begin_turn(Some(at(699))), Some(at(0)));
        arrival.end_turn(at(700), (100, 100), true, || 0);
        assert_eq!(arrival.begin_turn(Some(at(701))), Some(at(701)));
    }

    #[test]
    fn nothing_is_known_of_what_follows_much_stale_input() {
        for (bytes, is_known) in [(100, true), (100_000, false)] {
            let (mut arrival, at) = start();
            assert_eq!(arrival.begin_turn(Some(at(0))), Some(at(0)));
            arrival.end_turn(at(700), (bytes, bytes), true, || 0);
            for now in [701, 702] {
                assert_eq!(arrival.begin_turn(Some(at(now))), is_known.then(|| at(now)));
                arrival.end_turn(at(now), (bytes, bytes), true, || 0);
            }
        }
    }
}
