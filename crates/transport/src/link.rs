//! The queue between any number of senders and the one task that writes to a connection.
//!
//! Senders append to one buffer under a short lock, and the writer swaps that for an empty one once
//! in each round of its thread. So all that was sent during a round leaves in one system call. The
//! queue outlives its connection, but its contents do not: the protocol sends again whatever
//! mattered.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use foldhash::HashMap;
use onetrip_protocol::codec;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;
use serde::Serialize;

use crate::frame::{self, HEADER_BYTES};
use crate::{Addressee, Batch, IoThread};

/// A frame is closed at this size, so that the receiver can start on it while the next arrives.
pub(crate) const FRAME_TARGET_BYTES: usize = 128 << 10;
/// A buffer that grew beyond this in a burst is given back.
const KEPT_BUFFER_BYTES: usize = 2 << 20;

/// Sends messages one way. Never blocks: when the queue is at its bound, messages are dropped.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    bound_bytes: usize,
    thread: IoThread,
    is_congested: AtomicBool,
}

#[derive(Default)]
struct Queue {
    frames: Frames,
    writer: Option<Waker>,
    connected: bool,
    closed: bool,
}

/// Frames back to back, with their headers still blank: checksums are computed outside the lock.
#[derive(Default)]
pub(crate) struct Frames {
    pub bytes: Vec<u8>,
    starts: Vec<usize>,
    /// Where the last item of each series is. See [`Link::send_latest`].
    latest: HashMap<(ShardId, u8), Range<usize>>,
}

impl Frames {
    pub fn begin_frame(&mut self) {
        self.starts.push(self.bytes.len());
        self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
    }

    fn ranges(starts: &[usize], end: usize) -> impl Iterator<Item = Range<usize>> {
        starts
            .iter()
            .zip(starts.iter().skip(1).copied().chain([end]))
            .map(|(&start, end)| start..end)
    }

    /// Moves the last item, which begins at `start`, over the previous one of its series, if that
    /// is of the same length.
    fn supersede(&mut self, series: (ShardId, u8), start: usize) {
        let item = start..self.bytes.len();
        match self.latest.get(&series) {
            Some(earlier) if earlier.len() == item.len() => {
                self.bytes.copy_within(item, earlier.start);
                self.bytes.truncate(start);
            }
            _ => _ = self.latest.insert(series, item),
        }
    }

    pub fn write_headers(&mut self) {
        for range in Frames::ranges(&self.starts, self.bytes.len()) {
            frame::write_header(&mut self.bytes[range]);
        }
    }

    pub fn payloads(&self) -> impl Iterator<Item = &[u8]> {
        Frames::ranges(&self.starts, self.bytes.len())
            .map(|range| &self.bytes[range][HEADER_BYTES..])
    }

    pub fn clear(&mut self) {
        self.starts.clear();
        self.latest.clear();
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BUFFER_BYTES);
    }
}

impl Link {
    pub(crate) fn new(thread: IoThread, bound_bytes: usize) -> Link {
        Link(Arc::new(Shared {
            queue: Mutex::default(),
            bound_bytes,
            thread,
            is_congested: false.into(),
        }))
    }

    /// False if `batch` was dropped, or the end of a long one.
    pub fn send(&self, batch: &Batch) -> bool {
        batch
            .pieces(FRAME_TARGET_BYTES)
            .all(|piece| self.append(0, None, |buffer| buffer.extend_from_slice(piece)))
    }

    /// As `send`, but short messages have room of their own. A region's callers share a link, and
    /// one that reads long values must not cost the others their answers.
    pub(crate) fn send_answers(&self, batch: &Batch) -> bool {
        batch.pieces(FRAME_TARGET_BYTES).fold(true, |all_sent, piece| {
            let spare_bytes =
                if piece.len() < FRAME_TARGET_BYTES { self.0.bound_bytes / 2 } else { 0 };
            self.append(spare_bytes, None, |buffer| buffer.extend_from_slice(piece)) && all_sent
        })
    }

    /// Encodes one message straight into the queue. A short one has room of its own, as in
    /// `send_answers`.
    pub fn send_one<T: Serialize>(&self, to: Addressee, shard: ShardId, message: &T) -> bool {
        self.send_latest(to, shard, None, message)
    }

    /// As [`Link::send_one`]. If the message is of a `series`, it may take the place of the shard's
    /// previous one of that series, unless that has left already. So a busy link carries about one
    /// for each write to its socket, and none is delayed.
    pub fn send_latest<T: Serialize>(
        &self,
        to: Addressee,
        shard: ShardId,
        series: Option<u8>,
        message: &T,
    ) -> bool {
        self.append(self.0.bound_bytes / 2, series.map(|series| (shard, series)), |buffer| {
            frame::push_item(buffer, to, shard, |buffer| codec::encode_into(message, buffer))
        })
    }

    /// Only what turns out to be short may use the `spare_bytes` beyond the bound.
    fn append(
        &self,
        spare_bytes: usize,
        series: Option<(ShardId, u8)>,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        let mut queue = self.0.queue.lock();
        let queued = queue.frames.bytes.len();
        if queue.closed || queued >= self.0.bound_bytes + spare_bytes {
            return false;
        }
        if queue.frames.starts.last().is_none_or(|start| queued - start >= FRAME_TARGET_BYTES) {
            queue.frames.begin_frame();
        }
        let start = queue.frames.bytes.len();
        write(&mut queue.frames.bytes);
        if queued >= self.0.bound_bytes && queue.frames.bytes.len() - start >= FRAME_TARGET_BYTES {
            queue.frames.bytes.truncate(start);
            return false;
        }
        if let Some(series) = series {
            queue.frames.supersede(series, start);
        }
        let writer = queue.writer.take();
        drop(queue);
        if let Some(writer) = writer {
            self.0.thread.wake(writer);
        }
        true
    }

