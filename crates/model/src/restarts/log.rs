//! Elections and commits, when a minority at a time may go back to any earlier term and log.
//!
//! An entry is its term and the fence as of that entry. Whatever a leader has sent may arrive at
//! any time, and so may the votes of one campaign.
//!
//! Some checks add a clean stop, the operator's word, or the replacement of a voter. A change of
//! members counts here from when it is logged, where the code waits until it is applied.

use smallvec::{SmallVec, smallvec};
use stateright::{Model, Property};

use super::subsets;
use crate::check::{Check, Checkable, Size};
use crate::{has, is_majority, members, set_of};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    CountDoubtedVotes,
    WelcomeBeforeCommit,
    SureOnceWelcomed,
    SendToBarred,
    CountBarredVotes,
    ExcuseBeforeCommit,
    UnbarBeforeCommit,
    OverruleForTheSilent,
    OverruleForTheBarred,
    NoteServesTwice,
    TrustBehindCustodians,
    ResumeAfterElection,
    ResumeAfterReadmission,
    ResumeAfterChange,
    ResumeByBarred,
    ResumeByDoubted,
}

#[derive(Clone, Copy)]
struct Restarts {
    replicas: usize,
    /// The last only shows what it has inherited.
    leaders: usize,
    /// Beside the one with which each leader begins.
    entries: u8,
    restarts: u8,
    /// The first leader has excused these already.
    excused: u8,
    has_slow_votes: bool,
    /// Otherwise an append carries all that has been sent so far, if it arrives at all.
    has_slow_appends: bool,
    /// How many replicas may stop cleanly, and leave a note.
    stops: u32,
    /// Otherwise a disk goes back only to its clean stop.
    has_any_copy: bool,
    has_hung_disks: bool,
    /// One replica may be lost for good, and be named as such. It counts as no faulty disk.
    has_loss: bool,
    /// The last replica is no voter at first, and may replace one.
    has_spare: bool,
    broken: Option<Break>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Entry {
    term: u8,
    /// They are sent no entries, and their votes make no majority.
    barred: u8,
    /// Those of them that "everybody" leaves out.
    excused: u8,
    /// The replica that this very entry readmits, if that has ever stopped cleanly.
    readmits: u8,
    voters: u8,
    /// The other half of a joint configuration.
    outgoing: u8,
}

impl Entry {
    fn everyone(self) -> u8 {
        self.voters | self.outgoing
    }

    fn halves(self) -> impl Iterator<Item = u8> {
        [self.voters, self.outgoing].into_iter().filter(|&half| half != 0)
    }

    fn is_quorum(self, set: u8) -> bool {
        self.halves().all(|half| is_majority(set, half))
    }

    /// A next entry that changes nothing.
    fn repeated(self) -> Entry {
        Entry { readmits: 0, ..self }
    }
}

type Log = SmallVec<[Entry; 8]>;

#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Sure,
    Mute,
    /// It is mute until that leader has committed this much of its log.
    Called(u8, u8),
    /// It follows, and is sure once it has that much and it is committed.
    Welcomed(u8, u8),
    /// It never runs again, and the operator has said so.
    Gone,
}

#[derive(Clone, Hash, PartialEq)]
struct Replica {
    term: u8,
    log: Log,
    standing: Standing,
    /// It has forgotten something, and is not yet sure again.
    is_faulty: bool,
    note: Option<Note>,
}

impl Replica {
    /// Whether its custodians would confirm its note.
    fn is_as_left(&self) -> bool {
        let fits = |it: &Note| !it.is_spent && it.term == self.term && it.log == self.log;
        self.standing != Standing::Gone && self.note.as_ref().is_some_and(fits)
    }

    /// Where its log has readmitted whom in its last term.
    fn readmissions(&self) -> impl Iterator<Item = (usize, u8)> {
        let is_one = |(_, it): &(_, &Entry)| it.term == end(&self.log).term && it.readmits != 0;
        self.log.iter().enumerate().filter(is_one).map(|(at, it)| (at, it.readmits))
    }
}

