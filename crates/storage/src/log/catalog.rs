//! What the log holds, and the proof that it still holds all of it.
//!
//! Group 0 has keyed values: a [`ReplicaRecord`] for each shard, the span of the stream, the node's
//! own values, and the [`Head`]. Group 1 is the stream of witness records. Each replica has a group
//! for the records that it has moved out of that, and one or more for its entries (see
//! [`super::segments`]). Batches of records are stored as entries because raft-engine keeps keyed
//! values in memory. No group number is ever reused. Group 0's only entry is the last batch's seal:
//! see [`Catalog::finish_batch`].
//!
//! raft-engine silently skips files that are missing. So the head, rewritten in every batch, has a
//! checksum over all the keyed values, and those in turn say which entries must exist.
//!
//! No key is ever deleted. raft-engine forgets a deletion when it purges the file that holds it,
//! and a copy of the value that an earlier purge made would come back at the next start. A replica
//! that has left has an empty value instead.

use std::collections::{BTreeSet, HashSet};

use foldhash::HashMap;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, ReplicaId, ShardId, Term};
use onetrip_protocol::replica::raft::{Entry, HardState};
use raft_engine::{Command, LogBatch};
use serde::{Deserialize, Serialize};

use super::engine::{Engine, RaftEntry};
use super::segments::{Segments, Span};
use super::watermarks::{LsnWatermark, SaltedLsn};
use crate::{CellsId, StorageError};

