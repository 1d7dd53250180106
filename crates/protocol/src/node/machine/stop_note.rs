//! Lets nodes that have stopped cleanly start again while a whole minority of regions is down.
//!
//! As its last act, a node leaves a [`StopNote`] on its disk. For each sure replica, the note names
//! *custodians*: the other voters' nodes that the shard would go on with, and that make a majority
//! with this one. A copy of that disk has the note too, so the note must be good for one start
//! only. Every node counts how often the process that it hears from a peer has changed, beginning
//! at a random number. If each custodian has counted exactly one more, then this start is the first
//! that any of them has heard. A late heartbeat can only raise their counts.
//!
//! A custodian that stops passes its counts on in its own note. Its next start takes them off the
//! disk before it answers anybody, and goes by them only until it is sure. So a count that is too
//! low comes only from a region whose disk is faulty at that moment. A node and all its custodians
//! are too many for that.
//!
//! A run in between matters only if its replicas took part, which they can in three ways:
//!
//! - By this note. Then every custodian has heard it.
//! - By the operator's word. That waits until enough custodians for a majority have heard it, or
//!   one is named as lost.
//! - By an election or a readmission, which each replica rules out (`replica/resuming.rs`).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Node;
use crate::health::Condition;
use crate::ids::{Index, NodeId, ShardId, Term};
use crate::node::disks::{BootId, DiskId, LostData};
use crate::node::io::{Action, Echo, Phase};
use crate::node::peer::Peer;
use crate::sabotage::{Break, broken};

/// Nodes that exit within this time have stopped together. One that is gone for longer might as
/// well have been fenced.
const TOGETHER_US: u64 = 1_000_000;

/// What a node that stops cleanly leaves for its next run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename = "StopNoteV7")]
pub struct StopNote {
    disk: DiskId,
    /// Where the log ended. A folder may be put together from copies of several ages.
    pub lsn: u64,
    shards: Vec<LeftShard>,
    counts: Vec<Count>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct LeftShard {
    shard: ShardId,
    /// How far the replica's log reached while it was sure. `None` after a crash since then, when
    /// the note only puts the operator's word off.
    log_end: Option<(Term, Index)>,
    custodians: Vec<Custodian>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename = "CustodianV7")]
struct Custodian {
    node: NodeId,
    /// What it had counted of the stopping node.
    restarts: u64,
    /// Its run, if that had heard the stopping one. A count that it has taken over from an earlier
    /// run may give way to its own at any time.
    boot: Option<BootId>,
}

/// The random number from which that run counts.
fn first_count(boot: BootId) -> u64 {
    boot / 2
}

/// What a node had counted of a peer, and which run of it that it had heard last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Count {
    node: NodeId,
    boot: BootId,
    restarts: u64,
}

/// What a run still has to do with the note that it found.
#[derive(Default)]
pub(super) struct LastStop {
    /// Only those whose replicas are still doubted.
    shards: Vec<LeftShard>,
    /// The shards whose replicas have been told that the note is confirmed.
    confirmed: Vec<ShardId>,
    /// Invariant: it is empty once no replica is doubted.
    counts: BTreeMap<NodeId, Count>,
}

impl Node {
    /// Takes up the note that the disk had, before anybody is answered.
    pub(super) fn take_stop_note(&mut self, out: &mut Vec<Action>) {
        let Some(mut note) = self.settings.stop_note.take() else { return };
        let counts = std::mem::take(&mut note.counts);
        if !counts.is_empty() && !broken(Break::CountsServeTwice) {
            out.push(Action::SaveStopNote(note.clone()));
        }
        if note.disk == self.boot.disk
            && (note.lsn == self.boot.lsn || broken(Break::NoteFitsAnyLog))
        {
            let counts = counts.into_iter().map(|count| (count.node, count)).collect();
            self.last_stop = Some(LastStop { shards: note.shards, counts, ..LastStop::default() });
        } else {
            note.shards.iter_mut().for_each(|left| left.log_end = None);
            self.last_stop = Some(LastStop { shards: note.shards, ..LastStop::default() });
        }
    }

    /// What `peer` is told that we have counted of it.
    pub(super) fn restarts_of(&self, node: NodeId, peer: &Peer) -> u64 {
        let start = match self.last_stop.as_ref().and_then(|stop| stop.counts.get(&node)) {
            Some(count) => count.restarts + u64::from(count.boot != peer.first_boot),
            None if broken(Break::RestartedCustodianConfirms) => 0,
            None => first_count(self.boot.id),
        };
        start + peer.restarts
    }

    /// What to leave on the disk, if anything. Call it once the replicas have stopped for good and
    /// the log has ended, with its last sequence number.
    pub fn stop_note(&self, now_us: u64, lsn: u64) -> Option<StopNote> {
        if !matches!(self.phase, Phase::Checking | Phase::Running) || self.left_us.is_none() {
            return None;
        }
        let sure = self.resumable.iter().filter_map(|(&shard, it)| {
            let custodians = self.custodians(now_us, &it.partners)?;
            Some(LeftShard { shard, log_end: Some(it.log_end), custodians })
        });
        let doubted = self.left_shards().map(|left| self.carry_on(left));
        let mut counts = self.last_stop.as_ref().map(|it| it.counts.clone()).unwrap_or_default();
        counts.extend(self.peers.iter().map(|(&node, peer)| {
            (node, Count { node, boot: peer.boot.id, restarts: self.restarts_of(node, peer) })
        }));
        let (shards, counts) = (sure.chain(doubted).collect(), counts.into_values().collect());
        Some(StopNote { disk: self.boot.disk, lsn, shards, counts })
    }

