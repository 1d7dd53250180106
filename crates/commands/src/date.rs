//! The leader's date, as a request goes by it.
//!
//! Keys expire by that date, and not by the time in the request. A replay has another date, which
//! is never later than the one by which a fast write ran. So whatever the date changes in an
//! outcome is noted here, and such a request completes by the ordered path only.
//!
//! A *span*, which is a time to live that counts from now, should count from that date too. But a
//! write can be fast only if it counts from the time in its request, as a replay would. So that may
//! take a little off a span. If it would take more, the leader runs the write again by the date.
//!
//! TIME answers that date too, since a request from a nearer region may overtake one with an
//! earlier time in it. But the next leader's date may be behind, and so may another shard's. So a
//! key's shard keeps the last time that was told to a request on it, whatever became of the key.
//! Keys share those cells by their hashes, so that they are few and need never be deleted.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use bytes::Bytes;

use crate::keyspace::layout::TOLD_TIME;
use crate::{Cells, Effects, Key, transaction};

/// A time that was told and is further ahead than this came from a wrong date, and must not stick.
const MAX_AHEAD_MS: u64 = 600_000;
/// A request goes by no time that is further behind the date than this, even in a replay.
const MAX_BEHIND_MS: u64 = 2_000;
/// A span may lose one part in so many on the way to its leader,
const PARTS_OF_A_SPAN: u64 = 8;
/// and no more than the longest way takes.
const LONGEST_WAY_MS: u64 = 250;

/// How far apart two nodes' dates can be while a majority's clocks are right.
const MAX_APART_MS: u64 = 4_000;

/// The date by which keys are judged at `now_ms`, if another leader has expired some by
/// `expired_by_ms`. Otherwise one of those could be found gone beside one that ends before it. A
/// date that no right clock could have given must not stick.
pub fn expiry_date_ms(now_ms: u64, expired_by_ms: u64) -> u64 {
    if expired_by_ms.abs_diff(now_ms) <= MAX_APART_MS { now_ms.max(expired_by_ms) } else { now_ms }
}

/// Whether any span would lose too much at `now_ms` by counting from `sent_ms`.
pub fn is_late_for_all_spans(sent_ms: u64, now_ms: u64) -> bool {
    now_ms.saturating_sub(sent_ms) > LONGEST_WAY_MS
}

/// The date of one run of a command.
pub struct Date<'a> {
    pub now_ms: u64,
    /// The latest date by which the shard has expired a key, unless other shards are not to be
    /// told of such dates.
    pub expired_by_ms: Option<u64>,
    /// The leader has spans count from no earlier than this.
    pub spans_from_ms: u64,
    ended_by_ms: Cell<u64>,
    /// The shard, unless the date is not its leader's.
    cells: Option<&'a dyn Cells>,
    has_mattered: Cell<bool>,
    has_unannounced_span: Cell<bool>,
    has_late_span: Cell<bool>,
    /// What the command has told so far, by cell.
    told_ms: RefCell<BTreeMap<[u8; 3], u64>>,
}

/// What a command has made of the date.
#[derive(Default)]
pub struct Dating {
    /// The outcome might have been another by an earlier date.
    pub has_mattered: bool,
    /// It gave a span that it did not [announce](crate::spans).
    pub has_unannounced_span: bool,
    /// It gave a span that would lose too much by counting from the request's own time.
    pub has_late_span: bool,
    /// The effects that keep what TIME has answered.
    pub told_time: Effects,
    /// The latest deadline that had passed when it was given, so that its key was deleted, or zero.
    /// That counts as an expiry by this date.
    pub ended_by_ms: u64,
}

/// `None` for a hidden key, on which no script runs.
fn cell_of(key: &Key) -> Option<[u8; 3]> {
    let [.., high, low] = transaction::hash(key.user_name()?).to_be_bytes();
    Some([TOLD_TIME, high, low])
}

