//! Lets a node that has stopped cleanly start again while a whole minority of regions is down.
//!
//! As its last act, a node whose replicas are all sure leaves a [`StopNote`] on its disk. The note
//! names its *custodians*: the processes in other regions that saw it stop. A copy of that disk has
//! the note too, so the note must be good for one start only. Every node counts how often the
//! process that it hears from a peer has changed. If each custodian is still the same process, and
//! has counted exactly one more, then this start is the first that any of them has heard. They save
//! nothing, so they cannot be rolled back, and a late heartbeat can only raise their counts.
//!
//! A run in between matters only if its replicas took part, which they can in three ways:
//!
//! - By this note. Then every custodian has heard it.
//! - By the operator's word. That waits until a custodian has heard it, or is seen to have ended.
//! - By an election, which each replica rules out for itself (`replica/resuming.rs`).

use serde::{Deserialize, Serialize};

use super::Node;
use crate::health::Condition;
use crate::ids::{NodeId, Regions};
use crate::node::disks::{BootId, DiskId};
use crate::node::io::{Action, Phase};
use crate::node::peer::Peer;
use crate::sabotage::{Break, broken};

/// What a node that stops cleanly leaves for its next run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StopNote {
    disk: DiskId,
    /// Where the log ended. A folder may be put together from copies of several ages.
    pub lsn: u64,
    custodians: Vec<Custodian>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Custodian {
    node: NodeId,
    boot: BootId,
    /// What it had counted of the stopping node.
    restarts: u64,
}

impl StopNote {
    /// The name of the file in the data folder.
    pub const FILE: &str = "stopped";
    /// How a node begins to say that the note keeps it from obeying the operator.
    pub const NOT_TRUSTED: &str = "its disk cannot be trusted";

    /// The nodes that saw the stop.
    pub fn custodians(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.custodians.iter().map(|custodian| custodian.node)
    }
}

impl Node {
    /// Tells everyone that this node is about to stop.
    pub fn leave(&mut self, now_us: u64, out: &mut Vec<Action>) {
        self.monitor.is_leaving = true;
        self.left_us.get_or_insert(now_us);
        self.broadcast(now_us, out);
    }

    /// False from [`Node::leave`] until the peers that stay have answered and the note would be of
    /// use, but for no longer than it takes to find a peer down. Call [`Node::handle_holdings`]
    /// first, since a change of members may have begun just before the peers heard.
    pub fn may_stop(&self, now_us: u64) -> bool {
        self.left_us.is_none_or(|left_us| now_us >= left_us + self.settings.down_after_us)
            || self.staying(now_us).all(|(_, peer)| self.has_news_of_us(peer))
                && !self.would_strand_a_shard(now_us)
    }

    /// The regions that stay can elect nobody without us, so our replicas will have to resume. One
    /// that is doubted, or whose last entry is of an earlier term than its peers are in, cannot.
    /// Nor can one in a change of members, during which the peers cannot say who is needed.
    fn would_strand_a_shard(&self, now_us: u64) -> bool {
        let needs_us = |shard| {
            let voters = self.staying(now_us).filter(|(_, peer)| peer.voter_of.contains(shard));
            let regions: Regions =
                voters.filter_map(|(node, _)| Some(self.map()?.node(node)?.region)).collect();
            regions.len() == self.regions() / 2
        };
        let is_unsure = self.is_electing || !self.doubted.is_empty();
        self.phase == Phase::Running
            && self.staying(now_us).next().is_some()
            && (self.is_changing_members || is_unsure && self.held.keys().any(needs_us))
    }

    /// What to leave on the disk, if anything. Call it once the replicas have stopped for good and
    /// all their saves are synced, with the log's sequence number.
    pub fn stop_note(&self, now_us: u64, lsn: u64) -> Option<StopNote> {
        let is_sure = self.doubted.is_empty() || broken(Break::DoubtedLeavesNote);
        if self.phase != Phase::Running || self.left_us.is_none() || !is_sure {
            return None;
        }
        let (mut custodians, mut regions) = (Vec::new(), Regions::NONE);
        for (node, peer) in self.staying(now_us).filter(|(_, peer)| self.has_news_of_us(peer)) {
            custodians.push(Custodian {
                node,
                boot: peer.boot.id,
                restarts: peer.answer?.restarts,
            });
            regions = regions.with(self.map()?.node(node)?.region);
        }
        // With fewer it is the cluster that stops, and their restarts would void the note anyway.
        let suffice = !custodians.is_empty() && regions.len() >= self.regions() / 2;
        suffice.then_some(StopNote { disk: self.boot.disk, lsn, custodians })
    }

