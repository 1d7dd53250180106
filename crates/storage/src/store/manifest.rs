//! A look at RocksDB's manifest before RocksDB has one.
//!
//! A record whose type is damaged can look like one of a recycled log, at which RocksDB's reader
//! loops for ever.

use std::fs;
use std::path::Path;

use crate::StorageError;

const BLOCK_BYTES: usize = 32 << 10;
/// A checksum of four bytes, a length of two, and a type.
const HEADER_BYTES: usize = 7;
/// A manifest has only padding, whole records, and the first, middle and last parts of records.
const LAST_TYPE: u8 = 4;

/// Fails if a record has a type that no manifest has. Anything else that is wrong is left for
/// RocksDB to find.
pub fn check(dir: &Path) -> Result<(), StorageError> {
    let Ok(name) = fs::read_to_string(dir.join("CURRENT")) else { return Ok(()) };
    let bytes = fs::read(dir.join(name.trim_end())).unwrap_or_default();
    for mut rest in bytes.chunks(BLOCK_BYTES) {
        while let Some((&[.., low, high, kind], body)) = rest.split_first_chunk::<HEADER_BYTES>() {
            if kind > LAST_TYPE {
                return Err(StorageError::Corrupt(format!(
                    "the store's manifest has a record of type {kind}"
                )));
            }
            rest = body.get(u16::from_le_bytes([low, high]).into()..).unwrap_or_default();
        }
    }
    Ok(())
}
