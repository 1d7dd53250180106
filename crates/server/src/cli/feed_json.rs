//! Turns the feed's changes from the Redis protocol into lines of JSON.

use std::io::{self, BufRead, Read};

use base64::prelude::{BASE64_STANDARD, Engine};
use onetrip_commands::limits;

/// Reads the changes of a reply to `FEED READ`.
pub struct Changes<R> {
    input: R,
    line: Vec<u8>,
}

impl<R: BufRead> Changes<R> {
    pub fn new(input: R) -> Changes<R> {
        Changes { input, line: Vec::new() }
    }

    /// Reads the start of an array, and returns its length.
    pub fn array(&mut self) -> io::Result<u64> {
        let (b'*', count) = self.head()? else { return Err(malformed()) };
        count.try_into().map_err(|_| malformed())
    }

    pub fn bulk(&mut self) -> io::Result<&[u8]> {
        let (b'$', length) = self.head()? else { return Err(malformed()) };
        self.body(length)
    }

    /// Reads one change, and appends its line.
    ///
    /// JSON cannot hold bytes that are not UTF-8, so such a `value` is given as `value_base64`, and
    /// so on. A key is then given both ways, with replacement characters in `key`.
    pub fn convert(&mut self, out: &mut Vec<u8>) -> io::Result<()> {
        let mut name = Vec::new();
        for pair in 0..self.array()? / 2 {
            name.clear();
            name.extend_from_slice(self.bulk()?);
            out.extend_from_slice(if pair == 0 { b"{\"" } else { b",\"" });
            out.extend_from_slice(&name);
            let bytes = match self.head()? {
                (b'$', length) => self.body(length)?,
                (b':', number) => {
                    out.extend_from_slice(b"\":");
                    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
                    continue;
                }
                (b'*', count) => {
                    self.convert_list(count, out)?;
                    continue;
                }
                _ => return Err(malformed()),
            };
            if let Ok(text) = str::from_utf8(bytes) {
                out.extend_from_slice(b"\":");
                serde_json::to_writer(&mut *out, text)?;
                continue;
            }
            out.extend_from_slice(b"_base64\":\"");
            out.extend_from_slice(BASE64_STANDARD.encode(bytes).as_bytes());
            out.push(b'"');
            if name == b"key" {
                out.extend_from_slice(b",\"key\":");
                serde_json::to_writer(&mut *out, &String::from_utf8_lossy(bytes))?;
            }
        }
        out.extend_from_slice(b"}\n");
        Ok(())
    }

    /// Reads a stream entry's fields and values. If any is not UTF-8, all are given in Base64.
    fn convert_list(&mut self, count: i64, out: &mut Vec<u8>) -> io::Result<()> {
        let words: Vec<_> =
            (0..count).map(|_| self.bulk().map(<[u8]>::to_vec)).collect::<io::Result<_>>()?;
        if let Ok(texts) =
            words.iter().map(|word| str::from_utf8(word)).collect::<Result<Vec<_>, _>>()
        {
            out.extend_from_slice(b"\":");
            return Ok(serde_json::to_writer(out, &texts)?);
        }
        out.extend_from_slice(b"_base64\":");
        Ok(serde_json::to_writer(
            out,
            &Vec::from_iter(words.iter().map(|word| BASE64_STANDARD.encode(word))),
        )?)
    }

    /// The first line of an item: its kind and a number.
    fn head(&mut self) -> io::Result<(u8, i64)> {
        self.line.clear();
        self.input.by_ref().take(32).read_until(b'\n', &mut self.line)?;
        let line = self.line.strip_suffix(b"\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let (&kind, digits) = line.split_first().ok_or_else(malformed)?;
        Ok((
            kind,
            str::from_utf8(digits)
                .ok()
                .and_then(|digits| digits.parse().ok())
                .ok_or_else(malformed)?,
        ))
    }

    fn body(&mut self, length: i64) -> io::Result<&[u8]> {
        let length = usize::try_from(length).ok().filter(|&length| length <= limits::REQUEST_BYTES);
        let length = length.ok_or_else(malformed)?;
        self.line.resize(length + 2, 0);
        self.input.read_exact(&mut self.line)?;
        Ok(&self.line[..length])
    }
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "its answer is not a page of the feed")
}
