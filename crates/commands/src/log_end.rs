//! The read that asks a shard's leader where its log ends. The leader answers it by itself, since
//! no cell says so.

use bytes::Bytes;

use crate::key::{Space, tag_in_shard};
use crate::program::kind;
use crate::{Command, Key, Reply};

/// It names a key that nobody writes, which spares it the log entry that a read with no keys costs.
pub fn command(shard: u16, shards: u16) -> Command {
    let key = Key::hidden(Space::System, &tag_in_shard(shard, shards), b"end");
    Command { keys: vec![key], read_only: true, program: Bytes::from_static(&[kind::LOG_END]) }
}

pub fn is_command(command: &Command) -> bool {
    command.program[..] == [kind::LOG_END]
}

/// The encoded reply, from the term and the index of the last entry.
pub fn reply((term, index): (u64, u64)) -> Bytes {
    Reply::Array(vec![Reply::Int(term as i64), Reply::Int(index as i64)]).encode()
}

/// `None` if the leader could not say.
pub fn from_reply(reply: &Bytes) -> Option<(u64, u64)> {
    let Reply::Array(items) = Reply::decode(reply) else { return None };
    let [Reply::Int(term), Reply::Int(index)] = items[..] else { return None };
    Some((term as u64, index as u64))
}
