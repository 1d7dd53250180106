//! raft-engine's way to the disk, with the guards that it lacks.
//!
//! On opening, raft-engine cuts a file off at the first batch that it can't read, taking it for a
//! write that a crash tore. If that batch had been synced, the node would carry on having forgotten a
//! vote or a witness record. [`Files`] forbids the cut in all but the newest file, and [`super::stamp`]
//! notices it there.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::direct::{Appender, DirectFile};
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
            direct: is_appended_to(path).then(|| DirectFile::open(path)).flatten(),
            has_writer: AtomicBool::new(false),
            path: path.to_owned(),
            may_be_torn,
            alarm: self.alarm.clone(),
        })
    }
}

/// The other kind holds what a purge has copied, which nobody waits for.
fn is_appended_to(path: &Path) -> bool {
    path.extension().is_some_and(|queue| queue == "raftlog")
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Pen;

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

    fn new_writer(&self, handle: Arc<LogFile>) -> io::Result<Pen> {
        handle.has_writer.store(true, Ordering::Release);
        // Each direct write would otherwise have to drop the cached pages of a reused file.
        // SAFETY: the descriptor is open for as long as `handle` lives. It is only advice.
        unsafe { libc::posix_fadvise(handle.file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        let length = handle.file_size()? as u64;
        Ok(Pen { cursor: Cursor { handle, offset: 0 }, length, appender: None })
    }
}

pub struct LogFile {
    file: File,
    direct: Option<DirectFile>,
    /// While it has, reads too pass the page cache by, which could keep a block from before a write.
    has_writer: AtomicBool,
    path: PathBuf,
    may_be_torn: bool,
    alarm: Arc<Alarm>,
}

impl LogFile {
    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        match self.direct.as_ref().filter(|_| self.has_writer.load(Ordering::Acquire)) {
            Some(direct) => direct.read_at(into, offset),
            None => self.file.read_at(into, offset),
        }
    }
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
            match self.handle.read_at(&mut buffer[filled..], self.offset + filled as u64) {
                // A purged file may be shredded under a slow reader. raft-engine panics on a block that is
                // too short, but after an error the entry is looked up again.
                Ok(0) if self.handle.file.metadata().is_ok_and(|facts| facts.nlink() == 0) => {
                    return Err(io::ErrorKind::NotFound.into());
                }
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

pub struct Pen {
    cursor: Cursor,
    /// The file is at least this long.
    length: u64,
    /// Invariant: present only if the last thing done with this pen was an append by it that succeeded.
    appender: Option<Appender>,
}

impl Write for Pen {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Cursor { handle, offset } = &mut self.cursor;
        let (end, appender) = (*offset + bytes.len() as u64, self.appender.take());
        // Padding must not make the file longer: raft-engine would not know to cut it off.
        match handle.direct.as_ref().filter(|_| Appender::reach(end) <= self.length) {
            Some(direct) => {
                let mut appender = appender.map_or_else(|| Appender::starting_at(direct, *offset), Ok)?;
                appender.append(direct, bytes, *offset)?;
                self.appender = Some(appender);
            }
            None => handle.file.write_all_at(bytes, *offset)?,
        }
        *offset = end;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Pen {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.appender = None;
        self.cursor.seek(to)
    }
}

impl Drop for Pen {
    fn drop(&mut self) {
        self.cursor.handle.has_writer.store(false, Ordering::Release);
    }
}

impl WriteExt for Pen {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.length = self.seek(SeekFrom::Start(offset as u64))?;
        self.cursor.handle.file.set_len(self.length)
    }

    /// Grows the file in steps, so that most fsyncs have no new length to save.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        // SAFETY: the descriptor is open for as long as `handle` lives.
        match unsafe {
            libc::posix_fallocate(self.cursor.handle.file.as_raw_fd(), offset as i64, size as i64)
        } {
            0 => self.length = (offset + size) as u64,
            code => return Err(io::Error::from_raw_os_error(code)),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn files_in(dir: &Path) -> Files {
        Files::scan(dir, Arc::new(Alarm::new(dir.into(), Arc::new(|error| panic!("{error}"))))).unwrap()
    }

    #[test]
    fn a_direct_append_keeps_what_was_written_otherwise_or_after_a_seek() {
        let dir = tempfile::tempdir().unwrap();
        let (files, path) = (files_in(dir.path()), dir.path().join("1.raftlog"));
        let mut pen = files.new_writer(Arc::new(files.create(&path).unwrap())).unwrap();
        pen.allocate(0, 5000).unwrap();
        pen.write_all(&[1; 100]).unwrap();
        // Too near the end of the file to be padded.
        pen.write_all(&[2; 4100]).unwrap();
        pen.allocate(5000, 20_000).unwrap();
        pen.write_all(&[3; 4100]).unwrap();
        pen.seek(SeekFrom::Start(4300)).unwrap();
        pen.write_all(&[4; 100]).unwrap();
        pen.truncate(4400).unwrap();
        assert!(fs::read(path).unwrap() == [&[1; 100][..], &[2; 4100], &[3; 100], &[4; 100]].concat());
    }

    #[test]
    fn a_read_of_a_file_that_was_shredded_meanwhile_fails_instead_of_being_short() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("1.rewrite");
        fs::write(&path, [1; 100]).unwrap();
        let files = files_in(dir.path());
        let handle = Arc::new(files.open(&path, Permission::ReadWrite).unwrap());
        let read = || files.new_reader(handle.clone()).unwrap().read(&mut [0; 100]).ok();

        handle.file.set_len(60).unwrap();
        assert_eq!(read(), Some(60));
        files.delete(&path).unwrap();
        assert_eq!(read(), None);
    }
}
