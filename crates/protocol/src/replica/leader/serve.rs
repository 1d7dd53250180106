//! Runs reads and writes on arrival, and gives each its verdict.

use bytes::Bytes;
use onetrip_commands::{Effects, Key, Outcome, Postponed, Reply};

use super::homes::{HomeSet, Tags};
use super::parked::{Blocker, Work};
use super::turns::{LONG_READ_BYTES, Licence};
use super::{Leader, Phase};
use crate::entry::Op;
use crate::ids::{ClientId, Regions, RequestId, majority};
use crate::message::{
    Advice, ClientBody, Execute, Place, Read, Request, Rule, Verdict, ViewVersion, WriteResult,
};
use crate::replica::{Context, Core, Task, Warm, WarmWork};
use crate::sabotage::{Break, broken};
use crate::settings::WritePath;
use crate::state::Standing;

/// Woken requests run in slices, so that other shards on the thread get their turn.
const WOKEN_PER_FLUSH: usize = 256;

impl Leader {
    pub fn handle_write(&mut self, core: &mut Core, cx: &mut Context, request: Request, execute: Execute) {
        self.traffic.note(request.region);
        self.admit(core, cx, Work::Write { request, witnesses: execute.witnesses }, execute.view);
    }

    pub fn handle_read(&mut self, core: &mut Core, cx: &mut Context, read: Read, view: ViewVersion) {
        self.admit(core, cx, Work::Read(read), view);
    }

    pub(super) fn admit(&mut self, core: &mut Core, cx: &mut Context, work: Work, view: ViewVersion) {
        if view != self.view.version {
            core.tell_client(cx, work.session().client, ClientBody::View(self.view.clone()));
        }
        if self.parked.holds(&work) {
            return;
        }
        if !matches!(self.phase, Phase::Serving) || self.parked.waits_for(&Blocker::Leader) {
            return self.park(core, cx, work, Blocker::Leader);
        }
        self.attempt(core, cx, work, Licence::Plain);
        // What waited for a lock goes before the next request, which may be for that same lock.
        self.run_woken(core, cx, Licence::Plain);
    }

    /// Work whose cells were just warmed may read the disk, so that a small cache cannot starve it.
    pub(super) fn run_woken(&mut self, core: &mut Core, cx: &mut Context, licence: Licence) {
        for _ in 0..WOKEN_PER_FLUSH {
            let Some(work) = self.parked.take_woken() else { break };
            self.attempt(core, cx, work, licence);
        }
    }

    pub(super) fn attempt(&mut self, core: &mut Core, cx: &mut Context, work: Work, licence: Licence) {
        let outcome = match &work {
            _ if !self.may_run_requests() => Err(Blocker::Leader),
            _ if work.command().read_only
                && licence != Licence::RunLong
                && !self.turns.allows_reads(cx.now) =>
            {
                Err(Blocker::Reads)
            }
            Work::Write { request, witnesses } => self.write(core, cx, &work, request, *witnesses, licence),
            Work::Read(read) => self.read(core, cx, &work, read, licence),
        };
        if let Err(blocker) = outcome {
            self.park(core, cx, work, blocker);
        }
    }

    fn park(&mut self, core: &mut Core, cx: &mut Context, work: Work, blocker: Blocker) {
        // The room may be full of writes that follow this one, so a wait that ends by itself always has a place.
        let has_own_place = blocker.ends_by_itself() && !self.parked.waits_for(&blocker);
        if self.parked.bytes() > core.settings.tail_bytes / 2 && !has_own_place {
            return match blocker {
                // Everything else may be waiting for this one.
                Blocker::Disk(_) => self.attempt(core, cx, work, Licence::ReadDisk),
                _ => self.refuse(core, cx, work.session().client),
            };
        }
        if let Blocker::Disk(token) = blocker {
            core.counters.cold_requests += 1;
            cx.out.tasks.push(Task::Warm(Warm {
                token,
                work: WarmWork::Command { command: work.command().clone(), now_ms: cx.now.wall_ms },
            }));
        }
        self.parked.park(work, blocker, cx.now);
    }

