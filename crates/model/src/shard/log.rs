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
    Pause,
    /// Raft's change of voters. Joint consensus is part of Raft's contract.
    Swap,
    Resume,
}

/// Who must accept: all of `named`, and `at_least` of `voters`.
#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Rule {
    pub voters: Replicas,
    named: Replicas,
    at_least: u8,
}

/// A value as its history: bit `earlier * MAX_WRITES + later` for each write that read another's result.
pub type Past = u16;

impl Entry {
    pub fn new(term: Term, kind: Kind) -> Entry {
        Entry { term: term as u8, kind }
    }

    pub fn write(&self) -> Option<usize> {
        if let Kind::Write(write) = self.kind { Some(write.into()) } else { None }
    }
}

impl Rule {
    /// Met only when both are.
    pub fn and(self, other: Rule) -> Rule {
        Rule { named: self.named | other.named, at_least: self.at_least.max(other.at_least), ..other }
    }

    pub fn is_met_by(self, replicas: Replicas) -> bool {
        self.named & !replicas == 0 && (replicas & self.voters).count_ones() >= u32::from(self.at_least)
    }
}

pub fn writes_in(log: &[Entry]) -> Writes {
    set_of(log.iter().filter_map(Entry::write))
}

pub fn changes_in(log: &[Entry]) -> impl DoubleEndedIterator<Item = Change> {
    log.iter().filter_map(|entry| if let Kind::Change(change) = entry.kind { Some(change) } else { None })
}

pub fn is_paused(log: &[Entry]) -> bool {
    changes_in(log).rfind(|change| matches!(change, Change::Pause | Change::Resume)) == Some(Change::Pause)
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
        let read_from = members(self.writes[write].keys).filter_map(|key| self.last_write(before, key));
        let pasts = read_from.map(|earlier| {
            1 << (earlier * MAX_WRITES + write) | self.reply(before, earlier).unwrap_or_default()
        });
        Some(pasts.fold(0, |all, past| all | past))
    }

    /// The voters at the end of `log`.
    pub fn voters(&self, log: &[Entry]) -> Replicas {
        self.replicas_of(log, (1 << self.regions) - 1)
    }

    fn replicas_of(&self, log: &[Entry], regions: Replicas) -> Replicas {
        let is_swapped = has(regions, 0) && changes_in(log).any(|change| change == Change::Swap);
        if is_swapped { regions & !1 | 1 << self.regions } else { regions }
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
    pub fn rule(&self, log: &[Entry], request: Request) -> Rule {
        let failures = self.regions as u8 / 2;
        let beyond_majority = if self.breaks(Break::MajorityIsEnough) { 0 } else { failures.div_ceil(2) };
        let mut rule = Rule { voters: self.voters(log), named: 0, at_least: 0 };
        for key in members(request.keys) {
            match self.home(log, self.tag_of_key[key]) {
                Some(home) => rule.named |= self.replicas_of(log, self.witnesses_of(log, home)),
                None => rule.at_least = failures + 1 + beyond_majority,
            }
        }
        rule
    }

    /// Whether `change` renames the witnesses of a home that one of the request's tags has in `log`.
    pub fn renames_witnesses(&self, log: &[Entry], change: Change, request: Request) -> bool {
        members(request.keys).map(|key| self.tag_of_key[key]).any(|own| match change {
            Change::Witnesses { home, .. } => self.home(log, own) == Some(home),
            Change::Home { .. } | Change::Pause | Change::Swap | Change::Resume => false,
        })
    }
}
