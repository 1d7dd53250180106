//! What holds some requests back for the sake of the others.
//!
//! - [`rate_limiter`] spaces out the requests that cost the thread much.
//! - [`bulk`] slows a bulk load to the pace of the slowest follower.
//! - [`Throttles::would_bloat`] refuses writes that would grow the replicated state without bound.

mod bulk;
mod rate_limiter;

use self::bulk::BulkThrottle;
use self::rate_limiter::RateLimiter;
use crate::ids::{Index, Now, RequestId, SessionId};
use crate::message::{Class, Request};
use crate::replica::Core;
use crate::replica::leader::parked::{Blocker, Parked};
use crate::replica::leader::tail::Tail;

/// The state notes which replies are in cells as runs of consecutive writes. Beyond this many runs
/// in all, a session that has more than [`FREE_RUNS`] may leave no further gaps.
const MAX_RUNS: usize = 32_768;
const FREE_RUNS: usize = 4;
/// An honest client's date may be this far ahead of its leader's.
const DATES_DIFFER_BY_MS: u64 = 6_000;

/// One shard's throttles.
#[derive(Default)]
pub struct Throttles {
    pub(super) costly: RateLimiter,
    pub(super) bulk: BulkThrottle,
    refuses_unborn_sessions: bool,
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

    /// Sets whether to refuse new sessions that claim to be born in the future.
    pub fn refuse_unborn_sessions(&mut self, refuses: bool) {
        self.refuses_unborn_sessions = refuses;
    }

    /// Whether a new write would grow a part of the state that is full. Honest clients alone never
    /// bring that about.
    pub fn would_bloat(
        &self,
        core: &Core,
        tail: &Tail,
        now: Now,
        request: &Request,
        class: Class,
    ) -> bool {
        let (id, state) = (request.id, tail.state());
        let leaves_gap = || {
            id.seq > request.completed_below && state.is_new(RequestId { seq: id.seq - 1, ..id })
        };
        state.runs() > MAX_RUNS && state.runs_of(id.session) > FREE_RUNS && leaves_gap()
            || self.refuses_session(core, tail, now, id.session, class)
    }

    /// Whether the session is new, and one too many of those that cannot be forgotten yet, or of
    /// those that readers may begin.
    pub fn refuses_session(
        &self,
        core: &Core,
        tail: &Tail,
        now: Now,
        session: SessionId,
        class: Class,
    ) -> bool {
        let is_unborn = || session.born_ms > tail.session_date_ms(now) + DATES_DIFFER_BY_MS;
        let is_crowded = || tail.state().sessions().len() >= core.settings.bounds.readers_sessions;
        (self.refuses_unborn_sessions && is_unborn() || class == Class::Readers && is_crowded())
            && !tail.state().knows(session)
    }
}