    fn refuse(&self, core: &mut Core, cx: &mut Context, client: ClientId) {
        core.counters.refused_full += 1;
        core.tell_client(cx, client, ClientBody::Full);
    }

    fn write(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        work: &Work,
        request: &Request,
        asked: Regions,
        licence: Licence,
    ) -> Result<(), Blocker> {
        let id = request.id;
        if self.tail.is_full(core) {
            self.refuse(core, cx, id.session.client);
            return Ok(());
        }
        match self.tail.state().standing(id) {
            Standing::New => {}
            Standing::Decided(WriteResult::Reply(_)) if broken(Break::NoDeduplication) => {}
            Standing::Decided(result) => {
                self.repeat(core, cx, id, result);
                return Ok(());
            }
            Standing::Completed => return Ok(()),
        }
        let (mut reply, mut effects) = self.execute(core, cx, work, licence)?;
        // A client never gives up a shadow, so a pipeline of long reads would keep the log full for minutes.
        // Replay may give the value instead, which contradicts nothing: a read that failed had no effect.
        if request.command.read_only
            && reply.len() > LONG_READ_BYTES
            && self.tail.bytes(core) + reply.len() > core.settings.tail_bytes / 2
        {
            reply = Reply::error("TRYAGAIN too many long reads of one key are pipelined").encode();
        }
        let keys = &request.command.keys;
        let tags = Tags::read(keys, &self.tail.over(cx.store));
        self.check_warm(cx)?;
        // Only this path gives tags a home.
        let makes_tag = core.settings.write_path == WritePath::Best
            && !effects.is_empty()
            && tags.homes().all(|home| home.is_none());
        if makes_tag && self.bulk.is_holding() {
            core.counters.held_for_followers += 1;
            return Err(Blocker::Follower);
        }
        self.bulk.note_write(makes_tag);

        let (index, committed) = (self.tail.open_index(core), core.committed.index);
        let homes = self.homes.possible(&tags);
        let verdict = if licence == Licence::RunLong && !broken(Break::LongScriptIsFast) {
            self.slow(core)
        } else {
            self.write_verdict(core, request, homes)
        };
        let was_at_home = homes == HomeSet::default().with(Some(request.region));
        let mut advice = Advice { at_home: was_at_home, hot: false };
        let changes_nothing = effects.is_empty();
        for key in keys {
            if self.conflicts.note(key, Some(id), index, committed) {
                advice.hot = true;
                self.hot_key = Some((key.clone(), cx.now.mono_us));
            }
            self.parked.wake_key(key);
        }
        if effects.iter().any(|(_, value)| value.is_none()) {
            self.vacancies.suspect(keys, cx.now.mono_us + core.settings.hold_timeout_us);
        }
        // A successor judges the backlog by the homes at the end of its log.
        let may_move = matches!(self.phase, Phase::Serving) || broken(Break::MoveHomeBeforeBarrier);
        if may_move && !changes_nothing && !advice.hot && core.settings.write_path == WritePath::Best {
            // Until a move commits, writes need both homes' witnesses, and a lagging log would make that long.
            let drawn =
                self.homes.drawn_by(&tags, request.region, self.tail.is_lagging(core, cx.now), cx.now);
            let away = tags.homes().filter(|&home| home != Some(request.region)).count();
            advice.at_home |= away > 0 && drawn.len() == away;
            for (tag, home) in drawn {
                effects.push(self.homes.relocate(tag, home, Some(request.region), index));
            }
        }
        core.counters.executed_writes += 1;
        core.counters.hot_writes += u64::from(advice.hot);

        // A write that changed nothing is logged too. Otherwise recovery might run it again, to another end.
        if !(changes_nothing && broken(Break::SkipLoggingNoOps)) {
            self.log_write(core, request, reply.clone(), effects);
        }
        self.tail.notify(id.session.client);
        // The log can take its time only for a write that its own nearest witnesses will complete.
        let is_safe_sooner = was_at_home && matches!(verdict, Verdict::Fast(rule) if rule.is_met_by(asked));
        self.tail.close_by(core, cx.now, if is_safe_sooner { core.settings.batch_delay_us } else { 0 });
        let (result, place) = (WriteResult::Reply(reply), Place { view: self.view.version, index, verdict });
        core.tell_client(cx, id.session.client, ClientBody::Executed { id, result, place, advice });
        Ok(())
    }

