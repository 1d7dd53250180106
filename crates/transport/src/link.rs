//! The queue between any number of senders and the tasks that write to the link's connections.
//!
//! Senders append to one buffer under a short lock, and a writer swaps that for an empty one once
//! in each round of its thread. So all that was sent during a round leaves in one system call. The
//! queue outlives its connection, but its contents do not: the protocol sends again whatever
//! mattered.
//!
//! Most links have one connection, and so keep their messages in order. If there are several, their
//! writers take [turns](crate::turns), and messages may overtake each other.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Instant;

use onetrip_pacing::Wait;
use onetrip_protocol::codec;
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::memory::{Held, Part};
use parking_lot::Mutex;
use serde::Serialize;

use crate::frame::{self, HEADER_BYTES};
use crate::turns::{Flow, Turns, WriterId};
use crate::{Addressee, Batch, IoThread};

/// A frame is closed at this size, so that the receiver can start on it while the next arrives.
pub(crate) const FRAME_TARGET_BYTES: usize = 128 << 10;
/// The most that a kernel hands to its network at once. Gathering more than this saves no packets.
const FULL_PACKET_BYTES: usize = 64 << 10;
/// A buffer that grew beyond this in a burst is given back once it is mostly unused.
const KEPT_BUFFER_BYTES: usize = 256 << 10;

/// Sends messages one way. Never blocks: when the queue is at its bound, messages are dropped.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    bound_bytes: usize,
    is_congested: AtomicBool,
}

#[derive(Default)]
struct Queue {
    frames: Frames,
    /// When a writer last took some frames.
    taken_at: Option<Instant>,
    turns: Turns,
    connected: bool,
    closed: bool,
}

/// Frames back to back, with their headers still blank: checksums are computed outside the lock.
#[derive(Default)]
pub(crate) struct Frames {
    pub bytes: Vec<u8>,
    starts: Vec<usize>,
    /// When the first was begun.
    begun: Option<Instant>,
    held: Option<Held>,
}

impl Frames {
    pub fn begin_frame(&mut self) {
        self.begun.get_or_insert_with(Instant::now);
        self.starts.push(self.bytes.len());
        self.note_memory();
        self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
    }

    fn ranges(starts: &[usize], end: usize) -> impl Iterator<Item = Range<usize>> {
        starts
            .iter()
            .zip(starts.iter().skip(1).copied().chain([end]))
            .map(|(&start, end)| start..end)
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
        self.begun = None;
        self.starts.clear();
        // Shrinking would not do, since the allocator may leave a block where it is.
        if self.bytes.capacity() > KEPT_BUFFER_BYTES.max(8 * self.bytes.len()) {
            self.bytes = Vec::new();
        }
        self.bytes.clear();
        self.note_memory();
    }

    /// Gives back a buffer that is empty and larger than this.
    pub fn keep_at_most(&mut self, bytes: usize) {
        if self.bytes.is_empty() && self.bytes.capacity() > bytes {
            *self = Frames::default();
        }
    }

    fn note_memory(&mut self) {
        self.held.get_or_insert_with(|| Held::new(Part::Links, 0)).set(self.bytes.capacity());
    }
}

impl Link {
    pub(crate) fn new(bound_bytes: usize) -> Link {
        Link(Arc::new(Shared { queue: Mutex::default(), bound_bytes, is_congested: false.into() }))
    }

    /// For a task on `thread` that will write to one of the link's connections.
    pub(crate) fn add_writer(&self, thread: IoThread) -> Writer {
        let id = self.0.queue.lock().turns.add(thread.clone());
        Writer { link: self.clone(), thread, id }
    }

    /// False if `batch` was dropped, or the end of a long one.
    pub fn send(&self, batch: &Batch) -> bool {
        batch
            .pieces(FRAME_TARGET_BYTES)
            .all(|piece| self.append(0, |buffer| buffer.extend_from_slice(piece)))
    }

    /// As `send`, but short messages have room of their own. A region's callers share a link, and
    /// one that reads long values must not cost the others their answers.
    pub(crate) fn send_answers(&self, batch: &Batch) -> bool {
        batch.pieces(FRAME_TARGET_BYTES).fold(true, |all_sent, piece| {
            let spare_bytes =
                if piece.len() < FRAME_TARGET_BYTES { self.0.bound_bytes / 2 } else { 0 };
            self.append(spare_bytes, |buffer| buffer.extend_from_slice(piece)) && all_sent
        })
    }

    /// Encodes one message straight into the queue. A short one has room of its own, as in
    /// `send_answers`.
    pub fn send_one<T: Serialize>(&self, to: Addressee, shard: ShardId, message: &T) -> bool {
        self.append(self.0.bound_bytes / 2, |buffer| {
            frame::push_item(buffer, to, shard, |buffer| codec::encode_into(message, buffer))
        })
    }

    /// Only what turns out to be short may use the `spare_bytes` beyond the bound.
    fn append(&self, spare_bytes: usize, write: impl FnOnce(&mut Vec<u8>)) -> bool {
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
        let writer = queue.turns.take_waker();
        drop(queue);
        if let Some((thread, task)) = writer {
            thread.wake_link(task);
        }
        true
    }

    /// Whether a connection is up now. Messages that are sent meanwhile are queued, and dropped if
    /// the attempt to connect fails.
    pub fn is_connected(&self) -> bool {
        self.0.queue.lock().connected
    }

