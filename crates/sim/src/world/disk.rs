//! A node's data folder: one write-ahead log for all its replicas, and a store for each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Key, key_of_cell};
use onetrip_protocol::codec;
use onetrip_protocol::entry;
use onetrip_protocol::ids::{Index, NodeId, ReplicaId, ShardId, Term};
use onetrip_protocol::node::{DiskId, Record, StopNote};
use onetrip_protocol::replica::raft::{Entry, HardState};
use onetrip_protocol::replica::{
    Accepted, LogReader, MembersNote, Save, Saved, StreamBatch, StreamIndex, split_stream,
};
use onetrip_protocol::state::{STATE_CELL, State};
use onetrip_protocol::tokens::SavedTokens;
use parking_lot::Mutex;

use super::store::{Contents, Store};
use crate::dice::Dice;

/// How far one disk's log had got.
pub type Progress = (DiskId, u64);

#[derive(Default)]
pub struct Disk {
    pub record: Option<Record>,
    pub stop_note: Option<StopNote>,
    /// Beside the folder, so emptying that leaves it. A copy has it too, as one of a machine does.
    pub members_note: MembersNote,
    /// What the node had heard of its peers' disks when it saved `record`. The simulator's own
    /// note, from which it tells whether an old copy of a peer's disk ought to be found out.
    pub heard: BTreeMap<NodeId, Progress>,
    /// Rises with every sync.
    pub lsn: u64,
    pub replicas: BTreeMap<ShardId, ReplicaFiles>,
    /// The synced batches of witness records.
    stream: VecDeque<Bytes>,
    stream_index: StreamIndex,
    unsynced: VecDeque<Unsynced>,
}

enum Unsynced {
    Save(ShardId, Save),
    Records(StreamBatch, Vec<Accepted>),
}

impl Disk {
    pub fn empty_folder(&mut self) {
        *self = Disk { members_note: std::mem::take(&mut self.members_note), ..Disk::default() };
    }

    pub fn create(&mut self, shard: ShardId, id: ReplicaId, contents: Contents) {
        let files = ReplicaFiles {
            id,
            log: Log::default(),
            hard_state: HardState::default(),
            records: VecDeque::new(),
            stores: VecDeque::from([Store::new(contents)]),
            stores_replaced: 0,
        };
        assert!(self.replicas.insert(shard, files).is_none(), "a second replica of shard {shard}");
        self.stream_index.add_replica(shard);
        self.lsn += 1;
    }

    pub fn delete(&mut self, shard: ShardId) {
        self.replicas.remove(&shard);
        self.stream_index.remove_replica(shard);
        self.unsynced.retain_mut(|unsynced| match unsynced {
            Unsynced::Save(owner, _) => *owner != shard,
            Unsynced::Records(batch, answers) => {
                batch.needs.retain(|&(owner, _)| owner != shard);
                answers.retain(|answer| answer.shard != shard);
                true
            }
        });
        self.lsn += 1;
    }

    pub fn append(&mut self, shard: ShardId, save: Save) {
        self.unsynced.push_back(Unsynced::Save(shard, save));
    }

    pub fn append_records(&mut self, batch: StreamBatch, answers: Vec<Accepted>) {
        self.unsynced.push_back(Unsynced::Records(batch, answers));
    }

    /// What the shard's replica finds when it opens.
    pub fn saved(&self, shard: ShardId) -> Saved {
        let files = &self.replicas[&shard];
        let mut all = split_stream(self.stream.iter().cloned()).expect("nothing damages it");
        Saved { streamed: all.remove(&(shard, files.id)).unwrap_or_default(), ..files.saved() }
    }

    pub fn unsynced(&self) -> usize {
        self.unsynced.len()
    }

