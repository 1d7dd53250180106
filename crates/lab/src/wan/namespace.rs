//! A network namespace that has no name, and so ends with the lab however that ends.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};

pub struct Namespace(File);

pub(super) fn checked(result: libc::c_int) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn enter(namespace: RawFd) -> io::Result<()> {
    // SAFETY: it takes only integers.
    checked(unsafe { libc::setns(namespace, libc::CLONE_NEWNET) })
}

fn on_own_thread<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let outcome = std::thread::scope(|scope| scope.spawn(work).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Namespace {
    pub fn new() -> Result<Namespace> {
        on_own_thread(|| {
            // SAFETY: it takes only an integer, and changes only this thread.
            checked(unsafe { libc::unshare(libc::CLONE_NEWNET) })
                .context("cannot make a network namespace; run this as root")?;
            Ok(Namespace(File::open("/proc/thread-self/ns/net")?))
        })
    }

    /// The sockets, threads and processes that `work` makes are in this namespace.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_own_thread(|| {
            enter(self.0.as_raw_fd())?;
            work()
        })
    }

    /// Runs a program to its end, and fails if it does.
    pub fn execute(&self, command: &mut Command) -> Result<()> {
        let output = self.run(|| Ok(command.output()?));
        let output = output.with_context(|| format!("cannot run {command:?}"))?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{command:?} failed: {}", said.trim());
        Ok(())
    }

    /// Runs iproute2's `ip` with these words.
    pub fn ip(&self, words: &str) -> Result<()> {
        self.execute(Command::new("ip").args(words.split_whitespace()))
    }

    /// How `ip` is told of it.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Has the program start in this namespace, with no more rights than `user` has.
    pub fn confine(&self, command: &mut Command, user: u32) {
        let namespace = self.0.as_raw_fd();
        // `Command::uid` would give up the right to enter before entering.
        let confine = move || {
            enter(namespace)?;
            // SAFETY: an empty list needs no pointer, and the rest are integers.
            unsafe {
                checked(libc::setgroups(0, std::ptr::null()))?;
                checked(libc::setgid(user))?;
                checked(libc::setuid(user))
            }
        };
        // SAFETY: `confine` neither allocates nor locks.
        unsafe { command.pre_exec(confine) };
    }
}
