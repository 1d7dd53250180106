//! Sends one client's requests to one shard, and decides when their replies are final.
//!
//! A write goes to the leader and the witnesses at once (`sending`). It is complete by whichever
//! comes first: its witnesses have recorded it, or a majority has its log entry (`completing`). A
//! read takes the leader's value while a majority confirms that the leader's term is still current.
//!
//! Witnesses refuse a write whose key another session has pending, but accept any number from one
//! session. That is safe because of this invariant: a session's writes to one key take effect in
//! the order of their sequence numbers. Each write names the newest incomplete one before it on
//! each of its keys (`following`), and the leader runs it only after those. None is ever abandoned:
//! once its deadline has passed (`deadlines`), it is sent again until the leader logs a refusal.
//!
//! A write that any witness has seen may be replayed, so it can never be reported as not applied.
//! Load is therefore shed only before a request begins (`admission`). After that it can only wait
//! for credit (`unsent`).
//!
//! A *stream* is one connection of the caller's. Its commands on one tag take effect in order,
//! since each also follows the newest incomplete write of its [line](crate::line).

mod admission;
mod advance_copies;
mod age;
mod answers;
mod completing;
mod deadlines;
mod encoder;
mod following;
mod hints;
mod holding;
mod newest;
mod outcome;
mod owning;
mod pending;
mod prefetching;
mod probing;
mod requests;
mod role;
mod sending;
mod session;
mod silence;
mod stuck_keys;
#[cfg(test)]
mod tests;
mod unsent;
mod users;
mod voters;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use foldhash::quality::RandomState;
use onetrip_commands::restore::Gate;
use onetrip_commands::transaction::Step;
use onetrip_commands::{Command, Key};
use smallvec::SmallVec;

#[doc(hidden)]
pub use self::admission::Admission;
pub use self::age::HeardAge;
use self::answers::Answers;
use self::completing::Progress;
pub(crate) use self::deadlines::LONGEST_MARGIN_US;
use self::deadlines::WriteDeadline;
use self::encoder::Encoder;
use self::following::Footprint;
use self::hints::Hints;
use self::holding::{HeldRequests, Hold};
use self::newest::Newest;
pub use self::outcome::TOO_MANY_LONG_READS;
pub use self::outcome::{Completion, Failure, Path, Refusal};
pub(crate) use self::owning::owners_stream;
use self::pending::{Id, Kind, Pending, Waiter};
use self::probing::Reserve;
pub(crate) use self::requests::Numbered;
use self::requests::Requests;
pub use self::role::Role;
pub(crate) use self::session::Session;
pub(crate) use self::stuck_keys::StuckKeys;
use self::unsent::Unsent;
pub(crate) use self::users::UsersParts;
pub(crate) use self::users::is_readers;
pub use self::users::{FIRST_READERS_STREAM, USER_SHIFT};
use self::voters::ByVoter;
use crate::credits::Lanes;
use crate::deadline::NEVER_US;
use crate::forwarding::{ForwardId, ToGateway, ToOwner};
use crate::ids::{
    ClientId, Index, MAX_REGIONS, NodeId, Now, Region, Regions, RequestId, Seq, SessionId,
};
use crate::memory::{Held, Part};
use crate::message::{Origin, Read, Request, ToReplica, View};
use crate::remote_clock::RemoteClock;
use crate::sabotage::{Break, broken};
use crate::settings::ClientSettings;
use crate::version::Version;

/// What a pending request is charged beyond its command.
const PENDING_OVERHEAD: usize = 384;
/// A write with so many keys and bytes is taken for part of a bulk load.
const IMPORT_KEYS: usize = 16;
const IMPORT_BYTES: usize = 8 << 10;

