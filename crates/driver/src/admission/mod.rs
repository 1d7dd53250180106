//! Decides which commands a node refuses because the cluster is short of capacity.
//!
//! Applications repeat what is refused, so under overload a node may see ten sends for each that
//! can be served. They are therefore refused by the node that reads them, before they are built,
//! dispatched or forwarded. That node also sees the whole of a command's delay, whichever thread,
//! disk or link has caused it.
//!
//! - `delays` measures how long a shard's commands queue.
//! - `patience` tells a shortage from a pause or a burst, for which nothing is refused.
//! - `window` limits the commands under way during a shortage, and `holders` shares them out.
//! - `repeats` lets those go first that have been refused for longest.
//! - `crowd` tells the gateway when to slow bulk loads down.
//! - `suspects` tells it which commands across shards would only time out.

mod crowd;
mod delays;
mod holders;
mod patience;
mod repeats;
mod suspects;
#[cfg(test)]
mod tests;
mod window;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::quality::SeedableRandomState;
use onetrip_protocol::client::Path;
use onetrip_protocol::ids::{Now, ShardId};
use parking_lot::Mutex;

pub use self::crowd::Crowd;
pub use self::holders::Place;
use self::patience::Signs;
use self::repeats::FirstRefusals;
pub use self::suspects::ShardSet;
use self::suspects::Suspects;
use self::window::Window;
use crate::StreamId;

/// Transactions that want the same keys take turns, so theirs is a queue only beyond this.
const TRANSACTIONS_SLACK_US: u64 = 2_000_000;

/// One for each node. Wherever a shard is `None`, it stands for the commands that span several.
pub struct Admission {
    /// By shard, and last that of the transactions.
    windows: Vec<Mutex<Window>>,
    is_any_limited: AtomicBool,
    signs: Mutex<Signs>,
    suspects: Mutex<Suspects>,
    first_refusals: FirstRefusals,
}

impl Admission {
    /// It takes up to `memory_bytes` to remember the commands that it has refused. Names whose
    /// hashes collide are mistaken for each other, so a node's `hasher` must be a random one.
    pub fn new(shards: u16, memory_bytes: usize, hasher: SeedableRandomState) -> Admission {
        let slacks_us = (0..shards).map(|_| 0).chain([TRANSACTIONS_SLACK_US]);
        Admission {
            windows: slacks_us.map(|slack_us| Mutex::new(Window::new(slack_us))).collect(),
            is_any_limited: AtomicBool::new(false),
            signs: Mutex::default(),
            suspects: Mutex::default(),
            first_refusals: FirstRefusals::new(memory_bytes, hasher),
        }
    }

    fn window(&self, shard: Option<ShardId>) -> &Mutex<Window> {
        &self.windows[shard.map_or(self.windows.len() - 1, usize::from)]
    }

    /// If not, no command need be looked at.
    pub fn may_refuse(&self) -> bool {
        self.is_any_limited.load(Relaxed)
    }

    /// Whether a command must be refused. `name` is the same for all its sends.
    pub fn refuses(&self, shard: Option<ShardId>, stream: StreamId, name: &[u8]) -> bool {
        let entry = self.first_refusals.entry(name);
        let is_refused = self.window(shard).lock().refuses(stream, entry.age_us());
        if is_refused {
            entry.note();
        }
        is_refused
    }

    /// The command that [`Admission::refuses`] has let pass is about to be submitted.
    pub fn admit(&self, shard: Option<ShardId>, name: &[u8]) {
        let entry = self.first_refusals.entry(name);
        self.window(shard).lock().note_admitted(entry.age_us());
        entry.forget();
    }

    /// Every command counts, including the node's own, which are never refused here.
    pub fn begin(&self, shard: Option<ShardId>, place: Place) -> Crowd {
        self.window(shard).lock().begin(place)
    }

    /// `done` has the command's path and how many microseconds it took, unless it has failed.
    pub fn end(
        &self,
        shard: Option<ShardId>,
        place: Place,
        is_read: bool,
        done: Option<(Path, u64)>,
    ) {
        let mut window = self.window(shard).lock();
        window.holders.remove(place);
        match done {
            None => window.failures += 1,
            // A local read says nothing of the leader, and would hide its silence.
            Some((Path::Local, _)) => {}
            Some((_, took_us)) => window.delays.note(is_read, took_us),
        }
    }

    /// `spanned` counts only for a command across shards.
    pub fn note_timeout(&self, shard: Option<ShardId>, spanned: ShardSet, now: Now) {
        match shard {
            Some(_) => self.window(shard).lock().timed_out_at_us = now.mono_us,
            None => self.suspects.lock().note_timeout(spanned, now),
        }
    }

    /// When a command like this one last has, or zero.
    pub fn timed_out_at_us(&self, shard: Option<ShardId>, spanned: ShardSet) -> u64 {
        match shard {
            Some(_) => self.window(shard).lock().timed_out_at_us,
            None => self.suspects.lock().timed_out_at_us(spanned),
        }
    }

    pub fn note_new_leader(&self, shard: ShardId) {
        self.window(Some(shard)).lock().delays.note_new_leader();
    }

    /// Call it every [`TICK_US`](onetrip_protocol::settings::TICK_US), with the cluster's date.
    /// True if so many shards are limited that the whole cluster is overloaded.
    pub fn tick(&self, now: Now) -> bool {
        self.first_refusals.set_time(now.mono_us);
        let (mut signs, mut limited, mut is_calm) = (self.signs.lock(), 0, true);
        let mut is_any_limited = false;
        for window in &self.windows {
            let mut window = window.lock();
            window.tick(now, &mut signs);
            is_any_limited |= window.is_limited();
            // The limit after a cut waits for the applications, which may never come back.
            limited += usize::from(window.is_limited() && window.holders.total() > 0);
            is_calm &= window.is_calm;
        }
        if is_calm {
            signs.note_calm();
        }
        signs.is_short = limited > 0;
        self.is_any_limited.store(is_any_limited, Relaxed);
        limited > self.windows.len() / 4
    }
}
