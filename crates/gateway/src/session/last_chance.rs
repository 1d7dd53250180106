//! Until when a write whose client may not repeat it waits at the [door](crate::door).

use std::time::Duration;

use onetrip_driver::Uptime;

/// A write that has waited for all but this part of its timeout would only run out of time.
const LAST_PART: u32 = 4;
/// A load that has run out of time has failed. What its sender still holds is as old, though the
/// node cannot see that, so it does not wait again until it has been refused nothing for this long.
const FAILED_LOAD_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LastChance {
    /// See [`FAILED_LOAD_FOR`].
    load_failed_at: Option<Uptime>,
}

impl LastChance {
    /// That of the connection's next write, which came after `arrived_after` if that is known.
    pub fn at(&self, now: Uptime, arrived_after: Option<Uptime>, timeout: Duration) -> Uptime {
        let after = arrived_after.filter(|_| !self.has_failed_load(now));
        after.map_or(now, |after| after + (timeout - timeout / LAST_PART))
    }

    pub fn note_refusal(&mut self, now: Uptime, is_load: bool) {
        if is_load || self.has_failed_load(now) {
            self.load_failed_at = Some(now);
        }
    }

    fn has_failed_load(&self, now: Uptime) -> bool {
        self.load_failed_at.is_some_and(|at| now < at + FAILED_LOAD_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);
    const WAIT: Duration = Duration::from_millis(7_500);

    /// How long each socketful of a pipeline waits for a shard that has no room. Each arrives so
    /// long after the last was refused. Its refusals may leave nothing under way, so that the
    /// connection no longer counts as a load.
    fn waits(is_load: bool, gap: Duration) -> [Duration; 4] {
        let (mut last_chance, mut now) = (LastChance::default(), Uptime::now());
        std::array::from_fn(|socketful| {
            let arrived = now + gap;
            now = last_chance.at(arrived, Some(arrived), TIMEOUT);
            last_chance.note_refusal(now, is_load && socketful == 0);
            now - arrived
        })
    }

    #[test]
    fn a_load_that_is_several_times_what_its_socket_holds_waits_only_once() {
        let (gap, none) = (Duration::from_millis(999), Duration::ZERO);
        assert_eq!(waits(true, gap), [WAIT, none, none, none]);
        assert_eq!(waits(true, Duration::from_secs(1)), [WAIT; 4], "each is a new load");
        assert_eq!(waits(false, gap), [WAIT; 4]);
    }

    #[test]
    fn a_writes_wait_counts_from_its_arrival_and_ends_before_its_deadline() {
        let (last_chance, arrived) = (LastChance::default(), Uptime::now());
        let now = arrived + Duration::from_secs(7);
        assert_eq!(last_chance.at(now, Some(arrived), TIMEOUT), arrived + WAIT);
        assert_eq!(last_chance.at(now, None, TIMEOUT), now);
    }
}
