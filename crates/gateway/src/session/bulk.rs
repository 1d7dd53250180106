//! How many commands a connection may have under way, and which connections are bulk loads.
//!
//! A loader such as `redis-cli --pipe` sends as fast as TCP lets it, and repeats nothing. So a
//! connection that has much under way counts as a *bulk load*. Its input is made to wait at its
//! sender, where no deadline runs, and at the [door](crate::door) it gets the room that others
//! leave.
//!
//! A client that sends tokens usually repeats, and may be many players behind one connection. Their
//! backlog grows by degrees, and the door may refuse it. One that is there at once is a loader's,
//! and waits. But during a debt players' commands and their repeats come in bursts too.

use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::Command;
use onetrip_driver::{COMMAND_OVERHEAD_BYTES, Uptime, rooms_for_chains};

use super::state::Session;

const COMMANDS_BEFORE_LOGIN: usize = 16;
/// A connection may have this part of all connections' buffers under way,
const BUFFERS_PART: usize = 16;
/// and this part of the commands that one shard takes.
const COMMANDS_PART: usize = 2;
/// With this part of either it begins a bulk load.
const BULK_PART: usize = 8;
/// Where there is no room to spare, so many commands are enough, or so many bytes of several.
const CROWDED_DEPTH: usize = 64;
const CROWDED_BYTES: usize = 128 << 10;
/// So much input, so soon after a connection was idle, has not come from players.
const BURST_BYTES: u64 = 48 << 10;
const BURST_WITHIN: Duration = Duration::from_millis(250);
/// A long chain takes two round trips, so up to this size it may have a whole shard's room.
const CHAIN_BYTES: usize = 2 << 20;
/// A chain should take no more than this part of the timeout, since the next two wait for it.
const CHAIN_PART: u32 = 10;
/// A command weighs its size less this. What is left of its overhead stands for its work.
const WEIGHTLESS_BYTES: usize = COMMAND_OVERHEAD_BYTES - 256;
/// Nothing is known of the speed of a connection's first two chains.
const FIRST_CHAIN_WEIGHT: usize = 160 << 10;
/// Lighter chains would be no quicker where connections take turns at their keys.
const LEAST_CHAIN_WEIGHT: usize = 64 << 10;
/// A load is still one for this long after it has found no room, since a loader's input has gaps.
const OUTLASTS_A_CROWD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Bulk {
    /// The commands from this ticket on have come without a break.
    unbroken_from: u64,
    uses_tokens: bool,
    /// Set from a burst until all its commands are answered.
    has_burst: bool,
    /// It has had input or commands under way since its last turn.
    is_busy: bool,
    /// When that began, and how much it had received by then.
    woke: Option<(Uptime, u64)>,
    /// Set during a bulk load. See [`crate::shared::Shared::bulk_loads`].
    load: Option<Arc<()>>,
    crowded_at: Option<Uptime>,
    /// When its last chain was sent, and what that weighed.
    last_chain: Option<(Uptime, usize)>,
    /// What the next may weigh, going by the speed of the one before.
    chain_weight: Option<usize>,
}

impl Session {
    pub fn is_bulk_load(&self) -> bool {
        self.bulk.load.is_some()
    }

    /// Whether its client is known to repeat what is refused.
    pub(super) fn repeats(&self) -> bool {
        self.bulk.uses_tokens
    }

    /// Whether its commands wait for as long as they can.
    pub(super) fn is_patient(&self) -> bool {
        !self.repeats() || self.bulk.has_burst && !self.doorway.is_in_debt(self.now)
    }

    /// Call as a turn begins, with all that the connection has received.
    pub fn note_turn(&mut self, received_bytes: u64) {
        if !std::mem::replace(&mut self.bulk.is_busy, true) {
            self.bulk.woke = Some((self.now, received_bytes));
            self.note_served();
        }
    }

    /// Call as it ends. `arrived_bytes` also counts what the socket holds.
    pub fn look_for_burst(&mut self, arrived_bytes: impl FnOnce() -> u64) {
        self.bulk.woke.take_if(|(at, _)| self.bulk.has_burst || self.now >= *at + BURST_WITHIN);
        if let Some((_, before_bytes)) = self.bulk.woke {
            self.bulk.has_burst = arrived_bytes() - before_bytes >= BURST_BYTES;
        }
    }

    pub(super) fn note_repeats(&mut self, has_token: bool) {
        self.bulk.uses_tokens |= has_token;
    }

    pub(super) fn note_token(&mut self, command: &Command) {
        self.note_repeats(command.keys.last().is_some_and(|key| key.is_token()));
    }

    pub(super) fn has_room(&self) -> bool {
        let most_commands = if self.is_logged_in() { usize::MAX } else { COMMANDS_BEFORE_LOGIN };
        match self.planner.held(self.replies.first_ticket()) {
            None => self.replies.len() < most_commands && !self.holds_part(1),
            Some(held) => {
                !self.planner.has_due() && !self.planner.has_enough() && self.has_room_to_hold(held)
            }
        }
    }

