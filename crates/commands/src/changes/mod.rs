//! What a user would call the effects in a shard's log: the changes that the feed gives out.
//!
//! Effects are blind writes of cells, and the same write can mean different things. A string's
//! header is written whole whether its value changed or it was only locked, and a field's cell is
//! deleted both by HDEL and as garbage. Whoever reads the log has no earlier state to compare with,
//! so a slot that is flushed says what it means:
//!
//! - The commonest writes say nothing, and so cost nothing. With no note, a string's header is a
//!   `set`, a field's value is an `hset`, and any other effect is no change.
//! - Any other write to a user's key has its effects put between a [`Note`] and an end mark.
//!
//! Every change gives the new value itself and no difference, so applying one twice does no harm.

mod note;
mod pending;
mod stored;
mod stream;

use bytes::Bytes;
pub use note::is_note;
pub(crate) use note::{Kind, Note};
pub use pending::Pending;
pub use stored::StoredKeys;
pub use stream::StreamChange;

use crate::Key;
use crate::keyspace::collection::{Record, member_of};
pub use crate::keyspace::stream::{Id as EntryId, words_of};
use crate::keyspace::{Header, Value, layout, list};

/// One change of one key. Times are in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change<'a> {
    /// The key is now this string, with this time to live or none, whatever it was before.
    Set {
        value: &'a [u8],
        expires_ms: Option<u64>,
    },
    Delete,
    /// Deleted because its time was over.
    Expired,
    Expire {
        expires_ms: u64,
    },
    Persist,
    SetField {
        field: &'a [u8],
        value: &'a [u8],
    },
    DeleteField {
        field: &'a [u8],
    },
    AddMember {
        member: &'a [u8],
    },
    RemoveMember {
        member: &'a [u8],
    },
    /// A member of a sorted set is new, or has another score.
    SetScore {
        member: &'a [u8],
        score: f64,
    },
    RemoveScored {
        member: &'a [u8],
    },
    /// A list is its elements in the order of their ids. The one with this id is new, or has
    /// another value.
    SetElement {
        id: i64,
        value: &'a [u8],
    },
    RemoveElement {
        id: i64,
    },
    /// All the elements with ids below `first` or above `last` are removed.
    KeepElements {
        first: i64,
        last: i64,
    },
    Stream(StreamChange<'a>),
    /// A part is added to the key's *staged* value, which no command sees.
    Staged(&'a Change<'a>),
    /// The staged value is emptied.
    Unstage,
    /// The staged value becomes the key's, with this time to live or none, and is then empty.
    Switch {
        expires_ms: Option<u64>,
    },
}

/// A score as ZSCORE gives it.
pub fn score_text(score: f64) -> String {
    crate::text::general(score, 17)
}

/// Is given each change, with the name of its key.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], Change);

/// The effects are those of a restore, which writes cells and no changes.
#[derive(Debug, PartialEq)]
pub struct Restored;

/// A cell's name, and its value unless it is deleted.
type Effect<'a> = (&'a [u8], Option<&'a [u8]>);

/// Whether an effect on this cell shows that a restore follows.
pub fn is_restore(cell: &[u8]) -> bool {
    matches!(Note::of_cell(cell), Some(Note::Restore))
}

/// Visits the changes of users' keys among the effects of whole requests, in order.
pub fn read<'a>(
    effects: impl IntoIterator<Item = Effect<'a>>,
    visit: Visit,
) -> Result<(), Restored> {
    let mut effects = effects.into_iter();
    while let Some((cell, value)) = effects.next() {
        match Note::of_cell(cell) {
            Some(Note::Restore) => return Err(Restored),
            Some(note) => {
                let noted: Vec<_> =
                    effects.by_ref().take_while(|(cell, _)| !is_note(cell)).collect();
                read_noted(note, &noted, visit);
            }
            None => value.into_iter().for_each(|value| read_plain(cell, value, visit)),
        }
    }
    Ok(())
}

fn read_plain(cell: &[u8], value: &[u8], visit: Visit) {
    let Some((key, part)) = part_of_users_key(cell) else { return };
    match part {
        Part::Field(field) => visit(name(&key), Change::SetField { field, value }),
        Part::Header => {
            if let Header { value: Value::String(value), expire_at_ms, .. } = decode(value) {
                visit(name(&key), Change::Set { value: &value, expires_ms: expire_at_ms });
            }
        }
    }
}

