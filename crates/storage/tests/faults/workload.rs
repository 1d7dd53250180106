//! Does to a disk all that replicas do, one step at a time, and remembers what it confirmed.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use onetrip_protocol::ids::{Index, ReplicaId, ShardId};
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{ApplyBatch, Save};
use onetrip_protocol::state::STATE_CELL;
use onetrip_storage::{CellsId, Disk, NewReplica, ShardSave};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::machine::Machine;
use crate::model::{self, Model, Replica, Stored, Stores};
use crate::stream::Stream;

/// It has no cells, and turns the log over. The others are quiet, so purges copy their entries.
const BUSY: ShardId = 0;
const SHARDS: ShardId = 5;

/// What the next start may find.
#[derive(Clone, Default)]
pub struct Expected {
    pub confirmed: Model,
    /// The same before the last batch.
    pub earlier: Model,
    /// The same after a batch that was under way.
    pub unconfirmed: Option<Model>,
    /// The index at which each set of cells was last flushed.
    pub durable: BTreeMap<CellsId, Index>,
}

/// Each step returns `None` once the process is dead.
pub struct Workload<'a> {
    pub disk: &'a Disk,
    pub machine: &'a Machine,
    pub random: SmallRng,
    pub log_bytes: usize,
    /// Of the quiet shards' entries. Large ones make a purge copy them in several batches.
    pub large_share: f64,
    pub expected: &'a mut Expected,
    pub stores: Stores,
    pub stream: Stream,
}

