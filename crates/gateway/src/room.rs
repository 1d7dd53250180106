//! Room for the answers that a command gathers before it has a reply.
//!
//! No connection is charged for those, and a command of a few bytes can gather megabytes.

use std::time::Duration;

use onetrip_commands::Reply;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// What the users who may write share, or all the others.
pub struct Rooms {
    /// In bytes, for the pages of keys that the shards have been asked for.
    pub pages: Room,
    /// For `ONETRIP STATUS` commands, each of which holds a report from every node.
    pub polls: Room,
}

impl Rooms {
    pub fn new(page_bytes: usize, polls: usize) -> Rooms {
        Rooms { pages: Room::new(page_bytes), polls: Room::new(polls) }
    }
}

/// Given out in the order of asking.
pub struct Room {
    free: Semaphore,
    size: u32,
}

impl Room {
    fn new(size: usize) -> Room {
        let size = size.try_into().unwrap_or(u32::MAX);
        Room { free: Semaphore::new(size as usize), size }
    }

    /// Whoever wants more than there is gets all of it.
    pub async fn take(
        &self,
        amount: usize,
        longest_wait: Duration,
    ) -> Result<SemaphorePermit<'_>, Reply> {
        let free = self.free.acquire_many(amount.min(self.size as usize) as u32);
        match timeout(longest_wait, free).await {
            Ok(permit) => Ok(permit.expect("it is never closed")),
            Err(_) => Err(Reply::error("TRYAGAIN too many such commands are waiting")),
        }
    }

    /// Room for up to `most` times `each`, and for how many that is. It never waits, and leaves
    /// half of the room to those who need it.
    pub fn take_spare(&self, each: usize, most: usize) -> (Option<SemaphorePermit<'_>>, usize) {
        let spare = self.free.available_permits().saturating_sub(self.size as usize / 2);
        let count = most.min(spare / each);
        match self.free.try_acquire_many((count * each) as u32) {
            Ok(permit) => (Some(permit), count),
            Err(_) => (None, 0),
        }
    }
}
