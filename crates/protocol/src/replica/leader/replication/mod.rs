//! Gets the log to the followers, and keeps track of how they are doing.
//!
//! - [`sending`] streams entries to each follower, within a bound on the bytes in flight.
//! - [`catching_up`] paces the entries for a follower that has fallen behind.
//! - [`followers`] judges who is up and who keeps up, for the parts that choose members and
//!   leaders.

mod catching_up;
mod followers;
mod sending;

pub use self::followers::Followers;
pub use self::sending::{Demand, Sender};
use super::shard::{Shard, Views};
use super::tail::Tail;
use crate::entry::Op;
use crate::ids::{Now, ReplicaId};
use crate::replica::Core;

/// The Raft group as its leader sees it, lent to the parts that change its members, its witnesses
/// and its leader. The leader has logged its barrier.
pub struct Group<'a> {
    pub tail: &'a mut Tail,
    pub views: &'a mut Views,
    pub followers: &'a Followers,
    /// The barrier is committed too.
    pub is_serving: bool,
}

/// What one of those parts has found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Balance {
    /// It has nothing to change.
    Steady,
    /// A change is under way or due, or it cannot tell yet.
    Changing,
    /// The leader should hand off to this voter now.
    HandOffTo(ReplicaId),
}

impl<'a> Group<'a> {
    /// Borrows what those parts need of the shard.
    pub fn new(shard: &'a mut Shard, followers: &'a Followers, is_serving: bool) -> Group<'a> {
        Group { tail: &mut shard.tail, views: &mut shard.views, followers, is_serving }
    }

    /// Logs a change of the voters or the witnesses that clients count.
    pub fn change_view(&mut self, core: &mut Core, now: Now, op: Op) {
        self.views.log_change(core, now, self.tail, op);
    }

    /// Whether `id` could take over at once.
    pub fn may_take_over(&self, core: &Core, id: ReplicaId) -> bool {
        self.followers.is_caught_up(core, id) && self.may_take_over_soon(core, id)
    }

    /// Whether `id` could take over after a short pause. The log must still hold all that it has
    /// yet to be sent, since it would not see a handoff entry inside a snapshot.
    pub fn may_take_over_soon(&self, core: &Core, id: ReplicaId) -> bool {
        let is_within_log =
            core.raft.progress(id).is_some_and(|it| it.next > core.raft.log().compacted());
        self.is_serving && self.followers.is_nearly_caught_up(core, id) && is_within_log
    }
}
