//! Group commit: whatever was submitted during one fsync shares the next.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_pacing::Seat;
use onetrip_protocol::ids::ShardId;
use raft::eraftpb::Entry;
use raft_engine::{Command, LogBatch};

use super::catalog::{Catalog, ReplicaRecord, Span};
use super::stamp::StampFloor;
use super::{Change, Queue, RaftEntry, ShardSave, Shared, Synced};
use crate::StorageError;

/// To read one entry, raft-engine reads and checks the whole batch that it came in. So a large commit
/// is written as several batches of about this size. Smaller ones would starve the log on a slow disk, which
/// takes nearly as long over each.
const BATCH_BYTES: usize = 1 << 20;
/// With no work for this long, the thread gives up its core.
const IDLE_AFTER: Duration = Duration::from_millis(100);

/// A group, and what is to go from it.
type Deletion = (u64, Command);

pub struct Writer {
    shared: Arc<Shared>,
    catalog: Catalog,
    floor: StampFloor,
    batch: LogBatch,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, catalog: Catalog, floor: StampFloor) -> Writer {
        Writer { shared, catalog, floor, batch: LogBatch::default() }
    }

    pub fn run(mut self, sync_gap: Duration) {
        let (mut changes, mut waiters) = (Vec::new(), Vec::new());
        onetrip_pacing::prefer_short_turns();
        let mut seat = Seat::of_this_thread();
        while self.take_work(&mut changes, &mut waiters, &mut seat) {
            let started = Instant::now();
            if let Err(error) = self.commit(&mut changes) {
                self.shared.alarm.raise(error);
                return;
            }
            waiters.drain(..).for_each(|synced| synced());
            seat.keep(started);
            std::thread::sleep(onetrip_pacing::slot(sync_gap).saturating_sub(started.elapsed()));
        }
    }

    fn take_work(&self, changes: &mut Vec<Change>, waiters: &mut Vec<Synced>, seat: &mut Seat) -> bool {
        let mut queue = self.shared.queue.lock();
        while queue.waiters.is_empty() && !queue.closed {
            if self.shared.has_work.wait_for(&mut queue, IDLE_AFTER).timed_out()
                && queue.waiters.is_empty()
                && !queue.closed
            {
                seat.leave();
                self.shared.has_work.wait(&mut queue);
            }
        }
        mem::swap(changes, &mut queue.changes);
        mem::swap(waiters, &mut queue.waiters);
        queue.bytes = 0;
        self.shared.has_room.notify_all();
        !waiters.is_empty()
    }

    fn commit(&mut self, changes: &mut Vec<Change>) -> Result<(), StorageError> {
        for change in changes.drain(..) {
            if matches!(change, Change::Save(_)) && self.batch.approximate_size() >= BATCH_BYTES {
                self.write_batch()?;
            }
            self.add(change)?;
        }
        self.write_batch()
    }

    /// Invariant: each batch is synced before the next is written. On opening, raft-engine looks for a torn
    /// write only in the last one, and a hole in an earlier one would look like damage.
    fn write_batch(&mut self) -> Result<(), StorageError> {
        self.shared.alarm.check()?;
        let (started, stamp) = (Instant::now(), self.catalog.seal(&mut self.batch));
        let bytes = self.shared.engine.write(&mut self.batch, true)?;
        self.shared.counters.record(started.elapsed(), bytes);
        self.floor.raise(stamp)?;
        // Before anyone is told, so that no message about this batch can carry an older stamp.
        self.shared.stamp.store(stamp, Ordering::Release);
        Ok(())
    }

    fn add(&mut self, change: Change) -> Result<(), StorageError> {
        match change {
            Change::Save(save) => self.add_save(save)?,
            Change::Put { key, value } => self.catalog.set_value(&mut self.batch, &key, value),
            Change::Create { shard, id, cells } => {
                assert!(self.catalog.replica(shard).is_none(), "shard {shard} has a replica here already");
                self.catalog.set_replica(&mut self.batch, shard, Some(ReplicaRecord::new(id, cells)));
            }
            Change::Remove { shard } => {
                let record = self.catalog.replica(shard);
                let groups = record.iter().flat_map(ReplicaRecord::groups);
                self.set_replica(shard, None, groups.map(|(group, _)| (group, Command::Clean)));
            }
        }
        Ok(())
    }

    fn add_save(&mut self, ShardSave { shard, save, snapshot_cells }: ShardSave) -> Result<(), StorageError> {
        let mut record = self.catalog.replica(shard).expect("a replica is created before it saves");
        let (mut cleaned, mut compacted, mut freed) = (None, None, None);
        if save.install_snapshot.is_some() {
            cleaned = Some((record.entry_group(), Command::Clean));
            record.cells = snapshot_cells.expect("a snapshot is staged before it is installed");
            record.entries = Span::default();
        }
        self.append(record.entry_group(), &mut record.entries, &save.entries)?;
        if let Some(state) = save.hard_state {
            (record.term, record.vote, record.commit) = (state.term, state.vote, state.commit);
        }
        if let Some(index) = save.compact_log_below {
            compacted = compact(record.entry_group(), &mut record.entries, index);
        }
        if let Some((number, batch)) = save.records {
            self.append_witness_batch(&mut record, number, batch)?;
        }
        if let Some(number) = save.drop_records_below {
            let first = record.witness.first;
            let index = first.saturating_add(number.saturating_sub(record.first_witness_number));
            freed = compact(record.witness_group, &mut record.witness, index);
            record.first_witness_number += record.witness.first - first;
        }
        self.set_replica(shard, Some(record), [cleaned, compacted, freed].into_iter().flatten());
        Ok(())
    }

    /// Other threads see a batch's items take effect one by one. So entries are added before the record that
    /// claims them, and deleted after the one that gives them up: whoever misses one that the record then
    /// claims has found damage.
    fn set_replica(
        &mut self,
        shard: ShardId,
        record: Option<ReplicaRecord>,
        deletions: impl Iterator<Item = Deletion>,
    ) {
        self.catalog.set_replica(&mut self.batch, shard, record);
        deletions.for_each(|(group, command)| self.batch.add_command(group, command));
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
        assert_eq!(number, record.first_witness_number + held, "witness batches are numbered without gaps");
        let entry = Entry { index: record.witness.next, data, ..Entry::default() };
        self.append(record.witness_group, &mut record.witness, &[entry])
    }

    fn append(&mut self, group: u64, span: &mut Span, entries: &[Entry]) -> Result<(), StorageError> {
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return Ok(()) };
        if span.is_empty() {
            span.first = first.index;
        } else {
            // Checked before the write: a batch like this on disk would make the log unreadable.
            assert!((span.first..=span.next).contains(&first.index), "entry {} after {span:?}", first.index);
        }
        span.next = last.index + 1;
        Ok(self.batch.add_entries::<RaftEntry>(group, entries)?)
    }
}

