//! Chooses the voters that are asked to confirm a read.
//!
//! Any majority will do, and the named witnesses of the client's region are a near one. So each
//! read probes them at once. The others are only a reserve. One probe confirms all earlier reads,
//! so they get at most one in each tick, and a named witness that dies delays a read by no more
//! than that tick. As soon as another voter's answers have overtaken a named witness's, every read
//! probes that voter at once too.

use super::pending::Id;
use super::{Outbox, ShardClient};
use crate::ids::ReplicaId;
use crate::message::{ToReplica, View};

/// What the voters in reserve have been sent since the last tick.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Reserve {
    #[default]
    Unprobed,
    Probed,
    /// They have been probed, and a read has begun since.
    Owed,
}

impl<T> ShardClient<T> {
    /// Sends the probes of a new read, or of a request that is [held](super::holding). The leader's
    /// value serves as a read's confirmation.
    pub(super) fn probe_for_new_ticket(&mut self, out: &mut Outbox<T>) {
        if self.reserve == Reserve::Unprobed {
            self.reserve = Reserve::Probed;
            return self.probe(out, |view, voter| self.is_probed(view, voter));
        }
        self.reserve = Reserve::Owed;
        let Some(view) = &self.view else { return };
        let answered = |voter| view.voter_index(voter).map(|index| self.probed[index]);
        let named = view.counted().filter(|&it| it != view.leader && self.is_named(view, it));
        let slowest = named.map(answered).min();
        self.probe(out, |view, voter| {
            self.is_probed(view, voter)
                && (self.is_named(view, voter) || Some(answered(voter)) > slowest)
        });
    }

    /// A leader on another machine may be the nearest that can release a held request.
    fn is_probed(&self, view: &View, voter: ReplicaId) -> bool {
        voter != view.leader
            || !self.held.is_empty() && Some(voter.node()) != self.settings.own_node
    }

    /// Call this in each tick.
    pub(super) fn probe_reserve(&mut self, out: &mut Outbox<T>) {
        if std::mem::take(&mut self.reserve) == Reserve::Owed
            && (self.pending.read_count() > 0 || !self.held.is_empty())
        {
            self.reserve = Reserve::Probed;
            self.probe(out, |view, voter| voter != view.leader && !self.is_named(view, voter));
        }
    }

    /// Sends the probes of a request that may have lost some.
    pub(super) fn probe_again(&self, id: Id, out: &mut Outbox<T>) {
        let has_value = self.pending.get(id).is_some_and(|read| read.answer.is_some());
        self.probe(out, |view, voter| self.is_probed(view, voter) || has_value);
    }

    fn is_named(&self, view: &View, voter: ReplicaId) -> bool {
        view.named_witnesses(self.region).contains(voter.region())
    }

    fn probe(&self, out: &mut Outbox<T>, is_wanted: impl Fn(&View, ReplicaId) -> bool) {
        let Some(view) = &self.view else { return };
        // A probe may take the place of an earlier one, so each names the newest read.
        let ticket = self.next_ticket - 1;
        let voters = view.counted().filter(|&voter| is_wanted(view, voter));
        voters.for_each(|voter| out.to_nodes.push((voter.node(), ToReplica::Probe { ticket })));
    }
}
