//! The cache's memory: two queues of records, packed into large segments.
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

/// See [the cache](super) for what each is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Queue {
    Trial = 0,
    Main = 1,
}

/// Where a record is.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Location {
    /// The lowest bit is the queue's, so numbers rise by two. They wrap round.
    segment: u32,
    offset: u32,
}

impl Location {
    pub fn queue(self) -> Queue {
        if self.segment & 1 == 0 { Queue::Trial } else { Queue::Main }
    }

    /// The end of a record of this size.
    pub fn after(self, bytes: usize) -> Location {
        Location { offset: self.offset + bytes as u32, ..self }
    }

    /// Both are in one queue.
    pub fn is_before(self, other: Location) -> bool {
        (self.segment.wrapping_sub(other.segment) as i32, self.offset) < (0, other.offset)
    }
}

/// By queue.
pub struct Records([Fifo; 2]);

/// Records are added at the back, and leave only at the front.
#[derive(Default)]
struct Fifo {
    /// None is empty, and none grows beyond the capacity that it began with.
    segments: VecDeque<Vec<u8>>,
    /// The oldest record, which is in the first segment.
    front: Location,
    bytes: usize,
    /// The part of `bytes` that is in dead records.
    dead_bytes: usize,
}

impl Fifo {
    fn position(&self, at: Location) -> usize {
        at.segment.wrapping_sub(self.front.segment) as usize / 2
    }

    fn back(&self) -> Location {
        let later = 2 * self.segments.len().saturating_sub(1) as u32;
        let offset = self.segments.back().map_or(0, Vec::len) as u32;
        Location { segment: self.front.segment.wrapping_add(later), offset }
    }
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

impl Default for Records {
    fn default() -> Records {
        let front = |segment| Location { segment, offset: 0 };
        Records([0, 1].map(|segment| Fifo { front: front(segment), ..Fifo::default() }))
    }
}

impl Records {
    /// The size of all records, dead or not.
    pub fn bytes(&self) -> usize {
        self.0[0].bytes + self.0[1].bytes
    }

    pub fn bytes_in(&self, queue: Queue) -> usize {
        self.0[queue as usize].bytes
    }

    pub fn dead_bytes(&self) -> usize {
        self.0[0].dead_bytes + self.0[1].dead_bytes
    }

    /// The queue in which the larger part is dead.
    pub fn deadest(&self) -> Queue {
        let part = |fifo: &Fifo| fifo.dead_bytes * 64 / fifo.bytes.max(1);
        if part(&self.0[0]) > part(&self.0[1]) { Queue::Trial } else { Queue::Main }
    }

    /// No record of the queue is before this.
    pub fn start(&self, queue: Queue) -> Location {
        self.0[queue as usize].front
    }

    /// All its records are before this, and none that is added later.
    pub fn end(&self, queue: Queue) -> Location {
        self.0[queue as usize].back()
    }

    /// The oldest record of that queue that is not before `from`, which is where one began or
    /// ended.
    pub fn first_from(&self, from: Location) -> Option<Location> {
        let fifo = &self.0[from.queue() as usize];
        let at = if from.is_before(fifo.front) { fifo.front } else { from };
        let is_within = (at.offset as usize) < fifo.segments.get(fifo.position(at))?.len();
        let next = Location { segment: at.segment.wrapping_add(2), offset: 0 };
        if is_within { Some(at) } else { self.first_from(next) }
    }

    /// Starts to fetch so many of the record's bytes.
    pub fn prefetch(&self, at: Location, bytes: usize) {
        let fifo = &self.0[at.queue() as usize];
        let segment = &fifo.segments[fifo.position(at)];
        let rest = &segment[at.offset as usize..];
        prefetch(&rest[..rest.len().min(bytes)]);
    }

    pub fn get(&mut self, at: Location) -> Record<'_> {
        let fifo = &mut self.0[at.queue() as usize];
        let position = fifo.position(at);
        let segment = &mut fifo.segments[position];
        let (header, rest) = segment[at.offset as usize..].split_at_mut(HEADER_BYTES);
        let length = |at: usize| usize::from(u16::from_le_bytes([header[at], header[at + 1]]));
        let (cell, rest) = rest.split_at_mut(length(1));
        let (value, rest) = rest.split_at_mut(length(3));
        let directory = &mut rest[..length(5)];
        Record { credit: &mut header[0], cell, value, directory }
    }

    /// Adds a record with a name, a value and a directory, each shorter than 64 KiB.
    pub fn push(&mut self, queue: Queue, credit: u8, parts: [&[u8]; 3]) -> Location {
        assert_ne!(credit, DEAD);
        let fifo = &mut self.0[queue as usize];
        let length = |part: &[u8]| u16::try_from(part.len()).expect("it is short").to_le_bytes();
        let bytes = HEADER_BYTES + parts.iter().map(|part| part.len()).sum::<usize>();
        if fifo.segments.back().is_none_or(|last| last.capacity() - last.len() < bytes) {
            let usual_bytes = (fifo.bytes / MIN_SEGMENTS).next_power_of_two();
            let capacity = usual_bytes.min(MAX_SEGMENT_BYTES).max(bytes);
            fifo.segments.push_back(Vec::with_capacity(capacity));
        }
        let at = fifo.back();
        let last = fifo.segments.back_mut().expect("one has room");
        last.push(credit);
        last.extend_from_slice(parts.map(length).as_flattened());
        parts.iter().for_each(|part| last.extend_from_slice(part));
        fifo.bytes += bytes;
        at
    }

    /// Marks a record as dead. Its room is freed when it reaches the front.
    pub fn kill(&mut self, at: Location) {
        let record = self.get(at);
        assert!(!record.is_dead());
        *record.credit = DEAD;
        self.0[at.queue() as usize].dead_bytes += record.bytes();
    }

    /// Removes the queue's oldest record.
    pub fn pop(&mut self, queue: Queue) {
        let record = self.get(self.start(queue));
        let (bytes, is_dead) = (record.bytes(), record.is_dead());
        let fifo = &mut self.0[queue as usize];
        fifo.bytes -= bytes;
        fifo.dead_bytes -= if is_dead { bytes } else { 0 };
        fifo.front.offset += bytes as u32;
        if fifo.segments.pop_front_if(|first| first.len() == fifo.front.offset as usize).is_some() {
            fifo.front = Location { segment: fifo.front.segment.wrapping_add(2), offset: 0 };
        }
    }
}
