//! Writes and reads numbers and words that need not begin at a whole byte.
//!
//! A length under 15 is a nibble. Any other is 15 and then the rest, in nibbles of three bits each,
//! of which the highest bit says that another follows.

use super::codes::Alphabet;

/// So many characters of any alphabet lie within eight bytes, wherever in a byte they begin.
const GROUP: usize = 7;
const LONG: usize = 15;

/// With zeros in place of those that `bytes` lacks.
#[inline]
pub fn first_eight(bytes: &[u8]) -> [u8; 8] {
    #[cold]
    fn padded(bytes: &[u8]) -> [u8; 8] {
        std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))
    }
    bytes.first_chunk().copied().unwrap_or_else(|| padded(bytes))
}

/// Where a [`Writer`] gathers bytes, which is quicker than in a vector.
pub type Scratch = [u8; 256 + 8];

pub struct Writer<'a> {
    output: &'a mut Vec<u8>,
    scratch: &'a mut Scratch,
    gathered: usize,
    /// The bits that make no whole byte yet, and how many they are.
    rest: u64,
    rest_bits: usize,
}

impl<'a> Writer<'a> {
    pub fn new(output: &'a mut Vec<u8>, scratch: &'a mut Scratch) -> Writer<'a> {
        Writer { output, scratch, gathered: 0, rest: 0, rest_bits: 0 }
    }

    /// `count` must not be over 56.
    #[inline(always)]
    pub fn put(&mut self, bits: u64, count: usize) {
        if self.gathered >= 256 {
            self.output.extend_from_slice(&self.scratch[..std::mem::take(&mut self.gathered)]);
        }
        let (bits, count) = (self.rest | bits << self.rest_bits, self.rest_bits + count);
        self.scratch[self.gathered..][..8].copy_from_slice(&bits.to_le_bytes());
        self.gathered += count / 8;
        (self.rest, self.rest_bits) = (bits >> (count / 8 * 8), count % 8);
    }

    /// The word is the first `length` bytes of `text`. So many bits go before it.
    #[inline(always)]
    pub fn put_word(
        &mut self,
        (head, head_bits): (u16, u8),
        text: &[u8],
        length: usize,
        alphabet: &Alphabet,
    ) {
        self.put(
            u64::from(head) | (length.min(LONG) as u64) << head_bits,
            usize::from(head_bits) + 4,
        );
        if let Some(mut more) = length.checked_sub(LONG) {
            while more >= 8 {
                self.put(more as u64 & 7 | 8, 4);
                more >>= 3;
            }
            self.put(more as u64, 4);
        }
        // Whole groups take no branches, and what they bring too much is cut off again.
        let mut at = 0;
        while at < length {
            let (group, mut bits) = (first_eight(&text[at..]), 0);
            for &byte in group[..GROUP].iter().rev() {
                bits = bits << alphabet.bits | u64::from(alphabet.codes[usize::from(byte)]);
            }
            let count = (length - at).min(GROUP) * alphabet.bits;
            self.put(bits & ((1 << count) - 1), count);
            at += GROUP;
        }
    }

    #[inline(always)]
    pub fn finish(mut self) {
        self.put(0, 7);
        self.output.extend_from_slice(&self.scratch[..self.gathered]);
    }
}

/// The room for unpacked text, which is filled from its start. With a vector, each few characters
/// would cost a call of `memmove`.
pub struct Text<'a> {
    pub room: &'a mut [u8],
    pub filled: usize,
}

impl Text<'_> {
    /// Appends the lowest `count` bytes of `characters`. It needs room for all eight.
    #[inline(always)]
    pub fn put(&mut self, characters: u64, count: usize) -> Option<()> {
        *self.room.get_mut(self.filled..)?.first_chunk_mut()? = characters.to_le_bytes();
        self.filled += count;
        Some(())
    }
}

pub struct Reader<'a> {
    bytes: &'a [u8],
    /// How many have been read. Those beyond the end are zeros.
    bits: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Reader<'a> {
        Reader { bytes, bits: 0 }
    }

    /// At least the next 57 bits.
    #[inline(always)]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.bits / 8..).unwrap_or_default();
        u64::from_le_bytes(first_eight(rest)) >> (self.bits % 8)
    }

    #[inline(always)]
    pub fn take(&mut self, count: usize) -> usize {
        let bits = self.peek() as usize & ((1 << count) - 1);
        self.bits += count;
        bits
    }

    #[inline(always)]
    fn take_length(&mut self) -> Option<usize> {
        let mut length = self.take(4);
        if length < LONG {
            return Some(length);
        }
        for shift in (0..30).step_by(3) {
            let nibble = self.take(4);
            length += (nibble & 7) << shift;
            if nibble < 8 {
                return Some(length);
            }
        }
        None
    }

    /// Appends a word and returns its length, unless it does not fit.
    #[inline(always)]
    pub fn take_word(&mut self, alphabet: &Alphabet, output: &mut Text) -> Option<usize> {
        let (length, mask) = (self.take_length()?, (1 << alphabet.bits) - 1);
        let mut left = length;
        while left > 0 {
            let (mut bits, mut group) = (self.peek(), 0);
            for at in 0..GROUP {
                group |=
                    u64::from(alphabet.characters[usize::from((bits & mask) as u8)]) << (8 * at);
                bits >>= alphabet.bits;
            }
            let count = left.min(GROUP);
            output.put(group, count)?;
            (self.bits, left) = (self.bits + count * alphabet.bits, left - count);
        }
        Some(length)
    }

    /// What follows the last byte that it has read from.
    pub fn finish(self) -> Option<&'a [u8]> {
        self.bytes.get(self.bits.div_ceil(8)..)
    }
}
