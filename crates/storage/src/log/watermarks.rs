//! Guards against a log that has lost batches from the end of a file.
//!
//! A log that was cut short between two batches reads as well as a whole one. So the file `STAMP`
//! records how far the log is known to have got: the highest log sequence number (LSN) that was
//! synced, and the length of each finished file. A log that falls short of either is damaged.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::format::FileName;
use crate::StorageError;

/// A log sequence number that the log is known to have reached. It is written after each fsync and
/// is never synced itself, so it costs almost nothing and can lag, but is never ahead of an intact
/// log.
pub struct LsnWatermark(File);

impl LsnWatermark {
    pub fn open(dir: &Path, recovered: u64) -> Result<LsnWatermark, StorageError> {
        let file = open_notes(dir)
            .map_err(|error| StorageError::io("opening the log's stamp file", &error))?;
        let mut bytes = [0; 12];
        // A watermark that is itself damaged proves nothing against the log.
        if file.read_exact_at(&mut bytes, 0).is_ok() {
            let watermark = u64::from_le_bytes(*bytes.first_chunk().expect("it is longer"));
            if bytes == encode_watermark(watermark) && recovered < watermark {
                return Err(StorageError::Corrupt(format!(
                    "the write-ahead log had synced {watermark} batches, but only {recovered} \
                     are readable"
                )));
            }
        }
        Ok(LsnWatermark(file))
    }

    pub fn raise(&self, lsn: u64) -> Result<(), StorageError> {
        let written = self.0.write_all_at(&encode_watermark(lsn), 0);
        written.map_err(|error| StorageError::io("writing the log's stamp file", &error))
    }
}

/// The length that each of the latest files had when it was closed. raft-engine takes a file that
/// is cut between two batches for a whole one, and then either panics at the gap or keeps entries
/// that had been replaced.
///
/// Like the LSN, a length is noted after the fsync and never synced itself, so it can be missing
/// but not too large.
pub struct LengthWatermarks(File);

impl LengthWatermarks {
    /// Far more than a queue ever has files.
    const SLOTS: u64 = 1024;
    const SLOT_BYTES: u64 = 32;

    pub fn open(dir: &Path) -> io::Result<LengthWatermarks> {
        open_notes(dir).map(LengthWatermarks)
    }

    /// A note that cannot be written only leaves this file unguarded.
    pub fn raise(&self, path: &Path, length: u64) {
        if let Some((number, offset)) = Self::slot(path) {
            _ = self.0.write_all_at(
                [encode_watermark(number), encode_watermark(length)].as_flattened(),
                offset,
            );
        }
    }

    /// Fails with `InvalidData` if that is a log file, and shorter than it was.
    pub fn check(&self, path: &Path) -> io::Result<()> {
        let Some((number, offset)) = Self::slot(path) else { return Ok(()) };
        let mut note = [[0; 12]; 2];
        let is_noted = self.0.read_exact_at(note.as_flattened_mut(), offset).is_ok();
        let (watermark, length) = (
            u64::from_le_bytes(*note[1].first_chunk().expect("it is longer")),
            path.metadata()?.len(),
        );
        if is_noted
            && note == [encode_watermark(number), encode_watermark(watermark)]
            && length < watermark
        {
            let why = format!("{} had {watermark} bytes, but now has {length}", path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        Ok(())
    }

    /// The file's number in its queue, and where its note is. The LSN has the first slot.
    fn slot(path: &Path) -> Option<(u64, u64)> {
        let FileName { queue, number } = FileName::of(path)?;
        Some((number, (1 + number % Self::SLOTS * 2 + queue) * Self::SLOT_BYTES))
    }
}

fn open_notes(dir: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(dir.join("STAMP"))
}

fn encode_watermark(lsn: u64) -> [u8; 12] {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&lsn.to_le_bytes());
    bytes[8..].copy_from_slice(&crc32fast::hash(&lsn.to_le_bytes()).to_le_bytes());
    bytes
}