/// `effects` are those of one slot.
fn read_noted(note: Note, effects: &[Effect], visit: Visit) {
    let (mut key, mut header, mut fields) = (None, Header::default(), Vec::new());
    for &(cell, value) in effects {
        let Some((owner, part)) = part_of_users_key(cell) else { continue };
        key = Some(owner);
        match part {
            Part::Header => header = value.map(decode).unwrap_or_default(),
            Part::Field(field) => fields.push((field, value)),
        }
    }
    let Some(key) = key else { return };
    let mut visit = |change: Change| visit(name(&key), change);
    match note {
        Note::Unchanged | Note::End | Note::Restore => {}
        Note::Deleted => visit(Change::Delete),
        Note::Expired => visit(Change::Expired),
        Note::String => {
            let long = fields.iter().find_map(|&(_, value)| value).unwrap_or_default();
            let value = if let Value::String(short) = &header.value { short } else { long };
            visit(Change::Set { value, expires_ms: header.expire_at_ms });
        }
        Note::Staged(kind) => fields
            .into_iter()
            .filter_map(|(field, value)| kind.change(field, value))
            .for_each(|change| visit(Change::Staged(&change))),
        Note::Unstaged => visit(Change::Unstage),
        Note::Switched => {
            let counters = header.value.stream().map(StreamChange::counters);
            counters.iter().for_each(|counters| visit(Change::Staged(counters)));
            visit(Change::Switch { expires_ms: header.expire_at_ms });
        }
        Note::Expiry => visit(expiry(&header)),
        Note::Fields { kind, is_replaced, has_new_expiry, is_trimmed, has_new_counters } => {
            if is_replaced {
                visit(Change::Delete);
            }
            fields.retain(|(_, value)| value.is_some() || !is_replaced);
            if kind == Kind::Stream {
                stream::read(
                    &fields,
                    header.value.stream(),
                    [is_trimmed, has_new_counters],
                    &mut visit,
                );
            } else {
                // Removals come last, or a copy in Redis would lose the key, and its time to live,
                // for a moment.
                fields.sort_by_key(|(_, value)| value.is_none());
                fields
                    .into_iter()
                    .filter_map(|(field, value)| kind.change(field, value))
                    .for_each(&mut visit);
            }
            if let (true, Value::List(ids)) = (is_trimmed, &header.value) {
                let bounds = ids.bounds();
                visit(Change::KeepElements { first: bounds.start, last: bounds.end - 1 });
            }
            if has_new_expiry {
                visit(expiry(&header));
            }
        }
    }
}

fn expiry(header: &Header) -> Change<'static> {
    header.expire_at_ms.map_or(Change::Persist, |expires_ms| Change::Expire { expires_ms })
}

impl Kind {
    /// What a write to one of the key's field cells means, if anything.
    fn change<'a>(self, field: &'a [u8], value: Option<&'a [u8]>) -> Option<Change<'a>> {
        Some(match (self, value) {
            (Kind::Hash, Some(value)) => Change::SetField { field, value },
            (Kind::Hash, None) => Change::DeleteField { field },
            (Kind::Set, Some(_)) => Change::AddMember { member: member_of(field)? },
            (Kind::Set, None) => Change::RemoveMember { member: member_of(field)? },
            (Kind::Sorted, Some(record)) => {
                Change::SetScore { member: member_of(field)?, score: Record::decode(record)?.score }
            }
            (Kind::Sorted, None) => Change::RemoveScored { member: member_of(field)? },
            (Kind::List, Some(value)) => Change::SetElement { id: list::id_of(field)?, value },
            (Kind::List, None) => Change::RemoveElement { id: list::id_of(field)? },
            (Kind::Stream, value) => Change::Stream(StreamChange::of(field, value)?),
        })
    }
}

enum Part<'a> {
    Header,
    Field(&'a [u8]),
}

fn part_of_users_key(cell: &[u8]) -> Option<(Key, Part<'_>)> {
    let (key, header_bytes) =
        layout::owner_of(cell).filter(|(key, _)| key.user_name().is_some())?;
    let part = match &cell[header_bytes..] {
        [] => Part::Header,
        rest => Part::Field(layout::field_in(rest)?),
    };
    Some((key, part))
}

fn name(key: &Key) -> &[u8] {
    key.user_name().expect("only users' keys get this far")
}

fn decode(header: &[u8]) -> Header {
    Header::of_cell(Some(&Bytes::copy_from_slice(header)))
}
