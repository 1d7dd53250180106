//! What the replicas of a shard tell each other, and the lane that each message takes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::ToReplica;
use crate::fence::Fence;
use crate::ids::{ClientId, Index, NodeId, ReplicaId, RequestId, Term};
use crate::lease::LeaseMessage;
use crate::node::BootId;
use crate::replica::raft::{self, MessageType};
use crate::shard_message::ShardMessage;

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
    Node(NodeId),
}

impl Recipient {
    /// The node that the message is sent to.
    pub fn node(self) -> NodeId {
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
    /// In place of the vote or pre-vote of a replica whose disk is gone.
    Lost(LostVote),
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
    /// No longer sent or answered. It keeps the numbers of the later variants.
    Resume {
        /// Its present run.
        boot: BootId,
        /// The term of its last entry.
        term: Term,
        /// The voters, for all it knows.
        voters: Vec<ReplicaId>,
    },
    /// No longer sent either.
    Unchanged {
        /// The run that asked.
        boot: BootId,
    },
    /// Grants a pre-vote, and carries the entries that the candidate needs to deserve it.
    PreVoteCatchUp(#[serde(with = "crate::codec::proto")] raft::Message),
    /// A new leader asks a witness for a page of the ids of its records.
    #[allow(missing_docs, reason = "the fields are those of the struct")]
    ListRecords {
        /// This and the rest are as in [`ListRecords`].
        term: Term,
        boot: BootId,
        of_term: Term,
        after: Option<RequestId>,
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
        /// As many of the requests as fit in one message, each an encoded
        /// [`Request`](super::Request).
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
        /// A member that is away or slow lacks the entries after this one.
        after: Option<Index>,
        /// The members that are being rebuilt, each with the entry after which it needs the log.
        rebuilds: Vec<(ReplicaId, Index)>,
    },
    /// A follower lacks a record that an entry refers to, and asks for whole entries.
    LacksRecord {
        /// It needs those after this one.
        after: Index,
    },
    /// The change feed reads from the sender, so the leader should close its entries promptly.
    Hurry,
    /// About a read [lease](crate::lease).
    Lease(LeaseMessage),
    /// From the leader: a restarted replica may take part again, though no new term has begun.
    Readmit {
        /// The leader's term.
        term: Term,
        /// The run of the receiver that is meant.
        boot: BootId,
        /// It is sure once it has committed this entry.
        index: Index,
    },
    /// `ListRecords`, for a witness that was readmitted in the term whose records are wanted.
    ListReadmitted {
        /// The question.
        question: ListRecords,
        /// The entry that readmitted it. A disk without that has only records of earlier runs.
        index: Index,
    },
    /// From a voter whose node has stopped cleanly: has the shard let a later run of it in?
    ResumeAt {
        /// Its present run.
        boot: BootId,
        /// The term and index of its last entry at the stop.
        log_end: (Term, Index),
        /// The voters, for all it knows.
        voters: Vec<ReplicaId>,
    },
    /// Answers `ResumeAt`: the sender knows of nothing that could have done that.
    UnchangedAt {
        /// The run that asked.
        boot: BootId,
        /// If not, the sender's disk is as a clean stop left it.
        is_sure: bool,
        /// The fence at the end of the sender's log.
        fence: Box<Fence>,
    },
    /// A vote that the sender's hung disk may yet lose. It counts only towards everybody.
    UnsavedVote(LostVote),
    /// An encoded [`PeerMessage`] on its way round a link that is down.
    Relayed(Bytes),
    /// Entries for a restarted candidate, from a voter with a longer log whose disk hangs.
    Extension(#[serde(with = "crate::codec::proto")] raft::Message),
    /// To the leader, from a follower that acts as a client's relay.
    FromClient {
        /// Who sent it.
        client: ClientId,
        /// An encoded [`ToReplica`].
        message: Bytes,
    },
    /// From the leader, to a follower that acts as a client's relay.
    ForClient {
        /// Whom it is for.
        client: ClientId,
        /// An encoded [`ToClient`](super::ToClient).
        message: Bytes,
    },
}

/// A new leader's question for a page of a witness's list.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListRecords {
    /// The new leader's term. The witness answers only once that is on its disk, so it accepts
    /// nothing more in an older one.
    pub term: Term,
    /// The new leader's present run.
    pub boot: BootId,
    /// The term whose records are wanted.
    pub of_term: Term,
    /// The last id of the previous page, if there was one.
    pub after: Option<RequestId>,
    /// How many records the page should have. The witness sets a least and a most.
    pub wanted: usize,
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

/// A node's answer to a candidate that has asked its lost voter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LostVote {
    /// The run of the candidate that asked.
    pub boot: BootId,
    /// The term that was asked for.
    pub term: Term,
    /// Whether a pre-vote was asked for.
    pub is_pre_vote: bool,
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
    /// The length of the encoded request.
    pub bytes: u32,
}

/// Each lane has its own connection, so that bulk never delays the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

/// As the context of an append, which Raft ignores, it has that travel on the recovery lane.
pub(crate) const DETOUR: &[u8] = b"d";

impl PeerBody {
    /// `question` in the form for `witness`, by the fence at the end of the asker's log.
    pub(crate) fn list_records(question: ListRecords, witness: ReplicaId, fence: &Fence) -> Self {
        let ListRecords { term, boot, of_term, after, wanted } = question;
        match fence.readmission_of(witness) {
            Some(index) => PeerBody::ListReadmitted { question, index },
            None => PeerBody::ListRecords { term, boot, of_term, after, wanted },
        }
    }

    /// If it asks for a witness's list: the question, and the witness's readmission.
    pub(crate) fn as_list_records(&self) -> Option<(ListRecords, Option<Index>)> {
        match *self {
            PeerBody::ListReadmitted { question, index } => Some((question, Some(index))),
            PeerBody::ListRecords { term, boot, of_term, after, wanted } => {
                Some((ListRecords { term, boot, of_term, after, wanted }, None))
            }
            _ => None,
        }
    }

    /// The connection that the message should take.
    pub fn lane(&self) -> Lane {
        match self {
            PeerBody::Raft(message) if message.msg_type == MessageType::MsgAppend => {
                if message.context == DETOUR { Lane::Recovery } else { Lane::Log }
            }
            PeerBody::PreVoteCatchUp(_) | PeerBody::Extension(_) => Lane::Log,
            PeerBody::RecordIds { .. }
            | PeerBody::FetchRecords { .. }
            | PeerBody::Records { .. }
            | PeerBody::Forwarded { .. }
            | PeerBody::FromClient { .. }
            | PeerBody::ForClient { .. }
            | PeerBody::FromShard(_)
            | PeerBody::ForwardedFromShard(_) => Lane::Recovery,
            _ => Lane::Control,
        }
    }
}