    /// Commands that were held, and go by their tags, are slowed down as they would have been.
    pub(super) fn has_room_to_release(&self) -> bool {
        let Some(ticket) = self.planner.first_held().filter(|_| self.planner.has_due()) else {
            return true;
        };
        // They come all at once, so the first load must not take the others' shares.
        let (max_pending, max_pending_bytes) = self.shared.client.max_pending();
        let by_bytes = max_pending_bytes * self.replies.len() / self.replies.likely_bytes().max(1);
        let share = max_pending.min(by_bytes) / 2 / self.bulk_loads().max(1);
        ticket - self.replies.first_ticket() < share.max(1) as u64
    }

    /// The next chain gathers while the last is under way, and takes no room until it is sent. A
    /// quarter of the room for chains is shared among the bulk loads.
    fn has_room_to_hold(&self, held: usize) -> bool {
        let (max_pending, max_pending_bytes) = self.shared.client.max_pending();
        let quarter = rooms_for_chains(self.shared.client.shards()) / 4;
        let share = |room: usize| room * quarter / self.bulk_loads().max(1);
        let largest = max_pending_bytes.min(CHAIN_BYTES).max(max_pending_bytes / 2);
        let most_bytes = share(max_pending_bytes).min(largest);
        let (all, all_bytes) = (self.replies.len(), self.replies.taken_bytes());
        held < share(max_pending).min(max_pending / 2)
            && all_bytes / all.max(1) * held < most_bytes
            && self.weight_of(held) < self.bulk.chain_weight.unwrap_or(FIRST_CHAIN_WEIGHT)
            && all < 2 * max_pending
            && all_bytes < 3 * largest
            // Its decisions stop at a bound on their replies, so those take no shard's room.
            && self.replies.likely_bytes() < 4 * largest.max(CHAIN_BYTES)
    }

    /// About what so many of its commands weigh.
    fn weight_of(&self, count: usize) -> usize {
        let each_bytes = self.replies.taken_bytes() / self.replies.len().max(1);
        count * each_bytes.saturating_sub(WEIGHTLESS_BYTES)
    }

    /// Call as a chain of so many commands is sent, which is when the last has been answered.
    pub(super) fn note_chain(&mut self, count: usize) {
        let aim = self.shared.client.request_timeout() / CHAIN_PART;
        let fitting = |(sent, weight): (Uptime, usize)| {
            let speed_up = aim.div_duration_f64(self.now - sent);
            ((weight as f64 * speed_up) as usize).max(LEAST_CHAIN_WEIGHT)
        };
        let last = self.bulk.last_chain.replace((self.now, self.weight_of(count)));
        self.bulk.chain_weight = last.map(fitting);
    }

    /// Whether it has this part of what it may have under way.
    fn holds_part(&self, part: usize) -> bool {
        self.replies.len() * part >= self.shared.client.max_pending().0 / COMMANDS_PART
            || self.replies.likely_bytes() * part >= self.shared.limits.buffer_bytes / BUFFERS_PART
    }

    /// Call when a turn has ended for lack of input.
    pub fn note_break(&mut self) {
        self.doorway.visitor.end_turn();
        self.bulk.unbroken_from = self.replies.next_ticket();
        if self.replies.is_empty() {
            (self.bulk.last_chain, self.bulk.chain_weight) = (None, None);
            (self.bulk.has_burst, self.bulk.is_busy) = (false, false);
        }
        let was_crowded = self.bulk.crowded_at.is_some_and(|at| self.now < at + OUTLASTS_A_CROWD);
        if self.replies.is_empty() || !was_crowded && !self.holds_part(BULK_PART) {
            self.bulk.load = None;
        }
    }

    fn bulk_loads(&self) -> usize {
        Arc::strong_count(&self.shared.bulk_loads) - 1
    }

    /// `is_crowded` tells whether its command's shard has no room to spare.
    pub(super) fn look_for_bulk_load(&mut self, is_crowded: impl FnOnce(&Session) -> bool) {
        let own = self.replies.len();
        let unbroken = (self.replies.next_ticket() - self.bulk.unbroken_from) as usize;
        let is_deep = own.max(unbroken) >= CROWDED_DEPTH
            || own > 1 && self.replies.likely_bytes() >= CROWDED_BYTES;
        let is_load = match !self.is_patient() {
            true => unbroken >= CROWDED_DEPTH.max(own / 2) && self.holds_part(BULK_PART),
            false if is_deep && is_crowded(self) => {
                self.bulk.crowded_at = Some(self.now);
                true
            }
            false => own > 1 && self.holds_part(BULK_PART),
        };
        if is_load && !self.is_bulk_load() {
            self.bulk.load = Some(self.shared.bulk_loads.clone());
        }
    }
}
