//! Lets a node that has stopped cleanly start again while a whole minority of regions is down.
//!
//! As its last act, a node whose replicas are all sure leaves a [`StopNote`] on its disk. The note
//! names its *custodians*: processes in other regions that saw it stop. A copy of that disk has
//! the note too, so the note must be good for one start only. Every node counts how often the
//! process that it hears from a peer has changed. If each custodian is still the same process, and
//! has counted exactly one more, then this start is the first that any of them has heard. They save
//! nothing, so they cannot be rolled back, and a late heartbeat can only raise their counts.
//!
//! A run in between matters only if its replicas took part, which they can in three ways:
//!
//! - By this note. Then every custodian has heard it.
//! - By the operator's word. That waits until a custodian has heard it, or is named as lost.
//! - By an election or a readmission, which each replica rules out (`replica/resuming.rs`).

use serde::{Deserialize, Serialize};

use super::Node;
use crate::health::Condition;
use crate::ids::{NodeId, Regions};
use crate::node::disks::{BootId, DiskId};
use crate::node::io::{Action, Phase};
use crate::node::peer::Peer;
use crate::sabotage::{Break, broken};
use crate::version::Version;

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

impl Node {
    /// What to leave on the disk, if anything. Call it once the replicas have stopped for good and
    /// the log has ended, with its last sequence number.
    pub fn stop_note(&self, now_us: u64, lsn: u64) -> Option<StopNote> {
        let is_sure = self.doubted.is_empty() || broken(Break::DoubtedLeavesNote);
        if self.phase != Phase::Running
            || self.left_us.is_none()
            || !is_sure
            || !self.settings.version.has(Version::V0_5)
        {
            return None;
        }
        // Any custodians are safe, but each voids the note if it fails. So if we can, we name only
        // the nodes that our shards go on with.
        let is_partner = |peer: &Peer| {
            peer.health.condition < Condition::Stalled
                && peer.voter_of.iter().any(|shard| self.held.contains_key(shard))
        };
        let custodians =
            self.custodians(now_us, is_partner).or_else(|| self.custodians(now_us, |_| true))?;
        Some(StopNote { disk: self.boot.disk, lsn, custodians })
    }

    /// The peers that have seen us leave and pass `test`, if they are enough.
    fn custodians(&self, now_us: u64, test: impl Fn(&Peer) -> bool) -> Option<Vec<Custodian>> {
        let (mut custodians, mut regions) = (Vec::new(), Regions::NONE);
        let aware = self.staying(now_us).filter(|(_, peer)| self.has_news_of_us(peer));
        for (node, peer) in aware.filter(|(_, peer)| test(peer)) {
            custodians.push(Custodian {
                node,
                boot: peer.boot.id,
                restarts: peer.answer?.restarts,
            });
            regions = regions.with(self.map()?.node(node)?.region);
        }
        // With fewer it is the cluster that stops, and their restarts would void the note anyway.
        let suffice = !custodians.is_empty() && regions.len() >= self.regions() / 2;
        suffice.then_some(custodians)
    }

    /// Whether the disk is as a clean stop left it, and its custodians have heard no run since.
    fn is_disk_as_left(&self) -> bool {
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

    /// The last custodian may answer before the node runs, or long after.
    pub(super) fn resume_if_confirmed(&mut self, out: &mut Vec<Action>) {
        if self.phase == Phase::Running && !self.has_resumed && self.is_disk_as_left() {
            self.has_resumed = true;
            out.push(Action::ResumeReplicas);
        }
    }

    /// Until one of these has heard this run, a copy of the note could serve a later one.
    pub(super) fn awaited_custodians(&self) -> impl Iterator<Item = NodeId> + '_ {
        let note = self.settings.stop_note.iter().filter(|_| self.has_note);
        note.flat_map(|note| &note.custodians).map(|custodian| custodian.node)
    }

    /// Drops the note once no copy of it can do harm: a custodian has heard this run, has restarted
    /// or is lost, or else every shard has let this run in.
    pub(super) fn drop_note_if_spent(&mut self, out: &mut Vec<Action>) {
        if self.awaited_custodians().any(|it| self.has_answered(it) || self.lost.contains(&it))
            || self.has_note && self.phase == Phase::Running && self.doubted.is_empty()
        {
            self.has_note = false;
            out.push(Action::DropStopNote);
            if self.is_trust_put_off {
                self.trust_disk(&self.lost.clone(), out);
            }
        }
    }
}
