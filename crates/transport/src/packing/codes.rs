//! The fixed codes of words and gaps, and where each of those ends.

/// The characters that a word may have, each with its code.
pub struct Alphabet {
    pub bits: usize,
    pub characters: [u8; 256],
    /// Zero for a character that it lacks.
    pub codes: [u8; 256],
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

/// A word takes the first of these that has all its characters.
pub static ALPHABETS: [Alphabet; 8] = [
    Alphabet::of(b"truefals"),
    Alphabet::of(b"0123456789.-+eE"),
    Alphabet::of(b"0123456789abcdef"),
    Alphabet::of(b"abcdefghijklmnopqrstuvwxyz_- ./@"),
    Alphabet::of(b"0123456789abcdefABCDEF-.+TZ _/#x"),
    Alphabet::of(b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_-"),
    Alphabet::of_width(7),
    Alphabet::of_width(8),
];
const TRUTH: usize = 0;
const NUMBER: usize = 1;
const HEX: usize = 2;
const LOWER: usize = 3;
/// Times, UUIDs and versions.
const STAMP: usize = 4;
const NAME: usize = 5;

/// A gap begins with punctuation, and takes in the blanks behind that.
pub static IN_GAP: Alphabet = Alphabet::of(b"\"{}[]:, \n\r\t");

/// By byte: a bit for each alphabet that has it, or none if it ends a word.
static MEMBERSHIPS: [u8; 256] = {
    let (mut all, mut at) = ([0; 256], 0);
    while at < all.len() * ALPHABETS.len() {
        let (byte, alphabet) = ((at % 256) as u8, at / 256);
        let is_in_words = byte == b' ' || byte > b' ' && !IN_GAP.has(byte);
        all[byte as usize] |= ((is_in_words && ALPHABETS[alphabet].has(byte)) as u8) << alphabet;
        at += 1;
    }
    all
};

/// By byte: whether a gap may have it.
static IS_IN_GAPS: [bool; 256] = {
    let (mut all, mut byte) = ([false; 256], 0);
    while byte < all.len() {
        all[byte] = IN_GAP.has(byte as u8);
        byte += 1;
    }
    all
};

/// The length of the gap that `text` begins with.
#[inline]
pub fn gap_bytes(text: &[u8]) -> usize {
    text.iter().take_while(|&&byte| IS_IN_GAPS[usize::from(byte)]).count()
}

/// The length and the alphabet of the word that `text` begins with. The length is zero unless a gap
/// follows, since the word is then no text.
#[inline]
pub fn word_at(text: &[u8]) -> (usize, usize) {
    let mut alphabets = u8::MAX;
    for (length, &byte) in text.iter().enumerate() {
        match MEMBERSHIPS[usize::from(byte)] {
            0 if IS_IN_GAPS[usize::from(byte)] => {
                return (length, alphabets.trailing_zeros() as usize);
            }
            0 => break,
            memberships => alphabets &= memberships,
        }
    }
    (0, NUMBER)
}

/// A gap of up to seven characters.
#[derive(Clone, Copy)]
pub struct Gap {
    /// The first is the lowest byte.
    pub characters: u64,
    pub bytes: usize,
}

const fn gap(text: &str) -> Gap {
    let mut characters = [0; 8];
    characters.split_at_mut(text.len()).0.copy_from_slice(text.as_bytes());
    Gap { characters: u64::from_le_bytes(characters), bytes: text.len() }
}

/// The first nibbles of the heads that are not in [`USUAL`].
pub const LISTED: usize = 14;
pub const SPELLED: usize = 15;

/// The commonest gaps, each with the alphabet of the word behind it.
pub static USUAL: [(Gap, usize); LISTED] = [
    (gap("\",\""), LOWER),
    (gap("\",\""), NAME),
    (gap(",\""), LOWER),
    (gap(",\""), NAME),
    (gap("\":\""), NUMBER),
    (gap("\":\""), HEX),
    (gap("\":\""), LOWER),
    (gap("\":\""), STAMP),
    (gap("\":\""), NAME),
    (gap("\":"), NUMBER),
    (gap("\":"), TRUTH),
    (gap("},{\""), LOWER),
    (gap("\":{\""), LOWER),
    (gap(","), NUMBER),
];

#[rustfmt::skip]
pub static GAPS: [Gap; 32] = [
    gap("\",\""), gap(",\""), gap("\":\""), gap("\":"), gap("},{\""), gap("\":{\""), gap(","),
    gap("\", \""), gap(", \""), gap("\": \""), gap("\": "), gap("}, {\""), gap("\": {\""), gap(", "),
    gap("{\""), gap("}"), gap("\"}"), gap(":"), gap("\"},{\""), gap("\"}, {\""), gap("},\""),
    gap("}, \""), gap("\"},\""), gap("\":[{\""), gap("\": [{\""), gap("\":[\""), gap("\":["),
    gap("],\""), gap("\"],\""), gap("}],\""), gap("],["), gap("], ["),
];

const SLOTS: usize = 256;

const fn slot(characters: u64, factor: u64) -> usize {
    (characters.wrapping_mul(factor) >> (u64::BITS - SLOTS.ilog2())) as usize
}

/// A factor with which each of [`GAPS`] has a slot of its own, and each slot's place in that list.
static PLACES: (u64, [u8; SLOTS]) = {
    let mut factor = 0x9e37_79b9_7f4a_7c15_u64;
    'search: loop {
        factor = factor.wrapping_mul(0x2545_f491_4f6c_dd1d);
        let (mut places, mut is_taken, mut place) = ([0; SLOTS], [false; SLOTS], 0);
        while place < GAPS.len() {
            let slot = slot(GAPS[place].characters, factor);
            if is_taken[slot] {
                continue 'search;
            }
            (places[slot], is_taken[slot]) = (place as u8, true);
            place += 1;
        }
        break (factor, places);
    }
};

/// By place in [`GAPS`] and by alphabet: the head, and its length in bits.
static HEADS: [[(u16, u8); ALPHABETS.len()]; GAPS.len()] = {
    let (mut heads, mut at) = ([[(0, 0); _]; _], 0);
    while at < GAPS.len() * ALPHABETS.len() {
        let (place, alphabet, mut usual) = (at % GAPS.len(), at / GAPS.len(), 0);
        heads[place][alphabet] = ((LISTED | at << 4) as u16, 12);
        while usual < USUAL.len() {
            if USUAL[usual].0.characters == GAPS[place].characters && USUAL[usual].1 == alphabet {
                heads[place][alphabet] = (usual as u16, 4);
            }
            usual += 1;
        }
        at += 1;
    }
    heads
};

/// The head and its length in bits, for the gap of so many bytes that `text` begins with. `None` if
/// the gap must be spelled out.
#[inline]
pub fn head(text: &[u8], bytes: usize, alphabet: usize) -> Option<(u16, u8)> {
    let mask = (bytes < 8).then(|| (1 << (8 * bytes)) - 1)?;
    let characters = u64::from_le_bytes(super::bits::first_eight(text)) & mask;
    let place = usize::from(PLACES.1[slot(characters, PLACES.0)]);
    (GAPS[place].characters == characters).then(|| HEADS[place][alphabet])
}
