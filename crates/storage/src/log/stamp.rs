//! The guard against a log that has lost its newest batches.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::StorageError;

/// A stamp that the log is known to have reached. It is written after each fsync and is never synced
/// itself, so it costs almost nothing and can lag, but is never ahead of an intact log.
pub struct StampFloor(File);

impl StampFloor {
    pub fn open(dir: &Path, recovered: u64) -> Result<StampFloor, StorageError> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(dir.join("STAMP"));
        let file = file.map_err(|error| StorageError::io("opening the log's stamp file", &error))?;
        let mut bytes = [0; 12];
        // A floor that is itself damaged proves nothing against the log.
        if file.read_exact_at(&mut bytes, 0).is_ok() {
            let floor = u64::from_le_bytes(*bytes.first_chunk().expect("it is longer"));
            if bytes == encode_floor(floor) && recovered < floor {
                return Err(StorageError::Corrupt(format!(
                    "the write-ahead log had synced {floor} batches, but only {recovered} are readable"
                )));
            }
        }
        Ok(StampFloor(file))
    }

    pub fn raise(&self, stamp: u64) -> Result<(), StorageError> {
        let written = self.0.write_all_at(&encode_floor(stamp), 0);
        written.map_err(|error| StorageError::io("writing the log's stamp file", &error))
    }
}

fn encode_floor(stamp: u64) -> [u8; 12] {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&stamp.to_le_bytes());
    bytes[8..].copy_from_slice(&crc32fast::hash(&stamp.to_le_bytes()).to_le_bytes());
    bytes
}
