//! Does to a disk all that replicas do, one step at a time, and remembers what it confirmed.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use foldhash::HashSet;
use onetrip_protocol::ids::{Index, ReplicaId, ShardId};
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{ApplyBatch, Save};
use onetrip_protocol::state::STATE_CELL;
use onetrip_storage::{CellsId, Disk, DiskSettings, Frozen, Kept, NewReplica, ShardSave, Staged};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::machine::{Machine, Room};
use crate::model::{self, Model, Replica, Stored, Stores, Wrong};
use crate::stream::Stream;
use crate::traces::{self, Trace};
use crate::unfinished::Unfinished;

/// It has no cells, and turns the log over. The others are quiet, so purges copy their entries.
const BUSY: ShardId = 0;
const SHARDS: ShardId = 5;
/// The node is within its reserve, but still takes writes.
pub const TIGHT: Room = Room::Always(28 << 20);

/// A disk whose tables take a megabyte, and whose reserve is 32.
pub fn small_disk() -> DiskSettings {
    DiskSettings { disk_bytes: 128 << 20, ..DiskSettings::new(32 << 20) }
}

/// What the next start may find.
#[derive(Clone, Default)]
pub struct Expected {
    pub confirmed: Model,
    /// The same before the last batch.
    pub earlier: Model,
    /// The same after a batch that was under way.
    pub unconfirmed: Option<Model>,
    /// A batch that waits for room gives up its old entries first.
    pub waiting: Option<Model>,
    /// The index at which each set of cells was last flushed.
    pub durable: BTreeMap<CellsId, Index>,
    /// How many cells each unfinished copy had when it was last flushed.
    pub copied: BTreeMap<CellsId, u32>,
    /// How many were resumed so far.
    pub resumed: usize,
    /// Of all entries and values that were ever written.
    pub traces: HashSet<Trace>,
}

