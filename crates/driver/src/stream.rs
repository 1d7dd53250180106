//! Names for the connections and the users that commands come from.

use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};

use onetrip_protocol::client::{FIRST_READERS_STREAM, USER_SHIFT};

const READER: u16 = (FIRST_READERS_STREAM >> USER_SHIFT) as u16;

/// Names one ordered sequence of commands, such as those of a Redis connection. Commands of one
/// stream on one tag take effect in the order in which they were submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StreamId(pub u64);

impl StreamId {
    /// One of the node's own that this process has not used before.
    pub fn fresh() -> StreamId {
        UserId::NODE.fresh_stream()
    }

    pub(crate) fn user(self) -> UserId {
        UserId((self.0 >> USER_SHIFT) as u16)
    }
}

/// Names a user within this process, so that users can be given equal shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct UserId(u16);

impl UserId {
    /// The node itself.
    pub const NODE: UserId = UserId(0);

    /// Another one. After 32,767 they repeat, and two users may then have one share between them.
    pub fn fresh(may_write: bool) -> UserId {
        static NEXT: AtomicU16 = AtomicU16::new(0);
        let number = 1 + NEXT.fetch_add(1, Relaxed) % (READER - 1);
        UserId(if may_write { number } else { READER + number })
    }

    pub(crate) fn may_write(self) -> bool {
        self.0 < READER
    }

    /// A stream of this user's that the process has not used before.
    pub fn fresh_stream(self) -> StreamId {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        let number = NEXT.fetch_add(1, Relaxed) % (1 << USER_SHIFT);
        StreamId(u64::from(self.0) << USER_SHIFT | number)
    }
}
