//! The end of the leader's log: the entry that is being filled, and the shard as it is after that.
//!
//! The store lags the log, because it takes only committed entries, in large and lazy batches. The
//! entries beyond it are the *tail*. A request must see every write before it, committed or not, so
//! the leader reads through the tail ([`overlay`]), and keeps a copy of the replicated [`State`] to
//! which it applies each op as it logs it.
//!
//! Many writes share one Raft entry. They are added to the *open* entry, which is *closed*, and so
//! proposed to Raft, when it is full or [its time](closing) has come.
//!
//! [`replies`] and [`tokens`] choose the form in which those two kinds of data are logged.

mod age;
mod cache;
mod closing;
pub mod cutoff;
mod dry_run;
pub mod logged_reads;
mod overlay;
#[cfg(test)]
mod overlay_tests;
pub mod replies;
mod standby;
#[cfg(test)]
mod tests;
pub mod tokens;
mod unstored;

use std::cell::RefCell;
use std::collections::VecDeque;

use bytes::Bytes;
use onetrip_commands::{
    Cell, Command, Effects, Glance, Key, extend_to_usual_field, inline_header_cell, start_timers,
    tag_cell_of,
};
use smallvec::SmallVec;

use self::age::Age;
pub use self::cache::{Cache, CellNames, HotCells};
use self::closing::Closing;
pub use self::overlay::Overlay;
pub use self::standby::{STANDBY_PARTS, Standby};
pub use self::unstored::Unstored;
use crate::causes::Cause;
use crate::entry::{self, Builder, Op};
use crate::ids::{ClientId, Index, Now, Term};
use crate::prefetch::prefetch_value;
use crate::replica::raft::EntryType;
use crate::replica::references::{Recorded, References};
use crate::replica::{Core, Store};
use crate::sabotage::{Break, broken};
use crate::state::State;
use crate::tokens::{Packs, TokenOp};
use crate::version::Version;

/// What a write in a lagging log is charged beyond its entry, for its places in the maps of cells,
/// conflicts and replies. For a small write that is most of its cost.
const WRITE_OVERHEAD: usize = 160;
/// While anything is being timed by it, a change of leader sets the age back by about this at most.
const LOG_AGE_EVERY_MS: u64 = 1_000;
/// The date's lead over the age is logged again once it has grown by this much.
const LOG_LEAD_EVERY_MS: u64 = 60_000;
/// The processor can wait for only so many places at once.
const PREFETCHED_KEYS: usize = 4;

/// The cache's slots that are being fetched for one request.
pub type Sought = SmallVec<[cache::Hash; 4]>;

/// It changes when a request closes an entry, or sets a time for that.
#[derive(PartialEq)]
pub struct LogMark {
    uncommitted: usize,
    close_at_us: Option<u64>,
}

/// What the leader has logged beyond the store.
pub struct Tail {
    /// As of the end of the log, the open entry included.
    state: State,
    /// The same for the packs of tokens.
    packs: Packs,
    /// The newest value of each cell that was written after the store's last apply batch.
    cells: Unstored,
    cache: RefCell<Cache>,
    age: Age,
    /// The latest deadline by which a write of this leader's has deleted a key at once. The log has
    /// it too, as an expiry, but only from the barrier on.
    ended_by_ms: u64,
    /// By this time on the term's clock, each attempt with a lock here is decided or never will be.
    locks_end_ms: u64,
    late_writes: cutoff::LateWrites,
    term: Term,
    /// The entry that is being filled.
    ///
    /// Invariant: it becomes Raft's next entry in this term, or no entry at all. Clients are told
    /// its index at once, so it must be closed before anything else is proposed.
    open: Builder,
    open_writes: usize,
    /// Present until the first entry is closed, which begins with it.
    nonce: Option<Op>,
    closing: Closing,
    /// What followers' witnesses have of the entries that are yet to be sent.
    pub references: References,
    /// Somebody waits for the open entry to commit, whether or not it has anything in it.
    is_awaited: bool,
    /// The last entry is a handoff entry. The transferee appends to the log after it, in our term.
    has_ended: bool,
    /// The entries that we have closed and that are not committed, oldest first.
    uncommitted: VecDeque<Proposed>,
    /// The sum of their `overhead_bytes`.
    overhead_bytes: usize,
}

