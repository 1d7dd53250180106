//! Puts a connection's replies back into the order of its commands.

use std::collections::VecDeque;

use bytes::Bytes;

/// An idle connection keeps so much room for its output, and so many slots.
const SPARE_BYTES: usize = 4 << 10;
const SPARE_SLOTS: usize = 16;

#[derive(Default)]
pub struct Replies {
    /// The id of the first slot.
    first: u64,
    /// The first is never ready.
    slots: VecDeque<Slot>,
    /// One more than the highest id that a node has answered.
    answered_end: u64,
    /// Each goes out once the replies before that id have.
    pushes: VecDeque<(u64, Bytes)>,
    /// The size of those, and of the slots that are ready.
    waiting_bytes: usize,
    output: Vec<u8>,
    written: usize,
    /// How much of the output's memory has been used before.
    touched_bytes: usize,
}

enum Slot {
    /// For a request of that size.
    Awaited(usize),
    /// The client has not sent its command, and gets no reply.
    Silent,
    Ready(Bytes),
}

pub fn error(text: &str) -> Bytes {
    format!("-{text}\r\n").into()
}

impl Replies {
    pub fn first_owed(&self) -> u64 {
        self.first
    }

    pub fn next_id(&self) -> u64 {
        self.first + self.slots.len() as u64
    }

    pub fn owed(&self) -> usize {
        self.slots.len()
    }

    /// Whether a node has answered the request with this id.
    pub fn is_answered(&self, id: u64) -> bool {
        id.checked_sub(self.first)
            .is_none_or(|at| matches!(self.slots[at as usize], Slot::Ready(_)))
    }

    /// Returns the id of a request of this size, whose reply comes next.
    pub fn expect(&mut self, request_bytes: usize) -> u64 {
        self.add(Slot::Awaited(request_bytes))
    }

    /// The same for one of the proxy's own.
    pub fn expect_silently(&mut self) -> u64 {
        self.add(Slot::Silent)
    }

    fn add(&mut self, slot: Slot) -> u64 {
        self.slots.push_back(slot);
        self.next_id() - 1
    }

    /// Adds a reply that needs no node.
    pub fn answer(&mut self, reply: impl Into<Bytes>) {
        let id = self.expect(0);
        self.fill(id, &reply.into());
    }

    /// Takes a node's reply, and returns the size of its request.
    pub fn receive(&mut self, id: u64, reply: &[u8]) -> usize {
        self.answered_end = self.answered_end.max(id + 1);
        self.fill(id, reply)
    }

    pub fn push(&mut self, push: &[u8]) {
        if self.answered_end <= self.first {
            return self.output.extend_from_slice(push);
        }
        self.waiting_bytes += push.len();
        self.pushes.push_back((self.answered_end, Bytes::copy_from_slice(push)));
    }

    /// Gives this reply to every request that still waits.
    pub fn answer_all(&mut self, reply: &[u8]) {
        while !self.slots.is_empty() {
            self.fill(self.first, reply);
        }
    }

    fn fill(&mut self, id: u64, reply: &[u8]) -> usize {
        let slot = &mut self.slots[(id - self.first) as usize];
        let (request_bytes, reply) = match *slot {
            Slot::Awaited(request_bytes) => (request_bytes, reply),
            _ => (0, &[][..]),
        };
        if id > self.first {
            self.waiting_bytes += reply.len();
            *slot = Slot::Ready(Bytes::copy_from_slice(reply));
            return request_bytes;
        }
        *slot = Slot::Ready(Bytes::new());
        self.output.extend_from_slice(reply);
        while let Some(Slot::Ready(reply)) =
            self.slots.pop_front_if(|it| matches!(it, Slot::Ready(_)))
        {
            self.first += 1;
            let first = self.first;
            let pushes = std::iter::from_fn(|| self.pushes.pop_front_if(|it| it.0 <= first));
            for bytes in [reply].into_iter().chain(pushes.map(|(_, push)| push)) {
                self.waiting_bytes -= bytes.len();
                self.output.extend_from_slice(&bytes);
            }
        }
        request_bytes
    }

    /// What the client can be given now.
    pub fn unwritten(&self) -> &[u8] {
        &self.output[self.written..]
    }

    pub fn note_written(&mut self, count: usize) {
        self.written += count;
        if self.written >= self.unwritten().len() {
            self.touched_bytes = self.touched_bytes.max(self.output.len());
            self.output.drain(..std::mem::take(&mut self.written));
            let spare_bytes = if self.slots.is_empty() { SPARE_BYTES } else { 16 * SPARE_BYTES };
            if self.output.capacity() > 4 * self.output.len() + spare_bytes {
                self.output.shrink_to(spare_bytes.max(2 * self.output.len()));
                self.touched_bytes = 0;
            }
        }
        if self.slots.is_empty() {
            self.slots.shrink_to(SPARE_SLOTS);
        }
    }

    /// The size of the replies that have come, and have yet to be written.
    pub fn bytes(&self) -> usize {
        self.waiting_bytes + self.unwritten().len()
    }

    pub fn held_bytes(&self) -> usize {
        let output_bytes = self.touched_bytes.max(self.output.len());
        self.waiting_bytes + output_bytes + self.slots.capacity() * size_of::<Slot>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_room_that_written_replies_leave_counts_until_it_is_freed() {
        let mut replies = Replies::default();
        replies.answer(vec![0; 1_000_000]);
        replies.note_written(600_000);
        assert!(replies.held_bytes() >= 1_000_000);
        replies.note_written(400_000);
        assert!(replies.held_bytes() < SPARE_BYTES);
    }

    #[test]
    fn replies_leave_in_order_and_a_push_follows_those_that_came_before_it() {
        let mut replies = Replies::default();
        let [a, b] = [3, 4].map(|bytes| replies.expect(bytes));
        replies.answer("c");
        let (own, d) = (replies.expect_silently(), replies.expect(0));
        replies.push(b"1");
        assert_eq!(replies.receive(b, b"b"), 4);
        replies.push(b"2");
        assert_eq!(replies.unwritten(), b"1");
        replies.receive(own, b"?");
        replies.receive(a, b"a");
        assert!(replies.is_answered(own) && !replies.is_answered(d));
        replies.answer_all(b"!");
        assert_eq!((replies.unwritten(), replies.bytes()), (&b"1ab2c!"[..], 6));
    }
}
