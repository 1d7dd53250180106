//! Changes in the Redis protocol. Each is an array of names and values in turn, the same in RESP2
//! and RESP3.
//!
//! They are encoded by the node that reads the log, on the feed's own threads. The network threads,
//! which players' requests share, then only copy them.

use std::borrow::Cow;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use onetrip_commands::changes::{Change, StreamChange, score_text, words_of};
use onetrip_protocol::causes::Cause;
use onetrip_protocol::ids::{Index, ShardId};

use super::streams::StreamParts;

/// Where a change is in the feed. As text, the positions of one key sort in the order of its
/// changes.
#[derive(Clone, Copy)]
pub struct Position {
    pub shard: ShardId,
    /// Its log entry. Zero for the contents of a backup.
    pub index: Index,
    /// Its place among the changes of that entry.
    pub number: u64,
}

impl Position {
    /// The shard, the index and the number, each of a fixed width.
    fn text(self) -> [u8; 27] {
        let mut text = [b'-'; 27];
        for (digits, mut value) in
            [(0..4, self.shard.into()), (5..17, self.index), (18..27, self.number)]
        {
            for digit in text[digits].iter_mut().rev() {
                (*digit, value) = (b'0' + (value % 10) as u8, value / 10);
            }
        }
        text
    }
}

/// What the changes of one transaction have in common, encoded. It is empty for changes that were
/// logged before version 0.7.
#[derive(Default)]
pub struct Transaction(Vec<u8>);

impl Transaction {
    /// Makes it that of the changes from `first` on. A transaction across shards is named after its
    /// attempt, and any other after that position.
    pub fn begin(&mut self, cause: Cause, first: Position) {
        let out = &mut self.0;
        out.clear();
        bulk(b"time", out);
        number(b':', cause.date_ms, out);
        bulk(b"transaction", out);
        match cause.attempt {
            Some(name) => bulk(BASE64_URL_SAFE_NO_PAD.encode(name).as_bytes(), out),
            None => bulk(&first.text(), out),
        }
    }

    fn pairs(&self) -> usize {
        if self.0.is_empty() { 0 } else { 2 }
    }
}

/// Appends one change.
pub fn change(
    position: Position,
    transaction: &Transaction,
    key: &[u8],
    change: Change,
    out: &mut Vec<u8>,
) {
    type Texts<'a> = &'a [(&'a str, &'a [u8])];
    type Numbers<'a> = &'a [(&'a str, i64)];
    let (text, parts, texts);
    let (prefix, change) = match change {
        Change::Staged(&change) => ("staged_", change),
        change => ("", change),
    };
    let (name, texts, numbers): (&str, Texts, Numbers) = match change {
        Change::Set { value, expires_ms: None } => ("set", &[("value", value)], &[]),
        Change::Set { value, expires_ms: Some(at_ms) } => {
            ("set", &[("value", value)], &[("expires_ms", at_ms as i64)])
        }
        Change::Delete => ("del", &[], &[]),
        Change::Expired => ("expired", &[], &[]),
        Change::Expire { expires_ms } => ("expire", &[], &[("expires_ms", expires_ms as i64)]),
        Change::Persist => ("persist", &[], &[]),
        Change::SetField { field, value } => ("hset", &[("field", field), ("value", value)], &[]),
        Change::DeleteField { field } => ("hdel", &[("field", field)], &[]),
        Change::AddMember { member } => ("sadd", &[("member", member)], &[]),
        Change::RemoveMember { member } => ("srem", &[("member", member)], &[]),
        Change::SetScore { member, score } => {
            text = score_text(score);
            ("zadd", &[("member", member), ("score", text.as_bytes())], &[])
        }
        Change::RemoveScored { member } => ("zrem", &[("member", member)], &[]),
        Change::SetElement { id, value } => ("lset", &[("value", value)], &[("id", id)]),
        Change::RemoveElement { id } => ("lrem", &[], &[("id", id)]),
        Change::KeepElements { first, last } => ("ltrim", &[], &[("first", first), ("last", last)]),
        Change::Stream(change) => {
            parts = StreamParts::of(change);
            texts = Vec::from_iter(parts.texts.iter().map(|(name, text)| (*name, &text[..])));
            (parts.name, &texts, &parts.numbers)
        }
        Change::Staged(_) => unreachable!("no change is staged twice"),
        Change::Unstage => ("unstage", &[], &[]),
        Change::Switch { expires_ms: None } => ("switch", &[], &[]),
        Change::Switch { expires_ms: Some(at_ms) } => {
            ("switch", &[], &[("expires_ms", at_ms as i64)])
        }
    };
    let name = Cow::from(prefix) + name;
    let always = [("position", &position.text()[..]), ("key", key), ("change", name.as_bytes())];
    let entry = if let Change::Stream(StreamChange::Add { entry, .. }) = change {
        Some(entry)
    } else {
        None
    };
    let pairs = always.len() + texts.len() + numbers.len() + entry.iter().len();
    array(2 * (pairs + transaction.pairs()), out);
    for (name, value) in always.iter().chain(texts) {
        bulk(name.as_bytes(), out);
        bulk(value, out);
    }
    for &(name, value) in numbers {
        bulk(name.as_bytes(), out);
        number(b':', value, out);
    }
    if let Some(entry) = entry {
        bulk(b"fields", out);
        array(words_of(entry).count(), out);
        words_of(entry).for_each(|word| bulk(word, out));
    }
    out.extend_from_slice(&transaction.0);
}

/// Begins an array of `count` items.
pub fn array(count: usize, out: &mut Vec<u8>) {
    number(b'*', count, out);
}

pub fn bulk(bytes: &[u8], out: &mut Vec<u8>) {
    number(b'$', bytes.len(), out);
    out.extend_from_slice(bytes);
    out.extend_from_slice(b"\r\n");
}

fn number(kind: u8, value: impl itoa::Integer, out: &mut Vec<u8>) {
    out.push(kind);
    out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
    out.extend_from_slice(b"\r\n");
}
