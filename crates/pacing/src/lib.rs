//! How the threads on a write's path (network, shards, log) share the processor.
//!
//! Each works in slots, so that many requests share a wake-up and its system calls. Long slots save
//! processor time and short ones save latency. Which is scarcer depends on the machine's load, so all
//! slots stretch together as it fills up. `journal/cpu.md` has the measurements.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use std::{fs, io, thread};

/// Slots keep their configured length until this share of the machine is busy,
const ROOMY: f32 = 0.6;
/// and grow to [`MOST_STRETCH`] times that at this share.
const CROWDED: f32 = 0.7;
const MOST_STRETCH: f32 = 3.0;
const MEASURE_EVERY: Duration = Duration::from_millis(250);

/// One for the process, as the processor is.
static STRETCH_PERCENT: AtomicU32 = AtomicU32::new(100);

/// The length that a slot configured as `base` has now.
pub fn slot(base: Duration) -> Duration {
    base * STRETCH_PERCENT.load(Ordering::Relaxed) / 100
}

/// Makes slots follow the machine's load from now on. Where there is no `/proc`, they stay as configured.
pub fn follow_load() -> io::Result<()> {
    let follow = || {
        let (mut before, mut busy) = (CpuTicks::now()?, 0.0);
        loop {
            thread::sleep(MEASURE_EVERY);
            // It may fail for a while, such as when file descriptors run out.
            let Some(now) = CpuTicks::now() else { continue };
            // Smoothed, since stretching lowers the very load that calls for it.
            busy += (now.busy_share_since(before) - busy) / 3.0;
            STRETCH_PERCENT.store((100.0 * stretch_at(busy)) as u32, Ordering::Relaxed);
            before = now;
        }
    };
    thread::Builder::new().name("pacing".into()).spawn::<_, Option<()>>(follow).map(drop)
}

fn stretch_at(busy: f32) -> f32 {
    1.0 + (MOST_STRETCH - 1.0) * ((busy - ROOMY) / (CROWDED - ROOMY)).clamp(0.0, 1.0)
}

#[derive(Clone, Copy)]
struct CpuTicks {
    busy: u64,
    all: u64,
}

impl CpuTicks {
    fn now() -> Option<CpuTicks> {
        CpuTicks::parse(&fs::read_to_string("/proc/stat").ok()?)
    }

    /// The first line is: cpu, user, nice, system, idle, iowait, irq, softirq, steal.
    fn parse(stat: &str) -> Option<CpuTicks> {
        let ticks = stat.split_whitespace().skip(1).take(8).map(|ticks| ticks.parse().ok());
        let ticks: Vec<u64> = ticks.collect::<Option<_>>()?;
        let all = ticks.iter().sum();
        Some(CpuTicks { busy: all - ticks.get(3)? - ticks.get(4)?, all })
    }

    fn busy_share_since(self, before: CpuTicks) -> f32 {
        self.busy.saturating_sub(before.busy) as f32 / self.all.saturating_sub(before.all).max(1) as f32
    }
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
    fn slots_stretch_only_on_a_busy_machine() {
        let before = CpuTicks::parse("cpu  10 0 10 70 10 0 0 0 0 0\ncpu0 1").unwrap();
        let stretch = |stat| stretch_at(CpuTicks::parse(stat).unwrap().busy_share_since(before));
        assert_eq!(stretch("cpu  30 0 20 80 70 0 0 0 0 0"), 1.0, "waiting for the disk is not work");
        assert_eq!(stretch("cpu  60 0 30 80 10 0 10 10 0 0"), MOST_STRETCH);
    }
}
