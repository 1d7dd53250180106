//! The little that we know of raft-engine's files.

use std::fs::File;
use std::io::{self, Read};
use std::iter;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// The extensions of the two queues: the files that are appended to, and the purges' copies.
const QUEUES: [&str; 2] = ["raftlog", "rewrite"];
/// A header begins with a fixed text of this length.
const MAGIC_BYTES: usize = 53;
/// The version that follows it, unless the header was written again after a crash.
const VERSION: [u8; 8] = 2u64.to_be_bytes();
/// With the version and an alignment.
const HEADER_BYTES: usize = MAGIC_BYTES + 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    /// Zero or one.
    pub queue: u64,
    /// Rises by one with each file of the queue.
    pub number: u64,
}

impl FileName {
    /// `None` unless it is one of the log's files.
    pub fn of(path: &Path) -> Option<FileName> {
        let queue = QUEUES.iter().position(|queue| path.extension() == Some(queue.as_ref()))?;
        let digits = path.file_stem()?.to_str().filter(|digits| digits.len() == 16)?;
        Some(FileName { queue: queue as u64, number: digits.parse().ok()? })
    }

    pub fn holds_copies(&self) -> bool {
        self.queue == 1
    }
}

/// The version is followed by an alignment, which is always zero and has no checksum. raft-engine
/// would try to allocate that many bytes, and abort. It notices any other damage to a header.
pub fn check_header(path: &Path) -> io::Result<()> {
    let mut header = Vec::new();
    File::open(path)?.take(HEADER_BYTES as u64).read_to_end(&mut header)?;
    let alignment = header.get(MAGIC_BYTES..).and_then(|rest| rest.strip_prefix(&VERSION));
    if alignment.is_some_and(|bytes| bytes.iter().any(|&byte| byte != 0)) {
        let why = format!("{} has a damaged header", path.display());
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    Ok(())
}

/// Whether the file's batches are signed with its number, so that they are bad under any other.
/// They are not if its header was written again after a crash.
pub fn is_signed(path: &Path) -> bool {
    let mut version = [0; 8];
    let read = File::open(path).and_then(|it| it.read_exact_at(&mut version, MAGIC_BYTES as u64));
    read.is_ok() && version == VERSION
}

/// A batch is a header of 16 bytes, its entries and a footer. The last two each end with a
/// checksum of their own, which is left out here.
pub struct Batch<'a> {
    pub offset: usize,
    pub entries: &'a [u8],
    pub footer: &'a [u8],
    length: usize,
}

impl Batch<'_> {
    fn at(file: &[u8], offset: usize) -> Option<Batch<'_>> {
        let number = |at| Some(u64::from_be_bytes(*file.get(at..)?.first_chunk()?) as usize);
        let (length, footer_at) = (number(offset)? >> 8, number(offset + 8)?);
        let (entries, footer) = file[offset..].get(..length)?.split_at_checked(footer_at)?;
        let entries = entries.get(16..)?.split_last_chunk::<4>().map_or(&[][..], |it| it.0);
        Some(Batch { offset, entries, footer: footer.split_last_chunk::<4>()?.0, length })
    }
}

/// The batches of a signed file, as far as their headers lead. No checksum is looked at.
pub fn batches(file: &[u8]) -> impl Iterator<Item = Batch<'_>> {
    let is_signed = file.get(MAGIC_BYTES..).is_some_and(|rest| rest.starts_with(&VERSION));
    let first = Batch::at(file, HEADER_BYTES).filter(|_| is_signed);
    iter::successors(first, |batch| Batch::at(file, batch.offset + batch.length))
}

/// Writes a file that passes for a signed one.
#[cfg(test)]
pub fn write_signed(path: &Path) {
    std::fs::write(path, [&[1; MAGIC_BYTES][..], &VERSION, &[0; 100]].concat()).unwrap();
}
