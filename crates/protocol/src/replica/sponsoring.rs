//! Gives a candidate the few entries that it lacks, instead of refusing it.
//!
//! Followers stand in order of how good a leader each would be, but Raft elects only the longest logs, and
//! who has a dead leader's last entries is chance. A far region that won that way had to fetch most of what
//! it recovered. So a voter with a slightly longer log answers a pre-vote with the difference.
//!
//! Invariant: only a log that ends in the current term is passed on, and only to a replica in that term.
//! Such a log is a prefix of that term's leader's, so the message is one that the leader might have sent.

use raft::eraftpb::{EntryType, Message, MessageType};
use raft::{GetEntriesContext, StateRole};

use super::log::MOST_READ_WHILE_WAITING;
use super::{Context, Core};
use crate::ids::ReplicaId;
use crate::message::PeerBody;
use crate::sabotage::{Break, broken};

/// True if `request` was a pre-vote, and has been answered with entries.
pub fn offer(core: &Core, cx: &mut Context, request: &Message) -> bool {
    let (raft, log) = (&core.raft.raft, &core.raft.raft.raft_log);
    let has_leader = core.known_leader().is_some() && raft.election_elapsed < raft.election_timeout();
    if request.msg_type != MessageType::MsgRequestPreVote
        || has_leader
        || request.term != raft.term + 1
        || log.last_term() != raft.term && !broken(Break::SponsorWithOlderLog)
        || request.index >= log.last_index()
        || !log.match_term(request.index, request.log_term)
    {
        return false;
    }
    // The leader had no more than this on its way to anyone.
    let most = core.settings.in_flight_bytes + 2 * core.settings.page_bytes();
    let must_not_wait = log.last_index() - request.index > MOST_READ_WHILE_WAITING;
    let entries = log.entries(request.index + 1, most as u64, GetEntriesContext::empty(must_not_wait));
    let entries = entries.unwrap_or_default();
    // Raft lets nobody stand who holds two changes of members and has yet to apply the first.
    if entries.last().is_none_or(|last| last.index < log.last_index())
        || entries.iter().any(|entry| entry.entry_type != EntryType::EntryNormal)
    {
        return false;
    }
    let append = Message {
        msg_type: MessageType::MsgAppend,
        from: raft.id,
        to: request.from,
        term: raft.term,
        index: request.index,
        log_term: request.log_term,
        entries: entries.into(),
        ..Message::default()
    };
    core.tell_peer(cx, ReplicaId(request.from), PeerBody::Sponsor(append));
    true
}

/// Takes the entries, and returns the pre-vote that they stand for.
pub fn accept(core: &mut Core, append: &Message) -> Option<Message> {
    let raft = &mut core.raft.raft;
    if raft.state != StateRole::PreCandidate || append.term != raft.term {
        return None;
    }
    raft.handle_append_entries(append);
    Some(Message {
        msg_type: MessageType::MsgRequestPreVoteResponse,
        from: append.from,
        to: raft.id,
        term: raft.term + 1,
        ..Message::default()
    })
}
