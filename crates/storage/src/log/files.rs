//! raft-engine's way to the disk, with the guards that it lacks.
//!
//! On opening, raft-engine cuts a file off at the first batch that it can't read, taking it for a
//! write that a crash tore. If that batch had been synced, the node would carry on having forgotten a
//! vote or a witness record. [`Files`] forbids the cut in all but the newest file, and [`StampFloor`]
//! notices it there.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use crate::error::Alarm;
use crate::{StorageError, folder};

pub struct Files {
    /// The newest file of each of raft-engine's two queues, as found on opening.
    newest: Vec<PathBuf>,
    alarm: Arc<Alarm>,
}

impl Files {
    pub fn scan(dir: &Path, alarm: Arc<Alarm>) -> io::Result<Files> {
        fs::create_dir_all(dir)?;
        let paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        let newest_of =
            |queue| paths.iter().filter(|path| path.extension().is_some_and(|end| end == queue)).max();
        let newest: Vec<PathBuf> =
            ["raftlog", "rewrite"].into_iter().filter_map(newest_of).cloned().collect();
        // A killed process leaves writes that are readable but not yet durable. We will act on them.
        for path in &newest {
            File::open(path)?.sync_data()?;
        }
        folder::sync_dir(dir)?;
        Ok(Files { newest, alarm })
    }

    pub fn found_none(&self) -> bool {
        self.newest.is_empty()
    }

    fn handle(&self, path: &Path, options: &OpenOptions) -> io::Result<LogFile> {
        let may_be_torn = self.newest.iter().any(|newest| newest == path);
        Ok(LogFile {
            file: options.open(path)?,
            path: path.to_owned(),
            may_be_torn,
            alarm: self.alarm.clone(),
        })
    }
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        self.handle(path.as_ref(), File::options().read(true).write(true).create(true).truncate(false))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        self.handle(path.as_ref(), File::options().read(true).write(permission == Permission::ReadWrite))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn new_reader(&self, handle: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { handle, offset: 0 })
    }

    fn new_writer(&self, handle: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { handle, offset: 0 })
    }
}

pub struct LogFile {
    file: File,
    path: PathBuf,
    may_be_torn: bool,
    alarm: Arc<Alarm>,
}

impl Handle for LogFile {
    /// Only recovery calls this.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if self.may_be_torn {
            return self.file.set_len(offset as u64);
        }
        let why = format!("{} is unreadable from byte {offset}", self.path.display());
        Err(io::Error::new(io::ErrorKind::InvalidData, why))
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len() as usize)
    }

    /// raft-engine panics on an error from this, so the operator is told the cause first.
    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().inspect_err(|error| {
            self.alarm.raise(StorageError::io(&format!("fsync of {}", self.path.display()), error));
        })
    }
}

pub struct Cursor {
    handle: Arc<LogFile>,
    offset: u64,
}

impl Read for Cursor {
    /// raft-engine takes a short read for the end of the file.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.handle.file.read_at(&mut buffer[filled..], self.offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                // Recovery would cut the file off here, as if the data and not the read were at fault.
                Err(error) => self.handle.alarm.halt(StorageError::io("reading the write-ahead log", &error)),
            }
        }
        self.offset += filled as u64;
        Ok(filled)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.handle.file.write_at(bytes, self.offset)?;
        self.offset += count as u64;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(by) => self.offset.saturating_add_signed(by),
            SeekFrom::End(by) => (self.handle.file_size()? as u64).saturating_add_signed(by),
        };
        Ok(self.offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.offset = offset as u64;
        self.handle.file.set_len(self.offset)
    }

    /// Grows the file in steps, so that most fsyncs have no new length to save.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        // SAFETY: the descriptor is open for as long as `handle` lives.
        match unsafe { libc::posix_fallocate(self.handle.file.as_raw_fd(), offset as i64, size as i64) } {
            0 => Ok(()),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }
}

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
