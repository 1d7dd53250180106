//! Packs the JSON in a frame by its shape alone, so that the frame's size tests no guess.
//!
//! A compressor shortens what repeats. So whoever can put a guess beside a secret, and see the
//! size, learns whether the two match. Here nothing is ever compared with anything else. Each
//! string or number takes a fixed number of bits a character, by the narrowest [`Alphabet`] that
//! has all of it.
//!
//! Invariant: the packed size depends only on the punctuation between strings, and on each string's
//! or number's length and alphabet. `journal/packed-json.md` has the designs that gain more.
//!
//! ```text
//! packed = plain (object plain)...
//! plain  = length: varint | bytes
//! object = token... | END | zeros up to a whole byte
//! token  = its place in TOKENS | length? | characters?
//! ```
//!
//! Bits fill each byte from the lowest. A place is a nibble, or 15 and a second nibble. A length is
//! in nibbles of three bits each, of which the highest bit says that another follows.

use std::sync::LazyLock;

use memchr::memmem::Finder;
use onetrip_protocol::codec::{put_varint, take_varint};

/// A shorter object saves less than it takes to mark it.
const LEAST_OBJECT_BYTES: usize = 16;
/// The room that [`unpack`] may use beyond its result.
pub(crate) const SPARE_BYTES: usize = GROUP;

/// The characters that a string or a number may have, each with its code.
struct Alphabet {
    bits: usize,
    characters: [u8; 256],
    codes: [u8; 256],
}

impl Alphabet {
    const fn of(characters: &[u8]) -> Alphabet {
        let bits = characters.len().next_power_of_two().ilog2() as usize;
        let (mut it, mut code) = (Alphabet { bits, characters: [0; _], codes: [0; _] }, 0);
        while code < characters.len() {
            it.characters[code] = characters[code];
            it.codes[characters[code] as usize] = code as u8;
            code += 1;
        }
        it
    }

    /// All bytes below `1 << bits`.
    const fn of_width(bits: u32) -> Alphabet {
        let (mut all, mut byte) = ([0; 256], 0);
        while byte < all.len() {
            all[byte] = byte as u8;
            byte += 1;
        }
        Alphabet::of(all.split_at(1 << bits).0)
    }

    const fn has(&self, byte: u8) -> bool {
        self.characters[self.codes[byte as usize] as usize] == byte
    }
}

