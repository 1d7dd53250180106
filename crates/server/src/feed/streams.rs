//! What the feed gives out of a stream's changes.

use std::borrow::Cow;

use onetrip_commands::changes::{EntryId, StreamChange};

pub struct StreamParts<'a> {
    pub name: &'static str,
    pub texts: Vec<(&'static str, Cow<'a, [u8]>)>,
    pub numbers: Vec<(&'static str, i64)>,
}

impl<'a> StreamParts<'a> {
    /// It leaves out an entry's fields, which are a list.
    pub fn of(change: StreamChange<'a>) -> StreamParts<'a> {
        use StreamChange::*;
        let id = |name, id: EntryId| (name, Cow::from(id.to_string().into_bytes()));
        let of = |group: &'a [u8]| ("group", Cow::from(group));
        let by = |consumer: &'a [u8]| ("consumer", Cow::from(consumer));
        let (name, texts, numbers) = match change {
            Add { id: it, .. } => ("xadd", vec![id("entry", it)], vec![]),
            Delete { id: it } => ("xdel", vec![id("entry", it)], vec![]),
            Trim { min_id } => ("xtrim", vec![id("min_id", min_id)], vec![]),
            SetId { last_id, entries_added, max_deleted_id } => (
                "xsetid",
                vec![id("last_id", last_id), id("max_deleted_id", max_deleted_id)],
                vec![("entries_added", entries_added)],
            ),
            SetGroup { group, last_delivered_id, entries_read } => (
                "xgroup",
                vec![of(group), id("last_id", last_delivered_id)],
                Vec::from_iter(entries_read.map(|count| ("entries_read", count))),
            ),
            DestroyGroup { group } => ("xdelgroup", vec![of(group)], vec![]),
            SetConsumer { group, consumer, seen_ms } => {
                ("xconsumer", vec![of(group), by(consumer)], vec![("seen_ms", seen_ms)])
            }
            DeleteConsumer { group, consumer } => {
                ("xdelconsumer", vec![of(group), by(consumer)], vec![])
            }
            SetPending { group, id: it, consumer, delivered_ms, deliveries } => (
                "xpending",
                vec![of(group), id("entry", it), by(consumer)],
                vec![("delivered_ms", delivered_ms), ("deliveries", deliveries)],
            ),
            DeletePending { group, id: it } => ("xack", vec![of(group), id("entry", it)], vec![]),
        };
        let numbers = numbers.into_iter().map(|(name, number)| (name, number as i64)).collect();
        StreamParts { name, texts, numbers }
    }
}
