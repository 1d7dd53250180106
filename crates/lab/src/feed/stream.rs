//! A stream as the feed shows it, and as XINFO does.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};

use super::copy::Change;
use crate::resp::Value;

type Id = (u64, u64);

/// Its names and values must be text.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stream {
    entries: BTreeMap<Id, Vec<String>>,
    last_id: Id,
    entries_added: u64,
    groups: BTreeMap<String, Group>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Group {
    last_id: Id,
    /// Each with when it was last seen.
    consumers: BTreeMap<String, u64>,
    /// Each with its consumer, its time of delivery, and the number of those.
    pending: BTreeMap<Id, (String, u64, u64)>,
}

fn id(text: &str) -> Result<Id> {
    let (ms, seq) = text.split_once('-').context("it is no id")?;
    Ok((ms.parse()?, seq.parse()?))
}

fn part<T: Clone>(part: &Option<T>) -> Result<T> {
    part.clone().context("a part of it is missing")
}

impl Stream {
    pub fn apply(&mut self, change: &Change) -> Result<()> {
        let (entry, consumer) = (|| id(&part(&change.entry)?), || part(&change.consumer));
        match &*change.change {
            "xadd" => {
                self.entries.insert(entry()?, part(&change.fields)?);
                (self.last_id, self.entries_added) = (entry()?, self.entries_added + 1);
            }
            "xdel" => _ = self.entries.remove(&entry()?),
            "xtrim" => self.entries = self.entries.split_off(&id(&part(&change.min_id)?)?),
            "xsetid" => {
                self.last_id = id(&part(&change.last_id)?)?;
                self.entries_added = part(&change.entries_added)?;
            }
            "xdelgroup" => _ = self.groups.remove(&part(&change.group)?),
            "xgroup" => {
                let group = self.groups.entry(part(&change.group)?).or_default();
                group.last_id = id(&part(&change.last_id)?)?;
            }
            other => match (other, self.groups.get_mut(&part(&change.group)?)) {
                ("xconsumer", Some(it)) => {
                    _ = it.consumers.insert(consumer()?, part(&change.seen_ms)?)
                }
                ("xdelconsumer", Some(it)) => _ = it.consumers.remove(&consumer()?),
                ("xpending", Some(it)) => {
                    let pending =
                        (consumer()?, part(&change.delivered_ms)?, part(&change.deliveries)?);
                    it.pending.insert(entry()?, pending);
                }
                ("xack", Some(it)) => _ = it.pending.remove(&entry()?),
                ("xack" | "xdelconsumer", None) => {}
                _ => bail!("there is no such group, or no change named {other}"),
            },
        }
        Ok(())
    }

    /// From the reply to `XINFO STREAM key FULL COUNT 0`.
    pub fn of_info(info: &Value) -> Result<Stream> {
        let mut stream = Stream {
            last_id: id(&text(get(info, "last-generated-id")?))?,
            entries_added: number(get(info, "entries-added")?),
            ..Stream::default()
        };
        for entry in items(get(info, "entries")?) {
            let [at, fields] = items(entry) else { bail!("{entry} is no entry") };
            stream.entries.insert(id(&text(at))?, items(fields).iter().map(text).collect());
        }
        for info in items(get(info, "groups")?) {
            let group = stream.groups.entry(text(get(info, "name")?)).or_default();
            group.last_id = id(&text(get(info, "last-delivered-id")?))?;
            for it in items(get(info, "consumers")?) {
                group.consumers.insert(text(get(it, "name")?), number(get(it, "seen-time")?));
            }
            for row in items(get(info, "pending")?) {
                let [at, consumer, ms, count] = items(row) else {
                    bail!("{row} is no pending entry")
                };
                group.pending.insert(id(&text(at))?, (text(consumer), number(ms), number(count)));
            }
        }
        Ok(stream)
    }
}

fn items(value: &Value) -> &[Value] {
    value.items().unwrap_or_default()
}

fn text(value: &Value) -> String {
    String::from_utf8_lossy(value.bytes().unwrap_or_default()).into()
}

fn number(value: &Value) -> u64 {
    value.int().unwrap_or_default() as u64
}

fn get<'v>(map: &'v Value, name: &str) -> Result<&'v Value> {
    let pair = items(map).chunks_exact(2).find(|pair| text(&pair[0]) == name);
    Ok(&pair.with_context(|| format!("{map} has no {name}"))?[1])
}
