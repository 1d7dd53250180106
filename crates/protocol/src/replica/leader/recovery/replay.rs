//! Replays the [`Backlog`], and says which new requests may run in between.
//!
//! Invariant: before the barrier, a new request runs only once the backlog has nothing left on its
//! keys. So every prefix of the log has each key's completed writes before anything newer, and a
//! successor can take up the same recovery from wherever this one got to. For the same reason,
//! nothing logged before the barrier moves a home or declares complete a write that is yet to be
//! replayed. The fast path is closed until then.
//!
//! A write that meets a transaction's lock may have completed all the same: beneath the lock, or
//! after a release that was lost with the old leader. So it *stalls* until the lock is released
//! again, and with it the barrier and whatever follows it or is on its keys. The transaction's
//! client or a lock resolver sends that release, and needs only steps on the transaction's record
//! to be served. Those never stall, so two recovering shards cannot wait for each other.
//! Nor does a write stall on a lock that the log lists as lasting, since it cannot have completed.

use bytes::Bytes;
use onetrip_commands::flush::Flush;
use onetrip_commands::restore::Gate;
use onetrip_commands::transaction::Step;
use onetrip_commands::{Command, Outcome};

use super::backlog::Backlog;
use crate::entry::Op;
use crate::ids::{Index, Now, Regions, RequestId, Seq};
use crate::message::Request;
use crate::replica::leader::parked::{Blocker, Parked};
use crate::replica::leader::shard::{Flusher, Output, Shard, Tags, Views, Watermarks};
use crate::replica::leader::tail::{Tail, logged_reads, tokens};
use crate::replica::{Context, Core, Task, Warm, WarmId};
use crate::sabotage::{Break, broken};
use crate::settings::FULL_MESSAGE_BYTES;
use crate::state::State;

/// How much [`State::stalled`] may hold. The state is saved with every apply batch.
const MOST_STALLED_BYTES: usize = 2 << 20;

/// A new leader's progress through its backlog.
///
/// Replays that no request is waiting for go in *rounds*. A round takes at most half of the
/// followers' window, and leaves the rest to the replays and requests that somebody does wait for.
pub struct Replay {
    backlog: Backlog,
    /// How many have been logged.
    writes: usize,
    round_bytes: usize,
    /// The last round's last entry, which must commit before the next round begins.
    last_round_at: Option<Index>,
    /// The bytes of all earlier rounds. The sender's messages grow while they drain a backlog, so
    /// rounds do too, or a narrow window would put the barrier off by a round trip for each write.
    earlier_bytes: usize,
    /// The entry that filled the log's tail. Even replays that somebody waits for stop until it has
    /// committed, since a short request can write a megabyte.
    filled_at: Option<Index>,
    announce_at_us: u64,
    is_finished: bool,
}

enum Replayed {
    Logged,
    /// It cannot have completed.
    Dropped,
    Stalled,
}

impl Replay {
    /// Begins a replay. Nothing can run until [`Replay::index_some`] has been through the backlog.
    pub fn begin(core: &mut Core, now: Now, tail: &mut Tail, mut backlog: Backlog) -> Replay {
        let ids = backlog.narrow(&tail.state().replayable);
        tail.log(core, Op::Backlog(ids));
        tail.close_by(core, now, 0);
        Replay {
            backlog,
            writes: 0,
            round_bytes: 0,
            last_round_at: None,
            earlier_bytes: 0,
            filled_at: None,
            announce_at_us: 0,
            is_finished: false,
        }
    }

    /// Indexes a slice of the backlog by key.
    ///
    /// A replay cannot be parked, and would wait for the disk once for each cold write. So other
    /// threads begin to read for those now, many at a time.
    pub fn index_some(&mut self, core: &Core, cx: &mut Context, tail: &Tail) {
        self.backlog.index_some(core, |Request { command, .. }| {
            if !tail.has_keys_of(command) {
                let work = tail.dry_run_of(core, cx.now, command, true, false);
                cx.out.tasks.push(Task::Warm(Warm { id: WarmId::default(), work }));
            }
        });
    }

    /// Whether the keys of the whole backlog are known.
    pub fn is_indexed(&self) -> bool {
        self.backlog.is_indexed()
    }

