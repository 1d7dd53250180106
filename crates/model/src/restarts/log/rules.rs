//! Which steps the protocol's rules allow, and which faults the promises do.

use super::{Break, Entry, Leader, Replica, Restarts, Standing, State, Step, end};
use crate::restarts::subsets;
use crate::{has, is_majority, members, set_of};

impl Restarts {
    pub(super) fn first_voters(&self) -> u8 {
        (1 << (self.replicas - usize::from(self.has_spare))) - 1
    }

    pub(super) fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn holders(&self, leader: &Leader, length: usize) -> u8 {
        set_of((0..self.replicas).filter(|&at| usize::from(leader.matched[at]) >= length))
    }

    pub(super) fn advance_commit(&self, leader: &mut Leader) {
        let last = end(&leader.log);
        let is_committed = |&length: &usize| {
            leader.log[length - 1].term == last.term && last.is_quorum(self.holders(leader, length))
        };
        let length = (1..=leader.log.len()).rfind(is_committed).unwrap_or(0);
        leader.committed = leader.committed.max(length as u8);
    }

    fn is_overruled(&self, state: &State, barred: u8, half: u8) -> bool {
        let needed = if self.is(Break::OverruleForTheBarred) { half } else { half & !barred };
        state.those(|it| it.standing == Standing::Gone) & needed != 0
            || self.is(Break::OverruleForTheSilent)
    }

    /// Those whose votes would count towards the candidate's majority in `half`.
    fn counted_in(&self, state: &State, candidate: usize, half: u8) -> u8 {
        let barred = end(&state.replicas[candidate].log).barred;
        let counts_barred =
            self.is_overruled(state, barred, half) || self.is(Break::CountBarredVotes);
        half & state.would_vote_for(candidate)
            & state.those(|it| it.standing == Standing::Sure || self.is(Break::CountDoubtedVotes))
            & if counts_barred { !0 } else { !barred | 1 << candidate }
    }

    pub(super) fn counted_by(&self, state: &State, candidate: usize) -> u8 {
        let halves = end(&state.replicas[candidate].log).halves();
        halves.fold(0, |set, half| set | self.counted_in(state, candidate, half))
    }

    fn wins(&self, state: &State, candidate: usize, votes: u8) -> bool {
        let mut halves = end(&state.replicas[candidate].log).halves();
        halves.all(|half| is_majority(votes & self.counted_in(state, candidate, half), half))
    }

    /// Whether enough voters would tell the replica that nothing has happened since its stop.
    fn may_resume(&self, state: &State, at: usize) -> bool {
        let log = &state.replicas[at].log;
        let Entry { term, barred, voters, outgoing, .. } = end(log);
        let unchanged = state.those(|it| {
            let is_readmitted = it.log.iter().skip(log.len()).any(|entry| has(entry.readmits, at));
            (it.term <= term || self.is(Break::ResumeAfterElection))
                && (!is_readmitted || self.is(Break::ResumeAfterReadmission))
                && (end(&it.log).everyone() == voters || self.is(Break::ResumeAfterChange))
        });
        let sure = state.those(|it| {
            it.standing == Standing::Sure
                || it.standing != Standing::Gone && self.is(Break::ResumeByDoubted)
        });
        let alike = state.those(|it| {
            (it.standing == Standing::Sure || it.is_as_left() && end(&it.log).term == term)
                && it.readmissions().eq(state.replicas[at].readmissions())
        });
        let counted = if self.is(Break::ResumeByBarred) { !0 } else { !barred };
        let suffice = |set: u8| is_majority(set & unchanged & counted | 1 << at, voters);
        let bar_none = |set: u8| {
            members(set).all(|it| end(&state.replicas[it].log).barred & (set | 1 << at) == 0)
        };
        let is_joint =
            has(unchanged, at) && subsets(alike).any(|set| bar_none(set) && suffice(set));
        outgoing == 0 && (suffice(sure) || is_joint)
    }

    /// What may befall one replica.
    pub(super) fn faults(&self, state: &State, at: usize, steps: &mut Vec<Step>) {
        let replica = &state.replicas[at];
        let faulty = (state.those(|it| it.is_faulty) | 1 << at).count_ones();
        if state.restarts > 0 && 2 * faulty < self.first_voters().count_ones() {
            for (length, entry) in (1..).zip(&replica.log).filter(|_| self.has_any_copy) {
                let restart = |term| Step::Restart { replica: at, term, length };
                steps.extend([entry.term, replica.term].map(restart));
            }
            steps.extend(replica.note.as_ref().map(|_| Step::PutBack { replica: at }));
        }
        if self.has_loss && state.those(|it| it.standing == Standing::Gone) == 0 {
            steps.push(Step::Lose { replica: at });
        }
        if replica.standing == Standing::Sure {
            if replica.note.is_none()
                && state.those(|it| it.note.is_some()).count_ones() < self.stops
            {
                steps.push(Step::Stop { replica: at });
            }
            return;
        }
        if !replica.is_faulty {
            steps.push(Step::Trust { replica: at });
        }
        if replica.is_as_left() && self.may_resume(state, at) {
            steps.push(Step::Resume { replica: at });
        }
    }

    pub(super) fn changes(&self, leader: &Leader, number: usize, steps: &mut Vec<Step>) {
        let Entry { voters, outgoing, .. } = end(&leader.log);
        let mut log =
            |voters, outgoing| steps.push(Step::Change { leader: number, voters, outgoing });
        let Some(committed) = leader.log[..leader.committed.into()].last() else { return };
        if outgoing != 0 && committed.outgoing != 0 {
            log(voters, 0);
        } else if self.has_spare && voters == self.first_voters() {
            for old in members(voters & !(1 << leader.at)) {
                log(voters & !(1 << old) | 1 << (self.replicas - 1), voters);
            }
        }
    }

