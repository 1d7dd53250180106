//! Finds the writes that completed on the fast path but are not in the new leader's log.
//!
//! Only the term of the log's last barrier matters. Whatever completed before it lies before that barrier.
//! No later term gave a fast verdict, or its barrier would have been committed and so be in this log.

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::Outcome;

use super::homes::Tags;
use super::{Leader, Phase};
use crate::codec;
use crate::ids::{Now, Regions, ReplicaId, RequestId, Term, majority};
use crate::message::{PeerBody, Request};
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};
use crate::state::State;

const IDS_PER_FETCH: usize = 256;
/// All of a node's shards may ask one holder at once, and its link drops what it has no room for.
const FETCHES_PER_ROUND: usize = 16;
/// Replay runs in slices, so that the thread's shards keep up their heartbeats.
const REPLAYS_PER_FLUSH: usize = 256;

pub struct Recovery {
    of_term: Term,
    /// By region: whom we ask.
    voters: Vec<ReplicaId>,
    /// Who holds each request that is not in our log. It counts only for those in `answered`.
    holders: BTreeMap<RequestId, Regions>,
    /// The voters whose whole list we have.
    answered: Regions,
    /// By region: the last id of its list so far.
    listed_to: Vec<Option<RequestId>>,
    /// The bodies that our own witness lacks. They outlast a restart of the listing.
    fetched: BTreeMap<RequestId, Bytes>,
    step: Step,
    retry_at_us: u64,
}

#[derive(PartialEq)]
enum Step {
    Listing,
    Fetching { awaited: usize, progressed: bool },
    Replaying,
}

/// A twin that Raft has made a voter stands in for the old one, which may be gone already.
fn witnesses_to_ask(core: &Core, state: &State) -> Vec<ReplicaId> {
    let is_voter = |id| core.committed.members.voters.contains(&id) || broken(Break::RecoverFromAnyTwin);
    let mut voters = state.voters.clone();
    if let Some(twin) = state.twin.filter(|twin| is_voter(twin.id)) {
        voters[usize::from(twin.id.region())] = twin.id;
    }
    voters
}

impl Recovery {
    /// None if the log ends paused: all that completed on the fast path is in it, before the pause.
    pub fn begin(core: &Core, cx: &mut Context, state: &State) -> Option<Recovery> {
        if state.paused || broken(Break::SkipRecovery) {
            return None;
        }
        let mut recovery = Recovery {
            of_term: if broken(Break::SkipBarrier) { core.term() - 1 } else { state.barrier_term },
            voters: witnesses_to_ask(core, state),
            holders: BTreeMap::new(),
            answered: Regions::NONE,
            listed_to: Vec::new(),
            fetched: BTreeMap::new(),
            step: Step::Listing,
            retry_at_us: 0,
        };
        recovery.restart(core, cx, state);
        Some(recovery)
    }

    pub fn is_replaying(&self) -> bool {
        self.step == Step::Replaying
    }

    fn restart(&mut self, core: &Core, cx: &mut Context, state: &State) {
        self.holders.clear();
        (self.answered, self.step) = (Regions::NONE, Step::Listing);
        self.listed_to = vec![None; self.voters.len()];
        self.ask_for_lists(core, cx);
        let (ids, _) = core.witness.list(self.of_term, None, usize::MAX);
        self.handle_list(core, cx, state, core.id, None, (ids, false));
    }

    fn ask_for_lists(&mut self, core: &Core, cx: &mut Context) {
        for &voter in self.voters.iter().filter(|&&v| v != core.id && !self.answered.contains(v.region())) {
            self.ask_for_list(core, cx, voter);
        }
        self.retry_at_us = cx.now.mono_us + core.settings.election_timeout_us / 2;
    }

