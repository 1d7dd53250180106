//! The newest uncommitted write on each key.
//!
//! A reply that depends on another session's uncommitted write would be wrong if that write were
//! lost with this leader. Such a request *conflicts*, and its reply is not final before that write
//! is committed.
//!
//! Inherited and replayed entries are not here. They need not be: they lie before the barrier, and
//! no write takes the fast path until that is committed.

use foldhash::HashMap;
use onetrip_commands::Key;

use super::recent_keys::RecentKeys;
use crate::ids::{Index, Now, RequestId, Seq, SessionId};
use crate::message::Origin;
use crate::sabotage::{Break, broken};

/// A key is hot once it has changed hands this often with no pause for the log to commit.
const HOT_SESSION_CHANGES: u8 = 3;
/// Operators see a hot key for this long after it has cooled.
const HOT_KEY_SHOWN_US: u64 = 10_000_000;

/// The keys with uncommitted writes.
#[derive(Default)]
pub struct Conflicts {
    /// Entries at or below the commit index mean nothing, and are pruned now and then.
    newest: RecentKeys<Newest>,
    /// The forwarded writes by their origins, each with the copy that ran and its entry. They are
    /// pruned likewise.
    copies: HashMap<RequestId, (RequestId, Index)>,
    pruned_at: Index,
    /// The last key that was found hot, and when.
    hot_key: Option<(Key, u64)>,
}

/// An index here that is not beyond the commit index, zero included, stands for no entry.
#[derive(Default)]
struct Newest {
    index: Index,
    /// None if no witness has the write, or none could replay it. It is then a conflict even for
    /// its own session.
    writer: Option<RequestId>,
    /// The newest write that has a `writer`: its session and its entry.
    witnessed: Option<(SessionId, Index)>,
    /// The last entry with an early lock or a release. See [`Conflicts::note_lock`].
    lock_index: Index,
    session_changes: u8,
    last_session_change: Index,
}

impl Conflicts {
    /// Starts to fetch the keys' slots.
    pub fn prefetch(&self, keys: &[Key]) {
        keys.iter().for_each(|key| self.newest.prefetch(key));
    }

    /// The last uncommitted entry that the keys' values rest on, other than `session`'s own writes
    /// below `before`.
    ///
    /// Those are no conflict, since the client waits for them, and each of them waits in turn for
    /// whatever it conflicted with.
    pub fn last(
        &self,
        keys: &[Key],
        session: SessionId,
        before: Seq,
        committed: Index,
    ) -> Option<Index> {
        let is_own = |writer: RequestId| writer.session == session && writer.seq < before;
        let newest = keys.iter().filter_map(|key| self.newest.get(key));
        let conflicts =
            newest.filter(|newest| newest.index > committed && !newest.writer.is_some_and(is_own));
        conflicts.map(|newest| newest.index).max()
    }

    /// The last uncommitted entry with a write that `origin` follows, other than those that the
    /// request also `follows` in its `session`.
    ///
    /// Such a write may be on another key, and its copy may have come another way. The client does
    /// not wait for it then, and a successor might replay the request without it.
    pub fn last_copy(
        &self,
        origin: Option<&Origin>,
        (session, follows): (SessionId, &[Seq]),
        committed: Index,
    ) -> Option<Index> {
        let origin = origin.filter(|_| !broken(Break::FastBehindOtherCopy))?;
        let ids = origin.follows.iter().map(|&seq| RequestId { session: origin.session, seq });
        let is_followed = |copy: &RequestId| copy.session == session && follows.contains(&copy.seq);
        let others = ids.filter_map(|id| self.copies.get(&id)).filter(|it| !is_followed(&it.0));
        others.map(|&(_, index)| index).filter(|&index| index > committed).max()
    }

    /// Notes that entry `index` has run that `copy` of a forwarded write.
    pub fn note_copy(&mut self, origin: &Origin, copy: RequestId, index: Index) {
        self.copies.insert(origin.id(), (copy, index));
    }

    /// The last uncommitted entry that has locked or released one of the keys with no witness
    /// knowing.
    pub fn last_lock(&self, keys: &[Key], committed: Index) -> Option<Index> {
        let indexes = keys.iter().filter_map(|key| Some(self.newest.get(key)?.lock_index));
        indexes.filter(|&index| index > committed).max()
    }

