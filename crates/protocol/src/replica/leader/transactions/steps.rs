//! What the leader does around a step of a transaction that a client has sent as a write.
//!
//! After the step has run, and before it is logged, it is *reviewed*: an early step that met a lock
//! waits in the lock queue, and one that took its locks may offer them. Once it is logged, the
//! *follow-up* tells the other shards.
//!
//! Waiting could deadlock. But in any circle of attempts that wait for one another, the youngest is
//! waiting for an older one, and an older one is waiting for it. So an attempt of which both are
//! true gives way. So does one that an older one waits for while any of its own locks is queued.

use onetrip_commands::Command;
use onetrip_commands::transaction::{AttemptId, Change, Heading, Step, StepReply};

use super::decisions::LOCK_TIMEOUTS;
use super::staging::{self, MAX_STAGED_BYTES};
use super::{Transactions, shard_count, turns};
use crate::ids::Index;
use crate::replica::leader::parked::{Address, Blocker, Parked, Rank, Write};
use crate::replica::leader::shard::{Output, Shard};
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};
use crate::shard_message::{LockNews, ShardBody};

/// What is to be sent once an early step has been logged.
pub struct FollowUp {
    id: AttemptId,
    logged: Logged,
}

enum Logged {
    Lock(LockNews),
    /// With the changes to write back, which are none unless it committed.
    Decision(Vec<Change>),
    Staged(Vec<Change>),
}

impl FollowUp {
    /// Whether the step was a decision, staged or not, rather than a lock.
    pub fn is_decision(&self) -> bool {
        !matches!(self.logged, Logged::Lock(_))
    }
}

impl Transactions {
    /// Looks at a write's output before it is logged. If the write is an early step, this may
    /// change the output, or have the step wait instead.
    pub fn review(
        &mut self,
        core: &Core,
        cx: &mut Context,
        shard: &mut Shard,
        write: &Write,
        output: &mut Output,
    ) -> Result<Option<FollowUp>, Blocker> {
        let (Some(heading), Some(shards)) =
            (Step::heading(&write.request.command), shard_count(cx))
        else {
            return Ok(None);
        };
        let (mut outcome, waits) =
            (StepReply::decode(&output.reply), Blocker::Shards(write.request.id));
        if write.completed.as_ref().is_some_and(Step::is_stage) {
            let Some(StepReply::Staged(_, commit)) =
                outcome.filter(|_| output.reply.len() <= MAX_STAGED_BYTES)
            else {
                self.decisions.forbid_staging(&heading.id);
                return Err(waits);
            };
            return Ok(Some(FollowUp {
                id: heading.id,
                logged: Logged::Staged(commit.write_back),
            }));
        }
        // An older step that needs several keys would never find them all free.
        if heading.is_early
            && let Some(StepReply::Granted(_)) = outcome
            && let Some(older) =
                shard.parked.lock_queue().oldest_before(&heading.id, &write.command().keys, cx.now)
        {
            let blocked = StepReply::Blocked(older.clone());
            (*output, outcome) = (Output::reply_only(blocked.encode()), Some(blocked));
        }
        if let Some(StepReply::Blocked(rival)) = &outcome
            && self.queue_behind(core, cx, &mut shard.parked, write, &heading, rival)
        {
            return Err(waits);
        }
        let logged = match outcome {
            _ if !heading.is_early => return Ok(None),
            // The attempt's own decision may have been staged, or may yet commit with the values
            // that it has. So the failure of another under its id must release nothing.
            _ if !heading.takes_locks
                && write.completed.is_none()
                && self.decisions.is_anothers(&heading.id, &write.request) =>
            {
                return Ok(None);
            }
            Some(StepReply::Granted(carried))
                if heading.may_offer && staging::are_idle(core, shard, &write.command().keys) =>
            {
                let receipt = self.offers.offer(core, shards, shard.tail.open_index(core), output);
                // A peek that sees the receipt takes the lock for given, which a holder may lack.
                if core.raft.has_holders() && !broken(Break::PeekIgnoresReceipts) {
                    shard.note_unwitnessed(core, receipt.key());
                }
                Logged::Lock(LockNews::Offered(carried, receipt))
            }
            Some(StepReply::Granted(carried)) => {
                // The client has no use for the values, which may yet change beneath the lock.
                output.reply = StepReply::Granted(Vec::new()).encode();
                Logged::Lock(LockNews::Granted(carried))
            }
            _ if heading.takes_locks => {
                // The attempt is over. Its claims would keep others out until its client had
                // released them.
                output.effects.clear();
                Logged::Lock(LockNews::Refused)
            }
            Some(StepReply::Committed(commit)) => Logged::Decision(commit.write_back),
            outcome => {
                let gives_way = match outcome {
                    Some(StepReply::Blocked(_)) => true,
                    Some(StepReply::Unassisted) => self.decisions.gives_way(&heading.id),
                    _ => false,
                };
                if gives_way {
                    *output = Output::reply_only(StepReply::GaveWay.encode());
                }
                Logged::Decision(Vec::new())
            }
        };
        Ok(Some(FollowUp { id: heading.id, logged }))
    }

