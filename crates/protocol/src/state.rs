//! The replicated state that the protocol keeps for itself: sessions, members and named witnesses.
//!
//! Its main use is to run each write exactly once. For each session it holds the replies of the
//! writes that are logged and that the client may still ask for, so a repeat gets the first reply.
//! Each write says up to where its client has had replies, and those are then dropped. An idle
//! session is forgotten altogether. The *horizon* then moves past its birth time, so that a late
//! copy of one of its writes is refused instead of being taken for the start of a new session.
//!
//! The state is a pure function of the log. It lives in memory and is saved as one cell with each
//! apply batch, so a write costs the store nothing for its session. The leader keeps it small by
//! moving the replies that do not fit to cells of their own.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::by_seq::BySeq;
use crate::deadline::{Replayable, TermTime};
use crate::entry::Op;
use crate::fence::Fence;
use crate::ids::{Index, Region, Regions, ReplicaId, RequestId, Seq, SessionId, Term, majority};
use crate::inline_bytes::InlineBytes;
use crate::lineage::Lineage;
use crate::message::WriteResult;
use crate::prefetch::prefetch_value;
use crate::sabotage::{Break, broken};
use crate::seq_set::SeqSet;
use crate::tokens::Periods;

/// The name of the cell that holds the encoded [`State`].
pub const STATE_CELL: &[u8] = b"\0state";

/// Beyond this many sessions, those unused for longest are forgotten early.
pub const MAX_SESSIONS: usize = 32_768;

/// The protocol's own state, as of one entry of the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// The last entry applied.
    pub index: Index,
    /// That entry's term.
    pub term: Term,
    /// Raft's configuration.
    pub members: Members,
    /// The term of the last barrier. Every write that completed in an earlier term is in the log,
    /// so a new leader needs the witnesses' records of this term alone.
    pub barrier_term: Term,
    /// By region: whose answers clients count. Invariant: with an incoming voter that counts, these
    /// include all Raft's voters.
    pub voters: Vec<ReplicaId>,
    /// Set while one of `voters` is being replaced.
    pub incoming: Option<IncomingVoter>,
    /// By home region: the majority that must record the writes of tags at home there. It may end
    /// before a region that has only gateways, so read it by [`State::witnesses_of`].
    pub witnesses: Vec<Regions>,
    /// How long the shard has had leaders, as far as they have logged it. Each counts on from here
    /// by its monotonic clock, so the age can fall behind the true time but never gains on it.
    pub age_ms: u64,
    /// The latest date by which keys were expired. A replay by an earlier one could find a key
    /// alive beside one that has gone, though that one was to last longer.
    pub expired_by_ms: u64,
    /// The furthest that any leader's date has been beyond the age. Sessions are dated by the sum
    /// of the two, so that those born under a date which was later put back still grow old.
    pub date_lead_ms: u64,
    /// Which ONCE tokens are kept, and until when.
    pub tokens: Periods,
    /// The history ids of the committed entries. The leader's own copy of the state does not keep
    /// them up to date.
    pub lineage: Lineage,
    /// Invariant: every forgotten session was born before this, so none can pass for new.
    horizon_ms: u64,
    sessions: BTreeMap<SessionId, Session>,
    /// Stored replies that nobody can ask for any more, until their cells are deleted.
    needless: VecDeque<(SessionId, RangeInclusive<Seq>)>,
    /// The sum of the sessions' `reply_bytes`.
    reply_bytes: usize,
    /// The runs in all the sessions' `stored`.
    stored_runs: usize,
    /// Which of the witnesses' records a new leader may replay.
    #[serde(deserialize_with = "crate::codec::appended")]
    pub replayable: Replayable,
    /// The voters that do not count. It stays empty while 0.3.0 may have to read the state.
    #[serde(deserialize_with = "crate::codec::appended", skip_serializing_if = "Fence::is_empty")]
    pub fence: Fence,
    /// Unless it is empty: the encoded requests that a recovery has yet to replay, because they
    /// wait for locks. Every other write that may have completed is in the log. So a successor asks
    /// no witness, and a dead one may be excused before the barrier.
    ///
    /// Invariant: it is empty if the fence is, or else it would be read in the fence's place.
    #[serde(deserialize_with = "crate::codec::appended", skip_serializing_if = "Vec::is_empty")]
    pub stalled: Vec<Bytes>,
}

