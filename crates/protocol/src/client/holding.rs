//! Holds a request back from the replica on the client's own machine, until a majority answers.
//!
//! A machine that has just woken from a freeze has an old time, and only a message from another can
//! [put that right](crate::node::Timestamp). Its leader would meanwhile run overdue writes, show
//! keys that have expired, and give times to live that are already over. None of that could be
//! taken back once it was logged. Its witness would record a time to live with an old date.
//!
//! So the client first probes the other voters, and sends the request to them as usual. Its own
//! replica gets it once their answers make a majority with its own region. The first answer alone
//! may come from a machine that was frozen too, or has restarted. The fast path has to wait for
//! those voters anyway, so it takes no longer. The ordered path through the own leader takes one
//! more trip.
//!
//! A near leader's abridged entry may come before that. So the own witness is shown a held write at
//! once, and keeps its bytes without recording it.

use std::collections::VecDeque;

use super::pending::Id;
use super::{Outbox, ShardClient};
use crate::ids::{NodeId, Region, majority};
use crate::sabotage::{Break, broken};

/// How far a request has got with the replica of its own machine.
#[derive(Clone, Copy, PartialEq)]
pub enum Hold {
    /// It has not needed that replica yet.
    Unneeded,
    Held,
    /// A majority has answered since the request began.
    Released,
}

/// The held requests, oldest first, each with the ticket of the probe that releases it. Some may
/// have ended.
pub type HeldRequests = VecDeque<(u64, Id)>;

impl<T> ShardClient<T> {
    /// Holds the request if it has to be, and then returns the node that it must not be sent to.
    pub(super) fn hold(&mut self, id: Id, out: &mut Outbox<T>) -> Option<NodeId> {
        let (own, view) = (self.settings.own_node?, self.view.as_ref()?);
        let pending = self.pending.get_mut(id)?;
        if pending.hold != Hold::Unneeded {
            return (pending.hold == Hold::Held).then_some(own);
        }
        let has_timestamps = view.voters.len() > 1;
        let is_at_risk = match view.leader.node() == own {
            true => pending.goes_by_the_time() && !broken(Break::OwnLeaderRunsAtOnce),
            false => pending.announces_span() && !broken(Break::OwnWitnessRecordsAtOnce),
        };
        if !(has_timestamps && is_at_risk) {
            return None;
        }
        pending.hold = Hold::Held;
        self.held.push_back((self.next_ticket, id));
        self.next_ticket += 1;
        self.probe_for_new_ticket(out);
        Some(own)
    }

    /// A replica in `region` has answered the probe with that ticket, in whatever term.
    pub(super) fn release(&mut self, region: Region, ticket: u64, out: &mut Outbox<T>) {
        let (Some(view), Some(heard)) = (&self.view, self.heard.get_mut(usize::from(region)))
        else {
            return;
        };
        *heard = ticket.max(*heard);
        let mut highest_first = self.heard;
        highest_first[usize::from(self.region)] = u64::MAX;
        highest_first.sort_unstable_by(|a, b| b.cmp(a));
        let needed =
            if broken(Break::FirstAnswerReleases) { 2 } else { majority(view.voters.len()) };
        let through = highest_first[needed - 1];
        while let Some((_, id)) = self.held.pop_front_if(|it| it.0 <= through) {
            if let Some(pending) = self.pending.get_mut(id) {
                pending.hold = Hold::Released;
                let own = self.settings.own_node;
                self.send_request_as(id, |node, it| (Some(node) == own).then_some(it), out);
            }
        }
    }
}
