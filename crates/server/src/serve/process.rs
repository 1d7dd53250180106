//! The process itself: its log, its limits, and what it has used.

use std::io::IsTerminal;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::stat::{Mode, umask};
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
        LogFormat::Text => {
            builder.with_ansi(std::io::stderr().is_terminal()).with_target(false).init()
        }
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}

/// The log and the store hold every value in the clear, and their libraries make files for all to
/// read.
pub fn make_new_files_private() {
    umask(Mode::S_IRWXG | Mode::S_IRWXO);
}

pub fn raise_open_file_limit() {
    let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(0, |(_, hard)| hard);
    let is_raised = limit > 0 && setrlimit(Resource::RLIMIT_NOFILE, limit, limit).is_ok();
    if !is_raised || limit < COMFORTABLE_OPEN_FILES {
        tracing::warn!(limit, "the open-file limit is low; raise LimitNOFILE or `ulimit -n`");
    }
}
