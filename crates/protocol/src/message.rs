//! The messages about one shard: between a client and its replicas, and among the replicas.
//!
//! A write is answered like this:
//!
//! ```text
//! client ── Write { execute } ─▶ leader     ── Executed { result, position } ─▶ client
//! client ── Write { record } ──▶ witnesses  ── Recorded ──────────────────────▶ client
//!           leader ── Raft ────▶ followers  ── Matched ───────────────────────▶ client
//! ```
//!
//! The leader answers before anything is replicated, so its reply is not yet final. The
//! [`Position`] that comes with it says what else the client must hear: `Recorded` from a
//! [`Quorum`] of witnesses, or `Matched` from a majority, or `Committed` from the leader. A read
//! goes the same way, with `Probe` and `Probed` in place of the witnesses' part.
//!
//! Any message may be lost, repeated or reordered. Each answer names its term, and answers of
//! different terms are never added up.

use std::hash::Hasher;
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Command, CommandRef, Key};

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;

use crate::client::Role;
use crate::codec;
use crate::ids::{
    ClientId, Index, Now, OwnWrite, Region, Regions, ReplicaId, RequestId, Seq, SessionId, Term,
};
use crate::node::BootId;
use crate::replica::raft::{self, MessageType};
use crate::shard_message::ShardMessage;
use crate::state::IncomingVoter;

/// A write. Its bytes never change on a retry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request<C = Command> {
    /// Names the write for good, so that a repeat is recognised.
    pub id: RequestId,
    /// Every write of the session below this has completed, so its stored reply can go.
    pub completed_below: Seq,
    /// The session's newest incomplete write on each key. These must be logged first.
    #[serde(deserialize_with = "onetrip_commands::bounded::list")]
    pub follows: SmallVec<[Seq; 2]>,
    /// Where the client is, which draws the tag's home there.
    pub region: Region,
    /// Set if a gateway forwarded it.
    pub origin: Option<Origin>,
    /// What to run. Its keys are sorted, and are all that a witness looks at.
    pub command: C,
}

/// A forwarded request's identity at its gateway, which outlives the session that carries it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// A session of the gateway's, used only for what it forwards.
    pub session: SessionId,
    /// The request's number in that session.
    pub seq: Seq,
    /// The gateway is finished with every request below this: each has run, or never will.
    pub completed_below: Seq,
    /// The incomplete writes that its connection pipelined right before it. Each shares a key with
    /// it.
    #[serde(deserialize_with = "onetrip_commands::bounded::list")]
    pub follows: SmallVec<[Seq; 2]>,
}

impl Origin {
    /// The id under which the leader logs that the request has run.
    pub fn id(&self) -> RequestId {
        RequestId { session: self.session, seq: self.seq }
    }
}

impl Request {
    /// As [`codec::encode`], but it guesses the size. Counting would search the program for the
    /// keys a second time.
    pub fn encode(&self) -> Bytes {
        const USUAL_OTHER_BYTES: usize = 96;
        let mut buffer = Vec::with_capacity(self.command.program.len() + USUAL_OTHER_BYTES);
        codec::encode_into(self, &mut buffer);
        // A guess that was too low has doubled the buffer, and only its length is ever charged.
        buffer.shrink_to(buffer.len() + USUAL_OTHER_BYTES);
        buffer.into()
    }
}

impl From<Request<CommandRef<'_>>> for Request {
    fn from(request: Request<CommandRef>) -> Request {
        let Request { id, completed_below, follows, region, origin, command } = request;
        Request { id, completed_below, follows, region, origin, command: command.into() }
    }
}

impl<C: AsRef<[Key]>> Request<C> {
    /// Its command's keys.
    pub fn keys(&self) -> &[Key] {
        self.command.as_ref()
    }

    /// Whether an honest client could have made it. Replicas ignore any other.
    pub fn is_well_formed(&self, regions: usize) -> bool {
        let keys = self.keys();
        usize::from(self.region) < regions
            && self.completed_below <= self.id.seq
            && self.id.session.born_ms < u64::MAX
            && self.follows.iter().all(|&seq| seq < self.id.seq)
            && !keys.is_empty()
            && keys.is_sorted_by(|a, b| a < b)
    }
}

