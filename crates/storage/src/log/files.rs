//! raft-engine's way to the disk, with the guards that it lacks.
//!
//! On opening, raft-engine cuts a file off at the first batch that it can't read, taking it for a
//! write that a crash tore. If that batch had been synced, the node would carry on having forgotten
//! a vote or a witness record. [`Files`] forbids the cut in all but the newest file, and
//! [`super::watermarks`] notices it there. That also keeps each finished file's length, since one
//! that has lost whole batches reads well.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise, posix_fallocate};
use parking_lot::{Mutex, RwLock};
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::descriptors::{Descriptors, LazyFile};
use super::direct::{Appender, DirectFile};
use super::format::{self, FileName};
use super::space::Space;
use super::watermarks::LengthWatermarks;
use crate::alarm::Alarm;
use crate::{StorageError, durable};

pub struct Files {
    dir: PathBuf,
    /// The newest file of each of raft-engine's two queues, as found on opening.
    newest: Vec<PathBuf>,
    /// The files that were found, until raft-engine has opened them too.
    unopened: RwLock<Vec<PathBuf>>,
    is_recovered: AtomicBool,
    descriptors: Arc<Descriptors>,
    lengths: Arc<LengthWatermarks>,
    space: Arc<Space>,
    alarm: Arc<Alarm>,
    bytes_written: Arc<AtomicU64>,
}

impl Files {
    pub fn scan(
        dir: &Path,
        most_open: usize,
        space: Arc<Space>,
        alarm: Arc<Alarm>,
    ) -> io::Result<Files> {
        fs::create_dir_all(dir)?;
        let mut paths =
            fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.iter().filter(|path| Space::is_spare(path)).try_for_each(fs::remove_file)?;
        paths.retain(|path| FileName::of(path).is_some());
        let newest_of = |is_wanted| paths.iter().filter(|it| is_appended_to(it) == is_wanted).max();
        let newest: Vec<_> = [true, false].into_iter().filter_map(newest_of).cloned().collect();
        // We will act on what we read, so it must be what the disk has. A killed process leaves
        // pages that are not yet written, and a failed fsync leaves pages that never will be.
        for path in &newest {
            let file = File::open(path)?;
            file.sync_data()?;
            posix_fadvise(file.as_raw_fd(), 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        }
        let lengths = Arc::new(LengthWatermarks::open(dir)?);
        durable::sync_dir(dir)?;
        paths.iter().try_for_each(|path| lengths.check(path))?;
        paths.iter().try_for_each(|path| format::check_header(path))?;
        paths.iter().filter(|path| is_appended_to(path)).try_for_each(|path| read_ahead(path))?;
        for path in &paths {
            space.note_length(path, path.metadata()?.len());
        }
        let (unopened, is_recovered) = (paths.into(), false.into());
        let (dir, bytes_written) = (dir.to_owned(), Arc::default());
        let descriptors = Descriptors::new(most_open);
        Ok(Files {
            dir,
            newest,
            unopened,
            is_recovered,
            descriptors,
            lengths,
            space,
            alarm,
            bytes_written,
        })
    }

    /// In whole blocks, as the disk takes them: a block counts again for each batch that adds to
    /// it. The copies that purges make are included.
    pub fn bytes_written(&self) -> u64 {
        self.bytes_written.load(Ordering::Relaxed)
    }

    /// From now on raft-engine reads only batches that it knows to be there.
    pub fn end_recovery(&self) {
        self.is_recovered.store(true, Ordering::Release);
    }

    /// raft-engine ignores the files before a gap in a queue, and would leave them for ever. A
    /// power cut can bring purged files back there.
    pub fn ignored(&self) -> Vec<PathBuf> {
        let found = self.unopened.read();
        let names: BTreeSet<_> = found.iter().filter_map(|path| FileName::of(path)).collect();
        let is_before_a_gap = |name: FileName| {
            let later = names.range(name..).take_while(|it| it.queue == name.queue);
            later.zip(name.number..).any(|(it, number)| it.number != number)
        };
        found.iter().filter(|it| FileName::of(it).is_some_and(is_before_a_gap)).cloned().collect()
    }

    pub fn found_none(&self) -> bool {
        self.newest.is_empty()
    }

    pub fn newest_appended_to(&self) -> Option<&Path> {
        self.newest.iter().map(PathBuf::as_path).find(|path| is_appended_to(path))
    }

    /// raft-engine passes over a file for which `stat` fails. Without it the log would look
    /// damaged, or would end too soon.
    fn check_all_were_opened(&self) -> io::Result<()> {
        match self.unopened.read().first() {
            Some(path) => Err(io::Error::other(format!("cannot examine {}", path.display()))),
            None => Ok(()),
        }
    }

    /// raft-engine might carry on after this has failed, so the alarm is raised here.
    fn sync_folder(&self) -> io::Result<()> {
        durable::sync_dir(&self.dir).inspect_err(|error| {
            self.alarm.raise(StorageError::io(&format!("fsync of {}", self.dir.display()), error));
        })
    }

    fn handle(&self, path: &Path, file: File, may_write: bool) -> LogFile {
        let may_be_torn = self.newest.iter().any(|newest| newest == path);
        LogFile {
            file: self.descriptors.adopt(file, path, may_write),
            direct: Mutex::default(),
            written_from: AtomicU64::new(NO_WRITER),
            path: path.to_owned(),
            may_be_torn,
            holds_copies: !is_appended_to(path),
            lengths: self.lengths.clone(),
            space: self.space.clone(),
            alarm: self.alarm.clone(),
        }
    }
}

/// The other kind holds what a purge has copied, which nobody waits for.
fn is_appended_to(path: &Path) -> bool {
    path.extension().is_some_and(|queue| queue == "raftlog")
}

/// A start visits every batch, and then each replica reads its own entries out of them. Written
/// directly, none is cached, so that takes thousands of scattered reads. A disk with few operations
/// a second is much quicker in order.
fn read_ahead(path: &Path) -> io::Result<()> {
    /// The kernel ignores advice beyond its own window.
    const STEP_BYTES: usize = 2 << 20;
    let file = File::open(path)?;
    for offset in (0..file.metadata()?.len()).step_by(STEP_BYTES) {
        advise(&file, offset as i64, STEP_BYTES as i64, PosixFadviseAdvice::POSIX_FADV_WILLNEED);
    }
    Ok(())
}

/// Zero `bytes` means up to the end of the file. The kernel may ignore advice, so a failure is
/// ignored too.
fn advise(file: &File, offset: i64, bytes: i64, advice: PosixFadviseAdvice) {
    _ = posix_fadvise(file.as_raw_fd(), offset, bytes, advice);
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = FileWriter;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        self.check_all_were_opened()?;
        if is_appended_to(path.as_ref()) {
            self.space.reuse_as(path.as_ref());
        }
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        // raft-engine does this only after it has written the header, and not for a first file.
        self.sync_folder()?;
        Ok(self.handle(path.as_ref(), file, true))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        self.unopened.write().retain(|found| found.file_name() != path.as_ref().file_name());
        let may_write = permission == Permission::ReadWrite;
        let file = File::options().read(true).write(may_write).open(&path)?;
        Ok(self.handle(path.as_ref(), file, may_write))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.space.retire(path.as_ref())
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        fs::rename(from, to)?;
        self.sync_folder()
    }

