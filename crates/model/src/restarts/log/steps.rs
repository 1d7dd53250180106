//! The first state, what each step does, and what must always hold.

use smallvec::{SmallVec, smallvec};
use stateright::{Model, Property};

use super::{Break, Entry, Leader, Log, Note, Replica, Restarts, Standing, State, Step, end};
use crate::check::Checkable;
use crate::restarts::subsets;
use crate::{has, is_majority, members, set_of};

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
        if self.has_extensions {
            members(state.those(|it| it.standing != Standing::Sure) & !gone)
                .for_each(|at| self.extensions(state, at, steps));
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
            Step::Extend { replica, leader, up_to } => {
                state.replicas[replica].log = before.leaders[leader].log[..up_to.into()].into()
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
