//! What a network thread does.
//!
//! On a quiet node each [`Reactor`] has a thread, which waits for its sockets. On a busy one a
//! thread serves several, and waits only for the [next round](onetrip_pacing::Pacer). A round first
//! writes what the workers made of the last one, and reads last, so that they get the freshest
//! input. Nobody has to wake the thread then, which spares senders a system call.

use std::task::Waker;
use std::time::{Duration, Instant};

use onetrip_pacing::{Member, Wait};

use crate::reactor::{Output, Reactor};

/// How often a thread looks at several quiet reactors, if the system has no thread for each.
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// Input arrives at any time, so a long gap between two looks holds up more of it. A gap counts as
/// one wait for each time that this fits in it.
const GAP_A_WAIT: Duration = Duration::from_micros(100);

pub fn run(reactors: &[Reactor], mut member: Member) {
    let pacer = &reactors[0].pacer;
    let (mut jobs, mut tasks) = (Vec::new(), Vec::new());
    let (mut began, mut looked, mut ended) = (Instant::now(), Instant::now(), Instant::now());
    member.set_packed(pacer.has_rounds());
    while member.take_jobs(&mut jobs) {
        let has_rounds = pacer.has_rounds();
        match jobs[..] {
            _ if has_rounds => pacer.begin_reading(began),
            [(only, _)] => reactors[only].wait_for_work(),
            _ => std::thread::sleep(LOOK_EVERY),
        }
        began = Instant::now();
        let (mut now, mut has_written, has_waited) = (began, false, !has_rounds && jobs.len() == 1);
        let mut on_each = |step: &mut dyn FnMut(&Reactor)| {
            for (job, took) in &mut jobs {
                step(&reactors[*job]);
                let before = std::mem::replace(&mut now, Instant::now());
                *took += now - before;
            }
            now
        };
        let mut write = |reactor: &Reactor, last| has_written |= reactor.write(last, &mut tasks);
        on_each(&mut |reactor| write(reactor, Output::Link));
        let mut written = on_each(&mut |reactor| write(reactor, Output::Replies));
        if !has_waited {
            // Replies take a while, and a worker or a sync that was late may have finished since.
            written = on_each(&mut |reactor| write(reactor, Output::Replies));
            on_each(&mut |reactor| (0..2).for_each(|_| reactor.pass()));
        }
        let gap = written - std::mem::replace(&mut looked, written);
        if has_rounds {
            pacer.end_reading(ended);
            let count = gap.div_duration_f32(GAP_A_WAIT).ceil() as u64;
            Wait::Socket.record_many((gap + (now - written)) / 2, count);
        }
        ended = now;
        pacer.count_round(has_written);
        if let (_, Some(load)) = member.end_round(now, &jobs) {
            pacer.review(load);
            member.set_packed(pacer.has_rounds());
            // A thread that went on waiting for its own sockets would miss those that it is given.
            if !has_rounds && pacer.has_rounds() {
                reactors.iter().for_each(|it| it.wake(Output::Link, Waker::noop().clone()));
            }
        }
    }
}
