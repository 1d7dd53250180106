//! What a replica needs from its host, and what it asks its host to do.

use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Cells, Effects, Executor};
use serde::Serialize;

use super::raft::{Entry, HardState};
use super::{CellNames, LastChange, RecordStream, Warm};
use crate::entry::Marker;
use crate::geography::Geography;
use crate::health::Health;
use crate::ids::{ClientId, Index, NodeId, Now, ReplicaId, ShardId, Term};
use crate::message::{ClientBody, CommitRule, PeerMessage, Request, ToClient, View};
use crate::tokens::SavedTokens;

/// One shard's cells, as of the last apply batch reported stored or any later one.
pub trait Store: Cells {
    /// While off, a read that would wait for the disk finds nothing and counts as a miss.
    fn allow_disk_reads(&self, allow: bool);
    /// Whether any read has missed since the last call.
    fn take_missed(&self) -> bool;
    /// What [`Store::take_missed`] would say.
    fn has_missed(&self) -> bool;
}

/// Reads back log entries that were reported synced and have not been compacted.
pub trait LogReader: Send {
    /// Entries from `from`, short of `until`, up to about `max_bytes` but at least one.
    fn entries(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry>;

    /// The same for committed entries, but without waiting for the disk: none, until they have been
    /// fetched. Those that follow are then fetched unasked.
    fn entries_if_ready(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry>;
}

/// What every step of a replica is handed.
pub struct Context<'a> {
    /// The clocks, which stand still during a step.
    pub now: Now,
    /// The shard's cells.
    pub store: &'a dyn Store,
    /// Runs commands. One serves all the replicas of a thread.
    pub executor: &'a mut Executor,
    /// What the node knows of the world.
    pub surroundings: &'a Surroundings,
    /// Where the step puts what the host must do.
    pub out: &'a mut Outbox,
}

/// What the node knows of the world. Stale or wrong values cost time, never safety.
#[derive(Clone, Debug, Default)]
pub struct Surroundings {
    /// The round trips between regions.
    pub geography: Geography,
    /// By region: the node that the cluster map gives this shard to.
    pub owners: Vec<NodeId>,
    /// The same for every shard. Empty until the map is known.
    pub owners_by_shard: Arc<[Vec<NodeId>]>,
    /// The other nodes of this node's region.
    pub neighbours: Arc<[NodeId]>,
    /// Which nodes can work, and which reach each other.
    pub health: Arc<Health>,
    /// Bound on this replica's cache of cells if it leads, in place of the one in its settings. The
    /// host knows how many of its replicas lead, and how much memory is free.
    pub cache_bytes: Option<usize>,
    /// The same for the bounds that depend on how many replicas the host has.
    pub memory: Option<crate::settings::ShardMemory>,
    /// Set if the shard may not grow, since disks that it needs are nearly full.
    pub full_disks: Option<crate::spare::Spare>,
    /// Requests for its worker's leaders wait for credit. The worker sets this at each tick.
    pub is_short_of_credit: bool,
}

/// The host empties this after each step, or after several steps of the same replica.
#[derive(Default)]
pub struct Outbox {
    /// For other replicas of this shard. Any message may be lost, repeated or late.
    pub to_peers: Vec<PeerMessage>,
    /// For replicas of other shards, perhaps on this node. Like answers to clients, they tell of
    /// what has run here.
    pub to_shards: Vec<(ShardId, PeerMessage)>,
    /// Answers and news for clients.
    pub to_clients: Vec<(ClientId, ToClient)>,
    /// To be done in order.
    pub tasks: Vec<Task>,
    /// Witness records and their answers. Unlike the rest, they stay until the end of the round.
    pub stream: RecordStream,
    /// If the host has put a list here, the leader adds to it each write that it runs. The
    /// simulator does.
    pub runs: Option<Vec<Run>>,
}

/// What one run of a write came to, before the leader added anything of its own.
#[derive(Debug)]
pub struct Run {
    /// The write.
    pub request: Request,
    /// The leader's view when it ran.
    pub view: Arc<View>,
    /// `None` for a replay.
    pub commit_rule: Option<CommitRule>,
    /// The encoded reply.
    pub reply: Bytes,
    /// What it wrote.
    pub effects: Effects,
}

/// Work for the host, other than sending a message.
#[derive(Debug)]
pub enum Task {
    /// Append to the write-ahead log, atomically and after all earlier ones. Once it is fsynced,
    /// call `handle_synced` with its number. One call with the newest number covers several.
    Save(Save),
    /// Apply to the store, atomically and after all earlier ones, then call `handle_stored`. When
    /// it would also survive a power loss, call `handle_durable`. There is no hurry about that.
    ApplyBatch(ApplyBatch),
    /// Send this to every connected client.
    Announce(ClientBody),
    /// Off this thread, call [`Warm::run`] with disk reads allowed, then `handle_warmed`.
    Warm(Warm),
    /// Keep these for the next [`Saved::hot_cells`], sorted, in place of any earlier ones. They may
    /// be lost.
    SaveHotCells(CellNames),
    /// Have `to` get a consistent copy of all the shard's cells, which its host makes durable
    /// beside its own and passes to `handle_snapshot`. Call `handle_snapshot_progress` just before
    /// the copy begins and as it goes on, and `handle_snapshot_sent` at the end. Fail one that
    /// stands still.
    SendSnapshot {
        /// The replica that needs it.
        to: ReplicaId,
        /// The term in which we lead.
        term: Term,
    },
    /// This replica is no longer a member: delete it. Its id must never be used again.
    Retire,
    /// The leader knows of entries that this replica confirmed and no longer has. The node's disk
    /// is old: stop, and start again as an empty node.
    DiskIsStale,
    /// The leader has committed another entry at this index than this replica has. Acknowledged
    /// writes are at stake, and this disk may hold their last copy: stop, leave it as it is, and
    /// tell the operator.
    Diverged(Index),
    /// Tell the operator.
    Report(Term, Milestone),
}

/// The steps of a change of leader, in their order. The time between two shows what was slow.
#[derive(Clone, Copy, Debug)]
pub enum Milestone {
    /// The leader has logged its handoff entry.
    HandingOff {
        /// The transferee's node.
        to: NodeId,
        /// The reason, in one word.
        cause: &'static str,
    },
    /// The leader cannot commit or hand off, and has stepped down.
    Resigned,
    /// A follower is asking for pre-votes.
    Campaigning {
        /// The last index of its log.
        last_index: Index,
    },
    /// The leader is asking for votes, so that a replica that has restarted can take part again.
    CampaigningForRestarted,
    /// The leader has logged the entry that lets a restarted replica back in.
    Readmitting {
        /// That replica's node.
        node: NodeId,
    },
    /// The leader has logged that restarts need not wait for a dead voter.
    Fenced {
        /// That voter's node.
        node: NodeId,
    },
    /// It has won.
    Elected {
        /// The last index of its log.
        last_index: Index,
    },
    /// A transferee leads. It needs no election and no recovery, so [`Milestone::Serving`] is next.
    HandoffAccepted,
    /// Enough witnesses have listed their records.
    Listed {
        /// How many of those the log lacks.
        records: usize,
        /// How many of those we must fetch.
        missing: usize,
    },
    /// The missing records have arrived.
    Fetched,
    /// They have all been run, and the barrier is logged.
    Replayed {
        /// How many were run.
        writes: usize,
    },
    /// The barrier is committed.
    Serving,
    /// No step of that: a member needs another snapshot, since the log after its last one is gone.
    SnapshotTooLate {
        /// That member.
        to: ReplicaId,
    },
}

/// One atomic write to the write-ahead log. The parts take effect in the order of the fields.
#[derive(Debug, Default)]
pub struct Save {
    /// For [`super::Replica::handle_synced`]. Each save's is one more than the last's.
    pub number: u64,
    /// The staged snapshot replaces the cells, and the log is emptied and continues after this
    /// index. Apply batches issued earlier belong to the old cells, and later ones to the new.
    pub install_snapshot: Option<Index>,
    /// These replace any entries from the first one's index on.
    pub entries: Vec<Entry>,
    /// Raft's term, vote and commit index.
    pub hard_state: Option<HardState>,
    /// Entries below this index may go.
    pub compact_log_below: Option<Index>,
    /// A batch of witness records that are moved out of the stream, opaque, with its number.
    /// Numbers rise by one, also across restarts unless no batch was left.
    pub records: Option<(u64, Bytes)>,
    /// Record batches below this number may go.
    pub drop_records_below: Option<u64>,
    /// Not for the log, but for the node's [`MembersNote`](super::MembersNote). The save counts as
    /// synced only once that is durable too.
    pub last_change: Option<LastChange>,
}

/// The effects of some committed entries, for the store.
#[derive(Debug, Default)]
pub struct ApplyBatch {
    /// The last entry that the store has once this is applied.
    pub index: Index,
    /// The data of committed entries, oldest first; [`ApplyBatch::writes`] reads them.
    pub entries: Vec<Bytes>,
    /// The writes to packs of tokens, which each replica makes from the entries.
    pub packs: Effects,
    /// The same for the cells of [history ids](crate::lineage).
    pub histories: Effects,
    /// The new value of [`crate::state::STATE_CELL`].
    pub state: Bytes,
    /// If set, the host acts on it with the cells exactly as of this apply batch.
    pub marker: Option<Marker>,
}

impl ApplyBatch {
    /// Every write, in order, the state cell included. `None` deletes.
    pub fn writes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let effects = self.entries.iter().enumerate().flat_map(|(position, data)| {
            // The entries are seconds old, and each effect's place is known only from the last.
            let next = self.entries.get(position + 1).map_or(&[][..], |next| next);
            next.chunks(1 << 10).take(32).for_each(crate::prefetch::prefetch);
            crate::entry::effects(data)
        });
        let made = self.packs.iter().chain(&self.histories);
        let made = made.map(|(cell, value)| (&cell[..], value.as_deref()));
        effects.chain(made).chain([(crate::state::STATE_CELL, Some(&self.state[..]))])
    }
}

