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
//! Load is therefore shed only before sending (`admission`).
//!
//! A *stream* is one connection of the caller's. Its commands on one tag take effect in order,
//! since each also follows the newest incomplete write of its [line](crate::line).

mod admission;
mod age;
mod answers;
mod completing;
mod deadlines;
mod following;
mod hints;
mod outcome;
mod owning;
mod pending;
mod readers;
mod requests;
mod role;
mod sending;
mod session;
#[cfg(test)]
mod tests;
mod voters;

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use onetrip_commands::transaction::Step;
use onetrip_commands::{Command, Key};
use smallvec::SmallVec;

use self::admission::Admission;
use self::age::HeardAge;
use self::answers::Answers;
use self::completing::Progress;
use self::deadlines::WriteDeadline;
use self::hints::Hints;
pub(crate) use self::outcome::TOO_MANY_LONG_READS;
pub use self::outcome::{Completion, Failure, Path, Refusal};
use self::pending::{Id, Kind, Pending, Waiter};
pub use self::readers::FIRST_READERS_STREAM;
pub(crate) use self::readers::ReadersPart;
pub(crate) use self::readers::is_readers;
pub(crate) use self::requests::Numbered;
use self::requests::Requests;
pub use self::role::Role;
pub(crate) use self::session::Session;
use self::voters::ByVoter;
use crate::deadline::NEVER_US;
use crate::forwarding::{ForwardId, ToGateway, ToOwner};
use crate::ids::{ClientId, Index, NodeId, Now, Region, Regions, RequestId, Seq, SessionId};
use crate::line::Line;
use crate::message::{Origin, Read, Request, ToReplica, View};
use crate::remote_clock::RemoteClock;
use crate::sabotage::{Break, broken};
use crate::settings::ClientSettings;

/// What a pending request is charged beyond its command.
const PENDING_OVERHEAD: usize = 384;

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
}

impl<T> Default for Outbox<T> {
    fn default() -> Self {
        Outbox {
            to_nodes: Vec::new(),
            to_owners: Vec::new(),
            to_gateways: Vec::new(),
            done: Vec::new(),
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
    readers: ReadersPart,
    /// The replies that have come for pending requests, and wait to be confirmed.
    held_reply_bytes: usize,
    /// The current session's newest incomplete write on each key.
    newest_writes: HashMap<Key, Seq>,
    /// The same in each line.
    line_ends: HashMap<Line, Seq>,
    /// The tickets of the incomplete reads that have no logged copy. Each is the last of its lines.
    open_reads: HashMap<Line, u64>,
    /// Answered requests, by the index that completes them.
    awaiting_order: BTreeSet<(Index, Id)>,
    progress: Progress,
    /// The highest ticket that each voter has confirmed in the view's term. Invariant: every
    /// pending read up to it has that voter in its `confirmed`.
    probed: ByVoter<u64>,
    hints: Hints,
    admission: Admission,
    answers: Answers,
    age: HeardAge,
    /// When the leader last said anything, or the pending requests began to wait for it.
    leader_heard_us: u64,
    /// The pending requests that gateways have forwarded.
    forwarded: HashSet<(ClientId, ForwardId)>,
    /// How many gateways share this session.
    gateways: usize,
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
            readers: ReadersPart::default(),
            held_reply_bytes: 0,
            newest_writes: HashMap::default(),
            line_ends: HashMap::default(),
            open_reads: HashMap::default(),
            awaiting_order: BTreeSet::new(),
            progress: Progress::default(),
            probed: Default::default(),
            admission: Admission::default(),
            answers: Answers::default(),
            age: HeardAge::default(),
            leader_heard_us: 0,
            forwarded: HashSet::default(),
            gateways: 1,
        }
    }

