//! What a command answers, and the compact form in which that is logged and sent.

use bytes::{Buf, Bytes};

use crate::wire::{Put, Reader};
use crate::{limits, published};

/// The first byte of an error that [only looks like a refusal](Reply::encode_as_outcome).
const OWN_ERROR: u8 = 13;

/// A RESP3 value. A RESP2 connection gets maps, pairs and sets as flat arrays, and doubles as bulk
/// strings.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    /// One line.
    Status(Bytes),
    /// One line that starts with a code such as `ERR`.
    Error(String),
    Int(i64),
    Bulk(Bytes),
    Nil,
    /// What EXEC answers when a watched key has changed.
    NilArray,
    Array(Vec<Reply>),
    Map(Vec<(Reply, Reply)>),
    Set(Vec<Reply>),
    /// As Redis prints it.
    Double(String),
    /// An array of arrays of two, such as members with their scores.
    Pairs(Vec<(Reply, Reply)>),
    /// A map that RESP2 gets as an array of arrays of two, such as streams with their entries.
    Keyed(Vec<(Reply, Reply)>),
}

impl Reply {
    pub const OK: Reply = Reply::Status(Bytes::from_static(b"OK"));

    /// Line breaks become spaces, since the text may quote a user's input.
    pub fn error(text: impl Into<String>) -> Reply {
        let text: String = text.into();
        Reply::Error(if text.contains(['\r', '\n']) {
            text.replace(['\r', '\n'], " ")
        } else {
            text
        })
    }

    pub fn bulk(bytes: impl AsRef<[u8]>) -> Reply {
        Reply::Bulk(Bytes::copy_from_slice(bytes.as_ref()))
    }

    pub fn is_error(&self) -> bool {
        matches!(self, Reply::Error(_))
    }

    pub fn encode(&self) -> Bytes {
        Bytes::from_static(match self {
            Reply::Status(line) if line == "OK" => &[0],
            Reply::Int(0) => &[5, 0],
            Reply::Int(1) => &[5, 2],
            Reply::Nil => &[6],
            _ => {
                // Spare room would cost `Bytes` a second allocation.
                let mut out = Vec::with_capacity(match self {
                    Reply::Bulk(bytes) => 1 + number_bytes(bytes.len() as u64) + bytes.len(),
                    Reply::Int(number) => 1 + number_bytes(zigzag(*number)),
                    _ => self.size(),
                });
                self.write(&mut out);
                return out.into();
            }
        })
    }

    /// As [`Reply::encode`], for the outcome of a request that has run. A script may return any
    /// error, so its form differs from that of a leader's refusal with the same words.
    pub(crate) fn encode_as_outcome(&self) -> Bytes {
        match self {
            Reply::Error(line) if line.starts_with("TRYAGAIN") => {
                let mut out = vec![OWN_ERROR];
                out.put_bytes(line.as_bytes());
                out.into()
            }
            _ => self.encode(),
        }
    }

    /// Bytes that are no reply decode to an error reply. Bulk strings share `encoded`'s memory.
    /// What was [published] with the reply is passed over.
    pub fn decode(encoded: &Bytes) -> Reply {
        let mut reader = Reader(published::split(encoded).map_or(encoded, |(_, reply)| reply));
        Reply::read(&mut reader, encoded, 0).filter(|_| reader.0.is_empty()).unwrap_or_else(|| {
            Reply::error("ERR malformed reply; do all nodes run the same version?")
        })
    }

    /// As [`Reply::decode`]. A lone bulk string takes the memory over, which costs no allocation.
    pub fn from_encoded(mut encoded: Bytes) -> Reply {
        let mut reader = Reader(&encoded);
        if reader.byte() == Some(3) && reader.number() == Some(reader.0.len() as u64) {
            encoded.advance(encoded.len() - reader.0.len());
            return Reply::Bulk(encoded);
        }
        Reply::decode(&encoded)
    }

    /// No less than the encoded size.
    pub fn size(&self) -> usize {
        match self {
            Reply::Status(bytes) | Reply::Bulk(bytes) => 6 + bytes.len(),
            Reply::Error(text) | Reply::Double(text) => 6 + text.len(),
            Reply::Int(_) | Reply::Nil | Reply::NilArray => 11,
            Reply::Array(items) | Reply::Set(items) => {
                6 + items.iter().map(Reply::size).sum::<usize>()
            }
            Reply::Map(pairs) | Reply::Pairs(pairs) | Reply::Keyed(pairs) => {
                6 + pairs.iter().map(|(key, value)| key.size() + value.size()).sum::<usize>()
            }
        }
    }