impl Workload<'_> {
    pub fn step(&mut self) -> Option<()> {
        let shard = if self.random.random() { BUSY } else { self.random.random_range(1..SHARDS) };
        let Some(replica) = self.expected.confirmed.replicas.get(&shard).cloned() else {
            return self.create(shard);
        };
        match (self.stores[&shard].1, self.random.random_range(0..100)) {
            _ if shard == BUSY => self.turn_over(replica),
            (None, _) | (_, 0..4) => self.install_snapshot(shard, replica),
            (_, 4..7) => self.remove(shard),
            (_, 7..10) => self.put(),
            (Some(stored), 10..22) => self.apply(shard, stored, replica.hard_state.commit),
            (Some(stored), _) => self.append(shard, stored, replica),
        }
    }

    fn commit(
        &mut self,
        change: impl FnOnce(&mut Model),
        write: impl FnOnce() -> bool,
    ) -> Option<()> {
        let mut next = self.expected.confirmed.clone();
        change(&mut next);
        self.stream.drop_needless(&mut next);
        self.expected.unconfirmed = Some(next.clone());
        (write() && !self.machine.is_dead()).then(|| {
            self.expected.earlier = std::mem::replace(&mut self.expected.confirmed, next);
            self.expected.unconfirmed = None;
        })
    }

    fn save(
        &mut self,
        shard: ShardId,
        mut replica: Replica,
        save: Save,
        cells: Option<CellsId>,
    ) -> Option<()> {
        let from = save.entries.first().map_or(Index::MAX, |entry| entry.index);
        replica.entries.retain(|entry| entry.index < from);
        replica.entries.extend(save.entries.iter().cloned());
        replica.entries.retain(|entry| entry.index >= save.compact_log_below.unwrap_or(0));
        replica.records.extend(save.records.clone());
        replica.records.retain(|(number, _)| *number >= save.drop_records_below.unwrap_or(0));
        let save = Save { hard_state: Some(replica.hard_state.clone()), ..save };
        let (disk, (synced, wait)) = (self.disk, mpsc::channel());
        let mut next = self.expected.confirmed.clone();
        next.replicas.insert(shard, replica);
        let records = Some(self.stream.next_batch(&mut next));
        self.commit(
            |model| *model = next,
            || {
                let saves = vec![ShardSave { shard, save, snapshot_cells: cells }];
                disk.queue_save(saves, records, move || _ = synced.send(()));
                disk.wake_log();
                wait.recv().is_ok()
            },
        )
    }

    fn bytes(&mut self, most: usize) -> Bytes {
        let mut bytes = vec![0; self.random.random_range(0..most)];
        self.random.fill(&mut bytes[..]);
        bytes.into()
    }

    fn entries(&mut self, indexes: std::ops::Range<Index>, term: u64, most: usize) -> Vec<Entry> {
        indexes
            .map(|index| Entry { index, term, data: self.bytes(most), ..Entry::default() })
            .collect()
    }

    fn create(&mut self, shard: ShardId) -> Option<()> {
        let (disk, id) = (self.disk, ReplicaId::new(1, 0, self.random.random::<u16>().into()));
        let state = (shard != BUSY && self.random.random()).then(|| model::state(0, 0, 0));
        let stored = state.as_ref().map(|_| Stored { base: 0, snapshot_cells: 0, durable: 0 });
        let (hard_state, entries, records, streamed) = Default::default();
        let replica = Replica { id, hard_state, entries, records, streamed };
        self.commit(
            |model| _ = model.replicas.insert(shard, replica),
            || disk.create(&[NewReplica { shard, id, state, cells: Vec::new() }]).is_ok(),
        )?;
        self.stores.insert(shard, (disk.load(shard).ok()??.cells, stored));
        Some(())
    }

    fn remove(&mut self, shard: ShardId) -> Option<()> {
        let (disk, cells, (synced, wait)) = (self.disk, self.stores[&shard].0, mpsc::channel());
        self.commit(
            |model| _ = model.replicas.remove(&shard),
            || {
                disk.remove(shard, cells);
                disk.save(Vec::new(), move || _ = synced.send(()));
                wait.recv().is_ok()
            },
        )
    }

    fn put(&mut self) -> Option<()> {
        let (disk, value) = (self.disk, self.bytes(100));
        self.commit(
            |model| model.value = Some(value.to_vec()),
            || disk.put("value", &value).is_ok(),
        )
    }

    fn turn_over(&mut self, replica: Replica) -> Option<()> {
        let next = replica.entries.back().map_or(1, |last| last.index + 1);
        let entries = self.entries(next..next + 1, 1, self.log_bytes / 16);
        self.save(
            BUSY,
            replica,
            Save { entries, compact_log_below: Some(next), ..Save::default() },
            None,
        )
    }

    fn append(&mut self, shard: ShardId, stored: Stored, mut replica: Replica) -> Option<()> {
        let committed = replica.hard_state.commit;
        let mut from = replica.entries.back().map_or(committed, |last| last.index) + 1;
        if self.random.random_bool(0.25) {
            from = self.random.random_range(committed + 1..=from);
            replica.hard_state.term += 1;
            replica.hard_state.vote = self.random.random_range(0..5);
        }
        let until = from + self.random.random_range(1..5);
        if self.random.random_bool(0.3) {
            replica.hard_state.commit = self.random.random_range(committed..until);
        }
        let most = if self.random.random_bool(self.large_share) {
            (self.log_bytes / 20).min(100_000)
        } else {
            300
        };
        let number = replica.records.back().map_or(from, |(last, _)| last + 1);
        let first_number = replica.records.front().map_or(number, |(first, _)| *first);
        let save = Save {
            entries: self.entries(from..until, replica.hard_state.term, most),
            compact_log_below: self.random.random_bool(0.5).then_some(stored.durable + 1),
            records: self.random.random_bool(0.5).then(|| (number, self.bytes(300))),
            drop_records_below: (self.random.random_bool(0.2))
                .then(|| self.random.random_range(first_number..=number + 1)),
            ..Save::default()
        };
        self.save(shard, replica, save, None)
    }

    fn apply(&mut self, shard: ShardId, stored: Stored, index: Index) -> Option<()> {
        let (cells, (tell, heard)) = (self.stores[&shard].0, mpsc::channel());
        let changed = model::changed_cells(stored.base, index);
        let batch = ApplyBatch {
            index,
            packs: changed.map(|(cell, value)| (cell, Some(value.into()))).collect(),
            state: model::state(index, stored.base, stored.snapshot_cells),
            ..ApplyBatch::default()
        };
        self.disk.apply_batch(cells, batch, Arc::new(move |progress| _ = tell.send(progress)));
        heard.recv().ok()?;
        if self.random.random_bool(0.7) {
            self.disk.flush().ok().filter(|()| !self.machine.is_dead())?;
            self.expected.durable.insert(cells, index);
            self.stores.insert(shard, (cells, Some(Stored { durable: index, ..stored })));
        }
        Some(())
    }

    /// The cells come in the order of their names, as a sender's do, and so the state is the first.
    fn install_snapshot(&mut self, shard: ShardId, mut replica: Replica) -> Option<()> {
        let base = replica.hard_state.commit + self.random.random_range(5..20);
        let (staged, snapshot_cells) = (self.disk.stage(), self.random.random_range(1..40));
        staged.write([(STATE_CELL, &model::state(base, base, snapshot_cells)[..])]).ok()?;
        for (cell, value) in (0..snapshot_cells).map(|number| model::snapshot_cell(base, number)) {
            if self.random.random_bool(0.05) {
                self.disk.flush().ok()?;
            }
            staged.write([(&cell[..], &value[..])]).ok()?;
        }
        replica.entries.clear();
        if self.random.random() {
            let backfill = self.entries(base - 3..base + 1, replica.hard_state.term, 300);
            replica.entries.extend(backfill.iter().cloned());
            self.disk.backfill_log(staged.id(), backfill).ok()?;
        }
        staged.make_durable().ok()?;
        if self.random.random_bool(0.2) {
            self.disk.drop_backfill(staged.id());
            return Some(());
        }
        let cells = staged.keep();
        replica.hard_state.commit = base;
        self.save(
            shard,
            replica,
            Save { install_snapshot: Some(base), ..Save::default() },
            Some(cells),
        )?;
        let stored = Stored { base, snapshot_cells, durable: base };
        self.disk.discard(self.stores.insert(shard, (cells, Some(stored)))?.0);
        Some(())
    }
}
