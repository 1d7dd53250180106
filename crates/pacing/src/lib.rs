//! How the threads on a write's path (network, shards, log) share the processor.
//!
//! Each works in slots, so that many requests share a wake-up and its system calls. Long slots save
//! processor time and short ones save latency. Which matters more depends on the load, so all slots
//! stretch together as it rises. `journal/cpu.md` has the measurements.
//!
//! On a large machine each busy thread also keeps to a core of its own: see [`Seat`].

mod cores;
mod crew;
mod foreman;
mod load;
mod machine;
mod seat;

pub use self::cores::{
    Claim, allow_claims, allowed_cores, confine_thread, leave_core_to_interrupts, run_anywhere,
};
pub use self::crew::{Crew, Desk, Visit};
pub use self::load::{
    count_link_write, count_stored, follow_load, link_rest, network_slot, rest_links_for, slack_gap, slot,
};
pub use self::machine::cpu_time;
pub use self::seat::Seat;

/// Tells the kernel that no client waits for the calling thread. On a full core it then gets a fifth less for
/// each step than a thread on a write's path does. That must be enough to keep up, for it cannot be undone.
pub fn give_way(steps: libc::c_int) {
    // SAFETY: they take only integers.
    unsafe {
        let usual = libc::getpriority(libc::PRIO_PROCESS, libc::getpid() as libc::id_t);
        libc::setpriority(libc::PRIO_PROCESS, libc::gettid() as libc::id_t, usual + steps);
    }
}

/// Tells the kernel that the calling thread runs in short bursts. On waking, it then goes ahead of a
/// thread that is in the middle of a long job, such as a flush. Its share of the processor stays the
/// same, so this needs no privilege. Linux before 6.12 ignores it.
pub fn prefer_short_turns() {
    #[cfg(target_os = "linux")]
    {
        const TURN_NS: u64 = 500_000;
        let size = size_of::<libc::sched_attr>();
        // SAFETY: all zeros is a valid `sched_attr`, and both calls get its address and true size.
        unsafe {
            let mut attributes: libc::sched_attr = std::mem::zeroed();
            let known = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0;
            if known && attributes.sched_policy == libc::SCHED_OTHER as u32 {
                attributes.sched_runtime = TURN_NS;
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
            }
        }
    }
}
