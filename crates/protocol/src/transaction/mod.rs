//! Runs commands whose keys are in several shards, atomically.
//!
//! A command locks and reads its keys on every shard but one, the *home* shard. It then runs there
//! as one ordinary write, the *decision*, which is given the locked values. Last, its results are
//! written back to the other shards, which unlocks them. The decision alone says whether the
//! command took effect, so unlike in two-phase commit there is no coordinator's log to lose.
//! [`onetrip_commands::transaction`] defines the steps.
//!
//! A client's [`Coordinator`] sends the steps. It calls each command a *job*, and each try at one
//! or more jobs an *attempt*. It keeps nothing that must survive it, since another client's lock
//! resolver finishes whatever it leaves behind (`cleanup`).
//!
//! - Usually it sends the locks and the decision at once, and the leaders do the rest among
//!   themselves. A command that only reads goes to one leader and locks nothing. If that fails, it
//!   takes the steps one by one.
//! - The home is the shard of the most used key (`hot_keys`), so a guild's bank is never locked.
//! - Jobs that want the same lock queue here, and then share one attempt (`schedule`, `crowds`).
//! - An older attempt waits for a younger one. A younger one soon gives way, and starts again with
//!   the age that it had (`attempt`). As in wait-die, there is no deadlock, and everyone becomes
//!   the oldest in time.
//! - A stream's commands on one tag take effect in order. If that tag is on the home shard, each
//!   decision follows the last without waiting for its answer, and is conditional on it.
//! - Commands that must keep their order though they share no tag come as a `chain`, and share
//!   attempts.
//! - A command under ONCE waits here, even if it has one shard, until it can be
//!   [stamped](onetrip_commands::late).

mod attempt;
mod chain;
mod cleanup;
mod crowds;
mod hot_keys;
mod line_checks;
mod local_reads;
mod passed_on;
mod places;
mod progress;
mod queue;
mod read_sizes;
mod schedule;
mod sessions;
mod surveying;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use onetrip_commands::restore::{Gate, RESTORING};
use onetrip_commands::transaction::StepReply;
use onetrip_commands::{Command, Placement};

use self::attempt::Attempt;
use self::chain::Chains;
pub use self::chain::Link;
use self::cleanup::Cleanup;
use self::hot_keys::HotKeys;
pub use self::line_checks::LineCheck;
use self::passed_on::PassedOn;
use self::places::{KeptPlaces, Place};
use self::progress::KeptProgress;
use self::queue::{Job, JobId, Queue};
use self::read_sizes::ReadSizes;
pub use self::sessions::{Sessions, Token};
use crate::client::{Completion, Failure, Refusal, USER_SHIFT};
use crate::deadline::{NEVER_US, is_ahead};
use crate::ids::{ClientId, Now, ShardId};
use crate::line::Line;
use crate::settings::{ClientSettings, LiveSettings};

/// The coordinator serves all shards, so it may hold this many times what one shard's client may.
pub const SHARDS_OF_ROOM: usize = 4;
/// The stream of the waiters' tries that an [usher](crate::usher) runs as transactions. A held
/// write may wait for them, so they go before all other jobs, and never into a plain session.
pub const TRIES_STREAM: u64 = (1 << USER_SHIFT) - 2;
const NO_KEYS_IN_TIME: &str = "the transaction could not get its keys in time";

/// How many times what one shard's client may hold the coordinator takes of chains. Their commands
/// would otherwise have had the room of all the shards.
pub fn rooms_for_chains(shards: u16) -> usize {
    SHARDS_OF_ROOM.max(usize::from(shards) / 2)
}

/// The client's [`Sessions`], and its callers. No method may call back into the coordinator.
pub trait Host<T> {
    /// Asks that shard's sessions, once they have all that was submitted so far. The answer must be
    /// given to [`Coordinator::handle_check`].
    fn check(&mut self, shard: ShardId, check: LineCheck);
    /// The [stamp](onetrip_commands::late) for a send under ONCE that was made no earlier than
    /// `sent_us`. `None` while there is no recent word of that shard's age.
    fn stamp_ms(&mut self, shard: ShardId, sent_us: i64, grace_ms: u64) -> Option<u64>;
    /// Calls [`Sessions::submit`] for that shard. The outcome of a step must be given to
    /// [`Coordinator::handle`].
    fn submit(&mut self, shard: ShardId, stream: u64, command: (Command, u64), token: Token<T>);
    /// Answers a caller.
    fn finish(&mut self, token: T, result: Result<Completion, Failure>);
}

