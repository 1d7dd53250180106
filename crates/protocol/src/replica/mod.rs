//! One copy of one shard: a Raft member, a witness and, at times, the leader.
//!
//! A write reaches the [`witness`], which records it unless another session's write to the same key is
//! pending, and the [`leader`], which runs it and logs its effects. From there it takes the same road on
//! every replica: [`saving`] puts entries on disk and tells Raft and the clients; [`applying`] folds
//! committed entries into the [`State`], frees their witness records, and hands them to the store.

mod applying;
mod election;
mod head_start;
mod io;
mod leader;
mod log;
mod peers;
mod saving;
mod snapshot;
mod sponsoring;
mod succession;
mod terms;
mod witness;

use std::sync::Arc;

use raft::RawNode;

use self::applying::Checkpoints;
use self::election::Election;
use self::head_start::HeadStart;
pub use self::io::*;
use self::leader::Leader;
use self::log::Log;
use self::saving::{Reply, Saves};
use self::succession::Succession;
use self::witness::Witness;
use crate::codec;
use crate::ids::{ClientId, Now, ReplicaId, ShardId, Term};
use crate::message::{ClientBody, PeerBody, PeerMessage, Recipient, Request, ToClient, ToReplica, View};
use crate::sabotage::{Break, broken};
use crate::settings::ReplicaSettings;
use crate::state::State;

pub struct Replica {
    core: Core,
    /// Invariant: present exactly while Raft says that we lead and that term is on disk; new for each term.
    leader: Option<Leader>,
    election: Election,
    head_start: HeadStart,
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
            head_start: HeadStart::default(),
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

/// Widens a hash that is kept in 32 bits for a `HashTable`, which looks at both ends of its 64.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
