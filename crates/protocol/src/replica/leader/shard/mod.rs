//! The shard as its leader sees it: its contents at the end of the log, and what is known of keys.
//!
//! Several parts must hear when a key changes. [`conflicts`] decides whether the next request on
//! the key may take the fast path, [parked](super::parked) requests may be waiting for it, a read
//! of several shards may have [`peeked`] at it, and its tag may now be empty ([`tag_collection`]).
//! So changes are logged through [`Shard`], which tells them all.

mod conflicts;
mod flush;
mod gate;
mod homes;
mod jobs;
mod lasting_locks;
mod late_spans;
mod peeked;
mod pins;
mod readers;
mod recent_keys;
mod shard_lock;
mod tag_collection;
mod views;
mod warming;

use bytes::Bytes;
use onetrip_commands::transaction::{AttemptName, Step};
use onetrip_commands::{Command, Effects, Key, Reply, count, deletes_a_key};

use self::conflicts::Conflicts;
pub use self::flush::Flusher;
use self::gate::Gatekeeper;
use self::homes::Homes;
pub use self::homes::{HomeSet, Tags, Written};
use self::jobs::RunningJob;
pub use self::lasting_locks::LastingLocks;
use self::late_spans::LateSpans;
use self::peeked::Peeked;
use self::pins::Pins;
use self::readers::LateReads;
pub use self::shard_lock::LockState;
use self::tag_collection::TagCollector;
pub use self::tag_collection::{TagSearch, marks_from};
pub use self::views::Views;
pub use self::warming::Cold;
use self::warming::Warming;
use super::parked::{Blocker, Parked};
use super::tail::{Tail, replies, tokens};
use crate::causes::Cause;
use crate::entry::Op;
use crate::ids::{Index, Now, RequestId, Seq};
use crate::message::{CommitRule, Origin, Request, WriteResult};
use crate::replica::{Context, Core, Run, WarmId};
use crate::sabotage::{Break, broken};
use crate::state::DedupStatus;

/// A request with no more keys than this has them expired one by one, and is run again after each.
pub const FEW_KEYS: usize = 8;

/// The log's tail, and the indexes that are kept in step with it.
pub struct Shard {
    pub tail: Tail,
    pub views: Views,
    pub conflicts: Conflicts,
    pub gate: Gatekeeper,
    pub homes: Homes,
    pub job: Option<Box<RunningJob>>,
    pub lasting_locks: LastingLocks,
    pub late_reads: LateReads,
    pub late_spans: LateSpans,
    pub lock: LockState,
    pub peeked: Peeked,
    pub pins: Pins,
    pub parked: Parked,
    pub warming: Warming,
    tags: TagCollector,
}

/// What a command came to.
pub struct Output {
    /// An encoded [`Reply`].
    pub reply: Bytes,
    pub effects: Effects,
    /// A replay, which goes by another clock, might come to something else.
    pub depends_on_our_clock: bool,
    /// If it asked the time: what must be committed before its reply counts, even if it only reads.
    pub told_time: Effects,
}

impl Output {
    /// The output of a command that changes nothing.
    pub fn reply_only(reply: Bytes) -> Output {
        Output {
            reply,
            effects: Effects::new(),
            depends_on_our_clock: false,
            told_time: Effects::new(),
        }
    }
}

/// What is logged with a write to say that earlier ones are complete, so that their replies can go.
#[derive(Clone, Copy)]
pub struct Watermarks {
    /// Every write of its session below this is complete.
    pub session: Seq,
    /// If it was forwarded, its origin's watermark may be logged too.
    pub includes_origin: bool,
}

impl Watermarks {
    /// All that the request itself claims.
    pub fn claimed_by(request: &Request) -> Watermarks {
        Watermarks { session: request.completed_below, includes_origin: true }
    }
}

impl Shard {
    /// The shard at the end of the log that a new leader finds.
    pub fn inherit(core: &mut Core, now: Now) -> Shard {
        let tail = Tail::inherit(core, now);
        Shard {
            views: Views::new(core, now, tail.state()),
            tail,
            conflicts: Conflicts::default(),
            gate: Gatekeeper::default(),
            homes: Homes::default(),
            job: None,
            lasting_locks: LastingLocks::default(),
            late_reads: LateReads::new(),
            late_spans: LateSpans::default(),
            lock: LockState::default(),
            peeked: Peeked::default(),
            pins: Pins::default(),
            parked: Parked::default(),
            tags: TagCollector::inherit(),
            warming: Warming::new(core.term(), core.raft.log().stored()),
        }
    }

    /// The log is committed through `index`.
    pub fn handle_committed(&mut self, index: Index) {
        self.tail.handle_committed(index);
        self.homes.handle_committed(index);
    }

    /// Drops from the indexes what no longer matters.
    pub fn tick(&mut self, core: &Core, now: Now) {
        self.conflicts.prune(core.committed.index, now);
        self.views.read_clock(core, now);
        self.homes.prune(now);
        self.late_reads.prune(core.committed.index);
        self.peeked.tick(&core.settings, now);
        self.pins.tick(now, &mut self.parked);
    }

