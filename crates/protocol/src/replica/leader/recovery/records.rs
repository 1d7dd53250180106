//! Collects from the witnesses the requests that may have completed on the fast path.
//!
//! Only the term of the log's last barrier matters. Whatever completed before it lies before that
//! barrier. No later term opened the fast path, or its barrier would have been committed and so be
//! in this log.
//!
//! A majority's lists suffice only if their witnesses are [sure](crate::replica::standing).
//! Otherwise we wait for everybody's, of which any minority may have forgotten a request. It then
//! counts as held by those who list it and by any minority more, as if those had been silent. An
//! [excused](crate::fence) witness is not waited for. No request that our log lacks has completed
//! with its help, so it counts as holding none. If it was excused before the barrier, the log has
//! [all that is left to replay](State::stalled), and no witness is asked.
//!
//! The witnesses first send the ids of their records, which are small. Most of those are in our log
//! or our own witness already, so only the rest have their bodies [fetched](super::fetching).
//! A list's pages grow as long as they get through, so that a long one takes few round trips.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::backlog::{Backlog, Bodies};
use super::fetching::{Fetching, GROWTH, Held};
use crate::codec;
use crate::ids::{MAX_REGIONS, Regions, ReplicaId, RequestId, majority};
use crate::message::{ListRecords, ListedRecord, PeerBody, RecordPage};
use crate::replica::leader::shard::HomeSet;
use crate::replica::{Context, Core, Milestone};
use crate::sabotage::{Break, broken};
use crate::state::State;

/// A new leader's exchange with the witnesses.
pub struct Recovery {
    /// By region: whom we ask.
    voters: Vec<ReplicaId>,
    /// Each request that is not in our log. Of its holders, only those in `answered` count.
    held: BTreeMap<RequestId, Held>,
    /// The voters whose whole list we have.
    answered: Regions,
    /// Those that may hold any request, since we do without their lists. Set as the listing ends.
    silent: Regions,
    /// Those that were not sure when they sent some page of their list.
    doubted: Regions,
    /// How many of those in `answered` may have forgotten a request. Zero until the listing ends.
    forgetful: usize,
    /// By region: the last id of its list so far.
    listed_to: Vec<Option<RequestId>>,
    /// How many records the next page of our own list should have, if one is due.
    own_wanted: Option<usize>,
    /// They outlast a restart of the listing.
    bodies: Bodies,
    step: Step,
    retry_at_us: u64,
}

