//! What a replica needs from its host, and what it asks its host to do.

use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Cell, Cells, Command, Executor, Outcome};
use raft::eraftpb::{Entry, HardState};
use serde::Serialize;

use crate::geography::Geography;
use crate::ids::{ClientId, Index, NodeId, Now, ReplicaId, Term};
use crate::message::{PeerMessage, ToClient, View};

/// One shard's cells, as of the last checkpoint reported stored or any later one.
pub trait Store: Cells {
    /// While off, a read that would wait for the disk finds nothing and counts as a miss.
    fn allow_disk_reads(&self, allow: bool);
    /// Whether any read has missed since the last call.
    fn take_missed(&self) -> bool;
}

/// Reads back log entries that were reported synced and have not been compacted.
pub trait LogReader: Send {
    /// Entries from `from`, short of `until`, up to about `max_bytes` but at least one.
    fn entries(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry>;

    /// The same for committed entries, but without waiting for the disk: none, until they have been fetched.
    /// Those that follow are then fetched unasked.
    fn entries_if_ready(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry>;
}

/// What every step of a replica is handed.
pub struct Context<'a> {
    pub now: Now,
    pub store: &'a dyn Store,
    pub executor: &'a mut Executor,
    pub surroundings: &'a Surroundings,
    pub out: &'a mut Outbox,
}

/// What the node knows of the world. Stale or wrong values cost time, never safety.
#[derive(Clone, Debug, Default)]
pub struct Surroundings {
    pub geography: Geography,
    /// By region: the node that the cluster map gives this shard to.
    pub owners: Vec<NodeId>,
    /// Nodes that are shutting down, perhaps this one. They should neither lead nor witness.
    pub leaving: Vec<NodeId>,
}

/// The host empties this after each step, or after several steps of the same replica.
#[derive(Default)]
pub struct Outbox {
    pub to_peers: Vec<PeerMessage>,
    pub to_clients: Vec<(ClientId, ToClient)>,
    /// To be done in order.
    pub tasks: Vec<Task>,
}

#[derive(Debug)]
pub enum Task {
    /// Append to the write-ahead log, atomically and after all earlier ones. Once it is fsynced, call
    /// `handle_synced` with its number. One call with the newest number covers several.
    Save(Save),
    /// Apply to the store, atomically and after all earlier ones, then call `handle_stored`. When it
    /// would also survive a power loss, call `handle_durable`. There is no hurry about that.
    Checkpoint(Checkpoint),
    /// Send `ClientBody::View` to every connected client.
    Announce(Arc<View>),
    /// Off this thread, call [`Warm::run`] with disk reads allowed, then `handle_warmed`.
    Warm(Warm),
    /// Stream a consistent copy of all the store's cells to `to`, whose host makes it durable beside its
    /// own cells and calls `handle_snapshot`. Then, or on failure, call `handle_snapshot_sent`.
    SendSnapshot { to: ReplicaId, term: Term },
    /// This replica is no longer a member: delete it. Its id must never be used again.
    Retire,
    /// The leader knows of entries that this replica confirmed and no longer has. The node's disk is
    /// old: stop, and start again as an empty node.
    DiskIsStale,
    /// Tell the operator.
    Report(Term, Milestone),
}

/// The steps of a change of leader, in their order. The time between two shows what was slow.
#[derive(Clone, Copy, Debug)]
pub enum Milestone {
    HandingOver {
        to: NodeId,
    },
    Standing {
        last_index: Index,
    },
    Elected {
        last_index: Index,
    },
    /// In place of the two above, and of the three below.
    Inherited,
    /// A majority of witnesses hold `records` that the log lacks, and we hold all but `missing`.
    Listed {
        records: usize,
        missing: usize,
    },
    Fetched,
    Replayed {
        writes: usize,
    },
    /// The barrier is committed.
    Serving,
}

/// The parts take effect in the order of the fields.
#[derive(Debug, Default)]
pub struct Save {
    pub number: u64,
    /// The staged snapshot replaces the cells, and the log is emptied and continues after this index.
    /// Checkpoints issued earlier belong to the old cells, and later ones to the new.
    pub install_snapshot: Option<Index>,
    /// These replace any entries from the first one's index on.
    pub entries: Vec<Entry>,
    pub hard_state: Option<HardState>,
    /// Entries below this index may go.
    pub compact_log_below: Option<Index>,
    /// A batch of witness records, opaque, with its number. Numbers rise by one, also across restarts
    /// unless no batch was left.
    pub records: Option<(u64, Bytes)>,
    /// Record batches below this number may go.
    pub drop_records_below: Option<u64>,
}

#[derive(Debug)]
pub struct Checkpoint {
    pub index: Index,
    /// The data of committed entries, oldest first; [`Checkpoint::writes`] reads them.
    pub entries: Vec<Bytes>,
    /// The new value of [`crate::state::STATE_CELL`].
    pub state: Bytes,
    /// If set, hash all the cells exactly as of this checkpoint, for the `verify` with this id.
    pub digest: Option<u64>,
}

impl Checkpoint {
    /// Every write, in order, the state cell included. `None` deletes.
    pub fn writes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let effects = self.entries.iter().flat_map(|data| crate::entry::effects(data));
        effects.chain([(crate::state::STATE_CELL, Some(&self.state[..]))])
    }
}

