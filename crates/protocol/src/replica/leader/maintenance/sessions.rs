//! Ends the sessions that are stuck, idle or too many.
//!
//! A *closed* session runs no further writes. A *forgotten* one is gone from the state, and the
//! state's horizon moves past its birth, so that it cannot pass for a new one. A repeat in it is
//! then refused. So forgetting can cost a client an answer, but never runs a write twice.
//!
//! A gateway that has yet to learn the cluster's time may date a session in the future. That cannot
//! be forgotten yet, or the horizon would shut out every other client. It is *retired* instead,
//! which keeps only its name.

use crate::entry::Op;
use crate::ids::{Index, Now, SessionId};
use crate::message::Class;
use crate::replica::Core;
use crate::replica::leader::parked::{Blocker, Parked};
use crate::replica::leader::tail::Tail;
use crate::state::MAX_SESSIONS;

/// What the leader needs to tell a dead client from a slow one.
pub struct SessionCleanup {
    /// Sessions that have not been used since this entry are forgotten at `forget_at_us`.
    idle_since: Index,
    forget_at_us: u64,
    /// When the log last had no room for background work, and so perhaps none for writes.
    overloaded_at_us: u64,
}

impl SessionCleanup {
    /// Starts to time all sessions from now.
    pub fn new(core: &Core, now: Now) -> SessionCleanup {
        let forget_at_us = end_of_ttl_us(core, now);
        SessionCleanup { idle_since: core.committed.index, forget_at_us, overloaded_at_us: 0 }
    }

    /// Notes that we may be refusing writes, so that a missing one is no sign of a dead client.
    pub fn note_overload(&mut self, now: Now) {
        self.overloaded_at_us = now.mono_us;
    }

    /// Closes each session whose parked writes have long waited for an earlier one, and forgets
    /// those that have been idle for their time to live. Other work that is stuck is tried again.
    pub fn end_stuck_and_idle(
        &mut self,
        core: &mut Core,
        now: Now,
        tail: &mut Tail,
        parked: &mut Parked,
    ) {
        let mut ops = Vec::new();
        let before_us = now.mono_us.saturating_sub(core.settings.hold_timeout_us);
        let stuck =
            if self.overloaded_at_us < before_us { parked.stuck(before_us) } else { Vec::new() };
        let refused = parked.refused_since(before_us);
        for blocker in stuck {
            // A live client would have sent the missing write again by now. Refusing only those
            // that wait for it would let it overtake them later, so the whole session ends.
            if let Blocker::Write(missing) = blocker
                && tail.state().is_new(missing)
            {
                // The client may have sent it, when we had no room to park it.
                if refused.contains(&missing.session) {
                    continue;
                }
                // Closing a session adds it to the state. A reader's work is refused once woken.
                let is_one_too_many = tail.state().sessions().len() + ops.len()
                    >= core.settings.bounds.readers_sessions
                    && !tail.state().knows(missing.session)
                    && parked.oldest(&blocker).is_some_and(|work| work.class() == Class::Readers);
                ops.extend((!is_one_too_many).then_some(Op::CloseSession(missing.session)));
            }
            match blocker {
                // A write that is refused is not logged, and so wakes none of those that follow it.
                Blocker::Write(missing) => parked.wake_session(missing.session),
                _ => parked.wake(&blocker),
            }
        }
        if now.mono_us >= self.forget_at_us {
            // Forgetting a young session would move the horizon past others that are about to be
            // used.
            let date_ms = tail.session_date_ms(now);
            let born_before_ms = date_ms.saturating_sub(core.settings.session_ttl_ms);
            for id in tail.state().sessions_unused_since(self.idle_since) {
                if id.born_ms < born_before_ms {
                    ops.push(Op::ForgetSession(id));
                } else if id.born_ms > date_ms && !tail.state().is_retired(id) {
                    ops.push(Op::RetireSession(id));
                }
            }
            (self.idle_since, self.forget_at_us) = (core.committed.index, end_of_ttl_us(core, now));
        }
        ops.dedup();
        for op in ops {
            tail.log(core, op);
            tail.close_by(core, now, 0);
        }
    }
}

/// Forgets the sessions that were used least recently, if there are too many.
pub fn forget_excess(core: &Core, now: Now, tail: &mut Tail) {
    let state = tail.state();
    if state.sessions().len() <= MAX_SESSIONS {
        return;
    }
    // Forgetting an unborn one would move the horizon past every other client's next session.
    let date_ms = tail.session_date_ms(now);
    let is_born = |(_, id): &(Index, SessionId)| id.born_ms < date_ms;
    let born_count = state.sessions().filter(is_born).count();
    if born_count > MAX_SESSIONS {
        let mut born: Vec<_> = state.sessions().filter(is_born).collect();
        let (oldest, ..) = born.select_nth_unstable(born_count - MAX_SESSIONS / 8 * 7);
        oldest.iter().for_each(|&(_, id)| tail.log(core, Op::ForgetSession(id)));
    }
}

fn end_of_ttl_us(core: &Core, now: Now) -> u64 {
    now.mono_us.saturating_add(core.settings.session_ttl_ms.saturating_mul(1000))
}
