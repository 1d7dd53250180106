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
        // A pre-vote names the term after its sender's.
        if request.msg_type != MessageType::MsgRequestPreVote
            || self.has_lease()
            || request.term != self.term() + 1
            || log.last_term() != self.term() && !broken(Break::CatchUpFromOlderLog)
        {
            return None;
        }
        let append = self.append_for_candidate(request, max_bytes)?;
        // raft-rs lets nobody campaign who holds two changes of members and has yet to apply the
        // first. The candidate has passed that check already, so it must not be given a change.
        (append.entries.last()?.index == log.last_index()
            && append.entries.iter().all(|entry| entry.entry_type == EntryType::EntryNormal))
        .then_some(append)
    }

    /// The next entries for the sender of a pre-vote, of whatever terms. See [`Raft::extend`].
    pub fn offer_extension(&self, request: &Message, max_bytes: usize) -> Option<Message> {
        if request.msg_type != MessageType::MsgRequestPreVote {
            return None;
        }
        // Whoever holds two changes of members must know that the first is committed.
        Some(Message {
            commit: self.commit_index(),
            ..self.append_for_candidate(request, max_bytes)?
        })
    }

    /// Adds a voter's entries to the end of our log, and confirms them to nobody.
    ///
    /// In Raft, entries come only from the leader of the current term (thesis, 3.6.1). But our log
    /// is then the beginning of the voter's, and so of some leader's. It keeps all that we have
    /// confirmed, so we vote for no log that we would have refused before.
    pub fn extend(&mut self, append: &Message) {
        if (self.log_end() == (append.log_term, append.index)
            || broken(Break::ExtensionReplacesEntries))
            && append.entries.last().is_some_and(|last| last.term <= self.term())
        {
            // A campaign that is under way has gone by the shorter log, and by its members.
            self.node.raft.become_follower(self.term(), raft_rs::INVALID_ID);
            self.append_unconfirmed(append);
        }
    }

    fn append_unconfirmed(&mut self, append: &Message) {
        let waiting = self.node.raft.msgs.len();
        self.node.raft.handle_append_entries(append);
        self.node.raft.msgs.truncate(waiting);
    }

    /// What follows the candidate's log in ours, if that is the beginning of ours.
    fn append_for_candidate(&self, request: &Message, max_bytes: usize) -> Option<Message> {
        let log = &self.node.raft.raft_log;
        if request.index >= log.last_index() || !log.match_term(request.index, request.log_term) {
            return None;
        }
        let must_not_wait = log.last_index() - request.index > MOST_READ_WHILE_WAITING;
        let context = GetEntriesContext::empty(must_not_wait);
        let entries = log.entries(request.index + 1, max_bytes as u64, context).ok()?;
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
        match confirms {
            true => self.node.raft.handle_append_entries(append),
            false => self.append_unconfirmed(append),
        }
        let grant =
            self.message_from(ReplicaId(append.from), MessageType::MsgRequestPreVoteResponse);
        Some(Message { term: self.term() + 1, ..grant })
    }
}