    /// Whether the replay can go on without waiting for a commit or a release.
    pub fn has_work(&self, core: &Core) -> bool {
        match self.backlog.first() {
            _ if !self.is_indexed() => true,
            _ if self.waits_for_room(core) => false,
            Some(_) => self.last_round_at.is_none_or(|index| index <= core.committed.index),
            None => !self.backlog.has_stalled(),
        }
    }

    /// Whether nothing may be replayed until the log has committed or stored more. The requests
    /// that go first afterwards would be refused if the tail were still full.
    pub fn waits_for_room(&self, core: &Core) -> bool {
        let log = core.raft.log();
        let is_crowded = log.tail_bytes() > core.settings.tail_bytes / 2;
        self.filled_at
            .is_some_and(|index| index > core.committed.index || index > log.stored() && is_crowded)
    }

    /// Whether it has ever had to wait for that.
    pub fn has_filled_log(&self) -> bool {
        self.filled_at.is_some()
    }

    /// Whether [`Replay::replay_in_order`] has found nothing left, so that the barrier is due.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// What to log as [`State::stalled`], if nothing is left but writes that wait for locks.
    pub fn rest_for_log(&self) -> Option<Vec<Bytes>> {
        let bodies = self.backlog.only_stalled()?;
        let fits = bodies.clone().map(Bytes::len).sum::<usize>() <= MOST_STALLED_BYTES;
        fits.then(|| bodies.cloned().collect())
    }

    /// How many writes have been replayed.
    pub fn writes(&self) -> usize {
        self.writes
    }

    /// A write that can be replayed now, and has to be before `command` runs.
    pub fn needed_before(&self, command: &Command) -> Option<RequestId> {
        if Flush::needs_whole_shard(command) && !broken(Break::FlushBeforeReplay)
            || Gate::is_command(command) && !broken(Break::GateBeforeReplay)
        {
            return self.backlog.first();
        }
        self.backlog.next_before(&command.keys).filter(|_| !broken(Break::ServeBeforeReplay))
    }

    /// Fails if a new command must wait, because the backlog has something on its keys.
    pub fn check_may_run(&self, command: &Command) -> Result<(), Blocker> {
        if self.needed_before(command).is_some() {
            return Err(Blocker::Leader);
        }
        let is_on_all_keys = command.keys.is_empty()
            || Flush::needs_whole_shard(command)
            || Gate::is_command(command);
        let is_stalled = match is_on_all_keys {
            true => self.backlog.has_stalled(),
            false => self.backlog.is_stalled_on(&command.keys),
        };
        // No release that a stalled write needs can be behind the lock on a whole shard.
        let may_wait = Flush::needs_whole_shard(command)
            || !Step::is_release(command) && Step::heading(command).is_none();
        if is_stalled && may_wait && !broken(Break::ReplayPassesStalledWrite) {
            return Err(Blocker::StalledReplay);
        }
        Ok(())
    }

    /// Whether the command is a lock or a decision that must give way to a stalled write. It cannot
    /// wait for that write, since the release may be behind it in its session.
    pub fn turns_away(&self, command: &Command) -> bool {
        self.backlog.is_stalled_on(&command.keys)
            && Step::heading(command).is_some()
            && !broken(Break::ReplayPassesStalledWrite)
    }

    /// Takes the stalled writes up again, if the command that has just run was a release for them.
    pub fn note_ran(&mut self, command: &Command, parked: &mut Parked) {
        if Step::is_release(command) && self.backlog.is_stalled_on(&command.keys) {
            self.backlog.resume();
            parked.wake(&Blocker::StalledReplay);
        }
    }

    /// What the log may declare complete along with `request`. A write that the log calls complete
    /// is never replayed, so the watermark stops short of the backlog.
    pub fn watermarks(&self, request: &Request) -> Watermarks {
        let unreplayed = self.backlog.first_seq_of(request.id.session);
        let unreplayed = unreplayed.filter(|_| !broken(Break::CompletedPassesBacklog));
        Watermarks {
            session: request.completed_below.min(unreplayed.unwrap_or(Seq::MAX)),
            includes_origin: broken(Break::WatermarkBeforeBarrier),
        }
    }

