//! Noticing, by the word of a peer, that this process was reverted with its memory.
//!
//! A virtual machine that is put back to a snapshot goes on as if it had only been paused, and has
//! forgotten all that it promised since. Its peers have not. So each link carries the sender's
//! [`Receipt`] for the receiver ahead of any message, and a node that is dialled answers with one.
//! A reverted process then stops before it can vote for, answer or lead a peer that knows better.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::disks::BootId;
use super::io::Heartbeat;
use crate::ids::NodeId;
use crate::sabotage::{Break, broken};

/// About ten minutes' worth on a busy node.
const HEARTBEATS_REMEMBERED: usize = 8192;

/// The latest that a node knows of one of its peers' processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// That process.
    pub boot: BootId,
    /// How far it has said that its log is synced, perhaps to other nodes.
    pub lsn: u64,
    /// When it sent the last heartbeat that this node has had from it, by its own clock.
    pub sent_us: Option<u64>,
}

/// What this process has told its peers, against which its host checks their receipts.
#[derive(Debug)]
pub struct Told {
    boot: BootId,
    /// Oldest first. A reverted log may grow past its old LSN before a peer is heard, but its
    /// process is most unlikely to send a heartbeat in the same microsecond again.
    sent_us: VecDeque<u64>,
    /// Where the log ended when this process started.
    first_lsn: u64,
    /// The peers that have shown a receipt for this process.
    heard_by: BTreeSet<NodeId>,
    /// The processes for which peers showed receipts before that.
    earlier_boots: BTreeSet<BootId>,
}

impl Told {
    /// For a process that has sent nothing yet, and whose log is at `lsn`.
    pub fn new(boot: BootId, lsn: u64) -> Told {
        let (sent_us, heard_by, earlier_boots) = Default::default();
        Told { boot, sent_us, first_lsn: lsn, heard_by, earlier_boots }
    }

    /// Call before each heartbeat is sent.
    pub fn note(&mut self, heartbeat: &Heartbeat) {
        if self.sent_us.back() != Some(&heartbeat.sent_us) {
            self.sent_us.drain(..(self.sent_us.len() + 1).saturating_sub(HEARTBEATS_REMEMBERED));
            self.sent_us.push_back(heartbeat.sent_us);
        }
    }

    /// Whether `from` has heard a process of this node that came after this one. Earlier ones may
    /// have got further than this one began, but only if its disk was an old copy.
    fn has_successor(&mut self, from: NodeId, receipt: Receipt) -> bool {
        if !self.heard_by.contains(&from) {
            self.earlier_boots.insert(receipt.boot);
        }
        // One without a time comes from the peer's disk, which may be old itself.
        receipt.sent_us.is_some()
            && receipt.lsn > self.first_lsn
            && !self.earlier_boots.contains(&receipt.boot)
    }

    /// Whether the receipt is for something that this process does not remember. `lsn` is its log's
    /// now. If so, the host must set the data aside before it takes another message: a reverted
    /// leader may have logged other entries than it did the first time, at the same indexes.
    pub fn is_contradicted_by(&mut self, from: NodeId, receipt: Receipt, lsn: u64) -> bool {
        if receipt.boot != self.boot {
            return self.has_successor(from, receipt) && !broken(Break::LaterProcessUnnoticed);
        }
        self.heard_by.insert(from);
        let is_full = self.sent_us.len() == HEARTBEATS_REMEMBERED;
        let was_never_sent = |sent_us: u64| {
            !(is_full && sent_us < self.sent_us[0]
                || self.sent_us.iter().rev().any(|&it| it == sent_us))
        };
        (receipt.lsn > lsn || receipt.sent_us.is_some_and(was_never_sent))
            && !broken(Break::ReceiptsUnchecked)
    }
}
