//! The node's one stream of records, to which all its witnesses append.
//!
//! A round's records make one batch, whatever their shards, so recording costs a shard no save of
//! its own. Each witness tells the disk the time of its oldest record in the stream, and the disk
//! drops the batches that are older than all of those.
//!
//! [`RecordStream`] is the witnesses' end of this, and [`StreamIndex`] is the disk's.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::codec::{self, Malformed};
use crate::ids::{ReplicaId, RequestId, ShardId, Term};
use crate::message::{ClientBody, ToClient};
use crate::sabotage::{Break, broken};

/// The most room that the open batch keeps from round to round.
const MOST_KEPT_BYTES: usize = 256 << 10;
/// The most that the witnesses move out of the stream in one round. All of them may want to at
/// once, and writes wait for the same disk.
const MOVED_BYTES_A_ROUND: usize = 2 << 20;

/// One record, as the stream stores it. A batch is a run of these.
#[derive(Clone, Copy, Debug)]
pub struct StreamedRecord<'a> {
    /// The shard that it is for.
    pub shard: ShardId,
    /// Only this replica ever loads it, and not a later one of the shard.
    pub replica: ReplicaId,
    /// The term in which it was accepted.
    pub term: Term,
    /// An encoded [`Request`](crate::message::Request).
    pub body: &'a [u8],
}

impl StreamedRecord<'_> {
    /// Appends it to a batch.
    pub fn encode_into(&self, batch: &mut Vec<u8>) {
        codec::encode_into(&(self.shard, self.replica, self.term, self.body.len()), batch);
        batch.extend_from_slice(self.body);
    }
}

/// What one round adds to the stream. It must be saved after all of that round's
/// [`Save`](crate::replica::Save)s. Those have the terms of its records, and the copies of the
/// records that it gives up.
#[derive(Clone, Debug, Default)]
pub struct StreamBatch {
    /// A run of [`StreamedRecord`]s, perhaps of none.
    pub records: Bytes,
    /// None of them was accepted later than this, by the monotonic clock.
    pub made_us: u64,
    /// From now on that shard needs only the batches that were made since that time, or none.
    pub needs: Vec<(ShardId, Option<u64>)>,
}

/// A witness's answer to a run of one session's writes.
#[derive(Clone, Copy, Debug)]
pub struct Accepted {
    /// The writes' shard.
    pub shard: ShardId,
    /// The first of them.
    pub first: RequestId,
    count: u16,
    from: ReplicaId,
    term: Term,
}

impl Accepted {
    pub(in crate::replica) fn new(record: &StreamedRecord, id: RequestId) -> Accepted {
        Accepted {
            shard: record.shard,
            first: id,
            count: 1,
            from: record.replica,
            term: record.term,
        }
    }

    /// What the session's client is sent.
    pub fn message(&self) -> ToClient {
        let (id, count, term) = (self.first.into(), self.count, self.term);
        ToClient { from: self.from, body: ClientBody::Recorded { id, count, term } }
    }
}

/// Gathers the open batch, for all the witnesses that share an outbox.
#[derive(Default)]
pub struct RecordStream {
    records: Vec<u8>,
    made_us: u64,
    needs: Vec<(ShardId, Option<u64>)>,
    answers: Vec<Accepted>,
    /// The bytes of all earlier batches.
    taken_bytes: u64,
    moved_bytes: usize,
}

impl RecordStream {
    /// Closes the open batch, unless nothing has happened. Every replica that has used it must have
    /// been flushed. The answers may leave only once the batch and all earlier ones are synced,
    /// since a client may finish on them.
    pub fn take(&mut self) -> Option<(StreamBatch, Vec<Accepted>)> {
        self.moved_bytes = 0;
        if self.records.is_empty() && self.needs.is_empty() && self.answers.is_empty() {
            return None;
        }
        self.taken_bytes += self.records.len() as u64;
        let (records, needs) = (take_copy(&mut self.records), std::mem::take(&mut self.needs));
        let batch = StreamBatch { records: records.into(), made_us: self.made_us, needs };
        Some((batch, take_copy(&mut self.answers)))
    }

    /// As [`RecordStream::take`], but the batch joins the open one of `joint`, so that several
    /// workers' records are saved as one.
    pub fn add_to(&mut self, joint: &mut RecordStream) {
        self.moved_bytes = 0;
        self.taken_bytes += self.records.len() as u64;
        joint.made_us = joint.made_us.max(self.made_us);
        joint.records.append(&mut self.records);
        joint.needs.append(&mut self.needs);
        joint.answers.append(&mut self.answers);
        self.records.shrink_to(MOST_KEPT_BYTES);
    }

    /// The shard's replica has ended, perhaps without its last save. So it promises nothing more,
    /// and gives nothing up.
    pub fn withdraw(&mut self, shard: ShardId) {
        self.needs.retain(|&(of, _)| of != shard);
        self.answers.retain(|answer| answer.shard != shard);
    }

    /// A session's writes often arrive in runs, and one answer serves a whole run.
    pub(in crate::replica) fn accept_when_synced(&mut self, next: Accepted) {
        if let Some(last) = self.answers.last_mut()
            && (last.shard, last.from, last.term) == (next.shard, next.from, next.term)
            && last.first.session == next.first.session
            && let Some(distance) = next.first.seq.checked_sub(last.first.seq)
            && (distance == u64::from(last.count)
                || distance > u64::from(last.count) && broken(Break::RecordedRunSpansGaps))
            && let Ok(longer) = u16::try_from(distance.saturating_add(1))
        {
            last.count = longer;
        } else {
            self.answers.push(next);
        }
    }

