//! Gives clients' messages to the replicas a few at a time, so that their waits for memory overlap.

use std::cell::Cell;
use std::ops::Range;

use smallvec::SmallVec;

use super::{Host, Worker};
use crate::ids::{ClientId, ShardId};
use crate::message::ToReplica;
use crate::replica::{Carried, Sought};

/// With more, the processor's nearest cache would lose what was fetched for the first.
const GROUP: usize = 16;
/// The queued requests run as soon as they come to this many bytes.
const GROUP_BYTES: usize = 32 << 10;

thread_local! {
    /// Lent to whichever of a thread's workers has requests, so that it stays in the cache.
    static SPARE: Cell<Option<Box<Queued>>> = const { Cell::new(None) };
}

/// Messages that a worker has taken in this round, and has yet to give to its replicas.
#[derive(Default)]
pub struct Queued {
    messages: Vec<(ShardId, ClientId, ToReplica<Range<usize>>)>,
    bytes: Vec<u8>,
}

impl Queued {
    pub(super) fn keep(&mut self, parts: &[&[u8]]) -> Range<usize> {
        let start = self.bytes.len();
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        start..self.bytes.len()
    }
}

impl<T> Worker<T> {
    /// Gives a client's message to the shard's replica at once, after any that are queued.
    pub fn handle_request(
        &mut self,
        host: &mut impl Host<T>,
        shard: ShardId,
        from: ClientId,
        message: ToReplica<impl AsRef<[u8]>>,
    ) {
        self.queue_request(host, shard, from, message);
        self.run_requests(host);
    }

    /// The same, but the replica may get it at any time until the round ends. Their order is kept.
    pub fn queue_request(
        &mut self,
        host: &mut impl Host<T>,
        shard: ShardId,
        from: ClientId,
        message: ToReplica<impl AsRef<[u8]>>,
    ) {
        if let ToReplica::AskCredit(ask) = message {
            return self.grant(host, (shard, from), ask);
        }
        let mut queued = self.queued.take().or_else(|| SPARE.take()).unwrap_or_default();
        if let Some(message) = self.with_script(host, (shard, from), message, &mut queued) {
            self.replicas.get(shard).inspect(|hosted| hosted.prefetch_fields(&message));
            queued.messages.push((shard, from, message));
        }
        let is_full = queued.messages.len() == GROUP || queued.bytes.len() >= GROUP_BYTES;
        self.queued = Some(queued);
        if is_full {
            self.run_requests(host);
        }
    }

    pub(super) fn run_requests(&mut self, host: &mut impl Host<T>) {
        let Some(mut queued) = self.queued.take() else { return };
        let whole = |message: &ToReplica<Range<usize>>| message.map(|it| &queued.bytes[it.clone()]);
        let mut carried = SmallVec::<[Carried; GROUP]>::new();
        let mut sought = SmallVec::<[(ShardId, Sought); GROUP]>::new();
        for (shard, _, message) in &queued.messages {
            self.replica(*shard).inspect(|replica| replica.prefetch_leader(message));
        }
        for (position, &(shard, _, ref message)) in queued.messages.iter().enumerate() {
            carried.push(Carried::by(&whole(message)));
            if let Some(replica) = self.replica(shard) {
                sought.push((shard, replica.prefetch_slots(message, &carried[position])));
            }
        }
        for is_whole in [false, true] {
            for (shard, sought) in &sought {
                self.replica(*shard).inspect(|replica| replica.prefetch_cells(sought, is_whole));
            }
        }
        for ((shard, from, message), carried) in queued.messages.iter().zip(&mut carried) {
            self.step_with_request(host, (*shard, *from), whole(message), carried);
        }
        drop(carried);
        queued.messages.clear();
        queued.bytes.clear();
        queued.bytes.shrink_to(8 * GROUP_BYTES);
        SPARE.set(Some(queued));
    }
}
