//! What a replica knows of [the fence](crate::fence) in every role. The leader's part is in
//! `leader/fencer.rs`.

use std::collections::BTreeMap;

use super::raft::{Message, MessageType};
use super::{Context, Core, Replica};
use crate::entry::{self, Op};
use crate::fence::Fence;
use crate::health::Condition;
use crate::ids::{Index, NodeId, Now, ReplicaId};
use crate::node::LostData;
use crate::sabotage::{Break, broken};

/// By then a node that has really ended is known to be unreachable.
const HANG_UP_STANDS_US: u64 = 5_000_000;
/// A message that arrives so soon after a hang-up may have been sent before it.
const STRAGGLERS_US: u64 = 250_000;

/// The nodes whose processes seem to have ended, and when. That decides only how soon their voters
/// are fenced.
#[derive(Default)]
pub struct Ended(BTreeMap<NodeId, End>);

struct End {
    at_us: u64,
    /// Until then it counts even if some node still seems to reach the process.
    stands_until_us: u64,
    /// It had not been told to stop.
    is_crash: bool,
}

impl End {
    fn new(cx: &Context, node: NodeId, stands_us: u64) -> End {
        let is_crash = cx.surroundings.health.condition(node) != Condition::Leaving;
        End { at_us: cx.now.mono_us, stands_until_us: cx.now.mono_us + stands_us, is_crash }
    }
}

impl Ended {
    /// A link that was silent before it closed has only timed out, as in a partition.
    pub fn note_hang_up(&mut self, cx: &Context, own: NodeId, node: NodeId) {
        if cx.surroundings.health.reaches(own, node) {
            self.0.insert(node, End::new(cx, node, HANG_UP_STANDS_US));
        }
    }

    /// Covers a process that hung before it ended, or that ended before this one began. The other
    /// nodes have had their time to miss it, so it is not [recent](Ended::is_recent).
    fn note_absence(&mut self, cx: &Context, own: NodeId, node: NodeId) {
        if !cx.surroundings.health.reaches(own, node) {
            self.0.entry(node).or_insert(End::new(cx, node, 0));
        }
    }

    /// `node` takes part again, so it may be sure when it next falls silent. Entries travel on
    /// another link, and may arrive long after their sender's end.
    pub fn note_message(&mut self, node: NodeId, message: &Message, now: Now) {
        if self.0.get(&node).is_some_and(|end| now.mono_us > end.at_us + 4 * STRAGGLERS_US)
            && message.msg_type != MessageType::MsgAppend
        {
            self.0.remove(&node);
        }
    }

    /// Forgets those that are back.
    pub fn tick(&mut self, cx: &Context, own: NodeId) {
        self.0.retain(|&node, end| {
            cx.now.mono_us < end.stands_until_us || !cx.surroundings.health.reaches(own, node)
        });
    }

    /// Whether `node` has ended since it was last seen.
    pub fn is_after(&self, node: NodeId, seen_us: u64) -> bool {
        self.0.get(&node).is_some_and(|end| end.at_us + STRAGGLERS_US >= seen_us)
    }

    /// Whether the other nodes may have yet to miss `node`.
    pub fn is_recent(&self, node: NodeId, now: Now) -> bool {
        self.0.get(&node).is_some_and(|end| now.mono_us < end.stands_until_us)
    }

    pub fn at_us(&self, node: NodeId) -> Option<u64> {
        self.0.get(&node).map(|end| end.at_us)
    }

    pub fn has_crashed(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|end| end.is_crash)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }
}

/// The voters whose data the operator has declared lost for good, while the shard had no leader.
pub struct GivenUp {
    voters: Vec<ReplicaId>,
    /// Where the log ended then. The word is used up once anything later is committed.
    last_index: Index,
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

    /// Whether the node of `id` has been told to stop, and leaves a note when it does.
    ///
    /// A fence, an election and a readmission each keep a stopped voter from
    /// [resuming](super::resuming). So none of them is begun by a majority that is about to end.
    pub(super) fn is_stopping(&self, cx: &Context, id: ReplicaId) -> bool {
        cx.surroundings.health.condition(id.node()) == Condition::Leaving
    }

    pub(super) fn has_given_up(&self, id: ReplicaId) -> bool {
        self.given_up.as_ref().is_some_and(|given_up| given_up.voters.contains(&id))
    }

    /// Whether barred voters count in an election, and the missing ones towards lifting a bar.
    ///
    /// An old copy may still excuse a voter whose bar is lifted in that way. But it can win only by
    /// the votes of all the others, so it is harmless if one of those will never vote again. One
    /// that is merely silent may return, and give it the last vote that it needs. The copy may know
    /// just one `half` of a joint configuration, so each is judged by itself.
    pub(super) fn is_fence_overruled(&self, fence: &Fence, half: &[ReplicaId]) -> bool {
        let is_needed = |id| {
            half.contains(id) && (!fence.barred.contains(id) || broken(Break::OverruleForTheBarred))
        };
        self.given_up.as_ref().is_some_and(|given_up| {
            self.committed.index <= given_up.last_index
                && (given_up.voters.iter().any(is_needed) || broken(Break::OverruleForTheSilent))
        })
    }
}

impl Replica {
    /// The operator says that the disk is no old copy, and that no node will ever run on the data
    /// in `lost` again.
    pub fn stop_waiting(&mut self, lost: &[LostData]) {
        self.trust();
        let core = &mut self.core;
        if core.known_leader().is_none() {
            let members = &core.committed.members;
            let voters = members.voters.iter().chain(&members.outgoing).copied();
            let voters = voters.filter(|&id| lost.iter().any(|it| it.had(id))).collect();
            core.given_up = Some(GivenUp { voters, last_index: core.raft.last_index() });
        }
    }

    /// No process listens at the address of `node`. Only a hint: a firewall may say so too.
    pub fn handle_absence(&mut self, cx: &Context, node: NodeId) {
        self.core.ended.note_absence(cx, self.core.id.node(), node);
    }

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