    /// Makes the oldest saves durable. Returns each shard's newest number among them, and the
    /// witnesses' answers that may now leave.
    pub fn sync(&mut self, saves: usize) -> (BTreeMap<ShardId, u64>, Vec<Accepted>) {
        let (mut numbers, mut answers, batches) = (BTreeMap::new(), Vec::new(), self.stream.len());
        for unsynced in self.unsynced.drain(..saves.min(self.unsynced.len())) {
            match unsynced {
                Unsynced::Save(shard, save) => {
                    numbers.insert(shard, save.number);
                    let files = self.replicas.get_mut(&shard);
                    files.expect("its saves go with a deleted replica").apply(save);
                }
                Unsynced::Records(batch, accepted) => {
                    self.stream_index.add_batch(&batch);
                    self.stream.extend(Some(batch.records).filter(|records| !records.is_empty()));
                    answers.extend(accepted);
                }
            }
        }
        let needless = self.stream_index.take_needless();
        self.lsn += u64::from(!numbers.is_empty() || self.stream.len() > batches || needless > 0);
        self.stream.drain(..needless);
        (numbers, answers)
    }

    /// With luck, some of what was not synced survives. The log and each store have their own luck,
    /// as separate files do.
    pub fn crash(&mut self, mut luck: Option<&mut Dice>) {
        self.sync(luck.as_mut().map_or(0, |dice| dice.prefix(self.unsynced.len())));
        *self = self.copy(luck);
    }

    /// Whether both have the same disk id.
    pub fn is_copy_of(&self, other: &Disk) -> bool {
        let id = |it: &Disk| it.record.as_ref().map(Record::disk);
        id(self).is_some() && id(self) == id(other)
    }

    /// What a backup of the running node would hold.
    pub fn copy(&self, mut luck: Option<&mut Dice>) -> Disk {
        Disk {
            record: self.record.clone(),
            stop_note: self.stop_note.clone(),
            members_note: self.members_note.clone(),
            heard: self.heard.clone(),
            lsn: self.lsn,
            replicas: self
                .replicas
                .iter()
                .map(|(&shard, files)| (shard, files.copy(luck.as_deref_mut())))
                .collect(),
            stream: self.stream.clone(),
            stream_index: StreamIndex::open(self.stream.len(), self.replicas.keys().copied()),
            unsynced: VecDeque::new(),
        }
    }
}

pub struct ReplicaFiles {
    pub id: ReplicaId,
    pub log: Log,
    pub hard_state: HardState,
    records: VecDeque<(u64, Bytes)>,
    /// The first is the one that a restart finds. The others are snapshots whose install is not
    /// synced yet, and the running replica uses the last.
    stores: VecDeque<Store>,
    stores_replaced: usize,
}

impl ReplicaFiles {
    pub fn saved(&self) -> Saved {
        let log = self.log.0.lock();
        Saved {
            state: self.stores[0].contents.get(STATE_CELL),
            tokens: SavedTokens::read(&self.stores[0].contents, self.id.0),
            hard_state: self.hard_state.clone(),
            log: log.front().zip(log.back()).map(|(first, last)| (first.index, last.index)),
            records: self.records.iter().cloned().collect(),
            streamed: Vec::new(),
            hot_cells: self.stores[0].contents.iter().map(|(cell, _)| &cell[..]).collect(),
        }
    }

    pub fn first_change_of(&self, key: &Key) -> Option<Index> {
        let is_of_key = |(cell, _)| key_of_cell(cell).as_ref() == Some(key);
        let log = self.log.0.lock();
        let first = log.iter().find(|it| entry::effects(entry::data_of(it)).any(is_of_key));
        first.map(|entry| entry.index)
    }

    /// The term and the index of the last entry on the disk.
    pub fn log_end(&self) -> (Term, Index) {
        let state = self.stores[0].contents.get(STATE_CELL);
        let state: State = state.and_then(|cell| codec::decode(&cell).ok()).unwrap_or_default();
        self.log.0.lock().back().map_or((state.term, state.index), |last| (last.term, last.index))
    }

    /// The number of the store in use.
    pub fn generation(&self) -> usize {
        self.stores_replaced + self.stores.len() - 1
    }

