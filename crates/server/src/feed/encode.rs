//! Changes in the Redis protocol. Each is an array of names and values in turn, the same in RESP2
//! and RESP3.
//!
//! They are encoded by the node that reads the log, on the feed's own threads. The network threads,
//! which players' requests share, then only copy them.

use onetrip_commands::changes::{Change, score_text};
use onetrip_protocol::ids::{Index, ShardId};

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

/// Appends one change.
pub fn change(position: Position, key: &[u8], change: Change, out: &mut Vec<u8>) {
    type Details<'a> = &'a [(&'a str, &'a [u8])];
    let text;
    let (name, details, expires_ms): (&str, Details, _) = match change {
        Change::Set { value, expires_ms } => ("set", &[("value", value)], expires_ms),
        Change::Delete => ("del", &[], None),
        Change::Expired => ("expired", &[], None),
        Change::Expire { expires_ms } => ("expire", &[], Some(expires_ms)),
        Change::Persist => ("persist", &[], None),
        Change::SetField { field, value } => ("hset", &[("field", field), ("value", value)], None),
        Change::DeleteField { field } => ("hdel", &[("field", field)], None),
        Change::AddMember { member } => ("sadd", &[("member", member)], None),
        Change::RemoveMember { member } => ("srem", &[("member", member)], None),
        Change::SetScore { member, score } => {
            text = score_text(score);
            ("zadd", &[("member", member), ("score", text.as_bytes())], None)
        }
        Change::RemoveScored { member } => ("zrem", &[("member", member)], None),
    };
    let always = [("position", &position.text()[..]), ("key", key), ("change", name.as_bytes())];
    array(2 * (always.len() + details.len() + usize::from(expires_ms.is_some())), out);
    for (name, value) in always.iter().chain(details) {
        bulk(name.as_bytes(), out);
        bulk(value, out);
    }
    if let Some(expires_ms) = expires_ms {
        bulk(b"expires_ms", out);
        number(b':', expires_ms, out);
    }
}

/// Begins an array of `count` items.
pub fn array(count: usize, out: &mut Vec<u8>) {
    number(b'*', count as u64, out);
}

pub fn bulk(bytes: &[u8], out: &mut Vec<u8>) {
    number(b'$', bytes.len() as u64, out);
    out.extend_from_slice(bytes);
    out.extend_from_slice(b"\r\n");
}

fn number(kind: u8, value: u64, out: &mut Vec<u8>) {
    out.push(kind);
    out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
    out.extend_from_slice(b"\r\n");
}
