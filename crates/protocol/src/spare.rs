//! The room that nearly full disks can still spare, and how fast it may be spent.
//!
//! Such disks take no new data. But a token is stored with its reply, and a restore that has begun
//! must end, so those may use a part of the reserve. Nodes hear late of what others have spent. So
//! each spends only a small part of what is left in each second, and together they never use it up.

use serde::{Deserialize, Serialize};

/// What a request is told, after `TRYAGAIN`, if it would store more than can be spared.
pub const NONE_TO_SPARE: &str = "this shard's disks are nearly full, and have no room for so large \
                                 a reply under a token; send it without one, or free some space";
/// And one that needs a job. Even a trim's job writes all the members that stay once more.
pub(crate) const NO_ROOM_FOR_A_JOB: &str = "this shard's disks are nearly full, and so large a \
                                            change needs room; remove 1000 members at a time, or \
                                            free some space";

const SECOND_US: u64 = 1_000_000;
/// What is spent is written up to three times: twice to the log, and once to the store.
const SPENT_OVER_S: u64 = 4;

/// What one disk can spare, or the least of those that a shard needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spare {
    /// Before the disk is running out.
    pub bytes: u64,
    /// For the replies of pops, which give as much back in the end, and so may go further.
    pub for_removals_bytes: u64,
}

impl Spare {
    /// What both can spare.
    pub fn least(self, other: Spare) -> Spare {
        Spare {
            bytes: self.bytes.min(other.bytes),
            for_removals_bytes: self.for_removals_bytes.min(other.for_removals_bytes),
        }
    }
}

/// Paces one of those who spend the same room.
#[derive(Default)]
pub struct Spender {
    /// What it has spent so far would have been its due by this time.
    earned_at_us: u64,
}

impl Spender {
    /// Whether `bytes` may be taken now from `spare_bytes`, which so many `spenders` share.
    pub fn spend(&mut self, now_us: u64, bytes: u64, spare_bytes: u64, spenders: u64) -> bool {
        let most_bytes = spare_bytes / (2 * spenders).min(8);
        if bytes >= most_bytes || self.earned_at_us > now_us + SECOND_US {
            return false;
        }
        let cost_us = bytes * spenders * SPENT_OVER_S * SECOND_US / spare_bytes;
        self.earned_at_us = self.earned_at_us.max(now_us) + cost_us.min(2 * SECOND_US);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spenders_together_take_about_a_quarter_of_the_room_in_a_second() {
        let mut spender = Spender::default();
        let mut spent = |now_us| (0..1000).filter(|_| spender.spend(now_us, 1, 1000, 5)).count();
        assert_eq!([0, 0, SECOND_US, 60 * SECOND_US].map(&mut spent), [51, 0, 50, 51]);
        assert!(!Spender::default().spend(0, 0, 0, 1));
    }
}
