//! Gives a WATCH loop that keeps losing its turn.
//!
//! A loop takes three round trips, so one in a far region always loses to those near the leader. A
//! connection that watches the same keys again after two failures therefore *claims* them, and its
//! gateway tells all others. A WATCH then waits for any older claim on its keys to end.
//!
//! Claims only delay commands, so losing one, or its end, costs no more than time.

use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hasher};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// A claim that is not renewed lapses after this, in case its client has given up.
const CLAIM_LIFE: Duration = Duration::from_millis(1_500);
const MOST_CLAIMS: usize = 256;
/// A claim has only this many of a loop's keys.
pub(crate) const MOST_KEYS: usize = 1024;

/// What one gateway tells the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchClaim {
    /// The date of its loop's first failure, and a random number. The least goes first.
    pub seniority: (u64, u64),
    /// Their hashes. With none, the claim has ended.
    pub keys: Vec<u64>,
}

/// The claims that one gateway has heard of.
#[derive(Default)]
pub struct WatchTurns {
    claims: Mutex<HashMap<(u64, u64), Heard>>,
    ended: Notify,
}

struct Heard {
    keys: HashSet<u64>,
    at: Instant,
}

pub(crate) fn hashes(keys: &[Bytes]) -> HashSet<u64> {
    let hash = |key: &Bytes| {
        let mut hasher = DefaultHasher::new();
        hasher.write(key);
        hasher.finish()
    };
    keys.iter().map(hash).collect()
}

impl WatchTurns {
    /// Notes a new, renewed or ended claim. False if it made no difference.
    pub fn hear(&self, WatchClaim { seniority, keys }: WatchClaim) -> bool {
        let mut claims = self.claims.lock();
        if keys.is_empty() {
            return claims.remove(&seniority).inspect(|_| self.ended.notify_waiters()).is_some();
        }
        claims.retain(|other, heard| *other != seniority && heard.at.elapsed() < CLAIM_LIFE);
        claims.len() < MOST_CLAIMS
            && claims
                .insert(seniority, Heard { keys: HashSet::from_iter(keys), at: Instant::now() })
                .is_none()
    }

    /// Whether an older claim has any of these keys.
    pub(crate) fn must_wait(&self, seniority: (u64, u64), keys: &HashSet<u64>) -> bool {
        self.claims.lock().iter().any(|(&other, heard)| {
            other < seniority && !heard.keys.is_disjoint(keys) && heard.at.elapsed() < CLAIM_LIFE
        })
    }

    /// Returns once no older claim is left, or when the caller's own is due to be renewed.
    pub(crate) async fn wait(&self, seniority: (u64, u64), keys: &HashSet<u64>) {
        let wait = async {
            loop {
                let ended = self.ended.notified();
                if !self.must_wait(seniority, keys) {
                    return;
                }
                ended.await;
            }
        };
        _ = tokio::time::timeout(CLAIM_LIFE / 3, wait).await;
    }
}
