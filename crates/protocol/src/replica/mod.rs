//! One copy of one shard: a Raft member, a witness and, at times, the leader.
//!
//! A write reaches the [`witness`], which records it unless another session's write to the same key
//! is pending, and the [`leader`], which runs it and logs its effects. From there it takes the same
//! road on every replica: [`saving`] puts entries on disk and tells Raft and the clients;
//! [`applying`] folds committed entries into the [`State`], frees their witness records, and hands
//! them to the store.
//!
//! [`raft`] owns raft-rs, and lists our departures from Raft. The lead moves by an [`election`] or
//! a [`handoff`]. After a restart its disk may be an old copy, so it has no [`standing`] until a
//! [`roll_call`] lets it back in. [`io`] is the contract with the host, which is the server or
//! the simulator.

mod advance_copies;
mod applying;
mod arriving;
mod ballots;
mod caching;
mod detours;
mod election;
mod feed;
mod fencing;
mod handoff;
mod io;
mod leader;
mod local_reads;
mod lost;
mod members_note;
mod peers;
pub mod raft;
mod rebuilds;
mod references;
mod resuming;
mod retention;
mod roll_call;
mod saving;
mod silence;
mod slots;
mod snapshot;
mod standing;
mod vote_piggyback;
mod warm;
mod witness;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;

use self::advance_copies::AdvanceCopies;
use self::applying::Applier;
pub(crate) use self::arriving::Carried;
use self::ballots::Tally;
use self::election::Election;
use self::fencing::{Ended, GivenUp};
use self::handoff::Handoff;
pub use self::io::*;
use self::leader::HotCells;
pub(crate) use self::leader::Sought;
pub use self::leader::{CellNames, STANDBY_PARTS};
use self::leader::{Leader, Standby};
use self::local_reads::Holder;
pub use self::lost::Site;
pub use self::members_note::{LastChange, MembersNote};
use self::raft::{Log, Raft, Role};
use self::references::Held;
pub use self::resuming::Resumable;
use self::resuming::Resuming;
use self::retention::Retention;
use self::roll_call::RollCall;
use self::saving::Saves;
pub use self::snapshot::Grant;
use self::standing::Standing;
use self::vote_piggyback::VotePiggyback;
pub use self::warm::{Warm, Warmed};
use self::warm::{WarmId, WarmWork};
pub use self::witness::{
    Accepted, RecordStream, STAMP_TERM, StreamBatch, StreamIndex, StreamedRecord, StreamedRecords,
    split_stream,
};
use self::witness::{Refused, Witness};
use crate::calendar::is_too_old_to_record;
use crate::codec;
use crate::deadline::TermTime;
use crate::entry::Marker;
use crate::ids::{
    ClientId, Index, LeaderEpoch, MAX_REGIONS, NodeId, Now, ReplicaId, ShardId, Term,
};
use crate::lease;
use crate::message::{
    ClientBody, ListRecords, PeerBody, Recipient, RecordPage, RequestView, ToClient, ToReplica,
    View,
};
use crate::sabotage::{Break, broken};
use crate::settings::{LiveSettings, ReplicaSettings};
use crate::state::State;
use crate::tokens::Tokens;

/// A state machine with no IO. Its host calls the `handle_*` methods and [`Replica::tick`], then
/// [`Replica::flush`], and does what they have put in the [`Outbox`].
pub struct Replica {
    core: Core,
    /// Invariant: it is present exactly while Raft says that we lead and that term is on disk. Each
    /// [`LeaderEpoch`] gets a new one.
    leader: Option<Box<Leader>>,
    election: Election,
    tally: Tally,
    roll_call: RollCall,
    resuming: Resuming,
    vote_piggyback: VotePiggyback,
    advance_copies: AdvanceCopies,
    handoff: Handoff,
    held: Held,
    holder: Holder,
    saves: Saves,
    applier: Applier,
    retention: Retention,
    hot_cells: HotCells,
    /// The highest commit index that a leader has told us. It may be beyond our log, and only tells
    /// how far behind we are.
    leader_commit: Index,
    /// When the leader may next be told that the change feed reads from us.
    hurry_at_us: u64,
}

