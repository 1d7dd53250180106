//! Messages between a node's sessions and its own replicas.
//!
//! Requests wait here as other nodes' wait in the host's inbox. A round takes only a portion of
//! them, and none while the disk is behind.

use std::collections::VecDeque;

use super::{Host, Worker, take_each};
use crate::ids::ShardId;
use crate::message::{ToClient, ToReplica};

/// About a millisecond of work.
const BYTES_A_ROUND: usize = 128 << 10;
/// A request costs time even when it is empty.
const OVERHEAD_BYTES: usize = 64;
/// Beyond this requests are dropped, as by a full link. They share their bytes with the sessions,
/// which bound those, but a session sends again what is not answered.
const MOST_REQUESTS: usize = 1 << 16;

#[derive(Default)]
pub struct Local {
    /// Each with the time at which it was sent.
    requests: VecDeque<(ShardId, ToReplica, u64)>,
    pub answers: Vec<(ShardId, ToClient)>,
    is_disk_behind: bool,
    longest_wait_us: u64,
}

impl Local {
    pub fn send_request(&mut self, shard: ShardId, message: ToReplica, now_us: u64) {
        if self.requests.len() < MOST_REQUESTS {
            self.requests.push_back((shard, message, now_us));
        }
    }

    pub fn has_work(&self) -> bool {
        !self.requests.is_empty() && !self.is_disk_behind
    }
}

fn cost_bytes(message: &ToReplica) -> usize {
    OVERHEAD_BYTES
        + match message {
            ToReplica::Write { request, .. } | ToReplica::ReadersWrite { request, .. } => {
                request.len()
            }
            ToReplica::Read { read, .. } | ToReplica::ReadersRead { read, .. } => read.len(),
            ToReplica::LocalReads { commands, .. } => commands.len(),
            _ => 0,
        }
}

impl<T> Worker<T> {
    /// While this is set, the node's own requests are kept from its replicas.
    pub fn set_disk_behind(&mut self, is_behind: bool) {
        self.local.is_disk_behind = is_behind;
    }

    /// The longest that one of the node's own requests has waited for its replica, since the last
    /// call.
    pub fn take_longest_wait_us(&mut self) -> u64 {
        std::mem::take(&mut self.local.longest_wait_us)
    }

    pub(super) fn deliver_local_requests(&mut self, host: &mut impl Host<T>) {
        let Some((node, client)) = self.own.filter(|_| self.local.has_work()) else { return };
        let mut bytes = 0;
        while bytes < BYTES_A_ROUND
            && let Some((shard, message, sent_us)) = self.local.requests.pop_front()
        {
            let waited_us = self.time.now.mono_us - sent_us;
            self.local.longest_wait_us = self.local.longest_wait_us.max(waited_us);
            bytes += cost_bytes(&message);
            match message {
                // It waits behind the other nodes' requests too, or this node would have its credit
                // back sooner than they do, and take all that the worker can run.
                ToReplica::AskCredit(_) => {
                    self.pool.note_own_wait(waited_us);
                    host.send_request(node, shard, message)
                }
                _ => self.queue_request(host, shard, client, message),
            }
        }
        if self.local.requests.is_empty() {
            // This starts the ring again at its beginning, which is in the cache.
            self.local.requests.clear();
            self.local.requests.shrink_to(BYTES_A_ROUND / OVERHEAD_BYTES);
        }
    }

    pub(super) fn deliver_local_answers(&mut self, host: &mut impl Host<T>) {
        if self.are_sessions_parked {
            return;
        }
        let mut answers = std::mem::take(&mut self.local.answers);
        self.prefetch_for_answers(&answers);
        take_each(&mut answers, |(shard, message)| self.handle_answer(host, shard, message));
        assert!(self.local.answers.is_empty(), "only replicas answer");
        self.local.answers = answers;
    }
}
