//! The parts of the sweeps' indexes that are known to be empty.
//!
//! Each shard looks for overdue keys, timers and garbage several times a second, and nearly always
//! finds none. In the store each such look is a seek in every file.

use std::ops::Range;

use onetrip_commands::{Cell, SWEPT_INDEXES};

/// The place of the index of expiries in [`SWEPT_INDEXES`].
const EXPIRIES: usize = 0;

#[derive(Default)]
pub struct Gaps {
    /// For each index, one range that has no cell.
    ranges: [Range<Cell>; SWEPT_INDEXES.len()],
    /// The first cell that has been written in the index of expiries since the sweep took this.
    pub earliest_new_expiry: Option<Cell>,
}

/// Which of the indexes has cells with such a name.
fn index_of(cell: &[u8]) -> Option<usize> {
    SWEPT_INDEXES.iter().position(|index| cell.first() == Some(index))
}

impl Gaps {
    /// The name at which the index ends that `cell` is in, if it is in one.
    pub fn end_of_index(cell: &[u8]) -> Option<[u8; 1]> {
        index_of(cell).map(|index| [SWEPT_INDEXES[index] + 1])
    }

    pub fn covers(&self, from: &[u8], until: &[u8]) -> bool {
        let gap = index_of(from).map(|index| &self.ranges[index]);
        gap.is_some_and(|gap| &gap.start[..] <= from && until <= &gap.end[..])
    }

    pub fn note_empty(&mut self, gap: Range<Cell>) {
        let index = index_of(&gap.start).expect("the gap is in an index");
        self.ranges[index] = gap;
    }

    /// Notes that a cell exists.
    pub fn note_write(&mut self, cell: &[u8]) {
        let Some(index) = index_of(cell) else { return };
        let gap = &mut self.ranges[index];
        if (&gap.start[..]..&gap.end[..]).contains(&cell) {
            gap.end = cell.to_vec();
        }
        if index == EXPIRIES && self.earliest_new_expiry.as_deref().is_none_or(|it| cell < it) {
            self.earliest_new_expiry = Some(cell.to_vec());
        }
    }
}
