//! Collects from the witnesses the requests that may have completed on the fast path.
//!
//! Only the term of the log's last barrier matters. Whatever completed before it lies before that
//! barrier. No later term opened the fast path, or its barrier would have been committed and so be
//! in this log.
//!
//! The witnesses first send the ids of their records, which are small. Most of those are in our log
//! or our own witness already, so only the rest have their bodies fetched.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::backlog::{Backlog, Bodies};
use crate::bounds::Bounds;
use crate::codec;
use crate::ids::{Now, Region, Regions, ReplicaId, RequestId, majority};
use crate::message::PeerBody;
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
            std::mem::take(&mut self.bodies),
            core.settings.bounds,
        )
    }

    fn restart(&mut self, core: &Core, cx: &mut Context, state: &State) {
        self.holders.clear();
        (self.answered, self.step) = (Regions::NONE, Step::Listing);
        self.listed_to = vec![None; self.voters.len()];
        self.ask_for_lists(core, cx);
        let (ids, _) = core.witness.list(self.bodies.of_term, None, usize::MAX);
        self.handle_list(core, cx, state, core.id, None, (ids, false));
    }

    fn ask_for_lists(&mut self, core: &Core, cx: &mut Context) {
        for &voter in
            self.voters.iter().filter(|&&v| v != core.id && !self.answered.contains(v.region()))
        {
            self.ask_for_list(core, cx, voter);
        }
        self.retry_at_us = cx.now.mono_us + core.settings.election_timeout_us / 2;
    }

    fn ask_for_list(&self, core: &Core, cx: &mut Context, voter: ReplicaId) {
        let after = self.listed_to[usize::from(voter.region())];
        core.tell_peer(
            cx,
            voter,
            PeerBody::ListRecords { term: core.term(), of_term: self.bodies.of_term, after },
        );
    }

    /// Takes one page of a witness's list: the `ids` that come `after` one, and whether there are
    /// `more`. With a majority's whole lists, it begins to fetch.
    pub fn handle_list(
        &mut self,
        core: &Core,
        cx: &mut Context,
        state: &State,
        from: ReplicaId,
        after: Option<RequestId>,
        (ids, more): (Vec<RequestId>, bool),
    ) {
        let region = from.region();
        if self.step != Step::Listing
            || !self.voters.contains(&from)
            || self.answered.contains(region)
            || self.listed_to[usize::from(region)] != after
        {
            return;
        }
        self.listed_to[usize::from(region)] = ids.last().copied();
        for id in ids.into_iter().filter(|&id| state.is_new(id)) {
            let holders = self.holders.entry(id).or_default();
            *holders = holders.with(region);
        }
        if more {
            return self.ask_for_list(core, cx, from);
        }
        self.answered = self.answered.with(region);
        if self.answered.len() >= majority(self.voters.len()) || broken(Break::RecoverFromMinority)
        {
            let answered = self.answered;
            // Which quorum is a request's own only its body can tell, but it is not worth fetching
            // if none is met.
            let homes = (0..state.voters.len() as Region).map(Some).chain([None]);
            let quorums: Vec<_> =
                homes.map(|home| HomeSet::default().with(home).quorum(state)).collect();
            let silent = Regions::all(state.voters.len()).without(answered);
            self.holders.retain(|_, holders| {
                holders.iter().any(|region| answered.contains(region))
                    && (quorums.iter().any(|quorum| quorum.is_met_by(holders.union(silent)))
                        || broken(Break::ReplayAnyRecord))
            });
            let missing =
                self.holders.keys().filter(|&&id| self.bodies.get(core, id).is_none()).count();
            core.report(cx, Milestone::Listed { records: self.holders.len(), missing });
            self.fetch(core, cx);
        }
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
            Step::Listing => self.ask_for_lists(core, cx),
            Step::Fetching { .. } if broken(Break::SkipMissingBody) => self.step = Step::Done,
            Step::Fetching { progressed: true, .. } => self.fetch(core, cx),
            // A holder may have died. Its record may be a completed write, so it cannot be skipped,
            // but then every other majority has a holder too.
            Step::Fetching { .. } => self.restart(core, cx, state),
            Step::Done => {}
        }
    }
}
