//! Makes requests that are short to send but costly to run wait their turn, so that they hold up neither
//! other requests nor the thread's heartbeats. They are long scripts, and reads of long values.

use super::Leader;
use super::parked::Blocker;
use crate::ids::Now;
use crate::replica::{Context, Core};

pub const LONG_READ_BYTES: usize = 16 << 10;
/// The pace of one shard's long reads, and how far they may run ahead of it: 8 MB.
const READ_BYTES_PER_US: usize = 256;
const READ_BURST_US: u64 = 32_000;
const TURNS_PER_FLUSH: usize = 256;
const POLL_US: u64 = 1_000;

/// How far one run of a request may hold up the thread.
#[derive(Clone, Copy, PartialEq)]
pub enum Licence {
    Plain,
    ReadDisk,
    /// And read the disk. The reply may then depend on time, so it must never need a replay.
    RunLong,
}

#[derive(Default)]
pub struct Turns {
    /// When the long reads so far would have ended, at their pace.
    reads_end_us: u64,
    /// When to look again whether those that wait may run.
    pub due_us: Option<u64>,
}

impl Turns {
    pub fn allows_reads(&self, now: Now) -> bool {
        self.reads_end_us <= now.mono_us + READ_BURST_US
    }

    pub fn note_read(&mut self, bytes: usize, now: Now) {
        if bytes > LONG_READ_BYTES {
            self.reads_end_us = self.reads_end_us.max(now.mono_us) + (bytes / READ_BYTES_PER_US) as u64;
        }
    }
}

impl Leader {
    pub(super) fn give_turns(&mut self, core: &mut Core, cx: &mut Context) {
        for _ in 0..TURNS_PER_FLUSH {
            let waits = |turn| self.parked.waits_for(&turn);
            let (turn, licence) = if waits(Blocker::LongScript) && cx.executor.has_time_for_long() {
                (Blocker::LongScript, Licence::RunLong)
            } else if waits(Blocker::BriefScript) && cx.executor.has_time_for_brief() {
                (Blocker::BriefScript, Licence::Plain)
            } else if waits(Blocker::Reads) && self.turns.allows_reads(cx.now) {
                (Blocker::Reads, Licence::Plain)
            } else {
                break;
            };
            let work = self.parked.take_oldest(&turn).expect("it is waiting");
            self.attempt(core, cx, work, licence);
        }
        self.turns.due_us = self.parked.waits_for_a_turn().then_some(cx.now.mono_us + POLL_US);
    }
}
