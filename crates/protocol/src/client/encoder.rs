//! Encodes requests into buffers that many of them share.
//!
//! A client keeps each request for a round trip, in case it must be sent again. With a buffer of
//! its own, each would cost two allocations, and freeing them would wait for memory.

use bytes::{Bytes, BytesMut};
use serde::Serialize;

use crate::codec;
use crate::prefetch::prefetch;

const SHARED_BUFFER_BYTES: usize = 16 << 10;
/// A longer request gets a buffer of its own.
const LONGEST_SHARING_BYTES: usize = SHARED_BUFFER_BYTES / 8;
/// What a usual request has beside its program.
const OTHER_BYTES: usize = 96;

#[derive(Default)]
pub(crate) struct Encoder {
    scratch: Vec<u8>,
    /// The unused end of the newest buffer.
    spare: BytesMut,
}

impl Encoder {
    /// Encodes a request whose program has this length. A slice keeps its whole buffer alive, so
    /// whoever keeps it for long must [`unshare`] it.
    pub fn encode(&mut self, request: &impl Serialize, program_bytes: usize) -> Bytes {
        self.scratch.clear();
        self.scratch.reserve_exact(program_bytes + OTHER_BYTES);
        codec::encode_into(request, &mut self.scratch);
        let bytes = self.scratch.len();
        if bytes > LONGEST_SHARING_BYTES {
            // Only its length is ever charged.
            self.scratch.shrink_to(bytes + OTHER_BYTES);
            return std::mem::take(&mut self.scratch).into();
        }
        if self.spare.capacity() < bytes {
            self.spare = BytesMut::with_capacity(SHARED_BUFFER_BYTES);
        }
        self.spare.extend_from_slice(&self.scratch);
        let encoded = self.spare.split().freeze();
        self.prefetch();
        encoded
    }

    /// Starts to fetch the memory that the next request will go to.
    pub fn prefetch(&mut self) {
        prefetch(self.spare.spare_capacity_mut());
    }
}

/// Lets go of the buffer that an encoded request shares with others.
pub(crate) fn unshare(encoded: &mut Bytes) {
    if encoded.len() <= LONGEST_SHARING_BYTES {
        *encoded = Bytes::copy_from_slice(encoded);
    }
}