fn compact(group: u64, span: &mut Span, below: u64) -> Option<Deletion> {
    let index = below.clamp(span.first, span.next);
    (mem::replace(&mut span.first, index) < index).then_some((group, Command::Compact { index }))
}

/// However the writer ends, nobody is left waiting for it.
impl Drop for Writer {
    fn drop(&mut self) {
        *self.shared.queue.lock() = Queue { closed: true, ..Queue::default() };
        self.shared.has_room.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use onetrip_protocol::ids::ReplicaId;
    use onetrip_protocol::replica::Save;

    use super::*;
    use crate::error::Alarm;
    use crate::log::Log;
    use crate::{CellsId, DiskSettings};

    #[test]
    fn no_entry_goes_while_the_record_still_claims_it() {
        const ENTRIES: u64 = 50_000;
        let dir = tempfile::tempdir().unwrap();
        let alarm = Arc::new(Alarm::new(dir.path().into(), Arc::new(|error| panic!("{error}"))));
        let log = Log::open(dir.path(), false, &DiskSettings::new(8 << 20), alarm).unwrap();
        let save = |save| Change::Save(ShardSave { shard: 0, save, snapshot_cells: None });
        let create =
            Change::Create { shard: 0, id: ReplicaId::new(1, 0, 0), cells: CellsId::default().next() };
        let entries = (1..=ENTRIES).map(|index| Entry { index, ..Entry::default() }).collect();
        log.commit(vec![create, save(Save { entries, ..Save::default() })]).unwrap();

        let (group, is_done) = (log.replica(0).unwrap().entry_group(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    let held = log.shared.engine.first_index(group).unwrap();
                    let claimed = log.replica(0).unwrap().entries.first;
                    assert!(held <= claimed, "entry {claimed} is claimed, but the first is {held}");
                }
            });
            let compactions =
                (2..=ENTRIES).map(|below| Save { compact_log_below: Some(below), ..Save::default() });
            let committed = log.commit(compactions.map(save).collect());
            is_done.store(true, Ordering::Relaxed);
            committed.unwrap();
        });
    }
}
