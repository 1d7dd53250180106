//! A replica as a witness.

use super::log::{Entry, writes_in};
use super::state::{Read, Replica, State};
use super::{Break, Shard, Step, Term, Writes};
use crate::members;

impl Replica {
    pub fn record(&mut self, term: Term, write: usize) {
        self.term = term as u8;
        self.accepted[term] |= 1 << write;
    }

    pub fn answer_probe(&mut self, term: Term) {
        self.term = term as u8;
        self.probed = true;
    }

    /// Only a broken rule takes this step. Otherwise such a replica never speaks under its old id
    /// again.
    pub fn lose_disk(&mut self) {
        self.lost_with_disk = self.accepted;
    }
}

impl Shard {
    /// Any replica may record, a learner or a removed one too: it is for clients not to count
    /// those.
    pub(super) fn witness_steps(&self, state: &State, term: Term, steps: &mut Vec<Step>) {
        let wanted = state.sent & !self.obsolete(state.committed_by(term), term);
        let is_reading = matches!(state.read, Read::Begun(read) if read.term == term);
        for replica in members(state.replicas_where(|replica| usize::from(replica.term) <= term)) {
            let held = self.held(state, replica, term, term);
            for write in members(wanted & !state.replicas[replica].accepted[term]) {
                if held & self.rivals(self.writes[write]) == 0
                    || self.breaks(Break::WitnessIgnoresConflicts)
                {
                    steps.push(Step::Record { replica, term, write });
                }
            }
            if is_reading && !state.replicas[replica].probed {
                steps.push(Step::Probe { replica, term });
            }
            if replica == 0 && held != 0 && self.breaks(Break::ForgetfulWitnessKeepsItsId) {
                steps.push(Step::LoseDisk { replica });
            }
        }
    }

    /// The records of `of_term` that the replica still has once it is in `in_term`.
    pub(super) fn held(
        &self,
        state: &State,
        replica: usize,
        of_term: Term,
        in_term: Term,
    ) -> Writes {
        let dropped = match self.broken {
            Some(Break::DropOnAppend) => writes_in(&state.leaders[of_term].log),
            Some(Break::DropOnNewTerm) if in_term > of_term => Writes::MAX,
            _ => self.obsolete(state.committed_by(in_term), of_term),
        };
        let replica = &state.replicas[replica];
        replica.accepted[of_term] & !replica.lost_with_disk[of_term] & !dropped
    }

    /// The records of `term` that may be dropped once `committed` is known to be committed.
    pub(super) fn obsolete(&self, committed: &[Entry], term: Term) -> Writes {
        if self.last_barrier(committed) > term { Writes::MAX } else { writes_in(committed) }
    }
}
