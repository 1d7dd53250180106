//! Stands in for a node's links and disk. Messages are encoded as the server encodes them.

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::{Cell, Cells, Executor};
use onetrip_protocol::client::{Completion, Failure};
use onetrip_protocol::codec;
use onetrip_protocol::forwarding::{ToGateway, ToOwner};
use onetrip_protocol::ids::{ClientId, Index, NodeId, ShardId};
use onetrip_protocol::message::{ClientBody, PeerMessage, ToClient, ToReplica};
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{LogReader, RecordStream, Replica, Store, StreamBatch, Task};
use onetrip_protocol::worker::{self, News};

use crate::node::REGIONS;

/// A message's kind, its shard, and the node at the other end.
#[derive(Clone, Copy)]
pub struct Label(pub Kind, pub ShardId, pub NodeId);

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Request,
    Answer,
    Peer,
}

/// Encoded messages, back to back.
#[derive(Clone, Default)]
pub struct Messages {
    ends: Vec<(Label, usize)>,
    bytes: Vec<u8>,
}

impl Messages {
    pub fn push(&mut self, label: Label, encode: impl FnOnce(&mut Vec<u8>)) {
        encode(&mut self.bytes);
        self.ends.push((label, self.bytes.len()));
    }

    pub fn iter(&self) -> impl Iterator<Item = (Label, &[u8])> + Clone {
        self.ends.iter().scan(0, |start, &(label, end)| {
            Some((label, &self.bytes[std::mem::replace(start, end)..end]))
        })
    }

    pub fn clear(&mut self) {
        self.ends.clear();
        self.bytes.clear();
    }
}

/// One shard's cells, all in memory.
#[derive(Default)]
pub struct Memory(pub BTreeMap<Cell, Bytes>);

impl Cells for Memory {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.0.get(cell).cloned()
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.scan(from, until, visit);
    }
}

impl Store for Memory {
    fn allow_disk_reads(&self, _: bool) {}

    fn take_missed(&self) -> bool {
        false
    }

    fn has_missed(&self) -> bool {
        false
    }
}

/// Nothing is lost here, so no entry is read back once the store has it.
pub struct NoLog;

impl LogReader for NoLog {
    fn entries(&self, from: Index, _: Index, _: u64) -> Vec<Entry> {
        unreachable!("entry {from} is wanted from the disk")
    }

    fn entries_if_ready(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry> {
        self.entries(from, until, max_bytes)
    }
}

/// Gathers what a node's workers ask for in one round. A node's client has the node's number.
#[derive(Default)]
pub struct Host {
    pub client: ClientId,
    pub executor: Executor,
    pub stores: Vec<Memory>,
    pub sent: Messages,
    pub tasks: Vec<(ShardId, Task)>,
    pub records: Vec<StreamBatch>,
    pub news: Vec<(ShardId, News)>,
    pub done: Vec<Result<Completion, Failure>>,
}

impl worker::Host<()> for Host {
    fn lend<R>(&mut self, shard: ShardId, step: impl FnOnce(&dyn Store, &mut Executor) -> R) -> R {
        step(&self.stores[usize::from(shard)], &mut self.executor)
    }

    fn answer_for_lost(
        &self,
        _: ShardId,
        _: Option<&Replica>,
        _: &PeerMessage,
    ) -> Option<PeerMessage> {
        None
    }

    fn start(&mut self, shard: ShardId, task: Task) {
        let Task::Announce(ClientBody::View(view)) = task else {
            return self.tasks.push((shard, task));
        };
        let message = ToClient { from: view.leader, body: ClientBody::View(view) };
        (0..REGIONS as ClientId).for_each(|it| self.send_answer(it, shard, message.clone()));
    }

    fn save_records(&mut self, records: &mut RecordStream) {
        let Some((batch, answers)) = records.take() else { return };
        self.records.push(batch);
        for answer in answers {
            self.send_answer(answer.first.session.client, answer.shard, answer.message());
        }
    }

    fn close(&mut self, shard: ShardId, _: Replica) {
        unreachable!("the replica of shard {shard} has ended")
    }

    fn send_to_peer(&mut self, shard: ShardId, message: PeerMessage) {
        let label = Label(Kind::Peer, shard, message.to.node());
        self.sent.push(label, |out| codec::encode_into(&message, out));
    }

    fn send_request(&mut self, node: NodeId, shard: ShardId, message: ToReplica) {
        self.sent
            .push(Label(Kind::Request, shard, node), |out| message.encode_short(self.client, out));
    }

    fn send_answer(&mut self, client: ClientId, shard: ShardId, message: ToClient) {
        self.sent
            .push(Label(Kind::Answer, shard, client as NodeId), |out| message.encode_short(out));
    }

    fn send_to_owner(&mut self, _: NodeId, _: ShardId, _: ToOwner) {
        unreachable!("a region has one node")
    }

    fn send_to_gateway(&mut self, _: ClientId, _: ShardId, _: ToGateway) {
        unreachable!("a region has one node")
    }

    fn finish(&mut self, _: ShardId, (): (), result: Result<Completion, Failure>) {
        self.done.push(result);
    }

    fn report(&mut self, shard: ShardId, news: News) {
        self.news.push((shard, news));
    }
}