    /// Whether TCP is carrying less than it is given, on all of the link's connections. Whatever is
    /// sent then lengthens the wait of all behind it.
    pub fn is_congested(&self) -> bool {
        self.0.is_congested.load(Relaxed)
    }

    /// Ends the link's connections and their tasks, and drops what is queued.
    pub fn close(&self) {
        let mut queue = self.0.queue.lock();
        (queue.closed, queue.connected, queue.frames) = (true, false, Frames::default());
        queue.turns.wake_all();
    }

    /// False at the end that only listens.
    pub(crate) fn carries_messages(&self) -> bool {
        self.0.bound_bytes > 0
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.0.queue.lock().closed
    }

    pub(crate) fn is_same(&self, other: &Link) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn mark_connected(&self) {
        self.0.queue.lock().connected = true;
    }

    /// Drops what is queued, since it would be stale by the time a connection is up.
    pub(crate) fn mark_disconnected(&self) {
        let mut queue = self.0.queue.lock();
        (queue.connected, queue.frames) = (false, Frames::default());
    }
}

/// One connection's end of a link.
pub(crate) struct Writer {
    pub link: Link,
    pub thread: IoThread,
    id: WriterId,
}

impl Writer {
    /// Waits for something to be queued. False once the link is closed.
    pub fn poll_queued(&self, cx: &Context) -> Poll<bool> {
        let mut queue = self.link.0.queue.lock();
        if queue.closed || !queue.frames.bytes.is_empty() {
            return Poll::Ready(!queue.closed);
        }
        queue.turns.wait(self.id, cx.waker());
        Poll::Pending
    }

    /// Says how well this writer's connection keeps up.
    pub fn set_flow(&self, flow: Flow) {
        let mut queue = self.link.0.queue.lock();
        let best_flow = queue.turns.set_flow(self.id, flow);
        self.link.0.is_congested.store(best_flow == Flow::Congested, Relaxed);
    }

    /// Swaps everything queued for `empty` if it is this writer's turn and time to write, and asks
    /// to be woken for more. False once the link is closed.
    pub fn take(&self, cx: &Context, empty: &mut Frames) -> bool {
        assert!(empty.bytes.is_empty(), "frames that are swapped back would be sent out of order");
        let mut queue = self.link.0.queue.lock();
        let queued_bytes = queue.frames.bytes.len();
        if queued_bytes > 0 && queue.turns.is_turn_of(self.id) {
            let may_gather = queue.taken_at.filter(|_| queued_bytes < FULL_PACKET_BYTES);
            let now = Instant::now();
            if !self.thread.may_write_link(may_gather.map(|taken_at| now - taken_at), cx.waker()) {
                return !queue.closed;
            }
            std::mem::swap(&mut queue.frames, empty);
            queue.taken_at = Some(now);
            empty.begun.inspect(|&begun| Wait::Link.record(now - begun));
        }
        queue.turns.wait(self.id, cx.waker());
        !queue.closed
    }
}

#[cfg(test)]
mod tests {
    use std::task::Wake;

    use super::*;
    use crate::{Frame, IoPool};

    /// Says whether its task has been woken.
    #[derive(Default)]
    struct Task(AtomicBool);

    impl Wake for Task {
        fn wake(self: Arc<Task>) {
            self.0.store(true, Relaxed);
        }
    }

    #[tokio::test]
    async fn what_is_queued_goes_to_the_first_writer_with_the_best_flow_and_wakes_it() {
        use Flow::{Backlogged, Clear, Congested};
        let (link, thread) = (Link::new(1 << 20), IoPool::current().pick().clone());
        let writers = [(); 3].map(|()| (link.add_writer(thread.clone()), Arc::<Task>::default()));
        let takes = |(writer, task): &(Writer, Arc<Task>)| {
            let mut frames = Frames::default();
            assert!(writer.take(&Context::from_waker(&task.clone().into()), &mut frames));
            !frames.bytes.is_empty()
        };
        assert!(!writers.iter().any(takes));
        // The message is queued before the flows change, so its sender may wake the wrong writer.
        let taker_after = |flows: [Flow; 3]| {
            link.send_one(Addressee::Node, 0, &());
            writers.iter().zip(flows).for_each(|((writer, _), flow)| writer.set_flow(flow));
            let woken = (0..3).rev().filter(|&it| writers[it].1.0.swap(false, Relaxed));
            (woken.filter(|&it| takes(&writers[it])).collect::<Vec<_>>(), link.is_congested())
        };
        assert_eq!(taker_after([Clear, Clear, Clear]), (vec![0], false));
        assert_eq!(taker_after([Backlogged, Clear, Clear]), (vec![1], false));
        assert_eq!(taker_after([Congested, Congested, Backlogged]), (vec![2], false));
        assert_eq!(taker_after([Congested, Congested, Congested]), (vec![0], true));
        assert_eq!(taker_after([Congested, Clear, Clear]), (vec![1], false));
        assert_eq!(taker_after([Clear, Clear, Clear]), (vec![0], false));
    }

    #[test]
    fn a_buffer_keeps_the_size_of_a_burst_only_while_that_lasts() {
        let mut frames = Frames::default();
        let kept_bytes = [3 << 20, 1 << 20, 100].map(|bytes| {
            frames.bytes.resize(bytes, 0);
            frames.clear();
            frames.bytes.capacity()
        });
        assert_eq!(kept_bytes, [3 << 20, 3 << 20, 0]);
    }

    #[test]
    fn a_short_answer_gets_through_among_long_ones_that_are_dropped() {
        let (link, mut batch) = (Link::new(4 << 20), Batch::default());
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
