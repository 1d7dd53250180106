//! Refuses the writes that may grow a shard whose disks are nearly full, whoever sends them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use onetrip_commands::growth::{self, Growth};
use onetrip_commands::{Command, Placement};
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::spare::{NONE_TO_SPARE, Spare, Spender};
use parking_lot::{Mutex, RwLock};

const DISKS_ARE_FULL: &str =
    "this shard's disks are nearly full, so only reads and deletions are served; free some space";
/// This much is stored without asking, as for any token.
const FEW_BYTES: usize = 512;
/// No leader can refuse the reply of a command across shards by its size, so it counts as this.
const UNKNOWN_REPLY_BYTES: usize = 128 << 10;

pub struct FullShards {
    /// Spares each write the lock.
    is_any: AtomicBool,
    shards: RwLock<BTreeMap<ShardId, Spare>>,
    spender: Mutex<Spender>,
    began: Instant,
}

impl FullShards {
    pub fn new() -> FullShards {
        let (is_any, shards, spender) = Default::default();
        FullShards { is_any, shards, spender, began: Instant::now() }
    }

    pub fn set(&self, shards: BTreeMap<ShardId, Spare>) {
        self.is_any.store(!shards.is_empty(), Relaxed);
        *self.shards.write() = shards;
    }

    /// The least that any of these can spare. `None` if none of them is full.
    pub fn spare(&self, shards: impl IntoIterator<Item = ShardId>) -> Option<Spare> {
        let full = self.is_any.load(Relaxed).then(|| self.shards.read())?;
        shards.into_iter().filter_map(|shard| full.get(&shard).copied()).reduce(Spare::least)
    }

    /// Whether so much of that may be taken now.
    pub fn spend(&self, spare: Spare, bytes: usize) -> bool {
        let now_us = self.began.elapsed().as_micros() as u64;
        bytes <= FEW_BYTES || self.spender.lock().spend(now_us, bytes as u64, spare.bytes, 1)
    }

    /// Whether its token may store a copy of values in a full shard, though a chain's decision
    /// might run in one that is not, and so not stop at a long reply.
    pub fn may_lack_room_for_reply(&self, command: &Command, shard_count: u16) -> bool {
        self.spare(command.keys.iter().map(|key| key.shard(shard_count))).is_some()
            && self.shards.read().len() < shard_count.into()
            && growth::copies_values(command)
    }

    /// Why the command is refused, if it is.
    pub fn refusal(&self, command: &Command, shard_count: u16) -> Option<&'static str> {
        let spare = self.spare(command.keys.iter().map(|key| key.shard(shard_count)))?;
        match growth::of_request(command) {
            Growth::Restoring if self.spend(spare, command.program.len()) => None,
            Growth::Restoring | Growth::Unbounded => Some(DISKS_ARE_FULL),
            Growth::Slight => (command.placement(shard_count) == Placement::Several
                && growth::copies_values(command)
                && !self.spend(spare, UNKNOWN_REPLY_BYTES))
            .then_some(NONE_TO_SPARE),
        }
    }
}
