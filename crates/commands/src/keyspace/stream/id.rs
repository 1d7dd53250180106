//! The id of a stream's entry.

use std::fmt;

use crate::wire::{Put, Reader};

/// A time in milliseconds, and a number that orders the entries of that time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id {
    pub ms: u64,
    pub seq: u64,
}

impl Id {
    /// No entry has it.
    pub const ZERO: Id = Id { ms: 0, seq: 0 };
    pub const MAX: Id = Id { ms: u64::MAX, seq: u64::MAX };

    fn number(self) -> u128 {
        u128::from(self.ms) << 64 | u128::from(self.seq)
    }

    fn of_number(number: u128) -> Id {
        Id { ms: (number >> 64) as u64, seq: number as u64 }
    }

    pub fn next(self) -> Option<Id> {
        self.number().checked_add(1).map(Id::of_number)
    }

    pub fn previous(self) -> Option<Id> {
        self.number().checked_sub(1).map(Id::of_number)
    }

    /// Its bytes sort as it does.
    pub(super) fn put(self, out: &mut impl Put) {
        put_sorting(self.ms, out);
        put_sorting(self.seq, out);
    }

    pub(super) fn take(reader: &mut Reader) -> Option<Id> {
        Some(Id { ms: take_sorting(reader)?, seq: take_sorting(reader)? })
    }
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.ms, self.seq)
    }
}

/// Writes a number's length and then its digits, so that lower numbers sort first.
pub(super) fn put_sorting(number: u64, out: &mut impl Put) {
    out.put_bytes(&number.to_be_bytes()[number.leading_zeros() as usize / 8..]);
}

pub(super) fn take_sorting(reader: &mut Reader) -> Option<u64> {
    let digits = reader.bytes().filter(|digits| digits.len() <= size_of::<u64>())?;
    Some(digits.iter().fold(0, |number, &digit| number << 8 | u64::from(digit)))
}
