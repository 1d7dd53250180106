//! Which of the machine's cores a thread runs on.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::marker::PhantomData;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// With fewer cores than this, threads must share them anyway, and the kernel does that best.
const ENOUGH_CORES: usize = 12;

static MAY_CLAIM: AtomicBool = AtomicBool::new(false);
static SUSPENDED: AtomicBool = AtomicBool::new(false);

/// Until this is called, no [`Claim`] is given: a program that only uses our client keeps its cores.
pub fn allow_claims() {
    MAY_CLAIM.store(allowed_cores().len() >= ENOUGH_CORES, Relaxed);
}

pub fn suspend_claims(suspend: bool) {
    SUSPENDED.store(suspend, Relaxed);
}

pub fn are_claims_welcome() -> bool {
    MAY_CLAIM.load(Relaxed) && !SUSPENDED.load(Relaxed)
}

/// While this lasts, the thread that took it runs on one core, which no other claim has.
///
/// It is a name that only one socket on the machine can hold. So nodes that share a machine keep off each
/// other's cores, and one that dies frees its own.
pub struct Claim {
    name: UnixDatagram,
    _of_this_thread: PhantomData<*const ()>,
}

impl Claim {
    /// Of the present core if that is free, and otherwise of any. A long job takes one too, or it might
    /// land on the core of a thread that cannot step aside.
    pub fn take() -> Option<Claim> {
        let name = are_claims_welcome().then(move_to_free_core)??;
        Some(Claim { name, _of_this_thread: PhantomData })
    }

    /// For one of another core. If there is none, the thread runs anywhere again.
    pub fn exchange(mut self) -> Option<Claim> {
        self.name = move_to_free_core()?;
        Some(self)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        run_anywhere();
    }
}

fn move_to_free_core() -> Option<UnixDatagram> {
    // SAFETY: it has no preconditions.
    let present = unsafe { libc::sched_getcpu() } as usize;
    let (mut cores, shuffle) = (allowed_cores(), RandomState::new());
    cores.sort_by_cached_key(|&core| (core != present, shuffle.hash_one(core)));
    let socket_for =
        |core| UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("onetrip-core-{core}"))?);
    cores.into_iter().find_map(|core| socket_for(core).ok().filter(|_| run_on(&[core])))
}

/// A new thread is confined as the one that started it was. If that may have a claim, it must call this.
pub fn run_anywhere() {
    if MAY_CLAIM.load(Relaxed) {
        run_on(&allowed_cores());
    }
}

/// Keeps this thread, and those that it starts, off a core that serves most of the machine's interrupts,
/// as one does for a disk with a single queue. The kernel may take that core for idle. But a thread runs
/// at a fraction of its speed there, and its page faults hold up every fsync. Returns the core.
pub fn leave_core_to_interrupts() -> Option<usize> {
    static CORE: LazyLock<Option<usize>> =
        LazyLock::new(|| most_interrupted(&std::fs::read_to_string("/proc/interrupts").ok()?));
    let (mut cores, core) = (allowed_cores(), (*CORE)?);
    cores.remove(cores.iter().position(|&allowed| allowed == core)?);
    (cores.len() >= ENOUGH_CORES && run_on(&cores)).then_some(core)
}

/// The core with more than half of the devices' interrupts. Theirs are the rows that have a number.
fn most_interrupted(table: &str) -> Option<usize> {
    let mut rows = table.lines().map(str::split_whitespace);
    let mut cores: Vec<(&str, u64)> = rows.next()?.map(|name| (name, 0)).collect();
    for mut row in rows {
        if row.next()?.starts_with(|first: char| first.is_ascii_digit()) {
            cores.iter_mut().zip(row).for_each(|((_, sum), count)| *sum += count.parse().unwrap_or(0));
        }
    }
    let all: u64 = cores.iter().map(|(_, sum)| sum).sum();
    cores.iter().find(|(_, sum)| *sum > all / 2)?.0.strip_prefix("CPU")?.parse().ok()
}

/// The cores that the process may use. They are its first thread's, which never takes a claim.
pub fn allowed_cores() -> Vec<usize> {
    // SAFETY: all zeros is the empty set, the call gets its true size, and each index is within it.
    unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        libc::sched_getaffinity(libc::getpid(), size_of_val(&set), &mut set);
        (0..libc::CPU_SETSIZE as usize).filter(|&core| libc::CPU_ISSET(core, &set)).collect()
    }
}

/// Confines the calling thread, and moves it at once if need be.
fn run_on(cores: &[usize]) -> bool {
    confine_thread(0, cores).is_ok()
}

/// `cores` must be from [`allowed_cores`].
pub fn confine_thread(thread: libc::pid_t, cores: &[usize]) -> io::Result<()> {
    // SAFETY: as in `allowed_cores`; an index beyond the set would panic.
    let result = unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        cores.iter().for_each(|&core| libc::CPU_SET(core, &mut set));
        libc::sched_setaffinity(thread, size_of_val(&set), &set)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_core_that_takes_most_device_interrupts_is_avoided() {
        let table = |disk| {
            format!("  CPU0 CPU2 CPU5\n 9: 40 0 0 net\n36: {disk} disk\nLOC: 9000 0 0 timer\nERR: 0\n")
        };
        assert_eq!(most_interrupted(&table("0 0 500")), Some(5));
        assert_eq!(most_interrupted(&table("200 200 200")), None);
        assert_eq!(most_interrupted(""), None);
    }
}
