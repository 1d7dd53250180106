//! What lets a blocking pop's elements be put back into their key, however much later.
//!
//! Had the pop not run, whatever removed the key since would have removed those elements too. So
//! the pop leaves a *loan* in the key's header, and they go back only while that loan is there. It
//! outlasts pushes and pops, even that of the last element. It ends when the key is deleted,
//! flushed, replaced or restored, or expires. RENAME removes no element, so its source keeps the
//! loan. That key may then be getting its own elements back, so while it is absent only a deletion
//! or a whole trim ends its loan.
//!
//! Dropping the elements counts their return as having come just before the removal. That cannot be
//! if the same request has first looked at the key and missed them. So then the loan stays, and
//! they return afterwards. If the request gives the key another type, it must
//! [wait for them](crate::inquiries).

use super::collection::{Kind, Summary};
use super::timer::Timer;
use super::{Header, Slot, Value};
use crate::meter::Meter;
use crate::{Release, Reply, limits};

/// A client that cancels a pop says so within a few round trips, even if its reply was written.
const FRESH_MS: u64 = 2_000;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Loan {
    /// A hash of the token of the pop that began it. Later pops share it.
    pub id: u64,
    /// The latest pop's time. It names the timer, so that an earlier pop's does not end the loan.
    pub latest_ms: u64,
    /// Otherwise the elements are a list's.
    pub is_of_sorted_set: bool,
    /// Otherwise its latest pop is from before 0.7.0, and nothing says why the key is absent.
    pub notes_renames: bool,
    /// The key is absent since a RENAME has taken its value away.
    pub is_renamed: bool,
    /// A [bit](bit_of) for each node whose callers have taken elements under it.
    pub borrowers: u64,
    /// The deadline that the key has lost together with its last element. The elements that are out
    /// would have kept the key, and so would expire then.
    pub lost_deadline_ms: Option<u64>,
    /// The last such deadline that passed before the key got another, or 0. An element that was
    /// taken under one no later than this has expired.
    pub lapsed_ms: u64,
}

impl Loan {
    /// Whether an element was lent so lately that its caller may yet give it up.
    pub fn is_fresh(&self, now_ms: u64) -> bool {
        now_ms < self.latest_ms + FRESH_MS
    }
}

/// How much of a key a request has had before it.
#[derive(Clone, Copy, PartialEq)]
pub enum Knowledge {
    Unnamed,
    /// The command that is running is the first to name it.
    Named,
    /// What the request does or answers may depend on the key's elements, or on its absence.
    Seen,
}

impl Slot<'_> {
    /// Called when a command removes whatever the key may hold.
    pub fn end_loan(&mut self) {
        self.changed |= self.header.loan.take_if(|_| self.knowledge != Knowledge::Seen).is_some();
    }

    /// Called when a command would have done otherwise, had the key been a list.
    pub fn note_seen(&mut self) {
        self.knowledge = Knowledge::Seen;
    }

    /// Called when a RENAME has taken the key's value away.
    pub fn note_renamed(&mut self) {
        if let Some(loan) = &mut self.header.loan {
            loan.is_renamed = loan.notes_renames;
        }
    }

    /// Called when a trim would have left nothing of a sorted set, or else of a list. Elements of
    /// the other kind would have made it fail, so their loan stays.
    pub fn trim_whole(&mut self, is_of_sorted_set: bool, meter: &Meter) -> Result<(), Reply> {
        if self.header.loan.is_none_or(|loan| loan.is_of_sorted_set == is_of_sorted_set) {
            self.delete(meter)?;
        }
        Ok(())
    }
}

/// Nodes may share one, which only keeps a loan for longer.
pub(crate) fn bit_of(node: u64) -> u64 {
    1 << (node % u64::from(u64::BITS))
}

impl Header {
    /// Called when a pop has taken elements for a caller of `node`. Returns the loan's id.
    pub fn lend(
        &mut self,
        pop: u64,
        is_of_sorted_set: bool,
        node: u64,
        (now_ms, release): (u64, Release),
    ) -> u64 {
        let earlier = self.loan.unwrap_or(Loan { id: pop, ..Loan::default() });
        let borrowers = earlier.borrowers | bit_of(node);
        let notes_renames = release >= Release::V0_7;
        self.loan =
            Some(Loan { latest_ms: now_ms, is_of_sorted_set, notes_renames, borrowers, ..earlier });
        earlier.id
    }

    /// Called when the key goes with its last element.
    pub fn note_lost_deadline(&mut self, at_ms: Option<u64>) {
        self.loan
            .iter_mut()
            .for_each(|loan| loan.lost_deadline_ms = at_ms.or(loan.lost_deadline_ms));
    }

    /// Called when a command sets or copies the key's deadline, which replaces a lost one.
    pub fn note_new_deadline(&mut self, now_ms: u64) {
        if let Some(loan) = &mut self.loan {
            let passed_ms = loan.lost_deadline_ms.take().filter(|&at_ms| at_ms <= now_ms);
            loan.lapsed_ms = passed_ms.unwrap_or(loan.lapsed_ms);
        }
    }

    pub(super) fn has_lent_to(&self, node: u16) -> bool {
        self.loan.is_some_and(|loan| loan.borrowers & bit_of(node.into()) != 0)
    }

    /// Called before the header is stored. An empty key keeps its loan only for a while.
    pub(super) fn settle_loan(&mut self) {
        let Some(loan) = &mut self.loan else { return };
        loan.is_renamed &= self.value == Value::Absent;
        let Loan { latest_ms, is_of_sorted_set, .. } = *loan;
        match self.value {
            Value::List(_) if !is_of_sorted_set => {}
            Value::Collection(Summary { kind: Kind::Sorted, .. }) if is_of_sorted_set => {}
            Value::Absent => {
                self.timer.get_or_insert(Timer { life_ms: limits::LOAN_MS, id: latest_ms });
            }
            _ => self.loan = None,
        }
    }
}
