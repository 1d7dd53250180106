//! Threads that share a row of desks, and are only as many as the work needs.
//!
//! A wake-up costs as much as several requests do. While there is little work, each thread *waits* at its
//! own desk and answers at once. With more, the threads make *rounds*: once a slot each visits its share of
//! the desks and finds a batch at each. A [`Foreman`] then sends home the threads that are not needed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::foreman::{self, Foreman, Look};
use crate::seat::Seat;

/// Rounds begin once this many wake-ups have come at more than one in two slots.
const WAKE_UPS_JUDGED: u32 = 32;

/// Work that one thread at a time can do.
pub trait Desk: Send + 'static {
    /// What each thread brings, and can't pass to another.
    type Tools;

    fn tools() -> Self::Tools;

    /// Waits for work, and does it.
    fn wait(&mut self, tools: &mut Self::Tools);

    /// Does what is waiting, if anything.
    fn visit(&mut self, tools: &mut Self::Tools) -> Visit;

    /// Whether to visit once more at the end of a round, for what the other desks have passed on.
    fn has_been_handed_work(&self) -> bool {
        false
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Visit {
    Idle,
    Worked,
    /// Work was left, so the next round starts at once.
    Behind,
}

pub struct Crew {
    roster: Arc<Roster>,
    threads: Vec<JoinHandle<()>>,
}

struct Roster {
    slot: Box<dyn Fn() -> Duration + Send + Sync>,
    /// How many threads make rounds. With none, they all wait.
    on_rounds: AtomicUsize,
    stopping: AtomicBool,
    /// For those who sleep until one of the above changes.
    change: (Mutex<()>, Condvar),
    /// By thread, since the foreman last looked.
    tallies: Vec<Tally>,
}

#[derive(Default)]
#[repr(align(128))]
struct Tally {
    rested_ns: AtomicU64,
    rounds_with_work: AtomicU64,
}

impl Crew {
    /// One thread for each desk. `slot` gives the present length of one; at zero they always wait.
    pub fn start<D: Desk>(
        name: &str,
        desks: Vec<D>,
        slot: impl Fn() -> Duration + Send + Sync + 'static,
    ) -> io::Result<Crew> {
        let roster = Arc::new(Roster {
            slot: Box::new(slot),
            on_rounds: AtomicUsize::new(0),
            stopping: AtomicBool::new(false),
            change: Default::default(),
            tallies: desks.iter().map(|_| Tally::default()).collect(),
        });
        let desks: Arc<[Mutex<D>]> = desks.into_iter().map(Mutex::new).collect();
        let mut threads = Vec::new();
        for number in 0..desks.len() {
            let (roster, desks) = (roster.clone(), desks.clone());
            // Scripts recurse on the thread's own stack.
            let builder = thread::Builder::new().name(format!("{name}-{number}")).stack_size(8 << 20);
            threads.push(builder.spawn(move || roster.work(number, &desks))?);
        }
        let watched = roster.clone();
        threads.push(thread::Builder::new().name("foreman".into()).spawn(move || watched.supervise())?);
        Ok(Crew { roster, threads })
    }

    /// Blocks until each thread's present wait or round is over.
    pub fn stop(self) {
        self.roster.stopping.store(true, Relaxed);
        self.roster.set_on_rounds(0);
        self.threads.into_iter().for_each(|thread| thread.join().expect("a panic ends the process"));
    }
}

impl Roster {
    fn work<D: Desk>(&self, number: usize, desks: &[Mutex<D>]) {
        crate::prefer_short_turns();
        let (mut tools, mut seat) = (D::tools(), Seat::of_this_thread());
        let (mut wake_ups, mut counted_since) = (0, Instant::now());
        while !self.stopping.load(Relaxed) {
            match self.on_rounds.load(Relaxed) {
                0 => {
                    seat.leave();
                    desks[number].lock().wait(&mut tools);
                    wake_ups += 1;
                    if wake_ups == WAKE_UPS_JUDGED {
                        if counted_since.elapsed() < (self.slot)() * WAKE_UPS_JUDGED * 2 {
                            self.set_on_rounds(desks.len());
                        }
                        (wake_ups, counted_since) = (0, Instant::now());
                    }
                }
                hands if number < hands => {
                    seat.keep(Instant::now());
                    self.make_round(&self.tallies[number], desks[number..].iter().step_by(hands), &mut tools);
                }
                _ => {
                    seat.leave();
                    self.sleep_while(|hands| (1..=number).contains(&hands));
                }
            }
        }
    }

    /// A desk that is taken has its own thread still waiting at it, or one that has not seen the last change.
    fn make_round<'a, D: Desk>(
        &self,
        tally: &Tally,
        desks: impl Iterator<Item = &'a Mutex<D>> + Clone,
        tools: &mut D::Tools,
    ) {
        let began = Instant::now();
        let mut most = Visit::Idle;
        for mut desk in desks.clone().filter_map(Mutex::try_lock) {
            most = most.max(desk.visit(tools));
        }
        for mut desk in desks.filter_map(Mutex::try_lock).filter(|desk| desk.has_been_handed_work()) {
            most = most.max(desk.visit(tools));
        }
        tally.rounds_with_work.fetch_add(u64::from(most != Visit::Idle), Relaxed);
        if most != Visit::Behind {
            let ended = Instant::now();
            thread::sleep((self.slot)().saturating_sub(ended - began));
            tally.rested_ns.fetch_add(ended.elapsed().as_nanos() as u64, Relaxed);
        }
    }

    fn supervise(&self) {
        while !self.stopping.load(Relaxed) {
            self.sleep_while(|hands| hands == 0);
            let mut foreman = Foreman::new(self.tallies.len());
            self.look(Duration::MAX);
            while let hands @ 1.. = self.on_rounds.load(Relaxed) {
                let began = Instant::now();
                // A rest is counted when it ends, so a look must span many.
                thread::sleep(foreman::LOOK_EVERY.max((self.slot)() * 10));
                let wanted = foreman.judge(hands, self.look(began.elapsed()));
                if wanted != hands {
                    self.set_on_rounds(wanted);
                }
            }
        }
    }

    /// Counts rest and not work, so that a thread that is stuck shows as busy.
    fn look(&self, period: Duration) -> Look {
        let (mut look, hands) = (Look::default(), self.on_rounds.load(Relaxed));
        for (number, tally) in self.tallies.iter().enumerate() {
            let rested = Duration::from_nanos(tally.rested_ns.swap(0, Relaxed));
            let rounds = tally.rounds_with_work.swap(0, Relaxed);
            if number < hands {
                let busy = 1.0 - rested.div_duration_f32(period).min(1.0);
                look.busiest = look.busiest.max(busy);
                look.total += busy;
                look.slots_with_work += rounds as f32 * (self.slot)().div_duration_f32(period);
            }
        }
        look
    }

    fn set_on_rounds(&self, hands: usize) {
        let _changing = self.change.0.lock();
        self.on_rounds.store(if self.stopping.load(Relaxed) { 0 } else { hands }, Relaxed);
        self.change.1.notify_all();
    }

    fn sleep_while(&self, holds: impl Fn(usize) -> bool) {
        let holds = |(): &mut ()| holds(self.on_rounds.load(Relaxed)) && !self.stopping.load(Relaxed);
        self.change.1.wait_while(&mut self.change.0.lock(), holds);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Runs the jobs that it is sent.
    struct Runner(mpsc::Receiver<Box<dyn FnOnce() + Send>>);

    impl Desk for Runner {
        type Tools = ();

        fn tools() {}

        fn wait(&mut self, (): &mut ()) {
            let _ = self.0.recv_timeout(Duration::from_millis(50)).map(|job| job());
        }

        fn visit(&mut self, (): &mut ()) -> Visit {
            self.0.try_recv().map(|job| job()).map_or(Visit::Idle, |()| Visit::Worked)
        }
    }

    #[test]
    fn a_desk_that_is_stuck_does_not_keep_the_others_on_its_round_waiting() {
        let (senders, desks): (Vec<_>, Vec<_>) =
            (0..3).map(|_| mpsc::channel()).map(|(sender, jobs)| (sender, Runner(jobs))).unzip();
        let crew = Crew::start("test", desks, || Duration::from_millis(1)).unwrap();
        let (tell, heard) = mpsc::channel();
        let run_on = |desk: usize| {
            let tell = tell.clone();
            senders[desk].send(Box::new(move || tell.send(thread::current().id()).unwrap())).unwrap();
            heard.recv_timeout(Duration::from_secs(60)).expect("the desk is served")
        };
        while [1, 2].map(run_on) != [run_on(0); 2] {
            crew.roster.set_on_rounds(1);
        }
        let (release, stuck) = mpsc::channel::<()>();
        senders[0].send(Box::new(move || _ = stuck.recv())).unwrap();
        (0..100).for_each(|turn| _ = run_on(1 + turn % 2));
        drop(release);
        crew.stop();
    }
}
