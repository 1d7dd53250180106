//! Reads every key of a cluster through the Redis protocol, to compare a copy with.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};

use super::copy::Elements;
use super::{Held, Value};
use crate::resp::{self, Client};

/// Keys that are deleted meanwhile, or whose time ends, are left out.
pub fn read_store(client: &mut Client) -> Result<BTreeMap<Vec<u8>, Held>> {
    let (mut cursor, mut keys) = (b"0".to_vec(), Vec::new());
    while {
        let page = items(client.call(&[&b"SCAN"[..], &cursor, b"COUNT", b"10000"])?)?;
        let [next, found] = <[_; 2]>::try_from(page).ok().context("SCAN's answer has two parts")?;
        keys.extend(strings(found)?);
        cursor = string(next)?;
        cursor != b"0"
    } {}
    let mut store = BTreeMap::new();
    for keys in keys.chunks(8192) {
        keys.iter().for_each(|key| client.send(&[b"TYPE".as_slice(), key]));
        let kinds = keys.iter().map(|_| string(client.receive()?)).collect::<Result<Vec<_>>>()?;
        for (key, kind) in keys.iter().zip(&kinds) {
            match &kind[..] {
                b"hash" => client.send(&[b"HGETALL".as_slice(), key]),
                b"set" => client.send(&[b"SMEMBERS".as_slice(), key]),
                b"zset" => client.send(&[b"ZRANGE".as_slice(), key, b"0", b"-1", b"WITHSCORES"]),
                b"list" => client.send(&[b"LRANGE".as_slice(), key, b"0", b"-1"]),
                _ => client.send(&[b"GET".as_slice(), key]),
            }
            client.send(&[b"PEXPIRETIME".as_slice(), key]);
        }
        for (key, kind) in keys.iter().zip(kinds) {
            let (contents, time) = (client.receive()?, client.receive()?);
            let at_ms = time.int().with_context(|| format!("PEXPIRETIME answered {time}"))?;
            if at_ms != -2 && contents != resp::Value::Nil {
                let expires_ms = at_ms.try_into().ok();
                store.insert(key.clone(), Held { value: value(&kind, contents)?, expires_ms });
            }
        }
    }
    Ok(store)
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