impl<'a> Date<'a> {
    pub fn new(now_ms: u64, cells: Option<&'a dyn Cells>) -> Date<'a> {
        let (expired_by_ms, ended_by_ms, has_mattered, has_unannounced_span, told_ms) =
            Default::default();
        Date {
            now_ms,
            expired_by_ms,
            spans_from_ms: 0,
            has_late_span: Cell::new(false),
            ended_by_ms,
            cells,
            has_mattered,
            has_unannounced_span,
            told_ms,
        }
    }

    /// Whether the run has gone by the date so far.
    pub fn has_mattered(&self) -> bool {
        self.has_mattered.get()
    }

    pub fn dating(&self) -> Dating {
        Dating {
            has_mattered: self.has_mattered.get(),
            has_unannounced_span: self.has_unannounced_span.get(),
            has_late_span: self.has_late_span.get(),
            told_time: self.take_told_time(),
            ended_by_ms: self.ended_by_ms.get(),
        }
    }

    /// The date of the shard's last expiry, unless every other shard's has surely passed it.
    pub fn recent_expiry_ms(&self) -> Option<u64> {
        self.expired_by_ms.filter(|&ms| ms > 0 && ms.abs_diff(self.now_ms) <= MAX_APART_MS)
    }

    /// Notes that a command which was sent at `sent_ms` has deleted a key by giving it the deadline
    /// `at_ms`. A deadline that every leader's date has surely passed needs no note.
    pub fn note_ended(&self, at_ms: u64, sent_ms: u64) {
        if sent_ms.saturating_sub(at_ms) <= MAX_APART_MS {
            self.ended_by_ms.update(|before_ms| before_ms.max(at_ms));
        }
    }

    /// The latest such deadline, if there is one to tell other shards.
    pub fn ended_by_ms(&self) -> Option<u64> {
        self.expired_by_ms.and(Some(self.ended_by_ms.get())).filter(|&ms| ms > 0)
    }

    /// Whether `at_ms` has come, for a command that was sent at `sent_ms`.
    pub fn has_reached(&self, at_ms: u64, sent_ms: u64) -> bool {
        let has_come_since = sent_ms < at_ms && at_ms <= self.now_ms;
        self.has_mattered.update(|before| before || has_come_since);
        at_ms <= sent_ms || has_come_since
    }

    /// The time that a command which was sent at `sent_ms` may store as the present.
    ///
    /// One that seems to have been long on its way may come from a machine that was frozen, and has
    /// yet to learn the date. It takes effect only now, so to go by a later time is never wrong.
    /// Going by the limit, and not by the date, keeps a pipeline's times in their order.
    pub fn recent_ms(&self, sent_ms: u64) -> u64 {
        let is_old = sent_ms.saturating_add(MAX_BEHIND_MS) < self.now_ms;
        if is_old { self.go_by() - MAX_BEHIND_MS } else { sent_ms }
    }

    /// From when a span counts, in a command that was sent at `sent_ms`. If that time
    /// [is steady](Date::steady_start_ms), it is kept for all but short spans.
    pub fn start_of_span_ms(&self, sent_ms: u64, span_ms: u64, is_steady: bool) -> u64 {
        let (own_ms, from_ms) = (self.recent_ms(sent_ms), self.spans_from_ms.min(self.now_ms));
        let most_ms = if is_steady { MAX_BEHIND_MS } else { LONGEST_WAY_MS };
        let is_late = self.now_ms.saturating_sub(own_ms) > most_ms.min(span_ms / PARTS_OF_A_SPAN);
        self.has_late_span.update(|before| before || is_late);
        if from_ms <= own_ms || is_steady && !is_late {
            return own_ms;
        }
        self.go_by();
        from_ms
    }

    /// A time that can stand for `sent_ms` in several tries, and that is [recent](Date::recent_ms).
    pub fn steady_start_ms(&self, sent_ms: u64) -> u64 {
        let start_ms = self.recent_ms(sent_ms);
        if start_ms > sent_ms { start_ms.next_multiple_of(MAX_BEHIND_MS) } else { sent_ms }
    }

    pub fn note_unannounced_span(&self) {
        self.has_unannounced_span.set(true);
    }

    /// Notes that the outcome has gone by the date.
    pub fn go_by(&self) -> u64 {
        self.has_mattered.set(true);
        self.now_ms
    }

    /// The least that TIME may answer on these keys. Each comes with what its own shard has told,
    /// if that is another, or else with zero.
    pub fn floor_ms<'k>(&self, keys: impl IntoIterator<Item = (&'k Key, u64)>) -> u64 {
        // Other keys share the cells, so a replay might find other times there.
        self.has_mattered.set(true);
        let stored_ms = |key| {
            let cell = cell_of(key)?;
            self.told_ms(key).or_else(|| {
                let time = self.cells?.get(&cell)?;
                Some(u64::from_be_bytes(time[..].try_into().expect("a stored time is well formed")))
            })
        };
        let times_ms = keys.into_iter().flat_map(|(key, ms)| [ms, stored_ms(key).unwrap_or(0)]);
        times_ms.filter(|&ms| ms <= self.now_ms.saturating_add(MAX_AHEAD_MS)).max().unwrap_or(0)
    }

    /// Keeps `time_ms`, which must be at least the [floor](Date::floor_ms) of these keys.
    pub fn keep<'k>(&self, keys: impl IntoIterator<Item = &'k Key>, time_ms: u64) {
        let cells = keys.into_iter().filter_map(cell_of);
        self.told_ms.borrow_mut().extend(cells.map(|cell| (cell, time_ms)));
    }

    /// What this command has kept for the key.
    pub fn told_ms(&self, key: &Key) -> Option<u64> {
        let told_ms = self.told_ms.borrow();
        if told_ms.is_empty() { None } else { told_ms.get(&cell_of(key)?).copied() }
    }

    /// The effects that store what has been kept.
    pub fn take_told_time(&self) -> Effects {
        let effect = |(cell, ms): ([u8; 3], u64)| {
            (cell.to_vec(), Some(Bytes::copy_from_slice(&ms.to_be_bytes())))
        };
        self.told_ms.take().into_iter().map(effect).collect()
    }
}
