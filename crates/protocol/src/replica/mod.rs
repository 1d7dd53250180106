//! One copy of one shard: a Raft member, a witness and, at times, the leader.
//!
//! A write reaches the [`witness`], which records it unless another session's write to the same key is
//! pending, and the [`leader`], which runs it and logs its effects. From there it takes the same road on
//! every replica: [`saving`] puts entries on disk and tells Raft and the clients; [`applying`] folds
//! committed entries into the [`State`], frees their witness records, and hands them to the store.

mod applying;
mod election;
mod io;
mod leader;
mod log;
mod saving;
mod snapshot;
mod sponsoring;
mod succession;
mod witness;

use std::sync::Arc;

use raft::eraftpb::{Message, MessageType};
use raft::{RawNode, StateRole};

use self::applying::Checkpoints;
use self::election::Election;
pub use self::io::*;
use self::leader::Leader;
use self::log::Log;
use self::saving::{Reply, Saves};
use self::succession::Succession;
use self::witness::Witness;
use crate::codec;
use crate::ids::{ClientId, NodeId, Now, ReplicaId, ShardId, Term};
use crate::message::{ClientBody, PeerBody, PeerMessage, Recipient, Request, ToClient, ToReplica, View};
use crate::sabotage::{Break, broken};
use crate::settings::ReplicaSettings;
use crate::state::State;

pub struct Replica {
    core: Core,
    /// Invariant: present exactly while Raft says that we lead and that term is on disk; new for each term.
    leader: Option<Leader>,
    election: Election,
    succession: Succession,
    saves: Saves,
    checkpoints: Checkpoints,
}

/// The parts that a replica has in every role.
struct Core {
    id: ReplicaId,
    shard: ShardId,
    settings: ReplicaSettings,
    raft: RawNode<Log>,
    /// As of the last committed entry that is on our disk.
    committed: State,
    witness: Witness,
    counters: Counters,
}

impl Core {
    fn term(&self) -> Term {
        self.raft.raft.term
    }

    fn tell_client(&self, cx: &mut Context, client: ClientId, body: ClientBody) {
        cx.out.to_clients.push((client, ToClient { from: self.id, body }));
    }

    fn tell_peer(&self, cx: &mut Context, to: ReplicaId, body: PeerBody) {
        cx.out.to_peers.push(PeerMessage { from: self.id, to: Recipient::Replica(to), body });
    }

    fn report(&self, cx: &mut Context, milestone: Milestone) {
        cx.out.tasks.push(Task::Report(self.term(), milestone));
    }

    /// False for a joiner until its first snapshot. Until then it serves no client.
    fn has_state(&self) -> bool {
        self.committed.index > 0
    }

    fn known_leader(&self) -> Option<ReplicaId> {
        Some(self.raft.raft.leader_id).filter(|&id| id != raft::INVALID_ID).map(ReplicaId)
    }
}

impl Replica {
    pub fn open(
        id: ReplicaId,
        shard: ShardId,
        settings: ReplicaSettings,
        saved: Saved,
        log: Box<dyn LogReader>,
        seed: u64,
        now: Now,
    ) -> Result<Replica, Damaged> {
        let committed: State = match &saved.state {
            Some(cell) => codec::decode(cell).map_err(|error| Damaged(error.to_string()))?,
            None => State::default(),
        };
        let log = Log::open(&committed, saved.hard_state, saved.log, log, &settings)?;
        let config = election::raft_config(id, &settings, committed.index);
        let raft = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
            .map_err(|error| Damaged(error.to_string()))?;
        let witness = Witness::open(saved.records, &committed, settings.witness_bytes, now)?;
        let core = Core { id, shard, settings, raft, committed, witness, counters: Counters::default() };
        Ok(Replica {
            election: Election::new(seed, now),
            succession: Succession::open(&core),
            saves: Saves::new(core.term()),
            checkpoints: Checkpoints::default(),
            leader: None,
            core,
        })
    }

