//! Puts Raft's entries and votes on disk, and holds back every promise until they are.

use std::collections::VecDeque;

use super::raft::{Entry, Message, MessageType, Raft, Ready, Role, changes_members};
use super::{Context, Core, LastChange, Replica, Save, Task};
use crate::entry::{self, Op};
use crate::ids::{ClientId, Index, ReplicaId, Term};
use crate::message::{ClientBody, PeerBody};
use crate::sabotage::{Break, broken};
use crate::settings::WritePath;

/// A message that may have to wait for the disk.
enum Reply {
    Client(ClientId, ClientBody),
    /// Boxed, because it is several times as large as the other kind, and far rarer.
    Peer(ReplicaId, Box<PeerBody>),
}

/// The saves that the host has been given, and the replies that wait for them.
pub struct Saves {
    /// The number of the last [`Save`]. The first is 1.
    last_number: u64,
    /// The term that a restart would find on disk.
    synced_term: Term,
    /// That of the last entry that this run has saved.
    entry_term: Term,
    /// Replies that depend on the next save.
    unsaved: Vec<Reply>,
    /// Oldest first.
    in_flight: VecDeque<InFlight>,
    /// A tick has passed since the witness last said what it needs of the stream.
    pub is_release_due: bool,
}

/// What is to be done once a save is synced.
struct InFlight {
    /// The save that must be synced first.
    number: u64,
    /// The number of the [`Ready`] that is then on disk, if there was one.
    ready: Option<u64>,
    /// The term that is then on disk.
    term: Term,
    replies: Vec<Reply>,
}

impl Saves {
    pub fn new(synced_term: Term) -> Saves {
        Saves {
            last_number: 0,
            synced_term,
            entry_term: 0,
            unsaved: Vec::new(),
            in_flight: VecDeque::new(),
            is_release_due: false,
        }
    }

    /// Sends `body` once all that the replica has done so far is on disk.
    pub fn send_when_synced(&mut self, to: ReplicaId, body: PeerBody) {
        self.unsaved.push(Reply::Peer(to, Box::new(body)));
    }

    /// The term that a restart would find on disk.
    pub fn synced_term(&self) -> Term {
        self.synced_term
    }

    fn in_progress(&self) -> bool {
        !self.in_flight.is_empty()
    }
}