/// A read that is answered without a log entry of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// The client's current session, whose earlier writes the read must see.
    pub session: SessionId,
    /// Matches the answers to this read.
    pub ticket: u64,
    /// The session's next sequence number when the read began, or that of the oldest write that it
    /// passes. Each write below it on these keys is either complete or behind one in `follows`.
    pub began_at: Seq,
    /// The session's incomplete writes that must run before the read.
    #[serde(deserialize_with = "onetrip_commands::bounded::list")]
    pub follows: SmallVec<[Seq; 2]>,
    /// Set if a gateway forwarded it behind writes of its own.
    pub origin: Option<Origin>,
    /// What to run. It changes nothing.
    pub command: Command,
}

/// Names a [`View`]: the leader's term, and the index of the entry that last changed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ViewVersion {
    /// The leader's term.
    pub term: Term,
    /// The entry that last changed the view. It is `None`, which sorts first, until a new leader
    /// has replayed the witnesses' records.
    #[serde(with = "crate::codec::optional_index")]
    pub index: Option<Index>,
}

impl ViewVersion {
    /// Whether it is the view of a leader that has witnesses' records to replay.
    pub fn is_recovering(self) -> bool {
        self.index.is_none()
    }
}

/// What a client needs in order to address a shard and to count its answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// A client keeps only the view with the highest version.
    pub version: ViewVersion,
    /// The replica that runs requests.
    pub leader: ReplicaId,
    /// Each region's voter.
    pub voters: Vec<ReplicaId>,
    /// Set while one of the voters is being replaced.
    pub incoming: Option<IncomingVoter>,
    /// By home region: the majority that witnesses the tags at home there.
    pub witnesses: Vec<Regions>,
}

/// From a client to a replica. A receiver may decode it with `B` as a slice of what has arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToReplica<B = Bytes> {
    /// Asks the receiver to record a write, to run it, or both.
    Write {
        /// An encoded [`Request`]: encoded once for all receivers, and stored by witnesses as it
        /// is.
        request: B,
        /// Set if the receiver should record it as a witness.
        record: bool,
        /// Set if the client takes the receiver for the leader.
        execute: Option<Execute>,
    },
    /// Asks the leader to run a read.
    Read {
        /// The read to run.
        read: Read,
        /// The view that the client has. The leader sends its own first if that differs.
        view: ViewVersion,
    },
    /// Asks for the receiver's term, to confirm the reads that have begun.
    Probe {
        /// The ticket of the session's newest read, which comes back in the answer.
        ticket: u64,
    },
    /// Asks who leads. The leader also says how far it has committed.
    AskView,
    /// Asks for the cluster's date. A replica whose node does not know it stays silent.
    AskDate {
        /// The client's own clocks, which come back in the answer.
        asked: Now,
    },
    /// Asks the leader for the shard's age.
    AskAge,
    /// A `Write` for the leader that logs a read of a user who may not write.
    ReadersWrite {
        /// An encoded [`Request`].
        request: B,
        /// Set if the receiver should record it as a witness.
        record: bool,
        /// What the leader is told with it.
        execute: Execute,
    },
    /// A `Read` of a user who may not write.
    ReadersRead {
        /// The read to run.
        read: Read,
        /// The view that the client has.
        view: ViewVersion,
    },
}

/// Whose a request is, which decides what room the leader has for it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Class {
    /// Anybody's.
    Plain,
    /// It is known to come from a user who may not write.
    Readers,
}

impl<B> ToReplica<B> {
    /// The message as it is sent for a user of that class.
    pub fn in_class(self, class: Class) -> ToReplica<B> {
        match (self, class) {
            (ToReplica::Write { request, record, execute: Some(execute) }, Class::Readers) => {
                ToReplica::ReadersWrite { request, record, execute }
            }
            (ToReplica::Read { read, view }, Class::Readers) => {
                ToReplica::ReadersRead { read, view }
            }
            (message, _) => message,
        }
    }

