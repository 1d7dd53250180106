//! What happens to an entry once it is committed: state, witness, store, and at last compaction.

use bytes::Bytes;
use protobuf::Message as _;
use raft::eraftpb::{ConfChangeV2, Entry, EntryType};

use super::log::Log;
use super::{Checkpoint, Context, Core, Replica, Task};
use crate::codec;
use crate::entry::{self, Op};
use crate::ids::{ClientId, Index};
use crate::state::Members;

/// A follower that is catching up holds the log back, but only up to this many allowances.
const CATCH_UP_ALLOWANCES: u64 = 8;
/// One that is being sent a snapshot needs all that is logged meanwhile, or it would need another, for ever.
const SNAPSHOT_ALLOWANCES: u64 = 64;

/// Committed entries on their way to the store. They go in large, lazy batches: nobody waits for them,
/// since the leader reads through its own copy of the tail.
#[derive(Default)]
pub struct Checkpoints {
    entries: Vec<Bytes>,
    bytes: usize,
    due_us: Option<u64>,
    issued: Index,
    compact_log_below: Option<Index>,
}

impl Checkpoints {
    pub fn in_progress(&self, log: &Log) -> bool {
        self.issued > log.stored()
    }

    pub fn take_compaction(&mut self) -> Option<Index> {
        self.compact_log_below.take()
    }

    pub fn flush(&mut self, core: &Core, cx: &mut Context) {
        // Being lazy must never be what fills the tail.
        let log = core.raft.store();
        let is_needed = log.tail_bytes() > core.settings.tail_bytes / 2 && !self.in_progress(log);
        if self.due_us.is_some_and(|due_us| is_needed || due_us <= cx.now.mono_us) {
            self.issue(core, cx, None);
        }
    }

    fn issue(&mut self, core: &Core, cx: &mut Context, digest: Option<u64>) {
        let (index, state) = (core.committed.index, codec::encode(&core.committed));
        let entries = std::mem::take(&mut self.entries);
        cx.out.tasks.push(Task::Checkpoint(Checkpoint { index, entries, state, digest }));
        (self.bytes, self.due_us, self.issued) = (0, None, index);
    }
}

/// Each once.
pub fn clients_of(entries: &[Entry]) -> Vec<ClientId> {
    let mut clients: Vec<_> =
        entries.iter().flat_map(|entry| entry::clients(entry::data_of(entry))).collect();
    clients.sort_unstable();
    clients.dedup();
    clients
}

impl Replica {
    pub(super) fn apply(&mut self, cx: &mut Context, entries: Vec<Entry>) {
        let Some(last) = entries.last() else { return };
        for entry in &entries {
            self.apply_entry(cx, entry);
        }
        self.core.raft.advance_apply_to(last.index);
        // A replaced voter can be elected just before the end of its swap commits. Raft would leave it
        // leading, but unable to log.
        if self.leader.is_some() && !self.core.raft.raft.promotable() {
            let term = self.core.term();
            self.core.raft.raft.become_follower(term, raft::INVALID_ID);
            self.leader = None;
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_committed(&mut self.core, cx, clients_of(&entries));
        }
    }

    fn apply_entry(&mut self, cx: &mut Context, entry: &Entry) {
        let (core, checkpoints) = (&mut self.core, &mut self.checkpoints);
        assert_eq!(entry.index, core.committed.index + 1);
        (core.committed.index, core.committed.term) = (entry.index, entry.term);
        if entry.entry_type == EntryType::EntryConfChangeV2 {
            let change = ConfChangeV2::parse_from_bytes(&entry.data).expect("a change that Raft accepted");
            let conf = core.raft.apply_conf_change(&change).expect("a change that fits the members");
            core.committed.members = Members::from_raft(&conf);
            core.raft.mut_store().note_members_changed(entry.index);
            return checkpoints.issue(core, cx, None);
        }

        let mut digest = None;
        let mut refuses_more = false;
        for op in entry::ops(&entry.data) {
            match op {
                Op::Write { id, .. } => core.witness.drop_request(id),
                Op::Barrier => core.witness.drop_terms_before(entry.term),
                Op::CloseSession(_) | Op::ForgetSession(_) => refuses_more = true,
                Op::Digest(id) => digest = Some(id),
                Op::Bequest { .. } => {}
                Op::NameVoters { .. } | Op::NameWitnesses { .. } => {}
            }
            core.committed.apply(entry.term, entry.index, op);
        }
        if refuses_more {
            core.witness.drop_decided(&core.committed);
        }

        checkpoints.entries.push(entry.data.clone());
        checkpoints.bytes += entry.data.len();
        checkpoints.due_us.get_or_insert(cx.now.mono_us + core.settings.checkpoint_delay_us);
        if digest.is_some() || checkpoints.bytes >= core.settings.checkpoint_bytes {
            checkpoints.issue(core, cx, digest);
        }
    }

    pub fn handle_stored(&mut self, _: &mut Context, index: Index) {
        self.core.raft.mut_store().release_through(index);
        if let Some(leader) = &mut self.leader {
            leader.handle_stored(index);
        }
        let confirmed = self.leader.as_ref().and_then(|leader| leader.slowest_live_follower(&self.core));
        self.core
            .raft
            .mut_store()
            .forget_recent(confirmed.unwrap_or(Index::MAX), self.core.settings.tail_bytes / 2);
    }

    /// Entries up to `index` will never be needed here again. Followers may still want them.
    pub fn handle_durable(&mut self, index: Index) {
        // An heir must get its bequest as an entry. The log does not grow while we wait for it.
        if self.leader.as_ref().is_some_and(|leader| leader.heir().is_some()) {
            return;
        }
        let allowance = self.core.settings.retained_log_bytes;
        let needed = self.leader.as_ref().and_then(|leader| leader.slowest_live_follower(&self.core));
        let is_restoring =
            self.leader.as_ref().is_some_and(|leader| leader.is_restoring_a_follower(&self.core));
        let most = if is_restoring { SNAPSHOT_ALLOWANCES } else { CATCH_UP_ALLOWANCES };
        let log = self.core.raft.mut_store();
        let compacted = log
            .compact(index.min(needed.unwrap_or(index)), allowance)
            .max(log.compact(index, allowance.saturating_mul(most)));
        self.checkpoints.compact_log_below = self.checkpoints.compact_log_below.max(compacted);
    }
}
