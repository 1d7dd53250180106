//! Keeps a write from taking effect after its caller has stopped waiting for it.
//!
//! A write can be held up for any length of time, in a node that is paused or cut off, in a socket
//! or in a witness. If it then ran, it would overwrite whatever its caller had done since. So each
//! write has a deadline, and four rules keep it.
//!
//! 1. **The leader runs no write after its [`Deadline`].** That is a time on the leader's own
//!    monotonic clock. The client works it out from a reading of that clock which was on its way to
//!    the client for a while, so it errs early (`remote_clock`). No wall clock can put it off.
//! 2. **A new leader replays no write that its log rules out** ([`Replayable`]). It cannot go by
//!    the time, since a write that completed must be replayed however late. So each leader logs a
//!    *cutoff* a little ahead of its clock, and lets no write with an earlier deadline take the
//!    fast path from then on. Such a write is either in the log before the cutoff, or has not
//!    completed.
//! 3. **No reply rests on a write's absence until that write is ruled out.** Every entry has a
//!    cutoff at or before it that lies beyond the time at which it was logged. A fast read needs
//!    one that is committed. A fast write needs none, since its witnesses keep its rivals out.
//! 4. **The same goes for a lock, while its values may be used.** A write that meets a lock
//!    in a replay comes after that transaction, which another shard may decide at any moment. So
//!    an attempt states its [life](onetrip_commands::transaction::AttemptId::life_ms), at whose end
//!    its decision is overdue, and its locks have a cutoff beyond that end.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{Now, RequestId, SessionId, Term};
use crate::sabotage::{Break, broken};
use crate::seq_set::SeqSet;

/// Why a write was refused.
pub const REFUSAL: &str = "the write could not be run in time; see request_timeout_ms";

/// In place of a time on the own monotonic clock, for a request that may take as long as it likes.
pub const NEVER_US: u64 = u64::MAX;

/// Whether a write with this deadline may still take effect, so that its caller must not be told
/// `UNKNOWN` yet. That is so after the timeout has been lowered.
pub(crate) fn is_ahead(deadline_us: u64, now: Now) -> bool {
    (now.mono_us + 1..NEVER_US).contains(&deadline_us)
}

/// A time on the clock of one term's leaders. A handoff passes that clock on, and never sets it
/// back. Times of different terms cannot be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermTime {
    /// Whose clock it is.
    pub term: Term,
    /// What it shows.
    pub ms: u64,
}

impl TermTime {
    /// Whether it is known to lie at or before `other`.
    pub fn is_reached_by(self, other: TermTime) -> bool {
        self.term == other.term && self.ms <= other.ms
    }
}

/// Until when a write may run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deadline {
    /// It does no harm when it is late, or Onetrip 0.1.0 has recorded it.
    #[default]
    None,
    /// The first that its client has set in that term. Invariant: a write completes by the fast
    /// path only if its leader and its witnesses all have this one.
    First(TermTime),
    /// Its client had misjudged the leader's clock, and has set a later one.
    Extended(TermTime),
    /// Its client has given it up, and wants only to have that logged.
    Passed,
}

impl Deadline {
    /// Whether a write with this deadline may be recorded in `term`, and complete by the fast path.
    pub fn allows_fast_path(self, term: Term) -> bool {
        match self {
            Deadline::None => true,
            Deadline::First(at) => at.term == term || broken(Break::RecordAnyDeadline),
            Deadline::Extended(_) => broken(Break::ExtendedDeadlineIsFast),
            Deadline::Passed => false,
        }
    }

    /// Whether a leader must refuse it at this time. It cannot judge one of another term.
    pub fn is_overdue(self, now: TermTime) -> bool {
        let is_overdue = match self {
            Deadline::None => false,
            Deadline::First(at) | Deadline::Extended(at) => at.term != now.term || at.ms <= now.ms,
            Deadline::Passed => true,
        };
        is_overdue && !broken(Break::OverdueWriteRuns)
    }
}

/// What the log says of the writes that a new leader may find in the witnesses. Invariant: it
/// allows every write that has completed and is not in the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Replayable {
    /// No write whose deadline this has reached takes the fast path after the entry that set it.
    pub cutoff: TermTime,
    /// What a leader that has yet to log its barrier has left to replay. It serves all other keys
    /// meanwhile, so its successor must add nothing, though it may hear from other witnesses.
    pub backlog: Option<RequestSet>,
}

impl Replayable {
    /// Whether the cutoff has reached this deadline.
    pub fn cuts_off(&self, deadline: Deadline) -> bool {
        matches!(deadline, Deadline::First(at) if at.is_reached_by(self.cutoff))
    }

    /// Whether no earlier recovery has done without this write.
    pub fn may_be_in_backlog(&self, id: RequestId) -> bool {
        self.backlog.as_ref().is_none_or(|backlog| backlog.contains(id))
    }
}

/// A set of writes, whose size follows the gaps in their numbers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestSet(BTreeMap<SessionId, SeqSet>);

impl RequestSet {
    fn contains(&self, id: RequestId) -> bool {
        self.0.get(&id.session).is_some_and(|seqs| seqs.contains(id.seq))
    }

    pub(crate) fn remove(&mut self, id: RequestId) {
        self.0.get_mut(&id.session).into_iter().for_each(|seqs| seqs.remove(id.seq));
    }
}

impl FromIterator<RequestId> for RequestSet {
    fn from_iter<I: IntoIterator<Item = RequestId>>(ids: I) -> RequestSet {
        let mut set = RequestSet::default();
        ids.into_iter().for_each(|id| set.0.entry(id.session).or_default().insert(id.seq));
        set
    }
}
