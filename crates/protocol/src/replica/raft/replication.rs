//! What the leader knows of each member's log, and how it sends them entries.
//!
//! raft-rs probes for where a follower's log ends, and decides on snapshots. The steady stream of
//! entries is sent by `leader/replication/sending.rs`, through the methods here.

use raft_rs::{Error, GetEntriesContext, Inflights, ProgressState, SnapshotStatus, StorageError};

use super::{Entry, Message, MessageType, Raft};
use crate::ids::{Index, ReplicaId};
use crate::message::DETOUR;

/// What the leader knows of one member's log.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The member has our log on its disk up to here. Zero until it has confirmed anything.
    pub matched: Index,
    /// The next entry to send it.
    pub next: Index,
    pub flow: Flow,
}

/// How a member is being sent the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// One message at a time, to find where its log parts from ours.
    Probing,
    /// Many messages at a time, without waiting for their answers.
    Streaming,
    /// It is being sent a snapshot that reaches at least this index.
    Snapshot(Index),
}

/// Why entries could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unread {
    /// They are gone for good.
    Compacted,
    /// They are being fetched from the disk.
    NotYet,
}

impl Progress {
    fn of(raw: &raft_rs::Progress) -> Progress {
        let flow = match raw.state {
            ProgressState::Probe => Flow::Probing,
            ProgressState::Replicate => Flow::Streaming,
            ProgressState::Snapshot => Flow::Snapshot(raw.pending_snapshot),
        };
        Progress { matched: raw.matched, next: raw.next_idx, flow }
    }
}

impl Raft {
    /// `None` unless `id` is a member.
    pub fn progress(&self, id: ReplicaId) -> Option<Progress> {
        self.node.raft.prs().get(id.0).map(Progress::of)
    }

    /// Every member's progress, our own included.
    pub fn all_progress(&self) -> impl Iterator<Item = (ReplicaId, Progress)> {
        self.node.raft.prs().iter().map(|(&id, raw)| (ReplicaId(id), Progress::of(raw)))
    }

    /// The entries from `from` on, up to about `max_bytes` but at least one. It never waits for
    /// the disk.
    pub fn entries(&self, from: Index, max_bytes: u64) -> Result<Vec<Entry>, Unread> {
        assert!(from <= self.last_index());
        let page = self.node.raft.raft_log.entries(from, max_bytes, GetEntriesContext::empty(true));
        page.map_err(|error| match error {
            Error::Store(StorageError::Compacted) => Unread::Compacted,
            _ => Unread::NotYet,
        })
    }

    /// Keeps raft-rs from sending entries to a follower that is streaming, so that the caller can.
    ///
    /// Raft leaves open how much may be in flight (thesis, 10.2.2). raft-rs counts messages, which
    /// bounds nothing, since one holds anything from a single write to a full page. So we give its
    /// window no room at all. That can only delay entries.
    pub fn take_over_stream(&mut self, to: ReplicaId) -> Progress {
        let progress = self.streaming_mut(to);
        if !progress.ins.full() || progress.ins.count() > 0 {
            progress.ins = Inflights::new(0);
        }
        Progress::of(progress)
    }

    /// Sends a streaming follower its next `entries`, which may be none, and the commit index.
    /// False if the entry before them has been compacted.
    ///
    /// This is Raft's own AppendEntries (thesis, figure 3.1), and the follower checks it as usual.
    /// Only the choice of when to send it, and on which lane, is ours.
    pub fn send_append(&mut self, to: ReplicaId, entries: Vec<Entry>, is_detour: bool) -> bool {
        let next = self.streaming_mut(to).next_idx;
        assert!(entries.first().is_none_or(|first| first.index == next));
        let Some(log_term) = self.term_at(next - 1) else { return false };
        self.streaming_mut(to).next_idx += entries.len() as Index;
        let append = Message {
            index: next - 1,
            log_term,
            commit: self.commit_index(),
            entries: entries.into(),
            context: if is_detour { DETOUR } else { &[] }.into(),
            ..self.message_to(to, MessageType::MsgAppend)
        };
        self.node.raft.msgs.push(append);
        true
    }

    /// Has the entries after `index` sent again to a streaming follower, unless it has confirmed
    /// them.
    pub fn rewind(&mut self, to: ReplicaId, index: Index) {
        let progress = self.streaming_mut(to);
        progress.next_idx = (progress.next_idx - 1).min(index).max(progress.matched) + 1;
    }

    /// Believes `rejection` even about entries that an earlier run of its sender has confirmed.
    ///
    /// raft-rs would take it for a late message, and never send those again. Counting fewer entries
    /// as confirmed commits nothing.
    pub fn doubt_match(&mut self, rejection: &Message) {
        if let Some(progress) = self.node.raft.mut_prs().get_mut(rejection.from) {
            let may_match = rejection.reject_hint.min(rejection.index.saturating_sub(1));
            progress.matched = progress.matched.min(may_match);
        }
    }

    /// Gives a streaming follower back to raft-rs, which sends it a snapshot if it needs entries
    /// that are gone. This forgets only what was in flight.
    pub fn probe(&mut self, to: ReplicaId) {
        self.streaming_mut(to).become_probe();
    }

    /// Stops probing a member that has confirmed our whole log.
    ///
    /// raft-rs stops only when a new entry is confirmed, and an idle shard has none to send. A
    /// probe looks for where the logs part (thesis, 3.5), and these two are known to be equal.
    pub fn resume_stream(&mut self, to: ReplicaId) {
        self.assert_leads();
        let last_index = self.last_index();
        if let Some(progress) = self.node.raft.mut_prs().get_mut(to.0)
            && progress.state == ProgressState::Probe
            && progress.matched == last_index
        {
            progress.become_replicate();
        }
    }

    /// The member has gone silent, so streaming to it stops until it answers a probe.
    pub fn report_unreachable(&mut self, id: ReplicaId) {
        self.node.report_unreachable(id.0);
    }

    /// The copy for `to` has at least the entries up to `index`. Returns what was last said of it,
    /// or `None` if the member needs no snapshot.
    ///
    /// raft-rs would go on after the index at which it asked for the snapshot. That may be long
    /// compacted by the time that the copy ends. The follower checks the next append as usual, so a
    /// wrong index here could only cost a rejection.
    pub fn advance_snapshot(&mut self, to: ReplicaId, index: Index) -> Option<Index> {
        self.assert_leads();
        let progress = self.node.raft.mut_prs().get_mut(to.0)?;
        (progress.state == ProgressState::Snapshot)
            .then(|| std::mem::replace(&mut progress.pending_snapshot, index))
    }

    /// The host has finished sending a snapshot to `to`, or has failed to.
    pub fn report_snapshot(&mut self, to: ReplicaId, is_sent: bool) {
        let status = if is_sent { SnapshotStatus::Finish } else { SnapshotStatus::Failure };
        self.node.report_snapshot(to.0, status);
    }

    fn streaming_mut(&mut self, to: ReplicaId) -> &mut raft_rs::Progress {
        self.assert_leads();
        let progress = self.node.raft.mut_prs().get_mut(to.0).expect("it is a member");
        assert_eq!(progress.state, ProgressState::Replicate);
        progress
    }
}
