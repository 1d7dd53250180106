//! Keeps the leader's replies from getting ahead of the replicas that read under a
//! [lease](crate::lease). In a shard with no holders, nothing here has any effect.
//!
//! A write takes effect when its readers have it, which may be after the leader has run it. So a
//! request that has seen the write takes effect late too, and so must the next write on any of that
//! request's keys. Otherwise `MGET x y` could see a new `x` and an old `y`, a write of `y` could
//! complete, and the home could then still read the old `x`, which fits no order. Conflicts see to
//! that where the request is a write. Where it is a *late read*, its keys are noted here.

use std::num::NonZeroU64;
use std::ops::Range;

use foldhash::HashMap;
use onetrip_commands::Key;

use super::{HomeSet, Shard};
use crate::ids::{Index, Now, SessionId};
use crate::lease::is_global;
use crate::message::{CommitRule, FastPath, Read};
use crate::replica::Core;
use crate::sabotage::{Break, broken};

/// The entries that must be committed before certain keys are written by the fast path.
pub struct LateReads {
    by_key: HashMap<Key, Index>,
    /// The last entry that may have changed keys of which the conflicts know nothing.
    all_keys: Index,
    /// What the latest of the last peeks waits for.
    last_peek: Index,
}

impl LateReads {
    /// Those of a new leader, whose conflicts lack all that comes before its barrier.
    pub fn new() -> LateReads {
        LateReads { by_key: HashMap::default(), all_keys: Index::MAX, last_peek: 0 }
    }

    /// Notes that a read of `keys` may not take effect until entry `index` is committed.
    pub fn note(&mut self, core: &Core, keys: &[Key], index: Index) {
        for key in keys.iter().filter(|_| core.raft.has_holders()) {
            let noted = self.by_key.entry(key.clone()).or_default();
            *noted = index.max(*noted);
        }
    }

    /// Notes that entry `index` is a barrier, or begins a flush.
    pub fn note_all_keys(&mut self, index: Index) {
        self.all_keys = index;
    }

    /// Forgets what is committed.
    pub fn prune(&mut self, committed: Index) {
        self.by_key.retain(|_, index| *index > committed);
        self.by_key.shrink_to(4 * self.by_key.len());
    }

    fn last(&self, keys: &[Key], committed: Index) -> Option<Index> {
        let noted = keys.iter().filter_map(|key| self.by_key.get(key)).chain([&self.all_keys]);
        noted.copied().max().filter(|&index| index > committed)
    }
}

impl Shard {
    /// Whether a write on `keys` needs the record of every holder.
    pub fn is_read_everywhere(core: &Core, keys: &[Key]) -> bool {
        core.raft.has_holders() && keys.iter().any(|key| is_global(key.tag()))
    }

    /// Adds to a write's rule what its readers need. `homes` are all that its tags may have.
    pub fn rule_with_readers(
        &self,
        core: &Core,
        rule: CommitRule,
        keys: &[Key],
        homes: HomeSet,
    ) -> CommitRule {
        let path = rule.fast_path().filter(|_| core.raft.has_holders());
        let Some(FastPath { mut quorum, conflict }) = path else { return rule };
        let is_global =
            Shard::is_read_everywhere(core, keys) && !broken(Break::GlobalTagHasOneReader);
        for &holder in core.raft.holders().iter().filter(|_| !broken(Break::FastWithoutReaders)) {
            if is_global || homes.regions().contains(holder.region()) {
                // A client might take its successor's record for its own.
                if !self.tail.state().counts_alone(holder) {
                    return CommitRule::LeaderOnly;
                }
                quorum.named = quorum.named.with(holder.region());
            }
        }
        let late_read = self.late_reads.last(keys, core.committed.index);
        match conflict.max(late_read.filter(|_| !broken(Break::WriteOvertakesLateRead))) {
            Some(index) => CommitRule::FastAfter(quorum, index),
            None => CommitRule::Fast(quorum),
        }
    }

    /// A rule as its client must be told it. With `effects`, which are those of a write in the open
    /// entry, the client tells its region's holder when that write is complete.
    pub fn rule_for_client(
        &self,
        core: &Core,
        rule: CommitRule,
        effects: Option<Range<usize>>,
    ) -> CommitRule {
        if !core.raft.has_holders() || rule == CommitRule::LeaderOnly {
            return rule;
        }
        let (path, holders) = (rule.fast_path(), core.raft.holders().iter());
        CommitRule::WithHolders {
            quorum: path.map(|path| path.quorum),
            conflict: path.and_then(|path| NonZeroU64::new(path.conflict?)),
            holders: holders
                .map(|&id| self.tail.state().counts_alone(id).then(|| id.region()))
                .collect(),
            effects: effects.map(|bytes| (bytes.start as u32, bytes.end as u32)),
        }
    }

    /// Notes a read that has just run, if it takes effect after a write on some other key.
    pub fn note_read(&mut self, core: &Core, read: &Read) {
        if !core.raft.has_holders() {
            return;
        }
        let (keys, committed) = (&read.command.keys, core.committed.index);
        let has_conflict = |seq| self.conflicts.last(keys, read.session, seq, committed).is_some();
        let is_newest = |&seq: &u64| has_conflict(seq) && !has_conflict(seq.saturating_add(1));
        let is_late = match keys.len() {
            1 => !read.follows.iter().all(is_newest),
            _ => !read.follows.is_empty() || has_conflict(read.began_at),
        };
        let followed = (read.session, &read.follows[..]);
        if is_late || self.conflicts.last_copy(read.origin.as_ref(), followed, committed).is_some()
        {
            self.late_reads.note(core, keys, self.tail.open_index(core));
        }
    }

    /// The entry that must be committed before a peek at `keys` is shown, if any.
    ///
    /// A read of several shards takes effect once its last peek is shown, and checks the others
    /// only then. The last peek's own keys are not checked, so it is a late read. Clients order
    /// pipelined reads by their last peeks, so none of those is shown before an earlier one.
    pub fn peek_waits_for(
        &mut self,
        core: &mut Core,
        now: Now,
        keys: &[Key],
        is_last: bool,
    ) -> Option<Index> {
        if !core.raft.has_holders() || broken(Break::PeekIgnoresHolders) {
            return None;
        }
        let (committed, open) = (core.committed.index, self.tail.open_index(core));
        let seen = self.conflicts.last(keys, SessionId { client: 0, born_ms: 0 }, 0, committed);
        let earlier_peek = is_last.then_some(self.late_reads.last_peek);
        let index = seen.max(earlier_peek).max(Some(self.late_reads.all_keys.min(open)));
        let index = index.filter(|&index| index > committed)?;
        if index == open {
            self.tail.close_even_if_empty(core, now);
        }
        if is_last {
            self.late_reads.last_peek = index;
            self.late_reads.note(core, keys, index);
        }
        Some(index)
    }
}
