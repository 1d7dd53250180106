//! A look at RocksDB's manifest before RocksDB has one.
//!
//! A record whose type is damaged can look like one of a recycled log, at which RocksDB's reader
//! loops for ever.

use std::path::Path;
use std::{fs, io};

use crate::StorageError;

const BLOCK_BYTES: usize = 32 << 10;
/// A checksum of four bytes, a length of two, and a type.
const HEADER_BYTES: usize = 7;
/// A manifest has only padding, whole records, and the first, middle and last parts of records.
const LAST_TYPE: u8 = 4;

/// Fails if a record has a type that no manifest has. Anything else that is wrong is left for
/// RocksDB to find.
pub fn check(dir: &Path) -> Result<(), StorageError> {
    let name = read(&dir.join("CURRENT"))?;
    let Some(name) = str::from_utf8(&name)
        .ok()
        .and_then(|name| name.strip_suffix('\n'))
        .filter(|name| is_manifest(name))
    else {
        return Err(StorageError::Corrupt("the store's CURRENT names no manifest".into()));
    };
    let bytes = read(&dir.join(name))?;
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

fn is_manifest(name: &str) -> bool {
    name.strip_prefix("MANIFEST-").is_some_and(|number| number.parse::<u64>().is_ok())
}

/// RocksDB says that a file does not exist also when it may not look, so we look ourselves.
fn read(path: &Path) -> Result<Vec<u8>, StorageError> {
    fs::read(path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => StorageError::Corrupt(format!("{} is missing", path.display())),
        _ => StorageError::io(&format!("reading {}", path.display()), &error),
    })
}