const CATALOG_GROUP: u64 = 0;
pub const STREAM_GROUP: u64 = 1;
const HEAD_KEY: &[u8] = b"h";
const REPLICA_PREFIX: u8 = b'r';
const STREAM_KEY: &[u8] = b"s";
const VALUE_PREFIX: u8 = b'v';

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Head {
    lsn: u64,
    /// The exclusive or of the checksums of all other keyed values.
    checksum: u32,
    highest_cells: CellsId,
    /// Only for [`LsnWatermark::open`] to find. It must come last.
    salted_lsn: SaltedLsn,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaRecord {
    pub id: ReplicaId,
    pub cells: CellsId,
    /// The cells were flushed with a state cell before this record named them. False until a joiner
    /// has its snapshot.
    pub has_state: bool,
    pub term: Term,
    pub vote: u64,
    pub commit: Index,
    pub entries: Segments,
    pub witness_group: u64,
    /// These indexes only rise, whereas the witness may restart its numbers when it holds nothing.
    pub witness: Span,
    /// The witness's number for the batch at `witness.first`.
    pub first_witness_number: u64,
}

impl ReplicaRecord {
    pub fn new(id: ReplicaId, cells: CellsId, has_state: bool) -> ReplicaRecord {
        ReplicaRecord {
            id,
            cells,
            has_state,
            term: 0,
            vote: 0,
            commit: 0,
            entries: Segments::new(entry_group(cells), Span::default()),
            witness_group: 2 * cells.0 + 1,
            witness: Span { first: 1, next: 1 },
            first_witness_number: 0,
        }
    }

    pub fn hard_state(&self) -> HardState {
        HardState { term: self.term, vote: self.vote, commit: self.commit, ..HardState::default() }
    }

    pub fn groups(&self) -> impl Iterator<Item = (u64, Span)> {
        self.entries.iter().chain([(self.witness_group, self.witness)])
    }
}

/// Each set of cells has two group numbers: an even one for its first entries, and the next for
/// witness batches. Since the group follows the cells, installing a snapshot starts another log.
pub fn entry_group(cells: CellsId) -> u64 {
    2 * cells.0
}

/// The writer's copy of group 0, which runs one batch ahead of the engine's.
#[derive(Default)]
pub struct Catalog {
    head: Head,
    checksums: HashMap<Vec<u8>, u32>,
    replicas: HashMap<ShardId, ReplicaRecord>,
    /// The batches of witness records. It is saved once for each batch of the log that changes it.
    pub stream: Span,
    saved_stream: Span,
}

impl Catalog {
    pub fn recover(engine: &Engine) -> Result<Catalog, StorageError> {
        let corrupt =
            |why: String| Err(StorageError::Corrupt(format!("the write-ahead log {why}")));
        let mut catalog = Catalog::default();
        if let Some(head) = engine.get(CATALOG_GROUP, HEAD_KEY) {
            let Ok(head) = codec::decode(&head) else {
                return corrupt("has an unreadable head".into());
            };
            catalog.head = head;
        }
        engine.scan_raw_messages(
            CATALOG_GROUP,
            Some(&[REPLICA_PREFIX]),
            None,
            false,
            |key, value| {
                catalog.checksums.insert(key.to_vec(), checksum(key, value));
                true
            },
        )?;
        if catalog.checksums.values().fold(0, |all, one| all ^ one) != catalog.head.checksum {
            return corrupt("has lost some of its records".into());
        }
        catalog.replicas = read_replicas(engine).into_iter().collect();
        if let Some(span) = engine.get(CATALOG_GROUP, STREAM_KEY) {
            catalog.stream = codec::decode(&span).expect("it passed two checksums");
            catalog.saved_stream = catalog.stream;
        }
        for (shard, group, span) in catalog.groups() {
            let Some((first, last)) = span.first_and_last() else { continue };
            let has_first = engine.first_index(group).is_some_and(|found| found <= first);
            if !has_first || engine.last_index(group) != Some(last) {
                return corrupt(match shard {
                    Some(shard) => {
                        format!("has lost some of shard {shard}'s entries {first} to {last}")
                    }
                    None => "has lost some of its witness records".into(),
                });
            }
        }
        Ok(catalog)
    }

    /// Every group that should have entries, with its shard if it belongs to one.
    fn groups(&self) -> impl Iterator<Item = (Option<ShardId>, u64, Span)> {
        let of_replicas = self.replicas.iter().flat_map(|(&shard, record)| {
            record.groups().map(move |(group, span)| (Some(shard), group, span))
        });
        of_replicas.chain([(None, STREAM_GROUP, self.stream)])
    }

    pub fn replica_ids(&self) -> BTreeSet<(ShardId, ReplicaId)> {
        self.replicas.iter().map(|(&shard, record)| (shard, record.id)).collect()
    }

    /// Entries that were copied by a purge and compacted later can come back after a restart.
    pub fn drop_unnamed(&self, engine: &Engine) -> Result<(), StorageError> {
        let mut batch = LogBatch::default();
        let mut named = HashSet::from([CATALOG_GROUP]);
        for (_, group, span) in self.groups() {
            named.insert(group);
            if let (Some(first), Some(last)) = (engine.first_index(group), engine.last_index(group))
            {
                let index = if span.is_empty() { last + 1 } else { span.first };
                if first < index {
                    batch.add_command(group, Command::Compact { index });
                }
            }
        }
        for group in engine.raft_groups().into_iter().filter(|group| !named.contains(group)) {
            batch.add_command(group, Command::Clean);
        }
        engine.write(&mut batch, true)?;
        Ok(())
    }

    pub fn lsn(&self) -> u64 {
        self.head.lsn
    }

    pub fn unused_cells(&self) -> CellsId {
        let highest = self.head.highest_cells;
        if highest == CellsId::default() { CellsId::first() } else { highest.next() }
    }

    /// Keeps these cells' id, and so their groups, from being used again after a restart.
    pub fn note_used(&mut self, cells: CellsId) {
        self.head.highest_cells = self.head.highest_cells.max(cells);
    }

    pub fn replica(&self, shard: ShardId) -> Option<ReplicaRecord> {
        self.replicas.get(&shard).cloned()
    }

    pub fn set_replica(
        &mut self,
        batch: &mut LogBatch,
        shard: ShardId,
        record: Option<ReplicaRecord>,
    ) {
        self.set(batch, replica_key(shard), record.as_ref().map_or(Vec::new(), encode));
        match record {
            Some(record) => {
                self.note_used(record.cells);
                self.replicas.insert(shard, record)
            }
            None => self.replicas.remove(&shard),
        };
    }

    pub fn set_value(&mut self, batch: &mut LogBatch, key: &str, value: Vec<u8>) {
        self.set(batch, value_key(key), value);
    }

    /// Ends a batch, and returns its LSN.
    pub fn finish_batch(
        &mut self,
        batch: &mut LogBatch,
        watermark: &LsnWatermark,
    ) -> Result<u64, StorageError> {
        if std::mem::replace(&mut self.saved_stream, self.stream) != self.stream {
            self.set(batch, STREAM_KEY.to_vec(), encode(&self.stream));
        }
        self.head.lsn += 1;
        self.head.salted_lsn = watermark.salted(self.head.lsn);
        // This ties the entries to the footer. It replaces the last batch's, and is never read back
        // as an entry.
        let data = self.head.salted_lsn.as_flattened().to_vec().into();
        let seal = Entry { index: 1, data, ..Entry::default() };
        batch.add_entries::<RaftEntry>(CATALOG_GROUP, &[seal])?;
        put(batch, HEAD_KEY.to_vec(), encode(&self.head));
        Ok(self.head.lsn)
    }

    fn set(&mut self, batch: &mut LogBatch, key: Vec<u8>, value: Vec<u8>) {
        let checksum = checksum(&key, &value);
        let old = match self.checksums.get_mut(&key) {
            Some(old) => old,
            None => self.checksums.entry(key.clone()).or_default(),
        };
        self.head.checksum ^= checksum ^ std::mem::replace(old, checksum);
        put(batch, key, value);
    }
}

pub fn read_value(engine: &Engine, key: &str) -> Option<Vec<u8>> {
    engine.get(CATALOG_GROUP, &value_key(key))
}

pub fn read_replica(engine: &Engine, shard: ShardId) -> Option<ReplicaRecord> {
    decode_replica(&engine.get(CATALOG_GROUP, &replica_key(shard))?)
}

pub fn read_replicas(engine: &Engine) -> Vec<(ShardId, ReplicaRecord)> {
    let mut replicas = Vec::new();
    let (from, until) = ([REPLICA_PREFIX], [REPLICA_PREFIX + 1]);
    let visit = |key: &[u8], value: &[u8]| {
        let shard = ShardId::from_be_bytes([key[1], key[2]]);
        replicas.extend(decode_replica(value).map(|record| (shard, record)));
        true
    };
    engine
        .scan_raw_messages(CATALOG_GROUP, Some(&from), Some(&until), false, visit)
        .expect("it is in memory");
    replicas
}

fn decode_replica(value: &[u8]) -> Option<ReplicaRecord> {
    (!value.is_empty()).then(|| codec::decode(value).expect("it passed two checksums"))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    const USUAL_BYTES: usize = 80;
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    codec::encode_into(value, &mut bytes);
    bytes
}

fn put(batch: &mut LogBatch, key: Vec<u8>, value: Vec<u8>) {
    batch.put(CATALOG_GROUP, key, value).expect("none of our keys is reserved");
}

fn replica_key(shard: ShardId) -> Vec<u8> {
    [&[REPLICA_PREFIX][..], &shard.to_be_bytes()].concat()
}

fn value_key(key: &str) -> Vec<u8> {
    [&[VALUE_PREFIX], key.as_bytes()].concat()
}

fn checksum(key: &[u8], value: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    // A CRC is linear, so like changes to two values could cancel out in the head. Multiplying is
    // not.
    hasher.finalize().wrapping_mul(0x9e37_79b1)
}

#[test]
fn pins_catalog() {
    let mut pins = onetrip_pins::Pins::new("catalog", &[onetrip_pins::DATA]);
    pins.stored::<Head>("Head");
    pins.stored::<ReplicaRecord>("ReplicaRecord");
    let keys = [HEAD_KEY, &replica_key(258), &value_key("name")].concat();
    pins.constant("keys", [&CATALOG_GROUP.to_le_bytes()[..], &keys].concat());
    pins.stored::<Span>("Span");
    pins.constant("stream", [&STREAM_GROUP.to_le_bytes()[..], STREAM_KEY].concat());
    pins.constant("checksum", checksum(b"key", b"value").to_le_bytes());
    pins.check();
}