/// The replica that is about to replace its region's voter. Clients send it all that they send the
/// voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncomingVoter {
    /// The new replica. Its region says which voter it replaces.
    pub id: ReplicaId,
    /// The voter's answers count only together with the incoming voter's.
    pub counts: bool,
}

/// Raft's configuration, sorted so that all replicas store the same bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Members {
    /// The voters, or in a joint configuration the new ones.
    pub voters: Vec<ReplicaId>,
    /// The voters before a replacement, while Raft is in its joint configuration.
    pub outgoing: Vec<ReplicaId>,
    /// Replicas that are sent the log but do not vote.
    pub learners: Vec<ReplicaId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Session {
    /// Every write below this has completed, and so is in this log.
    completed_below: Seq,
    /// Invariant: each logged write from `completed_below` on is either here or in `stored`.
    replies: BySeq<InlineBytes>,
    /// The [`reply_cost`] of `replies`.
    reply_bytes: usize,
    /// The writes whose replies are in cells.
    stored: SeqSet,
    closed: bool,
    /// Its writes are refused as if it were forgotten.
    is_retired: bool,
    last_used: Index,
}

/// About what a reply in the state takes of memory.
pub fn reply_cost(reply: &[u8]) -> usize {
    32 + reply.len()
}

/// Those of every home, until a leader names others.
fn first_witnesses(voters: usize) -> Regions {
    Regions::all(majority(voters))
}

/// Whether a request has run, according to one log.
#[derive(Debug, PartialEq)]
pub enum DedupStatus {
    /// It has not been logged, and still may be.
    New,
    /// It was logged or is refused, and this is its result.
    Decided(WriteResult),
    /// It was logged, and its reply is in a cell.
    Stored,
    /// Its client has had its result.
    Completed,
}

impl State {
    /// The state that a shard's bootstrap nodes all start from. It is a snapshot at index 1, so
    /// that a later joiner, who starts from nothing, is always sent one.
    pub fn initial(voters: Vec<ReplicaId>) -> State {
        let regions = voters.len();
        State {
            index: 1,
            term: 1,
            members: Members { voters: voters.clone(), ..Members::default() },
            voters,
            witnesses: vec![first_witnesses(regions); regions],
            ..State::default()
        }
    }