struct Proposed {
    index: Index,
    at_us: u64,
    writes: usize,
    overhead_bytes: usize,
}

impl Tail {
    /// The tail of the log that a new leader finds. Raft commits all of it along with the new
    /// leader's first entry, so it is treated like our own.
    pub fn inherit(core: &mut Core, now: Now) -> Tail {
        let mut tail = Tail {
            state: core.committed.clone(),
            packs: core.tokens.packs.clone(),
            cells: Unstored::new(),
            cache: RefCell::new(Cache::new(core.settings.cache_bytes, core.id.0)),
            age: Age::resume(core.committed.age_ms, now),
            ended_by_ms: 0,
            locks_end_ms: 0,
            late_writes: Default::default(),
            term: core.term(),
            open: Builder::default(),
            open_writes: 0,
            nonce: Some(Op::Nonce(core.standing.nonce())),
            closing: Closing::default(),
            references: References::new(core.settings.hides_contents),
            is_awaited: false,
            has_ended: false,
            uncommitted: VecDeque::new(),
            overhead_bytes: 0,
        };
        // Raft elects only a replica whose whole log is saved, so this is all but its own empty
        // entry.
        for entry in core.raft.log().tail() {
            if entry.entry_type == EntryType::EntryNormal {
                let effects = entry::effect_list(&entry.data);
                tail.cells.add(&effects, 0);
                tail.cells.close(entry.index, effects);
            }
            if entry.index > core.committed.index {
                core.standby.apply(entry.index, entry::data_of(entry));
                for op in entry::ops(entry::data_of(entry)) {
                    core.standby.apply_op(&op);
                    if let Op::Token(TokenOp::Keep { id, .. }) = op
                        && !broken(Break::InheritedTokensUnseen)
                    {
                        core.tokens.index.insert(id, tail.state.tokens.open_pack);
                    }
                    tail.apply(entry.term, entry.index, op);
                }
            }
        }
        tail.age = Age::resume(tail.state.age_ms, now);
        if let Some(cache) = core.standby.take_cache() {
            tail.cache = RefCell::new(cache);
            tail.bound_cache(core);
        }
        tail
    }

    /// Takes the cache, less the cells that uncommitted entries have written. A later leader may
    /// replace those entries.
    pub fn leave_cache(&mut self, core: &Core, now: Now) -> Standby {
        let mut cache = self.cache.replace(Cache::new(0, 0));
        if !broken(Break::UncommittedStaysCached) {
            let uncommitted = self.cells.written_after(self.open.effects(), core.committed.index);
            cache.forget(uncommitted);
        }
        Standby::after_leading(cache, now.mono_us)
    }

    /// The replicated state as of the end of the log.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The cells as of the end of the log. A command needs [`tokens::unpacked`] instead.
    pub fn over<'a>(&'a self, store: &'a dyn Store) -> Overlay<'a> {
        Overlay { cells: &self.cells, open: self.open.effects(), cache: &self.cache, store }
    }

    /// A cell's value, if it can be had without asking the store. `Some(None)` if there is none.
    pub fn in_memory(&self, cell: &[u8]) -> Option<Option<Bytes>> {
        let cached = self.cache.borrow_mut().get(cell).map(|it| it.map(Bytes::copy_from_slice));
        cached.or_else(|| self.cells.get(self.open.effects(), cell))
    }

    /// The first cell that has been written in the index of expiries since the last call.
    pub fn take_earliest_new_expiry(&mut self) -> Option<Cell> {
        self.cache.get_mut().gaps.earliest_new_expiry.take()
    }

    /// Starts to fetch the fields that lead to the tables.
    pub fn prefetch_fields(&self) {
        self.state.prefetch_sessions();
        prefetch_value(&self.cache);
    }

    /// Starts to fetch the slots of the cells that a command will probably use.
    pub fn prefetch_slots(&self, core: &Core, keys: &[Key], program: &[u8]) -> Sought {
        let (cache, mut sought) = (self.cache.borrow(), Sought::new());
        let Glance { writes, field } = Glance::at(program);
        for key in keys.iter().filter(|key| !key.is_token()) {
            let mut cell = inline_header_cell(key);
            if writes && sought.is_empty() {
                sought.push(cache.prefetch_slot(tag_cell_of(&cell)));
            }
            sought.push(cache.prefetch_slot(&cell));
            if let Some(field) = field {
                extend_to_usual_field(&mut cell, field);
                sought.push(cache.prefetch_slot(&cell));
            }
            if writes {
                self.cells.prefetch(&cell);
            }
        }
        if writes {
            tokens::prefetch(core, keys);
            self.open.prefetch(program.len());
        }
        sought
    }

