//! The names of all of a key's fields, which the cache keeps in the record of the key's header.
//!
//! Adding a field to a hash begins by asking whether it is there. The store takes as long to say no
//! as the rest of the write takes, and a walk over a hash takes it longer still. A directory
//! answers both.
//!
//! ```text
//! width | count, in two bytes | slots of that width, in order | spare slots
//! ```
//!
//! A slot begins with a name, and has its length in the last byte. A width of zero means
//! that the names are not known. The count then says how many more reads the store is to answer
//! before they are worth fetching.

const HEAD_BYTES: usize = 3;
/// Adding a name moves half of the slots, so larger keys do without.
pub const MAX_BYTES: usize = 16 << 10;
const MAX_WIDTH: usize = 128;

/// That of a key with no fields.
pub const EMPTY: [u8; HEAD_BYTES] = [1, 0, 0];
/// A walk costs about as much as this many reads of absent fields.
pub const READS_PER_WALK: usize = 7;
/// A key is not worth a walk until it has cost as much without one.
pub const UNKNOWN: [u8; HEAD_BYTES] = unknown(READS_PER_WALK as u16);
/// A key that was too large may shrink, so it is looked at again now and then.
pub const TOO_LARGE: [u8; HEAD_BYTES] = unknown(1_000);
/// Some of the fields were not in memory.
pub const COLD: [u8; HEAD_BYTES] = unknown(16);

const fn unknown(reads: u16) -> [u8; HEAD_BYTES] {
    [0, reads as u8, (reads >> 8) as u8]
}

/// A directory, where it lies. A name here is what follows the header's in a field's cell.
pub struct Directory<B>(pub B);

impl Directory<Vec<u8>> {
    /// One with these names, which must be in order, and room for half as many again.
    pub fn of<'a>(names: impl Iterator<Item = &'a [u8]> + Clone) -> Directory<Vec<u8>> {
        let count = names.clone().count();
        let width = (names.clone().map(<[u8]>::len).max().unwrap_or(0) + 1).next_multiple_of(4);
        let most_slots = (MAX_BYTES - HEAD_BYTES) / width;
        if width > MAX_WIDTH || count > most_slots {
            return Directory(TOO_LARGE.to_vec());
        }
        let mut directory = Directory(vec![0; HEAD_BYTES + width * most_slots.min(count * 3 / 2)]);
        directory.0[0] = width as u8;
        directory.set_count(count);
        names.enumerate().for_each(|(position, name)| directory.write(position, name));
        directory
    }
}

impl<B: AsRef<[u8]>> Directory<B> {
    pub fn is_known(&self) -> bool {
        self.width() > 0
    }

    /// Whether the key is known to have no such field.
    pub fn lacks(&self, name: &[u8]) -> bool {
        self.is_known() && self.search(name).is_err()
    }

    /// The names from `first` on. They must be known.
    pub fn names_from(&self, first: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
        let (Ok(start) | Err(start)) = self.search(first);
        (start..self.count()).map(|position| self.name(position))
    }

    fn width(&self) -> usize {
        self.0.as_ref()[0].into()
    }

    fn count(&self) -> usize {
        u16::from_le_bytes([self.0.as_ref()[1], self.0.as_ref()[2]]).into()
    }

    fn offset(&self, position: usize) -> usize {
        HEAD_BYTES + position * self.width()
    }

    fn name(&self, position: usize) -> &[u8] {
        let slot = &self.0.as_ref()[self.offset(position)..self.offset(position + 1)];
        &slot[..slot[slot.len() - 1].into()]
    }

    /// Where the name is, or else where it belongs.
    fn search(&self, name: &[u8]) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.count());
        while low < high {
            let middle = low.midpoint(high);
            match self.name(middle).cmp(name) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }
}

impl<B: AsRef<[u8]> + AsMut<[u8]>> Directory<B> {
    /// Counts reads that the names would have answered. Says whether it is time to fetch them.
    pub fn note_wanted(&mut self, reads: usize) -> bool {
        assert!(!self.is_known());
        let left = self.count();
        self.set_count(left.saturating_sub(reads));
        left < reads
    }

    /// Notes that a field now exists, or does not. If there is no room for that, it gives the
    /// directory that must take this one's place.
    #[must_use]
    pub fn note_write(&mut self, name: &[u8], exists: bool) -> Option<Directory<Vec<u8>>> {
        if !self.is_known() {
            return None;
        }
        let (count, width) = (self.count(), self.width());
        let end = self.offset(count);
        match (self.search(name), exists) {
            (Ok(position), false) => {
                let at = self.offset(position);
                self.0.as_mut().copy_within(at + width..end, at);
                self.set_count(count - 1);
            }
            (Err(position), true) if name.len() < width && end < self.0.as_ref().len() => {
                let at = self.offset(position);
                self.0.as_mut().copy_within(at..end, at + width);
                self.write(position, name);
                self.set_count(count + 1);
            }
            (Err(position), true) => {
                let old = |position| self.name(position);
                let (before, after) = ((0..position).map(old), (position..count).map(old));
                return Some(Directory::of(before.chain([name]).chain(after)));
            }
            (Ok(_), true) | (Err(_), false) => {}
        }
        None
    }

    fn set_count(&mut self, count: usize) {
        self.0.as_mut()[1..HEAD_BYTES].copy_from_slice(&(count as u16).to_le_bytes());
    }

    fn write(&mut self, position: usize, name: &[u8]) {
        let (start, end) = (self.offset(position), self.offset(position + 1));
        self.0.as_mut()[start..start + name.len()].copy_from_slice(name);
        self.0.as_mut()[end - 1] = name.len() as u8;
    }
}
