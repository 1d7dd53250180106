//! A new leader: the log that it inherits, and what it replays from the witnesses.

use super::log::{Entry, Kind, Log, Voters, writes_in};
use super::state::{Leader, State};
use super::{Break, Replicas, Shard, Step, Term, Writes};
use crate::{has, majorities, members, set_of};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Election {
    /// The new leader has the first `entries` of the log of this term's leader.
    inherits_from: Term,
    entries: usize,
    /// These move to the new term, and report their records.
    answered: Replicas,
    chosen: Writes,
    /// Sessions may be replayed in any order.
    last_session_first: bool,
    /// A write that was not chosen, and is served in the middle of the replay.
    early: Option<usize>,
}

impl Shard {
    pub(super) fn elections(&self, state: &State, steps: &mut Vec<Step>) {
        if state.leaders.len() > self.leader_changes {
            return;
        }
        let committed = state.committed();
        for (inherits_from, leader) in state.leaders.iter().enumerate() {
            if !leader.log.starts_with(committed) {
                continue;
            }
            // A prefix that ends in an older term's entry is met under that term.
            let is_own =
                |entries: &usize| usize::from(leader.log[entries - 1].term) == inherits_from;
            for entries in (committed.len()..=leader.log.len()).filter(is_own) {
                let log = &leader.log[..entries];
                let mut choices_seen = 0;
                let majorities_of = |voters: Voters| {
                    majorities(voters.all()).map(move |answered| (voters, answered))
                };
                for (voters, answered) in self.electorates(log).flat_map(majorities_of) {
                    let chosen = self.choose(state, log, voters, answered);
                    // Without overlap, who answered matters only through what is chosen.
                    if !self.overlapping_terms && has(choices_seen, chosen.into()) {
                        continue;
                    }
                    choices_seen |= 1 << chosen;
                    let unchosen =
                        if self.serves_early { state.sent & !chosen & !writes_in(log) } else { 0 };
                    for early in members(unchosen).map(Some).chain([None]) {
                        let election = Election {
                            inherits_from,
                            entries,
                            answered,
                            chosen,
                            last_session_first: false,
                            early,
                        };
                        steps.push(Step::Elect(election));
                        if chosen.count_ones() > 1 {
                            steps.push(Step::Elect(Election {
                                last_session_first: true,
                                ..election
                            }));
                        }
                    }
                }
            }
        }
    }

    /// The writes, not in `log`, whose rules could have been met.
    fn choose(&self, state: &State, log: &[Entry], voters: Voters, answered: Replicas) -> Writes {
        let new_term = state.leaders.len();
        let barrier = self.last_barrier(log);
        let terms = if self.breaks(Break::RecoverRecordsOfAnyTerm) {
            0..new_term
        } else {
            barrier..barrier + 1
        };
        let mut holders = [0; super::MAX_WRITES];
        for replica in members(answered) {
            for write in
                terms.clone().flat_map(|term| members(self.held(state, replica, term, new_term)))
            {
                holders[write] |= 1 << replica;
            }
        }
        let logged = if self.breaks(Break::ReplayWhatIsLogged) { 0 } else { writes_in(log) };
        set_of(members(state.sent & !logged).filter(|write| match self.broken {
            Some(Break::ReplayWhatAnyHolds) => holders[*write] != 0,
            Some(Break::ReplayWhatAllHold) => holders[*write] == answered,
            _ => {
                let regions = voters.regions_of(holders[*write] | !answered);
                self.is_worth_fetching(log, regions)
                    && self.quorum(log, self.writes[*write]).is_met_by(regions)
            }
        }))
    }

    /// A witness lists only ids, which do not show a write's homes. So a new leader fetches those
    /// whose possible holders meet the quorum of any home, or that of a tag with none.
    fn is_worth_fetching(&self, log: &[Entry], regions: Replicas) -> bool {
        let homes = if self.breaks(Break::OnlyVotersAreHomes) { 0..1 } else { 0..2 };
        let mut homes = homes.map(Some).chain([None]);
        homes.any(|home| self.quorum_of(log, [home]).is_met_by(regions))
    }

    pub(super) fn elect(&self, state: &mut State, election: Election) {
        let term = state.leaders.len();
        if !self.overlapping_terms {
            state.replicas.iter_mut().for_each(|replica| replica.term = term as u8);
        } else if !self.breaks(Break::AnswerBeforeTermIsSaved) {
            members(election.answered)
                .for_each(|replica| state.replicas[replica].term = term as u8);
        }
        let mut log = Log::from(&state.leaders[election.inherits_from].log[..election.entries]);
        log.push(Entry::new(term, Kind::Empty));
        if self.breaks(Break::ChangeBeforeReplay) {
            self.log_next_change(&mut log, term);
        }
        for write in self.replay_order(election) {
            if state.follows[write] & !writes_in(&log) == 0
                || self.breaks(Break::ReplayWithoutFollowed)
            {
                log.push(Entry::new(term, Kind::Write(write as u8)));
            }
        }
        log.push(Entry::new(term, Kind::Barrier));
        state.leaders.push(Leader { log, ..Leader::default() });
    }

    fn replay_order(&self, election: Election) -> Vec<usize> {
        let mut order: Vec<usize> = members(election.chosen).collect();
        if self.breaks(Break::ReplayOutOfSequence) {
            order.reverse();
        }
        if election.last_session_first {
            order.sort_by_key(|write| std::cmp::Reverse(self.writes[*write].session));
        }
        let Some(early) = election.early else { return order };
        // Last first, since a write is needed if it shares a key with one that is needed after it.
        let (mut keys, mut needed) = (self.writes[early].keys, Writes::default());
        for &write in order.iter().rev() {
            if self.writes[write].keys & keys != 0 && !self.breaks(Break::ServeBeforeReplay) {
                needed |= 1 << write;
                keys |=
                    if self.breaks(Break::ReplayOneKeyAlone) { 0 } else { self.writes[write].keys };
            }
        }
        let (before, after): (Vec<_>, Vec<_>) =
            order.into_iter().partition(|&write| has(needed, write));
        [before, vec![early], after].concat()
    }
}
