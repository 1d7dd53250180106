//! Offers reads to the replica of the client's own region, which may hold a [lease](crate::lease).
//!
//! The client does not know where a tag is at home, so it offers every read that a holder could
//! answer. Those that the holder declines are handed back, and go to the leader as usual.
//!
//! Invariant: the reads that are kept here are the newest commands of their [line](crate::line).
//! Any other command first takes them out and sends them to the leader, so no write ever waits
//! here. A line has one question under way at a time, and replies count only if the line's earlier
//! commands were complete when it was asked. So the line takes effect in order.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use foldhash::HashMap;
use onetrip_commands::Command;

use crate::client::{Completion, Outbox, Path};
use crate::codec;
use crate::ids::{ClientId, NodeId, Now};
use crate::lease::{ClockReading, LONGEST_WAIT_US, LocalAnswer, RENEW_EVERY_US, tag_read_by};
use crate::line::Line;
use crate::message::ToReplica;
use crate::sabotage::{Break, broken};

/// A line that gets no reply for this long goes to the leader.
const PATIENCE_US: u64 = LONGEST_WAIT_US + 150_000;
/// Further reads go to the leader once this much is kept here.
const MOST_BYTES: usize = 4 << 20;
/// A question takes no further read once it has this much.
const QUESTION_BYTES: usize = 64 << 10;
/// What a read is charged beyond its program and its keys.
const READ_OVERHEAD: usize = 256;

/// One client's reads of one shard that may yet be answered in its region.
pub struct LocalReads<T> {
    client: ClientId,
    /// The replica has said that it has a lease, and has answered ever since.
    has_lease: bool,
    /// When to ask next whether it has one.
    inquire_at_us: u64,
    /// Each line's reads. They get a new number after each answer, which is their next ticket.
    queues: BTreeMap<u64, Queue<T>>,
    numbers: HashMap<Line, u64>,
    last_number: u64,
    /// The queues that have no question under way. Some may have gone since.
    unasked: Vec<u64>,
    count: usize,
    bytes: usize,
}

/// A caller's read.
pub struct Read<T> {
    pub stream: u64,
    pub command: Command,
    pub token: T,
}

struct Queue<T> {
    line: Line,
    /// Oldest first, and never empty.
    reads: VecDeque<Read<T>>,
    stage: Stage,
    /// When it began, or last had a reply.
    since_us: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unasked,
    Asked,
    /// It was asked behind an incomplete command, only to learn whether waiting is of any use.
    AskedEarly,
    /// The holder reads the tag, and is asked again once the earlier commands are complete.
    Behind,
}

/// The ticket of a question that only asks whether there is a lease.
const INQUIRY: u64 = 0;

fn cost(command: &Command) -> usize {
    let key_bytes: usize = command.keys.iter().map(|key| key.as_bytes().len()).sum();
    READ_OVERHEAD + command.program.len() + key_bytes
}

impl<T> LocalReads<T> {
    /// Those of a client that has yet to hear of a lease.
    pub fn new(client: ClientId) -> Self {
        LocalReads {
            client,
            has_lease: false,
            inquire_at_us: 0,
            queues: BTreeMap::new(),
            numbers: HashMap::default(),
            last_number: INQUIRY,
            unasked: Vec::new(),
            count: 0,
            bytes: 0,
        }
    }

    /// How many reads are kept here.
    pub fn pending(&self) -> usize {
        self.count
    }

    /// Whether a read of that line is.
    pub fn is_busy(&self, line: Line) -> bool {
        self.numbers.contains_key(&line)
    }

    /// Whether the region's replica is known to hold a lease.
    pub fn has_lease(&self) -> bool {
        self.has_lease
    }

    /// Whether `command` should be offered to the holder.
    pub fn wants(&self, command: &Command) -> bool {
        self.has_lease && self.bytes < MOST_BYTES && tag_read_by(command).is_some()
    }

    /// Takes a read that it [wants](LocalReads::wants).
    pub fn push(&mut self, now: Now, read: Read<T>) {
        let line = Line::of(read.stream, &read.command.keys[0]);
        self.count += 1;
        self.bytes += cost(&read.command);
        match self.numbers.get(&line).and_then(|number| self.queues.get_mut(number)) {
            Some(queue) => queue.reads.push_back(read),
            None => {
                let (reads, since_us) = ([read].into(), now.mono_us);
                self.insert(Queue { line, reads, stage: Stage::Unasked, since_us });
            }
        }
    }

    fn insert(&mut self, queue: Queue<T>) {
        self.last_number += 1;
        self.numbers.insert(queue.line, self.last_number);
        self.queues.insert(self.last_number, queue);
        self.unasked.push(self.last_number);
    }