/// The parts that a replica has in every role.
struct Core {
    id: ReplicaId,
    shard: ShardId,
    settings: ReplicaSettings,
    raft: Raft,
    standing: Standing,
    /// The nodes whose replicas were mute when last heard. They are up, but of no use to a leader.
    mute_peers: BTreeSet<NodeId>,
    /// By region: until when its replica counts as waiting to be let back in, since it has called.
    calls_until_us: [u64; MAX_REGIONS],
    /// The voters that were lost in the last election that this run has won.
    lost_voters: BTreeSet<ReplicaId>,
    ended: Ended,
    /// Where the log ended when the disk was last in the hands of a sure run. Until this run is
    /// sure, the witness has no later records, however far the log is caught up.
    records_as_of: (Term, Index),
    given_up: Option<GivenUp>,
    /// When this replica last [resumed](resuming), or helped another to.
    resumed_us: Option<u64>,
    /// The state as of the last committed entry that is on our disk.
    committed: State,
    witness: Witness,
    refused: Refused,
    tokens: Tokens,
    counters: Counters,
    /// See [`Surroundings::cache_bytes`]. It is as of the last tick.
    cache_bytes: Option<usize>,
    /// It is empty while this replica leads.
    standby: Standby,
    /// How far [`Core::clock`] is ahead of the monotonic clock. It changes only with a handoff.
    clock_offset_ms: i64,
    /// The rounds of erasure that have begun since it last walked the whole expiry index as leader.
    unswept_rounds: u32,
}

impl Core {
    fn term(&self) -> Term {
        self.raft.term()
    }

    /// While this replica leads: the time by which its term's deadlines go.
    fn clock(&self, now: Now) -> TermTime {
        let ms = (now.mono_us / 1000).saturating_add_signed(self.clock_offset_ms);
        TermTime { term: self.term(), ms }
    }

    /// While this replica leads: the time by which a write that runs now is sure to be seen. It
    /// must not run unless its deadline is later.
    fn deadline_clock(&self, now: Now) -> TermTime {
        match self.raft.has_holders() && !broken(Break::DeadlineIgnoresLeases) {
            true => lease::unseen_until(self.clock(now)),
            false => self.clock(now),
        }
    }

    fn tell_client(&self, cx: &mut Context, client: ClientId, body: ClientBody) {
        cx.out.to_clients.push((client, ToClient { from: self.id, body }));
    }

    fn tell_peer(&self, cx: &mut Context, to: ReplicaId, body: PeerBody) {
        self.tell(cx, Recipient::Replica(to), body);
    }

    /// Sends `body` to every other node that has, or should have, a replica of the shard.
    fn tell_all(&self, cx: &mut Context, body: PeerBody) {
        let members = self.committed.members.all().map(ReplicaId::node);
        let mut nodes: Vec<_> = members.chain(cx.surroundings.owners.iter().copied()).collect();
        nodes.sort_unstable();
        nodes.dedup();
        for node in nodes.into_iter().filter(|&node| node != self.id.node()) {
            self.tell(cx, Recipient::Node(node), body.clone());
        }
    }

    /// Whether it has forgotten nothing that matters, even if it started on an old disk.
    fn is_sure(&self) -> bool {
        self.standing.is_sure(&self.committed)
    }

    /// A page of the list of our witness's records. `readmission` is the entry that has last
    /// readmitted us in their term. A disk from before it may hold a rival of a write that a later
    /// run has recorded, and holds nothing that a completed write still needs.
    fn list_records(&self, question: ListRecords, readmission: Option<Index>) -> RecordPage {
        let (ListRecords { of_term, after, wanted, .. }, is_sure) = (question, self.is_sure());
        let is_earlier_run = readmission.is_some_and(|it| self.records_as_of < (of_term, it));
        let (records, more) = match is_earlier_run && !is_sure && !broken(Break::ListEarlierRun) {
            true => (Vec::new(), false),
            false => self.witness.list(of_term, after, self.settings.page_ids(wanted)),
        };
        RecordPage { after, records, more, is_sure }
    }

    fn report(&self, cx: &mut Context, milestone: Milestone) {
        cx.out.tasks.push(Task::Report(self.term(), milestone));
    }

    /// False for a joining replica until its first snapshot. Until then it serves no client.
    fn has_state(&self) -> bool {
        self.committed.index > 0
    }

    /// Whether Raft still has us as the leader of `epoch`'s term.
    fn leads(&self, epoch: LeaderEpoch) -> bool {
        self.raft.role() == Role::Leader && self.term() == epoch.term
    }

    fn known_leader(&self) -> Option<ReplicaId> {
        self.raft.known_leader()
    }
}

