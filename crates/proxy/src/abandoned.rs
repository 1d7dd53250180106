//! Writes whose clients have hung up on them.
//!
//! Many libraries give up a connection after a few seconds without a reply, and send the same
//! commands on another. Nothing tells that from a new call with the same words. To run it could
//! apply it twice, and to give it the first one's reply could lose it. So it gets UNKNOWN, which is
//! true in both cases, and which libraries leave to the application.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Longer than a library goes on trying.
const KEPT_FOR: Duration = Duration::from_secs(120);
const MOST_WRITES: usize = 1 << 18;
/// A library sends a whole pipeline again, of which so old a beginning may have been answered.
const PIPELINE_SPAN: Duration = Duration::from_secs(2);
const PIPELINE_WRITES: usize = 1 << 16;

pub const REFUSAL: &str = "UNKNOWN a connection has hung up on this same write, which may or may \
                           not have been applied, so it was not sent again";

#[derive(Default)]
pub struct Abandoned {
    hasher: RandomState,
    has_any: AtomicBool,
    writes: Mutex<Writes>,
}

#[derive(Default)]
struct Writes {
    /// By fingerprint: how many, and when the last was abandoned.
    counts: HashMap<u64, (u32, Instant)>,
    pruned_at: Option<Instant>,
}

impl Abandoned {
    pub fn fingerprint(&self, client: IpAddr, request: &[u8]) -> u64 {
        self.hasher.hash_one((client, request))
    }

    pub fn add(&self, recent: Recent, now: Instant) {
        let counts = &mut self.writes.lock().counts;
        let room = MOST_WRITES.saturating_sub(counts.len());
        for write in recent.0.into_iter().take(room) {
            let entry = counts.entry(write.fingerprint).or_insert((0, now));
            *entry = (entry.0.saturating_add(1), now);
        }
        self.has_any.store(!counts.is_empty(), Relaxed);
    }

    /// Whether this write may be the repeat of an abandoned one, which is then forgotten.
    pub fn take(&self, fingerprint: u64, now: Instant) -> bool {
        if !self.has_any.load(Relaxed) {
            return false;
        }
        let Writes { counts, pruned_at } = &mut *self.writes.lock();
        if pruned_at.is_none_or(|at| now - at > KEPT_FOR / 16) {
            counts.retain(|_, (count, at)| *count > 0 && now - *at < KEPT_FOR);
            counts.shrink_to_fit();
            *pruned_at = Some(now);
            self.has_any.store(!counts.is_empty(), Relaxed);
        }
        let entry = counts.get_mut(&fingerprint).filter(|(count, _)| *count > 0);
        entry.map(|(count, _)| *count -= 1).is_some()
    }
}

/// The writes that one connection's library would send again if it gave up now.
#[derive(Default)]
pub struct Recent(VecDeque<Write>);

struct Write {
    id: u64,
    fingerprint: u64,
    at: Instant,
}

impl Recent {
    /// `first_owed` is the id of the oldest command whose reply has yet to be written.
    pub fn push(&mut self, id: u64, fingerprint: u64, first_owed: u64, now: Instant) {
        let oldest_owed = self.oldest_from(first_owed).unwrap_or(now);
        let is_full = self.0.len() >= PIPELINE_WRITES;
        self.0.pop_front_if(|write| is_full && write.id < first_owed);
        while self.0.pop_front_if(|write| write.at + PIPELINE_SPAN < oldest_owed).is_some() {}
        self.0.push_back(Write { id, fingerprint, at: now });
    }

    /// Call as a connection that is owed nothing begins another call.
    pub fn clear(&mut self) {
        self.0.clear();
        self.0.shrink_to(16);
    }

    /// When the first write came that has this id or a later one.
    pub fn oldest_from(&self, id: u64) -> Option<Instant> {
        self.0.get(self.0.partition_point(|write| write.id < id)).map(|write| write.at)
    }

    /// Keeps those for which `may_have_run` holds, given their ids.
    pub fn retain(&mut self, may_have_run: impl Fn(u64) -> bool) {
        self.0.retain(|write| may_have_run(write.id));
    }

    pub fn held_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Write>()
    }
}
