//! The threads that run the workers.
//!
//! A thread runs several workers in turn, and there are only as many as the load needs: see
//! [`Crew`]. The [pacer](onetrip_pacing::Pacer) says when they work.

use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_commands::Executor;
use onetrip_pacing::{Crew, Member, Wait};
use parking_lot::Mutex;

use super::host::Host;
use super::worker::Worker;
use super::worker_time::WorkerTime;

/// There are this many workers for each thread that the node is meant to fill. When another node
/// fails, this one comes to lead twice as many shards, half of them with a cold cache and a
/// backlog, and it then needs whatever cores the machine has to spare.
pub const WORKERS_A_THREAD: usize = 2;
/// A worker's round takes at least this long if it runs a costly request.
const COSTLY_FROM: Duration = Duration::from_millis(1);

pub fn start(host: &Arc<Host>) -> Arc<Crew> {
    let disk = Arc::downgrade(&host.disk);
    host.endpoint
        .pool()
        .pacer()
        .set_log(move || disk.upgrade().iter().for_each(|it| it.wake_log()));
    let count = host.inboxes.len();
    let workers = Vec::from_iter((0..count).map(|it| Mutex::new(Worker::new(host.clone(), it))));
    let host = host.clone();
    Crew::start("shard", count, move |member| run(&host, &workers, member))
        .expect("the system can start threads")
}

fn run(host: &Host, workers: &[Mutex<Worker>], mut member: Member) {
    let (pacer, mut executor) =
        (host.endpoint.pool().pacer(), Executor::paced().sampled_into(host.activity.clone()));
    let (mut jobs, mut began) = (Vec::new(), Instant::now());
    while member.take_jobs(&mut jobs) {
        let called = pacer.begin_work().filter(|&called| called > began);
        began = Instant::now();
        let (mut has_more, mut now) = (false, began);
        for (job, took) in &mut jobs {
            has_more |= workers[*job].lock().work(&mut executor);
            let before = std::mem::replace(&mut now, Instant::now());
            *took = now - before;
        }
        // Costly requests get only a share of a thread, so they would never fill this one.
        if let Some(&(slowest, took)) = jobs.iter().max_by_key(|(_, took)| took)
            && took > COSTLY_FROM
            && !(executor.has_time_for_heavy() && executor.has_time_for_long())
        {
            member.set_apart(slowest);
        }
        pacer.end_work();
        executor.end_round();
        Wait::Worker.record(now - called.unwrap_or(began));

        let (ran, _) = member.end_round(now, &jobs);
        let on_core = ran.div_duration_f32(now - began).min(1.0);
        let (mut has_input, mut due_us) = (false, u64::MAX);
        for &(job, busy) in &jobs {
            let mut worker = workers[job].lock();
            let running = busy.mul_f32(on_core);
            worker.time_spent = worker.time_spent + WorkerTime { busy, running };
            // Under the lock, or a thread that has lost the worker could take its next wake-up.
            if member.has(job) {
                has_input |= !worker.awaits_input();
            }
            due_us = due_us.min(worker.due_us());
        }
        if !has_more {
            let due = host.clock.started() + Duration::from_micros(due_us);
            pacer.wait_for_work(began, has_input, due.saturating_duration_since(now));
        }
    }
}
