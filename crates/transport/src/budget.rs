//! What the connections of one port may take between them: file descriptors, and memory for
//! buffers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use nix::sys::resource::{Resource, getrlimit};

/// How many sockets of each kind the process's limit on open files allows.
///
/// The store and the log stop the node if they cannot open a file. So those who have not logged in
/// never get much more than half of the limit, and no one port gets the last tenth.
#[derive(Clone, Copy, Debug)]
pub struct SocketLimits {
    /// Connections to the peer port that have yet to say who they are.
    pub handshakes: usize,
    /// Clients of the peer port other than the cluster's own gateways.
    pub native_clients: usize,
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
            native_clients: (files / 4).min(4096),
            http: (files / 64).min(256),
            redis: files - (files / 10).max(files.min(1024) / 2),
            redis_unauthenticated: (files / 2).min(files - files.min(1024) * 3 / 4),
        }
    }
}

/// A bound on the large buffers of many connections together.
pub struct BufferBudget {
    limit_bytes: usize,
    /// What a connection may hold for free, however many there are.
    least_free_bytes: usize,
    held_bytes: AtomicUsize,
    shares: AtomicUsize,
}

/// One connection's part of a [`BufferBudget`].
pub struct BufferShare {
    budget: Arc<BufferBudget>,
    charged_bytes: usize,
}

impl BufferBudget {
    /// What a connection may hold without counting towards the total.
    pub const FREE_BYTES: usize = 32 << 10;

    /// A budget of which nothing is held yet.
    pub fn new(limit_bytes: usize) -> Arc<BufferBudget> {
        BufferBudget::with_least_free(limit_bytes, BufferBudget::FREE_BYTES)
    }

    /// One for connections that are not trusted to be few or small. No more than an even share is
    /// free, down to what any short request needs.
    pub fn frugal(limit_bytes: usize) -> Arc<BufferBudget> {
        BufferBudget::with_least_free(limit_bytes, 4 << 10)
    }

    fn with_least_free(limit_bytes: usize, least_free_bytes: usize) -> Arc<BufferBudget> {
        let (held_bytes, shares) = Default::default();
        Arc::new(BufferBudget { limit_bytes, least_free_bytes, held_bytes, shares })
    }

    fn even_share_bytes(&self) -> usize {
        self.limit_bytes / self.shares.load(Relaxed)
    }

    /// For a new connection.
    pub fn share(self: &Arc<Self>) -> BufferShare {
        self.shares.fetch_add(1, Relaxed);
        BufferShare { budget: self.clone(), charged_bytes: 0 }
    }

    /// What all the connections are charged.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }
}

impl BufferShare {
    /// Notes what the connection holds now. False if it has grown too large, and must be closed.
    pub fn hold(&mut self, bytes: usize) -> bool {
        let budget = &self.budget;
        let free_bytes =
            budget.even_share_bytes().clamp(budget.least_free_bytes, BufferBudget::FREE_BYTES);
        let now = bytes.saturating_sub(free_bytes);
        let before = std::mem::replace(&mut self.charged_bytes, now);
        if now < before {
            budget.held_bytes.fetch_sub(before - now, Relaxed);
        }
        if now <= before {
            return true;
        }
        let total = budget.held_bytes.fetch_add(now - before, Relaxed) + (now - before);
        // Those within an even share are spared, or a hog could have others closed in its place.
        // But shares taken while there were fewer connections add up to far more than the limit, so
        // that has an end.
        total <= budget.limit_bytes
            || total <= 2 * budget.limit_bytes && now <= budget.even_share_bytes()
    }

    /// What the connection held at the last call of [`BufferShare::hold`], less what is free.
    pub fn charged_bytes(&self) -> usize {
        self.charged_bytes
    }
}

impl Drop for BufferShare {
    fn drop(&mut self) {
        self.budget.held_bytes.fetch_sub(self.charged_bytes, Relaxed);
        self.budget.shares.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_connections_that_each_hold_little_are_bounded_too() {
        const LIMIT_BYTES: usize = 64 << 20;
        let budget = BufferBudget::frugal(LIMIT_BYTES);
        let held = |mut share: BufferShare| share.hold(BufferBudget::FREE_BYTES).then_some(share);
        let shares: Vec<_> = (0..18_000).filter_map(|_| held(budget.share())).collect();
        assert!(shares.len() * BufferBudget::FREE_BYTES < 4 * LIMIT_BYTES);
        assert!(budget.share().hold(4 << 10));
    }
}
