//! One attempt at a batch of jobs: lock, then decide.

mod setbacks;

use std::collections::BTreeMap;

use onetrip_commands::Key;
use onetrip_commands::limits::TRANSACTION_BYTES;
use onetrip_commands::transaction::{self, AttemptId, Carried, Step, StepReply, Wanted};

use super::heat::HOT;
use super::queue::JobId;
use super::{Context, Coordinator, Purpose, Serial};
use crate::client::{Completion, Failure, Path};
use crate::ids::{Now, ShardId};
use crate::sabotage::{Break, broken};

pub struct Attempt {
    id: AttemptId,
    pub home: ShardId,
    /// In the order in which they run.
    pub jobs: Vec<JobId>,
    pub wanted: Wanted,
    /// By shard, the home included.
    parts: BTreeMap<ShardId, Part>,
    phase: Phase,
    /// Whether to ask the other shards if they have a better home.
    doubts_home: bool,
    began_us: u64,
    /// Whether its decision has been refused because one that it followed had not committed.
    was_out_of_turn: bool,
}

#[derive(Default)]
struct Part {
    keys: Vec<Key>,
    /// Once the keys are locked.
    carried: Option<Vec<Carried>>,
    /// Whether a step may have left locks or claims there.
    is_touched: bool,
    sent_us: u64,
    times_blocked: u32,
    /// Who blocked the last step, if that is to be acted on at the next tick.
    paused_by: Option<AttemptId>,
}

enum Phase {
    /// A lock is outstanding, or a blocked step is paused.
    Locking,
    /// It has its locks, and waits until the decisions that it must follow have been sent.
    Ready { since_us: u64 },
    /// Invariant: in this phase alone it may commit, so nothing is released until the answer comes.
    Deciding {
        /// The attempts whose decisions were made conditional on this one.
        followers: Vec<Serial>,
        /// One that it follows has failed, so it will too. Nothing more should follow it.
        is_doomed: bool,
    },
}

type Answer = Result<(StepReply, Path), Failure>;

impl Attempt {
    pub fn new(id: AttemptId, home: ShardId, home_heat: u32, now: Now) -> Attempt {
        Attempt {
            id,
            home,
            jobs: Vec::new(),
            wanted: Wanted::default(),
            parts: BTreeMap::new(),
            phase: Phase::Locking,
            doubts_home: home_heat < HOT,
            began_us: now.mono_us,
            was_out_of_turn: false,
        }
    }

    pub fn add_key(&mut self, shard: ShardId, key: Key) {
        self.parts.entry(shard).or_default().keys.push(key);
    }

    pub fn is_deciding(&self) -> bool {
        matches!(self.phase, Phase::Deciding { .. })
    }

    fn part(&mut self, shard: ShardId) -> &mut Part {
        self.parts.get_mut(&shard).expect("steps go only to the attempt's shards")
    }

    fn locked_parts(&self) -> impl Iterator<Item = (ShardId, &Part)> {
        self.parts.iter().filter(|(shard, _)| **shard != self.home).map(|(&shard, part)| (shard, part))
    }

    fn carried(&self) -> impl Iterator<Item = &Carried> {
        self.parts.values().flat_map(|part| part.carried.iter().flatten())
    }

    fn send_lock<T>(&mut self, cx: &mut Context<T>, serial: Serial, shard: ShardId) {
        let step =
            Step::Lock { id: self.id.clone(), wanted: self.wanted.clone(), spare_busy: self.doubts_home };
        let part = self.part(shard);
        (part.is_touched, part.sent_us) = (true, cx.now.mono_us);
        cx.send(Purpose::Attempt(serial), shard, step.on(part.keys.clone(), cx.now.wall_ms));
    }
}

impl<T> Coordinator<T> {
    fn attempt(&mut self, serial: Serial) -> &mut Attempt {
        self.attempts.get_mut(&serial).expect("the attempt is under way")
    }

    pub(super) fn begin(&mut self, cx: &mut Context<T>, serial: Serial, mut attempt: Attempt) {
        for shard in attempt.locked_parts().map(|(shard, _)| shard).collect::<Vec<_>>() {
            attempt.send_lock(cx, serial, shard);
        }
        self.attempts.insert(serial, attempt);
        self.proceed_if_locked(cx, serial);
    }

    fn proceed_if_locked(&mut self, cx: &mut Context<T>, serial: Serial) {
        let attempt = self.attempt(serial);
        if attempt.locked_parts().any(|(_, part)| part.carried.is_none()) {
            return;
        }
        if attempt.carried().map(Carried::size).sum::<usize>() > TRANSACTION_BYTES {
            return self.split_or_refuse(cx, serial);
        }
        attempt.phase = Phase::Ready { since_us: cx.now.mono_us };
        self.try_decide(cx, serial);
    }

    pub(super) fn try_decide(&mut self, cx: &mut Context<T>, serial: Serial) {
        let Some(leaders) = self.decisions_to_follow(serial) else { return };
        // A job may start behind a plain command, and one that was ahead of it may since have left as one.
        if self.attempts[&serial].jobs.iter().any(|&job| self.keys_behind_plain(cx, job).next().is_some()) {
            return;
        }
        let mut after = Vec::new();
        for leader in leaders {
            let leader = self.attempt(leader);
            if let Phase::Deciding { followers, .. } = &mut leader.phase {
                followers.push(serial);
            }
            after.extend((!broken(Break::DecideOutOfTurn)).then(|| leader.id.clone()));
        }
        let attempt = self.attempts.get_mut(&serial).expect("the attempt is under way");
        let (id, home) = (attempt.id.clone(), attempt.home);
        let mut keys = attempt.part(home).keys.clone();
        keys.extend(after.iter().chain([&id]).map(|id| id.key().clone()));
        let requests = attempt.jobs.iter().map(|&job| self.queue[job].command.clone()).collect();
        let carried = attempt.carried().cloned().collect();
        let step = Step::Decide { id, after, requests, carried };
        cx.send(Purpose::Attempt(serial), home, step.on(keys, cx.now.wall_ms));
        attempt.part(home).sent_us = cx.now.mono_us;
        attempt.phase = Phase::Deciding { followers: Vec::new(), is_doomed: false };
        self.stirred.extend(attempt.jobs.iter().flat_map(|&job| self.queue.successors(job)));
    }