impl Replica {
    /// The [`Save`] with this number is synced, and so are all before it.
    pub fn handle_synced(&mut self, cx: &mut Context, number: u64) {
        assert!(number <= self.saves.last_number, "a save is synced that was never made");
        while let Some(synced) = self.saves.in_flight.pop_front_if(|save| save.number <= number) {
            assert!(synced.term >= self.saves.synced_term);
            self.saves.synced_term = synced.term;
            if let Some(ready) = synced.ready {
                self.core.raft.handle_synced(ready);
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
        if let Some(mut ready) = self.core.raft.take_ready() {
            (ready_number, must_save) = (Some(ready.number), ready.must_sync);
            self.handoff.note_saving(&self.core, ready.entries.last());
            self.route_messages(cx, &mut ready);
            (save.install_snapshot, save.entries) = (ready.snapshot, ready.entries);
            save.last_change = self.change_to_note(&save);
            self.apply(cx, ready.committed);
        }
        if broken(Break::DropOnAppend) {
            for op in save.entries.iter().flat_map(|entry| entry::ops(entry::data_of(entry))) {
                if let Op::Write { id, .. } = op {
                    self.core.witness.drop_request(id);
                }
            }
        }
        if std::mem::take(&mut self.saves.is_release_due) {
            let Core { witness, shard, settings, .. } = &mut self.core;
            witness.release_stream(*shard, &mut cx.out.stream, settings.stream_bytes, cx.now);
        }
        self.stamp_records(cx, &save);
        save.records = self.core.witness.take_unsaved();
        save.compact_log_below = self.applier.take_compaction();
        must_save |= save.records.is_some() || save.compact_log_below.is_some();
        // Dropping old records from disk is not worth a sync, so it rides along with other saves.
        // But an empty witness may mean an idle shard, which makes no others.
        if must_save || self.core.witness.len() == 0 {
            save.drop_records_below = self.core.witness.take_freed();
            must_save |= save.drop_records_below.is_some();
        }

        for reply in &self.saves.unsaved {
            if let Reply::Peer(to, body) = reply {
                self.core.answer_from_memory(cx, *to, body);
            }
        }
        let saves = &mut self.saves;
        let idle = !saves.in_progress();
        if must_save {
            saves.last_number += 1;
            save.number = saves.last_number;
            save.hard_state = Some(self.core.raft.hard_state());
            cx.out.tasks.push(Task::Save(save));
        }
        // With nothing new to save, replies still wait for the saves that are under way.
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

    /// A doubted replica may be caught up beyond the readmission of a run that its disk knows
    /// nothing of. Its next run must still be able to tell that the records are older than that.
    fn stamp_records(&mut self, cx: &Context, save: &Save) {
        let core = &mut self.core;
        if core.is_sure() {
            core.witness.set_stamp(None, cx.now);
        } else if core.witness.len() > 0
            && (!save.entries.is_empty() || save.install_snapshot.is_some())
            && !broken(Break::LeaveRecordsUndated)
        {
            core.witness.set_stamp(Some(core.records_as_of), cx.now);
        }
    }

    /// Looks through the log only for a save that can alter the answer.
    fn change_to_note(&mut self, save: &Save) -> Option<LastChange> {
        let begins_term = save.entries.last().is_some_and(|last| {
            last.term != std::mem::replace(&mut self.saves.entry_term, last.term)
        });
        let is_due = save.install_snapshot.is_some()
            || save.entries.iter().any(changes_members)
            || begins_term && self.core.raft.unstored_change_end().is_some();
        is_due.then(|| self.last_change())
    }

    /// Sends each of Raft's messages, or queues it behind the next save.
    fn route_messages(&mut self, cx: &mut Context, ready: &mut Ready) {
        let core = &self.core;
        self.withhold_from_barred(&mut ready.send_now);
        self.withhold_from_barred(&mut ready.send_when_synced);
        for message in ready.send_now.drain(..) {
            send(core, cx, to_peer(message));
        }
        let leads = core.raft.role() == Role::Leader;
        // How far our disk will match the log of which term's leader, once `ready` is saved.
        let mut matched =
            ready.entries.last().filter(|_| leads).map(|entry| (core.term(), entry.index));
        for message in ready.send_when_synced.drain(..) {
            if message.msg_type == MessageType::MsgAppendResponse && !message.reject {
                matched = matched.max(Some((message.term, message.index)));
            }
            if broken(Break::DirectAckLastIndex)
                && message.msg_type == MessageType::MsgHeartbeatResponse
            {
                let matched =
                    ClientBody::Matched { term: message.term, index: core.raft.last_index() };
                let clients =
                    core.raft.log().tail().flat_map(|entry| entry::clients(entry::data_of(entry)));
                self.saves
                    .unsaved
                    .extend(clients.map(|client| Reply::Client(client, matched.clone())));
            }
            if Raft::may_precede_sync(&message, self.saves.synced_term) {
                send(core, cx, to_peer(message));
            } else {
                self.saves.unsaved.push(to_peer(message));
            }
        }
        if let Some((term, index)) = matched
            && matches!(core.settings.write_path, WritePath::Direct | WritePath::Best)
        {
            self.acknowledge_directly(cx, &ready.entries, term, index);
        }
    }

    /// Tells the entries' clients what we tell the leader: that our disk has its log up to `index`.
    ///
    /// In Raft only the leader counts such answers (thesis, 3.5). A client that counts a majority,
    /// all in the term of its entry, knows the same one hop sooner.
    fn acknowledge_directly(
        &mut self,
        cx: &mut Context,
        entries: &[Entry],
        term: Term,
        index: Index,
    ) {
        for client in super::applying::clients_of(entries) {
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
    Reply::Peer(ReplicaId(message.to), Box::new(PeerBody::Raft(message)))
}

fn send(core: &Core, cx: &mut Context, reply: Reply) {
    match reply {
        Reply::Client(client, body) => core.tell_client(cx, client, body),
        Reply::Peer(to, body) => match *body {
            PeerBody::Raft(message) if message.msg_type == MessageType::MsgSnapshot => {
                cx.out.tasks.push(Task::SendSnapshot { to, term: message.term });
            }
            body => core.tell_peer(cx, to, body),
        },
    }
}
