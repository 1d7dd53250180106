//! Refuses commands that a network thread is too far behind to start.
//!
//! The client's admission sees only what has been submitted to it. When the gateway's own thread is
//! what is short, commands wait before that, in their sockets, and would go on being served seconds
//! late long after the overload had ended. So once input has waited for long, the thread refuses
//! whatever has gone stale, which costs a fraction of serving it. Each connection is first served
//! its share of every pass, so the thread never does nothing but refuse.

use std::time::Duration;

use onetrip_driver::Uptime;

/// Shedding begins when input has waited this long. A pause or a burst leaves less, and costs only
/// waiting.
const BEGINS_AFTER: Duration = Duration::from_millis(1500);
/// From then on input is stale after this long,
const STALE_AFTER: Duration = Duration::from_millis(60);
/// until none has been for this long.
const ENDS_AFTER: Duration = Duration::from_secs(1);
/// A few connections with endless input are a bulk load. They delay nobody else, and TCP slows them
/// down.
const LEAST_QUEUED: usize = 32;

/// The input that a connection had to leave waiting at the end of one of its turns.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// All of it had arrived by then.
    pub since: Uptime,
    /// Where it ends, among all the bytes that the connection has received.
    pub end_bytes: u64,
}

/// One for each network thread.
#[derive(Default)]
pub struct Shedder {
    shedding_until: Option<Uptime>,
}

impl Shedder {
    /// Whether what is left of `backlog` should be refused, while `queued` connections wait for the
    /// thread.
    pub fn is_stale(&mut self, now: Uptime, backlog: Backlog, queued: usize) -> bool {
        let is_shedding = self.shedding_until.is_some_and(|until| now < until);
        let limit = if is_shedding { STALE_AFTER } else { BEGINS_AFTER };
        let is_stale = queued >= LEAST_QUEUED && now >= backlog.since + limit;
        if is_stale {
            self.shedding_until = Some(now + ENDS_AFTER);
        }
        is_stale
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_wait_of_many_connections_starts_it_and_calm_ends_it() {
        let (start, mut shedder) = (Uptime::now(), Shedder::default());
        let mut is_stale = |now_ms: u64, waited_ms: u64, queued: usize| {
            let at = |ms| start + Duration::from_millis(ms);
            shedder.is_stale(
                at(now_ms),
                Backlog { since: at(now_ms - waited_ms), end_bytes: 0 },
                queued,
            )
        };
        assert!(!is_stale(10_000, 1_000, 500));
        assert!(!is_stale(10_000, 9_000, 4));
        assert!(is_stale(11_000, 2_000, 500));
        assert!(!is_stale(11_500, 50, 500));
        assert!(is_stale(11_900, 200, 500));
        assert!(is_stale(12_800, 200, 500));
        assert!(!is_stale(14_000, 1_000, 500));
    }
}
