//! What can go wrong.

use std::collections::BTreeSet;

use parking_lot::Mutex;

/// Why a command has no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It was not applied, and never will be.
    #[error("TRYAGAIN {0}")]
    TryAgain(&'static str),
    /// It may have been applied, or may be yet. Repeat it with the same ONCE token to find out.
    #[error("UNKNOWN {0}")]
    Unknown(&'static str),
    /// It is wrong as it stands, and was not applied.
    #[error("{0}")]
    Invalid(String),
    /// It ran, and answered with this error. A script that returns an error keeps what it wrote.
    #[error("{0}")]
    Failed(String),
}

/// Why a client could not be made.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum ConnectError {
    #[error("no seed address was given; pass the Redis address of at least one node")]
    NoSeeds,
    #[error("could not connect to any seed; the last, {address}, failed with: {source}")]
    Unreachable { address: String, source: std::io::Error },
    #[error("the cluster has no region named {name}; it has {known}")]
    UnknownRegion { name: String, known: String },
    #[error(transparent)]
    Tls(std::io::Error),
}

/// A node's reason for TRYAGAIN or UNKNOWN, kept for good so that an [`Error`] can hold it. Nodes
/// have only a few dozen reasons.
pub(crate) fn intern(reason: &str) -> &'static str {
    const MOST_REASONS: usize = 256;
    static KNOWN: Mutex<BTreeSet<&'static str>> = Mutex::new(BTreeSet::new());
    let mut known = KNOWN.lock();
    if !known.contains(reason) && known.len() < MOST_REASONS {
        known.insert(String::from(reason).leak());
    }
    known.get(reason).unwrap_or(&"the node could not run it")
}
