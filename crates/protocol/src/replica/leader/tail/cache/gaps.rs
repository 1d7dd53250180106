//! The parts of the sweeps' indexes that are known to be empty.
//!
//! Each shard looks for overdue keys, timers and garbage several times a second, and nearly always
//! finds none. In the store each such look is a seek in every file.

use std::ops::Range;

use onetrip_commands::{Cell, SWEPT_INDEXES};

/// For each index, one range that has no cell.
#[derive(Default)]
pub struct Gaps([Range<Cell>; SWEPT_INDEXES.len()]);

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
        let gap = index_of(from).map(|index| &self.0[index]);
        gap.is_some_and(|gap| &gap.start[..] <= from && until <= &gap.end[..])
    }

    pub fn note_empty(&mut self, gap: Range<Cell>) {
        let index = index_of(&gap.start).expect("the gap is in an index");
        self.0[index] = gap;
    }

    /// Notes that a cell exists.
    pub fn note_write(&mut self, cell: &[u8]) {
        if let Some(gap) = index_of(cell).map(|index| &mut self.0[index])
            && (&gap.start[..]..&gap.end[..]).contains(&cell)
        {
            gap.end = cell.to_vec();
        }
    }
}