/// Stamps a command that was sent no earlier than `sent_us`, if it has a token. False if that
/// cannot be done yet.
fn stamp<T>(command: &mut Command, sent_us: i64, shards: u16, host: &mut dyn Host<T>) -> bool {
    let Some((token, grace_ms)) = command.token_and_grace_ms() else { return true };
    let stamp_ms = host.stamp_ms(token.shard(shards), sent_us, grace_ms);
    stamp_ms.map(|stamp_ms| command.set_stamp(stamp_ms)).is_some()
}

/// Names a step that is under way.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    purpose: Purpose,
    shard: ShardId,
}

/// Why a step was sent, which says who gets its answer.
#[derive(Clone, Copy, Debug)]
enum Purpose {
    /// A lock, or on the home shard the decision.
    Attempt(Serial),
    /// The same for a [chain]. Its session does not refuse it for want of room, since one such step
    /// may fill that, and the gateway slows chains down.
    Chain(Serial),
    /// No step, but a caller's own command, which has been [passed on](passed_on).
    Plain(JobId),
    /// The question to the ONCE token of a job that cannot run.
    Refusal(JobId),
    /// A plain read for a job's [`surveying`], with its number there.
    Survey(JobId, u8),
    /// The question of what became of a suspect attempt.
    Resolve(Serial),
    /// The question of whether one lock of a staged decision was committed.
    Verify(Serial),
    /// A write-back or an unlock.
    Release(Serial),
    /// The deletion of records that are needed no more.
    Forget,
    /// The question of which attempts are unfinished in a shard.
    ScanLedger,
}

/// Numbers attempts, and separately their endings.
type Serial = u64;

/// One client's commands that span shards. `T` is a token that the caller gets back with each
/// result.
pub struct Coordinator<T> {
    client: ClientId,
    shards: u16,
    settings: ClientSettings,
    queue: Queue<T>,
    chains: Chains,
    read_sizes: ReadSizes,
    places: KeptPlaces,
    progress: KeptProgress,
    /// Until then the queue counts as longer than the timeout.
    too_long_until_us: u64,
    passed_on: BTreeMap<JobId, PassedOn<T>>,
    /// How many [checks](line_checks) of each line are unanswered.
    open_checks: HashMap<Line, usize>,
    /// Waiting jobs that something has happened to. Empty between calls.
    woken: BTreeSet<JobId>,
    attempts: BTreeMap<Serial, Attempt>,
    next_serial: Serial,
    /// No attempt is born earlier, whatever our clock says: some shard would refuse it.
    earliest_birth_ms: u64,
    hot_keys: HotKeys,
    /// When the first attempt began that has used each shard since it last answered anything.
    unanswered_since_us: BTreeMap<ShardId, u64>,
    /// The shards for which that was long ago.
    silent_shards: BTreeSet<ShardId>,
    cleanup: Cleanup,
}

/// What each call works with.
struct Context<'a, T> {
    now: Now,
    host: &'a mut dyn Host<T>,
}

impl<T> Context<'_, T> {
    fn send(&mut self, purpose: Purpose, shard: ShardId, command: Command) {
        self.send_in(0, purpose, shard, command);
    }

    /// Steps on a key stay in order in any stream, which only says whose room they take.
    fn send_in(&mut self, stream: u64, purpose: Purpose, shard: ShardId, command: Command) {
        self.send_by(stream, purpose, shard, (command, NEVER_US));
    }

    /// Only a step that makes a command take effect needs a deadline.
    fn send_by(&mut self, stream: u64, purpose: Purpose, shard: ShardId, command: (Command, u64)) {
        self.host.submit(shard, stream, command, Token::Step(Ticket { purpose, shard }));
    }
}

impl<T> Coordinator<T> {
    /// An idle coordinator for a cluster of so many shards.
    pub fn new(client: ClientId, shards: u16, settings: ClientSettings) -> Self {
        Coordinator {
            client,
            shards,
            settings,
            queue: Queue::default(),
            chains: Chains::default(),
            read_sizes: ReadSizes::default(),
            places: KeptPlaces::default(),
            progress: KeptProgress::default(),
            too_long_until_us: 0,
            passed_on: BTreeMap::new(),
            open_checks: HashMap::default(),
            woken: BTreeSet::new(),
            attempts: BTreeMap::new(),
            next_serial: 0,
            earliest_birth_ms: 0,
            hot_keys: HotKeys::default(),
            unanswered_since_us: BTreeMap::new(),
            silent_shards: BTreeSet::new(),
            cleanup: Cleanup::new(shards),
        }
    }

