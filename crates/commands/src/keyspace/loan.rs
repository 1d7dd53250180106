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
//! [wait for those](crate::inquiries) that are known to be on their way. A caller may give a pop up
//! later still, so the loan is then *displaced*: it lies beside the new value, and outlasts it.

use super::collection::{Kind, Summary};
use super::timer::Timer;
use super::{Header, Slot, Value};
use crate::meter::Meter;
use crate::program::Program;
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
    /// The key has had a value of another type since the latest pop.
    pub is_displaced: bool,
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

    /// Whether its elements could join this value.
    fn fits(&self, value: &Value) -> bool {
        match value {
            Value::Absent => true,
            Value::List(_) => !self.is_of_sorted_set,
            Value::Collection(Summary { kind: Kind::Sorted, .. }) => self.is_of_sorted_set,
            _ => false,
        }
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

    /// Deletes a key that is past its time.
    pub fn expire(&mut self, meter: &Meter) -> Result<(), Reply> {
        let displaced = self.header.take_displaced();
        self.delete(meter)?;
        self.header.loan = displaced.or(self.header.loan);
        Ok(())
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
        let loan = Loan { latest_ms: now_ms, is_of_sorted_set, is_displaced: false, ..earlier };
        self.loan = Some(Loan { notes_renames, borrowers, ..loan });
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
        if let Some(loan) = self.loan.as_mut().filter(|loan| loan.fits(&self.value)) {
            let passed_ms = loan.lost_deadline_ms.take().filter(|&at_ms| at_ms <= now_ms);
            loan.lapsed_ms = passed_ms.unwrap_or(loan.lapsed_ms);
        }
    }

    /// Called after each request. One of an earlier release ends the loan instead. A put-back has
    /// no release, and goes by the latest pop's.
    pub(crate) fn note_displacement(&mut self, program: &Program) {
        if let Some(loan) = self.loan.as_mut().filter(|loan| !loan.fits(&self.value)) {
            loan.is_displaced |=
                program.release >= Release::V0_7 || program.has_loan && loan.notes_renames;
        }
    }

    /// Takes the loan out if it lies beside a value of another type.
    pub(crate) fn take_displaced(&mut self) -> Option<Loan> {
        self.loan.take_if(|loan| loan.is_displaced && !loan.fits(&self.value))
    }

    pub(super) fn has_lent_to(&self, node: u16) -> bool {
        self.loan.is_some_and(|loan| loan.borrowers & bit_of(node.into()) != 0)
    }

    /// Called before the header is stored. An empty key keeps its loan only for a while.
    pub(super) fn settle_loan(&mut self) {
        let Some(loan) = &mut self.loan else { return };
        loan.is_renamed &= self.value == Value::Absent;
        if self.value == Value::Absent && self.timer.is_none() {
            // A deposit needs a whole life in which to find the key free, so this is a new timer.
            loan.latest_ms += u64::from(loan.is_displaced);
            self.timer = Some(Timer { life_ms: limits::LOAN_MS, id: loan.latest_ms });
        } else if !loan.is_displaced && !loan.fits(&self.value) {
            self.loan = None;
        }
    }
}