    pub(crate) fn settings(&self) -> &ClientSettings {
        &self.settings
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

    /// The [stamp](onetrip_commands::late) for a send under ONCE that was made no earlier than
    /// `sent_us`. `None` while the client has no recent word of the shard's age.
    pub fn stamp_ms(&mut self, sent_us: i64, grace_ms: u64) -> Option<u64> {
        self.age.stamp_ms(sent_us, grace_ms)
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
        match self.refusal(now, stream) {
            Some(why) => out.done.push((token, Err(why.into()))),
            None => self.submit_unrefused(now, stream, (command, deadline_us), token, out),
        }
    }

    fn refusal(&mut self, now: Now, stream: u64) -> Option<Refusal> {
        let (pending, bytes) =
            self.readers.against(stream, (self.pending.len(), self.pending_bytes));
        let (pending, bytes) = (pending.div_ceil(self.gateways), bytes / self.gateways);
        self.admission.refusal(&self.settings, now, stream, pending, bytes)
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
        self.log_open_reads(now, stream, &command, out);
        if command.read_only {
            self.begin_read(now, (stream, command), None, Waiter::Caller(token), out);
        } else {
            self.begin_write(now, (stream, command, deadline_us), None, Waiter::Caller(token), out);
        }
    }

    /// Logs the stream's incomplete reads of the command's tags, since the command must not
    /// overtake them.
    fn log_open_reads(&mut self, now: Now, stream: u64, command: &Command, out: &mut Outbox<T>) {
        if !self.open_reads.is_empty() && !broken(Break::PipelinedReadNotLogged) {
            for line in self.session.lines(stream, &command.keys) {
                if let Some(&ticket) = self.open_reads.get(&line) {
                    self.log_read(now, ticket, out);
                }
            }
        }
    }

    /// A read leaves no trace, so if it had to be sent again it could see what was pipelined behind
    /// it. We log a copy of it for those commands to follow. Usually the plain read still answers
    /// first.
    fn log_read(&mut self, now: Now, ticket: u64, out: &mut Outbox<T>) {
        let pending = self.pending.get_mut(Id::Read(ticket)).expect("an open read is pending");
        let Kind::Read { read, stream, logged_as } = &mut pending.kind else {
            unreachable!("tickets name reads")
        };
        assert!(logged_as.replace(self.next_seq).is_none(), "a read is logged once");
        for line in self.session.lines(*stream, &read.command.keys) {
            self.open_reads.remove(&line);
        }
        let (stream, command) = (*stream, read.command.clone());
        self.begin_write(now, (stream, command, NEVER_US), None, Waiter::Read(ticket), out);
    }

    fn begin_read(
        &mut self,
        now: Now,
        (stream, command): (u64, Command),
        origin: Option<Origin>,
        waiter: Waiter<T>,
        out: &mut Outbox<T>,
    ) {
        let ticket = self.next_ticket;
        self.next_ticket += 1;
        // A gateway logs its own reads when it must, since its next command may not come this way.
        if matches!(waiter, Waiter::Caller(_)) {
            let lines = self.session.lines(stream, &command.keys);
            self.open_reads.extend(lines.map(|line| (line, ticket)));
        }
        let (follows, _) = self.read_follows(stream, &command);
        let (began_at, bytes) = (self.next_seq, command.program.len());
        let (session, needs_other_shards) = (self.session.id(), Step::needs_other_shards(&command));
        let read = Read { session, ticket, began_at, follows: follows.clone(), origin, command };
        let kind = Kind::Read { read, stream, logged_as: None };
        self.begin(now, Id::Read(ticket), (kind, bytes, needs_other_shards), follows, waiter, out);
    }

    fn begin_write(
        &mut self,
        now: Now,
        (stream, command, deadline_us): (u64, Command, u64),
        origin: Option<Origin>,
        waiter: Waiter<T>,
        out: &mut Outbox<T>,
    ) {
        let (oldest, seq) = (self.oldest_write(), self.next_seq);
        let session = self.session.for_write(now, &self.settings, oldest.is_none());
        self.next_seq += 1;
        let (follows, has_passed) = match command.read_only {
            true => self.read_follows(stream, &command),
            false => (self.follows(stream, &command), false),
        };
        // Recovery replays a session in the order of its numbers.
        assert!(follows.iter().all(|&earlier| earlier < seq));
        // The key's next write must follow the reads that this one has passed. If that write
        // overtakes this one, the leader finds them in conflict.
        if !has_passed {
            self.newest_writes.extend(command.keys.iter().map(|key| (key.clone(), seq)));
        }
        self.line_ends.extend(self.session.lines(stream, &command.keys).map(|line| (line, seq)));
        let (id, completed_below) = (RequestId { session, seq }, oldest.unwrap_or(seq));
        let needs_other_shards = Step::needs_other_shards(&command);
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
        let encoded = request.encode();
        let (bytes, is_read) = (encoded.len(), request.command.read_only);
        let is_unwitnessed = Step::is_unwitnessed(&request.command);
        let keys = request.command.keys;
        let kind = Kind::Write {
            session,
            stream,
            keys,
            request: encoded,
            deadline,
            is_read,
            is_unwitnessed,
        };
        self.begin(
            now,
            Id::Write(seq),
            (kind, bytes, needs_other_shards),
            request.follows,
            waiter,
            out,
        );
    }

    fn begin(
        &mut self,
        now: Now,
        id: Id,
        (kind, bytes, needs_other_shards): (Kind, usize, bool),
        follows: SmallVec<[Seq; 2]>,
        waiter: Waiter<T>,
        out: &mut Outbox<T>,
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
        let pending = Pending {
            kind,
            waiter,
            follows,
            followers: SmallVec::new(),
            answer: None,
            confirmed: Default::default(),
            began_us: now.mono_us,
            sent_us: now.mono_us,
            asked: Regions::NONE,
            retries: 0,
            needs_other_shards,
            bytes: bytes + PENDING_OVERHEAD,
        };
        self.pending_bytes += pending.bytes;
        self.readers.add(pending.stream(), pending.bytes);
        self.admission.note_begun(pending.stream());
        self.pending.insert(id, pending);
        self.send(now, id, out);
    }

    fn oldest_write(&self) -> Option<Seq> {
        match self.pending.writes().next() {
            Some((Id::Write(seq), _)) => Some(seq),
            _ => None,
        }
    }

    /// The refusal is committed, so each of the session's writes is either committed too or never
    /// will be. New writes need follow none of them.
    fn end_session(&mut self, session: SessionId, horizon_ms: Option<u64>) {
        if self.session.end(session, horizon_ms) {
            self.newest_writes.clear();
            self.line_ends.clear();
        }
    }

    /// Takes a request out of every table that has it.
    fn remove(&mut self, id: Id) -> Option<Box<Pending<T>>> {
        let pending = self.pending.remove(id)?;
        self.pending_bytes -= pending.bytes;
        self.readers.remove(pending.stream(), pending.bytes);
        self.held_reply_bytes -=
            pending.answer.as_ref().map_or(0, |(result, _)| result.reply_bytes());
        match &pending.answer {
            Some((_, position)) => {
                position.awaited().for_each(|index| _ = self.awaiting_order.remove(&(index, id)))
            }
            None => self.admission.note_ended_unanswered(pending.stream()),
        }
        match &pending.kind {
            Kind::Write { keys, stream, .. } => {
                for line in self.session.lines(*stream, keys) {
                    if self.line_ends.get(&line).is_some_and(|&seq| Id::Write(seq) == id) {
                        self.line_ends.remove(&line);
                    }
                }
                for key in keys {
                    if self.newest_writes.get(key).is_some_and(|&seq| Id::Write(seq) == id) {
                        self.newest_writes.remove(key);
                    }
                }
            }
            Kind::Read { read, stream, logged_as: None }
                if matches!(pending.waiter, Waiter::Caller(_)) =>
            {
                for line in self.session.lines(*stream, &read.command.keys) {
                    self.open_reads.remove(&line);
                }
            }
            Kind::Read { .. } => {}
        }
        if self.pending.is_empty() {
            self.assert_idle();
        }
        Some(pending)
    }

    /// A leak in the counts would in time refuse every request, and one in the tables would make a
    /// new request wait for one that is gone.
    fn assert_idle(&self) {
        assert_eq!((self.pending_bytes, self.held_reply_bytes), (0, 0));
        assert!(self.newest_writes.is_empty() && self.open_reads.is_empty());
        assert!(self.line_ends.is_empty() && self.awaiting_order.is_empty());
    }
}
