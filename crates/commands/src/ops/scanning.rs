//! What the commands that scan one key have in common: their arguments and their reply.

use crate::meter::Meter;
use crate::{Reply, glob, text};

/// Every page costs a round trip between regions, so Redis's default of 10 would crawl.
const DEFAULT_COUNT: usize = 100;
/// A greater COUNT is cut down to this, which keeps a page within what one request may read.
const MAX_COUNT: usize = 1_000;

/// Reads a cursor as C's `strtoul` does, which takes a sign, and an empty text for zero.
pub fn cursor(text: &[u8]) -> Result<u64, Reply> {
    let parse = |digits: &[u8]| {
        str::from_utf8(digits).ok().filter(|digits| !digits.starts_with('+'))?.parse::<u64>().ok()
    };
    let cursor = match text {
        [] => Some(0),
        [b'-', digits @ ..] => parse(digits).map(u64::wrapping_neg),
        [b'+', digits @ ..] | digits => parse(digits),
    };
    cursor.ok_or_else(|| Reply::error("ERR invalid cursor"))
}

/// A scan's reply. A cursor of zero ends the scan.
pub fn page(next_cursor: u64, items: Vec<Reply>) -> Reply {
    Reply::Array(vec![Reply::bulk(next_cursor.to_string()), Reply::Array(items)])
}

/// MATCH and COUNT.
pub struct Options<'a> {
    /// How many items to look at, whether or not they match.
    pub count: usize,
    pattern: Option<&'a [u8]>,
}

impl<'a> Options<'a> {
    pub fn parse(words: &[&'a [u8]]) -> Result<Options<'a>, Reply> {
        let mut options = Options { count: DEFAULT_COUNT, pattern: None };
        for option in words.chunks(2) {
            match option {
                [name, pattern] if text::is(name, "MATCH") => options.pattern = Some(pattern),
                [name, count] if text::is(name, "COUNT") => match text::integer(count)? {
                    count @ 1.. => options.count = MAX_COUNT.min(count as usize),
                    _ => return Err(text::syntax_error()),
                },
                _ => return Err(text::syntax_error()),
            }
        }
        Ok(options)
    }

    /// It is charged for the worst case, which is the product of the two lengths.
    pub fn matches(&self, name: &[u8], meter: &Meter) -> Result<bool, Reply> {
        let Some(pattern) = self.pattern else { return Ok(true) };
        meter.charge_ahead((name.len() + 1) * pattern.len() / 4)?;
        Ok(glob::matches(pattern, name))
    }
}
