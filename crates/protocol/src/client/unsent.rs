//! The requests that have begun, and wait for [credit](crate::credits) to go to the leader.
//!
//! They have their numbers and their places in their lines, so to everything else they are requests
//! on a slow network. No witness is sent a write before the leader is.

use std::collections::BTreeMap;

use super::pending::{Id, Kind};
use super::{Outbox, ShardClient};
use crate::credits::{Backlog, cost};
use crate::ids::{NodeId, Now};
use crate::version::Version;

#[derive(Default)]
pub struct Unsent {
    /// Oldest first, each with its cost. Some may have been answered since.
    requests: BTreeMap<(u64, u64), (Id, u64)>,
    last_number: u64,
    cost: u64,
}

impl<T> ShardClient<T> {
    /// Takes the credit to send a request to the leader, or else has it wait for that.
    #[inline]
    pub(super) fn take_credit(&mut self, id: Id, out: &mut Outbox<T>) -> bool {
        let (Some(view), Some(pending)) = (&self.view, self.pending.get_mut(id)) else {
            return false;
        };
        if !self.settings.version.has(Version::V0_7) {
            return true;
        }
        let (unsent, cost) = (&mut self.unsent, cost(pending.request.len()));
        if unsent.requests.is_empty() && out.lanes.take(view.leader.node(), cost) {
            return true;
        }
        if !std::mem::replace(&mut pending.is_unsent, true) {
            (unsent.last_number, unsent.cost) = (unsent.last_number + 1, unsent.cost + cost);
            unsent.requests.insert((pending.began_us, unsent.last_number), (id, cost));
        }
        false
    }

    /// Every request is about to be sent again, in order.
    pub(super) fn forget_unsent(&mut self) {
        for (id, _) in std::mem::take(&mut self.unsent).requests.into_values() {
            self.pending.get_mut(id).into_iter().for_each(|it| it.is_unsent = false);
        }
    }

    /// The node whose credit some requests wait for.
    #[inline]
    pub(crate) fn waits_for(&self) -> Option<NodeId> {
        if self.unsent.requests.is_empty() { None } else { self.leader() }
    }

    /// When the oldest of them began, and what they all cost.
    pub(crate) fn unsent(&self) -> Option<(u64, u64)> {
        let (&(began_us, _), _) = self.unsent.requests.first_key_value()?;
        Some((began_us, self.unsent.cost))
    }

    /// Sends those that had begun by that time, while there is credit.
    pub(crate) fn send_unsent(&mut self, now: Now, began_by_us: u64, out: &mut Outbox<T>) {
        let Some(leader) = self.leader() else { return };
        while let Some(first) = self.unsent.requests.first_entry()
            && first.key().0 <= began_by_us
            && out.lanes.to(leader).may_go_on()
        {
            let (id, cost) = first.remove();
            self.unsent.cost -= cost;
            let Some(pending) = self.pending.get_mut(id) else { continue };
            pending.is_unsent = false;
            if pending.answer.is_none() && out.lanes.take(leader, cost) {
                pending.sent_us = now.mono_us;
                if let Kind::Write { deadline, .. } = &mut pending.kind {
                    deadline.renew(now, &self.leader_clock, &mut pending.request);
                }
                self.send_with_credit(now, id, out);
            }
        }
    }

    pub(crate) fn backlog(&self, now: Now) -> Backlog {
        let backlog = self.admission.backlog();
        let unsent = backlog.unanswered.min(self.unsent.requests.len() as u64);
        let unanswered = backlog.unanswered.saturating_sub(self.users.readers_requests() as u64);
        // Requests that wait for their keys are in no queue that others would have to pass through.
        let are_parked = self.serves_other_keys(now) && !self.answers.are_late(now.mono_us);
        let unanswered = if are_parked { unanswered.min(unsent) } else { unanswered };
        Backlog { unanswered, unsent, ..backlog }
    }

    /// Whether some requests have waited in a queue that credits do not see: one for the disk or
    /// for costly work, or any queue in a node of release 0.5.0.
    pub(crate) fn lags(&self, now: Now) -> bool {
        (self.answers.are_late(now.mono_us) || self.admission.is_stalled())
            && !self.serves_other_keys(now)
    }

    /// Whether the leader has lately said that a request waits only for its own keys.
    pub(crate) fn serves_other_keys(&self, now: Now) -> bool {
        self.admission.serves_other_keys(now)
    }

    /// Has the shard's two sessions agree on how long the leader has been silent.
    pub(crate) fn share_silence(&mut self, other: &mut ShardClient<T>) {
        self.admission.silence.share(&mut other.admission.silence);
    }

    /// Whether there is no use in waiting for room, because the leader is silent or has none.
    pub(crate) fn is_down(&self, now: Now) -> bool {
        self.admission.silence.is_long() || self.admission.stays_full(now, self.pending.len())
    }
}
