//! One client's dealings with one shard.
//!
//! A write goes to the leader and the witnesses at once ([`sending`]), and is complete by whichever comes
//! first: its witnesses have recorded it, or a majority has its log entry ([`completing`]).
//!
//! Invariant: a session's writes to one key take effect in the order of their sequence numbers. Each names
//! the newest incomplete one before it, and none is ever abandoned, even after its caller has been told
//! that the outcome is unknown. Witnesses and recovery rely on this.

mod admission;
mod completing;
mod following;
mod hints;
mod pending;
mod requests;
mod seats;
mod sending;

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use foldhash::quality::FixedState;
use onetrip_commands::{Command, Key};
use smallvec::SmallVec;

use self::admission::Admission;
use self::completing::Progress;
use self::hints::Hints;
use self::pending::{Id, Kind, Pending};
use self::requests::Requests;
use self::sending::LastAnswer;
use crate::codec;
use crate::ids::{ClientId, Index, NodeId, Now, Region, Regions, RequestId, Seq, SessionId};
use crate::message::{Read, Request, ToReplica, View};
use crate::sabotage::{Break, broken};
use crate::settings::ClientSettings;

/// What a pending request is charged beyond its command.
const PENDING_OVERHEAD: usize = 384;

pub struct Outbox<T> {
    pub to_nodes: Vec<(NodeId, ToReplica)>,
    pub done: Vec<(T, Result<Completion, Failure>)>,
}

