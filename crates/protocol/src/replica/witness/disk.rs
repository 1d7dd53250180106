//! Keeps each of a witness's records on the disk, and loads them after a restart.
//!
//! Invariant: a record is either in a batch of the stream that the disk knows to be needed, or in
//! one of the replica's own batches. Its old place is given up only behind the save of its new one.

use bytes::Bytes;

use super::Witness;
use super::arena::Arena;
use super::batches::Batches;
use super::pool::{Place, Record};
use super::stream::{RecordStream, StreamedRecord};
use crate::codec;
use crate::ids::{Index, Now, RequestId, ShardId, Term};
use crate::message::RequestView;
use crate::replica::Damaged;
use crate::sabotage::{Break, broken};
use crate::settings::{ReplicaSettings, TICK_US};
use crate::state::State;

/// Records are moved out of the stream at this age. A change of leader and the offer of an orphan
/// both take less, so neither has them written twice.
const LONGEST_IN_STREAM_US: u64 = 5_000_000;
/// In a replica's own batches, this marks a stamp of the records' age, which is no record.
pub const STAMP_TERM: Term = Term::MAX;

/// The places of one witness's records.
pub struct OnDisk {
    /// Each stands for those of the stream's batches that were made within about one tick.
    ///
    /// Invariant: the disk has been told that we need the stream from the oldest one's time on, or
    /// has not heard from this replica yet, and so keeps all of it.
    streamed: Batches,
    /// The replica's own batches.
    saved: Batches,
    /// The bytes of all of those that this run has known.
    saved_position: u64,
    /// The newest of them, if it has yet to be saved: a run of (term, body).
    unsaved: Vec<u8>,
    /// The last record that was moved, if the round had no room for the rest.
    moved_through: Option<(Term, RequestId)>,
    /// What the last [stamp](Witness::set_stamp) says, and where it is kept.
    stamp: Option<(Term, Index)>,
    stamp_place: Option<Place>,
}

impl OnDisk {
    pub fn prefetch(&self) {
        self.streamed.newest().inspect(|&batch| crate::prefetch::prefetch_value(batch));
    }

    /// Puts a new record in the stream.
    pub fn append(
        &mut self,
        record: &StreamedRecord,
        stream: &mut RecordStream,
        now: Now,
    ) -> Place {
        let newest_us = self.streamed.newest().map(|batch| batch.since_us);
        if newest_us.is_none() {
            stream.need(record.shard, Some(now.mono_us));
        }
        if newest_us.is_none_or(|since_us| now.mono_us >= since_us + TICK_US) {
            self.streamed.begin(now.mono_us, stream.position());
        }
        stream.append(record, now.mono_us);
        Place::Stream(self.streamed.add_record())
    }

    pub fn release(&mut self, place: Place) {
        match place {
            Place::Stream(batch) => self.streamed.remove_record(batch),
            Place::Saved(batch) => self.saved.remove_record(batch),
        }
    }

    /// Makes `stamp`, which lies in the newest batch, the one that counts. Batches go in order, so
    /// no earlier one outlasts it.
    fn keep_stamp(&mut self, stamp: Option<(Term, Index)>) {
        self.release_stamp();
        (self.stamp, self.stamp_place) = (stamp, Some(Place::Saved(self.saved.add_record())));
    }

    fn release_stamp(&mut self) {
        self.stamp_place.take().into_iter().for_each(|place| self.release(place));
    }

    /// Adds to the batch that has yet to be saved.
    fn add_unsaved(&mut self, since_us: u64, term: Term, body: &[u8]) {
        if self.unsaved.is_empty() {
            self.saved.begin(since_us, self.saved_position);
        }
        codec::encode_into(&(term, body.len()), &mut self.unsaved);
        self.unsaved.extend_from_slice(body);
    }

    /// What the replica's own batches take of the disk.
    pub fn saved_bytes(&self) -> usize {
        self.saved.oldest().map_or(0, |oldest| (self.saved_position - oldest.position) as usize)
    }

    /// About when the records in that place were accepted, or loaded.
    pub fn since_us(&self, place: Place) -> u64 {
        match place {
            Place::Stream(batch) => self.streamed.get(batch).since_us,
            Place::Saved(batch) => self.saved.get(batch).since_us,
        }
    }

    /// For how many records [`OnDisk::since_us`] is no later than this.
    pub fn records_by(&self, time_us: u64) -> usize {
        self.streamed.records_by(time_us) + self.saved.records_by(time_us)
    }
}

impl Witness {
    /// Records that had been dropped may come back here, and may even conflict with later ones.
    /// That is harmless: they are committed, so recovery passes over them, and they go again as the
    /// log replays.
    pub fn open(
        saved: Vec<(u64, Bytes)>,
        streamed: Vec<(Term, Bytes)>,
        state: &State,
        settings: &ReplicaSettings,
        seed: u64,
        now: Now,
    ) -> Result<Witness, Damaged> {
        let mut witness = Witness {
            pools: Default::default(),
            records: 0,
            arena: Arena::new(settings.witness_bytes),
            max_bytes: settings.witness_bytes,
            seed,
            disk: OnDisk {
                streamed: Batches::starting_at(0),
                saved: Batches::starting_at(saved.first().map_or(1, |&(number, _)| number)),
                saved_position: 0,
                unsaved: Vec::new(),
                moved_through: None,
                stamp: None,
                stamp_place: None,
            },
            offer_orphans_at_us: 0,
        };
        for (number, batch) in saved {
            let damaged = || Damaged(format!("witness batch {number} cannot be read"));
            let disk = &mut witness.disk;
            if number != disk.saved.next() {
                return Err(Damaged(format!("witness batch {} is missing", disk.saved.next())));
            }
            disk.saved.begin(now.mono_us, disk.saved_position);
            disk.saved_position += batch.len() as u64;
            let mut rest = &batch[..];
            while !rest.is_empty() {
                let record: (Term, &[u8]);
                (record, rest) = codec::decode_prefix(rest).map_err(|_| damaged())?;
                if let (STAMP_TERM, body) = record {
                    witness.disk.keep_stamp(codec::decode(body).map_err(|_| damaged())?);
                    continue;
                }
                let place = |disk: &mut OnDisk| Place::Saved(disk.saved.add_record());
                witness.load(record, state, place).ok_or_else(damaged)?;
            }
        }
        witness.disk.streamed.begin(now.mono_us, 0);
        for (term, body) in streamed {
            let place = |disk: &mut OnDisk| Place::Stream(disk.streamed.add_record());
            let loaded = witness.load((term, &body), state, place);
            loaded.ok_or_else(|| Damaged("a witness record cannot be read".into()))?;
        }
        Ok(witness)
    }

