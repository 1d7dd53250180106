//! For how long an attempt may be decided on the values that it has locked.
//!
//! A write that a new leader finds behind a lock is replayed after that attempt, which must then
//! be decided before the write's [deadline](crate::deadline). Its id tells the locks' leaders how
//! long it may take, and they keep writes with earlier deadlines off the fast path. An attempt that
//! takes longer has its decision refused, and its jobs start again.

use super::Attempt;
use crate::deadline::NEVER_US;
use crate::remote_clock::less_drift_us;
use crate::sabotage::{Break, broken};
use crate::transaction::Coordinator;

/// An attempt that may have to wait gets this long, if the timeout allows. That is about what a
/// lock resolver gives it.
const LEAST_FOR_WAITING_US: u64 = 2_000_000;

impl<T> Coordinator<T> {
    /// The life that an attempt asks for. A cutoff is usually five eighths of the timeout ahead or
    /// more, so that much costs plain writes nothing. But of a short timeout it is too little for
    /// a turn at contended keys, or for steps that are taken one by one.
    pub(super) fn life_ms(&self, attempt: &Attempt, is_early: bool) -> u64 {
        let lead_us = self.settings.lead_for_leases_us();
        let usable_us = self.settings.give_up_after_us - lead_us;
        let (usual_us, least_us) = (usable_us / 8 * 5, LEAST_FOR_WAITING_US.min(usable_us));
        let mut locked = attempt.locked_parts().flat_map(|(_, part)| &part.keys);
        let may_wait = least_us > usual_us
            && (!is_early || !attempt.is_first_try || locked.any(|it| !self.hot_keys.is_cool(it)));
        (lead_us + if may_wait { least_us } else { usual_us }) / 1000
    }
}

impl Attempt {
    /// Call this before any step is sent. No write is replayed behind the lock on a whole shard.
    pub(super) fn state_life(&mut self, life_ms: u64) {
        if !self.locks_shards && self.locked_parts().next().is_some() {
            self.id = self.id.with_life(life_ms);
        }
    }

    /// When its life ends. Each leader counts that from a later moment, on a clock of its own.
    pub(super) fn end_us(&self) -> u64 {
        match self.id.life_ms() {
            _ if broken(Break::DecisionOutlivesLocks) => NEVER_US,
            0 => NEVER_US,
            life_ms => self.began_us + less_drift_us(life_ms * 1000),
        }
    }
}
