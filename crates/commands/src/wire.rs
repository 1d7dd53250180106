//! Varints and length-prefixed bytes: what programs, replies and headers are made of.
//!
//! These are written by hand so that reading them borrows instead of copying.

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
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    #[inline]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.number()?;
        self.take(length.try_into().ok()?)
    }
}