impl Replica {
    /// Starts as a follower, from what the host found on disk, which is doubted unless the host
    /// calls [`Replica::trust`]. `seed` is the replica's only source of randomness, and must differ
    /// from that of every earlier run.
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
        let raft = Raft::open(id, &settings, log)?;
        let witness =
            Witness::open(saved.records, saved.streamed, &committed, &settings, seed, now)?;
        let tokens = Tokens::new(saved.tokens, &committed.tokens);
        let mut standing = Standing::new(seed);
        // A minority of one region is none, so its disks are promised to be current.
        if settings.regions == 1 || broken(Break::TrustEveryDisk) {
            standing.trust();
        }
        let core = Core {
            id,
            shard,
            settings,
            records_as_of: witness.stamp().unwrap_or(raft.log_end()),
            raft,
            standing,
            mute_peers: BTreeSet::new(),
            calls_until_us: [0; _],
            lost_voters: BTreeSet::new(),
            ended: Ended::default(),
            given_up: None,
            resumed_us: None,
            committed,
            witness,
            refused: Refused::default(),
            tokens,
            counters: Counters::default(),
            cache_bytes: None,
            standby: Standby::default(),
            clock_offset_ms: 0,
            unswept_rounds: 0,
        };
        Ok(Replica {
            election: Election::new(&core, seed, now),
            tally: Tally::default(),
            roll_call: RollCall::default(),
            resuming: Resuming::open(&core, now),
            vote_piggyback: VotePiggyback::default(),
            advance_copies: AdvanceCopies::default(),
            handoff: Handoff::open(&core),
            held: Held::default(),
            holder: Holder::default(),
            saves: Saves::new(core.term()),
            applier: Applier::default(),
            retention: Retention::default(),
            hot_cells: HotCells::new(saved.hot_cells, now.mono_us, seed),
            leader_commit: 0,
            hurry_at_us: 0,
            leader: None,
            core,
        })
    }

    /// The disk is no old copy: this process has drawn the replica's id or the disk's, or the
    /// operator says so.
    pub fn trust(&mut self) {
        self.core.standing.trust();
    }

    /// Takes up the cluster's settings.
    pub fn follow(&mut self, live: &LiveSettings) {
        self.core.settings.follow(live);
    }

    /// This replica's Raft id.
    pub fn id(&self) -> ReplicaId {
        self.core.id
    }

    /// What clients need to know of the shard. `None` unless this replica leads.
    pub fn view(&self) -> Option<Arc<View>> {
        self.leader.as_ref().map(|leader| leader.view().clone())
    }

    /// `None` unless this replica leads. If two calls give the same epoch, it led all the time in
    /// between.
    pub fn leader_epoch(&self) -> Option<LeaderEpoch> {
        self.leader.as_deref().map(Leader::epoch)
    }

    /// Acts on a client's message. One that is malformed, or speaks for another client, is dropped.
    pub(crate) fn handle_client(
        &mut self,
        cx: &mut Context,
        from: ClientId,
        message: ToReplica<&[u8]>,
        carried: &mut Carried,
    ) {
        let core = &mut self.core;
        if !core.has_state() {
            return;
        }
        let (message, class) = message.split_class();
        match message {
            ToReplica::ReadersWrite { .. } | ToReplica::ReadersRead { .. } => {
                unreachable!("the class has been split off")
            }
            ToReplica::Write { request: bytes, record, execute } => {
                let Carried::Write(request) = carried else { return };
                if !request.is_well_formed() {
                    return;
                }
                if record {
                    self.record(cx, request, bytes);
                } else if execute.is_none() && request.deadline.allows_fast_path(core.term()) {
                    core.refused.keep(&core.settings, core.term(), request.id, bytes);
                }
                match (execute, &mut self.leader) {
                    (Some(execute), Some(leader)) => {
                        leader.handle_write(&mut self.core, cx, (&*request).into(), execute, class)
                    }
                    (Some(_), None) => {
                        let request = Bytes::copy_from_slice(bytes);
                        let write = ToReplica::Write { request, record: false, execute };
                        self.forward_to_transferee(cx, from, write, class)
                    }
                    (None, _) => {}
                }
            }
            ToReplica::Read { read, view } => {
                let Some(leader) = &mut self.leader else {
                    let read = ToReplica::Read { read: read.to_vec().into(), view };
                    return self.forward_to_transferee(cx, from, read, class);
                };
                if let Carried::Read(read) = std::mem::replace(carried, Carried::Nothing) {
                    leader.handle_read(core, cx, read, view, class)
                }
            }
            ToReplica::Probe { ticket } => {
                // It may have forgotten a later term. Its answer then only releases held requests.
                let is_sure = core.is_sure() || broken(Break::DoubtedConfirmsReads);
                let term = if is_sure { core.term() } else { 0 };
                core.tell_client(cx, from, ClientBody::Probed { ticket, term });
            }
            // The worker takes these, and passes on whole writes.
            ToReplica::Script { .. } | ToReplica::AbridgedWrite { .. } => {}
            ToReplica::AskCredit(_) => {}
            ToReplica::LocalReads { ticket, commands, sent } => {
                self.holder.handle_reads(core, cx, (from, ticket), sent, commands)
            }
            ToReplica::Complete(write) => self.holder.handle_complete(core, cx, from, write),
            ToReplica::ForLeader { message } => {
                if let Some(leader) = core.known_leader().filter(|&leader| leader != core.id) {
                    let message = Bytes::copy_from_slice(message);
                    core.tell_peer(cx, leader, PeerBody::FromClient { client: from, message });
                }
            }
            ToReplica::ForCandidate { campaign, message } => {
                self.handle_advance_copy(cx, from, campaign, message)
            }
            ToReplica::AskView => {
                if let Some(leader) = &mut self.leader {
                    leader.handle_ask_view(core, cx, from);
                }
            }
            ToReplica::AskAge => {
                if let Some(leader) = &self.leader {
                    leader.handle_ask_age(core, cx, from);
                }
            }
        }
    }

    /// The witness's part in a write. A refusal is not sent: the write then completes by the
    /// ordered path, for which the client is waiting anyway.
    fn record(&mut self, cx: &mut Context, request: &RequestView, bytes: &[u8]) {
        let core = &mut self.core;
        let (id, term) = (request.id, core.term());
        // Nothing would ever drop the record of a request that is already committed.
        if !core.committed.is_new(id) {
            return;
        }
        // Each term's records must come from one run, which is sure. A term that has no leader yet
        // may turn out to be the one that welcomes our next run, whose disk may lack the record.
        let is_led = core.standing.led_term == term || broken(Break::RecordWithoutLeader);
        if !(core.is_sure() && is_led || broken(Break::DoubtedRecords)) {
            // Others record it until they hear of our campaign, and will then list it.
            let led_term = core.standing.led_term;
            if core.raft.role() == Role::Candidate && request.deadline.allows_fast_path(led_term) {
                core.refused.keep(&core.settings, led_term, id, bytes);
            }
            return;
        }
        let is_beside_leader = || {
            core.known_leader().is_none_or(|it| it.region() == request.region)
                && !broken(Break::OldWriteBesideLeaderIsRecorded)
        };
        if is_too_old_to_record(&request.command, is_beside_leader, cx.now) {
            return;
        }
        // Its client would count this record for the write with another deadline.
        let is_term_ignored = broken(Break::RecordWithoutLeader) || broken(Break::MixTerms);
        if !request.deadline.allows_fast_path(term) && !is_term_ignored {
            return;
        }
        if !core.witness.admits(id.session, &core.committed) {
            core.counters.witness_full += 1;
            return;
        }
        let is_hasty =
            broken(Break::AcceptRepeatBeforeSync) && core.witness.body_of_term(term, id).is_some();
        let record = StreamedRecord { shard: core.shard, replica: core.id, term, body: bytes };
        match core.witness.record(&record, (id, request.keys()), &mut cx.out.stream, cx.now) {
            Ok(()) => {
                core.counters.witness_accepts += 1;
                if is_hasty || broken(Break::AcceptBeforeSync) {
                    let accepted = ClientBody::Recorded { id: id.into(), count: 1, term };
                    return core.tell_client(cx, id.session.client, accepted);
                }
                // A repeat waits too: its first copy may not be on disk yet.
                cx.out.stream.accept_when_synced(Accepted::new(&record, id));
            }
            Err(witness::Refusal::Conflict) => {
                core.counters.witness_conflicts += 1;
                core.refused.keep(&core.settings, term, id, bytes);
            }
            Err(witness::Refusal::Full) => core.counters.witness_full += 1,
        }
    }

    /// Runs the timers. Call it every [`TICK_US`](crate::settings::TICK_US).
    pub fn tick(&mut self, cx: &mut Context) {
        self.tick_cache(cx);
        if let Some(memory) = cx.surroundings.memory {
            self.core.settings.set_memory(memory);
            self.core.witness.max_bytes = memory.witness_bytes;
        }
        self.core.ended.tick(cx, self.core.id.node());
        self.handoff.tick(&self.core, cx.now);
        self.election.tick(&mut self.core, cx);
        self.send_ballots(cx, None);
        self.follow_raft_role(cx);
        if self.leader.as_deref().and_then(Leader::handoff).is_some_and(|it| it.is_overdue(cx.now))
        {
            self.yield_to_transferee(cx);
        }
        if let Some(leader) = &mut self.leader {
            leader.tick(&mut self.core, cx);
        }
        if self.leader.as_mut().is_some_and(|leader| leader.must_resign(&self.core, cx)) {
            self.stop_leading(cx);
            self.core.report(cx, Milestone::Resigned);
            self.core.raft.step_down();
        }
        self.advance_copies.tick(&self.core);
        self.tick_roll_call(cx);
        self.tick_resuming(cx);
        self.offer_orphans(cx);
        self.tick_holder(cx);
        self.saves.is_release_due = true;
        self.tick_retention(cx);
    }

    /// Tells the leader of our witness's old records, so that it runs their writes.
    ///
    /// A record whose client died before reaching the leader would block its keys for ever.
    fn offer_orphans(&mut self, cx: &mut Context) {
        let core = &mut self.core;
        let mut ids = core.witness.orphans(core.term(), cx.now, core.settings.orphan_after_us);
        // No entry will free the record of a write that was never logged, and that its session has
        // gone past.
        ids.extract_if(.., |id| !core.committed.is_new(*id))
            .for_each(|id| core.witness.drop_request(id));
        if broken(Break::DropOnTimer) {
            return ids.into_iter().for_each(|id| core.witness.drop_request(id));
        }
        if !ids.is_empty() {
            self.tell_leader(cx, PeerBody::Orphans { ids });
        }
    }

    /// The leader may be this replica. If none is known, nobody is told.
    fn tell_leader(&mut self, cx: &mut Context, body: PeerBody) {
        let core = &mut self.core;
        match (&mut self.leader, core.known_leader()) {
            (Some(leader), _) => leader.handle_peer(core, cx, core.id, body),
            (None, Some(leader)) => core.tell_peer(cx, leader, body),
            (None, None) => {}
        }
    }

    /// Logs `marker`, which every replica then passes to its host. False unless this one leads and
    /// can log.
    pub fn log_marker(&mut self, cx: &mut Context, marker: Marker) -> bool {
        self.leader.as_mut().is_some_and(|leader| leader.log_marker(&mut self.core, cx, marker))
    }

    /// Turns all that the steps since the last call have set in motion into messages and tasks.
    pub fn flush(&mut self, cx: &mut Context) {
        self.release_appends(cx);
        // A deposed leader must log nothing and answer nobody.
        assert!(self.leader_epoch().is_none_or(|epoch| self.core.leads(epoch)));
        if let Some(leader) = &mut self.leader {
            leader.work(&mut self.core, cx);
        }
        self.send_grants(cx);
        // Applying entries may make the leader log more, so this goes on until Raft has no work.
        loop {
            self.roll_call.welcome_if_due(&self.core, cx);
            if let Some(leader) = &mut self.leader {
                leader.flush(&mut self.core, cx);
            }
            if !self.save_and_apply(cx) {
                break;
            }
        }
        self.forward_waiting_requests(cx);
        self.applier.flush(&mut self.core, cx);
        self.holder.flush(&self.core, cx);
    }

    /// When `flush` has work to do even without further input.
    pub fn flush_due_us(&self) -> Option<u64> {
        self.leader.as_ref().map_or(self.held.due_us(), |leader| leader.flush_due_us(&self.core))
    }

    /// The replica's condition now.
    pub fn status(&self) -> Status {
        let core = &self.core;
        let mut status = Status {
            term: core.term(),
            leader: core.known_leader(),
            is_voter: core.raft.is_voter(),
            is_doubted: !core.is_sure(),
            barred: core.known_leader().map_or_else(|| core.last_fence().barred, |_| Vec::new()),
            excused: core.committed.fence.excused.len(),
            could_resume: resuming::could_resume(core),
            resumable: Resumable::of(core),
            is_behind: core.raft.is_voter()
                && (core.raft.last_index() < self.leader_commit || !core.is_sure()),
            voters: core.committed.members.voters.clone(),
            outgoing: core.committed.members.outgoing.clone(),
            learners: core.committed.members.learners.clone(),
            last_index: core.raft.last_index(),
            committed: core.committed.index,
            stored: core.raft.log().stored(),
            tail_bytes: core.raft.log().tail_bytes(),
            witness_records: core.witness.len(),
            witness_bytes: core.witness.bytes(),
            has_tokens: !core.committed.tokens.is_empty(),
            token_index_bytes: core.tokens.index.bytes(),
            cache_bytes: core.standby.bytes(),
            counters: core.counters,
            ..Status::default()
        };
        if let Some(leader) = &self.leader {
            leader.describe(core, &mut status);
        }
        status
    }
}
