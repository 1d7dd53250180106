//! Where the changes go, and how the program knows that the cursor may pass them.
//!
//! A pipe carries no acknowledgement: its reader may die with lines that it has taken and not used.
//! So a cursor is saved only behind a sync or a command's exit code. Otherwise it is printed among
//! the changes, for the reader to keep.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use crate::cli::signals::Cleanup;

pub struct Output {
    kind: Kind,
    /// Some lines were lost, so nothing can vouch for them any more. Linux reports a lost write to
    /// the disk only once.
    has_failed: bool,
}

enum Kind {
    File(File),
    /// A pipe or a socket.
    Pipe(File),
    /// A terminal, say.
    Device(File),
    /// A shell command, and its run that is taking the present batch.
    Command(String, Option<Run>),
}

struct Run {
    child: Child,
    _ends_with_us: Cleanup,
}

impl Run {
    /// A terminal sends Ctrl-C to a whole process group. The command gets a group of its own, so
    /// that it can finish its batch.
    fn start(command: &str) -> io::Result<Run> {
        let mut shell = Command::new("sh");
        let child = shell.args(["-c", command]).stdin(Stdio::piped()).process_group(0).spawn()?;
        let group = child.id() as libc::pid_t;
        // SAFETY: it only sends a signal.
        let end = move || _ = unsafe { libc::killpg(group, libc::SIGTERM) };
        Ok(Run { child, _ends_with_us: Cleanup::on_signal(end) })
    }
}

impl Output {
    pub fn to_file(mut file: File) -> io::Result<Output> {
        let kind = match file.metadata()?.file_type() {
            kind if kind.is_file() => take_over(&mut file).map(|()| Kind::File(file))?,
            kind if kind.is_fifo() || kind.is_socket() => Kind::Pipe(file),
            _ => Kind::Device(file),
        };
        Ok(Output { kind, has_failed: false })
    }

    pub fn to_command(command: &str) -> Output {
        Output { kind: Kind::Command(command.into(), None), has_failed: false }
    }

    /// Whether the lines go to a program that cannot say when it is done with them.
    pub fn is_pipe(&self) -> bool {
        matches!(self.kind, Kind::Pipe(_))
    }

    pub fn write_lines(&mut self, lines: &[u8]) -> io::Result<()> {
        self.unless_failed(|kind| match kind {
            _ if lines.is_empty() => Ok(()),
            Kind::File(file) | Kind::Pipe(file) | Kind::Device(file) => file.write_all(lines),
            Kind::Command(command, running) => {
                let Run { child, .. } = match running {
                    Some(run) => run,
                    None => running.insert(Run::start(command)?),
                };
                let written = child.stdin.as_mut().expect("it is piped").write_all(lines);
                written.or_else(|_| {
                    end_batch(running)?;
                    Err(io::Error::other("the command ended before its input did"))
                })
            }
        })
    }

    /// Returns once a file has all the lines on its disk, or the command has succeeded with them.
    pub fn deliver(&mut self) -> io::Result<()> {
        self.unless_failed(|kind| match kind {
            Kind::File(file) => file.sync_data(),
            Kind::Command(_, running) => end_batch(running),
            Kind::Pipe(_) | Kind::Device(_) => Ok(()),
        })
    }

    fn unless_failed(&mut self, step: impl FnOnce(&mut Kind) -> io::Result<()>) -> io::Result<()> {
        if self.has_failed {
            return Err(io::Error::other("some were not delivered"));
        }
        step(&mut self.kind).inspect_err(|_| self.has_failed = true)
    }
}

/// Readies a file that the shell has only just made, or that an earlier run has written to.
fn take_over(file: &mut File) -> io::Result<()> {
    let link = format!("/proc/self/fd/{}", file.as_raw_fd());
    // Its folder is not always ours to open.
    if let Ok(path) = fs::read_link(&link)
        && let Some(Ok(folder)) = path.parent().map(File::open)
    {
        folder.sync_all()?;
    }
    // That run may have ended within a line, which must not spoil our first.
    if let Some(last) = file.metadata()?.len().checked_sub(1) {
        let mut end = [0];
        _ = File::open(&link).and_then(|file| file.read_exact_at(&mut end, last));
        if end != *b"\n" {
            file.write_all(b"\n")?;
        }
    }
    Ok(())
}

/// Closes the input of the command's run, if there is one, and waits for its word.
fn end_batch(running: &mut Option<Run>) -> io::Result<()> {
    match running.take().map(|mut run| run.child.wait()).transpose()? {
        Some(status) if !status.success() => {
            Err(io::Error::other(format!("the command ended with {status}")))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::OwnedFd;

    use super::*;

    #[test]
    fn no_sync_vouches_for_a_file_after_one_has_failed() {
        let mut output = Output::to_file(tempfile::tempfile().unwrap()).unwrap();
        output.write_lines(b"1\n").unwrap();
        // A pipe cannot be synced.
        let failing = Kind::File(OwnedFd::from(io::pipe().unwrap().1).into());
        let file = std::mem::replace(&mut output.kind, failing);
        output.deliver().unwrap_err();
        output.kind = file;
        output.deliver().unwrap_err();
    }

    #[test]
    fn a_line_that_an_earlier_run_tore_spoils_no_other() {
        for (before, after) in [("", "2\n"), ("1\n", "1\n2\n"), ("1\n{", "1\n{\n2\n")] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, before).unwrap();
            let mut output =
                Output::to_file(File::options().append(true).open(&file).unwrap()).unwrap();
            output.write_lines(b"2\n").unwrap();
            assert_eq!(fs::read_to_string(&file).unwrap(), after);
        }
    }
}
