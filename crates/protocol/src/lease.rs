//! Linearizable reads in a tag's home region, with no wide-area trip.
//!
//! A *holder* is a voter that may have a read lease on its shard. A tag's *readers* are the holders
//! that may answer reads of it: the one in its home region, or all of them for a global tag. Every
//! rule serves one invariant: **nothing that depends on a write is shown to anybody until each of
//! its readers has the write's log entry or its witness record.**
//!
//! - The ordered path: an entry counts as committed only once every holder has it
//!   (`replica/raft/holders.rs`, and `client/completing.rs` for a client's own count).
//! - The fast path: a write's quorum includes its readers (`replica/leader/shard/readers.rs`).
//! - The leader names the holders in its log, grants their leases, and stops waiting for a holder
//!   whose lease has surely ended (`replica/leader/leases.rs`).
//! - A holder answers from the end of its own log, unless it knows of a write on those keys that
//!   may not be complete (`replica/local_reads/`).
//! - A client tries its region's holder first, and then the leader (`transaction/local_reads.rs`).
//!
//! A shard with no holders pays for none of this. This module has what those parts share.

use std::ops::Range;

use bytes::Bytes;
use onetrip_commands::Command;
use onetrip_commands::transaction::Step;
use serde::{Deserialize, Serialize};

use crate::deadline::TermTime;
use crate::ids::{Index, Now, OwnWrite, Term};
use crate::node::BootId;
use crate::sabotage::{Break, broken};

/// A lease lasts for this long from when it was asked for, since the grant may be of any age.
const LEASE_US: u64 = 800_000;
/// A holder asks this often.
pub(crate) const RENEW_EVERY_US: u64 = 200_000;
/// A leader waits for a holder for this long after its last request. The excess over [`LEASE_US`]
/// allows each of the two clocks to be a tenth off in speed.
pub const HONOURED_US: u64 = 1_000_000;
/// No lease is granted while a write has waited for longer than this to be committed.
pub(crate) const LONGEST_LAG_US: u64 = 600_000;
/// So a holder may go on reading for this long without a write that the leader has run.
pub(crate) const LONGEST_UNSEEN_US: u64 = LONGEST_LAG_US + HONOURED_US;
/// With a shorter timeout, too little of it would be left before [`unseen_until`].
pub const LEAST_REQUEST_TIMEOUT_US: u64 = 3_000_000;
/// The longest that a holder keeps a read waiting for a write or for its disk.
pub(crate) const LONGEST_WAIT_US: u64 = 250_000;

/// Whether every holder reads the tag, so that its writes wait for them all.
pub(crate) fn is_global(tag: &[u8]) -> bool {
    tag.starts_with(b"global:")
}

/// The command's tag, if it is of the kind that a holder answers: a read of one tag's keys.
pub(crate) fn tag_read_by(command: &Command) -> Option<&[u8]> {
    let tag = command.keys.first().filter(|_| command.read_only)?.tag();
    let is_of_tag = command.keys.iter().all(|key| key.user_name().is_some() && key.tag() == tag);
    (is_of_tag && !Step::is_step(command)).then_some(tag)
}

/// Until when a holder may answer without a write that runs `now`. A read after the write's
/// [deadline](crate::deadline) must tell its fate, so a write with an earlier one may not run.
pub(crate) fn unseen_until(now: TermTime) -> TermTime {
    TermTime { ms: now.ms + LONGEST_UNSEEN_US / 1000, ..now }
}

/// One process's clocks at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockReading {
    /// Names the process, since the monotonic clock starts again with each.
    pub boot: BootId,
    /// Its monotonic clock.
    pub mono_us: u64,
    /// Its cluster time, or zero if it knows none.
    pub date_ms: u64,
}

impl ClockReading {
    pub(crate) fn new(boot: BootId, now: Now) -> ClockReading {
        ClockReading { boot, mono_us: now.mono_us, date_ms: now.wall_ms }
    }

    /// Whether a lease that was asked for after this reading is still running at the `later` one.
    /// The monotonic clock stands still while a machine is suspended, so the date counts too.
    pub(crate) fn lease_runs_at(self, later: ClockReading) -> bool {
        let by_date = later.date_ms > 0 && later.date_ms.abs_diff(self.date_ms) < LEASE_US / 1000;
        let runs = self.boot == later.boot
            && later.mono_us < self.mono_us.saturating_add(LEASE_US)
            && (by_date || broken(Break::LeaseIgnoresSuspend));
        runs || broken(Break::LeaseNeverEnds)
    }
}

/// What the clocks showed before a lease was asked for. The grant brings it back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseStart {
    /// The holder's own.
    pub own: ClockReading,
    /// Those of another node in its region, under [`LocalReads::TwoClocks`].
    pub neighbour: Option<ClockReading>,
}

/// What a holder says to the leader and to its neighbour, and what they answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LeaseMessage {
    /// Asks the leader for a lease.
    Ask(LeaseStart),
    /// The lease. A refusal is silence.
    Grant {
        /// As in the request.
        start: LeaseStart,
        /// The lease ends when the holder leaves this term.
        term: Term,
        /// The holder must have committed this entry. Earlier writes may not have waited for it.
        index: Index,
    },
    /// Asks a node for its clocks. It needs no replica of the shard.
    AskTime {
        /// The run of the replica that asks.
        boot: BootId,
        /// Counts that run's questions.
        number: u64,
    },
    /// The answer to `AskTime`.
    Time {
        /// As in the question.
        boot: BootId,
        /// As in the question.
        number: u64,
        /// The clocks, as read after the question had come.
        reading: ClockReading,
    },
}

/// A holder's answer to some reads of one tag.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LocalAnswer {
    /// The final replies to the first so many.
    Replies(Vec<Bytes>),
    /// Only the leader can answer the first.
    AskLeader,
    /// The replica can answer no reads at present.
    NoLease,
}

/// A client's word to its region's holder that a write is complete, so that reads may show it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CompleteWrite {
    /// Which write.
    pub id: OwnWrite,
    /// The term in which it ran and completed.
    pub term: Term,
    /// Its entry.
    pub index: Index,
    /// Its bytes among that entry's effects.
    pub effects: Range<u32>,
}