/// What the host must do after a call: send these messages, and give these results to their
/// callers.
pub struct Outbox<T> {
    /// For the shard's replica on each node.
    pub to_nodes: Vec<(NodeId, ToReplica)>,
    /// For the gateway of the node that owns the shard in this region.
    pub to_owners: Vec<(NodeId, ToOwner)>,
    /// For gateways that have forwarded requests to this one.
    pub to_gateways: Vec<(ClientId, ToGateway)>,
    /// Requests that have ended, each with the token that it was submitted with.
    pub done: Vec<(T, Result<Completion, Failure>)>,
    pub(crate) encoder: Encoder,
    /// The credit that all the sessions with this outbox share.
    pub(crate) lanes: Lanes,
}

impl<T> Default for Outbox<T> {
    fn default() -> Self {
        Outbox {
            to_nodes: Vec::new(),
            to_owners: Vec::new(),
            to_gateways: Vec::new(),
            done: Vec::new(),
            encoder: Encoder::default(),
            lanes: Lanes::default(),
        }
    }
}

/// One session with one shard. `T` is a token that the caller gets back with each result.
pub struct ShardClient<T> {
    settings: ClientSettings,
    region: Region,
    owners: Vec<NodeId>,
    /// The newest view heard of. Nothing is sent until there is one.
    view: Option<Arc<View>>,
    ask_for_view_at_us: u64,
    /// Invariant: it is the clock of the view's term.
    leader_clock: RemoteClock,
    /// A read's value overtook the view that it belongs to. The read is sent again once a newer
    /// view has come, or it would wait for its timer.
    has_dropped_read_value: bool,
    session: Session,
    /// Numbers run on across sessions, so one alone names a pending write.
    next_seq: Seq,
    next_ticket: u64,
    pending: Requests<T>,
    pending_bytes: usize,
    users: UsersParts,
    /// The replies that have come for pending requests, and wait to be confirmed.
    held_reply_bytes: usize,
    /// Its secret seed keeps users from making keys collide. No order depends on it.
    key_hasher: RandomState,
    /// The current session's newest write on each key.
    newest_writes: Newest,
    /// The same in each line.
    line_ends: Newest,
    /// The ticket of each line's newest read. While that is incomplete and has no logged copy, it
    /// is the last of its lines.
    open_reads: Newest,
    /// Answered requests, sorted by the index that completes them. Some may be complete already.
    awaiting_order: VecDeque<(Index, Id)>,
    progress: Progress,
    /// The highest ticket that each voter has confirmed in the view's term. Invariant: every
    /// pending read up to it has that voter in its `confirmed`.
    probed: ByVoter<u64>,
    reserve: Reserve,
    held: HeldRequests,
    /// The last request that was released had waited too long for an early run, or had its spoilt.
    are_early_runs_wasted: bool,
    /// The highest ticket whose probe each region has answered.
    heard: [u64; MAX_REGIONS],
    hints: Hints,
    admission: Admission,
    unsent: Unsent,
    stuck_keys: StuckKeys,
    answers: Answers,
    age: HeardAge,
    /// When the leader last said anything, or the pending requests began to wait for it.
    leader_heard_us: u64,
    /// The pending requests that gateways have forwarded.
    forwarded: HashSet<(ClientId, ForwardId)>,
    /// How many gateways share this session.
    gateways: usize,
    memory: Held,
}

impl<T> ShardClient<T> {
    /// A client in `region`. `owners` are the nodes that should hold the shard, by region.
    pub fn new(
        client: ClientId,
        role: Role,
        region: Region,
        owners: Vec<NodeId>,
        settings: ClientSettings,
    ) -> Self {
        ShardClient {
            hints: Hints::new(settings.hint_slots),
            settings,
            region,
            owners,
            view: None,
            ask_for_view_at_us: 0,
            leader_clock: RemoteClock::default(),
            has_dropped_read_value: false,
            session: Session::new(client, role),
            next_seq: 1,
            next_ticket: role.first_ticket(),
            pending: Requests::default(),
            pending_bytes: 0,
            users: UsersParts::default(),
            held_reply_bytes: 0,
            key_hasher: RandomState::default(),
            newest_writes: Newest::default(),
            line_ends: Newest::default(),
            open_reads: Newest::default(),
            awaiting_order: VecDeque::new(),
            reserve: Reserve::default(),
            held: HeldRequests::new(),
            are_early_runs_wasted: false,
            heard: Default::default(),
            progress: Progress::default(),
            probed: Default::default(),
            admission: Admission::default(),
            unsent: Unsent::default(),
            stuck_keys: StuckKeys::default(),
            answers: Answers::default(),
            age: HeardAge::default(),
            leader_heard_us: 0,
            forwarded: HashSet::default(),
            gateways: 1,
            memory: Held::new(Part::Requests, 0),
        }
    }

