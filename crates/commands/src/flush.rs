//! FLUSHDB on one shard: every user's key goes at one instant, and their cells are deleted
//! afterwards. A [`ShardLock`] makes that the same instant in all shards.
//!
//! A shard can have millions of keys, so the command itself writes only one cell, the [`Flush`].
//! That has a cursor, and a key is *flushed* if it is at or beyond the cursor and has no *mark* of
//! this flush. The leader moves the cursor on a few keys at a time, deleting those that it passes.
//! Before a request uses a flushed key, the leader deletes that key out of turn and marks it, so
//! that the cursor spares what is written there next.
//!
//! Invariant: no command runs on a flushed key, so commands know nothing of flushes. Only walks
//! over the whole shard, which name no keys, must leave the flushed ones out themselves.
//!
//! Hidden keys are never flushed, so ONCE tokens, scripts and transactions' records stay.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::count::Counter;
use crate::functions::Edition;
use crate::key::Space;
use crate::keyspace::{Slot, Value, layout};
use crate::lua::Allowance;
use crate::meter::Meter;
use crate::pace::Stopwatch;
use crate::panics::{self, Uncontained};
use crate::program::kind;
use crate::scan::Walk;
use crate::transaction::{self, AttemptId, AttemptName, ShardLock};
use crate::{Cell, Cells, Command, Effects, Executor, Key, Outcome, Reply, Sweep};

/// The cell that holds the shard's [`Flush`], for as long as one is under way.
pub const FLUSH_CELL: &[u8] = &[layout::FLUSH];
/// The names of that cell and of all marks are at least the first of these, and less than the
/// second.
pub const FLUSH_CELLS: (&[u8], &[u8]) = (FLUSH_CELL, &[layout::FLUSH_MARKS + 1]);

/// A step deletes no further key once it has this many effects. A small hash can have over a
/// hundred.
const STEP_EFFECTS: usize = 2_048;

/// A flush that has taken effect, and whose keys are not all deleted yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flush {
    /// Tells its marks from those of a flush that it has overtaken, and names it in the feed.
    number: [u8; 8],
    /// The name of the first cell that has not been passed.
    cursor: Cell,
}

impl Flush {
    /// Flushes `shard`, and answers OK. The leader must see to it that no key is
    /// [locked](Flush::locked_key).
    pub fn command(shard: u16, shards: u16) -> Command {
        let key = Key::hidden(Space::System, &crate::key::tag_in_shard(shard, shards), b"flush");
        Command { keys: vec![key], read_only: false, program: Bytes::from_static(&[kind::FLUSH]) }
    }

    /// Answers 1 while a shard has flushed keys left to delete, and else 0. It has no keys, like a
    /// scan.
    pub fn progress_command() -> Command {
        Command {
            keys: Vec::new(),
            read_only: true,
            program: Bytes::from_static(&[kind::FLUSH_PROGRESS]),
        }
    }

    /// Whether it is a [`Flush::command`].
    pub fn is_command(command: &Command) -> bool {
        command.program.first() == Some(&kind::FLUSH)
            && matches!(&command.keys[..], [key] if key.is_system())
    }

    /// Whether the command flushes the shard, changes its functions or locks it for either, and so
    /// conflicts with every write and every lock.
    pub fn needs_whole_shard(command: &Command) -> bool {
        Flush::is_command(command)
            || ShardLock::is_taken_by(command)
            || Edition::switched_to_by(command).is_some()
    }

    /// Whether the command, which had these effects, has begun a flush.
    pub fn is_begun_by(command: &Command, effects: &Effects) -> bool {
        (Flush::is_command(command) || ShardLock::is_step(command))
            && effects.iter().any(|(cell, _)| cell == FLUSH_CELL)
    }

    /// The shard's flush, if it has one.
    pub fn under_way(cells: &dyn Cells) -> Option<Flush> {
        cells.get(FLUSH_CELL).as_deref().map(Flush::decode)
    }