    pub fn store(&mut self, generation: usize) -> Option<&mut Store> {
        self.stores.get_mut(generation.checked_sub(self.stores_replaced)?)
    }

    pub fn contents(&self) -> &Contents {
        &self.stores[self.stores.len() - 1].contents
    }

    pub fn stage(&mut self, snapshot: Contents) {
        self.stores.push_back(Store::new(snapshot));
    }

    fn apply(&mut self, save: Save) {
        let mut log = self.log.0.lock();
        if save.install_snapshot.is_some() {
            assert!(self.stores.len() > 1, "told to install a snapshot that was not staged");
            self.stores.pop_front();
            self.stores_replaced += 1;
            log.clear();
        }
        if let Some(first) = save.entries.first() {
            while log.pop_back_if(|last| last.index >= first.index).is_some() {}
            assert!(
                log.back().is_none_or(|last| last.index + 1 == first.index),
                "a gap in the saved log"
            );
            log.extend(save.entries);
        }
        if let Some(hard_state) = save.hard_state {
            self.hard_state = hard_state;
        }
        if let Some(below) = save.compact_log_below {
            while log.pop_front_if(|first| first.index < below).is_some() {}
        }
        if let Some((number, batch)) = save.records {
            assert!(
                self.records.back().is_none_or(|last| last.0 + 1 == number),
                "a gap in record batches"
            );
            self.records.push_back((number, batch));
        }
        if let Some(below) = save.drop_records_below {
            while self.records.pop_front_if(|first| first.0 < below).is_some() {}
        }
    }

    fn copy(&self, luck: Option<&mut Dice>) -> ReplicaFiles {
        ReplicaFiles {
            id: self.id,
            log: Log(Arc::new(Mutex::new(self.log.0.lock().clone())), Arc::default()),
            hard_state: self.hard_state.clone(),
            records: self.records.clone(),
            stores: VecDeque::from([self.stores[0].after_crash(luck)]),
            stores_replaced: 0,
        }
    }
}

/// The synced entries, shared with the replica that reads them back, and where the pages begin that
/// it has had fetched.
#[derive(Clone, Default)]
pub struct Log(Arc<Mutex<VecDeque<Entry>>>, Arc<Mutex<BTreeSet<Index>>>);

impl LogReader for Log {
    fn entries(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry> {
        let log = self.0.lock();
        let first = log.front().map_or(Index::MAX, |first| first.index);
        assert!(
            first <= from && from < until && until <= first + log.len() as u64,
            "read entries {from}..{until} of a log that has {} from {first}",
            log.len()
        );
        let mut bytes = 0;
        let wanted = log.range((from - first) as usize..(until - first) as usize);
        let fitting = wanted.take_while(|entry| {
            bytes += entry.data.len() as u64;
            entry.index == from || bytes <= max_bytes
        });
        fitting.cloned().collect()
    }

    fn entries_if_ready(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry> {
        let mut fetched = self.1.lock();
        let found =
            if fetched.remove(&from) { self.entries(from, until, max_bytes) } else { Vec::new() };
        fetched.insert(from + found.len() as Index);
        found
    }
}

pub fn describe(save: &Save) -> impl fmt::Display {
    fmt::from_fn(move |f| {
        write!(f, "{}:", save.number)?;
        save.install_snapshot.iter().try_for_each(|index| write!(f, " snapshot={index}"))?;
        if let Some((first, last)) = save.entries.first().zip(save.entries.last()) {
            write!(f, " entries={}..={} of term {}", first.index, last.index, last.term)?;
        }
        save.hard_state
            .iter()
            .try_for_each(|state| write!(f, " term={} commit={}", state.term, state.commit))?;
        save.compact_log_below.iter().try_for_each(|index| write!(f, " compact<{index}"))?;
        save.records.iter().try_for_each(|(batch, _)| write!(f, " records={batch}"))?;
        save.drop_records_below.iter().try_for_each(|batch| write!(f, " drop_records<{batch}"))
    })
}
