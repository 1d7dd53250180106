//! The number of a shard's keys, for DBSIZE and INFO.
//!
//! A command must not write a shared counter, or its effects would depend on what else has run, and
//! a replay would differ. So a slot whose key appears or goes only adds a *tally* to its effects,
//! and the leader [turns those](apply_tallies) into a write of the counter as it logs them. A write
//! that changes neither a key's existence nor whether it expires has none.
//!
//! A shard that an earlier release has written, or a restore, has keys that were never counted. The
//! counter then covers only the keys before a cursor, which [`Count::advance`] moves on.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::changes::Note;
use crate::flush::Flush;
use crate::key::{Space, tag_in_shard};
use crate::keyspace::layout::{self, KEY_COUNT, NOTES, TAGS};
use crate::keyspace::{Header, Slot, Value};
use crate::pace::Stopwatch;
use crate::program::kind;
use crate::scan::Walk;
use crate::transaction::{AttemptId, ledger};
use crate::{Cell, Cells, Command, Effects, Key, Outcome, Reply};

const COUNTER_CELL: &[u8] = &[KEY_COUNT];
/// A tally's name is this, the key's [`state`] before and after, and the name of its header.
const TALLY: [u8; 2] = [NOTES, u8::MAX];
/// How many keys one step of counting may pass.
const STEP_KEYS: usize = 2_000;
/// How many cells are looked at to find out whether a shard with no counter is empty.
const FIRST_CELLS: usize = 256;
/// How many entries of the expiry index are looked at, to leave out keys that the sweep has yet to
/// reach. Passing a run of deleted entries counts as a quarter of these.
const OVERDUE_ENTRIES: usize = 256;

/// A number of keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub keys: u64,
    /// Those of them that have a time to live.
    pub expiring: u64,
}

impl Totals {
    fn add(&mut self, state: u8, sign: i64) {
        self.keys = self.keys.saturating_add_signed(sign * i64::from(state > 0));
        self.expiring = self.expiring.saturating_add_signed(sign * i64::from(state > 1));
    }
}

/// 0 if the key is absent, 1 if it is there for good, and 2 if it has a time to live.
fn state(header: &Header) -> u8 {
    u8::from(header.value != Value::Absent) << u8::from(header.expire_at_ms.is_some())
}

/// What is stored. Invariant: `totals` are those of the users' keys before the cursor that are not
/// flushed, overdue or not.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Counter {
    totals: Totals,
    /// The first cell that has not been counted, unless all have.
    cursor: Option<Cell>,
}

impl Counter {
    fn of(cells: &dyn Cells) -> Counter {
        match cells.get(COUNTER_CELL) {
            Some(value) => postcard::from_bytes(&value).expect("a stored counter is well formed"),
            None => Counter {
                totals: Totals::default(),
                cursor: (!is_plainly_empty(cells)).then(|| vec![TAGS]),
            },
        }
    }

    pub fn effect(&self) -> (Cell, Option<Bytes>) {
        (COUNTER_CELL.to_vec(), Some(encode(self)))
    }

    fn advance(&mut self, walk: Walk, cells: &dyn Cells) -> Option<Cell> {
        let flush = Flush::under_way(cells);
        walk.run(cells, &mut |_, header_cell, header| {
            self.totals.add(state(header), (!is_flushed(&flush, header_cell, cells)).into());
            Some(0)
        })
    }
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("writing to memory cannot fail").into()
}

fn is_flushed(flush: &Option<Flush>, header_cell: &[u8], cells: &dyn Cells) -> bool {
    flush.as_ref().is_some_and(|flush| flush.covers(header_cell, |mark| cells.get(mark)))
}

/// True if a short look shows that the shard has no user's key.
fn is_plainly_empty(cells: &dyn Cells) -> bool {
    let (mut seen, mut is_empty) = (0, true);
    cells.scan_resumably(&[TAGS], &[TAGS + 1], &mut |cell, value| {
        seen += 1;
        let is_users = layout::owner_of(cell).is_some_and(|(key, _)| key.user_name().is_some());
        is_empty = value.is_some() && seen < FIRST_CELLS && !is_users;
        is_empty
    });
    is_empty
}

/// The effect that tells the leader of a change to a user's key, if that changes the count.
pub(crate) fn tally(cell: &[u8], before: &Header, after: &Header) -> Option<(Cell, Option<Bytes>)> {
    let states = [state(before), state(after)];
    (states[0] != states[1]).then(|| ([&TALLY, &states, cell].concat(), None))
}

/// Whether [`apply_tallies`] may have anything to do.
pub fn may_have_tallies(effects: &Effects) -> bool {
    effects.iter().any(|(cell, value)| value.is_none() && cell.first() == Some(&NOTES))
}