    /// `None` if it is malformed.
    fn load(
        &mut self,
        (term, body): (Term, &[u8]),
        state: &State,
        place: impl FnOnce(&mut OnDisk) -> Place,
    ) -> Option<()> {
        let request = RequestView::parse(body)?;
        if term >= state.barrier_term
            && state.is_new(request.id)
            && self.body_of_term(term, request.id).is_none()
            && !broken(Break::DropOnRestart)
        {
            let (pool, place) = (self.pool_for(term), place(&mut self.disk));
            self.insert(pool, request.id, &self.pools[pool].hashes(request.keys()), body, place);
        }
        Some(())
    }

    /// Tells the disk which part of the stream we have stopped needing, after moving the records
    /// out that would keep too much of it. The caller must then save [`Witness::take_unsaved`].
    pub fn release_stream(
        &mut self,
        shard: ShardId,
        stream: &mut RecordStream,
        most_bytes: u64,
        now: Now,
    ) {
        let mut is_freed = self.disk.streamed.take_freed().is_some();
        if let Some(oldest) = self.disk.streamed.oldest()
            && (now.mono_us >= oldest.since_us + LONGEST_IN_STREAM_US
                || stream.position() > oldest.position + most_bytes)
        {
            self.move_records(oldest.since_us, stream);
            is_freed |= self.disk.streamed.take_freed().is_some();
        }
        if broken(Break::StreamKeepsOnlyNewRecords) {
            stream.need(shard, self.disk.streamed.newest().map(|batch| batch.since_us));
        } else if is_freed {
            stream.need(shard, self.disk.streamed.oldest().map(|batch| batch.since_us));
        }
    }

    /// Moves the young ones too, since finding the old ones takes a look at all.
    fn move_records(&mut self, since_us: u64, stream: &mut RecordStream) {
        let (from_term, after) = self.disk.moved_through.take().unzip();
        let pools = self.pools.iter().enumerate().filter(|(_, pool)| Some(pool.term) >= from_term);
        let mut streamed = pools
            .flat_map(|(at, pool)| {
                let after = after.filter(|_| Some(pool.term) == from_term);
                pool.iter(after).map(move |(id, &record)| (at, id, record))
            })
            .filter(|(_, _, record)| matches!(record.place, Place::Stream(_)))
            .peekable();
        let mut fits =
            |(_, _, record): &(_, _, Record)| stream.may_move(self.arena.get(record.body).len());
        let moved = Vec::from_iter(std::iter::from_fn(|| streamed.next_if(&mut fits)));
        let disk = &mut self.disk;
        if { streamed }.next().is_some() {
            let last = moved.last().map(|&(at, id, _)| (self.pools[at].term, id));
            disk.moved_through = last.or(from_term.zip(after));
        }
        for (at, id, record) in moved {
            let (pool, body) = (&mut self.pools[at], self.arena.get(record.body));
            let term = if broken(Break::MovedRecordLosesItsTerm) { 0 } else { pool.term };
            disk.add_unsaved(since_us, term, body);
            disk.release(record.place);
            pool.relocate(id, record, Place::Saved(disk.saved.add_record()));
        }
    }

    /// What was last given to [`Witness::set_stamp`] on this disk.
    pub fn stamp(&self) -> Option<(Term, Index)> {
        self.disk.stamp
    }

    /// Notes that all records were made before the log grew beyond that entry. `None` takes that
    /// back, which must come before any new record. The caller must then save
    /// [`Witness::take_unsaved`].
    pub fn set_stamp(&mut self, stamp: Option<(Term, Index)>, now: Now) {
        if stamp != self.disk.stamp {
            self.disk.add_unsaved(now.mono_us, STAMP_TERM, &codec::encode(&stamp));
            self.disk.keep_stamp(stamp);
        } else if stamp.is_none() {
            self.disk.release_stamp();
        }
    }

    /// The number and the bytes of a batch of the replica's own, if one waits to be saved.
    pub fn take_unsaved(&mut self) -> Option<(u64, Bytes)> {
        let disk = &mut self.disk;
        (!disk.unsaved.is_empty()).then(|| {
            disk.saved_position += disk.unsaved.len() as u64;
            (disk.saved.next() - 1, std::mem::take(&mut disk.unsaved).into())
        })
    }

    /// The number below which such batches are no longer needed, if that has moved.
    pub fn take_freed(&mut self) -> Option<u64> {
        assert!(self.disk.unsaved.is_empty(), "a batch is saved before it is dropped");
        self.disk.saved.take_freed()
    }
}