/// The disk as a clean stop left it. It may be put back after any other runs, of which the
/// custodians need hear only those that use the note or the operator's word.
#[derive(Clone, Hash, PartialEq)]
struct Note {
    term: u8,
    log: Log,
    is_spent: bool,
}

#[derive(Clone, Hash, PartialEq)]
struct Leader {
    at: usize,
    log: Log,
    /// By replica: how much of the log has been sent to it, and how much it has ever confirmed.
    sent: [u8; 5],
    matched: [u8; 5],
    /// How much of its log it has committed, by entries of its own term.
    committed: u8,
    /// The voters that were lost in its election.
    lost: u8,
    has_ended: bool,
}

#[derive(Clone, Hash, PartialEq)]
struct State {
    replicas: SmallVec<[Replica; 5]>,
    leaders: SmallVec<[Leader; 3]>,
    /// A candidate, and the sure votes that are on their way to it.
    campaign: Option<(usize, u8)>,
    may_campaign: bool,
    entries: u8,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Elect {
        candidate: usize,
        votes: u8,
        lost: u8,
        by_everybody: bool,
    },
    /// An election by everybody, in which one voter answers from memory and then crashes.
    ElectUnsaved {
        candidate: usize,
        votes: u8,
        lost: u8,
        unsaved: usize,
    },
    Campaign {
        candidate: usize,
        votes: u8,
    },
    WinCampaign {
        more_votes: u8,
    },
    Fence {
        leader: usize,
        barred: u8,
        excused: u8,
    },
    Readmit {
        leader: usize,
        replica: usize,
    },
    Append {
        leader: usize,
        to: usize,
        up_to: u8,
    },
    Restart {
        replica: usize,
        term: u8,
        length: usize,
    },
    Change {
        leader: usize,
        voters: u8,
        outgoing: u8,
    },
    Lose {
        replica: usize,
    },
    Stop {
        replica: usize,
    },
    PutBack {
        replica: usize,
    },
    Resume {
        replica: usize,
    },
    Trust {
        replica: usize,
    },
}

fn end(log: &Log) -> Entry {
    *log.last().expect("every log has the first entry")
}

impl State {
    fn those(&self, test: impl Fn(&Replica) -> bool) -> u8 {
        set_of((0..self.replicas.len()).filter(|&at| test(&self.replicas[at])))
    }

    fn would_vote_for(&self, candidate: usize) -> u8 {
        let recency = |it: &Replica| (end(&it.log).term, it.log.len());
        self.those(|it| {
            it.standing != Standing::Gone && recency(it) <= recency(&self.replicas[candidate])
        })
    }

    /// Whatever it led or campaigned for is over.
    fn enter_term(&mut self, at: usize, term: u8) {
        self.replicas[at].term = term;
        self.campaign.take_if(|(candidate, _)| *candidate == at);
        self.leaders.iter_mut().for_each(|leader| leader.has_ended |= leader.at == at);
    }

    fn vote(&mut self, votes: u8) {
        let term = 1 + members(votes).map(|at| self.replicas[at].term).max().unwrap_or(0);
        members(votes).for_each(|at| self.enter_term(at, term));
    }
}

impl Restarts {
    fn first_voters(&self) -> u8 {
        (1 << (self.replicas - usize::from(self.has_spare))) - 1
    }

    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn holders(&self, leader: &Leader, length: usize) -> u8 {
        set_of((0..self.replicas).filter(|&at| usize::from(leader.matched[at]) >= length))
    }

