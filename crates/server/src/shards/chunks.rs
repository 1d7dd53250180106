//! A set of cells as a run of chunks: the form in which it is hashed, sent and backed up.

use onetrip_protocol::codec::Malformed;
use onetrip_storage::{Frozen, StorageError};
use xxhash_rust::xxh3::Xxh3;

const CHUNK_BYTES: usize = 1 << 20;
/// What a cell takes in a chunk beside its name and value.
pub const LENGTHS_BYTES: usize = 2 * size_of::<u32>();

/// Whole cells, each as the lengths of its name and value (`u32`, little-endian) and then both.
#[derive(Default)]
pub struct Chunk {
    pub bytes: Vec<u8>,
    pub cells: u64,
}

impl Chunk {
    pub fn push(&mut self, name: &[u8], value: &[u8]) {
        for part in [name, value] {
            self.bytes.extend_from_slice(&(part.len() as u32).to_le_bytes());
        }
        self.bytes.extend_from_slice(name);
        self.bytes.extend_from_slice(value);
        self.cells += 1;
    }
}

pub type NamedValue<'a> = (&'a [u8], &'a [u8]);

pub fn parse(mut bytes: &[u8]) -> Result<Vec<NamedValue<'_>>, Malformed> {
    let mut cells = Vec::new();
    while !bytes.is_empty() {
        let (cell, rest) = split_cell(bytes).ok_or(Malformed { what: "chunk of cells" })?;
        cells.push(cell);
        bytes = rest;
    }
    Ok(cells)
}

fn split_cell(bytes: &[u8]) -> Option<(NamedValue<'_>, &[u8])> {
    let (name_bytes, rest) = bytes.split_first_chunk()?;
    let (value_bytes, rest) = rest.split_first_chunk()?;
    let (name, rest) = rest.split_at_checked(u32::from_le_bytes(*name_bytes) as usize)?;
    let (value, rest) = rest.split_at_checked(u32::from_le_bytes(*value_bytes) as usize)?;
    Some(((name, value), rest))
}

/// Reads frozen cells in order. It waits for the disk.
pub struct Reader {
    cells: Frozen,
    from: Option<Vec<u8>>,
    hasher: Xxh3,
}

impl Reader {
    pub fn new(cells: Frozen) -> Reader {
        Reader { cells, from: Some(Vec::new()), hasher: Xxh3::new() }
    }

    pub fn next_chunk(&mut self) -> Result<Option<Chunk>, StorageError> {
        let Some(from) = self.from.take() else { return Ok(None) };
        let mut chunk = Chunk::default();
        self.from = self.cells.read(&from, CHUNK_BYTES, |name, value| chunk.push(name, value))?;
        self.hasher.update(&chunk.bytes);
        Ok(Some(chunk))
    }

    /// Of all chunks so far, wherever they were cut.
    pub fn hash(&self) -> u128 {
        self.hasher.digest128()
    }
}
