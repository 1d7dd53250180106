//! By when each of a connection's commands is answered, wherever it waits.
//!
//! A write's time counts from its arrival, as its [deadline](onetrip_protocol::deadline) does. A
//! read does no harm by being late, and must not fail for being far back in a pipeline that moves.
//! So its time counts from its arrival or from when its connection was last *served*, whichever is
//! later.
//!
//! A shard's sessions answer within a timeout of being given a command. That is soon enough unless
//! the command has waited in the gateway, which then gives it up by itself. This reads no clock.

use std::time::Duration;

use onetrip_driver::Uptime;

/// A command that has waited at the door for all but this part of its timeout would only run out of
/// time.
const LAST_PART: u32 = 4;
/// An answer may come so much after the timeout, since one that is on its way says more than ours.
const GRACE_PART: u32 = 20;
/// A load that has run out of time has failed. What its sender still holds is as old, though the
/// node cannot see that, so it does not wait again until it has been refused nothing for this part
/// of the timeout.
const FAILED_LOAD_PART: u32 = 10;
/// A client that has hung up may only have no more to send. So its command still waits out a short
/// fault, for this percentage of the timeout.
const HUNG_UP_PERCENT: u32 = 35;

/// A command, as far as its time goes.
#[derive(Clone, Copy)]
pub struct Timed {
    pub arrived_after: Uptime,
    pub writes: bool,
}

/// How a command stands as it is about to be sent.
#[derive(Debug, PartialEq)]
pub enum Standing {
    Prompt,
    /// The gateway must give it up in time. See [`Deadlines::give_up_at`].
    Late(Uptime),
    Overdue,
}

/// One for each connection.
pub struct Deadlines {
    served_at: Uptime,
    /// See [`FAILED_LOAD_PART`].
    load_failed_at: Option<Uptime>,
    has_hung_up: bool,
}

impl Deadlines {
    pub fn new(now: Uptime) -> Deadlines {
        Deadlines { served_at: now, load_failed_at: None, has_hung_up: false }
    }

    /// It has got an answer that is no refusal, or has had nothing to wait for but its own client.
    pub fn note_served(&mut self, now: Uptime) {
        self.served_at = now;
    }

    /// True if that is news.
    pub fn note_hang_up(&mut self) -> bool {
        !std::mem::replace(&mut self.has_hung_up, true)
    }

    fn since(&self, Timed { arrived_after, writes }: Timed) -> Uptime {
        if writes { arrived_after } else { arrived_after.max(self.served_at) }
    }

    /// Until when the command may wait at the [door](crate::door). One of unknown age may not.
    pub fn last_chance(&self, command: Option<Timed>, now: Uptime, timeout: Duration) -> Uptime {
        let Some(command) = command.filter(|_| !self.has_failed_load(now, timeout)) else {
            return now;
        };
        match self.has_hung_up {
            true => self.since(command) + timeout * HUNG_UP_PERCENT / 100,
            false => self.since(command) + (timeout - timeout / LAST_PART),
        }
    }

    /// The door has refused a command.
    pub fn note_refusal(&mut self, is_load: bool, now: Uptime, timeout: Duration) {
        if is_load || self.has_failed_load(now, timeout) {
            self.load_failed_at = Some(now);
        }
    }

    fn has_failed_load(&self, now: Uptime, timeout: Duration) -> bool {
        self.load_failed_at.is_some_and(|at| now < at + timeout / FAILED_LOAD_PART)
    }

    pub fn standing(&self, command: Timed, now: Uptime, timeout: Duration) -> Standing {
        let (since, grace) = (self.since(command), timeout / GRACE_PART);
        // A read that was held behind one that has just timed out still has the grace.
        let end = since + timeout + if command.writes { Duration::ZERO } else { grace };
        match now {
            _ if now >= end => Standing::Overdue,
            _ if now >= since + grace => Standing::Late(since + timeout + grace),
            _ => Standing::Prompt,
        }
    }

    /// When to give up a command that was [late](Standing::Late), and was then `due`.
    pub fn give_up_at(&self, due: Uptime, writes: bool, timeout: Duration) -> Uptime {
        if writes { due } else { due.max(self.served_at + timeout + timeout / GRACE_PART) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);
    const WAIT: Duration = Duration::from_millis(7_500);

    /// A connection, a write and a read that have arrived as it began, and the times since.
    fn start() -> (Deadlines, [Timed; 2], impl Fn(u64) -> Uptime) {
        let arrived_after = Uptime::now();
        let commands = [true, false].map(|writes| Timed { arrived_after, writes });
        (Deadlines::new(arrived_after), commands, move |ms| {
            arrived_after + Duration::from_millis(ms)
        })
    }

    /// How long each socketful of a pipeline waits for a shard that has no room. Each arrives so
    /// long after the last was refused. Its refusals may leave nothing under way, so that the
    /// connection no longer counts as a load.
    fn waits(is_load: bool, gap: Duration) -> [Duration; 4] {
        let mut now = Uptime::now();
        let mut deadlines = Deadlines::new(now);
        std::array::from_fn(|socketful| {
            let arrived_after = now + gap;
            let write = Timed { arrived_after, writes: true };
            now = deadlines.last_chance(Some(write), arrived_after, TIMEOUT);
            deadlines.note_refusal(is_load && socketful == 0, now, TIMEOUT);
            now - arrived_after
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
    fn a_writes_wait_counts_from_its_arrival_and_a_reads_from_the_last_answer() {
        let (mut deadlines, commands, at) = start();
        let last_chances = |deadlines: &Deadlines| {
            commands.map(|command| deadlines.last_chance(Some(command), at(7_000), TIMEOUT))
        };
        assert_eq!(last_chances(&deadlines), [at(7_500); 2]);
        assert_eq!(deadlines.last_chance(None, at(7_000), TIMEOUT), at(7_000));
        deadlines.note_served(at(6_000));
        assert_eq!(last_chances(&deadlines), [at(7_500), at(13_500)]);
        assert!(deadlines.note_hang_up() && !deadlines.note_hang_up());
        assert_eq!(last_chances(&deadlines), [at(3_500), at(9_500)]);
    }

    #[test]
    fn a_command_that_is_sent_late_gets_no_timeout_of_its_own() {
        use Standing::*;
        let (mut deadlines, commands, at) = start();
        let standings = |ms| commands.map(|it| deadlines.standing(it, at(ms), TIMEOUT));
        assert_eq!(standings(499), [Prompt, Prompt]);
        assert_eq!(standings(500), [Late(at(10_500)), Late(at(10_500))]);
        assert_eq!(standings(10_000), [Overdue, Late(at(10_500))]);
        assert_eq!(standings(10_500), [Overdue, Overdue]);
        deadlines.note_served(at(3_000));
        let ends = [true, false].map(|writes| deadlines.give_up_at(at(10_500), writes, TIMEOUT));
        assert_eq!(ends, [at(10_500), at(13_500)]);
    }
}
