//! How a request ends, as its caller sees it.

use bytes::Bytes;
use onetrip_commands::{Reply, late};
use serde::{Deserialize, Serialize};

use crate::deadline;
use crate::sabotage::{Break, broken};
use crate::spare::{NO_ROOM_FOR_A_JOB, NONE_TO_SPARE};

/// Why a leader has logged a refusal in place of a read's reply.
pub const TOO_MANY_LONG_READS: &str = "too many long reads of one tag are pipelined";

/// A reply that is final.
#[derive(Clone, Debug, PartialEq)]
pub struct Completion {
    /// An encoded `Reply`.
    pub reply: Bytes,
    /// What made it final.
    pub path: Path,
}

impl Completion {
    /// What the caller gets. A leader that refuses a request through its log says so in the reply.
    pub(crate) fn into_result(self) -> Result<Completion, Failure> {
        let is_refusal = |why: &str| {
            self.reply.ends_with(why.as_bytes())
                && self.reply == Reply::error(format!("TRYAGAIN {why}")).encode()
        };
        match [
            deadline::REFUSAL,
            late::REFUSAL,
            TOO_MANY_LONG_READS,
            NONE_TO_SPARE,
            NO_ROOM_FOR_A_JOB,
        ]
        .into_iter()
        .find(|why| is_refusal(why))
        {
            Some(why) => Err(Failure::TryAgain(why)),
            None => Ok(self),
        }
    }
}

/// How a request came to be complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Path {
    /// Witnesses recorded the write, or a majority confirmed the read, in one round trip.
    Fast,
    /// Its log entry was committed.
    Ordered,
    /// A replica in the client's own region answered the read under its lease.
    Local,
}

/// Why a request has no reply. The text is for the user.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Not applied, and it never will be.
    TryAgain(&'static str),
    /// Applied by its deadline, or else never.
    Unknown(&'static str),
}

impl Failure {
    /// For a command that its host could not give the cluster's date.
    pub const DATE_UNKNOWN: Failure = Failure::TryAgain(
        "the date is unknown: too few nodes can be reached, or their clocks disagree",
    );
    /// For a write whose deadline passed before it could run.
    pub const OVERDUE: Failure = Failure::TryAgain(deadline::REFUSAL);
    pub(crate) const FORGOTTEN: Failure =
        Failure::Unknown("the shard has forgotten this client's session");
    pub(crate) const READ_SESSION_ENDED: Failure = Failure::TryAgain("the client's session ended");
    pub(crate) const READ_TIMED_OUT: Failure = Failure::TryAgain("the shard did not answer");

    /// For a write whose caller has waited too long.
    pub(crate) fn timed_out() -> Failure {
        let failure =
            if broken(Break::TimeoutIsTryAgain) { Failure::TryAgain } else { Failure::Unknown };
        failure("the shard did not confirm the write in time")
    }
}

/// Why a request was turned away before it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The leader has lately said that it has no room.
    LogFull,
    /// The leader has answered nothing for seconds.
    Overloaded,
    /// The client has reached its own bound on incomplete requests.
    TooManyWaiting,
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Failure {
        Failure::TryAgain(match refusal {
            Refusal::LogFull => "the shard's log is full",
            Refusal::Overloaded => "the shard has answered nothing for seconds",
            Refusal::TooManyWaiting => "too many requests are waiting for this shard",
        })
    }
}
