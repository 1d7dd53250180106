//! Everything that is said about one shard. Any message may be lost, repeated or reordered.

use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::Command;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::{ClientId, Index, Region, Regions, ReplicaId, RequestId, Seq, SessionId, Term};
use crate::state::Twin;

/// A write. Its bytes never change on a retry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub id: RequestId,
    /// Every write of the session below this has completed, so its stored reply can go.
    pub completed_below: Seq,
    /// The session's newest incomplete write on each key. These must be logged first.
    pub follows: SmallVec<[Seq; 2]>,
    /// Where the client is, which draws the tag's home there.
    pub region: Region,
    pub command: Command,
}

impl Request {
    /// Whether an honest client could have made it. Replicas ignore any other.
    pub fn is_well_formed(&self, regions: usize) -> bool {
        let keys = &self.command.keys;
        usize::from(self.region) < regions
            && self.completed_below <= self.id.seq
            && self.id.session.born_ms < u64::MAX
            && self.follows.iter().all(|&seq| seq < self.id.seq)
            && !keys.is_empty()
            && keys.is_sorted_by(|a, b| a < b)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub session: SessionId,
    pub ticket: u64,
    /// The session's next sequence number when the read began, or that of the oldest write that it passes.
    /// Each write below it on these keys is either complete or behind one in `follows`.
    pub began_at: Seq,
    pub follows: SmallVec<[Seq; 2]>,
    pub command: Command,
}

/// Names a [`View`]: the leader's term, and the index of the entry that last changed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ViewVersion {
    pub term: Term,
    pub index: Index,
}

impl ViewVersion {
    /// Whether it is the view of a leader that has witnesses' records to replay.
    pub fn is_recovering(self) -> bool {
        self.index == 0
    }
}

/// What a client needs in order to address a shard and to count its answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub version: ViewVersion,
    pub leader: ReplicaId,
    /// By region.
    pub voters: Vec<ReplicaId>,
    pub twin: Option<Twin>,
    /// By home region: the majority that witnesses the tags at home there.
    pub witnesses: Vec<Regions>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToReplica {
    Write {
        /// An encoded [`Request`]: encoded once for all receivers, and stored by witnesses as it is.
        request: Bytes,
        /// Set if the receiver should record it as a witness.
        record: bool,
        /// Set if the client takes the receiver for the leader.
        execute: Option<Execute>,
    },
    Read {
        read: Read,
        view: ViewVersion,
    },
    /// Asks for the receiver's term, to confirm a read.
    Probe {
        ticket: u64,
    },
    /// Asks who leads. The leader also says how far it has committed.
    AskView,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Execute {
    /// The view that the client has. The leader sends its own first if that differs.
    pub view: ViewVersion,
    /// The witnesses that were asked. If they can't complete the write, the log must hurry.
    pub witnesses: Regions,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToClient {
    pub from: ReplicaId,
    pub body: ClientBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientBody {
    /// From the leader: the write is in its log.
    Executed {
        id: RequestId,
        result: WriteResult,
        place: Place,
        advice: Advice,
    },
    /// From the leader. `logged_up_to` is the session's highest logged write when the value was taken.
    ReadValue {
        ticket: u64,
        reply: Bytes,
        place: Place,
        logged_up_to: Seq,
    },
    /// From a witness: the record is on its disk. A refusal is silence; the ordered path needs no hint.
    Recorded {
        id: RequestId,
        term: Term,
    },
    /// From any replica: its disk matches the log of `term`'s leader up to `index`.
    Matched {
        term: Term,
        index: Index,
    },
    /// From the leader of `term`.
    Committed {
        term: Term,
        index: Index,
    },
    Probed {
        ticket: u64,
        term: Term,
    },
    View(Arc<View>),
    /// From the leader: it had no room for a request. Send less, and that one again later.
    Full,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriteResult {
    Reply(Bytes),
    /// The session was closed before this write was logged, so it never will be.
    SessionClosed,
    /// The shard has forgotten the session. It takes new ones born at `horizon_ms` or later.
    SessionExpired {
        horizon_ms: u64,
    },
}

/// Where the leader put a request, and what would make its reply final.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// Its term is the reply's term. Only this view's voters count.
    pub view: ViewVersion,
    /// The reply is final once this entry is committed in that term. Zero for a read with a fast verdict.
    pub index: Index,
    pub verdict: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// Final once the rule is met in the reply's term, or as `Ordered`.
    Fast(Rule),
    /// Final once a majority matches the entry, or as `LeaderOnly`.
    Ordered,
    /// Final only when the leader says so.
    LeaderOnly,
}

/// Which voters must answer: all of `named`, and `at_least` in total.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    pub named: Regions,
    pub at_least: u8,
}

impl Rule {
    pub fn is_met_by(self, regions: Regions) -> bool {
        regions.covers(self.named) && regions.len() >= usize::from(self.at_least)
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
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerMessage {
    pub from: ReplicaId,
    pub to: Recipient,
    pub body: PeerBody,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Recipient {
    Replica(ReplicaId),
    /// Whichever replica of the shard that node has.
    Node(crate::ids::NodeId),
}

impl Recipient {
    pub fn node(self) -> crate::ids::NodeId {
        match self {
            Recipient::Replica(replica) => replica.node(),
            Recipient::Node(node) => node,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerBody {
    Raft(#[serde(with = "crate::codec::proto")] eraftpb::Message),
    /// Grants a pre-vote, and carries the entries that the candidate needs to deserve it.
    Sponsor(#[serde(with = "crate::codec::proto")] eraftpb::Message),
    /// The leader of `term` asks for the ids of the records of `of_term`, from beyond `after`.
    ListRecords {
        term: Term,
        of_term: Term,
        after: Option<RequestId>,
    },
    RecordIds {
        term: Term,
        after: Option<RequestId>,
        ids: Vec<RequestId>,
        more: bool,
    },
    /// The leader of `term` asks for bodies.
    FetchRecords {
        term: Term,
        ids: Vec<RequestId>,
    },
    /// As many of those as fit in one message, as encoded [`Request`]s.
    Records {
        term: Term,
        requests: Vec<Bytes>,
    },
    /// A witness has held these for long. The leader fetches those that it has not logged.
    Orphans {
        ids: Vec<RequestId>,
    },
    /// A client's request, from the leader that it was sent to, for its heir.
    Forwarded {
        client: ClientId,
        message: ToReplica,
    },
    /// A replica that hears from no leader asks where it stands, and to be let in if it should be.
    Knock,
    /// From a leader whose node the map no longer gives the shard to, where no newcomer would knock unasked.
    Invite,
    /// The answer to a knock from outside: as of committed entry `index`, the receiver is no member.
    NotMember {
        index: Index,
    },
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
    /// Witness records and forwarded requests on their way to a leader.
    Recovery = 3,
    Snapshot = 4,
}

impl PeerBody {
    pub fn lane(&self) -> Lane {
        match self {
            PeerBody::Raft(message) if message.msg_type == MessageType::MsgAppend => Lane::Log,
            PeerBody::Sponsor(_) => Lane::Log,
            PeerBody::RecordIds { .. } | PeerBody::Records { .. } | PeerBody::Forwarded { .. } => {
                Lane::Recovery
            }
            _ => Lane::Control,
        }
    }
}