    /// Waits for those slots, and starts to fetch their cells' names, or else the whole cells.
    pub fn prefetch_cells(&self, sought: &Sought, is_whole: bool) {
        let cache = &mut self.cache.borrow_mut();
        sought.iter().for_each(|&hash| cache.prefetch_record(hash, is_whole));
    }

    /// Empties the cache. It takes a key with no header to have no fields, which need not be so in
    /// the middle of a restore.
    pub fn clear_cache(&mut self) {
        self.cache.get_mut().clear();
    }

    /// The index of the last entry that has anything in it, even if that is still open.
    pub fn end_index(&self, core: &Core) -> Index {
        core.raft.last_index() + u64::from(self.open.bytes() > 0)
    }

    /// The index that whatever is logged next will have.
    pub fn open_index(&self, core: &Core) -> Index {
        core.raft.last_index() + 1
    }

    /// Adds an op to the open entry, and applies it to the state.
    pub fn log(&mut self, core: &Core, op: Op) {
        self.open.push_op(&op);
        self.apply(self.term, self.open_index(core), op);
    }

    fn apply(&mut self, term: Term, index: Index, op: Op) {
        if let Op::Token(op) = &op {
            self.packs.apply(&self.state.tokens, index, op);
        }
        self.state.apply(term, index, op);
    }

    /// Notes that the open entry holds one more write that ran.
    pub fn count_write(&mut self) {
        self.open_writes += 1;
    }

    /// Tells the change feed what has made the effects that follow.
    pub fn log_cause(&mut self, core: &Core, cause: Cause) {
        if core.settings.version.has(Version::V0_7) {
            self.open.push_cause(cause);
        }
    }

    /// Adds changes of cells to the open entry. Reads see them at once.
    pub fn log_effects(&mut self, effects: Effects) {
        effects.iter().take(PREFETCHED_KEYS).for_each(|(cell, _)| self.cells.prefetch(cell));
        let cache = self.cache.get_mut();
        effects.iter().for_each(|(cell, value)| cache.note_write(cell, value.as_deref()));
        let offset = self.open.effects().len();
        self.open.push_effects(&effects);
        self.cells.add(self.open.effects(), offset);
    }

    /// Does what a command's effects ask of the leader before they are logged: it packs their ONCE
    /// tokens, and starts their timers.
    pub fn log_timers_and_tokens(&mut self, core: &mut Core, now: Now, effects: &mut Effects) {
        self.open.begin_write();
        tokens::pack_all(core, now, self, effects);
        self.log_timers(core, now, effects);
    }

    /// The same for effects that have no tokens.
    pub fn log_timers(&mut self, core: &mut Core, now: Now, effects: &mut Effects) {
        if start_timers(effects, self.age_ms(now)) {
            self.log_age(core, now);
        }
    }

    /// The shard's [age].
    pub fn age_ms(&self, now: Now) -> u64 {
        self.age.at(now)
    }

    /// Returns the age, and logs it unless that was done a moment ago.
    fn log_age(&mut self, core: &Core, now: Now) -> u64 {
        let age_ms = self.age_ms(now);
        if age_ms >= self.state.age_ms + LOG_AGE_EVERY_MS {
            self.log(core, Op::Age(age_ms));
        }
        age_ms
    }

    /// The date by which sessions are old or unborn. Unlike today's date, it never goes back by
    /// more than [`LOG_LEAD_EVERY_MS`] and what the age loses when the leader changes.
    pub fn session_date_ms(&self, now: Now) -> u64 {
        now.wall_ms.max(self.age_ms(now).saturating_add(self.state.date_lead_ms))
    }

    /// Call this with each write, since that may be the first of a session born today.
    pub fn log_date_lead(&mut self, core: &Core, now: Now) {
        let lead_ms = now.wall_ms.saturating_sub(self.age_ms(now));
        if lead_ms > self.state.date_lead_ms + LOG_LEAD_EVERY_MS {
            self.log(core, Op::DateLead(lead_ms));
        }
    }

