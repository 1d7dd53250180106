//! Makes slots follow the load, and claims follow the host.
//!
//! Slots stretch for the greater of two reasons. Near a node's peak, processor time matters more than a
//! millisecond. And on cores that are nearly full, threads wait longer for a core than they would for a slot.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::cores;
use crate::machine::Look;

/// Slots keep their configured length until the node stores this many cells a second,
const LIGHT: f32 = 85_000.0;
/// and grow to [`MOST_STRETCH`] times that at this many.
const HEAVY: f32 = 130_000.0;
const MOST_STRETCH: f32 = 4.0;
/// They also grow while the cores are busier than this, and shrink again, slowly, below [`ROOMY`].
const CROWDED: f32 = 0.75;
const ROOMY: f32 = 0.6;
/// A node that uses less has nothing to give to a machine that others keep busy.
const WORTH_SAVING_CORES: f32 = 0.3;
const MOST_RELIEF: f32 = 8.0;
/// Each link is written once a slot, and a large cluster has many. Network slots grow further, by up to
/// this factor, to keep to this many writes a second.
const MOST_SPACING: f32 = 10.0;
const LINK_WRITES: f32 = 50_000.0;
const MOST_SLACK_GAP: Duration = Duration::from_millis(7);
const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// While a virtual machine's host takes more cores than this, a thread that keeps to one may find it gone.
/// The kernel then places our threads, and goes on doing so for a while, since such spells come in runs.
const TOLERATED_STOLEN_CORES: f32 = 0.5;
const DISTRUST_HOST_FOR: Duration = Duration::from_secs(30);

/// One for the process, as the processor is.
static STRETCH_PERCENT: AtomicU32 = AtomicU32::new(100);
static SPACING_PERCENT: AtomicU32 = AtomicU32::new(100);
static LINK_REST_US: AtomicU32 = AtomicU32::new(0);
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

/// The least time between two writes to a link that has slack. It is none at all until slots stretch.
pub fn slack_gap() -> Duration {
    const A_STRETCH: Duration = Duration::from_millis(1);
    (network_slot(A_STRETCH) - A_STRETCH).min(MOST_SLACK_GAP)
}

/// From now on each link rests this long after a write.
///
/// This is for a network that takes few packets. Long slots spare it too, but they also delay reading, so a
/// request waits for twice as many; and they stretch with the load, which a rest does not.
pub fn rest_links_for(micros: u32) {
    LINK_REST_US.store(micros, Relaxed);
}

pub fn link_rest() -> Duration {
    Duration::from_micros(LINK_REST_US.load(Relaxed).into())
}

pub fn count_link_write() {
    LINKS_WRITTEN.fetch_add(1, Relaxed);
}

/// Stored cells are the measure of load because leaders and followers agree on it.
pub fn count_stored(cells: usize) {
    CELLS.fetch_add(cells, Relaxed);
}

pub fn follow_load() -> io::Result<()> {
    let quota_cores = thread::available_parallelism().map_or(1, Into::into);
    let follow = move || {
        let (mut cells_per_s, mut relief, mut spacing, mut stolen_cores) = (0.0, 1.0, 1.0, 0.0);
        let (mut look, mut trust_host_from) = (Look::now(), Instant::now());
        loop {
            let began = Instant::now();
            thread::sleep(MEASURE_EVERY);
            let a_second =
                |count: &AtomicUsize| count.swap(0, Relaxed) as f32 / began.elapsed().as_secs_f32();
            let before = std::mem::replace(&mut look, Look::now());
            let spell = look.since(&before, quota_cores);
            // Smoothed, since checkpoints come in bursts, and so does what the host takes.
            cells_per_s += (a_second(&CELLS) - cells_per_s) / 3.0;
            stolen_cores += (spell.stolen_cores - stolen_cores) / 2.0;
            relief = next_relief(relief, if spell.own_cores > WORTH_SAVING_CORES { spell.busy } else { 0.0 });
            spacing = next_spacing(spacing, a_second(&LINKS_WRITTEN));
            STRETCH_PERCENT.store((100.0 * stretch_at(cells_per_s).max(relief)) as u32, Relaxed);
            SPACING_PERCENT.store((100.0 * spacing) as u32, Relaxed);
            if stolen_cores > TOLERATED_STOLEN_CORES {
                trust_host_from = Instant::now() + DISTRUST_HOST_FOR;
            }
            cores::suspend_claims(Instant::now() < trust_host_from);
        }
    };
    thread::Builder::new().name("pacing".into()).spawn::<_, ()>(follow).map(drop)
}

fn stretch_at(cells_per_s: f32) -> f32 {
    1.0 + (MOST_STRETCH - 1.0) * ((cells_per_s - LIGHT) / (HEAVY - LIGHT)).clamp(0.0, 1.0)
}

fn next_relief(relief: f32, busy: f32) -> f32 {
    let factor = match busy {
        CROWDED.. => 1.5,
        ROOMY.. => 1.0,
        _ => 0.5 + 0.5 * busy.max(0.0) / ROOMY,
    };
    (relief * factor).clamp(1.0, MOST_RELIEF)
}

fn next_spacing(spacing: f32, link_writes_per_s: f32) -> f32 {
    (spacing * link_writes_per_s / LINK_WRITES).clamp(1.0, MOST_SPACING)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_never_shrink_and_their_stretch_has_a_limit() {
        assert_eq!([0.0, LIGHT, HEAVY, 1e9].map(stretch_at), [1.0, 1.0, MOST_STRETCH, MOST_STRETCH]);
    }

    #[test]
    fn slots_grow_until_the_cores_have_room_and_no_further() {
        // Wake-ups take this much of the cores with the shortest slots, and the work itself the rest.
        let settled =
            |from: f32, work: f32| (0..99).fold(from, |relief, _| next_relief(relief, work + 0.5 / relief));
        assert_eq!([0.0, 0.5, 0.9].map(|work| settled(1.0, work)), [1.0, 2.25, MOST_RELIEF]);
        assert_eq!(settled(MOST_RELIEF, 0.0), 1.0);
    }

    #[test]
    fn only_many_busy_links_are_spaced_out() {
        let settled =
            |links: f32| (0..9).fold(5.0, |spacing, _| next_spacing(spacing, links * 5000.0 / spacing));
        assert_eq!([0.0, 8.0, 80.0, 1e4].map(|links| settled(links).round()), [1.0, 1.0, 8.0, MOST_SPACING]);
    }
}
