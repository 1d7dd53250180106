//! Log entries, and what follows from a log: replies and witness rules.

use smallvec::SmallVec;

use super::{Break, MAX_WRITES, Replicas, Request, Shard, Term, Writes};
use crate::{has, members, set_of};

pub type Log = SmallVec<[Entry; 16]>;

#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Entry {
    pub term: u8,
    pub kind: Kind,
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub enum Kind {
    /// Raft's own first entry of a term, or a read's no-op.
    Empty,
    Barrier,
    Write(u8),
    Change(Change),
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub enum Change {
    Home {
        tag: u8,
        home: Option<u8>,
    },
    Witnesses {
        home: u8,
        regions: Replicas,
    },
    /// The spare replica counts together with replica 0.
    IncomingVoter,
    /// The two entries of Raft's joint consensus, which is part of its contract.
    EnterJoint,
    LeaveJoint,
    /// The spare replica counts alone.
    Alone,
    /// The leader's last entry. Its transferee logs the rest of the term, starting with a barrier.
    Handoff,
}

/// Which regions must accept: all of `named`, and `at_least` in all.
#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Quorum {
    named: Replicas,
    at_least: u8,
}

/// The replicas whose answers count: all of `first` for region 0, and one for each other region.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Voters {
    first: Replicas,
    others: Replicas,
}

/// A value as its history: bit `earlier * MAX_WRITES + later` for each write that read another's
/// result.
pub type Past = u16;

impl Entry {
    pub fn new(term: Term, kind: Kind) -> Entry {
        Entry { term: term as u8, kind }
    }

    pub fn write(&self) -> Option<usize> {
        if let Kind::Write(write) = self.kind { Some(write.into()) } else { None }
    }
}

impl Quorum {
    /// Met only when both are.
    pub fn and(self, other: Quorum) -> Quorum {
        Quorum { named: self.named | other.named, at_least: self.at_least.max(other.at_least) }
    }

    pub fn is_met_by(self, regions: Replicas) -> bool {
        self.named & !regions == 0 && regions.count_ones() >= u32::from(self.at_least)
    }
}

impl Voters {
    pub fn all(self) -> Replicas {
        self.first | self.others
    }

    pub fn regions_of(self, replicas: Replicas) -> Replicas {
        replicas & self.others | u8::from(self.first & !replicas == 0)
    }
}

pub fn writes_in(log: &[Entry]) -> Writes {
    set_of(log.iter().filter_map(Entry::write))
}

pub fn changes_in(log: &[Entry]) -> impl DoubleEndedIterator<Item = Change> {
    log.iter()
        .filter_map(|entry| if let Kind::Change(change) = entry.kind { Some(change) } else { None })
}

impl Shard {
    pub fn last_barrier(&self, log: &[Entry]) -> Term {
        let is_barrier =
            |entry: &&Entry| entry.kind == Kind::Barrier || self.breaks(Break::EmptyEntryIsBarrier);
        log.iter().rfind(is_barrier).map_or(0, |entry| entry.term.into())
    }

    /// The newest write to `key` in `log`.
    pub fn last_write(&self, log: &[Entry], key: usize) -> Option<usize> {
        log.iter().filter_map(Entry::write).rfind(|write| has(self.writes[*write].keys, key))
    }

    pub fn reply(&self, log: &[Entry], write: usize) -> Option<Past> {
        let before = &log[..log.iter().position(|entry| entry.write() == Some(write))?];
        let read_from =
            members(self.writes[write].keys).filter_map(|key| self.last_write(before, key));
        let pasts = read_from.map(|earlier| {
            1 << (earlier * MAX_WRITES + write) | self.reply(before, earlier).unwrap_or_default()
        });
        Some(pasts.fold(0, |all, past| all | past))
    }

    /// Who stands for each region at the end of `log`. Replica 0 does until its incoming voter
    /// counts alone.
    pub fn voters(&self, log: &[Entry]) -> Voters {
        let has_logged = |change| changes_in(log).any(|logged| logged == change);
        let (old, incoming) = (1, 1 << self.regions);
        let first = match self.broken {
            _ if has_logged(Change::Alone) => incoming,
            _ if !has_logged(Change::IncomingVoter) => old,
            Some(Break::OldVoterCountsAlone) => old,
            Some(Break::IncomingVoterCountsAlone) => incoming,
            _ => old | incoming,
        };
        Voters { first, others: (1 << self.regions) - 2 }
    }

    /// Whom a new leader with `log` may ask. Raft takes up a replacement when it learns that it is
    /// committed, which is at the latest when the replacement's end arrives.
    pub fn electorates(&self, log: &[Entry]) -> impl Iterator<Item = Voters> {
        let has_logged = |change| changes_in(log).any(|logged| logged == change);
        let may_ask_incoming =
            has_logged(Change::EnterJoint) || self.breaks(Break::RecoverFromAnyIncomingVoter);
        let others = self.voters(log).others;
        let firsts = [
            (!has_logged(Change::LeaveJoint)).then_some(1),
            may_ask_incoming.then_some(1 << self.regions),
        ];
        firsts.into_iter().flatten().map(move |first| Voters { first, others })
    }

    fn home(&self, log: &[Entry], tag: usize) -> Option<u8> {
        changes_in(log).fold(self.homes[tag], |current, change| match change {
            Change::Home { tag: moved, home } if usize::from(moved) == tag => home,
            _ => current,
        })
    }

    fn witnesses_of(&self, log: &[Entry], home: u8) -> Replicas {
        changes_in(log).fold(self.witnesses[usize::from(home)], |current, change| match change {
            Change::Witnesses { home: renamed, regions } if renamed == home => regions,
            _ => current,
        })
    }

    /// The rules of all the request's tags, as they stand at the end of `log`.
    pub fn quorum(&self, log: &[Entry], request: Request) -> Quorum {
        self.quorum_of(log, members(request.keys).map(|key| self.home(log, self.tag_of_key[key])))
    }

    pub fn quorum_of(&self, log: &[Entry], homes: impl IntoIterator<Item = Option<u8>>) -> Quorum {
        let failures = self.regions as u8 / 2;
        let beyond_majority =
            if self.breaks(Break::MajorityIsEnough) { 0 } else { failures.div_ceil(2) };
        let mut quorum = Quorum { named: 0, at_least: 0 };
        for home in homes {
            match home {
                Some(home) => quorum.named |= self.witnesses_of(log, home),
                None => quorum.at_least = failures + 1 + beyond_majority,
            }
        }
        quorum
    }
}
