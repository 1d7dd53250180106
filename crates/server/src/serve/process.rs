//! The process itself: its log, its limits, and what it has used.

use std::io::IsTerminal;

use serde::{Deserialize, Serialize};
use tracing::level_filters::LevelFilter;

use crate::config::{Config, LogFormat};

/// With fewer, a busy gateway and the store's files will run out.
const COMFORTABLE_OPEN_FILES: u64 = 4096;

pub fn start_logging(config: &Config) {
    let level: LevelFilter = config.log_level.parse().expect("validated");
    let builder = tracing_subscriber::fmt().with_max_level(level).with_writer(std::io::stderr);
    // A full disk may refuse the log too, and that must not end the process with a panic.
    let builder = builder.log_internal_errors(false);
    match config.log_format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).with_target(false).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}

pub fn raise_open_file_limit() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls get a pointer to a live `rlimit`.
    let raised = unsafe {
        libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 && {
            limit.rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit) == 0
        }
    };
    if !raised || limit.rlim_max < COMFORTABLE_OPEN_FILES {
        tracing::warn!(
            limit = limit.rlim_max,
            "the open-file limit is low; raise LimitNOFILE or `ulimit -n`"
        );
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    /// Zero where there is no `/proc`.
    pub rss_bytes: u64,
}

impl Usage {
    pub fn now() -> Usage {
        // SAFETY: `sysconf` has no preconditions.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
        let pages = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
        let resident_pages: u64 = pages.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0);
        Usage {
            cpu_seconds: onetrip_pacing::cpu_time().as_secs_f64(),
            rss_bytes: resident_pages * page_bytes,
        }
    }
}

/// Before any thread that serves requests is started.
pub fn choose_cores(config: &Config) {
    if config.pin_threads {
        onetrip_pacing::leave_core_to_interrupts()
            .inspect(|core| tracing::info!(core, "leaving a core to interrupts"));
        onetrip_pacing::allow_claims();
    }
}