    fn advance_commit(&self, leader: &mut Leader) {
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

    fn counted_by(&self, state: &State, candidate: usize) -> u8 {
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
    fn faults(&self, state: &State, at: usize, steps: &mut Vec<Step>) {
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

    fn changes(&self, leader: &Leader, number: usize, steps: &mut Vec<Step>) {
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

    fn elections(&self, state: &State, candidate: usize, steps: &mut Vec<Step>) {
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

    /// The leader may want any minority fenced, at any time.
    fn fence_steps(&self, state: &State, number: usize, steps: &mut Vec<Step>) {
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

    fn log(&self, leader: &mut Leader, entry: Entry) {
        leader.log.push(entry);
        let is_sent =
            |&to: &usize| !has(entry.barred, to) || to == leader.at || self.is(Break::SendToBarred);
        for to in members(set_of((0..self.replicas).filter(is_sent))) {
            leader.sent[to] = leader.log.len() as u8;
        }
    }

    fn take_office(&self, state: &mut State, at: usize, lost: u8) {
        let Replica { term, log, .. } = state.replicas[at].clone();
        let first = Entry { term, ..end(&log).repeated() };
        let mut leader =
            Leader { at, log, sent: [0; 5], matched: [0; 5], committed: 0, lost, has_ended: false };
        self.log(&mut leader, first);
        state.leaders.push(leader);
    }

    /// Lets replicas in as early as the rules allow.
    fn advance_standings(&self, state: &mut State) {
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

impl Checkable for Restarts {
    const SYMMETRY: fn(&State) -> State = |state| {
        let mut order: SmallVec<[usize; 5]> = (0..state.replicas.len()).collect();
        order.sort_by_cached_key(|&at| {
            let Replica { term, log, standing, .. } = &state.replicas[at];
            let seen = state.leaders.iter().map(|it| (it.at == at, it.sent[at], it.matched[at]));
            (SmallVec::<[_; 4]>::from_iter(seen), *term, end(log).term, log.len(), *standing)
        });
        let rename = |set| set_of((0..order.len()).filter(|&new| has(set, order[new])));
        let place = |at: usize| rename(1 << at).trailing_zeros() as usize;
        let rename_in = |log: &mut Log| {
            for entry in log {
                let Entry { term: _, barred, excused, readmits, voters, outgoing } = entry;
                for set in [barred, excused, readmits, voters, outgoing] {
                    *set = rename(*set);
                }
            }
        };
        let mut sorted = state.clone();
        sorted.replicas = order.iter().map(|&at| state.replicas[at].clone()).collect();
        for replica in &mut sorted.replicas {
            rename_in(&mut replica.log);
            replica.note.iter_mut().for_each(|note| rename_in(&mut note.log));
        }
        for (leader, before) in sorted.leaders.iter_mut().zip(&state.leaders) {
            rename_in(&mut leader.log);
            (leader.at, leader.lost) = (place(leader.at), rename(leader.lost));
            for (new, &old) in order.iter().enumerate() {
                (leader.sent[new], leader.matched[new]) = (before.sent[old], before.matched[old]);
            }
        }
        sorted.campaign = state.campaign.map(|(at, votes)| (place(at), rename(votes)));
        sorted
    };

    fn is_deep(&self) -> bool {
        self.replicas > 3
    }
}

impl Model for Restarts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let first = Entry { term: 1, voters: self.first_voters(), ..Entry::default() };
        let replica = Replica {
            term: 1,
            log: smallvec![first],
            standing: Standing::Sure,
            is_faulty: false,
            note: None,
        };
        let log = replica.log.clone();
        let mut leader = Leader {
            at: 0,
            log,
            sent: [1; 5],
            matched: [1; 5],
            committed: 1,
            lost: 0,
            has_ended: false,
        };
        let mut replicas: SmallVec<_> = smallvec![replica; self.replicas];
        if self.excused != 0 {
            for excused in [0, self.excused] {
                self.log(&mut leader, Entry { barred: self.excused, excused, ..first });
            }
            for at in members(self.first_voters() & !self.excused) {
                let replica: &mut Replica = &mut replicas[at];
                (replica.log, leader.matched[at]) = (leader.log.clone(), leader.sent[at]);
            }
        }
        self.advance_commit(&mut leader);
        vec![State {
            replicas,
            leaders: smallvec![leader],
            campaign: None,
            may_campaign: self.has_slow_votes,
            entries: self.entries,
            restarts: self.restarts,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.leaders.len() < self.leaders {
            (0..self.replicas).for_each(|candidate| self.elections(state, candidate, steps));
            if let Some((candidate, votes)) = state.campaign {
                let free = state.those(|it| it.term < state.replicas[candidate].term);
                let more = subsets(self.counted_by(state, candidate) & free);
                let enough =
                    more.filter(|more| end(&state.replicas[candidate].log).is_quorum(votes | more));
                steps.extend(enough.map(|more_votes| Step::WinCampaign { more_votes }));
            }
        }
        let gone = state.those(|it| it.standing == Standing::Gone);
        let mute = state.those(|it| matches!(it.standing, Standing::Mute | Standing::Called(..)));
        for (number, leader) in state.leaders.iter().enumerate().take(self.leaders - 1) {
            if !leader.has_ended && state.entries > 0 {
                self.fence_steps(state, number, steps);
                self.changes(leader, number, steps);
                steps.extend(members(mute).map(|it| Step::Readmit { leader: number, replica: it }));
            }
            for to in members(!mute & !gone & state.those(|it| it.term <= end(&leader.log).term)) {
                let append = |up_to| Step::Append { leader: number, to, up_to };
                let least = if self.has_slow_appends { 2 } else { leader.sent[to].max(2) };
                steps.extend((least..=leader.sent[to]).map(append));
            }
        }
        (0..self.replicas)
            .filter(|&at| !has(gone, at))
            .for_each(|at| self.faults(state, at, steps));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Elect { candidate, votes, lost, by_everybody } => {
                state.vote(votes);
                self.take_office(&mut state, candidate, lost);
                let standing = if by_everybody { Standing::Welcomed } else { Standing::Called };
                let length = state.replicas[candidate].log.len() as u8 + 1;
                for at in members(
                    state.those(|it| !matches!(it.standing, Standing::Sure | Standing::Gone))
                        & !lost,
                ) {
                    state.replicas[at].standing = standing(before.leaders.len() as u8, length);
                }
            }
            Step::ElectUnsaved { candidate, votes, lost, unsaved } => {
                state = self.next_state(
                    before,
                    Step::Elect { candidate, votes, lost, by_everybody: true },
                )?;
                state.replicas[unsaved] =
                    Replica { standing: Standing::Mute, ..before.replicas[unsaved].clone() };
            }
            Step::Campaign { candidate, votes } => {
                state.vote(votes);
                (state.campaign, state.may_campaign) = (Some((candidate, votes)), false);
            }
            Step::WinCampaign { more_votes } => {
                let (candidate, _) = state.campaign.take()?;
                let term = state.replicas[candidate].term;
                members(more_votes).for_each(|at| state.enter_term(at, term));
                self.take_office(&mut state, candidate, 0);
            }
            Step::Fence { leader, barred, excused } => {
                let leader = &mut state.leaders[leader];
                self.log(leader, Entry { barred, excused, ..end(&leader.log).repeated() });
                state.entries -= 1;
            }
            Step::Readmit { leader: number, replica } => {
                let leader = &mut state.leaders[number];
                let readmits = u8::from(state.replicas[replica].note.is_some()) << replica;
                self.log(leader, Entry { readmits, ..end(&leader.log) });
                state.replicas[replica].standing =
                    Standing::Called(number as u8, leader.log.len() as u8);
                state.entries -= 1;
            }
            Step::Append { leader, to, up_to } => {
                let log = &before.leaders[leader].log;
                if state.replicas[to].term < end(log).term {
                    state.enter_term(to, end(log).term);
                }
                if !state.replicas[to].log.starts_with(&log[..up_to.into()]) {
                    state.replicas[to].log = log[..up_to.into()].into();
                }
                if log[usize::from(up_to) - 1].term == end(log).term {
                    let matched = &mut state.leaders[leader].matched[to];
                    *matched = up_to.max(*matched);
                    self.advance_commit(&mut state.leaders[leader]);
                }
            }
            Step::Restart { replica, term, length } => {
                state.enter_term(replica, term);
                state.replicas[replica].log.truncate(length);
                state.replicas[replica].standing = Standing::Mute;
                state.replicas[replica].is_faulty = true;
                state.restarts -= 1;
            }
            Step::Change { leader, voters, outgoing } => {
                let leader = &mut state.leaders[leader];
                self.log(leader, Entry { voters, outgoing, ..end(&leader.log).repeated() });
            }
            Step::Lose { replica } => {
                state.enter_term(replica, state.replicas[replica].term);
                state.replicas[replica].standing = Standing::Gone;
            }
            Step::Stop { replica } => {
                let Replica { term, log, .. } = state.replicas[replica].clone();
                state.enter_term(replica, term);
                state.replicas[replica].standing = Standing::Mute;
                state.replicas[replica].note = Some(Note { term, log, is_spent: false });
            }
            Step::PutBack { replica } => {
                let Note { term, log, .. } = state.replicas[replica].note.clone()?;
                state.enter_term(replica, term);
                let replica = &mut state.replicas[replica];
                (replica.log, replica.standing, replica.is_faulty) = (log, Standing::Mute, true);
                state.restarts -= 1;
            }
            Step::Resume { replica } | Step::Trust { replica } => {
                let is_trust = matches!(step, Step::Trust { .. });
                let rule =
                    if is_trust { Break::TrustBehindCustodians } else { Break::NoteServesTwice };
                state.replicas[replica].note.as_mut()?.is_spent |= !self.is(rule);
                state.replicas[replica].standing = Standing::Sure;
            }
        }
        self.advance_standings(&mut state);
        state.replicas.iter_mut().for_each(|it| it.is_faulty &= it.standing != Standing::Sure);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("later leaders have every committed entry", |_, state| {
                state.leaders.iter().all(|leader| {
                    let committed = &leader.log[..leader.committed.into()];
                    let is_later = |it: &&Leader| end(&it.log).term > end(&leader.log).term;
                    state.leaders.iter().filter(is_later).all(|it| it.log.starts_with(committed))
                })
            }),
            Property::<Self>::always("a term has one winner", |_, state| {
                let (last, earlier) = state.leaders.split_last().expect("there is a first");
                earlier.iter().all(|it| end(&it.log).term != end(&last.log).term)
            }),
            Property::<Self>::sometimes("a restarted replica is let in by a bare majority", {
                |model, state| {
                    let last = state.leaders.last().expect("there is a first");
                    let voted = |it: &Replica| it.term == end(&last.log).term;
                    let sure = state.those(|it| voted(it) && it.standing == Standing::Sure);
                    state.leaders.len() > 1
                        && last.lost == 0
                        && state.those(|it| matches!(it.standing, Standing::Welcomed(1.., _))) != 0
                        && state.those(voted) != model.first_voters()
                        && !is_majority(sure, model.first_voters())
                }
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let family = |size, model: Restarts, breaks: &[Break]| {
        let Restarts { replicas, leaders, entries, restarts, excused, .. } = model;
        let name = format!(
            "restarts: {replicas} replicas, {} excused, {leaders} leaders, {entries} entries, \
             {restarts} old disks",
            excused.count_ones()
        );
        let more = [
            (model.stops == 1, ", a stop"),
            (model.stops > 1, ", several stops"),
            (model.has_hung_disks, ", hung disks"),
            (model.has_loss, ", a loss"),
            (model.has_spare, ", a change"),
        ];
        let name = more.iter().filter(|it| it.0).fold(name, |name, it| name + it.1);
        Check::family(&name, size, breaks, |broken| Restarts { broken, ..model })
    };
    let three = Restarts {
        replicas: 3,
        leaders: 3,
        entries: 2,
        restarts: 1,
        excused: 0,
        has_slow_votes: true,
        has_slow_appends: true,
        stops: 0,
        has_any_copy: true,
        has_hung_disks: false,
        has_loss: false,
        has_spare: false,
        broken: None,
    };
    let five = Restarts { replicas: 5, leaders: 2, restarts: 2, has_slow_votes: false, ..three };
    let doubt = [
        Break::CountDoubtedVotes,
        Break::WelcomeBeforeCommit,
        Break::SureOnceWelcomed,
        Break::ExcuseBeforeCommit,
    ];
    let fence = [Break::SendToBarred, Break::CountBarredVotes, Break::UnbarBeforeCommit];
    let plain = Restarts { has_slow_votes: false, ..three };
    let loss = Restarts { has_loss: true, excused: 0b100, ..plain };
    let stop = Restarts { stops: 1, leaders: 2, ..plain };
    let change = Restarts { replicas: 4, has_spare: true, has_slow_appends: false, ..stop };
    let prompt = Restarts { has_slow_appends: false, ..five };
    let note =
        [Break::NoteServesTwice, Break::TrustBehindCustodians, Break::ResumeAfterReadmission];
    [
        family(Size::Quick, loss, &[Break::OverruleForTheSilent]),
        family(Size::Quick, stop, &note),
        family(
            Size::Quick,
            Restarts { leaders: 3, entries: 1, ..stop },
            &[Break::ResumeAfterElection],
        ),
        family(Size::Quick, Restarts { stops: 1, entries: 1, ..loss }, &[Break::ResumeByBarred]),
        family(Size::Large, change, &[Break::ResumeAfterChange]),
        family(Size::Large, Restarts { stops: 1, ..prompt }, &[Break::ResumeByDoubted]),
        family(
            Size::Large,
            Restarts { has_loss: true, excused: 0b11000, ..prompt },
            &[Break::OverruleForTheBarred],
        ),
        family(
            Size::Large,
            Restarts { has_loss: true, stops: 0, entries: 1, excused: 0b100, ..change },
            &[],
        ),
        family(Size::Large, Restarts { stops: 1, has_slow_votes: true, entries: 1, ..loss }, &[]),
        family(Size::Large, Restarts { stops: 1, entries: 1, ..three }, &[]),
        family(Size::Quick, Restarts { stops: 2, ..stop }, &[]),
        family(
            Size::Large,
            Restarts { stops: 3, has_any_copy: false, leaders: 3, entries: 1, ..stop },
            &[],
        ),
        family(Size::Large, Restarts { stops: 2, entries: 1, ..loss }, &[]),
        family(Size::Large, Restarts { stops: 2, has_any_copy: false, entries: 1, ..change }, &[]),
        family(Size::Large, Restarts { stops: 2, has_any_copy: false, ..prompt }, &[]),
        family(Size::Quick, Restarts { has_hung_disks: true, entries: 1, ..three }, &[]),
        family(
            Size::Large,
            Restarts { has_hung_disks: true, entries: 1, excused: 0b10000, ..prompt },
            &[],
        ),
        family(Size::Large, Restarts { has_hung_disks: true, stops: 0, entries: 1, ..change }, &[]),
        family(Size::Quick, three, &doubt),
        family(Size::Quick, Restarts { excused: 0b100, ..three }, &fence),
        family(Size::Large, Restarts { entries: 3, ..three }, &[]),
        family(Size::Large, Restarts { restarts: 2, excused: 0b100, ..three }, &[]),
        family(Size::Large, five, &[]),
        family(Size::Large, Restarts { excused: 0b11000, ..five }, &[]),
        family(Size::Large, Restarts { excused: 0b10000, ..five }, &[]),
    ]
    .into_iter()
    .flatten()
    .collect()
}
