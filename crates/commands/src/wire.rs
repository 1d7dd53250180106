//! Varints and length-prefixed bytes: what programs, replies and headers are made of.
//!
//! These are written by hand so that reading them borrows instead of copying.

use std::num::NonZeroUsize;

use smallvec::SmallVec;

pub trait Put {
    fn put_byte(&mut self, byte: u8);
    fn put_unprefixed(&mut self, bytes: &[u8]);

    fn put_number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.put_byte(number as u8 | 0x80);
            number >>= 7;
        }
        self.put_byte(number as u8);
    }

    fn put_bytes(&mut self, bytes: &[u8]) {
        self.put_number(bytes.len() as u64);
        self.put_unprefixed(bytes);
    }
}

impl Put for Vec<u8> {
    fn put_byte(&mut self, byte: u8) {
        self.push(byte);
    }

    fn put_unprefixed(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

impl<const N: usize> Put for SmallVec<[u8; N]> {
    fn put_byte(&mut self, byte: u8) {
        self.push(byte);
    }

    fn put_unprefixed(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

/// Joins the parts, several times as fast as extending a `SmallVec` by each.
#[inline]
pub fn inline_concat<const N: usize>(parts: &[&[u8]]) -> SmallVec<[u8; N]> {
    let length = parts.iter().map(|part| part.len()).sum();
    if length > N {
        return SmallVec::from_vec(parts.concat());
    }
    let (mut bytes, mut at) = ([0; N], 0);
    for part in parts {
        bytes[at..at + part.len()].copy_from_slice(part);
        at += part.len();
    }
    SmallVec::from_buf_and_len(bytes, length)
}

/// A word whose bytes are all 1.
const ONES: u64 = u64::MAX / 0xff;

/// Takes a number off the front of `bytes`. It has seven bits in each byte, the lowest first.
#[inline]
pub fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let number;
    (number, *bytes) = match **bytes {
        [byte @ ..0x80, ref rest @ ..] => (byte.into(), rest),
        _ => long_varint(bytes).map(|(number, length)| (number, &bytes[length.get()..]))?,
    };
    Some(number)
}

/// Returns the number and its length. Up to eight bytes are read as one word, since the processor
/// cannot foresee where a loop over them would end.
fn long_varint(bytes: &[u8]) -> Option<(u64, NonZeroUsize)> {
    if let Some(word) = bytes.first_chunk().map(|word| u64::from_le_bytes(*word))
        && let ends @ 1.. = !word & (0x80 * ONES)
    {
        let bits = word & (ends ^ (ends - 1));
        let pairs = bits & 0x007f_007f_007f_007f | (bits & 0x7f00_7f00_7f00_7f00) >> 1;
        let halves = pairs & 0x0000_3fff_0000_3fff | (pairs & 0x3fff_0000_3fff_0000) >> 2;
        let length = NonZeroUsize::new(ends.trailing_zeros() as usize / 8 + 1)?;
        return Some((halves & 0x0fff_ffff | halves >> 32 << 28, length));
    }
    let last = bytes.iter().take(10).position(|&byte| byte < 0x80)?;
    let number = bytes[..=last].iter().rfold(0, |high, byte| high << 7 | u64::from(byte & 0x7f));
    Some((number, NonZeroUsize::new(last + 1)?))
}

/// The first position of `wanted`, eight bytes at a time. It is for slices too short for `memchr`.
#[inline]
pub fn find_byte(bytes: &[u8], wanted: u8) -> Option<usize> {
    let (words, rest) = bytes.as_chunks();
    for (number, word) in words.iter().enumerate() {
        let differences = u64::from_le_bytes(*word) ^ (ONES * u64::from(wanted));
        if let zeros @ 1.. = differences.wrapping_sub(ONES) & !differences & (0x80 * ONES) {
            return Some(8 * number + zeros.trailing_zeros() as usize / 8);
        }
    }
    rest.iter().position(|&byte| byte == wanted).map(|at| 8 * words.len() + at)
}

/// The bytes not yet read. Every method gives `None` if they are malformed.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn take(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    #[inline]
    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline]
    pub fn number(&mut self) -> Option<u64> {
        take_varint(&mut self.0)
    }

    #[inline]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.number()?;
        self.take(length.try_into().ok()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_read_back_whatever_follows_them() {
        let patterns = [u64::MAX, 1 << 63, 0x9e37_79b9_7f4a_7c15];
        for number in (0..64).flat_map(|shift| patterns.map(|it| it >> shift)).chain([0]) {
            for after in [&[][..], &[0; 9], &[0xff; 3], &[0xff; 9]] {
                let mut bytes = Vec::new();
                bytes.put_number(number);
                assert_eq!(take_varint(&mut &bytes[..bytes.len() - 1]), None);
                bytes.extend(after);
                let mut rest = &bytes[..];
                assert_eq!((take_varint(&mut rest), rest), (Some(number), after));
            }
        }
        assert_eq!(take_varint(&mut &[&[0x80; 10][..], &[0]].concat()[..]), None);
    }

    #[test]
    fn a_byte_is_found_at_its_first_place_among_any_others() {
        for (other, length) in (0..=u8::MAX).flat_map(|it| (0..20).map(move |n| (it, n))) {
            for place in 0..=length {
                let bytes =
                    Vec::from_iter((0..length).map(|at| if at == place { b'{' } else { other }));
                assert_eq!(find_byte(&bytes, b'{'), bytes.iter().position(|&it| it == b'{'));
            }
        }
    }
}