    /// Undoes [`ToReplica::in_class`].
    pub fn split_class(self) -> (ToReplica<B>, Class) {
        match self {
            ToReplica::ReadersWrite { request, record, execute } => {
                (ToReplica::Write { request, record, execute: Some(execute) }, Class::Readers)
            }
            ToReplica::ReadersRead { read, view } => {
                (ToReplica::Read { read, view }, Class::Readers)
            }
            message => (message, Class::Plain),
        }
    }
}

impl ToReplica {
    /// Whether it is a witness's copy of a write. Dropping one costs only the fast path.
    pub fn is_only_for_witness(&self) -> bool {
        matches!(self, ToReplica::Write { execute: None, .. })
    }

    /// The series that it belongs to, if any. Among one client's messages to one replica, each of a
    /// series makes the earlier ones needless, so a host may drop those that it has yet to send.
    pub fn series(&self) -> Option<u8> {
        let ToReplica::Probe { ticket } = *self else { return None };
        Some(Role::of_ticket(ticket) as u8)
    }
}

/// What the leader is told along with a write.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Execute {
    /// The view that the client has. The leader sends its own first if that differs.
    pub view: ViewVersion,
    /// The witnesses that were asked. If they can't complete the write, the log must hurry.
    pub witnesses: Regions,
}

/// From a replica to a client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToClient {
    /// The sender. Its answers count only if it is a voter of the client's view.
    pub from: ReplicaId,
    /// What it says.
    pub body: ClientBody,
}

/// What a replica tells a client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientBody {
    /// From the leader: the write is in its log.
    Executed {
        /// Which write.
        id: OwnWrite,
        /// Its reply, which is not final yet.
        result: WriteResult,
        /// What would make it final.
        position: Position,
        /// Which witnesses the next write on these keys should ask.
        advice: Advice,
    },
    /// From the leader: it has run a read.
    ReadValue {
        /// Which read.
        ticket: u64,
        /// Its reply, which is not final yet.
        result: WriteResult,
        /// What would make it final.
        position: Position,
        /// The session's highest logged write when the value was taken. It tells the client whether
        /// the read may have seen a write that was pipelined behind it.
        logged_up_to: Seq,
    },
    /// From a witness: these records are on its disk. A refusal is silence; the ordered path needs
    /// no hint.
    Recorded {
        /// The first write.
        id: OwnWrite,
        /// How many writes, with consecutive numbers in that one's session.
        count: u16,
        /// The witness's term when it accepted the records.
        term: Term,
    },
    /// From any replica: its disk matches the log of `term`'s leader up to `index`.
    Matched {
        /// The term of the leader whose log it matches.
        term: Term,
        /// The last entry that matches and is on its disk.
        index: Index,
    },
    /// From the leader: its log is committed up to `index`.
    Committed {
        /// The leader's term.
        term: Term,
        /// Its commit index.
        index: Index,
    },
    /// From any replica: the answer to a probe. If a majority is still in the leader's term after
    /// a read began, no later leader can have completed a write before it.
    Probed {
        /// This read had begun when the sender looked at its term, and so had the session's reads
        /// with lower tickets.
        ticket: u64,
        /// The sender's current term.
        term: Term,
    },
    /// From the leader: its current view.
    View(Arc<View>),
    /// From the leader: it had no room for a request. Send less, and that one again later.
    Full,
    /// From any replica: the cluster's date. It is for the client's host, not for one session.
    Date {
        /// As in the question.
        asked: Now,
        /// Milliseconds since 1970.
        date_ms: u64,
    },
    /// From the leader: the last age of the shard that is committed, in milliseconds.
    Age(u64),
}