    fn remove(&mut self, number: u64) -> Option<Queue<T>> {
        self.queues.remove(&number).inspect(|queue| _ = self.numbers.remove(&queue.line))
    }

    fn uncount(&mut self, read: &Read<T>) {
        self.count -= 1;
        self.bytes -= cost(&read.command);
    }

    fn hand_back(&mut self, queue: Option<Queue<T>>) -> VecDeque<Read<T>> {
        let reads = queue.map(|queue| queue.reads).unwrap_or_default();
        reads.iter().for_each(|read| self.uncount(read));
        reads
    }

    /// Hands back the reads of `line`, for the leader. A later answer to them is ignored.
    pub fn take_line(&mut self, line: Line) -> VecDeque<Read<T>> {
        let queue = self.numbers.get(&line).copied().and_then(|number| self.remove(number));
        self.hand_back(queue)
    }

    /// Whether [`LocalReads::ask`] may have something to send.
    pub fn has_unasked(&self) -> bool {
        !self.unasked.is_empty()
    }

    /// Sends `node` the questions that are due. `is_busy` says whether a line has an incomplete
    /// command elsewhere.
    pub fn ask(
        &mut self,
        now: Now,
        node: NodeId,
        is_busy: impl Fn(Line) -> bool,
        out: &mut Outbox<T>,
    ) {
        let sent = ClockReading::new(self.client, now);
        self.unasked.retain(|&ticket| {
            let Some(queue) = self.queues.get_mut(&ticket) else { return false };
            queue.stage = match is_busy(queue.line) && !broken(Break::LocalReadOvertakes) {
                true if queue.stage == Stage::Behind => return true,
                true => Stage::AskedEarly,
                false => Stage::Asked,
            };
            let mut bytes = 0;
            let commands = queue.reads.iter().map(|read| &read.command).take_while(|command| {
                let had_room = bytes < QUESTION_BYTES;
                bytes += cost(command);
                had_room
            });
            out.to_nodes.push((node, question(ticket, &Vec::from_iter(commands), sent)));
            false
        });
    }

    /// Takes the holder's answer, and hands back the reads that must go to the leader.
    pub fn handle(
        &mut self,
        now: Now,
        ticket: u64,
        answer: LocalAnswer,
        out: &mut Outbox<T>,
    ) -> VecDeque<Read<T>> {
        self.has_lease = answer != LocalAnswer::NoLease;
        match (self.remove(ticket), answer) {
            (Some(queue), LocalAnswer::Replies(replies)) => {
                self.take_replies(now, queue, replies, out);
                VecDeque::new()
            }
            (queue, _) => self.hand_back(queue),
        }
    }

    fn take_replies(
        &mut self,
        now: Now,
        mut queue: Queue<T>,
        replies: Vec<Bytes>,
        out: &mut Outbox<T>,
    ) {
        if queue.stage != Stage::Asked {
            return self.insert(Queue { stage: Stage::Behind, ..queue });
        }
        let count = replies.len().min(queue.reads.len());
        for (reply, read) in replies.into_iter().zip(queue.reads.drain(..count)) {
            self.uncount(&read);
            out.done.push((read.token, Ok(Completion { reply, path: Path::Local })));
        }
        if !queue.reads.is_empty() {
            self.insert(Queue { stage: Stage::Unasked, since_us: now.mono_us, ..queue });
        }
    }

    /// Hands back the reads that have waited for too long. `node` is the one to ask, if any.
    pub fn tick(&mut self, now: Now, node: Option<NodeId>, out: &mut Outbox<T>) -> Vec<Read<T>> {
        let late = self.queues.iter().filter(|(_, it)| now.mono_us >= it.since_us + PATIENCE_US);
        let late: Vec<_> = late.map(|(&number, queue)| (number, queue.stage)).collect();
        self.has_lease &= node.is_some() && late.iter().all(|&(_, stage)| stage == Stage::Behind);
        if let Some(node) = node.filter(|_| !self.has_lease && now.mono_us >= self.inquire_at_us) {
            self.inquire_at_us = now.mono_us + RENEW_EVERY_US / 3;
            out.to_nodes.push((node, question(INQUIRY, &[], ClockReading::new(self.client, now))));
        }
        let mut reads = Vec::new();
        for (number, _) in late {
            let queue = self.remove(number);
            reads.extend(self.hand_back(queue));
        }
        reads
    }
}

fn question(ticket: u64, commands: &[&Command], sent: ClockReading) -> ToReplica {
    ToReplica::LocalReads { ticket, commands: codec::encode(&commands), sent }
}
