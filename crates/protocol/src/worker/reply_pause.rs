//! A leader's replies, withheld while a backup's markers are logged in all shards.
//!
//! The server's module `backup` explains why that makes the markers one consistent cut. Its
//! witness's answers are not withheld, since they complete nothing without the leader's.

use crate::ids::{ClientId, LeaderEpoch, ShardId};
use crate::message::{PeerMessage, ToClient};

/// The coordinator may die during the pause. So past either of these bounds a leader resumes its
/// replies, and never confirms the marker.
const LONGEST_PAUSE_US: u64 = 1_000_000;

const MOST_WITHHELD: usize = 1 << 17;

/// A leader's answers to its clients, withheld since it logged a backup's marker.
pub struct ReplyPause {
    pub backup: u64,
    /// The epoch in which the marker was logged. A term would not do, since a handoff can pass it
    /// on and bring it back.
    pub epoch: LeaderEpoch,
    pub withheld: Vec<(ClientId, ToClient)>,
    /// Another shard that heard of a later decision could show it before its own marker.
    pub withheld_from_shards: Vec<(ShardId, PeerMessage)>,
    began_us: u64,
}

impl ReplyPause {
    pub fn new(backup: u64, epoch: LeaderEpoch, now_us: u64) -> ReplyPause {
        ReplyPause {
            backup,
            epoch,
            withheld: Vec::new(),
            withheld_from_shards: Vec::new(),
            began_us: now_us,
        }
    }

    pub fn is_too_long(&self, now_us: u64) -> bool {
        now_us - self.began_us > LONGEST_PAUSE_US
            || self.withheld.len() + self.withheld_from_shards.len() > MOST_WITHHELD
    }
}
