//! What a connection has received and not yet parsed.

use std::cell::Cell;

use bytes::BytesMut;

pub const MIN_READ_BYTES: usize = 2 << 10;
pub const MAX_READ_BYTES: usize = 64 << 10;
/// What a connection may keep between turns, beyond twice what is in use.
const SPARE_BYTES: usize = 4 << 10;
/// A command that has to wait keeps its buffer alive, so the one that is lent is small.
const LENT_BYTES: usize = 8 << 10;

thread_local! {
    /// Lent to each connection for its turn. Unlike one of its own, it is in the processor's cache.
    static LENT: Cell<BytesMut> = Cell::default();
}

/// A buffer whose memory stays in proportion to its length, which is all that the budget counts.
#[derive(Default)]
pub struct Input {
    pub bytes: BytesMut,
    /// The size of the memory that `bytes` lies in. Its capacity omits what was taken off its
    /// front.
    allocated_bytes: usize,
    is_borrowed: bool,
}

impl Input {
    /// Uses the thread's buffer until [`Input::shrink`], if that will do for the next read.
    pub fn borrow(&mut self, read_bytes: usize) {
        if self.bytes.is_empty() && !self.is_borrowed && read_bytes <= LENT_BYTES {
            self.bytes = LENT.take();
            if !self.bytes.try_reclaim(LENT_BYTES) {
                self.bytes = BytesMut::with_capacity(LENT_BYTES);
            }
            (self.allocated_bytes, self.is_borrowed) = (LENT_BYTES, true);
        }
    }

    /// Makes room to read about `read_bytes` more.
    pub fn reserve(&mut self, read_bytes: usize) {
        if self.bytes.is_empty() || self.bytes.capacity() - self.bytes.len() < read_bytes / 2 {
            self.bytes.reserve(read_bytes);
            self.allocated_bytes = self.allocated_bytes.max(self.bytes.capacity());
        }
    }

    /// Gives back the memory of what has been parsed.
    pub fn shrink(&mut self) {
        let was_borrowed = std::mem::take(&mut self.is_borrowed);
        if self.allocated_bytes > 2 * self.bytes.len() + SPARE_BYTES {
            let rest = BytesMut::from(&self.bytes[..]);
            let mut old = std::mem::replace(&mut self.bytes, rest);
            if was_borrowed && self.allocated_bytes == LENT_BYTES {
                old.clear();
                LENT.set(old);
            }
            self.allocated_bytes = self.bytes.capacity();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_borrowed_buffer_carries_nothing_from_one_connection_to_the_next() {
        let turn = |text: &[u8]| {
            let mut input = Input::default();
            input.borrow(MIN_READ_BYTES);
            input.bytes.extend_from_slice(text);
            let word = input.bytes.split_to(4).freeze();
            input.shrink();
            (word, input.bytes)
        };
        let place = turn(b"gone and forgotten").0.as_ptr();
        let (first, second) = (turn(b"keptleft"), turn(b"nextrest"));
        assert_eq!(first.0.as_ptr(), place);
        assert_eq!(
            [&*first.0, &first.1, &second.0, &second.1],
            [b"kept", b"left", b"next", b"rest"]
        );
    }
}
