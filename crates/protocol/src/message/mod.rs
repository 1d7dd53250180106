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
//!
//! Requests are defined here, their answers in `answers.rs`, and the rest in `peers.rs`.
//! `short.rs` has the forms in which requests and answers travel between nodes.

mod answers;
mod peers;
mod short;

use std::ops::Range;

use bytes::Bytes;
use onetrip_commands::{Command, CommandRef, Key};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::answers::{
    Advice, ClientBody, CommitRule, FastPath, Position, Quorum, ToClient, WriteResult,
};
pub(crate) use self::peers::DETOUR;
pub use self::peers::{
    Ballot, Lane, ListRecords, ListedRecord, LostVote, PeerBody, PeerMessage, Recipient, RecordPage,
};
use crate::codec::{self, take_varint};
use crate::credits::Ask;
use crate::deadline::Deadline;
use crate::ids::{Index, MAX_REGIONS, Region, Regions, ReplicaId, RequestId, Seq, SessionId, Term};
use crate::lease::{ClockReading, CompleteWrite};
use crate::state::IncomingVoter;

/// A write. Only its deadline ever changes on a retry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request<C = Command> {
    /// Names the write for good, so that a repeat is recognised.
    pub id: RequestId,
    /// Every write of the session below this has completed, so its stored reply can go.
    pub completed_below: Seq,
    /// The session's newest incomplete write on each key and in each line. These are logged first.
    pub follows: SmallVec<[Seq; 2]>,
    /// Where the client is, which draws the tag's home there.
    pub region: Region,
    /// Set if a gateway forwarded it.
    pub origin: Option<Origin>,
    /// What to run. Its keys are sorted, and are all that a witness looks at.
    pub command: C,
    /// It must stay last, so that it can be replaced in the encoded request.
    #[serde(deserialize_with = "codec::appended")]
    pub deadline: Deadline,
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
    /// The incomplete writes that its connection pipelined right before it. Each shares a tag with
    /// it.
    pub follows: SmallVec<[Seq; 2]>,
}

impl Origin {
    /// The id under which the leader logs that the request has run.
    pub fn id(&self) -> RequestId {
        RequestId { session: self.session, seq: self.seq }
    }

    /// A request begins with the same fields.
    #[inline(always)]
    fn take(bytes: &mut &[u8]) -> Option<Origin> {
        let client = u64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?);
        let session = SessionId { client, born_ms: take_varint(bytes)? };
        let (seq, completed_below) = (take_varint(bytes)?, take_varint(bytes)?);
        let mut follows = SmallVec::new();
        for _ in 0..take_varint(bytes)? {
            follows.push(take_varint(bytes)?);
        }
        Some(Origin { session, seq, completed_below, follows })
    }
}

impl Request {
    /// As clients send it and witnesses store it.
    pub fn encode(&self) -> Bytes {
        codec::encode(self)
    }

    /// The `encoded` request, which has the deadline `old`, with `new` in its place.
    pub fn with_deadline(encoded: &[u8], old: Deadline, new: Deadline) -> Bytes {
        let rest = &encoded[..encoded.len() - codec::encode(&old).len()];
        [rest, &codec::encode(&new)].concat().into()
    }
}

/// A [`Request`] that is read where it lies. A usual one allocates nothing.
pub type RequestView<'a> = Request<CommandRef<'a>>;

impl<'a> RequestView<'a> {
    /// `None` unless `encoded` is exactly one request.
    #[inline]
    pub fn parse(encoded: &'a [u8]) -> Option<RequestView<'a>> {
        let mut rest = encoded;
        let mut view = RequestView::take_head(&mut rest)?;
        CommandRef::read(&mut view.command, &mut rest)?;
        // Onetrip 0.1.0 recorded requests without a deadline.
        if !rest.is_empty() {
            view.deadline = codec::decode(rest).ok()?;
        }
        Some(view)
    }

    /// Where the `encoded` request has the source of its first script, if it has any.
    pub fn find_script(encoded: &[u8]) -> Option<Range<usize>> {
        let source = CommandRef::find_script(RequestView::find_program(encoded)?)?;
        let start = source.as_ptr().addr() - encoded.as_ptr().addr();
        Some(start..start + source.len())
    }

    /// The program of the `encoded` request. Its keys are not read.
    pub fn find_program(mut encoded: &[u8]) -> Option<&[u8]> {
        Request::<()>::take_head(&mut encoded)?;
        CommandRef::find_program(encoded)
    }
}

impl<C: Default> Request<C> {
    /// Reads the fields before the command. Each write has this done about seven times, so it is
    /// written out by hand.
    #[inline(always)]
    fn take_head(bytes: &mut &[u8]) -> Option<Request<C>> {
        let Origin { session, seq, completed_below, follows } = Origin::take(bytes)?;
        let (id, region) = (RequestId { session, seq }, *bytes.split_off_first()?);
        let origin = match bytes.split_off_first()? {
            0 => None,
            1 => Some(Origin::take(bytes)?),
            _ => return None,
        };
        let (command, deadline) = Default::default();
        Some(Request { id, completed_below, follows, region, origin, command, deadline })
    }
}

impl From<&RequestView<'_>> for Request {
    #[inline]
    fn from(request: &RequestView) -> Request {
        let Request { id, completed_below, region, deadline, .. } = *request;
        let (follows, origin) = (SmallVec::from_slice(&request.follows), request.origin.clone());
        let command = (&request.command).into();
        Request { id, completed_below, follows, region, origin, command, deadline }
    }
}

