//! The leader's part in a [job](onetrip_commands::job), which builds a large value in small steps.
//!
//! The job's write stays parked while the steps are logged between other requests. It then runs as
//! any long write does, so its deadline, its ONCE token and its watches are judged at that moment.
//! A successor knows nothing of the job, and begins another when the write is sent again.
//!
//! One rule makes this right: **a job is dropped as soon as one of its keys changes**. Other writes
//! on those keys are held back, but only so that the job gets to its end.

use std::collections::VecDeque;

use onetrip_commands::job::Job;
use onetrip_commands::transaction::{AttemptName, Step};
use onetrip_commands::{Command, Key};

use super::Shard;
use crate::causes;
use crate::ids::{Index, RequestId};
use crate::message::Request;
use crate::replica::leader::parked::Blocker;
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};
use crate::spare::NO_ROOM_FOR_A_JOB;

/// The time from the start of one step to the start of the next.
const STEP_GAP_US: u64 = 1_000;
/// An unfinished job is dropped this long before its deadline. Its caller stops waiting at the
/// deadline, and believes the refusal only once it is committed.
const REFUSAL_US: u64 = 500_000;

/// The one job that a shard has under way.
pub struct RunningJob {
    pub job: Job,
    /// The write that it is for.
    pub writer: RequestId,
    /// That of the steps' changes in the feed, and of the write's.
    name: AttemptName,
    pub step_at_us: u64,
    /// The entries of its steps that are not committed, each with the step's size in bytes.
    uncommitted: VecDeque<(Index, usize)>,
}

impl RunningJob {
    /// Whether the job depends on `key`.
    pub fn has(&self, key: &Key) -> bool {
        self.job.keys().binary_search(key).is_ok()
    }
}

impl Shard {
    /// Begins `job` unless another is under way, and says what its write must wait for.
    pub fn begin_job(
        &mut self,
        cx: &Context,
        job: Job,
        writer: RequestId,
        command: &Command,
    ) -> Blocker {
        if self.job.is_some() {
            return Blocker::OtherJob;
        }
        let (step_at_us, uncommitted) = (cx.now.mono_us, VecDeque::new());
        let name = causes::name_of(writer, command);
        self.job = Some(Box::new(RunningJob { job, writer, name, step_at_us, uncommitted }));
        Blocker::OwnJob
    }

    /// The name that the write's changes share with others, if it has one. Ask before noting them,
    /// since that ends its job.
    pub fn name_of_changes(&self, request: &Request) -> Option<AttemptName> {
        match self.job.as_ref().filter(|it| it.writer == request.id) {
            Some(running) => Some(running.name),
            None => Step::attempt_name(&request.command),
        }
    }

    /// Drops the job, and lets all that waited for it run again.
    pub fn drop_job(&mut self) {
        if self.job.take().is_some() {
            self.parked.wake(&Blocker::OtherJob);
            self.parked.wake(&Blocker::OwnJob);
        }
    }

    /// Drops the job if `key`, which has changed, is one of its own.
    pub(super) fn drop_job_of(&mut self, key: &Key) {
        if self.job.as_ref().is_some_and(|it| it.has(key)) && !broken(Break::JobOutlivesChange) {
            self.drop_job();
        }
    }

    /// Whether a cursor of the feed that began here would miss a part of the job's result.
    pub fn is_within_job(&self) -> bool {
        self.job.as_ref().is_some_and(|it| it.job.has_staged())
    }

    /// The keys whose staged cells the sweep must spare.
    pub fn keys_of_job(&self) -> &[Key] {
        let running = self.job.as_ref().filter(|_| !broken(Break::SweepTakesStaged));
        running.map_or(&[], |it| it.job.keys())
    }

    /// Takes the job's next step, if that is due and the log has room to spare.
    pub fn advance_job(&mut self, core: &mut Core, cx: &mut Context, is_serving: bool) {
        let now = cx.now;
        let Some(running) = self.job.as_mut().filter(|it| it.step_at_us <= now.mono_us) else {
            return;
        };
        let mut soon = core.deadline_clock(now);
        if !running.job.is_done() {
            soon.ms += REFUSAL_US.min(core.settings.request_timeout_us / 4) / 1000;
        }
        if self.parked.deadline_of(running.writer).is_none_or(|it| it.is_overdue(soon)) {
            self.parked.note_refusal(running.writer, crate::deadline::REFUSAL);
            return self.drop_job();
        }
        if cx.surroundings.full_disks.is_some() && !running.job.is_done() {
            self.parked.note_refusal(running.writer, NO_ROOM_FOR_A_JOB);
            return self.drop_job();
        }
        running.step_at_us = now.mono_us + STEP_GAP_US;
        running.uncommitted.retain(|&(index, _)| index > core.committed.index);
        // Other writes' entries must find room, both in the tail and on the way to the followers.
        let in_flight: usize = running.uncommitted.iter().map(|&(_, bytes)| bytes).sum();
        let has_room = self.tail.has_slack(core, now)
            && self.tail.bytes(core) <= core.settings.tail_bytes / 2
            && in_flight <= core.settings.in_flight_bytes / 4 * 3;
        if !is_serving || !has_room || running.job.is_done() {
            return;
        }
        // It is set aside meanwhile, since its own change of a header must not end it.
        let mut running = self.job.take().expect("it is due");
        cx.store.allow_disk_reads(true);
        let step = running.job.step(core.settings.bounds.job_step_cells, &self.tail.over(cx.store));
        if !step.effects.is_empty() {
            let (index, before) = (self.tail.open_index(core), self.tail.bytes(core));
            self.log_part(core, cx, step.rewritten.as_slice(), step.effects, Some(running.name));
            self.tail.close_by(core, now, 0);
            running.uncommitted.push_back((index, self.tail.bytes(core).saturating_sub(before)));
        }
        if running.job.is_done() {
            self.parked.wake(&Blocker::OwnJob);
        }
        self.job = Some(running);
    }
}
