//! Whose answers a client counts.
//!
//! Each region has one seat, its voter's. While a voter is being replaced its [`Twin`] has one more, and
//! once the twin counts, their region has answered only when both have.

use crate::ids::{Index, MAX_REGIONS, Regions, ReplicaId, majority};
use crate::message::View;
use crate::sabotage::{Break, broken};
use crate::state::Twin;

const TWIN_SEAT: usize = MAX_REGIONS;

/// A value for each seat of the current view.
pub type BySeat<T> = [T; MAX_REGIONS + 1];

impl View {
    pub(super) fn seated(&self) -> impl Iterator<Item = ReplicaId> + Clone + '_ {
        self.voters.iter().copied().chain(self.twin.map(|twin| twin.id))
    }

    pub(super) fn seat_of(&self, id: ReplicaId) -> Option<usize> {
        let region = usize::from(id.region());
        if self.voters.get(region).is_some_and(|&voter| voter == id || broken(Break::CountAnyReplica)) {
            Some(region)
        } else {
            self.twin.filter(|twin| twin.id == id).map(|_| TWIN_SEAT)
        }
    }

    /// Each replica keeps what it had in the `old` view, whatever its seat is now.
    pub(super) fn reseat<T: Copy + Default>(&self, old: &View, values: BySeat<T>) -> BySeat<T> {
        let mut moved = [T::default(); _];
        for (from, to) in old.seated().filter_map(|id| old.seat_of(id).zip(self.seat_of(id))) {
            moved[to] = values[from];
        }
        moved
    }

    fn by_region<T: Copy + Ord + Default>(&self, mut values: BySeat<T>) -> BySeat<T> {
        let of_twin = std::mem::take(&mut values[TWIN_SEAT]);
        if let Some(Twin { id, counts: true }) = self.twin
            && !broken(Break::OldVoterCountsAlone)
        {
            let value = &mut values[usize::from(id.region())];
            *value = if broken(Break::TwinCountsAlone) { of_twin } else { of_twin.min(*value) };
        }
        values
    }

    pub(super) fn regions_that(&self, answered: BySeat<bool>) -> Regions {
        (0..).zip(self.by_region(answered)).filter_map(|(region, did)| did.then_some(region)).collect()
    }

    /// The highest index that a majority of the regions have.
    pub(super) fn reached_by_majority(&self, matched: BySeat<Index>) -> Index {
        let mut highest_first = self.by_region(matched);
        highest_first.sort_unstable_by(|a, b| b.cmp(a));
        highest_first[majority(self.voters.len()) - 1]
    }
}