    /// Its settings, of which the cluster changes some.
    pub(crate) fn settings_mut(&mut self) -> &mut ClientSettings {
        &mut self.settings
    }

    /// By region: the nodes to ask when the leader is unknown.
    pub fn set_owners(&mut self, owners: Vec<NodeId>) {
        self.owners = owners;
    }

    /// How many requests are incomplete, including writes that their callers have given up on.
    pub fn pending(&self) -> usize {
        self.pending.len()
    }

    /// How many of those are reads.
    pub fn pending_reads(&self) -> usize {
        self.pending.read_count()
    }

    /// The node that leads the shard, as far as this client knows.
    pub fn leader(&self) -> Option<NodeId> {
        self.view.as_ref().map(|view| view.leader.node())
    }

    /// The nodes that may pass a message on to the leader. The previous release's cannot.
    pub(crate) fn possible_relays(&self) -> impl Iterator<Item = NodeId> {
        self.owners.iter().copied().filter(|_| self.settings.version.has(Version::V0_7))
    }

    /// The node that has the shard's voter in this client's region, as far as it knows.
    pub(crate) fn local_voter(&self) -> Option<NodeId> {
        Some(self.view.as_ref()?.voters.get(usize::from(self.region))?.node())
    }

    /// What it has heard of the shard's age.
    pub fn age(&mut self) -> &mut HeardAge {
        &mut self.age
    }

    /// Sends a command, or refuses it at once if the shard is overloaded. Commands of one `stream`
    /// that share a tag take effect in the order in which they are submitted. A write takes effect
    /// before `deadline_us` or never.
    pub fn submit(
        &mut self,
        now: Now,
        stream: u64,
        (command, deadline_us): (Command, u64),
        token: T,
        out: &mut Outbox<T>,
    ) {
        match self.refusal(now, stream, &command.keys) {
            Some(why) => out.done.push((token, Err(why.into()))),
            None => self.submit_unrefused(now, stream, (command, deadline_us), token, out),
        }
    }

    fn refusal(&mut self, now: Now, stream: u64, keys: &[Key]) -> Option<Refusal> {
        let (pending, bytes) = self.users.against(stream, (self.pending.len(), self.pending_bytes));
        let (pending, bytes) = (pending.div_ceil(self.gateways), bytes / self.gateways);
        let why = self.admission.refusal(&self.settings, now, pending, bytes)?;
        if why != Refusal::TooManyWaiting && !self.admission.serves_other_keys(now) {
            return Some(why);
        }
        self.stuck_keys.refresh(now, |stuck, began_by_us| {
            let old = self.pending.iter().filter(|(_, it)| it.began_us <= began_by_us);
            old.filter(|(_, it)| it.answer.is_none()).for_each(|(id, it)| match id {
                Id::Write(_) => stuck.add(it.write().keys()),
                Id::Read(_) => stuck.add(&it.read().command.keys),
            });
        });
        (!self.stuck_keys.let_pass(&self.settings, keys, (pending, bytes))).then_some(why)
    }

    /// As [`ShardClient::submit`], but never refuses. The caller must bound its requests by itself.
    pub fn submit_unrefused(
        &mut self,
        now: Now,
        stream: u64,
        (command, deadline_us): (Command, u64),
        token: T,
        out: &mut Outbox<T>,
    ) {
        let footprint = self.footprint(stream, &command.keys);
        self.log_open_reads(now, &footprint, out);
        let waiter = Waiter::Caller(token);
        if command.read_only {
            self.begin_read(now, (&footprint, command), None, waiter, out);
        } else {
            self.begin_write(now, (&footprint, &command, deadline_us), None, waiter, out);
        }
    }

