//! The short form in which an [entry](crate::entry) has the header of a ONCE token.
//!
//! Headers begin with their flags, a life and a time, which hardly differ from one write to the
//! next. Only those are ever compared. A hash of the request and its reply follow, and a size must
//! not tell how much of them is like another client's.
//!
//! ```text
//! length | a bit for each of its first 16 bytes that may differ from the last's | those bytes
//!        | the bytes beyond those 16
//! ```

use crate::codec::take_varint;

const COMPARED: usize = 16;
const MAX_BYTES: usize = 64;

/// The last header that an entry has had in the short form.
pub struct LastHeader {
    bytes: [u8; MAX_BYTES],
    len: usize,
}

impl Default for LastHeader {
    fn default() -> LastHeader {
        LastHeader { bytes: [0; MAX_BYTES], len: 0 }
    }
}

impl LastHeader {
    pub fn has_short_form(header: &[u8]) -> bool {
        (COMPARED..=MAX_BYTES).contains(&header.len())
    }

    pub fn get(&self) -> &[u8] {
        &self.bytes[..self.len]
    }

    /// Adds the short form of `header` to `ops`, and makes it the last.
    pub fn put(&mut self, header: &[u8], ops: &mut Vec<u8>) {
        let first: &[u8; COMPARED] = header.first_chunk().expect("it has the short form");
        let compared = times_end(header).min(times_end(self.get()));
        let differs = |at: usize| u16::from(at >= compared || first[at] != self.bytes[at]) << at;
        let mut mask = (0..COMPARED).fold(0, |mask, at| mask | differs(at));
        ops.extend([header.len() as u8, mask as u8, (mask >> 8) as u8]);
        while mask != 0 {
            ops.push(first[mask.trailing_zeros() as usize]);
            mask &= mask - 1;
        }
        ops.extend_from_slice(&header[COMPARED..]);
        self.len = header.len();
        self.bytes[..self.len].copy_from_slice(header);
    }

    /// Takes a short form off `ops`, and makes its header the last.
    pub fn take(&mut self, ops: &mut &[u8]) -> Option<&[u8]> {
        let (&[len, low, high], mut rest) = ops.split_first_chunk()?;
        let mut mask = u16::from_le_bytes([low, high]);
        while mask != 0 {
            self.bytes[mask.trailing_zeros() as usize] = *rest.split_off_first()?;
            mask &= mask - 1;
        }
        self.len = len.into();
        let end = self.bytes.get_mut(COMPARED..self.len)?;
        end.copy_from_slice(rest.split_off(..end.len())?);
        *ops = rest;
        Some(self.get())
    }
}

/// Where the flags and the two numbers behind them end.
fn times_end(header: &[u8]) -> usize {
    let mut rest = header.get(1..).unwrap_or_default();
    take_varint(&mut rest).and(take_varint(&mut rest)).map_or(0, |_| header.len() - rest.len())
}
