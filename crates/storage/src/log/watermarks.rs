//! Guards against a log that has lost batches from the end of a file.
//!
//! A log that was cut short between two batches reads as well as a whole one. So the file `STAMP`
//! records how far the log is known to have got: the highest log sequence number (LSN) that was
//! synced, and the length of each finished file. A log that falls short of either is damaged.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::format::{self, FileName};
use crate::StorageError;

/// An LSN behind the folder's salt. A batch's entries and its footer each end with its own in this
/// form, which can be found without parsing the file, and which no client can imitate in a value.
pub type SaltedLsn = [[u8; 12]; 2];

/// A log sequence number that the log is known to have reached. It is written after each fsync and
/// is not synced itself, so it costs almost nothing and can lag, but is never ahead of an intact
/// log.
pub struct LsnWatermark {
    file: File,
    /// As of the opening.
    reached: u64,
    salt: [u8; 12],
}

impl LsnWatermark {
    /// Call before recovery may cut the `newest` file that is appended to. This cuts off a torn
    /// batch that recovery would take for a whole one.
    pub fn open(dir: &Path, newest: Option<&Path>) -> io::Result<LsnWatermark> {
        let file = open_notes(dir)?;
        // A note that is itself damaged proves nothing against the log.
        let [noted, found_salt] = read_notes(&file, 0)?;
        let salt = encode_watermark(found_salt.unwrap_or_else(rand::random));
        // A power cut may have taken the latest notes. But each batch is written only once the one
        // before it is synced, so any trace of it vouches for that one.
        let bytes = newest.map_or(Ok(Vec::new()), fs::read)?;
        let reached = noted.unwrap_or(0).max(highest_salted_lsn(&bytes, salt).saturating_sub(1));
        if noted != Some(reached) || found_salt.is_none() {
            file.write_all_at([encode_watermark(reached), salt].as_flattened(), 0)?;
        }
        file.sync_data()?;
        if let Some((path, offset)) = newest.zip(first_mixed_batch(&bytes)) {
            let torn = File::options().write(true).open(path)?;
            torn.set_len(offset as u64)?;
            torn.sync_data()?;
        }
        Ok(LsnWatermark { file, reached, salt })
    }

    pub fn check(&self, recovered: u64) -> Result<(), StorageError> {
        if recovered < self.reached {
            return Err(StorageError::Corrupt(format!(
                "the write-ahead log had synced {} batches, but only {recovered} are readable",
                self.reached
            )));
        }
        self.raise(recovered)
    }

    pub fn salted(&self, lsn: u64) -> SaltedLsn {
        [self.salt, encode_watermark(lsn)]
    }

    pub fn raise(&self, lsn: u64) -> Result<(), StorageError> {
        let written = self.file.write_all_at(&encode_watermark(lsn), 0);
        written.map_err(|error| StorageError::io("writing the log's stamp file", &error))
    }
}

fn highest_salted_lsn(file: &[u8], salt: [u8; 12]) -> u64 {
    let places = file.windows(size_of::<SaltedLsn>());
    places.filter_map(|at| decode_watermark(at.strip_prefix(&salt)?)).max().unwrap_or(0)
}

/// raft-engine signs only a batch's footer with the file's number. So a torn write in a reused file
/// can leave a new footer behind the entries of an old batch, with both checksums right.
fn first_mixed_batch(file: &[u8]) -> Option<usize> {
    let salt_and_lsn = |part: &[u8]| {
        let (rest, lsn) = part.split_last_chunk::<12>()?;
        Some((*rest.last_chunk::<12>()?, *lsn))
    };
    format::batches(file).find_map(|batch| {
        let (entries, footer) = (salt_and_lsn(batch.entries)?, salt_and_lsn(batch.footer)?);
        (entries.0 == footer.0 && entries.1 != footer.1).then_some(batch.offset)
    })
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
        let length = path.metadata()?.len();
        if let [Some(noted), Some(watermark)] = read_notes(&self.0, offset)?
            && noted == number
            && length < watermark
        {
            let why = format!("{} had {watermark} bytes, but now has {length}", path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        Ok(())
    }

    /// The file's number in its queue, and where its note is. The LSN and the salt have the first
    /// slot.
    fn slot(path: &Path) -> Option<(u64, u64)> {
        let FileName { queue, number } = FileName::of(path)?;
        Some((number, (1 + number % Self::SLOTS * 2 + queue) * Self::SLOT_BYTES))
    }
}

fn open_notes(dir: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(dir.join("STAMP"))
}

/// Two numbers in a row. Each is `None` if it was never written, or is damaged.
fn read_notes(file: &File, offset: u64) -> io::Result<[Option<u64>; 2]> {
    let mut notes = [[0; 12]; 2];
    match file.read_exact_at(notes.as_flattened_mut(), offset) {
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
        _ => Ok(notes.map(|note| decode_watermark(&note))),
    }
}

fn decode_watermark(bytes: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.first_chunk()?)).filter(|&it| bytes == encode_watermark(it))
}

fn encode_watermark(lsn: u64) -> [u8; 12] {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&lsn.to_le_bytes());
    bytes[8..].copy_from_slice(&crc32fast::hash(&lsn.to_le_bytes()).to_le_bytes());
    bytes
}

#[test]
fn pins_watermark() {
    let mut pins = onetrip_pins::Pins::new("watermark", &[onetrip_pins::DATA]);
    pins.bytes("watermark", "plain", encode_watermark(258));
    pins.reads("watermark", |bytes| decode_watermark(bytes) == Some(258));
    pins.check();
}