    /// Puts a step that `rival` blocks in the lock queue. Returns false if it must not wait.
    fn queue_behind(
        &mut self,
        core: &Core,
        cx: &mut Context,
        parked: &mut Parked,
        write: &Write,
        heading: &Heading,
        rival: &AttemptId,
    ) -> bool {
        let (id, shards) = (&heading.id, shard_count(cx).expect("no step is reviewed without it"));
        let behind_older = rival.is_older_than(id);
        if !behind_older {
            self.mailbox.send(
                core,
                cx,
                Address::home_of(rival, shards),
                ShardBody::Wanted(rival.clone()),
            );
        }
        let rank = Rank { takes_locks: heading.takes_locks, age: id.age() };
        let wait_us = LOCK_TIMEOUTS * core.settings.election_timeout_us;
        let waits = heading.is_early
            && !(behind_older && self.decisions.is_wanted(id))
            && parked.has_room_to_spare(&core.settings, write.class)
            && parked.lock_queue().wait(
                (&rank, id),
                write.request.id,
                &write.command().keys,
                cx.now,
                wait_us,
            );
        if waits && heading.takes_locks {
            let body = ShardBody::Lock { id: id.clone(), news: LockNews::Queued { behind_older } };
            self.mailbox.send(core, cx, Address::home_of(id, shards), body);
        }
        waits
    }

    /// Tells the home of an early lock that it waits for pins here, so that the decision waits too.
    pub fn tell_of_wait(&mut self, core: &Core, cx: &mut Context, command: &Command) {
        if let (Some(Heading { id, takes_locks: true, .. }), Some(shards)) =
            (Step::heading(command), shard_count(cx))
        {
            let (home, news) =
                (Address::home_of(&id, shards), LockNews::Queued { behind_older: false });
            self.mailbox.send(core, cx, home, ShardBody::Lock { id, news });
        }
    }

    /// Tells the other shards of `step`, which has been logged in entry `index`.
    pub fn follow_up(
        &mut self,
        core: &Core,
        cx: &mut Context,
        parked: &mut Parked,
        step: &Command,
        index: Index,
        follow_up: FollowUp,
    ) {
        let Transactions { mailbox, decisions, grants, .. } = self;
        let rank = Rank { takes_locks: !follow_up.is_decision(), age: follow_up.id.age() };
        parked.lock_queue().remove(&rank);
        let FollowUp { id, logged } = follow_up;
        match logged {
            Logged::Lock(LockNews::Granted(carried)) => {
                // A write beneath the lock would make its turn longer by a commit.
                let is_firm = turns::has_missed_a_turn(&id, cx.now);
                grants.add(index, id, step, carried, is_firm)
            }
            Logged::Lock(news) => {
                let home = Address::home_of(&id, shard_count(cx).expect("it has been reviewed"));
                if let LockNews::Offered(_, receipt) = &news {
                    let (id, news) = (id.clone(), LockNews::Confirmed(receipt.clone()));
                    mailbox.send_after(core, cx, Some(index), home, ShardBody::Lock { id, news });
                }
                let news = match news {
                    LockNews::Offered(carried, receipt) if core.raft.has_holders() => {
                        LockNews::OfferedWithHolders(carried, receipt)
                    }
                    news => news,
                };
                mailbox.send(core, cx, home, ShardBody::Lock { id, news });
            }
            Logged::Decision(changes) => decisions.end(core, cx, mailbox, id, index, changes),
            Logged::Staged(changes) => decisions.stage(core, cx, mailbox, &id, index, changes),
        }
    }
}
