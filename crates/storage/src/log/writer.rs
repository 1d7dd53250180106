//! Group commit: whatever was submitted during one fsync shares the next.
//!
//! The writer takes all queued changes, turns them into raft-engine batches, syncs each, and only
//! then tells the submitters. Every batch also rewrites the catalog's head, which holds its log
//! sequence number (LSN).
//!
//! It has a thread of its own. But waking that, and being woken by it, takes as long as a quick
//! disk's sync, so a submitter that would only wait may run the writer itself.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_pacing::Affinity;
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{StreamBatch, StreamIndex};
use parking_lot::{Mutex, MutexGuard};
use raft_engine::{Command, LogBatch};

use super::catalog::{Catalog, ReplicaRecord, STREAM_GROUP, entry_group};
use super::engine::RaftEntry;
use super::history::{History, Holds};
use super::purging::GroupSizes;
use super::segments::{Segments, Span};
use super::shared::{Change, ShardSave, Shared, Synced, data_bytes, take_releases};
use super::watermarks::LsnWatermark;
use crate::space::RECHECK_ROOM;
use crate::{CellsId, StorageError};

/// To read one entry, raft-engine reads and checks the whole batch that it came in. So a large
/// commit is written as several batches of about this size.
const BATCH_BYTES: usize = 1 << 20;
/// Each batch needs an fsync. A disk that takes longer than this over one gets larger batches in
/// proportion, or the log's rate would be limited by how late the disk answers and not by how much
/// it can take.
const QUICK_SYNC: Duration = Duration::from_millis(5);

/// A group, and what is to go from it.
type Deletion = (u64, Command);

fn clean(group: u64) -> Deletion {
    (group, Command::Clean)
}

/// A set of cells that the log named, and has durably ceased to. Only the writer can make one.
pub struct Forgotten(CellsId);

impl Forgotten {
    pub fn id(&self) -> CellsId {
        self.0
    }
}

/// What the log's own thread does.
pub fn run(shared: &Shared, writer: &Mutex<Writer>) {
    // However it ends, nobody is left waiting for it.
    let _refusing = Refusing(shared);
    let mut affinity = Affinity::of_this_thread();
    loop {
        let mut queue = shared.queue.lock();
        shared.has_work.wait_while(&mut queue, |queue| queue.waiters.is_empty() && !queue.closed);
        if queue.waiters.is_empty() {
            return;
        }
        drop(queue);
        writer.lock().write_queued();
        affinity.review(Instant::now());
    }
}

/// Does that on the calling thread, if the writer is free and has lately needed less than `time`.
pub fn write_within(writer: &Mutex<Writer>, time: Duration) -> bool {
    let is_quick = |it: &MutexGuard<Writer>| {
        it.usual_time < time && !it.shared.is_held.load(Ordering::Relaxed)
    };
    writer.try_lock().filter(is_quick).map(|mut it| it.write_queued()).is_some()
}

struct Refusing<'a>(&'a Shared);

impl Drop for Refusing<'_> {
    fn drop(&mut self) {
        self.0.refuse_changes();
    }
}

