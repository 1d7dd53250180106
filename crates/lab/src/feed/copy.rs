//! A copy of the store, made from nothing but the feed's lines.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;

use super::stream::Stream;

type Bytes = Vec<u8>;

/// Values up to this long are remembered after they are overwritten.
const SHORT_VALUE_BYTES: usize = 32;

/// One line of the feed.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    pub position: String,
    pub change: String,
    pub key: String,
    key_base64: Option<String>,
    field: Option<String>,
    field_base64: Option<String>,
    member: Option<String>,
    member_base64: Option<String>,
    pub value: Option<String>,
    value_base64: Option<String>,
    score: Option<String>,
    id: Option<i64>,
    first: Option<i64>,
    last: Option<i64>,
    expires_ms: Option<u64>,
    pub(super) entry: Option<String>,
    pub(super) fields: Option<Vec<String>>,
    pub(super) min_id: Option<String>,
    pub(super) last_id: Option<String>,
    max_deleted_id: Option<String>,
    pub(super) entries_added: Option<u64>,
    pub(super) group: Option<String>,
    entries_read: Option<u64>,
    pub(super) consumer: Option<String>,
    pub(super) seen_ms: Option<u64>,
    pub(super) delivered_ms: Option<u64>,
    pub(super) deliveries: Option<u64>,
    pub time: Option<u64>,
    pub transaction: Option<String>,
}

/// What a key holds.
#[derive(Clone, Debug, PartialEq)]
pub struct Held {
    pub value: Value,
    pub expires_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    String(Bytes),
    /// A hash, set or sorted set, by the name that TYPE gives: its fields and values, or its
    /// members and scores.
    Items(&'static str, BTreeMap<Bytes, Bytes>),
    List(Elements),
    Stream(Stream),
}

/// A list's elements, by their ids. Only the feed shows ids, so two lists are equal whatever
/// theirs.
#[derive(Clone, Debug, Default)]
pub struct Elements(pub BTreeMap<i64, Bytes>);

impl PartialEq for Elements {
    fn eq(&self, other: &Elements) -> bool {
        self.0.values().eq(other.0.values())
    }
}

#[derive(Default)]
pub struct Copy {
    pub keys: BTreeMap<Bytes, Held>,
    /// The keys' staged values, once there has been one.
    staged: Option<Box<Copy>>,
    /// The position of each key's last change.
    positions: BTreeMap<Bytes, String>,
    /// Every short string that each key has held, with the change that first gave it that.
    held_once: BTreeMap<(Bytes, Bytes), Change>,
    /// Whether changes that it has had are passed over, as they must be after a consumer was
    /// killed.
    pub allows_repeats: bool,
    pub changes: u64,
}

impl Copy {
    pub fn take_line(&mut self, line: &[u8]) -> Result<()> {
        let change: Result<Change> = serde_json::from_slice(line).map_err(Into::into);
        change.and_then(|change| self.apply(&change)).with_context(|| {
            format!(
                "at the line {}",
                String::from_utf8_lossy(&line[..line.len().min(300)]).trim_end()
            )
        })
    }