    /// Whether a flush is under way or may have been decided, so that a key's cells may be stale.
    pub fn may_hide_keys(cells: &dyn Cells) -> bool {
        Flush::under_way(cells).is_some() || ShardLock::held(cells).is_some()
    }

    /// `value` is that of [`FLUSH_CELL`].
    pub fn decode(value: &[u8]) -> Flush {
        let (number, cursor) = value.split_first_chunk().expect("a stored flush is well formed");
        Flush { number: *number, cursor: cursor.to_vec() }
    }

    /// Whether its cursor has yet to move.
    pub fn is_new(&self) -> bool {
        self.cursor == [layout::TAGS]
    }

    /// Gives the flush that these effects begin a number that is unique to `name`, which is the
    /// same in all its shards.
    pub fn name_in(effects: &mut Effects, name: AttemptName) {
        // Half of the numbers are left for those that count on from this one.
        let number = (xxh3_64(&name) >> 1).to_be_bytes();
        for (_, value) in effects.iter_mut().filter(|(cell, _)| cell == FLUSH_CELL) {
            *value = value.as_ref().and_then(|it| Flush { number, ..Flush::decode(it) }.effect().1);
        }
    }

    /// What its deletions have in common in the feed.
    pub fn name(&self) -> AttemptName {
        std::array::from_fn(|at| self.number[at % self.number.len()])
    }

    fn effect(&self) -> (Cell, Option<Bytes>) {
        (FLUSH_CELL.to_vec(), Some([&self.number[..], &self.cursor].concat().into()))
    }

    /// A key that some transaction may have locked or claimed on this shard.
    pub fn locked_key(cells: &dyn Cells) -> Option<Key> {
        transaction::ledger::any_key(cells, |_| true)
    }

    /// Whether some transaction other than a flush has such a key.
    pub fn must_wait(cells: &dyn Cells) -> bool {
        transaction::ledger::any_key(cells, |key| !ShardLock::is_key(key)).is_some()
    }

    /// Whether `attempt` is among those that a flush must wait for.
    pub fn waits_for(attempt: &AttemptId, cells: &dyn Cells) -> bool {
        !transaction::ledger::keys_of(attempt, cells).is_empty()
    }

    /// Whether `cell` belongs to a flushed key. `get` reads another cell of the same shard.
    pub fn covers<V: AsRef<[u8]>>(
        &self,
        cell: &[u8],
        get: impl FnOnce(&[u8]) -> Option<V>,
    ) -> bool {
        let Some((key, header_bytes)) = layout::owner_of(cell) else { return false };
        let header_cell = &cell[..header_bytes];
        key.user_name().is_some()
            && header_cell >= &self.cursor[..]
            && get(&mark_cell(header_cell)).is_none_or(|mark| mark.as_ref() != self.number)
    }

    /// As [`Flush::covers`], where reading may fail.
    pub fn try_covers<V: AsRef<[u8]>, E>(
        &self,
        cell: &[u8],
        get: impl FnOnce(&[u8]) -> Result<Option<V>, E>,
    ) -> Result<bool, E> {
        let mut failure = None;
        let covers =
            self.covers(cell, |mark| get(mark).map_err(|error| failure = Some(error)).ok()?);
        failure.map_or(Ok(covers), Err)
    }

    /// Deletes and marks the flushed ones among `keys`. It sets `more` if it stopped at `limit` of
    /// them.
    pub fn clear(&self, keys: &[Key], limit: usize, cells: &dyn Cells) -> Sweep {
        let mut sweep = Sweep::default();
        for key in keys {
            let header_cell = layout::header_cell(key);
            if !self.covers(&header_cell, |mark| cells.get(mark)) {
                continue;
            }
            if sweep.expired.len() == limit || sweep.effects.len() >= STEP_EFFECTS {
                return Sweep { more: true, ..sweep };
            }
            sweep.effects.extend(delete(key, cells));
            sweep
                .effects
                .push((mark_cell(&header_cell), Some(Bytes::copy_from_slice(&self.number))));
            sweep.expired.push(key.clone());
        }
        sweep
    }

