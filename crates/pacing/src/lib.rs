//! How the threads on a write's path (network, shards, log) share the processor.
//!
//! Each works in slots, so that many requests share a wake-up and its system calls. Long slots save
//! processor time and short ones save latency. Which matters more depends on the load, so all slots
//! stretch together as it rises. `journal/cpu.md` has the measurements.
//!
//! On a large machine each busy thread also keeps to a core of its own: see [`Seat`].

mod cores;
mod crew;
mod foreman;
mod host;
mod seat;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::{Duration, Instant};
use std::{io, thread};

pub use self::cores::{Claim, allow_claims, leave_core_to_interrupts, run_anywhere};
pub use self::crew::{Crew, Desk, Visit};
pub use self::seat::Seat;

/// Slots keep their configured length until the node stores this many cells a second,
const LIGHT: f32 = 85_000.0;
/// and grow to [`MOST_STRETCH`] times that at this many.
const HEAVY: f32 = 130_000.0;
const MOST_STRETCH: f32 = 4.0;
/// Each link is written once a slot, and a large cluster has many. Network slots grow further, by up to
/// this factor, to keep to this many writes a second.
const MOST_SPACING: f32 = 10.0;
const LINK_WRITES: f32 = 50_000.0;
const MEASURE_EVERY: Duration = Duration::from_millis(500);

/// One for the process, as the processor is.
static STRETCH_PERCENT: AtomicU32 = AtomicU32::new(100);
static SPACING_PERCENT: AtomicU32 = AtomicU32::new(100);
static LINKS_WRITTEN: AtomicUsize = AtomicUsize::new(0);
static CELLS: AtomicUsize = AtomicUsize::new(0);

/// The length that a slot configured as `base` has now.
pub fn slot(base: Duration) -> Duration {
    base * STRETCH_PERCENT.load(Relaxed) / 100
}

/// The same for the threads that write to links.
pub fn network_slot(base: Duration) -> Duration {
    slot(base) * SPACING_PERCENT.load(Relaxed) / 100
}

pub fn count_link_write() {
    LINKS_WRITTEN.fetch_add(1, Relaxed);
}

/// Stored cells are the measure of load because leaders and followers agree on it.
pub fn count_stored(cells: usize) {
    CELLS.fetch_add(cells, Relaxed);
}

/// Makes slots follow the load, and claims the host, from now on.
pub fn follow_load() -> io::Result<()> {
    let follow = || {
        let (mut rate, mut spacing) = (0.0, 1.0);
        let mut host = host::Host::default();
        loop {
            let began = Instant::now();
            thread::sleep(MEASURE_EVERY);
            let a_second =
                |count: &AtomicUsize| count.swap(0, Relaxed) as f32 / began.elapsed().as_secs_f32();
            spacing = next_spacing(spacing, a_second(&LINKS_WRITTEN));
            SPACING_PERCENT.store((100.0 * spacing) as u32, Relaxed);
            cores::suspend_claims(|| host.is_short_of_cores());
            // Smoothed, since checkpoints come in bursts.
            rate += (a_second(&CELLS) - rate) / 2.0;
            STRETCH_PERCENT.store((100.0 * stretch_at(rate)) as u32, Relaxed);
        }
    };
    thread::Builder::new().name("pacing".into()).spawn::<_, ()>(follow).map(drop)
}

fn stretch_at(cells_per_s: f32) -> f32 {
    1.0 + (MOST_STRETCH - 1.0) * ((cells_per_s - LIGHT) / (HEAVY - LIGHT)).clamp(0.0, 1.0)
}

fn next_spacing(spacing: f32, link_writes_per_s: f32) -> f32 {
    (spacing * link_writes_per_s / LINK_WRITES).clamp(1.0, MOST_SPACING)
}

/// Tells the kernel that the calling thread runs in short bursts. On waking, it then goes ahead of a
/// thread that is in the middle of a long job, such as a flush. Its share of the processor stays the
/// same, so this needs no privilege. Linux before 6.12 ignores it.
pub fn prefer_short_turns() {
    #[cfg(target_os = "linux")]
    {
        const TURN_NS: u64 = 500_000;
        let size = size_of::<libc::sched_attr>();
        // SAFETY: all zeros is a valid `sched_attr`, and both calls get its address and true size.
        unsafe {
            let mut attributes: libc::sched_attr = std::mem::zeroed();
            let known = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0;
            if known && attributes.sched_policy == libc::SCHED_OTHER as u32 {
                attributes.sched_runtime = TURN_NS;
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_never_shrink_and_their_stretch_has_a_limit() {
        assert_eq!([0.0, LIGHT, HEAVY, 1e9].map(stretch_at), [1.0, 1.0, MOST_STRETCH, MOST_STRETCH]);
    }

    #[test]
    fn only_many_busy_links_are_spaced_out() {
        let settled =
            |links: f32| (0..9).fold(5.0, |spacing, _| next_spacing(spacing, links * 5000.0 / spacing));
        assert_eq!([0.0, 8.0, 80.0, 1e4].map(|links| settled(links).round()), [1.0, 1.0, 8.0, MOST_SPACING]);
    }
}
