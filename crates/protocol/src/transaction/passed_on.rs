//! Commands within one shard that have waited here, and have since gone to their [`Sessions`].
//!
//! A session counts a command's time from when it gets it. So the caller's token stays here, or a
//! command that had waited for most of the timeout would get all of it again.
//!
//! [`Sessions`]: super::Sessions

use onetrip_commands::Command;

use super::queue::JobId;
use super::{Context, Coordinator, Host, LineCheck, Purpose, Ticket, Token};
use crate::client::{Completion, Failure};
use crate::deadline::is_ahead;
use crate::ids::{Now, ShardId};
use crate::sabotage::{Break, broken};

/// A caller that waits for such a command.
pub struct PassedOn<T> {
    token: T,
    born_us: u64,
    deadline_us: u64,
    read_only: bool,
    /// The chain that waits for it.
    chain: Option<JobId>,
}

impl<T> Coordinator<T> {
    /// Sends a command that has no keys to `shard`. Its time counts from `taken_us`, which is when
    /// the client got it.
    pub fn submit_to_shard(
        &mut self,
        now: Now,
        taken_us: u64,
        (shard, stream): (ShardId, u64),
        command: Command,
        token: T,
        host: &mut dyn Host<T>,
    ) {
        assert!(command.keys.is_empty(), "it has nothing to stay behind");
        let id = self.queue.push(Now { mono_us: taken_us, ..now }, None, stream, command, token);
        self.pass_on(&mut Context { now, host }, id, shard);
    }

    /// Takes a waiting job out of the queue, and sends it as a plain command.
    pub(super) fn pass_on(&mut self, cx: &mut Context<T>, id: JobId, shard: ShardId) {
        self.queue.wake_neighbours(id, &mut self.woken);
        let followed = self.lines_of(id, |line| self.queue.goes_on_after(line, id));
        let job = self.queue.remove(id);
        let token = job.token.expect("a waiting job is unanswered");
        let (born_us, read_only) = (job.born.mono_us, job.command.read_only);
        let (deadline_us, chain) = (job.deadline_us, job.chained.map(|it| it.chain));
        chain.inspect(|&chain| self.chains.note_passed_on(chain, id));
        self.passed_on.insert(id, PassedOn { token, born_us, deadline_us, read_only, chain });
        let ticket = Ticket { purpose: Purpose::Plain(id), shard };
        cx.host.submit(shard, job.stream, (job.command, job.deadline_us), Token::Step(ticket));
        for (shard, line) in followed.into_iter().filter(|_| !broken(Break::PassedOnIsNotWatched)) {
            self.check(cx, shard, LineCheck { line, job: None });
        }
    }

    /// Answers the callers of those that arrived by that time. Their sessions go on with them.
    pub(super) fn give_up_on_passed_on(&mut self, cx: &mut Context<T>, born_by_us: u64) {
        while let Some(oldest) = self.passed_on.first_entry()
            && oldest.get().born_us <= born_by_us
            && !is_ahead(oldest.get().deadline_us, cx.now)
        {
            let (id, it) = oldest.remove_entry();
            let failure = if it.read_only { Failure::READ_TIMED_OUT } else { Failure::timed_out() };
            self.finish_passed_on(cx, id, it, Err(failure));
        }
    }

    pub(super) fn finish_passed_on(
        &mut self,
        cx: &mut Context<T>,
        id: JobId,
        PassedOn { token, chain, read_only, .. }: PassedOn<T>,
        result: Result<Completion, Failure>,
    ) {
        chain.inspect(|&chain| self.note_end_in_chain(chain, (id, read_only), &result));
        cx.host.finish(token, result);
    }
}