    pub(super) fn log_write(&mut self, core: &Core, request: &Request, reply: Bytes, effects: Effects) {
        self.tail.log(core, Op::Write { id: request.id, completed_below: self.logged_below(request), reply });
        self.tail.log_effects(core, effects);
        self.parked.wake(&Blocker::Write(request.id));
    }

    /// The first run may lie in an earlier term and may have had a conflict, so a repeat is never fast.
    fn repeat(&mut self, core: &mut Core, cx: &mut Context, id: RequestId, mut result: WriteResult) {
        core.counters.repeated_writes += 1;
        // The clock that set the horizon is at least this far on, and ours moves it next. Naming less than
        // either would leave no room for that move.
        if let WriteResult::SessionExpired { horizon_ms } = &mut result {
            *horizon_ms = horizon_ms.saturating_add(core.settings.session_ttl_ms).max(cx.now.wall_ms);
        }
        let mut place = self.behind_all_logged(core, cx, id.session.client);
        if broken(Break::RepeatIsFast) {
            place.verdict = Verdict::Fast(Rule { named: Regions::NONE, at_least: 1 });
        }
        core.tell_client(
            cx,
            id.session.client,
            ClientBody::Executed { id, result, place, advice: Advice::default() },
        );
    }

    /// A place that is final once everything logged so far is committed, and of which `client` will hear.
    fn behind_all_logged(&mut self, core: &mut Core, cx: &mut Context, client: ClientId) -> Place {
        let place =
            Place { view: self.view.version, index: self.tail.open_index(core), verdict: self.slow(core) };
        self.tail.notify(client);
        self.tail.close_by(core, cx.now, 0);
        place
    }

    fn slow(&self, core: &Core) -> Verdict {
        let direct = matches!(core.settings.write_path, WritePath::Direct | WritePath::Best);
        if direct { Verdict::Ordered } else { Verdict::LeaderOnly }
    }

    /// Whether a successor would ask this term's witnesses.
    fn is_open(&self, core: &Core) -> bool {
        core.committed.index >= self.barrier_at || broken(Break::VerdictBeforeBarrier)
    }

    fn write_verdict(&self, core: &mut Core, request: &Request, homes: HomeSet) -> Verdict {
        let (id, committed) = (request.id, core.committed.index);
        // Old witnesses are usually renamed because one is dead, so asking both sets would gain nothing.
        let is_renamed = |home| self.renamed_at[usize::from(home)] > committed;
        if !self.is_open(core) {
            core.counters.slow_new_leader += 1;
        } else if self.conflicts.any(&request.command.keys, id.session, id.seq, committed)
            && !broken(Break::VerdictIgnoresConflicts)
        {
            core.counters.slow_conflict += 1;
        } else if homes.regions.iter().any(is_renamed) && !broken(Break::VerdictDuringRuleChange) {
            core.counters.slow_rule_changing += 1;
        } else if matches!(core.settings.write_path, WritePath::Textbook | WritePath::Best) {
            return Verdict::Fast(homes.rule(self.tail.state()));
        }
        self.slow(core)
    }

