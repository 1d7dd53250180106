//! Finds the shard that is making commands across shards time out.
//!
//! Such a command does not say which of its shards has failed it. But all that time out for one
//! shard's sake have that shard in common.

use onetrip_commands::Command;
use onetrip_protocol::ids::Now;

/// Some shards. Those whose numbers are 64 apart count as one.
#[derive(Clone, Copy, Default)]
pub struct ShardSet(u64);

impl ShardSet {
    /// Those that have the command's keys, in a cluster of so many shards.
    pub fn of(command: &Command, shards: u16) -> ShardSet {
        ShardSet(command.keys.iter().fold(0, |set, key| set | 1 << (key.shard(shards) % 64)))
    }
}

/// The shards that the latest timeouts have in common.
#[derive(Default)]
pub(super) struct Suspects {
    shards: ShardSet,
    timed_out_at_us: u64,
}

impl Suspects {
    pub fn note_timeout(&mut self, needed: ShardSet, now: Now) {
        let common = self.shards.0 & needed.0;
        self.shards = if common == 0 { needed } else { ShardSet(common) };
        self.timed_out_at_us = now.mono_us;
    }

    /// When the last was, if a command that needs these shards needs all the suspects. Else zero.
    pub fn timed_out_at_us(&self, needed: ShardSet) -> u64 {
        if self.shards.0 & !needed.0 == 0 { self.timed_out_at_us } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_commands_that_need_the_failed_shard_are_taken_to_time_out() {
        let set = |shards: [u8; 2]| ShardSet(1 << shards[0] | 1 << shards[1]);
        let mut suspects = Suspects::default();
        let mut time_out = |mono_us, commands: [[u8; 2]; 2]| {
            for shards in commands {
                suspects.note_timeout(set(shards), Now { mono_us, ..Now::default() });
            }
            [[0, 3], [1, 2], [2, 5]].map(|shards| suspects.timed_out_at_us(set(shards)))
        };
        assert_eq!(time_out(7, [[0, 1], [0, 2]]), [7, 0, 0]);
        assert_eq!(time_out(9, [[1, 5], [3, 5]]), [0, 0, 9], "another shard has failed");
    }
}