    pub fn id(&self) -> ReplicaId {
        self.core.id
    }

    /// Only the leader has one.
    pub fn view(&self) -> Option<Arc<View>> {
        self.leader.as_ref().map(|leader| leader.view().clone())
    }

    pub fn handle_client(&mut self, cx: &mut Context, from: ClientId, message: ToReplica) {
        let core = &mut self.core;
        if !core.has_state() {
            return;
        }
        match message {
            ToReplica::Write { request: bytes, record, execute } => {
                let Ok(request) = codec::decode::<Request>(&bytes) else { return };
                if request.id.session.client != from || !request.is_well_formed(core.settings.regions) {
                    return;
                }
                if record {
                    self.record(cx, &request, &bytes);
                }
                match (execute, &mut self.leader) {
                    (Some(execute), Some(leader)) => {
                        leader.handle_write(&mut self.core, cx, request, execute)
                    }
                    (Some(_), None) => self.forward_to_heir(
                        cx,
                        from,
                        ToReplica::Write { request: bytes, record: false, execute },
                    ),
                    (None, _) => {}
                }
            }
            ToReplica::Read { read, .. } if read.session.client != from => {}
            ToReplica::Read { read, view } => match &mut self.leader {
                Some(leader) => leader.handle_read(core, cx, read, view),
                None => self.forward_to_heir(cx, from, ToReplica::Read { read, view }),
            },
            ToReplica::Probe { ticket } => {
                core.tell_client(cx, from, ClientBody::Probed { ticket, term: core.term() });
            }
            ToReplica::AskView => {
                if let Some(leader) = &self.leader {
                    leader.handle_ask_view(core, cx, from);
                }
            }
        }
    }

