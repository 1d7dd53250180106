//! Room for the answers that a read-only user's command gathers before it has a reply.
//!
//! No connection is charged for those, and a command of a few bytes can gather megabytes.

use std::time::Duration;

use onetrip_commands::Reply;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// Given out in the order of asking.
pub struct Room {
    free: Semaphore,
    size: u32,
    longest_wait: Duration,
}

impl Room {
    pub fn new(size: usize, longest_wait: Duration) -> Room {
        let size = size.try_into().unwrap_or(u32::MAX);
        Room { free: Semaphore::new(size as usize), size, longest_wait }
    }

    /// Whoever wants more than there is gets all of it. A user who may write needs none.
    pub async fn take(
        &self,
        may_write: bool,
        amount: usize,
    ) -> Result<Option<SemaphorePermit<'_>>, Reply> {
        if may_write {
            return Ok(None);
        }
        let free = self.free.acquire_many(amount.min(self.size as usize) as u32);
        match timeout(self.longest_wait, free).await {
            Ok(permit) => Ok(Some(permit.expect("it is never closed"))),
            Err(_) => Err(Reply::error("TRYAGAIN too many read-only users' commands are waiting")),
        }
    }
}
