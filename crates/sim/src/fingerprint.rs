//! Two hashes of a whole run, with which `scripts/same-traces` shows that a change to the code is
//! no change to its behaviour.
//!
//! A trace would do, but it prints the names of types and fields, which a refactoring changes. The
//! hashes take in only numbers and encoded bytes.

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

use onetrip_protocol::client::{Completion, Failure, Path};
use onetrip_protocol::codec::encode;
use onetrip_protocol::ids::{Index, NodeId, ShardId};
use onetrip_protocol::replica::{Save, StreamBatch};

use crate::world::{Host, Message};

/// What a run has done so far.
#[derive(Clone, Default)]
pub struct Fingerprint {
    /// When each message was sent, its kind and its two ends; when each log was written, and at
    /// which indexes and terms; and when each client was answered, and with what.
    events: DefaultHasher,
    /// The encoded bytes of every message, log entry and witness record, and the contents of every
    /// store. A new encoding of the same facts changes this hash alone.
    bytes: DefaultHasher,
    /// The length of each message, in the order in which they were sent.
    pub message_sizes: Vec<usize>,
}

impl Fingerprint {
    pub fn note_message(&mut self, now_us: u64, from: Host, to: Host, message: &Message) {
        (now_us, from.number(), to.number(), message.shard(), message.kind() as u8)
            .hash(&mut self.events);
        let encoded = match message {
            Message::Heartbeat(heartbeat, _) => encode(heartbeat),
            Message::Peer(_, message) => encode(message),
            Message::Snapshot(_, snapshot) => encode(&(snapshot.term, snapshot.contents.digest())),
            Message::SnapshotReceived { ok, .. } => encode(ok),
            Message::Connect(_) => return,
            Message::Request(_, client, request) => encode(&(client, request)),
            Message::Answer(_, client, answer) => encode(&(client, answer)),
            Message::Forwarding(_, client, message) => encode(&(client, message)),
        };
        self.message_sizes.push(encoded.len());
        encoded.hash(&mut self.bytes);
    }

    pub fn note_save(&mut self, now_us: u64, node: NodeId, shard: ShardId, save: &Save) {
        let hard_state = save.hard_state.as_ref().map(|it| (it.term, it.vote, it.commit));
        let dropped = (save.install_snapshot, save.compact_log_below, save.drop_records_below);
        let records = save.records.as_ref().map(|(number, _)| number);
        (now_us, node, shard, hard_state, dropped, records).hash(&mut self.events);
        for entry in &save.entries {
            (entry.term, entry.index).hash(&mut self.events);
            entry.data.hash(&mut self.bytes);
        }
        save.records.hash(&mut self.bytes);
    }

    pub fn note_records(&mut self, now_us: u64, node: NodeId, batch: &StreamBatch) {
        (now_us, node, &batch.needs).hash(&mut self.events);
        batch.records.hash(&mut self.bytes);
    }

    /// `digest` is that of a store's cells, once it has applied the log up to `index`.
    pub fn note_store(&mut self, node: NodeId, shard: ShardId, index: Index, digest: u64) {
        (node, shard, index).hash(&mut self.events);
        digest.hash(&mut self.bytes);
    }

    pub fn note_answer(&mut self, now_us: u64, ticket: usize, end: &Result<Completion, Failure>) {
        // A failure's wording is a name like any other.
        let end = match end {
            Ok(Completion { reply, path }) => Ok((reply, *path == Path::Fast)),
            Err(failure) => Err(matches!(failure, Failure::TryAgain(_))),
        };
        (now_us, ticket, end).hash(&mut self.events);
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x} {:016x}", self.events.finish(), self.bytes.finish())
    }
}