    fn record(&mut self, cx: &mut Context, request: &Request, bytes: &[u8]) {
        let core = &mut self.core;
        let (id, term) = (request.id, core.term());
        // Nothing would ever drop the record of a request that is already committed.
        if !core.committed.is_new(id) {
            return;
        }
        let is_hasty = broken(Break::AcceptRepeatBeforeSync) && !core.witness.bodies(&[id], 1).is_empty();
        match core.witness.record(term, request, bytes) {
            Ok(()) => {
                core.counters.witness_accepts += 1;
                let accepted = ClientBody::Recorded { id, term };
                if is_hasty || broken(Break::AcceptBeforeSync) {
                    return core.tell_client(cx, id.session.client, accepted);
                }
                // A repeat waits too: its first copy may not be on disk yet.
                self.saves.send_when_synced(Reply::Client(id.session.client, accepted));
            }
            Err(witness::Refusal::Conflict) => core.counters.witness_conflicts += 1,
            Err(witness::Refusal::Full) => core.counters.witness_full += 1,
        }
    }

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
                self.election.keep_early_list(core, from, list);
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
        self.election.note_hang_up(&self.core, node, cx.now);
    }

    fn step_raft(&mut self, cx: &mut Context, message: Message) {
        self.yield_if_succeeded(cx, &message);
        let raft = &mut self.core.raft;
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
            _ => {}
        }
        // The only errors are for messages from non-members and of local kinds, which are to be ignored.
        let _ = raft.step(message);
        // raft 0.7 lets a stale rejection move `next_idx` back onto entries that are known to match.
        if let Some(progress) = raft.raft.mut_prs().get_mut(from.0) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
        self.election.heard(&mut self.core, from, kind, cx.now);
        self.follow_raft_role(cx);
        if let Some(leader) = &mut self.leader {
            leader.heard(from, cx.now);
        }
    }

    /// Called after everything that can change Raft's role, so that a deposed leader answers nobody.
    fn follow_raft_role(&mut self, cx: &mut Context) {
        self.succession.inherit_if_due(&mut self.core);
        let leads = self.core.raft.raft.state == StateRole::Leader;
        let term = self.core.term();
        self.leader.take_if(|leader| !leads || leader.view().version.term != term);
        // A lone voter wins before its term is on disk. Were it to crash then, it would lead that term
        // again with another log, and clients would take the new commits for those they were promised.
        if leads && self.leader.is_none() && self.saves.synced_term() == term {
            let leader = self.leader.insert(Leader::elected(&mut self.core, cx, self.election.last_leader()));
            for (from, list) in self.election.take_early_lists() {
                leader.handle_peer(&mut self.core, cx, from, list);
            }
        }
        if broken(Break::DropOnNewTerm) {
            self.core.witness.drop_terms_before(term);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.core.raft.mut_store().refill_read_budget();
        self.election.tick(&mut self.core, cx);
        self.follow_raft_role(cx);
        if self.leader.as_ref().is_some_and(|leader| leader.has_waited_for_heir(cx.now)) {
            self.yield_to_heir(cx);
        }
        if let Some(leader) = &mut self.leader {
            leader.tick(&mut self.core, cx);
        }
        self.offer_orphans(cx);
    }

    /// A record whose client died before reaching the leader would block its keys for ever.
    fn offer_orphans(&mut self, cx: &mut Context) {
        let core = &mut self.core;
        let mut ids = core.witness.orphans(core.term(), cx.now, core.settings.orphan_after_us);
        // A lying client can declare a write complete that was never logged. No entry will free that record.
        ids.extract_if(.., |id| !core.committed.is_new(*id)).for_each(|id| core.witness.drop_request(id));
        if broken(Break::DropOnTimer) {
            return ids.into_iter().for_each(|id| core.witness.drop_request(id));
        }
        match (&mut self.leader, core.known_leader()) {
            _ if ids.is_empty() => {}
            (Some(leader), _) => leader.handle_peer(core, cx, core.id, PeerBody::Orphans { ids }),
            (None, Some(leader)) => core.tell_peer(cx, leader, PeerBody::Orphans { ids }),
            (None, None) => {}
        }
    }

    pub fn handle_warmed(&mut self, cx: &mut Context, token: u64) {
        if let Some(leader) = &mut self.leader {
            leader.handle_warmed(&mut self.core, cx, token);
        }
    }

    /// Has every replica hash its cells at one index. False unless this one leads and can log.
    pub fn request_digest(&mut self, cx: &mut Context, id: u64) -> bool {
        self.leader.as_mut().is_some_and(|leader| leader.request_digest(&mut self.core, cx, id))
    }

    /// Turns all that the steps since the last call have set in motion into messages and tasks.
    pub fn flush(&mut self, cx: &mut Context) {
        if let Some(leader) = &mut self.leader {
            leader.work(&mut self.core, cx);
        }
        loop {
            if let Some(leader) = &mut self.leader {
                leader.flush(&mut self.core, cx);
            }
            if !self.save_and_apply(cx) {
                break;
            }
        }
        self.checkpoints.flush(&self.core, cx);
    }

    /// When `flush` has work to do even without further input.
    pub fn flush_due_us(&self) -> Option<u64> {
        self.leader.as_ref().and_then(|leader| leader.flush_due_us(&self.core))
    }

    pub fn status(&self) -> Status {
        let core = &self.core;
        let mut status = Status {
            term: core.term(),
            leader: core.known_leader(),
            is_voter: core.raft.raft.promotable(),
            voters: core.committed.members.voters.clone(),
            learners: core.committed.members.learners.clone(),
            last_index: core.raft.raft.raft_log.last_index(),
            committed: core.committed.index,
            stored: core.raft.store().stored(),
            tail_bytes: core.raft.store().tail_bytes(),
            witness_records: core.witness.len(),
            witness_bytes: core.witness.bytes(),
            counters: core.counters,
            ..Status::default()
        };
        if let Some(leader) = &self.leader {
            leader.describe(core, &mut status);
        }
        status
    }
}