    /// Takes up the cluster's settings.
    pub fn follow(&mut self, live: &LiveSettings) {
        self.settings.follow(live);
    }

    /// Requests, and attempts that are still being cleaned up after.
    pub fn pending(&self) -> usize {
        self.queue.len() + self.cleanup.pending()
    }

    /// Whether a command within one shard must be submitted here, to stay behind a transaction.
    pub fn is_ahead_of(&self, stream: u64, command: &Command) -> bool {
        self.queue.len() > 0
            && command.keys.iter().any(|key| self.queue.before(stream, key, JobId::MAX).is_some())
    }

    /// Takes a command, which must have keys. Those of one `stream` that share a tag take effect in
    /// order.
    pub fn submit(
        &mut self,
        now: Now,
        stream: u64,
        command: Command,
        token: T,
        host: &mut dyn Host<T>,
    ) {
        let sent_us = now.mono_us as i64;
        let times = (sent_us, now.mono_us, self.settings.deadline_us(sent_us));
        self.submit_sent_at(now, times, (stream, None), command, token, host);
    }

    /// The same for a command that the application may have sent as early as `sent_us`. Its time
    /// counts from `taken_us`, which is when the client got it. With a link, it starts no sooner
    /// than the next call of another kind, which may be [`Coordinator::start_chains`].
    pub fn submit_sent_at(
        &mut self,
        now: Now,
        (sent_us, taken_us, deadline_us): (i64, u64, u64),
        (stream, link): (u64, Option<Link>),
        mut command: Command,
        token: T,
        host: &mut dyn Host<T>,
    ) {
        let (jobs, bytes) = self.queue.against(stream, link.is_some());
        let rooms = if link.is_some() { rooms_for_chains(self.shards) } else { SHARDS_OF_ROOM };
        if jobs + self.cleanup.pending() >= rooms.saturating_mul(self.settings.max_pending)
            || bytes >= rooms.saturating_mul(self.settings.max_pending_bytes)
        {
            return host.finish(token, Err(Failure::TryAgain("too many transactions are waiting")));
        }
        let cx = &mut Context { now, host };
        command.keys.iter().for_each(|key| self.hot_keys.note(key));
        let is_stamped = stamp(&mut command, sent_us, self.shards, cx.host);
        // Commands within one shard are passed on, and those must be numbered as they arrive.
        let kept = self
            .places
            .take(&command)
            .filter(|_| stream != TRIES_STREAM)
            .filter(|_| link.is_none() && command.placement(self.shards) == Placement::Several);
        let job = self.queue.push(Now { mono_us: taken_us, ..now }, kept, stream, command, token);
        self.queue[job].unstamped_since_us = (!is_stamped).then_some(sent_us);
        self.queue[job].deadline_us = deadline_us;
        if is_stamped {
            self.progress.resume(&mut self.queue[job]);
        }
        if let Some(link) = link {
            return self.link(job, link);
        }
        self.woken.insert(job);
        self.check_lines_of_new(cx, job);
        self.schedule(cx);
    }

    /// Takes the outcome of a step that it has sent.
    pub fn handle(
        &mut self,
        now: Now,
        ticket: Ticket,
        result: Result<Completion, Failure>,
        host: &mut dyn Host<T>,
    ) {
        let cx = &mut Context { now, host };
        // That refusal comes from our own session with a silent shard.
        if result.as_ref().err() != Some(&Refusal::Overloaded.into()) {
            self.unanswered_since_us.remove(&ticket.shard);
            self.silent_shards.remove(&ticket.shard);
        }
        if let Purpose::Plain(job) = ticket.purpose {
            if let Some(passed_on) = self.passed_on.remove(&job) {
                self.finish_passed_on(cx, job, passed_on, result);
            }
            return self.schedule(cx);
        }
        if let Purpose::Refusal(job) = ticket.purpose {
            self.finish(cx, job, result);
            return self.schedule(cx);
        }
        if let Purpose::Survey(job, number) = ticket.purpose {
            return self.handle_survey(cx, (job, number), result);
        }
        let reply = result.and_then(|Completion { reply, path }| {
            let unreadable =
                Failure::Unknown("a shard did not understand a step of the transaction");
            match StepReply::decode(&reply) {
                Some(reply) => Ok((reply, path)),
                None if reply == Gate::refusal() => Err(Failure::TryAgain(RESTORING)),
                None => Err(unreadable),
            }
        });
        match ticket.purpose {
            Purpose::Attempt(serial) | Purpose::Chain(serial) => {
                self.handle_step(cx, serial, ticket.shard, reply)
            }
            _ => self.cleanup.handle(cx, ticket, reply.ok().map(|(reply, _)| reply)),
        }
        self.schedule(cx);
    }