    fn ask_for_list(&self, core: &Core, cx: &mut Context, voter: ReplicaId) {
        let after = self.listed_to[usize::from(voter.region())];
        core.tell_peer(cx, voter, PeerBody::ListRecords { term: core.term(), of_term: self.of_term, after });
    }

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
        if self.answered.len() >= majority(self.voters.len()) || broken(Break::RecoverFromMinority) {
            let answered = self.answered;
            self.holders.retain(|_, holders| holders.iter().any(|region| answered.contains(region)));
            self.fetch(core, cx);
        }
    }

    /// Asks for the next round of missing bodies, each from its nearest holder.
    fn fetch(&mut self, core: &Core, cx: &mut Context) {
        let nearest_first = {
            let mut regions: Vec<_> = self.answered.iter().collect();
            regions.sort_by_key(|&region| cx.surroundings.geography.rtt_us(core.id.region(), region));
            regions
        };
        let mut wanted = vec![Vec::new(); self.voters.len()];
        let missing = self.holders.iter().filter(|(id, _)| self.body(core, **id).is_none());
        for (&id, holders) in missing.take(IDS_PER_FETCH * FETCHES_PER_ROUND) {
            let holder = nearest_first.iter().find(|&&region| holders.contains(region));
            wanted[usize::from(*holder.expect("only answered holders were kept"))].push(id);
        }
        let mut awaited = 0;
        for (&voter, ids) in self.voters.iter().zip(&wanted) {
            for ids in ids.chunks(IDS_PER_FETCH) {
                core.tell_peer(cx, voter, PeerBody::FetchRecords { term: core.term(), ids: ids.to_vec() });
                awaited += 1;
            }
        }
        self.step =
            if awaited == 0 { Step::Replaying } else { Step::Fetching { awaited, progressed: false } };
        self.wait_for_bodies(core, cx.now);
    }

    fn wait_for_bodies(&mut self, core: &Core, now: Now) {
        self.retry_at_us = now.mono_us + core.settings.election_timeout_us;
    }

    /// What was sent as we were elected is in our own term's records, and in the others' older ones. Our
    /// record of a term before `of_term` will not do: it goes once the inherited barrier commits.
    fn body<'a>(&'a self, core: &'a Core, id: RequestId) -> Option<&'a [u8]> {
        let own =
            [self.of_term, core.term()].into_iter().find_map(|term| core.witness.body_of_term(term, id));
        own.or_else(|| self.fetched.get(&id).map(|body| &body[..]))
    }

    pub fn handle_bodies(&mut self, core: &Core, cx: &mut Context, bodies: Vec<Bytes>) {
        // Late bodies are kept too: if answers are slower than the timeout, they are all the progress made.
        let known = self.fetched.len();
        for body in bodies {
            if let Ok((id, _)) = codec::decode_prefix::<RequestId>(&body) {
                self.fetched.insert(id, body);
            }
        }
        let Step::Fetching { awaited, progressed } = &mut self.step else { return };
        *awaited = awaited.saturating_sub(1);
        *progressed |= self.fetched.len() > known;
        match (*awaited, *progressed) {
            (0, true) => self.fetch(core, cx),
            (_, true) => self.wait_for_bodies(core, cx.now),
            _ => {}
        }
    }

    pub fn tick(&mut self, core: &Core, cx: &mut Context, state: &State) {
        match self.step {
            _ if cx.now.mono_us < self.retry_at_us => {}
            Step::Listing => self.ask_for_lists(core, cx),
            Step::Fetching { .. } if broken(Break::SkipMissingBody) => self.step = Step::Replaying,
            Step::Fetching { progressed: true, .. } => self.fetch(core, cx),
            // A holder may have died. Its record may be a completed write, so it cannot be skipped, but
            // then every other majority has a holder too.
            Step::Fetching { .. } => self.restart(core, cx, state),
            Step::Replaying => {}
        }
    }

    /// The next request in each session's own order, with every region that holds it or was silent.
    fn next(&mut self, core: &Core) -> Option<(Option<Request>, Regions)> {
        let (id, holders) =
            if broken(Break::ReplayOutOfOrder) { self.holders.pop_last() } else { self.holders.pop_first() }?;
        let request = self.body(core, id).map(|body| codec::decode(body).expect("its witness decoded it"));
        assert!(request.is_some() || broken(Break::SkipMissingBody) || broken(Break::DropOnAppend));
        self.fetched.remove(&id);
        let silent = Regions::all(core.settings.regions).without(self.answered);
        Some((request, if broken(Break::SilenceIsAbsence) { holders } else { holders.union(silent) }))
    }
}

impl Leader {
    /// Logs a slice of the requests that could have completed, and after the last of them the barrier.
    pub(super) fn replay(&mut self, core: &mut Core, cx: &mut Context) {
        cx.store.allow_disk_reads(true);
        for _ in 0..REPLAYS_PER_FLUSH {
            let Phase::Recovering(recovery) = &mut self.phase else { return };
            if !cx.executor.has_time_for_brief() {
                return;
            }
            match recovery.next(core) {
                Some((Some(request), may_hold)) => self.replay_one(core, cx, &request, may_hold),
                Some((None, _)) => {}
                None => return self.log_barrier(core, cx),
            }
        }
    }

    fn replay_one(&mut self, core: &mut Core, cx: &mut Context, request: &Request, may_hold: Regions) {
        let state = self.tail.state();
        // Replay moves no home, so these are the rules at the end of the inherited log.
        let rule = Tags::read(&request.command.keys, &self.tail.over(cx.store)).rule(state);
        let could_have_completed = rule.is_met_by(may_hold)
            && (!request.follows.iter().any(|&seq| state.is_new(RequestId { seq, ..request.id }))
                || broken(Break::ReplayIgnoresFollows));
        if !state.is_new(request.id) || !(could_have_completed || broken(Break::ReplayAnyRecord)) {
            return;
        }
        // A request that completed met no key that was overdue by its own clock, so it meets none now.
        // One that was sent while there was no leader must not see what had expired by then.
        let command = &request.command;
        let now_ms = command.clock_ms().min(cx.now.wall_ms);
        loop {
            let outcome =
                cx.executor.replay(command, request.id.version(), now_ms, &self.tail.over(cx.store));
            // A long script was given no fast verdict.
            let Some(outcome) = outcome else { return };
            match outcome {
                Outcome::Done { reply, effects } => {
                    core.counters.recovered_writes += 1;
                    self.log_write(core, request, reply, effects);
                    return self.tail.close_by(core, cx.now, 0);
                }
                Outcome::Overdue(key) => self.expire(core, cx, key),
                // It met the lock the first time too, and was never answered.
                Outcome::Locked(_) => return,
            }
        }
    }
}
