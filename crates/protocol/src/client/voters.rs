//! Whose answers a client counts.
//!
//! Answers are kept in an array by *voter index*, which is the voter's region. While a voter is
//! being replaced, the [`IncomingVoter`] has one more index. Once it counts, their region has
//! answered only when both have.

use crate::ids::{Index, MAX_REGIONS, Region, Regions, ReplicaId, majority};
use crate::message::View;
use crate::sabotage::{Break, broken};
use crate::state::IncomingVoter;

const INCOMING_VOTER: usize = MAX_REGIONS;

/// A value for each seat of the current view.
pub type ByVoter<T> = [T; MAX_REGIONS + 1];

impl View {
    pub(super) fn counted(&self) -> impl Iterator<Item = ReplicaId> + Clone + '_ {
        self.voters.iter().copied().chain(self.incoming.map(|incoming| incoming.id))
    }

    /// The witnesses of the tags that are at home in `region`.
    pub(super) fn named_witnesses(&self, region: Region) -> Regions {
        let named = self.witnesses.get(usize::from(region));
        named.copied().unwrap_or(Regions::all(self.voters.len()))
    }

    pub(super) fn voter_index(&self, id: ReplicaId) -> Option<usize> {
        let region = usize::from(id.region());
        if self
            .voters
            .get(region)
            .is_some_and(|&voter| voter == id || broken(Break::CountAnyReplica))
        {
            Some(region)
        } else {
            self.incoming.filter(|incoming| incoming.id == id).map(|_| INCOMING_VOTER)
        }
    }

    /// Each replica keeps what it had in the `old` view, whatever its seat is now.
    pub(super) fn reindex<T: Copy + Default>(&self, old: &View, values: ByVoter<T>) -> ByVoter<T> {
        let mut moved = [T::default(); _];
        for (from, to) in
            old.counted().filter_map(|id| old.voter_index(id).zip(self.voter_index(id)))
        {
            moved[to] = values[from];
        }
        moved
    }

    fn by_region<T: Copy + Ord + Default>(&self, mut values: ByVoter<T>) -> ByVoter<T> {
        let of_incoming = std::mem::take(&mut values[INCOMING_VOTER]);
        if let Some(IncomingVoter { id, counts: true }) = self.incoming
            && !broken(Break::OldVoterCountsAlone)
        {
            let value = &mut values[usize::from(id.region())];
            *value = if broken(Break::IncomingVoterCountsAlone) {
                of_incoming
            } else {
                of_incoming.min(*value)
            };
        }
        values
    }

    pub(super) fn regions_that(&self, answered: ByVoter<bool>) -> Regions {
        (0..)
            .zip(self.by_region(answered))
            .filter_map(|(region, did)| did.then_some(region))
            .collect()
    }

    /// The highest index that a majority of the regions have.
    pub(super) fn reached_by_majority(&self, matched: ByVoter<Index>) -> Index {
        let mut highest_first = self.by_region(matched);
        highest_first.sort_unstable_by(|a, b| b.cmp(a));
        highest_first[majority(self.voters.len()) - 1]
    }
}
