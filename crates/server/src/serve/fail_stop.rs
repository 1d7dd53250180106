//! Ends the process when its disk cannot be used. Any thread may call this, and none returns.
//!
//! A node that carried on after a disk failure could break a promise that it has made, such as a
//! vote or a witness record. If the data is intact, the process exits. If it may have lost
//! something, the data is set aside, and the process starts again as an empty node that catches up
//! from the other regions.

use std::fmt::Display;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use onetrip_storage::StorageError;
use parking_lot::Mutex;

use super::folder::DataFolder;
use super::logging;
use super::shutdown::SMALL_STACK_BYTES;

const SIGNALS_TO_STOP: [libc::c_int; 2] = [libc::SIGTERM, libc::SIGINT];

static IS_TOLD_TO_STOP: AtomicBool = AtomicBool::new(false);

/// A process that started again would have forgotten the signal, and would run on.
pub fn note_signals_to_stop() -> std::io::Result<()> {
    let note = || IS_TOLD_TO_STOP.store(true, Ordering::SeqCst);
    for signal in SIGNALS_TO_STOP {
        // SAFETY: a signal handler may store to an atomic.
        unsafe { signal_hook_registry::register(signal, note) }?;
    }
    Ok(())
}

pub struct FailStop {
    folder: Arc<DataFolder>,
    has_other_copies: bool,
    restarter: Restarter,
    /// Held by the first thread to meet a failure. Others wait here for the end.
    ending: Mutex<()>,
}

impl FailStop {
    pub fn new(folder: Arc<DataFolder>, regions: usize) -> std::io::Result<FailStop> {
        // Found at the start, since an upgrade may unlink the running file and put a new one in its
        // place.
        let (mut command, mut arguments) =
            (Command::new(std::env::current_exe()?), std::env::args_os());
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        Ok(FailStop {
            folder,
            has_other_copies: regions > 1,
            restarter: Restarter::start(command)?,
            ending: Mutex::new(()),
        })
    }

    pub fn storage_failed(&self, error: StorageError) -> ! {
        match error {
            StorageError::Corrupt(_) => self.set_aside(error),
            StorageError::Io(ref why)
                if self.has_other_copies
                    && let Some(place) = super::bad_sector::find(self.folder.path(), why) =>
            {
                self.set_aside(format_args!("the disk has a bad sector, at {place}"))
            }
            _ => self.fail(error),
        }
    }

    pub fn fail(&self, why: impl Display) -> ! {
        let _only_one = self.ending.lock();
        exit_with(why)
    }

    /// Starts again, under the same process id, as an empty node, unless it was told to stop.
    pub fn set_aside(&self, why: impl Display) -> ! {
        let _only_one = self.ending.lock();
        let folder = &self.folder;
        if !self.has_other_copies {
            exit_with(format_args!(
                "{why}. With one region there is no other copy, so {folder} was left as it is; \
                 restore a backup into an empty folder"
            ));
        }
        tracing::error!(
            %folder,
            "{why}; setting the data aside, and catching up from the other regions"
        );
        if let Err(error) = folder.schedule_set_aside(&why.to_string()) {
            exit_with(format_args!("cannot set the data aside: {error:#}"));
        }
        self.restarter.restart()
    }

    /// Starts again, under the same process id, as after a crash.
    pub fn restart(&self, why: impl Display) -> ! {
        let _only_one = self.ending.lock();
        tracing::warn!("{why}; starting again");
        self.restarter.restart()
    }
}

/// A program inherits the cores and the priority of the thread that starts it. The one that meets a
/// failure may be bound to one core or give way to all others, so this thread does it instead.
struct Restarter(mpsc::Sender<()>);

impl Restarter {
    fn start(mut command: Command) -> std::io::Result<Restarter> {
        let (ask, asked) = mpsc::channel();
        let thread = std::thread::Builder::new().name("restarter".into());
        thread.stack_size(SMALL_STACK_BYTES).spawn(move || {
            if asked.recv().is_ok() {
                let error = start_again(&mut command);
                exit_with(format_args!("cannot restart by itself ({error}); start this node again"))
            }
        })?;
        Ok(Restarter(ask))
    }

    fn restart(&self) -> ! {
        self.0.send(()).expect("its thread waits for this");
        loop {
            std::thread::park();
        }
    }
}

/// Replaces this process, unless it is told to stop before or meanwhile.
fn start_again(command: &mut Command) -> std::io::Error {
    // A handler that ran after the check below would note the signal for nobody.
    for signal in SIGNALS_TO_STOP {
        // SAFETY: the default action has no preconditions.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    // Only an ignored signal stays harmless until the new program has its handlers.
    // SAFETY: ignoring a signal has no preconditions.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
    logging::finish();
    if IS_TOLD_TO_STOP.load(Ordering::SeqCst) {
        tracing::info!("stopped; the next start goes on from here");
        exit_now(0);
    }
    match onetrip_transport::pass_on_pipes(command) {
        Ok(_kept_open) => command.exec(),
        Err(error) => error,
    }
}

fn exit_with(why: impl Display) -> ! {
    tracing::error!("stopping: {why}");
    exit_now(1)
}

/// Skips the C++ destructors, which would pull the store from under threads that still use it.
pub fn exit_now(code: i32) -> ! {
    logging::finish();
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(code) }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    const IS_INNER: &str = "ONETRIP_TEST_RESTARTS";

    fn run_in_a_second_process(test: &str) -> std::process::Output {
        let mut inner = Command::new(std::env::current_exe().unwrap());
        inner.arg(test).env(IS_INNER, "1").output().unwrap()
    }

    #[test]
    fn a_restart_keeps_the_cores_and_the_priority_of_the_process() {
        let mut report = Command::new("sh");
        report.args(["-c", "echo with $(nproc) cores at $(nice)"]);
        if std::env::var_os(IS_INNER).is_some() {
            let restarter = Restarter::start(report).unwrap();
            let (thread, core) = (nix::unistd::gettid(), onetrip_pacing::allowed_cores()[0]);
            let confine = format!("taskset -pc {core} {thread} && renice 19 {thread}");
            assert!(Command::new("sh").args(["-c", &confine]).status().unwrap().success());
            restarter.restart();
        }
        let after = run_in_a_second_process("a_restart_keeps_the_cores");
        assert!(after.stdout.ends_with(&report.output().unwrap().stdout), "{after:?}");
    }

    /// The test runs itself in a second process, which gets the signal just before it is replaced.
    #[test]
    fn a_signal_at_the_last_moment_of_a_restart_ends_the_process() {
        if std::env::var_os(IS_INNER).is_some() {
            note_signals_to_stop().unwrap();
            let mut command = Command::new("true");
            // SAFETY: `raise` has no preconditions.
            unsafe {
                command.pre_exec(|| {
                    libc::raise(libc::SIGTERM);
                    Ok(())
                })
            };
            panic!("{}", start_again(&mut command));
        }
        let ended = run_in_a_second_process("at_the_last_moment_of_a_restart");
        assert_eq!(ended.status.signal(), Some(libc::SIGTERM));
    }
}