/// Replaces the tallies among `effects` by a write of the counter. `cells` must be as they are just
/// before the effects, and be allowed to wait for the disk.
pub fn apply_tallies(effects: &mut Effects, cells: &dyn Cells) {
    if effects.iter().any(|(cell, _)| Note::of_cell(cell) == Some(Note::Restore)) {
        return effects.push((COUNTER_CELL.to_vec(), None));
    }
    let mut loaded = None;
    effects.retain(|(cell, _)| {
        let Some([before, after, header_cell @ ..]) = cell.strip_prefix(&TALLY) else {
            return true;
        };
        let (counter, flush) =
            loaded.get_or_insert_with(|| (Counter::of(cells), Flush::under_way(cells)));
        if counter.cursor.as_ref().is_none_or(|cursor| header_cell < &cursor[..])
            && !is_flushed(flush, header_cell, cells)
        {
            counter.totals.add(*after, 1);
            counter.totals.add(*before, -1);
        }
        false
    });
    effects.extend(loaded.map(|(counter, _)| counter.effect()));
}

/// For checks: what the counter says, and what a walk over the same keys finds.
pub fn counted_and_found(cells: &dyn Cells) -> (Totals, Totals) {
    let (counter, mut found) = (Counter::of(cells), Counter::default());
    let until = counter.cursor.as_deref();
    let mut next = Some(Cell::new());
    while let Some(from) = next {
        next = found.advance(Walk { from: &from, until, keys: STEP_KEYS, stopwatch: None }, cells);
    }
    (counter.totals, found.totals)
}

/// A shard's answer to [`Count::ask`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Count {
    /// `None` until all its keys have been counted.
    pub totals: Option<Totals>,
    /// Transactions that may have been answered, and have yet to write their keys back. `None` if
    /// they are too many to list.
    pub holders: Option<Vec<AttemptId>>,
}

impl Count {
    /// It has no keys: submit it to the shard.
    pub fn ask() -> Command {
        Command { keys: Vec::new(), read_only: true, program: Bytes::from_static(&[kind::COUNT]) }
    }

    /// Counts some more keys of that shard. It answers 1 if any are left, and else 0.
    pub fn advance(shard: u16, shards: u16) -> Command {
        let key = Key::hidden(Space::System, &tag_in_shard(shard, shards), b"count");
        Command { keys: vec![key], read_only: false, ..Count::ask() }
    }

    /// Any other reply is given back.
    pub fn from_reply(reply: Reply) -> Result<Count, Reply> {
        match &reply {
            Reply::Bulk(count) => postcard::from_bytes(count).map_err(|_| reply.clone()),
            _ => Err(reply),
        }
    }
}

/// Runs a [`Count::advance`]. Where it ends differs between replicas, so it must not be replayed.
pub(crate) fn advance(cells: &dyn Cells, stopwatch: Option<Stopwatch>) -> Outcome {
    let mut counter = Counter::of(cells);
    if let Some(from) = counter.cursor.take() {
        let walk = Walk { from: &from, until: None, keys: STEP_KEYS, stopwatch };
        counter.cursor = counter.advance(walk, cells);
    }
    let reply = Reply::Int(counter.cursor.is_some().into()).encode();
    Outcome::Done { reply, effects: vec![counter.effect()] }
}

/// Runs a [`Count::ask`].
pub(crate) fn answer(now_ms: u64, cells: &dyn Cells) -> Outcome {
    let Counter { mut totals, cursor } = Counter::of(cells);
    let overdue = count_overdue(now_ms, cells);
    totals.keys = totals.keys.saturating_sub(overdue);
    totals.expiring = totals.expiring.saturating_sub(overdue);
    let (mut holders, next) = ledger::holders(0, cells);
    holders.retain(|holder| !holder.only_reads());
    let count = Count {
        totals: cursor.is_none().then_some(totals),
        holders: next.is_none().then_some(holders),
    };
    Outcome::answer(&Reply::Bulk(encode(&count)))
}

fn count_overdue(now_ms: u64, cells: &dyn Cells) -> u64 {
    let (mut due, mut seen) = (BTreeSet::new(), 0);
    let until = layout::expiry_cell(now_ms, b"");
    cells.scan_resumably(&[layout::EXPIRY_INDEX], &until, &mut |cell, value| {
        due.extend(value.map(|_| layout::key_of_expiry_cell(cell)));
        seen += if value.is_some() { 1 } else { OVERDUE_ENTRIES / 4 };
        seen < OVERDUE_ENTRIES
    });
    let flush = Flush::under_way(cells);
    let is_overdue = |key: &&Key| {
        let slot = Slot::load(key, cells);
        slot.exists()
            && slot.header.is_overdue(now_ms)
            && !is_flushed(&flush, &layout::header_cell(key), cells)
    };
    due.iter().filter(|key| key.user_name().is_some()).filter(is_overdue).count() as u64
}
