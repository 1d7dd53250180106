//! The record of one round: what clients sent and got back, and what was done to the cluster
//! meanwhile.

use std::fmt;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::op::{Keys, Op};

/// Microseconds since the check began.
pub type Time = u64;

pub const SECOND: Time = 1_000_000;
/// How soon after a lasting fault in a minority every healthy region must be writing again.
pub const RECOVERY: Time = 5 * SECOND;

/// The one clock that all clients and the nemesis read.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Clock {
        Clock(Instant::now())
    }

    pub fn now(self) -> Time {
        self.0.elapsed().as_micros() as Time
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub groups: Vec<Group>,
    pub timeline: Timeline,
    /// How many lines of the change feed made a copy that equals the store.
    pub feed_changes: u64,
    pub features: super::features::Counts,
}

/// A few keys, and all that was ever asked of them. No request spans groups, so each is judged
/// alone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub keys: Keys,
    pub requests: Vec<Request>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub op: Op,
    pub token: Option<String>,
    /// The pipeline that its first send was in, and its place there.
    pub pipeline: (u64, usize),
    /// Never empty. A write is sent again only under a ONCE token.
    pub attempts: Vec<Attempt>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub gateway: String,
    pub region: String,
    /// From before the first byte was written until after the last was read.
    pub span: Span,
    /// By this time, `request_timeout_ms` had passed since the last byte was written.
    pub deadline: Time,
    /// It went through a proxy, which may have turned to another region.
    pub is_proxied: bool,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Answered(Answer),
    /// TRYAGAIN: not applied, and never will be.
    Refused(String),
    /// UNKNOWN, a lost connection, or a client out of patience.
    Unknown(String),
    /// Any other error. Clients send only valid commands, so this is a violation.
    Failed(String),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Answer {
    Nil,
    Int(i64),
    Text(String),
    List(Vec<Answer>),
}

impl Request {
    pub fn sent(&self) -> Time {
        self.attempts[0].span.from
    }

    /// How much earlier than its send it may have seen its keys.
    pub fn allowed_age(&self) -> Time {
        if let Op::Stale { age_ms, .. } = self.op { age_ms * 1000 } else { 0 }
    }

    /// It takes effect no earlier than this.
    pub fn earliest(&self) -> Time {
        self.sent().saturating_sub(self.allowed_age())
    }

    /// The first answer, and when it came.
    pub fn answer(&self) -> Option<(&Answer, Time)> {
        self.attempts.iter().find_map(|attempt| match &attempt.outcome {
            Outcome::Answered(answer) => Some((answer, attempt.span.until)),
            _ => None,
        })
    }

    pub fn is_refused(&self) -> bool {
        self.attempts.iter().all(|attempt| matches!(attempt.outcome, Outcome::Refused(_)))
    }

    /// It has taken effect by this time, or never does.
    pub fn deadline(&self) -> Time {
        self.attempts.last().expect("it has been sent").deadline
    }

    /// Whether it is a write that may have taken effect or not.
    pub fn is_in_doubt(&self) -> bool {
        !self.op.is_read() && self.answer().is_none() && !self.is_refused()
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let once = if self.token.is_some() { "ONCE " } else { "" };
        write!(f, "{once}{:?} (pipeline {}.{})", self.op, self.pipeline.0, self.pipeline.1)?;
        self.attempts
            .iter()
            .try_for_each(|it| write!(f, " | {} at {}: {:?}", it.span, it.gateway, it.outcome))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub from: Time,
    pub until: Time,
}

impl Span {
    pub fn contains(self, other: Span) -> bool {
        self.from <= other.from && other.until <= self.until
    }

    pub fn overlap(self, other: Span) -> Time {
        self.until.min(other.until).saturating_sub(self.from.max(other.from))
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{:.3}-{:.3} s",
            self.from as f64 / SECOND as f64,
            self.until as f64 / SECOND as f64
        )
    }
}

/// Each span lies inside the real one: it begins after the state was in force, and ends before it
/// was left.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// Requests from before this belong to groups that were carried over from an earlier round.
    pub began: Time,
    pub episodes: Vec<String>,
    pub events: Vec<(Time, String)>,
    /// These regions could reach no majority.
    pub silences: Vec<(Vec<String>, Span)>,
    /// The setting `local_reads` was on.
    pub has_local_reads: bool,
    /// No log entry crossed between regions, so only the fast path could complete a write.
    pub stalls: Vec<Span>,
    /// No fault was in force, and every shard had been seen to serve.
    pub calms: Vec<Span>,
    /// A fault in a minority had been in force for [`RECOVERY`], and still was. These regions must
    /// be served.
    pub outages: Vec<(Vec<String>, Span)>,
}
