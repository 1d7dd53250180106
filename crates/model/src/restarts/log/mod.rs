//! Elections and commits, when a minority at a time may go back to any earlier term and log.
//!
//! An entry is its term and the fence as of that entry. Whatever a leader has sent may arrive at
//! any time, and so may the votes of one campaign.
//!
//! Some checks add a clean stop, the operator's word, or the replacement of a voter. A change of
//! members counts here from when it is logged, where the code waits until it is applied.

mod rules;
mod sizes;
mod steps;

use smallvec::SmallVec;

pub use self::sizes::checks;
use crate::{is_majority, members, set_of};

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
    ExtensionReplacesEntries,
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
    /// A restarted replica may be offered any longer log.
    has_extensions: bool,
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
    /// A restarted replica takes entries from a voter whose disk hangs.
    Extend {
        replica: usize,
        leader: usize,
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
