//! One shard: the fast path, recovery, following, named witnesses, reads and the replacement of a
//! replica.
//!
//! What is abstracted, and why it loses no behaviour:
//! - **Raft** is its contract, checked in [`crate::direct_acks`]. A new leader starts from any
//!   prefix of any earlier leader's log that holds all that is committed, so logs diverge. A leader
//!   may commit whatever no later leader lacks.
//! - **The network** is implicit. A request that was sent may reach anyone at any time, again and
//!   again, and a client has heard every answer ever given. A crash is a process that stops
//!   stepping.
//! - **Recovery** is one step, since a witness that has answered gains no more records of the term
//!   asked about. A leader that dies midway is one whose successor inherits part of its replay.
//! - **Clean-up** is as early as the rules allow, which lets witnesses accept the most.
//! - **A reply** is the write's whole causal past, so any reordering of conflicting writes changes
//!   one. Keeping every reply therefore makes writes linearizable.
//!
//! Without [`Shard::overlapping_terms`], a term ends before the next begins. No step depends on one
//! of a later term, so runs can be sorted that way; what is lost is real time between terms, which
//! matters to reads and to what a write names. Those are checked with overlap.

mod checks;
mod client;
mod leader;
mod log;
mod properties;
mod recovery;
mod state;
mod witness;

use stateright::{Model, Property};

pub use checks::checks;
use log::Change;
use recovery::Election;
use state::{Read, State};

use crate::check::Checkable;

const MAX_WRITES: usize = 3;
const MAX_TERMS: usize = 4;

/// Terms count from 0.
type Term = usize;
/// Sets of writes, keys and replicas are bit masks. A session's writes are in sequence order.
type Writes = u8;
type Replicas = u8;

#[derive(Clone, Copy)]
struct Request {
    session: u8,
    /// Of keys 0 and 1.
    keys: u8,
}

/// The bounds of one check.
#[derive(Clone)]
struct Shard {
    /// Replica `r` is in region `r`. One more, numbered `regions`, takes over from replica 0 in a
    /// replacement.
    regions: usize,
    leader_changes: usize,
    /// Otherwise it only recovers, which is enough to show whether anything was lost.
    last_leader_serves: bool,
    overlapping_terms: bool,
    /// A new leader may run one other write before its replay has ended.
    serves_early: bool,
    writes: Vec<Request>,
    read: Option<Request>,
    tag_of_key: [usize; 2],
    /// By tag. A tag with no home has the superquorum rule.
    homes: [Option<u8>; 2],
    /// By home.
    witnesses: [Replicas; 2],
    /// Leaders log these in this order, at any time.
    changes: Vec<Change>,
    /// This many of them are committed from the start.
    changes_made: usize,
    broken: Option<Break>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    WitnessIgnoresConflicts,
    LeaderIgnoresConflicts,
    OnlyFirstConflictCommits,
    MajorityIsEnough,
    AcceptsOfAnyTerm,
    FastBeforeBarrierCommits,
    EmptyEntryIsBarrier,
    RecoverRecordsOfAnyTerm,
    AnswerBeforeTermIsSaved,
    ReplayWhatAnyHolds,
    ReplayWhatAllHold,
    ReplayWhatIsLogged,
    /// Home 1 stands for a region with only gateways.
    OnlyVotersAreHomes,
    DropOnAppend,
    DropOnNewTerm,
    ExecuteBeforeFollowed,
    CompleteBeforeFollowed,
    FollowedInLaterTerm,
    ReplayOutOfSequence,
    ReplayWithoutFollowed,
    ServeBeforeReplay,
    ReplayOneKeyAlone,
    FastDuringQuorumChange,
    ChangeBeforeReplay,
    ReadWithoutProbes,
    ReadSeesUncommitted,
    ReadBeforeFollowed,
    OldVoterCountsAlone,
    IncomingVoterCountsAlone,
    AloneBeforeJointCommits,
    RecoverFromAnyIncomingVoter,
    TransfereeSkipsBarrier,
    AcceptsCountedByRegion,
    ForgetfulWitnessKeepsItsId,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Send { write: usize },
    Record { replica: usize, term: Term, write: usize },
    Execute { term: Term, write: usize },
    LogChange { term: Term },
    Commit { term: Term, index: usize },
    Elect(Election),
    BeginRead { term: Term },
    AnswerRead { term: Term },
    Probe { replica: usize, term: Term },
    LoseDisk { replica: usize },
}

impl Shard {
    fn breaks(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn writes_where(&self, test: impl Fn(Request) -> bool) -> Writes {
        crate::set_of((0..self.writes.len()).filter(|write| test(self.writes[*write])))
    }

    /// The writes of other sessions that share a key with `request`.
    fn rivals(&self, request: Request) -> Writes {
        self.writes_where(|other| {
            other.session != request.session && other.keys & request.keys != 0
        })
    }

    /// The writes of its own session that share a key with `request`.
    fn siblings(&self, request: Request) -> Writes {
        self.writes_where(|other| {
            other.session == request.session && other.keys & request.keys != 0
        })
    }

    fn earlier_siblings(&self, write: usize) -> Writes {
        self.siblings(self.writes[write]) & ((1 << write) - 1)
    }

    fn serving_terms(&self) -> usize {
        self.leader_changes + usize::from(self.last_leader_serves)
    }

    /// The terms in which anything may still happen.
    fn live_terms(&self, state: &State) -> std::ops::Range<Term> {
        let first = if self.overlapping_terms { 0 } else { state.leaders.len() - 1 };
        first..state.leaders.len().min(self.serving_terms())
    }
}

impl Checkable for Shard {
    const SYMMETRY: fn(&State) -> State = State::with_replicas_sorted;
}

impl Model for Shard {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![self.first_state()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // The value that was read lasts as long as its write's promise, which runs with no read
        // check.
        if matches!(state.read, Read::Done { .. }) {
            return;
        }
        for term in self.live_terms(state) {
            self.leader_steps(state, term, steps);
            self.witness_steps(state, term, steps);
        }
        self.client_steps(state, steps);
        self.elections(state, steps);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Send { write } => self.send(&mut state, write),
            Step::Record { replica, term, write } => state.replicas[replica].record(term, write),
            Step::Execute { term, write } => self.execute(&mut state, term, write),
            Step::LogChange { term } => self.log_next_change(&mut state.leaders[term].log, term),
            Step::Commit { term, index } => state.leaders[term].committed = index as u8,
            Step::Elect(election) => self.elect(&mut state, election),
            Step::BeginRead { term } => self.begin_read(&mut state, term),
            Step::AnswerRead { term } => self.answer_read(&mut state, term),
            Step::Probe { replica, term } => state.replicas[replica].answer_probe(term),
            Step::LoseDisk { replica } => state.replicas[replica].lose_disk(),
        }
        self.complete_writes(&mut state);
        self.complete_read(&mut state);
        self.discard_history(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = properties::invariants();
        properties.extend(properties::examples(self));
        properties
    }
}