    /// The running members in other regions that are not leaving too.
    fn staying(&self, now_us: u64) -> impl Iterator<Item = (NodeId, &Peer)> {
        let members = self.map().into_iter().flat_map(|map| map.present());
        members.filter(|node| node.region != self.settings.region).filter_map(move |node| {
            let stays = |peer: &&Peer| {
                peer.phase == Phase::Running
                    && peer.health.condition != Condition::Leaving
                    && self.is_up(node.id, now_us)
            };
            Some((node.id, self.peers.get(&node.id).filter(stays)?))
        })
    }

    /// It has answered this process, and since that began to leave, if it has.
    pub(super) fn has_news_of_us(&self, peer: &Peer) -> bool {
        peer.answer.is_some_and(|echo| echo.sent_us >= self.left_us.unwrap_or(0))
    }

    /// Whether the disk is as a clean stop left it, and its custodians have heard no run since.
    pub fn is_disk_as_left(&self) -> bool {
        let confirms = |custodian: &Custodian| {
            let Some(peer) = self.peers.get(&custodian.node) else {
                return broken(Break::SilentCustodianConfirms);
            };
            let is_next =
                |restarts| restarts == custodian.restarts + 1 || broken(Break::NoteServesTwice);
            (peer.boot.id == custodian.boot || broken(Break::RestartedCustodianConfirms))
                && peer.answer.is_some_and(|echo| is_next(echo.restarts))
        };
        self.settings.stop_note.as_ref().is_some_and(|note| {
            note.disk == self.boot.disk
                && (note.lsn == self.boot.lsn || broken(Break::NoteFitsAnyLog))
                && note.custodians.iter().all(confirms)
        })
    }

    /// A node may run before a slow custodian has answered, and its replicas may still need that.
    pub(super) fn resume_if_confirmed(&mut self, out: &mut Vec<Action>) {
        if self.phase == Phase::Running && !self.has_resumed && self.is_disk_as_left() {
            self.has_resumed = true;
            out.push(Action::ResumeReplicas);
        }
    }

    /// Drops the note once no copy of it can do harm: a custodian has heard this run or has itself
    /// restarted, or else every shard has held an election.
    pub(super) fn drop_note_if_spent(&mut self, out: &mut Vec<Action>) {
        let Some(note) = self.settings.stop_note.as_ref().filter(|_| self.has_note) else { return };
        if note.custodians().any(|node| self.has_answered(node))
            || self.phase == Phase::Running && self.doubted.is_empty()
        {
            self.drop_note(out);
        }
    }

    /// The nodes for one of which the operator's word would wait.
    pub fn awaited_custodians(&self) -> Vec<NodeId> {
        let note = self.settings.stop_note.iter().filter(|_| self.has_note);
        note.flat_map(StopNote::custodians).collect()
    }

    /// The operator says that the missing nodes are gone, and no process listens at this one's
    /// address. So it is not merely cut off, and can confirm no copy of the note.
    pub fn handle_ended(&mut self, node: NodeId, out: &mut Vec<Action>) {
        if self.is_trust_put_off && self.awaited_custodians().contains(&node) {
            self.drop_note(out);
        }
    }

    fn drop_note(&mut self, out: &mut Vec<Action>) {
        self.has_note = false;
        out.push(Action::DropStopNote);
        if self.is_trust_put_off {
            self.trust_disk(out);
        }
    }

    pub(super) fn why_trust_is_put_off(&self) -> Option<String> {
        let note = self.settings.stop_note.as_ref()?;
        let names = self.names(|id, _| note.custodians().any(|node| node == id));
        Some(format!(
            "{} until a node that saw it stop has heard it again. If one of those has ended, and \
             is not merely cut off, delete the file `{}` in its data folder, restart it, and run \
             `onetrip trust-disks` again; no answer from: {}",
            StopNote::NOT_TRUSTED,
            StopNote::FILE,
            names.unwrap_or("nodes that have been removed".into())
        ))
    }
}
