//! Decides whether a node works in rounds, how long they are, and how many threads share them.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// Rounds begin once the listeners use this share of a core,
const ROUNDS_FROM: f32 = 0.15;
/// and end once those that write anything have used less than this,
const ROUNDS_UNTIL: f32 = 0.06;
/// for this long.
const QUIET_FOR: Duration = Duration::from_millis(500);
/// While cores are to spare, a round is at most this part of the batch interval,
const USUAL_PART: f32 = 1.0 / 3.0;
/// which it reaches when the node uses so many cores. Below that it falls with their square, since
/// a few clients that each wait for their last reply gain nothing by gathering.
const USUAL_FROM_CORES: f32 = 1.0;
/// Rounds of a whole interval save a sixth of the processor time, and cost a write 3 ms. A node
/// that uses three cores goes over to them as the busy share of its machine crosses this range.
const SAVING_WHILE_BUSY: [f32; 2] = [0.5, 0.6];
/// The rounds move that share too, and it is sampled seldom. So it is followed this slowly.
const BUSY_MOVES_BY: f32 = 1.0 / 16.0;
/// A node that uses less than this share of a core has few requests in a round.
const LIGHT_SHARE: f32 = 0.6;
/// Threads that wait for a core in more than this share of their time are short of cores, and only
/// larger batches can carry the load. Some waiting is usual on a machine that is 70% busy.
const CROWDED_FROM: f32 = 0.1;
/// The round then grows by so many batch intervals for each further share,
const CROWDING_WEIGHT: f32 = 4.0;
/// up to so many,
const MOST_INTERVALS: f32 = 2.5;
/// but it is not stretched beyond this.
const MOST_STRETCHED: Duration = Duration::from_millis(10);
/// A node of a large cluster has dozens of busy links, and a packet costs its network as much as
/// several requests do. So rounds grow until links are written only this often in a second.
const LINK_WRITES_PER_S: f32 = 12_000.0;
/// The more links share those writes, the less each write carries. So their number falls as the
/// round grows, and would be half at this length.
const HALF_THE_WRITES_AT: Duration = Duration::from_millis(8);
/// A thread is added once each works for this share of its time,
const FULL_SHARE: f32 = 0.85;
/// and given up once the others would have worked for less than this,
const ROOMY_SHARE: f32 = 0.7;
/// for this long.
const NEEDLESS_FOR: Duration = Duration::from_secs(1);
/// Threads that run for this share of their time cannot show how much more is wanted of them, and
/// get one more at each review.
const SATURATED_SHARE: f32 = 0.95;
/// Load is processor time, since more threads only waste a machine that is full. But at least this
/// part of the time by the clock counts, so that a thread which is starved gets help.
const LEAST_COUNTED: f32 = 0.5;
/// Each review moves the load by this part of the way to what was just measured.
const LOAD_MOVES_BY: f32 = 0.25;

/// The bits of two `f32`s. Until they are set, cores are plenty.
static ALL_CORES: AtomicU32 = AtomicU32::new(f32::MAX.to_bits());
static IDLE_CORES: AtomicU32 = AtomicU32::new(f32::MAX.to_bits());

/// Says how many cores the process has, and how many more it could lately have used. A node adds no
/// threads that would only take turns on the same cores, since each has its own cost of waking.
pub fn set_cores(all: f32, idle: f32) {
    ALL_CORES.store(all.to_bits(), Relaxed);
    IDLE_CORES.store(idle.to_bits(), Relaxed);
}

/// How many of the process's threads can run at once.
pub fn whole_cores() -> usize {
    whole(cores().0)
}

fn whole(cores: f32) -> usize {
    (cores.ceil() as usize).max(1)
}

/// All of them, and the idle ones.
pub(crate) fn cores() -> (f32, f32) {
    (f32::from_bits(ALL_CORES.load(Relaxed)), f32::from_bits(IDLE_CORES.load(Relaxed)))
}

/// What some threads have done in some time.
#[derive(Clone, Copy, Default)]
pub struct Effort {
    /// Their processor time.
    pub ran: Duration,
    /// How long they were at work, by the clock.
    pub held: Duration,
    /// How long they waited for a core.
    pub waited: Duration,
    /// The part of `ran` that went on rounds in which something was written.
    pub useful: Duration,
}

impl std::ops::AddAssign for Effort {
    fn add_assign(&mut self, more: Effort) {
        self.ran += more.ran;
        self.held += more.held;
        self.waited += more.waited;
        self.useful += more.useful;
    }
}

