//! Keeps a warning that others can cause at will from filling the log.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const LINES_A_PERIOD: u32 = 20;
const PERIOD: Duration = Duration::from_secs(10);

/// Lets through the first few warnings of one kind in each period, and counts the rest.
#[derive(Default)]
pub struct LogLimiter(Mutex<State>);

#[derive(Default)]
struct State {
    period_ends: Option<Instant>,
    lines_left: u32,
    left_out: u64,
}

impl LogLimiter {
    /// `None` if this warning is to be left out. Otherwise how many were since the last one.
    pub fn admit(&self, now: Instant) -> Option<u64> {
        let mut state = self.0.lock();
        if state.period_ends.is_none_or(|end| end <= now) {
            (state.period_ends, state.lines_left) = (Some(now + PERIOD), LINES_A_PERIOD);
        }
        if state.lines_left == 0 {
            state.left_out += 1;
            return None;
        }
        state.lines_left -= 1;
        Some(std::mem::take(&mut state.left_out))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_warning_of_the_next_period_counts_those_left_out() {
        let (limiter, start) = (LogLimiter::default(), Instant::now());
        assert_eq!(Vec::from_iter((0..100).filter_map(|_| limiter.admit(start))), [0; 20]);
        assert_eq!([(); 2].map(|()| limiter.admit(start + PERIOD)), [Some(80), Some(0)]);
    }
}
