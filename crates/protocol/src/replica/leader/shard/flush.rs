//! The leader's part in FLUSHDB. [`onetrip_commands::flush`] tells how the keys are deleted.
//!
//! A flush names none of the keys that it changes, so it is treated as a conflict with every write:
//!
//! - It completes by the ordered path only, so every write that ran before it is committed when it
//!   is answered.
//! - A new leader runs it only once the whole backlog is replayed. A fast write that was answered
//!   before the flush began would otherwise be replayed after it.
//! - Each flushed key is deleted in the log before anything uses it, and that deletion conflicts
//!   like a write. So no reply that shows the flush is final before the flush is committed, and no
//!   replay can miss it.
//! - It waits until no key is locked. A transaction has read its locked keys, and will write them
//!   back.
//!
//! Among several shards, it is the [lock on the shard](super::shard_lock) that completes, follows
//! the backlog and waits in this way. The flush itself then comes with the release.

use onetrip_commands::flush::Flush;
use onetrip_commands::transaction::{ShardLock, Step};
use onetrip_commands::{Command, Key, Sweep};

use super::{Cold, LockState, Shard};
use crate::ids::{Index, Now};
use crate::replica::leader::parked::{Blocker, Parked};
use crate::replica::leader::tail::Tail;
use crate::replica::{Context, Core, Task, Warm, WarmId, WarmWork};
use crate::sabotage::{Break, broken};

/// The least time between two steps, which bounds what a flush adds to the log.
const STEP_GAP_US: u64 = 4_000;
/// How long the cursor rests when the log has no room for background work.
const RETRY_US: u64 = 50_000;
/// Deleting a key is much less work than expiring one, which has to look it up first.
const KEYS_PER_SWEPT_KEY: usize = 4;

/// Deletes a flush's keys a step at a time, and ahead of any request that would see them.
#[derive(Default)]
pub struct Flusher {
    /// The shard's flush as of the end of the log. It is kept here so that requests need not read
    /// its cell.
    under_way: Option<Flush>,
    step_at_us: u64,
    /// When the next request with more keys than one step deletes may run.
    large_request_at_us: u64,
    /// The dry run that the next step waits for.
    warming: Option<WarmId>,
    /// A flush waits for locks, and until this time no further transaction may take any.
    holds_locks_back_until_us: Option<u64>,
}

impl Flusher {
    /// Takes up the flush that an earlier leader left unfinished, if there is one.
    pub fn inherit(cx: &Context, tail: &Tail) -> Flusher {
        if broken(Break::FlushForgotten) { Flusher::default() } else { Flusher::load(cx, tail) }
    }

    /// Starts on the flush that has just been logged.
    pub fn begin(&mut self, cx: &Context, shard: &mut Shard) {
        *self = Flusher::load(cx, &shard.tail);
        shard.peeked.forget_all();
        shard.drop_job();
    }

    /// Takes up a step that has locked or unlocked the shard in entry `index`.
    pub fn note_shard_lock(&mut self, cx: &Context, shard: &mut Shard, index: Index) {
        self.holds_locks_back_until_us = None;
        shard.lock = LockState::load(cx, &shard.tail, index);
        if !broken(Break::SnapshotMissesShardLock) {
            shard.peeked.forget_all();
        }
    }

    fn load(cx: &Context, tail: &Tail) -> Flusher {
        cx.store.allow_disk_reads(true);
        Flusher { under_way: Flush::under_way(&tail.over(cx.store)), ..Flusher::default() }
    }

    /// When to call [`Flusher::advance`] next.
    pub fn due_us(&self) -> Option<u64> {
        self.under_way.as_ref().map(|_| self.step_at_us)
    }

    /// Whether a flush is waiting for the shard's locks to be released, and allows no new ones.
    pub fn holds_locks_back(&self) -> bool {
        self.holds_locks_back_until_us.is_some()
    }

    /// Whether `command` would take new locks while a flush waits. It is refused, not parked, so
    /// that its attempt frees its locks in other shards, and no release waits behind it.
    pub fn turns_away(
        &self,
        core: &Core,
        cx: &Context,
        shard: &mut Shard,
        command: &Command,
    ) -> Result<bool, Cold> {
        let is_held_back = self.holds_locks_back() && !ShardLock::is_step(command);
        let heading = is_held_back.then(|| Step::heading(command)).flatten();
        let Some(lock) = heading.filter(|heading| heading.takes_locks) else { return Ok(false) };
        let is_new = !Flush::waits_for(&lock.id, &shard.tail.over(cx.store));
        shard.warming.check(cx)?;
        if is_new && !lock.is_early && !broken(Break::FlushRefusalIsFast) {
            // Witnesses may have it, and a replay would grant it.
            command.keys.iter().for_each(|key| shard.note_unwitnessed(core, key));
        }
        Ok(is_new)
    }