    /// Whether neither a restore nor a flush keeps the whole shard off the fast path.
    pub fn allows_fast_path(&self, core: &Core) -> bool {
        self.gate.allows_fast_path(core) && self.lock.allows_fast_path(core)
    }

    /// Whether the log shows that all the writes which `origin` follows have run.
    pub fn is_in_order(&self, origin: &Origin) -> bool {
        let status =
            |seq| self.tail.state().dedup_status(RequestId { session: origin.session, seq });
        let has_run = |&seq| match status(seq) {
            DedupStatus::Decided(WriteResult::Reply(_)) | DedupStatus::Stored => true,
            // The gateway is finished with it, but perhaps because it was refused.
            DedupStatus::Completed => broken(Break::WatermarkSatisfiesFollows),
            DedupStatus::New | DedupStatus::Decided(_) => false,
        };
        origin.follows.iter().all(has_run) || broken(Break::OriginOrderIgnored)
    }

    /// Whether a copy of a forwarded write may run: no other copy has, and it is in order.
    pub fn may_run_copy(&self, origin: &Origin) -> bool {
        (self.tail.state().is_new(origin.id()) || broken(Break::OriginNotRemembered))
            && self.is_in_order(origin)
    }

    /// Logs a client's write that has run. The caller sees to it that the entry is closed.
    pub fn log_write(
        &mut self,
        core: &mut Core,
        cx: &Context,
        request: &Request,
        watermarks: Watermarks,
        Output { reply, mut effects, told_time, .. }: Output,
        name: Option<AttemptName>,
    ) {
        // An early decision may have been staged, which locks its own keys.
        if let Some(step) = Step::heading(&request.command)
            && (step.takes_locks || step.is_early)
            && !broken(Break::LockOutlivesCutoff)
        {
            self.tail.outlast_lock(core, cx.now, step.id.life_ms());
        }
        self.tail.log_effects(told_time);
        self.tail.log_timers_and_tokens(core, cx.now, &mut effects);
        self.tail.count_write();
        self.tail.log_date_lead(core, cx.now);
        let (id, completed_below) = match &request.origin {
            None => (request.id, watermarks.session),
            Some(origin) => {
                self.conflicts.note_copy(origin, request.id, self.tail.open_index(core));
                self.log_copy(core, request, watermarks);
                (origin.id(), if watermarks.includes_origin { origin.completed_below } else { 0 })
            }
        };
        replies::log(core, &mut self.tail, id, completed_below, reply);
        self.log_effects(core, cx, effects, name);
        self.parked.wake(&Blocker::Write(request.id));
    }

    /// Logs a copy of a forwarded write that does not run, since its session's later writes may
    /// follow it. The caller sees to it that the entry is closed.
    pub fn log_skipped_copy(&mut self, core: &Core, request: &Request, watermarks: Watermarks) {
        self.log_copy(core, request, watermarks);
        self.parked.wake(&Blocker::Write(request.id));
    }

    /// A copy is logged without a reply, since the one under its origin is the one that counts.
    fn log_copy(&mut self, core: &Core, request: &Request, watermarks: Watermarks) {
        let completed_below = watermarks.session;
        self.tail
            .log(core, Op::Write { id: request.id, completed_below, reply: Default::default() });
    }

    /// Logs the `effects` that expire `overdue`, which a request on `keys` has met. It fails only
    /// on a damaged key, with the error that the request should get.
    pub fn expire(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        (overdue, effects): (&Key, Result<Effects, Reply>),
        keys: &[Key],
        now_ms: u64,
    ) -> Result<(), Reply> {
        cx.store.allow_disk_reads(true);
        let effects = effects?;
        // A packed token has no cell to remove. A backup may hold one with a forged time to live.
        if effects.is_empty() {
            return Err(Reply::error("ERR this ONCE token is damaged; nothing was changed"));
        }
        self.log_removal(core, cx, std::slice::from_ref(overdue), effects);
        // The request runs again after this. One run for each of many overdue keys would take time
        // in the square of their number, so they all go now.
        if keys.len() > FEW_KEYS {
            let sweep = cx.executor.expire_among(keys, now_ms, &self.tail.over(cx.store));
            self.log_removal(core, cx, &sweep.expired, sweep.effects);
        }
        Ok(())
    }

    /// Logs the removal of keys that have expired. No witness has a record of it,
    /// so it conflicts with the next request on those keys.
    pub fn log_removal(&mut self, core: &mut Core, cx: &Context, keys: &[Key], effects: Effects) {
        self.log_part(core, cx, keys, effects, None);
    }

    /// The same for a step of the flush or the job with that `name`.
    fn log_part(
        &mut self,
        core: &mut Core,
        cx: &Context,
        keys: &[Key],
        mut effects: Effects,
        name: Option<AttemptName>,
    ) {
        // A key that goes may leave its line or its loan behind for a while.
        self.tail.log_timers(core, cx.now, &mut effects);
        self.log_timed(core, cx, keys, effects, name);
    }

