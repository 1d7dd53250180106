//! How many file descriptors the connections of each port may take between them.

use nix::sys::resource::{Resource, getrlimit};

/// How many sockets of each kind the process's limit on open files allows.
///
/// The store and the log stop the node if they cannot open a file. So those who have not logged in
/// never get much more than half of the limit, and no one port gets the last tenth.
#[derive(Clone, Copy, Debug)]
pub struct SocketLimits {
    /// Connections to the peer port that have yet to say who they are.
    pub handshakes: usize,
    /// Connections to the HTTP port.
    pub http: usize,
    /// Connections to the Redis port.
    pub redis: usize,
    /// The part of `redis` that has not logged in.
    pub redis_unauthenticated: usize,
}

impl SocketLimits {
    /// By the limit as it is now.
    pub fn of_this_process() -> SocketLimits {
        let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(1024, |(soft, _)| soft);
        let files = limit.min(1 << 30) as usize;
        SocketLimits {
            handshakes: (files / 16).min(1024),
            http: (files / 64).min(256),
            redis: files - (files / 10).max(files.min(1024) / 2),
            redis_unauthenticated: (files / 2).min(files - files.min(1024) * 3 / 4),
        }
    }

    /// How many of a port's places are open to users who may not write. The rest are kept, so that
    /// they cannot shut out writers and admins.
    pub fn open_to_readers(places: usize) -> usize {
        places - places / 10
    }
}
