//! A client's side of RESP2: writing commands, and reading replies. Of RESP3 it reads what a
//! tracking connection gets, and gives maps and pushes as arrays.

use std::io::{self, ErrorKind};
use std::time::Duration;

/// A reply, whose strings are owned (`Value`) or borrowed from the receive buffer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Frame<B> {
    Nil,
    Simple(B),
    Error(B),
    Int(i64),
    Bulk(B),
    Array(Vec<Frame<B>>),
}

pub type Value = Frame<Vec<u8>>;

impl<B: AsRef<[u8]>> Frame<B> {
    /// The bytes of a simple or bulk string.
    pub fn bytes(&self) -> Option<&[u8]> {
        match self {
            Frame::Simple(bytes) | Frame::Bulk(bytes) => Some(bytes.as_ref()),
            _ => None,
        }
    }

    /// An integer, or a string that spells one.
    pub fn int(&self) -> Option<i64> {
        match self {
            Frame::Int(number) => Some(*number),
            _ => parse_int(self.bytes()?).ok(),
        }
    }

    pub fn items(&self) -> Option<&[Frame<B>]> {
        if let Frame::Array(items) = self { Some(items) } else { None }
    }

    pub fn is_ok(&self) -> bool {
        self.bytes() == Some(b"OK")
    }

    /// Whether this is an error that starts with `code`, such as `TRYAGAIN`.
    pub fn is_error(&self, code: &str) -> bool {
        matches!(self, Frame::Error(text) if text.as_ref().starts_with(code.as_bytes()))
    }
}

impl<B: AsRef<[u8]>> std::fmt::Display for Frame<B> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Frame::Nil => write!(f, "(nil)"),
            Frame::Int(number) => write!(f, "{number}"),
            Frame::Simple(text) | Frame::Error(text) => {
                write!(f, "{}", String::from_utf8_lossy(text.as_ref()))
            }
            Frame::Bulk(bytes) if bytes.as_ref().len() > 64 => {
                write!(f, "({} bytes)", bytes.as_ref().len())
            }
            Frame::Bulk(bytes) => write!(f, "\"{}\"", bytes.as_ref().escape_ascii()),
            Frame::Array(items) => {
                write!(f, "[{}]", items.iter().map(Frame::to_string).collect::<Vec<_>>().join(", "))
            }
        }
    }
}

/// Splits an error's text into its reason and the least time to wait before a repeat, which a
/// refusal for load gives as `; retry after 250 ms`.
pub fn split_retry_after(text: &str) -> (&str, Option<Duration>) {
    let split = text.strip_suffix(" ms").and_then(|text| text.rsplit_once("; retry after "));
    match split.and_then(|(reason, ms)| Some((reason, ms.parse::<u16>().ok()?))) {
        Some((reason, ms)) => (reason, Some(Duration::from_millis(ms.into()))),
        None => (text, None),
    }
}

fn malformed(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("malformed reply: {what}"))
}

fn parse_int(digits: &[u8]) -> io::Result<i64> {
    str::from_utf8(digits)
        .ok()
        .and_then(|text| text.parse().ok())
        .ok_or_else(|| malformed("not a number"))
}

/// The first reply in `input` and its length, or None if it has not all arrived.
pub fn parse<'a, B: From<&'a [u8]>>(input: &'a [u8]) -> io::Result<Option<(Frame<B>, usize)>> {
    let Some(newline) = input.iter().position(|&byte| byte == b'\n') else { return Ok(None) };
    let [kind, line @ .., b'\r'] = &input[..newline] else {
        return Err(malformed("a line without CRLF"));
    };
    let mut used = newline + 1;
    let frame = match kind {
        b'+' => Frame::Simple(line.into()),
        b'-' => Frame::Error(line.into()),
        b':' => Frame::Int(parse_int(line)?),
        b'$' | b'*' if parse_int(line)? < 0 => Frame::Nil,
        b'$' => {
            let length = parse_int(line)? as usize;
            let Some(body) = input[used..].get(..length + 2) else { return Ok(None) };
            used += body.len();
            Frame::Bulk(
                body.strip_suffix(b"\r\n").ok_or_else(|| malformed("a wrong length"))?.into(),
            )
        }
        b'_' => Frame::Nil,
        b'*' | b'~' | b'>' | b'%' => {
            let mut items = Vec::new();
            for _ in 0..parse_int(line)?.saturating_mul(if *kind == b'%' { 2 } else { 1 }) {
                let Some((item, length)) = parse(&input[used..])? else { return Ok(None) };
                items.push(item);
                used += length;
            }
            Frame::Array(items)
        }
        _ => return Err(malformed("an unknown type")),
    };
    Ok(Some((frame, used)))
}

