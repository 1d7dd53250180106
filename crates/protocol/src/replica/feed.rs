//! What the change feed needs of a replica. It only reads the committed log, which no rule depends
//! on.

use bytes::Bytes;

use super::{Context, Replica};
use crate::entry;
use crate::ids::{Index, Term};
use crate::lineage::Lineage;
use crate::message::PeerBody;
use crate::settings::HURRY_US;

impl Replica {
    /// The term and index of the last committed entry that is on this replica's disk. Zeros until
    /// it has a state.
    pub fn committed(&self) -> (Term, Index) {
        (self.core.committed.term, self.core.committed.index)
    }

    /// The latest date by which the entries through [`Replica::committed`] have expired keys.
    pub fn expired_by_ms(&self) -> u64 {
        self.core.committed.expired_by_ms
    }

    /// The history ids of the entries through [`Replica::committed`].
    pub fn lineage(&self) -> &Lineage {
        &self.core.committed.lineage
    }

    /// Whether it can expect to commit the entry after `index` about as soon as any replica. It
    /// cannot if it knows of no leader, or if it is catching up and has yet to reach `index`.
    pub fn keeps_up_with(&self, index: Index) -> bool {
        let last_index = self.core.raft.last_index();
        self.core.known_leader().is_some() && last_index >= self.leader_commit.min(index)
    }

    /// The data of the committed entries that follow `after`, up to about `max_bytes`. It takes
    /// them only from memory, so there are none if the first has gone to the store.
    pub fn committed_data(&self, after: Index, max_bytes: usize) -> Vec<Bytes> {
        let log = self.core.raft.log();
        let mut bytes = 0;
        let entries = (after.saturating_add(1)..=self.core.committed.index).map_while(|index| {
            let entry = log.in_memory(index).filter(|_| bytes < max_bytes)?;
            bytes += entry.data.len();
            Some(entry.data.slice_ref(entry::data_of(entry)))
        });
        entries.collect()
    }

    /// Somebody is waiting here for new entries, so the leader should not keep them open for long.
    pub fn note_feed_reader(&mut self, cx: &mut Context) {
        if cx.now.mono_us >= self.hurry_at_us {
            self.hurry_at_us = cx.now.mono_us + HURRY_US / 2;
            self.tell_leader(cx, PeerBody::Hurry);
        }
    }

    /// If this replica leads, has a job that has logged a part of its result start again.
    pub fn restart_staged_job(&mut self) {
        self.leader.iter_mut().for_each(|leader| leader.restart_staged_job());
    }

    /// Logs an entry that is behind every write acknowledged so far, and says where. `None` unless
    /// this replica leads, has finished recovering, and has not logged half of a job.
    ///
    /// The entry counts only once [`Replica::committed`] has reached it in the same term. A leader
    /// that was deposed unawares lacks its successor's writes, and a successor logs the uncommitted
    /// writes again in other places.
    pub fn log_fence(&mut self, cx: &mut Context) -> Option<(Term, Index)> {
        let index = self.leader.as_mut()?.log_fence(&mut self.core, cx)?;
        Some((self.core.term(), index))
    }
}