    /// The same for effects whose timers are running.
    pub fn log_timed(
        &mut self,
        core: &mut Core,
        cx: &Context,
        keys: &[Key],
        effects: Effects,
        name: Option<AttemptName>,
    ) {
        if !broken(Break::ExpiryWithoutConflict) {
            keys.iter().for_each(|key| self.note_unwitnessed(core, key));
        }
        self.note_deletion(core, cx.now, keys);
        keys.iter().for_each(|key| self.note_change(key, false));
        self.log_sessionless(core, cx, keys, effects, name);
    }

    /// Logs a transaction's `release`, which another shard's leader has asked for. Like an
    /// expiry, it has no session and no witness, and may be done any number of times.
    pub fn log_release(
        &mut self,
        core: &mut Core,
        cx: &Context,
        release: &Command,
        mut effects: Effects,
    ) {
        let (keys, is_for_reading) = (&release.keys, Step::is_for_reading(release));
        self.tail.log_timers_and_tokens(core, cx.now, &mut effects);
        keys.iter().for_each(|key| self.conflicts.note_lock(key, self.tail.open_index(core)));
        if deletes_a_key(&effects) {
            self.note_deletion(core, cx.now, keys);
        }
        keys.iter().for_each(|key| self.note_change(key, is_for_reading));
        self.log_sessionless(core, cx, keys, effects, Step::attempt_name(release));
    }

    fn log_sessionless(
        &mut self,
        core: &mut Core,
        cx: &Context,
        keys: &[Key],
        effects: Effects,
        attempt: Option<AttemptName>,
    ) {
        keys.iter().for_each(|key| self.parked.wake_key(key));
        self.log_effects(core, cx, effects, attempt);
        self.tail.close_by(core, cx.now, core.settings.batch_delay_us);
    }

    /// Logs the effects of commands or sweeps, and keeps the number of keys in step with them.
    fn log_effects(
        &mut self,
        core: &Core,
        cx: &Context,
        mut effects: Effects,
        attempt: Option<AttemptName>,
    ) {
        if !effects.is_empty() {
            self.tail.log_cause(core, Cause { date_ms: cx.now.wall_ms, attempt });
        }
        if count::may_have_tallies(&effects) {
            cx.store.allow_disk_reads(true);
            count::apply_tallies(&mut effects, &self.tail.over(cx.store));
        }
        tokens::log_effects(core, cx.store, &mut self.tail, effects);
    }

    /// Makes every request on `key`, of whatever session, conflict with the open entry.
    pub fn note_unwitnessed(&mut self, core: &Core, key: &Key) {
        self.conflicts.note(key, None, self.tail.open_index(core), core.committed.index);
    }

    /// Notes that the value of `key`, or its lock, may have changed. The steps of an attempt that
    /// only reads change no value, and peeks do not heed its locks.
    pub fn note_change(&mut self, key: &Key, is_for_reading: bool) {
        if !is_for_reading {
            self.peeked.forget(key);
            self.drop_job_of(key);
        }
        self.parked.lock_queue().wake_key(key);
    }

    /// Notes that some of `keys` may have been deleted, and so have left their tags empty.
    pub fn note_deletion(&mut self, core: &Core, now: Now, keys: &[Key]) {
        self.tags.suspect(keys, now.mono_us + core.settings.hold_timeout_us, &mut self.tail);
    }

    /// Takes the homes away from a few tags that have no keys left.
    pub fn collect_empty_tags(&mut self, core: &mut Core, cx: &mut Context, is_tick: bool) {
        self.tags.collect(is_tick, core, cx, &mut self.tail, &mut self.homes, &mut self.warming);
    }

    /// Whether [`Shard::collect_empty_tags`] has more to do than a tick does.
    pub fn has_tags_to_check(&self, now: Now) -> bool {
        self.tags.has_work(now)
    }

    /// A dry run has ended, which may have been for one of those tags.
    pub fn handle_tag_warmed(&mut self, id: WarmId) {
        self.tags.handle_warmed(id);
    }

    /// Whether sweeps and flushes may go on. Otherwise the tags that they emptied would not fit in
    /// the queue.
    pub fn has_room_for_empty_tags(&self) -> bool {
        !self.tags.is_behind()
    }

    /// Shows a run of a write to a host that has asked to see them, as the simulator does. A replay
    /// has no commit rule.
    pub fn show_run(
        &self,
        cx: &mut Context,
        request: &Request,
        commit_rule: Option<CommitRule>,
        output: &Output,
    ) {
        if let Some(runs) = &mut cx.out.runs {
            let (request, view) = (request.clone(), self.views.current().clone());
            let (reply, effects) = (output.reply.clone(), output.effects.clone());
            runs.push(Run { request, view, commit_rule, reply, effects });
        }
    }
}
