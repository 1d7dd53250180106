//! Learns which lines have a plain command under way, since a transaction must stay behind it.
//!
//! Only a shard's sessions know that, and they are on another thread. So the coordinator asks, and
//! takes the line for busy until it hears otherwise. The question travels behind the commands that
//! it is about. Later commands of the line queue behind the job, so the answer stays true until one
//! of them is [passed on](super::passed_on), and then it asks again. Plain commands pay nothing.

use super::queue::JobId;
use super::{Context, Coordinator, Host};
use crate::ids::{Now, ShardId};
use crate::line::Line;
use crate::sabotage::{Break, broken};

/// Asks a shard's sessions whether a line [is busy](super::Sessions::is_busy).
#[derive(Clone, Copy, Debug)]
pub struct LineCheck {
    /// The line.
    pub line: Line,
    /// The new job that waits for the answer, if any.
    pub(super) job: Option<JobId>,
}

impl LineCheck {
    /// Whether it is to be answered only once the line is idle.
    pub fn waits(&self) -> bool {
        self.job.is_none()
    }
}

impl<T> Coordinator<T> {
    /// Whether a plain command of that line may be incomplete. It must be some job's line.
    pub(super) fn may_be_busy(&self, line: Line) -> bool {
        self.open_checks.contains_key(&line)
    }

    /// The job's lines for which `wanted` is true, each with its shard.
    pub(super) fn lines_of(
        &self,
        id: JobId,
        wanted: impl Fn(Line) -> bool,
    ) -> Vec<(ShardId, Line)> {
        let job = &self.queue[id];
        let keys = job.command.keys.iter();
        let lines = keys.map(|key| (key.shard(self.shards), Line::of(job.stream, key)));
        let mut lines: Vec<_> = lines.filter(|&(_, line)| wanted(line)).collect();
        lines.dedup();
        lines
    }

    pub(super) fn check(&mut self, cx: &mut Context<T>, shard: ShardId, check: LineCheck) {
        *self.open_checks.entry(check.line).or_default() += 1;
        cx.host.check(shard, check);
    }

    /// Asks about each line that a new job is the first in.
    pub(super) fn check_lines_of_new(&mut self, cx: &mut Context<T>, id: JobId) {
        self.note_uses(id, |coordinator, line| coordinator.may_be_busy(line));
        for (shard, line) in self.lines_of(id, |line| self.queue.first_in(line) == Some(id)) {
            self.queue[id].open_checks += 1;
            self.check(cx, shard, LineCheck { line, job: Some(id) });
        }
        if self.queue[id].open_checks == 0 {
            self.correct_homes(cx, id);
        }
    }

    /// Takes the answer to [`Host::check`].
    pub fn handle_check(
        &mut self,
        now: Now,
        shard: ShardId,
        LineCheck { line, job }: LineCheck,
        is_busy: bool,
        host: &mut dyn Host<T>,
    ) {
        let cx = &mut Context { now, host };
        if is_busy && !broken(Break::BusyLineIsNotWatched) {
            self.check(cx, shard, LineCheck { line, job: None });
        }
        let open = self.open_checks.get_mut(&line).expect("a check is answered once");
        *open -= 1;
        if *open == 0 {
            self.open_checks.remove(&line);
            self.woken.extend(self.queue.first_in(line));
        }
        if let Some(id) = job.filter(|&id| self.queue.get(id).is_some()) {
            if is_busy {
                self.note_uses(id, |_, other| other == line);
            }
            self.queue[id].open_checks -= 1;
            if self.queue[id].open_checks == 0 {
                self.woken.insert(id);
                self.correct_homes(cx, id);
            }
        }
        self.schedule(cx);
    }

    /// A plain command is a use of the job's key too. With that key at home, the others are locked
    /// while the command is under way.
    fn note_uses(&mut self, id: JobId, is_busy: impl Fn(&Self, Line) -> bool) {
        let job = &self.queue[id];
        for key in &job.command.keys {
            if is_busy(self, Line::of(job.stream, key)) {
                self.hot_keys.note(key);
            }
        }
    }
}
