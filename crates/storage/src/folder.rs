//! The two small files that say whether a data folder may be used.

use std::fs;
use std::io;
use std::path::Path;

use onetrip_protocol::version::Version;

use crate::StorageError;
use crate::durable::{replace_file, sync_dir};

/// Covers the layout of the log, the store, and what the protocol and the commands put in them.
pub const FORMAT_VERSION: u32 = format_of(Version::NEWEST);
/// Everything that was stored in this format, or in a later one, is still read as it is.
const OLDEST_READ: u32 = 10;
const FORMAT_FILE: &str = "FORMAT";
const FORMAT_PREFIX: &str = "onetrip data format ";
const DAMAGED_FILE: &str = "DAMAGED";

const fn format_of(version: Version) -> u32 {
    match version {
        Version::V0_5 => 14,
        Version::V0_7 => 16,
    }
}

/// The folder's format, or `None` if it was never completely made. Refuses one that is damaged, or
/// in a format that this program cannot read.
pub fn format(dir: &Path) -> Result<Option<u32>, StorageError> {
    let format = read(&dir.join(FORMAT_FILE))?.map(|text| parse_format(dir, &text)).transpose()?;
    match read(&dir.join(DAMAGED_FILE))? {
        Some(why) => Err(StorageError::Corrupt(why)),
        None if format.is_none() && has_tables(&dir.join("store")) => {
            Err(StorageError::Corrupt("the store has data, but the format file is missing".into()))
        }
        None => Ok(format),
    }
}

/// A store gets none until its folder is completely made.
fn has_tables(store: &Path) -> bool {
    let mut files = fs::read_dir(store).into_iter().flatten().flatten();
    files.any(|file| file.path().extension().is_some_and(|kind| kind == "sst"))
}

fn parse_format(dir: &Path, text: &str) -> Result<u32, StorageError> {
    // The line is there twice, so that a flipped digit is taken for damage and not for another
    // version.
    let line = text.lines().next().filter(|first| text.lines().all(|line| line == *first));
    let found = line
        .and_then(|line| line.strip_prefix(FORMAT_PREFIX)?.parse().ok())
        .ok_or_else(|| StorageError::Corrupt(format!("{FORMAT_FILE} is unreadable")))?;
    let advice = match found {
        OLDEST_READ..=FORMAT_VERSION => return Ok(found),
        ..OLDEST_READ => {
            "Take a backup with the program that wrote it, and restore that into a new cluster"
        }
        _ => "Run the version of onetrip that last used it, or a newer one",
    };
    Err(StorageError::Format(format!(
        "{} holds data format {found}, but this program reads only {OLDEST_READ} to \
         {FORMAT_VERSION}; nothing was changed. {advice}",
        dir.display()
    )))
}

/// Makes the folder's names durable. A process that was killed may have left any of them unsynced,
/// and `FORMAT` must not reach the disk before the parts that it vouches for.
pub fn sync(dir: &Path) -> Result<(), StorageError> {
    sync_dir(dir).map_err(|error| StorageError::io(&format!("fsync of {}", dir.display()), &error))
}

/// Marks the folder as completely made, and as one that no program before `version` may use.
pub fn require(dir: &Path, version: Version) -> Result<(), StorageError> {
    if format(dir)? >= Some(format_of(version)) {
        return Ok(());
    }
    let text = format!("{FORMAT_PREFIX}{}\n", format_of(version)).repeat(2);
    // The folder itself may be new.
    sync_dir(&dir.join(".."))
        .and_then(|()| replace_file(&dir.join(FORMAT_FILE), text.as_bytes()))
        .map_err(|error| StorageError::io("writing the format file", &error))
}

/// Opening the log cuts off what it can't read, so a second look might find nothing wrong.
pub fn remember_if_damaged(dir: &Path, error: &StorageError) {
    if let StorageError::Corrupt(why) = error {
        // The caller is reporting the damage itself, which matters more than this failing too.
        let _ = replace_file(&dir.join(DAMAGED_FILE), why.as_bytes());
    }
}

fn read(path: &Path) -> Result<Option<String>, StorageError> {
    match fs::read(path) {
        Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into_owned())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(StorageError::io(&format!("reading {}", path.display()), &error)),
    }
}
