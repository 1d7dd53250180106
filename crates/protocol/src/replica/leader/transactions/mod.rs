//! What leaders of different shards do together, so that a transaction waits for them rather than
//! for its client.
//!
//! Leaders are near one another, often in one region, and a client may be an ocean away from them
//! all. So:
//!
//! - a client sends a transaction's locks and its decision at once, and the leaders pass the locked
//!   values and the result among themselves ([`decisions`]);
//! - a lock holds up plain commands only from when its values have been passed on ([`grants`]);
//! - among idle keys they do not even wait for the locks to commit ([`staging`]);
//! - such steps queue for a lock here, instead of being sent back to try again ([`steps`]);
//! - an attempt that has waited long is not overtaken ([`turns`]);
//! - a request that only reads takes no lock at all ([`readings`]).
//!
//! None of this is saved, and any [`ShardMessage`] may be lost, repeated or late. When it comes to
//! nothing, the client is told so, and takes the steps one by one ([`crate::transaction`]).
//!
//! This module runs no command itself. Where one is needed, it returns [`Work`] for the pipeline.

mod decisions;
mod grants;
mod mailbox;
mod readings;
mod staging;
mod steps;
#[cfg(test)]
mod tests;
mod turns;

use onetrip_commands::transaction::{AttemptId, Step, StepReply};
use onetrip_commands::{Command, Key};

use self::decisions::{Decisions, EarlyDecision};
use self::grants::Grants;
use self::mailbox::Mailbox;
use self::readings::Readings;
use self::staging::Offers;
pub use self::steps::FollowUp;
use super::parked::{Address, Blocker, Parked, RemoteStep, Work};
use super::shard::{Flusher, Output, Shard};
use super::tail::Tail;
use crate::ids::{Index, LeaderEpoch, Now};
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};
use crate::shard_message::{Serial, ShardBody, ShardMessage};

/// One leader's part in the transactions that are under way.
pub struct Transactions {
    mailbox: Mailbox,
    decisions: Decisions,
    grants: Grants,
    offers: Offers,
    readings: Readings,
}

/// What is to become of work that was about to run.
pub enum Prepared {
    Ready,
    /// It lacks something from other shards.
    Waits(Blocker),
    /// It is a read of several shards, which will come back as new work with all their values.
    TakenOver,
}

impl Transactions {
    /// Those of a leader that takes office now.
    pub fn new(epoch: LeaderEpoch) -> Transactions {
        Transactions {
            mailbox: Mailbox::new(epoch),
            decisions: Decisions::default(),
            grants: Grants::default(),
            offers: Offers::default(),
            readings: Readings::default(),
        }
    }

    /// Gets for a step what it needs from other shards. Any other work is ready as it is.
    pub fn prepare(
        &mut self,
        core: &Core,
        cx: &mut Context,
        shard: &mut Shard,
        flusher: &Flusher,
        work: &mut Work,
    ) -> Prepared {
        if !Step::needs_other_shards(work.command()) {
            return Prepared::Ready;
        }
        match (Step::of(work.command()), work) {
            (Some(Step::DecideEarly { id, after, requests }), Work::Write(write))
                if shard.tail.state().is_new(write.request.id)
                    && Step::heading(&write.request.command).is_some() =>
            {
                // A staged decision locks its own keys, so a stream of them would keep a flush
                // waiting for ever.
                let may_stage = after.is_empty() && !flusher.holds_locks_back();
                let early = EarlyDecision { id, after, requests, may_stage };
                match self.decisions.complete(core, cx, shard, write, early) {
                    Ok(completed) => {
                        write.completed = completed;
                        Prepared::Ready
                    }
                    Err(blocker) => Prepared::Waits(blocker),
                }
            }
            (Some(step @ Step::Read { .. }), Work::Read(read, class, _)) => {
                let is_begun = self.readings.begin(core, cx, &mut self.mailbox, read, *class, step);
                if is_begun { Prepared::TakenOver } else { Prepared::Ready }
            }
            _ => Prepared::Ready,
        }
    }

    /// The provisional locks that `command` may run beneath.
    pub fn passable_locks(&self, command: &Command) -> Vec<(Key, AttemptId)> {
        self.grants.passable(command)
    }

    /// Notes that a command which ran beneath `locks` is logged in entry `index`.
    pub fn note_write_beneath(&mut self, locks: &[(Key, AttemptId)], index: Index) {
        self.grants.note_write(locks, index);
    }

    /// Sends the values of the locks that have been committed. It stops at one whose keys must be
    /// read again first, and returns that work.
    pub fn grant_committed_locks(&mut self, core: &Core, cx: &mut Context) -> Option<Work> {
        self.grants.grant_committed(core, cx, &mut self.mailbox)
    }

