//! Elections and commits, when a minority at a time may go back to any earlier term and log.
//!
//! An entry is its term and the fence as of that entry. Whatever a leader has sent may arrive at
//! any time, and so may the votes of one campaign.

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
    broken: Option<Break>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Entry {
    term: u8,
    /// They are sent no entries, and their votes make no majority.
    barred: u8,
    /// Those of them that "everybody" leaves out.
    excused: u8,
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
}

#[derive(Clone, Hash, PartialEq)]
struct Replica {
    term: u8,
    log: Log,
    standing: Standing,
}

#[derive(Clone, Hash, PartialEq)]
struct Leader {
    at: usize,
    log: Log,
    /// By replica: how much of the log has been sent to it, and how much it has ever confirmed.
    sent: [u8; 5],
    matched: [u8; 5],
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
    Elect { candidate: usize, votes: u8, lost: u8, by_everybody: bool },
    Campaign { candidate: usize, votes: u8 },
    WinCampaign { more_votes: u8 },
    Fence { leader: usize, barred: u8, excused: u8 },
    Readmit { leader: usize, replica: usize },
    Append { leader: usize, to: usize, up_to: u8 },
    Restart { replica: usize, term: u8, length: usize },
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
        self.those(|it| recency(it) <= recency(&self.replicas[candidate]))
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
    fn everyone(&self) -> u8 {
        (1 << self.replicas) - 1
    }

    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn holders(&self, leader: &Leader, length: usize) -> u8 {
        set_of((0..self.replicas).filter(|&at| usize::from(leader.matched[at]) >= length))
    }

    /// How much of its log a leader has committed, by entries of its own term.
    fn committed(&self, leader: &Leader) -> usize {
        let is_committed = |&length: &usize| {
            leader.log[length - 1].term == end(&leader.log).term
                && is_majority(self.holders(leader, length), self.everyone())
        };
        (1..=leader.log.len()).rfind(is_committed).unwrap_or(0)
    }

    /// Those whose votes would count towards the candidate's majority.
    fn counted_by(&self, state: &State, candidate: usize) -> u8 {
        let barred = end(&state.replicas[candidate].log).barred & !(1 << candidate);
        state.would_vote_for(candidate)
            & state.those(|it| it.standing == Standing::Sure || self.is(Break::CountDoubtedVotes))
            & if self.is(Break::CountBarredVotes) { !0 } else { !barred }
    }

    fn elections(&self, state: &State, candidate: usize, steps: &mut Vec<Step>) {
        let (all, counted) = (self.everyone(), self.counted_by(state, candidate));
        let excused = end(&state.replicas[candidate].log).excused;
        // An emptied node answers that its replica is lost. An old copy may be put back later.
        let may_be_lost = state.those(|it| it.standing == Standing::Mute);
        for votes in subsets(state.would_vote_for(candidate)).filter(|&it| has(it, candidate)) {
            let is_counted = votes & !counted == 0;
            if is_counted && state.may_campaign {
                steps.push(Step::Campaign { candidate, votes });
            }
            let mut elect = |lost, by_everybody| {
                if is_majority(votes, all) {
                    steps.push(Step::Elect { candidate, votes, lost, by_everybody })
                }
            };
            if votes | excused == all {
                elect(0, true);
            } else if votes | may_be_lost == all {
                elect(all & !votes, true);
            }
            if is_counted {
                elect(0, false);
            }
        }
    }