    /// Moves the cursor past up to `limit` keys and marks. It gives the flush as the effects leave
    /// it.
    ///
    /// It takes a long turn, so all the flushes on a thread get only a share of it between them.
    pub fn advance(
        &self,
        executor: &mut Executor,
        limit: usize,
        cells: &dyn Cells,
    ) -> (Sweep, Option<Flush>) {
        let stopwatch = executor.stopwatch();
        executor.as_long_turn(|| self.step(limit, stopwatch, cells))
    }

    fn step(
        &self,
        limit: usize,
        stopwatch: Option<Stopwatch>,
        cells: &dyn Cells,
    ) -> (Sweep, Option<Flush>) {
        let mut marks = Vec::new();
        cells.scan_names(&mark_cell(&self.cursor), &[layout::FLUSH_MARKS + 1], &mut |mark| {
            marks.push(mark.to_vec());
            marks.len() <= limit
        });
        // A mark may have no key, so the marks bound the step too.
        let until = marks.get(limit).map(|mark| mark[1..].to_vec());

        let mut found = Vec::new();
        let walk = Walk { from: &self.cursor, until: until.as_deref(), keys: limit, stopwatch };
        let stopped_at = walk.run(cells, &mut |key, header_cell, header| {
            let has_any = header.value != Value::Absent || header.loan.is_some();
            found.extend(has_any.then(|| (key, header_cell.to_vec())));
            Some(0)
        });

        let (mut sweep, mut cursor) = (Sweep::default(), stopped_at.or(until));
        for (key, header_cell) in found {
            if sweep.effects.len() >= STEP_EFFECTS {
                cursor = Some(header_cell);
                break;
            }
            if self.covers(&header_cell, |mark| cells.get(mark)) {
                sweep.effects.extend(delete(&key, cells));
                sweep.expired.push(key);
            }
        }
        marks.retain(|mark| cursor.as_ref().is_none_or(|cursor| mark[1..] < cursor[..]));
        sweep.effects.extend(marks.into_iter().map(|mark| (mark, None)));
        let next = cursor.map(|cursor| Flush { number: self.number, cursor });
        sweep.effects.push(next.as_ref().map_or((FLUSH_CELL.to_vec(), None), Flush::effect));
        (sweep, next)
    }
}

/// Marks sort as their keys' headers do.
fn mark_cell(header_cell: &[u8]) -> Cell {
    [&[layout::FLUSH_MARKS], header_cell].concat()
}

/// As DEL would. A key on which that panics is left as it is, since every later leader would meet
/// it too.
fn delete(key: &Key, cells: &dyn Cells) -> Effects {
    let deletion = panics::contain(|| {
        let (cells, mut effects) = (Uncontained(cells), Effects::new());
        let mut slot = Slot::load(key, &cells);
        slot.delete(&Meter::default()).expect("deleting one key is within the limits");
        slot.flush(&mut effects);
        effects
    });
    deletion.unwrap_or_default()
}

/// Runs a [`Flush::command`].
pub(crate) fn run(cells: &dyn Cells, allowance: &mut Allowance) -> Outcome {
    // It names none of the keys that it changes, so no witness could tell what it conflicts with.
    allowance.insist_on_the_log();
    Outcome::Done { reply: Reply::OK.encode(), effects: begin(cells) }
}

/// The effects that flush every key.
pub(crate) fn begin(cells: &dyn Cells) -> Effects {
    let number =
        Flush::under_way(cells).map_or(0, |earlier| u64::from_be_bytes(earlier.number) + 1);
    let flush = Flush { number: number.to_be_bytes(), cursor: vec![layout::TAGS] };
    vec![flush.effect(), Counter::default().effect()]
}
