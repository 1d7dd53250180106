//! Copies of streams, made from nothing but their changes.

use std::collections::BTreeMap;

use onetrip_commands::Reply;
use onetrip_commands::changes::{Change, EntryId, StreamChange, words_of};

/// What is known of a stream, as lines of text by their places.
pub type Description = BTreeMap<Place, String>;

/// A group or none, a kind of fact, and an id or a name.
type Place = (Option<String>, &'static str, EntryId, String);

#[derive(Default)]
pub struct Copies {
    streams: BTreeMap<Vec<u8>, Stream>,
    staged: BTreeMap<Vec<u8>, Stream>,
}

#[derive(Default)]
struct Stream {
    facts: Description,
    counters: (EntryId, u64, EntryId),
}

fn text(bytes: &[u8]) -> String {
    bytes.escape_ascii().to_string()
}

fn place(group: Option<&[u8]>, kind: &'static str, id: EntryId, name: &[u8]) -> Place {
    (group.map(text), kind, id, text(name))
}

impl Stream {
    fn apply(&mut self, change: StreamChange) {
        use StreamChange::*;
        let (facts, zero) = (&mut self.facts, EntryId::ZERO);
        let (place, fact) = match change {
            Add { id, entry } => {
                (self.counters.0, self.counters.1) = (id, self.counters.1 + 1);
                let words = Vec::from_iter(words_of(entry).map(text));
                (place(None, "entry", id, b""), Some(words.join(" ")))
            }
            Delete { id } => (place(None, "entry", id, b""), None),
            Trim { min_id } => return facts.retain(|it, _| it.0.is_some() || it.2 >= min_id),
            SetId { last_id, entries_added, max_deleted_id } => {
                return self.counters = (last_id, entries_added, max_deleted_id);
            }
            SetGroup { group, last_delivered_id, entries_read } => {
                let read = entries_read.map_or(String::new(), |count| count.to_string());
                (
                    place(Some(group), "group", zero, b""),
                    Some(format!("{last_delivered_id} {read}")),
                )
            }
            DestroyGroup { group } => return facts.retain(|it, _| it.0 != Some(text(group))),
            SetConsumer { group, consumer, seen_ms } => {
                (place(Some(group), "consumer", zero, consumer), Some(seen_ms.to_string()))
            }
            DeleteConsumer { group, consumer } => {
                (place(Some(group), "consumer", zero, consumer), None)
            }
            SetPending { group, id, consumer, delivered_ms, deliveries } => {
                let fact = format!("{} {delivered_ms} {deliveries}", text(consumer));
                (place(Some(group), "pending", id, b""), Some(fact))
            }
            DeletePending { group, id } => (place(Some(group), "pending", id, b""), None),
        };
        match fact {
            Some(fact) => facts.insert(place, fact),
            None => facts.remove(&place),
        };
    }
}

fn items(reply: &Reply) -> &[Reply] {
    if let Reply::Array(items) = reply { items } else { &[] }
}

fn get<'r>(map: &'r Reply, name: &str) -> &'r Reply {
    let Reply::Map(pairs) = map else { panic!("{map:?} is no map") };
    &pairs.iter().find(|pair| pair.0 == Reply::bulk(name)).unwrap().1
}

fn show(reply: &Reply) -> String {
    match reply {
        Reply::Bulk(bytes) => text(bytes),
        Reply::Int(number) => number.to_string(),
        list => Vec::from_iter(items(list).iter().map(show)).join(" "),
    }
}

fn id(reply: &Reply) -> EntryId {
    let text = show(reply);
    let (ms, seq) = text.split_once('-').unwrap();
    EntryId { ms: ms.parse().unwrap(), seq: seq.parse().unwrap() }
}

impl Copies {
    pub fn apply(&mut self, key: &[u8], change: Change) {
        match change {
            Change::Stream(change) => self.streams.entry(key.into()).or_default().apply(change),
            Change::Staged(&Change::Stream(change)) => {
                self.staged.entry(key.into()).or_default().apply(change);
            }
            Change::Unstage => _ = self.staged.remove(key),
            Change::Switch { .. } => match self.staged.remove(key) {
                Some(staged) => _ = self.streams.insert(key.into(), staged),
                None => _ = self.streams.remove(key),
            },
            Change::Set { .. } | Change::Delete | Change::Expired => _ = self.streams.remove(key),
            _ => {}
        }
    }

    pub fn describe(&self, key: &str) -> Option<(Description, String)> {
        let Stream { facts, counters: (last, added, deleted) } =
            self.streams.get(key.as_bytes())?;
        Some((facts.clone(), format!("{last} {added} {deleted}")))
    }

    /// The same, from the reply to `XINFO STREAM key FULL COUNT 0`.
    pub fn described_by(info: &Reply) -> Option<(Description, String)> {
        let (mut facts, zero) = (Description::new(), EntryId::ZERO);
        let parts = |map, names: &[&str]| {
            Vec::from_iter(names.iter().map(|name| show(get(map, name)))).join(" ")
        };
        for entry in items(get(Some(info).filter(|it| !it.is_error())?, "entries")) {
            facts.insert(place(None, "entry", id(&items(entry)[0]), b""), show(&items(entry)[1]));
        }
        for group in items(get(info, "groups")) {
            let mut add = |kind, id, name, fact| {
                facts.insert((Some(show(get(group, "name"))), kind, id, name), fact)
            };
            add("group", zero, String::new(), parts(group, &["last-delivered-id", "entries-read"]));
            for it in items(get(group, "consumers")) {
                add("consumer", zero, show(get(it, "name")), show(get(it, "seen-time")));
            }
            for row in items(get(group, "pending")).iter().map(items) {
                add("pending", id(&row[0]), String::new(), show(&Reply::Array(row[1..].into())));
            }
        }
        Some((facts, parts(info, &["last-generated-id", "entries-added", "max-deleted-entry-id"])))
    }
}
