//! Lets a leader learn whether any element is out under a key's [loan](crate::keyspace::loan).
//!
//! A write that gives the key another type would leave such an element nowhere to go. A pop that
//! is answered tells the shard nothing, so the leader's node asks the borrowers when it meets such
//! a write, and the write waits for their answers.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use crate::Key;
use crate::keyspace::loan::{self, Loan};

/// A question about one state of a loan. A later pop changes that state, and so needs another.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Inquiry {
    pub key: Key,
    id: u64,
    latest_ms: u64,
    borrowers: u64,
}

impl Inquiry {
    /// Whether that node must be asked.
    pub fn concerns(&self, node: u16) -> bool {
        self.borrowers & loan::bit_of(node.into()) != 0
    }
}

#[derive(Default)]
pub struct Inquiries(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each with whether all borrowers have said that they have nothing out.
    open: HashMap<Inquiry, bool>,
    unasked: Vec<Inquiry>,
    waker: Option<Waker>,
}

impl Inquiries {
    /// If that is not known yet, it has the borrowers asked.
    pub(crate) fn is_repaid(&self, key: &Key, loan: &Loan) -> bool {
        let Loan { id, latest_ms, borrowers, .. } = *loan;
        let State { open, unasked, waker } = &mut *self.lock();
        let inquiry = Inquiry { key: key.clone(), id, latest_ms, borrowers };
        *open.entry(inquiry).or_insert_with_key(|inquiry| {
            unasked.push(inquiry.clone());
            waker.take().into_iter().for_each(Waker::wake);
            false
        })
    }

    /// Takes one that is new, once there is any. It must later be [closed](Inquiries::close).
    pub fn poll_next(&self, cx: &mut Context) -> Poll<Inquiry> {
        let state = &mut *self.lock();
        state.waker = Some(cx.waker().clone());
        state.unasked.pop().map_or(Poll::Pending, Poll::Ready)
    }

    pub fn note_repaid(&self, inquiry: &Inquiry) {
        self.lock().open.insert(inquiry.clone(), true);
    }

    /// A write that meets the loan after this has its borrowers asked again.
    pub fn close(&self, inquiry: &Inquiry) {
        self.lock().open.remove(inquiry);
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