    /// Applies one operation of the entry with this term and index.
    pub fn apply(&mut self, term: Term, index: Index, op: Op) {
        match op {
            Op::Write { id, completed_below, reply } => {
                let session = self.sessions.entry(id.session).or_default();
                session.last_used = index;
                let (bytes, runs) = (session.reply_bytes, session.stored.runs());
                session.reply_bytes += reply_cost(&reply);
                session.replies.insert(id.seq, reply);
                session.completed_below = session.completed_below.max(completed_below);
                let below = session.completed_below;
                session
                    .replies
                    .take_below(below, |reply| session.reply_bytes -= reply_cost(&reply));
                while let Some(run) =
                    below.checked_sub(1).and_then(|last| session.stored.pop_through(last))
                {
                    self.needless.push_back((id.session, run));
                }
                self.reply_bytes = self.reply_bytes + session.reply_bytes - bytes;
                self.stored_runs -= runs - session.stored.runs();
            }
            Op::StoreReplies { session, seqs } => self.store_replies(session, seqs),
            Op::DeleteReplies { count } => {
                for _ in 0..count {
                    let (_, run) = self.needless.front_mut().expect("the leader counted them");
                    if run.start() == run.end() {
                        self.needless.pop_front();
                    } else {
                        *run = run.start() + 1..=*run.end();
                    }
                }
            }
            Op::Barrier => {
                if term != self.barrier_term {
                    self.fence.readmitted.clear();
                }
                (self.barrier_term, self.replayable.backlog) = (term, None);
                self.stalled.clear();
            }
            Op::Fence(fence) => {
                // The witnesses keep their records until the barrier, and now all are asked again.
                if fence.excused.is_empty() {
                    self.stalled.clear();
                }
                self.fence = *fence;
            }
            Op::Stalled(requests) => self.stalled = requests,
            Op::Cutoff { until_ms, .. } => self.replayable.cutoff = TermTime { term, ms: until_ms },
            Op::Backlog(ids) => self.replayable.backlog = Some(ids),
            Op::DropFromBacklog(id) => {
                self.replayable.backlog.iter_mut().for_each(|backlog| backlog.remove(id))
            }
            Op::NameVoters { voters, incoming } => {
                (self.voters, self.incoming) = (voters, incoming)
            }
            Op::NameWitnesses { home, witnesses } => {
                let homes = self.witnesses.len().max(usize::from(home) + 1);
                self.witnesses.resize(homes, first_witnesses(self.voters.len()));
                self.witnesses[usize::from(home)] = witnesses
            }
            Op::CloseSession(id) => {
                let session = self.sessions.entry(id).or_default();
                (session.closed, session.last_used) = (true, index);
            }
            Op::ForgetSession(id) => {
                self.remove_session(id);
                if !broken(Break::NoHorizon) {
                    self.horizon_ms = self.horizon_ms.max(id.born_ms.saturating_add(1));
                }
            }
            Op::RetireSession(id) => {
                self.remove_session(id);
                let retired = Session {
                    closed: true,
                    is_retired: true,
                    last_used: index,
                    ..Session::default()
                };
                self.sessions.insert(id, retired);
            }
            Op::DateLead(lead_ms) => self.date_lead_ms = lead_ms,
            Op::Token(op) => self.tokens.apply(&op),
            Op::Expiring(date_ms) => self.expired_by_ms = self.expired_by_ms.max(date_ms),
            Op::Age(age_ms) => self.age_ms = age_ms,
            Op::Digest(_)
            | Op::Nonce(_)
            | Op::Cause { .. }
            | Op::GateChanged
            | Op::BackupMarker(_)
            | Op::BackupConfirmation(_)
            | Op::Handoff { .. } => {}
        }
    }

    fn remove_session(&mut self, id: SessionId) {
        let mut session = self.sessions.remove(&id).unwrap_or_default();
        self.reply_bytes -= session.reply_bytes;
        self.stored_runs -= session.stored.runs();
        while let Some(run) = session.stored.pop_through(Seq::MAX) {
            self.needless.push_back((id, run));
        }
    }

    fn store_replies(&mut self, id: SessionId, seqs: RangeInclusive<Seq>) {
        let session = self.sessions.get_mut(&id).expect("it has replies");
        let held = session.replies.iter(seqs.start().checked_sub(1)).map(|(seq, _)| seq);
        self.stored_runs -= session.stored.runs();
        for seq in held.take_while(|seq| seqs.contains(seq)).collect::<Vec<_>>() {
            let bytes = reply_cost(&session.replies.remove(seq).expect("it is held"));
            session.reply_bytes -= bytes;
            self.reply_bytes -= bytes;
            if !broken(Break::StoredReplyLooksNew) {
                session.stored.insert(seq);
            }
        }
        self.stored_runs += session.stored.runs();
    }

    /// The named witnesses of `home`. Every possible region has some, so a log need not know which
    /// regions are open.
    pub fn witnesses_of(&self, home: Region) -> Regions {
        let named = self.witnesses.get(usize::from(home));
        named.copied().unwrap_or_else(|| first_witnesses(self.voters.len()))
    }

    /// Whether clients take this replica's answers for its region's, with no successor in sight.
    pub fn counts_alone(&self, id: ReplicaId) -> bool {
        self.voters.contains(&id) && self.incoming.is_none_or(|it| it.id.region() != id.region())
    }

    /// Starts to fetch the way to the sessions.
    pub(crate) fn prefetch_sessions(&self) {
        prefetch_value(&self.sessions);
    }

    /// Starts to fetch what is known of one of them.
    pub(crate) fn prefetch_session(&self, id: SessionId) {
        self.sessions.get(&id).inspect(|&session| prefetch_value(session));
    }