/// A string takes the first of these that has all its characters, but never the last.
static ALPHABETS: [Alphabet; 7] = [
    Alphabet::of(b"0123456789abcdef"),
    Alphabet::of(b"abcdefghijklmnopqrstuvwxyz_- .:/"),
    Alphabet::of(b"0123456789abcdefABCDEF-:.+TZ _/,"),
    Alphabet::of(b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_-"),
    Alphabet::of_width(7),
    Alphabet::of_width(8),
    Alphabet::of(b"0123456789.-+eE"),
];
const HEX: usize = 0;
const LOWER: usize = 1;
/// Times, UUIDs and versions.
const STAMP: usize = 2;
const WORD: usize = 3;
const ASCII: usize = 4;
const ANY: usize = 5;
const NUMBER: usize = 6;
/// In place of an alphabet's bit, for a byte that ends no string and escapes none.
const ORDINARY: u8 = 1 << 7;

/// By byte: a bit for each alphabet that has it.
static MEMBERSHIPS: [u8; 256] = {
    let (mut all, mut at) = ([0; 256], 0);
    while at < all.len() * ALPHABETS.len() {
        let (byte, alphabet) = ((at % 256) as u8, at / 256);
        let is_ordinary = !matches!(byte, ..b' ' | b'"' | b'\\');
        all[byte as usize] |= (ALPHABETS[alphabet].has(byte) as u8) << alphabet;
        all[byte as usize] |= is_ordinary as u8 * ORDINARY;
        at += 1;
    }
    all
};

/// What stands before some characters, their alphabet if there are any, and what stands after them.
type Token = (&'static [u8], Option<usize>, &'static [u8]);

/// The commonest come first, since those take one nibble.
const TOKENS: [Token; 25] = [
    (b",\"", Some(LOWER), b"\":"),
    (b",\"", Some(WORD), b"\":"),
    (b"{\"", Some(LOWER), b"\":"),
    (b"{\"", Some(WORD), b"\":"),
    (b"\"", Some(HEX), b"\""),
    (b"\"", Some(LOWER), b"\""),
    (b"\"", Some(STAMP), b"\""),
    (b"\"", Some(WORD), b"\""),
    (b"\"", Some(ASCII), b"\""),
    (b"", Some(NUMBER), b""),
    (b",", None, b""),
    (b"}", None, b""),
    (b" ", None, b""),
    (b"true", None, b""),
    (b"false", None, b""),
    (b"\"", Some(ANY), b"\""),
    (b"\"", Some(LOWER), b"\":"),
    (b"\"", Some(WORD), b"\":"),
    (b"{", None, b""),
    (b"[", None, b""),
    (b"]", None, b""),
    (b":", None, b""),
    (b"\n", None, b""),
    (b"null", None, b""),
    (b"", None, b""),
];
const END: usize = TOKENS.len() - 1;
/// The nibble that is followed by another.
const ESCAPE: usize = 15;

/// Evaluates to a token's place in [`TOKENS`] while compiling.
macro_rules! place {
    ($before:literal) => {
        place!($before, None, b"")
    };
    ($before:literal, $alphabet:expr, $after:literal) => {
        const { place_of(($before, $alphabet, $after)) }
    };
}

const fn place_of((before, alphabet, after): Token) -> usize {
    let mut place = 0;
    loop {
        let (its_before, its_alphabet, its_after) = TOKENS[place];
        let has_alphabet = match (alphabet, its_alphabet) {
            (Some(one), Some(other)) => one == other,
            (one, other) => one.is_none() && other.is_none(),
        };
        if has_alphabet
            && before.eq_ignore_ascii_case(its_before)
            && after.eq_ignore_ascii_case(its_after)
        {
            return place;
        }
        place += 1;
    }
}

/// Appends the packed form of `payload`. False if it has no JSON, and nothing was appended.
pub(crate) fn pack(payload: &[u8], output: &mut Vec<u8>) -> bool {
    static START: LazyLock<Finder> = LazyLock::new(|| Finder::new("{\""));
    let put_plain = |plain: &[u8], output: &mut Vec<u8>| {
        put_varint(output, plain.len() as u64);
        output.extend_from_slice(plain);
    };
    let (mut done, mut searched, mut object) = (0, 0, Writer::default());
    while let Some(start) = START.find(&payload[searched..]).map(|at| searched + at) {
        let bytes = object.pack(&payload[start..]);
        searched = start + bytes.max(2);
        if bytes >= LEAST_OBJECT_BYTES {
            put_plain(&payload[done..start], output);
            output.extend_from_slice(&object.bytes);
            done = searched;
        }
    }
    if done > 0 {
        put_plain(&payload[done..], output);
    }
    done > 0
}

/// Appends what [`pack`] was given, which had so many bytes. `None` if `packed` is malformed.
pub(crate) fn unpack(mut packed: &[u8], bytes: usize, output: &mut Vec<u8>) -> Option<()> {
    let end = output.len() + bytes;
    loop {
        let plain_bytes = usize::try_from(take_varint(&mut packed)?).ok()?;
        output.extend_from_slice(packed.split_off(..plain_bytes)?);
        if packed.is_empty() {
            return (output.len() == end).then_some(());
        }
        let mut object = Reader { bytes: packed, bits: 0 };
        object.unpack(output, end)?;
        packed = packed.get(object.bits.div_ceil(8)..)?;
    }
}

/// The characters up to the closing quote, and the alphabets that have them all.
#[inline]
fn string_at(text: &[u8]) -> Option<(&[u8], u8)> {
    let (mut length, mut alphabets) = (0, u8::MAX);
    loop {
        let byte = *text.get(length)?;
        let memberships = MEMBERSHIPS[usize::from(byte)];
        if memberships & ORDINARY == 0 {
            match byte {
                b'"' => return Some((&text[..length], alphabets)),
                b'\\' => length += 1,
                _ => return None,
            }
            alphabets &= MEMBERSHIPS[usize::from(*text.get(length)?)];
        }
        alphabets &= memberships;
        length += 1;
    }
}

/// The token that `text` begins with, and its characters.
#[inline]
fn token_at(text: &[u8]) -> Option<(usize, &[u8])> {
    let lone = |place| Some((place, &[][..]));
    match text {
        [lead @ (b',' | b'{'), rest @ ..] => {
            let (lower, word, alone) = match lead {
                b',' => (
                    place!(b",\"", Some(LOWER), b"\":"),
                    place!(b",\"", Some(WORD), b"\":"),
                    place!(b","),
                ),
                _ => (
                    place!(b"{\"", Some(LOWER), b"\":"),
                    place!(b"{\"", Some(WORD), b"\":"),
                    place!(b"{"),
                ),
            };
            let string = rest.strip_prefix(b"\"").and_then(string_at);
            let name = string.and_then(|it| as_name(rest, it, (lower, word)));
            name.or(lone(alone))
        }
        [b'"', rest @ ..] => {
            let string @ (characters, alphabets) = string_at(rest)?;
            let names = (place!(b"\"", Some(LOWER), b"\":"), place!(b"\"", Some(WORD), b"\":"));
            let place = match alphabets.trailing_zeros() as usize {
                ANY => place!(b"\"", Some(ANY), b"\""),
                alphabet => place!(b"\"", Some(HEX), b"\"") + alphabet,
            };
            as_name(text, string, names).or(Some((place, characters)))
        }
        [b'0'..=b'9' | b'-', ..] => {
            let is_of_number = |&&byte: &&u8| MEMBERSHIPS[usize::from(byte)] & 1 << NUMBER != 0;
            let length = text.iter().take_while(is_of_number).count();
            Some((place!(b"", Some(NUMBER), b""), &text[..length]))
        }
        [b'}', ..] => lone(place!(b"}")),
        [b' ', ..] => lone(place!(b" ")),
        [b'[', ..] => lone(place!(b"[")),
        [b']', ..] => lone(place!(b"]")),
        [b':', ..] => lone(place!(b":")),
        [b'\n', ..] => lone(place!(b"\n")),
        [b't', b'r', b'u', b'e', ..] => lone(place!(b"true")),
        [b'f', b'a', b'l', b's', b'e', ..] => lone(place!(b"false")),
        [b'n', b'u', b'l', b'l', ..] => lone(place!(b"null")),
        _ => None,
    }
}

/// One of two tokens, if the string that `text` begins with is a field's name and fits either.
#[inline]
fn as_name<'a>(
    text: &[u8],
    (characters, alphabets): (&'a [u8], u8),
    (lower, word): (usize, usize),
) -> Option<(usize, &'a [u8])> {
    let is_name = text.get(characters.len() + 2) == Some(&b':');
    let place = if alphabets & 1 << LOWER != 0 { lower } else { word };
    (is_name && alphabets & (1 << LOWER | 1 << WORD) != 0).then_some((place, characters))
}

#[derive(Default)]
struct Writer {
    bytes: Vec<u8>,
    /// The bits that make no whole word yet, and how many they are.
    rest: u64,
    rest_bits: usize,
}

impl Writer {
    /// Packs the object that `text` begins with, as far as it is JSON, in place of the last one.
    /// Returns how far that is.
    fn pack(&mut self, text: &[u8]) -> usize {
        self.bytes.clear();
        self.bytes.reserve(text.len().min(1 << 10));
        let (mut at, mut depth) = (0, 0usize);
        while let Some((place, characters)) = token_at(&text[at..]) {
            let (before, alphabet, after) = TOKENS[place];
            self.put_place(place);
            if let Some(alphabet) = alphabet {
                self.put_characters(characters, &ALPHABETS[alphabet]);
            }
            depth = depth + usize::from(text[at] == b'{') - usize::from(text[at] == b'}');
            at += before.len() + characters.len() + after.len();
            if depth == 0 {
                break;
            }
        }
        self.put_place(END);
        self.bytes.extend_from_slice(&self.rest.to_le_bytes()[..self.rest_bits.div_ceil(8)]);
        (self.rest, self.rest_bits) = (0, 0);
        at
    }

    /// `count` must be under 64.
    #[inline]
    fn put(&mut self, bits: u64, count: usize) {
        self.rest |= bits << self.rest_bits;
        self.rest_bits += count;
        if self.rest_bits >= 64 {
            self.bytes.extend_from_slice(&self.rest.to_le_bytes());
            self.rest_bits -= 64;
            self.rest = bits >> (count - self.rest_bits);
        }
    }

    #[inline]
    fn put_place(&mut self, place: usize) {
        match place.checked_sub(ESCAPE) {
            None => self.put(place as u64, 4),
            Some(beyond) => self.put((ESCAPE | beyond << 4) as u64, 8),
        }
    }

    #[inline]
    fn put_characters(&mut self, characters: &[u8], alphabet: &Alphabet) {
        let mut length = characters.len() as u64;
        while length >= 8 {
            self.put(length & 7 | 8, 4);
            length >>= 3;
        }
        self.put(length, 4);
        for group in characters.chunks(GROUP) {
            let code = |&byte: &u8| u64::from(alphabet.codes[usize::from(byte)]);
            let bits = group.iter().rfold(0, |bits, it| bits << alphabet.bits | code(it));
            self.put(bits, group.len() * alphabet.bits);
        }
    }
}

/// So many characters of any alphabet lie within one word, wherever in a byte they begin.
const GROUP: usize = 7;

struct Reader<'a> {
    bytes: &'a [u8],
    /// How many have been read. Those beyond the end are zeros.
    bits: usize,
}

