//! Notices when the proxy itself has been frozen, or kept from the processor.
//!
//! Its clients have meanwhile timed out, hung up and sent their writes again, and it finds all that
//! at once, in no order. So it first reads for a moment without taking any command. By then it has
//! seen each hang-up, and knows which writes have been [abandoned](crate::abandoned).

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// No library gives up sooner.
const LONG_PAUSE: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The hold is counted in rounds, each of which looks at the sockets. A time could pass with none,
/// if the machine is still busy.
const HOLD_ROUNDS: u32 = 10;
const ROUND: Duration = Duration::from_millis(10);

pub struct Pauses(Mutex<Times>);

struct Times {
    awake_at: Instant,
    rounds_left: u32,
}

impl Default for Pauses {
    fn default() -> Pauses {
        Pauses(Mutex::new(Times { awake_at: Instant::now(), rounds_left: 0 }))
    }
}

impl Pauses {
    /// When to ask again, if a pause has just ended and no command may be taken.
    pub fn held_until(&self, now: Instant) -> Option<Instant> {
        let mut times = self.0.lock();
        if now - times.awake_at >= LONG_PAUSE {
            times.rounds_left = HOLD_ROUNDS;
        }
        times.awake_at = times.awake_at.max(now);
        (times.rounds_left > 0).then_some(now + ROUND)
    }

    /// Keeps idleness from looking like a pause, and counts the rounds. It never ends.
    pub async fn watch(&self) {
        loop {
            let is_held = self.held_until(Instant::now()).is_some();
            sleep(if is_held { ROUND } else { LOOK_EVERY }).await;
            self.0.lock().rounds_left -= u32::from(is_held);
        }
    }
}
