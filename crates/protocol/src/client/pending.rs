//! One incomplete request, and what has been heard about it.

use bytes::Bytes;
use smallvec::SmallVec;

use super::deadlines::WriteDeadline;
use super::hints::Hint;
use super::holding::Hold;
use super::voters::ByVoter;
use crate::codec;
use crate::deadline::NEVER_US;
use crate::forwarding::ForwardId;
use crate::ids::{ClientId, Regions, Seq};
use crate::message::{Position, Read, RequestView, ViewVersion, WriteResult};

/// A write by its sequence number, or a read by its ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Id {
    Write(Seq),
    Read(u64),
}

/// Who is told of a request's end.
pub enum Waiter<T> {
    Caller(T),
    /// The gateway that forwarded it.
    Gateway(ClientId, ForwardId),
    /// The read with this ticket, which the request is a logged copy of.
    Read(u64),
    /// Its caller has given up on it.
    Nobody,
}

/// A request that has begun and is not complete. If nothing is lost, it completes without another
/// look at its command.
pub struct Pending<T> {
    pub kind: Kind,
    /// An encoded `Request` or `Read`.
    pub request: Bytes,
    /// The request may be in a buffer that others share.
    pub is_shared: bool,
    /// It waits for credit, to be sent or sent again.
    pub is_unsent: bool,
    /// The birth time of its session.
    pub born_ms: u64,
    pub stream: u64,
    pub waiter: Waiter<T>,
    /// The writes that it must stay behind.
    pub follows: SmallVec<[Seq; 2]>,
    /// The requests that follow it. They may be waiting only for it to complete.
    pub followers: SmallVec<[Id; 1]>,
    pub hold: Hold,
    /// The leader's reply. Invariant: it is of the current view's term.
    pub answer: Option<(WriteResult, Position)>,
    /// Who has recorded the write, or confirmed the read, in the current view's term.
    pub confirmed: ByVoter<bool>,
    /// The witnesses that a write was sent to, or that an import goes to if it is overdue.
    pub asked: Regions,
    /// The view in which a write was first sent, in the last term in which it was sent at all.
    pub first_view: ViewVersion,
    pub began_us: u64,
    /// When it was last sent.
    pub sent_us: u64,
    pub retries: u32,
    /// What it counts against the bound on pending bytes.
    pub bytes: usize,
}

impl<T> Pending<T> {
    /// False for the steps that only prepare a transaction's decision, or carry it out.
    pub fn goes_by_the_time(&self) -> bool {
        match &self.kind {
            Kind::Write { deadline, is_read, .. } => *is_read || deadline.at_us != NEVER_US,
            Kind::Read { .. } => true,
        }
    }

    /// Whether it is a write that witnesses may record, and that announces a time to live.
    pub fn announces_span(&self) -> bool {
        matches!(self.kind, Kind::Write { announces_span: true, .. })
    }

    /// The request of a read.
    pub fn read(&self) -> Read {
        codec::decode(&self.request).expect("the client has encoded it")
    }

    /// The request of a write.
    pub fn write(&self) -> RequestView<'_> {
        RequestView::parse(&self.request).expect("the client has encoded it")
    }
}

pub enum Kind {
    Write {
        deadline: WriteDeadline,
        /// What was known of its tags when it was last sent.
        hint: Hint,
        /// It is the logged copy of a read.
        is_read: bool,
        /// It is a step of a transaction that the leader never lets complete by the fast path.
        is_unwitnessed: bool,
        /// It is witnessed, and says that it may give a time to live.
        announces_span: bool,
        /// It is long and has many keys, as a bulk load's writes do.
        is_import: bool,
    },
    Read {
        /// The sequence number of its logged copy, once a command is pipelined behind it.
        logged_as: Option<Seq>,
        /// A leader on the own machine need not wait for it to be [released](super::holding).
        may_run_early: bool,
    },
}