impl<C: AsRef<[Key]>> Request<C> {
    /// Its command's keys.
    pub fn keys(&self) -> &[Key] {
        self.command.as_ref()
    }

    /// Whether a client could have made it. Replicas ignore any other, which might stop them all.
    pub fn is_well_formed(&self) -> bool {
        let keys = self.keys();
        usize::from(self.region) < MAX_REGIONS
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
    /// A time that the leader's clock had reached when it sent this. Clients set their
    /// [deadlines](crate::deadline) by it. It is no part of the version.
    pub clock_ms: u64,
    /// The leader's date at that time, which shows a client that its own clock has stood still.
    pub date_ms: u64,
}

/// From a client to a replica. A receiver may decode it with `B` as a slice of what has arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToReplica<B = Bytes> {
    /// Asks the receiver to record a write, to run it, or both. With neither, the receiver only
    /// keeps its bytes for a while, in case an abridged entry refers to them.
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
        /// An encoded [`Read`].
        read: B,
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
        /// An encoded [`Read`].
        read: B,
        /// The view that the client has.
        view: ViewVersion,
    },
    /// Asks the replica's worker to hold a script's source for a while.
    Script {
        /// The source.
        source: B,
    },
    /// A `Write` without the source of its script, which the receiver has said that it holds.
    AbridgedWrite {
        /// The encoded [`Request`], up to that source.
        before: B,
        /// Names the source.
        script: ScriptHash,
        /// The rest of the request.
        after: B,
        /// As in a `Write`.
        record: bool,
        /// As in a `Write`.
        execute: Option<Execute>,
    },
    /// Asks the replica of the client's own region to answer reads under its [lease](crate::lease).
    LocalReads {
        /// Comes back with the answer.
        ticket: u64,
        /// An encoded list of one tag's commands. With none, it only asks whether there is a lease.
        commands: B,
        /// The client's clocks, as read after those commands had begun.
        sent: ClockReading,
    },
    /// Tells that replica that its reads may show a write.
    Complete(CompleteWrite),
    /// Asks the replica's worker how much more the client may send to this node.
    AskCredit(Ask),
    /// Asks a follower to act as a relay, since the leader does not answer directly.
    ForLeader {
        /// An encoded [`ToReplica`].
        message: B,
    },
    /// Asks a candidate to run a write or a read if it wins.
    ForCandidate {
        /// What it must win.
        campaign: Campaign,
        /// An encoded [`ToReplica`].
        message: B,
    },
}

/// Names one replica's attempt to win one term.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Campaign {
    /// The term.
    pub term: Term,
    /// Tells the replica's present run from its others, whose clocks differ.
    pub run: u64,
}

/// What a client needs in order to send requests to a candidate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidacy {
    /// What the candidate is trying to win.
    pub campaign: Campaign,
    /// As in the [`View`] that it will have if it does.
    pub clock_ms: u64,
    /// As in that view.
    pub date_ms: u64,
}

/// The first eight bytes of a script's SHA-1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScriptHash(#[serde(with = "postcard::fixint::le")] pub u64);

/// Whose a request is, which decides what room the leader has for it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Class {
    /// Anybody's.
    Plain,
    /// It is known to come from a user who may not write.
    Readers,
}

impl<B> ToReplica<B> {
    /// The same message, with each of its runs of bytes in another form.
    #[inline]
    pub fn map<'a, C>(&'a self, mut convert: impl FnMut(&'a B) -> C) -> ToReplica<C> {
        match *self {
            ToReplica::Write { ref request, record, execute } => {
                ToReplica::Write { request: convert(request), record, execute }
            }
            ToReplica::Read { ref read, view } => ToReplica::Read { read: convert(read), view },
            ToReplica::Probe { ticket } => ToReplica::Probe { ticket },
            ToReplica::AskView => ToReplica::AskView,
            ToReplica::AskAge => ToReplica::AskAge,
            ToReplica::AskCredit(ask) => ToReplica::AskCredit(ask),
            ToReplica::ReadersWrite { ref request, record, execute } => {
                ToReplica::ReadersWrite { request: convert(request), record, execute }
            }
            ToReplica::ReadersRead { ref read, view } => {
                ToReplica::ReadersRead { read: convert(read), view }
            }
            ToReplica::LocalReads { ticket, ref commands, sent } => {
                ToReplica::LocalReads { ticket, commands: convert(commands), sent }
            }
            ToReplica::Complete(ref write) => ToReplica::Complete(write.clone()),
            ToReplica::ForLeader { ref message } => {
                ToReplica::ForLeader { message: convert(message) }
            }
            ToReplica::ForCandidate { campaign, ref message } => {
                ToReplica::ForCandidate { campaign, message: convert(message) }
            }
            ToReplica::Script { ref source } => ToReplica::Script { source: convert(source) },
            ToReplica::AbridgedWrite { ref before, script, ref after, record, execute } => {
                let (before, after) = (convert(before), convert(after));
                ToReplica::AbridgedWrite { before, script, after, record, execute }
            }
        }
    }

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
}

/// What the leader is told along with a write.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Execute {
    /// The view in which the client first sent the write in this term, which tells the leader how
    /// old its records can be. The leader sends its own view first if that differs.
    pub view: ViewVersion,
    /// The witnesses that were asked. If they can't complete the write, the log must hurry.
    pub witnesses: Regions,
}
