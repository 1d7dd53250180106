//! Puts Raft's entries and the witness's records on disk, and holds back every promise until they are.

use std::collections::VecDeque;

use raft::eraftpb::{Message, MessageType};
use raft::{Ready, StateRole};

use super::{Context, Core, Replica, Save, Task, head_start};
use crate::entry::{self, Op};
use crate::ids::{ClientId, Index, ReplicaId, Term};
use crate::message::{ClientBody, PeerBody};
use crate::sabotage::{Break, broken};
use crate::settings::WritePath;

pub enum Reply {
    Client(ClientId, ClientBody),
    Peer(ReplicaId, PeerBody),
}

pub struct Saves {
    last_number: u64,
    synced_term: Term,
    /// Replies that depend on the next save.
    unsaved: Vec<Reply>,
    /// Oldest first.
    in_flight: VecDeque<InFlight>,
}

struct InFlight {
    /// The save that must be synced first.
    number: u64,
    /// Raft's number for what it holds.
    ready: Option<u64>,
    term: Term,
    replies: Vec<Reply>,
}

impl Saves {
    pub fn new(synced_term: Term) -> Saves {
        Saves { last_number: 0, synced_term, unsaved: Vec::new(), in_flight: VecDeque::new() }
    }

    /// Sends `reply` once all that the replica has done so far is on disk.
    pub fn send_when_synced(&mut self, reply: Reply) {
        self.unsaved.push(reply);
    }

    pub fn synced_term(&self) -> Term {
        self.synced_term
    }

    pub fn in_progress(&self) -> bool {
        !self.in_flight.is_empty()
    }
}

impl Replica {
    pub fn handle_synced(&mut self, cx: &mut Context, number: u64) {
        while let Some(synced) = self.saves.in_flight.pop_front_if(|save| save.number <= number) {
            self.saves.synced_term = synced.term;
            if let Some(ready) = synced.ready {
                self.core.raft.on_persist_ready(ready);
            }
            synced.replies.into_iter().for_each(|reply| send(&self.core, cx, reply));
        }
        self.follow_raft_role(cx);
    }

    /// One round of Raft's work. True if there was any, in which case there may be more.
    pub(super) fn save_and_apply(&mut self, cx: &mut Context) -> bool {
        let mut save = Save::default();
        let mut ready_number = None;
        let mut must_save = false;
        if self.core.raft.has_ready() {
            let mut ready = self.core.raft.ready();
            (ready_number, must_save) = (Some(ready.number()), ready.must_sync());
            if !ready.snapshot().is_empty() {
                save.install_snapshot = Some(ready.snapshot().get_metadata().index);
            }
            save.entries = ready.take_entries();
            self.core.raft.mut_store().append(&save.entries);
            self.succession.note_saving(&self.core, save.entries.last());
            self.route_messages(cx, &mut ready, &save);
            let committed = ready.take_committed_entries();
            self.core.raft.advance_append_async(ready);
            self.apply(cx, committed);
        }
        if broken(Break::DropOnAppend) {
            for op in save.entries.iter().flat_map(|entry| entry::ops(entry::data_of(entry))) {
                if let Op::Write { id, .. } = op {
                    self.core.witness.drop_request(id);
                }
            }
        }
        save.records = self.core.witness.take_unsaved(cx.now);
        save.compact_log_below = self.checkpoints.take_compaction();
        must_save |= save.records.is_some() || save.compact_log_below.is_some();
        // Freed records ride along with other saves. Alone they are worth one only when they are the last.
        if must_save || self.core.witness.len() == 0 {
            save.drop_records_below = self.core.witness.take_freed();
            must_save |= save.drop_records_below.is_some();
        }

        let saves = &mut self.saves;
        let idle = !saves.in_progress();
        if must_save {
            saves.last_number += 1;
            save.number = saves.last_number;
            save.hard_state = Some(self.core.raft.raft.hard_state());
            cx.out.tasks.push(Task::Save(save));
        }
        if must_save || ready_number.is_some() || !saves.unsaved.is_empty() {
            let (number, replies) = (saves.last_number, std::mem::take(&mut saves.unsaved));
            saves.in_flight.push_back(InFlight {
                number,
                ready: ready_number,
                term: self.core.term(),
                replies,
            });
            if idle && !must_save {
                self.handle_synced(cx, number);
            }
        }
        ready_number.is_some()
    }

    fn route_messages(&mut self, cx: &mut Context, ready: &mut Ready, save: &Save) {
        let core = &self.core;
        for message in ready.take_messages() {
            send(core, cx, to_peer(message));
        }
        let leads = core.raft.raft.state == StateRole::Leader;
        let mut matched = save.entries.last().filter(|_| leads).map(|entry| (core.term(), entry.index));
        for mut message in ready.take_persisted_messages() {
            head_start::add_log_end(core, &mut message);
            if message.msg_type == MessageType::MsgAppendResponse && !message.reject {
                matched = matched.max(Some((message.term, message.index)));
            }
            if broken(Break::DirectAckLastIndex) && message.msg_type == MessageType::MsgHeartbeatResponse {
                let matched =
                    ClientBody::Matched { term: message.term, index: core.raft.raft.raft_log.last_index() };
                let clients =
                    core.raft.store().tail().flat_map(|entry| entry::clients(entry::data_of(entry)));
                self.saves.unsaved.extend(clients.map(|client| Reply::Client(client, matched.clone())));
            }
            // A heartbeat's answer promises only the term, so a slow disk need not look like a dead node.
            if message.msg_type == MessageType::MsgHeartbeatResponse && message.term == self.saves.synced_term
            {
                send(core, cx, to_peer(message));
            } else {
                let (to, question) = (ReplicaId(message.to), head_start::early_question(core, &message));
                self.saves.unsaved.push(to_peer(message));
                self.saves.unsaved.extend(question.map(|question| Reply::Peer(to, question)));
            }
        }
        if let Some((term, index)) = matched
            && matches!(core.settings.write_path, WritePath::Direct | WritePath::Best)
        {
            self.acknowledge_directly(cx, save, term, index);
        }
    }

    /// Tells the entries' clients what we tell the leader, which saves them the leader's last hop.
    fn acknowledge_directly(&mut self, cx: &mut Context, save: &Save, term: Term, index: Index) {
        for client in super::applying::clients_of(&save.entries) {
            let reply = Reply::Client(client, ClientBody::Matched { term, index });
            if broken(Break::DirectAckBeforeSync) {
                send(&self.core, cx, reply);
            } else {
                self.saves.unsaved.push(reply);
            }
        }
    }
}

fn to_peer(message: Message) -> Reply {
    Reply::Peer(ReplicaId(message.to), PeerBody::Raft(message))
}

fn send(core: &Core, cx: &mut Context, reply: Reply) {
    match reply {
        Reply::Client(client, body) => core.tell_client(cx, client, body),
        Reply::Peer(to, PeerBody::Raft(message)) if message.msg_type == MessageType::MsgSnapshot => {
            cx.out.tasks.push(Task::SendSnapshot { to, term: message.term });
        }
        Reply::Peer(to, body) => core.tell_peer(cx, to, body),
    }
}
