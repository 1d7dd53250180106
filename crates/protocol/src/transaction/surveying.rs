//! Sends the reads of a job's [`Survey`](onetrip_commands::transaction::Survey). The job goes on
//! trying meanwhile, and does without whatever fails.

use onetrip_commands::transaction::Wanted;
use onetrip_commands::{Command, Moment};

use super::queue::{Job, JobId};
use super::{Context, Coordinator, Purpose};
use crate::client::{Completion, Failure};
use crate::ids::Now;

fn moment(now: Now) -> Moment {
    Moment { now_ms: now.wall_ms, seed: 0 }
}

impl<T> Coordinator<T> {
    /// Call when a try has lacked something. `wanted` picks what tries of its kind carry.
    pub(super) fn survey(
        &mut self,
        cx: &mut Context<T>,
        id: JobId,
        wanted: fn(&Job<T>) -> &Wanted,
    ) {
        let job = &mut self.queue[id];
        let mut survey = std::mem::take(&mut job.survey);
        let reads = survey.after_try(wanted(job), moment(cx.now));
        job.survey = survey;
        reads.into_iter().for_each(|(number, read)| self.send_survey(cx, (id, number), read));
    }

    pub(super) fn handle_survey(
        &mut self,
        cx: &mut Context<T>,
        (id, number): (JobId, u8),
        result: Result<Completion, Failure>,
    ) {
        if let (Some(job), Ok(Completion { reply, .. })) = (self.queue.get_mut(id), result)
            && let Some(read) = job.survey.handle(number, &reply, moment(cx.now))
        {
            self.send_survey(cx, (id, number), read);
        }
    }

    fn send_survey(&self, cx: &mut Context<T>, (id, number): (JobId, u8), read: Command) {
        let shard = read.keys[0].shard(self.shards);
        cx.send_in(self.stream_for(&[id]), Purpose::Survey(id, number), shard, read);
    }
}
