//! What happens to an entry once it is committed: state, witness and store.

use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::quality::FixedState;
use onetrip_commands::Effects;

use super::raft::{Entry, Log};
use super::{ApplyBatch, Context, Core, Replica, Task};
use crate::codec;
use crate::entry::{self, Marker, Op};
use crate::ids::{ClientId, Index, Now};
use crate::prefetch::prefetch;

/// Each apply batch rewrites the whole [`State`](crate::state::State). If that is larger than this,
/// batches are rarer in proportion, so that the store's work follows what has really changed.
const SMALL_STATE_BYTES: usize = 16 << 10;
/// The longest that a large state may put a batch off.
const MAX_DELAY_US: u64 = 10_000_000;

/// Committed entries on their way to the store. They go in large, lazy batches: nobody waits for
/// them, since the leader reads through the log's tail. The larger a batch, the more of its cells
/// are neighbours in the store's write buffer or overwrite each other, and the less each costs.
#[derive(Default)]
pub struct Applier {
    /// The data of the entries in the open batch, and its size.
    entries: Vec<Bytes>,
    bytes: usize,
    /// The cells of the history ids that those entries have ended.
    histories: Effects,
    /// When the open batch goes to the store. `None` while it is empty.
    due_us: Option<u64>,
    /// The size at which `entries` go before they are due.
    full_bytes: usize,
    /// The last entry that has been given to the store.
    issued: Index,
    /// The size of the state in the last batch.
    state_bytes: usize,
    /// A compaction of the log that waits for the next save.
    compact_log_below: Option<Index>,
}

impl Applier {
    fn in_progress(&self, log: &Log) -> bool {
        self.issued > log.stored()
    }

    /// Whether too many entries wait for the store for a follower to take more. Uncommitted ones do
    /// not count: a leader with a higher bound may have any amount, and may be unable to commit
    /// until we have taken them.
    pub fn is_store_behind(&self, core: &Core) -> bool {
        core.raft.log().has_more_unstored_than(2 * core.settings.tail_bytes, self.issued)
    }

    /// The entries below `index`, if there is one, may go with the next save.
    pub fn note_compaction(&mut self, index: Option<Index>) {
        self.compact_log_below = self.compact_log_below.max(index);
    }

    /// The index below which the next save may drop entries.
    pub fn take_compaction(&mut self) -> Option<Index> {
        self.compact_log_below.take()
    }

    /// Gives the store the open batch, if it is due.
    pub fn flush(&mut self, core: &mut Core, cx: &mut Context) {
        // A full tail makes the leader refuse writes, so an idle store gets the batch early once
        // the tail is half full.
        let log = core.raft.log();
        let is_needed = log.tail_bytes() > core.settings.tail_bytes / 2 && !self.in_progress(log);
        if self.due_us.is_some_and(|due_us| is_needed || due_us <= cx.now.mono_us) {
            self.issue(core, cx, None);
        }
    }

    /// Begins a batch. All replicas of all shards fill theirs at about one rate, so each draws its
    /// limits from the upper half of what is allowed. Otherwise they would all be stored in the
    /// same moment.
    fn set_limits(&mut self, core: &Core, now: Now) {
        let draw = FixedState::default().hash_one((core.id, core.shard, core.committed.index));
        let drawn = |most: u64| most - most * (draw % 128) / 256;
        let delay_us = core.settings.apply_delay_us;
        let for_state_us =
            (delay_us * (self.state_bytes / SMALL_STATE_BYTES) as u64).min(MAX_DELAY_US);
        self.due_us = Some(now.mono_us + drawn(delay_us.max(for_state_us)));
        let full_bytes = drawn(core.settings.apply_batch_bytes as u64) as usize;
        self.full_bytes = full_bytes.max(self.state_bytes.saturating_sub(SMALL_STATE_BYTES));
    }

    fn issue(&mut self, core: &mut Core, cx: &mut Context, marker: Option<Marker>) {
        let (index, state) = (core.committed.index, codec::encode(&core.committed));
        // The store must never be ahead of the log, or a restart could not go on from it.
        assert!(index <= core.raft.persisted_index());
        let entries = std::mem::take(&mut self.entries);
        self.state_bytes = state.len();
        let packs = core.tokens.take_writes(&core.committed.tokens);
        let histories = std::mem::take(&mut self.histories);
        let batch = ApplyBatch { index, entries, packs, histories, state, marker };
        cx.out.tasks.push(Task::ApplyBatch(batch));
        (self.bytes, self.due_us, self.issued) = (0, None, index);
    }
}