    fn read(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        work: &Work,
        read: &Read,
        licence: Licence,
    ) -> Result<(), Blocker> {
        let (reply, _) = self.execute(core, cx, work, licence)?;
        let keys = &read.command.keys;
        let is_settled = !self.conflicts.any(keys, read.session, read.began_at, core.committed.index)
            || broken(Break::ReadUncommitted);
        // A read with no keys scans the shard, and may have seen anything in the tail.
        let place = if self.is_open(core) && is_settled && !keys.is_empty() {
            let rule = Rule { named: Regions::NONE, at_least: majority(core.settings.regions) as u8 };
            Place { view: self.view.version, index: 0, verdict: Verdict::Fast(rule) }
        } else if self.tail.is_full(core) {
            self.refuse(core, cx, read.session.client);
            return Ok(());
        } else {
            self.behind_all_logged(core, cx, read.session.client)
        };
        core.counters.reads += 1;
        let (ticket, logged_up_to) = (read.ticket, self.tail.state().logged_up_to(read.session));
        core.tell_client(
            cx,
            read.session.client,
            ClientBody::ReadValue { ticket, reply, place, logged_up_to },
        );
        Ok(())
    }

    /// Runs the command against the tail, first logging the expiry of any overdue key that it meets.
    fn execute(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        work: &Work,
        licence: Licence,
    ) -> Result<(Bytes, Effects), Blocker> {
        if let Some(missing) = work.follows().find(|&id| self.tail.state().is_new(id))
            && !broken(Break::IgnoreFollows)
        {
            return Err(Blocker::Write(missing));
        }
        let writer = match work {
            Work::Write { request, .. } => request.id.version(),
            Work::Read(_) => Default::default(),
        };
        cx.store.allow_disk_reads(licence != Licence::Plain);
        let mut now_ms = cx.now.wall_ms.max(work.command().clock_ms());
        loop {
            let outcome = if licence == Licence::RunLong {
                Ok(cx.executor.execute(work.command(), writer, now_ms, &self.tail.over(cx.store)))
            } else {
                cx.executor.execute_briefly(work.command(), writer, now_ms, &self.tail.over(cx.store))
            };
            self.check_warm(cx)?;
            match outcome.map_err(|why| match why {
                Postponed::Busy => Blocker::BriefScript,
                Postponed::Long => Blocker::LongScript,
            })? {
                Outcome::Done { reply, effects } => {
                    self.turns.note_read(reply.len(), cx.now);
                    return Ok((reply, effects));
                }
                Outcome::Locked(key) => return Err(Blocker::Lock(key)),
                // Only our own clock expires keys. But replay may believe the client's, so a request that
                // meets a key on which the two disagree must not complete by the fast path.
                Outcome::Overdue(key) if now_ms > cx.now.wall_ms => {
                    self.conflicts.note(&key, None, self.tail.open_index(core), core.committed.index);
                    now_ms = cx.now.wall_ms;
                }
                Outcome::Overdue(key) => self.expire(core, cx, key),
            }
        }
    }

    pub(super) fn expire(&mut self, core: &mut Core, cx: &mut Context, key: Key) {
        cx.store.allow_disk_reads(true);
        let effects = cx.executor.expire(&key, &self.tail.over(cx.store));
        assert!(!effects.is_empty(), "an overdue key can be removed");
        self.log_expiry(core, cx, &[key], effects);
    }

    /// An expiry conflicts like a write, since no witness has it.
    pub(super) fn log_expiry(&mut self, core: &mut Core, cx: &mut Context, keys: &[Key], effects: Effects) {
        for key in keys {
            if !broken(Break::ExpiryWithoutConflict) {
                self.conflicts.note(key, None, self.tail.open_index(core), core.committed.index);
            }
            self.parked.wake_key(key);
        }
        self.vacancies.suspect(keys, cx.now.mono_us + core.settings.hold_timeout_us);
        self.tail.log_effects(core, effects);
        self.tail.close_by(core, cx.now, core.settings.batch_delay_us);
    }

    /// Fails if what was just read is worthless because part of it was not in memory.
    pub(super) fn check_warm(&mut self, cx: &Context) -> Result<(), Blocker> {
        if !cx.store.take_missed() {
            return Ok(());
        }
        self.last_warm_token += 1;
        Err(Blocker::Disk(self.last_warm_token))
    }
}