/// Each step returns `None` once the process is dead.
pub struct Workload<'a> {
    pub disk: &'a Disk,
    pub machine: &'a Machine,
    pub random: SmallRng,
    pub log_bytes: usize,
    /// Of the quiet shards' entries. Large ones make a purge copy them in several batches.
    pub large_share: f64,
    pub may_lack_room: bool,
    pub expected: &'a mut Expected,
    pub stores: Stores,
    pub stream: Stream,
    /// The index of each set's last apply batch in this life.
    pub applied: BTreeMap<CellsId, Index>,
    pub copies: Vec<Unfinished>,
    pub backup: Option<Frozen>,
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

    /// One of the things that befall a store beside its replicas' work.
    pub fn strain(&mut self) -> Option<()> {
        match self.random.random_range(0..20) {
            0 => self.machine.set_room(self.random.random_bool(0.7).then_some(TIGHT)),
            1 => self.disk.compact(),
            2 if self.backup.take().is_none() => {
                let ((tell, heard), shard) =
                    (mpsc::channel(), self.expected.confirmed.replicas.keys().last()?);
                self.disk.freeze(self.stores[shard].0, move |frozen| _ = tell.send(frozen));
                self.backup = heard.recv().ok();
            }
            _ => self.copy()?,
        }
        Some(())
    }

    /// Takes one step of a large copy.
    fn copy(&mut self) -> Option<()> {
        let shard = self.random.random_range(1..SHARDS);
        let Some(mut copy) = self.copies.pop() else {
            let base = self.random.random_range(1000..100_000) + self.commit_of(shard).unwrap_or(0);
            self.copies.push(Unfinished { staged: self.disk.stage(), shard, base, count: 0 });
            return Some(());
        };
        let cells = copy.staged.id();
        if copy.count < model::LARGE_COPY {
            let cell = |number| model::snapshot_cell(copy.base, model::LARGE_COPY, number).1;
            let next = copy.count..model::LARGE_COPY.min(copy.count + 40);
            self.expected.traces.extend(next.map(cell).filter_map(|it| traces::of(&it)));
            copy.add(40).ok()?;
            let count = self.copies.push_mut(copy).count;
            if self.random.random() {
                self.copies.last()?.staged.settle().and_then(|()| self.disk.flush()).ok()?;
                (!self.machine.is_dead()).then(|| self.expected.copied.insert(cells, count))?;
            }
            return Some(());
        }
        self.expected.copied.remove(&cells);
        let Unfinished { staged, shard, base, count } = copy;
        if self.commit_of(shard).is_none_or(|commit| commit >= base) {
            return Some(());
        }
        staged.write([(STATE_CELL, &model::state(base, base, count)[..])]).ok()?;
        let replica = self.expected.confirmed.replicas[&shard].clone();
        self.install(shard, replica, staged, Stored { base, snapshot_cells: count, durable: base })
    }

    fn commit_of(&self, shard: ShardId) -> Option<Index> {
        Some(self.expected.confirmed.replicas.get(&shard)?.hard_state.commit)
    }

    /// What each replica that has a store must have there now.
    fn contents(&self) -> impl Iterator<Item = (CellsId, model::Contents)> {
        self.expected.confirmed.replicas.keys().filter_map(|shard| {
            let (cells, stored) = (self.stores[shard].0, self.stores[shard].1?);
            Some((cells, stored.contents(*self.applied.get(&cells).unwrap_or(&stored.durable))))
        })
    }

    /// Compares every cell.
    pub fn check(&self) -> Result<(), Wrong> {
        self.copies.iter().try_for_each(Unfinished::check)?;
        self.contents().try_for_each(|(cells, contents)| {
            model::compare(&self.disk.view(cells).unwrap(), &[], contents)
        })
    }

    /// As a node does in its rounds of erasure. The log keeps only a new entry, which is empty.
    fn give_up_log(&mut self, shard: ShardId) -> Option<()> {
        let mut replica = self.expected.confirmed.replicas.get(&shard)?.clone();
        let stored = self.stores[&shard].1?;
        let index = replica.entries.back().map_or(replica.hard_state.commit, |it| it.index) + 1;
        replica.hard_state.commit = index;
        let entries = self.entries(index..index + 1, replica.hard_state.term, 1);
        self.save(shard, replica, Save { entries, ..Save::default() }, None)?;
        self.apply(shard, stored, index).and_then(|()| self.disk.flush().ok())?;
        let save = Save { compact_log_below: Some(index), ..Save::default() };
        self.save(shard, self.expected.confirmed.replicas[&shard].clone(), save, None)
    }

    /// Gives up what is under way, and sees that only what is still needed stays in the files.
    pub fn erase_all(&mut self) -> Result<(), Wrong> {
        self.machine.set_room(None);
        (self.backup, self.copies, self.expected.copied) = Default::default();
        (1..SHARDS).for_each(|shard| _ = self.give_up_log(shard));
        let mut needless = self.expected.traces.clone();
        let replicas = self.expected.confirmed.replicas.values();
        let entries = replicas.clone().flat_map(|it| &it.entries).map(|it| &it.data[..]);
        let records = replicas.flat_map(|it| &it.records).map(|(_, batch)| &batch[..]);
        let values = Vec::from_iter(self.contents().flat_map(|(_, it)| it.into_values()));
        let others = values.iter().chain(&self.expected.confirmed.value).map(Vec::as_slice);
        entries
            .chain(records)
            .chain(others)
            .flat_map(traces::of)
            .for_each(|it| _ = needless.remove(&it));
        traces::erase(self.disk, self.machine.root(), &needless).and_then(|()| self.check())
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
            (self.expected.unconfirmed, self.expected.waiting) = (None, None);
        })
    }

    fn save(
        &mut self,
        shard: ShardId,
        mut replica: Replica,
        save: Save,
        cells: Option<Kept>,
    ) -> Option<()> {
        let from = save.entries.first().map_or(Index::MAX, |entry| entry.index);
        replica.entries.retain(|entry| entry.index < from);
        replica.entries.extend(save.entries.iter().cloned());
        replica.entries.retain(|entry| entry.index >= save.compact_log_below.unwrap_or(0));
        replica.records.extend(save.records.clone());
        replica.records.retain(|(number, _)| *number >= save.drop_records_below.unwrap_or(0));
        let save = Save { hard_state: Some(replica.hard_state.clone()), ..save };
        let (disk, (synced, wait)) = (self.disk, mpsc::channel());
        self.expected.waiting =
            save.compact_log_below.filter(|_| self.may_lack_room).map(|below| {
                let mut model = self.expected.confirmed.clone();
                model
                    .replicas
                    .entry(shard)
                    .and_modify(|it| it.entries.retain(|it| it.index >= below));
                model
            });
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
        self.expected.traces.extend(traces::of(&bytes));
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
        let (disk, (synced, wait)) = (self.disk, mpsc::channel());
        self.commit(
            |model| _ = model.replicas.remove(&shard),
            || {
                disk.remove(shard);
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
        let changed = model::changed_cells(stored.base, index)
            .inspect(|(_, value)| self.expected.traces.extend(traces::of(value)));
        let batch = ApplyBatch {
            index,
            packs: changed.map(|(cell, value)| (cell, Some(value.into()))).collect(),
            state: model::state(index, stored.base, stored.snapshot_cells),
            ..ApplyBatch::default()
        };
        self.disk.apply_batch(cells, batch, Arc::new(move |progress| _ = tell.send(progress)));
        heard.recv().ok()?;
        self.applied.insert(cells, index);
        if self.random.random_bool(0.7) {
            self.disk.flush().ok().filter(|()| !self.machine.is_dead())?;
            self.expected.durable.insert(cells, index);
            self.stores.insert(shard, (cells, Some(Stored { durable: index, ..stored })));
        }
        Some(())
    }

    /// The cells come in the order of their names, as a sender's do, and so the state is the first.
    fn install_snapshot(&mut self, shard: ShardId, replica: Replica) -> Option<()> {
        let base = replica.hard_state.commit + self.random.random_range(5..20);
        let (staged, snapshot_cells) = (self.disk.stage(), self.random.random_range(1..40));
        staged.write([(STATE_CELL, &model::state(base, base, snapshot_cells)[..])]).ok()?;
        for number in 0..snapshot_cells {
            let (cell, value) = model::snapshot_cell(base, snapshot_cells, number);
            self.expected.traces.extend(traces::of(&value));
            if self.random.random_bool(0.05) {
                self.disk.flush().ok()?;
            }
            staged.write([(&cell[..], &value[..])]).ok()?;
        }
        self.install(shard, replica, staged, Stored { base, snapshot_cells, durable: base })
    }

    fn install(
        &mut self,
        shard: ShardId,
        mut replica: Replica,
        staged: Staged,
        stored: Stored,
    ) -> Option<()> {
        let base = stored.base;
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
        let cells = staged.id();
        replica.hard_state.commit = base;
        self.save(
            shard,
            replica,
            Save { install_snapshot: Some(base), ..Save::default() },
            Some(staged.keep()),
        )?;
        self.stores.insert(shard, (cells, Some(stored)));
        Some(())
    }
}
