//! One incomplete request, and what has been heard about it.

use bytes::Bytes;
use onetrip_commands::Key;
use smallvec::SmallVec;

use super::seats::BySeat;
use crate::ids::{Regions, Seq, SessionId};
use crate::message::{Place, Read, WriteResult};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Id {
    Write(Seq),
    Read(u64),
}

pub struct Pending<T> {
    pub kind: Kind,
    /// None once the caller has been answered, and for a shadow.
    pub token: Option<T>,
    pub follows: SmallVec<[Seq; 2]>,
    pub followers: SmallVec<[Id; 2]>,
    /// The leader's reply. Invariant: it is of the current view's term.
    pub answer: Option<(WriteResult, Place)>,
    /// Who has recorded the write, or confirmed the read, in the current view's term.
    pub confirmed: BySeat<bool>,
    /// The witnesses that a write was sent to.
    pub asked: Regions,
    pub began_us: u64,
    pub sent_us: u64,
    pub retries: u32,
    pub bytes: usize,
}

impl<T> Pending<T> {
    pub fn stream(&self) -> u64 {
        let (Kind::Write { stream, .. } | Kind::Read { stream, .. }) = self.kind;
        stream
    }
}

pub enum Kind {
    Write {
        session: SessionId,
        stream: u64,
        keys: Vec<Key>,
        /// An encoded `Request`.
        request: Bytes,
        /// The ticket of the read that this is a logged copy of.
        shadow_of: Option<u64>,
    },
    Read {
        read: Read,
        stream: u64,
        shadow: Option<Seq>,
    },
}
