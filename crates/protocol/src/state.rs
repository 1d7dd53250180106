//! The replicated state that the protocol keeps for itself: sessions, members and witness rules.
//!
//! It is a pure function of the log. It lives in memory and is saved as one cell with each checkpoint,
//! so a write costs the store nothing for its session.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft::eraftpb::ConfState;
use serde::{Deserialize, Serialize};

use crate::by_seq::BySeq;
use crate::entry::Op;
use crate::ids::{Index, Regions, ReplicaId, RequestId, Seq, SessionId, Term, majority};
use crate::message::WriteResult;
use crate::sabotage::{Break, broken};

pub const STATE_CELL: &[u8] = b"\0state";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// The last entry applied, and its term.
    pub index: Index,
    pub term: Term,
    pub members: Members,
    pub barrier_term: Term,
    /// By region: whose answers clients count. Invariant: with a twin that counts, these include all Raft's voters.
    pub voters: Vec<ReplicaId>,
    pub twin: Option<Twin>,
    /// By home region.
    pub witnesses: Vec<Regions>,
    /// Invariant: every forgotten session was born before this, so none can pass for new.
    horizon_ms: u64,
    sessions: BTreeMap<SessionId, Session>,
}

/// The replica that is about to replace its region's voter. Clients send it all that they send the voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twin {
    pub id: ReplicaId,
    /// The voter's answers count only together with the twin's.
    pub counts: bool,
}

/// Raft's configuration, sorted so that all replicas store the same bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Members {
    pub voters: Vec<ReplicaId>,
    /// The voters before a swap, while it is under way.
    pub outgoing: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Session {
    /// Every write below this has completed, and so is in this log.
    completed_below: Seq,
    replies: BySeq<Bytes>,
    closed: bool,
    last_used: Index,
}

/// What a log says of a request.
#[derive(Debug, PartialEq)]
pub enum Standing {
    New,
    /// It was logged or is refused, and this is its result.
    Decided(WriteResult),
    /// Its client has had its result.
    Completed,
}

impl State {
    /// The state that a shard's founders all start from. It is a snapshot at index 1, so that a later
    /// joiner, who starts from nothing, is always sent one.
    pub fn founding(voters: Vec<ReplicaId>) -> State {
        let regions = voters.len();
        State {
            index: 1,
            term: 1,
            members: Members { voters: voters.clone(), ..Members::default() },
            voters,
            witnesses: vec![Regions::all(majority(regions)); regions],
            ..State::default()
        }
    }

    pub fn apply(&mut self, term: Term, index: Index, op: Op) {
        match op {
            Op::Write { id, completed_below, reply } => {
                let session = self.sessions.entry(id.session).or_default();
                session.last_used = index;
                session.replies.insert(id.seq, reply);
                session.completed_below = session.completed_below.max(completed_below);
                session.replies.remove_below(session.completed_below);
            }
            Op::Barrier => self.barrier_term = term,
            Op::NameVoters { voters, twin } => (self.voters, self.twin) = (voters, twin),
            Op::NameWitnesses { home, witnesses } => self.witnesses[usize::from(home)] = witnesses,
            Op::CloseSession(id) => {
                let session = self.sessions.entry(id).or_default();
                (session.closed, session.last_used) = (true, index);
            }
            Op::ForgetSession(id) => {
                self.sessions.remove(&id);
                if !broken(Break::NoHorizon) {
                    self.horizon_ms = self.horizon_ms.max(id.born_ms.saturating_add(1));
                }
            }
            Op::Digest(_) | Op::Bequest { .. } => {}
        }
    }

    pub fn standing(&self, id: RequestId) -> Standing {
        let Some(session) = self.sessions.get(&id.session) else {
            if id.session.born_ms < self.horizon_ms {
                return Standing::Decided(WriteResult::SessionExpired { horizon_ms: self.horizon_ms });
            }
            return Standing::New;
        };
        match session.replies.get(id.seq) {
            Some(reply) => Standing::Decided(WriteResult::Reply(reply.clone())),
            None if id.seq < session.completed_below => Standing::Completed,
            None if session.closed => Standing::Decided(WriteResult::SessionClosed),
            None => Standing::New,
        }
    }

    /// Whether the request could still be logged.
    pub fn is_new(&self, id: RequestId) -> bool {
        self.standing(id) == Standing::New
    }

    /// Every write of the session above this could still be logged, so nothing has run behind it.
    pub fn logged_up_to(&self, id: SessionId) -> Seq {
        match self.sessions.get(&id) {
            Some(session) if session.closed => Seq::MAX,
            Some(session) => session.replies.last().unwrap_or(session.completed_below),
            None if id.born_ms < self.horizon_ms => Seq::MAX,
            None => 0,
        }
    }

    pub fn sessions_unused_since(&self, index: Index) -> impl Iterator<Item = SessionId> {
        self.sessions.iter().filter(move |(_, session)| session.last_used <= index).map(|(&id, _)| id)
    }
}

impl Members {
    pub fn from_raft(conf: &ConfState) -> Members {
        let sorted = |ids: &[u64]| {
            let mut ids: Vec<_> = ids.iter().copied().map(ReplicaId).collect();
            ids.sort_by_key(|&id| (id.region(), id));
            ids
        };
        Members {
            voters: sorted(&conf.voters),
            outgoing: sorted(&conf.voters_outgoing),
            learners: sorted(&conf.learners),
        }
    }

    pub fn to_raft(&self) -> ConfState {
        let raw = |ids: &[ReplicaId]| ids.iter().map(|id| id.0).collect();
        ConfState {
            voters: raw(&self.voters),
            voters_outgoing: raw(&self.outgoing),
            learners: raw(&self.learners),
            ..ConfState::default()
        }
    }

    pub fn all(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.iter().chain(&self.outgoing).chain(&self.learners).copied()
    }

    pub fn contains(&self, id: ReplicaId) -> bool {
        self.all().any(|member| member == id)
    }
}
