//! When a leader may give up its term, so that the next can [welcome](crate::replica::roll_call) a
//! replica that has restarted.
//!
//! A new term closes the fast path until its barrier is committed. So a leader first proves that
//! the log moves, by committing an entry. Otherwise it would stop the very writes that are riding
//! out a stall. Nothing here bears on safety.

use super::phase::Phase;
use super::tail::Tail;
use crate::ids::{Index, Now};
use crate::replica::Core;

/// For how many election timeouts a recovery may go on without the restarted replica's list.
const RECOVERY_TIMEOUTS: u64 = 2;

/// A leader's wish for a new term.
pub struct NewTerm {
    asked_us: u64,
    /// The entry that must commit first.
    fence: Option<Index>,
}

impl NewTerm {
    pub fn new(now: Now) -> NewTerm {
        NewTerm { asked_us: now.mono_us, fence: None }
    }

    /// Takes the next step. True if the leader should campaign now.
    pub fn prepare(&mut self, core: &mut Core, now: Now, phase: &Phase, tail: &mut Tail) -> bool {
        let is_due = match phase {
            // It may need that list, which the replica gives only in a term that it has voted in.
            Phase::Recovering(_) => {
                now.mono_us >= self.asked_us + RECOVERY_TIMEOUTS * core.settings.election_timeout_us
            }
            _ if phase.is_serving(core) => {
                let fence = self.fence.get_or_insert_with(|| tail.close_even_if_empty(core, now));
                *fence <= core.committed.index
            }
            _ => false,
        };
        let is_due = is_due && core.raft.may_campaign_as_leader();
        if is_due {
            // What is in the log need not be recovered.
            tail.close(core, now);
        }
        is_due
    }
}
