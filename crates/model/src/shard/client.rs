//! Clients: what a request names, and when an answer is final.

use super::log::{Quorum, writes_in};
use super::state::{PendingRead, Promise, Read, State};
use super::{Break, Shard, Step, Term, Writes};
use crate::{has, is_majority, members, set_of};

impl Shard {
    pub(super) fn client_steps(&self, state: &State, steps: &mut Vec<Step>) {
        for write in (0..self.writes.len()).filter(|write| !has(state.sent, *write)) {
            if self.earlier_siblings(write) & !state.sent == 0 {
                steps.push(Step::Send { write });
            }
        }
        if self.read.is_some() && state.read == Read::Unsent {
            steps.extend((0..self.serving_terms()).map(|term| Step::BeginRead { term }));
        }
    }

    pub(super) fn send(&self, state: &mut State, write: usize) {
        state.follows[write] =
            self.newest_incomplete(state, self.writes[write].keys, self.earlier_siblings(write));
        state.returned |= self.earlier_siblings(write) & state.completed();
        state.sent |= 1 << write;
    }

    pub(super) fn begin_read(&self, state: &mut State, term: Term) {
        let Some(request) = self.read else { return };
        let own = self.siblings(request) & state.sent;
        let must_see = own | self.rivals(request) & state.completed();
        let follows = self.newest_incomplete(state, request.keys, own);
        state.read = Read::Begun(PendingRead { term, must_see, own, follows, answer: None });
    }

    fn newest_incomplete(&self, state: &State, keys: u8, among: Writes) -> Writes {
        let incomplete = members(among & !state.completed());
        set_of(members(keys).filter_map(|key| {
            incomplete.clone().filter(|it| has(self.writes[*it].keys, key)).last()
        }))
    }

    /// Notes every reply that a client could by now take as final. A write completes after those it
    /// names, so one pass in order is enough.
    pub(super) fn complete_writes(&self, state: &mut State) {
        for term in self.live_terms(state) {
            for write in 0..self.writes.len() {
                let leader = &state.leaders[term];
                let is_final = !has(state.completed_by(term) | state.returned, write)
                    && (has(writes_in(leader.committed_entries()), write)
                        || leader.commit_rules[write].is_some_and(|(quorum, conflict)| {
                            conflict <= leader.committed && self.is_fast(state, term, write, quorum)
                        }));
                if is_final && let Some(reply) = self.reply(&leader.log, write) {
                    state.promises[write] = Some(Promise { term: term as u8, reply });
                }
            }
        }
    }

    fn is_fast(&self, state: &State, term: Term, write: usize, quorum: Quorum) -> bool {
        let mut accepts = state.replicas_where(|replica| match self.broken {
            Some(Break::AcceptsOfAnyTerm) => {
                replica.accepted.iter().any(|accepted| has(*accepted, write))
            }
            _ => has(replica.accepted[term], write),
        });
        let replaced_region = 1 | 1 << self.regions;
        if self.breaks(Break::AcceptsCountedByRegion) && accepts & replaced_region != 0 {
            accepts |= replaced_region;
        }
        let settled = match self.broken {
            Some(Break::CompleteBeforeFollowed) => Writes::MAX,
            Some(Break::FollowedInLaterTerm) => state.completed(),
            _ => state.completed_by(term),
        };
        // A client counts by the newest view that it has heard of, from the one that it was
        // answered in on.
        let log = &state.leaders[term].log;
        let answered_at = log
            .iter()
            .position(|entry| entry.write() == Some(write))
            .expect("it has a commit rule");
        let is_met = (answered_at..=log.len())
            .any(|end| quorum.is_met_by(self.voters(&log[..end]).regions_of(accepts)));
        is_met && state.follows[write] & !settled == 0
    }

    pub(super) fn complete_read(&self, state: &mut State) {
        let (Some(request), Read::Begun(read)) = (self.read, state.read) else { return };
        let Some(answer) = read.answer else { return };
        let term = read.term;
        let leader = &state.leaders[term];
        let seen = &leader.log[..answer.index.into()];
        let probed = state.replicas_where(|replica| replica.probed);
        let confirms = |end| {
            is_majority(self.voters(&leader.log[..end]).regions_of(probed), (1 << self.regions) - 1)
        };
        let is_confirmed =
            self.breaks(Break::ReadWithoutProbes) || (seen.len()..=leader.log.len()).any(confirms);
        let is_settled =
            self.breaks(Break::ReadBeforeFollowed) || read.follows & !state.completed_by(term) == 0;
        let is_final = if answer.is_fast {
            is_confirmed && is_settled
        } else {
            leader.committed > answer.index
        };
        if !is_final {
            return;
        }
        // A value that has been read must stay, just as if its write had been acknowledged.
        let writers = set_of(members(request.keys).filter_map(|key| self.last_write(seen, key)));
        let is_lasting = members(writers)
            .all(|write| state.promises[write].map(|it| it.reply) == self.reply(seen, write));
        state.read = Read::Done {
            is_right: is_lasting && read.must_see & !writes_in(seen) == 0,
            saw_uncommitted: writers & !writes_in(state.committed()) != 0,
        };
        state.replicas.iter_mut().for_each(|replica| replica.probed = false);
    }
}
