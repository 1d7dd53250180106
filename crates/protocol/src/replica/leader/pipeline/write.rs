//! A write's way through the leader: deduplicate, execute, choose the commit rule, append, reply.
//!
//! The first two stages may find that the write has to wait and start again, so none of its effects
//! is logged there. The last three cannot fail.

use std::collections::BTreeSet;

use bytes::Bytes;
use onetrip_commands::flush::Flush;
use onetrip_commands::functions::Edition;
use onetrip_commands::restore::Gate;
use onetrip_commands::transaction::{AttemptId, ShardLock, Step};
use onetrip_commands::{Key, Reply, deletes_a_key, tag_of_cell, token};

use super::deduplicate::Deduplicated;
use super::{ExecutionMode, Pipeline, commit_rule};
use crate::causes;
use crate::deadline;
use crate::entry::Op;
use crate::ids::{Index, RequestId};
use crate::message::{Advice, Class, ClientBody, CommitRule, Position, Request, WriteResult};
use crate::replica::leader::parked::{Blocker, Write};
use crate::replica::leader::shard::{HomeSet, Output, Shard, Tags, Written};
use crate::replica::leader::tail::logged_reads;
use crate::replica::leader::transactions::FollowUp;
use crate::replica::references::Recorded;
use crate::sabotage::{Break, broken};
use crate::settings::WritePath;
use crate::version::Version;

/// A write that has run and is yet to be logged.
struct Executed<'w> {
    output: Output,
    /// The keys that it ran on. An early decision has more than its client named.
    keys: &'w [Key],
    tags: Tags<'w>,
    /// Every home that a successor might find for its tags.
    homes: HomeSet,
    /// It changed something other than a ONCE token. Only such a write gives a tag a home, since
    /// nothing would ever take the home away from a tag that has had only tokens.
    changes_keys: bool,
    /// The provisional locks that it ran beneath.
    passed_locks: Vec<(Key, AttemptId)>,
    /// What other shards must be told once it is logged, if it is a step of a transaction.
    follow_up: Option<FollowUp>,
    /// It is a step of a transaction that no witness can replay.
    is_unwitnessed: bool,
    /// Its scripts have built some of its keys, of which its client and the witnesses know nothing.
    has_built_keys: bool,
    /// It is a step of a transaction that only reads.
    is_for_reading: bool,
    /// A successor that replayed it from a witness's record would come to the same reply.
    is_replayable: bool,
}

impl Pipeline<'_, '_> {
    /// Runs a write and answers it, unless something is in its way.
    pub(super) fn write(&mut self, write: &Write, mode: ExecutionMode) -> Result<(), Blocker> {
        let request = &write.request;
        if write.class == Class::Readers
            && logged_reads::crowd_writers(self.core, &self.shard.tail)
            && !write.is_readers_decision()
        {
            self.refuse_in(write.class, request.id.session.client);
            return Ok(());
        }
        if self.deduplicate(request, write.class)? == Deduplicated::Handled {
            return Ok(());
        }
        let executed = self.execute_write(write, mode)?;
        let commit_rule = self.choose_commit_rule(request, &executed);
        let commit_rule =
            commit_rule::within_fence(self.core, self.shard, write.first_view, commit_rule);
        let (reply, position, advice) = self.append(write, executed, commit_rule);
        self.reply(request.id, WriteResult::Reply(reply), position, advice);
        Ok(())
    }

