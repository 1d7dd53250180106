//! The clocks that safety may rest on.
//!
//! An `Instant` stands still while the machine is suspended, and a time daemon may slew it
//! by a tenth, so it is only fit for timers and statistics. Whatever must end in time, such as a
//! deadline or a lease, goes by [`Uptime`], which counts all sleep. Whatever must last, such as a
//! token or the wait for another's lease, goes by [`time_awake`], which counts none. The length of
//! a sleep comes from a hardware clock or from a peer, so it may be too long.

use std::ops::{Add, Sub};
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

/// Two clocks cannot be read at once, so a smaller change of their difference is no suspend.
const JITTER_NS: i64 = 1_000_000;

/// How far `CLOCK_BOOTTIME` is ahead of `CLOCK_MONOTONIC`. A daemon slews both alike.
static SUSPENDED_NS: AtomicI64 = AtomicI64::new(i64::MIN);
/// The [`time_awake`] at which that last rose.
static WOKEN_NS: AtomicI64 = AtomicI64::new(0);
/// What [`Uptime::catch_up`] has added.
static FROZEN_NS: AtomicI64 = AtomicI64::new(0);

/// A time on a clock that never goes back, is not slewed, and counts the machine's sleep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Uptime {
    ns: i64,
}

/// For how long the machine has run, without its sleep.
pub fn time_awake() -> Duration {
    Duration::from_nanos(read_ns(ClockId::CLOCK_MONOTONIC_RAW) as u64)
}

fn read_ns(clock: ClockId) -> i64 {
    let time = clock_gettime(clock).expect("Linux has this clock");
    time.tv_sec() * 1_000_000_000 + time.tv_nsec()
}

fn suspended_ns() -> i64 {
    // In this order, a thread that is held up between the two finds too little, and never too much.
    let ahead_ns = read_ns(ClockId::CLOCK_BOOTTIME) - read_ns(ClockId::CLOCK_MONOTONIC);
    if ahead_ns - JITTER_NS > SUSPENDED_NS.load(SeqCst) {
        WOKEN_NS.fetch_max(nanos(time_awake()), SeqCst);
        SUSPENDED_NS.fetch_max(ahead_ns, SeqCst);
    }
    SUSPENDED_NS.load(SeqCst)
}

fn nanos(duration: Duration) -> i64 {
    duration.as_nanos().try_into().unwrap_or(i64::MAX)
}

impl Uptime {
    /// The present.
    pub fn now() -> Uptime {
        Uptime::with_time_awake().0
    }

    /// The present, or else the time before a suspend that no thread has noticed yet. That takes a
    /// third as long, and will do for input which had arrived by the last [`Uptime::now`].
    pub fn now_unless_suspended() -> Uptime {
        Uptime { ns: SUSPENDED_NS.load(SeqCst) + FROZEN_NS.load(SeqCst) } + time_awake()
    }

    /// The present, and [`time_awake`] at the very same moment.
    pub fn with_time_awake() -> (Uptime, Duration) {
        let awake = time_awake();
        (Uptime { ns: suspended_ns() + FROZEN_NS.load(SeqCst) } + awake, awake)
    }

    /// The earliest that this clock can have shown when [`time_awake`] showed `awake`.
    pub fn earliest_at(awake: Duration) -> Uptime {
        let suspended_ns = suspended_ns();
        // Otherwise any of the machine's sleep may have come later.
        let is_after_sleep = nanos(awake) > WOKEN_NS.load(SeqCst);
        let slept_ns = if is_after_sleep { suspended_ns } else { suspended_ns.min(0) };
        Uptime { ns: slept_ns + FROZEN_NS.load(SeqCst) } + awake
    }

    /// Sets the whole process's clock forward to this time, if it is behind. No clock of a machine
    /// counts a freeze, so it must learn of one from its peers.
    pub fn catch_up(self) {
        FROZEN_NS.fetch_max(self.ns - nanos(time_awake()) - suspended_ns(), SeqCst);
    }

    /// The time since then, or zero if it is still to come.
    pub fn elapsed(self) -> Duration {
        Uptime::now() - self
    }
}

impl Add<Duration> for Uptime {
    type Output = Uptime;

    fn add(self, duration: Duration) -> Uptime {
        Uptime { ns: self.ns.saturating_add(nanos(duration)) }
    }
}

impl Sub<Duration> for Uptime {
    type Output = Uptime;

    fn sub(self, duration: Duration) -> Uptime {
        Uptime { ns: self.ns.saturating_sub(nanos(duration)) }
    }
}

impl Sub for Uptime {
    type Output = Duration;

    /// Zero if `earlier` is later.
    fn sub(self, earlier: Uptime) -> Duration {
        Duration::from_nanos(self.ns.saturating_sub(earlier.ns).max(0) as u64)
    }
}
