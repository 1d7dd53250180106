//! Keeps the place in the queue of a transaction that has failed, for its repeat under ONCE.
//!
//! A repeat that joined the back of a queue that is longer than the timeout might never be served.

use foldhash::HashMap;
use onetrip_commands::{Command, Key};

use crate::ids::Now;

/// Applications repeat sooner than this.
const KEPT_FOR_US: u64 = 10_000_000;

/// Where a job stands among the others.
#[derive(Clone, Copy)]
pub struct Place {
    /// Its number in the queue.
    pub id: u64,
    /// When its first send arrived, which is its age in the leaders' queues too.
    pub since: Now,
}

#[derive(Default)]
pub struct KeptPlaces {
    /// Each with the time at which it is forgotten.
    by_token: HashMap<Key, (Place, u64)>,
}

fn token_of(command: &Command) -> Option<&Key> {
    command.keys.last().filter(|key| key.is_token())
}

impl KeptPlaces {
    pub fn keep(&mut self, now: Now, command: &Command, place: Place) {
        if let Some(token) = token_of(command) {
            self.by_token.insert(token.clone(), (place, now.mono_us + KEPT_FOR_US));
        }
    }

    pub fn take(&mut self, command: &Command) -> Option<Place> {
        self.by_token.remove(token_of(command)?).map(|(place, _)| place)
    }

    pub fn tick(&mut self, now: Now) {
        self.by_token.retain(|_, (_, until_us)| now.mono_us < *until_us);
        self.by_token.shrink_to(2 * self.by_token.len());
    }
}
