//! Bytes to commands.
//!
//! A request is a flat array of strings, so nothing here recurses. The parser keeps its place
//! between calls, and allocates for what has arrived rather than for what a header announces. One
//! call does a bounded amount of work, so that its caller can take turns with other connections.

use std::cell::Cell;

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
/// The headers and words that one call takes: about as much work as starting a command.
const PIECES_A_CALL: usize = 64;
/// Room for this many words is made before they have arrived.
const USUAL_WORDS: usize = 16;

thread_local!(static SPARE_WORDS: Cell<Vec<Bytes>> = const { Cell::new(Vec::new()) });

/// Keeps a command's list of words for the next command on this thread.
pub fn reuse_words(mut words: Vec<Bytes>) {
    words.clear();
    words.shrink_to(USUAL_WORDS);
    SPARE_WORDS.set(words);
}

/// How large a request may be.
#[derive(Clone, Copy)]
pub struct RequestLimit {
    /// Those of its words, and a few more for each.
    pub bytes: usize,
    /// Its name counts too.
    pub words: usize,
}

impl RequestLimit {
    /// Enough for the longest HELLO. Thousands of strangers may each hold this much.
    pub const BEFORE_LOGIN: RequestLimit = RequestLimit { bytes: 4 << 10, words: 16 };
}

/// What some input has turned out to be.
#[derive(Debug, PartialEq)]
pub enum Parsed {
    /// Never empty.
    Command(Vec<Bytes>),
    /// A request is over the limit. The rest of it will be skipped, and the next one read as usual.
    TooLarge,
    /// That request has been skipped, and was a WATCH.
    SkippedWatch,
    /// Some input was taken, and it completed no request. There may be more to take.
    Nothing,
}

/// Reads the requests of one connection.
#[derive(Default)]
pub struct Parser {
    words: Vec<Bytes>,
    /// How many of `words` have been copied out of the input.
    copied: usize,
    /// Words of the current request that have yet to be read. Zero between requests.
    words_left: usize,
    /// What is left of the word whose header has been read, its line break included.
    bytes_left: usize,
    request_bytes: usize,
    skipping: bool,
    /// The request that is being skipped is a WATCH. `None` until its name has come.
    skips_watch: Option<bool>,
    /// How much of an inline request is known to hold no line break.
    searched: usize,
}

impl Parser {
    /// Takes the next request off `input`, or as much of it as has arrived.
    pub fn next(
        &mut self,
        input: &mut BytesMut,
        limit: RequestLimit,
    ) -> Result<Option<Parsed>, ProtocolError> {
        let parsed = self.take_pieces(input, limit);
        // A word that shares the input's memory keeps all of that alive, and the rest of its
        // request may never come.
        for word in self.words.iter_mut().skip(self.copied) {
            *word = Bytes::copy_from_slice(word);
        }
        self.copied = self.words.len();
        parsed
    }

    fn take_pieces(
        &mut self,
        input: &mut BytesMut,
        limit: RequestLimit,
    ) -> Result<Option<Parsed>, ProtocolError> {
        for _ in 0..PIECES_A_CALL {
            let Some(&first) = input.first() else { return Ok(None) };
            if self.bytes_left > 0 {
                if !self.take_word(input)? {
                    return Ok(None);
                }
                self.words_left -= 1;
                if self.words_left == 0 && !self.skipping {
                    self.request_bytes = 0;
                    return Ok(Some(Parsed::Command(std::mem::take(&mut self.words))));
                }
                if self.words_left == 0 && self.skips_watch == Some(true) {
                    return Ok(Some(Parsed::SkippedWatch));
                }
            } else if self.words_left > 0 {
                if first != b'$' {
                    return Err(ProtocolError::NotBulk(first));
                }
                let Some(length) =
                    header(input, 0..=MAX_ANNOUNCED_BYTES, ProtocolError::BadLength)?
                else {
                    return Ok(None);
                };
                self.bytes_left = length + 2;
                if self.exceeds(length, limit) {
                    return Ok(Some(Parsed::TooLarge));
                }
            } else if first == b'*' {
                let Some(count) =
                    header(input, i64::MIN..=MAX_ANNOUNCED_WORDS, ProtocolError::BadCount)?
                else {
                    return Ok(None);
                };
                (self.words_left, self.skipping, self.request_bytes) = (count, false, 0);
                self.words = SPARE_WORDS.take();
                self.words.reserve_exact(count.min(USUAL_WORDS));
                if self.exceeds(count * WORD_OVERHEAD_BYTES, limit) {
                    return Ok(Some(Parsed::TooLarge));
                }
            } else {
                let Some(line) = self.take_line(input, limit)? else { return Ok(None) };
                return Ok(Some(match inline::split(&line, limit.words)? {
                    None => Parsed::TooLarge,
                    Some(words) if words.is_empty() => Parsed::Nothing,
                    Some(words) => Parsed::Command(words),
                }));
            }
        }
        Ok(Some(Parsed::Nothing))
    }

    /// About how much memory the unfinished request holds.
    pub fn held_bytes(&self) -> usize {
        let arrived = self
            .request_bytes
            .saturating_sub(self.bytes_left + self.words_left * WORD_OVERHEAD_BYTES);
        arrived + self.words.capacity() * size_of::<Bytes>()
    }

    /// True the one time that a request goes over the limit.
    fn exceeds(&mut self, more_bytes: usize, limit: RequestLimit) -> bool {
        if self.skipping {
            return false;
        }
        self.request_bytes += more_bytes;
        if self.request_bytes > limit.bytes || self.words_left > limit.words {
            self.skips_watch = self.words.first().map(|name| name.eq_ignore_ascii_case(b"watch"));
            (self.skipping, self.request_bytes, self.words) = (true, 0, Vec::new());
        }
        self.skipping
    }

    /// True once the word is complete.
    fn take_word(&mut self, input: &mut BytesMut) -> Result<bool, ProtocolError> {
        if self.skipping {
            if self.skips_watch.is_none() {
                const NAME: &[u8] = b"watch\r\n";
                let Some(start) = input.get(..self.bytes_left.min(NAME.len())) else {
                    return Ok(false);
                };
                self.skips_watch = Some(start.eq_ignore_ascii_case(NAME));
            }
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

    fn take_line(
        &mut self,
        input: &mut BytesMut,
        limit: RequestLimit,
    ) -> Result<Option<BytesMut>, ProtocolError> {
        let most_bytes = limit.bytes.min(MAX_INLINE_BYTES);
        let window = &input[..input.len().min(most_bytes)];
        match window[self.searched..].iter().position(|&byte| byte == b'\n') {
            Some(end) => Ok(Some(input.split_to(std::mem::take(&mut self.searched) + end + 1))),
            None if window.len() == most_bytes => Err(ProtocolError::InlineTooLarge),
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
