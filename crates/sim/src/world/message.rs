//! What travels between simulated machines, and how faults and traces name it.

use std::fmt;

use onetrip_protocol::codec;
use onetrip_protocol::forwarding::{Forwarding, ToGateway, ToOwner};
use onetrip_protocol::ids::{ClientId, NodeId, ReplicaId, ShardId, Term};
use onetrip_protocol::lease::LeaseMessage;
use onetrip_protocol::message::{
    Ballot, ClientBody, PeerBody, PeerMessage, Read, Request, ToClient, ToReplica,
};
use onetrip_protocol::node::Heartbeat;
use onetrip_protocol::replica::raft::MessageType;
use onetrip_protocol::shard_message::ShardBody;

use super::disk::Progress;
use super::store::Contents;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Node(NodeId),
    Gateway(usize),
}

impl Host {
    /// Of each sort.
    pub const MAX: usize = 16;

    pub fn number(self) -> usize {
        match self {
            Host::Node(node) => usize::from(node),
            Host::Gateway(gateway) => Host::MAX + gateway,
        }
    }

    /// A client's id ends in its gateway's number, which is how answers find their way.
    pub fn of_client(client: ClientId) -> Host {
        Host::Gateway(client as usize % Host::MAX)
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Host::Node(node) => write!(f, "n{node}"),
            Host::Gateway(gateway) => write!(f, "c{gateway}"),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Message {
    /// With what it says of the sender's disk, if that is running.
    Heartbeat(Heartbeat, Option<Progress>),
    Peer(ShardId, PeerMessage),
    Snapshot(ShardId, Snapshot),
    SnapshotReceived {
        shard: ShardId,
        transfer: u64,
        ok: bool,
    },
    /// The link between a gateway and a node has come up. The gateway names its client.
    Connect(Option<ClientId>),
    Request(ShardId, ClientId, ToReplica),
    /// For one client, or for whichever is at that gateway.
    Answer(ShardId, Option<ClientId>, ToClient),
    /// Between two gateways, and addressed like an answer.
    Forwarding(ShardId, Option<ClientId>, Forwarding),
}

#[derive(Clone, Debug)]
pub struct Snapshot {
    pub transfer: u64,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: Term,
    pub contents: Contents,
}

macro_rules! kinds {
    ($($kind:ident)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Kind { $($kind),* }

        impl Kind {
            pub const ALL: &[Kind] = &[$(Kind::$kind),*];
        }
    };
}

kinds! {
    NodeHeartbeat Append Appended Heartbeat Vote Voted PreVoteCatchUp Call Welcome Resume
    ListRecords RecordIds FetchRecords Records Orphans Forwarded JoinRequest Snapshot
    LockNews Release Peek Peeked PeekCheck PeekChecked
    Connect Execute Record Read Probe AskView AskAge Script
    Executed ReadValue Recorded Matched Committed Probed View Full Age ScriptHeld
    AskCredit Credit Forward Ended Check Working Room
    AskLease GrantLease AskTime Time LocalRead LocalAnswer Complete
    PreVoted RealVote RealVoted LacksRecord LogLane Relayed Candidacy ForCandidate
}

impl Message {
    pub fn shard(&self) -> Option<ShardId> {
        match *self {
            Message::Heartbeat(..) | Message::Connect(_) => None,
            Message::Peer(shard, _)
            | Message::Snapshot(shard, _)
            | Message::SnapshotReceived { shard, .. }
            | Message::Request(shard, ..)
            | Message::Forwarding(shard, ..)
            | Message::Answer(shard, ..) => Some(shard),
        }
    }

    /// The kind that it has besides, if it is a ballot, travels on the log's connections, or is
    /// wrapped for a relay or a candidate.
    pub fn second_kind(&self) -> Option<Kind> {
        if let Message::Request(
            _,
            _,
            ToReplica::ForLeader { message } | ToReplica::ForCandidate { message, .. },
        ) = self
        {
            return Some(Message::Request(0, 0, codec::decode(message).ok()?).kind());
        }
        if let Message::Answer(_, _, ToClient { body: ClientBody::FromLeader(answer), .. }) = self {
            return Some(Message::Answer(0, None, codec::decode(answer).ok()?).kind());
        }
        let Message::Peer(_, PeerMessage { body, .. }) = self else { return None };
        let PeerBody::Ballot(ballot) = body else {
            return (body.lane() == onetrip_protocol::message::Lane::Log).then_some(Kind::LogLane);
        };
        match ballot.raft.msg_type {
            MessageType::MsgRequestPreVoteResponse => Some(Kind::PreVoted),
            MessageType::MsgRequestVote => Some(Kind::RealVote),
            MessageType::MsgRequestVoteResponse => Some(Kind::RealVoted),
            _ => None,
        }
    }

    /// A write to the leader counts as `Execute`, even if it also asks for a record.
    pub fn kind(&self) -> Kind {
        match self {
            Message::Heartbeat(..) => Kind::NodeHeartbeat,
            Message::Peer(_, message) => match &message.body {
                PeerBody::Raft(raft) | PeerBody::Ballot(Ballot { raft, .. }) => match raft.msg_type
                {
                    MessageType::MsgAppend => Kind::Append,
                    MessageType::MsgAppendResponse => Kind::Appended,
                    MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => Kind::Vote,
                    MessageType::MsgRequestPreVoteResponse
                    | MessageType::MsgRequestVoteResponse => Kind::Voted,
                    _ => Kind::Heartbeat,
                },
                PeerBody::Lost(_) | PeerBody::UnsavedVote(_) => Kind::Voted,
                PeerBody::Relayed(_) => Kind::Vote,
                PeerBody::Lease(LeaseMessage::Ask(_)) => Kind::AskLease,
                PeerBody::Lease(LeaseMessage::Grant { .. }) => Kind::GrantLease,
                PeerBody::Lease(LeaseMessage::AskTime { .. }) => Kind::AskTime,
                PeerBody::Lease(LeaseMessage::Time { .. }) => Kind::Time,
                PeerBody::Call { .. } => Kind::Call,
                PeerBody::Welcome { .. } | PeerBody::Readmit { .. } => Kind::Welcome,
                PeerBody::Resume { .. }
                | PeerBody::ResumeAt { .. }
                | PeerBody::Unchanged { .. }
                | PeerBody::UnchangedAt { .. } => Kind::Resume,
                PeerBody::KeepLog { .. } | PeerBody::Hurry => Kind::Heartbeat,
                PeerBody::LacksRecord { .. } => Kind::LacksRecord,
                PeerBody::PreVoteCatchUp(_) | PeerBody::Extension(_) => Kind::PreVoteCatchUp,
                PeerBody::ListRecords { .. } | PeerBody::ListReadmitted { .. } => Kind::ListRecords,
                PeerBody::RecordIds { .. } => Kind::RecordIds,
                PeerBody::FetchRecords { .. } => Kind::FetchRecords,
                PeerBody::Records { .. } => Kind::Records,
                PeerBody::Orphans { .. } => Kind::Orphans,
                PeerBody::Forwarded { .. } => Kind::Forwarded,
                PeerBody::FromClient { .. } | PeerBody::ForClient { .. } => Kind::Relayed,
                PeerBody::FromShard(message) | PeerBody::ForwardedFromShard(message) => {
                    match message.body {
                        ShardBody::Lock { .. }
                        | ShardBody::Wanted(_)
                        | ShardBody::StopWaiting(_) => Kind::LockNews,
                        ShardBody::Release(_) => Kind::Release,
                        ShardBody::Peek { .. } => Kind::Peek,
                        ShardBody::Peeked { .. } => Kind::Peeked,
                        ShardBody::Check { .. } => Kind::PeekCheck,
                        ShardBody::Checked { .. } => Kind::PeekChecked,
                    }
                }
                PeerBody::JoinRequest | PeerBody::JoinInvitation | PeerBody::NotMember { .. } => {
                    Kind::JoinRequest
                }
            },
            Message::Snapshot(..) | Message::SnapshotReceived { .. } => Kind::Snapshot,
            Message::Connect(_) => Kind::Connect,
            Message::Request(_, _, request) => match request {
                ToReplica::Write { execute: Some(_), .. } => Kind::Execute,
                ToReplica::ReadersWrite { .. } => Kind::Execute,
                ToReplica::Write { .. } => Kind::Record,
                ToReplica::Read { .. } | ToReplica::ReadersRead { .. } => Kind::Read,
                ToReplica::Probe { .. } => Kind::Probe,
                ToReplica::AskView => Kind::AskView,
                ToReplica::AskCredit(_) => Kind::AskCredit,
                ToReplica::AskAge => Kind::AskAge,
                ToReplica::LocalReads { .. } => Kind::LocalRead,
                ToReplica::Complete(_) => Kind::Complete,
                ToReplica::ForLeader { .. } => Kind::Relayed,
                ToReplica::ForCandidate { .. } => Kind::ForCandidate,
                ToReplica::Script { .. } => Kind::Script,
                ToReplica::AbridgedWrite { execute: Some(_), .. } => Kind::Execute,
                ToReplica::AbridgedWrite { .. } => Kind::Record,
            },
            Message::Forwarding(_, _, message) => match message {
                Forwarding::ToOwner(ToOwner::Forward(..)) => Kind::Forward,
                Forwarding::ToOwner(ToOwner::Check(..)) => Kind::Check,
                Forwarding::ToGateway(ToGateway::Ended(..)) => Kind::Ended,
                Forwarding::ToGateway(ToGateway::Working { .. }) => Kind::Working,
                Forwarding::ToGateway(ToGateway::Room(_) | ToGateway::WaitingForKeys) => Kind::Room,
            },
            Message::Answer(_, _, answer) => match answer.body {
                ClientBody::Executed { .. } => Kind::Executed,
                ClientBody::ReadValue { .. } => Kind::ReadValue,
                ClientBody::Recorded { .. } => Kind::Recorded,
                ClientBody::Matched { .. } => Kind::Matched,
                ClientBody::Committed { .. } => Kind::Committed,
                ClientBody::Probed { .. } => Kind::Probed,
                ClientBody::View(_) => Kind::View,
                ClientBody::Candidacy(_) => Kind::Candidacy,
                ClientBody::Full | ClientBody::WaitingForKeys => Kind::Full,
                ClientBody::Credit(_) => Kind::Credit,
                ClientBody::Age(_) => Kind::Age,
                ClientBody::FromLeader(_) => Kind::Relayed,
                ClientBody::Local { .. } => Kind::LocalAnswer,
                ClientBody::Script { .. } => Kind::ScriptHeld,
            },
        }
    }
}

impl fmt::Display for Message {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Message::Peer(shard, PeerMessage { body: PeerBody::Raft(raft), to, .. }) => {
                let rejected = if raft.reject { " rejected" } else { "" };
                write!(f, "s{shard} {to:?} {:?}{rejected} term={}", raft.msg_type, raft.term)?;
                write!(
                    f,
                    " index={} entries={} commit={}",
                    raft.index,
                    raft.entries.len(),
                    raft.commit
                )
            }
            Message::Peer(shard, PeerMessage { body: PeerBody::Ballot(ballot), to, .. }) => {
                let Ballot { raft, is_sure, .. } = ballot;
                let rejected = if raft.reject { " rejected" } else { "" };
                write!(f, "s{shard} {to:?} {:?}{rejected} term={}", raft.msg_type, raft.term)?;
                write!(f, " index={} sure={is_sure}", raft.index)
            }
            Message::Peer(
                shard,
                PeerMessage { body: PeerBody::Records { term, requests }, .. },
            ) => {
                write!(f, "s{shard} Records term={term} count={}", requests.len())
            }
            Message::Peer(shard, message) => write!(f, "s{shard} {:?}", message.body),
            Message::Request(shard, _, ToReplica::Write { request, record, execute }) => {
                let Ok(request) = codec::decode::<Request>(request) else {
                    return write!(f, "a malformed write");
                };
                let Request { id, follows, completed_below, origin, command, .. } = request;
                write!(
                    f,
                    "s{shard} Write {id:?} follows={follows:?} completed_below={completed_below}"
                )?;
                origin.iter().try_for_each(|origin| write!(f, " {origin:?}"))?;
                write!(f, " record={record} execute={} keys={:?}", execute.is_some(), command.keys)
            }
            Message::Request(shard, _, ToReplica::Read { read, .. }) => {
                let read: Read = codec::decode(read).map_err(|_| fmt::Error)?;
                write!(
                    f,
                    "s{shard} Read ticket={} began_at={} follows={:?}",
                    read.ticket, read.began_at, read.follows
                )
            }
            Message::Request(shard, _, request) => write!(f, "s{shard} {request:?}"),
            Message::Answer(shard, _, answer) => write!(f, "s{shard} {:?}", answer.body),
            Message::Forwarding(shard, _, Forwarding::ToOwner(ToOwner::Forward(_, forward))) => {
                write!(f, "s{shard} Forward {:?} {:?}", forward.id, forward.origin)
            }
            Message::Forwarding(shard, _, message) => write!(f, "s{shard} {message:?}"),
            Message::Snapshot(shard, snapshot) => {
                write!(f, "s{shard} Snapshot term={}", snapshot.term)
            }
            Message::SnapshotReceived { shard, ok, .. } => {
                write!(f, "s{shard} SnapshotReceived ok={ok}")
            }
            Message::Heartbeat(..) | Message::Connect(_) => write!(f, "{:?}", self.kind()),
        }
    }
}
