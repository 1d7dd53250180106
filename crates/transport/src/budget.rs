//! Dividing the process's limit on open files.
//!
//! The store and the log stop the node if they cannot open a file. So each port has a bound, the
//! disk is given what the ports and the links leave, and it keeps within that.

use nix::sys::resource::{Resource, getrlimit};

use crate::unauthenticated::CLOSING;

/// Listeners, runtimes, and the small files that are open for a moment.
const FIXED_FILES: usize = 128;
/// Each lane in both directions, the spare connections, and a few calls and snapshots.
const SOCKETS_PER_NODE: usize = 24;

/// How many sockets of each kind the process's limit on open files allows.
#[derive(Clone, Copy, Debug)]
pub struct SocketLimits {
    files: usize,
    /// Connections to the peer port that have yet to say who they are.
    pub handshakes: usize,
    /// Connections to the HTTP port.
    pub http: usize,
    /// Connections to a full Redis port that are being told so through TLS.
    pub refusals: usize,
    /// The part of [`OpenFiles::redis`] that has not logged in.
    pub redis_unauthenticated: usize,
}

/// The two large shares of the limit.
#[derive(Clone, Copy, Debug)]
pub struct OpenFiles {
    /// Connections to the Redis port.
    pub redis: usize,
    /// The files of the store and the log.
    pub disk: usize,
}

impl SocketLimits {
    /// By the limit as it is now.
    pub fn of_this_process() -> SocketLimits {
        let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(1024, |(soft, _)| soft);
        SocketLimits::within(limit.min(1 << 30) as usize)
    }

    fn within(files: usize) -> SocketLimits {
        SocketLimits {
            files,
            handshakes: (files / 16).min(1024),
            http: (files / 64).min(256),
            refusals: (files / 256).clamp(16, 256),
            redis_unauthenticated: (files / 2).min(files - files.min(1024) * 3 / 4),
        }
    }

    /// Divides the rest, for a node that wants `max_connections` in a cluster of so many `nodes`.
    pub fn divide(&self, max_connections: usize, nodes: usize) -> OpenFiles {
        let small_ports = self.handshakes + self.http + self.refusals + 4 * CLOSING;
        // More nodes may be added while this one runs.
        let links = (SOCKETS_PER_NODE * nodes).max(self.files / 40);
        let rest = self.files.saturating_sub(FIXED_FILES + small_ports + links).max(self.files / 4);
        let redis = max_connections.min(rest - (rest / 8).max(512).min(rest / 3));
        OpenFiles { redis, disk: rest - redis }
    }

    /// How many of a port's places are open to users who may not write. The rest are kept, so that
    /// they cannot shut out writers and admins.
    pub fn open_to_readers(places: usize) -> usize {
        places - places / 10
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_fit_in_the_limit_and_leave_room_for_links() {
        for (files, nodes) in [(1024, 5), (4096, 5), (4096, 40), (20_000, 15), (65_536, 100)] {
            let limits = SocketLimits::within(files);
            let OpenFiles { redis, disk } = limits.divide(usize::MAX, nodes);
            let sockets = redis + limits.handshakes + limits.http + limits.refusals;
            assert!(disk >= 128 && sockets + disk + SOCKETS_PER_NODE * nodes < files);
        }
    }

    #[test]
    fn the_shipped_limit_takes_the_default_connections_beside_a_large_store() {
        let shipped = SocketLimits::within(65_536).divide(18_000, 40);
        assert!(shipped.redis == 18_000 && shipped.disk > 40_000, "{shipped:?}");
    }
}
