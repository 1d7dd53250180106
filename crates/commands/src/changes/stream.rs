//! The changes of streams.

use std::collections::BTreeSet;

use super::{Change, Effect};
use crate::keyspace::Fields;
use crate::keyspace::stream::cells::Named;
use crate::keyspace::stream::{Consumer, GroupState, Id, Pending, Summary};

/// One change of a stream. Times are in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StreamChange<'a> {
    /// [`words_of`](super::words_of) gives the entry's fields and values.
    Add {
        id: Id,
        entry: &'a [u8],
    },
    Delete {
        id: Id,
    },
    /// All the entries with lower ids are removed.
    Trim {
        min_id: Id,
    },
    /// The stream exists, and has these counters. An addition that changes them as usual has none.
    SetId {
        last_id: Id,
        entries_added: u64,
        max_deleted_id: Id,
    },
    SetGroup {
        group: &'a [u8],
        last_delivered_id: Id,
        entries_read: Option<u64>,
    },
    /// Its consumers and pending entries go with it.
    DestroyGroup {
        group: &'a [u8],
    },
    SetConsumer {
        group: &'a [u8],
        consumer: &'a [u8],
        seen_ms: u64,
    },
    DeleteConsumer {
        group: &'a [u8],
        consumer: &'a [u8],
    },
    SetPending {
        group: &'a [u8],
        id: Id,
        consumer: &'a [u8],
        delivered_ms: u64,
        deliveries: u64,
    },
    DeletePending {
        group: &'a [u8],
        id: Id,
    },
}

impl<'a> StreamChange<'a> {
    /// What a write to one of a stream's field cells means, if anything.
    pub(super) fn of(field: &'a [u8], value: Option<&'a [u8]>) -> Option<StreamChange<'a>> {
        Some(match (Named::of(field)?, value) {
            (Named::Entry(id), Some(entry)) => StreamChange::Add { id, entry },
            (Named::Entry(id), None) => StreamChange::Delete { id },
            (Named::Group(group), cell) => {
                let GroupState { last_delivered_id, entries_read, .. } = GroupState::decode(cell?)?;
                StreamChange::SetGroup { group, last_delivered_id, entries_read }
            }
            (Named::GroupEnd(group), _) => StreamChange::DestroyGroup { group },
            (Named::Consumer { group, consumer }, Some(cell)) => {
                let seen_ms = Consumer::decode(b"", cell)?.seen_ms;
                StreamChange::SetConsumer { group, consumer, seen_ms }
            }
            (Named::Consumer { group, consumer }, None) => {
                StreamChange::DeleteConsumer { group, consumer }
            }
            (Named::Pending { group, id }, Some(cell)) => {
                let Pending { consumer, delivered_ms, deliveries, .. } = Pending::decode(cell)?;
                let consumer = &cell[cell.len() - consumer.len()..];
                StreamChange::SetPending { group, id, consumer, delivered_ms, deliveries }
            }
            (Named::Pending { group, id }, None) => StreamChange::DeletePending { group, id },
        })
    }

    pub(super) fn counters(summary: &Summary) -> Change<'static> {
        let Summary { last_id, entries_added, max_deleted_id, .. } = *summary;
        Change::Stream(StreamChange::SetId { last_id, entries_added, max_deleted_id })
    }
}

/// Whether the additions among `edits` fail to explain a stream's counters.
pub(super) fn has_new_counters(before: Option<&Summary>, after: &Summary, edits: &Fields) -> bool {
    let mut expected = before.copied().unwrap_or_default();
    for (field, _) in edits.iter().filter(|(_, value)| value.is_some()) {
        if let Some(Named::Entry(id)) = Named::of(field) {
            (expected.last_id, expected.entries_added) =
                (id, expected.entries_added.wrapping_add(1));
        }
    }
    before.is_none() && after.length == 0
        || StreamChange::counters(&expected) != StreamChange::counters(after)
}

/// Visits what one slot's effects on these `fields` have done to a stream. `summary` is there
/// unless the header is as it was.
pub(super) fn read(
    fields: &[Effect],
    summary: Option<&Summary>,
    [is_trimmed, has_new_counters]: [bool; 2],
    visit: &mut dyn FnMut(Change),
) {
    let mut changes =
        Vec::from_iter(fields.iter().filter_map(|&(it, value)| StreamChange::of(it, value)));
    // A destroyed group takes its parts along, and a new one may have parts of the same names.
    let destroyed = BTreeSet::from_iter(changes.iter().filter_map(|change| match *change {
        StreamChange::DestroyGroup { group } => Some(group),
        _ => None,
    }));
    changes.retain(|change| match change {
        StreamChange::DeleteConsumer { group, .. } | StreamChange::DeletePending { group, .. } => {
            !destroyed.contains(group)
        }
        _ => true,
    });
    // A consumer's pending entries are removed before it is, as in a copy in Redis.
    changes.sort_by_key(|change| matches!(change, StreamChange::DeleteConsumer { .. }));
    if let Some(summary) = summary.filter(|_| is_trimmed) {
        // After an XSETID, the new entries may have lower ids than those that have gone.
        let is_first =
            |it: &_| matches!(*it, StreamChange::Add { id, .. } if id == summary.first_id);
        let are_all_gone = summary.length == 0 || changes.iter().any(is_first);
        let min_id = if are_all_gone { Id::MAX } else { summary.first_id };
        visit(Change::Stream(StreamChange::Trim { min_id }));
    }
    changes.into_iter().map(Change::Stream).for_each(&mut *visit);
    summary.filter(|_| has_new_counters).map(StreamChange::counters).into_iter().for_each(visit);
}