    fn new_reader(&self, handle: Arc<LogFile>) -> io::Result<Cursor> {
        self.check_all_were_opened()?;
        Ok(Cursor { handle, offset: 0, may_meet_end: !self.is_recovered.load(Ordering::Acquire) })
    }

    fn new_writer(&self, handle: Arc<LogFile>) -> io::Result<FileWriter> {
        let (file, path) = (handle.file.get()?, &handle.path);
        let direct = is_appended_to(path).then(|| DirectFile::open(path)).flatten().map(Arc::new);
        *handle.direct.lock() = direct.as_ref().map(Arc::downgrade).unwrap_or_default();
        let length = file.metadata()?.len();
        handle.space.note_length(&handle.path, length);
        // A file that was found on opening is appended to. Any other is new, or reused from its
        // start.
        let whole_blocks = if handle.may_be_torn { Appender::block_start(length) } else { 0 };
        handle.written_from.store(whole_blocks, Ordering::Release);
        if whole_blocks > 0 {
            // Or the kernel could cache a block that is being written.
            advise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM);
        }
        // Each direct write would otherwise have to drop the cached pages of a reused file.
        advise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        let cursor = Cursor { handle, offset: 0, may_meet_end: true };
        Ok(FileWriter {
            cursor,
            file,
            direct,
            length,
            appender: None,
            bytes_written: self.bytes_written.clone(),
        })
    }
}

const NO_WRITER: u64 = u64::MAX;

pub struct LogFile {
    file: LazyFile,
    /// The writer's, while there is one.
    direct: Mutex<Weak<DirectFile>>,
    /// Reads beyond this pass the page cache by, which could keep a block from before a write.
    /// Those below must not: after a restart every replica reads the same batches for its own
    /// entries, and each would go to the disk.
    written_from: AtomicU64,
    path: PathBuf,
    may_be_torn: bool,
    holds_copies: bool,
    lengths: Arc<LengthWatermarks>,
    space: Arc<Space>,
    alarm: Arc<Alarm>,
}