    /// Announces the view again and again while a write is stalled.
    ///
    /// No member is replaced before the barrier, so the cluster map may no longer name this node
    /// for the shard. A lock resolver that missed our first announcement could then not find us, to
    /// send the release that the barrier waits for.
    pub fn tick(&mut self, core: &Core, now: Now, views: &mut Views) {
        if self.backlog.has_stalled() && now.mono_us >= self.announce_at_us {
            self.announce_at_us = now.mono_us + core.settings.election_timeout_us;
            views.announce_again();
        }
    }

    /// Replays up to `count` writes from the start of the backlog.
    pub fn replay_in_order(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        shard: &mut Shard,
        flusher: &Flusher,
        count: usize,
    ) {
        for _ in 0..count {
            if !self.is_indexed() || !self.has_work(core) {
                return;
            }
            let Some(id) = self.backlog.first() else {
                self.is_finished = true;
                return;
            };
            if !cx.executor.has_time_for_brief() {
                return;
            }
            let (index, bytes) = (shard.tail.open_index(core), shard.tail.bytes(core));
            self.replay(core, cx, shard, flusher, id);
            self.round_bytes += shard.tail.bytes(core).saturating_sub(bytes);
            let grown_bytes = self.earlier_bytes.min(FULL_MESSAGE_BYTES);
            if self.round_bytes > core.settings.in_flight_bytes.max(grown_bytes) / 2 {
                self.earlier_bytes += self.round_bytes;
                (self.round_bytes, self.last_round_at) = (0, Some(index));
            }
        }
    }

    /// Takes one write out of the backlog, and runs it again if it may have completed.
    pub fn replay(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        shard: &mut Shard,
        flusher: &Flusher,
        id: RequestId,
    ) {
        let (Some(request), may_hold) = self.backlog.take(core, id) else { return };
        // A decision must not stall, or its record would, and the release might depend on that. Nor
        // must a lock, which a decision may follow. They need not either. Steps have a session of
        // their own, so witnesses kept this one apart from the stalled write, and if it completed
        // then that one did not.
        let is_lock_or_decision = Step::heading(&request.command).is_some();
        let is_behind_stalled = self.backlog.is_behind_stalled(&request)
            && !is_lock_or_decision
            && !broken(Break::ReplayPassesStalledWrite);
        cx.store.allow_disk_reads(true);
        let index = shard.tail.open_index(core);
        let forgetful = self.backlog.forgetful;
        let may_be_complete = may_have_had_quorum(cx, &shard.tail, &request, may_hold, forgetful);
        // Then none of its rivals is. One may pass all the same, by a doubted list or in a later
        // recovery, and would come after this write, which may have begun after its deadline.
        if may_be_complete && !broken(Break::RivalIsReplayedToo) {
            for rival in self.backlog.take_rivals(core, &request) {
                shard.tail.log(core, Op::DropFromBacklog(rival));
            }
        }
        let replayed = match may_be_complete {
            // Had it completed, the log would have it before the gate was shut or the shard locked.
            true if shard.gate.turns_away(&request.command) => Replayed::Dropped,
            true if shard.lock.in_the_way_of(&request.command).is_some()
                && !broken(Break::ReplayBeneathShardLock) =>
            {
                Replayed::Dropped
            }
            true if is_cut_off(shard.tail.state(), &request) => Replayed::Dropped,
            true if shard.lasting_locks.has_any(&request.command.keys) => Replayed::Dropped,
            true if is_behind_stalled => Replayed::Stalled,
            true if !follows_a_gap(shard.tail.state(), &request) => {
                let watermarks = self.watermarks(&request);
                run_again(core, cx, shard, flusher, &request, watermarks)
            }
            _ => Replayed::Dropped,
        };
        // New requests may now run on its keys, so no successor may replay it either.
        if let Replayed::Dropped = replayed {
            shard.tail.log(core, Op::DropFromBacklog(id));
        }
        shard.tail.close_by(core, cx.now, 0);
        match replayed {
            Replayed::Logged => {
                // A tiny tail must not put the barrier off by a round trip for each write.
                if shard.tail.bytes(core) >= core.settings.tail_bytes.max(FULL_MESSAGE_BYTES) {
                    self.filled_at = Some(index);
                }
                self.writes += 1;
                core.counters.recovered_writes += 1;
            }
            Replayed::Stalled => {
                self.backlog.stall(&request, may_hold);
                core.counters.stalled_replays += 1;
            }
            Replayed::Dropped => {}
        }
    }
}

