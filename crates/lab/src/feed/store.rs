//! Reads every key of a cluster through the Redis protocol, to compare a copy with.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use super::copy::Elements;
use super::stream::Stream;
use super::{Held, Value};
use crate::process::wait_for;
use crate::resp::{self, Client};

/// For one pipeline, with its repeats.
const PATIENCE: Duration = Duration::from_secs(60);

/// Keys that are deleted meanwhile, or whose time ends, are left out.
pub fn read_store(client: &mut Client) -> Result<BTreeMap<Vec<u8>, Held>> {
    let (mut cursor, mut keys) = (b"0".to_vec(), Vec::new());
    while {
        let page = ask(client, vec![vec![b"SCAN", &cursor, b"COUNT", b"10000"]])?.remove(0);
        let [next, found] =
            <[_; 2]>::try_from(items(page)?).ok().context("SCAN's answer has two parts")?;
        keys.extend(strings(found)?);
        cursor = string(next)?;
        cursor != b"0"
    } {}
    let mut store = BTreeMap::new();
    for keys in keys.chunks(8192) {
        let kinds = ask(client, keys.iter().map(|key| vec![b"TYPE".as_slice(), key]).collect())?;
        let kinds = kinds.into_iter().map(string).collect::<Result<Vec<_>>>()?;
        let reads = (keys.iter().zip(&kinds))
            .flat_map(|(key, kind)| [whole_read(key, kind), vec![b"PEXPIRETIME", key]]);
        let mut replies = ask(client, reads.collect())?.into_iter();
        for (key, kind) in keys.iter().zip(kinds) {
            let (contents, time) = replies.next().zip(replies.next()).expect("each key has two");
            let at_ms = time.int().with_context(|| format!("PEXPIRETIME answered {time}"))?;
            if at_ms != -2 && contents != resp::Value::Nil {
                let expires_ms = at_ms.try_into().ok();
                store.insert(key.clone(), Held { value: value(&kind, contents)?, expires_ms });
            }
        }
    }
    Ok(store)
}

fn whole_read<'a>(key: &'a [u8], kind: &[u8]) -> Vec<&'a [u8]> {
    match kind {
        b"hash" => vec![b"HGETALL", key],
        b"set" => vec![b"SMEMBERS", key],
        b"zset" => vec![b"ZRANGE", key, b"0", b"-1", b"WITHSCORES"],
        b"list" => vec![b"LRANGE", key, b"0", b"-1"],
        b"stream" => vec![b"XINFO", b"STREAM", key, b"FULL", b"COUNT", b"0"],
        _ => vec![b"GET", key],
    }
}

/// Sends the reads in one pipeline. A slow machine may not reach its end within the request
/// timeout, so those that get `TRYAGAIN` are sent again. Any other reply stands.
fn ask(client: &mut Client, reads: Vec<Vec<&[u8]>>) -> Result<Vec<resp::Value>> {
    let mut replies = vec![resp::Value::Nil; reads.len()];
    let mut left = Vec::from_iter(0..reads.len());
    wait_for(PATIENCE, || {
        left.iter().for_each(|&at| client.send(&reads[at]));
        for &at in &left {
            replies[at] = client.receive()?;
        }
        left.retain(|&at| replies[at].is_error("TRYAGAIN"));
        Ok(left.is_empty().then_some(()))
    })?
    .with_context(|| format!("the store keeps answering {}", replies[left[0]]))?;
    Ok(replies)
}

fn value(kind: &[u8], contents: resp::Value) -> Result<Value> {
    let pairs =
        |all: Vec<Vec<u8>>| all.chunks(2).map(|pair| (pair[0].clone(), pair[1].clone())).collect();
    Ok(match kind {
        b"hash" => Value::Items("hash", pairs(strings(contents)?)),
        b"zset" => Value::Items("zset", pairs(strings(contents)?)),
        b"set" => Value::Items(
            "set",
            strings(contents)?.into_iter().map(|name| (name, Vec::new())).collect(),
        ),
        b"list" => Value::List(Elements((0..).zip(strings(contents)?).collect())),
        b"stream" => Value::Stream(Stream::of_info(&contents)?),
        _ => Value::String(string(contents)?),
    })
}

fn items(reply: resp::Value) -> Result<Vec<resp::Value>> {
    let resp::Value::Array(items) = reply else { bail!("the store answered {reply}") };
    Ok(items)
}

fn strings(reply: resp::Value) -> Result<Vec<Vec<u8>>> {
    items(reply)?.into_iter().map(string).collect()
}

fn string(reply: resp::Value) -> Result<Vec<u8>> {
    ensure!(reply.bytes().is_some(), "the store answered {reply}");
    Ok(reply.bytes().unwrap_or_default().to_vec())
}
