//! Makes short-lived [`Bytes`] without allocating.
//!
//! A request makes about ten values that are gone once it has been logged. They are cut from one
//! buffer for each thread, which is used again as soon as they have all been dropped, and so stays
//! in the processor's cache. A value that is kept keeps its whole buffer, so nothing that may be
//! kept for long, such as a reply, is made here.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};

const BUFFER_BYTES: usize = 4 << 10;

thread_local! {
    static BUFFER: RefCell<BytesMut> = RefCell::new(BytesMut::with_capacity(BUFFER_BYTES));
}

/// A copy of `bytes`.
pub fn copy(bytes: &[u8]) -> Bytes {
    concat(bytes, &[])
}

/// A copy of `head`, and then of `tail`.
pub(crate) fn concat(head: &[u8], tail: &[u8]) -> Bytes {
    let length = head.len() + tail.len();
    if length > BUFFER_BYTES / 3 {
        return [head, tail].concat().into();
    }
    BUFFER.with_borrow_mut(|buffer| {
        if buffer.capacity() < BUFFER_BYTES * 3 / 4
            && !buffer.try_reclaim(BUFFER_BYTES)
            && buffer.capacity() < length
        {
            *buffer = BytesMut::with_capacity(BUFFER_BYTES);
        }
        buffer.extend_from_slice(head);
        if !tail.is_empty() {
            buffer.extend_from_slice(tail);
        }
        buffer.split().freeze()
    })
}

#[test]
fn a_value_that_is_kept_stays_whole_and_dropped_ones_leave_their_room() {
    let address = copy(&[1; BUFFER_BYTES / 3]).as_ptr();
    let kept = concat(b"ke", b"pt");
    assert_eq!(kept.as_ptr(), address);
    for length in 0..2 * BUFFER_BYTES {
        assert_eq!(copy(&vec![7; length]), vec![7; length]);
    }
    assert_eq!(kept, "kept");
}
