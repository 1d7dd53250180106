//! Checks when requests were answered: never without a majority, and before long with one.

use super::{Breach, Promise};
use crate::check::history::{Group, Outcome, Request, SECOND, Span, Time, Timeline};

/// No key stays locked for more than 5 s. The rest is for the waiting request's own round trips.
const LONGEST_WAIT: Time = 6 * SECOND;

pub fn check(group: &Group, timeline: &Timeline) -> Vec<Breach> {
    let mut breaches = Vec::new();
    for request in &group.requests {
        if answered_in_silence(request, timeline) {
            let what = format!("a region that could reach no majority answered: {request}");
            breaches.push(Breach::in_group(Promise::NeedsMajority, group, what));
        }
        if timeline.calms.iter().any(|calm| calm.overlap(waited(request)) > LONGEST_WAIT) {
            let what = format!("a request was stuck although every shard served: {request}");
            breaches.push(Breach::in_group(Promise::Progress, group, what));
        }
    }
    breaches
}

fn answered_in_silence(request: &Request, timeline: &Timeline) -> bool {
    request.attempts.iter().filter(|attempt| matches!(attempt.outcome, Outcome::Answered(_))).any(|attempt| {
        timeline
            .silences
            .iter()
            .any(|(regions, span)| regions.contains(&attempt.region) && span.contains(attempt.span))
    })
}

/// Until it was answered, or its client gave up.
fn waited(request: &Request) -> Span {
    let gave_up = request.attempts[request.attempts.len() - 1].span.until;
    Span { from: request.sent(), until: request.answer().map_or(gave_up, |(_, at)| at) }
}
