//! The newest uncommitted write on each key.
//!
//! Inherited and replayed entries are not here. They need not be: they lie before the barrier, and no
//! verdict is fast until that is committed.

use foldhash::HashMap;
use onetrip_commands::Key;

use crate::ids::{Index, RequestId, Seq, SessionId};

/// A key is hot once it has changed hands this often with no pause for the log to commit.
const HOT_HANDOVERS: u8 = 3;

#[derive(Default)]
pub struct Conflicts {
    /// Entries at or below the commit index mean nothing, and are pruned now and then.
    newest: HashMap<Key, Newest>,
    pruned_at: Index,
}

struct Newest {
    index: Index,
    /// None for an expiry.
    writer: Option<RequestId>,
    handovers: u8,
    last_handover: Index,
}

impl Conflicts {
    /// Whether a key's value rests on an uncommitted write other than `session`'s own below `before`.
    ///
    /// Those are no conflict, since the client waits for them, and each of them waits in turn for whatever
    /// it conflicted with.
    pub fn any(&self, keys: &[Key], session: SessionId, before: Seq, committed: Index) -> bool {
        let is_own = |writer: RequestId| writer.session == session && writer.seq < before;
        let mut newest = keys.iter().filter_map(|key| self.newest.get(key));
        newest.any(|newest| newest.index > committed && !newest.writer.is_some_and(is_own))
    }

    /// Notes a write, and says whether the key is hot.
    pub fn note(&mut self, key: &Key, writer: Option<RequestId>, index: Index, committed: Index) -> bool {
        let Some(newest) = self.newest.get_mut(key) else {
            self.newest.insert(key.clone(), Newest { index, writer, handovers: 0, last_handover: 0 });
            return false;
        };
        if newest.last_handover <= committed {
            newest.handovers = 0;
        }
        if newest.index > committed && newest.writer.map(|id| id.session) != writer.map(|id| id.session) {
            (newest.handovers, newest.last_handover) = (newest.handovers.saturating_add(1), index);
        }
        (newest.index, newest.writer) = (index, writer);
        newest.handovers >= HOT_HANDOVERS
    }

    pub fn prune(&mut self, committed: Index) {
        if std::mem::replace(&mut self.pruned_at, committed) != committed {
            self.newest.retain(|_, newest| newest.index > committed);
            self.newest.shrink_to(4 * self.newest.len() + 256);
        }
    }
}