    /// Runs the write's command, and finds out all that the later stages need to know of it.
    fn execute_write<'w>(
        &mut self,
        write: &'w Write,
        mode: ExecutionMode,
    ) -> Result<Executed<'w>, Blocker> {
        let (request, command) = (&write.request, write.command());
        let is_cut_short = self.is_cut_short(write);
        let is_overdue = write.refusal.is_some()
            || request.deadline.is_overdue(self.core.deadline_clock(self.cx.now));
        let mut output = match is_cut_short {
            _ if is_overdue => {
                let why = write.refusal.unwrap_or(deadline::REFUSAL);
                Output::reply_only(Reply::error(format!("TRYAGAIN {why}")).encode())
            }
            true => Output::reply_only(logged_reads::cut_short()),
            false => {
                let output = self.execute_behind_waiters(write, mode)?;
                self.within_room(write, output)
            }
        };
        let depends_on_our_clock = output.depends_on_our_clock;
        let is_long_read = is_cut_short
            || request.command.read_only && self.limit_logged_read(&mut output.reply)?;
        let follow_up =
            self.transactions.review(self.core, self.cx, self.shard, write, &mut output)?;
        let is_early_decision = follow_up.as_ref().is_some_and(FollowUp::is_decision);
        assert!(
            write.completed.is_none() || is_early_decision || output.effects.is_empty(),
            "no witness has other shards' values, so only a decision may change keys with them"
        );

        let tags = Tags::read(&command.keys, &self.shard.tail.over(self.cx.store));
        self.shard.warming.check(self.cx)?;
        let changes_keys = output.effects.iter().any(|(cell, _)| !token::is_about_a_token(cell));
        let makes_tag = self.has_homes() && changes_keys && tags.homes().all(|home| home.is_none());
        let admitted = self.throttles.bulk.admit(makes_tag);
        admitted.inspect_err(|_| self.core.counters.held_for_followers += 1)?;

        let passed_locks = self.transactions.passable_locks(command);
        let is_unwitnessed = Step::is_unwitnessed(&request.command)
            && !(is_early_decision && broken(Break::EarlyDecisionIsFast));
        // A plain write that meets a lock in a replay waits for the release. A step does not wait,
        // so there it would answer that it is blocked.
        let is_step_beneath_lock = !passed_locks.is_empty()
            && Step::is_step(&request.command)
            && !broken(Break::DecisionBeneathLockIsFast);
        // A long script is limited by time, which would run out at another point in a replay.
        let is_long = mode.is_long && !broken(Break::LongScriptIsFast);
        let has_built_keys = write.with_built_keys.is_some();
        self.shard.tail.note_deadline(self.core, self.cx.now, request.deadline);
        // A successor that has the cutoff would not replay it.
        let is_cut_off = self.shard.tail.state().replayable.cuts_off(request.deadline)
            && !broken(Break::FastBehindCutoff);
        Ok(Executed {
            output,
            keys: &command.keys,
            homes: self.shard.homes.possible(&tags),
            tags,
            changes_keys,
            passed_locks,
            follow_up,
            is_unwitnessed,
            has_built_keys,
            is_for_reading: Step::is_for_reading(command)
                || broken(Break::SnapshotMissesLock)
                    && Step::heading(command).is_some_and(|it| it.takes_locks),
            is_replayable: !(is_long_read
                || is_overdue
                || is_cut_off
                || !request.deadline.allows_fast_path(self.core.term())
                || is_unwitnessed
                || is_step_beneath_lock
                || is_long
                || has_built_keys && !broken(Break::BuiltKeyIsFast)
                || depends_on_our_clock),
        })
    }

    /// Whether it is a logged read that is overdue, while long replies are at their limit. Its
    /// client cannot take it back, and the session's writes behind it might wait for minutes.
    /// The same goes for a [reader's decision](Write::is_readers_decision) that cannot run soon.
    pub(super) fn is_cut_short(&self, write: &Write) -> bool {
        if write.is_readers_decision() {
            return write.is_given_up || logged_reads::crowd_writers(self.core, &self.shard.tail);
        }
        write.request.command.read_only
            && write.wait.is_overdue(&self.core.settings, self.cx.now)
            && (self.throttles.costly.check_may_read(self.cx.now).is_err()
                || self.shard.parked.waits_for(&Blocker::Reads))
    }

    /// Has a long reply wait for [room](logged_reads) in the log. But the client retries a logged
    /// read until it commits, so a long pipeline of them could last for minutes, and is cut short.
    /// Returns whether a replay might answer otherwise.
    fn limit_logged_read(&mut self, reply: &mut Bytes) -> Result<bool, Blocker> {
        if !logged_reads::lacks_room(self.core, &self.shard.tail, reply) {
            return Ok(!logged_reads::is_replayed_in_full(reply));
        }
        if reply.len() <= logged_reads::room_bytes(self.core)
            && self.throttles.costly.may_wait_for_room(&self.core.settings, self.cx.now)
        {
            return Err(Blocker::Room);
        }
        *reply = logged_reads::cut_short();
        Ok(true)
    }

    fn choose_commit_rule(&mut self, request: &Request, executed: &Executed) -> CommitRule {
        if !executed.is_replayable
            || !self.shard.allows_fast_path(self.core)
            || !self.shard.lasting_locks.allows_fast_path(self.core, executed.keys)
        {
            return commit_rule::ordered(&self.core.settings);
        }
        let is_open = self.phase.is_fast_path_open(self.core);
        let rule = commit_rule::for_write(self.core, self.shard, is_open, request, executed.homes);
        self.shard.rule_with_readers(self.core, rule, executed.keys, executed.homes)
    }

    /// Puts the write in the open log entry, and notes it wherever later requests will look.
    fn append(
        &mut self,
        write: &Write,
        mut executed: Executed,
        commit_rule: CommitRule,
    ) -> (Bytes, Position, Advice) {
        let (request, index) = (&write.request, self.shard.tail.open_index(self.core));
        self.shard.show_run(self.cx, request, Some(commit_rule), &executed.output);
        let only_tidies = Step::only_tidies(&request.command, &executed.output.effects);
        let name = self.shard.name_of_changes(request);
        let hot = self.note_keys(request, &executed, index);
        let was_at_home = executed.homes == HomeSet::default().with(Some(request.region));
        // A hot key has writers in several regions, and its home would only go back and forth.
        let came_home = !hot && self.move_homes(request, &mut executed, index);
        let counters = &mut self.core.counters;
        counters.executed_writes += 1;
        counters.writes_beneath_locks += u64::from(!executed.passed_locks.is_empty());
        counters.hot_writes += u64::from(hot);

        // A write that changed nothing is logged too. Otherwise a successor would find it in the
        // witnesses and replay it, perhaps with another result.
        let (reply, mut output) = (executed.output.reply.clone(), executed.output);
        let offset = self.shard.tail.effects_offset();
        let begins_flush = Flush::is_begun_by(&request.command, &output.effects);
        if begins_flush && self.core.settings.version.has(Version::V0_7) {
            Flush::name_in(&mut output.effects, causes::name_of(request.id, &request.command));
        }
        if !(output.effects.is_empty() && broken(Break::SkipLoggingNoOps)) {
            let watermarks = self.phase.watermarks(request);
            self.shard.log_write(self.core, self.cx, request, watermarks, output, name);
        }
        let is_global = Shard::is_read_everywhere(self.core, executed.keys);
        let is_at_home = was_at_home || came_home;
        let effects = (is_at_home || is_global).then(|| offset..self.shard.tail.effects_offset());
        // In a cluster of one shard, a change of functions locks and releases it in one step.
        if Edition::switched_to_by(&request.command).is_some() && !broken(Break::FastBehindSwitch) {
            self.flusher.note_shard_lock(self.cx, self.shard, index);
            self.shard.late_reads.note_all_keys(index);
        }
        if ShardLock::is_step(&request.command) {
            self.flusher.note_shard_lock(self.cx, self.shard, index);
        }
        if begins_flush {
            self.flusher.begin(self.cx, self.shard);
            self.shard.late_reads.note_all_keys(index);
        }
        if Gate::is_command(&request.command)
            && self.shard.gate.refresh(self.cx, &self.shard.tail, index)
        {
            self.shard.tail.log(self.core, Op::GateChanged);
            self.shard.peeked.forget_all();
            self.shard.drop_job();
            self.shard.tail.clear_cache();
        }

        // The entry may stay open for more writes only if nobody is waiting for it to commit, which
        // is so when the witnesses that the client asked, its nearest, will complete the write.
        let completes_without_log = was_at_home
            && executed.follow_up.is_none()
            && matches!(commit_rule, CommitRule::Fast(quorum) if quorum.is_met_by(write.witnesses));
        if completes_without_log {
            let (id, witnesses, program) = (request.id, write.witnesses, &request.command.program);
            let recorded = Recorded { index, id, witnesses, program };
            self.shard.tail.note_recorded(self.core, recorded, offset);
        }
        // Nobody waits for a step that only tidies up, until another step follows it.
        let follows_a_step = Step::is_step(&request.command) && !request.follows.is_empty();
        let may_wait = only_tidies || completes_without_log && !follows_a_step;
        let delay_us = if may_wait { self.core.settings.batch_delay_us } else { 0 };
        self.shard.tail.notify(request.id.session.client);
        self.shard.tail.close_by(self.core, self.cx.now, delay_us);
        if let Some(follow_up) = executed.follow_up {
            let (parked, step) = (&mut self.shard.parked, &request.command);
            self.transactions.follow_up(self.core, self.cx, parked, step, index, follow_up);
        }
        let commit_rule = self.shard.rule_for_client(self.core, commit_rule, effects);
        let position =
            Position { view: self.shard.views.version(), index: Some(index), commit_rule };
        (reply, position, Advice { at_home: is_at_home && !is_global, hot })
    }

    /// Notes that entry `index` has a write on these keys, and wakes what waits for them. Returns
    /// whether one of them is hot.
    fn note_keys(&mut self, request: &Request, executed: &Executed, index: Index) -> bool {
        let Executed { keys, is_unwitnessed, output: Output { effects, .. }, .. } = executed;
        let changes_nothing = effects.is_empty();
        if !(changes_nothing && broken(Break::GrantPassesNoOp)) {
            self.transactions.note_write_beneath(&executed.passed_locks, index);
        }
        // An unwitnessed step is never replayed, so one that changed nothing may as well not exist.
        if *is_unwitnessed && changes_nothing {
            self.shard.late_reads.note(self.core, keys, index);
            return false;
        }
        let is_lock_or_release =
            *is_unwitnessed && !executed.follow_up.as_ref().is_some_and(FollowUp::is_decision);
        // A client does not know to wait for its own write on a key that a script has built.
        let is_followed = (!is_unwitnessed || broken(Break::EarlyDecisionIsFollowed))
            && (!executed.has_built_keys || broken(Break::BuiltKeyIsFollowed));
        // Nor does it always wait for its logged read, which therefore must hide no conflict.
        let (id, committed) = (request.id, self.core.committed.index);
        let would_hide = request.command.read_only
            && self.shard.conflicts.last(keys, id.session, id.seq, committed).is_some()
            && !broken(Break::PassedLoggedReadHidesConflict);
        let writer = (is_followed && !would_hide).then_some(id);
        let mut is_hot = false;
        for key in *keys {
            if is_lock_or_release {
                self.shard.conflicts.note_lock(key, index);
            } else if self.shard.conflicts.note(key, writer, index, self.core.committed.index) {
                self.shard.conflicts.show_as_hot(key, self.cx.now);
                is_hot = true;
            }
            if !changes_nothing {
                self.shard.note_change(key, executed.is_for_reading);
            }
            self.shard.parked.wake_key(key);
        }
        if deletes_a_key(effects) {
            self.shard.note_deletion(self.core, self.cx.now, keys);
        }
        is_hot
    }

    /// Adds to the write's effects whatever it changes in its tags' homes. Returns whether that has
    /// brought them all to the writer's region.
    fn move_homes(&mut self, request: &Request, executed: &mut Executed, index: Index) -> bool {
        // A successor judges the last term's records by the homes at the end of its log, so those
        // must stand still until the barrier says that the records have been dealt with.
        let may_move = self.phase.has_logged_barrier() || broken(Break::MoveHomeBeforeBarrier);
        if !(may_move && executed.changes_keys && self.has_homes()) {
            return false;
        }
        let effects = &mut executed.output.effects;
        if executed.tags.homes().any(|home| home.is_none()) {
            // A tag that is only named gets a home too, which no deletion would ever take away.
            let cells =
                effects.iter().map(|(cell, _)| cell).filter(|it| !token::is_about_a_token(it));
            let written: BTreeSet<_> = cells.filter_map(|cell| tag_of_cell(cell)).collect();
            for key in executed.keys {
                if executed.tags.is_homeless(key.tag()) && !written.contains(key.tag()) {
                    self.shard.note_deletion(self.core, self.cx.now, std::slice::from_ref(key));
                }
            }
        }
        let is_away = executed.tags.homes().any(|home| home != Some(request.region));
        let written = Written {
            from: request.region,
            shows_presence: is_away && request.command.changed_users_key(effects),
            is_log_lagging: self.shard.tail.is_lagging(self.core, self.cx.now),
            wall_ms: self.cx.now.wall_ms,
            index,
        };
        self.shard.homes.follow(&executed.tags, &written, effects) && is_away
    }

    /// Whether tags get homes at all. The write paths that exist for comparison do without them.
    fn has_homes(&self) -> bool {
        self.core.settings.write_path == WritePath::Best
    }

    /// Sends the client a write's result, with the position at which that becomes final.
    pub(super) fn reply(
        &mut self,
        id: RequestId,
        result: WriteResult,
        position: Position,
        advice: Advice,
    ) {
        let body = ClientBody::Executed { id: id.into(), result, position, advice };
        self.core.tell_client(self.cx, id.session.client, body);
    }
}
