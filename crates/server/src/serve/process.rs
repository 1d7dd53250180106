//! The process itself: its limits, and who may read its files.

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::stat::{Mode, umask};

/// With fewer, a busy gateway and the store's files will run out.
const COMFORTABLE_OPEN_FILES: u64 = 4096;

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
