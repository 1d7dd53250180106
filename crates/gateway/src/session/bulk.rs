//! How many commands a connection may have under way, and how bulk loads are slowed down.
//!
//! A loader such as `redis-cli --pipe` sends as fast as TCP lets it, and repeats nothing. If one of
//! its commands is refused for want of room, so are all behind it. So a connection that sends
//! thousands of commands without a break counts as a *bulk load* until its input ends. Bulk loads
//! share the room of one connection in a shard, and their queue is not taken for an overload.

use std::sync::Arc;

use super::state::Session;

const COMMANDS_BEFORE_LOGIN: usize = 16;
/// So many commands without a break, all still unanswered, begin a bulk load.
const BULK_FROM: usize = 2048;
/// More such connections at one node are an overload.
const MOST_LOADS: usize = 16;
/// Every load may have this many commands under way.
const LEAST_DEPTH: usize = 16;

#[derive(Default)]
pub(super) struct Bulk {
    /// The commands from this ticket on have come without a break.
    unbroken_from: u64,
    /// Set during a bulk load. See [`crate::shared::Shared::bulk_loads`].
    load: Option<Arc<()>>,
    /// How many commands it may have under way, if the shard of its last one is crowded.
    depth: Option<usize>,
}

impl Session {
    pub fn is_bulk_load(&self) -> bool {
        self.bulk.load.is_some()
    }

    /// A connection gets half of what the client takes for one shard, so that a deep pipeline is
    /// slowed down before it, or anybody else, is refused.
    pub(super) fn has_room(&self) -> bool {
        let (max_pending, max_pending_bytes) = self.shared.client.max_pending();
        let most_commands =
            if self.is_logged_in() { max_pending / 2 } else { COMMANDS_BEFORE_LOGIN };
        self.replies.len() < self.bulk.depth.unwrap_or(most_commands)
            && self.replies.likely_bytes() < max_pending_bytes / 2
    }

    /// Call after each turn. It `is_starved` if it has ended for lack of input.
    pub fn note_end_of_turn(&mut self, is_starved: bool) {
        let Session { bulk, replies, shared, .. } = self;
        // Large commands fill the room with fewer.
        let is_deep = |count: usize| {
            count >= BULK_FROM
                || count >= LEAST_DEPTH
                    && replies.likely_bytes() >= shared.client.max_pending().1 / MOST_LOADS
        };
        let unbroken = (replies.next_ticket() - bulk.unbroken_from) as usize;
        if is_starved {
            bulk.unbroken_from = replies.next_ticket();
            if !is_deep(replies.len()) {
                (bulk.load, bulk.depth) = (None, None);
            }
        } else if bulk.load.is_none()
            && is_deep(unbroken.min(replies.len()))
            && Arc::strong_count(&shared.bulk_loads) <= MOST_LOADS
        {
            bulk.load = Some(shared.bulk_loads.clone());
        }
    }

    /// Call with the number of commands that the node has under way in the shard of the last one.
    pub(super) fn note_crowd(&mut self, under_way: usize) {
        if !self.is_bulk_load() {
            return;
        }
        let (max_pending, max_pending_bytes) = self.shared.client.max_pending();
        let own = self.replies.len();
        let room = max_pending.min(max_pending_bytes * own / self.replies.likely_bytes().max(1));
        let share = room / 2 / (Arc::strong_count(&self.shared.bulk_loads) - 1);
        // A newcomer grows into its share only as the others give theirs up.
        let depth = if under_way >= room / 4 * 3 { share.min(own) } else { share };
        self.bulk.depth =
            (under_way >= room / 2).then_some(depth.max(LEAST_DEPTH.min(share)).max(1));
    }
}
