//! A fast write, in a term in which witnesses are fenced, or restart and are readmitted.
//!
//! The leader runs one write. A rival on the same key reaches only witnesses. If the write
//! completes before it is committed, every successor must replay it, and not the rival. A restart
//! may bring back anything that the witness's disk has ever held, also in a run that an earlier
//! restart has undone.

use smallvec::SmallVec;
use stateright::{Model, Property};

use super::Quorum;
use crate::check::{Check, Checkable, Size};
use crate::{has, is_majority, majorities, members, set_of};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    CountBarredWitness,
    /// A write that was first sent before a witness was readmitted counts that witness.
    CountEarlierRun,
    /// A readmitted witness lists what a disk from before that holds.
    ListEarlierRun,
}

#[derive(Clone, Copy)]
struct Witnesses {
    regions: usize,
    /// The quorum of both writes.
    quorum: Quorum,
    entries: usize,
    restarts: u8,
    broken: Option<Break>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Request {
    Write,
    Rival,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    Write,
    /// A successor with this entry may do without the witness. [`super::log`] has the steps.
    Fence(usize),
    Readmit(usize),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Disk {
    record: Option<Request>,
    /// How much of the log it had when it was last sure.
    length: u8,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct Witness {
    disk: Disk,
    /// All that the disk has held before, sorted.
    copies: SmallVec<[Disk; 8]>,
    /// While it is doubted: the length of the leader's log at its restart.
    restarted_at: Option<usize>,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    witnesses: Vec<Witness>,
    log: SmallVec<[Entry; 4]>,
    committed: usize,
    /// The length of the log, as of the view in which the write was first sent.
    sent_in: Option<usize>,
    /// Who has told the client that it holds the write, and who must.
    recorded: u8,
    needed: u8,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Send,
    Record(usize, Request),
    Log(Entry),
    Commit,
    Restart(usize, Disk),
    BecomeSure(usize),
}

fn fenced(log: &[Entry]) -> u8 {
    set_of(log.iter().filter_map(|it| if let Entry::Fence(at) = it { Some(*at) } else { None }))
}

/// The length of the log up to the witness's last readmission, or zero.
fn readmitted(log: &[Entry], at: usize) -> usize {
    log.iter().rposition(|&it| it == Entry::Readmit(at)).map_or(0, |position| position + 1)
}

impl Witness {
    fn save(&mut self, disk: Disk) {
        if let Err(place) = self.copies.binary_search(&self.disk) {
            self.copies.insert(place, self.disk);
        }
        self.disk = disk;
    }
}

impl Witnesses {
    fn everyone(&self) -> u8 {
        (1 << self.regions) - 1
    }

    fn those(&self, test: impl Fn(usize) -> bool) -> u8 {
        set_of((0..self.regions).filter(|&at| test(at)))
    }

    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    /// The witnesses that the leader names to the client. With more than there are, it is not fast.
    fn needed(&self, state: &State) -> u8 {
        let unfit = self.those(|at| {
            has(fenced(&state.log), at) && !self.is(Break::CountBarredWitness)
                || Some(readmitted(&state.log, at)) > state.sent_in
                    && !self.is(Break::CountEarlierRun)
        });
        match self.everyone() & !unfit {
            fit if self.quorum.shortfall(fit) > 0 => !0,
            fit if unfit != 0 && self.quorum.shortfall(self.quorum.named) > 0 => fit,
            _ => self.quorum.named,
        }
    }

    /// Whether a successor with this log replays the write alone, whoever answers it.
    fn is_recovered(&self, state: &State, log: &[Entry]) -> bool {
        let sure = self.those(|at| state.witnesses[at].restarted_at.is_none());
        let listing = |request| {
            self.those(|at| {
                let Disk { record, length } = state.witnesses[at].disk;
                let is_this_run = has(sure, at) || usize::from(length) >= readmitted(log, at);
                record == Some(request) && (is_this_run || self.is(Break::ListEarlierRun))
            })
        };
        let judges_right = |heard: u8, silent: u8, forgetful| {
            let passes =
                |request| self.quorum.may_be_met(listing(request) & heard, silent, forgetful);
            passes(Request::Write) && !passes(Request::Rival)
        };
        let (all, excused) = (self.everyone(), fenced(log));
        majorities(all).filter(|it| it & !sure == 0).all(|it| judges_right(it, all & !it, 0))
            && judges_right(all & !excused, 0, self.regions as u32 / 2)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.log.contains(&Entry::Write)
            && state.needed & !state.recorded == 0
            && self.quorum.shortfall(state.recorded) == 0
    }
}

impl Checkable for Witnesses {}

impl Model for Witnesses {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let witnesses = vec![Witness::default(); self.regions];
        vec![State { witnesses, restarts: self.restarts, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let has_run = state.log.contains(&Entry::Write);
        match state.sent_in {
            None => steps.push(Step::Send),
            Some(_) if !has_run => steps.push(Step::Log(Entry::Write)),
            Some(_) => {}
        }
        if state.log.get(state.committed).is_some_and(|&next| next != Entry::Write) {
            steps.push(Step::Commit);
        }
        let may_log = !has_run && state.log.len() < self.entries;
        let faulty = self.those(|at| state.witnesses[at].restarted_at.is_some());
        for (at, witness) in state.witnesses.iter().enumerate() {
            let is_minority_with = |set: u8| !is_majority(set | 1 << at, self.everyone());
            if may_log && !has(fenced(&state.log), at) && is_minority_with(fenced(&state.log)) {
                steps.push(Step::Log(Entry::Fence(at)));
            }
            if state.restarts > 0 && is_minority_with(faulty) {
                steps.extend(witness.copies.iter().map(|&copy| Step::Restart(at, copy)));
            }
            match witness.restarted_at {
                Some(length) if readmitted(&state.log[..state.committed], at) > length => {
                    steps.push(Step::BecomeSure(at))
                }
                Some(_) if may_log => steps.push(Step::Log(Entry::Readmit(at))),
                None if witness.disk.record.is_none() => {
                    steps.push(Step::Record(at, Request::Rival));
                    steps.extend(state.sent_in.map(|_| Step::Record(at, Request::Write)));
                }
                _ => {}
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Send => state.sent_in = Some(state.log.len()),
            Step::Record(at, request) => {
                let disk = Disk { record: Some(request), ..state.witnesses[at].disk };
                state.witnesses[at].save(disk);
                state.recorded |= u8::from(request == Request::Write) << at;
            }
            Step::Log(entry) => {
                state.needed = if entry == Entry::Write { self.needed(before) } else { 0 };
                state.log.push(entry);
            }
            Step::Commit => state.committed += 1,
            Step::Restart(at, copy) => {
                state.witnesses[at].save(copy);
                state.witnesses[at].restarted_at = Some(state.log.len());
                state.restarts -= 1;
            }
            Step::BecomeSure(at) => {
                let disk = Disk { length: state.committed as u8, ..state.witnesses[at].disk };
                state.witnesses[at].save(disk);
                state.witnesses[at].restarted_at = None;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("a completed write is replayed, and no rival", |model, it| {
                let inherited = it.committed..it.log.len();
                !model.is_complete(it)
                    || inherited.into_iter().all(|length| model.is_recovered(it, &it.log[..length]))
            }),
            Property::<Self>::sometimes("a readmitted witness completes a write", |model, it| {
                model.is_complete(it) && members(it.recorded).any(|at| readmitted(&it.log, at) > 0)
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let family = |size, (regions, named, at_least), (entries, restarts), breaks: &[Break]| {
        let name = format!(
            "restarts: {regions} witnesses, {} named, {entries} entries, {restarts} old disks",
            u8::count_ones(named)
        );
        Check::family(&name, size, breaks, |broken| Witnesses {
            regions,
            quorum: Quorum { named, at_least },
            entries,
            restarts,
            broken,
        })
    };
    let breaks = [Break::CountBarredWitness, Break::CountEarlierRun, Break::ListEarlierRun];
    [
        family(Size::Quick, (3, 0b11, 2), (2, 3), &breaks),
        family(Size::Large, (5, 0b111, 3), (2, 2), &[]),
        family(Size::Large, (5, 0, 4), (2, 2), &[]),
    ]
    .into_iter()
    .flatten()
    .collect()
}
