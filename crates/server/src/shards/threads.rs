//! The threads that run the workers, and a busy node's sockets too.
//!
//! In each [round](onetrip_pacing::Pacer) a thread reads, runs workers, and writes. It begins with
//! the jobs of its [seat](onetrip_pacing::Crew), and goes on to any that another thread has yet to
//! begin. So a thread that is late, or has a busy worker, holds up only the job in its hands.
//!
//! A worker that would make every round long is *set apart*: its thread leaves the rounds, and runs
//! only that worker until it has calmed down. Such threads leave a core for the rounds, so scripts
//! cannot starve the sockets by taking one thread's share on each of many.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_commands::interrupt_scripts;
use onetrip_pacing::{Crew, Effort, Member, Pacer, Round, Seat, Wait};
use onetrip_storage::Disk;
use onetrip_transport::{IoPool, Output};

use super::host::Host;
use super::shift::{Job, Shift};

/// There are this many workers for each thread that the node is meant to fill. When another node
/// fails, this one comes to lead twice as many shards, half of them with a cold cache and a
/// backlog, and it then needs whatever cores the machine has to spare.
pub const WORKERS_A_THREAD: usize = 2;
/// A worker stays apart until it has given no reason for this long.
const APART_FOR: Duration = Duration::from_secs(3);

pub fn start(host: &Arc<Host>) -> Arc<Crew> {
    let pool = host.endpoint.pool();
    let jobs = Vec::from_iter((0..host.inboxes.len()).map(|number| Job::new(host, number)));
    let (most_seats, host) = (jobs.len() + pool.threads().len(), host.clone());
    Crew::start(pool.pacer().clone(), most_seats, interrupt_scripts, move |member| {
        let (pool, shift) = (host.endpoint.pool(), Shift::new(&host, &jobs));
        Thread { member, shift, pool, pacer: pool.pacer(), disk: &host.disk }.run()
    })
    .expect("the system can start threads")
}

struct Thread<'a> {
    member: Member,
    shift: Shift<'a>,
    pool: &'a IoPool,
    pacer: &'a Pacer,
    disk: &'a Disk,
}

impl Thread<'_> {
    fn run(mut self) {
        let mut last = Round::default();
        while let Some(seat) = self.member.take_seat() {
            self.shift.note_seat(seat);
            match self.pacer.begin_round(last, self.pool.has_sockets_for(seat)) {
                Some(round) => {
                    self.take_part(round, seat);
                    last = round;
                }
                None => self.work_when_woken(seat),
            }
            if let Some(number) = self.shift.apart() {
                self.work_apart(number);
            }
        }
    }

    fn take_part(&mut self, round: Round, seat: Seat) {
        let Thread { member, shift, pool, pacer, disk } = self;
        member.begin();
        pool.read(round, seat);
        pacer.end_reading(round);

        let read = Instant::now();
        let mut is_behind = shift.work_in_round(member, Some(round), seat);
        Wait::Worker.record(read.elapsed());

        let mut has_written = false;
        if let Some(time_for_log) = pacer.end_work(round) {
            member.watched(|| disk.write_log_within(time_for_log));
            // What has waited for the sync, such as a follower's answer, then leaves in this round.
            if pacer.is_light() {
                is_behind = shift.work_in_round(member, None, seat);
                disk.wake_log();
            }
            has_written = pool.write(Output::Link, seat);
        }
        has_written |= pool.write(Output::Replies, seat);
        // A backlog must not hurry the rounds, or it would multiply the packets too.
        while is_behind && shift.apart().is_none() && pacer.is_in_time(round) {
            is_behind = shift.work_in_round(member, None, seat);
            disk.wake_log();
        }
        let effort = member.measure();
        shift.note_effort(effort);
        member.count(Effort { useful: effort.ran * u32::from(has_written), ..effort });
    }

    /// On a quiet node, each seat has workers of its own, and the listeners write for them.
    fn work_when_woken(&mut self, seat: Seat) {
        let (began, own) = (self.member.begin(), seat.own(self.shift.workers()));
        let (is_behind, effort) = self.work_outside_rounds(own.clone());
        self.member.count(effort);
        if !is_behind && self.shift.apart().is_none() {
            let (has_input, due_in) = self.shift.await_input(own, || self.member.has(seat));
            self.pacer.wait_for_work(began, has_input, due_in);
        }
    }

    fn work_apart(&mut self, number: usize) {
        self.member.leave_seat();
        while self.shift.calm_for() < APART_FOR && !self.member.is_stopping() {
            let began = self.member.begin();
            if let (false, _) = self.work_outside_rounds(number..number + 1) {
                let (has_input, due_in) = self.shift.await_input(number..number + 1, || true);
                self.pacer.wait_for_work(began, has_input, due_in);
            }
        }
        self.shift.give_back();
        self.member.leave_seat();
    }

    /// Says whether input was left behind.
    fn work_outside_rounds(&mut self, workers: Range<usize>) -> (bool, Effort) {
        let is_behind = self.shift.work_on(&self.member, workers);
        self.disk.wake_log();
        let effort = self.member.measure();
        Wait::Worker.record(effort.held);
        self.shift.note_effort(effort);
        (is_behind, effort)
    }
}
