//! The queue between any number of senders and the one task that writes to a connection.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use onetrip_protocol::codec;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;
use serde::Serialize;

use crate::frame::{self, HEADER_BYTES};
use crate::{Batch, IoThread};

/// A frame is closed at this size, so that the receiver can start on it while the next arrives.
const FRAME_TARGET_BYTES: usize = 128 << 10;
/// A buffer that grew beyond this in a burst is given back.
const KEPT_BUFFER_BYTES: usize = 2 << 20;

/// Sends messages one way. Never blocks: when the queue is at its bound, messages are dropped.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    bound_bytes: usize,
    thread: IoThread,
}

#[derive(Default)]
struct Queue {
    frames: Frames,
    writer: Option<Waker>,
    /// The writer sleeps on until more than this is queued.
    writer_awaits_bytes: usize,
    connected: bool,
    closed: bool,
}

/// Frames back to back, with their headers still blank: checksums are computed outside the lock.
#[derive(Default)]
pub(crate) struct Frames {
    pub bytes: Vec<u8>,
    starts: Vec<usize>,
}

impl Frames {
    pub fn begin_frame(&mut self) {
        self.starts.push(self.bytes.len());
        self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
    }

    fn ranges(starts: &[usize], end: usize) -> impl Iterator<Item = std::ops::Range<usize>> {
        starts.iter().zip(starts.iter().skip(1).copied().chain([end])).map(|(&start, end)| start..end)
    }

    pub fn seal(&mut self) {
        for range in Frames::ranges(&self.starts, self.bytes.len()) {
            frame::seal(&mut self.bytes[range]);
        }
    }

    pub fn payloads(&self) -> impl Iterator<Item = &[u8]> {
        Frames::ranges(&self.starts, self.bytes.len()).map(|range| &self.bytes[range][HEADER_BYTES..])
    }

    pub fn clear(&mut self) {
        self.starts.clear();
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BUFFER_BYTES);
    }
}

impl Link {
    pub(crate) fn new(thread: IoThread, bound_bytes: usize) -> Link {
        Link(Arc::new(Shared { queue: Mutex::default(), bound_bytes, thread }))
    }

    /// False if `batch` was dropped, or the end of a long one.
    pub fn send(&self, batch: &Batch) -> bool {
        let bound_bytes = self.0.bound_bytes;
        batch
            .pieces(FRAME_TARGET_BYTES)
            .all(|piece| self.append(bound_bytes, |buffer| buffer.extend_from_slice(piece)))
    }

    /// As `send`, but short messages have room of their own. A gateway's callers share its link, and one
    /// that reads long values must not cost the others their answers.
    pub(crate) fn send_answers(&self, batch: &Batch) -> bool {
        batch.pieces(FRAME_TARGET_BYTES).fold(true, |all_sent, piece| {
            let spare_bytes = if piece.len() < FRAME_TARGET_BYTES { self.0.bound_bytes / 2 } else { 0 };
            self.append(self.0.bound_bytes + spare_bytes, |buffer| buffer.extend_from_slice(piece))
                && all_sent
        })
    }

    /// Encodes one message straight into the queue.
    pub fn send_one<T: Serialize>(&self, shard: ShardId, message: &T) -> bool {
        self.append(self.0.bound_bytes, |buffer| {
            frame::push_item(buffer, shard, |buffer| codec::encode_into(message, buffer))
        })
    }

    fn append(&self, bound_bytes: usize, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        let mut queue = self.0.queue.lock();
        let queued = queue.frames.bytes.len();
        if queue.closed || queued >= bound_bytes {
            return false;
        }
        if queue.frames.starts.last().is_none_or(|start| queued - start >= FRAME_TARGET_BYTES) {
            queue.frames.begin_frame();
        }
        write(&mut queue.frames.bytes);
        let is_enough = queue.frames.bytes.len() > queue.writer_awaits_bytes;
        let writer = queue.writer.take_if(|_| is_enough);
        drop(queue);
        if let Some(writer) = writer {
            self.0.thread.wake(writer);
        }
        true
    }

    pub fn is_connected(&self) -> bool {
        self.0.queue.lock().connected
    }

    /// Ends the link's connection and its task, and drops what is queued.
    pub fn close(&self) {
        let mut queue = self.0.queue.lock();
        (queue.closed, queue.connected, queue.frames) = (true, false, Frames::default());
        if let Some(writer) = queue.writer.take() {
            writer.wake();
        }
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

    /// Waits for more than `bytes` to be queued. False once the link is closed.
    pub(crate) fn poll_queued(&self, cx: &Context, bytes: usize) -> Poll<bool> {
        let mut queue = self.0.queue.lock();
        if queue.closed || queue.frames.bytes.len() > bytes {
            return Poll::Ready(!queue.closed);
        }
        queue.writer_awaits_bytes = bytes;
        queue.writer.get_or_insert_with(|| cx.waker().clone());
        Poll::Pending
    }

    /// Swaps everything queued for `empty`, and asks to be woken for more. False once the link is closed.
    pub(crate) fn take(&self, cx: &Context, empty: &mut Frames) -> bool {
        let mut queue = self.0.queue.lock();
        std::mem::swap(&mut queue.frames, empty);
        queue.writer_awaits_bytes = 0;
        queue.writer.get_or_insert_with(|| cx.waker().clone());
        !queue.closed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::IoPool;

    #[test]
    fn a_short_answer_gets_through_among_long_ones_that_are_dropped() {
        let pool = IoPool::start(1, Default::default()).expect("a thread starts");
        let (link, mut batch) = (Link::new(pool.pick().clone(), 4 << 20), Batch::default());
        for shard in 0..21 {
            batch.push(shard, &"x".repeat(if shard == 10 { 1 } else { 1 << 20 }));
        }
        assert!(!link.send_answers(&batch));
        let queue = link.0.queue.lock();
        let first_shards: Vec<u8> = queue.frames.payloads().map(|payload| payload[0]).collect();
        assert_eq!(first_shards, [0, 1, 2, 3, 10]);
    }
}
