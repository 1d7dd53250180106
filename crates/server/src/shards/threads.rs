//! The threads that run the workers.
//!
//! A thread runs several workers in turn, and there are only as many as the load needs: see
//! [`Crew`]. The [pacer](onetrip_pacing::Pacer) says when they work.
//!
//! A worker often has only a request or two in a round. So a thread takes all its workers through
//! each part of the round together, and hands the dispatcher, each link and the log one batch.

use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_commands::Executor;
use onetrip_pacing::{Crew, Member, Wait};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::host::Host;
use super::round::ThreadState;
use super::worker::Worker;
use super::worker_time::WorkerTime;

/// There are this many workers for each thread that the node is meant to fill. When another node
/// fails, this one comes to lead twice as many shards, half of them with a cold cache and a
/// backlog, and it then needs whatever cores the machine has to spare.
pub const WORKERS_A_THREAD: usize = 2;
/// A worker's round takes at least this long if it runs a costly request.
const COSTLY_FROM: Duration = Duration::from_millis(1);
/// In a longer round than this, the first workers' output does not wait for the last.
const DISPATCH_EVERY: Duration = Duration::from_millis(1);

/// A worker that a thread has for one round, and the time that it has taken.
type Held<'a> = (MutexGuard<'a, Worker>, Duration);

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

fn run(host: &Arc<Host>, workers: &[Mutex<Worker>], mut member: Member) {
    let pacer = host.endpoint.pool().pacer();
    let executor =
        Executor::paced().sampled_into(host.activity.clone()).heeding(host.awaited.clone());
    let mut thread = ThreadState::new(host.clone(), executor);
    let (mut jobs, mut held, mut began) = (Vec::new(), Vec::<Held>::new(), Instant::now());
    while member.take_jobs(&mut jobs) {
        let called = pacer.begin_work().filter(|&called| called > began);
        began = Instant::now();
        // A worker's last thread may still have it, and may be stuck.
        held.extend(jobs.iter().filter_map(|&(job, took)| Some((workers[job].try_lock()?, took))));
        let lacks_a_worker = held.len() < jobs.len();
        let (has_more, now) = run_round(host, &mut thread, &mut held, began);
        jobs.clear();
        jobs.extend(held.iter().map(|(worker, took)| (worker.number, *took)));
        // Costly requests get only a share of a thread, so they would never fill this one.
        if let Some(&(slowest, took)) = jobs.iter().max_by_key(|(_, took)| took)
            && took > COSTLY_FROM
            && !(thread.executor.has_time_for_heavy() && thread.executor.has_time_for_long())
        {
            member.set_apart(slowest);
        }
        pacer.end_work();
        thread.executor.end_round();
        Wait::Worker.record(now - called.unwrap_or(began));

        let (ran, _) = member.end_round(now, &jobs);
        let on_core = ran.div_duration_f32(now - began).min(1.0);
        let is_log_behind = host.disk.is_log_behind();
        let (mut has_input, mut due_us) = (false, u64::MAX);
        for (mut worker, busy) in held.drain(..) {
            let running = busy.mul_f32(on_core);
            worker.time_spent = worker.time_spent + WorkerTime { busy, running };
            // Under the lock, or a thread that has lost the worker could take its next wake-up.
            if !has_input && member.has(worker.number) {
                has_input = !worker.awaits_input(is_log_behind);
            }
            due_us = due_us.min(worker.due_us());
        }
        let due_in = Duration::from_micros(due_us).saturating_sub(host.clock.started().elapsed());
        if !has_more && !due_in.is_zero() {
            let due_in = if lacks_a_worker { due_in.min(COSTLY_FROM) } else { due_in };
            pacer.wait_for_work(began, has_input, due_in);
        }
    }
}

/// Says whether input was left behind, and when the round ended.
fn run_round(
    host: &Host,
    thread: &mut ThreadState,
    held: &mut [Held],
    began: Instant,
) -> (bool, Instant) {
    let mut now = began;
    let mut charge = |took: &mut Duration| {
        let before = std::mem::replace(&mut now, Instant::now());
        *took += now - before;
        now
    };
    let (is_log_behind, mut has_more) = (host.disk.is_log_behind(), false);
    let mut sessions = SmallVec::<[_; 16]>::new();
    for (worker, _) in &mut *held {
        let (locked, is_behind) = worker.take_input(host, is_log_behind);
        sessions.push(locked);
        has_more |= is_behind;
    }
    let (time, mut shared) = (host.clock.time(), Duration::ZERO);
    charge(&mut shared);
    for ((worker, took), sessions) in held.iter_mut().zip(&mut sessions) {
        sessions.last_round_us = time.now.mono_us;
        worker.run_sessions(thread, sessions, time);
        charge(took);
    }
    thread.hand_over_outcomes(time);
    drop(sessions);
    // A replica may wait for the disk, and the sessions' messages must not.
    thread.dispatch();

    let mut dispatched = charge(&mut shared);
    for (worker, took) in &mut *held {
        if worker.has_work_for_replicas(time.now.mono_us) {
            worker.run_replicas(thread);
            if charge(took) > dispatched + DISPATCH_EVERY {
                thread.dispatch();
                dispatched = charge(took);
            }
        }
    }
    thread.dispatch();
    let ended = charge(&mut shared);
    let each = shared / held.len().max(1) as u32;
    held.iter_mut().for_each(|(_, took)| *took += each);
    (has_more, ended)
}
