//! Reading a stored backup, whether it is a file or a folder.
//!
//! It is read twice. The first reading checks all of it, settles the transactions that it caught
//! halfway, and lists its parts. After that the parts can be read in any order, and each is
//! compared with the checksum that it had the first time.

mod file;
mod folder;
mod later;

use std::path::Path;

use anyhow::{Result, ensure};
use bytes::Bytes;
use onetrip_commands::restore::Plan;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;

use self::file::Records;
pub use self::later::Wanted;
use crate::backup::contents::Write;
use crate::backup::file::Summary;
use crate::backup::folder::{Folder, Part};
use crate::cli::progress::bytes_bar;
use crate::shards::chunks;

pub const CHANGED: &str = "another backup has taken the file's place; put the first one back";
pub const READ_TWICE: &str = "a backup is read twice, so save it in a file first";
const NOT_VALID: &str = "it holds a cell that is not valid";

/// A backup that has been read once, and is whole.
pub struct Checked {
    pub summary: Summary,
    /// Tells it from any other backup.
    pub checksum: u64,
    pub plan: Plan,
    /// Each shard's are in the order of its cells. A file's records count as its parts.
    pub parts: Vec<(ShardId, Part)>,
    places: Places,
}

/// Where each part is.
enum Places {
    File(Records),
    Folder(Box<folder::Parts>),
}

fn is_folder(path: &Path) -> bool {
    Folder::is_named_by(path) || path.is_dir()
}

fn cells_of(chunk: &[u8], write: Write) -> Result<()> {
    chunks::parse(chunk)?.into_iter().try_for_each(|(name, value)| write(name, value))
}

impl Checked {
    pub fn at(path: &Path, wanted: Wanted) -> Result<Checked> {
        if is_folder(path) {
            return folder::check(Folder::open(path)?, wanted);
        }
        let file = file::check(path)?;
        wanted.check(file.summary.taken_ms).map(|()| file)
    }

    /// Must come before the second reading.
    pub fn reopen(&self) -> Result<()> {
        match &self.places {
            Places::File(records) => records.reopen(),
            Places::Folder(..) => Ok(()),
        }
    }

    /// Whether the parts can be read in any order, and more than once. Those of a pipe cannot.
    pub fn can_seek(&self) -> bool {
        !matches!(&self.places, Places::File(records) if !records.can_seek)
    }

    /// The parts' numbers in an order that keeps all shards and nodes busy from start to end.
    pub fn spread(&self) -> Vec<usize> {
        let mut numbers = Vec::from_iter(0..self.parts.len());
        if !self.can_seek() {
            return numbers;
        }
        let mut counts = vec![0u64; self.summary.shards.max(1).into()];
        let mut rank = |shard: ShardId| {
            counts[usize::from(shard)] += 1;
            counts[usize::from(shard)] - 1
        };
        let ranks = Vec::from_iter(self.parts.iter().map(|&(shard, _)| rank(shard)));
        numbers.sort_by_key(|&number| {
            let shard = self.parts[number].0;
            // Neighbouring shards share a node, and reversing the bits takes them far apart.
            ((ranks[number] << 32) / counts[usize::from(shard)], shard.reverse_bits())
        });
        numbers
    }

    /// Takes the next number, and reads that part. Many threads may share `numbers`.
    pub fn read_next(
        &self,
        numbers: &Mutex<impl Iterator<Item = usize>>,
    ) -> Result<Option<(usize, Bytes)>> {
        let mut numbers = numbers.lock();
        let Some(number) = numbers.next() else { return Ok(None) };
        let part = self.parts[number].1;
        let bytes = match &self.places {
            Places::File(records) => {
                // Under the lock, since a pipe can be read only in order.
                let bytes = records.read(number, part.bytes)?;
                drop(numbers);
                bytes
            }
            Places::Folder(parts) => {
                drop(numbers);
                return Ok(Some((number, parts.read(number, part)?)));
            }
        };
        ensure!(Part::of(&bytes, part.cell_bytes) == part, CHANGED);
        Ok(Some((number, bytes)))
    }

    /// Gives `write` the cells that a part becomes. Those of [`Plan::settled_cells`] are in none.
    pub fn copy(&self, (number, part): (usize, &[u8]), write: Write) -> Result<()> {
        let mut copy = |name: &[u8], value: &[u8]| {
            let mut outcome = Ok(());
            self.plan.copy(name, value, |name, value| {
                if outcome.is_ok() {
                    outcome = write(name, value);
                }
            });
            outcome
        };
        match &self.places {
            Places::File(_) => cells_of(part, &mut copy),
            Places::Folder(parts) => parts.cells(number, part, &mut copy),
        }
    }

    /// Gives `write` all the cells that a restore would write. Each key's come together, in order.
    pub fn read_all(&self, doing: &'static str, write: Write) -> Result<()> {
        let numbers = Mutex::new(0..self.parts.len());
        let bar = bytes_bar(0, self.parts.iter().map(|(_, part)| part.bytes).sum(), doing);
        while let Some((number, part)) = self.read_next(&numbers)? {
            self.copy((number, &part), write)?;
            bar.inc(part.len() as u64);
        }
        bar.finish_and_clear();
        self.plan.settled_cells.iter().try_for_each(|(name, value)| write(name, value))
    }
}
