//! Collects from the witnesses the requests that may have completed on the fast path.
//!
//! Only the term of the log's last barrier matters. Whatever completed before it lies before that
//! barrier. No later term opened the fast path, or its barrier would have been committed and so be
//! in this log.
//!
//! A majority's lists suffice only if their witnesses are [sure](crate::replica::standing).
//! Otherwise we wait for everybody's, of which any minority may have forgotten a request. It then
//! counts as held by those who list it and by any minority more, as if those had been silent.
//!
//! The witnesses first send the ids of their records, which are small. Most of those are in our log
//! or our own witness already, so only the rest have their bodies fetched.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::backlog::{Backlog, Bodies};
use crate::bounds::Bounds;
use crate::codec;
use crate::ids::{Now, Region, Regions, ReplicaId, RequestId, majority};
use crate::message::{PeerBody, RecordPage};
use crate::replica::leader::shard::HomeSet;
use crate::replica::{Context, Core, Milestone};
use crate::sabotage::{Break, broken};
use crate::state::State;

/// A new leader's exchange with the witnesses.
pub struct Recovery {
    /// By region: whom we ask.
    voters: Vec<ReplicaId>,
    /// Who holds each request that is not in our log. It counts only for those in `answered`.
    holders: BTreeMap<RequestId, Regions>,
    /// The voters whose whole list we have.
    answered: Regions,
    /// Those that were not sure when they sent some page of their list.
    doubted: Regions,
    /// How many of those in `answered` may have forgotten a request. Zero until the listing ends.
    forgetful: usize,
    /// By region: the last id of its list so far.
    listed_to: Vec<Option<RequestId>>,
    /// They outlast a restart of the listing.
    bodies: Bodies,
    step: Step,
    retry_at_us: u64,
}

#[derive(PartialEq)]
enum Step {
    Listing,
    Fetching { awaited: usize, progressed: bool },
    Done,
}

/// An incoming voter that Raft has made a voter stands in for the old one, which may be gone
/// already.
fn witnesses_to_ask(core: &Core, state: &State) -> Vec<ReplicaId> {
    let is_voter = |id| {
        core.committed.members.voters.contains(&id) || broken(Break::RecoverFromAnyIncomingVoter)
    };
    let mut voters = state.voters.clone();
    if let Some(incoming) = state.incoming.filter(|incoming| is_voter(incoming.id)) {
        voters[usize::from(incoming.id.region())] = incoming.id;
    }
    voters
}

impl Recovery {
    /// Asks the witnesses for their lists. Returns `None` if the log has no barrier at all, for
    /// then the fast path has never been open.
    pub fn begin(core: &Core, cx: &mut Context, state: &State) -> Option<Recovery> {
        if state.barrier_term == 0 || broken(Break::SkipRecovery) {
            return None;
        }
        let of_term = if broken(Break::SkipBarrier) { core.term() - 1 } else { state.barrier_term };
        let mut recovery = Recovery {
            voters: witnesses_to_ask(core, state),
            holders: BTreeMap::new(),
            answered: Regions::NONE,
            doubted: Regions::NONE,
            forgetful: 0,
            listed_to: Vec::new(),
            bodies: Bodies { of_term, ..Bodies::default() },
            step: Step::Listing,
            retry_at_us: 0,
        };
        recovery.restart(core, cx, state);
        Some(recovery)
    }

    /// Whether we have the body of every request that may have completed.
    pub fn is_done(&self) -> bool {
        self.step == Step::Done
    }

    /// Takes out what was found. A witness that has not answered may hold any request, so it
    /// counts as a holder of all.
    pub fn take_backlog(&mut self, core: &Core) -> Backlog {
        assert!(self.is_done(), "a request whose body is missing may have completed");
        let silent = Regions::all(core.settings.regions).without(self.answered);
        if !broken(Break::SilenceIsAbsence) {
            self.holders.values_mut().for_each(|holders| *holders = holders.union(silent));
        }
        Backlog::new(
            std::mem::take(&mut self.holders),
            self.forgetful,
            std::mem::take(&mut self.bodies),
            core.settings.bounds,
        )
    }

    fn restart(&mut self, core: &Core, cx: &mut Context, state: &State) {
        self.holders.clear();
        (self.answered, self.doubted, self.step) = (Regions::NONE, Regions::NONE, Step::Listing);
        self.listed_to = vec![None; self.voters.len()];
        self.ask_for_lists(core, cx, state);
    }

    /// Doubted witnesses are asked again, since the operator may have trusted their disks.
    fn ask_for_lists(&mut self, core: &Core, cx: &mut Context, state: &State) {
        let sure = self.answered.without(self.doubted);
        for &voter in self.voters.iter().filter(|&&v| v != core.id && !sure.contains(v.region())) {
            self.ask_for_list(core, cx, voter);
        }
        self.retry_at_us = cx.now.mono_us + core.settings.election_timeout_us / 2;
        if !sure.contains(core.id.region()) {
            let (ids, _) = core.witness.list(self.bodies.of_term, None, usize::MAX);
            let page = RecordPage { after: None, ids, more: false, is_sure: core.is_sure() };
            self.handle_list(core, cx, state, core.id, page);
        }
    }

    fn ask_for_list(&self, core: &Core, cx: &mut Context, voter: ReplicaId) {
        let after = self.listed_to[usize::from(voter.region())];
        let (term, boot, of_term) = (core.term(), core.standing.boot, self.bodies.of_term);
        core.tell_peer(cx, voter, PeerBody::ListRecords { term, boot, of_term, after });
    }