/// What the leader made of a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriteResult {
    /// The command ran, and this is its encoded reply.
    Reply(Bytes),
    /// The session was closed before this write was logged, so it never will be.
    SessionClosed,
    /// The shard has forgotten the session. It takes new ones born at `horizon_ms` or later.
    SessionExpired {
        /// The earliest birth time that the shard accepts for a new session.
        horizon_ms: u64,
    },
    /// This copy of a forwarded request came before a write that its origin follows, or is no
    /// longer wanted.
    NotRun,
    /// As `SessionExpired`, for the session of a forwarded write's origin.
    OriginExpired {
        /// The earliest birth time that the shard accepts for a new session.
        horizon_ms: u64,
    },
}

impl WriteResult {
    /// The length of the reply, or zero if the request was refused.
    pub fn reply_bytes(&self) -> usize {
        if let WriteResult::Reply(reply) = self { reply.len() } else { 0 }
    }
}

/// Where the leader put a request, and what would make its reply final.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// The leader's view at the time. Its term is the reply's term, and only its voters count.
    pub view: ViewVersion,
    /// The reply is final once this entry is committed in that term. A fast read has no entry.
    #[serde(with = "crate::codec::optional_index")]
    pub index: Option<Index>,
    /// What else, besides that commit, makes the reply final.
    pub commit_rule: CommitRule,
}

/// When a client may believe the leader's reply. The leader chooses it for each request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CommitRule {
    /// Final once the quorum has answered in the reply's term, or else as `Ordered`.
    Fast(Quorum),
    /// Final once a majority has told the client that it has the entry, or else as `LeaderOnly`.
    Ordered,
    /// Final only when the leader says that the entry is committed.
    LeaderOnly,
    /// As `Fast`, but not before the entry with this index is committed. The write conflicts with
    /// one there, and from then on it is as if it had arrived later and met no conflict.
    FastAfter(Quorum, Index),
}

/// What a request needs in order to complete by the fast path.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FastPath {
    /// Who must have recorded the write, or confirmed the read.
    pub quorum: Quorum,
    /// The entry of a conflicting write, which must be committed first.
    pub conflict: Option<Index>,
}

impl CommitRule {
    /// What the fast path needs, if it is open.
    pub fn fast_path(self) -> Option<FastPath> {
        match self {
            CommitRule::Fast(quorum) => Some(FastPath { quorum, conflict: None }),
            CommitRule::FastAfter(quorum, index) => {
                Some(FastPath { quorum, conflict: Some(index) })
            }
            CommitRule::Ordered | CommitRule::LeaderOnly => None,
        }
    }
}

impl Position {
    /// The entries whose commit may make the reply final.
    pub fn awaited(&self) -> impl Iterator<Item = Index> + use<> {
        let conflict = self.commit_rule.fast_path().and_then(|path| path.conflict);
        self.index.into_iter().chain(conflict)
    }
}

/// Which voters must answer for the fast path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quorum {
    /// Each of these must answer.
    pub named: Regions,
    /// So many must answer in all.
    pub at_least: u8,
}

impl Quorum {
    /// Whether answers from the voters of `regions` are enough.
    pub fn is_met_by(self, regions: Regions) -> bool {
        regions.covers(self.named) && regions.len() >= usize::from(self.at_least)
    }

    /// How many more regions would have to answer, at the least.
    pub fn shortfall(self, regions: Regions) -> usize {
        let too_few = usize::from(self.at_least).saturating_sub(regions.len());
        self.named.without(regions).len().max(too_few)
    }
}

/// Hints for the client's next writes. They affect speed alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Advice {
    /// All the write's tags are now at home in the client's region.
    pub at_home: bool,
    /// Several sessions are writing one of its keys, so witnesses would only refuse.
    pub hot: bool,
}

/// Between two replicas of a shard. It goes to `to`'s node, which drops it if that life is over.
#[derive(Clone, Debug, PartialEq)]
pub struct PeerMessage {
    /// The sender.
    pub from: ReplicaId,
    /// The receiver.
    pub to: Recipient,
    /// What the sender says.
    pub body: PeerBody,
}

