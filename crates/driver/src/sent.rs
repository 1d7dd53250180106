//! The time from which a command's [deadline](onetrip_protocol::deadline) counts.

use onetrip_pacing::Uptime;

/// The earliest time at which a command may have been asked for.
///
/// A write cannot be submitted without one. A request may have lain in a paused node for any length
/// of time, so whatever is written on its behalf must carry the request's own, however much later
/// that is. Otherwise it could undo what its caller did after giving it up.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    time: Uptime,
    pub(crate) latest_deadline: Option<Uptime>,
}

impl Sent {
    /// For a request that is known not to have reached this machine before `time`.
    pub fn after(time: Uptime) -> Sent {
        Sent { time, latest_deadline: None }
    }

    /// For a read, or for a write that no caller's giving up can make wrong.
    pub fn own_work() -> Sent {
        Sent::after(Uptime::now())
    }

    /// Has its deadline come no later than this, whatever the timeout.
    pub fn until(self, latest_deadline: Option<Uptime>) -> Sent {
        Sent {
            latest_deadline: latest_deadline.into_iter().chain(self.latest_deadline).min(),
            ..self
        }
    }

    /// The time itself.
    pub fn time(self) -> Uptime {
        self.time
    }
}