    /// About how much memory it points to, which can be far more than its encoded size.
    pub fn memory_bytes(&self) -> usize {
        let whole = |item: &Reply| size_of::<Reply>() + item.memory_bytes();
        match self {
            Reply::Status(bytes) | Reply::Bulk(bytes) => bytes.len(),
            Reply::Error(text) | Reply::Double(text) => text.len(),
            Reply::Int(_) | Reply::Nil | Reply::NilArray => 0,
            Reply::Array(items) | Reply::Set(items) => items.iter().map(whole).sum(),
            Reply::Map(pairs) | Reply::Pairs(pairs) | Reply::Keyed(pairs) => {
                pairs.iter().map(|(key, value)| whole(key) + whole(value)).sum()
            }
        }
    }

    fn write(&self, out: &mut Vec<u8>) {
        let mut text = |kind, bytes: &[u8]| {
            out.push(kind);
            out.put_bytes(bytes);
        };
        match self {
            Reply::Status(line) => text(1, line),
            Reply::Error(line) => text(2, line.as_bytes()),
            Reply::Bulk(bytes) => text(3, bytes),
            Reply::Double(digits) => text(4, digits.as_bytes()),
            Reply::Int(number) => {
                out.push(5);
                out.put_number(zigzag(*number));
            }
            Reply::Nil => out.push(6),
            Reply::NilArray => out.push(7),
            Reply::Array(items) | Reply::Set(items) => {
                out.push(if matches!(self, Reply::Array(_)) { 8 } else { 9 });
                out.put_number(items.len() as u64);
                items.iter().for_each(|item| item.write(out));
            }
            Reply::Map(pairs) | Reply::Pairs(pairs) | Reply::Keyed(pairs) => {
                out.push(match self {
                    Reply::Map(_) => 10,
                    Reply::Pairs(_) => 11,
                    _ => 12,
                });
                out.put_number(pairs.len() as u64);
                pairs.iter().flat_map(|(key, value)| [key, value]).for_each(|item| item.write(out));
            }
        }
    }

    fn read(reader: &mut Reader, whole: &Bytes, depth: usize) -> Option<Reply> {
        // Twice the limit, because blocks and transactions wrap what scripts return.
        if depth > 2 * limits::NESTING {
            return None;
        }
        let item = |reader: &mut Reader| Reply::read(reader, whole, depth + 1);
        let pair = |reader: &mut Reader| Some((item(reader)?, item(reader)?));
        Some(match reader.byte()? {
            0 => Reply::OK,
            1 => Reply::Status(whole.slice_ref(reader.bytes()?)),
            2 | OWN_ERROR => Reply::Error(str::from_utf8(reader.bytes()?).ok()?.into()),
            3 => Reply::Bulk(whole.slice_ref(reader.bytes()?)),
            4 => Reply::Double(str::from_utf8(reader.bytes()?).ok()?.into()),
            5 => reader
                .number()
                .map(|zigzag| Reply::Int((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)))?,
            6 => Reply::Nil,
            7 => Reply::NilArray,
            8 => Reply::Array(list(reader, item)?),
            9 => Reply::Set(list(reader, item)?),
            10 => Reply::Map(list(reader, pair)?),
            11 => Reply::Pairs(list(reader, pair)?),
            12 => Reply::Keyed(list(reader, pair)?),
            _ => return None,
        })
    }
}

fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

fn number_bytes(number: u64) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

/// A count, then that many items. Collecting them would
/// give a list of one item the memory of four.
fn list<T>(reader: &mut Reader, item: impl Fn(&mut Reader) -> Option<T>) -> Option<Vec<T>> {
    let count = reader.number()?;
    let mut items = Vec::with_capacity(count.min(4) as usize);
    for _ in 0..count {
        items.push(item(reader)?);
    }
    Some(items)
}

impl From<Option<Bytes>> for Reply {
    fn from(value: Option<Bytes>) -> Reply {
        value.map_or(Reply::Nil, Reply::Bulk)
    }
}