impl<T> Default for Outbox<T> {
    fn default() -> Self {
        Outbox { to_nodes: Vec::new(), done: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Completion {
    /// An encoded `Reply`.
    pub reply: Bytes,
    pub path: Path,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    Fast,
    Ordered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Not applied, and it never will be.
    TryAgain(&'static str),
    /// Applied or not, now or later.
    Unknown(&'static str),
}

/// A client has one of each for a shard (see [`crate::transaction::Sessions`]). They share its id, so their
/// sessions are born in even and odd milliseconds, and their reads are numbered apart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Plain = 0,
    Steps = 1,
}

impl Role {
    const FIRST_STEP_TICKET: u64 = 1 << 48;

    pub fn of_session(session: SessionId) -> Role {
        if session.born_ms.is_multiple_of(2) { Role::Plain } else { Role::Steps }
    }

    pub fn of_ticket(ticket: u64) -> Role {
        if ticket < Role::FIRST_STEP_TICKET { Role::Plain } else { Role::Steps }
    }
}

/// `T` is whatever the caller wants back with each result.
pub struct ShardClient<T> {
    settings: ClientSettings,
    region: Region,
    owners: Vec<NodeId>,
    view: Option<Arc<View>>,
    ask_for_view_at_us: u64,
    session: Session,
    /// Numbers run on across sessions, so one alone names a pending write.
    next_seq: Seq,
    next_ticket: u64,
    pending: Requests<T>,
    pending_bytes: usize,
    /// The current session's newest incomplete write on each key.
    newest_writes: HashMap<Key, Seq>,
    /// The incomplete read with no shadow, by a hash of stream and key. A collision costs a needless shadow.
    open_reads: HashMap<u64, u64>,
    /// Answered requests, by the index that completes them.
    awaiting_order: BTreeSet<(Index, Id)>,
    progress: Progress,
    hints: Hints,
    admission: Admission,
    last_answer: LastAnswer,
}

struct Session {
    id: SessionId,
    /// None until it is first written in, and again once the shard has refused it.
    last_write_us: Option<u64>,
    /// The shard refuses new sessions born before this. Once known it runs on with the ticks, as the shard's
    /// does, or a client whose clock is far behind would be refused again and again.
    horizon_ms: u64,
}

impl<T> ShardClient<T> {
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
            session: Session {
                id: SessionId { client, born_ms: role as u64 },
                last_write_us: None,
                horizon_ms: 0,
            },
            next_seq: 1,
            next_ticket: 1 + role as u64 * Role::FIRST_STEP_TICKET,
            pending: Requests::default(),
            pending_bytes: 0,
            newest_writes: HashMap::default(),
            open_reads: HashMap::default(),
            awaiting_order: BTreeSet::new(),
            progress: Progress::default(),
            admission: Admission::default(),
            last_answer: LastAnswer::default(),
        }
    }

    /// By region: the nodes to ask when the leader is unknown.
    pub fn set_owners(&mut self, owners: Vec<NodeId>) {
        self.owners = owners;
    }

    pub fn pending(&self) -> usize {
        self.pending.len()
    }

    pub fn pending_reads(&self) -> usize {
        self.pending.read_count()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.view.as_ref().map(|view| view.leader.node())
    }

    /// Commands of one `stream` that share a key take effect in the order in which they are submitted.
    pub fn submit(&mut self, now: Now, stream: u64, command: Command, token: T, out: &mut Outbox<T>) {
        if let Some(reason) =
            self.admission.refusal(&self.settings, now, stream, self.pending.len(), self.pending_bytes)
        {
            return out.done.push((token, Err(Failure::TryAgain(reason))));
        }
        self.submit_unrefused(now, stream, command, token, out);
    }

    /// For a caller that bounds its requests by itself.
    pub fn submit_unrefused(
        &mut self,
        now: Now,
        stream: u64,
        command: Command,
        token: T,
        out: &mut Outbox<T>,
    ) {
        if !self.open_reads.is_empty() && !broken(Break::NoShadowRead) {
            for key in &command.keys {
                if let Some(&ticket) = self.open_reads.get(&stream_key(stream, key)) {
                    self.shadow(now, ticket, out);
                }
            }
        }
        if command.read_only {
            self.begin_read(now, stream, command, token, out);
        } else {
            self.begin_write(now, stream, command, Some(token), None, out);
        }
    }

    /// A read leaves no trace, so if it had to be sent again it could see what was pipelined behind it. We
    /// log a copy of it for those commands to follow. Usually the plain read still answers first.
    fn shadow(&mut self, now: Now, ticket: u64, out: &mut Outbox<T>) {
        let pending = self.pending.get_mut(Id::Read(ticket)).expect("an open read is pending");
        let Kind::Read { read, stream, shadow } = &mut pending.kind else {
            unreachable!("tickets name reads")
        };
        *shadow = Some(self.next_seq);
        for key in &read.command.keys {
            self.open_reads.remove(&stream_key(*stream, key));
        }
        let (stream, command) = (*stream, read.command.clone());
        self.begin_write(now, stream, command, None, Some(ticket), out);
    }

    fn begin_read(&mut self, now: Now, stream: u64, command: Command, token: T, out: &mut Outbox<T>) {
        let ticket = self.next_ticket;
        self.next_ticket += 1;
        self.open_reads.extend(command.keys.iter().map(|key| (stream_key(stream, key), ticket)));
        let ((follows, began_at), bytes) = (self.read_follows(stream, &command), command.program.len());
        let read = Read { session: self.session.id, ticket, began_at, follows: follows.clone(), command };
        self.begin(
            now,
            Id::Read(ticket),
            (Kind::Read { read, stream, shadow: None }, bytes),
            follows,
            Some(token),
            out,
        );
    }

    fn begin_write(
        &mut self,
        now: Now,
        stream: u64,
        command: Command,
        token: Option<T>,
        shadow_of: Option<u64>,
        out: &mut Outbox<T>,
    ) {
        let id = RequestId { session: self.session_for_write(now), seq: self.next_seq };
        self.next_seq += 1;
        let follows = self.follows(&command);
        self.newest_writes.extend(command.keys.iter().map(|key| (key.clone(), id.seq)));
        let completed_below = self.oldest_write().unwrap_or(id.seq);
        let request = Request { id, completed_below, follows, region: self.region, command };
        let encoded = codec::encode(&request);
        let bytes = encoded.len();
        let kind = Kind::Write {
            session: id.session,
            stream,
            keys: request.command.keys,
            request: encoded,
            shadow_of,
        };
        self.begin(now, Id::Write(id.seq), (kind, bytes), request.follows, token, out);
    }

    fn begin(
        &mut self,
        now: Now,
        id: Id,
        (kind, bytes): (Kind, usize),
        follows: SmallVec<[Seq; 2]>,
        token: Option<T>,
        out: &mut Outbox<T>,
    ) {
        for &seq in &follows {
            self.pending
                .get_mut(Id::Write(seq))
                .expect("only incomplete writes are followed")
                .followers
                .push(id);
        }
        let pending = Pending {
            kind,
            token,
            follows,
            followers: SmallVec::new(),
            answer: None,
            confirmed: Default::default(),
            began_us: now.mono_us,
            sent_us: now.mono_us,
            asked: Regions::NONE,
            retries: 0,
            bytes: bytes + PENDING_OVERHEAD,
        };
        self.pending_bytes += pending.bytes;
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

    /// Starts a new session if the shard has refused the old one, or might soon forget it.
    fn session_for_write(&mut self, now: Now) -> SessionId {
        let is_idle =
            |last_us| now.mono_us > last_us + self.settings.rotate_idle_us && self.oldest_write().is_none();
        if self.session.last_write_us.is_none_or(is_idle) {
            let id = &mut self.session.id;
            let earliest_ms = now.wall_ms.max(self.session.horizon_ms).max(id.born_ms + 1);
            id.born_ms = earliest_ms + (earliest_ms ^ id.born_ms) % 2;
        }
        self.session.last_write_us = Some(now.mono_us);
        self.session.id
    }

    /// The refusal is committed, so each of the session's writes is either committed too or never will be.
    /// New writes need follow none of them.
    fn end_session(&mut self, session: SessionId, horizon_ms: u64) {
        self.session.horizon_ms = self.session.horizon_ms.max(horizon_ms);
        if session == self.session.id {
            self.session.last_write_us = None;
            self.newest_writes.clear();
        }
    }

    fn remove(&mut self, id: Id) -> Option<Box<Pending<T>>> {
        let pending = self.pending.remove(id)?;
        self.pending_bytes -= pending.bytes;
        match &pending.answer {
            Some((_, place)) => _ = self.awaiting_order.remove(&(place.index, id)),
            None => self.admission.note_ended_unanswered(pending.stream()),
        }
        match &pending.kind {
            Kind::Write { keys, .. } => {
                for key in keys {
                    if self.newest_writes.get(key).is_some_and(|&seq| Id::Write(seq) == id) {
                        self.newest_writes.remove(key);
                    }
                }
            }
            Kind::Read { read, stream, shadow: None } => {
                for key in &read.command.keys {
                    self.open_reads.remove(&stream_key(*stream, key));
                }
            }
            Kind::Read { .. } => {}
        }
        Some(pending)
    }
}

fn stream_key(stream: u64, key: &Key) -> u64 {
    FixedState::default().hash_one((stream, key))
}
