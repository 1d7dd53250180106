//! Counts what a run exercised. A cluster that answers nothing breaks no safety promise, so a run
//! passes only if enough happened in it.

use std::fmt;

use super::{Promise, Violation};
use crate::check::features::{Counts, FEATURES};
use crate::check::history::{History, Outcome, Request, Span};

#[derive(Clone, Debug, Default)]
pub struct Coverage {
    pub requests: u64,
    pub writes: u64,
    pub reads: u64,
    pub refused: u64,
    pub in_doubt: u64,
    /// Writes whose first send left them in doubt, and that a ONCE retry settled.
    pub settled_by_once: u64,
    pub across_shards: u64,
    /// Writes that were answered through a proxy.
    pub through_proxies: u64,
    pub stalls: u64,
    /// Writes sent and acknowledged while the log stood still: proof, from outside, of the fast
    /// path.
    pub writes_in_stalls: u64,
    pub sends_in_silence: u64,
    pub feed_changes: u64,
    pub features: Counts,
}

impl Coverage {
    pub fn add(&mut self, history: &History) {
        let timeline = &history.timeline;
        self.stalls += timeline.stalls.len() as u64;
        self.feed_changes += history.feed_changes;
        self.features.iter_mut().zip(history.features).for_each(|(sum, count)| *sum += count);
        for group in &history.groups {
            for request in group.requests.iter().filter(|request| request.sent() >= timeline.began)
            {
                self.count(request, group.keys.spread, &timeline.stalls);
                let silenced = request.attempts.iter().filter(|attempt| {
                    let sent = Span { from: attempt.span.from, until: attempt.span.from };
                    timeline.silences.iter().any(|(regions, span)| {
                        regions.contains(&attempt.region) && span.contains(sent)
                    })
                });
                self.sends_in_silence += silenced.count() as u64;
            }
        }
    }

    fn count(&mut self, request: &Request, spread: bool, stalls: &[Span]) {
        self.requests += 1;
        self.refused += u64::from(request.is_refused());
        self.in_doubt += u64::from(request.is_in_doubt());
        let Some((_, until)) = request.answer() else { return };
        self.across_shards += u64::from(spread && request.op.slots().len() > 1);
        if request.op.is_read() {
            self.reads += 1;
            return;
        }
        self.writes += 1;
        self.through_proxies += u64::from(request.attempts[0].is_proxied);
        self.settled_by_once +=
            u64::from(matches!(request.attempts[0].outcome, Outcome::Unknown(_)));
        // An entry already under way when the stall began cannot hold a write that was sent later.
        let span = Span { from: request.sent(), until };
        self.writes_in_stalls += u64::from(stalls.iter().any(|stall| stall.contains(span)));
    }

    /// `fast_path` says whether the cluster was set up to have one.
    pub fn shortfall(&self, fast_path: bool) -> Option<Violation> {
        let what = if self.writes < 100
            || self.reads < 100
            || (self.writes + self.reads) * 2 < self.requests
        {
            "too few requests were answered"
        } else if self.across_shards == 0 {
            "no request across shards was answered"
        } else if self.features.contains(&0) {
            "batches, functions, caches, messages or streams went unjudged"
        } else if fast_path && self.writes_in_stalls == 0 {
            "no write was acknowledged while the log was stalled, so the fast path went untested"
        } else {
            return None;
        };
        Some(Violation::new(Promise::Conclusive, format!("{what}: {self}")))
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Coverage {
            requests,
            writes,
            reads,
            refused,
            in_doubt,
            settled_by_once,
            across_shards,
            through_proxies,
            ..
        } = self;
        write!(
            f,
            "{requests} requests: {writes} writes and {reads} reads answered ({across_shards} \
             across shards, {through_proxies} writes through proxies), {refused} refused, \
             {in_doubt} left in doubt, {settled_by_once} settled by ONCE; {} writes acknowledged in \
             {} log stalls; {} sends to a minority; {} changes in the feed",
            self.writes_in_stalls, self.stalls, self.sends_in_silence, self.feed_changes
        )?;
        FEATURES
            .iter()
            .zip(self.features)
            .try_for_each(|((name, _), count)| write!(f, "; {count} {name}"))
    }
}
