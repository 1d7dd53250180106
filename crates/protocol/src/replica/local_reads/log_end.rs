//! The shard as of the end of a holder's log, and which of its keys may be shown.
//!
//! A key may be shown if the log has every write on it that anybody may have seen, and none that
//! somebody may yet be denied. A write that anybody has seen is in the log or in the witness. So
//! each of the key's records, and its last change, must be committed or known to be complete, and
//! the log must have their entries. A complete write implies that of the earlier ones on its keys.

use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::HashMap;
use foldhash::quality::RandomState;
use onetrip_commands::flush::{FLUSH_CELL, Flush};
use onetrip_commands::functions::EDITION_CELL;
use onetrip_commands::restore::{GATE_CELL, GateState};
use onetrip_commands::transaction::SHARD_LOCK_CELL;
use onetrip_commands::{Cells, Key, VisitOrPause, expiry_date_ms, inline_header_cell, split_cell};
use smallvec::SmallVec;

use crate::entry::{self, Op};
use crate::ids::{Index, Now, RequestId, Term};
use crate::lease::CompleteWrite;
use crate::message::RequestView;
use crate::replica::leader::Unstored;
use crate::replica::raft::Entry;
use crate::replica::{Core, Store};
use crate::sabotage::{Break, broken};

/// An index of the entries that the store lacks. Reads bring it up to date.
pub struct LogEnd {
    /// A holder has committed an entry of its term, so its log only grows while that term lasts.
    pub term: Term,
    /// The entries after the first of these, through the second, are indexed.
    stored: Index,
    through: Index,
    cells: Unstored,
    /// Keys go by 64 bits of hash, with a seed that users cannot guess.
    hasher: RandomState,
    /// Each key's last change: its entry, and its place among that entry's effects.
    changes: HashMap<u64, (Index, u32)>,
    /// The recorded writes on each key that are known to be complete.
    complete: HashMap<u64, SmallVec<[(RequestId, CompleteWrite); 1]>>,
    /// The last entry that has changed the shard's flush, its lock or its gate.
    all_keys_changed_at: Index,
    /// That neither a flush nor a restore is under way. `None` if it must be looked up again.
    is_open: Option<bool>,
    /// The latest date of an expiry in the entries that were indexed before they were committed.
    expired_by_ms: u64,
}

/// Whether a key may be shown, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readiness {
    Ready,
    /// One write is under way, which is worth waiting for.
    Soon,
    /// It may not be ready for long.
    Busy,
}

impl LogEnd {
    /// An index that has nothing yet.
    pub fn new(term: Term) -> LogEnd {
        LogEnd {
            term,
            stored: 0,
            through: 0,
            cells: Unstored::new(),
            hasher: RandomState::default(),
            changes: HashMap::default(),
            complete: HashMap::default(),
            all_keys_changed_at: 0,
            is_open: None,
            expired_by_ms: 0,
        }
    }

    /// Forgets what is committed or stored.
    pub fn prune(&mut self, core: &Core) {
        let committed = core.committed.index;
        self.changes.retain(|_, &mut (index, _)| index > committed);
        self.complete.retain(|_, writes| {
            writes.retain(|(_, write)| write.index > committed);
            !writes.is_empty()
        });
        self.changes.shrink_to(4 * self.changes.len());
        self.complete.shrink_to(4 * self.complete.len());
        self.follow_store(core);
    }

    fn follow_store(&mut self, core: &Core) {
        let stored = core.raft.log().stored();
        if std::mem::replace(&mut self.stored, stored) != stored {
            self.cells.handle_stored(stored);
        }
        if self.through < stored {
            (self.through, self.is_open) = (stored, None);
        }
    }

    /// Indexes the rest of the log. Call it before each read.
    pub fn catch_up(&mut self, core: &Core) {
        self.follow_store(core);
        while let Some(entry) = core.raft.log().in_memory(self.through + 1) {
            self.add(entry, entry.index <= core.committed.index);
            self.through = entry.index;
        }
    }

