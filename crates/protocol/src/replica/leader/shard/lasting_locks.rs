//! The keys whose locks have lasted so long that their deciding shard may be down.
//!
//! A new leader that finds a witness's record of a write on a locked key cannot usually tell
//! whether that write has completed, so its [replay](crate::replica::leader::recovery) waits for
//! the release, and the barrier with it. The release may take as long as another shard's outage. So
//! the leader lists such keys in the log.
//!
//! Invariant: no write on a key takes the fast path from when the key is listed until its removal
//! from the list is committed. A log that lists a key therefore has all its complete writes, and a
//! new leader drops the records of any others.

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::transaction::{AttemptId, Unfinished};
use onetrip_commands::{Cells, Key};

use crate::codec;
use crate::ids::{Index, Now};
use crate::replica::leader::tail::Tail;
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};

const CELL: &[u8] = b"\0lasting locks";
/// Nearly all locks are gone by the lock resolver's next scan, which comes a little later than
/// this.
const LASTING_US: u64 = 350_000;
/// The list is written whole, so it may take only this share of the log's tail.
const TAIL_DIVISOR: usize = 8;

/// The list as of the end of the log.
#[derive(Default)]
pub struct LastingLocks {
    listed: BTreeSet<Key>,
    /// The list before entry `changed_at`. It changes again only once that is committed.
    former: BTreeSet<Key>,
    changed_at: Index,
    /// When each attempt in the ledger was first found there.
    found_us: BTreeMap<AttemptId, u64>,
}

impl LastingLocks {
    /// The list that a new leader finds. It is committed before the barrier opens the fast path.
    pub fn inherit(cx: &Context, tail: &Tail) -> LastingLocks {
        cx.store.allow_disk_reads(true);
        let cell = tail.over(cx.store).get(CELL);
        let listed = cell.map(|it| codec::decode(&it).expect("a leader has encoded it"));
        LastingLocks { listed: listed.unwrap_or_default(), ..LastingLocks::default() }
    }

    /// Whether any of the keys is listed.
    pub fn has_any(&self, keys: &[Key]) -> bool {
        keys.iter().any(|key| self.listed.contains(key))
    }

    /// Whether none of the keys is listed in any log that a successor may have.
    pub fn allows_fast_path(&self, core: &Core, keys: &[Key]) -> bool {
        let was_listed = self.changed_at > core.committed.index
            && keys.iter().any(|key| self.former.contains(key));
        !(self.has_any(keys) || was_listed) || broken(Break::FastBehindLastingLock)
    }

    /// Brings the list in line with what a lock resolver's scan has found in the ledger.
    pub fn update(&mut self, core: &mut Core, now: Now, tail: &mut Tail, found: Vec<Unfinished>) {
        let earlier_us = std::mem::take(&mut self.found_us);
        let (mut lasting, mut bytes) = (BTreeSet::new(), 0);
        for Unfinished { id, keys } in found {
            let found_us = earlier_us.get(&id).copied().unwrap_or(now.mono_us);
            self.found_us.insert(id, found_us);
            // A new leader has not timed the locks that its predecessor has listed.
            let is_inherited = self.changed_at == 0 && self.has_any(&keys);
            if now.mono_us >= found_us + LASTING_US || is_inherited {
                lasting.extend(keys.into_iter().take_while(|key| {
                    bytes += key.as_bytes().len();
                    bytes <= core.settings.tail_bytes / TAIL_DIVISOR
                }));
            }
        }
        if lasting != self.listed
            && self.changed_at <= core.committed.index
            && tail.has_slack(core, now)
        {
            let value = (!lasting.is_empty()).then(|| codec::encode(&lasting));
            self.former = std::mem::replace(&mut self.listed, lasting);
            self.changed_at = tail.open_index(core);
            tail.log_effects(vec![(CELL.to_vec(), value)]);
            tail.close_by(core, now, 0);
        }
    }
}
