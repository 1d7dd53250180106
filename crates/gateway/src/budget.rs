//! What the connections may take between them in memory for buffers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// What one user's connections hold together.
#[derive(Default)]
pub struct UsersBuffers {
    held_bytes: AtomicUsize,
    /// How many users draw on the same budget. Each is assured an equal part of it.
    sharers: AtomicUsize,
}

impl UsersBuffers {
    pub fn set_sharers(&self, count: usize) {
        self.sharers.store(count, Relaxed);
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
    pub fn new(writers_bytes: usize, readers_bytes: usize) -> BufferBudgets {
        let budget = |limit_bytes, least_free_bytes| {
            let (held_bytes, shares) = Default::default();
            Arc::new(BufferBudget { limit_bytes, least_free_bytes, held_bytes, shares })
        };
        BufferBudgets {
            writers: budget(writers_bytes, BufferBudget::FREE_BYTES),
            // These are not trusted to be few or small. No more than an even share is free, down to
            // what any short request needs.
            readers: budget(readers_bytes, 4 << 10),
        }
    }

    /// For a connection of that user, if it has logged in as one.
    pub fn share(&self, may_write: bool, user: Option<Arc<UsersBuffers>>) -> BufferShare {
        let budget = if may_write { &self.writers } else { &self.readers };
        budget.shares.fetch_add(1, Relaxed);
        BufferShare { budget: budget.clone(), user, charged_bytes: 0 }
    }
}

/// A bound on the large buffers of many connections together.
struct BufferBudget {
    limit_bytes: usize,
    /// What a connection may hold for free, however many there are.
    least_free_bytes: usize,
    held_bytes: AtomicUsize,
    shares: AtomicUsize,
}

/// One connection's part of [`BufferBudgets`].
pub struct BufferShare {
    budget: Arc<BufferBudget>,
    user: Option<Arc<UsersBuffers>>,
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
        let users_bytes = self.user.as_ref().map(|user| &user.held_bytes);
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
            || users_total.zip(self.user.as_ref()).is_some_and(|(bytes, user)| {
                bytes * user.sharers.load(Relaxed) <= budget.limit_bytes
            })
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
        let budget = BufferBudgets::new(0, LIMIT_BYTES);
        let held = |mut share: BufferShare| share.hold(BufferBudget::FREE_BYTES).then_some(share);
        let shares: Vec<_> = (0..18_000).filter_map(|_| held(budget.share(false, None))).collect();
        assert!(shares.len() * BufferBudget::FREE_BYTES < 4 * LIMIT_BYTES);
        assert!(budget.share(false, None).hold(4 << 10));
    }
}
