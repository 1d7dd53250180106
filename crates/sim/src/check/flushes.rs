//! That a flush takes all keys at one instant.
//!
//! It is judged by the *lone writes*: those that give their keys no time to live, where nothing
//! else writes those keys but flushes. Such a write is there as a whole from one instant until the
//! next flush, and never again. So one that has vanished shows that a flush has happened, answered
//! or not, and all writes from before that flush must be gone too.

use std::collections::BTreeMap;

use super::{Promise, Violation};
use crate::history::{Action, History, KeyId, Moment, OpId, Seen};

/// What one read has found of one lone write.
struct Sighting {
    read: OpId,
    began: Moment,
    ended: Moment,
    is_there: bool,
}

struct LoneWrite {
    operation: OpId,
    began: Moment,
    /// It had taken effect by then.
    applied_by: Moment,
    sightings: Vec<Sighting>,
}

/// Some flush took effect between these moments, and before the operation that shows this.
struct KnownFlush {
    after: Moment,
    by: Moment,
    shown_by: OpId,
}

pub fn check(history: &History) -> Result<(), Violation> {
    let (mut possible, mut known) = (Vec::new(), Vec::new());
    for (flush, details) in history.operations.iter().enumerate() {
        if details.steps.iter().any(|step| step.action == Action::Clear)
            && let Some(after) = history.began(flush)
        {
            let answered = history.acknowledged(flush).map(|(answer, _)| answer.at);
            possible.push((after, answered.or(history.deadline(flush)).unwrap_or(Moment::MAX)));
            known.extend(answered.map(|by| KnownFlush { after, by, shown_by: flush }));
        }
    }
    let writes = lone_writes(history)?;
    for write in &writes {
        let is_there = write.sightings.iter().filter(|it| it.is_there);
        let after = is_there.map(|it| it.began).fold(write.began, Moment::max);
        for gone in write.sightings.iter().filter(|it| !it.is_there && write.applied_by < it.began)
        {
            if !possible.iter().any(|&(began, ended)| began.max(after) <= ended.min(gone.ended)) {
                let (write, read) = (history.describe(write.operation), gone.read);
                let what = format!("#{read} did not find {write}, which no flush can have taken");
                return Err(Promise::Durable.broken(what));
            }
            known.push(KnownFlush { after, by: gone.ended, shown_by: gone.read });
        }
    }
    for write in &writes {
        for flush in known.iter().filter(|flush| write.applied_by < flush.after) {
            let is_later = |it: &Sighting| it.read == flush.shown_by || flush.by < it.began;
            if let Some(late) = write.sightings.iter().find(|it| it.is_there && is_later(it)) {
                let (write, read) = (history.describe(write.operation), late.read);
                let what = format!("#{read} found {write} after the flush in #{}", flush.shown_by);
                return Err(Promise::Atomic.broken(what));
            }
        }
    }
    Ok(())
}

/// Fails if a read has found only a part of one, or if only a part is left at the end.
fn lone_writes(history: &History) -> Result<Vec<LoneWrite>, Violation> {
    let mut writers = vec![0; history.keys.len()];
    let mut reads = BTreeMap::<KeyId, Vec<_>>::new();
    for (operation, details) in history.operations.iter().enumerate() {
        let seen = history.acknowledged(operation).map_or(&[][..], |(_, seen)| seen);
        for (position, step) in details.steps.iter().enumerate() {
            writers[step.key] += usize::from(step.action.writes() && step.action != Action::Clear);
            if let (Action::Read, Some(Seen::Holder(holder))) = (step.action, seen.get(position)) {
                reads.entry(step.key).or_default().push((operation, holder.is_some()));
            }
        }
    }
    let mut writes = Vec::new();
    for (operation, details) in history.operations.iter().enumerate() {
        let for_good = Action::Swap { until_ms: None };
        let is_lone = details.steps.iter().all(|it| it.action == for_good && writers[it.key] == 1);
        let Some(began) = history.began(operation).filter(|_| is_lone) else { continue };
        let torn = |how| Promise::Atomic.broken(format!("{how} {}", history.describe(operation)));
        let (mut found, mut is_left) = (BTreeMap::new(), None);
        for of_key in details.steps.iter().filter_map(|step| reads.get(&step.key)) {
            for &(read, is_there) in of_key {
                if found.insert(read, is_there) == Some(!is_there) {
                    return Err(torn(format!("#{read} found a part of")));
                }
            }
            if of_key.last().is_some_and(|&(_, last)| is_left.replace(last) == Some(!last)) {
                return Err(torn("the end has a part of".into()));
            }
        }
        let sighting = |(read, is_there)| {
            let (began, ended) = (history.began(read)?, history.acknowledged(read)?.0.at);
            Some(Sighting { read, began, ended, is_there })
        };
        let sightings = Vec::from_iter(found.into_iter().filter_map(sighting));
        let answered = history.acknowledged(operation).map_or(Moment::MAX, |(answer, _)| answer.at);
        let shown = sightings.iter().filter(|it| it.is_there).map(|it| it.ended);
        let applied_by = shown.fold(answered, Moment::min);
        writes.push(LoneWrite { operation, began, applied_by, sightings });
    }
    Ok(writes)
}