/// All that a review goes by.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    /// The time since the last review.
    pub elapsed: Duration,
    pub crew: Effort,
    /// The processor time of the threads that wait for a quiet node's sockets.
    pub listening: Duration,
    /// Those that were too short to fill a packet.
    pub link_writes: u32,
    pub all_cores: f32,
    pub idle_cores: f32,
}

#[derive(Default)]
pub(crate) struct Tempo {
    /// Zero while input is handled as it comes.
    pub round: Duration,
    /// How many threads the crew needs beside its first.
    pub extra_threads: usize,
    /// The share of their time in which its threads have lately waited for a core.
    pub waiting: f32,
    /// The cores that the crew has lately used.
    cores: f32,
    /// The share of the machine that has lately been busy.
    busy: f32,
    /// The shortest round that the links allow.
    for_links: Duration,
    quiet_for: Duration,
    needless_for: Duration,
}

impl Tempo {
    pub fn review(&mut self, batch_interval: Duration, load: Load, most_threads: usize) {
        let share = |time: Duration| time.div_duration_f32(load.elapsed);
        let (ran, threads) = (share(load.crew.ran), (1 + self.extra_threads) as f32);
        let cores = ran.max(LEAST_COUNTED * share(load.crew.held));
        self.cores += (cores - self.cores) * LOAD_MOVES_BY;
        self.waiting += (share(load.crew.waited) / threads - self.waiting) * LOAD_MOVES_BY;
        if ran >= SATURATED_SHARE * threads {
            self.cores = self.cores.max(FULL_SHARE * (threads + 0.5));
        }
        let busy = 1.0 - load.idle_cores / load.all_cores.max(1.0);
        self.busy += (busy - self.busy) * BUSY_MOVES_BY;
        let allowed = LINK_WRITES_PER_S / (1.0 + self.round.div_duration_f32(HALF_THE_WRITES_AT));
        let excess = load.link_writes as f32 / load.elapsed.as_secs_f32() / allowed;
        self.for_links = (self.for_links + self.round.mul_f32(excess.min(2.0))) / 2;

        // Rounds that find nothing to do must not count as a reason for more of them.
        let is_quiet = share(load.crew.useful + load.listening) < ROUNDS_UNTIL;
        self.quiet_for = if is_quiet { self.quiet_for + load.elapsed } else { Duration::ZERO };
        let has_rounds = match self.round.is_zero() {
            true => share(load.listening) >= ROUNDS_FROM,
            false => self.quiet_for < QUIET_FOR,
        };
        if has_rounds && self.round.is_zero() && !batch_interval.is_zero() {
            self.cores = self.cores.max(ran + share(load.listening));
        }
        self.round = if has_rounds { self.round_of(batch_interval) } else { Duration::ZERO };

        // More threads than cores would only take turns, in the middle of jobs.
        let most_threads = most_threads.min(whole(load.all_cores));
        let with_cores = (ran + load.idle_cores + 0.5).round().max(2.0) as usize;
        self.review_threads(load.elapsed, most_threads.min(with_cores));
    }

    pub fn is_light(&self) -> bool {
        self.cores < LIGHT_SHARE && self.waiting < CROWDED_FROM
    }

    /// Gathering lowers both the load and the waiting, so they and the round settle by themselves.
    fn round_of(&self, batch_interval: Duration) -> Duration {
        let usual = USUAL_PART * (self.cores / USUAL_FROM_CORES).powi(2).clamp(ROUNDS_UNTIL, 1.0);
        let [from, until] = SAVING_WHILE_BUSY;
        let weight = ((self.busy - from) / (until - from)).clamp(0.0, 1.0);
        let saving = weight * ((USUAL_PART * self.cores).clamp(USUAL_PART, 1.0) - USUAL_PART);
        let crowding = CROWDING_WEIGHT * (self.waiting - CROWDED_FROM).max(0.0);
        let longest =
            batch_interval.mul_f32(MOST_INTERVALS).min(MOST_STRETCHED).max(batch_interval);
        batch_interval.mul_f32(usual + saving + crowding).max(self.for_links).min(longest)
    }

