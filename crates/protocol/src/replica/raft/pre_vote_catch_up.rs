//! Gives a candidate the few entries that it lacks, instead of refusing it.
//!
//! Followers campaign in order of how good a leader each would be. But Raft elects only the longest
//! logs (thesis, 3.6.1), and it is chance who has a dead leader's last entries. The best candidate
//! would often lose, and a far one win later, which must then fetch most of what it recovers. So a
//! voter with a slightly longer log answers a pre-vote with the difference.

use raft_rs::GetEntriesContext;

use super::log::MOST_READ_WHILE_WAITING;
use super::{EntryType, Message, MessageType, Raft, Role};
use crate::ids::ReplicaId;
use crate::sabotage::{Break, broken};

impl Raft {
    /// The append with which to answer `request`, if it is a pre-vote from a candidate that lacks
    /// no more than `max_bytes` of our log. It must be sent only once our log is synced.
    ///
    /// In Raft, entries flow only from the leader (thesis, 3.6.1). We pass on only a log that ends
    /// in the current term, and only to a replica in that term. Such a log is a prefix of that
    /// term's leader's, so the message is one that the leader might have sent.
    pub fn offer_catch_up(&self, request: &Message, max_bytes: usize) -> Option<Message> {
        let log = &self.node.raft.raft_log;
        let has_lease =
            self.known_leader().is_some() && self.elapsed_ticks() < self.timeout_ticks();
        // A pre-vote names the term after its sender's.
        if request.msg_type != MessageType::MsgRequestPreVote
            || has_lease
            || request.term != self.term() + 1
            || log.last_term() != self.term() && !broken(Break::CatchUpFromOlderLog)
            || request.index >= log.last_index()
            || !log.match_term(request.index, request.log_term)
        {
            return None;
        }
        let must_not_wait = log.last_index() - request.index > MOST_READ_WHILE_WAITING;
        let context = GetEntriesContext::empty(must_not_wait);
        let entries = log.entries(request.index + 1, max_bytes as u64, context).ok()?;
        // raft-rs lets nobody campaign who holds two changes of members and has yet to apply the
        // first. The candidate has passed that check already, so it must not be given a change.
        if entries.last()?.index < log.last_index()
            || entries.iter().any(|entry| entry.entry_type != EntryType::EntryNormal)
        {
            return None;
        }
        Some(Message {
            index: request.index,
            log_term: request.log_term,
            entries: entries.into(),
            ..self.message_to(ReplicaId(request.from), MessageType::MsgAppend)
        })
    }

    /// Takes the entries of a voter's [offer](Raft::offer_catch_up), and returns the pre-vote that
    /// it stands for. An offer that comes after the round of pre-votes is ignored. Unless it
    /// `confirms` them, nobody hears that we have the entries.
    ///
    /// Raft would take the sender of an append for the leader, and stop campaigning (thesis, 3.4).
    /// The entries pass the usual consistency check. A pre-vote promises nothing (9.6), and the
    /// real vote still compares the logs.
    pub fn accept_catch_up(&mut self, append: &Message, confirms: bool) -> Option<Message> {
        if self.role() != Role::PreCandidate || append.term != self.term() {
            return None;
        }
        let waiting = self.node.raft.msgs.len();
        self.node.raft.handle_append_entries(append);
        if !confirms {
            self.node.raft.msgs.truncate(waiting);
        }
        let grant =
            self.message_from(ReplicaId(append.from), MessageType::MsgRequestPreVoteResponse);
        Some(Message { term: self.term() + 1, ..grant })
    }
}