    pub(super) fn elections(&self, state: &State, candidate: usize, steps: &mut Vec<Step>) {
        let last = end(&state.replicas[candidate].log);
        let (all, counted) = (last.everyone(), self.counted_by(state, candidate));
        let excused = last.excused & all;
        // An emptied node answers that its replica is lost. An old copy may be put back later.
        let may_be_lost = all & state.those(|it| it.standing == Standing::Mute && it.is_faulty);
        for votes in subsets(all & state.would_vote_for(candidate)).filter(|&it| has(it, candidate))
        {
            let is_counted = votes & !counted == 0;
            if is_counted && state.may_campaign {
                steps.push(Step::Campaign { candidate, votes });
            }
            let mut elect = |lost, by_everybody| {
                if last.is_quorum(votes) {
                    steps.push(Step::Elect { candidate, votes, lost, by_everybody })
                }
                for unsaved in members(votes)
                    .filter(|&it| self.has_hung_disks && by_everybody && it != candidate)
                {
                    if last.is_quorum(votes & !last.barred & !(1 << unsaved)) {
                        steps.push(Step::ElectUnsaved { candidate, votes, lost, unsaved });
                    }
                }
            };
            let is_all_that_is_left =
                all & !votes & !state.those(|it| it.standing == Standing::Gone) == 0
                    && last.is_quorum(votes & state.those(|it| it.standing == Standing::Sure));
            if votes | excused == all || is_all_that_is_left {
                elect(0, true);
            } else if votes | may_be_lost == all {
                elect(all & !votes, true);
            }
            if is_counted && self.wins(state, candidate, votes) {
                elect(0, false);
            }
        }
    }

    /// The offer may be of any age, and so of any log that any replica has ever had.
    pub(super) fn extensions(&self, state: &State, at: usize, steps: &mut Vec<Step>) {
        let replica = &state.replicas[at];
        for (leader, Leader { log, .. }) in state.leaders.iter().enumerate() {
            for (up_to, last) in (1..).zip(log) {
                if last.term <= replica.term
                    && !has(last.barred, at)
                    && (log[..usize::from(up_to)].starts_with(&replica.log)
                        || !replica.log.starts_with(&log[..usize::from(up_to)])
                            && self.is(Break::ExtensionReplacesEntries))
                {
                    steps.push(Step::Extend { replica: at, leader, up_to });
                }
            }
        }
    }

    /// The leader may want any minority fenced, at any time.
    pub(super) fn fence_steps(&self, state: &State, number: usize, steps: &mut Vec<Step>) {
        let leader = &state.leaders[number];
        let last @ Entry { term, barred, excused, .. } = end(&leader.log);
        let changed_at = leader
            .log
            .iter()
            .rposition(|it| (it.term, it.barred, it.excused) != (term, barred, excused));
        let holders = self.holders(leader, changed_at.map_or(1, |at| at + 2));
        let unbarred = !barred | 1 << leader.at;
        let suffice = |set: u8| last.is_quorum(set & unbarred);
        let may_unbar = last.halves().all(|half| {
            is_majority((holders | leader.lost) & unbarred, half)
                || self.is_overruled(state, barred, half)
        });
        let mut log = |barred, excused| steps.push(Step::Fence { leader: number, barred, excused });
        for voter in (0..self.replicas).map(|at| 1 << at) {
            let is_other = voter != 1 << leader.at;
            if excused & voter != 0 {
                log(barred, excused & !voter);
            } else if barred & voter != 0 {
                if is_other && (suffice(holders) || self.is(Break::ExcuseBeforeCommit)) {
                    log(barred, excused | voter);
                }
                if may_unbar || self.is(Break::UnbarBeforeCommit) {
                    log(barred & !voter, excused);
                }
            } else if is_other && last.everyone() & voter != 0 && last.is_quorum(!(barred | voter))
            {
                log(barred | voter, excused);
            }
        }
    }

    pub(super) fn log(&self, leader: &mut Leader, entry: Entry) {
        leader.log.push(entry);
        let is_sent =
            |&to: &usize| !has(entry.barred, to) || to == leader.at || self.is(Break::SendToBarred);
        for to in members(set_of((0..self.replicas).filter(is_sent))) {
            leader.sent[to] = leader.log.len() as u8;
        }
    }

    pub(super) fn take_office(&self, state: &mut State, at: usize, lost: u8) {
        let Replica { term, log, .. } = state.replicas[at].clone();
        let first = Entry { term, ..end(&log).repeated() };
        let mut leader =
            Leader { at, log, sent: [0; 5], matched: [0; 5], committed: 0, lost, has_ended: false };
        self.log(&mut leader, first);
        state.leaders.push(leader);
    }

    /// Lets replicas in as early as the rules allow.
    pub(super) fn advance_standings(&self, state: &mut State) {
        for replica in &mut state.replicas {
            let (Standing::Called(number, length) | Standing::Welcomed(number, length)) =
                replica.standing
            else {
                continue;
            };
            let leader = &state.leaders[usize::from(number)];
            let is_committed = leader.committed >= length;
            if is_committed || self.is(Break::WelcomeBeforeCommit) {
                replica.standing = Standing::Welcomed(number, length);
            }
            if replica.standing == Standing::Welcomed(number, length) {
                replica.term = replica.term.max(end(&leader.log).term);
                let has_entry = replica.log.starts_with(&leader.log[..length.into()]);
                if is_committed && has_entry || self.is(Break::SureOnceWelcomed) {
                    replica.standing = Standing::Sure;
                }
            }
        }
    }
}