impl LogFile {
    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        let may_change = offset + into.len() as u64 > self.written_from.load(Ordering::Acquire);
        match may_change.then(|| self.direct.lock().upgrade()).flatten() {
            Some(direct) => direct.read_at(into, offset),
            None => self.file.get()?.read_at(into, offset),
        }
    }
}

impl Handle for LogFile {
    /// Only recovery calls this.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if self.may_be_torn {
            return self.file.get()?.set_len(offset as u64);
        }
        let why = format!("{} is unreadable from byte {offset}", self.path.display());
        Err(io::Error::new(io::ErrorKind::InvalidData, why))
    }

    fn file_size(&self) -> io::Result<usize> {
        // Recovery could take this failure for damage.
        let halt = |error| self.alarm.halt(StorageError::io("opening the write-ahead log", &error));
        Ok(self.file.get().unwrap_or_else(halt).metadata()?.len() as usize)
    }

    /// raft-engine panics on an error from this, so the operator is told the cause first.
    fn sync(&self) -> io::Result<()> {
        self.file.get().and_then(|file| file.sync_data()).inspect_err(|error| {
            self.alarm.raise(StorageError::io(&format!("fsync of {}", self.path.display()), error));
        })
    }
}

/// A file, and an offset in it.
pub type Location = (FileName, u64);

thread_local! {
    /// Set during [`locate`], and then to the location that was asked for.
    static LOCATING: Cell<Option<Option<Location>>> = const { Cell::new(None) };
}

/// Where `read` would read the log, which raft-engine has no way to ask. The read itself fails at
/// once.
pub fn locate(read: impl FnOnce()) -> Option<Location> {
    LOCATING.set(Some(None));
    read();
    LOCATING.take().flatten()
}

pub struct Cursor {
    handle: Arc<LogFile>,
    offset: u64,
    may_meet_end: bool,
}