impl Reader<'_> {
    /// Appends one object, unless that would take `output` beyond `end`.
    fn unpack(&mut self, output: &mut Vec<u8>, end: usize) -> Option<()> {
        while output.len() <= end {
            let place = match self.take_nibble() {
                ESCAPE => ESCAPE + self.take_nibble(),
                place => place,
            };
            if place == END {
                return Some(());
            }
            let (before, alphabet, after) = *TOKENS.get(place)?;
            before.iter().for_each(|&byte| output.push(byte));
            if let Some(alphabet) = alphabet {
                let length = self.take_length().filter(|it| output.len() + it <= end)?;
                self.take_characters(length, &ALPHABETS[alphabet], output);
                after.iter().for_each(|&byte| output.push(byte));
            }
        }
        None
    }

    /// At least the next 57 bits.
    #[inline]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.bits / 8..).unwrap_or_default();
        let last = || rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        rest.first_chunk().map_or_else(last, |&word| u64::from_le_bytes(word)) >> (self.bits % 8)
    }

    #[inline]
    fn take_nibble(&mut self) -> usize {
        let nibble = self.peek() as usize & 15;
        self.bits += 4;
        nibble
    }

    #[inline]
    fn take_length(&mut self) -> Option<usize> {
        let mut length = 0;
        for shift in (0..30).step_by(3) {
            let nibble = self.take_nibble();
            length |= (nibble & 7) << shift;
            if nibble < 8 {
                return Some(length);
            }
        }
        None
    }

    #[inline]
    fn take_characters(&mut self, length: usize, alphabet: &Alphabet, output: &mut Vec<u8>) {
        let (end, mask) = (output.len() + length, (1 << alphabet.bits) - 1);
        let after = self.bits + length * alphabet.bits;
        // Whole groups take no branches, and what they bring too much is cut off again.
        while output.len() < end {
            let bits = self.peek();
            let code = |at| usize::from((bits >> (at * alphabet.bits) & mask) as u8);
            output.extend_from_slice(&std::array::from_fn::<_, GROUP, _>(|at| {
                alphabet.characters[code(at)]
            }));
            self.bits += GROUP * alphabet.bits;
        }
        output.truncate(end);
        self.bits = after;
    }
}

#[cfg(test)]
mod tests;