    /// Call this before keys are expired by today's date, which none may be before the barrier.
    pub fn log_expiring(&mut self, core: &Core, now: Now) {
        if now.wall_ms > self.state.expired_by_ms {
            self.log(core, Op::Expiring(now.wall_ms));
        }
    }

    /// Notes that a write has deleted a key by giving it the deadline `at_ms`, which may have
    /// passed by another node's date alone. One that no right clock has reached is ignored.
    pub fn note_ended(&mut self, now: Now, at_ms: u64) {
        if at_ms <= onetrip_commands::expiry_date_ms(now.wall_ms, at_ms) {
            self.ended_by_ms = self.ended_by_ms.max(at_ms);
        }
    }

    /// Logs what has been noted so as an expiry, of which there may be none before the barrier.
    pub fn log_ended(&mut self, core: &Core) {
        if self.ended_by_ms > self.state.expired_by_ms {
            self.log(core, Op::Expiring(self.ended_by_ms));
        }
    }

    fn last_expiry_ms(&self) -> u64 {
        self.state.expired_by_ms.max(self.ended_by_ms)
    }

    /// The date of the last expiry, as locks are to tell it.
    pub fn told_expiry_ms(&self) -> Option<u64> {
        (!broken(Break::LockHidesExpiry)).then(|| self.last_expiry_ms())
    }

    /// The date by which keys expire. An earlier leader's may have been ahead of ours.
    pub fn expiry_date_ms(&self, now: Now) -> u64 {
        match broken(Break::ExpiryDateGoesBack) {
            true => now.wall_ms,
            false => onetrip_commands::expiry_date_ms(now.wall_ms, self.last_expiry_ms()),
        }
    }

    /// The latest date that a replay of `command` would go by, if the log ended here.
    pub fn replay_date_ms(&self, command: &Command) -> u64 {
        let expired_by_ms = self.state.expired_by_ms;
        command.clock_ms().max(if broken(Break::ReplayBeforeLastExpiry) {
            0
        } else {
            expired_by_ms
        })
    }

    /// Has every replica tell `client` when it has the open entry.
    pub fn notify(&mut self, client: ClientId) {
        self.open.notify(client);
    }

    /// Where the next effects will begin among those of the open entry.
    pub fn effects_offset(&self) -> usize {
        self.open.effects().len()
    }

    /// Notes that witnesses have the request behind the open entry's effects from `offset` on.
    pub fn note_recorded(&mut self, core: &Core, write: Recorded, offset: usize) {
        let least_bytes = core.settings.bounds.referred_bytes;
        self.references.note(write, self.open.effects(), offset, least_bytes);
    }

    /// Somebody may be waiting for entries unseen, so for a while they are closed promptly.
    pub fn hurry(&mut self, core: &Core, now: Now) {
        self.closing.hurry(core, now);
    }

    /// Sets a time by which the open entry must be closed, and closes it now if it is full.
    pub fn close_by(&mut self, core: &mut Core, now: Now, delay_us: u64) {
        self.closing.set(now, delay_us);
        if self.open.bytes() >= core.settings.batch_bytes {
            self.close(core, now);
        }
    }

    /// Makes sure that the open entry is proposed at the next flush, and returns its index.
    pub fn close_even_if_empty(&mut self, core: &mut Core, now: Now) -> Index {
        let index = self.open_index(core);
        self.is_awaited = true;
        self.close_by(core, now, 0);
        index
    }

    /// For telling whether a request has left anything to flush.
    pub fn mark(&self) -> LogMark {
        LogMark { uncommitted: self.uncommitted.len(), close_at_us: self.close_at_us() }
    }

    /// When the open entry must be closed.
    pub fn close_at_us(&self) -> Option<u64> {
        self.closing.at_us()
    }

    /// Proposes the open entry to Raft, unless it is empty and nobody waits for it.
    pub fn close(&mut self, core: &mut Core, now: Now) {
        self.close_entry(core, now, false);
    }

