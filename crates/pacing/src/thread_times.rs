//! How long the calling thread has run, and how long it has waited for a core.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nix::time::ClockId;
use nix::unistd::{Pid, gettid};
use parking_lot::Mutex;

#[derive(Clone, Copy, Default)]
pub struct ThreadTimes {
    pub ran: Duration,
    /// Ready to run, but not running. In a virtual machine that includes the time that an idle core
    /// takes to wake.
    pub waited: Duration,
}

impl ThreadTimes {
    pub fn since(self, earlier: ThreadTimes) -> ThreadTimes {
        ThreadTimes {
            ran: self.ran - earlier.ran,
            waited: self.waited.saturating_sub(earlier.waited),
        }
    }
}

/// It must be made and read on one thread.
pub struct ThreadClock {
    schedstat: Option<File>,
}

impl ThreadClock {
    pub fn of_this_thread() -> ThreadClock {
        ThreadClock { schedstat: File::open("/proc/thread-self/schedstat").ok() }
    }

    /// Where the kernel does not count waits, they are zero.
    pub fn read(&self) -> ThreadTimes {
        ThreadTimes { ran: thread_cpu_time(), waited: self.waited().unwrap_or_default() }
    }

    fn waited(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..length])
            .ok()?
            .split(' ')
            .nth(1)?
            .parse()
            .ok()
            .map(Duration::from_nanos)
    }
}

/// Lets any thread look at the one that made it.
#[derive(Clone, Copy)]
pub struct ThreadProbe {
    id: Pid,
    clock: ClockId,
}

impl ThreadProbe {
    pub fn of_this_thread() -> ThreadProbe {
        ThreadProbe { id: gettid(), clock: clock_of_this_thread() }
    }

    /// Its processor time.
    pub fn ran(self) -> Duration {
        read_clock(self.clock)
    }

    /// Whether it has a core, or waits only for one. False where the kernel does not tell.
    pub fn is_runnable(self) -> bool {
        let status = std::fs::read_to_string(format!("/proc/self/task/{}/stat", self.id));
        status.is_ok_and(|it| it.rsplit_once(") ").is_some_and(|it| it.1.starts_with('R')))
    }
}

fn clock_of_this_thread() -> ClockId {
    let mut clock = 0;
    // SAFETY: the thread exists, and the call writes only that integer.
    assert_eq!(unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) }, 0);
    ClockId::from_raw(clock)
}

/// The processor time that this process has used.
pub fn cpu_time() -> Duration {
    read_clock(ClockId::CLOCK_PROCESS_CPUTIME_ID)
}

/// The clocks of the threads that get little of a core which another thread wants.
static YIELDING: Mutex<Vec<ClockId>> = Mutex::new(Vec::new());

/// Says that the calling thread has a low priority, and lasts as long as the process.
pub fn note_yielding_thread() {
    let (clock, mut clocks) = (clock_of_this_thread(), YIELDING.lock());
    if !clocks.contains(&clock) {
        clocks.push(clock);
    }
}

/// The part of [`cpu_time`] that such threads have used. Requests could have had it.
pub fn yielding_cpu_time() -> Duration {
    YIELDING.lock().iter().copied().map(read_clock).sum()
}

/// The processor time that the calling thread has used.
pub fn thread_cpu_time() -> Duration {
    read_clock(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

fn read_clock(clock: ClockId) -> Duration {
    clock.now().map(Duration::from).unwrap_or_default()
}
