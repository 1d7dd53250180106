//! Child processes that never outlive the lab, and the few other things that need system calls.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

/// Finds `onetrip` or `onetrip-lab` beside this program, or one folder up from a test in `deps/`.
pub fn binary(name: &str) -> Result<PathBuf> {
    let this = std::env::current_exe()?;
    this.ancestors()
        .skip(1)
        .take(2)
        .map(|dir| dir.join(name))
        .find(|path| path.is_file())
        .with_context(|| {
            format!("there is no `{name}` beside {}; run `cargo build --release`", this.display())
        })
}

/// The absolute path of a program that the user has named.
pub fn program_at(path: &str) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    anyhow::ensure!(path.is_file(), "there is no program at {}", path.display());
    Ok(path)
}

/// Starts a child that the kernel kills when this process ends, however it ends. The child has its
/// own process group, so that Ctrl-C reaches only the lab, which then stops things in order.
pub fn spawn_tied(mut command: Command) -> io::Result<Child> {
    type Job = (Command, mpsc::Sender<io::Result<Child>>);
    // The kernel ties a child to the thread that forked it, so one immortal thread forks them all.
    static SPAWNER: LazyLock<mpsc::SyncSender<Job>> = LazyLock::new(|| {
        let (jobs, inbox) = mpsc::sync_channel::<Job>(0);
        std::thread::spawn(move || {
            inbox.iter().for_each(|(mut command, done)| _ = done.send(command.spawn()))
        });
        jobs
    });
    let parent = std::process::id() as libc::pid_t;
    let tie = move || {
        // SAFETY: both calls take only integers.
        let tied = unsafe {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) == 0 && libc::getppid() == parent
        };
        if tied { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: `tie` neither allocates nor locks.
    unsafe { command.process_group(0).pre_exec(tie) };
    let (done, result) = mpsc::channel();
    SPAWNER.send((command, done)).expect("the spawner never ends");
    result.recv().expect("the spawner always answers")
}

/// Signals a child that has not been reaped, whose id therefore cannot have been reused.
pub fn signal(child: &mut Child, signal: libc::c_int) {
    if matches!(child.try_wait(), Ok(None)) {
        // SAFETY: takes only integers.
        unsafe { libc::kill(child.id() as libc::pid_t, signal) };
    }
}

/// Whether a child that has not been reaped has been killed, or has begun to exit.
pub(crate) fn is_dying(pid: u32) -> bool {
    /// The kernel's `PF_EXITING` and `PF_SIGNALED`.
    const ENDING: u64 = 0x4 | 0x400;
    let read = |name| std::fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default();
    // A signal is pending before it sets a flag, so the flags are read last.
    let is_killed = read("status").lines().any(|line| {
        let mask = line.strip_prefix("SigPnd:").or(line.strip_prefix("ShdPnd:"));
        let mask = mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
        mask.is_some_and(|mask| mask & 1 << (libc::SIGKILL - 1) != 0)
    });
    let flags = |stat: &str| stat.rsplit_once(") ")?.1.split(' ').nth(6)?.parse::<u64>().ok();
    is_killed || flags(&read("stat")).is_some_and(|flags| flags & ENDING != 0)
}

/// Polls `check` until it yields something or `timeout` has passed.
pub fn wait_for<T>(
    timeout: Duration,
    mut check: impl FnMut() -> Result<Option<T>>,
) -> Result<Option<T>> {
    let start = Instant::now();
    loop {
        let found = check()?;
        if found.is_some() || start.elapsed() >= timeout {
            return Ok(found);
        }
        std::thread::sleep(
            (start.elapsed() / 10).clamp(Duration::from_millis(1), Duration::from_millis(100)),
        );
    }
}

static INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// From now on SIGINT, SIGTERM and SIGHUP only make `interrupted` true.
pub fn catch_interrupts() {
    extern "C" fn note(_: libc::c_int) {
        INTERRUPTED.store(true, Ordering::Relaxed);
    }
    for signal in [libc::SIGINT, libc::SIGTERM, libc::SIGHUP] {
        // SAFETY: the handler only stores to an atomic.
        unsafe {
            let before = libc::signal(signal, note as *const () as libc::sighandler_t);
            if signal == libc::SIGHUP && before == libc::SIG_IGN {
                libc::signal(signal, libc::SIG_IGN); // Started under nohup.
            }
        }
    }
}

pub fn interrupted() -> bool {
    INTERRUPTED.load(Ordering::Relaxed)
}

/// Raises the soft limit on open files to the hard one, for this process and its children.
pub fn raise_file_limit() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `limit` outlives both calls.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 {
            limit.rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
        }
    }
    // Growing the descriptor table stops a threaded process for milliseconds, so grow it now.
    // SAFETY: the copy is a new descriptor, which only we know of.
    unsafe {
        libc::close(libc::fcntl(
            2,
            libc::F_DUPFD_CLOEXEC,
            limit.rlim_cur.clamp(1, 16_384) as libc::c_int - 1,
        ))
    };
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The cores that this process may use, and so that an experiment may share out.
pub(crate) fn cores_to_share() -> Vec<usize> {
    // SAFETY: all zeros is the empty set, the call gets its true size, and each index is within it.
    unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        libc::sched_getaffinity(libc::getpid(), size_of_val(&set), &mut set);
        (0..libc::CPU_SETSIZE as usize).filter(|&core| libc::CPU_ISSET(core, &set)).collect()
    }
}

/// `cores` must be from [`cores_to_share`].
fn confine_thread(thread: libc::pid_t, cores: &[usize]) -> std::io::Result<()> {
    // SAFETY: as above; an index beyond the set would panic.
    let result = unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        cores.iter().for_each(|&core| libc::CPU_SET(core, &mut set));
        libc::sched_setaffinity(thread, size_of_val(&set), &set)
    };
    if result == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) }
}

/// Keeps every thread of a process, and so all that they start, to these cores.
pub(crate) fn confine(pid: u32, cores: &[usize]) -> Result<()> {
    for task in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread = task?.file_name().to_string_lossy().parse()?;
        // A thread may have ended since it was listed.
        if let Err(error) = confine_thread(thread, cores)
            && error.raw_os_error() != Some(libc::ESRCH)
        {
            return Err(error)
                .with_context(|| format!("cannot confine process {pid} to cores {cores:?}"));
        }
    }
    Ok(())
}
