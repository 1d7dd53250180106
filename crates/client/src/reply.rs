//! What a command answers.

use bytes::Bytes;

/// A RESP3 value.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "the others are named as in RESP")]
pub enum Reply {
    /// One line.
    Status(Bytes),
    /// One line that starts with a code such as `ERR`.
    Error(String),
    Int(i64),
    Bulk(Bytes),
    Nil,
    /// What a pop of several elements answers if there are none.
    NilArray,
    Array(Vec<Reply>),
    Map(Vec<(Reply, Reply)>),
    Set(Vec<Reply>),
    /// As Redis prints it.
    Double(String),
    /// An array of arrays of two, such as members with their scores.
    Pairs(Vec<(Reply, Reply)>),
}

/// What RESP3 does not tell of a reply, but its command does.
#[derive(Clone, Copy)]
pub(crate) enum Shape {
    AsItComes,
    Pairs,
    ArrayOrNil,
}

impl Shape {
    pub fn of(words: &[Bytes]) -> Shape {
        let has = |from: usize, option: &[u8]| {
            words.iter().skip(from).any(|word| word.eq_ignore_ascii_case(option))
        };
        match &words[0].to_ascii_lowercase()[..] {
            b"zpopmin" | b"zpopmax" if words.len() > 2 => Shape::Pairs,
            b"lpop" | b"rpop" if words.len() > 2 => Shape::ArrayOrNil,
            b"lmpop" | b"zmpop" | b"blmpop" | b"bzmpop" => Shape::ArrayOrNil,
            b"blpop" | b"brpop" | b"bzpopmin" | b"bzpopmax" => Shape::ArrayOrNil,
            b"hrandfield" if has(3, b"withvalues") => Shape::Pairs,
            [b'z', b'r', ..] | b"zunion" | b"zinter" | b"zdiff" if has(3, b"withscores") => {
                Shape::Pairs
            }
            _ => Shape::AsItComes,
        }
    }

    pub fn apply(self, reply: Reply) -> Reply {
        let pair = |item: &Reply| match item {
            Reply::Array(two) if two.len() == 2 => Some((two[0].clone(), two[1].clone())),
            _ => None,
        };
        match (self, &reply) {
            (Shape::ArrayOrNil, Reply::Nil) => Reply::NilArray,
            (Shape::Pairs, Reply::Array(items)) => {
                items.iter().map(pair).collect::<Option<_>>().map_or(reply, Reply::Pairs)
            }
            _ => reply,
        }
    }
}

impl Reply {
    /// The usual status.
    pub const OK: Reply = Reply::Status(Bytes::from_static(b"OK"));

    /// An error with this text.
    pub fn error(text: impl Into<String>) -> Reply {
        Reply::Error(text.into())
    }

    /// A copy of these bytes.
    pub fn bulk(bytes: impl AsRef<[u8]>) -> Reply {
        Reply::Bulk(Bytes::copy_from_slice(bytes.as_ref()))
    }

    /// Whether it is a [`Reply::Error`].
    pub fn is_error(&self) -> bool {
        matches!(self, Reply::Error(_))
    }

    /// Takes one off the front of `frames`.
    pub(crate) fn read(frames: &mut &[u8]) -> Option<Reply> {
        let end = frames.iter().position(|&byte| byte == b'\n')?;
        let [kind, line @ .., b'\r', b'\n'] = frames.split_off(..=end)? else { return None };
        let text = String::from_utf8_lossy(line);
        let mut items =
            |count: usize| (0..count).map(|_| Reply::read(frames)).collect::<Option<Vec<_>>>();
        Some(match kind {
            b'+' => Reply::Status(Bytes::copy_from_slice(line)),
            b'-' => Reply::Error(text.into()),
            b':' => Reply::Int(text.parse().ok()?),
            b',' => Reply::Double(text.into()),
            b'_' => Reply::Nil,
            b'*' => Reply::Array(items(text.parse().ok()?)?),
            b'~' => Reply::Set(items(text.parse().ok()?)?),
            b'%' => {
                let mut items = items(2 * text.parse::<usize>().ok()?)?.into_iter();
                Reply::Map(std::iter::from_fn(|| items.next().zip(items.next())).collect())
            }
            b'$' => Reply::bulk(
                frames.split_off(..text.parse::<usize>().ok()? + 2)?.strip_suffix(b"\r\n")?,
            ),
            _ => return None,
        })
    }
}
