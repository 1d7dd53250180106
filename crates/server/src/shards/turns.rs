//! Decides when each snapshot to one node may begin.
//!
//! Snapshots share one rate, so each takes longer the more are sent at once. And the log of every
//! shard that is being copied is kept for all that time. So large shards go as few at a time as
//! will use the rate. That is two, unless a cold disk or a long link holds each stream back.

use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::sleep;

use super::throttle::Throttle;

/// Enough to hide the round trips of many small transfers.
const MOST_AT_ONCE: usize = 8;
/// One uses the rate while the other waits for its receiver's last flush.
const LARGE_AT_ONCE: usize = 2;
/// A shard is large if it would take longer than this at the whole rate.
const SMALL_TIME: Duration = Duration::from_millis(250);
/// One more large shard begins if a quarter of the rate has gone unused for this long.
const WATCH_TIME: Duration = Duration::from_secs(1);

pub struct Turns {
    places: Semaphore,
    /// Held by the large shard that is next.
    line: Mutex<()>,
}

impl Default for Turns {
    fn default() -> Turns {
        Turns { places: Semaphore::new(MOST_AT_ONCE), line: Mutex::default() }
    }
}

impl Turns {
    /// Waits until a snapshot of about this size may begin. Its turn lasts while the result lives.
    pub async fn wait(&self, bytes: u64, throttle: &Throttle) -> SemaphorePermit<'_> {
        let is_large = throttle.time_for(bytes) > SMALL_TIME;
        let next_in_line = if is_large { Some(self.line.lock().await) } else { None };
        while is_large && MOST_AT_ONCE - self.places.available_permits() >= LARGE_AT_ONCE {
            let idle_before = throttle.idle_time();
            sleep(WATCH_TIME).await;
            if throttle.idle_time() - idle_before > WATCH_TIME / 4 {
                break;
            }
        }
        let turn = self.places.acquire().await.expect("it is never closed");
        drop(next_in_line);
        turn
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    const RATE: u64 = 1 << 20;
    const LARGE: u64 = 100 * RATE;

    #[tokio::test]
    async fn a_third_large_shard_waits_while_two_use_the_rate() {
        let (turns, throttle) = (Turns::default(), Throttle::new(RATE));
        throttle.wait(1 << 40).await;
        let first = turns.wait(LARGE, &throttle).await;
        let _second = turns.wait(LARGE, &throttle).await;
        let mut third = std::pin::pin!(turns.wait(LARGE, &throttle));
        assert!(timeout(2 * WATCH_TIME, &mut third).await.is_err());
        drop(turns.wait(RATE / 8, &throttle).await);
        drop(first);
        drop(third.await);
    }

    #[tokio::test]
    async fn more_large_shards_begin_while_the_rate_goes_unused() {
        let (turns, throttle) = (Turns::default(), Throttle::new(RATE));
        let _two = [turns.wait(LARGE, &throttle).await, turns.wait(LARGE, &throttle).await];
        assert!(timeout(60 * WATCH_TIME, turns.wait(LARGE, &throttle)).await.is_ok());
    }
}