    /// `None` unless the attempt is ready, and each unfinished job ahead of its own is being decided.
    fn decisions_to_follow(&self, serial: Serial) -> Option<Vec<Serial>> {
        let attempt = &self.attempts[&serial];
        let Phase::Ready { .. } = attempt.phase else { return None };
        let mut leaders = Vec::new();
        for (_, earlier) in attempt.jobs.iter().flat_map(|&job| self.queue.predecessors(job)) {
            let leader = self.queue[earlier].attempt?;
            let Attempt { home, phase, .. } = &self.attempts[&leader];
            match phase {
                _ if leader == serial || leaders.contains(&leader) => {}
                Phase::Deciding { is_doomed: false, .. } if *home == attempt.home => leaders.push(leader),
                _ => return None,
            }
        }
        Some(leaders)
    }

    pub(super) fn handle_step(
        &mut self,
        cx: &mut Context<T>,
        serial: Serial,
        shard: ShardId,
        answer: Answer,
    ) {
        match self.attempts.get(&serial) {
            Some(attempt) if attempt.home == shard => self.handle_decision(cx, serial, answer),
            Some(_) => self.handle_lock(cx, serial, shard, answer),
            // It was withdrawn, and a release has followed this lock.
            None => {}
        }
    }

    fn handle_lock(&mut self, cx: &mut Context<T>, serial: Serial, shard: ShardId, answer: Answer) {
        let part = self.attempt(serial).part(shard);
        match answer.map(|(reply, _)| reply) {
            Ok(StepReply::Granted(carried)) => {
                part.carried = Some(carried);
                self.proceed_if_locked(cx, serial);
            }
            Ok(StepReply::Blocked(rival)) => self.handle_blocked(cx, serial, shard, rival),
            Ok(StepReply::Busy(key)) => {
                self.heat.note_busy(&key);
                self.withdraw(cx, serial);
            }
            Ok(_) => self.split_or_refuse(cx, serial),
            Err(failure) => {
                part.is_touched = part.times_blocked > 0 || matches!(failure, Failure::Unknown(_));
                // Whatever became of the lock, no decision was sent.
                let (Failure::TryAgain(why) | Failure::Unknown(why)) = failure;
                for job in self.release(cx, serial) {
                    self.finish(cx, job, Err(Failure::TryAgain(why)));
                }
            }
        }
    }

    fn handle_decision(&mut self, cx: &mut Context<T>, serial: Serial, answer: Answer) {
        let attempt = self.attempt(serial);
        let home = attempt.home;
        let Phase::Deciding { followers, .. } = std::mem::replace(&mut attempt.phase, Phase::Locking) else {
            unreachable!("only a decision goes to the home shard")
        };
        if !matches!(&answer, Ok((StepReply::Committed { replies, .. }, _)) if replies.len() == attempt.jobs.len())
        {
            self.doom(followers);
        }
        match answer {
            Ok((StepReply::Committed { replies, missing, write_back }, path)) => {
                let attempt = self.dissolve(serial);
                // Before anyone is answered, so that what they send next is behind it.
                self.cleanup.complete(cx, attempt.id, write_back);
                let (ran, rest) = attempt.jobs.split_at(replies.len().min(attempt.jobs.len()));
                for (&job, reply) in ran.iter().zip(replies) {
                    self.finish(cx, job, Ok(Completion { reply, path }));
                }
                match (rest, missing) {
                    ([job, later @ ..], Some(missing)) if !self.widen(*job, &missing) => {
                        self.refuse(cx, *job, &transaction::too_large());
                        self.requeue(cx, later);
                    }
                    _ => self.requeue(cx, rest),
                }
            }
            Ok((StepReply::Blocked(rival), _)) => {
                self.attempt(serial).part(home).is_touched = true;
                self.handle_blocked(cx, serial, home, rival);
            }
            Ok((StepReply::OutOfTurn, _)) => self.handle_out_of_turn(cx, serial),
            Ok((StepReply::TooLarge, _)) => self.split_or_refuse(cx, serial),
            Ok((StepReply::TooOld { horizon_ms }, _)) => {
                self.earliest_birth_ms = self.earliest_birth_ms.max(horizon_ms + 1);
                self.withdraw(cx, serial);
            }
            Ok((reply, _)) => {
                if reply == StepReply::Aborted {
                    // Our one decision has been answered, so the record that forbade it has done its work.
                    self.cleanup.forget(self.attempts[&serial].id.clone());
                }
                self.withdraw(cx, serial);
            }
            Err(failure) => {
                let jobs = match failure {
                    Failure::TryAgain(_) => self.release(cx, serial),
                    // It may have committed, so its locks are left to a patrol.
                    Failure::Unknown(_) => self.dissolve(serial).jobs,
                };
                jobs.into_iter().for_each(|job| self.finish(cx, job, Err(failure)));
            }
        }
    }
}