/// Whom a [`PeerMessage`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Recipient {
    /// That replica, and no later one on the same node.
    Replica(ReplicaId),
    /// Whichever replica of the shard that node has.
    Node(crate::ids::NodeId),
}

impl Recipient {
    /// The node that the message is sent to.
    pub fn node(self) -> crate::ids::NodeId {
        match self {
            Recipient::Replica(replica) => replica.node(),
            Recipient::Node(node) => node,
        }
    }
}

/// What one replica tells another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerBody {
    /// One of Raft's own messages, other than a [`Ballot`].
    Raft(#[serde(with = "crate::codec::proto")] raft::Message),
    /// A vote or a pre-vote, or a request for one.
    Ballot(Ballot),
    /// In place of the vote or pre-vote of a replica whose disk is gone. It is addressed to each
    /// node of that region in turn, and then to the candidate.
    Lost(Box<LostVote>),
    /// From a replica that has restarted, again and again until it is sure of what it holds.
    Call {
        /// Its present run.
        boot: BootId,
        /// It has yet to be welcomed.
        is_mute: bool,
    },
    /// From the winner of an election: a restarted replica may take part from this term on.
    Welcome {
        /// A term that began after `boot` did.
        term: Term,
        /// The run of the receiver that is meant.
        boot: BootId,
    },
    /// From a voter whose node has stopped cleanly: has the shard held an election since?
    Resume {
        /// Its present run.
        boot: BootId,
        /// The term of its last entry.
        term: Term,
        /// The voters, for all it knows.
        voters: Vec<ReplicaId>,
    },
    /// Answers `Resume`: the sender is sure, is in no later term, and knows of no other voters.
    Unchanged {
        /// The run that asked.
        boot: BootId,
    },
    /// Grants a pre-vote, and carries the entries that the candidate needs to deserve it.
    PreVoteCatchUp(#[serde(with = "crate::codec::proto")] raft::Message),
    /// A new leader asks a witness for a page of the ids of its records.
    ListRecords {
        /// The new leader's term. The witness answers only once that is on its disk, so it accepts
        /// nothing more in an older one.
        term: Term,
        /// The new leader's present run. No client knows it, so it also salts the list's digests.
        boot: BootId,
        /// The term whose records are wanted.
        of_term: Term,
        /// The last id of the previous page, if there was one.
        after: Option<RequestId>,
        /// How many records the page should have. The witness sets a least and a most.
        wanted: usize,
    },
    /// The answer to `ListRecords`.
    RecordIds {
        /// The question's `term`.
        term: Term,
        /// The question's `boot`.
        boot: BootId,
        /// What the witness holds.
        page: RecordPage,
    },
    /// The leader asks a witness for the requests themselves.
    FetchRecords {
        /// The leader's term.
        term: Term,
        /// The term in which they were recorded.
        of_term: Term,
        /// Which requests.
        ids: Vec<RequestId>,
        /// The answer ends once it has this many bytes. The leader says so, since it waits for all
        /// that fits by its own settings.
        max_bytes: usize,
    },
    /// The answer to `FetchRecords`.
    Records {
        /// The question's `term`.
        term: Term,
        /// As many of the requests as fit in one message, each an encoded [`Request`].
        requests: Vec<Bytes>,
    },
    /// A witness has held these records for long, perhaps because their client died before it
    /// reached the leader. They would block their keys' fast path for ever, so the leader fetches
    /// and runs those that it has not logged.
    Orphans {
        /// The records' ids.
        ids: Vec<RequestId>,
    },
    /// A client's request, passed on by a leader that has handed off to the receiver.
    Forwarded {
        /// Whom to answer.
        client: ClientId,
        /// The request as it arrived.
        message: ToReplica,
    },
    /// A replica that hears from no leader asks whether it is a member, and to be let in if it
    /// should be.
    JoinRequest,
    /// From a leader whose node the map no longer gives the shard to. It asks for a `JoinRequest`.
    /// The replica that is to replace it may have heard from a leader before, and would then not
    /// ask by itself.
    JoinInvitation,
    /// The answer to a `JoinRequest` from a replica that is not wanted.
    NotMember {
        /// The committed entry as of which the receiver is no member.
        index: Index,
    },
    /// From the leader of another shard, for this one's. Only here is the sender not one of this
    /// shard's replicas.
    FromShard(Box<ShardMessage>),
    /// The same, passed on by the replica that got it.
    ForwardedFromShard(Box<ShardMessage>),
    /// From the leader: some member is behind, so keep the log for it if there is room.
    KeepLog {
        /// That member lacks the entries after this one.
        after: Index,
    },
}

/// One of Raft's messages about votes, with what is known of its sender's disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ballot {
    /// The vote, or the request.
    #[serde(with = "crate::codec::proto")]
    pub raft: raft::Message,
    /// The sender's present run.
    pub sender: BootId,
    /// The sender has forgotten nothing that matters, even if it started on an old disk.
    pub is_sure: bool,
    /// In a vote, the run of the candidate that asked. In a request, the run of the receiver that
    /// the candidate had heard of when its campaign began.
    pub receiver: Option<BootId>,
}