/// A dry run that pulls what a step needs into the store's cache.
#[derive(Debug)]
pub struct Warm {
    pub token: u64,
    pub(super) work: WarmWork,
}

#[derive(Debug)]
pub(super) enum WarmWork {
    Command { command: Command, now_ms: u64 },
    Tag(Box<[u8]>),
    Sweep { now_ms: u64, from: Cell, limit: usize },
}

impl Warm {
    pub fn run(&self, executor: &mut Executor, cells: &dyn Cells) {
        match &self.work {
            WarmWork::Command { command, now_ms } => {
                for key in &command.keys {
                    cells.get(&onetrip_commands::tag_cell(key.tag()));
                }
                let outcome = executor.execute_briefly(command, Default::default(), *now_ms, cells);
                if let Ok(Outcome::Overdue(key)) = outcome {
                    executor.expire(&key, cells);
                }
            }
            WarmWork::Tag(tag) => _ = super::leader::vacancies::vacant_home(tag, cells),
            WarmWork::Sweep { now_ms, from, limit } => drop(executor.sweep(*now_ms, from, *limit, cells)),
        }
    }
}

/// What a replica finds on its disk. All empty for one that is about to join.
#[derive(Default)]
pub struct Saved {
    /// The store's [`crate::state::STATE_CELL`]. A founding replica's host first makes
    /// [`crate::state::State::founding`] durable there.
    pub state: Option<Bytes>,
    pub hard_state: HardState,
    /// The first and last index in the log, if it has entries.
    pub log: Option<(Index, Index)>,
    /// The witness's record batches, oldest first.
    pub records: Vec<(u64, Bytes)>,
}

/// The parts of a disk contradict each other, so the replica must not run.
#[derive(Debug, thiserror::Error)]
#[error("the saved replica is damaged: {0}")]
pub struct Damaged(pub String);

/// A replica's condition, for operators and tests.
#[derive(Clone, Debug, Default, Serialize, serde::Deserialize)]
pub struct Status {
    pub term: Term,
    pub leader: Option<ReplicaId>,
    pub is_voter: bool,
    pub is_leader: bool,
    /// It leads, and its barrier is committed.
    pub serving: bool,
    /// It serves, and has no wish to move, to rename witnesses or to change members.
    pub settled: bool,
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
    pub last_index: Index,
    pub committed: Index,
    pub stored: Index,
    pub tail_bytes: usize,
    /// Writes that this leader has logged and not yet committed.
    pub unordered_writes: usize,
    pub witness_records: usize,
    pub witness_bytes: usize,
    /// A user's key that was found hot in the last few seconds, lossily as text.
    pub hot_key: Option<String>,
    pub counters: Counters,
}

/// Totals since the replica was opened.
#[derive(Clone, Copy, Debug, Default, Serialize, serde::Deserialize)]
pub struct Counters {
    pub elections_won: u64,
    pub terms_inherited: u64,
    pub recovered_writes: u64,
    pub executed_writes: u64,
    pub repeated_writes: u64,
    pub reads: u64,
    pub cold_requests: u64,
    pub refused_full: u64,
    /// Writes of a bulk load that waited for a slow follower.
    pub held_for_followers: u64,
    /// Why the leader denied a fast verdict.
    pub slow_conflict: u64,
    pub slow_rule_changing: u64,
    pub slow_new_leader: u64,
    pub hot_writes: u64,
    pub witness_accepts: u64,
    pub witness_conflicts: u64,
    pub witness_full: u64,
    pub snapshots_installed: u64,
}