    /// Logs the stream's incomplete reads of a command's tags, since the command must not overtake
    /// them.
    fn log_open_reads(&mut self, now: Now, footprint: &Footprint, out: &mut Outbox<T>) {
        for &line in footprint.lines.iter().filter(|_| !broken(Break::PipelinedReadNotLogged)) {
            if let Some(ticket) = self.open_read(line) {
                self.log_read(now, ticket, out);
            }
        }
    }

    /// A read leaves no trace, so if it had to be sent again it could see what was pipelined behind
    /// it. We log a copy of it for those commands to follow. Usually the plain read still answers
    /// first.
    fn log_read(&mut self, now: Now, ticket: u64, out: &mut Outbox<T>) {
        let pending = self.pending.get_mut(Id::Read(ticket)).expect("an open read is pending");
        let Kind::Read { logged_as, .. } = &mut pending.kind else {
            unreachable!("tickets name reads")
        };
        assert!(logged_as.replace(self.next_seq).is_none(), "a read is logged once");
        let read = pending.read();
        let (stream, waiter) = (pending.stream, Waiter::Read(ticket));
        let footprint = self.footprint(stream, &read.command.keys);
        self.begin_write(now, (&footprint, &read.command, NEVER_US), None, waiter, out);
    }

    fn begin_read(
        &mut self,
        now: Now,
        (footprint, command): (&Footprint, Command),
        origin: Option<Origin>,
        waiter: Waiter<T>,
        out: &mut Outbox<T>,
    ) {
        let ticket = self.next_ticket;
        self.next_ticket += 1;
        // A gateway logs its own reads when it must, since its next command may not come this way.
        if matches!(waiter, Waiter::Caller(_)) {
            let is_incomplete = |ticket| self.pending.get(Id::Read(ticket)).is_some();
            footprint.lines.iter().for_each(|&it| self.open_reads.set(it, ticket, is_incomplete));
        }
        let follows = self.follows(footprint);
        let (session, began_at) = (self.session.id(), self.next_seq);
        // One that follows a held write would wait in the leader.
        let may_run_early = Step::is_read(&command)
            && follows.is_empty()
            && origin.as_ref().is_none_or(|it| it.follows.is_empty());
        let read = Read { session, ticket, began_at, follows, origin, command };
        let request = out.encoder.encode(&read, read.command.program.len());
        let (id, kind) = (Id::Read(ticket), Kind::Read { logged_as: None, may_run_early });
        self.begin(now, id, (kind, request), (footprint, read.follows), waiter);
        self.send_request(now, id, out);
        // A read that is held has had its probes.
        if self.next_ticket == ticket + 1 {
            self.probe_for_new_ticket(out);
        }
    }

    fn begin_write(
        &mut self,
        now: Now,
        (footprint, command, deadline_us): (&Footprint, &Command, u64),
        origin: Option<Origin>,
        waiter: Waiter<T>,
        out: &mut Outbox<T>,
    ) {
        let hint = self.hints.get(&command.keys);
        let (oldest, seq) = (self.pending.oldest_write(), self.next_seq);
        let session = self.session.for_write(now, &self.settings, oldest.is_none());
        self.next_seq += 1;
        let follows = self.follows(footprint);
        // Recovery replays a session in the order of its numbers.
        assert!(follows.iter().all(|&earlier| earlier < seq));
        let is_incomplete = |seq| self.pending.has_write(seq);
        if !command.read_only {
            footprint.keys.iter().for_each(|&it| self.newest_writes.set(it, seq, is_incomplete));
        }
        footprint.lines.iter().for_each(|&it| self.line_ends.set(it, seq, is_incomplete));
        let (id, completed_below) = (RequestId { session, seq }, oldest.unwrap_or(seq));
        let deadline_us = if command.read_only { NEVER_US } else { deadline_us };
        let since_us = match waiter {
            // That gateway may have another timeout.
            Waiter::Gateway(gateway, _) if gateway != session.client => now.mono_us,
            _ => self.settings.sent_us(deadline_us),
        };
        let (deadline, region) =
            (WriteDeadline::new(now, (since_us, deadline_us), &self.leader_clock), self.region);
        let request = Request {
            id,
            completed_below,
            follows,
            region,
            origin,
            command,
            deadline: deadline.sent,
        };
        let encoded = out.encoder.encode(&request, command.program.len());
        let is_read = command.read_only;
        let is_unwitnessed = Step::is_unwitnessed(command) || Gate::is_bulk(command);
        let (id, announces_span) = (Id::Write(seq), !is_unwitnessed && command.announces_span());
        let is_import = command.keys.len() >= IMPORT_KEYS && encoded.len() >= IMPORT_BYTES;
        let kind =
            Kind::Write { deadline, hint, is_read, is_unwitnessed, announces_span, is_import };
        self.begin(now, id, (kind, encoded), (footprint, request.follows), waiter);
        self.send_request(now, id, out);
    }