    /// The leader may want any minority fenced, at any time.
    fn fence_steps(&self, leader: &Leader, number: usize, steps: &mut Vec<Step>) {
        let Entry { barred, excused, .. } = end(&leader.log);
        let changed_at = leader.log.iter().rposition(|it| *it != end(&leader.log));
        let holders = self.holders(leader, changed_at.map_or(1, |at| at + 2));
        let unbarred = !barred | 1 << leader.at;
        let suffice = |set: u8| is_majority(set & unbarred, self.everyone());
        let mut log = |barred, excused| steps.push(Step::Fence { leader: number, barred, excused });
        for voter in (0..self.replicas).map(|at| 1 << at) {
            let is_other = voter != 1 << leader.at;
            if excused & voter != 0 {
                log(barred, excused & !voter);
            } else if barred & voter != 0 {
                if is_other && (suffice(holders) || self.is(Break::ExcuseBeforeCommit)) {
                    log(barred, excused | voter);
                }
                if suffice(holders | leader.lost) || self.is(Break::UnbarBeforeCommit) {
                    log(barred & !voter, excused);
                }
            } else if is_other && is_majority(!(barred | voter), self.everyone()) {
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
        let first = Entry { term, ..end(&log) };
        let mut leader = Leader { at, log, sent: [0; 5], matched: [0; 5], lost, has_ended: false };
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
            let is_committed = self.committed(leader) >= length.into();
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
            let Replica { term, log, standing } = &state.replicas[at];
            let seen = state.leaders.iter().map(|it| (it.at == at, it.sent[at], it.matched[at]));
            (SmallVec::<[_; 4]>::from_iter(seen), *term, end(log).term, log.len(), *standing)
        });
        let rename = |set| set_of((0..order.len()).filter(|&new| has(set, order[new])));
        let place = |at: usize| rename(1 << at).trailing_zeros() as usize;
        let rename_in = |log: &mut Log| {
            for entry in log {
                (entry.barred, entry.excused) = (rename(entry.barred), rename(entry.excused));
            }
        };
        let mut sorted = state.clone();
        sorted.replicas = order.iter().map(|&at| state.replicas[at].clone()).collect();
        sorted.replicas.iter_mut().for_each(|replica| rename_in(&mut replica.log));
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
}

impl Model for Restarts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let first = Entry { term: 1, ..Entry::default() };
        let replica = Replica { term: 1, log: smallvec![first], standing: Standing::Sure };
        let log = replica.log.clone();
        let mut leader =
            Leader { at: 0, log, sent: [1; 5], matched: [1; 5], lost: 0, has_ended: false };
        let mut replicas: SmallVec<_> = smallvec![replica; self.replicas];
        if self.excused != 0 {
            for excused in [0, self.excused] {
                self.log(&mut leader, Entry { barred: self.excused, excused, ..first });
            }
            for at in members(self.everyone() & !self.excused) {
                let replica: &mut Replica = &mut replicas[at];
                (replica.log, leader.matched[at]) = (leader.log.clone(), leader.sent[at]);
            }
        }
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
                let enough = more.filter(|more| is_majority(votes | more, self.everyone()));
                steps.extend(enough.map(|more_votes| Step::WinCampaign { more_votes }));
            }
        }
        let mute = state.those(|it| matches!(it.standing, Standing::Mute | Standing::Called(..)));
        for (number, leader) in state.leaders.iter().enumerate().take(self.leaders - 1) {
            if !leader.has_ended && state.entries > 0 {
                self.fence_steps(leader, number, steps);
                steps.extend(members(mute).map(|it| Step::Readmit { leader: number, replica: it }));
            }
            for to in members(!mute & state.those(|it| it.term <= end(&leader.log).term)) {
                let append = |up_to| Step::Append { leader: number, to, up_to };
                steps.extend((2..=leader.sent[to]).map(append));
            }
        }
        let faulty = state.those(|it| it.standing != Standing::Sure);
        for (at, replica) in state.replicas.iter().enumerate() {
            if state.restarts > 0 && !is_majority(faulty | 1 << at, self.everyone()) {
                for (length, entry) in (1..).zip(&replica.log) {
                    let restart = |term| Step::Restart { replica: at, term, length };
                    steps.extend([entry.term, replica.term].map(restart));
                }
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Elect { candidate, votes, lost, by_everybody } => {
                state.vote(votes);
                self.take_office(&mut state, candidate, lost);
                let standing = if by_everybody { Standing::Welcomed } else { Standing::Called };
                let length = state.replicas[candidate].log.len() as u8 + 1;
                for at in members(state.those(|it| it.standing != Standing::Sure) & !lost) {
                    state.replicas[at].standing = standing(before.leaders.len() as u8, length);
                }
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
                self.log(leader, Entry { barred, excused, ..end(&leader.log) });
                state.entries -= 1;
            }
            Step::Readmit { leader: number, replica } => {
                let leader = &mut state.leaders[number];
                self.log(leader, end(&leader.log));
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
                }
            }
            Step::Restart { replica, term, length } => {
                state.enter_term(replica, term);
                state.replicas[replica].log.truncate(length);
                state.replicas[replica].standing = Standing::Mute;
                state.restarts -= 1;
            }
        }
        self.advance_standings(&mut state);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("later leaders have every committed entry", |model, state| {
                state.leaders.iter().all(|leader| {
                    let committed = &leader.log[..model.committed(leader)];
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
                        && state.those(voted) != model.everyone()
                        && !is_majority(sure, model.everyone())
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
        Check::family(&name, size, breaks, |broken| Restarts { broken, ..model })
    };
    let three = Restarts {
        replicas: 3,
        leaders: 3,
        entries: 2,
        restarts: 1,
        excused: 0,
        has_slow_votes: true,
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
    [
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