    /// Takes one page of a witness's list. With enough whole lists, it begins to fetch.
    pub fn handle_list(
        &mut self,
        core: &Core,
        cx: &mut Context,
        state: &State,
        from: ReplicaId,
        RecordPage { after, ids, more, is_sure }: RecordPage,
    ) {
        let region = from.region();
        let it = Regions::NONE.with(region);
        if self.step != Step::Listing
            || !self.voters.contains(&from)
            || self.listed_to[usize::from(region)] != after
            || self.answered.contains(region) && !(is_sure && self.doubted.contains(region))
        {
            return;
        }
        if !is_sure && !broken(Break::BelieveDoubtedLists) {
            self.doubted = self.doubted.union(it);
        } else if after.is_none() {
            (self.answered, self.doubted) = (self.answered.without(it), self.doubted.without(it));
        }
        self.listed_to[usize::from(region)] = ids.last().copied().filter(|_| more);
        for id in ids.into_iter().filter(|&id| state.is_new(id)) {
            let holders = self.holders.entry(id).or_default();
            *holders = holders.with(region);
        }
        if more {
            return self.ask_for_list(core, cx, from);
        }
        self.answered = self.answered.with(region);
        let (sure, regions) = (self.answered.without(self.doubted), self.voters.len());
        if sure.len() >= majority(regions) || broken(Break::RecoverFromMinority) {
            (self.answered, self.forgetful) = (sure, 0);
        } else if self.answered.len() == regions {
            self.forgetful = if broken(Break::DoubtedListVetoes) { 0 } else { regions / 2 };
        } else {
            return;
        }
        self.end_listing(core, cx, state);
    }

    fn end_listing(&mut self, core: &Core, cx: &mut Context, state: &State) {
        let (answered, forgetful) = (self.answered, self.forgetful);
        // Which quorum is a request's own only its body can tell, but it is not worth fetching if
        // none is met.
        let homes = (0..state.voters.len() as Region).map(Some).chain([None]);
        let quorums: Vec<_> =
            homes.map(|home| HomeSet::default().with(home).quorum(state)).collect();
        let silent = Regions::all(state.voters.len()).without(answered);
        self.holders.retain(|_, holders| {
            holders.iter().any(|region| answered.contains(region))
                && (quorums.iter().any(|it| it.shortfall(holders.union(silent)) <= forgetful)
                    || broken(Break::ReplayAnyRecord))
        });
        let missing =
            self.holders.keys().filter(|&&id| self.bodies.get(core, id).is_none()).count();
        core.report(cx, Milestone::Listed { records: self.holders.len(), missing });
        self.fetch(core, cx);
    }

    /// Asks for the next round of missing bodies, each from its nearest holder.
    fn fetch(&mut self, core: &Core, cx: &mut Context) {
        let nearest_first = {
            let mut regions: Vec<_> = self.answered.iter().collect();
            regions
                .sort_by_key(|&region| cx.surroundings.geography.rtt_us(core.id.region(), region));
            regions
        };
        let Bounds { ids_per_fetch, fetches_per_round, .. } = core.settings.bounds;
        let mut wanted = vec![Vec::new(); self.voters.len()];
        let missing = self.holders.iter().filter(|(id, _)| self.bodies.get(core, **id).is_none());
        for (&id, holders) in missing.take(ids_per_fetch * fetches_per_round) {
            let holder = nearest_first.iter().find(|&&region| holders.contains(region));
            wanted[usize::from(*holder.expect("only answered holders were kept"))].push(id);
        }
        let mut awaited = 0;
        for (&voter, ids) in self.voters.iter().zip(&wanted) {
            for ids in ids.chunks(ids_per_fetch) {
                core.tell_peer(
                    cx,
                    voter,
                    PeerBody::FetchRecords { term: core.term(), ids: ids.to_vec() },
                );
                awaited += 1;
            }
        }
        self.step =
            if awaited == 0 { Step::Done } else { Step::Fetching { awaited, progressed: false } };
        self.wait_for_bodies(core, cx.now);
    }

    fn wait_for_bodies(&mut self, core: &Core, now: Now) {
        self.retry_at_us = now.mono_us + core.settings.election_timeout_us;
    }

    /// Takes the answer to one fetch.
    pub fn handle_bodies(&mut self, core: &Core, cx: &mut Context, bodies: Vec<Bytes>) {
        // Late bodies are kept too: if answers are slower than the timeout, they are all the
        // progress made.
        let known = self.bodies.fetched.len();
        for body in bodies {
            if let Ok((id, _)) = codec::decode_prefix::<RequestId>(&body) {
                self.bodies.fetched.insert(id, body);
            }
        }
        let Step::Fetching { awaited, progressed } = &mut self.step else { return };
        *awaited = awaited.saturating_sub(1);
        *progressed |= self.bodies.fetched.len() > known;
        match (*awaited, *progressed) {
            (0, true) => self.fetch(core, cx),
            (_, true) => self.wait_for_bodies(core, cx.now),
            _ => {}
        }
    }

    /// Asks again for what is overdue.
    pub fn tick(&mut self, core: &Core, cx: &mut Context, state: &State) {
        match self.step {
            _ if cx.now.mono_us < self.retry_at_us => {}
            Step::Listing => self.ask_for_lists(core, cx, state),
            Step::Fetching { .. } if broken(Break::SkipMissingBody) => self.step = Step::Done,
            Step::Fetching { progressed: true, .. } => self.fetch(core, cx),
            // A holder may have died. Its record may be a completed write, so it cannot be skipped,
            // but then every other majority has a holder too.
            Step::Fetching { .. } => self.restart(core, cx, state),
            Step::Done => {}
        }
    }
}
