//! Shortens the names of an entry's cells by what they share with earlier ones.
//!
//! A name has two halves. The first, through the tag, begins as other players' do, or is the same
//! as the last. The second, with the rest of the key and a field, is one of the few that an
//! application uses. Each is sent as
//!
//! ```text
//! 4 * the bytes that it shares with a recent half + which that is | how many follow | those
//! ```

use std::ops::Range;

use onetrip_commands::tag_of_cell;

use super::{place_in, take_size};
use crate::codec::put_varint;

const RECENT: usize = 4;

/// The names so far in one entry. Both ends know each half by its place in the whole entry.
#[derive(Default)]
pub struct Names([Halves; 2]);

#[derive(Default)]
struct Halves {
    recent: [Range<usize>; RECENT],
    oldest: usize,
}

impl Halves {
    /// One that is nearly the same as a recent one must not push out those of other kinds.
    fn note(&mut self, half: Range<usize>, shared: usize) {
        if half.len() > shared + 2 {
            self.recent[self.oldest] = half;
            self.oldest = (self.oldest + 1) % RECENT;
        }
    }
}

impl Names {
    /// Adds to `data` the short form of `name`, which is a part of `whole`.
    pub fn put(&mut self, whole: &[u8], name: &[u8], shares_nothing: bool, data: &mut Vec<u8>) {
        let Range { start, end } = place_in(whole, name);
        let middle = tag_of_cell(name).map_or(start, |tag| place_in(whole, tag).end);
        for (halves, half) in self.0.iter_mut().zip([start..middle, middle..end]) {
            let bytes = &whole[half.clone()];
            let recent = if shares_nothing { &[][..] } else { &halves.recent };
            let shares = recent.iter().map(|it| common_prefix(whole, &half, it));
            let best = shares.enumerate().fold(0, |best, (at, it)| best.max(RECENT * it + at));
            let shared = best / RECENT;
            put_varint(data, best as u64);
            put_varint(data, (bytes.len() - shared) as u64);
            data.extend_from_slice(&bytes[shared..]);
            halves.note(half, shared);
        }
    }

    /// Takes a name's short form off `data`, and adds it to `whole` as an entry has it.
    pub fn take(&mut self, data: &mut &[u8], whole: &mut Vec<u8>) -> Option<()> {
        let mut take_half = || {
            let (best, bytes) = (take_size(data)?, take_size(data)?);
            Some((best % RECENT, best / RECENT, data.split_off(..bytes)?))
        };
        let sent = [take_half()?, take_half()?];
        crate::entry::put_length(whole, sent.iter().map(|(_, shared, it)| shared + it.len()).sum());
        for (halves, (which, shared, rest)) in self.0.iter_mut().zip(sent) {
            let (start, earlier) = (whole.len(), &halves.recent[which]);
            let from = (shared <= earlier.len()).then_some(earlier.start)?;
            whole.extend_from_within(from..from + shared);
            whole.extend_from_slice(rest);
            halves.note(start..whole.len(), shared);
        }
        Some(())
    }
}

/// Of two parts of `whole`. It compares eight bytes at a time, even where that passes their ends.
#[inline]
fn common_prefix(whole: &[u8], one: &Range<usize>, other: &Range<usize>) -> usize {
    let (most, mut shared) = (one.len().min(other.len()), 0);
    let word = |at: usize| whole.get(at..)?.first_chunk().map(|it| u64::from_le_bytes(*it));
    while shared < most {
        let Some((ours, theirs)) = word(one.start + shared).zip(word(other.start + shared)) else {
            let differs = |&at: &usize| whole[one.start + at] != whole[other.start + at];
            return (shared..most).find(differs).unwrap_or(most);
        };
        shared += (ours ^ theirs).trailing_zeros() as usize / 8;
        if ours != theirs {
            break;
        }
    }
    shared.min(most)
}