/// A region's answer to a candidate that has asked its lost voter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LostVote {
    /// The voter that was asked.
    pub lost: ReplicaId,
    /// Who asked.
    pub candidate: ReplicaId,
    /// The run of the candidate that asked.
    pub boot: BootId,
    /// The term that was asked for.
    pub term: Term,
    /// Whether a pre-vote was asked for.
    pub is_pre_vote: bool,
    /// The term and the index of the candidate's last entry.
    pub log_end: (Term, Index),
    /// The nodes of the region that hold no voter with a longer log.
    pub agreed: Vec<crate::ids::NodeId>,
    /// The other nodes of the region that those know of.
    pub awaited: Vec<crate::ids::NodeId>,
}

/// A part of the list of one witness's records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordPage {
    /// The question's `after`.
    pub after: Option<RequestId>,
    /// The next records, in the order of their ids.
    pub records: Vec<ListedRecord>,
    /// Whether there may be another page.
    pub more: bool,
    /// If not, the witness may have forgotten records.
    pub is_sure: bool,
}

/// What a witness's list says of one record.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedRecord {
    /// The request's id.
    pub id: RequestId,
    /// The [`digest_keys`] of its keys. A hostile client may give each witness another request
    /// under one id, and a witness keeps rivals only off the keys that it was given.
    #[serde(with = "postcard::fixint::le")]
    pub keys: u64,
    /// The length of the encoded request.
    pub bytes: u32,
}

/// Stands for a request's keys. Whoever does not know `salt` cannot find two lists with one digest.
pub fn digest_keys(salt: BootId, keys: &[Key]) -> u64 {
    let mut hasher = SipHasher13::new_with_keys(salt, 0);
    for key in keys.iter().map(Key::as_bytes) {
        hasher.write(&(key.len() as u64).to_le_bytes());
        hasher.write(key);
    }
    hasher.finish()
}

/// Each lane has its own connection, so that bulk never delays the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum Lane {
    /// Clients' requests and their answers.
    Client = 0,
    /// Heartbeats, votes and acknowledgements.
    Control = 1,
    /// Log entries.
    Log = 2,
    /// Witness records and the questions for them, forwarded requests and other shards' messages.
    Recovery = 3,
    /// Copies of a whole shard.
    Snapshot = 4,
}

impl PeerBody {
    /// The connection that the message should take.
    pub fn lane(&self) -> Lane {
        match self {
            PeerBody::Raft(message) if message.msg_type == MessageType::MsgAppend => Lane::Log,
            PeerBody::PreVoteCatchUp(_) => Lane::Log,
            PeerBody::RecordIds { .. }
            | PeerBody::FetchRecords { .. }
            | PeerBody::Records { .. }
            | PeerBody::Forwarded { .. }
            | PeerBody::FromShard(_)
            | PeerBody::ForwardedFromShard(_) => Lane::Recovery,
            _ => Lane::Control,
        }
    }
}
