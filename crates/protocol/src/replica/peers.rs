//! What a replica does with its peers' messages, and how it follows Raft into and out of leading.

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::leader::Leader;
use super::saving::Reply;
use super::{Context, Replica, Task, sponsoring};
use crate::ids::{NodeId, ReplicaId};
use crate::message::{PeerBody, PeerMessage, Recipient};
use crate::sabotage::{Break, broken};

impl Replica {
    pub fn handle_peer(&mut self, cx: &mut Context, message: PeerMessage) {
        let PeerMessage { from, to, body } = message;
        let core = &mut self.core;
        if matches!(to, Recipient::Replica(to) if to != core.id) {
            return;
        }
        match body {
            PeerBody::Raft(message) if sponsoring::offer(core, cx, &message) => self.election.defer(),
            PeerBody::Raft(message) => self.step_raft(cx, message),
            PeerBody::Sponsor(append) => {
                if let Some(pre_vote) = sponsoring::accept(core, &append) {
                    self.step_raft(cx, pre_vote);
                }
            }
            // Once `term` is on disk we can accept nothing more in `of_term`, so the list is final.
            PeerBody::ListRecords { term, of_term, after } => {
                if core.has_state() && (term == core.term() || broken(Break::ListBeforeNewTerm)) {
                    let (ids, more) = core.witness.list(of_term, after, core.settings.page_bytes() / 16);
                    let list = PeerBody::RecordIds { term, after, ids, more };
                    self.saves.send_when_synced(Reply::Peer(from, list));
                }
            }
            PeerBody::FetchRecords { term, ids } => {
                let requests = core.witness.bodies(&ids, core.settings.page_bytes());
                core.tell_peer(cx, from, PeerBody::Records { term, requests });
            }
            // Never passed on again, or two replicas that each took the other for the heir would do so for ever.
            PeerBody::Forwarded { .. } if self.leader.is_none() => {}
            PeerBody::Forwarded { client, message } => self.handle_client(cx, client, message),
            list @ PeerBody::RecordIds { .. } if self.leader.is_none() => {
                self.head_start.note_list(core, from, list)
            }
            PeerBody::Invite => core.tell_peer(cx, from, PeerBody::Knock),
            PeerBody::NotMember { index } => {
                let owner = cx.surroundings.owners.get(usize::from(core.id.region()));
                if index >= core.committed.index && owner.is_some_and(|&node| node != core.id.node()) {
                    cx.out.tasks.push(Task::Retire);
                }
            }
            for_leader => {
                if let Some(leader) = &mut self.leader {
                    leader.handle_peer(core, cx, from, for_leader);
                }
            }
        }
    }

    /// `node` has closed the link that carries its heartbeats. Only a hint: it may be alive.
    pub fn handle_hang_up(&mut self, cx: &mut Context, node: NodeId) {
        self.election.note_hang_up(&mut self.core, node, cx.now);
    }

    fn step_raft(&mut self, cx: &mut Context, mut message: Message) {
        self.yield_if_succeeded(cx, &message);
        let raft = &self.core.raft;
        let (from, kind) = (ReplicaId(message.from), message.msg_type);
        let is_current = message.term >= raft.raft.term;
        match kind {
            // A leader never tells us to commit beyond what we have confirmed to it.
            MessageType::MsgHeartbeat if is_current && message.commit > raft.raft.raft_log.last_index() => {
                return cx.out.tasks.push(Task::DiskIsStale);
            }
            // Our disk is behind. The leader will send these again.
            MessageType::MsgAppend
                if raft.store().tail_bytes() > 2 * self.core.settings.tail_bytes
                    && (self.saves.in_progress() || self.checkpoints.in_progress(raft.store())) =>
            {
                return;
            }
            // These never come from a peer: snapshots are streamed, proposals are not forwarded, and a
            // hand-over needs no election.
            MessageType::MsgSnapshot
            | MessageType::MsgPropose
            | MessageType::MsgTransferLeader
            | MessageType::MsgTimeoutNow => return,
            // A refusal says how far the log is committed, which holds in any term, but Raft ignores one from an
            // older term. A replaced voter never stands, so its term stays old; and it may be the only one to know
            // that its swap has ended, and that we no longer need its vote.
            MessageType::MsgRequestPreVoteResponse
                if message.reject
                    && !is_current
                    && message.commit > raft.raft.raft_log.committed
                    && raft.raft.state == StateRole::PreCandidate =>
            {
                message.term = raft.raft.term;
            }
            MessageType::MsgRequestVoteResponse => self.head_start.note_vote(&self.core, &message),
            _ => {}
        }
        // The only errors are for messages from non-members and of local kinds, which are to be ignored.
        let _ = self.core.raft.step(message);
        self.head_start.skip_probes(&mut self.core);
        // raft 0.7 lets a stale rejection move `next_idx` back onto entries that are known to match.
        if let Some(progress) = self.core.raft.raft.mut_prs().get_mut(from.0) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
        self.election.heard(&mut self.core, from, kind, cx.now);
        self.follow_raft_role(cx);
        if let Some(leader) = &mut self.leader {
            leader.heard(from, cx.now);
        }
    }

    /// Called after everything that can change Raft's role, so that a deposed leader answers nobody.
    pub(super) fn follow_raft_role(&mut self, cx: &mut Context) {
        self.succession.inherit_if_due(&mut self.core);
        let leads = self.core.raft.raft.state == StateRole::Leader;
        let term = self.core.term();
        self.leader.take_if(|leader| !leads || leader.view().version.term != term);
        // A lone voter wins before its term is on disk. Were it to crash then, it would lead that term
        // again with another log, and clients would take the new commits for those they were promised.
        if leads && self.leader.is_none() && self.saves.synced_term() == term {
            let leader = self.leader.insert(Leader::elected(&mut self.core, cx, self.election.last_leader()));
            for (from, list) in self.head_start.take_lists() {
                leader.handle_peer(&mut self.core, cx, from, list);
            }
        }
        if broken(Break::DropOnNewTerm) {
            self.core.witness.drop_terms_before(term);
        }
    }
}
