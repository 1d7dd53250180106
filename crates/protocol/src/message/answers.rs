//! What replicas tell a client, and what makes the leader's reply final.

use std::num::NonZeroU64;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Candidacy, ScriptHash, View, ViewVersion};
use crate::credits::Grant;
use crate::ids::{Index, OwnWrite, Regions, ReplicaId, Seq, Term};
use crate::lease::LocalAnswer;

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
        /// The reply waits only for a [cutoff](crate::deadline), and the log is held up. A logged
        /// copy of the read needs none, and may take the fast path.
        should_be_logged: bool,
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
        /// The sender's current term, or zero if it is not sure of that.
        term: Term,
    },
    /// From the leader: its current view.
    View(Arc<View>),
    /// From the leader: it had no room for a request. Send less, and that one again later.
    Full,
    /// From the leader: the last age of the shard that is committed, in milliseconds.
    Age(u64),
    /// From any replica's worker: whether writes may come with this hash in place of the source.
    Script {
        /// Which script.
        script: ScriptHash,
        /// If not, a write that came without the source has been dropped.
        is_held: bool,
    },
    /// From the replica of the client's own region: the answer to its local reads.
    Local {
        /// Which reads.
        ticket: u64,
        /// What became of them.
        answer: LocalAnswer,
    },
    /// From the leader: a request waits for a lock or a job on its keys. Other keys are served.
    WaitingForKeys,
    /// From any replica's worker: how much more the client may send to that node.
    Credit(Grant),
    /// From a follower that acts as a relay: the leader's encoded [`ToClient`].
    FromLeader(Bytes),
    /// From a candidate that has won its pre-votes: it will probably lead in a round trip.
    Candidacy(Candidacy),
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
    /// Any of those, in a shard that has [lease holders](crate::lease).
    WithHolders {
        /// As in `Fast`, if the fast path is open.
        quorum: Option<Quorum>,
        /// As in `FastAfter`.
        conflict: Option<NonZeroU64>,
        /// An entry counts as committed only once the voters of these regions have it too. With
        /// `None` a holder is being replaced, and only the leader can tell.
        holders: Option<Regions>,
        /// Where the write's effects begin and end in its entry, if the client's region reads them.
        effects: Option<(u32, u32)>,
    },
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
            CommitRule::WithHolders { quorum, conflict, .. } => {
                Some(FastPath { quorum: quorum?, conflict: conflict.map(NonZeroU64::get) })
            }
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
