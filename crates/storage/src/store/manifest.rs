//! A look at RocksDB's manifest before RocksDB has one.
//!
//! A record whose type is damaged can look like one of a recycled log, at which RocksDB's reader
//! loops for ever. And RocksDB counts on a disk that keeps unsynced writes in order, so it takes
//! some of what a power cut can leave for damage.
//!
//! Those repairs go back to an earlier state of the store. If the cause was damage after all, that
//! is harmless or is noticed: a replica opens only if it has its state cell, which a snapshot
//! writes last, and if its log reaches back to that state.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use crate::{StorageError, durable};

const BLOCK_BYTES: usize = 32 << 10;
/// A checksum of four bytes, a length of two, and a type.
const HEADER_BYTES: usize = 7;
/// A manifest has only padding, whole records, and the first, middle and last parts of records.
const LAST_TYPE: u8 = 4;
/// The least that a disk writes at once.
const SECTOR_BYTES: usize = 512;
/// Far more than RocksDB appends for one fsync.
const MOST_TORN_BYTES: usize = 1 << 20;

/// Undoes what a power cut left half done. Fails if a record has a type that no manifest has.
/// Anything else that is wrong is left for RocksDB to find.
pub fn prepare(dir: &Path) -> Result<(), StorageError> {
    let path = find(dir)?;
    let bytes = read(&path)?;
    let Some(torn_at) = first_torn_record(&bytes)? else { return Ok(()) };
    if bytes.len() - torn_at > MOST_TORN_BYTES {
        return Err(StorageError::Corrupt(format!("the store's manifest has a gap at {torn_at}")));
    }
    let cut = File::options().write(true).open(&path).and_then(|it| it.set_len(torn_at as u64));
    cut.map_err(|error| StorageError::io(&format!("cutting {}", path.display()), &error))
}

/// A new manifest and the `CURRENT` that names it share one fsync of the folder. Until that has
/// ended, the manifest before it is kept. One that was begun and never named could pass for that
/// after the next power cut, so it is deleted first.
fn find(dir: &Path) -> Result<PathBuf, StorageError> {
    let number = |name: &str| name.strip_prefix("MANIFEST-")?.parse::<u64>().ok();
    let current = read(&dir.join("CURRENT"))?;
    let wanted = str::from_utf8(&current).ok().and_then(|name| number(name.strip_suffix('\n')?));
    let failed = |error| StorageError::io(&format!("looking in {}", dir.display()), &error);
    let (mut found, mut abandoned) = (None, Vec::new());
    for entry in fs::read_dir(dir).map_err(failed)? {
        let name = entry.map_err(failed)?.file_name().to_string_lossy().into_owned();
        abandoned.extend((number(&name) > wanted).then(|| dir.join(&name)));
        found = found.max(number(&name).filter(|&it| Some(it) <= wanted).zip(Some(name)));
    }
    let Some((found, name)) = found else {
        return Err(StorageError::Corrupt("the store's manifest is missing".into()));
    };
    if Some(found) != wanted {
        durable::replace_file(&dir.join("CURRENT"), format!("{name}\n").as_bytes())
            .map_err(failed)?;
    }
    abandoned.iter().try_for_each(|path| durable::remove_file(path)).map_err(failed)?;
    Ok(dir.join(name))
}

/// RocksDB says that a file does not exist also when it may not look, so we look ourselves.
fn read(path: &Path) -> Result<Vec<u8>, StorageError> {
    fs::read(path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => StorageError::Corrupt(format!("{} is missing", path.display())),
        _ => StorageError::io(&format!("reading {}", path.display()), &error),
    })
}

fn first_torn_record(bytes: &[u8]) -> Result<Option<usize>, StorageError> {
    for (start, block) in (0..).step_by(BLOCK_BYTES).zip(bytes.chunks(BLOCK_BYTES)) {
        let mut at = 0;
        while let Some(&[.., low, high, kind]) = block[at..].first_chunk::<HEADER_BYTES>() {
            let end =
                block.len().min(at + HEADER_BYTES + usize::from(u16::from_le_bytes([low, high])));
            if has_unwritten_sector(block, at..end) && !is_intact(&block[at..end]) {
                return Ok(Some(start + at));
            }
            if kind > LAST_TYPE {
                return Err(StorageError::Corrupt(format!(
                    "the store's manifest has a record of type {kind}"
                )));
            }
            at = end;
        }
    }
    Ok(None)
}

/// Such a sector has only zeros after the records that were there before.
fn has_unwritten_sector(block: &[u8], record: Range<usize>) -> bool {
    (record.start / SECTOR_BYTES..record.end.div_ceil(SECTOR_BYTES)).any(|sector| {
        let (from, until) = (sector * SECTOR_BYTES, (sector + 1) * SECTOR_BYTES);
        block[from.max(record.start)..until.min(block.len())].iter().all(|&byte| byte == 0)
    })
}

/// The checksum is a CRC-32C of the type and the data, rotated and with a constant added.
fn is_intact(record: &[u8]) -> bool {
    let step = |crc: u32, _| (crc >> 1) ^ (0x82f6_3b78 * (crc & 1));
    let covered = record[HEADER_BYTES - 1..].iter();
    let crc = !covered.fold(!0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), step));
    record.starts_with(&crc.rotate_right(15).wrapping_add(0xa282_ead8).to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_that_was_never_finished_does_not_stand_in_for_a_lost_one() {
        let dir = tempfile::tempdir().unwrap();
        let open = || rust_rocksdb::DB::open_default(dir.path()).unwrap();
        open().put("key", "value").unwrap();
        fs::write(dir.path().join("MANIFEST-000100"), "").unwrap();
        prepare(dir.path()).unwrap();
        // That start names a new manifest, whose own name a power cut takes.
        fs::write(dir.path().join("CURRENT"), "MANIFEST-000101\n").unwrap();
        prepare(dir.path()).unwrap();
        assert_eq!(open().get("key").unwrap().unwrap(), b"value");
    }

    #[test]
    fn a_record_that_rocksdb_wrote_is_intact() {
        let dir = tempfile::tempdir().unwrap();
        drop(rust_rocksdb::DB::open_default(dir.path()).unwrap());
        let bytes = read(&find(dir.path()).unwrap()).unwrap();
        let end = HEADER_BYTES + usize::from(u16::from_le_bytes([bytes[4], bytes[5]]));
        assert!(is_intact(&bytes[..end]) && !is_intact(&bytes[..end - 1]));
    }
}