    /// Whether none of the keys was written after entry `index`, which must not be below the
    /// commit index.
    pub fn are_unwritten_since(&self, keys: &[Key], index: Index) -> bool {
        keys.iter().filter_map(|key| self.newest.get(key)).all(|newest| newest.index <= index)
    }

    /// Notes an early lock or a release, which conflicts only with other steps of transactions.
    ///
    /// A plain command gets the same answer if either is lost. A lock changes no value, and a
    /// release writes what the home shard has made durable, which a successor waits for before it
    /// runs or replays anything on the key.
    pub fn note_lock(&mut self, key: &Key, index: Index) {
        self.newest.use_in(key, index).lock_index = index;
    }

    /// Notes a write, and says whether the key is hot.
    ///
    /// A hot key's writers are told to leave the witnesses out, which would refuse them. So only
    /// writes that witnesses may hold make a key hot: a trade with a player must not take that
    /// player off the fast path.
    pub fn note(
        &mut self,
        key: &Key,
        writer: Option<RequestId>,
        index: Index,
        committed: Index,
    ) -> bool {
        let newest = self.newest.use_in(key, index);
        assert!(index > committed && index >= newest.index, "a write goes at the end of the log");
        (newest.index, newest.writer) = (index, writer);
        if newest.last_session_change <= committed {
            newest.session_changes = 0;
        }
        if let Some(RequestId { session, .. }) = writer
            && let Some((earlier_session, earlier_index)) =
                newest.witnessed.replace((session, index))
            && earlier_index > committed
            && earlier_session != session
        {
            (newest.session_changes, newest.last_session_change) =
                (newest.session_changes.saturating_add(1), index);
        }
        newest.session_changes >= HOT_SESSION_CHANGES
    }

    /// Has the key shown to operators as the shard's hot key.
    pub fn show_as_hot(&mut self, key: &Key, now: Now) {
        self.hot_key = Some((key.clone(), now.mono_us));
    }

    /// A key that was hot in the last few seconds.
    pub fn hot_key(&self) -> Option<&Key> {
        self.hot_key.as_ref().map(|(key, _)| key)
    }

    /// Forgets the writes that are committed, and a hot key that has long cooled.
    pub fn prune(&mut self, committed: Index, now: Now) {
        self.hot_key.take_if(|(_, found_us)| now.mono_us > *found_us + HOT_KEY_SHOWN_US);
        if std::mem::replace(&mut self.pruned_at, committed) != committed {
            self.newest.forget_through(committed);
            self.copies.retain(|_, (_, index)| *index > committed);
            self.copies.shrink_to(4 * self.copies.len() + 256);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::leader::testing::id;

    #[test]
    fn only_a_sessions_own_earlier_witnessed_writes_are_no_conflict() {
        let (mut conflicts, keys) = (Conflicts::default(), [Key::user(b"gold")]);
        let last = |conflicts: &Conflicts, id: RequestId, committed| {
            conflicts.last(&keys, id.session, id.seq, committed)
        };
        conflicts.note(&keys[0], Some(id(1, 5)), 10, 9);
        assert_eq!(last(&conflicts, id(1, 6), 9), None);
        assert_eq!(last(&conflicts, id(1, 5), 9), Some(10));
        assert_eq!(last(&conflicts, id(2, 6), 9), Some(10));
        assert_eq!(last(&conflicts, id(2, 6), 10), None);

        conflicts.note(&keys[0], None, 11, 9);
        conflicts.note_lock(&keys[0], 12);
        assert_eq!(last(&conflicts, id(1, 6), 9), Some(11), "a lock changes no value");
        assert_eq!(conflicts.last_lock(&keys, 11), Some(12));
    }

    #[test]
    fn a_key_is_hot_while_it_changes_hands_faster_than_the_log_commits() {
        let (mut conflicts, key) = (Conflicts::default(), Key::user(b"bank"));
        let mut is_hot = |client, index, committed| {
            conflicts.note(&key, Some(id(client, index)), index, committed)
        };
        assert!((1..9).all(|index| !is_hot(1, index, 0)), "one session alone");
        assert_eq!([2, 1, 2].map(|client| is_hot(client, 9, 0)), [false, false, true]);
        assert!(!is_hot(1, 10, 9));
    }
}