    fn add(&mut self, entry: &Entry, is_committed: bool) {
        let effects = entry.data.slice_ref(entry::effect_bytes(entry::data_of(entry)));
        let mut rest = &effects[..];
        while !rest.is_empty() {
            let offset = (effects.len() - rest.len()) as u32;
            let (cell, _) = entry::take_effect(&mut rest);
            if [FLUSH_CELL, SHARD_LOCK_CELL, GATE_CELL].contains(&cell)
                || cell == EDITION_CELL && !broken(Break::LocalReadIgnoresSwitch)
            {
                (self.all_keys_changed_at, self.is_open) = (entry.index, None);
            } else if !is_committed && let Some((header, _)) = split_cell(cell) {
                self.changes.insert(self.hasher.hash_one(header), (entry.index, offset));
            }
        }
        if !is_committed {
            for op in entry::ops(entry::data_of(entry)) {
                if let Op::Expiring(date_ms) = op {
                    self.expired_by_ms = self.expired_by_ms.max(date_ms);
                }
            }
        }
        self.cells.add(&effects, 0);
        self.cells.close(entry.index, effects);
    }

    fn hash(&self, key: &Key) -> u64 {
        self.hasher.hash_one(&inline_header_cell(key)[..])
    }

    /// Notes a client's word that its write is complete. Without a record we cannot tell its keys,
    /// which then wait for the commit.
    pub fn note_complete(&mut self, core: &Core, id: RequestId, write: CompleteWrite) {
        let record = core.witness.body_of_term(self.term, id).filter(|_| write.term == self.term);
        let Some(request) = record.and_then(RequestView::parse) else { return };
        for key in request.keys().iter().filter(|key| key.user_name().is_some()) {
            let writes = self.complete.entry(self.hash(key)).or_default();
            if writes.iter().all(|(known, _)| *known != id) {
                writes.push((id, write.clone()));
            }
        }
    }

    /// Whether `key` may be shown as it is at the end of the log.
    pub fn readiness(&self, core: &Core, key: &Key) -> Readiness {
        let (hash, committed) = (self.hash(key), core.committed.index);
        let complete = self.complete.get(&hash).into_iter().flatten();
        let complete =
            complete.filter(|(id, _)| core.witness.body_of_term(self.term, *id).is_some());
        let complete = complete.map(|(_, write)| write);
        let is_in_log = |write: &&CompleteWrite| {
            write.index <= self.through || broken(Break::LocalReadLacksCompleteWrite)
        };
        let records = core.witness.records_on(key);
        if records > complete.clone().filter(is_in_log).count()
            && !broken(Break::LocalReadIgnoresRecords)
        {
            return if records <= complete.count() + 1 { Readiness::Soon } else { Readiness::Busy };
        }
        let may_be_shown = |&(index, offset): &(Index, u32)| {
            index <= committed
                || complete.clone().any(|it| it.index == index && it.effects.contains(&offset))
                || broken(Break::LocalReadShowsUncommitted)
        };
        match self.changes.get(&hash).is_none_or(may_be_shown) {
            true => Readiness::Ready,
            false => Readiness::Busy,
        }
    }

    /// False during a flush or a restore, when only the leader knows which keys count.
    pub fn is_open(&mut self, core: &Core, store: &dyn Store) -> bool {
        let cells = Merged { newer: &self.cells, store };
        let look_up = || {
            store.allow_disk_reads(true);
            !Flush::may_hide_keys(&cells) && GateState::of(&cells).is_open_to_all()
        };
        self.all_keys_changed_at <= core.committed.index
            && *self.is_open.get_or_insert_with(look_up)
            || broken(Break::LocalReadIgnoresFlush)
    }

    /// The date by which keys count as overdue. The leader's may be ahead of ours, and it may have
    /// shown keys to be gone by that.
    pub fn expiry_date_ms(&self, core: &Core, now: Now) -> u64 {
        let expired_by_ms = self.expired_by_ms.max(core.committed.expired_by_ms);
        match broken(Break::LocalReadIgnoresExpiries) {
            true => now.wall_ms,
            false => expiry_date_ms(now.wall_ms, expired_by_ms),
        }
    }

    /// The cells as of the last entry that is indexed.
    pub fn over<'a>(&'a self, store: &'a dyn Store) -> impl Cells + 'a {
        Merged { newer: &self.cells, store }
    }
}

/// The log's tail laid over the store. Unlike a leader, a holder has no open entry and no cache.
struct Merged<'a> {
    newer: &'a Unstored,
    store: &'a dyn Store,
}

impl Cells for Merged<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.newer.get(&[], cell).unwrap_or_else(|| self.store.get(cell))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let visit: VisitOrPause = &mut |cell, value| value.is_none_or(|value| visit(cell, value));
        self.newer.merge(&[], (from, until), visit, |visit| {
            self.store.scan(from, until, &mut |cell, value| visit(cell, Some(value)))
        });
    }

    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        let scan_store = |visit: VisitOrPause| self.store.scan_resumably(from, until, visit);
        self.newer.merge(&[], (from, until), visit, scan_store);
    }
}
