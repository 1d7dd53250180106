//! The marks among a request's effects that say what they mean.
//!
//! A note is the deletion of a cell that never exists. So it passes through the log, the leader's
//! tail and the store like any other effect, and changes nothing.

use bytes::Bytes;

use crate::Cell;
use crate::keyspace::layout::NOTES;
use crate::keyspace::string::STRING_FIELD;
use crate::keyspace::{Fields, Header, Value, collection, list, stream};

/// What the effects of one slot, which follow, have done to its key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Note {
    /// Follows the slot's last effect.
    End,
    /// Nothing that a user could see: the key was locked, watched or tidied.
    Unchanged,
    Deleted,
    Expired,
    /// It is a new string. The header is among the effects.
    String,
    /// A string has another time to live, or none.
    Expiry,
    Fields {
        kind: Kind,
        /// The key existed, and nothing of its old value is left.
        is_replaced: bool,
        has_new_expiry: bool,
        /// A list or a stream has lost some at its ends, whose cells are not among the effects.
        is_trimmed: bool,
        /// A stream's new entries do not explain its counters.
        has_new_counters: bool,
    },
    /// Stands alone, before the cells of a backup.
    Restore,
    /// Cells of the value that a [job](crate::job) is building for the key.
    Staged(Kind),
    /// Whatever was staged for the key so far will never be its value.
    Unstaged,
    /// What was staged is now its value. The header is among the effects.
    Switched,
}

/// The types whose values are kept in field cells.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Hash,
    Set,
    Sorted,
    List,
    Stream,
}

impl Kind {
    const ALL: [Kind; 5] = [Kind::Hash, Kind::Set, Kind::Sorted, Kind::List, Kind::Stream];
    /// Release 0.5.0 tells the types before streams by the remainder of this. A stream is staged in
    /// a generation with all these low bits set, which no key of that release has come near.
    const EARLIER: u64 = Kind::Stream as u64;
    const STREAM_BITS: u64 = (1 << 23) - 1;

    /// The first generation from `least` on in which a value of this type may be staged. A backup
    /// has no notes, so there the generation itself must tell the type.
    pub fn staged_from(self, least: u64) -> Option<u64> {
        if self == Kind::Stream {
            return Some(least | Kind::STREAM_BITS);
        }
        let generation = least.checked_next_multiple_of(Kind::EARLIER)? + self as u64;
        if Kind::of_staged(generation) == self {
            Some(generation)
        } else {
            generation.checked_add(Kind::EARLIER)
        }
    }

    /// The type of what is staged in that generation.
    pub fn of_staged(generation: u64) -> Kind {
        match generation & Kind::STREAM_BITS {
            Kind::STREAM_BITS => Kind::Stream,
            _ => Kind::ALL[(generation % Kind::EARLIER) as usize],
        }
    }

    pub fn of(value: &Value) -> Option<Kind> {
        match value {
            Value::Hash(_) => Some(Kind::Hash),
            Value::Collection(summary) => Some(summary.kind.into()),
            Value::List(_) => Some(Kind::List),
            Value::Stream(_) => Some(Kind::Stream),
            Value::Absent | Value::String(_) | Value::LongString { .. } => None,
        }
    }
}

impl From<collection::Kind> for Kind {
    fn from(kind: collection::Kind) -> Kind {
        if kind == collection::Kind::Set { Kind::Set } else { Kind::Sorted }
    }
}

/// Whether the effect on this cell is a note, and no real deletion.
pub fn is_note(cell: &[u8]) -> bool {
    cell.first() == Some(&NOTES)
}

/// The notes that carry nothing, by their number in the log.
const SIMPLE: [Note; 9] = [
    Note::End,
    Note::Unchanged,
    Note::Deleted,
    Note::Expired,
    Note::String,
    Note::Expiry,
    Note::Restore,
    Note::Unstaged,
    Note::Switched,
];
/// In place of the flags of [`Note::Fields`].
const STAGED: u8 = 8;

impl Note {
    /// For a user's key that goes from `before` to `after` with these edits. `None` if its effects
    /// are understood without a note, or if it has none.
    pub fn describing(before: &Header, after: &Header, edits: &Fields) -> Option<Note> {
        let existed = before.value != Value::Absent;
        let old_expiry = before.expire_at_ms.filter(|_| existed);
        if let Some(kind) = Kind::of(&after.value) {
            if before.staged > 0 && after.generation == before.staged {
                return Some(Note::Switched);
            }
            let is_replaced = existed
                && (Kind::of(&before.value) != Some(kind) || before.generation != after.generation);
            let has_new_expiry = after.expire_at_ms != old_expiry.filter(|_| !is_replaced);
            let are_edits_plain = edits.values().all(|value| kind == Kind::Hash && value.is_some());
            let stream = stream::continued(before, after);
            let is_trimmed = list::trimmed(before, after, edits).is_some()
                || stream
                    .is_some_and(|[old, new]| old.litter != new.litter && old.floor != new.floor);
            let has_new_counters = after.value.stream().is_some_and(|new| {
                super::stream::has_new_counters(stream.map(|[old, _]| old), new, edits)
            });
            let note =
                Note::Fields { kind, is_replaced, has_new_expiry, is_trimmed, has_new_counters };
            return (is_replaced
                || has_new_expiry
                || is_trimmed
                || has_new_counters
                || !are_edits_plain)
                .then_some(note);
        }
        match &after.value {
            Value::Absent => existed.then_some(Note::Deleted),
            Value::String(_) if after.value != before.value => None,
            _ if matches!(edits.get(STRING_FIELD), Some(Some(_))) => Some(Note::String),
            _ if after.expire_at_ms != old_expiry => Some(Note::Expiry),
            Value::String(_) if after != before => Some(Note::Unchanged),
            _ => None,
        }
    }

    pub fn effect(self) -> (Cell, Option<Bytes>) {
        let cell = match self {
            Note::Fields { kind, is_replaced, has_new_expiry, is_trimmed, has_new_counters } => {
                let flags = u8::from(is_replaced)
                    | u8::from(has_new_expiry) << 1
                    | u8::from(is_trimmed) << 2
                    | u8::from(has_new_counters) << 4;
                vec![NOTES, kind as u8, flags]
            }
            Note::Staged(kind) => vec![NOTES, kind as u8, STAGED],
            simple => {
                vec![
                    NOTES,
                    SIMPLE.iter().position(|&note| note == simple).expect("it is listed") as u8,
                ]
            }
        };
        (cell, None)
    }

    pub fn of_cell(cell: &[u8]) -> Option<Note> {
        match *cell {
            [NOTES, number] => SIMPLE.get(usize::from(number)).copied(),
            [NOTES, kind, STAGED] => Kind::ALL.get(usize::from(kind)).copied().map(Note::Staged),
            [NOTES, kind, flags] => Some(Note::Fields {
                kind: *Kind::ALL.get(usize::from(kind))?,
                is_replaced: flags & 1 != 0,
                has_new_expiry: flags & 2 != 0,
                is_trimmed: flags & 4 != 0,
                has_new_counters: flags & 16 != 0,
            }),
            _ => None,
        }
    }
}
