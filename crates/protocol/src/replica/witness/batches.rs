//! Counts a witness's records by where they lie on the disk, to tell which places it still needs.

use std::collections::VecDeque;

/// Some records that were saved at about one time.
pub struct Batch {
    /// How many of them are still held.
    live: u32,
    /// When the first was accepted.
    pub since_us: u64,
    /// How many bytes had been written to that place before them.
    pub position: u64,
}

/// Numbered batches, oldest first. They go in order, so one record that stays keeps all later ones.
pub struct Batches {
    first: u64,
    queue: VecDeque<Batch>,
}

impl Batches {
    pub fn starting_at(first: u64) -> Batches {
        Batches { first, queue: VecDeque::new() }
    }

    /// The number that the next batch gets.
    pub fn next(&self) -> u64 {
        self.first + self.queue.len() as u64
    }

    pub fn oldest(&self) -> Option<&Batch> {
        self.queue.front()
    }

    pub fn newest(&self) -> Option<&Batch> {
        self.queue.back()
    }

    pub fn begin(&mut self, since_us: u64, position: u64) {
        self.queue.push_back(Batch { live: 0, since_us, position });
    }

    /// Adds a record to the newest batch, and returns the low bits of that one's number.
    pub fn add_record(&mut self) -> u32 {
        self.queue.back_mut().expect("a batch has been begun").live += 1;
        (self.next() - 1) as u32
    }

    pub fn remove_record(&mut self, batch: u32) {
        let place = self.place(batch);
        let live = &mut self.queue[place].live;
        // A count that is too low would delete a batch that still has a needed record.
        *live = live.checked_sub(1).expect("a batch counts each of its records");
    }

    pub fn get(&self, batch: u32) -> &Batch {
        &self.queue[self.place(batch)]
    }

    fn place(&self, batch: u32) -> usize {
        batch.wrapping_sub(self.first as u32) as usize
    }

    /// How many records are in batches that were begun by that time.
    pub fn records_by(&self, time_us: u64) -> usize {
        self.queue.iter().filter(|it| it.since_us <= time_us).map(|it| it.live as usize).sum()
    }

    /// The number below which batches are no longer needed, if that has moved.
    pub fn take_freed(&mut self) -> Option<u64> {
        let before = self.first;
        while self.queue.pop_front_if(|batch| batch.live == 0).is_some() {
            self.first += 1;
        }
        (self.first > before).then_some(self.first)
    }
}
