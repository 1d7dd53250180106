//! Keeps the replies of logged reads from crowding writes out of the log.
//!
//! A read that is pipelined between writes is logged with its reply. A few bytes of request can ask
//! for a megabyte, so long replies may fill only half of the log's tail, and beyond that an error
//! is logged in their place.

use bytes::Bytes;
use onetrip_commands::Reply;

use super::Tail;
use crate::client::TOO_MANY_LONG_READS;
use crate::replica::Core;

/// A logged read with a longer reply never takes the fast path, so a replay may cut it short. It is
/// no setting, since all leaders must agree on it.
const FAST_REPLY_BYTES: usize = 16 << 10;

/// Whether a replay would give this reply again, however full its log is.
pub fn is_replayed_in_full(reply: &[u8]) -> bool {
    reply.len() <= FAST_REPLY_BYTES
}

/// How much of the tail long replies may fill.
pub fn room_bytes(core: &Core) -> usize {
    core.settings.tail_bytes / 2
}

/// Whether the reply is long, and the tail has no room for it now.
pub fn lacks_room(core: &Core, tail: &Tail, reply: &[u8]) -> bool {
    let settings = &core.settings;
    reply.len() > settings.bounds.long_read_bytes.min(settings.tail_bytes / 4)
        && tail.bytes(core) + reply.len() > room_bytes(core)
}

/// Whether the tail is too full even for short replies to users who may not write.
pub fn crowd_writers(core: &Core, tail: &Tail) -> bool {
    tail.bytes(core) + tail.overhead_bytes > core.settings.tail_bytes / 4 * 3
}

/// What is logged in place of such a reply.
pub fn cut_short() -> Bytes {
    Reply::error(format!("TRYAGAIN {TOO_MANY_LONG_READS}")).encode()
}
