//! What the parts' unit tests share: a host for one replica that leads five regions.
//!
//! Nothing is committed until a test says so. Whole clusters are tested in the simulator.

use std::cell::Cell as Flag;
use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::{Cell, Cells, Command, Executor, Moment, Reply};

use super::Leader;
use crate::codec;
use crate::ids::{Index, Now, Region, Regions, ReplicaId, RequestId, Seq, SessionId, Term};
use crate::message::{Class, ClientBody, CommitRule, Execute, Read, Request, WriteResult};
use crate::replica::raft::Entry;
use crate::replica::{Context, Core, LogReader, Outbox, Replica, Saved, Store, Surroundings};
use crate::settings::ReplicaSettings;
use crate::state::State;

/// The term in which the replica leads.
pub const TERM: Term = 2;

/// The time at which both clocks have run for so long.
pub fn at(mono_us: u64) -> Now {
    Now { mono_us, wall_ms: 1_000_000 + mono_us / 1000, slept_us: 0 }
}

/// The first voter of a region. That of region 0 leads.
pub fn voter(region: Region) -> ReplicaId {
    ReplicaId::new(region.into(), region, 1)
}

/// Write `seq` of the one session that `client` has.
pub fn id(client: u64, seq: Seq) -> RequestId {
    RequestId { session: SessionId { client, born_ms: 1 }, seq }
}

/// A Redis command, as a client parses it at the start.
pub fn command(line: &str) -> Command {
    let words: Vec<_> = line.split(' ').collect();
    Command::parse(&words, Moment { now_ms: at(0).wall_ms, seed: 0 }).unwrap()
}

/// A write from region 0 that follows no other.
pub fn request(id: RequestId, line: &str) -> Request {
    let (follows, command) = (Default::default(), command(line));
    Request {
        id,
        completed_below: 0,
        follows,
        region: 0,
        origin: None,
        command,
        deadline: Default::default(),
    }
}

/// A store and a log with nothing in them.
#[derive(Default)]
pub struct Disk {
    cells: BTreeMap<Cell, Bytes>,
    /// Every read misses unless it may wait for the disk.
    pub is_cold: bool,
    may_read: Flag<bool>,
    missed: Flag<bool>,
}

impl Disk {
    fn note_read(&self) {
        self.missed.set(self.missed.get() || self.is_cold && !self.may_read.get());
    }
}

impl Cells for Disk {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.note_read();
        Cells::get(&self.cells, cell)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.note_read();
        self.cells.scan(from, until, visit);
    }
}

impl Store for Disk {
    fn allow_disk_reads(&self, allow: bool) {
        self.may_read.set(allow);
    }

    fn take_missed(&self) -> bool {
        self.missed.take()
    }

    fn has_missed(&self) -> bool {
        self.missed.get()
    }
}

impl LogReader for Disk {
    fn entries(&self, _: Index, _: Index, _: u64) -> Vec<Entry> {
        unreachable!("no entry has been stored")
    }

    fn entries_if_ready(&self, _: Index, _: Index, _: u64) -> Vec<Entry> {
        unreachable!("no entry has been stored")
    }
}

/// All that a part of the leader is handed.
pub struct Host {
    pub core: Core,
    pub now: Now,
    pub disk: Disk,
    pub surroundings: Surroundings,
    pub out: Outbox,
    pub executor: Executor,
}

impl Host {
    /// Raft has just made the replica the leader of a new shard.
    pub fn new() -> Host {
        Host::with_state(|_| {})
    }

    /// The same with a shard whose state `adjust` has changed.
    pub fn with_state(adjust: fn(&mut State)) -> Host {
        let voters: Vec<_> = (0..5).map(voter).collect();
        let mut state = State::initial(voters.clone());
        state.term = TERM;
        adjust(&mut state);
        let saved = Saved { state: Some(codec::encode(&state)), ..Saved::default() };
        let (settings, log) = (ReplicaSettings::new(5), Box::new(Disk::default()));
        let mut core = Replica::open(voter(0), 0, settings, saved, log, 0, at(0)).unwrap().core;
        core.standing.trust();
        let streaming: Vec<_> = state.members.all().map(|id| (id, state.index)).collect();
        core.raft.accept_handoff(TERM, state.index, &streaming);
        let owners = voters.iter().map(|id| id.node()).collect();
        let surroundings = Surroundings { owners, ..Surroundings::default() };
        let (disk, out, executor) = Default::default();
        Host { core, now: at(0), disk, surroundings, out, executor }
    }

    /// Takes one step of the replica.
    pub fn step<T>(&mut self, step: impl FnOnce(&mut Core, &mut Context) -> T) -> T {
        let Host { core, now, disk, surroundings, out, executor } = self;
        step(core, &mut Context { now: *now, store: disk, executor, surroundings, out })
    }

    /// Takes every entry that has been proposed for committed.
    pub fn commit(&mut self) {
        self.core.committed.index = self.core.raft.last_index();
    }
}

/// A whole leader in its host.
pub struct Leading {
    pub host: Host,
    pub leader: Leader,
}

/// A reply, with what would make it final.
pub type Answer = (Reply, CommitRule);

impl Leading {
    /// A leader that has just taken office.
    pub fn elected(mut host: Host) -> Leading {
        Leading { leader: host.step(|core, cx| Leader::elected(core, cx, None)), host }
    }

    /// The leader of a new shard, with its barrier committed.
    pub fn serving() -> Leading {
        let mut leading = Leading::elected(Host::new());
        leading.commit();
        leading
    }

    /// Calls one method of the leader, and returns the answers that it sent to clients.
    pub fn step(&mut self, step: impl FnOnce(&mut Leader, &mut Core, &mut Context)) -> Vec<Answer> {
        self.host.step(|core, cx| step(&mut self.leader, core, cx));
        let answers =
            self.host.out.to_clients.drain(..).filter_map(|(_, message)| match message.body {
                ClientBody::Executed { result, position, .. }
                | ClientBody::ReadValue { result, position, .. } => {
                    Some((result, position.commit_rule))
                }
                _ => None,
            });
        let decode = |result| match result {
            WriteResult::Reply(reply) => Reply::decode(&reply),
            other => Reply::error(format!("{other:?}")),
        };
        answers.map(|(result, commit_rule)| (decode(result), commit_rule)).collect()
    }

    /// Sends the leader a write.
    pub fn write(&mut self, request: Request) -> Vec<Answer> {
        let execute = Execute { view: self.leader.view().version, witnesses: Regions::all(3) };
        self.step(|leader, core, cx| leader.handle_write(core, cx, request, execute, Class::Plain))
    }

    /// Sends the leader a read by a client that has written nothing.
    pub fn read(&mut self, line: &str) -> Vec<Answer> {
        self.read_with(command(line))
    }

    /// The same with any command.
    pub fn read_with(&mut self, command: Command) -> Vec<Answer> {
        let (session, view) = (id(99, 0).session, self.leader.view().version);
        let follows = Default::default();
        let read = Read { session, ticket: 0, began_at: 0, follows, origin: None, command };
        self.step(|leader, core, cx| leader.handle_read(core, cx, read, view, Class::Plain))
    }

    /// Closes the open entry and commits it. Returns its index.
    pub fn commit(&mut self) -> Index {
        self.leader.shard.tail.close(&mut self.host.core, self.host.now);
        self.host.commit();
        self.host.core.committed.replayable = self.leader.shard.tail.state().replayable.clone();
        self.step(|leader, core, cx| leader.handle_committed(core, cx, Vec::new()));
        self.host.core.committed.index
    }
}
