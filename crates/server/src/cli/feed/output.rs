//! Standard output, and when what was written to it is safe enough for the cursor to pass it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::IS_TOLD_TO_STOP;

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// After a signal, a reader that takes nothing for this long is left to get it again next time.
const LAST_WAIT: Duration = Duration::from_secs(5);
/// A reader that fails on the very last line usually does so within this.
const LINGER: Duration = Duration::from_millis(250);

pub struct Output {
    file: File,
    kind: Kind,
    /// How long [`Output::finish`] has to watch the reader.
    linger: Duration,
    /// Linux reports a lost write to the disk only once, so no later sync can vouch for the file.
    has_failed: bool,
}

enum Kind {
    File,
    /// A pipe or a socket, and the `ioctl` that tells how much its reader has yet to take.
    Queue(libc::Ioctl),
    /// A terminal, say.
    Other,
}

impl Output {
    pub fn new(mut file: File) -> io::Result<Output> {
        let kind = match file.metadata()?.file_type() {
            kind if kind.is_file() => Kind::File,
            kind if kind.is_fifo() => Kind::Queue(libc::FIONREAD),
            kind if kind.is_socket() => Kind::Queue(libc::TIOCOUTQ),
            _ => Kind::Other,
        };
        if let Kind::File = kind {
            let link = format!("/proc/self/fd/{}", file.as_raw_fd());
            // The shell may have only just made the file. Its folder is not always ours to open.
            if let Ok(path) = fs::read_link(&link)
                && let Some(Ok(folder)) = path.parent().map(File::open)
            {
                folder.sync_all()?;
            }
            // An earlier run may have ended within a line, which must not spoil our first.
            if let Some(last) = file.metadata()?.len().checked_sub(1) {
                let mut end = [0];
                _ = File::open(&link).and_then(|file| file.read_exact_at(&mut end, last));
                if end != *b"\n" {
                    file.write_all(b"\n")?;
                }
            }
        }
        Ok(Output { file, kind, linger: Duration::ZERO, has_failed: false })
    }

    /// Returns once all that was written is on the disk, or has been taken by a reader that is
    /// still there.
    pub fn deliver(&mut self) -> io::Result<()> {
        if self.has_failed {
            return Err(io::Error::other("some were not delivered"));
        }
        match self.kind {
            Kind::File => self.file.sync_data(),
            Kind::Queue(request) => self.wait_until_read(request),
            Kind::Other => Ok(()),
        }
        .inspect_err(|_| self.has_failed = true)
    }

    /// Whether the lines go to another program, which may die with the last that it took in hand.
    pub fn has_reader(&self) -> bool {
        matches!(self.kind, Kind::Queue(_))
    }

    /// Delivers lines that no others may follow. The reader then cannot show that it has come back
    /// for more, so the most that can be asked is that it stays a while.
    pub fn finish(&mut self) -> io::Result<()> {
        self.deliver()?;
        let until = Instant::now() + std::mem::take(&mut self.linger);
        while Instant::now() < until {
            std::thread::sleep(LOOK_EVERY);
            self.deliver()?;
        }
        Ok(())
    }

    fn wait_until_read(&self, request: libc::Ioctl) -> io::Result<()> {
        let (fd, mut last_taken) = (self.file.as_raw_fd(), (0, Instant::now()));
        loop {
            let mut unread: libc::c_int = 0;
            // SAFETY: both requests write one int.
            if unsafe { libc::ioctl(fd, request, &mut unread) } < 0 {
                return Err(io::Error::last_os_error());
            }
            // This comes second, since a socket's queue also empties when its reader dies.
            let mut state = libc::pollfd { fd, events: 0, revents: 0 };
            // SAFETY: it is given one valid entry.
            if unsafe { libc::poll(&mut state, 1, 0) } > 0 {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
            if unread == 0 {
                return Ok(());
            }
            if unread != last_taken.0 {
                last_taken = (unread, Instant::now());
            } else if IS_TOLD_TO_STOP.load(Relaxed) && last_taken.1.elapsed() > LAST_WAIT {
                return Err(io::Error::other("nobody is reading them"));
            }
            std::thread::sleep(LOOK_EVERY);
        }
    }

    /// A reader takes many lines at once, and may die with them in its buffer. So the last line is
    /// written only once the others are taken. One that comes back for it has dealt with those.
    pub fn write_lines(&mut self, lines: &[u8]) -> io::Result<()> {
        let Some((_, all_but_end)) = lines.split_last() else { return Ok(()) };
        let Kind::Queue(request) = self.kind else { return self.file.write_all(lines) };
        let last_line = all_but_end.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
        self.linger = LINGER;
        self.file.write_all(&lines[..last_line])?;
        self.wait_until_read(request)?;
        self.file.write_all(&lines[last_line..])
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read};
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;
    use std::sync::mpsc;

    use super::*;

    /// Whether three lines count as delivered to a reader that ends after this many. One that has
    /// them all stays until it is asked to go.
    fn is_delivered(reader: impl Read + Send, writer: OwnedFd, lines_read: usize) -> bool {
        let (stay, go) = mpsc::channel::<()>();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                let mut lines = BufReader::new(reader).lines();
                assert_eq!(lines.by_ref().take(lines_read).count(), lines_read);
                _ = (lines_read == 3).then(|| go.recv());
            });
            let mut output = Output::new(writer.into()).unwrap();
            let outcome = output.write_lines(b"1\n2\n3\n").and_then(|()| output.deliver());
            drop(stay);
            outcome.is_ok()
        })
    }

    #[test]
    fn no_sync_vouches_for_a_file_after_one_has_failed() {
        let mut output = Output::new(tempfile::tempfile().unwrap()).unwrap();
        output.write_lines(b"1\n").unwrap();
        // A pipe cannot be synced.
        let failing = OwnedFd::from(io::pipe().unwrap().1).into();
        let file = std::mem::replace(&mut output.file, failing);
        output.deliver().unwrap_err();
        output.file = file;
        output.finish().unwrap_err();
    }

    #[test]
    fn a_line_that_an_earlier_run_tore_spoils_no_other() {
        for (before, after) in [("", "2\n"), ("1\n", "1\n2\n"), ("1\n{", "1\n{\n2\n")] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, before).unwrap();
            let mut output =
                Output::new(File::options().append(true).open(&file).unwrap()).unwrap();
            output.write_lines(b"2\n").unwrap();
            assert_eq!(fs::read_to_string(&file).unwrap(), after);
        }
    }

    #[test]
    fn the_last_line_is_not_delivered_to_a_reader_that_dies_soon_after_taking_it() {
        let (mut reader, writer) = io::pipe().unwrap();
        let mut output = Output::new(OwnedFd::from(writer).into()).unwrap();
        output.write_lines(b"1\n").unwrap();
        reader.read_exact(&mut [0; 2]).unwrap();
        // However slow the machine is, the reader's end comes within this.
        output.linger *= 1_000;
        std::thread::spawn(move || {
            std::thread::sleep(50 * LOOK_EVERY);
            drop(reader);
        });
        assert!(output.finish().is_err());
    }

    #[test]
    fn lines_are_not_delivered_to_a_reader_that_dies_before_the_last() {
        for lines_read in 0..=3 {
            let (reader, writer) = io::pipe().unwrap();
            assert_eq!(is_delivered(reader, writer.into(), lines_read), lines_read == 3);
            let (reader, writer) = UnixStream::pair().unwrap();
            assert_eq!(is_delivered(reader, writer.into(), lines_read), lines_read == 3);
        }
    }
}