    fn review_threads(&mut self, elapsed: Duration, most: usize) {
        let extra_at = |share: f32| ((self.cores / share).ceil() as usize).clamp(1, most) - 1;
        self.extra_threads = self.extra_threads.max(extra_at(FULL_SHARE));
        let is_needless = extra_at(ROOMY_SHARE) < self.extra_threads;
        self.needless_for = if is_needless { self.needless_for + elapsed } else { Duration::ZERO };
        if self.needless_for >= NEEDLESS_FOR {
            (self.extra_threads, self.needless_for) = (extra_at(ROOMY_SHARE), Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(3);
    const REVIEW: Duration = Duration::from_millis(50);

    /// The crew uses so many cores, all of it usefully.
    fn busy(cores: f32) -> Load {
        let ran = REVIEW.mul_f32(cores);
        let crew = Effort { ran, held: ran, useful: ran, waited: Duration::ZERO };
        let (listening, all_cores, idle_cores) = (Duration::ZERO, 12.0, 8.0);
        Load { elapsed: REVIEW, crew, listening, link_writes: 0, all_cores, idle_cores }
    }

    /// The round in tenths of a millisecond, and the number of threads, after so many reviews.
    fn after(tempo: &mut Tempo, reviews: usize, load: Load) -> (u128, usize) {
        (0..reviews).for_each(|_| tempo.review(INTERVAL, load, 16));
        ((tempo.round.as_micros() + 50) / 100, 1 + tempo.extra_threads)
    }

    #[test]
    fn rounds_follow_the_load_and_the_want_of_cores_and_end_when_they_find_nothing_to_do() {
        let tempo = &mut Tempo::default();
        let listening = |cores| Load { listening: REVIEW.mul_f32(cores), ..busy(0.1) };
        let with = |cores, crew: fn(Effort) -> Effort| Load {
            crew: crew(busy(cores).crew),
            ..busy(cores)
        };
        assert_eq!(after(tempo, 40, listening(0.1)), (0, 1));
        assert_eq!(after(tempo, 1, listening(0.2)), (1, 1));
        assert_eq!(after(tempo, 40, busy(0.8)), (6, 1));
        assert_eq!(after(tempo, 60, busy(1.5)), (10, 2));
        assert_eq!(after(tempo, 40, with(1.5, |it| Effort { waited: REVIEW / 6, ..it })), (10, 2));
        assert_eq!(after(tempo, 40, with(1.5, |it| Effort { waited: REVIEW, ..it })), (58, 2));
        assert_eq!(after(tempo, 40, with(1.5, |it| Effort { waited: 3 * REVIEW, ..it })), (75, 2));
        assert_eq!(after(tempo, 40, with(0.1, |it| Effort { useful: it.ran / 4, ..it })), (0, 1));
    }

    #[test]
    fn a_node_that_uses_several_cores_has_longer_rounds_while_its_machine_is_busy() {
        let tempo = &mut Tempo::default();
        after(tempo, 1, Load { listening: REVIEW, ..busy(0.5) });
        let rounds = [(4.0, 8.0), (4.0, 5.4), (4.0, 3.0), (2.0, 3.0), (0.8, 3.0), (4.0, 8.0)]
            .map(|(cores, idle_cores)| after(tempo, 200, Load { idle_cores, ..busy(cores) }).0);
        assert_eq!(rounds, [10, 20, 30, 20, 6, 10]);
    }

    #[test]
    fn a_node_with_many_busy_links_has_longer_rounds() {
        let tempo = &mut Tempo::default();
        after(tempo, 1, Load { listening: REVIEW, ..busy(0.5) });
        let settled = [8, 24, 8].map(|links: u32| {
            let mut review = || {
                let link_writes = (links * REVIEW).div_duration_f32(tempo.round) as u32;
                after(tempo, 1, Load { link_writes, ..busy(1.5) }).0
            };
            [(); 60].map(|()| review())[59]
        });
        assert_eq!(settled, [10, 27, 10]);
    }

    #[test]
    fn threads_are_added_at_once_and_given_up_slowly() {
        let tempo = &mut Tempo::default();
        let phases = [(40, 0.5), (1, 1.0), (1, 2.0), (40, 2.5), (15, 0.5), (30, 0.5)];
        let threads = phases.map(|(reviews, cores)| after(tempo, reviews, busy(cores)).1);
        assert_eq!(threads, [1, 2, 3, 3, 3, 1]);
    }

    #[test]
    fn a_node_has_no_more_threads_than_cores() {
        let threads = [1.0, 2.0, 4.0].map(|all_cores| {
            let crew = Effort { held: 4 * REVIEW.mul_f32(all_cores), ..busy(all_cores).crew };
            let load = Load { crew, all_cores, idle_cores: 0.1, ..busy(0.0) };
            after(&mut Tempo::default(), 40, load).1
        });
        assert_eq!(threads, [1, 2, 4]);
    }

    #[test]
    fn full_threads_get_no_help_while_there_are_no_cores_for_more() {
        let tempo = &mut Tempo::default();
        assert_eq!(after(tempo, 40, Load { idle_cores: 0.0, ..busy(1.95) }).1, 2);
        assert_eq!(after(tempo, 1, busy(1.95)).1, 3);
    }
}