    /// Says whether the request has run, and with what result.
    pub fn dedup_status(&self, id: RequestId) -> DedupStatus {
        let session = match self.sessions.get(&id.session) {
            Some(session) if !session.is_retired => session,
            None if id.session.born_ms >= self.horizon_ms => return DedupStatus::New,
            _ => {
                let horizon_ms = self.horizon_ms;
                return DedupStatus::Decided(WriteResult::SessionExpired { horizon_ms });
            }
        };
        match session.replies.get(id.seq) {
            Some(reply) => DedupStatus::Decided(WriteResult::Reply(reply.into())),
            None if id.seq < session.completed_below => DedupStatus::Completed,
            None if session.stored.contains(id.seq) => DedupStatus::Stored,
            None if session.closed => DedupStatus::Decided(WriteResult::SessionClosed),
            None => DedupStatus::New,
        }
    }

    /// Whether the request could still be logged.
    pub fn is_new(&self, id: RequestId) -> bool {
        self.dedup_status(id) == DedupStatus::New
    }

    /// Every write of the session above this could still be logged, so nothing has run behind it.
    pub fn logged_up_to(&self, id: SessionId) -> Seq {
        match self.sessions.get(&id) {
            Some(session) if session.closed => Seq::MAX,
            Some(session) => {
                session.replies.last().max(session.stored.last()).unwrap_or(session.completed_below)
            }
            None if id.born_ms < self.horizon_ms => Seq::MAX,
            None => 0,
        }
    }

    /// The sessions that have logged nothing after entry `index`.
    pub fn sessions_unused_since(&self, index: Index) -> impl Iterator<Item = SessionId> {
        self.sessions
            .iter()
            .filter(move |(_, session)| session.last_used <= index)
            .map(|(&id, _)| id)
    }

    /// Every known session, with the entry that last used it.
    pub fn sessions(&self) -> impl ExactSizeIterator<Item = (Index, SessionId)> {
        self.sessions.iter().map(|(&id, session)| (session.last_used, id))
    }

    /// Whether the session has logged anything, and has not been forgotten.
    pub fn knows(&self, id: SessionId) -> bool {
        self.sessions.contains_key(&id)
    }

    /// Whether nothing is left of the session but its name.
    pub fn is_retired(&self, id: SessionId) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.is_retired)
    }

    /// Whether the write's reply is in the state itself.
    pub fn holds_reply(&self, id: RequestId) -> bool {
        self.sessions.get(&id.session).is_some_and(|session| session.replies.get(id.seq).is_some())
    }

    /// Those in the state itself, in order.
    pub fn replies_of(&self, id: SessionId) -> impl Iterator<Item = (Seq, &InlineBytes)> {
        self.sessions.get(&id).into_iter().flat_map(|session| session.replies.iter(None))
    }

    /// The [`reply_cost`] of all the replies in the state itself.
    pub fn reply_bytes(&self) -> usize {
        self.reply_bytes
    }

    /// One session's part of [`State::reply_bytes`].
    pub fn reply_bytes_of(&self, id: SessionId) -> usize {
        self.sessions.get(&id).map_or(0, |session| session.reply_bytes)
    }

    /// How many runs of consecutive writes have their replies in cells, needless ones included.
    pub fn runs(&self) -> usize {
        self.stored_runs + self.needless.len()
    }

    /// The writes whose replies' cells are to be deleted, in that order.
    pub fn needless_replies(&self) -> impl Iterator<Item = RequestId> {
        self.needless
            .iter()
            .flat_map(|&(session, ref run)| run.clone().map(move |seq| RequestId { session, seq }))
    }
}

impl Members {
    /// Voters, outgoing voters and learners. One that is in both halves of a joint configuration
    /// comes twice.
    pub fn all(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.iter().chain(&self.outgoing).chain(&self.learners).copied()
    }

    /// Whether the replica is a member of any kind.
    pub fn contains(&self, id: ReplicaId) -> bool {
        self.all().any(|member| member == id)
    }
}