impl Read for Cursor {
    /// raft-engine takes a short read for the end of the file.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if LOCATING.get().is_some() {
            LOCATING.set(Some(FileName::of(&self.handle.path).zip(Some(self.offset))));
            return Err(io::ErrorKind::Unsupported.into());
        }
        let mut filled = 0;
        while filled < buffer.len() {
            match self.handle.read_at(&mut buffer[filled..], self.offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                // It was purged while it was not open.
                Err(_) if !self.handle.space.is_in_use(&self.handle.path) => break,
                // Recovery would cut the file off here, as if the data and not the read were at
                // fault.
                Err(error) => {
                    self.handle.alarm.halt(StorageError::io("reading the write-ahead log", &error))
                }
            }
        }
        // A purged file may be cut or reused under a slow reader. raft-engine would panic on a
        // short block, and trust another batch's. After an error the entry is looked up again.
        if !self.handle.space.is_in_use(&self.handle.path) {
            return Err(io::ErrorKind::NotFound.into());
        }
        if filled < buffer.len() && !self.may_meet_end {
            let why = format!("{} has been cut short", self.handle.path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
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

pub struct FileWriter {
    cursor: Cursor,
    file: Arc<File>,
    direct: Option<Arc<DirectFile>>,
    /// The file is at least this long.
    length: u64,
    /// Invariant: present only if the last thing done with this writer was an append by it that
    /// succeeded.
    appender: Option<Appender>,
    bytes_written: Arc<AtomicU64>,
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Cursor { handle, offset, .. } = &mut self.cursor;
        let (end, appender) = (*offset + bytes.len() as u64, self.appender.take());
        // Padding must not make the file longer: raft-engine would not know to cut it off.
        match self.direct.as_ref().filter(|_| Appender::reach(end) <= self.length) {
            Some(direct) => {
                let mut appender =
                    appender.map_or_else(|| Appender::starting_at(direct, *offset), Ok)?;
                appender.append(direct, bytes, *offset)?;
                self.appender = Some(appender);
            }
            // raft-engine may panic at this, so the operator is told the cause first.
            None if handle.holds_copies => {
                self.file.write_all_at(bytes, *offset).inspect_err(|error| {
                    handle.alarm.raise(StorageError::io("writing the write-ahead log", error));
                })?
            }
            None => self.file.write_all_at(bytes, *offset)?,
        }
        // raft-engine would write several copies for one fsync, yet looks for a torn write only in
        // the last. A torn one before it would replace the entries that it was copied from.
        if handle.holds_copies {
            handle.sync()?;
        } else {
            handle.space.note_append(end, self.length);
        }
        let blocks_bytes = Appender::reach(end) - Appender::block_start(*offset);
        self.bytes_written.fetch_add(blocks_bytes, Ordering::Relaxed);
        *offset = end;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for FileWriter {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.appender = None;
        self.cursor.seek(to)
    }
}

impl Drop for FileWriter {
    fn drop(&mut self) {
        let Cursor { handle, offset, .. } = &self.cursor;
        handle.written_from.store(NO_WRITER, Ordering::Release);
        // raft-engine syncs a file before it lets go of it, and any failure of that has raised the
        // alarm.
        if handle.alarm.check().is_ok() {
            handle.lengths.raise(&handle.path, *offset);
        }
    }
}

impl WriteExt for FileWriter {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.length = self.seek(SeekFrom::Start(offset as u64))?;
        let handle = &self.cursor.handle;
        handle.space.note_length(&handle.path, self.length);
        self.file.set_len(self.length)
    }

    /// Grows the file in steps, so that most fsyncs have no new length to save.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        let handle = &self.cursor.handle;
        // The write follows even if this fails.
        handle.space.note_length(&handle.path, (offset + size) as u64);
        posix_fallocate(self.file.as_raw_fd(), offset as i64, size as i64)?;
        self.length = (offset + size) as u64;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn files_in(dir: &Path) -> Files {
        let alarm = Alarm::new(dir.into(), Arc::new(|error| panic!("{error}")));
        Files::scan(dir, 1, Arc::new(Space::new(0)), Arc::new(alarm)).unwrap()
    }

    #[test]
    fn a_direct_append_keeps_what_was_written_otherwise_or_after_a_seek() {
        let dir = tempfile::tempdir().unwrap();
        let (files, path) = (files_in(dir.path()), dir.path().join("1.raftlog"));
        let mut writer = files.new_writer(Arc::new(files.create(&path).unwrap())).unwrap();
        writer.allocate(0, 5000).unwrap();
        writer.write_all(&[1; 100]).unwrap();
        // Too near the end of the file to be padded.
        writer.write_all(&[2; 4100]).unwrap();
        writer.allocate(5000, 20_000).unwrap();
        writer.write_all(&[3; 4100]).unwrap();
        writer.seek(SeekFrom::Start(4300)).unwrap();
        writer.write_all(&[4; 100]).unwrap();
        writer.truncate(4400).unwrap();
        assert!(
            fs::read(path).unwrap() == [&[1; 100][..], &[2; 4100], &[3; 100], &[4; 100]].concat()
        );
    }

    #[test]
    fn a_block_counts_each_time_that_an_append_or_a_copy_writes_it() {
        for name in ["0000000000000001.raftlog", "0000000000000001.rewrite"] {
            let dir = tempfile::tempdir().unwrap();
            let files = files_in(dir.path());
            let file = files.create(dir.path().join(name)).unwrap();
            let mut writer = files.new_writer(Arc::new(file)).unwrap();
            writer.allocate(0, 1 << 20).unwrap();
            for (bytes, blocks_so_far) in [(100, 1), (100, 2), (4096, 4), (3896, 5), (1, 6)] {
                writer.write_all(&vec![1; bytes]).unwrap();
                assert_eq!(files.bytes_written(), blocks_so_far * 4096);
            }
        }
    }

    #[test]
    fn a_read_of_a_deleted_file_that_was_truncated_meanwhile_fails_instead_of_being_short() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("0000000000000001.rewrite");
        fs::write(&path, [1; 100]).unwrap();
        let files = files_in(dir.path());
        let handle = Arc::new(files.open(&path, Permission::ReadWrite).unwrap());
        let read = || files.new_reader(handle.clone()).unwrap().read(&mut [0; 100]).ok();

        handle.file.get().unwrap().set_len(60).unwrap();
        assert_eq!(read(), Some(60));
        files.delete(&path).unwrap();
        assert_eq!(read(), None);
    }

    /// The new batch at the same place has a good checksum, so nothing else would notice.
    #[test]
    fn a_slow_reader_of_a_purged_file_never_gets_what_its_reuse_has_written() {
        let dir = tempfile::tempdir().unwrap();
        let path = |number: u64| dir.path().join(format!("{number:016}.raftlog"));
        format::write_signed(&path(1));
        let files = files_in(dir.path());
        let handle = Arc::new(files.open(path(1), Permission::ReadOnly).unwrap());
        let mut slow = files.new_reader(handle).unwrap();

        files.delete(path(1)).unwrap();
        let mut writer = files.new_writer(Arc::new(files.create(path(2)).unwrap())).unwrap();
        writer.write_all(&[2; 100]).unwrap();
        assert!(slow.read(&mut [0; 100]).is_err());
    }
}