    /// Handles a message from a shard's leader, and returns the work that it calls for. `may_log`
    /// says whether this leader could log an entry now.
    pub fn handle_message(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        shard: &mut Shard,
        may_log: bool,
        message: ShardMessage,
    ) -> Option<Work> {
        let Transactions { mailbox, decisions, readings, .. } = self;
        let from = Address { shard: message.shard, node: Some(message.node) };
        match message.body {
            ShardBody::Lock { id, news } => {
                if let Some(request) = decisions.handle_lock_news(core, cx, mailbox, from, id, news)
                {
                    shard.parked.wake(&Blocker::Shards(request));
                }
            }
            ShardBody::Wanted(id) => decisions.handle_wanted(core, cx.now, &mut shard.parked, id),
            ShardBody::StopWaiting(id) => shard.parked.lock_queue().end_wait(&id, cx.now),
            ShardBody::Release(command) => {
                return Some(mailbox.remote_work(command, RemoteStep::Release));
            }
            ShardBody::Peek { round, command, is_last, pins, class } => {
                let step = RemoteStep::Peek { from, round, is_last, pins, class };
                return Some(mailbox.remote_work(command, step));
            }
            ShardBody::Check { round, keys, peek } => {
                let is_unchanged = |key| shard.peeked.is_unchanged_since(key, peek.number);
                let holds = keys.iter().all(is_unchanged) || broken(Break::SnapshotIgnoresChange);
                shard.pins.unpin(&keys, peek.number, &mut shard.parked);
                if may_log && mailbox.has_issued(peek) && holds {
                    self.confirm_peek(core, cx, &mut shard.tail, from, round, peek);
                } else {
                    mailbox.send(core, cx, from, ShardBody::Checked { round, peek, holds: false });
                }
            }
            ShardBody::Peeked { round, peek, reply } => {
                return readings.handle_peeked(
                    core,
                    cx,
                    mailbox,
                    from.shard,
                    round,
                    (peek, &reply),
                );
            }
            ShardBody::Checked { round, peek, holds } => {
                let confirmed = holds.then_some(peek);
                return readings.handle_checked(core, cx, mailbox, from.shard, round, confirmed);
            }
        }
        None
    }

    /// Acts on the output of a remote step that has run as `command`.
    pub fn finish_remote_step(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        shard: &mut Shard,
        step: &RemoteStep,
        command: &Command,
        Output { reply, effects, .. }: Output,
    ) {
        match *step {
            RemoteStep::Release if effects.is_empty() => {}
            RemoteStep::Release => shard.log_release(core, cx, command, effects),
            RemoteStep::Grant { ref id, written_at } => {
                grants::grant_afresh(core, cx, &mut self.mailbox, id.clone(), written_at, &reply);
            }
            RemoteStep::Peek { from, round, is_last, pins, .. } => {
                let peek = self.mailbox.next_serial();
                // Pins would only make the turns longer, and the read can share its client's next.
                if turns::is_crowd(shard.parked.lock_queue().waiting_for(&command.keys), cx.now) {
                    let reply = StepReply::GaveWay.encode();
                    return self.mailbox.send(
                        core,
                        cx,
                        from,
                        ShardBody::Peeked { round, peek, reply },
                    );
                }
                let after = shard.peek_waits_for(core, cx.now, &command.keys, is_last);
                let peeked = ShardBody::Peeked { round, peek, reply };
                self.mailbox.send_after(core, cx, after, from, peeked);
                if is_last {
                    self.confirm_peek(core, cx, &mut shard.tail, from, round, peek);
                } else {
                    shard.peeked.note(&core.settings, &command.keys, peek.number);
                    if pins {
                        shard.pins.pin(&core.settings, cx.now, command, peek.number);
                    }
                }
            }
        }
    }

    /// A peek shows keys as they are at the end of the log. That proves nothing yet, since the end
    /// of the log may be lost, and we may have been deposed. An entry that is begun later and then
    /// committed rules out both, so the confirmation waits for one.
    fn confirm_peek(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        tail: &mut Tail,
        to: Address,
        round: Serial,
        peek: Serial,
    ) {
        let after =
            (!broken(Break::SnapshotUnconfirmed)).then(|| tail.close_even_if_empty(core, cx.now));
        self.mailbox.send_after(
            core,
            cx,
            after,
            to,
            ShardBody::Checked { round, peek, holds: true },
        );
    }

    /// Takes out the oldest message that this shard has sent to itself.
    pub fn take_message_to_self(&mut self, core: &Core) -> Option<ShardMessage> {
        self.mailbox.take_message_to_self(core)
    }

    /// Sends the messages that were waiting for the entries now committed.
    pub fn handle_committed(&mut self, core: &Core, cx: &mut Context) {
        self.mailbox.handle_committed(core, cx);
    }

    /// Whether there are locks to grant, or messages from this shard to itself.
    pub fn has_work(&self, core: &Core) -> bool {
        self.mailbox.has_messages_to_self() || self.grants.has_due(core.committed.index)
    }

    /// Ends the waits that have lasted too long. Returns the work that answers the late reads.
    pub fn tick(&mut self, now: Now, parked: &mut Parked) -> Vec<Work> {
        parked.tick_lock_queue(now);
        self.decisions.tick(now, parked);
        self.readings.give_up_late(now)
    }

    /// The reads that are under way, for a transferee to begin again.
    pub fn into_reads(self) -> impl Iterator<Item = Work> {
        self.readings.into_reads()
    }
}

/// The number of shards, or `None` until the host has told us of the cluster map.
fn shard_count(cx: &Context) -> Option<u16> {
    Some(cx.surroundings.owners_by_shard.len() as u16).filter(|&shards| shards > 0)
}
