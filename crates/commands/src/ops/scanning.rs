//! What the commands that scan one key have in common: their arguments and their reply.

use crate::meter::Meter;
use crate::{Reply, glob, limits, text};

/// Every page costs a round trip between regions, so Redis's default of 10 would crawl.
const DEFAULT_COUNT: usize = 100;
/// A greater COUNT is cut down to this, which keeps a page within what one request may read.
const MAX_COUNT: usize = 1_000;

/// A page takes no further item once it has this many bytes.
pub const PAGE_BYTES: usize = limits::REPLY_BYTES / 2;

/// Whether a page should end, since more might not fit in its request.
pub fn is_short_of_steps(meter: &Meter, needed: usize) -> bool {
    meter.allows_long_pages.get() && meter.steps_left() < needed
}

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
    /// HSCAN's NOVALUES.
    pub omits_values: bool,
}

impl<'a> Options<'a> {
    pub fn parse(mut words: &[&'a [u8]], may_omit_values: bool) -> Result<Options<'a>, Reply> {
        let mut options = Options { count: DEFAULT_COUNT, pattern: None, omits_values: false };
        while let [name, rest @ ..] = words {
            if may_omit_values && text::is(name, "NOVALUES") {
                (options.omits_values, words) = (true, rest);
                continue;
            }
            match words.split_off(..2).unwrap_or_default() {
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