/// What a replica finds on its disk. All empty for one that is about to join.
#[derive(Default)]
pub struct Saved {
    /// The store's [`crate::state::STATE_CELL`]. At bootstrap, a replica's host first makes
    /// [`crate::state::State::initial`] durable there.
    pub state: Option<Bytes>,
    /// Read from the same cells as `state`.
    pub tokens: SavedTokens,
    /// Raft's term, vote and commit index, from the last synced [`Save`].
    pub hard_state: HardState,
    /// The first and last index in the log, if it has entries.
    pub log: Option<(Index, Index)>,
    /// The batches of [`Save::records`], oldest first.
    pub records: Vec<(u64, Bytes)>,
    /// Its part of the node's stream: see [`split_stream`](super::split_stream).
    pub streamed: Vec<(Term, Bytes)>,
    /// Cells that are worth having in the cache.
    pub hot_cells: CellNames,
}

/// The parts of a disk contradict each other, so the replica must not run.
#[derive(Debug, thiserror::Error)]
#[error("the saved replica is damaged: {0}")]
pub struct Damaged(pub String);

/// A replica's condition, for operators and tests.
#[derive(Clone, Debug, Default, Serialize, serde::Deserialize)]
pub struct Status {
    /// Its current term.
    pub term: Term,
    /// That term's leader, if it knows of one.
    pub leader: Option<ReplicaId>,
    /// False while it is joining, or is a learner.
    pub is_voter: bool,
    /// It has restarted, and does not count towards a majority until it has been let back in.
    pub is_doubted: bool,
    /// It serves, and would soon serve again by itself if any one voter restarted now. It takes the
    /// place of a field that 0.3.0 reads from no peer, and that is false in its serving leaders.
    #[serde(rename = "is_electing")]
    pub bears_restart: bool,
    /// If it knows of no leader: the voters that its log bars. Only its own node needs to know.
    #[serde(skip)]
    pub barred: Vec<ReplicaId>,
    /// If it leads: the voters that are barred, excused or behind. Nodes ask for it separately.
    #[serde(skip)]
    pub uncounted: Vec<ReplicaId>,
    /// How many voters its committed log excuses. Only its own node needs to know.
    #[serde(skip)]
    pub excused: usize,
    /// It could resume if its node stopped cleanly now. Only its own node needs to know.
    #[serde(skip)]
    pub could_resume: bool,
    /// It is there if this is a sure voter. Only its own node needs to know.
    #[serde(skip)]
    pub resumable: Option<super::Resumable>,
    /// It votes, and is doubted or lacks entries that its leader has said are committed.
    pub is_behind: bool,
    /// It leads, but may still be recovering.
    pub is_leader: bool,
    /// It leads, and its barrier is committed.
    pub serving: bool,
    /// It serves, and has no wish to move, to rename witnesses or to change members.
    pub settled: bool,
    /// If it serves: every replica that the next election could need, or that is joining. A voter
    /// that was replaced stays here until a majority has saved that.
    pub needed: Vec<ReplicaId>,
    /// It serves and needs only its voters, and each of those is where the cluster map wants it,
    /// can work and keeps up with the log. The shard could then lose any minority and serve on.
    pub is_whole: bool,
    /// The shard's voters, as far as it knows.
    pub voters: Vec<ReplicaId>,
    /// The old voters, while it is in a joint configuration.
    pub outgoing: Vec<ReplicaId>,
    /// The shard's learners, as far as it knows.
    pub learners: Vec<ReplicaId>,
    /// The last entry in its log, on disk or not.
    pub last_index: Index,
    /// The last entry that it has applied to its state.
    pub committed: Index,
    /// The last entry whose effects are in its store.
    pub stored: Index,
    /// The memory taken by the entries after that.
    pub tail_bytes: usize,
    /// Writes that this leader has logged and not yet committed.
    pub unordered_writes: usize,
    /// How many records its witness holds.
    pub witness_records: usize,
    /// About how much memory those take.
    pub witness_bytes: usize,
    /// It keeps some ONCE token.
    pub has_tokens: bool,
    /// The memory that its index of ONCE tokens takes.
    pub token_index_bytes: usize,
    /// The memory that this replica's cache of cells takes. Only its own node needs to know.
    #[serde(skip)]
    pub cache_bytes: usize,
    /// A user's key that was found hot in the last few seconds, lossily as text.
    pub hot_key: Option<String>,
    /// What it has done since it was opened.
    pub counters: Counters,
}