    pub fn apply(&mut self, change: &Change) -> Result<()> {
        let key = bytes(Some(&change.key), &change.key_base64)?;
        let last = self.positions.entry(key.clone()).or_default();
        if change.position <= *last {
            ensure!(self.allows_repeats, "the key has had the change at {last} already");
            return Ok(());
        }
        last.clone_from(&change.position);
        self.changes += 1;
        let value = || bytes(change.value.as_ref(), &change.value_base64);
        let field = || bytes(change.field.as_ref(), &change.field_base64);
        let member = || bytes(change.member.as_ref(), &change.member_base64);
        match &*change.change {
            "set" => {
                let value = value()?;
                if value.len() <= SHORT_VALUE_BYTES {
                    let held = self.held_once.entry((key.clone(), value.clone()));
                    held.or_insert_with(|| change.clone());
                }
                self.keys.insert(
                    key,
                    Held { value: Value::String(value), expires_ms: change.expires_ms },
                );
            }
            "del" | "expired" => _ = self.keys.remove(&key),
            "expire" | "persist" => {
                ensure!(
                    change.expires_ms.is_some() == (change.change == "expire"),
                    "its time is wrong"
                );
                self.keys.get_mut(&key).context("the key does not exist")?.expires_ms =
                    change.expires_ms;
            }
            "hset" => _ = self.items(key, "hash")?.insert(field()?, value()?),
            "sadd" => _ = self.items(key, "set")?.insert(member()?, Bytes::new()),
            "zadd" => {
                _ = self
                    .items(key, "zset")?
                    .insert(member()?, change.score.clone().context("no score")?.into())
            }
            "hdel" => self.remove(key, "hash", &field()?)?,
            "srem" => self.remove(key, "set", &member()?)?,
            "zrem" => self.remove(key, "zset", &member()?)?,
            "lset" | "lrem" | "ltrim" => self.change_list(key, change)?,
            other if other.starts_with('x') => {
                let empty = Held { value: Value::Stream(Stream::default()), expires_ms: None };
                let Value::Stream(stream) = &mut self.keys.entry(key).or_insert(empty).value else {
                    bail!("the key holds another type")
                };
                stream.apply(change)?;
            }
            "unstage" => _ = self.staged.get_or_insert_default().keys.remove(&key),
            "switch" => {
                let staged = self.staged.get_or_insert_default().keys.remove(&key);
                let value = staged.context("nothing is staged")?.value;
                self.keys.insert(key, Held { value, expires_ms: change.expires_ms });
            }
            other if let Some(plain) = other.strip_prefix("staged_") => {
                let change = Change { change: plain.into(), ..change.clone() };
                self.staged.get_or_insert_default().apply(&change)?;
            }
            other => bail!("there is no change named {other}"),
        }
        Ok(())
    }

    fn change_list(&mut self, key: Bytes, change: &Change) -> Result<()> {
        let empty = Held { value: Value::List(Elements::default()), expires_ms: None };
        let Value::List(Elements(elements)) = &mut self.keys.entry(key).or_insert(empty).value
        else {
            bail!("the key holds another type")
        };
        match (&*change.change, change.id, change.first.zip(change.last)) {
            ("lset", Some(id), _) => {
                _ = elements.insert(id, bytes(change.value.as_ref(), &change.value_base64)?);
            }
            ("lrem", Some(id), _) => _ = elements.remove(&id),
            ("ltrim", _, Some((first, last))) => {
                elements.retain(|id, _| (first..=last).contains(id))
            }
            _ => bail!("a part of it is missing"),
        }
        ensure!(!elements.is_empty(), "it leaves the key empty, which should have been a `del`");
        Ok(())
    }

    fn items(&mut self, key: Bytes, kind: &'static str) -> Result<&mut BTreeMap<Bytes, Bytes>> {
        let empty = Held { value: Value::Items(kind, BTreeMap::new()), expires_ms: None };
        match &mut self.keys.entry(key).or_insert(empty).value {
            Value::Items(found, items) if *found == kind => Ok(items),
            _ => bail!("the key holds another type"),
        }
    }

    fn remove(&mut self, key: Bytes, kind: &'static str, name: &[u8]) -> Result<()> {
        let items = self.items(key, kind)?;
        items.remove(name);
        ensure!(!items.is_empty(), "it leaves the key empty, which should have been a `del`");
        Ok(())
    }

    /// The change that first set the key to this short string, if any did.
    pub fn first_set(&self, key: &str, value: &str) -> Option<&Change> {
        assert!(value.len() <= SHORT_VALUE_BYTES);
        self.held_once.get(&(key.into(), value.into()))
    }

    /// Each key's last position. A key whose position has moved on has changed.
    pub fn positions(&self) -> &BTreeMap<Bytes, String> {
        &self.positions
    }

    /// The keys in which it differs from `store`, which had been read by `read_ms`. The store hides
    /// a key as soon as its time is over, and logs its expiry some time later.
    pub fn differences(&self, store: &BTreeMap<Bytes, Held>, read_ms: u64) -> Vec<Bytes> {
        let is_over = |held: &Held| held.expires_ms.is_some_and(|at_ms| at_ms <= read_ms);
        let differs = |key: &&Bytes| match (self.keys.get(*key), store.get(*key)) {
            (Some(copied), None) => !is_over(copied),
            (copied, stored) => copied != stored,
        };
        self.keys
            .keys()
            .chain(store.keys())
            .filter(differs)
            .cloned()
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect()
    }
}

fn bytes(text: Option<&String>, base64: &Option<String>) -> Result<Bytes> {
    match base64 {
        Some(encoded) => Ok(BASE64_STANDARD.decode(encoded)?),
        None => Ok(text.context("a part of it is missing")?.as_bytes().into()),
    }
}