    /// Retries, gives up on very late commands, and looks for abandoned transactions in the shards
    /// for which `resolves` is true. Each shard needs some client to do that. Call it every
    /// [`TICK_US`](crate::settings::TICK_US).
    pub fn tick(&mut self, now: Now, resolves: &dyn Fn(ShardId) -> bool, host: &mut dyn Host<T>) {
        let cx = &mut Context { now, host };
        self.hot_keys.tick(now);
        self.places.tick(now);
        self.read_sizes.tick(now);
        self.progress.tick(now);
        self.give_up_on_old_jobs(cx);
        self.tick_attempts(cx);
        // Nothing tells us when a stream's plain commands complete.
        self.woken.extend(self.queue.waiting());
        self.schedule(cx);
        self.cleanup.tick(cx, resolves);
    }

    fn give_up_on_old_jobs(&mut self, cx: &mut Context<T>) {
        let Some(born_by_us) = cx.now.mono_us.checked_sub(self.settings.give_up_after_us) else {
            return;
        };
        self.give_up_on_passed_on(cx, born_by_us);
        for id in self.queue.unanswered_since(born_by_us) {
            match self.queue[id].attempt {
                _ if is_ahead(self.queue[id].deadline_us, cx.now) => {}
                Some(serial) if self.attempts[&serial].is_deciding() => {
                    let failure = Failure::Unknown("the deciding shard did not answer in time");
                    self.answer_early(cx, id, failure);
                }
                None if self.queue[id].is_refused => {
                    self.answer_early(cx, id, Failure::timed_out())
                }
                attempt => {
                    attempt.into_iter().for_each(|serial| self.withdraw(cx, serial));
                    let why = match self.queue[id].unstamped_since_us {
                        Some(_) => "the shard did not answer",
                        None => NO_KEYS_IN_TIME,
                    };
                    self.finish(cx, id, Err(Failure::TryAgain(why)));
                }
            }
        }
    }

    /// A read changes nothing, whatever has become of its decision. But a refusal would also say
    /// that what depends on it has not run.
    fn failure_for(&self, id: JobId, failure: Failure) -> Failure {
        match failure {
            Failure::Unknown(why)
                if self.queue[id].command.read_only && !self.has_dependent(id) =>
            {
                Failure::TryAgain(why)
            }
            failure => failure,
        }
    }

    /// The job stays until its end is known, so that nothing behind it can overtake it.
    fn answer_early(&mut self, cx: &mut Context<T>, id: JobId, failure: Failure) {
        if let Some(token) = self.queue[id].token.take() {
            self.progress.keep(cx.now, &self.queue[id]);
            cx.host.finish(token, Err(self.failure_for(id, failure)));
        }
    }

    fn finish(&mut self, cx: &mut Context<T>, id: JobId, result: Result<Completion, Failure>) {
        self.queue.wake_neighbours(id, &mut self.woken);
        let result = result.map_err(|failure| self.failure_for(id, failure));
        if result.is_err() && self.queue[id].token.is_some() {
            self.progress.keep(cx.now, &self.queue[id]);
        }
        let usable_us = self.usable_us(id);
        let Job { command, born, open_checks, token, chained, stream, .. } = self.queue.remove(id);
        chained.inspect(|it| self.note_end_in_chain(it.chain, (id, command.read_only), &result));
        if cx.now.mono_us >= born.mono_us + usable_us {
            self.too_long_until_us = cx.now.mono_us + self.settings.give_up_after_us;
        }
        // The answer to an open check would be taken for the repeat's.
        if matches!(result, Err(Failure::TryAgain(_)))
            && open_checks == 0
            && chained.is_none()
            && stream != TRIES_STREAM
        {
            self.places.keep(cx.now, &command, Place { id, since: born });
        }
        if let Some(token) = token {
            cx.host.finish(token, result);
        }
    }
}