pub struct Writer {
    shared: Arc<Shared>,
    catalog: Catalog,
    watermark: LsnWatermark,
    batch: LogBatch,
    last_sync: Duration,
    /// A running mean of how long it takes to write all that is queued.
    usual_time: Duration,
    /// The lists that take the place of the queue's.
    emptied: (VecDeque<Change>, Vec<Synced>),
    sizes: GroupSizes,
    history: History,
    stream: StreamIndex,
    /// One of the changes that are being written removes a replica.
    has_removal: bool,
    /// The cells that `batch` takes from their replicas.
    forgetting: Vec<CellsId>,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, catalog: Catalog, watermark: LsnWatermark) -> Writer {
        let (batch, sizes, history) = Default::default();
        let shards = catalog.replica_ids().into_iter().map(|(shard, _)| shard);
        let stream =
            StreamIndex::open((catalog.stream.next - catalog.stream.first) as usize, shards);
        let last_sync = Duration::ZERO;
        Writer {
            shared,
            catalog,
            watermark,
            batch,
            last_sync,
            usual_time: Duration::ZERO,
            emptied: Default::default(),
            sizes,
            history,
            stream,
            has_removal: false,
            forgetting: Vec::new(),
        }
    }

    /// Writes what is queued, and tells the submitters.
    fn write_queued(&mut self) {
        let (mut changes, mut waiters) = mem::take(&mut self.emptied);
        let mut queue = self.shared.queue.lock();
        mem::swap(&mut changes, &mut queue.changes);
        mem::swap(&mut waiters, &mut queue.waiters);
        queue.bytes = 0;
        self.has_removal = mem::take(&mut queue.has_removal);
        drop(queue);
        self.shared.has_room.notify_all();
        if !waiters.is_empty() {
            let began = Instant::now();
            if let Err(error) = self.commit(&mut changes) {
                self.shared.alarm.raise(error);
                return self.shared.refuse_changes();
            }
            self.usual_time = (31 * self.usual_time + began.elapsed()) / 32;
        }
        waiters.drain(..).for_each(|synced| synced());
        self.emptied = (changes, waiters);
    }

    fn commit(&mut self, changes: &mut VecDeque<Change>) -> Result<(), StorageError> {
        let may_be_nothing = |change: &Change| {
            matches!(change, Change::Hold(_) | Change::Records(_) | Change::Nothing)
        };
        let may_skip = !changes.is_empty() && changes.iter().all(may_be_nothing);
        loop {
            let count = self.wait_for_room(changes)?;
            changes.drain(..count).try_for_each(|change| self.add(change))?;
            if changes.is_empty() {
                break;
            }
            self.write_batch()?;
        }
        self.drop_needless_records();
        // A node sets its holds before its peers have vouched for its disk, and until then the
        // LSN must not rise.
        if may_skip && self.batch.is_empty() { Ok(()) } else { self.write_batch() }
    }

    /// How many of `changes` make the next batch, if that may be written now.
    fn try_next_batch(&self, changes: &VecDeque<Change>) -> Option<usize> {
        let (mut bytes, full_bytes) = (0, self.full_batch_bytes());
        let batch = changes.iter().take_while(|change| {
            let joins =
                bytes < full_bytes || !matches!(change, Change::Save(_) | Change::Records(_));
            bytes += if joins { change.bytes() } else { 0 };
            joins
        });
        let count = batch.count();
        self.shared.may_write(bytes as u64, self.has_removal).then_some(count)
    }

    /// The same, but it waits. The room may be taken by entries that the waiting changes give up,
    /// so that is done meanwhile.
    fn wait_for_room(&mut self, changes: &mut VecDeque<Change>) -> Result<usize, StorageError> {
        if let Some(count) = self.try_next_batch(changes) {
            return Ok(count);
        }
        self.shared.clone().stopwatch.time(|| {
            loop {
                let replaced = &mut Vec::new();
                let mut releases = take_releases(changes, replaced);
                releases.extend(take_releases(&mut self.shared.queue.lock().changes, replaced));
                releases.into_iter().try_for_each(|release| self.add(release))?;
                if !self.batch.is_empty() {
                    self.sync_batch()?;
                }
                std::thread::sleep(RECHECK_ROOM);
                if let Some(count) = self.try_next_batch(changes) {
                    return Ok(count);
                }
            }
        })
    }

    fn write_batch(&mut self) -> Result<(), StorageError> {
        self.shared.clone().stopwatch.time(|| self.sync_batch())
    }

    fn full_batch_bytes(&self) -> usize {
        BATCH_BYTES * (self.last_sync.div_duration_f32(QUICK_SYNC) as usize).clamp(1, 16)
    }

    /// Invariant: each batch is synced before the next is written. On opening, raft-engine looks
    /// for a torn write only in the last one, and a hole in an earlier one would look like damage.
    fn sync_batch(&mut self) -> Result<(), StorageError> {
        self.shared.alarm.check()?;
        let (started, lsn) =
            (Instant::now(), self.catalog.finish_batch(&mut self.batch, &self.watermark)?);
        let writing = self.shared.writing.lock();
        self.shared.engine.write(&mut self.batch, true)?;
        drop(writing);
        self.shared.counters.record(started.elapsed());
        self.watermark.raise(lsn)?;
        self.last_sync = started.elapsed();
        // Before anyone is told, so that no message about this batch can carry an older LSN.
        let previous = self.shared.lsn.swap(lsn, Ordering::Release);
        assert_eq!(
            lsn,
            previous + 1,
            "peers take an LSN that falls for a disk that is an old copy"
        );
        for cells in self.forgetting.drain(..) {
            self.shared.on_forgotten.get().inspect(|tell| tell(Forgotten(cells)));
        }
        Ok(())
    }

    fn add(&mut self, change: Change) -> Result<(), StorageError> {
        match change {
            Change::Save(save) => self.add_save(save)?,
            Change::Records(batch) => self.add_records(batch)?,
            Change::Put { key, value } => self.catalog.set_value(&mut self.batch, &key, value),
            Change::Create { shard, id, cells, has_state } => {
                assert!(
                    self.catalog.replica(shard).is_none(),
                    "shard {shard} has a replica here already"
                );
                self.stream.add_replica(shard);
                self.catalog.set_replica(
                    &mut self.batch,
                    shard,
                    Some(ReplicaRecord::new(id, cells.id(), has_state)),
                );
            }
            Change::Nothing => {}
            Change::Hold(holds) => self.hold(holds),
            Change::Backfill { cells, entries } => {
                let mut span = self.history.backfills.remove(&cells).unwrap_or_default();
                self.catalog.note_used(cells);
                self.append(entry_group(cells), &mut span, &entries)?;
                self.history.backfills.insert(cells, span);
            }
            Change::DropBackfill { cells } => self.drop_backfill(cells),
            Change::Remove { shard } => {
                self.history.needless_below.remove(&shard);
                self.stream.remove_replica(shard);
                let record = self.catalog.replica(shard);
                self.forgetting.extend(record.as_ref().map(|it| it.cells));
                let groups = record.iter().flat_map(ReplicaRecord::groups);
                self.set_replica(shard, None, groups.map(|(group, _)| clean(group)));
            }
        }
        Ok(())
    }

    fn add_save(
        &mut self,
        ShardSave { shard, save, snapshot_cells }: ShardSave,
    ) -> Result<(), StorageError> {
        let mut record = self.catalog.replica(shard).expect("a replica is created before it saves");
        let mut deletions = Vec::new();
        if let Some(index) = save.install_snapshot {
            deletions.extend(record.entries.iter().map(|(group, _)| clean(group)));
            let cells = snapshot_cells.expect("a snapshot is staged before it is installed");
            self.forgetting.push(mem::replace(&mut record.cells, cells.id()));
            record.has_state = true;
            let backfill = self.history.backfills.remove(&record.cells).unwrap_or_default();
            assert!(backfill.is_empty() || backfill.next == index + 1, "a gap after the backfill");
            record.entries = Segments::new(entry_group(record.cells), backfill);
            self.history.needless_below.insert(shard, index);
        }
        if let Some(first) = save.entries.first() {
            deletions.extend(record.entries.continue_at(first.index).into_iter().map(clean));
            let (group, span) = record.entries.newest_mut();
            self.append(group, span, &save.entries)?;
            let (last, bytes) = (span.next - 1, data_bytes(&save.entries) as u64);
            self.shared.disk_space.note_logged(record.cells, last, bytes);
        }
        if let Some(state) = save.hard_state {
            (record.term, record.vote, record.commit) = (state.term, state.vote, state.commit);
        }
        if let Some(index) = save.compact_log_below {
            self.history.needless_below.insert(shard, index);
            deletions.extend(self.compact_entries(shard, &mut record));
        }
        if let Some((number, batch)) = save.records {
            self.append_witness_batch(&mut record, number, batch)?;
        }
        if let Some(number) = save.drop_records_below {
            let first = record.witness.first;
            let index = first.saturating_add(number.saturating_sub(record.first_witness_number));
            deletions.extend(self.compact_records(
                record.witness_group,
                &mut record.witness,
                index,
            ));
            record.first_witness_number += record.witness.first - first;
        }
        self.set_replica(shard, Some(record), deletions);
        Ok(())
    }

    fn add_records(&mut self, batch: StreamBatch) -> Result<(), StorageError> {
        self.stream.add_batch(&batch);
        if !batch.records.is_empty() {
            let mut span = self.catalog.stream;
            // raft-engine takes an index of zero for none.
            let entry = Entry { index: span.next.max(1), data: batch.records, ..Entry::default() };
            self.append(STREAM_GROUP, &mut span, &[entry])?;
            self.catalog.stream = span;
        }
        Ok(())
    }

    fn drop_needless_records(&mut self) {
        let (count, mut span) = (self.stream.take_needless() as u64, self.catalog.stream);
        if count > 0 {
            let below = span.first + count;
            let deletion = self.compact_records(STREAM_GROUP, &mut span, below);
            let (group, command) = deletion.expect("the stream has the batches of its index");
            self.batch.add_command(group, command);
            self.catalog.stream = span;
        }
    }

    fn compact_records(&mut self, group: u64, span: &mut Span, below: u64) -> Option<Deletion> {
        // Held entries lie in the same files, so while there are any this frees no file.
        self.compact(group, span, below, !self.history.holds.is_empty())
    }

    /// Other threads see a batch's items take effect one by one. So entries are added before the
    /// record that claims them, and deleted after the one that gives them up: whoever misses one
    /// that the record then claims has found damage.
    fn set_replica(
        &mut self,
        shard: ShardId,
        record: Option<ReplicaRecord>,
        deletions: impl IntoIterator<Item = Deletion>,
    ) {
        self.catalog.set_replica(&mut self.batch, shard, record);
        for (group, command) in deletions {
            if command == Command::Clean {
                self.sizes.release(&self.shared.totals, group, 0, false);
            }
            self.batch.add_command(group, command);
        }
    }

    fn append_witness_batch(
        &mut self,
        record: &mut ReplicaRecord,
        number: u64,
        data: Bytes,
    ) -> Result<(), StorageError> {
        let held = record.witness.next - record.witness.first;
        if held == 0 {
            record.first_witness_number = number;
        }
        assert_eq!(
            number,
            record.first_witness_number + held,
            "witness batches are numbered without gaps"
        );
        let entry = Entry { index: record.witness.next, data, ..Entry::default() };
        self.append(record.witness_group, &mut record.witness, &[entry])
    }

    fn append(
        &mut self,
        group: u64,
        span: &mut Span,
        entries: &[Entry],
    ) -> Result<(), StorageError> {
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return Ok(()) };
        if span.is_empty() {
            span.first = first.index;
        } else {
            // Checked before the write: a gap on disk would make the log unreadable.
            assert_eq!(first.index, span.next, "a group is only ever appended to");
        }
        span.next = last.index + 1;
        self.sizes.append(&self.shared.totals, group, entries);
        Ok(self.batch.add_entries::<RaftEntry>(group, entries)?)
    }

    fn hold(&mut self, holds: Holds) {
        self.history.holds = holds;
        for shard in self.history.needless_below.keys().copied().collect::<Vec<_>>() {
            let mut record = self.catalog.replica(shard).expect("a removed one is not listed");
            let deletions = self.compact_entries(shard, &mut record);
            if !deletions.is_empty() {
                self.set_replica(shard, Some(record), deletions);
            }
        }
    }

    fn drop_backfill(&mut self, cells: CellsId) {
        if self.history.backfills.remove(&cells).is_some() {
            self.sizes.release(&self.shared.totals, entry_group(cells), 0, false);
            self.batch.add_command(entry_group(cells), Command::Clean);
        }
    }

    fn compact_entries(&mut self, shard: ShardId, record: &mut ReplicaRecord) -> Vec<Deletion> {
        let Some(below) = self.history.compact_below(shard) else { return Vec::new() };
        let needless = record.entries.remove_below(below);
        let (group, span) = record.entries.oldest_mut();
        needless.into_iter().map(clean).chain(self.compact(group, span, below, false)).collect()
    }

    fn compact(
        &mut self,
        group: u64,
        span: &mut Span,
        below: u64,
        is_in_vain: bool,
    ) -> Option<Deletion> {
        let index = below.clamp(span.first, span.next);

        self.sizes.release(&self.shared.totals, group, span.next - index, is_in_vain);
        (mem::replace(&mut span.first, index) < index)
            .then_some((group, Command::Compact { index }))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use onetrip_protocol::ids::ReplicaId;
    use onetrip_protocol::replica::Save;

    use super::*;
    use crate::DiskSettings;
    use crate::alarm::Alarm;
    use crate::log::Log;

    #[test]
    fn no_entry_goes_while_the_record_still_claims_it() {
        const ENTRIES: u64 = 50_000;
        let dir = tempfile::tempdir().unwrap();
        let alarm = Arc::new(Alarm::new(dir.path().into(), Arc::new(|error| panic!("{error}"))));
        let settings = DiskSettings::new(8 << 20);
        let space = crate::space::Space::new(dir.path(), &settings);
        let log = Log::open(dir.path(), false, &settings, alarm, space).unwrap();
        let save = |save| Change::Save(ShardSave { shard: 0, save, snapshot_cells: None });
        let create = Change::Create {
            shard: 0,
            id: ReplicaId::new(1, 0, 0),
            cells: crate::Kept::forge(CellsId::default().next()),
            has_state: false,
        };
        let entries = (1..=ENTRIES).map(|index| Entry { index, ..Entry::default() }).collect();
        log.commit(vec![create, save(Save { entries, ..Save::default() })]).unwrap();

        let (group, is_done) = (entry_group(log.replica(0).unwrap().cells), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    let held = log.shared.engine.first_index(group).unwrap();
                    let claimed = log.replica(0).unwrap().entries.span().first;
                    assert!(held <= claimed, "entry {claimed} is claimed, but the first is {held}");
                }
            });
            let compactions = (2..=ENTRIES)
                .map(|below| Save { compact_log_below: Some(below), ..Save::default() });
            let committed = log.commit(compactions.map(save).collect());
            is_done.store(true, Ordering::Relaxed);
            committed.unwrap();
        });
    }
}
