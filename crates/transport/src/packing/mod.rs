//! Packs the JSON in a frame by its shape alone, so that the frame's size tests no guess.
//!
//! A compressor shortens what repeats. So whoever can put a guess beside a secret, and see the
//! size, learns whether the two match. Here text is cut into *words* at every one of `"{}[]:,`, and
//! no word is ever compared with anything. Each takes a fixed number of bits a character, by the
//! narrowest [`Alphabet`] that has all of it. The punctuation before a word is its *gap*.
//!
//! Nothing is parsed, so no stray quote or backslash changes how the text behind it is read.
//! Invariant: the packed size depends only on the gaps, and on each word's length and alphabets.
//! `journal/packed-json.md` has the designs that gain more.
//!
//! ```text
//! packed = plain (run plain)...
//! plain  = length: varint | bytes
//! run    = (head | word)... | head | a length of zero | zeros up to a whole byte
//! head   = its place in USUAL: 4 bits
//!        | LISTED | the gap's place in GAPS: 5 bits | alphabet: 3 bits
//!        | SPELLED | the gap as a word | alphabet: 3 bits
//! word   = length | characters
//! ```
//!
//! Bits fill each byte from the lowest.

mod bits;
mod codes;

use std::sync::LazyLock;

use memchr::memmem::Finder;
use onetrip_protocol::codec::{put_varint, take_varint};

use self::bits::{Reader, Text, Writer};
use self::codes::{ALPHABETS, Alphabet, GAPS, Gap, IN_GAP, LISTED, SPELLED, USUAL};

/// The room that [`unpack`] may use beyond its result.
pub(crate) const SPARE_BYTES: usize = 8;

/// Appends the packed form of `payload`. False if it has no JSON, and nothing was appended.
pub(crate) fn pack(payload: &[u8], output: &mut Vec<u8>) -> bool {
    static START: LazyLock<Finder> = LazyLock::new(|| Finder::new("{\""));
    let put_plain = |plain: &[u8], output: &mut Vec<u8>| {
        put_varint(output, plain.len() as u64);
        output.extend_from_slice(plain);
    };
    let mut done = 0;
    while let Some(start) = START.find(&payload[done..]).map(|at| done + at) {
        put_plain(&payload[done..start], output);
        done = start + pack_run(&payload[start..], output);
    }
    if done > 0 {
        put_plain(&payload[done..], output);
    }
    done > 0
}

/// Packs `text`, which begins with a gap, up to the first word that is not text. Returns how far
/// that is.
fn pack_run(text: &[u8], output: &mut Vec<u8>) -> usize {
    let scratch = &mut [0; _];
    let (mut writer, mut rest) = (Writer::new(output, scratch), text);
    loop {
        let gap_bytes = codes::gap_bytes(rest);
        let after_gap = &rest[gap_bytes..];
        let (word_bytes, alphabet) = codes::word_at(after_gap);
        let head = codes::head(rest, gap_bytes, alphabet);
        if head.is_none() {
            writer.put_word((SPELLED as u16, 4), rest, gap_bytes, &IN_GAP);
        }
        let head = head.unwrap_or((alphabet as u16, 3));
        writer.put_word(head, after_gap, word_bytes, &ALPHABETS[alphabet]);
        rest = &after_gap[word_bytes..];
        if word_bytes == 0 {
            writer.finish();
            return text.len() - rest.len();
        }
    }
}

/// Appends what [`pack`] was given, which had so many bytes. `None` if `packed` is malformed.
pub(crate) fn unpack(mut packed: &[u8], bytes: usize, output: &mut Vec<u8>) -> Option<()> {
    let (start, end) = (output.len(), output.len() + bytes);
    output.resize(end + SPARE_BYTES, 0);
    let mut text = Text { room: output, filled: start };
    loop {
        let plain_bytes = usize::try_from(take_varint(&mut packed)?).ok()?;
        let plain = packed.split_off(..plain_bytes)?;
        text.room.get_mut(text.filled..text.filled + plain.len())?.copy_from_slice(plain);
        text.filled += plain.len();
        if packed.is_empty() {
            return (text.filled == end).then(|| output.truncate(end));
        }
        packed = unpack_run(Reader::new(packed), &mut text)?;
    }
}

/// Appends one run, unless it does not fit. Returns what follows the run.
#[inline(always)]
fn unpack_run<'a>(mut reader: Reader<'a>, output: &mut Text) -> Option<&'a [u8]> {
    let put_gap = |gap: Gap, output: &mut Text| output.put(gap.characters, gap.bytes);
    loop {
        let alphabet: &Alphabet = match reader.take(4) {
            SPELLED => {
                reader.take_word(&IN_GAP, output)?;
                &ALPHABETS[reader.take(3)]
            }
            LISTED => {
                put_gap(GAPS[reader.take(5)], output)?;
                &ALPHABETS[reader.take(3)]
            }
            place => {
                put_gap(USUAL[place].0, output)?;
                &ALPHABETS[USUAL[place].1]
            }
        };
        if reader.take_word(alphabet, output)? == 0 {
            return reader.finish();
        }
    }
}

#[cfg(test)]
mod tests;
