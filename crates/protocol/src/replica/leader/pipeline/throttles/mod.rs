//! What holds some requests back for the sake of the others.
//!
//! - [`rate_limiter`] spaces out the requests that cost the thread much.
//! - [`bulk`] slows a bulk load to the pace of the slowest follower.
//! - [`refuses_session`] keeps read-only users from filling the replicated state.

mod bulk;
mod rate_limiter;

use self::bulk::BulkThrottle;
pub use self::rate_limiter::RateLimiter;
use super::waiters::Holds;
use crate::ids::{Index, Now, SessionId};
use crate::message::Class;
use crate::replica::Core;
use crate::replica::leader::parked::{Blocker, Parked};
use crate::replica::leader::tail::Tail;
use crate::spare::Spender;

/// One shard's throttles.
#[derive(Default)]
pub struct Throttles {
    pub(super) costly: RateLimiter,
    pub(super) bulk: BulkThrottle,
    pub(super) holds: Holds,
    /// Of the room that nearly full disks can spare: for reads, and for removals.
    pub(super) spenders: [Spender; 2],
}

impl Throttles {
    /// Wakes the requests that are tried again at each tick. `slowest` is how much of the log the
    /// slowest working follower has.
    pub fn tick(&mut self, core: &Core, now: Now, slowest: Option<Index>, parked: &mut Parked) {
        let lag_bytes = slowest.map_or(0, |index| core.raft.log().stored_bytes_after(index));
        self.bulk.tick(&core.settings, now, lag_bytes);
        if !self.bulk.is_holding() {
            parked.wake(&Blocker::Follower);
        }
        parked.wake(&Blocker::Room);
        self.holds.tick(now);
        parked.wake(&Blocker::Waiters);
        parked.give_up_readers_decisions(&core.settings, now);
    }

    /// Whether a bulk load is being held until a follower has gained ground.
    pub fn waits_for_follower(&self) -> bool {
        self.bulk.is_holding()
    }

    /// When the rate limiter should be asked again.
    pub fn due_us(&self) -> Option<u64> {
        self.costly.due_us()
    }
}

/// Whether the session is new, and one too many of those that readers may begin.
pub fn refuses_session(core: &Core, tail: &Tail, session: SessionId, class: Class) -> bool {
    class == Class::Readers
        && tail.state().sessions().len() >= core.settings.bounds.readers_sessions
        && !tail.state().knows(session)
}
