//! The leader's part in the [lock on a whole shard](ShardLock), by which FLUSHDB or a change of
//! functions takes effect in all shards at one instant. The lock is granted by the rules for a
//! [flush](super::flush). Then:
//!
//! - Nothing sees or changes a user's key, or calls a function, since the decision may come at any
//!   moment. Plain commands and peeks wait for the release. Other transactions' steps give way,
//!   because the holder may be waiting for their locks in another shard.
//! - Every key counts as changed for a read without locks that has peeked at it.
//! - Until the release is committed, nothing takes the fast path. So a write that a new leader
//!   finds in the witnesses while its log has the lock was never complete, and is not replayed.

use onetrip_commands::transaction::ShardLock;
use onetrip_commands::{Command, Key};

use crate::ids::Index;
use crate::replica::leader::tail::Tail;
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};

/// The shard's lock as of the end of the log. It is kept here so that requests need not read its
/// cell.
#[derive(Default)]
pub struct LockState {
    held: Option<Key>,
    /// No later entry has changed it.
    changed_at: Index,
}

impl LockState {
    /// Reads the lock's cell, which may have changed in entry `index`.
    pub fn load(cx: &Context, tail: &Tail, index: Index) -> LockState {
        cx.store.allow_disk_reads(true);
        LockState { held: ShardLock::held(&tail.over(cx.store)), changed_at: index }
    }

    /// The key whose release `command` must wait for, if any.
    pub fn in_the_way_of(&self, command: &Command) -> Option<&Key> {
        let is_let_by = || {
            broken(Break::CallIgnoresShardLock)
                && command.keys.iter().all(|it| it.user_name().is_none())
        };
        self.held.as_ref().filter(|_| ShardLock::excludes(command) && !is_let_by())
    }

    /// Whether the shard is free, and will be for any later leader too.
    pub fn allows_fast_path(&self, core: &Core) -> bool {
        self.held.is_none()
            && (self.changed_at <= core.committed.index || broken(Break::FastBehindShardLock))
    }
}
