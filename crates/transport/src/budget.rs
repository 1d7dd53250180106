//! What the connections of one port may take between them: file descriptors, and memory for
//! buffers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use nix::sys::resource::{Resource, getrlimit};

use crate::{Access, Users};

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

/// The bounds on the large buffers of one port's connections.
pub struct BufferBudgets {
    writers: Arc<BufferBudget>,
    /// Apart, so that those who may not write cannot have a writer disconnected.
    readers: Arc<BufferBudget>,
}

impl BufferBudgets {
    /// Budgets of which nothing is held yet.
    pub fn new(users: &Users, writers_bytes: usize, readers_bytes: usize) -> BufferBudgets {
        let budget = |limit_bytes: usize, least_free_bytes, is_for_writers| {
            let own = users.accesses().filter(|&it| (it >= Access::ReadWrite) == is_for_writers);
            Arc::new(BufferBudget {
                limit_bytes,
                least_free_bytes,
                assured_bytes: limit_bytes / own.count().max(1),
                held_bytes: AtomicUsize::new(0),
                held_by_user: users.accesses().map(|_| AtomicUsize::new(0)).collect(),
                shares: AtomicUsize::new(0),
            })
        };
        BufferBudgets {
            writers: budget(writers_bytes, BufferBudget::FREE_BYTES, true),
            // These are not trusted to be few or small. No more than an even share is free, down to
            // what any short request needs.
            readers: budget(readers_bytes, 4 << 10, false),
        }
    }

    /// For a connection with this access, of the user with this [number](Users::number_of).
    pub fn share(&self, access: Option<Access>, user: Option<usize>) -> BufferShare {
        let budget = if access >= Some(Access::ReadWrite) { &self.writers } else { &self.readers };
        budget.shares.fetch_add(1, Relaxed);
        BufferShare { budget: budget.clone(), user, charged_bytes: 0 }
    }
}

/// A bound on the large buffers of many connections together.
pub(crate) struct BufferBudget {
    limit_bytes: usize,
    /// What a connection may hold for free, however many there are.
    least_free_bytes: usize,
    /// What each user's connections may hold together, whatever other users do.
    assured_bytes: usize,
    held_bytes: AtomicUsize,
    held_by_user: Box<[AtomicUsize]>,
    shares: AtomicUsize,
}

/// One connection's part of [`BufferBudgets`].
pub struct BufferShare {
    budget: Arc<BufferBudget>,
    user: Option<usize>,
    charged_bytes: usize,
}

impl BufferBudget {
    /// What a connection may hold without counting towards the total.
    pub const FREE_BYTES: usize = 32 << 10;

    fn even_share_bytes(&self) -> usize {
        self.limit_bytes / self.shares.load(Relaxed)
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
        let users_bytes = self.user.map(|user| &budget.held_by_user[user]);
        if now < before {
            budget.held_bytes.fetch_sub(before - now, Relaxed);
            users_bytes.inspect(|bytes| _ = bytes.fetch_sub(before - now, Relaxed));
        }
        if now <= before {
            return true;
        }
        let grow = |bytes: &AtomicUsize| bytes.fetch_add(now - before, Relaxed) + (now - before);
        let (total, users_total) = (grow(&budget.held_bytes), users_bytes.map(grow));
        // Those within an even share are spared, or a hog could have others closed in its place.
        // But shares taken while there were fewer connections add up to far more than the limit, so
        // that has an end.
        total <= budget.limit_bytes
            || total <= 2 * budget.limit_bytes && now <= budget.even_share_bytes()
            || users_total.is_some_and(|bytes| bytes <= budget.assured_bytes)
    }

    /// What the connection held at the last call of [`BufferShare::hold`], less what is free.
    pub fn charged_bytes(&self) -> usize {
        self.charged_bytes
    }
}

impl Drop for BufferShare {
    fn drop(&mut self) {
        self.hold(0);
        self.budget.shares.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_connections_that_each_hold_little_are_bounded_too() {
        const LIMIT_BYTES: usize = 64 << 20;
        let budget = BufferBudgets::new(&Users::default(), 0, LIMIT_BYTES);
        let held = |mut share: BufferShare| share.hold(BufferBudget::FREE_BYTES).then_some(share);
        let shares: Vec<_> = (0..18_000).filter_map(|_| held(budget.share(None, None))).collect();
        assert!(shares.len() * BufferBudget::FREE_BYTES < 4 * LIMIT_BYTES);
        assert!(budget.share(None, None).hold(4 << 10));
    }
}