/// Totals since the replica was opened.
#[derive(Clone, Copy, Debug, Default, Serialize, serde::Deserialize)]
pub struct Counters {
    /// Accepted handoffs are not counted here.
    pub elections_won: u64,
    /// How often it became the leader by a handoff.
    pub handoffs_accepted: u64,
    /// Writes that were replayed from witnesses' records.
    pub recovered_writes: u64,
    /// How often a replay had to wait for a transaction's lock.
    pub stalled_replays: u64,
    /// Writes that ran beneath a lock whose values had not been sent yet.
    pub writes_beneath_locks: u64,
    /// Writes that it ran as the leader.
    pub executed_writes: u64,
    /// Writes that arrived again after they had run.
    pub repeated_writes: u64,
    /// Reads that it answered as the leader.
    pub reads: u64,
    /// Requests that had to wait for the disk.
    pub cold_requests: u64,
    /// Requests that the leader refused for want of room.
    pub refused_full: u64,
    /// Writes of a bulk load that waited for a slow follower.
    pub held_for_followers: u64,
    /// Why the leader denied a write the fast path.
    pub slow_conflict: u64,
    /// Writes that needed their old witnesses as well as their new ones.
    pub slow_quorum_changing: u64,
    /// Writes denied the fast path because the leader's barrier was not committed yet.
    pub slow_new_leader: u64,
    /// Writes to a key that several sessions were writing.
    pub hot_writes: u64,
    /// ONCE tokens that this leader gave a cell of their own, for want of memory or because of
    /// their long life.
    pub loose_tokens: u64,
    /// Writes that its witness recorded, repeats included.
    pub witness_accepts: u64,
    /// Writes that its witness refused because another session had a record on their keys.
    pub witness_conflicts: u64,
    /// Writes that its witness refused for want of memory.
    pub witness_full: u64,
    /// How often it asked for whole entries, for want of a record that one referred to.
    pub missed_records: u64,
    /// How often it replaced its cells with a snapshot.
    pub snapshots_installed: u64,
    /// Snapshots that it sent in vain, since it could not keep the log that had to follow them.
    pub late_snapshots: u64,
}
