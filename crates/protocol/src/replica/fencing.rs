//! What a replica knows of [the fence](crate::fence) in every role. The leader's part is in
//! `leader/fencer.rs`.

use std::collections::BTreeMap;

use super::raft::{Message, MessageType};
use super::{Context, Core, Replica};
use crate::entry::{self, Op};
use crate::fence::Fence;
use crate::ids::{NodeId, Now, ReplicaId};
use crate::sabotage::{Break, broken};

/// By then a node that has really ended is known to be unreachable.
const HANG_UP_STANDS_US: u64 = 5_000_000;
/// A message that arrives so soon after a hang-up may have been sent before it.
const STRAGGLERS_US: u64 = 250_000;

/// The nodes whose processes seem to have ended, and when. That decides only how soon their voters
/// are fenced.
#[derive(Default)]
pub struct Ended(BTreeMap<NodeId, u64>);

impl Ended {
    /// A link that was silent before it closed has only timed out, as in a partition.
    pub fn note_hang_up(&mut self, cx: &Context, own: NodeId, node: NodeId) {
        if cx.surroundings.health.reaches(own, node) {
            self.0.insert(node, cx.now.mono_us);
        }
    }

    /// `node` takes part again, so it may be sure when it next falls silent. Entries travel on
    /// another link, and may arrive long after their sender's end.
    pub fn note_message(&mut self, node: NodeId, message: &Message, now: Now) {
        if self.0.get(&node).is_some_and(|at_us| now.mono_us > at_us + 4 * STRAGGLERS_US)
            && message.msg_type != MessageType::MsgAppend
        {
            self.0.remove(&node);
        }
    }

    /// Forgets those that are back.
    pub fn tick(&mut self, cx: &Context, own: NodeId) {
        self.0.retain(|&node, at_us| {
            cx.now.mono_us < *at_us + HANG_UP_STANDS_US
                || !cx.surroundings.health.reaches(own, node)
        });
    }

    /// Whether `node` has ended since it was last seen.
    pub fn is_after(&self, node: NodeId, seen_us: u64) -> bool {
        self.0.get(&node).is_some_and(|at_us| at_us + STRAGGLERS_US >= seen_us)
    }

    /// Whether the other nodes may have yet to miss `node`.
    pub fn is_recent(&self, node: NodeId, now: Now) -> bool {
        self.0.get(&node).is_some_and(|at_us| now.mono_us < at_us + HANG_UP_STANDS_US)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }
}

impl Core {
    /// The fence at the end of the log. A leader has it at hand in its tail.
    pub(super) fn last_fence(&self) -> Fence {
        let logged = self.raft.newest_after(self.committed.index).find_map(|entry| {
            entry::ops(entry::data_of(entry))
                .take_while(|op| !matches!(op, Op::Write { .. }))
                .find_map(|op| if let Op::Fence(fence) = op { Some(*fence) } else { None })
        });
        logged.unwrap_or_else(|| self.committed.fence.clone())
    }

    /// The operator has said that the missing voters are gone, and nothing new is committed yet.
    /// Barred voters then count in an election, and the missing ones as lost.
    pub(super) fn is_fence_overruled(&self) -> bool {
        self.overruled_at.is_some_and(|index| self.committed.index <= index)
    }
}

impl Replica {
    /// Whether our log must not be sent to `id`.
    pub(super) fn bars(&self, id: ReplicaId) -> bool {
        let is_barred = match &self.leader {
            Some(leader) => leader.fence().barred.contains(&id),
            None => self.core.last_fence().barred.contains(&id),
        };
        is_barred && !broken(Break::SendToBarred)
    }

    /// Drops the appends for barred voters. They still get heartbeats, by which they show that they
    /// are back.
    pub(super) fn withhold_from_barred(&self, messages: &mut Vec<Message>) {
        messages.retain(|it| it.msg_type != MessageType::MsgAppend || !self.bars(ReplicaId(it.to)));
    }
}
