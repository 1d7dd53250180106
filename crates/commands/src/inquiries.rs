//! Lets a leader learn whether any element is out under a key's [loan](crate::keyspace::loan).
//!
//! A write that gives the key another type would leave such an element nowhere to go. A pop that
//! is answered tells the shard nothing, so the leader's node asks the borrowers when it meets such
//! a write, and the write waits for their answers. A node that runs a GIVEUP speaks up unasked.
//!
//! Such a write holds up its node's later requests on the key, which may include the put-back. So
//! it is refused once an answer is late.
//!
//! The sweep asks in the same way before it removes a record in [custody](crate::custody).

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use crate::Key;
use crate::custody::Custody;
use crate::keyspace::loan::{self, Loan};

/// A question about a record, or about one state of a loan. A later pop changes that state, and so
/// needs another.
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

/// Why a write must not give a key another type yet. The worse is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Doubt {
    /// It should be over within a few round trips.
    Brief,
    Lasting,
}

#[derive(Default)]
pub struct Inquiries(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each has a doubt until all borrowers have said that they have nothing out.
    open: HashMap<Inquiry, Option<Doubt>>,
    /// How many notices of GIVEUPs are in force.
    returns: HashMap<(Key, Doubt), usize>,
    unasked: Vec<Inquiry>,
    /// Only an executor for dry runs stays without one.
    waker: Option<Waker>,
}

impl State {
    /// It has the question asked, unless it has been.
    fn doubt(&mut self, inquiry: Inquiry) -> Option<Doubt> {
        *self.open.entry(inquiry).or_insert_with_key(|inquiry| {
            self.unasked.push(inquiry.clone());
            self.waker.iter().for_each(Waker::wake_by_ref);
            Some(Doubt::Brief)
        })
    }
}

impl Inquiries {
    /// `None` if nothing is out. It has the borrowers asked, unless they have been.
    pub(crate) fn doubt(&self, key: &Key, loan: &Loan) -> Option<Doubt> {
        let Loan { id, latest_ms, borrowers, .. } = *loan;
        self.lock().doubt(Inquiry { key: key.clone(), id, latest_ms, borrowers })
    }

    /// `None` unless a GIVEUP on the key is under way.
    pub(crate) fn doubt_by_giveup(&self, key: &Key) -> Option<Doubt> {
        let returns = &self.lock().returns;
        let is_noticed = |doubt: &Doubt| returns.contains_key(&(key.clone(), *doubt));
        [Doubt::Lasting, Doubt::Brief].into_iter().find(is_noticed)
    }

    /// `None` unless the key is a record in custody that may still be needed.
    pub(crate) fn doubt_about_record(&self, key: &Key) -> Option<Doubt> {
        let borrowers = match Custody::of(key)? {
            Custody::Receipt(node) => loan::bit_of(node.into()),
            Custody::Deposit => 0,
        };
        let state = &mut *self.lock();
        match state.waker {
            Some(_) => state.doubt(Inquiry { key: key.clone(), id: 0, latest_ms: 0, borrowers }),
            None => Some(Doubt::Brief),
        }
    }

    /// Takes one that is new, once there is any. It must later be [closed](Inquiries::close).
    pub fn poll_next(&self, cx: &mut Context) -> Poll<Inquiry> {
        let state = &mut *self.lock();
        state.waker = Some(cx.waker().clone());
        state.unasked.pop().map_or(Poll::Pending, Poll::Ready)
    }

    pub fn note_repaid(&self, inquiry: &Inquiry) {
        self.lock().open.insert(inquiry.clone(), None);
    }

    pub fn note_late(&self, inquiry: &Inquiry) {
        self.lock().open.insert(inquiry.clone(), Some(Doubt::Lasting));
    }

    /// Casts doubt on the key until [`Inquiries::end_return`], since a GIVEUP is under way.
    pub fn begin_return(&self, key: Key, doubt: Doubt) {
        *self.lock().returns.entry((key, doubt)).or_default() += 1;
    }

    pub fn end_return(&self, key: Key, doubt: Doubt) {
        if let Entry::Occupied(mut count) = self.lock().returns.entry((key, doubt)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// A write that meets the loan after this has its borrowers asked again.
    pub fn close(&self, inquiry: &Inquiry) {
        self.lock().open.remove(inquiry);
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
