//! Makes an old copy of a disk harmless, whatever its age.
//!
//! Raft and CURP assume that a disk remembers. A copy that lacks only its last fsync cannot be told
//! from the real thing, so every replica that is opened from a disk is doubted, in three stages:
//!
//! 1. It is *mute*. It takes part in elections and lists its records, marked as doubted, and does
//!    nothing else.
//! 2. It is *welcomed* ([`super::roll_call`]), by an entry or a term that began after its restart.
//!    Nothing after that relies on what the earlier process promised. Raft now treats it as any
//!    other follower.
//! 3. It is *sure* once it has committed that entry, or that term's barrier. All that completed
//!    before its restart is then in its log. Only now does it record writes and confirm reads.
//!
//! An election needs a majority of sure votes, or everybody's ([`super::ballots`]), and recovery
//! needs as many lists. Either includes, of each earlier majority, a replica that remembers, as
//! long as only a minority of the disks are old or lost. None of this is saved.

use siphasher::sip::SipHasher13;

use crate::ids::{Index, Term};
use crate::message::PeerBody;
use crate::node::BootId;
use crate::sabotage::{Break, broken};
use crate::state::State;

/// How far this run of a replica can be relied on to remember what earlier runs promised.
pub struct Standing {
    /// Tells this run from all others of the same replica.
    pub boot: BootId,
    stage: Stage,
    /// The last term whose leader this run has heard, or has been.
    pub led_term: Term,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Mute,
    Welcomed(Term),
    Readmitted(Index),
    Trusted,
}

impl Standing {
    /// A mute one.
    pub fn new(boot: BootId) -> Standing {
        Standing { boot, stage: Stage::Mute, led_term: 0 }
    }

    pub fn is_mute(&self) -> bool {
        self.stage == Stage::Mute
    }

    pub fn is_sure(&self, committed: &State) -> bool {
        match self.stage {
            Stage::Mute => false,
            Stage::Welcomed(term) => {
                committed.barrier_term >= term || broken(Break::SureOnceWelcomed)
            }
            Stage::Readmitted(index) => {
                committed.index >= index || broken(Break::SureOnceReadmitted)
            }
            Stage::Trusted => true,
        }
    }

    /// Stands for this run in the log. The feed's cursors give that number away, so it must say
    /// nothing of `boot`, which salts the witnesses' lists.
    pub fn nonce(&self) -> u64 {
        SipHasher13::new_with_keys(self.boot, 1).hash(b"nonce")
    }

    /// What it tells the others until it is sure.
    pub fn call(&self) -> PeerBody {
        PeerBody::Call { boot: self.boot, is_mute: self.is_mute() }
    }

    /// Call only with a term that began after this run did, and whose leader has won.
    pub fn welcome(&mut self, term: Term) {
        if self.is_mute() {
            self.stage = Stage::Welcomed(term);
        }
    }

    /// Call only while mute, once an entry up to `index` has been logged after this run began, and
    /// committed.
    pub fn readmit(&mut self, index: Index) {
        self.stage = Stage::Readmitted(index);
    }

    /// No earlier run has promised anything that the disk lacks.
    pub fn trust(&mut self) {
        self.stage = Stage::Trusted;
    }
}
