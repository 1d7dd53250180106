//! The little that we know of raft-engine's files.

use std::path::Path;

/// The extensions of the two queues: the files that are appended to, and the purges' copies.
const QUEUES: [&str; 2] = ["raftlog", "rewrite"];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    /// Zero or one.
    pub queue: u64,
    /// Rises by one with each file of the queue.
    pub number: u64,
}

impl FileName {
    /// `None` unless it is one of the log's files.
    pub fn of(path: &Path) -> Option<FileName> {
        let queue = QUEUES.iter().position(|queue| path.extension() == Some(queue.as_ref()))?;
        let digits = path.file_stem()?.to_str().filter(|digits| digits.len() == 16)?;
        Some(FileName { queue: queue as u64, number: digits.parse().ok()? })
    }
}
