//! The state of a shard and of its clients.

use smallvec::{SmallVec, smallvec};

use super::log::{Change, Entry, Kind, Log, Past, Quorum};
use super::{MAX_TERMS, MAX_WRITES, Replicas, Shard, Term, Writes};
use crate::{has, set_of};

#[derive(Clone, Hash, PartialEq)]
pub struct State {
    /// By term.
    pub leaders: SmallVec<[Leader; MAX_TERMS]>,
    pub replicas: SmallVec<[Replica; 6]>,
    pub sent: Writes,
    /// By write: those that it names.
    pub follows: [Writes; MAX_WRITES],
    /// By write: the earliest reply that its client may have taken as final.
    pub promises: [Option<Promise>; MAX_WRITES],
    /// Writes whose completion their client has acted on. It ignores later replies to them.
    pub returned: Writes,
    pub read: Read,
}

#[derive(Clone, Default, Hash, PartialEq)]
pub struct Leader {
    pub log: Log,
    /// How much of the log was committed in this term.
    pub committed: u8,
    /// By write: if the commit rule was fast, the quorum that it named, and how much of the log
    /// must be committed first.
    pub commit_rules: [Option<(Quorum, u8)>; MAX_WRITES],
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Replica {
    /// Equal for replicas that no quorum and no replacement tells apart.
    role: u8,
    pub term: u8,
    /// By term: every write that it has told a client it recorded, dropped since or not.
    pub accepted: [Writes; MAX_TERMS],
    pub lost_with_disk: [Writes; MAX_TERMS],
    /// It has reported the read's term since the read began.
    pub probed: bool,
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Promise {
    pub term: u8,
    pub reply: Past,
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub enum Read {
    Unsent,
    Begun(PendingRead),
    Done { is_right: bool, saw_uncommitted: bool },
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub struct PendingRead {
    /// Only one term's answers complete a read, so those of other terms are left out.
    pub term: Term,
    /// The writes to its key that had completed, or that its session had sent, when it began.
    pub must_see: Writes,
    /// Its session's writes from before it began, and those of them that it names.
    pub own: Writes,
    pub follows: Writes,
    pub answer: Option<ReadAnswer>,
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub struct ReadAnswer {
    /// The length of the log when the value was taken.
    pub index: u8,
    /// If not, the next entry is its no-op, which must commit.
    pub is_fast: bool,
}

impl Leader {
    pub fn committed_entries(&self) -> &[Entry] {
        &self.log[..usize::from(self.committed)]
    }

    pub fn tail(&self) -> &[Entry] {
        &self.log[usize::from(self.committed)..]
    }
}

impl State {
    pub fn with_replicas_sorted(&self) -> State {
        let mut sorted = self.clone();
        sorted.replicas.sort_unstable();
        sorted
    }

    /// The longest log that has been committed in `term` or before.
    pub fn committed_by(&self, term: Term) -> &[Entry] {
        let logs = self.leaders.iter().take(term + 1).map(Leader::committed_entries);
        logs.max_by_key(|log| log.len()).unwrap_or_default()
    }

    pub fn committed(&self) -> &[Entry] {
        self.committed_by(MAX_TERMS)
    }

    pub fn completed_by(&self, term: Term) -> Writes {
        let is_complete =
            |write: &usize| self.promises[*write].is_some_and(|it| usize::from(it.term) <= term);
        set_of((0..MAX_WRITES).filter(is_complete))
    }

    pub fn completed(&self) -> Writes {
        self.completed_by(MAX_TERMS)
    }

    pub fn replicas_where(&self, test: impl Fn(&Replica) -> bool) -> Replicas {
        set_of((0..self.replicas.len()).filter(|replica| test(&self.replicas[*replica])))
    }
}

impl Shard {
    pub fn first_state(&self) -> State {
        let has_replacement = self.changes.contains(&Change::EnterJoint);
        let mut special = self.witnesses.to_vec();
        special.extend(self.changes.iter().filter_map(|change| match change {
            Change::Witnesses { regions, .. } => Some(*regions),
            _ => None,
        }));
        if has_replacement {
            special.extend([1, 1 << self.regions]);
        }
        let role = |replica| set_of((0..special.len()).filter(|set| has(special[*set], replica)));
        let replicas = (0..self.regions + usize::from(has_replacement))
            .map(|replica| Replica { role: role(replica), ..Replica::default() });
        let mut log = smallvec![Entry::new(0, Kind::Barrier)];
        (0..self.changes_made).for_each(|_| self.log_next_change(&mut log, 0));
        // When a write was sent matters only if its session has another request on its keys.
        let sent = self.writes_where(|write| {
            self.siblings(write).count_ones() == 1
                && self.read.is_none_or(|read| read.session != write.session)
        });
        State {
            leaders: smallvec![Leader { committed: log.len() as u8, log, ..Leader::default() }],
            replicas: replicas.collect(),
            sent,
            follows: Default::default(),
            promises: Default::default(),
            returned: 0,
            read: Read::Unsent,
        }
    }

    /// Merges states that differ only in what can no longer matter, once terms don't overlap.
    pub fn discard_history(&self, state: &mut State) {
        if self.overlapping_terms {
            return;
        }
        let newest = state.leaders.len() - 1;
        let is_over = self.live_terms(state).is_empty();
        for term in 0..=newest {
            let gone = if is_over { Writes::MAX } else { self.obsolete(state.committed(), term) };
            state.replicas.iter_mut().for_each(|replica| replica.accepted[term] &= !gone);
            if term < newest && (is_over || state.leaders[newest].committed > 0) {
                state.leaders[term] = Leader::default();
            }
            let committed = state.leaders[term].committed;
            for (write, commit_rule) in state.leaders[term].commit_rules.iter_mut().enumerate() {
                commit_rule.take_if(|_| term < newest || has(gone, write));
                commit_rule.iter_mut().filter(|it| it.1 <= committed).for_each(|it| it.1 = 0);
            }
        }
    }
}
