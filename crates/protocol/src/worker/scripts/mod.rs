//! Sends a write's script between nodes as a hash.
//!
//! A request carries its script's source, so that a witness's record can always be replayed. That
//! source is often most of the request, and the same in millions of them. So a client offers the
//! source to a replica's worker, and once that has said that it holds it, sends writes *abridged*.
//! The worker puts the source back before its replica sees the write, so nothing that is recorded,
//! run or passed on ever lacks it.
//!
//! A worker that lacks a source, as after a restart, drops the write and says so. The client then
//! sends its unanswered requests again, whole.

mod held;
mod sent;
#[cfg(test)]
mod tests;

use std::ops::Range;

use onetrip_commands::sha1_hex;

pub use self::held::HeldScripts;
pub use self::sent::SentScripts;
use super::requests::Queued;
use super::{Host, Worker};
use crate::ids::{ClientId, ShardId};
use crate::message::{ClientBody, ScriptHash, ToClient, ToReplica};

/// A client relies on a worker's word for at most this long, and then offers the source again.
const RELIED_ON_US: u64 = 60_000_000;

fn hash(source: &[u8]) -> ScriptHash {
    ScriptHash(u64::from_str_radix(&sha1_hex(source)[..16], 16).expect("they are hex digits"))
}

impl<T> Worker<T> {
    /// Copies a client's message to `queued`, with its script put back. `None` if it is not for the
    /// replica, or the script is not here.
    pub(super) fn with_script(
        &mut self,
        host: &mut impl Host<T>,
        (shard, from): (ShardId, ClientId),
        message: ToReplica<impl AsRef<[u8]>>,
        queued: &mut Queued,
    ) -> Option<ToReplica<Range<usize>>> {
        let body = match message {
            ToReplica::Script { source } => {
                let script = self.held_scripts.keep(source.as_ref(), self.time.now.mono_us)?;
                ClientBody::Script { script, is_held: true }
            }
            ToReplica::AbridgedWrite { before, script, after, record, execute } => {
                if let Some(source) = self.held_scripts.get(script) {
                    let request = queued.keep(&[before.as_ref(), source, after.as_ref()]);
                    return Some(ToReplica::Write { request, record, execute });
                }
                ClientBody::Script { script, is_held: false }
            }
            _ => return Some(message.map(|bytes| queued.keep(&[bytes.as_ref()]))),
        };
        host.send_answer(from, shard, ToClient { from: self.replica(shard)?.id(), body });
        None
    }
}
