//! Bytes to commands.
//!
//! A request is a flat array of strings, so nothing here recurses. The parser keeps its place
//! between calls, and allocates for what has arrived rather than for what a header announces.

use bytes::{Buf, Bytes, BytesMut};
use onetrip_commands::parse_integer;

use super::{ProtocolError, inline};

const MAX_INLINE_BYTES: usize = 64 << 10;
/// A kind, a 64-bit number and a line break fit in this.
const MAX_HEADER_BYTES: usize = 24;
/// Redis's own limits. Beyond them a header is taken for garbage, rather than for a request to
/// skip.
const MAX_ANNOUNCED_BYTES: i64 = 512 << 20;
const MAX_ANNOUNCED_WORDS: i64 = i32::MAX as i64;
/// What a word counts for on top of its bytes, so that empty ones are bounded too.
const WORD_OVERHEAD_BYTES: usize = 8;

#[derive(Debug, PartialEq)]
pub enum Parsed {
    /// Never empty.
    Command(Vec<Bytes>),
    /// A request is over the limit. The rest of it will be skipped, and the next one read as usual.
    TooLarge,
}

#[derive(Default)]
pub struct Parser {
    words: Vec<Bytes>,
    /// Words of the current request that have yet to be read. Zero between requests.
    words_left: usize,
    /// What is left of the word whose header has been read, its line break included.
    bytes_left: usize,
    request_bytes: usize,
    skipping: bool,
    /// How much of an inline request is known to hold no line break.
    searched: usize,
}

impl Parser {
    /// Takes the next request off `input`, or as much of it as has arrived.
    pub fn next(
        &mut self,
        input: &mut BytesMut,
        limit_bytes: usize,
    ) -> Result<Option<Parsed>, ProtocolError> {
        while let Some(&first) = input.first() {
            if self.bytes_left > 0 {
                if !self.take_word(input)? {
                    break;
                }
                self.words_left -= 1;
                if self.words_left == 0 && !self.skipping {
                    self.request_bytes = 0;
                    return Ok(Some(Parsed::Command(std::mem::take(&mut self.words))));
                }
            } else if self.words_left > 0 {
                if first != b'$' {
                    return Err(ProtocolError::NotBulk(first));
                }
                let Some(length) =
                    header(input, 0..=MAX_ANNOUNCED_BYTES, ProtocolError::BadLength)?
                else {
                    break;
                };
                self.bytes_left = length + 2;
                if self.exceeds(length, limit_bytes) {
                    return Ok(Some(Parsed::TooLarge));
                }
            } else if first == b'*' {
                let Some(count) =
                    header(input, i64::MIN..=MAX_ANNOUNCED_WORDS, ProtocolError::BadCount)?
                else {
                    break;
                };
                (self.words_left, self.skipping, self.request_bytes) = (count, false, 0);
                self.words.reserve_exact(count.min(16));
                if self.exceeds(count * WORD_OVERHEAD_BYTES, limit_bytes) {
                    return Ok(Some(Parsed::TooLarge));
                }
            } else {
                match self.take_line(input)?.map(|line| inline::split(&line)).transpose()? {
                    None => break,
                    Some(words) if words.is_empty() => {}
                    Some(words) => return Ok(Some(Parsed::Command(words))),
                }
            }
        }
        Ok(None)
    }

    /// About how much memory the unfinished request holds.
    pub fn held_bytes(&self) -> usize {
        let arrived = self
            .request_bytes
            .saturating_sub(self.bytes_left + self.words_left * WORD_OVERHEAD_BYTES);
        arrived + self.words.capacity() * size_of::<Bytes>()
    }

    /// True the one time that a request goes over the limit.
    fn exceeds(&mut self, more_bytes: usize, limit_bytes: usize) -> bool {
        if self.skipping {
            return false;
        }
        self.request_bytes += more_bytes;
        if self.request_bytes > limit_bytes {
            (self.skipping, self.request_bytes, self.words) = (true, 0, Vec::new());
        }
        self.skipping
    }

    /// True once the word is complete.
    fn take_word(&mut self, input: &mut BytesMut) -> Result<bool, ProtocolError> {
        if self.skipping {
            let skipped = self.bytes_left.min(input.len());
            input.advance(skipped);
            self.bytes_left -= skipped;
        } else if let Some(word) = input.get(..self.bytes_left) {
            if !word.ends_with(b"\r\n") {
                return Err(ProtocolError::Unterminated);
            }
            self.words.push(input.split_to(self.bytes_left - 2).freeze());
            input.advance(2);
            self.bytes_left = 0;
        }
        Ok(self.bytes_left == 0)
    }

    fn take_line(&mut self, input: &mut BytesMut) -> Result<Option<BytesMut>, ProtocolError> {
        let window = &input[..input.len().min(MAX_INLINE_BYTES)];
        match window[self.searched..].iter().position(|&byte| byte == b'\n') {
            Some(end) => Ok(Some(input.split_to(std::mem::take(&mut self.searched) + end + 1))),
            None if window.len() == MAX_INLINE_BYTES => Err(ProtocolError::InlineTooLarge),
            None => {
                self.searched = window.len();
                Ok(None)
            }
        }
    }
}

/// Takes a line such as `$12\r\n` off `input`. A negative number counts as zero.
fn header(
    input: &mut BytesMut,
    allowed: std::ops::RangeInclusive<i64>,
    error: ProtocolError,
) -> Result<Option<usize>, ProtocolError> {
    let Some(end) = input.iter().take(MAX_HEADER_BYTES).position(|&byte| byte == b'\n') else {
        return if input.len() < MAX_HEADER_BYTES { Ok(None) } else { Err(error) };
    };
    let number = input[1..end].strip_suffix(b"\r").and_then(parse_integer);
    let number = number.filter(|number| allowed.contains(number)).ok_or(error)?;
    input.advance(end + 1);
    Ok(Some(number.max(0) as usize))
}