    /// Any that make a majority with us are safe, but each voids the note if it fails. So we name
    /// the nodes that stay, and only if they are too few, those that were the last to stop.
    fn custodians(&self, now_us: u64, partners: &[NodeId]) -> Option<Vec<Custodian>> {
        let there_until_us = |peer: &Peer| match peer.health.condition {
            Condition::Leaving => Some(peer.heard_us + 2 * TOGETHER_US),
            _ if !self.monitor.is_recent(now_us, peer.heard_us) => None,
            Condition::Stalled => Some(0),
            _ => Some(u64::MAX),
        };
        let mut candidates = Vec::from_iter(partners.iter().filter_map(|&node| {
            Some((there_until_us(self.peers.get(&node)?)?, self.custodian(node)?))
        }));
        candidates.sort_by_key(|&(until_us, _)| Reverse(until_us));
        let (last_needed_us, _) = *candidates.get((self.regions() / 2).checked_sub(1)?)?;
        candidates.retain(|&(until_us, _)| until_us >= last_needed_us.saturating_sub(TOGETHER_US));
        Some(candidates.into_iter().map(|(_, custodian)| custodian).collect())
    }

    fn custodian(&self, node: NodeId) -> Option<Custodian> {
        let peer = self.peers.get(&node)?;
        Some(Custodian { node, restarts: peer.counted?, boot: peer.answer.map(|_| peer.boot.id) })
    }

    /// A replica that is still doubted has taken no part by the note, so this run does not count.
    fn carry_on(&self, left: &LeftShard) -> LeftShard {
        let is_confirmed =
            self.last_stop.as_ref().is_some_and(|it| it.confirmed.contains(&left.shard));
        let mut left = left.clone();
        for custodian in &mut left.custodians {
            match self.custodian(custodian.node).filter(|_| is_confirmed) {
                Some(anew) => *custodian = anew,
                None => {
                    if let Some((_, echo)) = self.confirmation(custodian) {
                        custodian.restarts = echo.restarts;
                    }
                }
            }
        }
        left
    }

    fn left_shards(&self) -> impl Iterator<Item = &LeftShard> {
        let shards = self.last_stop.iter().flat_map(|stop| &stop.shards);
        shards.filter(|left| self.doubted.contains(&left.shard))
    }

    /// If that custodian has counted just this start: when we first heard its run, and its answer.
    fn confirmation(&self, custodian: &Custodian) -> Option<(u64, Echo)> {
        let peer = self.peers.get(&custodian.node)?;
        let echo = peer.answer?;
        let mut counts = custodian.boot.map(first_count).into_iter().chain([custodian.restarts]);
        (counts.any(|it| echo.restarts == it + 1) || broken(Break::NoteServesTwice))
            .then_some((peer.since_us, echo))
    }

    /// All must confirm it at one moment, since disks may be faulty in turn.
    fn is_confirmed(&self, left: &LeftShard) -> bool {
        let is_asked = |it: &&Custodian| {
            self.peers.contains_key(&it.node) || !broken(Break::SilentCustodianConfirms)
        };
        let shared = left.custodians.iter().filter(is_asked).try_fold((0, u64::MAX), |span, it| {
            let (from_us, echo) = self.confirmation(it)?;
            Some((from_us.max(span.0), echo.sent_us.min(span.1)))
        });
        shared.is_some_and(|(from_us, until_us)| from_us <= until_us || left.custodians.len() == 1)
    }

    /// Resumes the replicas whose custodians have answered, and drops the note once all are sure.
    pub(super) fn follow_stop_note(&mut self, out: &mut Vec<Action>) {
        let is_running = self.phase == Phase::Running;
        let Some(mut stop) = self.last_stop.take_if(|_| is_running) else { return };
        if self.doubted.is_empty() && !broken(Break::CountsOutliveRecovery) {
            self.has_news = true;
            return out.push(Action::DropStopNote);
        }
        stop.shards.retain(|left| self.doubted.contains(&left.shard));
        for left in &stop.shards {
            if let Some(log_end) = left.log_end
                && !stop.confirmed.contains(&left.shard)
                && self.is_confirmed(left)
            {
                stop.confirmed.push(left.shard);
                out.push(Action::ResumeReplica { shard: left.shard, log_end });
            }
        }
        self.last_stop = Some(stop);
    }

    /// The shards for which a copy of the note could still serve a later run, each with a custodian
    /// that has not heard this one.
    pub(super) fn awaited_custodians(&self) -> impl Iterator<Item = (ShardId, NodeId)> {
        self.left_shards().flat_map(move |left| {
            let nodes = left.custodians.iter().map(|it| it.node);
            let is_spent = nodes
                .clone()
                .any(|node| self.lost.contains(&LostData { node, new_disk: None }))
                || nodes.clone().filter(|&it| self.has_answered(it)).count() >= self.regions() / 2;
            nodes.filter(move |&it| !is_spent && !self.has_answered(it)).map(|it| (left.shard, it))
        })
    }
}