    pub(super) fn append(&mut self, record: &StreamedRecord, now_us: u64) {
        record.encode_into(&mut self.records);
        self.made_us = now_us;
    }

    pub(super) fn need(&mut self, shard: ShardId, since_us: Option<u64>) {
        self.needs.push((shard, since_us));
    }

    /// How many bytes have ever been appended.
    pub(super) fn position(&self) -> u64 {
        self.taken_bytes + self.records.len() as u64
    }

    /// Counts a record that is to be moved out. False once this round has had its share.
    pub(super) fn may_move(&mut self, bytes: usize) -> bool {
        let had_room = self.moved_bytes < MOVED_BYTES_A_ROUND;
        self.moved_bytes += bytes;
        had_room
    }
}

/// The open batch keeps its memory, which is in the processor's cache. New memory is far quicker to
/// fill in one go than a record at a time.
fn take_copy<T: Copy>(items: &mut Vec<T>) -> Vec<T> {
    if items.capacity() * size_of::<T>() > MOST_KEPT_BYTES {
        return std::mem::take(items);
    }
    let copy = items.clone();
    items.clear();
    copy
}

/// By replica: the terms and bodies of its records, oldest first.
pub type StreamedRecords = BTreeMap<(ShardId, ReplicaId), Vec<(Term, Bytes)>>;

/// Divides the saved batches among the replicas that wrote to them.
pub fn split_stream(
    batches: impl IntoIterator<Item = Bytes>,
) -> Result<StreamedRecords, Malformed> {
    let mut all = StreamedRecords::new();
    for batch in batches {
        let mut rest = &batch[..];
        while !rest.is_empty() {
            let (replica, term, body);
            ((replica, term, body), rest) = codec::decode_prefix(rest)?;
            all.entry(replica).or_default().push((term, batch.slice_ref(body)));
        }
    }
    Ok(all)
}

/// Tells a disk which of the stream's batches it may drop. None of this is saved.
#[derive(Default)]
pub struct StreamIndex {
    /// When each batch that has records was made, in the order of saving. Those of an earlier run
    /// have zero.
    made_us: VecDeque<u64>,
    needs: BTreeMap<ShardId, u64>,
    /// Whether a shard has given anything up since the last look.
    is_less_needed: bool,
}

impl StreamIndex {
    /// For a disk that was found with so many batches, and with replicas of these shards.
    pub fn open(batches: usize, shards: impl IntoIterator<Item = ShardId>) -> StreamIndex {
        let mut index = StreamIndex { made_us: vec![0; batches].into(), ..StreamIndex::default() };
        if !broken(Break::StreamForgetsLoadedRecords) {
            shards.into_iter().for_each(|shard| index.add_replica(shard));
        }
        index
    }

    /// A replica needs every batch until it says otherwise.
    pub fn add_replica(&mut self, shard: ShardId) {
        self.needs.insert(shard, 0);
    }

    /// One that is deleted needs none.
    pub fn remove_replica(&mut self, shard: ShardId) {
        self.needs.remove(&shard);
        self.is_less_needed = true;
    }

    /// Takes in a batch that is being saved.
    pub fn add_batch(&mut self, batch: &StreamBatch) {
        self.made_us.extend((!batch.records.is_empty()).then_some(batch.made_us));
        for &(shard, since_us) in &batch.needs {
            match since_us {
                Some(since_us) => {
                    self.is_less_needed |= self.needs.insert(shard, since_us).is_some()
                }
                None => self.remove_replica(shard),
            }
        }
    }

    /// How many of the oldest batches may go now.
    pub fn take_needless(&mut self) -> usize {
        if !std::mem::take(&mut self.is_less_needed) {
            return 0;
        }
        let since_us = self.needs.values().copied().min().unwrap_or(u64::MAX);
        let count = self.made_us.iter().take_while(|&&made_us| made_us < since_us).count();
        self.made_us.drain(..count);
        count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn needless(index: &mut StreamIndex, shard: ShardId, since_us: Option<u64>) -> usize {
        index.add_batch(&StreamBatch { needs: vec![(shard, since_us)], ..StreamBatch::default() });
        index.take_needless()
    }

    #[test]
    fn a_joint_batch_is_kept_for_the_worker_that_read_the_clock_last() {
        let (mut joint, mut index) = (RecordStream::default(), StreamIndex::open(0, [0, 1]));
        for (shard, now_us) in [(0, 20), (1, 10)] {
            let mut stream = RecordStream::default();
            let record = StreamedRecord { shard, replica: ReplicaId(1), term: 1, body: b"write" };
            stream.append(&record, now_us);
            stream.need(shard, Some(now_us));
            let position = stream.position();
            stream.add_to(&mut joint);
            assert!(stream.position() == position && stream.take().is_none());
        }
        let (batch, _) = joint.take().unwrap();
        index.add_batch(&batch);
        assert_eq!(split_stream([batch.records]).unwrap().len(), 2);
        assert_eq!([1, 0].map(|shard| needless(&mut index, shard, None)), [0, 1]);
    }

    /// Each worker reads the clock for itself, so batches are not saved in order of time.
    #[test]
    fn a_batch_goes_only_once_no_shard_needs_it_or_one_before_it() {
        let mut index = StreamIndex::open(2, [0, 1]);
        for made_us in [10, 30, 20, 40] {
            index.add_batch(&StreamBatch { records: "some".into(), made_us, needs: Vec::new() });
        }
        assert_eq!(needless(&mut index, 0, Some(40)), 0, "shard 1 has yet to be opened");
        assert_eq!(needless(&mut index, 1, Some(30)), 3);
        assert_eq!(needless(&mut index, 1, None), 2);
        index.remove_replica(0);
        assert_eq!(index.take_needless(), 1);
    }
}