    fn begin(
        &mut self,
        now: Now,
        id: Id,
        (kind, request): (Kind, Bytes),
        (&Footprint { stream, .. }, follows): (&Footprint, SmallVec<[Seq; 2]>),
        waiter: Waiter<T>,
    ) {
        if self.pending.is_empty() {
            self.leader_heard_us = now.mono_us;
        }
        for &seq in &follows {
            self.pending
                .get_mut(Id::Write(seq))
                .expect("only incomplete writes are followed")
                .followers
                .push(id);
        }
        let bytes = request.len() + PENDING_OVERHEAD;
        self.pending_bytes += bytes;
        self.users.add(stream, bytes);
        self.admission.note_begun();
        let pending = Pending {
            kind,
            request,
            is_shared: true,
            is_unsent: false,
            born_ms: self.session.id().born_ms,
            stream,
            waiter,
            follows,
            followers: SmallVec::new(),
            hold: Hold::Unneeded,
            answer: None,
            confirmed: Default::default(),
            began_us: now.mono_us,
            sent_us: now.mono_us,
            asked: Regions::NONE,
            first_view: Default::default(),
            retries: 0,
            bytes,
        };
        self.pending.insert(id, pending);
    }

    /// The refusal is committed, so each of the session's writes is either committed too or never
    /// will be. New writes need follow none of them.
    fn end_session(&mut self, session: SessionId, horizon_ms: Option<u64>) {
        if self.session.end(session, horizon_ms) {
            self.newest_writes.clear();
            self.line_ends.clear();
        }
    }

    /// Takes a request out of the queue and the counts. The other tables forget it later.
    fn remove(&mut self, id: Id) -> Option<Box<Pending<T>>> {
        let pending = self.pending.remove(id)?;
        self.pending_bytes -= pending.bytes;
        self.users.remove(pending.stream, pending.bytes);
        match &pending.answer {
            Some((result, _)) => self.held_reply_bytes -= result.reply_bytes(),
            None => self.admission.note_ended_unanswered(),
        }
        if self.pending.is_empty() {
            // A leak in the counts would in time refuse every request.
            assert_eq!((self.pending_bytes, self.held_reply_bytes), (0, 0));
        }
        Some(pending)
    }

    /// Gives back the memory that complete requests still take. Call this in each tick.
    fn tidy(&mut self) {
        self.memory.set(self.hints.bytes() + self.pending_bytes + self.held_reply_bytes);
        let is_complete = |&mut (_, id): &mut (Index, Id)| self.pending.get(id).is_none();
        while self.awaiting_order.pop_front_if(is_complete).is_some() {}
        while self.held.pop_front_if(is_complete).is_some() {}
        // While the log is stalled, one request that waits for it keeps all those behind it.
        if self.awaiting_order.len() > 4 * self.pending.len() {
            self.awaiting_order.retain_mut(|it| !is_complete(it));
        }
        if self.pending.is_empty() {
            self.newest_writes.clear();
            self.line_ends.clear();
            self.open_reads.clear();
            self.stuck_keys = StuckKeys::default();
        }
    }
}
