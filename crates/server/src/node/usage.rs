//! The processor time and memory that this process uses.

use nix::unistd::{SysconfVar, sysconf};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    /// Zero where there is no `/proc`.
    pub rss_bytes: u64,
}

impl Usage {
    pub fn now() -> Usage {
        let page_bytes = sysconf(SysconfVar::PAGE_SIZE).ok().flatten().unwrap_or(0) as u64;
        let pages = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
        let resident_pages: u64 =
            pages.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0);
        Usage {
            cpu_seconds: onetrip_pacing::cpu_time().as_secs_f64(),
            rss_bytes: resident_pages * page_bytes,
        }
    }
}

/// What the machine could still give out without swapping. That includes most of the page cache.
pub fn available_memory_bytes() -> Option<usize> {
    let figures = std::fs::read_to_string("/proc/meminfo").ok()?;
    let figure = figures.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    figure.trim().strip_suffix(" kB")?.parse().ok().map(|kib: usize| kib << 10)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_system_says_how_much_memory_is_available() {
        assert!(super::available_memory_bytes().is_some());
    }
}