    /// Whether a connection is up now. Messages that are sent meanwhile are queued, and dropped if
    /// the attempt to connect fails.
    pub fn is_connected(&self) -> bool {
        self.0.queue.lock().connected
    }

    /// Whether TCP is carrying less than it is given. Whatever is sent then lengthens the wait of
    /// all behind it.
    pub fn is_congested(&self) -> bool {
        self.0.is_congested.load(Relaxed)
    }

    pub(crate) fn set_congested(&self, is_congested: bool) {
        self.0.is_congested.store(is_congested, Relaxed);
    }

    /// Ends the link's connection and its task, and drops what is queued.
    pub fn close(&self) {
        let mut queue = self.0.queue.lock();
        (queue.closed, queue.connected, queue.frames) = (true, false, Frames::default());
        if let Some(writer) = queue.writer.take() {
            writer.wake();
        }
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.0.queue.lock().frames.bytes.len()
    }

    /// Gives back the room that a burst left in the queue.
    pub(crate) fn shrink_to(&self, bytes: usize) {
        self.0.queue.lock().frames.bytes.shrink_to(bytes);
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.0.queue.lock().closed
    }

    pub(crate) fn is_same(&self, other: &Link) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn thread(&self) -> &IoThread {
        &self.0.thread
    }

    pub(crate) fn mark_connected(&self) {
        self.0.queue.lock().connected = true;
    }

    /// Drops what is queued, since it would be stale by the time a connection is up.
    pub(crate) fn mark_disconnected(&self) {
        let mut queue = self.0.queue.lock();
        (queue.connected, queue.frames) = (false, Frames::default());
    }

    /// Waits for something to be queued. False once the link is closed.
    pub(crate) fn poll_queued(&self, cx: &Context) -> Poll<bool> {
        let mut queue = self.0.queue.lock();
        if queue.closed || !queue.frames.bytes.is_empty() {
            return Poll::Ready(!queue.closed);
        }
        queue.writer.get_or_insert_with(|| cx.waker().clone());
        Poll::Pending
    }

    /// Swaps everything queued for `empty` if it is time to write, and asks to be woken for more.
    /// False once the link is closed.
    pub(crate) fn take(&self, cx: &Context, empty: &mut Frames) -> bool {
        assert!(empty.bytes.is_empty(), "frames that are swapped back would be sent out of order");
        let mut queue = self.0.queue.lock();
        if self.0.thread.is_writing() {
            std::mem::swap(&mut queue.frames, empty);
        }
        if queue.frames.bytes.is_empty() {
            queue.writer.get_or_insert_with(|| cx.waker().clone());
        } else {
            self.0.thread.wake(cx.waker().clone());
        }
        !queue.closed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Frame, IoPool};

    #[test]
    fn a_message_takes_the_place_of_a_waiting_one_of_its_shard_and_series_alone() {
        let pool = IoPool::start(1, Default::default()).expect("a thread starts");
        let link = Link::new(pool.pick().clone(), 4 << 20);
        let carried = |messages: &[(ShardId, Option<u8>, u64)]| {
            for (shard, series, number) in messages {
                assert!(link.send_latest(Addressee::Node, *shard, *series, number));
            }
            let frames = &mut link.0.queue.lock().frames;
            let frame = Frame::parse(frames.payloads().next().unwrap().to_vec().into()).unwrap();
            frames.clear();
            frame.slices().map(|(_, bytes)| codec::decode(bytes).unwrap()).collect::<Vec<u64>>()
        };
        let (a, b) = (Some(0), Some(1));
        let mixed = [(0, a, 1), (0, None, 2), (0, b, 3), (1, a, 4), (0, a, 5), (0, None, 6)];
        assert_eq!(carried(&mixed), [5, 2, 3, 4, 6]);
        // The earlier ones have left, and 128 takes a byte more than 127.
        let growing = [(1, None, 7), (0, a, 126), (0, a, 127), (0, a, 128), (0, a, 129)];
        assert_eq!(carried(&growing), [7, 127, 129]);
    }

    #[test]
    fn a_short_answer_gets_through_among_long_ones_that_are_dropped() {
        let pool = IoPool::start(1, Default::default()).expect("a thread starts");
        let (link, mut batch) = (Link::new(pool.pick().clone(), 4 << 20), Batch::default());
        for shard in 0..21 {
            batch.push(shard, &"x".repeat(if shard == 10 { 1 } else { 1 << 20 }));
        }
        assert!(!link.send_answers(&batch));
        let queue = link.0.queue.lock();
        let frames =
            queue.frames.payloads().map(|payload| Frame::parse(payload.to_vec().into()).unwrap());
        let first_shards: Vec<ShardId> =
            frames.map(|frame| frame.slices().next().unwrap().0).collect();
        assert_eq!(first_shards, [0, 1, 2, 3, 10]);
    }
}