/// The clients that wait for any of `entries`, each once.
pub fn clients_of(entries: &[Entry]) -> Vec<ClientId> {
    let mut clients: Vec<_> =
        entries.iter().flat_map(|entry| entry::clients(entry::data_of(entry))).collect();
    clients.sort_unstable();
    clients.dedup();
    clients
}

impl Replica {
    /// Applies the next committed entries, which are all on our disk.
    pub(super) fn apply(&mut self, cx: &mut Context, entries: Vec<Entry>) {
        let Some(last) = entries.last() else { return };
        for entry in &entries {
            self.apply_entry(cx, entry);
        }
        self.core.raft.note_applied(last.index);
        // A replaced voter can be elected just before the end of its replacement commits. Raft
        // would leave it leading, but unable to log.
        if self.leader.is_some() && !self.core.raft.is_voter() {
            self.core.raft.step_down();
            self.stop_leading(cx);
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_committed(&mut self.core, cx, clients_of(&entries));
        }
    }

    fn apply_entry(&mut self, cx: &mut Context, entry: &Entry) {
        let (core, applier) = (&mut self.core, &mut self.applier);
        assert_eq!(entry.index, core.committed.index + 1);
        // It was saved a round trip ago, and has long left the processor's cache.
        prefetch(&entry.data);
        (core.committed.index, core.committed.term) = (entry.index, entry.term);
        let ended = core.committed.lineage.extend(entry.index, entry::data_of(entry));
        applier.histories.extend(ended.map(|(cell, value)| (cell, Some(value))));
        if let Some(members) = core.raft.apply_member_change(entry) {
            core.committed.members = members;
            // A new member can be sent a snapshot only once the store has this change.
            return applier.issue(core, cx, None);
        }

        let mut marker = None;
        let (mut refuses_more, mut is_urgent) = (false, false);
        core.standby.apply(entry.index, &entry.data);
        for op in entry::ops(&entry.data) {
            core.standby.apply_op(&op);
            match op {
                Op::Write { id, .. } => core.witness.drop_request(id),
                Op::Barrier => core.witness.drop_terms_before(entry.term),
                Op::CloseSession(_) | Op::ForgetSession(_) | Op::RetireSession(_) => {
                    refuses_more = true
                }
                Op::Token(ref op) => core.tokens.apply(
                    &core.committed.tokens,
                    entry.index,
                    op,
                    self.leader.is_some(),
                ),
                Op::Digest(id) => marker = Some(Marker::Digest(id)),
                Op::BackupMarker(id) => marker = Some(Marker::Backup(id)),
                Op::BackupConfirmation(id) => marker = Some(Marker::BackupConfirmation(id)),
                Op::GateChanged => is_urgent = true,
                Op::Handoff { .. }
                | Op::Age(_)
                | Op::Nonce(_)
                | Op::Cause { .. }
                | Op::Cutoff { .. }
                | Op::Backlog(_)
                | Op::Stalled(_)
                | Op::DropFromBacklog(_)
                | Op::DateLead(_)
                | Op::Expiring(_)
                | Op::StoreReplies { .. }
                | Op::DeleteReplies { .. } => {}
                Op::NameVoters { .. } | Op::NameWitnesses { .. } | Op::Fence(_) => {}
            }
            core.committed.apply(entry.term, entry.index, op);
        }
        // No entry will ever free the records of a session that has ended.
        if refuses_more {
            core.witness.drop_decided(&core.committed);
        }

        applier.entries.push(entry.data.clone());
        applier.bytes += entry.data.len();
        if applier.due_us.is_none() {
            applier.set_limits(core, cx.now);
        }
        if marker.is_some() || is_urgent || applier.bytes >= applier.full_bytes {
            applier.issue(core, cx, marker);
        }
    }

    /// Gives the store every committed entry now, so that the host can read the cells as of the
    /// last.
    pub fn store_committed(&mut self, cx: &mut Context) {
        if self.applier.due_us.is_some() {
            self.applier.issue(&mut self.core, cx, None);
        }
    }

    /// The store has applied the [`ApplyBatch`] that ends at `index`, so its entries may leave
    /// memory.
    pub fn handle_stored(&mut self, cx: &mut Context, index: Index) {
        self.core.raft.log_mut().release_through(index);
        self.core.tokens.packs.handle_stored(index);
        self.core.standby.handle_stored(cx, index);
        if let Some(leader) = &mut self.leader {
            leader.handle_stored(index);
        }
        let confirmed =
            self.leader.as_ref().and_then(|leader| leader.followers().slowest_live(&self.core));
        self.core.raft.log_mut().forget_recent(confirmed, self.core.settings.tail_bytes / 2);
    }
}
