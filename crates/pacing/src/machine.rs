//! How the machine's cores have spent their time, by the kernel's count.

use std::time::{Duration, Instant};

/// The unit of `/proc/stat`.
const TICKS_A_SECOND: f32 = 100.0;

/// The CPU time that this process has used.
pub fn cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` outlives the call.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// What happened between two looks.
pub struct Spell {
    /// The share of our cores' time, or of our control group's quota if that is more, that was not free.
    pub busy: f32,
    /// Cores' worth of time that this process used,
    pub own_cores: f32,
    /// and that a virtual machine's host took away.
    pub stolen_cores: f32,
}

/// Totals since the machine started.
pub struct Look {
    at: Instant,
    ticks: Ticks,
    own_cpu_s: f64,
}

#[derive(Debug, Default, PartialEq)]
struct Ticks {
    /// Of the cores that we may use. Compactions give way to everything, so work at a low priority counts.
    free: u64,
    all: u64,
    cores: usize,
    stolen: u64,
}

impl Look {
    pub fn now() -> Look {
        let table = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let own_cpu_s = cpu_time().as_secs_f64();
        Look { at: Instant::now(), ticks: Ticks::read(&table, &crate::allowed_cores()), own_cpu_s }
    }

    pub fn since(&self, before: &Look, quota_cores: usize) -> Spell {
        let seconds = (self.at - before.at).as_secs_f32();
        let risen = |count: fn(&Ticks) -> u64| count(&self.ticks).saturating_sub(count(&before.ticks)) as f32;
        // Some sandboxes' counts stand still.
        let all = risen(|ticks| ticks.all);
        let of_cores = (all - risen(|ticks| ticks.free)) / all.max(1.0);
        let own_cores = (self.own_cpu_s - before.own_cpu_s) as f32 / seconds;
        let of_quota = own_cores / quota_cores as f32;
        let busy = if quota_cores < self.ticks.cores { of_cores.max(of_quota) } else { of_cores };
        Spell { busy, own_cores, stolen_cores: risen(|ticks| ticks.stolen) / TICKS_A_SECOND / seconds }
    }
}

impl Ticks {
    fn read(table: &str, cores: &[usize]) -> Ticks {
        let mut ticks = Ticks::default();
        for row in table.lines().map_while(|line| line.strip_prefix("cpu")) {
            let (name, counts) = row.split_once(' ').unwrap_or_default();
            let counts: Vec<u64> = counts.split_whitespace().map_while(|count| count.parse().ok()).collect();
            let [_user, nice, _system, idle, io_wait, _, _, stolen, ..] = counts[..] else { continue };
            match name.parse() {
                Ok(core) if cores.contains(&core) => {
                    ticks.free += nice + idle + io_wait;
                    ticks.all += counts[..8].iter().sum::<u64>();
                    ticks.cores += 1;
                }
                Ok(_) => {}
                Err(_) => ticks.stolen = stolen,
            }
        }
        ticks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_cores_count_as_free() {
        let table =
            "cpu  9 3 9 330 3 0 0 70 0 0\ncpu0 3 1 3 10 1 0 0 5 0 0\ncpu2 6 2 6 320 2 0 0 65 0 0\nintr 5\n";
        assert_eq!(Ticks::read(table, &[0, 1]), Ticks { free: 12, all: 23, cores: 1, stolen: 70 });
        assert_eq!(Ticks::read("", &[0]), Ticks::default());
    }

    #[test]
    fn a_spent_quota_is_busy_however_idle_the_cores() {
        let look = |at, free, own_cpu_s| Look {
            at,
            ticks: Ticks { free, all: free * 4 / 3, cores: 8, stolen: 0 },
            own_cpu_s,
        };
        let before = look(Instant::now(), 0, 0.0);
        let after = look(before.at + Duration::from_secs(1), 600, 2.0);
        assert_eq!([8, 2].map(|quota| after.since(&before, quota).busy), [0.25, 1.0]);
        assert_eq!(look(after.at, 0, 2.0).since(&before, 8).busy, 0.0);
    }
}
