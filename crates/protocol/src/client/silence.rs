//! Tells a leader that is out of reach from one that is busy.
//!
//! Requests may go unanswered for seconds because they are costly, or wait for a lock or a replay.
//! But a session with an overdue request keeps asking for the view, which a leader answers without
//! running anything. So only the lack of any word counts, and the number of requests does not.

use crate::settings::TICK_US;

/// Longer than a change of leader takes, during which requests should wait and not fail. It is
/// counted in ticks, so that a pause of this node's own is not held against the leader.
const SILENT_TICKS: u64 = 3_000_000 / TICK_US;

#[derive(Default)]
pub struct Silence {
    /// For how long requests have been pending with no word from the leader.
    ticks: u64,
    /// A word has come since the last [`Silence::share`].
    has_heard: bool,
}

impl Silence {
    #[inline]
    pub fn hear(&mut self) {
        *self = Silence { ticks: 0, has_heard: true };
    }

    pub fn tick(&mut self, is_waiting: bool) {
        self.ticks = if is_waiting { self.ticks + 1 } else { 0 };
    }

    /// Makes two sessions with one leader agree. Call it after both have ticked.
    pub fn share(&mut self, other: &mut Silence) {
        let has_heard = self.has_heard || other.has_heard;
        let ticks = if has_heard { 0 } else { self.ticks.max(other.ticks) };
        [self, other].into_iter().for_each(|it| *it = Silence { ticks, has_heard: false });
    }

    pub fn is_long(&self) -> bool {
        self.ticks > SILENT_TICKS
    }
}