    fn close_entry(&mut self, core: &mut Core, now: Now, is_handoff: bool) {
        self.closing.note_closed(core, now);
        if std::mem::take(&mut self.is_awaited) || self.open.bytes() > 0 {
            assert!(!self.has_ended, "two leaders would fill one index of one term");
            let (index, writes) = (self.open_index(core), std::mem::take(&mut self.open_writes));
            self.log_cutoff(core, now, is_handoff);
            if let Some(nonce) = self.nonce.take() {
                self.open.begin_with(&nonce);
            }
            let entry = core.raft.propose(self.open.finish());
            assert_eq!(
                (entry.term, entry.index),
                (self.term, index),
                "clients were told this place"
            );
            self.cells.close(index, entry::effect_list(&entry.data));
            let overhead_bytes =
                if self.is_lagging(core, now) { writes * WRITE_OVERHEAD } else { 0 };
            self.overhead_bytes += overhead_bytes;
            self.uncommitted.push_back(Proposed {
                index,
                at_us: now.mono_us,
                writes,
                overhead_bytes,
            });
            self.bound_cache(core);
        }
    }

    /// Closes the open entry as the last that this leader ever proposes.
    pub fn close_for_good(&mut self, core: &mut Core, now: Now) {
        self.close_entry(core, now, true);
        self.has_ended = !broken(Break::ServeAfterHandoff);
    }

    /// Closes the open entry, and adds one with nothing in it. Returns that one's index.
    pub fn log_empty_entry(&mut self, core: &mut Core, now: Now) -> Index {
        self.close(core, now);
        let index = self.open_index(core);
        core.raft.propose(Vec::new());
        index
    }

    /// The cache of cells, which is as of [`Tail::end_index`].
    pub fn cache(&mut self) -> &mut Cache {
        self.cache.get_mut()
    }

    /// About how much memory the cache of cells takes.
    pub fn cache_bytes(&self) -> usize {
        self.cache.borrow().bytes()
    }

    /// Follows the committed age, and lets the cache give memory back even while nothing is logged.
    pub fn tick(&mut self, core: &Core, now: Now) {
        self.age.note_committed(core.committed.age_ms, now);
        self.bound_cache(core);
        self.cache.get_mut().tick();
    }

    /// Follows the host's latest bound, and frees a little if the cache is above it.
    fn bound_cache(&mut self, core: &Core) {
        self.cache.get_mut().set_bound(core.cache_bytes.unwrap_or(core.settings.cache_bytes));
    }

    /// Whether our own `entry` is among those that a commit up to `index` is about to release.
    pub fn commits(&self, entry: Index, index: Index) -> bool {
        self.uncommitted.front().is_some_and(|oldest| (oldest.index..=index).contains(&entry))
    }

    /// The log is committed through `index`.
    pub fn handle_committed(&mut self, index: Index) {
        while let Some(entry) = self.uncommitted.pop_front_if(|entry| entry.index <= index) {
            self.overhead_bytes -= entry.overhead_bytes;
        }
    }

    /// The store has applied the log through `stored`, so the tail now begins after that.
    pub fn handle_stored(&mut self, stored: Index) {
        self.packs.handle_stored(stored);
        self.cells.handle_stored(stored);
    }

    /// Whether everything that this leader has logged is committed.
    pub fn is_all_committed(&self) -> bool {
        self.uncommitted.is_empty() && self.open.bytes() == 0
    }

    /// Whether an entry has waited unusually long to be committed.
    pub fn is_lagging(&self, core: &Core, now: Now) -> bool {
        self.uncommitted
            .front()
            .is_some_and(|oldest| now.mono_us > oldest.at_us + core.settings.election_timeout_us)
    }

    /// The size of the entries that the store lacks, the open one included.
    pub fn bytes(&self, core: &Core) -> usize {
        core.raft.log().tail_bytes() + core.raft.proposed_bytes() + self.open.bytes()
    }

    /// Whether the tail has reached its bound, so that writes must be refused.
    pub fn is_full(&self, core: &Core) -> bool {
        self.bytes(core) + self.overhead_bytes >= core.settings.tail_bytes
    }

    /// Whether the log has room and time for background work.
    pub fn has_slack(&self, core: &Core, now: Now) -> bool {
        !self.is_lagging(core, now) && !self.is_full(core)
    }

    /// How many writes have run and are not committed.
    pub fn unordered_writes(&self) -> usize {
        self.open_writes + self.uncommitted.iter().map(|entry| entry.writes).sum::<usize>()
    }
}