    /// Fails until `command` may run, as far as flushes are concerned.
    pub fn check_may_run(
        &mut self,
        core: &mut Core,
        cx: &Context,
        shard: &mut Shard,
        command: &Command,
    ) -> Result<(), Blocker> {
        if Flush::needs_whole_shard(command) {
            return self.check_unlocked(core, cx, shard);
        }
        // A request of thousands of keys needs many steps, and other work must get the thread
        // between them.
        if command.keys.len() > keys_per_step(core) && cx.now.mono_us < self.large_request_at_us {
            return Err(Blocker::FlushTick);
        }
        if !self.delete_flushed(core, cx, shard, &command.keys)? {
            self.large_request_at_us = cx.now.mono_us + STEP_GAP_US;
            return Err(Blocker::FlushTick);
        }
        Ok(())
    }

    fn check_unlocked(
        &mut self,
        core: &Core,
        cx: &Context,
        shard: &mut Shard,
    ) -> Result<(), Blocker> {
        let must_wait = Flush::must_wait(&shard.tail.over(cx.store));
        shard.warming.check(cx)?;
        if !must_wait || broken(Break::FlushIgnoresLocks) {
            return Ok(());
        }
        // A busy shard always has some lock, so new ones are refused until the flush stops trying.
        let until_us = cx.now.mono_us + 2 * core.settings.election_timeout_us;
        self.holds_locks_back_until_us = Some(until_us);
        Err(Blocker::FlushTick)
    }

    /// Logs the deletion of the flushed ones among `keys`. Returns false if they were too many for
    /// one step.
    pub fn delete_flushed(
        &self,
        core: &mut Core,
        cx: &Context,
        shard: &mut Shard,
        keys: &[Key],
    ) -> Result<bool, Cold> {
        let Some(flush) = &self.under_way else { return Ok(true) };
        let sweep = flush.clear(keys, keys_per_step(core), &shard.tail.over(cx.store));
        shard.warming.check(cx)?;
        let is_done = !sweep.more;
        log_deletions(core, cx, shard, flush, sweep);
        Ok(is_done)
    }

    /// Wakes the requests that a flush has held up, to try again.
    pub fn tick(&mut self, now: Now, parked: &mut Parked) {
        self.holds_locks_back_until_us.take_if(|until_us| now.mono_us >= *until_us);
        parked.wake(&Blocker::FlushTick);
    }

    /// Deletes the next few keys, if it is time to. `warmed` is a dry run that has just ended.
    pub fn advance(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        shard: &mut Shard,
        is_serving: bool,
        warmed: Option<WarmId>,
    ) {
        let Some(flush) = &self.under_way else { return };
        let is_warm = warmed.is_some() && warmed == self.warming;
        if !is_warm && cx.now.mono_us < self.step_at_us {
            return;
        }
        if !is_serving || !shard.tail.has_slack(core, cx.now) || !shard.has_room_for_empty_tags() {
            self.step_at_us = cx.now.mono_us + RETRY_US;
            return;
        }
        // All the thread's shards are flushed together, and must not take their steps in one round.
        if !is_warm && !cx.executor.has_time_for_long() {
            self.step_at_us = cx.now.mono_us + STEP_GAP_US;
            return;
        }
        cx.store.allow_disk_reads(is_warm);
        let limit = keys_per_step(core);
        let (sweep, next) = flush.advance(cx.executor, limit, &shard.tail.over(cx.store));
        if let Err(Cold(id)) = shard.warming.check(cx) {
            let work = WarmWork::Flush { flush: flush.clone(), limit };
            cx.out.tasks.push(Task::Warm(Warm { id, work }));
            self.warming = Some(id);
            self.step_at_us = cx.now.mono_us + core.settings.hold_timeout_us;
            return;
        }
        log_deletions(core, cx, shard, flush, sweep);
        (self.under_way, self.warming) = (next, None);
        self.step_at_us = cx.now.mono_us + STEP_GAP_US;
    }
}

fn keys_per_step(core: &Core) -> usize {
    core.settings.bounds.swept_per_step * KEYS_PER_SWEPT_KEY
}

fn log_deletions(core: &mut Core, cx: &Context, shard: &mut Shard, flush: &Flush, sweep: Sweep) {
    let keys = if broken(Break::FlushWithoutConflict) { &[] } else { &sweep.expired[..] };
    if !sweep.effects.is_empty() {
        shard.log_part(core, cx, keys, sweep.effects, Some(flush.name()));
    }
}