enum Step {
    Listing,
    Fetching(Fetching),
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
            held: BTreeMap::new(),
            answered: Regions::NONE,
            silent: Regions::NONE,
            doubted: Regions::NONE,
            forgetful: 0,
            listed_to: Vec::new(),
            own_wanted: None,
            bodies: Bodies { of_term, ..Bodies::default() },
            step: Step::Listing,
            retry_at_us: 0,
        };
        if state.stalled.is_empty() || broken(Break::AskWitnessesForStalled) {
            recovery.restart(core, cx, state);
        } else {
            recovery.inherit(state);
        }
        Some(recovery)
    }

    /// Takes up [what a predecessor had left](State::stalled), which may all have completed.
    fn inherit(&mut self, state: &State) {
        let holders = Regions::all(self.voters.len());
        for body in &state.stalled {
            let (id, _) = codec::decode_prefix::<RequestId>(body).expect("a leader encoded it");
            if state.is_new(id) {
                self.held.insert(id, Held { holders, ..Held::default() });
                self.bodies.fetched.insert(id, body.clone());
            }
        }
        self.step = Step::Done;
    }

    /// Whether we have the body of every request that may have completed.
    pub fn is_done(&self) -> bool {
        matches!(self.step, Step::Done)
    }

    /// Whether it can go on without waiting for a witness.
    pub fn has_work(&self) -> bool {
        self.is_done() || self.own_wanted.is_some()
    }

    /// Takes out what was found. A witness that has not answered may hold any request, so it
    /// counts as a holder of all.
    pub fn take_backlog(&mut self, core: &Core) -> Backlog {
        assert!(self.is_done(), "a request whose body is missing may have completed");
        let silent = if broken(Break::SilenceIsAbsence) { Regions::NONE } else { self.silent };
        let held = std::mem::take(&mut self.held).into_iter();
        let mut backlog = Backlog::new(
            held.map(|(id, held)| (id, held.holders.union(silent))).collect(),
            self.forgetful,
            std::mem::take(&mut self.bodies),
            core.settings.bounds,
        );
        backlog.heard = self.answered.iter().map(|it| self.voters[usize::from(it)]).collect();
        backlog
    }

    fn restart(&mut self, core: &Core, cx: &mut Context, state: &State) {
        self.held.clear();
        (self.answered, self.doubted, self.step) = (Regions::NONE, Regions::NONE, Step::Listing);
        self.listed_to = vec![None; self.voters.len()];
        self.ask_for_lists(core, cx, state);
    }

    /// Doubted witnesses are asked again, since the operator may have trusted their disks.
    fn ask_for_lists(&mut self, core: &Core, cx: &mut Context, state: &State) {
        let sure = self.answered.without(self.doubted);
        for &voter in self.voters.iter().filter(|&&v| v != core.id && !sure.contains(v.region())) {
            self.ask_for_list(core, cx, state, voter, 0);
        }
        self.retry_at_us = cx.now.mono_us + core.settings.election_timeout_us / 2;
        if !sure.contains(core.id.region()) {
            self.own_wanted.get_or_insert(0);
            self.list_own_records(core, cx, state);
        }
    }

    fn ask_for_list(
        &self,
        core: &Core,
        cx: &mut Context,
        state: &State,
        voter: ReplicaId,
        wanted: usize,
    ) {
        let question = self.question(core, voter, wanted);
        core.tell_peer(cx, voter, PeerBody::list_records(question, voter, &state.fence));
    }

    /// For the next page of that voter's list.
    fn question(&self, core: &Core, voter: ReplicaId, wanted: usize) -> ListRecords {
        let after = self.listed_to[usize::from(voter.region())];
        let (term, boot, of_term) = (core.term(), core.standing.boot, self.bodies.of_term);
        ListRecords { term, boot, of_term, after, wanted }
    }

    /// Takes the next page of our own witness's list. All at once, a long one would hold up the
    /// heartbeats.
    pub fn list_own_records(&mut self, core: &Core, cx: &mut Context, state: &State) {
        let Some(wanted) = self.own_wanted.take() else { return };
        let question = self.question(core, core.id, wanted);
        let page = core.list_records(question, state.fence.readmission_of(core.id));
        self.handle_list(core, cx, state, core.id, page);
    }

    /// Takes one page of a witness's list. With enough whole lists, it begins to fetch.
    pub fn handle_list(
        &mut self,
        core: &Core,
        cx: &mut Context,
        state: &State,
        from: ReplicaId,
        RecordPage { after, records, more, is_sure }: RecordPage,
    ) {
        let region = from.region();
        let it = Regions::NONE.with(region);
        if !matches!(self.step, Step::Listing)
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
        self.listed_to[usize::from(region)] = records.last().map(|it| it.id).filter(|_| more);
        for &ListedRecord { id, bytes } in records.iter().filter(|it| state.is_new(it.id)) {
            let held = self.held.entry(id).or_default();
            (held.holders, held.bytes) = (held.holders.with(region), held.bytes.max(bytes));
        }
        let wanted = GROWTH * records.len();
        match more {
            true if from == core.id => return self.own_wanted = Some(wanted),
            true => return self.ask_for_list(core, cx, state, from, wanted),
            false => {}
        }
        self.answered = self.answered.with(region);
        let (sure, regions) = (self.answered.without(self.doubted), self.voters.len());
        let excused = self.voters.iter().filter(|id| state.fence.excused.contains(id));
        let excused: Regions = excused.map(|id| id.region()).collect();
        if sure.len() >= majority(regions) || broken(Break::RecoverFromMinority) {
            (self.answered, self.forgetful) = (sure, 0);
            self.silent = Regions::all(regions).without(sure);
        } else if self.answered.union(excused).len() == regions {
            self.silent = Regions::NONE;
            self.held.values_mut().for_each(|held| held.holders = held.holders.without(excused));
            self.forgetful = if broken(Break::DoubtedListVetoes) { 0 } else { regions / 2 };
        } else {
            return;
        }
        self.end_listing(core, cx, state);
    }

    fn end_listing(&mut self, core: &Core, cx: &mut Context, state: &State) {
        let (answered, silent, forgetful) = (self.answered, self.silent, self.forgetful);
        // Which quorum is a request's own only its body can tell, but it is not worth fetching if
        // none is met. A region with only gateways is a home too, and may have a quorum of its own.
        let homes = if broken(Break::OnlyVotersAreHomes) { self.voters.len() } else { MAX_REGIONS };
        let homes = Regions::all(homes).iter().map(Some).chain([None]);
        let quorums: Vec<_> =
            homes.map(|home| HomeSet::default().with(home).quorum(state)).collect();
        self.held.retain(|_, &mut Held { holders, .. }| {
            holders.iter().any(|region| answered.contains(region))
                && (quorums.iter().any(|it| it.shortfall(holders.union(silent)) <= forgetful)
                    || broken(Break::ReplayAnyRecord))
        });
        let is_listed_here =
            |held: &Held| self.voters.contains(&core.id) && held.holders.contains(core.id.region());
        let missing: BTreeMap<_, _> = (self.held.iter())
            .filter(|(id, held)| !is_listed_here(held) && !self.bodies.fetched.contains_key(id))
            .map(|(&id, &held)| (id, held))
            .collect();
        core.report(cx, Milestone::Listed { records: self.held.len(), missing: missing.len() });
        let witnesses = answered.iter().map(|region| self.voters[usize::from(region)]).collect();
        (self.step, self.own_wanted) =
            (Step::Fetching(Fetching::new(core, cx, witnesses, missing)), None);
        self.fetch(core, cx);
    }

    fn fetch(&mut self, core: &Core, cx: &mut Context) {
        let Step::Fetching(fetching) = &mut self.step else { return };
        fetching.begin_round(core, cx, &mut self.bodies);
        if fetching.is_done() {
            self.step = Step::Done;
        }
        self.wait_for_bodies(core, cx);
    }

    fn wait_for_bodies(&mut self, core: &Core, cx: &Context) {
        self.retry_at_us = cx.now.mono_us + core.settings.election_timeout_us;
    }

    /// Takes the answer to one fetch.
    pub fn handle_bodies(&mut self, core: &Core, cx: &mut Context, bodies: Vec<Bytes>) {
        match &mut self.step {
            // Late bodies are kept too: if answers are slower than the timeout, they are all the
            // progress made.
            Step::Listing => {
                self.bodies.fetched.extend(bodies.into_iter().filter_map(|body| {
                    Some((codec::decode_prefix::<RequestId>(&body).ok()?.0, body))
                }))
            }
            Step::Fetching(fetching) => {
                let is_progress = fetching.take(bodies, &mut self.bodies);
                if fetching.is_round_over() {
                    self.fetch(core, cx);
                } else if is_progress {
                    self.wait_for_bodies(core, cx);
                }
            }
            Step::Done => {}
        }
    }

    /// Asks again for what is overdue.
    pub fn tick(&mut self, core: &Core, cx: &mut Context, state: &State) {
        match &self.step {
            _ if cx.now.mono_us < self.retry_at_us => {}
            Step::Listing => self.ask_for_lists(core, cx, state),
            Step::Fetching(_) if broken(Break::SkipMissingBody) => self.step = Step::Done,
            Step::Fetching(fetching) if fetching.has_progressed() => self.fetch(core, cx),
            // A holder may have died. Its record may be a completed write, so it cannot be skipped,
            // but then every other majority has a holder too.
            Step::Fetching(_) => self.restart(core, cx, state),
            Step::Done => {}
        }
    }
}
