//! What a node has last heard from another.

use super::disks::{Boot, Opinion};
use super::io::{Echo, Heartbeat, Phase};
use crate::ids::ShardId;

#[derive(Debug)]
pub(super) struct Peer {
    pub boot: Boot,
    pub opinion: Opinion,
    pub phase: Phase,
    pub may_found: bool,
    pub leaving: bool,
    pub charter: u64,
    /// Zero if it has no map.
    pub map_version: u64,
    pub voter_of: Vec<ShardId>,
    /// It has answered this process, so what it said is no leftover from before.
    pub has_answered: bool,
    pub heard_us: u64,
    /// By its clock.
    pub sent_us: u64,
}

impl Peer {
    pub fn new(heartbeat: &Heartbeat, opinion: Opinion, has_answered: bool, heard_us: u64) -> Peer {
        Peer {
            boot: heartbeat.boot,
            opinion,
            phase: heartbeat.phase,
            may_found: heartbeat.may_found,
            leaving: heartbeat.leaving,
            charter: heartbeat.charter,
            map_version: heartbeat.knows.map_or(0, |(_, version)| version),
            voter_of: heartbeat.voter_of.clone(),
            has_answered,
            heard_us,
            sent_us: heartbeat.sent_us,
        }
    }

    pub fn echo(&self, now_us: u64) -> Echo {
        let held_us = now_us.saturating_sub(self.heard_us);
        Echo { boot: self.boot.id, sent_us: self.sent_us, held_us, opinion: self.opinion }
    }
}
