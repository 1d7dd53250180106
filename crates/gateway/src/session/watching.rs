//! One connection's part in [`crate::watch_turns`].

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use onetrip_commands::Reply;

use super::state::{Handled, Session};
use crate::shared::Shared;
use crate::watch_turns::{MOST_KEYS, WatchClaim, hashes};

const FAILURES_BEFORE_A_CLAIM: usize = 2;

/// A connection's attempts on the same keys, until one succeeds.
pub(super) struct WatchLoop {
    shared: Arc<Shared>,
    /// It has the keys of the last attempt that failed.
    claim: WatchClaim,
    /// Those of the attempt that is under way.
    watched: HashSet<u64>,
    failures: usize,
}

impl Drop for WatchLoop {
    fn drop(&mut self) {
        if self.failures >= FAILURES_BEFORE_A_CLAIM {
            self.shared.admin.spread_claim(WatchClaim { keys: Vec::new(), ..self.claim });
        }
    }
}

impl Session {
    pub(super) fn watch_in_turn(&mut self, keys: Vec<Bytes>) -> Handled {
        if self.block.is_some() {
            return self.watch(keys);
        }
        let (shared, hashes) = (self.shared.clone(), hashes(&keys));
        if self.watches.keys.is_empty() {
            self.watch_loop.take_if(|it| !it.claim.keys.iter().any(|key| hashes.contains(key)));
            self.watch_loop.iter_mut().for_each(|it| it.watched.clear());
        }
        let watch_loop = self.watch_loop.get_or_insert_with(|| {
            let claim = WatchClaim { seniority: (u64::MAX, rand::random()), keys: Vec::new() };
            Box::new(WatchLoop {
                shared: shared.clone(),
                claim,
                watched: HashSet::new(),
                failures: 0,
            })
        });
        let room = MOST_KEYS - watch_loop.watched.len();
        watch_loop.watched.extend(hashes.iter().take(room));
        let (claim, has_claim) =
            (watch_loop.claim.clone(), watch_loop.failures >= FAILURES_BEFORE_A_CLAIM);
        if !has_claim && !shared.admin.watch_turns().must_wait(claim.seniority, &hashes) {
            return self.watch(keys);
        }
        // Libraries wait 3 s for a reply by default, and the WATCH has a deadline too.
        let until = Instant::now() + shared.client.request_timeout() / 5;
        let turn = async move {
            loop {
                if has_claim {
                    shared.admin.spread_claim(claim.clone());
                }
                if Instant::now() >= until
                    || !shared.admin.watch_turns().must_wait(claim.seniority, &hashes)
                {
                    return;
                }
                _ = tokio::time::timeout_at(
                    until.into(),
                    shared.admin.watch_turns().wait(claim.seniority, &hashes),
                )
                .await;
            }
        };
        self.after(turn, |session, ()| session.watch(keys))
    }

    /// Call with each answer, and its ticket.
    pub(super) fn note_end_of_attempt(&mut self, ticket: u64, answer: &Reply) {
        self.watches.note_answer(ticket, answer);
        if self.watched_exec.take_if(|exec| *exec == ticket).is_none() {
            return;
        }
        let has_lost = *answer == self.version.reply_of_shard(Reply::NilArray.encode());
        self.watch_loop.take_if(|_| !has_lost);
        if let Some(watch_loop) = &mut self.watch_loop {
            watch_loop.failures += 1;
            watch_loop.claim.keys = watch_loop.watched.iter().copied().collect();
            watch_loop.claim.seniority.0 =
                watch_loop.claim.seniority.0.min(self.shared.client.date_ms());
        }
    }
}
