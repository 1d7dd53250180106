//! Has a job do a command on a copy of the shard. It must answer as the command does without one.

use onetrip_commands::{Command, Executor, Outcome, Reply, Version};

use crate::{Shard, apply, count, fail};

pub fn compare(command: &Command, now_ms: u64, shard: &Shard) {
    if command.read_only || command.has_script() {
        return;
    }
    let (mut executor, mut allowed) = (Executor::default(), command.clone());
    let reply = |executor: &mut Executor, command: &Command, shard: &Shard| {
        let outcome = executor.execute(command, Version::default(), now_ms, shard);
        if let Outcome::Done { reply, .. } = outcome { Reply::decode(&reply) } else { Reply::Nil }
    };
    executor.prefer_jobs(true);
    allowed.allow_jobs();
    reply(&mut executor, &allowed, shard);
    if !executor.wants_job() {
        return;
    }
    let (mut job, mut copy) = (executor.job_for(&allowed), shard.clone());
    while !job.is_done() {
        let step = job.step(1 + now_ms as usize % 3_000, &copy);
        apply(&mut copy, step.effects);
    }
    let by_job = executor.finish_job(&job, |executor| reply(executor, &allowed, &copy));
    match reply(&mut executor, command, shard) {
        plain if plain == by_job => count("a job agrees"),
        plain if plain.is_error() && !by_job.is_error() => count("only a job can do it"),
        plain => fail("FAILED: a job differs", format_args!("{by_job:?} {plain:?} {command:?}")),
    }
}