/// Finds where a reply ends, in RESP2 or RESP3. It keeps its place while that arrives in pieces.
#[derive(Default)]
pub struct Splitter {
    /// Where the next item begins, which may be beyond what has arrived.
    at: usize,
    /// How many more the reply has, beyond that one.
    items_behind: usize,
    has_last_item: bool,
}

impl Splitter {
    /// The length of the first reply in `input`, which the caller must then take off it.
    pub fn next(&mut self, input: &[u8]) -> io::Result<Option<usize>> {
        while !self.has_last_item {
            let rest = input.get(self.at..).unwrap_or_default();
            let Some(newline) = rest.iter().position(|&byte| byte == b'\n') else {
                return Ok(None);
            };
            let [kind, line @ .., b'\r'] = &rest[..newline] else {
                return Err(malformed("a line without CRLF"));
            };
            let count =
                || Ok::<_, io::Error>(u32::try_from(parse_int(line)?).ok().map(|it| it as usize));
            match kind {
                b'+' | b'-' | b':' | b',' | b'_' => {}
                b'$' => self.at += count()?.map_or(0, |length| length + 2),
                b'*' | b'~' | b'>' => self.items_behind += count()?.unwrap_or(0),
                b'%' => self.items_behind += 2 * count()?.unwrap_or(0),
                _ => return Err(malformed("an unknown type")),
            }
            self.at += newline + 1;
            self.has_last_item = self.items_behind == 0;
            self.items_behind = self.items_behind.saturating_sub(1);
        }
        Ok((self.at <= input.len()).then(|| std::mem::take(self).at))
    }
}

/// Appends one command to `out`.
pub fn encode<A: AsRef<[u8]>>(out: &mut Vec<u8>, args: &[A]) {
    let header = |out: &mut Vec<u8>, kind: u8, count: usize| {
        out.push(kind);
        out.extend_from_slice(itoa::Buffer::new().format(count).as_bytes());
        out.extend_from_slice(b"\r\n");
    };
    header(out, b'*', args.len());
    for arg in args {
        header(out, b'$', arg.as_ref().len());
        out.extend_from_slice(arg.as_ref());
        out.extend_from_slice(b"\r\n");
    }
}

/// A host and a port as one address that can be dialed.
pub fn address(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_parses_only_once_it_is_whole() {
        let wire = b"*4\r\n:-7\r\n$2\r\n\r\n\r\n$-1\r\n-UNKNOWN x\r\n";
        for length in 0..wire.len() {
            assert_eq!(parse::<&[u8]>(&wire[..length]).unwrap(), None);
        }
        let items = vec![
            Frame::Int(-7),
            Frame::Bulk(&b"\r\n"[..]),
            Frame::Nil,
            Frame::Error(&b"UNKNOWN x"[..]),
        ];
        assert_eq!(parse(wire).unwrap(), Some((Frame::Array(items), wire.len())));
    }

    #[test]
    fn a_replys_end_is_found_however_it_arrives() {
        let wire = b"%2\r\n+a\r\n~2\r\n,1.5\r\n_\r\n*0\r\n*2\r\n$-1\r\n$3\r\n\r\n+\r\n+OK\r\n";
        let (mut splitter, end) = (Splitter::default(), wire.len() - 5);
        for length in 0..end {
            assert_eq!(splitter.next(&wire[..length]).unwrap(), None);
        }
        assert_eq!(splitter.next(wire).unwrap(), Some(end));
        assert_eq!(splitter.next(&wire[end..]).unwrap(), Some(5));
        assert!(splitter.next(b"HTTP/1.1 400\r\n").is_err());
    }
}
