//! The cache's memory: a queue of records, packed into large segments.
//!
//! An allocation for each cell would waste a fifth of the memory, and evicting cells here and there
//! would free no whole page for anyone else. Segments are freed whole, which also lets a leader
//! that steps down drop a million cells in a moment.

use std::collections::VecDeque;

use crate::prefetch::prefetch;

/// A record begins with its credit, and the lengths of its cell's name, value and directory.
pub const HEADER_BYTES: usize = 7;
/// In place of the credit of a record that was replaced or deleted.
const DEAD: u8 = u8::MAX;
const MAX_SEGMENT_BYTES: usize = 1 << 20;
/// The first and the last segment are partly empty, so a small queue gets smaller ones.
const MIN_SEGMENTS: usize = 32;

/// Where a record is.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Location {
    /// Numbers wrap round.
    segment: u32,
    offset: u32,
}

/// Records are added at the back, and leave only at the front.
#[derive(Default)]
pub struct Records {
    /// None is empty, and none grows beyond the capacity that it began with.
    segments: VecDeque<Vec<u8>>,
    /// The oldest record, which is in the first segment.
    front: Location,
    bytes: usize,
    /// The part of `bytes` that is in dead records.
    dead_bytes: usize,
}

/// One record, where it lies.
pub struct Record<'a> {
    pub credit: &'a mut u8,
    pub cell: &'a [u8],
    pub value: &'a mut [u8],
    /// A header's [directory](super::directory). Other cells have none.
    pub directory: &'a mut [u8],
}

impl Record<'_> {
    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.cell.len() + self.value.len() + self.directory.len()
    }

    pub fn is_dead(&self) -> bool {
        *self.credit == DEAD
    }
}

impl Records {
    /// The size of all records, dead or not.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn dead_bytes(&self) -> usize {
        self.dead_bytes
    }

    /// The oldest record, if there is any.
    pub fn front(&self) -> Option<Location> {
        (!self.segments.is_empty()).then_some(self.front)
    }

    /// Starts to fetch so many of the record's bytes.
    pub fn prefetch(&self, at: Location, bytes: usize) {
        let segment = &self.segments[at.segment.wrapping_sub(self.front.segment) as usize];
        let rest = &segment[at.offset as usize..];
        prefetch(&rest[..rest.len().min(bytes)]);
    }

    pub fn get(&mut self, at: Location) -> Record<'_> {
        let segment = &mut self.segments[at.segment.wrapping_sub(self.front.segment) as usize];
        let (header, rest) = segment[at.offset as usize..].split_at_mut(HEADER_BYTES);
        let length = |at: usize| usize::from(u16::from_le_bytes([header[at], header[at + 1]]));
        let (cell, rest) = rest.split_at_mut(length(1));
        let (value, rest) = rest.split_at_mut(length(3));
        let directory = &mut rest[..length(5)];
        Record { credit: &mut header[0], cell, value, directory }
    }

    /// Adds a record with a name, a value and a directory, each shorter than 64 KiB.
    pub fn push(&mut self, credit: u8, parts: [&[u8]; 3]) -> Location {
        assert_ne!(credit, DEAD);
        let length = |part: &[u8]| u16::try_from(part.len()).expect("it is short").to_le_bytes();
        let bytes = HEADER_BYTES + parts.iter().map(|part| part.len()).sum::<usize>();
        if self.segments.back().is_none_or(|last| last.capacity() - last.len() < bytes) {
            let usual_bytes = (self.bytes / MIN_SEGMENTS).next_power_of_two();
            let capacity = usual_bytes.min(MAX_SEGMENT_BYTES).max(bytes);
            self.segments.push_back(Vec::with_capacity(capacity));
        }
        let segment = self.front.segment.wrapping_add(self.segments.len() as u32 - 1);
        let last = self.segments.back_mut().expect("one has room");
        let at = Location { segment, offset: last.len() as u32 };
        last.push(credit);
        last.extend_from_slice(parts.map(length).as_flattened());
        parts.iter().for_each(|part| last.extend_from_slice(part));
        self.bytes += bytes;
        at
    }

    /// Marks a record as dead. Its room is freed when it reaches the front.
    pub fn kill(&mut self, at: Location) {
        let record = self.get(at);
        assert!(!record.is_dead());
        *record.credit = DEAD;
        self.dead_bytes += record.bytes();
    }

    /// Removes the oldest record.
    pub fn pop(&mut self) {
        let record = self.get(self.front);
        let (bytes, is_dead) = (record.bytes(), record.is_dead());
        self.bytes -= bytes;
        self.dead_bytes -= if is_dead { bytes } else { 0 };
        self.front.offset += bytes as u32;
        if self.segments.pop_front_if(|first| first.len() == self.front.offset as usize).is_some() {
            self.front = Location { segment: self.front.segment.wrapping_add(1), offset: 0 };
        }
    }
}
