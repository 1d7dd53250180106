//! What a connection has received and not yet parsed.

use bytes::BytesMut;

pub const MIN_READ_BYTES: usize = 2 << 10;
pub const MAX_READ_BYTES: usize = 64 << 10;
/// What a connection may keep between turns, beyond twice what is in use.
const SPARE_BYTES: usize = 4 << 10;

/// A buffer whose memory stays in proportion to its length, which is all that the budget counts.
#[derive(Default)]
pub struct Input {
    pub bytes: BytesMut,
    /// The size of the memory that `bytes` lies in. Its capacity omits what was taken off its
    /// front.
    allocated_bytes: usize,
}

impl Input {
    /// Makes room to read about `read_bytes` more.
    pub fn reserve(&mut self, read_bytes: usize) {
        if self.bytes.is_empty() || self.bytes.capacity() - self.bytes.len() < read_bytes / 2 {
            self.bytes.reserve(read_bytes);
            self.allocated_bytes = self.allocated_bytes.max(self.bytes.capacity());
        }
    }

    /// Gives back the memory of what has been parsed.
    pub fn shrink(&mut self) {
        if self.allocated_bytes > 2 * self.bytes.len() + SPARE_BYTES {
            self.bytes = BytesMut::from(&self.bytes[..]);
            self.allocated_bytes = self.bytes.capacity();
        }
    }
}
