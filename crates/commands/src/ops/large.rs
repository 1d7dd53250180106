//! What the commands that may be too large for one turn have to do with [jobs](crate::job).

use std::ops::Range;

use super::Scope;
use crate::keyspace::Value;
use crate::keyspace::collection::Kind;
use crate::{Reply, limits};

/// What a job has made: the generation that it has staged, and the header's part of that value. Or
/// else why the command is refused.
pub type Built = Result<(u64, Value), Reply>;

/// How a request is to treat such a command.
#[derive(Clone, Copy, Default)]
pub struct Deferral<'d> {
    /// Takes the place of the command's work.
    pub built: Option<&'d Built>,
    /// Even a small one is left to a job.
    pub is_eager: bool,
    /// Set if the request was halted in one.
    pub was_too_large: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Operation {
    Union,
    Intersection,
    Difference,
}

#[derive(Clone, Copy)]
pub enum Aggregate {
    Sum,
    Min,
    Max,
}

/// Redis takes infinity times zero, and infinity less infinity, to be zero.
pub fn or_zero(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

impl Aggregate {
    pub fn merge(self, total: f64, score: f64) -> f64 {
        match self {
            Aggregate::Sum => or_zero(total + score),
            Aggregate::Min if score < total => score,
            Aggregate::Max if score > total => score,
            Aggregate::Min | Aggregate::Max => total,
        }
    }
}

/// What a command's new value is made of. Keys are given by the index of their slots.
pub enum Recipe {
    Copy(usize),
    /// The members of a sorted set that have these ranks.
    Within(usize, Range<usize>),
    /// All its other members.
    Without(usize, Range<usize>),
    /// Each input has a weight. Scores are merged in the inputs' order.
    Combine(Kind, Operation, Aggregate, Vec<(usize, f64)>),
}

impl Scope<'_, '_> {
    /// Gives `target` its new value by `work`, unless a job has built that. Only a trim keeps its
    /// time to live and its loan.
    pub(super) fn build(
        &mut self,
        target: &[u8],
        is_trim: bool,
        work: impl FnOnce(&mut Self) -> Result<(), Reply>,
    ) -> Result<(), Reply> {
        let meter = self.meter;
        if let Some(built) = self.deferral.built {
            let (generation, value) = built.clone()?;
            let slot = self.slot(target)?;
            if value == Value::Absent {
                return if is_trim { slot.empty(meter) } else { slot.delete(meter) }.map(drop);
            }
            slot.switch_to_staged(generation, value);
            if is_trim {
                return Ok(());
            }
            slot.end_loan();
            return slot.set_expiry(None, meter);
        }
        let mut result = work(self);
        if self.deferral.is_eager && self.is_one_command && meter.knows_jobs() {
            result = result.and_then(|()| meter.charge(limits::STEPS));
        }
        self.deferral.was_too_large |= meter.knows_jobs() && meter.running().is_err();
        result
    }
}

/// Adds the sizes that fit to the error of a request that [was too large](Deferral).
pub fn with_sizes(error: Reply) -> Reply {
    let Reply::Error(text) = &error else { return error };
    Reply::error(format!(
        "{text}. In a script, in a block or across shards, about 1600 short members can be \
         removed, or 9000 stored. Sent by itself, with keys of one {{tag}}, this command can \
         leave {} members",
        limits::JOB_MEMBERS
    ))
}
