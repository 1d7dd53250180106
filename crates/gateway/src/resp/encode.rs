//! Replies to bytes.

use bytes::Bytes;
use onetrip_commands::Reply;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    Resp2,
    Resp3,
    /// RESP2, but whatever has run in a shard answers with its encoded [`Reply`] in a bulk string.
    /// The Rust client of 0.5.0 asks for this, to get each reply's exact type, and to tell a node's
    /// errors from a script's.
    Compact,
}

impl Version {
    pub fn number(self) -> u8 {
        if self == Version::Resp3 { 3 } else { 2 }
    }

    /// What to send for a shard's encoded reply.
    pub fn reply_of_shard(self, encoded: Bytes) -> Reply {
        if self == Version::Compact { Reply::Bulk(encoded) } else { Reply::from_encoded(encoded) }
    }
}

/// Something that a subscriber is told, which answers no command.
pub fn encode_push(items: &[Reply], version: Version, out: &mut Vec<u8>) {
    number(if version == Version::Resp3 { b'>' } else { b'*' }, items.len(), out);
    items.iter().for_each(|item| encode(item, version, out));
}

/// Recursion is safe here: a reply's depth is bounded where it is decoded.
pub fn encode(reply: &Reply, version: Version, out: &mut Vec<u8>) {
    let resp3 = version == Version::Resp3;
    match reply {
        Reply::Status(text) => line(b'+', text, out),
        Reply::Error(text) => line(b'-', text.as_bytes(), out),
        Reply::Int(value) => number(b':', *value, out),
        Reply::Bulk(bytes) => bulk(bytes, out),
        Reply::Double(digits) if resp3 => line(b',', digits.as_bytes(), out),
        Reply::Double(digits) => bulk(digits.as_bytes(), out),
        Reply::Nil | Reply::NilArray if resp3 => out.extend_from_slice(b"_\r\n"),
        Reply::Nil => out.extend_from_slice(b"$-1\r\n"),
        Reply::NilArray => out.extend_from_slice(b"*-1\r\n"),
        Reply::Array(items) | Reply::Set(items) => {
            number(
                if resp3 && matches!(reply, Reply::Set(_)) { b'~' } else { b'*' },
                items.len(),
                out,
            );
            items.iter().for_each(|item| encode(item, version, out));
        }
        Reply::Pairs(pairs) | Reply::Keyed(pairs) if resp3 == matches!(reply, Reply::Pairs(_)) => {
            number(b'*', pairs.len(), out);
            for (first, second) in pairs {
                number(b'*', 2, out);
                encode(first, version, out);
                encode(second, version, out);
            }
        }
        Reply::Map(pairs) | Reply::Pairs(pairs) | Reply::Keyed(pairs) => {
            let (kind, count) = if resp3 { (b'%', pairs.len()) } else { (b'*', pairs.len() * 2) };
            number(kind, count, out);
            pairs
                .iter()
                .flat_map(|(key, value)| [key, value])
                .for_each(|item| encode(item, version, out));
        }
    }
}

/// A line break in the text would let it pass for further replies.
fn line(kind: u8, text: &[u8], out: &mut Vec<u8>) {
    out.push(kind);
    out.extend(text.iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }));
    out.extend_from_slice(b"\r\n");
}

fn number(kind: u8, value: impl itoa::Integer, out: &mut Vec<u8>) {
    line(kind, itoa::Buffer::new().format(value).as_bytes(), out);
}

fn bulk(bytes: &[u8], out: &mut Vec<u8>) {
    number(b'$', bytes.len(), out);
    out.extend_from_slice(bytes);
    out.extend_from_slice(b"\r\n");
}