/// Whether the request is not logged yet, and the witnesses that it needed may all have held it.
fn may_have_had_quorum(
    cx: &Context,
    tail: &Tail,
    request: &Request,
    may_hold: Regions,
    forgetful: usize,
) -> bool {
    // No home has moved in this term, so this is the quorum at the end of the inherited log.
    let quorum = Tags::read(&request.command.keys, &tail.over(cx.store)).quorum(tail.state());
    tail.state().is_new(request.id)
        && (quorum.shortfall(may_hold) <= forgetful || broken(Break::ReplayAnyRecord))
}

/// Whether the log's cutoff has reached its deadline. Had it completed, it would be in the log.
fn is_cut_off(state: &State, request: &Request) -> bool {
    state.replayable.cuts_off(request.deadline) && !broken(Break::ReplayIgnoresCutoff)
}

/// Whether a write that it follows was not replayed, in which case neither had completed.
fn follows_a_gap(state: &State, request: &Request) -> bool {
    request.follows.iter().any(|&seq| state.is_new(RequestId { seq, ..request.id }))
        && !broken(Break::ReplayIgnoresFollows)
        && !broken(Break::ReplayAnyRecord)
}

fn run_again(
    core: &mut Core,
    cx: &mut Context,
    shard: &mut Shard,
    flusher: &Flusher,
    request: &Request,
    watermarks: Watermarks,
) -> Replayed {
    // Such a copy was skipped the first time too, if it came that far.
    if request.origin.as_ref().is_some_and(|origin| !shard.may_run_copy(origin)) {
        shard.log_skipped_copy(core, request, watermarks);
        return Replayed::Logged;
    }
    // A request that completed met no key that was overdue by this date, so it meets none now. One
    // that was sent while there was no leader must not see what had expired by then.
    let command = &request.command;
    let now_ms = match broken(Break::ReplayByOwnClock) {
        true => cx.now.wall_ms,
        false => shard.tail.replay_date_ms(command).min(cx.now.wall_ms),
    };
    // A key is still flushed here only if this request did not complete, or found it absent as it
    // will now.
    while matches!(flusher.delete_flushed(core, cx, shard, &command.keys), Ok(false)) {}
    let cells = tokens::unpacked(core, &shard.tail, cx.store);
    let outcome = cx.executor.with_last_expiry(shard.tail.told_expiry_ms(), |executor| {
        executor.replay(command, request.id.version(), now_ms, &cells)
    });
    drop(cells);
    match outcome {
        // It did not complete, and its date may be that of a machine which was frozen.
        _ if cx.executor.gave_unannounced_span() && !broken(Break::UnannouncedSpanIsReplayed) => {
            Replayed::Dropped
        }
        Some(Outcome::Done { mut reply, effects }) => {
            if command.read_only
                && !logged_reads::is_replayed_in_full(&reply)
                && logged_reads::lacks_room(core, &shard.tail, &reply)
            {
                reply = logged_reads::cut_short();
            }
            shard.tail.note_ended(cx.now, cx.executor.ended_by_ms());
            let output = Output { effects, ..Output::reply_only(reply) };
            shard.show_run(cx, request, None, &output);
            shard.log_write(core, cx, request, watermarks, output, shard.name_of_changes(request));
            Replayed::Logged
        }
        // A scan can meet a lock on a key that it does not name, whose release would not resume it.
        Some(Outcome::Locked(key))
            if command.keys.contains(&key) && !broken(Break::ReplaySkipsLockedKey) =>
        {
            Replayed::Stalled
        }
        // One that finds a key overdue did not complete, and must not expire it: the next replay
        // on that key may go by an earlier date.
        Some(Outcome::Overdue(_) | Outcome::Lapsed) => Replayed::Dropped,
        // A long script never takes the fast path, nor does a write that goes by the date, and no
        // client sends a scan as a write.
        Some(Outcome::Locked(_)) | None => Replayed::Dropped,
        // Nor does a script that builds a key.
        Some(Outcome::Unnamed(_)) => Replayed::Dropped,
    }
}
