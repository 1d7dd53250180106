//! Sends entries to the followers that are keeping up, within a bound on the bytes in flight.
//!
//! Raft can only count messages. That bounds nothing, since a message is anything from one write to a full
//! page: a burst overflowed the link, each loss made the leader send everything again, and the repeats kept
//! the link full. So Raft's own window is held shut, and the steady stream of entries is sent from here.
//! Raft still probes for where a follower's log ends, and decides on snapshots.

use std::collections::{BTreeMap, VecDeque};

use raft::eraftpb::{Entry, Message, MessageType};
use raft::{Error, GetEntriesContext, Inflights, ProgressState, StorageError};

use crate::ids::{Index, Now};
use crate::replica::Core;

const MESSAGE_OVERHEAD: usize = 64;

#[derive(Default)]
pub struct Sender {
    windows: BTreeMap<u64, Window>,
}

#[derive(Default)]
struct Window {
    /// Each unconfirmed message's last index and size, and when it was sent.
    in_flight: VecDeque<(Index, usize, u64)>,
    bytes: usize,
    /// A stall shuts the window on what is in flight, and it reopens by degrees. If the whole backlog arrived at
    /// once, witnesses' records would wait behind it for processors and the disk.
    narrowed_to_bytes: Option<usize>,
    sent_at_us: u64,
    sent_commit: Index,
    confirmed_at_us: Option<u64>,
}

impl Sender {
    /// `is_idle`: no entry is coming that would carry the commit index, which witnesses are waiting for.
    pub fn flush(&mut self, core: &mut Core, now: Now, is_idle: bool) {
        let (own_id, raft) = (core.id.0, &mut core.raft.raft);
        let streaming =
            raft.prs().iter().filter(|&(&id, pr)| id != own_id && pr.state == ProgressState::Replicate);
        let streaming: smallvec::SmallVec<[u64; 8]> = streaming.map(|(&id, _)| id).collect();
        self.windows.retain(|id, _| streaming.contains(id));
        for id in streaming {
            self.windows.entry(id).or_default().send(core, id, now, is_idle);
        }
    }

    /// How much of the log the slowest follower has, of those that have confirmed some of it lately.
    pub fn slowest_working_follower(&self, core: &Core, now: Now) -> Option<Index> {
        let is_recent = |at_us| now.mono_us < at_us + 2 * core.settings.election_timeout_us;
        let working = self.windows.iter().filter(|(_, window)| window.confirmed_at_us.is_some_and(is_recent));
        working.filter_map(|(&id, _)| Some(core.raft.raft.prs().get(id)?.matched)).min()
    }
}

impl Window {
    fn send(&mut self, core: &mut Core, to: u64, now: Now, is_idle: bool) {
        let (settings, raft) = (&core.settings, &mut core.raft.raft);
        let progress = raft.mut_prs().get_mut(to).expect("it is streaming");
        if !progress.ins.full() || progress.ins.count() > 0 {
            progress.ins = Inflights::new(0);
        }
        let (matched, mut next) = (progress.matched, progress.next_idx);
        // A rejection has moved `next` back, and what lies beyond it will be sent again.
        while let Some((_, bytes, _)) = self.in_flight.pop_back_if(|(last, ..)| *last >= next) {
            self.bytes -= bytes;
        }
        while let Some((_, bytes, _)) = self.in_flight.pop_front_if(|(last, ..)| *last <= matched) {
            self.confirmed_at_us = Some(now.mono_us);
            self.bytes -= bytes;
            self.narrowed_to_bytes.iter_mut().for_each(|room| *room += bytes / 8);
        }
        self.narrowed_to_bytes.take_if(|room| *room >= settings.in_flight_bytes);
        let is_silent = |since_us| now.mono_us > since_us + settings.election_timeout_us;
        if self.in_flight.front().is_some_and(|&(.., sent_us)| is_silent(sent_us))
            && self.confirmed_at_us.is_none_or(is_silent)
        {
            let room = self.narrowed_to_bytes.map_or(self.bytes, |room| room.min(self.bytes));
            self.narrowed_to_bytes = Some(room.max(settings.in_flight_bytes / 8));
        }
        let room = self.narrowed_to_bytes.unwrap_or(usize::MAX).clamp(1, settings.in_flight_bytes);

        let mut is_compacted = false;
        while next <= raft.raft_log.last_index() && self.bytes < room {
            let page =
                raft.raft_log.entries(next, settings.page_bytes() as u64, GetEntriesContext::empty(true));
            is_compacted = matches!(page, Err(Error::Store(StorageError::Compacted)));
            let Ok(entries) = page else { break };
            let last = next + entries.len() as Index - 1;
            let bytes = entries.iter().map(|entry| entry.data.len() + MESSAGE_OVERHEAD).sum();
            if !self.append(raft, to, next, entries, now) {
                is_compacted = true;
                break;
            }
            self.in_flight.push_back((last, bytes, now.mono_us));
            (self.bytes, next) = (self.bytes + bytes, last + 1);
        }
        // If the last messages were lost, only another can draw the rejection that tells us so.
        let may_be_lost =
            matched + 1 < next && now.mono_us > self.sent_at_us + settings.election_timeout_us / 2;
        if may_be_lost || is_idle && self.sent_commit < raft.raft_log.committed {
            is_compacted |= !self.append(raft, to, next, Vec::new(), now);
        }
        let progress = raft.mut_prs().get_mut(to).expect("it is streaming");
        progress.next_idx = next;
        if is_compacted {
            progress.become_probe();
        }
    }

    /// False if the entry before `next` is no longer in the log.
    fn append<S: raft::Storage>(
        &mut self,
        raft: &mut raft::Raft<S>,
        to: u64,
        next: Index,
        entries: Vec<Entry>,
        now: Now,
    ) -> bool {
        let Ok(log_term @ 1..) = raft.raft_log.term(next - 1) else { return false };
        (self.sent_at_us, self.sent_commit) = (now.mono_us, raft.raft_log.committed);
        let message = Message {
            msg_type: MessageType::MsgAppend,
            from: raft.id,
            to,
            term: raft.term,
            index: next - 1,
            log_term,
            commit: self.sent_commit,
            entries: entries.into(),
            ..Message::default()
        };
        raft.msgs.push(message);
        true
    }
}
