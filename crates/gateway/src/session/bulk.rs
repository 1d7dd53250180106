//! How many commands a connection may have under way, and how bulk loads are slowed down.
//!
//! A loader such as `redis-cli --pipe` sends as fast as TCP lets it, and repeats nothing. If one of
//! its commands is refused for want of room, so are all behind it. So a connection that has much
//! under way counts as a *bulk load*. Bulk loads share at most half of a shard's room, and their
//! queue is not taken for an overload.
//!
//! A client that sends ONCE tokens does repeat, and is better served by a quick refusal than by a
//! long wait. So it is a bulk load only if its commands come without a break.

use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::Command;
use onetrip_driver::{COMMAND_OVERHEAD_BYTES, Crowd, Pace, Uptime, rooms_for_chains};

use super::state::Session;

const COMMANDS_BEFORE_LOGIN: usize = 16;
/// A connection with this part of a shard's room begins a bulk load.
const BULK_PART: usize = 16;
/// In a crowded shard this part is enough, so that loads that begin together cannot fill it.
const CROWDED_PART: usize = 4 * MOST_LOADS;
/// More such connections at one node are an overload.
const MOST_LOADS: usize = 64;
const MOST_LOADS_WITH_TOKENS: usize = 16;
/// Every load may have this many commands under way, unless they are large.
const LEAST_DEPTH: usize = 16;
/// A read with another command behind it on its tag is logged too, and both take room.
const COPIES_OF_A_READ: usize = 2;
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
/// In an outage, a command is refused if it has been held back for this part of the timeout.
const HELD_PART: u32 = 4;
/// A load that was slowed down is still one for this long, since a loader's input has gaps.
const OUTLASTS_A_CROWD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Bulk {
    /// The commands from this ticket on have come without a break.
    unbroken_from: u64,
    uses_tokens: bool,
    /// Set during a bulk load. See [`crate::shared::Shared::bulk_loads`].
    load: Option<Arc<()>>,
    /// How many commands it may have under way, if the shard of its last one is crowded.
    depth: Option<usize>,
    slowed_at: Option<Uptime>,
    /// When its last chain was sent, and what that weighed.
    last_chain: Option<(Uptime, usize)>,
    /// What the next may weigh, going by the speed of the one before.
    chain_weight: Option<usize>,
}

impl Session {
    pub fn is_bulk_load(&self) -> bool {
        self.bulk.load.is_some()
    }

    pub(super) fn pace(&self) -> Pace {
        match self.is_bulk_load() {
            false => Pace::Free,
            true if self.bulk.uses_tokens => Pace::Slowed,
            true => Pace::OnlySlowed,
        }
    }

    /// A connection gets half of what the client takes for one shard, so that a deep pipeline is
    /// slowed down before it, or anybody else, is refused.
    pub(super) fn has_room(&self) -> bool {
        let most_commands = if self.is_logged_in() { usize::MAX } else { COMMANDS_BEFORE_LOGIN };
        match self.planner.held(self.replies.first_ticket()) {
            None => {
                self.replies.len() < self.bulk.depth.unwrap_or(most_commands) && !self.holds_part(2)
            }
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
        let depth = self.bulk.depth.map_or(share, |depth| depth.min(share)).max(1);
        ticket - self.replies.first_ticket() < depth as u64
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

    /// Whether its commands would take this part of one shard's room.
    fn holds_part(&self, part: usize) -> bool {
        let (max_pending, max_pending_bytes) = self.shared.client.max_pending();
        self.replies.len() >= max_pending / part
            || self.replies.likely_bytes() >= max_pending_bytes / part
    }

    /// Call when a turn has ended for lack of input.
    pub fn note_break(&mut self) {
        self.bulk.unbroken_from = self.replies.next_ticket();
        self.replies.has_failure &= !self.replies.is_empty();
        if self.replies.is_empty() {
            (self.bulk.last_chain, self.bulk.chain_weight) = (None, None);
        }
        let was_slowed = self.bulk.slowed_at.is_some_and(|at| self.now < at + OUTLASTS_A_CROWD);
        if self.replies.is_empty() || !was_slowed && !self.holds_part(BULK_PART) {
            (self.bulk.load, self.bulk.depth) = (None, None);
        }
    }

    /// Whether it has been held back behind commands that have timed out in its shard.
    ///
    /// A command is given up a timeout after it is taken in, so each roomful of a deep pipeline
    /// would wait for one of its own.
    pub(super) fn has_waited_in_vain(&mut self, command: &Command) -> bool {
        if !self.replies.has_failure {
            return false;
        }
        let (since, stream) = (self.shared.client.request_timeout() / HELD_PART, self.stream());
        self.arrived_after.is_none_or(|after| after + since < self.now)
            && self.intake.has_timed_out_within(since, stream, command)
    }

    pub(super) fn note_token(&mut self, command: &Command) {
        self.bulk.uses_tokens |= command.keys.last().is_some_and(|key| key.is_token());
    }

    fn bulk_loads(&self) -> usize {
        Arc::strong_count(&self.shared.bulk_loads) - 1
    }

    pub(super) fn look_for_bulk_load(&mut self, is_crowded: bool) {
        if !self.is_bulk_load() && self.begins_bulk_load(is_crowded) {
            self.bulk.load = Some(self.shared.bulk_loads.clone());
        }
    }

    fn begins_bulk_load(&self, is_crowded: bool) -> bool {
        let own = self.replies.len();
        if self.bulk.uses_tokens {
            let unbroken = (self.replies.next_ticket() - self.bulk.unbroken_from) as usize;
            return self.holds_part(BULK_PART)
                && unbroken >= LEAST_DEPTH.max(own / 2)
                && self.bulk_loads() < MOST_LOADS_WITH_TOKENS;
        }
        own > 1
            && self.holds_part(if is_crowded { CROWDED_PART } else { BULK_PART })
            && self.bulk_loads() < MOST_LOADS
    }

    /// Call after each command, with the crowd in its shard.
    pub(super) fn note_crowd(&mut self, crowd: Crowd, is_read: bool) {
        let (max_pending, max_pending_bytes) = self.shared.client.max_pending();
        let copies = if is_read { COPIES_OF_A_READ } else { 1 };
        let (max_pending, max_pending_bytes) = (max_pending / copies, max_pending_bytes / copies);
        let (places, bytes) = (crowd.bulk_places.min(max_pending / 2), max_pending_bytes / 2);
        let is_crowded = crowd.commands >= places || crowd.bytes >= bytes;
        self.look_for_bulk_load(is_crowded);
        self.bulk.depth = None;
        if !(is_crowded && self.is_bulk_load()) {
            return;
        }
        let held = self.planner.held(self.replies.first_ticket()).unwrap_or(0);
        let (own, loads) = (self.replies.len() - held, self.bulk_loads());
        let by_bytes = bytes * self.replies.len() / self.replies.likely_bytes().max(1) / loads;
        let mut share = places / loads;
        // A newcomer grows into its share only as the others give theirs up.
        if crowd.commands >= max_pending / 4 * 3 || crowd.bytes >= max_pending_bytes / 4 * 3 {
            share = share.min(own);
        }
        let share = share.max(LEAST_DEPTH).min(by_bytes);
        // It shrinks by degrees, since most of its commands may be in other shards.
        self.bulk.depth = Some(share.max(own / 2).max(1));
        self.bulk.slowed_at = Some(self.now);
    }
}
