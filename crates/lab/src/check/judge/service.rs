//! Checks when requests were answered: never without a majority, and before long with one.

use super::{Promise, Violation};
use crate::check::history::{
    Attempt, Group, History, Outcome, Request, SECOND, Span, Time, Timeline,
};
use crate::check::op::WAIT_SECONDS;

/// No key stays locked for more than 5 s. The rest is for the waiting request's own round trips.
const LONGEST_WAIT: Time = 6 * SECOND;
/// The longest that a command on one shard may wait during an outage. It is less than any outage
/// that is judged.
const LONGEST_WAIT_IN_OUTAGE: Time = 3 * SECOND;
/// With `local_reads` on, a region answers reads for this long after it last reached a majority.
const LEASE: Time = SECOND * 8 / 10;
/// A proxy repeats a request for so long.
const PROXYS_PATIENCE: Time = 60 * SECOND;

fn was_failed_by_proxy(attempt: &Attempt) -> bool {
    attempt.is_proxied
        && !matches!(attempt.outcome, Outcome::Answered(_))
        && attempt.span.until - attempt.span.from < PROXYS_PATIENCE
}

pub fn check(group: &Group, timeline: &Timeline) -> Vec<Violation> {
    let mut violations = Vec::new();
    for request in &group.requests {
        if answered_in_silence(group, request, timeline) {
            let what = format!("a region that could reach no majority answered: {request}");
            violations.push(Violation::in_group(Promise::NeedsMajority, group, what));
        }
        if request.attempts.iter().any(was_failed_by_proxy) {
            let what = format!("a proxy gave a request up, or lost its client: {request}");
            violations.push(Violation::in_group(Promise::Progress, group, what));
        }
        let longest = LONGEST_WAIT + if request.op.blocks() { WAIT_SECONDS * SECOND } else { 0 };
        if timeline.calms.iter().any(|calm| calm.overlap(waited(request)) > longest) {
            let what = format!("a request was stuck although every shard served: {request}");
            violations.push(Violation::in_group(Promise::Progress, group, what));
        }
    }
    violations
}

/// Once the cluster has had time to adapt to a lasting fault, each healthy region must write in
/// every stretch of [`LONGEST_WAIT_IN_OUTAGE`], and no send on one shard may be stuck. Those across
/// shards may also wait for locks.
pub fn check_outages(history: &History) -> Vec<Violation> {
    let mut violations = Vec::new();
    for (regions, outage) in &history.timeline.outages {
        let mut written: Vec<(&str, Time)> = Vec::new();
        for group in &history.groups {
            for request in &group.requests {
                let is_owed = |it: &&Attempt| {
                    !it.is_proxied && regions.contains(&it.region) && it.span.from >= outage.from
                };
                for attempt in request.attempts.iter().filter(is_owed) {
                    if !group.keys.spread && outage.overlap(attempt.span) > LONGEST_WAIT_IN_OUTAGE {
                        let what = format!(
                            "a request was stuck in a healthy region during {outage}: {request}"
                        );
                        violations.push(Violation::in_group(Promise::Progress, group, what));
                    }
                    let is_write =
                        !request.op.is_read() && matches!(attempt.outcome, Outcome::Answered(_));
                    if is_write && outage.contains(attempt.span) {
                        written.push((&attempt.region, attempt.span.until));
                    }
                }
            }
        }
        for region in regions {
            let times = written.iter().filter(|(from, _)| from == region).map(|&(_, time)| time);
            let mut times: Vec<Time> = times.chain([outage.from, outage.until]).collect();
            times.sort_unstable();
            if let Some(gap) =
                times.windows(2).find(|pair| pair[1] - pair[0] > LONGEST_WAIT_IN_OUTAGE)
            {
                let gap = Span { from: gap[0], until: gap[1] };
                let what =
                    format!("{region} reached a working majority, yet took no write during {gap}");
                violations.push(Violation::new(Promise::Progress, what));
            }
        }
    }
    violations
}

fn answered_in_silence(group: &Group, request: &Request, timeline: &Timeline) -> bool {
    let may_be_local = request.op.is_read() && group.keys.has_one_tag(&request.op);
    let lease = if timeline.has_local_reads && may_be_local { LEASE } else { 0 };
    request.attempts.iter().filter(|attempt| matches!(attempt.outcome, Outcome::Answered(_))).any(
        |attempt| {
            let from = attempt.span.from.saturating_sub(request.allowed_age().max(lease));
            timeline.silences.iter().any(|(regions, span)| {
                !attempt.is_proxied
                    && regions.contains(&attempt.region)
                    && span.contains(Span { from, ..attempt.span })
            })
        },
    )
}

/// Until it was answered, or its client gave up.
fn waited(request: &Request) -> Span {
    let gave_up = request.attempts[request.attempts.len() - 1].span.until;
    Span { from: request.sent(), until: request.answer().map_or(gave_up, |(_, at)| at) }
}
